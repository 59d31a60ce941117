/** @import { AudioReply, AudioRequest, MonitorRequest, ReleaseRequest } from "../../messages.js" */
/** @import { TrackReader } from "../../track-reader.js" */
import { FrameReceiver, NO_RECEPTION } from "../../frame-receiver.js";
import { AudioSource } from "../source.js";
import { ReorderQueue } from "./reorder-queue.js";

let reception = NO_RECEPTION;
/** @type {MessagePort} */
let mixerPort;
/** @type {Map<string, ReorderQueue>} By track. */
const queues = new Map();
const sendReply = (/** @type {AudioReply} */ reply) => self.postMessage(reply);
const receiver = new FrameReceiver(createSource, (statuses) =>
  sendReply({ type: "statuses", statuses }),
);

self.onmessage = (/** @type {MessageEvent<AudioRequest>} */ { data: request }) => {
  if (request.type === "open") {
    mixerPort = request.mixerPort;
    mixerPort.onmessage = (/** @type {MessageEvent<ReleaseRequest>} */ { data }) =>
      queues.get(data.track)?.releaseFrames(data.timestampUs);
  } else {
    reception = request.reception;
    receiver.setReception(reception);
  }
};

/** @type {(request: MonitorRequest, transfer?: Transferable[]) => void} */
function sendToMixer(request, transfer) {
  mixerPort.postMessage(request, { transfer });
}

/**
 * @param {string} track
 * @param {TrackReader} reader
 * @returns {import("../../frame-receiver.js").FrameSource}
 */
function createSource(track, reader) {
  const heldFrames = new WeakSet();
  const decoder = new AudioSource(reader, {
    onChunk: (chunk, frame) => {
      const buffers = chunk.channels.map(({ buffer }) => buffer);
      sendToMixer({ type: "chunk", track, chunk, wasHeld: heldFrames.has(frame) }, buffers);
    },
  });
  const queue = new ReorderQueue({
    onRelease: (frame) => {
      if (frame.payload.length === 0 || frame.silent)
        sendToMixer({ type: "silence", track, timestampUs: frame.timestamp_us });
      decoder.handleFrame(frame);
    },
    onHold: (frame) => {
      heldFrames.add(frame);
      sendToMixer({ type: "held", track, timestampUs: frame.timestamp_us });
    },
    onLate: (frame) => sendToMixer({ type: "late", track, timestampUs: frame.timestamp_us }),
  });
  queues.set(track, queue);
  return {
    handleFrame(frame, path) {
      if (!reception.tracks.includes(track)) return;
      if (path.startsWith("/v1/early-frames")) queue.addEarlyFrame(frame);
      else queue.addOrderedFrame(frame);
    },
    close() {
      queues.delete(track);
      decoder.close();
    },
  };
}
