/** A search first tries every fourth position. It compares every seventh sample. */
const SEARCH_STRIDE = 4;
const COMPARISON_STRIDE = 7;
const STEP_FRACTION_BITS = 16;
/** Added to the energy of each pair of samples, so that any two signals below -54 dBFS match. */
const ENERGY_FLOOR = 8e-5;
/** The similarity that a match may give up for each sample closer to the preferred position. */
const DISTANCE_PENALTY = 5e-5;

/** The latest stereo samples of a signal. A position counts samples from its start. */
export class SampleRing {
  /** The position of the next sample. */
  end = 0;
  #channels;
  #mask;

  /** @param {number} capacity A power of two. */
  constructor(capacity) {
    this.#channels = [new Float32Array(capacity), new Float32Array(capacity)];
    this.#mask = capacity - 1;
  }

  /**
   * @param {number} sampleCount
   * @param {Float32Array[] | null} channels Null for silence.
   * @param {number} firstIndex
   */
  appendSamples(sampleCount, channels, firstIndex = 0) {
    this.#channels.forEach((ring, channel) => {
      for (let index = 0; index < sampleCount; index++)
        ring[(this.end + index) & this.#mask] = channels?.[channel][firstIndex + index] ?? 0;
    });
    this.end += sampleCount;
  }

  /**
   * Returns whether the ring has all samples that `interpolateSample` reads for `position`.
   *
   * @param {number} position
   */
  hasPosition(position) {
    return this.end - position > 2 && this.end - position < this.#mask - 1;
  }

  /**
   * Evaluates the Catmull-Rom spline through the samples of `channel` at a fractional `position`.
   *
   * @param {number} channel
   * @param {number} position
   */
  interpolateSample(channel, position) {
    const ring = this.#channels[channel];
    const index = Math.floor(position);
    const fraction = position - index;
    const before = ring[(index - 1) & this.#mask];
    const start = ring[index & this.#mask];
    const end = ring[(index + 1) & this.#mask];
    const after = ring[(index + 2) & this.#mask];
    const cubic = 3 * (start - end) + after - before;
    const quadratic = 2 * before - 5 * start + 4 * end - after;
    return start + 0.5 * fraction * (end - before + fraction * (quadratic + fraction * cubic));
  }

  /**
   * Returns `sampleCount` samples of each channel, from `position` on at intervals of `step`.
   *
   * @param {number} position
   * @param {number} sampleCount
   */
  readSamples(position, sampleCount, step = 1) {
    return this.#channels.map((_, channel) => {
      const samples = new Float32Array(sampleCount);
      for (let index = 0; index < sampleCount; index++)
        samples[index] = this.interpolateSample(channel, position + index * step);
      return samples;
    });
  }

  /**
   * Returns the position between `preferred` and `limit` from which `readSamples` is most like
   * `reference`, and their similarity: 1 if they are equal, and about 0 if they are unrelated.
   *
   * @param {Float32Array[]} reference
   * @param {number} preferred
   * @param {number} limit
   */
  findBestMatch(reference, preferred, limit, step = 1) {
    const best = { position: preferred, similarity: -1, score: -Infinity };
    const direction = limit < preferred ? -1 : 1;
    const maxDistance = Math.abs(limit - preferred);
    /** @type {(first: number, last: number, stride: number) => void} */
    const searchDistances = (first, last, stride) => {
      for (let distance = first; distance <= Math.min(last, maxDistance); distance += stride) {
        const position = preferred + direction * distance;
        const similarity = this.#measureSimilarity(reference, position, step);
        const score = similarity - DISTANCE_PENALTY * distance;
        if (score > best.score) Object.assign(best, { position, similarity, score });
      }
    };
    searchDistances(0, maxDistance, SEARCH_STRIDE);
    const coarse = Math.round(Math.abs(best.position - preferred));
    searchDistances(Math.max(0, coarse - SEARCH_STRIDE + 1), coarse + SEARCH_STRIDE - 1, 1);
    return best;
  }

  /**
   * @param {Float32Array[]} reference
   * @param {number} position
   * @param {number} step
   */
  #measureSimilarity(reference, position, step) {
    const mask = this.#mask;
    // Integer arithmetic, because this loop runs on the audio thread for each candidate.
    const start = Math.round(position) & mask;
    const scaledStep = Math.round(step * 2 ** STEP_FRACTION_BITS);
    let errorEnergy = 0;
    let energy = 0;
    for (let channel = 0; channel < 2; channel++) {
      const ring = this.#channels[channel];
      const samples = reference[channel];
      for (let index = 0; index < samples.length; index += COMPARISON_STRIDE) {
        const actual = ring[(start + ((index * scaledStep) >> STEP_FRACTION_BITS)) & mask];
        const expected = samples[index];
        errorEnergy += (actual - expected) * (actual - expected);
        energy += actual * actual + expected * expected + ENERGY_FLOOR;
      }
    }
    return 1 - errorEnergy / energy;
  }
}
