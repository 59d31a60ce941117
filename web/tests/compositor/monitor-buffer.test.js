import assert from "node:assert/strict";
import { test } from "node:test";

import { GlitchDetector } from "../../compositor/audio/glitch-detector.js";
import { AdaptiveBuffer } from "../../compositor/audio/monitor/adaptive-buffer.js";
import { Random } from "../partitions/random.js";
import { SAMPLES_PER_MS, buildSpeech, buildTone, playSignal } from "./monitor-playback.js";

const PATH_MS = 25;
/** A frame of 10 ms, the path, a render quantum to arrive in, one to start in, and the margin. */
const MAX_CLEAN_DELAY_MS = 10 + PATH_MS + 2 * 2.7 + 1;
const SIGNALS = {
  tone: buildTone(30),
  "female speech": buildSpeech(30, "slt"),
  "male speech": buildSpeech(30, "rms"),
};

const getPercentile = (sorted, percent) => sorted[Math.floor((sorted.length * percent) / 100)];
const cutSamples = (samples, startMs, endMs) =>
  samples.subarray(startMs * SAMPLES_PER_MS, endMs * SAMPLES_PER_MS);
function measurePeak(samples, getValue = (index) => samples[index]) {
  let peak = 0;
  for (let index = 1; index < samples.length; index++)
    peak = Math.max(peak, Math.abs(getValue(index)));
  return peak;
}
const measureMaxStep = (samples) =>
  measurePeak(samples, (index) => samples[index] - samples[index - 1]);
const measureEnergy = (samples) => samples.reduce((sum, sample) => sum + sample ** 2, 0);

function assertAtMost(name, value, limit) {
  assert(value <= limit, `${name}=${value}, expected at most ${limit}`);
}

/** A click is a greater step between two samples than the signal has anywhere. */
function assertNoClick({ samples }, signal) {
  assertAtMost("step", measureMaxStep(samples), 1.15 * measureMaxStep(signal));
}

/** Compares each 20 ms of the output with the source that it plays, wherever that is not quiet. */
function assertLevelsMatch({ samples, getSourceMs }, signal, startMs, endMs) {
  for (let timeMs = startMs; timeMs < endMs; timeMs += 10) {
    const sourceMs = Math.round(getSourceMs(timeMs + 10)) - 10;
    const expected = measureEnergy(cutSamples(signal, sourceMs, sourceMs + 20));
    const errorDb =
      10 * Math.log10(measureEnergy(cutSamples(samples, timeMs, timeMs + 20)) / expected);
    if (expected > 1) assertAtMost(`errorDb at ${timeMs} ms`, Math.abs(errorDb), 3);
  }
}

/** Outages of 10 to 40 ms take 2% of the time. A retransmission follows 70 ms after each. */
function buildLossyPath(seed) {
  const random = new Random(seed);
  let [startMs, endMs] = [0, 0];
  return (timeMs) => {
    if (timeMs >= endMs) {
      startMs = timeMs + random.drawInteger(100, 2400);
      endMs = startMs + random.drawInteger(10, 40);
    }
    return PATH_MS + random.drawInteger(0, 15) + (timeMs >= startMs ? endMs - timeMs + 70 : 0);
  };
}

for (const [name, signal] of Object.entries(SIGNALS)) {
  test(`${name} on a clean path waits only for its frame, and is not altered`, () => {
    const playback = playSignal(signal, () => PATH_MS);
    assertAtMost("delayMs", playback.listDelaysMs(100).at(-1), MAX_CLEAN_DELAY_MS);
    assert.equal(playback.concealedMs, 0);
    const errors = cutSamples(playback.samples, 100, 5000).map((sample, index) => {
      const position = playback.getSourceMs(100 + index / SAMPLES_PER_MS) * SAMPLES_PER_MS;
      const [start, end] = signal.subarray(Math.floor(position));
      return sample - start - (end - start) * (position % 1);
    });
    assertAtMost(
      "relativeError",
      measureEnergy(errors) / measureEnergy(cutSamples(signal, 100, 5000)),
      1e-3,
    );
  });

  test(`${name} follows the jitter up and down without a click or a dip`, () => {
    const random = new Random(name);
    const playback = playSignal(signal, (timeMs) =>
      timeMs < 10_000 ? 65 + random.drawInteger(0, 20) : PATH_MS + random.drawInteger(0, 20),
    );
    assertAtMost(
      "delayMs",
      getPercentile(playback.listDelaysMs(1000, 10_000), 99),
      MAX_CLEAN_DELAY_MS + 62,
    );
    assertAtMost("delayMs", playback.listDelaysMs(12_000).at(-1), MAX_CLEAN_DELAY_MS + 22);
    assertAtMost("concealedMs", playback.concealedMs, 50);
    assertNoClick(playback, signal);
    assertLevelsMatch(playback, signal, 1000, 29_000);
  });

  test(`${name} does not wait behind a lost frame`, () => {
    const playback = playSignal(signal, (timeMs) => (timeMs % 1000 === 500 ? Infinity : PATH_MS));
    // A concealed sample repeats one that is up to a pitch period older than its frame.
    assertAtMost("delayMs", getPercentile(playback.listDelaysMs(100), 95), MAX_CLEAN_DELAY_MS + 2);
    assert(playback.concealedMs >= 30 * 9, `concealedMs=${playback.concealedMs}`);
    assertAtMost("concealedMs", playback.concealedMs, 30 * 14);
    assertNoClick(playback, signal);
  });

  test(`${name} waits for retransmissions where losses are frequent`, () => {
    const playback = playSignal(signal, buildLossyPath(name));
    const { releasedSequences: sequences } = playback;
    assert(sequences.every((sequence, index) => index === 0 || sequence > sequences[index - 1]));
    assertAtMost(
      "delayMs",
      getPercentile(playback.listDelaysMs(100), 99),
      MAX_CLEAN_DELAY_MS + 130,
    );
    // Without them, 600 ms would be concealed.
    assertAtMost("concealedMs", playback.concealedMs, 300);
    assertNoClick(playback, signal);
  });

  test(`${name} returns to its delay right after a single stall`, () => {
    const playback = playSignal(
      signal,
      (timeMs) => PATH_MS + (timeMs >= 5000 && timeMs < 5150 ? 5150 - timeMs : 0),
    );
    assertAtMost("delayMs", playback.listDelaysMs(6500).at(-1), MAX_CLEAN_DELAY_MS + 3);
    assertAtMost("concealedMs", playback.concealedMs, 160);
    assertNoClick(playback, signal);
  });
}

test("a concealed tone keeps its level and phase", () => {
  const signal = buildTone(3);
  const { samples } = playSignal(signal, (timeMs) => (timeMs % 500 < 480 ? PATH_MS : Infinity));
  const reference = playSignal(signal, () => PATH_MS).samples;
  const errors = samples.map((sample, index) => sample - reference[index]);
  assertAtMost("error", measurePeak(errors), 0.05);
});

test("a copy that arrives in time is played, also behind a frame that never arrives", () => {
  const random = new Random("copies");
  const playback = playSignal(SIGNALS.tone, (timeMs) => {
    if (timeMs % 1000 === 500) return Infinity;
    const isCopy = (timeMs % 1000 > 500 && timeMs % 1000 < 540) || random.drawInteger(0, 19) === 0;
    return PATH_MS + (isCopy ? 50 : 0);
  });
  assertAtMost("delayMs", getPercentile(playback.listDelaysMs(3000), 95), MAX_CLEAN_DELAY_MS + 53);
  assertAtMost("concealedMs", playback.concealedMs, 30 * 14 + 150);
});

test("a long outage fades to silence", () => {
  const playback = playSignal(buildTone(3), (timeMs) => (timeMs < 1000 ? PATH_MS : Infinity));
  assert.equal(measurePeak(cutSamples(playback.samples, 1170, 3000)), 0);
  assertNoClick(playback, SIGNALS.tone);
});

test("a mute is silent within 5 ms, and neither it nor omitted silence counts as concealed", () => {
  const isMuted = (timeMs) => timeMs >= 1000 && timeMs < 2000;
  const getTransitMs = (timeMs) => (timeMs >= 3000 && timeMs < 4000 ? null : PATH_MS);
  const playback = playSignal(buildTone(5), getTransitMs, { isMuted });
  assert.equal(measurePeak(cutSamples(playback.samples, 1045, 2035)), 0);
  assert.equal(playback.concealedMs, 0);
  for (const startMs of [2050, 4050]) {
    const delaysMs = playback.listDelaysMs(startMs, startMs + 900);
    assertAtMost("delayMs", delaysMs.at(-1), MAX_CLEAN_DELAY_MS + 2.7);
  }
  assertNoClick(playback, SIGNALS.tone);
});

test("a longer path costs one concealment of the difference", () => {
  const playback = playSignal(SIGNALS.tone, (timeMs) => PATH_MS + (timeMs < 5000 ? 0 : 60));
  assertAtMost("concealedMs", playback.concealedMs, 90);
  assertAtMost("delayMs", playback.listDelaysMs(7000).at(-1), MAX_CLEAN_DELAY_MS + 63);
});

test("the delay is independent of the drift and the steps of the output's clock", () => {
  for (const getClockMs of [
    (timeMs) => timeMs * 1.0005,
    (timeMs) => timeMs * 0.9995,
    (timeMs) => timeMs - (timeMs < 5000 ? 0 : 50),
  ]) {
    const playback = playSignal(SIGNALS.tone, () => PATH_MS, { getClockMs });
    const delayMs = playback.listDelaysMs(7000, 29_000).at(-1);
    assertAtMost(`delayMs with ${getClockMs}`, delayMs, MAX_CLEAN_DELAY_MS + 3);
    assertAtMost("concealedMs", playback.concealedMs, 10);
  }
});

test("AAC frames of 44.1 kHz that arrive five at a time keep their pitch", () => {
  const frameMs = 1024 / 44.1;
  const getTransitMs = (timeMs) => PATH_MS + (4 - (Math.round(timeMs / frameMs) % 5)) * frameMs;
  const signal = buildTone(12, 220, 44_100);
  const playback = playSignal(signal, getTransitMs, { frameMs, sampleRate: 44_100 });
  const samples = cutSamples(playback.samples, 6000, 11_000);
  const cycleCount = samples.filter(
    (sample, index) => sample >= 0 && samples[index - 1] < 0,
  ).length;
  assertAtMost("cycleError", Math.abs(cycleCount - 5 * 220), 2);
  assertAtMost("delayMs", playback.listDelaysMs(3000).at(-1), 5 * frameMs + PATH_MS + 6);
  assertAtMost("concealedMs", playback.concealedMs, 300);
});

test("what arrives while the output is suspended is skipped", () => {
  const buffer = new AdaptiveBuffer();
  for (let index = 0; index < 1000; index++) {
    const channels = [0, 1].map(() => new Float32Array(480).fill(index / 1000));
    const chunk = { timestampUs: index * 10_000, sampleRate: 48_000, channels, followsGap: false };
    buffer.appendChunk(chunk, 0, false);
  }
  const output = [new Float32Array(128), new Float32Array(128)];
  for (let index = 0; index < 3; index++) buffer.writeSamples(output, (index * 128e6) / 48_000);
  assert(output[0][127] > 0.99, `sample=${output[0][127]}`);
});

test("an output glitches if its clock keeps losing time, but not if it drifts or pauses", () => {
  const detectGlitches = (getContextTimeMs) => {
    const detector = new GlitchDetector();
    const timesMs = Array.from({ length: 600 }, (_, index) => index * 100);
    const roundToPeriod = (timeMs) => timeMs - (timeMs % (512 / SAMPLES_PER_MS));
    return timesMs.some((it) => detector.recordClocks(it, roundToPeriod(getContextTimeMs(it))));
  };
  assert(detectGlitches((timeMs) => timeMs * 0.98));
  assert(!detectGlitches((timeMs) => timeMs * 0.999));
  assert(!detectGlitches((timeMs) => timeMs - Math.floor(timeMs / 5000) * 90));
});
