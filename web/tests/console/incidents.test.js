// The list of sessions and the incident log, with real failures.

import assert from "node:assert/strict";
import { execFileSync } from "node:child_process";
import { after, before, test } from "node:test";

import { createPage, launchBrowser } from "../support/browser.js";
import { Cluster, TRACKMESH_BINARY } from "../support/cluster.js";
import { retryAssertion, waitUntil } from "../support/wait.js";
import { startPublisher } from "./publisher.js";

let browser, cluster, publisher, source, viewer, track;

function runCommand(...words) {
  const url = cluster.directors[0].api_url;
  const env = { ...process.env, TRACKMESH_DIRECTOR: url, TRACKMESH_TOKEN: cluster.token };
  return execFileSync(TRACKMESH_BINARY, words, { env, encoding: "utf8" });
}

async function getDeliveredCount(host) {
  const headers = { authorization: `Bearer ${host.token}` };
  const status = await (await fetch(`${host.api_url}/v1/status`, { headers })).json();
  return status.counters.delivered_frames;
}

async function waitForFrames(host) {
  const count = await getDeliveredCount(host);
  await waitUntil("frames arrive", async () => (await getDeliveredCount(host)) > count + 10);
}

function waitForIncident(predicate) {
  return retryAssertion(async () => {
    const { incidents } = await cluster.callSessionApi("incidents");
    assert(incidents.some(predicate), JSON.stringify(incidents));
    return incidents.find(predicate);
  });
}

before(async () => {
  [browser, cluster] = await Promise.all([launchBrowser(), Cluster.start({ hostCount: 3 })]);
  [source, viewer] = cluster.hosts;
  track = `${source.name}/カメラ`;
  await cluster.submitChange([
    { op: "add_track", track, kind: "video", bitrate_bps: 500_000 },
    { op: "subscribe", host: viewer.name, track },
  ]);
  publisher = await retryAssertion(() => startPublisher(source, "カメラ"));
  await waitForFrames(viewer);
});

after(async () => {
  publisher?.stop();
  await Promise.all([browser?.close(), cluster?.stop()]);
});

test("a freeze while the director is stopped is listed afterwards, with its cause", async () => {
  const { pid } = cluster.directors[0];
  process.kill(pid, "SIGSTOP");
  try {
    publisher.stop();
    // Exceeds the 2 s after which a track without frames is frozen.
    await new Promise((resolve) => setTimeout(resolve, 5000));
    publisher = await startPublisher(source, "カメラ");
    await waitForFrames(viewer);
  } finally {
    process.kill(pid, "SIGCONT");
  }
  const freeze = await waitForIncident(
    (it) => it.kind === "freeze" && it.cause_host && it.hosts[0].longest_us > 2e6,
  );
  assert.deepEqual([freeze.hosts[0].host, freeze.hosts[0].tracks], [viewer.name, [track]]);
  const stop = await waitForIncident((it) => it.kind === "encoder_stopped" && it.ended_at_us);
  assert.deepEqual([stop.hosts[0].host, stop.hosts[0].tracks], [source.name, [track]]);
  await retryAssertion(async () => {
    const { incidents } = await cluster.callSessionApi("incidents");
    // A stall of the machine takes precedence as the cause.
    const isExplained = (it) => it.cause === "encoder_stopped" || it.kind.startsWith("host_");
    assert(incidents.some(isExplained), JSON.stringify(incidents));
  });
});

test("the console and the CLI list the failed session first, and who froze", async () => {
  for (const name of ["a-show", "あさの配信"]) runCommand("session", "create", name);
  process.kill(source.pid, "SIGKILL");
  const { page, errors } = await createPage(browser, { width: 1366, height: 768 });
  await page.goto(`${cluster.directors[0].api_url}/#token=${cluster.token}`);
  const firstRow = page.locator("tbody tr").first();
  await firstRow.getByText(`Frozen: ${viewer.name}`).waitFor({ timeout: 60_000 });
  assert.match(await firstRow.innerText(), new RegExp(`critical[^]*Down: .*${source.name}`));
  assert.match(runCommand("session", "list").split("\n")[1], /critical .*Down: /);
  await page.getByLabel("Session or host with a problem").fill("アサ");
  assert.match(await firstRow.innerText(), /^あさの配信\s+idle/);
  await page.getByLabel("Session or host with a problem").fill("");

  await firstRow.getByRole("link").last().click();
  const freeze = await waitForIncident((it) => it.kind === "freeze" && !it.ended_at_us);
  const row = page.getByRole("row", { name: "ongoing Frozen:" });
  await row.getByText(`${viewer.name}: ${track}`).waitFor();
  const formatMinute = (timeUs) => new Date(timeUs / 1000).toTimeString().slice(0, 5);
  const [time, earlierTime] = [0, 3600e6].map((us) => formatMinute(freeze.started_at_us - us));
  await page.getByLabel("Around").fill(earlierTime);
  await page.getByText("No incident.").waitFor();
  await page.getByLabel("Around").fill(time);
  await row.waitFor();
  const listIncidents = (at) =>
    runCommand("session", "incidents", "--session", cluster.session, "--at", at);
  assert.match(listIncidents(time), new RegExp(`ongoing +${viewer.name} +Frozen: .* ${track}`));
  assert.equal(listIncidents(earlierTime), "No incident.\n");
  assert.deepEqual(errors, []);
});
