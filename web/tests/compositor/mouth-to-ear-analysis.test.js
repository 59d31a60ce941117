import assert from "node:assert/strict";
import { test } from "node:test";

import { analyzeAudio } from "../../benchmarks/mouth-to-ear/analysis.js";
import { generateSignal } from "../../benchmarks/mouth-to-ear/signal.js";
import { SAMPLES_PER_MS, buildSpeech } from "./monitor-playback.js";

const tones = generateSignal("tones");
const SIGNALS = {
  tones: new Float32Array(2 * tones.length).map((_, index) => tones[index % tones.length]),
  speech: buildSpeech(4, "rms").map((sample) => sample * 2 ** 15),
};

for (const [name, microphone] of Object.entries(SIGNALS)) {
  test(`the benchmark finds the delay and the dropout of ${name}`, () => {
    const speaker = microphone.map((_, index) => microphone[index - 83 * SAMPLES_PER_MS] ?? 0);
    const intact = analyzeAudio(name, microphone, speaker, 1000);
    assert(intact.audioDelaysMs.length >= 10, `count=${intact.audioDelaysMs.length}`);
    assert.deepEqual([new Set(intact.audioDelaysMs), intact.dropoutsMs], [new Set([83]), []]);

    speaker.fill(0, 2000 * SAMPLES_PER_MS, 2500 * SAMPLES_PER_MS);
    const { dropoutsMs } = analyzeAudio(name, microphone, speaker, 1000);
    const silentMs = dropoutsMs.reduce((sum, lengthMs) => sum + lengthMs, 0);
    // Only loud speech can drop out.
    assert(silentMs >= (name === "tones" ? 495 : 100) && silentMs <= 505, `silentMs=${silentMs}`);
  });
}
