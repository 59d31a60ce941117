// A card for each host, with the tally and the privacy buttons of each of its sources.

import { createElement } from "../../common/dom.js";
import { getLocalName, groupTracks } from "../analysis.js";
import { createWriteButton } from "../buttons.js";
import { createBadge, createBox, createFilter, renderChildren } from "../elements.js";
import { formatIdentifier, formatList, formatTime } from "../format.js";
import { getTallies } from "../tally.js";
import { summarizeEdits } from "./edit-summary.js";

/** @import { Session } from "../session.js" */
/** @import { Tally } from "../tally.js" */

/** Covers the default input delay, by which a `clear` starts later. */
const MAX_COUNTDOWN_US = 5_000_000;

/**
 * @param {Session} session
 * @param {(track: string, kind: string) => Element} [getPreview] Returns an element for the row of `track`.
 */
export function createSourceCards(session, getPreview) {
  const filter = createFilter("Filter hosts", update);
  const cards = createBox("cards");

  function update() {
    const { manifest, status } = session.state;
    const tallies = getTallies(session.state);
    const editSummaries = summarizeEdits(session.state);
    const groups = groupTracks(manifest).filter(({ host }) => filter.matches(host));
    renderChildren(cards, groups, () =>
      groups.map(({ tracks }) =>
        createBox(
          "card",
          createBox("row"),
          ...tracks.map(({ track, kind }) =>
            createBox(
              `row ${kind}`,
              createBox("fields"),
              getPreview?.(track, kind) ?? "",
              createBox("fields"),
            ),
          ),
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
        const [label, buttons] = rows[index].querySelectorAll(":scope > .fields");
        const summary = editSummaries.get(track);
        renderChildren(label, [tally, [...tally.missingAt], summary], () => [
          ...createLabel(track, tally),
          summary ? createElement("span", { className: "warning", title: summary }, "✎") : "",
        ]);
        renderChildren(buttons, getPrivacyKey(session, tally), () =>
          createPrivacyButtons(session, track, kind, tally),
        );
      });
    });
  }

  return { element: cards, filterElement: filter.element, update };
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
 * Shows the seconds until `endUs` if they are few, and otherwise its time of day.
 *
 * @param {number} endUs
 * @param {number} nowUs
 * @param {string} state
 */
export function createCountdown(endUs, nowUs, state) {
  const title = `${state} until ${formatTime(endUs)}`;
  const seconds = countSeconds(endUs, nowUs);
  return Object.assign(
    createBadge(
      seconds === null ? title : `${seconds} s left`,
      seconds === null ? "pending end-time" : "pending countdown",
    ),
    { title },
  );
}

/**
 * Returns null if the time is too long for a countdown.
 *
 * @param {number | null | undefined} endUs
 * @param {number} nowUs
 */
export function countSeconds(endUs, nowUs) {
  return endUs && endUs - nowUs <= MAX_COUNTDOWN_US
    ? Math.max(0, Math.ceil((endUs - nowUs) / 1e6))
    : null;
}

/**
 * Returns all that `createPrivacyButtons` displays.
 *
 * @param {Session} session
 * @param {Tally} tally
 */
export function getPrivacyKey({ state }, { removals, isRemoved, exposedAt }) {
  const seconds = removals.map(({ endUs }) => countSeconds(endUs, state.status.timestamp_us));
  return [removals, isRemoved, exposedAt.length > 0, seconds];
}

/**
 * Restore never appears where Blank or Mute was, so that no late or repeated click can undo those.
 *
 * @param {Session} session
 * @param {string} track
 * @param {string} kind
 * @param {Tally} tally
 */
export function createPrivacyButtons(session, track, kind, { removals, isRemoved, exposedAt }) {
  const [type, text, imminentText, removedText] =
    kind === "video"
      ? /** @type {const} */ (["blank", "Blank", "Blanking", "Blanked"])
      : /** @type {const} */ (["mute", "Mute", "Muting", "Muted"]);
  const doneText = !isRemoved ? imminentText : exposedAt.length > 0 ? "Uncertain" : removedText;
  // A removal that someone else has scheduled is not what the user sees and wants to end.
  const edits = removals
    .filter(
      ({ edit, hasStarted, isClearable }) => isClearable && (hasStarted || session.isOwnEdit(edit)),
    )
    .map(({ edit }) => edit);
  const restoreButton =
    edits.length > 0
      ? createWriteButton(session, "Restore", () => session.clearEdits(edits), {
          ariaLabel: `Restore ${track}`,
        })
      : "";
  if (removals.some(({ endUs }) => !endUs))
    return [restoreButton, createElement("span", { className: "privacy warning" }, doneText)];
  const endUs = Math.max(0, ...removals.map((removal) => removal.endUs ?? 0));
  return [
    endUs > 0 ? createCountdown(endUs, session.state.status.timestamp_us, doneText) : "",
    restoreButton,
    createWriteButton(session, text, () => session.submitEdit(track, { type }), {
      ariaLabel: `${text} ${track}`,
      className: "privacy",
    }),
  ];
}
