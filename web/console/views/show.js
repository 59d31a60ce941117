// The scenes, every source with its tally and its privacy buttons, and the alarms.

import { createElement } from "../../common/dom.js";
import { isRemoval, listShowHosts } from "../analysis.js";
import { createWriteButton } from "../buttons.js";
import { createBox, renderChildren } from "../elements.js";
import { describePacketLoss, describeReleases, formatList } from "../format.js";
import { createPoller } from "../poller.js";
import { describeBreak } from "../talkback.js";
import { getTallies, HOST_FAULTS } from "../tally.js";
import { summarizeEdits } from "./edit-summary.js";
import { createScenesPanel } from "./scenes.js";
import { createSourceCards } from "./source-cards.js";

/** @import { Session } from "../session.js" */

const HINT =
  "Red counts the broadcasts that receive and use a source. Blank and Mute remove its picture or sound at the publisher, from the next frame.";
const RESTORE_ALARM =
  "No edit is accepted until an administrator runs trackmesh director confirm-restore";

/**
 * @param {Session} session
 * @returns {import("../types.js").View}
 */
export function createShowView(session) {
  const scenes = createScenesPanel(session);
  const cards = createSourceCards(session);
  // Beside the sources, so that a new alarm moves no button.
  const alarms = createElement("aside", { className: "alarms", ariaLabel: "Alarms" });

  /** @type {string[][]} */
  let recordingAlarms = [];
  // The next update shows the result. A failure of the directors has its own banner.
  const pollRecordings = createPoller(
    session,
    createBox(""),
    (/** @type {{recordings: import("../types.js").Recording[]}} */ { recordings }) => {
      const failed = recordings.filter(({ state }) => state === "failed");
      recordingAlarms = failed.map(({ host, error }) => [
        host,
        `The recording has failed: ${error}`,
      ]);
    },
  );

  function update() {
    pollRecordings("recordings");
    scenes.update();
    cards.update();
    const { status } = session.state;
    const editSummaries = summarizeEdits(session.state);
    const entries = [...recordingAlarms, ...listAlarms(session.state)];
    const withheldTracks = listWithheldTracks(status);
    renderChildren(alarms, [entries, [...editSummaries], withheldTracks], () => [
      ...createCardList("Alarms", entries),
      ...withheldTracks.map((track) => createInputConfirmation(session, track)),
      ...createCardList("Edits", [...editSummaries]),
    ]);
  }

  const controls = createBox(
    "",
    scenes.element,
    createElement("h2", {}, "Sources"),
    createBox("toolbar", cards.filterElement, createBox("hint", HINT)),
    cards.element,
  );
  return { element: createBox("show", controls, alarms), update };
}

/**
 * @param {string} heading
 * @param {string[][]} entries Each with a title and a text.
 */
function createCardList(heading, entries) {
  return [
    createElement("h2", {}, heading),
    createBox(
      "card-list",
      ...entries.map(([title, text]) =>
        createBox("card", createElement("strong", {}, title), text),
      ),
    ),
    entries.length === 0 ? createBox("hint", "None") : "",
  ];
}

/**
 * Lists the tracks whose input waits for a `confirm_input` operation.
 *
 * @param {import("../types.js").Status} status
 */
function listWithheldTracks({ hosts }) {
  const encoders = hosts.flatMap(({ measurement }) => measurement?.encoders ?? []);
  const withheld = encoders.filter(({ reason }) => reason?.includes("confirm_input"));
  return [...new Set(withheld.map(({ track }) => track))];
}

/**
 * @param {Session} session
 * @param {string} track
 */
function createInputConfirmation(session, track) {
  const change = {
    operations: [{ op: "confirm_input", track }],
    question: `If the encoder of ${track} is behind, this airs what an edit hid. Has its host confirmed that it is live?`,
  };
  const confirmInput = () => session.enqueueWrite(() => session.saveChange(() => change));
  return createBox(
    "card",
    createElement("strong", {}, track),
    "Withheld, because its encoder may be behind. ",
    createWriteButton(session, "It is live", confirmInput, { ariaLabel: `Confirm ${track}` }),
  );
}

/** @param {import("../types.js").SessionState} state */
function listAlarms(state) {
  const lostHosts = listShowHosts(state.status).filter((host) =>
    ["down", "left"].includes(host.state),
  );
  const tallies = [...getTallies(state)];
  return [
    ...(state.status.restore_unconfirmed ? [["Restore", RESTORE_ALARM]] : []),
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
    ...listOffAirAlarms(state),
    ...lostHosts.map((entry) => [entry.host, `The host ${HOST_FAULTS[entry.state]}`]),
    ...state.status.hosts
      .filter(({ release }) => release)
      .map((entry) => [entry.host, describeReleases(entry, state.status)]),
    ...state.status.packet_losses.map((loss) => ["Packet loss", describePacketLoss(loss)]),
    ...tallies.flatMap(([track, { missingAt }]) =>
      [...missingAt].map(([cause, hosts]) => [
        track,
        `Missing at ${formatList(hosts, 3)}: ${cause}`,
      ]),
    ),
  ];
}

/** @param {import("../types.js").SessionState} state */
function listOffAirAlarms({ manifest }) {
  const description = describeBreak(manifest);
  return description ? [["Break", description]] : [];
}
