/** @import { MixerRequest } from "../messages.js" */
import { PlayoutBuffer } from "./playout-buffer.js";

/** After a peak, the limiter's gain recovers with this time constant. */
const LIMITER_RELEASE_SECONDS = 0.2;
/**
 * An inaudible constant of -66 dBFS. Chromium takes a page below -72 dBFS to be silent, and OBS
 * then stops capturing it until the next sound, whose beginning is lost.
 */
const DC_OFFSET = 2 ** -11;

/** Sums all tracks at their timestamps, and limits the sum so that it does not clip. */
class Mixer extends AudioWorkletProcessor {
  /** @type {Map<string, PlayoutBuffer>} By track. */
  #buffers = new Map();
  /** @type {string[]} The other buffers are on standby. */
  #mixedTracks = [];
  /** The playout clock minus the audio context's time. */
  #clockOffsetUs = -Infinity;
  #limiterGain = 1;

  constructor() {
    super();
    this.port.onmessage = ({ data }) => this.#handleRequest(data);
  }

  /**
   * @param {Float32Array[][]} _inputs
   * @param {Float32Array[][]} outputs
   */
  process(_inputs, [channels]) {
    for (const samples of channels) samples.fill(DC_OFFSET);
    const playoutUs = this.#getPlayoutUs();
    if (Number.isFinite(playoutUs)) {
      for (const track of this.#mixedTracks)
        this.#buffers.get(track)?.mixSamples(channels, sampleRate, playoutUs);
      this.#limitPeaks(channels);
    }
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

  /** @param {Float32Array[]} channels */
  #limitPeaks([left, right]) {
    const releaseWeight = 1 / (LIMITER_RELEASE_SECONDS * sampleRate);
    for (let index = 0; index < left.length; index++) {
      const peak = Math.max(Math.abs(left[index]), Math.abs(right[index]));
      this.#limiterGain = Math.min(
        this.#limiterGain + (1 - this.#limiterGain) * releaseWeight,
        1 / peak,
      );
      left[index] *= this.#limiterGain;
      right[index] *= this.#limiterGain;
    }
  }
}

registerProcessor("mixer", Mixer);
