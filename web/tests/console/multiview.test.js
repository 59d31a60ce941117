import assert from "node:assert/strict";
import { execFileSync } from "node:child_process";
import { test } from "node:test";

import { CompositorPage } from "../compositor/compositor-page.js";
import { Show } from "../compositor/show.js";
import { waitForGains } from "../compositor/tone-levels.js";
import { TRACKMESH_BINARY } from "../support/cluster.js";
import { listCrewOptions } from "../support/monitor.js";
import { waitUntil } from "../support/wait.js";
import { openMultiview, waitForColors } from "./multiview-page.js";

test("the multiview follows the sources, plays one, obeys edits and is not on air", async (context) => {
  const show = await Show.start(context, { publishers: ["host-00"] });
  const { cluster } = show;
  const runCommand = (...args) =>
    execFileSync(TRACKMESH_BINARY, [...args, ...listCrewOptions(cluster)], { encoding: "utf8" });
  await cluster.submitChange(
    ["camera", "voice"].map((name) => ({ op: "remove_track", track: `host-01/${name}` })),
  );
  const { monitor, tab } = await openMultiview(show, { width: 1366, height: 768 });
  const camera = tab.getButton("Open host-00/camera");
  await waitForColors(camera, ["red"]);
  await tab.getButton("Open host-02/camera").getByText("encoder has not started").waitFor();
  const host = cluster.getHost("host-00");
  const manifest = await fetch(`${host.api_url}/v1/manifest?token=${host.token}`);
  assert.deepEqual((await manifest.json()).subscriptions, []);
  assert.equal(await tab.page.locator(".tile.live").count(), 0);
  assert.doesNotMatch(runCommand("manifest", "export"), /monitor/);

  runCommand("manifest", "apply", `${import.meta.dirname}/../../../examples/show.toml`, "--prune");
  runCommand("manifest", "take", "finale");
  await show.startEncoder("host-01");
  await waitForColors(tab.getButton("Open host-01/camera"), ["blue"]);

  const waitForLevel = (track, predicate) =>
    waitUntil(`the level of ${track} satisfies ${predicate}`, async () =>
      predicate(
        Number(await tab.page.getByLabel(`Level of ${track}`).getAttribute("aria-valuenow")),
      ),
    );
  const audio = Object.assign(new CompositorPage(), { page: tab.page });
  // A sine of amplitude 1/8 peaks at -18 dB, on a scale from -60 dB.
  await waitForLevel("host-00/voice", (level) => level > 60 && level < 75);
  assert.equal(await tab.page.evaluate(() => window.probe.analyser), null, "nothing is audible");
  await tab.getButton("Listen to host-01/voice").click();
  await waitForGains(audio, ["silent", 0, "silent"]);
  await tab.getButton("Listen to host-00/voice").click();
  await waitForGains(audio, [0, "silent", "silent"]);
  await tab.getButton("Mute host-00/voice").click();
  await waitForGains(audio, ["silent", "silent", "silent"]);
  await waitForLevel("host-00/voice", (level) => level === 0);

  await tab.getButton("Blank host-00/camera").click();
  await waitForColors(camera, []);
  await camera.getByText("Blanked").waitFor();
  await tab.getButton("Restore host-00/camera").click();
  await waitForColors(camera, ["red"]);

  await monitor.stop();
  await waitForColors(camera, []);
  const { hosts } = await cluster.callSessionApi("manifest");
  assert(hosts.every(({ role }) => role === "performer"));
});
