const STALL_THRESHOLD_MS = 100;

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
