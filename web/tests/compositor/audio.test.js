import assert from "node:assert/strict";
import { execFileSync } from "node:child_process";
import { test } from "node:test";

import { retryAssertion } from "../support/wait.js";
import { SOURCES, Show } from "./show.js";
import { TONE_LEVEL_DB, waitForGains } from "./tone-levels.js";

test("the mix has all Opus and AAC voices with their edits, and the monitor lacks the host's own", async (context) => {
  const hosts = Object.keys(SOURCES);
  const show = await Show.start(context, { publishers: hosts });
  for (const host of hosts) {
    const voices = hosts
      .filter((other) => other !== host)
      .map((other) => ({ track: `${other}/voice` }));
    await show.showSource(host, `${host}/camera`, voices);
  }
  await waitForGains(await show.openPage("host-00", { bus: "monitor" }), ["silent", 0, 0]);
  const compositor = await show.openPage("host-02");
  await waitForGains(compositor, [0, 0, 0]);
  await show.submitEdit("host-02/voice", { type: "mute" });
  await waitForGains(compositor, [0, 0, "silent"]);

  await show.submitEdit("host-00/voice", { type: "gain", gain_db: -12 });
  const mute = await show.submitEdit("host-01/voice", { type: "mute" });
  await waitForGains(compositor, [-12, "silent", "silent"]);

  await show.clearEdit(mute);
  await show.showSource("host-02", null, [{ track: "host-00/voice", standby: true }]);
  await waitForGains(compositor, ["silent", 0, "silent"]);
});

test("the mix outlasts any sum of gains, and a failure of its decoding worker", async (context) => {
  const show = await Show.start(context, { publishers: ["host-00", "host-01"] });
  await show.showSource("host-02", null, [{ track: "host-00/voice" }, { track: "host-01/voice" }]);
  const compositor = await show.openPage("host-02", { media: "audio" });
  await waitForGains(compositor, [0, 0, "silent"]);
  const gains = [];
  for (let index = 0; index < 25; index++)
    gains.push(await show.submitEdit("host-00/voice", { type: "gain", gain_db: 40 }));
  await show.openFrameLog("host-02", "host-00/voice", compositor).waitForFrames(20);
  for (const gain of gains) await show.clearEdit(gain);
  await compositor.page.waitForTimeout(1000);
  await waitForGains(compositor, [0, 0, "silent"]);

  const replacement = compositor.page.waitForEvent("worker");
  await compositor.page.workers()[0].evaluate(() => void setTimeout(reportError, 0, "injected"));
  await replacement;
  await show.submitEdit("host-00/voice", { type: "gain", gain_db: -12 });
  await waitForGains(compositor, [-12, 0, "silent"]);
  compositor.errors = compositor.errors.filter(({ message }) => !message.includes("injected"));
});

/** Returns the gain of `source` in the left channel of a mix, if ffmpeg encodes and decodes it. */
function measureReferenceGain(source, leftChannel) {
  const runFfmpeg = (options, input) =>
    execFileSync("ffmpeg", ["-loglevel", "error", ...options.split(" "), "-"], { input });
  const adts = runFfmpeg(`-f lavfi -i ${source} -t 2 -c:a aac -b:a 64k -f adts`);
  const output = runFfmpeg(`-i - -af pan=mono|c0=${leftChannel} -ss 0.5 -t 1 -f f32le`, adts);
  const samples = new Float32Array(Uint8Array.from(output).buffer);
  const power = samples.reduce((sum, sample) => sum + sample ** 2, 0) / samples.length;
  return 10 * Math.log10(power / ((1 / 8) ** 2 / 2));
}

// ffmpeg's encoder changes the level of some of these channels by several decibels.
for (const [layout, channels, leftChannel] of [
  ["2.1", "FL=c0|FR=c0", "c0+0.5*c2"],
  ["quad", "FL=c0|FR=c0|BL=c0|BR=c0", "c0+0.5*c2+0.5*c3"],
]) {
  test(`AAC with the channel layout ${layout} in its frames is in the mix`, async (context) => {
    const { toneHz } = SOURCES["host-00"];
    const sampleRate = `48000,pan=${layout}|${channels}`;
    const source = `sine=frequency=${toneHz}:sample_rate=${sampleRate}`;
    const expectedDb = TONE_LEVEL_DB + measureReferenceGain(source, leftChannel);
    const show = await Show.start(context, { publishers: [] });
    await show.startEncoder("host-00", { ...SOURCES["host-00"], audioCodec: "aac", sampleRate });
    await show.showSource("host-02", null, [{ track: "host-00/voice" }]);
    const compositor = await show.openPage("host-02");
    await retryAssertion(async () => {
      const [levelDb] = await compositor.measureTones([toneHz]);
      assert(Math.abs(levelDb - expectedDb) <= 0.5, `levelDb=${levelDb}, expectedDb=${expectedDb}`);
    });
  });
}

test("AAC of the Main profile is in the mix", async (context) => {
  const show = await Show.start(context, { publishers: [] });
  await show.startEncoder("host-01", {
    ...SOURCES["host-01"],
    videoOptions: "-profile:a aac_main",
  });
  await show.showSource("host-02", null, [{ track: "host-01/voice" }]);
  await waitForGains(await show.openPage("host-02"), ["silent", 0, "silent"]);
});

test("a standby voice enters the mix with the samples that arrived before the cut", async (context) => {
  const show = await Show.start(context, { publishers: ["host-00", "host-01"] });
  const track = "host-00/voice";
  await show.showSource("host-02", null, [{ track, standby: true }, { track: "host-01/voice" }]);
  const compositor = await show.openPage("host-02", { delay_ms: 2000 });
  await waitForGains(compositor, ["silent", 0, "silent"]);
  await show.submitEdit(track, { type: "mute" });
  await show.showSource("host-02", null, [{ track }]);
  await waitForGains(compositor, [0, 0, "silent"]);
});

// CEF stops OBS's capture of a page some seconds after Chromium's audio service finds it inaudible.
test("a silent mix is a faint constant, which Chromium counts as audible", async (context) => {
  const show = await Show.start(context, { publishers: [] });
  await show.browser.startTracing(undefined, { categories: ["audio"] });
  const { page } = await show.openPage("host-02", { media: "audio" });
  await page.waitForFunction(() => window.probe.analyser?.context.currentTime > 2);
  const { traceEvents } = JSON.parse(await show.browser.stopTracing());
  const phases = traceEvents.filter(({ name }) => name === "Audible").map(({ ph }) => ph);
  assert.equal(phases.at(-1), "b", "the last audible span has begun and not ended");

  const levels = await page.evaluate(() => {
    const samples = new Float32Array(window.probe.analyser.fftSize);
    window.probe.analyser.getFloatTimeDomainData(samples);
    return [...new Set(samples)];
  });
  assert.equal(levels.length, 1);
  assert(20 * Math.log10(Math.abs(levels[0])) < -60, `sample=${levels[0]}`);
});
