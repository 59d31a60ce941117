/** @import { AudioReply, AudioRequest, MixerRequest } from "../messages.js" */
import { FrameReceiver, NO_RECEPTION } from "../frame-receiver.js";
import { AudioSource } from "./source.js";

const TIMER_INTERVAL_MS = 250;
/** After a stall this long, what waits in the sockets and in the mixer is past its playout time. */
const MIN_STALL_MS = 1500;

let reception = NO_RECEPTION;
let lastRunMs = performance.now();
/** @type {(request: MixerRequest, transfer?: Transferable[]) => void} */
let sendToMixer;
const sendReply = (/** @type {AudioReply} */ reply) => self.postMessage(reply);
const receiver = new FrameReceiver(
  (track, reader) =>
    new AudioSource(reader, {
      onStart: (timestampUs) => sendReply({ type: "start", track, timestampUs }),
      onChunk: (chunk) => {
        if (discardBacklog()) return;
        const buffers = chunk.channels.map(({ buffer }) => buffer);
        sendToMixer({ type: "chunk", track, chunk }, buffers);
      },
      onClose: () => {
        sendReply({ type: "end", track });
        sendToMixer({ type: "remove", track });
      },
    }),
  (statuses) => sendReply({ type: "statuses", statuses }),
);

self.onmessage = (/** @type {MessageEvent<AudioRequest>} */ { data: request }) => {
  if (request.type === "open") {
    sendToMixer = (message, transfer) => request.mixerPort.postMessage(message, { transfer });
  } else {
    reception = request.reception;
    receiver.setReception(reception);
  }
};

setInterval(discardBacklog, TIMER_INTERVAL_MS);

/**
 * Starts all tracks again if this thread has just stalled, and returns whether it has. The mixer
 * cannot tell such a backlog from live audio, because its own clock may have stalled too.
 */
function discardBacklog() {
  const hasStalled = performance.now() - lastRunMs >= MIN_STALL_MS;
  lastRunMs = performance.now();
  if (hasStalled) for (const next of [NO_RECEPTION, reception]) receiver.setReception(next);
  return hasStalled;
}
