/** @import { AudioRequest, MixerRequest, TrackAddress } from "../messages.js" */
import { AudioSource } from "./source.js";

const TIMER_INTERVAL_MS = 250;
/** After a stall this long, what waits in the sockets and in the mixer is past its playout time. */
const MIN_STALL_MS = 1500;

/** @type {TrackAddress[]} */
let currentAddresses = [];
let lastRunMs = performance.now();
/** @type {Map<string, AudioSource>} By track. */
const sources = new Map();
/** @type {(request: MixerRequest, transfer?: Transferable[]) => void} */
let sendToMixer;

self.onmessage = (/** @type {MessageEvent<AudioRequest>} */ { data: request }) => {
  if (request.type === "open") {
    sendToMixer = (message, transfer) => request.mixerPort.postMessage(message, { transfer });
  } else {
    setTracks(request.addresses);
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
  if (hasStalled) [[], currentAddresses].forEach(setTracks);
  return hasStalled;
}

/** @param {TrackAddress[]} addresses */
function setTracks(addresses) {
  currentAddresses = addresses;
  for (const [track, source] of sources) {
    if (addresses.some((address) => address.track === track)) continue;
    source.close();
    sources.delete(track);
    sendToMixer({ type: "remove", track });
  }
  for (const address of addresses.filter(({ track }) => !sources.has(track))) {
    const source = new AudioSource(
      address,
      (chunk) => {
        if (discardBacklog()) return;
        sendToMixer(
          { type: "chunk", track: address.track, chunk },
          chunk.channels.map(({ buffer }) => buffer),
        );
      },
      (status) => self.postMessage(status),
    );
    sources.set(address.track, source);
  }
}
