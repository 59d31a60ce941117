import { spawn } from "node:child_process";
import { once } from "node:events";
import path from "node:path";
import { createInterface } from "node:readline";

import { listAllowedCores, monitorStolenTime } from "../support/stolen-time.js";

const STALL_THRESHOLD_MS = 100;
/** The kernel counts in steps of 10 ms, so a single step can stand for almost no time. */
const MIN_STOLEN_MS = 20;

/** Returns the monotonic time, which all threads share. */
export function getTimeMs() {
  return Number(process.hrtime.bigint()) / 1e6;
}

/** Appends to `stalls` each interval in which this thread did not run. Returns the timer. */
export function recordStalls(stalls) {
  let startMs = getTimeMs();
  return setInterval(() => {
    const endMs = getTimeMs();
    if (endMs - startMs > STALL_THRESHOLD_MS) stalls.push({ startMs, endMs });
    startMs = endMs;
  }, 10).unref();
}

/** Appends each withheld core to `stalls` or, if brief, to `stolenIntervals`. Returns the timer. */
export function recordStolenTime({ stalls, stolenIntervals }) {
  return monitorStolenTime(MIN_STOLEN_MS, getTimeMs, (interval) => {
    (interval.durationMs > STALL_THRESHOLD_MS ? stalls : stolenIntervals).push(interval);
  });
}

/**
 * Appends to `stalls` each interval in which an idle process on one of the cores did not run. A host
 * on that core stalls too, also if no hypervisor reports it. Returns a function that stops this.
 */
export function recordCoreStalls(stalls) {
  const command = [process.execPath, path.join(import.meta.dirname, "core-monitor.js")];
  const monitors = listAllowedCores().map((core) => {
    const options = { stdio: ["pipe", "pipe", "inherit"] };
    const child = spawn("taskset", ["--cpu-list", `${core}`, ...command], options);
    createInterface(child.stdout).on("line", (line) => stalls.push(JSON.parse(line)));
    return { child, closed: once(child, "close") };
  });
  return async () => {
    for (const { child } of monitors) child.stdin.end();
    await Promise.all(monitors.map(({ closed }) => closed));
  };
}
