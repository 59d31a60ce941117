const WINDOW_MS = 10_000;
const MAX_LOST_SHARE = 0.01;
/** More than a device period. A longer pause, such as a suspension, counts as this much. */
const MAX_STEP_MS = 15;

/** Detects an audio output that keeps missing its deadlines. Its clock then loses time. */
export class GlitchDetector {
  /** @type {{ timeMs: number, lostMs: number }[]} */
  #samples = [];
  #previousOffsetMs = NaN;

  /**
   * Returns whether the output has recently lost too much time. Call it several times a second.
   *
   * @param {number} timeMs
   * @param {number} contextTimeMs
   */
  recordClocks(timeMs, contextTimeMs) {
    const stepMs = timeMs - contextTimeMs - this.#previousOffsetMs || 0;
    this.#previousOffsetMs = timeMs - contextTimeMs;
    this.#samples = this.#samples.filter((sample) => sample.timeMs > timeMs - WINDOW_MS);
    this.#samples.push({ timeMs, lostMs: Math.max(-MAX_STEP_MS, Math.min(MAX_STEP_MS, stepMs)) });
    return this.#samples.reduce((sum, { lostMs }) => sum + lostMs, 0) > WINDOW_MS * MAX_LOST_SHARE;
  }
}
