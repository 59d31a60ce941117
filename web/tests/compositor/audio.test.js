import assert from "node:assert/strict";
import { test } from "node:test";

import { retryAssertion } from "../support/wait.js";
import { SOURCES, Show } from "./show.js";

/** ffmpeg's sine has an amplitude of 1/8, and the analyser's Blackman window a power of 0.3046. */
const TONE_LEVEL_DB = 10 * Math.log10((1 / 8 / 2) ** 2 * 0.3046);
const SILENCE_DB = -45;

/** Waits until the tone of each of `SOURCES` has its expected gain, to the nearest decibel. */
function waitForGains(compositor, expectedGainsDb) {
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

test("the mix has the others' Opus and AAC voices with their edits, and not the host's own", async (context) => {
  const hosts = Object.keys(SOURCES);
  const show = await Show.start(context, { publishers: hosts });
  for (const host of hosts) {
    const voices = hosts
      .filter((other) => other !== host)
      .map((other) => ({ track: `${other}/voice` }));
    await show.showSource(host, `${host}/camera`, voices);
  }
  await waitForGains(await show.openPage("host-00", { media: "audio" }), ["silent", 0, 0]);
  const compositor = await show.openPage("host-02");
  await waitForGains(compositor, [0, 0, "silent"]);

  await show.submitEdit("host-00/voice", { type: "gain", gain_db: -12 });
  const mute = await show.submitEdit("host-01/voice", { type: "mute" });
  await waitForGains(compositor, [-12, "silent", "silent"]);

  await show.clearEdit(mute);
  await show.showSource("host-02", null, [{ track: "host-00/voice", standby: true }]);
  await waitForGains(compositor, ["silent", 0, "silent"]);
});
