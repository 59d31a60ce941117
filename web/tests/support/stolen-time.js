import { existsSync, readFileSync } from "node:fs";

const SAMPLE_INTERVAL_MS = 10;
const TICK_MS = 10;
const STEAL_FIELD_INDEX = 8;

/** Returns the cores on which this process, and each that it starts, may run. */
function listAllowedCores() {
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
 * Returns a list that grows until the test ends: the intervals, on `performance.now()`, in which
 * a hypervisor withheld a core for at least `minDurationMs`. No program under test can cause one.
 */
export function recordStolenIntervals(test, minDurationMs) {
  const intervals = [];
  if (!existsSync("/proc/stat")) return intervals;
  const cores = listAllowedCores();
  let [sampledAtMs, stolenTimesMs] = [performance.now(), readStolenTimesMs(cores)];
  const timer = setInterval(() => {
    const [endMs, timesMs] = [performance.now(), readStolenTimesMs(cores)];
    const durationMs = Math.max(...timesMs.map((timeMs, index) => timeMs - stolenTimesMs[index]));
    if (durationMs >= minDurationMs) intervals.push({ startMs: sampledAtMs - durationMs, endMs });
    [sampledAtMs, stolenTimesMs] = [endMs, timesMs];
  }, SAMPLE_INTERVAL_MS);
  test.after(() => clearInterval(timer));
  return intervals;
}
