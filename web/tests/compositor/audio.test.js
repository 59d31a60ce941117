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

test("a silent mix stays inaudible, but above the level at which OBS stops capturing", async (context) => {
  const show = await Show.start(context, { publishers: [] });
  const { page } = await show.openPage("host-02", { media: "audio" });
  const samples = await retryAssertion(async () => {
    const recent = await page.evaluate(() => {
      const buffer = new Float32Array(window.probe.analyser.fftSize);
      window.probe.analyser.getFloatTimeDomainData(buffer);
      return [...buffer];
    });
    assert(recent[0] !== 0, "the mixer has not filled the analyser");
    return recent;
  });
  assert(isAlwaysAudible(samples));
  assert.equal(new Set(samples).size, 1);
  assert(20 * Math.log10(Math.abs(samples[0])) < -60, `sample=${samples[0]}`);
});

/**
 * Stands in for OBS's Browser Source, whose capture CEF stops some seconds after Chromium finds the
 * page inaudible. Follows Chromium's `AudioPowerMonitor::Scan` and `OutputStream::IsAudible`.
 */
function isAlwaysAudible(samples) {
  const timeConstantSamples = 480;
  const weight = 1 - Math.exp(-1 / timeConstantSamples);
  let power = 0;
  return samples.every((sample, index) => {
    power += (sample ** 2 - power) * weight;
    return index < timeConstantSamples || 10 * Math.log10(power) >= -72.24719896;
  });
}
