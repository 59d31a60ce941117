// Checks of P6 and P8. Each yields one message per violation.
import {
  formatDelivery,
  formatSubscription,
  groupItems,
  listSubscriptionPeriods,
  RECOVERY_MS,
} from "./common.js";

const BURST_MS = 50;
const PROPAGATION_MS = 1000;
const MTU_BYTES = 1280;

/**
 * Tests every interval between two samples. A datagram may have waited in the proxy's socket, so
 * an interval starts two samples before its first byte count.
 */
export function* checkUplinkLimit({ hosts, traffic: { samples }, uplinkLimitBps }) {
  for (const [hostIndex, host] of hosts.entries()) {
    let minBacklogMs = Infinity;
    let excessMs = 0;
    for (let index = 2; index < samples.length; index += 1) {
      const sentMs = (samples[index].sentBytes[hostIndex] * 8000) / uplinkLimitBps;
      excessMs = Math.max(excessMs, sentMs - samples[index].timeMs - minBacklogMs);
      minBacklogMs = Math.min(minBacklogMs, sentMs - samples[index - 2].timeMs);
    }
    if (excessMs > BURST_MS) yield `${host} exceeded its limit by excessMs=${excessMs}`;
  }
}

export function* checkDatagrams({ traffic: { maxPacketBytes, plaintextCount } }) {
  if (maxPacketBytes > MTU_BYTES) yield `maxPacketBytes=${maxPacketBytes} exceeds ${MTU_BYTES}`;
  if (plaintextCount > 0) yield `plaintextCount=${plaintextCount}, expected 0`;
}

/** A removal needs a leader and the publisher, so each of their faults postpones it. */
function getRemovalDeadlineMs(record, { track, removed }) {
  let deadlineMs = (removed?.endMs ?? Infinity) + PROPAGATION_MS;
  for (const fault of record.faults.toSorted((a, b) => a.startMs - b.startMs)) {
    const isRelevant = !fault.host || (track.startsWith(`${fault.host}/`) && !fault.removedMs);
    if (isRelevant && fault.startMs < deadlineMs) {
      deadlineMs = Math.max(deadlineMs, fault.endMs + RECOVERY_MS);
    }
  }
  return deadlineMs;
}

export function* checkRecipients(record) {
  const intervals = listSubscriptionPeriods(record).map((period) => ({
    ...period,
    startMs: period.added.startMs,
    endMs: getRemovalDeadlineMs(record, period),
  }));
  const bySubscription = groupItems(intervals, formatSubscription);
  for (const delivery of record.deliveries) {
    const isSubscribed = bySubscription
      .get(formatSubscription(delivery))
      ?.some(({ startMs, endMs }) => startMs <= delivery.timeMs && delivery.timeMs <= endMs);
    if (!isSubscribed) yield `${formatDelivery(delivery)} has no subscription`;
  }
}

export function* checkRemovedHosts({ hosts, faults, traffic: { samples } }) {
  for (const { host, removedMs, readmittedMs } of faults.filter((fault) => fault.removedMs)) {
    const first = samples.find(({ timeMs }) => timeMs > removedMs + PROPAGATION_MS);
    const last = samples.findLast(({ timeMs }) => timeMs < readmittedMs);
    const index = hosts.indexOf(host);
    const byteCount = last.receivedBytes[index] - first.receivedBytes[index];
    if (byteCount > 0) yield `peers sent byteCount=${byteCount} to ${host} after its removal`;
  }
}

export function* checkCredentials({ refusals }) {
  for (const { subject, actual, expected } of refusals) {
    if (actual !== expected) yield `${subject}: status=${actual}, expected ${expected}`;
  }
}
