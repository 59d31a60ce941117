// The incident log: who froze when, and why.

import { createElement } from "../../common/dom.js";
import { createBox, createField, createTable, renderChildren, setOptions } from "../elements.js";
import { formatDateTime, formatList } from "../format.js";
import { createPoller } from "../poller.js";

/** @import { Incident, IncidentList } from "../types.js" */

/** A time also covers the minutes before and after the one that it names. */
const WINDOW_US = [60e6, 120e6];
const HEADINGS = ["Start", "Duration", "Incident", "Hosts and tracks"];

/**
 * @param {import("../session.js").Session} session
 * @returns {import("../types.js").View}
 */
export function createIncidentsView(session) {
  const time = createElement("input", { type: "time", oninput: update });
  const date = createElement("input", { type: "date", oninput: update });
  const host = createElement("select", { onchange: update });
  const table = createBox("incidents");
  const footer = createBox("hint");
  /** @type {Set<string>} The incidents whose hosts the user has expanded. */
  const expandedKeys = new Set();
  const poll = createPoller(session, footer, showList);

  function update() {
    setOptions(host, ["", ...session.state.manifest.hosts.map((entry) => entry.host)]);
    const query = new URLSearchParams(host.value ? { host: host.value } : {});
    const range = findTimeRange(date.value, time.value, session.state.status.timestamp_us);
    if (range) {
      query.set("since_us", String(Math.max(range[0], 0)));
      query.set("until_us", String(Math.max(range[1], 0)));
    }
    poll(`incidents?${query}`);
  }

  /** @param {IncidentList} list */
  function showList({ incidents, omitted_count: omittedCount, evicted_through_us: evictedUs }) {
    renderChildren(table, incidents, () => [
      createTable(HEADINGS, incidents.toReversed().map(createRow), "No incident."),
    ]);
    footer.textContent = [
      omittedCount > 0 ? `Earlier incidents: ${omittedCount}. Enter a time to see them.` : "",
      evictedUs === null ? "" : `The log is incomplete up to ${formatDateTime(evictedUs, false)}.`,
    ].join(" ");
  }

  /** @param {Incident} incident */
  function createRow(incident) {
    const className = { freeze: "bad", recording: "good" }[incident.kind] ?? "warning";
    return [
      formatDateTime(incident.started_at_us, false),
      incident.ended_at_us === null
        ? "ongoing"
        : formatSeconds(incident.ended_at_us - incident.started_at_us),
      createElement("span", { className }, incident.description),
      createHostList(incident),
    ];
  }

  /** @param {Incident} incident */
  function createHostList({ hosts, started_at_us: startedAtUs, description }) {
    const lines = hosts.map(describeHost);
    if (hosts.length === 1) return lines[0];
    const key = `${startedAtUs} ${description}`;
    const names = formatList(
      hosts.map((entry) => entry.host),
      6,
    );
    const details = createElement(
      "details",
      { open: expandedKeys.has(key) },
      createElement("summary", {}, names),
      ...lines.map((line) => createBox("", line)),
    );
    details.ontoggle = () => (details.open ? expandedKeys.add(key) : expandedKeys.delete(key));
    return details;
  }

  const fields = [
    createField("Around", time),
    createField("Date", date),
    createField("Host", host),
    createBox("hint", "Times are this computer's. An incident takes up to 10 s to appear."),
  ];
  return { element: createBox("", createBox("toolbar", ...fields), table, footer), update };
}

/**
 * A time without a date is the latest such time, and a date without a time is the whole day.
 *
 * @param {string} date
 * @param {string} time
 * @param {number} nowUs
 */
function findTimeRange(date, time, nowUs) {
  if (!date && !time) return undefined;
  const start = date ? new Date(`${date}T00:00`) : new Date(nowUs / 1000);
  if (Number.isNaN(start.getTime())) return undefined;
  if (!time) return [start.getTime() * 1000, start.setDate(start.getDate() + 1) * 1000];
  const [hours, minutes] = time.split(":").map(Number);
  if (start.setHours(hours, minutes, 0, 0) * 1000 > nowUs && !date)
    start.setDate(start.getDate() - 1);
  return [start.getTime() * 1000 - WINDOW_US[0], start.getTime() * 1000 + WINDOW_US[1]];
}

/** @param {number} durationUs */
function formatSeconds(durationUs) {
  return `${(durationUs / 1e6).toFixed(1)} s`;
}

/** @param {Incident["hosts"][number]} entry */
function describeHost({ host, tracks, occurrence_count: count, longest_us: longestUs }) {
  const notes = [
    count > 1 ? `${count} times` : "",
    tracks.length > 0 && longestUs > 0 ? `up to ${formatSeconds(longestUs)}` : "",
  ].filter(Boolean);
  const suffix = notes.length > 0 ? ` (${notes.join(", ")})` : "";
  return [host, tracks.join(", ")].filter(Boolean).join(": ") + suffix;
}
