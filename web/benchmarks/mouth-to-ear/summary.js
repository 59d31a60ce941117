/** @import { Run } from "./scenarios.js" */

/**
 * @typedef {object} ReceiverResult
 * @property {string} name
 * @property {number[]} audioDelaysMs
 * @property {number[]} dropoutsMs
 * @property {number | null} concealedMs Not a number if the receiver has no such count.
 * @property {number[]} [videoDelaysMs]
 * @property {number[]} [freezesMs]
 */

/** @typedef {{ run: Run, uplinkKbps: number, stolenPercent: number, receivers: ReceiverResult[] }} Result */

/** @param {number[] | undefined} delaysMs */
function formatDelays(delaysMs) {
  const sorted = delaysMs?.toSorted((left, right) => left - right);
  const getQuantile = (/** @type {number} */ share) =>
    sorted?.[Math.round((sorted.length - 1) * share)];
  return sorted && `${getQuantile(0.5) ?? "none"}/${getQuantile(0.99) ?? "none"}`;
}

/** @type {(values: number[] | undefined) => number | undefined} */
const computeSum = (values) => values?.reduce((sum, value) => sum + value, 0);

/** @type {Record<string, (result: ReceiverResult & Result) => string | number | undefined>} */
const COLUMNS = {
  "Mouth to ear": ({ audioDelaysMs }) => formatDelays(audioDelaysMs),
  Concealed: ({ concealedMs }) => concealedMs?.toFixed(0),
  "Silent/longest": ({ dropoutsMs }) => `${computeSum(dropoutsMs)}/${Math.max(0, ...dropoutsMs)}`,
  "Glass to glass": ({ videoDelaysMs }) => formatDelays(videoDelaysMs),
  Frozen: ({ freezesMs }) => computeSum(freezesMs),
  "Uplink kbps": ({ uplinkKbps }) => uplinkKbps.toFixed(0),
  "CPU steal %": ({ stolenPercent }) => stolenPercent.toFixed(0),
};

/**
 * Returns a Markdown table whose cells list every run.
 *
 * @param {Result[]} results
 */
export function formatSummary(results) {
  /** @type {Map<string, (ReceiverResult & Result)[]>} */
  const rows = new Map();
  for (const result of results) {
    for (const receiver of result.receivers) {
      const key = `${result.run.scenario} ${result.run.system} ${receiver.name}`;
      rows.set(key, [...(rows.get(key) ?? []), { ...result, ...receiver }]);
    }
  }
  const lines = [...rows].map(([key, runs]) => [
    key,
    ...Object.values(COLUMNS).map((getCell) => runs.flatMap((run) => getCell(run) ?? []).join(" ")),
  ]);
  const header = ["Times in ms, delays as p50/p99", ...Object.keys(COLUMNS)];
  return [header, header.map(() => "---"), ...lines]
    .map((cells) => `|${cells.join("|")}|`)
    .join("\n");
}
