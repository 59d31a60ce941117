// The latest changes with their authors.

import { createBox, createTable, renderChildren } from "../elements.js";
import { formatIdentifier, formatList, formatTime } from "../format.js";

/**
 * @param {import("../session.js").Session} session
 * @returns {import("../types.js").View}
 */
export function createHistoryView(session) {
  const element = createBox("");

  function update() {
    const entries = session.state.history.toReversed();
    renderChildren(element, entries[0]?.version ?? 0, () => {
      const rows = entries.map((entry) => [
        entry.version,
        formatTime(entry.timestamp_us),
        entry.author,
        formatList(entry.operations.map(describeOperation), 3),
      ]);
      return [
        createTable(["Version", "Time", "Author", "Change"], rows, "Nothing has been saved yet."),
      ];
    });
  }

  return { element, update };
}

/** @param {import("../types.js").Operation} operation */
function describeOperation({ op, track, host, name }) {
  return `${formatIdentifier(op)} ${[track, host, name].filter(Boolean).join(" → ")}`;
}
