// What the recorded waits for a CPU add to a time limit. All times are in milliseconds.

/** A stall of a host is recorded at the next sample, so it may have ended this much earlier. */
export const STALL_SAMPLE_INTERVAL_MS = 200;

/** Returns the stalls that may overlap the interval. */
export function findStalls(stalls, { start, end }) {
  return stalls.filter(
    (stall) => stall.end > start && stall.end - stall.durationMs - STALL_SAMPLE_INTERVAL_MS < end,
  );
}

export const sumDurations = (stalls) => stalls.reduce((sum, { durationMs }) => sum + durationMs, 0);

/**
 * Returns whether `interval` is within `limitMs` plus the stalls during it. To its peers a stalled
 * host has failed, so the interval may also end up to `repairMs` after a stall.
 */
export function isWithinLimit(stalls, interval, limitMs, repairMs) {
  const { start, end } = interval;
  const excessMs = end - start - limitMs - sumDurations(findStalls(stalls, interval));
  const followsStall = findStalls(stalls, { start: end - repairMs, end }).length > 0;
  return excessMs <= 0 || (followsStall && excessMs <= repairMs);
}

/**
 * Returns each step's duration as `size`, and what its stalls leave of it as `unstalledSize`. With
 * `excusedIntervals`, a step that overlaps none has met its limits as they are, and loses nothing.
 */
export function measureSteps({ steps, stalls, end: runEnd }, excusedIntervals) {
  return steps.map(({ name, start }, index) => {
    const end = steps[index + 1]?.start ?? runEnd;
    const isExcused = excusedIntervals?.some((other) => other.start < end && start < other.end);
    const ownStalls = stalls.filter((stall) => start < stall.end && stall.end <= end);
    const stalledMs = isExcused === false ? 0 : sumDurations(ownStalls);
    return { name, size: end - start, unstalledSize: Math.max(end - start - stalledMs, 0) };
  });
}
