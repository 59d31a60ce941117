import assert from "node:assert/strict";
import { test } from "node:test";

import { buildSeatSwap } from "../../console/seats.js";
import { launchBrowser } from "../support/browser.js";
import { Cluster } from "../support/cluster.js";
import { ConsolePage } from "./console-page.js";
import { startPublisher } from "./publisher.js";

const [MICROPHONE, VOICE] = ["host-00/mic", "host-01/voice"];

/** Lists the hosts that have `track` on their monitor bus. */
function listMonitorHosts({ subscriptions }, track) {
  const entries = subscriptions.filter((entry) => entry.track === track && entry.bus === "monitor");
  return entries.map(({ host }) => host);
}

test("one click talks to a host or a group, or starts a break, and no stored scene has a cue", async (context) => {
  const cluster = await Cluster.start({ hostCount: 4 });
  context.after(() => cluster.stop());
  const browser = await launchBrowser();
  context.after(() => browser.close());
  await cluster.submitChange([
    ...[MICROPHONE, VOICE].map((track) => ({
      op: "add_track",
      track,
      kind: "audio",
      bitrate_bps: 500_000,
    })),
    { op: "subscribe", host: "host-02", track: VOICE },
  ]);
  const tab = await ConsolePage.open(browser, cluster);
  const { page } = tab;
  const clickForListeners = async (name) =>
    listMonitorHosts(await tab.saveWithButton(name), MICROPHONE);
  await tab.openView("Talk");
  assert.equal(await page.getByLabel("Microphone").inputValue(), MICROPHONE);
  await page.getByText("The microphone is silent: its encoder has not started").waitFor();
  await startPublisher(cluster.hosts[0], "mic");

  assert.deepEqual(await clickForListeners("Talk to host-01"), ["host-01"]);
  await page.getByText("Talking to host-01.").waitFor();
  await page.getByLabel("host-02 in group").check();
  await page.getByLabel("host-03 in group").check();
  assert.deepEqual(await clickForListeners("Talk to group"), ["host-02", "host-03"]);
  assert.deepEqual(await clickForListeners("Talk to everyone"), ["host-01", "host-02", "host-03"]);

  await tab.openView("Show");
  await page.getByTitle("On air at host-00", { exact: true }).waitFor();
  await page.getByLabel("Scene name").fill("talk");
  const { scenes } = await tab.saveWithButton("Store current subscriptions and layouts");
  assert(!JSON.stringify(scenes).includes(MICROPHONE));

  await tab.openView("Talk");
  assert.deepEqual(await clickForListeners("Stop talking"), []);
  assert.equal((await tab.saveWithButton("Start break")).hosts_in_break.length, 4);
  await tab.openView("Show");
  await page.getByLabel("Alarms").getByText("Off air: all audio").waitFor();
  assert.equal(await page.locator(".tally.on-air").count(), 0);
  const breakBadge = page.locator("#summary").getByText("break", { exact: true });
  await breakBadge.waitFor();
  await tab.openView("Talk");
  assert.equal((await tab.saveWithButton("Return to air")).hosts_in_break, undefined);
  await page.getByText("No break").waitFor();
  await breakBadge.waitFor({ state: "detached" });
  assert.deepEqual(tab.errors, []);
});

test("a guest is on air in its seat after talkback or a break, and not during one", async (context) => {
  const cluster = await Cluster.start({ hostCount: 1 });
  context.after(() => cluster.stop());
  const getManifest = () => cluster.callSessionApi("manifest");
  const swapSeats = async () => cluster.submitChange(buildSeatSwap(await getManifest(), "g", "a"));
  /** Lists the subscriptions on the program bus whose tracks no break keeps off air. */
  async function listAiredVoices() {
    const { subscriptions, hosts_in_break: hostsInBreak = [] } = await getManifest();
    const aired = subscriptions.filter(
      ({ bus, track }) => !bus && !hostsInBreak.includes(track[0]),
    );
    return aired.map(({ host, track }) => `${track} at ${host}`).sort();
  }
  const [withHost, withGuest] = [
    ["a/voice at b", "b/voice at a"],
    ["b/voice at g", "g/voice at b"],
  ];
  await cluster.submitChange([
    ...["a", "b", "g"].flatMap((host) => [
      { op: "add_host", host },
      { op: "add_track", track: `${host}/voice`, kind: "audio", bitrate_bps: 64_000 },
    ]),
    { op: "subscribe", host: "a", track: "b/voice" },
    { op: "subscribe", host: "b", track: "a/voice" },
    ...["a", "b"].map((host) => ({ op: "subscribe", host, track: "g/voice", bus: "monitor" })),
  ]);
  await swapSeats();
  assert.deepEqual(await listAiredVoices(), withGuest);
  assert(!(await getManifest()).subscriptions.some(({ track }) => track === "a/voice"));

  await cluster.submitChange([{ op: "start_break" }]);
  await swapSeats();
  assert.deepEqual(await listAiredVoices(), []);
  await cluster.submitChange([{ op: "end_break" }]);
  assert.deepEqual(await listAiredVoices(), withHost);
  await swapSeats();
  assert.deepEqual(await listAiredVoices(), withGuest);
});
