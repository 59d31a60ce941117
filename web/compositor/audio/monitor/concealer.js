import { SampleRing } from "../sample-ring.js";

/** Durations are in samples at 48 kHz. Pitch periods lie between 2.5 and 15 ms. */
export const MIN_PERIOD = 120;
export const MAX_PERIOD = 720;
const MATCH_LENGTH = 480;
/** The step between the end of a period and its start is spread over this many samples. */
const SEAM_LENGTH = 96;
/** The level holds for 30 ms, and then falls to silence in 90 ms. */
const HOLD_LENGTH = 1440;
const FADE_LENGTH = 4320;
const SILENCE_FADE_LENGTH = 240;

/** Continues a signal by repeating its last pitch period. It needs no samples of lookahead. */
export class Concealer {
  /** The caller appends every sample that it plays. */
  history = new SampleRing(2048);
  #period = [new Float32Array(1), new Float32Array(1)];
  #sampleCount = 0;
  #gain = 0;

  start() {
    const start = this.history.end - MATCH_LENGTH;
    const reference = this.history.readSamples(start, MATCH_LENGTH);
    // A short period would turn noise into a tone.
    const match = this.history.findBestMatch(reference, start - MAX_PERIOD, start - MIN_PERIOD);
    const length = start - match.position;
    this.#period = this.history.readSamples(this.history.end - length, length);
    this.#period.forEach((samples, channel) => {
      const previous = this.history.interpolateSample(channel, this.history.end - length - 1);
      const step = samples[length - 1] - previous;
      for (let index = 0; index < SEAM_LENGTH; index++)
        samples[index] += step * (1 - (index + 1) / SEAM_LENGTH);
    });
    [this.#sampleCount, this.#gain] = [0, 1];
  }

  get isAudible() {
    return this.#gain > 0;
  }

  /**
   * Fills `channels` from `firstIndex` on.
   *
   * @param {Float32Array[]} channels
   * @param {number} firstIndex
   * @param {boolean} isSilent Whether the signal has ended on purpose.
   */
  writeSamples([left, right], firstIndex, isSilent) {
    const [leftPeriod, rightPeriod] = this.#period;
    for (let index = firstIndex; index < left.length; index++, this.#sampleCount++) {
      if (isSilent || this.#sampleCount >= HOLD_LENGTH)
        this.#gain = Math.max(0, this.#gain - 1 / (isSilent ? SILENCE_FADE_LENGTH : FADE_LENGTH));
      left[index] = this.#gain * leftPeriod[this.#sampleCount % leftPeriod.length];
      right[index] = this.#gain * rightPeriod[this.#sampleCount % leftPeriod.length];
    }
  }
}
