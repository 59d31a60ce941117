/** The first frames of a source may have waited in a buffer, so they only calibrate the clock. */
const CALIBRATION_MS = 100;
/** The greatest relative speed of a device's clock that the offset follows. */
const MAX_DRIFT = 100e-6;
/** If all frames of `REMAP_INTERVAL_MS` are this late, the source's timestamps have lost time. */
const MAX_LATENESS_MS = 50;
const REMAP_INTERVAL_MS = 1000;
/** No capture device queues more. It equals a track's default input delay. */
const MAX_ERROR_MS = 3000;

/**
 * Converts the timestamps of one source, whose origin the browser does not state, to capture times.
 *
 * A frame can only arrive late, so the least difference of arrival and timestamp is the most
 * accurate offset. A frame that waited therefore keeps the time at which it was captured.
 * A virtual camera's timestamps may count frames and so omit a stall. Its offset is then raised.
 */
export class CaptureClock {
  #deviceDelayMs;
  #offsetMs = Infinity;
  /** The offset if it had never been raised. */
  #minOffsetMs = Infinity;
  /** @type {{sinceMs: number, offsetMs: number} | null} The least offset of consecutive late frames. */
  #lateRun = null;
  #previousTimestampMs = Infinity;
  #calibratedAtMs = Infinity;

  /** @param {number} deviceDelayMs The least time from capture to arrival. */
  constructor(deviceDelayMs) {
    this.#deviceDelayMs = deviceDelayMs;
  }

  /** By how much a capture time is too late if the frames wait in a queue after all. */
  get errorMs() {
    return Math.min(MAX_ERROR_MS, this.#offsetMs - this.#minOffsetMs);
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
      this.#offsetMs = this.#minOffsetMs = Infinity;
      this.#calibratedAtMs = arrivalMs + CALIBRATION_MS;
    }
    const driftMs = Math.max(0, intervalMs) * MAX_DRIFT;
    const frameOffsetMs = arrivalMs - timestampMs;
    this.#offsetMs = Math.min(this.#offsetMs + driftMs, frameOffsetMs);
    this.#minOffsetMs = Math.min(this.#minOffsetMs + driftMs, frameOffsetMs);
    this.#reviewLateness(frameOffsetMs, arrivalMs);
    if (arrivalMs < this.#calibratedAtMs) return null;
    return timestampMs + this.#offsetMs - Math.max(this.#deviceDelayMs, durationMs);
  }

  /**
   * @param {number} frameOffsetMs
   * @param {number} arrivalMs
   */
  #reviewLateness(frameOffsetMs, arrivalMs) {
    const { sinceMs, offsetMs } = this.#lateRun ?? { sinceMs: arrivalMs, offsetMs: Infinity };
    const run = { sinceMs, offsetMs: Math.min(offsetMs, frameOffsetMs) };
    if (arrivalMs - sinceMs >= REMAP_INTERVAL_MS)
      this.#offsetMs = Math.max(this.#offsetMs, run.offsetMs);
    this.#lateRun = run.offsetMs - this.#offsetMs > MAX_LATENESS_MS ? run : null;
  }
}
