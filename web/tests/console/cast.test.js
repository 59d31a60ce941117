import assert from "node:assert/strict";
import { execFileSync } from "node:child_process";
import { test } from "node:test";

import { launchBrowser } from "../support/browser.js";
import { Cluster, TRACKMESH_BINARY } from "../support/cluster.js";
import { startProcess } from "../support/process.js";
import { waitUntil } from "../support/wait.js";
import { ConsolePage } from "./console-page.js";

const FESTIVAL_PATH = `${import.meta.dirname}/../../../examples/festival.toml`;
const GUEST = "まりん";

test("a guest is invited to the festival, and takes the presenter's seat in one change", async (context) => {
  const cluster = await Cluster.start({ hostCount: 1 });
  const browser = await launchBrowser();
  context.after(() => Promise.all([browser.close(), cluster.stop()]));
  const options = ["--director", cluster.directors[0].api_url, "--token", cluster.token];
  const runManifestCommand = (...args) =>
    execFileSync(TRACKMESH_BINARY, ["manifest", ...args, ...options], { encoding: "utf8" });
  runManifestCommand("apply", FESTIVAL_PATH);
  runManifestCommand("take", "match");
  assert(runManifestCommand("export").split("\n").length <= 120);
  const cue = { host: "host-00", track: "host-39/voice", bus: "monitor" };
  await cluster.submitChange([{ op: "subscribe", ...cue }]);

  const tab = await ConsolePage.open(browser, cluster);
  await tab.openView("Cast");
  await tab.page.getByLabel("Name").fill(` ${GUEST} `);
  const downloadEvent = tab.page.waitForEvent("download");
  const before = await tab.saveWithButton("Invite");
  const path = await (await downloadEvent).path();
  assert.equal(await tab.page.locator("a[download]").textContent(), `${GUEST}.trackmesh`);
  const guest = await startProcess(TRACKMESH_BINARY, [
    ...["host", "--invitation-file", path, "--key-file", `${path}.key`],
    ...["--api-listen", "127.0.0.1:0", "--api-token-file", `${path}.token`],
    ...["--listen", "127.0.0.1:0", "--uplink-limit", "25Mbps"],
  ]);
  context.after(() => guest.stop("SIGKILL"));
  await waitUntil("the guest has joined", () => guest.getLog().includes("joined the session"));
  assert.match(await tab.collectQuestions("Invite"), /disconnects まりん/);

  await tab.page.getByLabel("Put").selectOption(GUEST);
  await tab.page.getByLabel("In the seat of").selectOption("host-00");
  tab.acceptsQuestions = true;
  const after = await tab.saveWithButton("Swap seats");
  const describeShow = ({ hosts, subscriptions, scenes }, swapNames) => {
    const entries = [
      ...hosts.map(({ host, layout }) => [host, layout]),
      ...subscriptions.filter(({ bus }) => !bus),
      ...Object.entries(scenes).flatMap(([name, scene]) => {
        return Object.entries(scene.hosts).map((entry) => [name, entry]);
      }),
    ];
    return entries.map((entry) => swapNames(JSON.stringify(entry))).sort();
  };
  const swapNames = (text) =>
    text.replace(/host-00|まりん/g, (name) => (name === GUEST ? "host-00" : GUEST));
  assert.deepEqual(describeShow(after, String), describeShow(before, swapNames));
  assert.deepEqual(
    after.subscriptions.filter(({ bus }) => bus).map(({ host, track }) => [host, track]),
    ["host-00", GUEST].map((host) => [host, cue.track]),
  );
  assert.equal(after.current_scene, "match");
});
