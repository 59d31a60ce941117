import { existsSync, readFileSync } from "node:fs";

const SAMPLE_INTERVAL_MS = 10;
const TICK_MS = 10;
const STEAL_FIELD_INDEX = 8;

/** Returns the cores on which this process, and each that it starts, may run. */
export function listAllowedCores() {
  const list = readFileSync("/proc/self/status", "utf8").match(/^Cpus_allowed_list:\s*(.+)$/m)[1];
  return list.split(",").flatMap((range) => {
    const [first, last = first] = range.split("-").map(Number);
    return Array.from({ length: last - first + 1 }, (_, offset) => first + offset);
  });
}

function readStolenTimesMs(cores) {
  const rows = readFileSync("/proc/stat", "utf8").split("\n");
  return cores.map((core) => {
    const row = rows.find((line) => line.startsWith(`cpu${core} `));
    return Number(row?.split(" ")[STEAL_FIELD_INDEX] ?? 0) * TICK_MS;
  });
}

/**
 * Calls `onStolenTime({startMs, endMs, durationMs})`, with times of `getTimeMs`, whenever a
 * hypervisor has withheld a core for at least `minDurationMs`. No program under test can cause that.
 * Returns the timer.
 */
export function monitorStolenTime(minDurationMs, getTimeMs, onStolenTime) {
  if (!existsSync("/proc/stat")) return undefined;
  const cores = listAllowedCores();
  let [sampledAtMs, stolenTimesMs] = [getTimeMs(), readStolenTimesMs(cores)];
  return setInterval(() => {
    const [endMs, timesMs] = [getTimeMs(), readStolenTimesMs(cores)];
    const durationMs = Math.max(...timesMs.map((timeMs, index) => timeMs - stolenTimesMs[index]));
    if (durationMs >= minDurationMs) {
      onStolenTime({ startMs: sampledAtMs - durationMs, endMs, durationMs });
    }
    [sampledAtMs, stolenTimesMs] = [endMs, timesMs];
  }, SAMPLE_INTERVAL_MS);
}

/** Returns a list of those intervals, on `performance.now()`, that grows until the test ends. */
export function recordStolenIntervals(test, minDurationMs) {
  const intervals = [];
  const getTimeMs = () => performance.now();
  const timer = monitorStolenTime(minDurationMs, getTimeMs, (interval) => intervals.push(interval));
  test.after(() => clearInterval(timer));
  return intervals;
}
