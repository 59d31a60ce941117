/** After a peak, the limiter's gain recovers with this time constant. */
const LIMITER_RELEASE_SECONDS = 0.2;
/**
 * An inaudible constant of -66 dBFS. Chromium takes a page below -72 dBFS to be silent, and OBS
 * then stops capturing it until the next sound, whose beginning is lost.
 */
const DC_OFFSET = 2 ** -11;

/** The last step of a mixer, which keeps the sum of its tracks from clipping or counting as silent. */
export class OutputStage {
  #limiterGain = 1;

  /**
   * @param {Float32Array[]} channels
   * @param {number} sampleRate
   */
  processSamples([left, right], sampleRate) {
    const releaseWeight = 1 / (LIMITER_RELEASE_SECONDS * sampleRate);
    for (let index = 0; index < left.length; index++) {
      left[index] += DC_OFFSET;
      right[index] += DC_OFFSET;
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
