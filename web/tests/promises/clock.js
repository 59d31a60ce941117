import { monitorStolenTime } from "../support/stolen-time.js";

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
