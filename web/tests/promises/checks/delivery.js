// Checks of P2, P3 and P5. Each yields one message per violation.
import {
  DEADLINE_MS,
  formatDelivery,
  formatSubscription,
  groupItems,
  listAdjacentPairs,
  listSubscriptionPeriods,
  matchDeliveries,
  overlapsInterval,
  RECOVERY_MS,
} from "./common.js";

/** Time in the encoder's and the player's sockets, which no host can measure. */
const CLIENT_DELAY_MS = 100;
export const SUBSCRIPTION_START_MS = 1000;
const MAX_MISSED_SHARE = 0.01;
const LOSSLESS_STEPS = ["restartAllNodes", "removeRelay"];

const expectedFramesCache = new WeakMap();

export function* checkFrameContents(record) {
  for (const [delivery, frame] of matchDeliveries(record)) {
    const isIntact =
      frame?.track === delivery.track &&
      (frame.timestampUs ?? delivery.timestamp_us) === delivery.timestamp_us &&
      (delivery.byteCount === 0 ||
        (frame.checksum === delivery.checksum && frame.keyframe === delivery.keyframe));
    if (!isIntact) yield `${formatDelivery(delivery)} differs from the published frame`;
  }
}

function* listConsecutiveDeliveries(record) {
  for (const deliveries of groupItems(record.deliveries, formatSubscription).values()) {
    yield* listAdjacentPairs(deliveries);
  }
}

export function* checkFrameOrder(record) {
  for (const [previous, next] of listConsecutiveDeliveries(record)) {
    const isOrdered =
      (next.incarnation - previous.incarnation || next.sequence - previous.sequence) > 0 &&
      next.timestamp_us > previous.timestamp_us &&
      (next.frameIndex ?? Infinity) > (previous.frameIndex ?? -1);
    if (!isOrdered) yield `${formatDelivery(next)} follows ${formatDelivery(previous)}`;
  }
}

export function* checkGapFlags(record) {
  for (const [previous, next] of listConsecutiveDeliveries(record)) {
    const isSameStream =
      previous.connectedMs === next.connectedMs && previous.incarnation === next.incarnation;
    if (isSameStream && next.sequence > previous.sequence + 1 && !next.gap) {
      yield `${formatDelivery(next)} has gap=false after sequence=${previous.sequence}`;
    }
  }
}

export function overlapsStall({ stalls }, startMs, endMs) {
  return stalls.some((stall) => overlapsInterval(stall, startMs, endMs));
}

export function* checkLateFrames(record) {
  const pauses = record.faults.filter(({ isPause }) => isPause);
  for (const [delivery, frame] of matchDeliveries(record)) {
    const delayMs = delivery.timeMs - frame?.timeMs;
    if (!(delayMs > DEADLINE_MS + CLIENT_DELAY_MS)) continue;
    // SIGSTOP can arrive between a subscriber's deadline test and its socket write.
    const isInterruptedWrite = pauses.some(
      ({ host, startMs }) =>
        host === delivery.host &&
        Math.abs(frame.timeMs + delivery.delay_us / 1000 - startMs) < 5 &&
        frame.timeMs < startMs,
    );
    const isStalled = overlapsStall(record, frame.timeMs, delivery.timeMs);
    const stolenMs = record.stolenIntervals
      .filter((interval) => overlapsInterval(interval, frame.timeMs, delivery.timeMs))
      .reduce((sum, { durationMs }) => sum + durationMs, 0);
    if (isInterruptedWrite || isStalled) continue;
    if (delayMs - stolenMs > DEADLINE_MS + CLIENT_DELAY_MS) {
      yield `${formatDelivery(delivery)} delayMs=${delayMs} stolenMs=${stolenMs}`;
    }
  }
}

/** A route needs a leader and both hosts, so each of their faults postpones the first frame. */
function getExpectedStartMs(faults, change) {
  let startMs = change.endMs + SUBSCRIPTION_START_MS;
  for (const fault of faults.toSorted((a, b) => a.startMs - b.startMs)) {
    if (fault.startMs < startMs) startMs = Math.max(startMs, fault.endMs + RECOVERY_MS);
  }
  return startMs;
}

/** Returns `{subscription, frames}` per subscription period. A frame is `{timeMs, isMissed}`. */
export function listExpectedFrames(record) {
  if (!expectedFramesCache.has(record))
    expectedFramesCache.set(record, computeExpectedFrames(record));
  return expectedFramesCache.get(record);
}

/**
 * Returns the intervals around each status that reports a subscription as not served, by
 * subscription. Only the `sheddable` subscriptions of an impairment have any.
 */
function groupReportedOutages({ impairments }) {
  const outages = impairments.flatMap(({ sheddable = [], statuses }) =>
    statuses.flatMap(({ shed, staged, timeMs }) =>
      [...shed, ...staged]
        .map(formatSubscription)
        .filter((subscription) => sheddable.includes(subscription))
        .map((subscription) => ({
          subscription,
          startMs: timeMs - DEADLINE_MS,
          endMs: timeMs + SUBSCRIPTION_START_MS,
        })),
    ),
  );
  return groupItems(outages, ({ subscription }) => subscription);
}

/** Returns the result of `listExpectedFrames` for the frames that were captured in `interval`. */
export function computeExpectedFrames(record, interval = { startMs: 0, endMs: Infinity }) {
  const deliveries = record.deliveries.filter(({ timeMs }) =>
    overlapsInterval(interval, timeMs - DEADLINE_MS, timeMs),
  );
  const reportedOutages = groupReportedOutages(record);
  const onTime = groupItems(
    matchDeliveries({ ...record, deliveries }).filter(
      ([{ timeMs }, frame]) => timeMs - frame?.timeMs <= DEADLINE_MS,
    ),
    ([, frame]) => frame,
  );
  const framesByTrack = groupItems(
    record.frames.filter(({ timeMs }) => overlapsInterval(interval, timeMs)),
    ({ track }) => track,
  );
  return listSubscriptionPeriods(record).map(({ host, track, added, removed }) => {
    const ownFaults = record.faults.filter(
      (fault) => fault.host === host || track.startsWith(`${fault.host}/`),
    );
    const faults = [...ownFaults, ...record.faults.filter((fault) => !fault.host)];
    const startMs = Math.max(record.steps[0].startMs, getExpectedStartMs(faults, added));
    const endMs = Math.min(record.steps.at(-1).endMs, removed?.startMs ?? Infinity) - DEADLINE_MS;
    const subscription = formatSubscription({ host, track });
    const outages = reportedOutages.get(subscription) ?? [];
    const isExpected = ({ timeMs }) =>
      overlapsInterval({ startMs, endMs }, timeMs) &&
      !outages.some((outage) => overlapsInterval(outage, timeMs)) &&
      !ownFaults.some((fault) =>
        overlapsInterval(fault, timeMs - RECOVERY_MS, timeMs + DEADLINE_MS),
      );
    const frames = framesByTrack
      .get(track)
      .filter(isExpected)
      .map((frame) => ({
        timeMs: frame.timeMs,
        isMissed: !onTime.get(frame)?.some(([delivery]) => delivery.host === host),
      }));
    return { subscription, frames };
  });
}

/** A stall of the clients or the proxy fails every host, so it excludes frames as a fault does. */
export function omitStalledFrames(record, frames) {
  return frames.filter(
    ({ timeMs }) => !overlapsStall(record, timeMs - RECOVERY_MS, timeMs + DEADLINE_MS),
  );
}

/** Returns each step's count of expected frames as `size`, and those that no stall excludes. */
export function measureSteps(record) {
  const steps = record.steps.map(({ name }) => ({ name, size: 0, unstalledSize: 0 }));
  const getStep = ({ timeMs }) =>
    steps[record.steps.findLastIndex(({ startMs }) => startMs <= timeMs)];
  const frames = listExpectedFrames(record).flatMap((period) => period.frames);
  for (const frame of frames) getStep(frame).size += 1;
  for (const frame of omitStalledFrames(record, frames)) getStep(frame).unstalledSize += 1;
  return steps;
}

/**
 * Returns `record` without the stalls of each step in which `checks` need no excuse. Such a step
 * has kept the promises in spite of its stalls, so all its frames are evidence.
 */
export function removeUnneededStalls(record, checks) {
  const lossStepFrames = listLossStepFrames(record);
  let reduced = record;
  for (const { startMs, endMs } of record.steps) {
    const stalls = reduced.stalls.filter(
      (stall) => !overlapsInterval(stall, startMs - RECOVERY_MS, endMs + DEADLINE_MS),
    );
    if (stalls.length === reduced.stalls.length) continue;
    const candidate = { ...record, stalls };
    expectedFramesCache.set(candidate, listExpectedFrames(record));
    const checkedFrames = new Set(omitStalledFrames(reduced, lossStepFrames));
    const addedFrames = omitStalledFrames(candidate, lossStepFrames).filter(
      (frame) => !checkedFrames.has(frame),
    );
    if (
      addedFrames.filter(({ isMissed }) => isMissed).length >
      MAX_MISSED_SHARE * addedFrames.length
    )
      continue;
    if (checks.every((check) => check(candidate).next().done)) reduced = candidate;
  }
  return reduced;
}

/** Returns the runs of missed frames. Runs under 500 ms apart are one. */
export function listFreezes(record) {
  return listExpectedFrames(record).flatMap(({ subscription, frames }) => {
    const freezes = [];
    const missed = frames.filter(({ isMissed }) => isMissed);
    for (const { timeMs } of omitStalledFrames(record, missed)) {
      if (!(timeMs - freezes.at(-1)?.endMs < 500)) {
        freezes.push({ subscription, startMs: timeMs, frameCount: 0 });
      }
      freezes.at(-1).endMs = timeMs;
      freezes.at(-1).frameCount += 1;
    }
    return freezes;
  });
}

export function* checkFreezes(record) {
  for (const freeze of listFreezes(record)) {
    if (freeze.endMs - freeze.startMs > RECOVERY_MS) yield `freeze=${JSON.stringify(freeze)}`;
  }
}

export function* checkLosslessSteps(record) {
  const steps = record.steps.filter(({ name }) => LOSSLESS_STEPS.includes(name));
  for (const freeze of listFreezes(record)) {
    const step = steps.find((other) => overlapsInterval(other, freeze.startMs, freeze.endMs));
    if (step) yield `step=${step.name} freeze=${JSON.stringify(freeze)}`;
  }
}

export function* requireOnTimeShare(record, subject, frames) {
  const expected = omitStalledFrames(record, frames);
  const missedCount = expected.filter(({ isMissed }) => isMissed).length;
  if (expected.length === 0 || missedCount > MAX_MISSED_SHARE * expected.length) {
    yield `${subject}: missedCount=${missedCount} of ${expected.length} frames`;
  }
}

export function listLossStepFrames(record) {
  const steps = record.steps.filter(({ conditions }) => conditions.loss);
  return listExpectedFrames(record)
    .flatMap((period) => period.frames)
    .filter(({ timeMs }) => steps.some((step) => overlapsInterval(step, timeMs)));
}

/**
 * Stalls can leave too few frames for a share, so the stalled frames of one record count as on time.
 * promises.test.js also requires the share of the unstalled frames of all recordings.
 */
export function* checkLossRecovery(record) {
  const frames = listLossStepFrames(record);
  const missedCount = omitStalledFrames(record, frames).filter(({ isMissed }) => isMissed).length;
  if (frames.length === 0 || missedCount > MAX_MISSED_SHARE * frames.length) {
    yield `steps with datagram loss: missedCount=${missedCount} of ${frames.length} frames`;
  }
}
