// Isolated recordings: each publisher writes its own tracks on its own machine.

import { createElement } from "../../common/dom.js";
import { createWriteButton } from "../buttons.js";
import { createBadge, createBox, createTable, renderChildren } from "../elements.js";
import { createPoller } from "../poller.js";

/** @import { Recording } from "../types.js" */

const STATE_CLASSES = {
  stopped: "inactive",
  waiting: "warning",
  recording: "good",
  failed: "bad",
  stopping: "warning",
};
const HINT =
  "Each host records its own tracks on its own computer, with your edits. Breaks are silent. A state takes up to 10 s to appear.";

/**
 * @param {import("../session.js").Session} session
 * @returns {import("../types.js").View}
 */
export function createRecordingsView(session) {
  const table = createBox("recordings");
  const footer = createBox("hint");
  const poll = createPoller(session, footer, showRecordings);

  /**
   * @param {string} text
   * @param {"start_recording" | "stop_recording"} op
   * @param {string} [host] All hosts if absent.
   */
  function createOperationButton(text, op, host) {
    const question = op === "stop_recording" && `Stop the recording of ${host ?? "all hosts"}?`;
    const save = () =>
      session.enqueueWrite(() =>
        session.saveChange(() => ({ operations: [{ op, host }], question })),
      );
    return createWriteButton(session, text, save, { ariaLabel: host ? `${text} ${host}` : text });
  }

  /** @param {{recordings: Recording[]}} list */
  function showRecordings({ recordings }) {
    renderChildren(table, recordings, () => {
      const rows = recordings.map(({ host, take_number: takeNumber, state, directory, error }) => [
        takeNumber === null
          ? createOperationButton("Record", "start_recording", host)
          : createOperationButton("Stop", "stop_recording", host),
        host,
        createBadge(state, STATE_CLASSES[state]),
        error ? createElement("span", { className: "bad" }, error) : (directory ?? ""),
      ]);
      return [createTable(["", "Host", "State", "Files"], rows, "No host has a track.")];
    });
  }

  const toolbar = createBox(
    "toolbar",
    createOperationButton("Record all", "start_recording"),
    createOperationButton("Stop all", "stop_recording"),
    createBox("hint", HINT),
  );
  return {
    element: createBox("", toolbar, footer, table),
    update: () => poll("recordings"),
  };
}
