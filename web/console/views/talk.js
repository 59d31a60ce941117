// Talkback to one host or a group, and breaks in which the hosts talk off air.

import { createElement } from "../../common/dom.js";
import { getPublisher, listPerformers } from "../analysis.js";
import { createWriteButton } from "../buttons.js";
import { createBadge, createBox, createField, renderChildren, setOptions } from "../elements.js";
import { formatList } from "../format.js";
import {
  buildTalkOperations,
  describeBreak,
  findCrewMicrophone,
  isPartOfShow,
  listAudioTracks,
  listListeners,
  listTalkback,
} from "../talkback.js";
import { getTallies, HOST_FAULTS } from "../tally.js";

/** @import { Manifest, SessionState } from "../types.js" */

const TALKBACK_HINT =
  "The microphone is an audio track of a host on your machine. Only the listeners' headphones play it.";
const BREAK_HINT =
  "During a break no broadcast has any host's audio, and the hosts still hear each other. A voice from OBS or ffmpeg returns after its input delay, 3 s by default.";
/** A click on "Return to air" may be meant for an earlier break than one that is this new. */
const NEW_BREAK_AGE_US = 10_000_000;

/**
 * @param {import("../session.js").Session} session
 * @returns {import("../types.js").View}
 */
export function createTalkView(session) {
  const storageKey = `trackmesh-microphone ${session.name}`;
  const microphone = createElement("select", {
    onchange() {
      sessionStorage.setItem(storageKey, microphone.value);
      update();
    },
  });
  const talkbackState = createElement("div", { role: "status", ariaLabel: "Talkback" });
  const breakState = createElement("div", { role: "status", ariaLabel: "Break" });
  const cards = createBox("cards");
  /** @type {Set<string>} */
  const group = new Set();

  /** @param {(manifest: Manifest) => import("../types.js").Operation[]} buildOperations */
  const saveOperations = (buildOperations) =>
    session.enqueueWrite(() =>
      session.saveChange((manifest) => ({ operations: buildOperations(manifest) })),
    );

  function listHosts() {
    return listPerformers(session.state.manifest).filter(
      (host) => host !== getPublisher(microphone.value),
    );
  }

  /** @param {string[]} hosts */
  function setListeners(hosts) {
    const track = microphone.value;
    if (!track) throw new Error("Choose a microphone first");
    sessionStorage.setItem(storageKey, track);
    return saveOperations((manifest) =>
      buildTalkOperations(manifest, track, hosts, session.state.history),
    );
  }

  /** Without a chosen microphone, ends all talkback. */
  function stopTalking() {
    if (microphone.value) return setListeners([]);
    return session.enqueueWrite(() =>
      session.saveChange((manifest) => {
        const tracks = listTalkback(manifest).map(({ track }) => track);
        return {
          operations: tracks.flatMap((track) =>
            buildTalkOperations(manifest, track, [], session.state.history),
          ),
          question:
            tracks.length > 1 && `This ends the talkback of ${formatList(tracks, 10)}. Continue?`,
        };
      }),
    );
  }

  function endBreak() {
    const hasChanged = session.watchValue(describeBreak);
    return session.enqueueWrite(() =>
      session.saveChange(async (manifest) => {
        const isNew = await session.hasRecentConflict(
          manifest,
          NEW_BREAK_AGE_US,
          ({ op }) => op === "start_break",
        );
        return {
          operations: [{ op: "end_break" }],
          question:
            describeBreak(manifest) !== "" &&
            (isNew || hasChanged(manifest)) &&
            "Someone else has just started or changed the break. Return to air anyway?",
        };
      }),
    );
  }

  function talkToGroup() {
    const hosts = listHosts().filter((host) => group.has(host));
    if (hosts.length === 0) throw new Error('Check "In group" for at least one host');
    return setListeners(hosts);
  }

  /** @param {string} host */
  function createCard(host) {
    const checkbox = createElement("input", { type: "checkbox", checked: group.has(host) });
    checkbox.onchange = () => (checkbox.checked ? group.add(host) : group.delete(host));
    const field = createField("In group", checkbox);
    checkbox.ariaLabel = `${host} in group`;
    const button = createWriteButton(session, "Talk", () => setListeners([host]), {
      className: "primary",
      ariaLabel: `Talk to ${host}`,
    });
    return createBox("card", createBox("row"), createBox("row", button, field));
  }

  function update() {
    const { manifest } = session.state;
    const tracks = listAudioTracks(manifest);
    const crewTracks = tracks.filter((track) => !isPartOfShow(manifest, track));
    setOptions(microphone, ["", ...new Set([...crewTracks, ...tracks])]);
    const chosen = sessionStorage.getItem(storageKey);
    if (chosen === null) microphone.value = findCrewMicrophone(manifest);
    else if (tracks.includes(chosen)) microphone.value = chosen;

    const [hosts, listeners] = [listHosts(), listListeners(manifest, microphone.value)];
    renderChildren(cards, hosts, () => hosts.map(createCard));
    hosts.forEach((host, index) => {
      const isListener = listeners.includes(host);
      const fault = isListener && findFault(session.state, host, microphone.value);
      renderChildren(cards.children[index].children[0], [isListener, fault], () => [
        createElement("strong", {}, host),
        isListener ? createBadge(fault || "listening", fault ? "shed" : "monitor") : "",
      ]);
    });
    const { sourceFault, onAirAt = [] } = getTallies(session.state).get(microphone.value) ?? {};
    const airedAt = onAirAt.filter(
      (host) => host !== getPublisher(microphone.value) || isPartOfShow(manifest, microphone.value),
    );
    const sentences = listTalkback(manifest).map(
      ({ track, hosts: names }) =>
        `Talking to ${formatList(names, 10)}${track === microphone.value ? "" : ` with ${track}`}.`,
    );
    talkbackState.textContent = [
      sentences.join(" ") || "Talking to nobody.",
      sourceFault ? `The microphone is silent: ${sourceFault}.` : "",
      airedAt.length > 0 ? `It is also on air at ${formatList(airedAt, 10)}.` : "",
    ].join(" ");
    breakState.textContent = describeBreak(manifest) || "No break";
  }

  const element = createBox(
    "",
    createElement("h2", {}, "Break"),
    createBox(
      "toolbar",
      createWriteButton(session, "Start break", () =>
        saveOperations(() => [{ op: "start_break" }]),
      ),
      createWriteButton(session, "Return to air", endBreak),
      createBox("hint", BREAK_HINT),
    ),
    createElement("h2", {}, "Talkback"),
    createBox(
      "toolbar",
      createField("Microphone", microphone),
      createWriteButton(session, "Talk to everyone", () => setListeners(listHosts())),
      createWriteButton(session, "Talk to group", talkToGroup),
      createWriteButton(session, "Stop talking", stopTalking),
      createBox("hint", TALKBACK_HINT),
    ),
    cards,
    // Below the buttons, which a longer text must not move.
    talkbackState,
    breakState,
  );
  return { element, update };
}

/**
 * Returns why the listener `host` does not hear `track`, if that is known.
 *
 * @param {SessionState} state
 * @param {string} host
 * @param {string} track
 */
function findFault({ status }, host, track) {
  const { state = "not_joined" } = status.hosts.find((entry) => entry.host === host) ?? {};
  const isShed = status.shed.some((entry) => entry.host === host && entry.track === track);
  return HOST_FAULTS[state] ?? (isShed && "shed");
}
