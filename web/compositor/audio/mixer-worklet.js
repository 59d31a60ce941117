/** @import { MixerRequest } from "../messages.js" */
import { OutputStage } from "./output-stage.js";
import { PlayoutBuffer } from "./playout-buffer.js";

/** Sums all tracks at their timestamps. */
class Mixer extends AudioWorkletProcessor {
  /** @type {Map<string, PlayoutBuffer>} By track. */
  #buffers = new Map();
  /** @type {string[]} The other buffers are on standby. */
  #mixedTracks = [];
  /** The playout clock minus the audio context's time. */
  #clockOffsetUs = -Infinity;
  #outputStage = new OutputStage();

  constructor() {
    super();
    this.port.onmessage = ({ data }) => this.#handleRequest(data);
  }

  /**
   * @param {Float32Array[][]} _inputs
   * @param {Float32Array[][]} outputs
   */
  process(_inputs, [channels]) {
    const playoutUs = this.#getPlayoutUs();
    if (Number.isFinite(playoutUs)) {
      for (const track of this.#mixedTracks)
        this.#buffers.get(track)?.mixSamples(channels, sampleRate, playoutUs);
    }
    this.#outputStage.processSamples(channels, sampleRate);
    return true;
  }

  #getPlayoutUs() {
    return currentTime * 1e6 + this.#clockOffsetUs;
  }

  /** @param {MixerRequest} request */
  #handleRequest(request) {
    if (request.type === "open") {
      request.decoderPort.onmessage = this.port.onmessage;
    } else if (request.type === "clock") {
      this.#clockOffsetUs = request.playoutUs - request.contextTimeUs;
    } else if (request.type === "mix") {
      this.#mixedTracks = request.tracks;
    } else if (request.type === "remove") {
      this.#buffers.delete(request.track);
    } else {
      const buffer = this.#buffers.get(request.track) ?? new PlayoutBuffer();
      this.#buffers.set(request.track, buffer);
      buffer.appendChunk(request.chunk, this.#getPlayoutUs());
    }
  }
}

registerProcessor("mixer", Mixer);
