/** @import { AudioChunk } from "../messages.js" */
import { SampleRing } from "./sample-ring.js";

/** Samples per channel: more than the longest playout delay at 96 kHz. A power of two. */
const CAPACITY = 1 << 18;
/** Consecutive chunks are joined seamlessly if their timestamps deviate by less than this. */
export const MAX_JITTER_US = 60_000;
/** The weight of one chunk's timestamp in the estimate of the track's timeline. */
export const TIMESTAMP_WEIGHT = 0.05;
/** A greater distance from the clock is corrected by seeking, a smaller one by resampling. */
const MAX_ERROR_SECONDS = 0.04;
/** The relative change of speed per second of error, and its limit (9 cents of pitch). */
const CORRECTION_GAIN = 0.5;
export const MAX_CORRECTION = 0.005;
/** A track plays later than the clock only if this many chunks in a row were all too late. */
const LATENESS_CHUNK_COUNT = 50;
const ARRIVAL_MARGIN_US = 40_000;

/**
 * Holds one track's samples and plays each at its timestamp.
 *
 * The encoder's sample clock, the session clock and the output device all run at different speeds,
 * so the buffer resamples slightly instead of dropping or repeating samples.
 */
export class PlayoutBuffer {
  #ring = new SampleRing(CAPACITY);
  #sampleRate = 48_000;
  #readPosition = -Infinity;
  /** The timestamp of the next sample to be appended. */
  #endTimestampUs = -Infinity;
  /** @type {number[]} How late each recent chunk arrived; negative if it was early. */
  #latenessesUs = [];
  #extraDelayUs = 0;

  /**
   * @param {AudioChunk} chunk
   * @param {number} playoutUs The timestamp that is due now.
   */
  appendChunk({ timestampUs, sampleRate, channels, followsGap }, playoutUs) {
    this.#recordLateness(playoutUs - timestampUs);
    this.#sampleRate = sampleRate;
    const deviationUs = timestampUs - this.#endTimestampUs;
    if (followsGap || Math.abs(deviationUs) > MAX_JITTER_US) {
      const missingCount = Math.max(0, Math.round((deviationUs * sampleRate) / 1e6));
      this.#ring.appendSamples(Math.min(missingCount, CAPACITY), null);
      this.#endTimestampUs = timestampUs;
    } else {
      this.#endTimestampUs += deviationUs * TIMESTAMP_WEIGHT;
    }
    this.#ring.appendSamples(channels[0].length, channels);
    this.#endTimestampUs += (channels[0].length * 1e6) / sampleRate;
  }

  /**
   * Adds the samples from `playoutUs` on to the left and right channel in `outputs`.
   *
   * @param {Float32Array[]} outputs
   * @param {number} outputSampleRate
   * @param {number} playoutUs
   */
  mixSamples(outputs, outputSampleRate, playoutUs) {
    if (this.#ring.end === 0) return;
    const bufferedUs = this.#endTimestampUs - (playoutUs - this.#extraDelayUs);
    const targetPosition = this.#ring.end - (bufferedUs * this.#sampleRate) / 1e6;
    let errorSeconds = (targetPosition - this.#readPosition) / this.#sampleRate;
    if (Math.abs(errorSeconds) > MAX_ERROR_SECONDS) {
      this.#readPosition = targetPosition;
      errorSeconds = 0;
    }
    const correction = Math.max(
      -MAX_CORRECTION,
      Math.min(MAX_CORRECTION, errorSeconds * CORRECTION_GAIN),
    );
    const step = (this.#sampleRate / outputSampleRate) * (1 + correction);
    const [left, right] = outputs;
    for (let index = 0; index < left.length; index++) {
      const position = this.#readPosition + index * step;
      if (this.#ring.hasPosition(position)) {
        left[index] += this.#ring.interpolateSample(0, position);
        right[index] += this.#ring.interpolateSample(1, position);
      }
    }
    this.#readPosition += left.length * step;
  }

  /**
   * Delays a track that is always late, which would otherwise be silent.
   *
   * @param {number} latenessUs
   */
  #recordLateness(latenessUs) {
    if (this.#latenessesUs.push(latenessUs) > LATENESS_CHUNK_COUNT) this.#latenessesUs.shift();
    this.#extraDelayUs = Math.max(0, Math.min(...this.#latenessesUs) + ARRIVAL_MARGIN_US);
  }
}
