import assert from "node:assert/strict";
import { test } from "node:test";

import { PlayoutBuffer } from "../../compositor/audio/playout-buffer.js";

const OUTPUT_RATE = 48_000;
const QUANTUM_SAMPLES = 128;
const CHUNK_SAMPLES = 1024;

/**
 * Plays `signal`, a function of capture time in seconds, on a virtual clock, and returns the output.
 * `getLateness` returns a chunk's arrival time relative to its playout time, or null if it is lost.
 */
function playSignal({
  signal,
  duration,
  sampleRate = 48_000,
  drift = 0,
  jitter = 0,
  getLateness = () => -0.2,
}) {
  const buffer = new PlayoutBuffer();
  const output = new Float32Array(duration * OUTPUT_RATE);
  const getCaptureTime = (position) => (position / sampleRate) * (1 + drift);
  let position = 0;
  let followsGap = true;
  for (let offset = 0; offset < output.length; offset += QUANTUM_SAMPLES) {
    const now = offset / OUTPUT_RATE;
    for (; ; position += CHUNK_SAMPLES) {
      const time = getCaptureTime(position);
      const lateness = getLateness(time);
      if (lateness !== null) {
        if (time + lateness > now) break;
        const samples = Float32Array.from({ length: CHUNK_SAMPLES }, (_, index) =>
          signal(getCaptureTime(position + index)),
        );
        const timestampUs = (time + jitter * Math.sin(position * position)) * 1e6;
        buffer.appendChunk(
          { timestampUs, sampleRate, channels: [samples, samples], followsGap },
          now * 1e6,
        );
      }
      followsGap = lateness === null;
    }
    const outputs = [
      output.subarray(offset, offset + QUANTUM_SAMPLES),
      new Float32Array(QUANTUM_SAMPLES),
    ];
    buffer.mixSamples(outputs, OUTPUT_RATE, now * 1e6);
  }
  return output;
}

/** A signal whose value is its capture time. */
const ramp = (time) => time;

function assertDelay(rampOutput, time, expectedDelay, tolerance) {
  const delay = time - rampOutput[Math.round(time * OUTPUT_RATE)];
  assert(
    Math.abs(delay - expectedDelay) <= tolerance,
    `time=${time} delay=${delay}, expected ${expectedDelay}`,
  );
}

test("drift and timestamp jitter cause no click and no lasting offset", () => {
  const angularFrequency = 2 * Math.PI * 440;
  for (const conditions of [
    { drift: 0.002 },
    { drift: -0.002, sampleRate: 44_100 },
    { jitter: 0.02 },
  ]) {
    const tone = playSignal({
      ...conditions,
      duration: 40,
      signal: (time) => Math.sin(angularFrequency * time),
    }).subarray(CHUNK_SAMPLES);
    const maxStep = (1.02 * angularFrequency) / OUTPUT_RATE;
    const clickIndex = tone.findIndex(
      (sample, index) => Math.abs(sample - tone[index - 1]) > maxStep,
    );
    assert.equal(clickIndex, -1, JSON.stringify(conditions));
    assertDelay(playSignal({ ...conditions, duration: 40, signal: ramp }), 39, 0, 0.01);
  }
});

test("lost chunks are silent, and the following ones are on time", () => {
  for (const gapEnd of [1.06, 9]) {
    const getLateness = (time) => (time > 1 && time < gapEnd ? null : -0.2);
    const output = playSignal({ signal: ramp, duration: 10, getLateness });
    assert(
      output.subarray(1.03 * OUTPUT_RATE, gapEnd * OUTPUT_RATE).every((sample) => sample === 0),
    );
    assertDelay(output, 0.99, 0, 0.001);
    assertDelay(output, gapEnd + 0.03, 0, 0.001);
  }
});

test("the backlog of a stall is skipped", () => {
  const getLateness = (time) => (time > 2 ? Math.max(2.6 - time, -0.2) : -0.2);
  assertDelay(playSignal({ signal: ramp, duration: 3, getLateness }), 2.61, 0, 0.001);
});

test("a track that is always late plays late, until it is on time again", () => {
  const output = playSignal({
    signal: ramp,
    duration: 6,
    getLateness: (time) => (time < 4 ? 0.1 : -0.2),
  });
  assertDelay(output, 3, 0.14, 0.005);
  assertDelay(output, 5, 0, 0.005);
});
