const DECREASE_FACTOR = 0.7;
const INCREASE_FACTOR = 1.1;
const MIN_SHARE = 0.05;
const STEP_INTERVAL_MS = 500;
/** The time after a skipped frame in which the bitrate does not rise. */
const CONGESTION_HOLD_MS = 3000;

/** Lowers the video bitrate while the connection to the host has a backlog, as a guest's may. */
export class RateControl {
  /** The share of the track's bitrate to encode at. */
  share = 1;
  #changedAtMs = -Infinity;
  #congestedAtMs = -Infinity;

  /**
   * @param {number} nowMs
   * @param {boolean} hasBacklog
   */
  recordFrame(nowMs, hasBacklog) {
    if (hasBacklog) this.#congestedAtMs = nowMs;
    else if (this.share === 1 || nowMs - this.#congestedAtMs < CONGESTION_HOLD_MS) return;
    if (nowMs - this.#changedAtMs < STEP_INTERVAL_MS) return;
    this.#changedAtMs = nowMs;
    const share = this.share * (hasBacklog ? DECREASE_FACTOR : INCREASE_FACTOR);
    this.share = Math.max(MIN_SHARE, Math.min(1, share));
  }
}
