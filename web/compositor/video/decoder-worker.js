// Runs all video tracks of the page. The browser decodes them on other threads.

/** @import { VideoReply, VideoRequest } from "../messages.js" */
import { FrameReceiver } from "../frame-receiver.js";
import { PlayoutClock } from "../playout-clock.js";
import { RenderQueue } from "./render-queue.js";
import { RENDER_INTERVAL_US, VideoSource } from "./source.js";

/** A longer time between two timer events is a stall of the page, which expires no picture. */
const MAX_ELAPSED_MS = 100;

/** @type {(reply: VideoReply, transfer?: Transferable[]) => void} */
const sendReply = (reply, transfer) => self.postMessage(reply, { transfer });
const clock = new PlayoutClock();
const renderQueue = new RenderQueue((pictures) =>
  sendReply(
    { type: "pictures", pictures },
    pictures.flatMap(({ bitmap }) => bitmap ?? []),
  ),
);
let delayMs = 0;
const receiver = new FrameReceiver(
  (_track, reader) => new VideoSource(reader, { clock, renderQueue, delayMs }),
  (statuses) => sendReply({ type: "statuses", statuses }),
);

self.onmessage = (/** @type {MessageEvent<VideoRequest>} */ { data: request }) => {
  if (request.type === "open") {
    delayMs = request.delayMs;
  } else if (request.type === "clock") {
    clock.addSample(request.playoutUs);
    for (const picture of request.stillPictures)
      receiver.getSource(picture.track).confirmPicture(picture);
  } else if (request.type === "settings") {
    const { token, paths, sources } = request;
    receiver.setReception({ token, paths, tracks: sources.map(({ track }) => track) });
    for (const settings of sources) receiver.getSource(settings.track).applySettings(settings);
  } else {
    renderQueue.acknowledgePictures(request.pictureCount);
  }
};

advanceSources(performance.now());

/** @param {number} previousMs */
function advanceSources(previousMs) {
  const nowMs = performance.now();
  const phaseUs = clock.getPlayoutUs(nowMs) % RENDER_INTERVAL_US || 0;
  setTimeout(advanceSources, Math.ceil((RENDER_INTERVAL_US - phaseUs) / 1000), nowMs);
  const elapsedMs = Math.min(nowMs - previousMs, MAX_ELAPSED_MS);
  for (const source of receiver.listSources()) source.advanceTime(elapsedMs);
}
