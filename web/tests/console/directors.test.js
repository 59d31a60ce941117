// The console works in many tabs and outlives its director.
import assert from "node:assert/strict";
import { once } from "node:events";
import { readFile, writeFile } from "node:fs/promises";
import { connect, createServer } from "node:net";
import { after, before, test } from "node:test";

import { NodeProcess } from "../promises/node-process.js";
import { launchBrowser } from "../support/browser.js";
import { Cluster } from "../support/cluster.js";
import { ConsolePage } from "./console-page.js";

const VOICE = "host-00/voice";
let browser, cluster, tab, page, killedPid;

/** Forwards a new loopback port to `director`, as `ssh -L` does. */
async function openTunnel(director) {
  const sockets = [];
  const server = createServer((client) => {
    const upstream = connect(new URL(director.api_url).port, "127.0.0.1");
    client.pipe(upstream).pipe(client);
    sockets.push(...[client, upstream].map((socket) => socket.on("error", () => {})));
  });
  await once(server.listen(0, "127.0.0.1"), "listening");
  const closeTunnel = () => {
    server.close();
    for (const socket of sockets) socket.destroy();
  };
  return { origin: `http://127.0.0.1:${server.address().port}`, closeTunnel };
}

before(async () => {
  cluster = await Cluster.start({ hostCount: 1, directorCount: 3 });
  browser = await launchBrowser();
  tab = await ConsolePage.open(browser, cluster);
  ({ page } = tab);
  await cluster.submitChange([
    { op: "add_track", track: VOICE, kind: "audio", bitrate_bps: 128_000 },
  ]);
});

after(async () => {
  await browser?.close();
  await cluster?.stop();
  assert.deepEqual(tab.errors, []);
});

test("a source is muted from the tenth tab of one browser", async () => {
  const context = await browser.newContext();
  const pages = [];
  while (pages.length < 10) {
    pages.push(await context.newPage());
    await pages.at(-1).goto(tab.buildUrl("Show"));
    await pages
      .at(-1)
      .getByText(/hosts up$/)
      .waitFor();
  }
  await pages[9].getByRole("button", { name: `Mute ${VOICE}` }).click();
  for (const other of pages) await other.getByText("Muted").waitFor();
  await context.close();
});

test("a replica admits only the origins of its group, and none without a token", async () => {
  const [own, other] = cluster.directors.map((director) => director.api_url);
  const requestSessions = (origin, method) =>
    fetch(`${other}/v1/sessions`, {
      method,
      headers: { origin, "access-control-request-method": "GET" },
    });
  for (const [origin, expected] of [
    [own, own],
    [`${own}0`, null],
    ["null", null],
  ]) {
    const { headers } = await requestSessions(origin, "OPTIONS");
    assert.equal(headers.get("access-control-allow-origin"), expected);
    assert.equal(headers.get("access-control-allow-credentials"), null);
  }
  assert.equal((await requestSessions(own, "GET")).status, 401);
});

test("a page from a tunnel that the group does not name warns, and calls no other address", async () => {
  const { origin, closeTunnel } = await openTunnel(cluster.directors[0]);
  const tunneledTab = await ConsolePage.open(browser, cluster);
  const origins = new Set();
  tunneledTab.page.on("request", (request) => origins.add(new URL(request.url()).origin));
  await tunneledTab.openView("Show", { origin });
  closeTunnel();
  await tunneledTab.page.getByText("This page is out of date").waitFor();
  assert(await tunneledTab.page.getByText(/hosts up$/).isHidden());
  assert.deepEqual([...origins], [origin]);
  await tunneledTab.page.close();
});

test("a click reaches another replica, once, when the page's director hangs or dies", async () => {
  await tab.openView("Show");
  const { pid, api_url: firstUrl } = cluster.directors[0];
  process.kill(pid, "SIGSTOP");
  let secondUrl;
  try {
    const reply = page.waitForResponse((response) => response.request().method() === "POST");
    await tab.getButton(`Restore ${VOICE}`).click();
    secondUrl = new URL((await reply).url());
    await page.getByRole("button", { name: "Director changed" }).waitFor();
    await tab.getButton(`Mute ${VOICE}`).waitFor();
  } finally {
    process.kill(pid, "SIGCONT");
  }
  assert.notEqual(secondUrl.origin, firstUrl);
  await cluster.callSessionApi("manifest");

  const second = cluster.directors.find((director) => director.api_url === secondUrl.origin);
  killedPid = second.pid;
  process.kill(killedPid, "SIGKILL");
  await tab.getButton(`Mute ${VOICE}`).click();
  await tab.getButton(`Restore ${VOICE}`).waitFor();
  const { edits } = await cluster.callSessionApi("edits");
  assert.deepEqual(
    edits.map(({ operation }) => operation.type),
    ["mute", "clear", "mute"],
  );
});

test("a page moves between the tunnels that the group file names", async (context) => {
  const directors = cluster.directors.map((director) => new NodeProcess(director));
  const tunnels = await Promise.all(directors.slice(0, 2).map(openTunnel));
  context.after(async () => {
    for (const { closeTunnel } of tunnels) closeTunnel();
    for (const director of directors) await director.killChild();
  });
  const groupFile = directors[0].getOption("--group-file");
  const origins = JSON.stringify(tunnels.map(({ origin }) => origin));
  await writeFile(groupFile, `console_origins = ${origins}\n${await readFile(groupFile)}`);
  for (const director of directors) {
    if (director.pid !== killedPid) await director.stopProcess("SIGKILL");
    director.startProcess();
  }
  for (const director of directors) await director.waitUntilReady();
  await tab.openView("Show", { origin: tunnels[0].origin });
  tunnels[0].closeTunnel();
  await tab.getButton(`Director changed to ${new URL(tunnels[1].origin).host}`).click();
  await page.waitForURL(`${tunnels[1].origin}/#session=*`);
  await tab.getButton(`Restore ${VOICE}`).waitFor();
});
