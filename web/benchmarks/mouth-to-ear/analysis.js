// Computes delays and interruptions from the recordings.
/** @import { Picture } from "./devices.js" */
import { SAMPLE_RATE, TONE_AMPLITUDE, TONE_COUNT, getToneFrequencyHz } from "./signal.js";

const BARCODE_PERIOD_MS = 2 ** 20;
/** The threshold of `freezeCount` in the W3C WebRTC statistics, at 30 frames/s. */
const MIN_FREEZE_MS = 183;
/** The analysis runs at 8 kHz, on windows of 5 ms. */
const SAMPLES_PER_MS = 8;
const WINDOW_MS = 5;
/** A dropout is at least this long, and 12 dB below the least input that could be playing. */
const MIN_DROPOUT_MS = 10;
const DROPOUT_POWER_RATIO = 1 / 16;
const DELAY_TOLERANCE_MS = 20;
/** -40 dBFS. Quieter input is a pause. */
const MIN_SPEECH_POWER = 330 ** 2;
const SPEECH_WINDOW_MS = 125;
const MAX_SPEECH_DELAY_MS = 600;
const MIN_SPEECH_CORRELATION = 0.7;

/** @typedef {{ timeMs: number, delayMs: number }} Delay At a time of the output. */

/** @type {(left: Float32Array, right: Float32Array, rightStart?: number) => number} */
function computeDotProduct(left, right, rightStart = 0) {
  let sum = 0;
  for (let index = 0; index < left.length; index++) sum += left[index] * right[rightStart + index];
  return sum;
}

/** @param {Float32Array} samples */
function downsampleSignal(samples) {
  const factor = SAMPLE_RATE / 1000 / SAMPLES_PER_MS;
  return new Float32Array(samples.length / factor).map((_, index) => samples[index * factor]);
}

/** @type {(signal: Float32Array, startMs: number, lengthMs: number) => Float32Array} */
const cutSignal = (signal, startMs, lengthMs) =>
  signal.subarray(startMs * SAMPLES_PER_MS, (startMs + lengthMs) * SAMPLES_PER_MS);

/** @type {(signal: Float32Array) => number[]} The power from each millisecond on. */
const listPowers = (signal) =>
  Array.from({ length: signal.length / SAMPLES_PER_MS - WINDOW_MS }, (_, timeMs) => {
    const window = cutSignal(signal, timeMs, WINDOW_MS);
    return computeDotProduct(window, window) / window.length;
  });

/** @param {number[]} values One for each millisecond. */
function listRuns(values) {
  /** @type {{ value: number, startMs: number, lengthMs: number }[]} */
  const runs = [];
  values.forEach((value, startMs) => {
    if (value === runs.at(-1)?.value) runs[runs.length - 1].lengthMs += 1;
    else runs.push({ value, startMs, lengthMs: 1 });
  });
  return runs;
}

/**
 * Lists the changes from one tone to its successor that no silence interrupts.
 *
 * @param {Float32Array} signal
 */
function listToneChanges(signal) {
  const coefficients = Array.from(
    { length: TONE_COUNT },
    (_, tone) => 2 * Math.cos((2 * Math.PI * getToneFrequencyHz(tone)) / (1000 * SAMPLES_PER_MS)),
  );
  const tones = listPowers(signal).map((power, timeMs) => {
    if (power < (TONE_AMPLITUDE ** 2 / 2) * DROPOUT_POWER_RATIO) return -1;
    const window = cutSignal(signal, timeMs, WINDOW_MS);
    // The Goertzel algorithm.
    const powers = coefficients.map((coefficient) => {
      let [previous, older] = [0, 0];
      for (let index = 0; index < window.length; index++) {
        const next = window[index] + coefficient * previous - older;
        older = previous;
        previous = next;
      }
      return previous ** 2 + older ** 2 - coefficient * previous * older;
    });
    return powers.indexOf(Math.max(...powers));
  });
  const runs = listRuns(tones).filter(({ value, lengthMs }) => value >= 0 && lengthMs >= 10);
  return runs.filter(({ value, startMs }, index) => {
    const previous = runs[index - 1];
    const isSuccessor = previous && (previous.value + 1) % TONE_COUNT === value;
    return isSuccessor && startMs - previous.startMs - previous.lengthMs < WINDOW_MS;
  });
}

/** @type {(input: Float32Array, output: Float32Array) => Delay[]} */
function listToneDelays(input, output) {
  const inputChanges = listToneChanges(input);
  return listToneChanges(output).flatMap(({ value, startMs }) => {
    const cause = inputChanges.findLast((it) => it.value === value && it.startMs <= startMs);
    return cause ? { timeMs: startMs, delayMs: startMs - cause.startMs } : [];
  });
}

/** @type {(input: Float32Array, output: Float32Array) => Delay[]} By cross-correlation. */
function listSpeechDelays(input, output) {
  const delays = [];
  const endMs = output.length / SAMPLES_PER_MS - SPEECH_WINDOW_MS;
  for (let timeMs = MAX_SPEECH_DELAY_MS; timeMs < endMs; timeMs += SPEECH_WINDOW_MS) {
    const window = cutSignal(output, timeMs, SPEECH_WINDOW_MS);
    const energy = computeDotProduct(window, window);
    if (energy < MIN_SPEECH_POWER * window.length) continue;
    const candidate = cutSignal(input, timeMs, SPEECH_WINDOW_MS);
    let inputEnergy = computeDotProduct(candidate, candidate);
    let [bestLag, bestCorrelation] = [NaN, MIN_SPEECH_CORRELATION];
    for (let lag = 1; lag < MAX_SPEECH_DELAY_MS * SAMPLES_PER_MS; lag++) {
      const start = timeMs * SAMPLES_PER_MS - lag;
      inputEnergy += input[start] ** 2 - input[start + window.length] ** 2;
      const correlation = (2 * computeDotProduct(window, input, start)) / (energy + inputEnergy);
      if (correlation > bestCorrelation) [bestLag, bestCorrelation] = [lag, correlation];
    }
    if (bestLag > 0) delays.push({ timeMs, delayMs: Math.round(bestLag / SAMPLES_PER_MS) });
  }
  return delays;
}

/** @type {(input: Float32Array, output: Float32Array, delays: Delay[], startMs: number) => number[]} */
function listDropouts(input, output, delays, startMs) {
  const inputPowers = listPowers(input);
  const isSilent = listPowers(output).map((power, timeMs) => {
    const delayMs = delays.findLast((delay) => delay.timeMs <= timeMs)?.delayMs ?? 0;
    const first = Math.max(0, timeMs - delayMs - DELAY_TOLERANCE_MS);
    const expected = Math.min(...inputPowers.slice(first, first + 2 * DELAY_TOLERANCE_MS));
    return Number(expected > MIN_SPEECH_POWER && power < expected * DROPOUT_POWER_RATIO);
  });
  return listRuns(isSilent.slice(startMs))
    .flatMap(({ value, lengthMs }) => (value ? lengthMs + WINDOW_MS - 1 : []))
    .filter((lengthMs) => lengthMs >= MIN_DROPOUT_MS);
}

/**
 * Compares a speaker with the microphone, from `startMs` of their recordings on.
 *
 * @param {"tones" | "speech"} signal
 * @param {Float32Array} microphone
 * @param {Float32Array} speaker
 * @param {number} startMs
 */
export function analyzeAudio(signal, microphone, speaker, startMs) {
  const [input, output] = [microphone, speaker].map(downsampleSignal);
  const delays = (signal === "tones" ? listToneDelays : listSpeechDelays)(input, output);
  return {
    audioDelaysMs: delays.flatMap(({ timeMs, delayMs }) => (timeMs >= startMs ? delayMs : [])),
    dropoutsMs: listDropouts(input, output, delays, startMs),
  };
}

/**
 * @param {Picture[]} pictures
 * @param {number} startMs
 * @param {number} endMs
 */
export function analyzeVideo(pictures, startMs, endMs) {
  const shown = pictures.filter(({ timeMs }) => timeMs >= startMs && timeMs < endMs);
  const timesMs = [startMs, ...shown.map(({ timeMs }) => timeMs), endMs];
  const intervalsMs = timesMs.slice(1).map((timeMs, index) => Math.round(timeMs - timesMs[index]));
  return {
    videoDelaysMs: shown.map(({ timeMs, value }) =>
      Math.round((timeMs - value) % BARCODE_PERIOD_MS),
    ),
    freezesMs: intervalsMs.filter((intervalMs) => intervalMs >= MIN_FREEZE_MS),
  };
}
