// All sessions of the token with their health, worst first.

import { createElement } from "../common/dom.js";
import { sleep } from "../common/sleep.js";
import { listSessions } from "./api.js";
import { createBadge, createBox, createFilter, createTable, renderChildren } from "./elements.js";
import { formatDateTime } from "./format.js";
import { waitForRelease } from "./pointer-guard.js";

/** @import { SessionSummary } from "./types.js" */

const POLL_INTERVAL_MS = 2000;
const LEVEL_CLASSES = { critical: "bad", warning: "warning", ok: "good", idle: "inactive" };
const HEADINGS = ["Session", "Health", "Hosts up", "Problems", "Last incident", "Tracks"];

/**
 * Shows the list in `parent`, and refreshes it until `signal` aborts.
 *
 * @param {HTMLElement} parent
 * @param {AbortSignal} signal
 * @param {(error?: unknown) => void} handleResult Called after each refresh.
 */
export async function runSessionList(parent, signal, handleResult) {
  /** @type {SessionSummary[]} */
  let sessions = [];
  const filter = createFilter("Session or host with a problem", update);
  const counts = createElement("div", { role: "status", ariaLabel: "Health", className: "row" });
  const table = createBox("sessions");
  parent.append(
    createElement("h2", {}, "Sessions"),
    createBox("toolbar", filter.element, counts),
    table,
  );

  function update() {
    const badges = Object.entries(LEVEL_CLASSES).map(([level, className]) => [
      `${sessions.filter(({ health }) => health.level === level).length} ${level}`,
      className,
    ]);
    renderChildren(counts, badges, () => badges.map(([text, name]) => createBadge(text, name)));
    const matches = sessions.filter(({ name, health }) =>
      [name, ...health.problems].some(filter.matches),
    );
    const emptyText =
      sessions.length > 0
        ? "No session matches."
        : "No session exists. Create one with `trackmesh session create`.";
    const data = matches.map((it) => [it.name, it.health, it.host_count, it.track_count]);
    renderChildren(table, [data, emptyText], () => [
      createTable(HEADINGS, matches.map(createRow), emptyText),
    ]);
  }

  while (!signal.aborted) {
    try {
      sessions = (await listSessions()).sessions.sort(compareHealth);
      await waitForRelease();
      if (signal.aborted) return;
      update();
      handleResult();
    } catch (error) {
      if (!signal.aborted) handleResult(error);
    }
    await sleep(POLL_INTERVAL_MS);
  }
}

/**
 * @param {SessionSummary} first
 * @param {SessionSummary} second
 */
function compareHealth({ health: first }, { health: second }) {
  const levels = Object.keys(LEVEL_CLASSES);
  const levelDifference = levels.indexOf(first.level) - levels.indexOf(second.level);
  return levelDifference || second.affected_host_count - first.affected_host_count;
}

/** @param {SessionSummary} session */
function createRow({ name, health, host_count: hostCount, track_count: trackCount }) {
  const createLink = (/** @type {string} */ text, parameters = {}) =>
    createElement("a", { href: `#${new URLSearchParams({ session: name, ...parameters })}` }, text);
  const timeUs = health.last_incident_at_us;
  return [
    createLink(name),
    createBadge(health.level, LEVEL_CLASSES[health.level]),
    `${health.hosts_up}/${hostCount}`,
    createBox("", ...health.problems.map((problem) => createBox("", problem))),
    timeUs === null ? "" : createLink(formatDateTime(timeUs, false), { view: "Incidents" }),
    trackCount,
  ];
}
