const ROUND_TRIP_SAMPLE_COUNT = 20;
/** The greatest relative speed of the two clocks. */
const MAX_DRIFT = 100e-6;
/** A converted time is earlier than the best estimate by up to this much, to be certain. */
const MAX_MARGIN_MS = 25;

/**
 * Converts local times to the session clock, from round trips to the host.
 *
 * Each round trip bounds the offset from both sides, however its delay is split between the two
 * directions. The bounds are kept, so a queue that builds up later does not move the result.
 */
export class SessionClock {
  #minOffsetMs = -Infinity;
  #maxOffsetMs = Infinity;
  #sampledAtMs = 0;
  /** @type {number[]} */
  #roundTripsMs = [];

  /** The shortest of the recent round trips. */
  get roundTripMs() {
    return Math.min(...this.#roundTripsMs);
  }

  /** By how much a converted time may be too late. It is 0 for round trips of up to 50 ms. */
  get errorMs() {
    return Math.max(0, (this.#maxOffsetMs - this.#minOffsetMs) / 2 - MAX_MARGIN_MS);
  }

  /**
   * Discards the bounds if they contradict the sample, as after a suspend or a step of either clock.
   *
   * @param {number} sessionUs What the host read between the two local times.
   * @param {number} sentAtMs
   * @param {number} receivedAtMs
   */
  addSample(sessionUs, sentAtMs, receivedAtMs) {
    const driftMs = (receivedAtMs - this.#sampledAtMs) * MAX_DRIFT;
    const bounds = [receivedAtMs, sentAtMs].map((localMs) => sessionUs / 1000 - localMs);
    const minMs = Math.max(bounds[0], this.#minOffsetMs - driftMs);
    const maxMs = Math.min(bounds[1], this.#maxOffsetMs + driftMs);
    [this.#minOffsetMs, this.#maxOffsetMs] = minMs <= maxMs ? [minMs, maxMs] : bounds;
    this.#sampledAtMs = receivedAtMs;
    this.#roundTripsMs = [...this.#roundTripsMs, receivedAtMs - sentAtMs].slice(
      -ROUND_TRIP_SAMPLE_COUNT,
    );
  }

  /** @param {number} localMs */
  convertToSessionUs(localMs) {
    return Math.round((localMs + this.#minOffsetMs + this.errorMs) * 1000);
  }
}
