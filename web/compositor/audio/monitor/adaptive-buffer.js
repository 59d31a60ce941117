/** @import { AudioChunk } from "../../messages.js" */
import { MAX_CORRECTION, MAX_JITTER_US, TIMESTAMP_WEIGHT } from "../playout-buffer.js";
import { SampleRing } from "../sample-ring.js";
import { Concealer, MAX_PERIOD, MIN_PERIOD } from "./concealer.js";
import { DelayEstimator } from "./delay-estimator.js";

const OUTPUT_RATE = 48_000;
/** Samples per channel: more than 1 s at 96 kHz. */
const CAPACITY = 1 << 17;
const MAX_RUN_COUNT = 64;
const MAX_HELD_COUNT = 256;
/** Covers the interpolator's lookahead, and the target's own fluctuation. */
const MARGIN_US = 1000;
/** The time that the worker takes to decode a held frame. */
const RELEASE_LEAD_US = 6000;
/** The relative change of speed per second of error. */
const CORRECTION_GAIN = 1;
const CROSSFADE_LENGTH = 240;
/** The similarity that a splice needs. It falls with the error, to 0 at `FORCED_SPLICE_ERROR_US`. */
const MIN_SPLICE_SIMILARITY = 0.95;
const FORCED_SPLICE_ERROR_US = 200_000;
/** The time to the next splice, and to the next attempt after one without a match. */
const SPLICE_INTERVAL_US = 30_000;
const SPLICE_RETRY_US = 8000;
/** Playback that is further behind its target skips to it. */
const MAX_LAG_US = 150_000;
/** A sound after silence that is at most this late is played from its start. */
const MAX_RESUME_LAG_US = 20_000;
/** After a loss, playback keeps its delay and so its phase, within this distance of the target. */
const MAX_KEPT_LAG_US = 3000;

/**
 * Samples without a gap, at the positions `start` to `end` of the ring.
 *
 * @typedef {object} Run
 * @property {number} start
 * @property {number} end
 * @property {number} endTimestampUs
 * @property {number} samplesPerUs
 * @property {boolean} followsLoss False if its publisher sent nothing before it, or was muted.
 */

/**
 * Plays one track at 48 kHz, at the delay of a `DelayEstimator`. It approaches that delay by slight
 * resampling, and by splicing out or repeating a pitch period where the signal is periodic or quiet.
 * Every `nowUs` is the time of the next output sample.
 */
export class AdaptiveBuffer {
  /** The duration of the lost and late audio so far. */
  concealedUs = 0;
  #ring = new SampleRing(CAPACITY);
  /** @type {Run[]} The first one holds `#position`. */
  #runs = [];
  #position = 0;
  #isPlaying = false;
  #estimator = new DelayEstimator();
  #concealer = new Concealer();
  /** What would have followed the latest splice or concealment, and how much of it has been played. */
  #fadingSamples = [new Float32Array(0), new Float32Array(0)];
  #fadeIndex = CROSSFADE_LENGTH;
  #nextSpliceUs = -Infinity;
  /** @type {number | null} When playback ran out of samples. Null if its publisher is silent. */
  #stoppedAtUs = null;
  /** The delay at which playback stopped. */
  #stoppedDelayUs = 0;
  #chunkDurationUs = 0;
  #silenceTimestampUs = -Infinity;
  /** @type {number[]} In ascending order. */
  #heldTimestampsUs = [];

  /** The duration of the samples that wait. */
  get bufferedUs() {
    return this.#runs.length > 0
      ? (this.#ring.end - this.#position) / this.#runs[0].samplesPerUs
      : 0;
  }

  /**
   * @param {AudioChunk} chunk
   * @param {number} nowUs
   * @param {boolean} wasHeld Whether `recordHeldFrame` has been called for it.
   */
  appendChunk({ timestampUs, sampleRate, channels, followsGap }, nowUs, wasHeld) {
    const [start, samplesPerUs] = [this.#ring.end, sampleRate / 1e6];
    const durationUs = channels[0].length / samplesPerUs;
    let run = this.#runs.at(-1);
    const deviationUs = timestampUs - (run?.endTimestampUs ?? 0);
    const followsSilence =
      (!this.#isPlaying || this.#endsInSilence(run)) && deviationUs > durationUs / 2;
    if (
      run?.samplesPerUs !== samplesPerUs ||
      followsGap ||
      followsSilence ||
      Math.abs(deviationUs) > MAX_JITTER_US
    ) {
      run = {
        start,
        end: start,
        endTimestampUs: timestampUs,
        samplesPerUs,
        followsLoss: followsGap,
      };
      this.#runs.push(run);
    } else {
      run.endTimestampUs += deviationUs * TIMESTAMP_WEIGHT;
    }
    if (!wasHeld) this.#estimator.recordArrival(nowUs, run.endTimestampUs, durationUs);
    this.#ring.appendSamples(channels[0].length, channels);
    run.end = this.#ring.end;
    run.endTimestampUs += durationUs;
    this.#chunkDurationUs = durationUs;
    // The clock of a suspended context stands still.
    if (this.#runs.length > MAX_RUN_COUNT || run.end - this.#position > CAPACITY / 2) {
      this.#stopPlayback(nowUs);
      [this.#runs, this.#position] = [[run], start];
    }
  }

  /**
   * Records a frame that waits in the worker behind a missing one.
   *
   * @param {number} timestampUs
   * @param {number} nowUs
   */
  recordHeldFrame(timestampUs, nowUs) {
    this.recordLateFrame(timestampUs, nowUs);
    this.#heldTimestampsUs = [...this.#heldTimestampsUs, timestampUs]
      .sort((left, right) => left - right)
      .slice(-MAX_HELD_COUNT);
  }

  /**
   * Records the arrival of a frame without its samples.
   *
   * @param {number} timestampUs
   * @param {number} nowUs
   */
  recordLateFrame(timestampUs, nowUs) {
    this.#estimator.recordArrival(nowUs, timestampUs, this.#chunkDurationUs);
  }

  /** @param {number} timestampUs The publisher is silent on purpose at this time. */
  recordSilence(timestampUs) {
    this.#silenceTimestampUs = timestampUs;
  }

  /**
   * Returns the timestamp up to which the worker must now release its held frames, if it has any.
   *
   * @param {number} nowUs
   */
  takeDueTimestamp(nowUs) {
    let timestampUs;
    while (this.#heldTimestampsUs[0] <= this.#getDueTimestamp(nowUs) + RELEASE_LEAD_US)
      timestampUs = this.#heldTimestampsUs.shift();
    return timestampUs;
  }

  /**
   * Fills the left and right channel.
   *
   * @param {Float32Array[]} channels
   * @param {number} nowUs
   */
  writeSamples(channels, nowUs) {
    if (this.#isPlaying) this.#spliceSamples(nowUs);
    if (!this.#isPlaying) this.#resumePlayback(nowUs);
    const playedCount = this.#isPlaying ? this.#playSamples(channels, nowUs) : 0;
    const { history } = this.#concealer;
    history.appendSamples(playedCount, channels);
    if (playedCount === channels[0].length) return;
    this.#stopPlayback(nowUs + (playedCount * 1e6) / OUTPUT_RATE);
    const isSilent = this.#endsInSilence(this.#runs[0]);
    if (isSilent) this.#stoppedAtUs = null;
    this.#concealer.writeSamples(channels, playedCount, isSilent);
    history.appendSamples(channels[0].length - playedCount, channels, playedCount);
  }

  /** @param {Run | undefined} run */
  #endsInSilence(run) {
    return !run || this.#silenceTimestampUs >= run.endTimestampUs - this.#chunkDurationUs / 2;
  }

  /** @param {number} nowUs */
  #getDueTimestamp(nowUs) {
    return nowUs - this.#estimator.targetUs - MARGIN_US;
  }

  /**
   * Returns the position in `run`, or beyond its ends, that is due.
   *
   * @param {Run} run
   * @param {number} nowUs
   */
  #getDuePosition(run, nowUs) {
    return run.end - (run.endTimestampUs - this.#getDueTimestamp(nowUs)) * run.samplesPerUs;
  }

  /**
   * Returns how far playback is behind its target.
   *
   * @param {number} nowUs
   */
  #getLag(nowUs) {
    const [run] = this.#runs;
    return (this.#getDuePosition(run, nowUs) - this.#position) / run.samplesPerUs;
  }

  /**
   * Returns the number of samples written, which is less than requested at the end of a run.
   *
   * @param {Float32Array[]} channels
   * @param {number} nowUs
   */
  #playSamples(channels, nowUs) {
    const [run] = this.#runs;
    const correction = (this.#getLag(nowUs) / 1e6) * CORRECTION_GAIN;
    const step = getStep(run) * (1 + clampValue(correction, -MAX_CORRECTION, MAX_CORRECTION));
    let index = 0;
    for (; index < channels[0].length && this.#position + 2 < run.end; index++) {
      for (let channel = 0; channel < 2; channel++) {
        let sample = this.#ring.interpolateSample(channel, this.#position);
        if (this.#fadeIndex < CROSSFADE_LENGTH) {
          const weight = Math.cos((this.#fadeIndex * Math.PI) / 2 / CROSSFADE_LENGTH) ** 2;
          sample += weight * (this.#fadingSamples[channel][this.#fadeIndex] - sample);
        }
        channels[channel][index] = sample;
      }
      this.#position += step;
      this.#fadeIndex += 1;
    }
    return index;
  }

  /** @param {number} nowUs */
  #stopPlayback(nowUs) {
    if (!this.#isPlaying) return;
    [this.#isPlaying, this.#stoppedAtUs] = [false, nowUs];
    this.#stoppedDelayUs = this.#estimator.targetUs + this.#getLag(nowUs);
    this.#concealer.start();
  }

  /**
   * Continues at the position that is due, in phase with the concealment. The newest chunk is
   * played however late it is.
   *
   * @param {number} nowUs
   */
  #resumePlayback(nowUs) {
    const runs = this.#runs;
    const { isAudible } = this.#concealer;
    const keptLagUs = isAudible ? this.#stoppedDelayUs - this.#estimator.targetUs : 0;
    const dueUs = nowUs - clampValue(keptLagUs, -MAX_KEPT_LAG_US, MAX_KEPT_LAG_US);
    let isLoss = true;
    while (runs.length > 1 && this.#getDuePosition(runs[1], dueUs) >= runs[1].start) {
      runs.shift();
      [this.#position, isLoss] = [runs[0].start, runs[0].followsLoss];
    }
    const [run] = runs;
    if (!run || this.#position + 2 >= run.end) return;
    const lagUs = this.#getLag(dueUs);
    if (lagUs < 0) return;
    const step = getStep(run);
    const due = Math.min(this.#getDuePosition(run, dueUs), run.end - CROSSFADE_LENGTH * step);
    const last = Math.max(this.#position, due);
    if (isLoss) this.concealedUs += nowUs - (this.#stoppedAtUs ?? nowUs);
    this.#isPlaying = true;

    const concealment = [new Float32Array(CROSSFADE_LENGTH), new Float32Array(CROSSFADE_LENGTH)];
    this.#concealer.writeSamples(concealment, 0, false);
    let position = lagUs > MAX_RESUME_LAG_US ? last : this.#position;
    if (isAudible) {
      const first = Math.max(run.start, last - MAX_PERIOD * step);
      position = this.#ring.findBestMatch(concealment, last, first, step).position;
    }
    this.#startCrossfade(concealment, position, nowUs);
  }

  /**
   * Moves toward the target by one pitch period, if the signal hides that.
   *
   * @param {number} nowUs
   */
  #spliceSamples(nowUs) {
    const [run] = this.#runs;
    const lagUs = this.#getLag(nowUs);
    if (lagUs > MAX_LAG_US && run.end - this.#position > MAX_LAG_US * run.samplesPerUs)
      return this.#stopPlayback(nowUs);
    const step = getStep(run);
    const position = this.#position;
    const [before, after] = [(MAX_PERIOD - CROSSFADE_LENGTH) * step, (CROSSFADE_LENGTH + 2) * step];
    const maxDistance = Math.min(
      Math.abs(lagUs) * run.samplesPerUs,
      MAX_PERIOD * step,
      lagUs > 0 ? run.end - position - after : position - before - run.start,
    );
    const isPossible = position - before >= run.start && position + after <= run.end;
    if (nowUs < this.#nextSpliceUs || !isPossible || maxDistance < MIN_PERIOD * step) return;
    const [start, direction] = [position - before, Math.sign(lagUs)];
    const match = this.#ring.findBestMatch(
      this.#ring.readSamples(start, MAX_PERIOD, step),
      start + direction * Math.floor(maxDistance),
      start + direction * MIN_PERIOD * step,
      step,
    );
    this.#nextSpliceUs = nowUs + SPLICE_RETRY_US;
    if (match.similarity < MIN_SPLICE_SIMILARITY * (1 - Math.abs(lagUs) / FORCED_SPLICE_ERROR_US))
      return;
    const fadingSamples = this.#ring.readSamples(position, CROSSFADE_LENGTH, step);
    this.#startCrossfade(fadingSamples, match.position + before, nowUs);
  }

  /**
   * @param {Float32Array<ArrayBuffer>[]} fadingSamples
   * @param {number} position
   * @param {number} nowUs
   */
  #startCrossfade(fadingSamples, position, nowUs) {
    [this.#fadingSamples, this.#fadeIndex, this.#position] = [fadingSamples, 0, position];
    this.#nextSpliceUs = nowUs + SPLICE_INTERVAL_US;
  }
}

/** Returns the samples of `run` for each output sample. */
const getStep = (/** @type {Run} */ run) => (run.samplesPerUs * 1e6) / OUTPUT_RATE;

/** @type {(value: number, min: number, max: number) => number} */
const clampValue = (value, min, max) => Math.max(min, Math.min(max, value));
