const SAMPLE_COUNT = 20;

/** Converts local times to the session clock, from round trips to the host. */
export class SessionClock {
  /** @type {{offsetMs: number, roundTripMs: number}[]} */
  #samples = [];
  #best = { offsetMs: NaN, roundTripMs: Infinity };

  /** The shortest of the recent round trips. Conversions are accurate to half of it. */
  get roundTripMs() {
    return this.#best.roundTripMs;
  }

  /**
   * Discards the samples that contradict the new one, as after a suspend or a step of either clock.
   *
   * @param {number} sessionUs What the host read between the two local times.
   * @param {number} sentAtMs
   * @param {number} receivedAtMs
   */
  addSample(sessionUs, sentAtMs, receivedAtMs) {
    const roundTripMs = receivedAtMs - sentAtMs;
    const offsetMs = sessionUs / 1000 - (sentAtMs + receivedAtMs) / 2;
    const consistent = this.#samples.filter(
      (sample) => Math.abs(sample.offsetMs - offsetMs) <= (sample.roundTripMs + roundTripMs) / 2,
    );
    this.#samples = [...consistent, { offsetMs, roundTripMs }].slice(-SAMPLE_COUNT);
    this.#best = this.#samples.reduce((best, it) =>
      it.roundTripMs < best.roundTripMs ? it : best,
    );
  }

  /** @param {number} localMs */
  convertToSessionUs(localMs) {
    return Math.round((localMs + this.#best.offsetMs) * 1000);
  }
}
