/** Pictures are skipped while the encoder is ahead of the bitrate by more than this. */
const MAX_LEAD_MS = 250;
/** An excess beyond this is forgiven. */
const MAX_EXCESS_MS = 3000;
/** The host takes a longer pause for a failure of the page. */
const MAX_PICTURE_INTERVAL_MS = 1000;
/** The weight of one picture in the average of skipped ones. */
const SKIP_WEIGHT = 0.02;

/** Keeps a track to its bitrate. An encoder at its lowest quality exceeds it, and skips no picture. */
export class BitrateLimiter {
  /** When the bytes so far would have been sent at the bitrate. */
  #drainedAtMs = -Infinity;
  #admittedAtMs = -Infinity;
  #skippedShare = 0;

  get isSkippingMost() {
    return this.#skippedShare > 0.5;
  }

  /**
   * @param {number} byteCount
   * @param {number} bitrateBps
   * @param {number} nowMs
   */
  recordChunk(byteCount, bitrateBps, nowMs) {
    const drainedAtMs = Math.max(this.#drainedAtMs, nowMs) + (8000 * byteCount) / bitrateBps;
    this.#drainedAtMs = Math.min(drainedAtMs, nowMs + MAX_EXCESS_MS);
  }

  /** @param {number} nowMs */
  admitPicture(nowMs) {
    const isAdmitted =
      this.#drainedAtMs - nowMs <= MAX_LEAD_MS ||
      nowMs - this.#admittedAtMs >= MAX_PICTURE_INTERVAL_MS;
    if (isAdmitted) this.#admittedAtMs = nowMs;
    this.#skippedShare += SKIP_WEIGHT * (Number(!isAdmitted) - this.#skippedShare);
    return isAdmitted;
  }
}
