/** @import { HostMessage, TrackStatus } from "./messages.js" */
import { createElement } from "../common/dom.js";
import { AudioOutput } from "./audio/output.js";
import { HostSocket, buildSocketUrl } from "./host-socket.js";
import { parseOptions } from "./options.js";
import { PlayoutClock } from "./playout-clock.js";
import { selectMedia } from "./selection.js";
import { StatusPanel } from "./status-panel.js";
import { Stage } from "./video/stage.js";

// The page is on air, so it shows an error only if it cannot start at all.
startCompositor().catch((error) => {
  document.body.append(createElement("p", { className: "error" }, `trackmesh: ${error.message}`));
});

async function startCompositor() {
  const { token, slot, playsVideo, playsAudio, delayMs, showsStatus } = parseOptions(
    location.search,
  );
  await checkAccess(token);

  /** @type {import("./selection.js").Selection | undefined} */
  let selection;
  const panel = showsStatus ? new StatusPanel(delayMs, listNotices) : null;
  const clock = new PlayoutClock();
  const playback = {
    clock,
    getAddress: (/** @type {string} */ track) => {
      const path = selection?.isOwnTrack(track) ? "/v1/published-frames" : "/v1/frames";
      return { track, url: buildSocketUrl(path, { token, track }) };
    },
    onStatus: (/** @type {TrackStatus} */ status) => panel?.recordStatus(status),
  };
  const stage = playsVideo ? new Stage(playback) : null;
  const audio = playsAudio ? new AudioOutput(playback) : null;
  if (stage) document.body.append(stage.element);
  if (panel) document.body.append(panel.element);

  const socket = new HostSocket(buildSocketUrl("/v1/composition", { token }), (text) => {
    /** @type {HostMessage} */
    const message = JSON.parse(String(text));
    if (message.type === "clock") {
      clock.addSample(message.timestamp_us - delayMs * 1000);
      stage?.sendClock();
      audio?.sendClock();
    } else {
      selection = selectMedia(message, slot);
      stage?.applySelection(selection);
      audio?.setTracks(selection.audioTracks);
    }
  });
  await audio?.startMixer();

  function listNotices() {
    return [
      socket.isConnected ? `Playing ${delayMs} ms after capture` : "Not connected to the host",
      ...(audio?.isBlocked ? ["The browser blocks audio until you click the page"] : []),
      ...(selection?.warnings ?? []),
    ];
  }
}

/**
 * A WebSocket does not expose the status of a failed handshake, so `token` is tried over HTTP.
 *
 * @param {string} token
 */
async function checkAccess(token) {
  if (!isSecureContext) {
    throw new Error(
      `browsers disable WebCodecs at origin=${location.origin}; use 127.0.0.1 or HTTPS`,
    );
  }
  const response = await fetch(`/v1/status?${new URLSearchParams({ token })}`);
  if (!response.ok) throw new Error((await response.json()).detail);
}
