// The subscription matrix: one row per track and one column per host.

import { createElement } from "../../common/dom.js";
import {
  DEGRADATION_STATES,
  findSubscription,
  getPublisher,
  groupTracks,
  listPerformers,
} from "../analysis.js";
import { createWriteButton } from "../buttons.js";
import { createBadge, createBox, createField, createFilter, renderChildren } from "../elements.js";
import { formatIdentifier } from "../format.js";
import { getTallies } from "../tally.js";

/** @type {Record<string, string>} Each state has a symbol as well as a color. */
const SYMBOLS = {
  served: "●",
  standby: "○",
  monitor: "◐",
  no_frames: "∅",
  shed: "✕",
  downgraded: "▼",
  unprotected: "!",
  staged: "…",
  inactive: "–",
};

/**
 * @param {import("../session.js").Session} session
 * @returns {import("../types.js").View}
 */
export function createMatrixView(session) {
  const trackFilter = createFilter("Filter tracks", update);
  const hostFilter = createFilter("Filter hosts", update);
  const disabled = session.isReadOnly;
  const priority = createElement("input", {
    type: "number",
    value: "0",
    min: String(-(2 ** 31)),
    max: String(2 ** 31 - 1),
    required: true,
    disabled,
  });
  const standby = createElement("input", { type: "checkbox", disabled });
  const table = createElement("table", { className: "matrix" });
  /** @type {Map<string, HTMLButtonElement>} */
  const cells = new Map();

  /**
   * @param {string} host
   * @param {string} track
   */
  function createCell(host, track) {
    if (getPublisher(track) === host) return createElement("td", { className: "own" });
    const toggle = () => setSubscription(host, track, button.ariaPressed !== "true");
    /** @type {HTMLButtonElement} */
    const button = createWriteButton(session, "", toggle, { ariaLabel: `${track} to ${host}` });
    cells.set(getCellKey({ host, track }), button);
    return createElement("td", {}, button);
  }

  /**
   * @param {string} host
   * @param {string} track
   * @param {boolean} isSubscribed
   */
  function setSubscription(host, track, isSubscribed) {
    if (isSubscribed && !priority.validity.valid)
      throw new Error(
        `Not saved: "New priority" must be a whole number from ${priority.min} to ${priority.max}`,
      );
    const operation = isSubscribed
      ? { op: "subscribe", host, track, priority: priority.valueAsNumber, standby: standby.checked }
      : { op: "unsubscribe", host, track };
    const hasChanged = session.watchValue(
      (manifest) => findSubscription(manifest, host, track) ?? null,
    );
    return session.enqueueWrite(() =>
      session.saveChange((manifest) => {
        const current = findSubscription(manifest, host, track);
        const state = current
          ? `subscribed ${host} to ${track}${current.standby ? " as standby" : ""}, with priority ${current.priority}`
          : `unsubscribed ${host} from ${track}`;
        return {
          operations: isSubscribed || current ? [operation] : [],
          question:
            hasChanged(manifest) &&
            `Someone else has just ${state}. Apply your ${operation.op} anyway?`,
        };
      }),
    );
  }

  function update() {
    const { manifest } = session.state;
    const hosts = listPerformers(manifest).filter(hostFilter.matches);
    const tracks = groupTracks(manifest)
      .flatMap((group) => group.tracks.map(({ track }) => track))
      .filter(trackFilter.matches);
    renderChildren(table, [hosts, tracks], () => {
      cells.clear();
      const headings = hosts.map((host) =>
        createElement("th", { scope: "col" }, createElement("span", {}, host)),
      );
      const rows = tracks.map((track) =>
        createElement(
          "tr",
          {},
          createElement("th", { scope: "row" }, track),
          ...hosts.map((host) => createCell(host, track)),
        ),
      );
      return [
        createElement("thead", {}, createElement("tr", {}, createElement("th"), ...headings)),
        createElement("tbody", {}, ...rows),
      ];
    });
    const descriptions = describeSubscriptions(session.state);
    for (const [key, button] of cells) {
      const { state, detail } = descriptions.get(key) ?? { state: "", detail: "not subscribed" };
      const title = `${button.ariaLabel}: ${formatIdentifier(state)} ${detail}`;
      if (button.title === title) continue;
      Object.assign(button, {
        title,
        className: state,
        textContent: SYMBOLS[state] ?? "",
        ariaPressed: String(state !== ""),
      });
    }
  }

  const legend = Object.entries(SYMBOLS).map(([state, symbol]) =>
    createBadge(`${symbol} ${formatIdentifier(state)}`, state),
  );
  const toolbar = createBox(
    "toolbar",
    trackFilter.element,
    hostFilter.element,
    createField("New priority", priority),
    createField("New as standby", standby),
    ...legend,
  );
  return { element: createBox("", toolbar, createBox("matrix-viewport", table)), update };
}

/** @param {{host: string, track: string}} subscription */
function getCellKey({ host, track }) {
  return `${host}/${track}`;
}

/** @param {import("../types.js").SessionState} sessionState */
function describeSubscriptions(sessionState) {
  const { manifest, status } = sessionState;
  const descriptions = new Map(
    manifest.subscriptions.map((entry) => [
      getCellKey(entry),
      {
        state: entry.standby ? "standby" : entry.bus === "monitor" ? "monitor" : "served",
        detail: `(priority ${entry.priority})`,
      },
    ]),
  );
  for (const state of DEGRADATION_STATES.toReversed()) {
    // The plan may still list a subscription that the manifest has dropped.
    for (const entry of status[state].filter((other) => descriptions.has(getCellKey(other)))) {
      descriptions.set(getCellKey(entry), { state, detail: `(${formatIdentifier(entry.cause)})` });
    }
  }
  const tallies = getTallies(sessionState);
  for (const entry of manifest.subscriptions) {
    const { state = "" } = descriptions.get(getCellKey(entry)) ?? {};
    const fault = tallies.get(entry.track)?.sourceFault;
    if (fault && !["shed", "inactive"].includes(state))
      descriptions.set(getCellKey(entry), { state: "no_frames", detail: `(${fault})` });
  }
  return descriptions;
}
