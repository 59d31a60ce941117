// The subscription matrix: one row per track and one column per host.

import { createElement } from "../../common/dom.js";
import { DEGRADATION_STATES, getPublisher, groupTracks, listPerformers } from "../analysis.js";
import { createBadge, createBox, createField, renderChildren, runAction } from "../elements.js";
import { formatIdentifier } from "../format.js";

/** @type {Record<string, string>} Each state has a symbol as well as a color. */
const SYMBOLS = {
  served: "●",
  standby: "○",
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
  const filter = createElement("input", { type: "search", oninput: update });
  const priority = createElement("input", { type: "number", value: "0" });
  const standby = createElement("input", { type: "checkbox" });
  const table = createElement("table", { className: "matrix" });
  /** @type {Map<string, HTMLButtonElement>} */
  const cells = new Map();

  /**
   * @param {string} host
   * @param {string} track
   */
  function createCell(host, track) {
    if (getPublisher(track) === host) return createElement("td", { className: "own" });
    const button = createElement("button", { ariaLabel: `${track} to ${host}` });
    button.onclick = () => {
      const operation =
        button.ariaPressed === "true"
          ? { op: "unsubscribe", host, track }
          : {
              op: "subscribe",
              host,
              track,
              priority: Number(priority.value),
              standby: standby.checked,
            };
      runAction(() => session.saveChange([operation]));
    };
    cells.set(getCellKey({ host, track }), button);
    return createElement("td", {}, button);
  }

  function update() {
    const { manifest } = session.state;
    const hosts = listPerformers(manifest);
    const tracks = groupTracks(manifest)
      .flatMap((group) => group.tracks.map(({ track }) => track))
      .filter((track) => track.toLowerCase().includes(filter.value.toLowerCase()));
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
      const title = `${button.ariaLabel}: ${state} ${detail}`;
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
    createBadge(`${symbol} ${state}`, state),
  );
  const toolbar = createBox(
    "toolbar",
    createField("Filter tracks", filter),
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

/** @param {import("../types.js").SessionState} state */
function describeSubscriptions({ manifest, status }) {
  const descriptions = new Map(
    manifest.subscriptions.map((entry) => [
      getCellKey(entry),
      { state: entry.standby ? "standby" : "served", detail: `(priority ${entry.priority})` },
    ]),
  );
  for (const state of DEGRADATION_STATES.toReversed()) {
    // The plan may still list a subscription that the manifest has dropped.
    for (const entry of status[state].filter((other) => descriptions.has(getCellKey(other)))) {
      descriptions.set(getCellKey(entry), { state, detail: `(${formatIdentifier(entry.cause)})` });
    }
  }
  return descriptions;
}
