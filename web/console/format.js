// Text for API values.

/** @param {number} bitsPerSecond */
export function formatMbps(bitsPerSecond) {
  return (bitsPerSecond / 1e6).toFixed(1);
}

/** @param {number} timestampUs A session timestamp, shown as the local time of day. */
export function formatTime(timestampUs, hasMilliseconds = true) {
  return new Date(timestampUs / 1000).toLocaleTimeString([], {
    hourCycle: "h23",
    hour: "2-digit",
    minute: "2-digit",
    second: "2-digit",
    fractionalSecondDigits: hasMilliseconds ? 3 : undefined,
  });
}

/** @param {number} timestampUs */
export function formatDateTime(timestampUs, hasMilliseconds = true) {
  const date = new Date(timestampUs / 1000).toLocaleDateString([], { dateStyle: "medium" });
  return `${date} ${formatTime(timestampUs, hasMilliseconds)}`;
}

/** @type {Record<string, string>} */
const CAUSES = {
  uplink_capacity: "the uplinks are full",
  downlink_capacity: "the subscriber's downlink is full",
  backup_capacity: "no uplink has room for a backup",
  delay_budget: "every path is too slow",
  no_link: "the hosts cannot reach each other",
  rendition_not_sent: "no encoder sends a better rendition",
  route_transition: "an earlier route is still in use",
  publisher_down: "the publisher is not connected",
  subscriber_down: "the subscriber is not connected",
};

/** @param {string} cause Of a degraded subscription. */
export function describeCause(cause) {
  return CAUSES[cause] ?? formatIdentifier(cause);
}

/** @param {import("./types.js").PacketLoss} loss */
export function describePacketLoss({ sender, receiver, loss_permille: lossPermille }) {
  const path = `${sender ? ` from ${sender}` : ""}${receiver ? ` to ${receiver}` : ""}`;
  return `${Math.round(lossPermille / 10)}% of the packets${path} are lost`;
}

/**
 * @param {import("./types.js").HostStatus} host In the state `needs_upgrade`.
 * @param {import("./types.js").Status} status
 */
export function describeReleases({ release }, { director_release: directorRelease }) {
  return `Needs upgrade: the host runs ${release}, and the directors run ${directorRelease}`;
}

/** @param {string} identifier In snake case. */
export function formatIdentifier(identifier) {
  return identifier.replaceAll("_", " ");
}

/**
 * @param {string[]} items
 * @param {number} limit
 */
export function formatList(items, limit) {
  const rest = items.length > limit ? ` and ${items.length - limit} more` : "";
  return items.slice(0, limit).join(", ") + rest;
}

/** @param {import("./types.js").Edit} edit */
export function describeVerdict({
  verdict,
  reason,
  late_by_us: lateByUs,
  exposed_hosts: exposedHosts,
}) {
  if (exposedHosts) return `${verdict}, may not apply at ${formatList(exposedHosts, 10)}`;
  const amount = lateByUs === undefined ? "" : ` by ${Math.round(lateByUs / 1000)} ms`;
  return reason ? `${verdict}, ${formatIdentifier(reason)}${amount}` : verdict;
}
