/** @import { HostMessage, TrackStatus } from "./messages.js" */
import { createElement } from "../common/dom.js";
import { MonitorMix } from "./audio/monitor-mix.js";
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
  const options = parseOptions(location.search);
  const { playsVideo, playsAudio, delayMs, showsStatus } = options;
  if (!isSecureContext) {
    throw new Error(
      `browsers disable WebCodecs at origin=${location.origin}; use 127.0.0.1 or HTTPS`,
    );
  }

  /** @type {import("./selection.js").Selection | undefined} Absent without the host. */
  let selection;
  let hasFoundSlot = false;
  const panel = showsStatus ? new StatusPanel(delayMs, listNotices) : null;
  const clock = new PlayoutClock();
  const playback = {
    clock,
    token,
    delayMs,
    onStatuses: (/** @type {TrackStatus[]} */ statuses) => panel?.recordStatuses(statuses),
  };
  const stage = playsVideo ? new Stage(playback) : null;
  const isMonitor = playsAudio && options.isMonitor;
  const monitor = isMonitor
    ? new MonitorMix(token, (voices) => panel?.recordVoices(voices), playback.onStatuses)
    : null;
  const audio =
    playsAudio && !isMonitor ? new AudioOutput(playback, () => stage?.isPending ?? false) : null;
  if (stage) errorElement.before(stage.element);
  if (panel) errorElement.before(panel.element);
  await (audio ?? monitor)?.start();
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
      stage?.sendClock(message.still_pictures ?? []);
      audio?.sendClock();
    } else {
      selection = selectMedia(message, options);
      stage?.applySelection(selection);
      audio?.applySelection(selection);
      monitor?.applyComposition(message);
      const { slotError } = selection;
      // The crew may remove a slot during the show, which is not a mistake in the URL.
      hasFoundSlot ||= slotError === null;
      showError(hasFoundSlot ? null : slotError);
    }
  }

  /** Without the host, the page cannot know what the crew has since hidden or removed. */
  function stopPlayback() {
    selection = undefined;
    stage?.clearSelection();
    audio?.applySelection(undefined);
    monitor?.applyComposition(undefined);
  }

  function listNotices() {
    if (!selection) return ["Not connected to the host"];
    const isBlocked = (audio ?? monitor)?.context.state === "suspended";
    return [
      ...(stage || audio ? [`Playing ${delayMs} ms after capture`] : []),
      ...(isBlocked ? ["The browser blocks audio until you click the page"] : []),
      ...selection.warnings,
    ];
  }
}
