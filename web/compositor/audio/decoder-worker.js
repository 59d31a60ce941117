/** @import { AudioRequest, MixerRequest, TrackAddress } from "../messages.js" */
import { AudioSource } from "./source.js";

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

/** @param {TrackAddress[]} addresses */
function setTracks(addresses) {
  for (const [track, source] of sources) {
    if (addresses.some((address) => address.track === track)) continue;
    source.close();
    sources.delete(track);
    sendToMixer({ type: "remove", track });
  }
  for (const address of addresses.filter(({ track }) => !sources.has(track))) {
    const source = new AudioSource(
      address,
      (chunk) =>
        sendToMixer(
          { type: "chunk", track: address.track, chunk },
          chunk.channels.map(({ buffer }) => buffer),
        ),
      (status) => self.postMessage(status),
    );
    sources.set(address.track, source);
  }
}
