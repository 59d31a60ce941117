import assert from "node:assert/strict";
import { after, before, test } from "node:test";

import { launchBrowser } from "../support/browser.js";
import { Cluster } from "../support/cluster.js";
import { retryAssertion } from "../support/wait.js";
import { ConsolePage } from "./console-page.js";
import { startPublisher } from "./publisher.js";

const CAMERA = "host-00/カメラ";
let browser, cluster, tab, page;

before(async () => {
  cluster = await Cluster.start({ hostCount: 3 });
  browser = await launchBrowser();
  tab = await ConsolePage.open(browser, cluster);
  ({ page } = tab);
  await cluster.submitChange([
    { op: "add_track", track: CAMERA, kind: "video", bitrate_bps: 1_500_000 },
    { op: "add_track", track: "host-01/oversized", kind: "video", bitrate_bps: 40_000_000 },
    { op: "subscribe", host: "host-02", track: CAMERA },
  ]);
  await startPublisher(cluster.hosts[0], "カメラ");
});

after(async () => {
  await browser?.close();
  await cluster?.stop();
  assert.deepEqual(tab.errors, []);
});

test("a wrong token is refused, and the right one lists the sessions", async () => {
  await page.goto(cluster.directors[0].api_url);
  await page.getByLabel("Token").fill("wrong");
  await tab.getButton("Sign in").click();
  await page.getByRole("alert").waitFor();
  await page.getByLabel("Token").fill("トークン");
  await tab.getButton("Sign in").click();
  await page.getByRole("alert").getByText("not ASCII").waitFor();
  await page.getByLabel("Token").fill(cluster.token);
  await tab.getButton("Sign in").click();
  await page.getByRole("link", { name: cluster.session }).click();
  await page.getByText("3/3 hosts up").waitFor();
});

test("a matrix click whose reply is lost is saved once, and appears in the tree and history", async () => {
  await tab.openView("Subscriptions");
  const dropReply = async (route) => {
    await route.fetch();
    await route.abort();
  };
  await page.route("**/changes", dropReply, { times: 1 });
  const cell = `${CAMERA} to host-01`;
  const manifest = await tab.saveWithButton(cell);
  assert.deepEqual(
    manifest.subscriptions.map(({ host }) => host),
    ["host-01", "host-02"],
  );
  assert(!page.url().includes(cluster.token));

  await tab.openView("Trees");
  await retryAssertion(async () => assert.equal(await page.locator("svg .node").count(), 3));
  await tab.openView("History");
  await page
    .getByRole("row", { name: "administrator" })
    .getByText(`subscribe ${CAMERA} → host-01`)
    .waitFor();
  await tab.openView("Subscriptions");
  await tab.getButton(cell, { pressed: true }).waitFor();
  assert.equal((await tab.saveWithButton(cell)).subscriptions.length, 1);
});

test("a dragged slot is saved with its source, and lights the tally", async () => {
  await tab.openView("Layouts");
  await page.getByLabel("Host").selectOption("host-01");
  await tab.getButton("Add slot").click();
  const canvas = await page.locator(".canvas").boundingBox();
  await page.mouse.move(canvas.x + 100, canvas.y + 100);
  await page.mouse.down();
  await page.mouse.move(canvas.x + 100 + canvas.width / 4, canvas.y + 100);
  await page.mouse.up();
  await page.getByLabel("Label").fill("<b>Guest</b>");
  const manifest = await tab.saveWithButton(CAMERA);
  const [{ source, region, label }] = manifest.hosts[1].layout.slots;
  assert.deepEqual(
    { source, region, label },
    { source: CAMERA, region: { x: 0.3, y: 0.05, width: 0.4, height: 0.4 }, label: "<b>Guest</b>" },
  );
  assert(manifest.subscriptions.some(({ host }) => host === "host-01"));
  await page.locator(".slot").getByText("<b>Guest</b>").waitFor();
  await tab.openView("Show");
  await page.getByTitle("On air at host-01").waitFor();
});

test("a source is blanked and restored, and a timed edit shows its verdict", async () => {
  await tab.openView("Show");
  await tab.getButton(`Blank ${CAMERA}`).click();
  await tab.getButton(`Restore ${CAMERA}`).click();
  await tab.getButton(`Blank ${CAMERA}`).waitFor();
  await tab.openView("Edits");
  await page.getByLabel("Seconds from now").fill("30");
  await tab.getButton("Submit edit").click();
  await page.getByRole("row", { name: /mask 50×50%.*accepted/ }).waitFor();
  const { edits } = await cluster.callSessionApi("edits");
  assert.deepEqual(
    edits.map(({ operation, verdict }) => `${operation.type} ${verdict}`),
    ["blank accepted", "clear accepted", "mask accepted"],
  );
});

test("the tally follows a scheduled blank or clear only from its target", async () => {
  const submitEdit = (track, operation, offsetUs) =>
    cluster.callSessionApi("edits", { track, operation, offset_us: offsetUs });
  await submitEdit(CAMERA, { type: "blank" }, 3_600_000_000);
  await tab.openView("Show");
  await page.getByTitle("On air at host-01").waitFor();
  await tab.getButton(`Blank ${CAMERA}`).waitFor();

  const track = "host-01/oversized";
  const { id } = await submitEdit(track, { type: "blank" });
  await submitEdit(track, { type: "clear", edit_id: id }, 3_600_000_000);
  await page.reload();
  await page.getByText(/^Blanked until \d/).waitFor();
  assert(await tab.getButton(`Blank ${track}`).isVisible());
});

test("a proxy's error is not shown as a saved change, and a form waits for its request", async () => {
  await tab.openView("Show");
  let release;
  const released = new Promise((resolve) => (release = resolve));
  const replyAsProxy = (route) => released.then(() => route.fulfill({ status: 502, json: {} }));
  await page.route("**/changes", replyAsProxy);
  await page.getByLabel("Scene name").fill("unconfirmed");
  const button = tab.getButton("Store current subscriptions and layouts");
  await button.click();
  assert(await button.isDisabled());
  release();
  await page.getByText(/may have taken effect.*502/).waitFor();
  await page.unroute("**/changes", replyAsProxy);
});

test("a scene that does not fit needs a second click, and the shedding is explained", async () => {
  const scene = { hosts: { "host-02": { subscriptions: [{ track: "host-01/oversized" }] } } };
  await cluster.submitChange([
    { op: "set_scene", name: "finale", scene },
    { op: "add_host", host: "late" },
  ]);
  // Otherwise the tab can show that change just before the click, and then asks about it.
  await page.reload();
  await tab.openView("Show");
  await page.getByLabel("Scene name").fill("opening");
  const opening = await tab.saveWithButton("Store current subscriptions and layouts");
  await tab.getButton("Take finale").click();
  await page.getByText("does not fit").waitFor();
  assert(await page.getByText(/^Assumed uplinks.*: late .* \(default\)$/).isVisible());
  assert.equal((await cluster.callSessionApi("manifest")).version, opening.version);
  assert.equal((await tab.saveWithButton("Take anyway")).current_scene, "finale");
  await tab.openView("Hosts");
  await page.getByRole("row", { name: /shed.*host-01\/oversized → host-02/ }).waitFor();
  await tab.openView("Show");
  assert.deepEqual((await tab.saveWithButton("Take opening")).subscriptions, opening.subscriptions);
});

test("a viewer has no enabled control that writes", async () => {
  const response = await fetch(`${cluster.directors[0].api_url}/v1/tokens`, {
    method: "POST",
    headers: { authorization: `Bearer ${cluster.token}` },
    body: JSON.stringify({ name: "guest", role: "viewer", session: cluster.session }),
  });
  const { token } = await response.json();
  for (const view of ["Show", "Subscriptions", "Layouts", "Edits"]) {
    await tab.openView(view, { token });
    await page.getByText("read-only").waitFor();
    assert((await page.locator("main button").count()) > 0, `view=${view}`);
    const enabled = page.locator("main :is(button, input:not([type=search])):enabled");
    assert.equal(await enabled.count(), 0, `view=${view}`);
  }
});

test("history has dates, and an entry stays expanded when another arrives", async () => {
  await tab.openView("History");
  const row = page.getByRole("row").filter({ hasText: "set scene finale" });
  assert.match(await row.textContent(), new RegExp(String(new Date().getFullYear())));
  await row.locator("summary").click();
  await cluster.submitChange([{ op: "remove_scene", name: "finale" }]);
  await page.getByText("remove scene finale").waitFor();
  assert(await row.getByText('"track":"host-01/oversized"').isVisible());
});

test("hosts can be filtered, and no name is truncated", async () => {
  const names = ["A", "B"].map((suffix) => `${"長い名前".repeat(4)}-${suffix}`);
  await cluster.submitChange(
    names.flatMap((name) => [
      { op: "add_host", host: name },
      { op: "add_track", track: `${name}/${name}`, kind: "audio", bitrate_bps: 128_000 },
      { op: "set_scene", name, scene: { hosts: {} } },
    ]),
  );
  await tab.openView("Show");
  await tab.getButton(`Mute ${names[1]}/${names[1]}`).waitFor();
  const truncatedNames = await page
    .locator(".row :is(strong, .name)")
    .evaluateAll((labels) =>
      labels
        .filter((label) => label.scrollWidth > label.clientWidth)
        .map((label) => label.textContent),
    );
  assert.deepEqual(truncatedNames, []);
  for (const view of ["Show", "Subscriptions", "Hosts"]) {
    await tab.openView(view);
    await page.getByLabel("Filter hosts").fill("ＨＯＳＴ-00");
    const entries = { Show: ".row .privacy", Subscriptions: "[scope=col]", Hosts: ".load-bar" };
    assert.equal(await page.locator(entries[view]).count(), 1, `view=${view}`);
    await page.getByLabel("Filter hosts").clear();
  }
});

test("a failed host and a failed director are shown", async () => {
  await tab.openView("Hosts");
  process.kill(cluster.hosts[0].pid, "SIGKILL");
  await page.getByRole("row", { name: "host-00 down" }).waitFor();
  await tab.openView("Show");
  await tab.getButton(`Blank ${CAMERA}`).click();
  await page.getByText(`blank on ${CAMERA}: indeterminate`).waitFor();
  await page
    .getByRole("button", { name: /^Mute 長い/ })
    .first()
    .click();
  await page.getByText("refused, publisher unavailable").waitFor();
  process.kill(cluster.directors[0].pid, "SIGKILL");
  await page.getByText("This page is out of date").waitFor();
});
