// The scenes, every source with its tally and its privacy buttons, and the alarms.

import { createElement } from "../../common/dom.js";
import { getLocalName, groupTracks, isRemoval } from "../analysis.js";
import { createWriteButton } from "../buttons.js";
import { createBadge, createBox, createFilter, renderChildren } from "../elements.js";
import { describePacketLoss, formatIdentifier, formatList, formatTime } from "../format.js";
import { getTallies } from "../tally.js";
import { createScenesPanel } from "./scenes.js";

/** @import { Session } from "../session.js" */
/** @import { Tally } from "../tally.js" */

const HINT =
  "Red counts the broadcasts that receive and use a source. Blank and Mute remove its picture or sound at the publisher, from the next frame.";

/**
 * @param {Session} session
 * @returns {import("../types.js").View}
 */
export function createShowView(session) {
  const scenes = createScenesPanel(session);
  const filter = createFilter("Filter hosts", update);
  const cards = createBox("cards");
  // Beside the sources, so that a new alarm moves no button.
  const alarms = createElement("aside", { className: "alarms", ariaLabel: "Alarms" });

  function update() {
    scenes.update();
    const { manifest, status } = session.state;
    const tallies = getTallies(session.state);
    const groups = groupTracks(manifest).filter(({ host }) => filter.matches(host));
    renderChildren(cards, groups, () =>
      groups.map(({ tracks }) =>
        createBox(
          "card",
          createBox("row"),
          ...tracks.map(() => createBox("row", createBox("fields"), createBox("fields"))),
        ),
      ),
    );
    groups.forEach(({ host, tracks }, groupIndex) => {
      const [heading, ...rows] = cards.children[groupIndex].children;
      const state = status.hosts.find((other) => other.host === host)?.state ?? "not_joined";
      renderChildren(heading, state, () => [
        createElement("strong", {}, host),
        state === "up" ? "" : createBadge(formatIdentifier(state), state),
      ]);
      tracks.forEach(({ track, kind }, index) => {
        const tally = /** @type {Tally} */ (tallies.get(track));
        // A change of the tally must not replace a button that is being pressed.
        const [label, buttons] = rows[index].children;
        renderChildren(label, [tally, [...tally.missingAt]], () => createLabel(track, tally));
        renderChildren(buttons, [tally.removals, tally.isRemoved, tally.exposedAt.length > 0], () =>
          createButtons(session, track, kind, tally),
        );
      });
    });
    const entries = listAlarms(session.state);
    renderChildren(alarms, entries, () => [
      createElement("h2", {}, "Alarms"),
      ...entries.map(([title, text]) =>
        createBox("card", createElement("strong", {}, title), text),
      ),
      entries.length === 0 ? createBox("hint", "None") : "",
    ]);
  }

  const controls = createBox(
    "",
    scenes.element,
    createElement("h2", {}, "Sources"),
    createBox("toolbar", filter.element, createBox("hint", HINT)),
    cards,
  );
  return { element: createBox("show", controls, alarms), update };
}

/** @param {import("../types.js").SessionState} state */
function listAlarms(state) {
  const downHosts = state.status.hosts.filter((host) => host.state === "down");
  const tallies = [...getTallies(state)];
  return [
    ...state.edits
      .filter((edit) => edit.verdict === "pending" && isRemoval(edit))
      .map(({ track, operation }) => [track, `The ${operation.type} is not confirmed yet`]),
    ...tallies
      .filter(([, { isRestorePending }]) => isRestorePending)
      .map(([track]) => [track, "May be on air again: the restore is not confirmed yet"]),
    ...tallies
      .filter(([, { exposedAt }]) => exposedAt.length > 0)
      .map(([track, { exposedAt }]) => [
        track,
        `May still be on air at ${formatList(exposedAt, 10)}`,
      ]),
    ...downHosts.map(({ host }) => [host, "The host is down"]),
    ...state.status.packet_losses.map((loss) => ["Packet loss", describePacketLoss(loss)]),
    ...tallies.flatMap(([track, { missingAt }]) =>
      [...missingAt].map(([cause, hosts]) => [
        track,
        `Missing at ${formatList(hosts, 3)}: ${cause}`,
      ]),
    ),
  ];
}

/**
 * @param {string} track
 * @param {Tally} tally
 */
function createLabel(track, { onAirAt, unconfirmedAt, exposedAt, missingAt, sourceFault }) {
  const uncertainAt = [...unconfirmedAt, ...exposedAt];
  let [className, text, title] = ["", missingAt.size > 0 ? "!" : "", "Not on air"];
  if (onAirAt.length > 0)
    [className, text, title] = [
      "on-air",
      `${onAirAt.length}`,
      `On air at ${formatList(onAirAt, 10)}`,
    ];
  else if (uncertainAt.length > 0)
    [className, text, title] = ["alarm", "?", `Possibly on air at ${formatList(uncertainAt, 10)}`];
  else if (sourceFault) title += `: ${sourceFault}`;
  const alarmClass = missingAt.size > 0 ? "missing" : "";
  return [
    createElement("span", { className: `tally ${className} ${alarmClass}`, title }, text),
    createElement(
      "span",
      { className: sourceFault ? "name inactive" : "name" },
      getLocalName(track),
    ),
  ];
}

/**
 * Restore never appears where Blank or Mute was, so that no late or repeated click can undo those.
 *
 * @param {Session} session
 * @param {string} track
 * @param {string} kind
 * @param {Tally} tally
 */
function createButtons(session, track, kind, { removals, isRemoved, exposedAt }) {
  const [type, text, imminentText, removedText] =
    kind === "video"
      ? /** @type {const} */ (["blank", "Blank", "Blanking", "Blanked"])
      : /** @type {const} */ (["mute", "Mute", "Muting", "Muted"]);
  const doneText = !isRemoved ? imminentText : exposedAt.length > 0 ? "Uncertain" : removedText;
  // An edit takes only one `clear`.
  const clearable = removals.filter(({ endUs }) => !endUs);
  if (clearable.length > 0) {
    const restoreSource = () =>
      Promise.all(
        clearable.map(({ id }) => session.submitEdit(track, { type: "clear", edit_id: id })),
      );
    return [
      createWriteButton(session, "Restore", restoreSource, { ariaLabel: `Restore ${track}` }),
      createElement("span", { className: "privacy warning" }, doneText),
    ];
  }
  const endUs = Math.max(0, ...removals.map((removal) => removal.endUs ?? 0));
  return [
    endUs > 0 ? createBadge(`${doneText} until ${formatTime(endUs)}`, "pending") : "",
    createWriteButton(session, text, () => session.submitEdit(track, { type }), {
      ariaLabel: `${text} ${track}`,
      className: "privacy",
    }),
  ];
}
