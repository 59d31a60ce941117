// The latest changes with their authors.

import { createElement } from "../../common/dom.js";
import { createBox, createTable, renderChildren } from "../elements.js";
import { formatDateTime, formatIdentifier, formatList } from "../format.js";
import { COMPLETE_ENTRY_COUNT } from "../history.js";

/** @import { HistoryEntry } from "../types.js" */

/**
 * @param {import("../session.js").Session} session
 * @returns {import("../types.js").View}
 */
export function createHistoryView(session) {
  const element = createBox("");
  /** @type {WeakMap<HistoryEntry, HTMLElement>} Keeps an entry expanded when others arrive. */
  const detailsByEntry = new WeakMap();

  /** @param {HistoryEntry} entry */
  function getDetails(entry) {
    const details = detailsByEntry.get(entry) ?? createDetails(entry);
    detailsByEntry.set(entry, details);
    return details;
  }

  function update() {
    const entries = session.state.history.slice(-COMPLETE_ENTRY_COUNT).reverse();
    renderChildren(element, [entries[0]?.version, entries[0]?.timestamp_us], () => {
      const rows = entries.map((entry) => [
        entry.version,
        formatDateTime(entry.timestamp_us),
        entry.author,
        getDetails(entry),
      ]);
      return [
        createTable(["Version", "Time", "Author", "Change"], rows, "Nothing has been saved yet."),
      ];
    });
  }

  return { element, update };
}

/** @param {HistoryEntry} entry */
function createDetails({ operations }) {
  const summary = createElement("summary", {}, formatList(operations.map(describeOperation), 3));
  const details = createElement("details", {}, summary);
  // A change has up to 20,000 operations, so they are rendered on demand.
  const renderOperations = () =>
    details.append(
      createElement("pre", {}, operations.map((operation) => JSON.stringify(operation)).join("\n")),
    );
  details.addEventListener("toggle", renderOperations, { once: true });
  return details;
}

/** @param {import("../types.js").Operation} operation */
function describeOperation({ op, track, host, name }) {
  return `${formatIdentifier(op)} ${[track, host, name].filter(Boolean).join(" → ")}`;
}
