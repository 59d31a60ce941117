export const DEADLINE_MS = 400;
export const RECOVERY_MS = 2000;

export function groupItems(items, getKey) {
  const groups = new Map();
  for (const item of items) {
    const key = getKey(item);
    if (!groups.has(key)) groups.set(key, []);
    groups.get(key).push(item);
  }
  return groups;
}

export function* listAdjacentPairs(items) {
  for (let index = 1; index < items.length; index += 1) yield [items[index - 1], items[index]];
}

export function overlapsInterval(interval, startMs, endMs = startMs) {
  return interval.startMs <= endMs && startMs <= interval.endMs;
}

export function formatSubscription({ host, track }) {
  return `host=${host} track=${track}`;
}

export function formatDelivery(delivery) {
  const { incarnation, sequence, timeMs } = delivery;
  return `${formatSubscription(delivery)} frame=${incarnation}:${sequence} timeMs=${timeMs.toFixed()}`;
}

/** Returns the acknowledged changes by version, each from its first attempt to its first 200. */
export function listSavedChanges({ changes }) {
  return changes
    .flatMap(({ marker, request, attempts }) => {
      const response = attempts.find(({ status }) => status === 200);
      if (!response) return [];
      const interval = { startMs: attempts[0].startMs, endMs: response.endMs };
      return [{ marker, ...request, ...interval, version: response.body.version }];
    })
    .sort((a, b) => a.version - b.version);
}

/** Returns each period of each subscription, with the changes that `added` and `removed` it. */
export function listSubscriptionPeriods(record) {
  const periods = [];
  for (const change of listSavedChanges(record)) {
    for (const { op, host, track } of change.operations) {
      if (op === "subscribe") periods.push({ host, track, added: change });
      const isRemoved = {
        unsubscribe: (period) => period.host === host && period.track === track,
        remove_host: (period) => period.host === host || period.track.startsWith(`${host}/`),
      }[op];
      if (isRemoved) for (const period of periods.filter(isRemoved)) period.removed ??= change;
    }
  }
  return periods;
}

/** Returns `[delivery, frame]` pairs. `frame` is undefined if no published frame matches. */
export function matchDeliveries({ frames, deliveries }) {
  const byTimestamp = new Map(frames.map((frame) => [frame.track + frame.timestampUs, frame]));
  return deliveries.map((delivery) => [
    delivery,
    frames[delivery.frameIndex] ?? byTimestamp.get(delivery.track + delivery.timestamp_us),
  ]);
}
