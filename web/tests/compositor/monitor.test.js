import assert from "node:assert/strict";
import { test } from "node:test";

import { retryAssertion } from "../support/wait.js";
import { Show } from "./show.js";
import { waitForGains } from "./tone-levels.js";

test("the monitor mix applies edits and local gains, reports levels, and omits standby voices", async (context) => {
  const show = await Show.start(context, { publishers: ["host-00", "host-01"] });
  await show.showSource("host-02", null, [{ track: "host-00/voice" }, { track: "host-01/voice" }]);
  const compositor = await show.openPage("host-02", { media: "video" });
  await compositor.page.evaluate(async (token) => {
    const { MonitorMix } = await import("/compositor/audio/monitor-mix.js");
    const { watchHost } = await import("/compositor/host-connection.js");
    window.mix = new MonitorMix(token, (voices) => (window.voices = voices));
    await window.mix.start();
    const ignoreEvent = () => {};
    watchHost(token, {
      onMessage: (message) =>
        message.type === "composition" && window.mix.applyComposition(message),
      onEdits: ignoreEvent,
      onDisconnected: ignoreEvent,
      onError: ignoreEvent,
    });
  }, show.cluster.getHost("host-02").token);
  const waitForPeaks = (expected) =>
    retryAssertion(async () => {
      const voices = await compositor.page.evaluate(() => window.voices);
      const peaks = voices.map(({ track, peak }) => [track, Math.round(8 * peak)]);
      assert.deepEqual(Object.fromEntries(peaks), expected);
    });
  await waitForGains(compositor, [0, 0, "silent"]);

  await compositor.page.evaluate(() => window.mix.setGain("host-00/voice", 0.5));
  const mute = await show.submitEdit("host-01/voice", { type: "mute" });
  await waitForGains(compositor, [-6, "silent", "silent"]);
  await waitForPeaks({ "host-00/voice": 1, "host-01/voice": 0 });

  // A clock that loses time looks like an output that drops audio.
  await compositor.page.evaluate(() => {
    const getTime = performance.now.bind(performance);
    performance.now = () => 1.1 * getTime();
  });
  await compositor.page.waitForFunction(() => window.mix.context.baseLatency > 0.003);
  await waitForGains(compositor, [-6, "silent", "silent"]);

  await show.clearEdit(mute);
  await show.submitEdit("host-01/voice", { type: "gain", gain_db: 6 });
  await show.showSource("host-02", null, [{ track: "host-00/voice", standby: true }]);
  await waitForGains(compositor, ["silent", 6, "silent"]);
  await waitForPeaks({ "host-01/voice": 2 });
});
