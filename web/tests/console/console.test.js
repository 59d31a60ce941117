import assert from "node:assert/strict";
import { after, before, test } from "node:test";

import { createPage, launchBrowser } from "../support/browser.js";
import { Cluster } from "../support/cluster.js";
import { retryAssertion } from "../support/wait.js";

const CAMERA = "host-00/カメラ";
let browser, cluster, page, errors;

before(async () => {
  cluster = await Cluster.start({ hostCount: 3 });
  browser = await launchBrowser();
  ({ page, errors } = await createPage(browser));
  await cluster.submitChange([
    { op: "add_track", track: CAMERA, kind: "video", bitrate_bps: 1_500_000 },
    { op: "add_track", track: "host-01/oversized", kind: "video", bitrate_bps: 40_000_000 },
    { op: "subscribe", host: "host-02", track: CAMERA },
  ]);
});

after(async () => {
  await browser?.close();
  await cluster?.stop();
  assert.deepEqual(errors, []);
});

function openView(view) {
  const fragment = new URLSearchParams({ token: cluster.token, session: cluster.session, view });
  return page.goto(`${cluster.directors[0].api_url}/#${fragment}`);
}

function getButton(name, options) {
  return page.getByRole("button", { name, exact: true, ...options });
}

/** Clicks a button that saves one change, and returns the resulting manifest. */
async function saveWithButton(name) {
  const { version } = await cluster.callSessionApi("manifest");
  await getButton(name).click();
  await page.getByText(`Saved as version ${version + 1}`).waitFor();
  return cluster.callSessionApi("manifest");
}

test("a wrong token is refused, and the right one lists the sessions", async () => {
  await page.goto(cluster.directors[0].api_url);
  await page.getByLabel("Token").fill("wrong");
  await getButton("Sign in").click();
  await page.getByRole("alert").waitFor();
  await page.getByLabel("Token").fill(cluster.token);
  await getButton("Sign in").click();
  await page.getByRole("link", { name: cluster.session }).click();
  await page.getByText("3/3 hosts up").waitFor();
});

test("a matrix click whose reply is lost is saved once, and appears in the tree and history", async () => {
  await openView("Subscriptions");
  const dropReply = async (route) => {
    await route.fetch();
    await route.abort();
  };
  await page.route("**/changes", dropReply, { times: 1 });
  const cell = `${CAMERA} to host-01`;
  const manifest = await saveWithButton(cell);
  assert.deepEqual(
    manifest.subscriptions.map(({ host }) => host),
    ["host-01", "host-02"],
  );
  assert(!page.url().includes(cluster.token));

  await openView("Trees");
  await retryAssertion(async () => assert.equal(await page.locator("svg .node").count(), 3));
  await openView("History");
  await page.getByRole("row", { name: `administrator subscribe ${CAMERA} → host-01` }).waitFor();
  await openView("Subscriptions");
  await getButton(cell, { pressed: true }).waitFor();
  assert.equal((await saveWithButton(cell)).subscriptions.length, 1);
});

test("a dragged slot is saved with its source, and lights the tally", async () => {
  await openView("Layouts");
  await page.getByLabel("Host").selectOption("host-01");
  await getButton("Add slot").click();
  const canvas = await page.locator(".canvas").boundingBox();
  await page.mouse.move(canvas.x + 100, canvas.y + 100);
  await page.mouse.down();
  await page.mouse.move(canvas.x + 100 + canvas.width / 4, canvas.y + 100);
  await page.mouse.up();
  await page.getByLabel("Label").fill("<b>Guest</b>");
  const manifest = await saveWithButton(CAMERA);
  const [{ source, region, label }] = manifest.hosts[1].layout.slots;
  assert.deepEqual(
    { source, region, label },
    { source: CAMERA, region: { x: 0.3, y: 0.05, width: 0.4, height: 0.4 }, label: "<b>Guest</b>" },
  );
  assert(manifest.subscriptions.some(({ host }) => host === "host-01"));
  await page.locator(".slot").getByText("<b>Guest</b>").waitFor();
  await openView("Show");
  await page.getByTitle("On air at host-01").waitFor();
});

test("a layout is saved despite a concurrent change, which it replaces only if confirmed", async () => {
  const getLayout = async () => (await cluster.callSessionApi("manifest")).hosts[0].layout;
  const saveAfterChange = async (operation) => {
    const submitFirst = (route) => cluster.submitChange([operation]).then(() => route.continue());
    await page.route("**/changes", submitFirst, { times: 1 });
    await getButton("Add slot").click();
    await getButton("Save layout").click();
  };
  await openView("Layouts");
  await saveAfterChange({ op: "subscribe", host: "host-02", track: CAMERA, priority: 1 });
  await page.getByText("not saved").waitFor({ state: "hidden" });
  assert.equal((await getLayout()).slots.length, 1);

  const layout = { slots: [], background: "#102030" };
  const dismissal = page.waitForEvent("dialog").then((dialog) => dialog.dismiss());
  await saveAfterChange({ op: "set_layout", host: "host-00", layout });
  await dismissal;
  await getButton("Save layout", { disabled: false }).waitFor();
  assert.deepEqual(await getLayout(), layout);
});

test("a source is cut and restored, and a timed edit shows its verdict", async () => {
  await openView("Show");
  await getButton(`Cut ${CAMERA}`).click();
  await getButton(`Restore ${CAMERA}`).click();
  await getButton(`Cut ${CAMERA}`).waitFor();
  await openView("Edits");
  await page.getByLabel("Seconds from now").fill("30");
  await getButton("Submit edit").click();
  await page.getByRole("row", { name: /mask 50×50%.*accepted/ }).waitFor();
  const { edits } = await cluster.callSessionApi("edits");
  assert.deepEqual(
    edits.map(({ operation, verdict }) => `${operation.type} ${verdict}`),
    ["blank accepted", "clear accepted", "mask accepted"],
  );
});

test("the tally follows a scheduled cut or clear only from its target", async () => {
  const submitEdit = (track, operation, offsetUs) =>
    cluster.callSessionApi("edits", { track, operation, offset_us: offsetUs });
  await submitEdit(CAMERA, { type: "blank" }, 3_600_000_000);
  await openView("Show");
  await page.getByTitle("On air at host-01").waitFor();
  await getButton(`Cut ${CAMERA}`).waitFor();

  const track = "host-01/oversized";
  const { id } = await submitEdit(track, { type: "blank" });
  await submitEdit(track, { type: "clear", edit_id: id }, 3_600_000_000);
  await page.reload();
  await page.getByText(/^Cut until \d/).waitFor();
  assert.equal(await getButton(`Restore ${track}`).count(), 0);
});

test("a proxy's error is not shown as a saved change, and a form waits for its request", async () => {
  await openView("Show");
  let release;
  const released = new Promise((resolve) => (release = resolve));
  const replyAsProxy = (route) => released.then(() => route.fulfill({ status: 502, json: {} }));
  await page.route("**/changes", replyAsProxy);
  await page.getByLabel("Scene name").fill("unconfirmed");
  const button = getButton("Store current subscriptions and layouts");
  await button.click();
  assert(await button.isDisabled());
  release();
  await page.getByText(/may have taken effect.*502/).waitFor();
  await page.unroute("**/changes", replyAsProxy);
});

test("a scene that does not fit needs a second click, and the shedding is explained", async () => {
  const scene = { hosts: { "host-02": { subscriptions: [{ track: "host-01/oversized" }] } } };
  await cluster.submitChange([{ op: "set_scene", name: "finale", scene }]);
  await openView("Show");
  await page.getByLabel("Scene name").fill("opening");
  const opening = await saveWithButton("Store current subscriptions and layouts");
  await getButton("Take finale").click();
  await page.getByText("does not fit").waitFor();
  assert.equal((await cluster.callSessionApi("manifest")).version, opening.version);
  assert.equal((await saveWithButton("Take anyway")).current_scene, "finale");
  await openView("Hosts");
  await page.getByRole("row", { name: /shed.*host-01\/oversized → host-02/ }).waitFor();
  await openView("Show");
  assert.deepEqual((await saveWithButton("Take opening")).subscriptions, opening.subscriptions);
});

test("a failed host and a failed director are shown", async () => {
  await openView("Hosts");
  process.kill(cluster.hosts[0].pid, "SIGKILL");
  await page.getByRole("row", { name: "host-00 down" }).waitFor();
  await openView("Show");
  await getButton(`Cut ${CAMERA}`).click();
  await page.getByText("refused, publisher unavailable").waitFor();
  process.kill(cluster.directors[0].pid, "SIGKILL");
  await page.getByText("This page is out of date").waitFor();
});
