// Text for API values.

/** @param {number} bitsPerSecond */
export function formatMbps(bitsPerSecond) {
  return (bitsPerSecond / 1e6).toFixed(1);
}

/** @param {number} timestampUs A session timestamp, shown as the local time of day. */
export function formatTime(timestampUs) {
  return new Date(timestampUs / 1000).toLocaleTimeString([], {
    hourCycle: "h23",
    hour: "2-digit",
    minute: "2-digit",
    second: "2-digit",
    fractionalSecondDigits: 3,
  });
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
export function describeVerdict({ verdict, reason, late_by_us: lateByUs }) {
  const amount = lateByUs === undefined ? "" : ` by ${Math.round(lateByUs / 1000)} ms`;
  return reason ? `${verdict}, ${formatIdentifier(reason)}${amount}` : verdict;
}
