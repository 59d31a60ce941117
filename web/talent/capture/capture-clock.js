/** The first frames of a source may have waited in a buffer, so they only calibrate the clock. */
const CALIBRATION_MS = 100;
/** The greatest relative speed of a device's clock that the offset follows. */
const MAX_DRIFT = 100e-6;

/**
 * Converts the timestamps of one source, whose origin the browser does not state, to capture times.
 *
 * A frame can only arrive late, so the least difference of arrival and timestamp is the most
 * accurate offset. A frame that waited therefore keeps the time at which it was captured.
 */
export class CaptureClock {
  #deviceDelayMs;
  #offsetMs = Infinity;
  #previousTimestampMs = Infinity;
  #calibratedAtMs = Infinity;

  /** @param {number} deviceDelayMs The least time from capture to arrival. */
  constructor(deviceDelayMs) {
    this.#deviceDelayMs = deviceDelayMs;
  }

  /**
   * Returns the capture time on the clock of `arrivalMs`, or null during calibration.
   *
   * @param {number} timestampMs
   * @param {number} arrivalMs
   * @param {number} durationMs Of an audio frame, whose first sample is at least this old.
   */
  convertTimestamp(timestampMs, arrivalMs, durationMs) {
    const intervalMs = timestampMs - this.#previousTimestampMs;
    this.#previousTimestampMs = timestampMs;
    if (intervalMs < -CALIBRATION_MS) {
      [this.#offsetMs, this.#calibratedAtMs] = [Infinity, arrivalMs + CALIBRATION_MS];
    }
    const driftMs = Math.max(0, intervalMs) * MAX_DRIFT;
    this.#offsetMs = Math.min(this.#offsetMs + driftMs, arrivalMs - timestampMs);
    if (arrivalMs < this.#calibratedAtMs) return null;
    return timestampMs + this.#offsetMs - Math.max(this.#deviceDelayMs, durationMs);
  }
}
