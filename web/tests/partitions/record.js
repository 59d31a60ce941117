// What the clients sent and received, with times in milliseconds of the system clock.
import { readFileSync, readdirSync } from "node:fs";
import { setTimeout as sleep } from "node:timers/promises";

import { monitorStolenTime } from "../support/stolen-time.js";
import { STALL_SAMPLE_INTERVAL_MS } from "./stalls.js";

/** A wait of this length fails under any load. */
export const PROGRESS_TIMEOUT_MS = 20_000;
/** Half of the 100 ms that a frame's age may exceed its deadline: a host and this client share them. */
const STALL_THRESHOLD_MS = 50;

export const getTime = () => performance.timeOrigin + performance.now();

export const record = {
  steps: [],
  /** Faults and other actions, for the reader of a failure. */
  actions: [],
  processes: [],
  frames: [],
  changes: [],
  edits: [],
  manifestReads: [],
  /** Restores and rollbacks of all disks. */
  rollbacks: [],
  /** Intervals in which a replica cannot reach a majority. */
  minorityIntervals: [],
  /** Intervals in which the listed subscriptions must be delivered. */
  deliveryIntervals: [],
  waits: [],
  trafficSamples: [],
  stalls: [],
  /** Wrong results that a step observed directly. */
  violations: [],
};

export function logAction(description) {
  record.actions.push({ time: getTime(), description });
}

export function reportViolation(check, detail) {
  record.violations.push({ check, time: getTime(), detail });
}

/**
 * Polls `isDone` for up to `PROGRESS_TIMEOUT_MS` and records the wait. `limitMs` is the promised
 * time, or undefined if only progress is promised. `describe` explains a timeout.
 */
export async function waitUntil(name, limitMs, isDone, describe = () => "") {
  const start = getTime();
  let isComplete;
  while (!(isComplete = await isDone()) && getTime() - start < PROGRESS_TIMEOUT_MS) await sleep(25);
  const detail = isComplete ? "" : describe();
  record.waits.push({ name, limitMs, start, end: getTime(), isComplete, detail });
  return isComplete;
}

/** Records each interval in which this client, a thread of a host or a core waited for a CPU. */
export function monitorStalls(getHostPids) {
  const addStall = (durationMs) => {
    if (durationMs > STALL_THRESHOLD_MS) record.stalls.push({ end: getTime(), durationMs });
  };
  let previousTime = getTime();
  setInterval(() => {
    addStall(getTime() - previousTime);
    previousTime = getTime();
  }, 10);

  const runQueueTimes = new Map();
  // A thread can wait for a stolen core, so only the longest wait of a sample counts.
  let longestMs = 0;
  monitorStolenTime(STALL_THRESHOLD_MS, getTime, ({ durationMs }) => {
    longestMs = Math.max(longestMs, durationMs);
  });
  setInterval(() => {
    for (const pid of getHostPids()) {
      try {
        for (const thread of readdirSync(`/proc/${pid}/task`)) {
          const fields = readFileSync(`/proc/${pid}/task/${thread}/schedstat`, "utf8").split(" ");
          const totalMs = Number(fields[1]) / 1e6;
          longestMs = Math.max(longestMs, totalMs - (runQueueTimes.get(thread) ?? totalMs));
          runQueueTimes.set(thread, totalMs);
        }
      } catch (error) {
        if (error.code !== "ENOENT" && error.code !== "ESRCH") throw error;
      }
    }
    addStall(longestMs);
    longestMs = 0;
  }, STALL_SAMPLE_INTERVAL_MS);
}
