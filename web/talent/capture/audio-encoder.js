/** @import { EncoderSink } from "./messages.js" */

/** Browsers capture in blocks of 10 ms, so shorter frames would leave no earlier. */
const FRAME_DURATION_US = 10_000;
/** By this much, a packet's audio precedes its input in the low-delay mode of Opus. */
const LOOKAHEAD_MS = 2.5;
const MAX_CHANNEL_BITRATE_BPS = 64_000;
const MIN_BITRATE_BPS = 6000;
/** Smaller deviations of a capture time from the sample count are smoothed, with this weight. */
const MAX_JITTER_MS = 5;
const JITTER_WEIGHT = 0.05;
/** A longer pause restarts the encoder, so that no packet has samples from both sides of it. */
const MAX_PAUSE_MS = 50;

/** Encodes audio as Opus, without the error correction that would repeat earlier audio. */
export class OpusEncoder {
  #sink;
  /** @type {AudioEncoder | null} */
  #encoder = null;
  #configuration = "";
  /** @type {{positionUs: number, capturedAtMs: number}[]} The inputs that may still be encoded. */
  #inputs = [];
  /** The duration of all input. The encoder's timestamps count samples, whatever its input states. */
  #positionUs = 0;
  #expectedAtMs = -Infinity;

  /** @param {EncoderSink} sink */
  constructor(sink) {
    this.#sink = sink;
  }

  /**
   * @param {Float32Array<ArrayBuffer>[]} channels
   * @param {number} sampleRate
   * @param {number} capturedAtMs
   * @param {number} trackBitrateBps
   */
  encodeSamples(channels, sampleRate, capturedAtMs, trackBitrateBps) {
    const deviationMs = capturedAtMs - this.#expectedAtMs;
    if (Math.abs(deviationMs) > MAX_PAUSE_MS) this.reset();
    const encoder = this.#prepareEncoder(channels.length, sampleRate, trackBitrateBps);
    const smoothedMs =
      Math.abs(deviationMs) > MAX_JITTER_MS
        ? capturedAtMs
        : this.#expectedAtMs + deviationMs * JITTER_WEIGHT;
    const sampleCount = channels[0].length;
    const data = new Float32Array(channels.length * sampleCount);
    channels.forEach((channel, index) => data.set(channel, index * sampleCount));
    const input = new AudioData({
      format: "f32-planar",
      sampleRate,
      numberOfChannels: channels.length,
      numberOfFrames: sampleCount,
      timestamp: Math.round(this.#positionUs),
      data,
    });
    this.#inputs.push({ positionUs: input.timestamp, capturedAtMs: smoothedMs });
    this.#positionUs += (sampleCount * 1e6) / sampleRate;
    this.#expectedAtMs = smoothedMs + (sampleCount * 1000) / sampleRate;
    encoder.encode(input);
    input.close();
  }

  /** Discards the audio that is being encoded. */
  reset() {
    if (this.#encoder?.state === "configured") this.#encoder.close();
    this.#encoder = null;
  }

  /**
   * @param {number} channelCount
   * @param {number} sampleRate
   * @param {number} trackBitrateBps
   */
  #prepareEncoder(channelCount, sampleRate, trackBitrateBps) {
    const bitrate = Math.min(0.9 * trackBitrateBps, channelCount * MAX_CHANNEL_BITRATE_BPS);
    const configuration = {
      codec: "opus",
      sampleRate,
      numberOfChannels: channelCount,
      bitrate: Math.max(MIN_BITRATE_BPS, Math.round(bitrate)),
      opus: { frameDuration: FRAME_DURATION_US, application: "lowdelay" },
    };
    const text = JSON.stringify(configuration);
    if (this.#encoder?.state === "configured" && text === this.#configuration) return this.#encoder;
    this.reset();
    [this.#configuration, this.#inputs, this.#positionUs] = [text, [], 0];
    this.#encoder = new AudioEncoder({
      output: (chunk) => this.#handleChunk(chunk),
      error: this.#sink.onError,
    });
    this.#encoder.configure(configuration);
    return this.#encoder;
  }

  /** @param {EncodedAudioChunk} chunk */
  #handleChunk(chunk) {
    while (this.#inputs[1]?.positionUs <= chunk.timestamp) this.#inputs.shift();
    const [{ positionUs, capturedAtMs }] = this.#inputs;
    this.#sink.onChunk(chunk, capturedAtMs + (chunk.timestamp - positionUs) / 1000 - LOOKAHEAD_MS);
  }
}

/**
 * Returns the samples of at most two channels.
 *
 * @param {AudioData} frame
 */
export function copyChannels(frame) {
  return Array.from({ length: Math.min(2, frame.numberOfChannels) }, (_, planeIndex) => {
    const samples = new Float32Array(frame.numberOfFrames);
    frame.copyTo(samples, { planeIndex, format: "f32-planar" });
    return samples;
  });
}
