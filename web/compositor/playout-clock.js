/** The host sends 4 samples a second. */
const SAMPLE_COUNT = 20;

/** The capture time, on the session clock, of the media that is due now. Each thread has its own. */
export class PlayoutClock {
  /** @type {number[]} */
  #offsetsUs = [];
  #offsetUs = -Infinity;

  /**
   * A sample can only arrive late, so the greatest recent offset is the most accurate one.
   *
   * @param {number} playoutUs
   */
  addSample(playoutUs) {
    this.#offsetsUs = [...this.#offsetsUs, playoutUs - performance.now() * 1000].slice(
      -SAMPLE_COUNT,
    );
    this.#offsetUs = Math.max(...this.#offsetsUs);
  }

  /**
   * Returns `-Infinity` before the first sample, so that nothing is due.
   *
   * @param {number} localTimeMs A value of this thread's `performance.now()`.
   */
  getPlayoutUs(localTimeMs = performance.now()) {
    return localTimeMs * 1000 + this.#offsetUs;
  }
}
