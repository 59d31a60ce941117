/** The delay that is worth adding to conceal 1% less. `journal/monitor-mix.md` compares values. */
const DELAY_PER_LATE_PERCENT_US = 150_000;
/** The duration of the audio whose jitter counts. */
const HISTORY_US = 60_000_000;
/** A shorter history counts as this long, so that a single stall is never worth covering. */
const MIN_HISTORY_US = 20_000_000;
/** A greater delay that lasts this long is a new baseline, and not jitter. */
const BASELINE_WINDOW_US = 500_000;
/** Bounds that window while the clock stands still. */
const MAX_WINDOW_LENGTH = 512;
const BIN_US = 500;
const BIN_COUNT = 1000;

/**
 * @typedef {object} Arrival
 * @property {number} timeUs
 * @property {number} delayUs
 * @property {number} durationUs
 * @property {number} baselineUs The greatest minimum delay of the windows that hold this arrival.
 */

/**
 * Chooses the delay of one track: the least recent arrival delay, plus the margin for jitter that
 * minimizes the sum of delay and weighted concealment. Delays are between unrelated clocks.
 */
export class DelayEstimator {
  /** The time at which to play a sample, minus its timestamp. */
  targetUs = Infinity;
  /** @type {Arrival[]} */
  #window = [];
  /** @type {Arrival[]} */
  #history = [];
  #historyUs = 0;
  /** By jitter, the duration of the audio in `#history`. */
  #histogram = new Float64Array(BIN_COUNT);

  /**
   * @param {number} timeUs
   * @param {number} timestampUs
   * @param {number} durationUs
   */
  recordArrival(timeUs, timestampUs, durationUs) {
    const delayUs = timeUs - timestampUs;
    const arrival = { timeUs, delayUs, durationUs: Math.round(durationUs), baselineUs: delayUs };
    const window = this.#window;
    window.push(arrival);
    while (window[0].timeUs < timeUs - BASELINE_WINDOW_US || window.length > MAX_WINDOW_LENGTH)
      window.shift();
    arrival.baselineUs = window.reduce((least, other) => Math.min(least, other.delayUs), Infinity);
    for (const other of window.filter(({ baselineUs }) => baselineUs < arrival.baselineUs)) {
      this.#countArrival(other, -1);
      other.baselineUs = arrival.baselineUs;
      this.#countArrival(other, 1);
    }
    this.#countArrival(arrival, 1);
    this.#history.push(arrival);
    while (this.#historyUs > HISTORY_US && this.#history[0] !== window[0]) {
      this.#countArrival(/** @type {Arrival} */ (this.#history.shift()), -1);
    }
    this.targetUs = arrival.baselineUs + this.#chooseMargin();
  }

  /**
   * @param {Arrival} arrival
   * @param {1 | -1} sign
   */
  #countArrival({ delayUs, baselineUs, durationUs }, sign) {
    const bin = Math.min(Math.ceil((delayUs - baselineUs) / BIN_US), BIN_COUNT - 1);
    this.#histogram[bin] += sign * durationUs;
    this.#historyUs += sign * durationUs;
  }

  #chooseMargin() {
    const lateCost = (100 * DELAY_PER_LATE_PERCENT_US) / Math.max(this.#historyUs, MIN_HISTORY_US);
    let [marginUs, leastCostUs, lateUs] = [0, Infinity, this.#historyUs];
    for (let bin = 0; bin < BIN_COUNT && bin * BIN_US < leastCostUs; bin++) {
      lateUs -= this.#histogram[bin];
      const costUs = bin * BIN_US + lateUs * lateCost;
      if (costUs < leastCostUs) [marginUs, leastCostUs] = [bin * BIN_US, costUs];
    }
    return marginUs;
  }
}
