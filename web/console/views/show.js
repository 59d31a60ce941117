// The scenes, and every source with its tally and its cut button.

import { createElement } from "../../common/dom.js";
import {
  computeTally,
  findClear,
  getLocalName,
  groupTracks,
  listAppliedEdits,
} from "../analysis.js";
import { createBadge, createBox, createButton, renderChildren } from "../elements.js";
import { formatIdentifier, formatList, formatTime } from "../format.js";
import { createScenesPanel } from "./scenes.js";

/** @import { Session } from "../session.js" */

/** The target of a next-frame edit can follow the time of the status by this much. */
const NEXT_FRAME_MARGIN_US = 1_000_000;

/**
 * @param {Session} session
 * @returns {import("../types.js").View}
 */
export function createShowView(session) {
  const scenes = createScenesPanel(session);
  const cards = createBox("cards");
  const hint =
    "Red is on air, with the number of broadcasts that use the source. Cut removes its picture or sound at the publisher, from the next frame.";

  function update() {
    scenes.update();
    const { manifest, status, edits } = session.state;
    const tally = computeTally(manifest);
    const cuts = listAppliedEdits(edits, status.timestamp_us + NEXT_FRAME_MARGIN_US).filter(
      ({ operation }) => ["blank", "mute"].includes(operation.type),
    );
    const groups = groupTracks(manifest);
    renderChildren(
      cards,
      groups.map(({ host }) => host),
      () => groups.map(() => createBox("card")),
    );
    groups.forEach(({ host, tracks }, index) => {
      const state = status.hosts.find((other) => other.host === host)?.state ?? "not_joined";
      const sources = tracks.map(({ track, kind }) => {
        const cutId = cuts.find((edit) => edit.track === track)?.id;
        const cutEndUs = findClear(edits, cutId)?.target_timestamp_us;
        return { track, kind, onAirAt: [...(tally.get(track) ?? [])], cutId, cutEndUs };
      });
      renderChildren(cards.children[index], [state, sources], () => [
        createBox(
          "row",
          createElement("strong", {}, host),
          state === "up" ? "" : createBadge(formatIdentifier(state), state),
        ),
        ...sources.map((source) => createSourceRow(session, source)),
      ]);
    });
  }

  return {
    element: createBox(
      "",
      scenes.element,
      createElement("h2", {}, "Sources"),
      createBox("hint", hint),
      cards,
    ),
    update,
  };
}

/**
 * @param {Session} session
 * @param {{track: string, kind: string, onAirAt: string[], cutId?: number, cutEndUs?: ?number}} source
 */
function createSourceRow(session, { track, kind, onAirAt, cutId, cutEndUs }) {
  const isOnAir = onAirAt.length > 0 && cutId === undefined;
  const title = isOnAir ? `On air at ${formatList(onAirAt, 10)}` : "Not on air";
  const tally = createElement(
    "span",
    { className: isOnAir ? "tally on-air" : "tally", title },
    isOnAir ? String(onAirAt.length) : "",
  );
  const button =
    cutId === undefined
      ? createButton(
          "Cut",
          () => session.submitEdit(track, { type: kind === "video" ? "blank" : "mute" }),
          { ariaLabel: `Cut ${track}` },
        )
      : createButton(
          "Restore",
          () => session.submitEdit(track, { type: "clear", edit_id: cutId }),
          { ariaLabel: `Restore ${track}`, className: "warning" },
        );
  return createBox(
    "row",
    tally,
    createElement("span", { className: "name", title: track }, getLocalName(track)),
    // An edit takes only one `clear`.
    cutEndUs ? createBadge(`Cut until ${formatTime(cutEndUs)}`, "pending") : button,
  );
}
