/** @import { Composition, HostMessage, TrackStatus } from "./messages.js" */
import { createElement } from "../common/dom.js";
import { AudioOutput } from "./audio/output.js";
import { watchHost } from "./host-connection.js";
import { parseOptions, takeToken } from "./options.js";
import { PlayoutClock } from "./playout-clock.js";
import { selectMedia } from "./selection.js";
import { StatusPanel } from "./status-panel.js";
import { Stage } from "./video/stage.js";

const errorElement = createElement("p", { className: "error", role: "alert" });
document.body.append(errorElement);
startCompositor().catch((error) => showError(error.message));

/**
 * The page is on air, so it shows only the errors that leave it with nothing to play.
 *
 * @param {string | null} error
 */
function showError(error) {
  errorElement.textContent = error && `trackmesh: ${error}`;
}

async function startCompositor() {
  const token = takeToken();
  const { slot, playsVideo, playsAudio, delayMs, showsStatus } = parseOptions(location.search);
  if (!isSecureContext) {
    throw new Error(
      `browsers disable WebCodecs at origin=${location.origin}; use 127.0.0.1 or HTTPS`,
    );
  }

  /** @type {Composition | null} Null while the page is not connected to the host. */
  let composition = null;
  /** @type {import("./selection.js").Selection | undefined} */
  let selection;
  let hasFoundSlot = false;
  const panel = showsStatus ? new StatusPanel(delayMs, listNotices) : null;
  const clock = new PlayoutClock();
  const playback = {
    clock,
    getAddress: (/** @type {string} */ track) => {
      const path = selection?.isOwnTrack(track) ? "/v1/published-frames" : "/v1/frames";
      return { track, token, path: `${path}?${new URLSearchParams({ track, edits: "merged" })}` };
    },
    onStatus: (/** @type {TrackStatus} */ status) => panel?.recordStatus(status),
  };
  const stage = playsVideo ? new Stage(playback) : null;
  const audio = playsAudio ? new AudioOutput(playback) : null;
  if (stage) errorElement.before(stage.element);
  if (panel) errorElement.before(panel.element);
  await audio?.startMixer();
  await watchHost(token, {
    onMessage: handleMessage,
    onEdits: ({ track, edits }) => stage?.setEdits(track, edits),
    onDisconnected: stopPlayback,
    onError: showError,
  });

  /** @param {HostMessage} message */
  function handleMessage(message) {
    if (message.type === "clock") {
      clock.addSample(message.timestamp_us - delayMs * 1000);
      stage?.sendClock();
      audio?.sendClock();
      for (const picture of message.still_pictures ?? []) stage?.confirmPicture(picture);
    } else {
      composition = message;
      const { slotError } = playComposition(message);
      // The crew may remove a slot during the show, which is not a mistake in the URL.
      hasFoundSlot ||= slotError === null;
      showError(hasFoundSlot ? null : slotError);
    }
  }

  /** Without the host, the page cannot know what the crew has since hidden or removed. */
  function stopPlayback() {
    if (composition) playComposition({ ...composition, subscriptions: [], own_video_tracks: [] });
    composition = null;
    stage?.discardEdits();
  }

  /** @param {Composition} playedComposition */
  function playComposition(playedComposition) {
    selection = selectMedia(playedComposition, slot);
    stage?.applySelection(selection);
    audio?.setTracks(selection.audioTracks, selection.standbyAudioTracks);
    return selection;
  }

  function listNotices() {
    if (composition === null) return ["Not connected to the host"];
    return [
      `Playing ${delayMs} ms after capture`,
      ...(audio?.isBlocked ? ["The browser blocks audio until you click the page"] : []),
      ...(selection?.warnings ?? []),
    ];
  }
}
