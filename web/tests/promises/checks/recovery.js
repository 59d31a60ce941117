// Checks of how soon changes, new subscriptions and decoders recover. Each yields one message per violation.
import {
  formatDelivery,
  formatSubscription,
  listSavedChanges,
  listSubscriptionPeriods,
  overlapsInterval,
  RECOVERY_MS,
} from "./common.js";
import { overlapsStall, SUBSCRIPTION_START_MS } from "./delivery.js";

const REPLICA_SILENCE_TIMEOUT_MS = 2000;
const LEADER_FAILOVER_MS = 3000;
const GROUP_RESTART_MS = 5000;
/** A subscriber sends at least one keyframe request in 500 ms, which must then reach the encoder. */
const KEYFRAME_REQUEST_DELAY_MS = 800;
/** A publisher forwards at most one keyframe request to its encoder in this time. */
const KEYFRAME_REQUEST_INTERVAL_MS = 1000;

function exceedsLimit(record, startMs, elapsedMs, limitMs) {
  return elapsedMs > limitMs && !overlapsStall(record, startMs - RECOVERY_MS, startMs + limitMs);
}

/** Returns the time to the first frame of each subscription that was submitted in a follower's pause. */
export function listSubscriptionStarts(record) {
  const pauses = record.faults.filter(({ connectedHosts }) => connectedHosts);
  return listSubscriptionPeriods(record).flatMap(({ host, track, added: { startMs } }) => {
    const pause = pauses.find((fault) => overlapsInterval(fault, startMs));
    if (!pause || record.tracks.find(({ name }) => name === track).isToggled) return [];
    const first = record.deliveries.find(
      (delivery) => delivery.timeMs > startMs && delivery.host === host && delivery.track === track,
    );
    return [{ host, track, pause, startMs, elapsedMs: (first?.timeMs ?? Infinity) - startMs }];
  });
}

/** Only a peer on another replica can tell a publisher that its own withholds a subscription. */
export function* checkSubscriptionStarts(record) {
  for (const { pause, startMs, elapsedMs, ...subscription } of listSubscriptionStarts(record)) {
    const hasAnnouncer = pause.connectedHosts.length < record.hosts.length;
    const limitMs = SUBSCRIPTION_START_MS + (hasAnnouncer ? 0 : REPLICA_SILENCE_TIMEOUT_MS);
    if (exceedsLimit(record, startMs, elapsedMs, limitMs)) {
      yield `${formatSubscription(subscription)} started at elapsedMs=${elapsedMs}, limitMs=${limitMs}`;
    }
  }
}

/** Returns the time from each leader failure, and each restart of all replicas, to a saved change. */
export function listChangeResumptions(record) {
  const changes = listSavedChanges(record);
  return record.faults
    .filter(({ isLeaderFailure, restartedMs }) => isLeaderFailure || restartedMs)
    .map((fault) => {
      const startMs = fault.restartedMs ?? fault.startMs;
      // An earlier change may have been committed before the fault.
      const laterChanges = changes.filter((change) => change.startMs > fault.startMs);
      const replyTimesMs = laterChanges
        .map(({ endMs }) => endMs)
        .filter((endMs) => endMs > startMs);
      const limitMs = fault.isLeaderFailure ? LEADER_FAILOVER_MS : GROUP_RESTART_MS;
      return { startMs, elapsedMs: Math.min(...replyTimesMs) - startMs, limitMs };
    });
}

export function* checkChangeResumption(record) {
  for (const { startMs, elapsedMs, limitMs } of listChangeResumptions(record)) {
    if (exceedsLimit(record, startMs, elapsedMs, limitMs)) {
      yield `no change was saved for elapsedMs=${elapsedMs} from timeMs=${startMs}, limitMs=${limitMs}`;
    }
  }
}

/** Yields each video gap that only delta frames follow for `KEYFRAME_REQUEST_DELAY_MS`. */
export function* listUndecodableGaps({ deliveries, tracks }) {
  const names = tracks.filter(({ kind }) => kind === "video").map(({ name }) => name);
  // A running show reads the first result, and grouping all deliveries would stall its clients.
  const gaps = new Map();
  for (const delivery of deliveries) {
    if (!names.includes(delivery.track)) continue;
    const subscription = formatSubscription(delivery);
    let gap = gaps.get(subscription);
    if (delivery.keyframe || delivery.connectedMs !== gap?.connectedMs) gap = undefined;
    if (delivery.gap && !delivery.keyframe) gap = delivery;
    if (delivery.timeMs - gap?.timeMs > KEYFRAME_REQUEST_DELAY_MS) {
      yield gap;
      gap = undefined;
    }
    gaps.set(subscription, gap);
  }
}

export function* checkKeyframeRequests(record) {
  for (const gap of listUndecodableGaps(record)) {
    const endMs = gap.timeMs + KEYFRAME_REQUEST_DELAY_MS;
    const interval = { startMs: gap.timeMs - KEYFRAME_REQUEST_INTERVAL_MS, endMs };
    const isRequested = record.keyframeRequests.some(
      ({ track, timeMs }) => track === gap.track && overlapsInterval(interval, timeMs),
    );
    const hasFailedHost = record.faults.some(
      (fault) =>
        (fault.host === gap.host || gap.track.startsWith(`${fault.host}/`)) &&
        overlapsInterval(fault, gap.timeMs, endMs),
    );
    if (!isRequested && !hasFailedHost && !overlapsStall(record, interval.startMs, endMs)) {
      yield `${formatDelivery(gap)} has gap=true, but its encoder got no keyframe request`;
    }
  }
}
