import assert from "node:assert/strict";

import { retryAssertion } from "../support/wait.js";
import { SOURCES } from "./show.js";

/** ffmpeg's sine has an amplitude of 1/8, and the analyser's Blackman window a power of 0.3046. */
export const TONE_LEVEL_DB = 10 * Math.log10((1 / 8 / 2) ** 2 * 0.3046);
const SILENCE_DB = -45;

/** Waits until the tone of each of `SOURCES` has its expected gain, to the nearest decibel. */
export function waitForGains(compositor, expectedGainsDb) {
  return retryAssertion(async () => {
    const levels = await compositor.measureTones(
      Object.values(SOURCES).map(({ toneHz }) => toneHz),
    );
    const gains = levels.map((level) => Math.floor(level - TONE_LEVEL_DB + 0.5));
    assert.deepEqual(
      gains.map((gain) => (gain < SILENCE_DB ? "silent" : gain)),
      expectedGainsDb,
    );
  });
}
