// The console shows what is really delivered.
import assert from "node:assert/strict";
import { createSocket } from "node:dgram";
import { once } from "node:events";
import { after, before, test } from "node:test";

import { NodeProcess } from "../promises/node-process.js";
import { launchBrowser } from "../support/browser.js";
import { Cluster } from "../support/cluster.js";
import { retryAssertion } from "../support/wait.js";
import { ConsolePage } from "./console-page.js";
import { startPublisher } from "./publisher.js";

const CAMERA = "host-00/camera";
/** Differs from the hosts' first address, over which a link would bypass the proxy. */
const LISTEN_IP = "127.0.0.2";
let browser, cluster, hosts, tab, page;
let proxySockets = [];
/** The index of the host that loses every tenth datagram from each peer. */
let lossyIndex;

/** Restarts each host behind its own proxy socket, through which it sends and receives. */
async function insertProxy() {
  const ports = hosts.map((host) => Number(host.getOption("--listen").split(":")[1]));
  proxySockets = hosts.map(() => createSocket("udp4"));
  for (const [destination, host] of hosts.entries()) {
    const counts = hosts.map(() => 0);
    const socket = proxySockets[destination].on("message", (datagram, { port }) => {
      const source = ports.indexOf(port);
      if (source < 0 || (++counts[source] % 10 === 0 && destination === lossyIndex)) return;
      proxySockets[source].send(datagram, ports[destination], LISTEN_IP);
    });
    await once(socket.bind(0, "127.0.0.1"), "listening");
    await host.stopProcess("SIGKILL");
    host.setOption("--listen", `${LISTEN_IP}:${ports[destination]}`);
    host.setOption("--advertise", `127.0.0.1:${socket.address().port}`);
  }
  for (const host of hosts) host.startProcess();
  for (const host of hosts) await host.waitUntilReady();
}

async function waitForAlarm(pattern) {
  await page.getByLabel("Alarms").getByText(pattern).waitFor();
  assert.equal(await page.locator(".tally.on-air").count(), 0);
  assert(await page.getByText("1 source missing").isVisible());
}

async function waitUntilOnAir() {
  await page.getByTitle("On air at host-01").waitFor();
  await page.getByLabel("Alarms").getByText("Missing").waitFor({ state: "hidden" });
}

before(async () => {
  cluster = await Cluster.start({ hostCount: 4 });
  hosts = cluster.hosts.map((host) => new NodeProcess(host));
  await insertProxy();
  browser = await launchBrowser();
  tab = await ConsolePage.open(browser, cluster);
  ({ page } = tab);
  await cluster.submitChange([
    { op: "add_track", track: CAMERA, kind: "video", bitrate_bps: 500_000 },
    { op: "subscribe", host: "host-01", track: CAMERA },
    { op: "set_layout", host: "host-01", layout: { slots: [{ name: "main", source: CAMERA }] } },
  ]);
});

after(async () => {
  await browser?.close();
  for (const host of hosts ?? []) await host.killChild();
  for (const socket of proxySockets) socket.close();
  await cluster?.stop();
  assert.deepEqual(tab.errors, []);
});

test("the host whose downlink loses packets is named, and no other", async () => {
  lossyIndex = 1;
  await tab.openView("Hosts");
  await retryAssertion(async () => {
    const problems = await page.locator(".problem").allTextContents();
    assert.deepEqual(
      problems.map((text) => text.replace(/^(?:[2-9]|1\d)%/, "N%")),
      ["", "N% of the packets to host-01 are lost", "", ""],
    );
  });
  assert(await page.getByText("packet loss", { exact: true }).isVisible());
  lossyIndex = undefined;
});

test("an encoder that is absent, refused or dead has an alarm and no tally", async () => {
  await tab.openView("Show");
  await waitForAlarm("its encoder has not started");
  await fetch(`${hosts[0].api_url}/v1/ingest?token=${hosts[0].token}`, {
    method: "POST",
    body: "text".repeat(1000),
  });
  await waitForAlarm(/refused input: the input is not MPEG-TS/);
  const publisher = await startPublisher(hosts[0], "camera");
  await waitUntilOnAir();
  publisher.metadata.timestamp_us = 1;
  await waitForAlarm(/its encoder is refused: timestamp_us=1/);
  publisher.stop();
  await waitForAlarm(/its encoder has stopped$/);
  await tab.openView("Subscriptions");
  await page.getByTitle(`${CAMERA} to host-01: no frames`).waitFor();
  await tab.openView("Show");
});

test("without a current report the tally is an amber question mark", async () => {
  const publisher = await startPublisher(hosts[0], "camera");
  await waitUntilOnAir();
  for (const host of hosts) host.sendSignal("SIGSTOP");
  try {
    const tally = page.getByTitle("Possibly on air at host-01");
    const colors = await tally.evaluate((element) => {
      const reference = document.body.appendChild(document.createElement("span"));
      reference.style.background = "var(--warning)";
      return [element, reference].map((other) => getComputedStyle(other).backgroundColor);
    });
    assert.equal(colors[0], colors[1]);
    assert.equal((await cluster.callSessionApi("status")).hosts[0].measurement, null);
  } finally {
    for (const host of hosts) host.sendSignal("SIGCONT");
    publisher.stop();
  }
});

test("a source that is unsubscribed, shed or down has an alarm and no tally", async () => {
  await startPublisher(hosts[0], "camera");
  await waitUntilOnAir();
  await cluster.submitChange([{ op: "unsubscribe", host: "host-01", track: CAMERA }]);
  await waitForAlarm("Missing at host-01: it is not subscribed");
  await cluster.submitChange([
    { op: "update_track", track: CAMERA, bitrate_bps: 40_000_000 },
    { op: "subscribe", host: "host-01", track: CAMERA },
  ]);
  await waitForAlarm(/it is shed/);
  await cluster.submitChange([{ op: "update_track", track: CAMERA, bitrate_bps: 500_000 }]);
  await waitUntilOnAir();
  await hosts[0].killChild();
  await waitForAlarm("its host is down");
});
