// An action ends only what its user saw, and the urgent buttons stay in view.
import assert from "node:assert/strict";
import { after, afterEach, before, beforeEach, test } from "node:test";

import { launchBrowser } from "../support/browser.js";
import { Cluster } from "../support/cluster.js";
import { retryAssertion } from "../support/wait.js";
import { ConsolePage } from "./console-page.js";

const STORE = "Store current subscriptions and layouts";
let browser, cluster, tab, page, track;
let trackCount = 0;

const saveLayout = (slot) =>
  cluster.submitChange([
    { op: "set_layout", host: "host-00", layout: { slots: [{ name: "main", ...slot }] } },
  ]);
const submitEdit = (operation, offsetUs) =>
  cluster.callSessionApi("edits", { track, operation, offset_us: offsetUs });
const getManifest = () => cluster.callSessionApi("manifest");
const getSlots = async () => (await getManifest()).hosts[0].layout.slots;

async function listClearedIds() {
  const { edits } = await cluster.callSessionApi("edits");
  return edits.filter((edit) => edit.track === track).flatMap((it) => it.operation.edit_id ?? []);
}

async function addTrack(name) {
  await cluster.submitChange([
    { op: "add_track", track: name, kind: "video", bitrate_bps: 500_000 },
  ]);
  return name;
}

before(async () => {
  cluster = await Cluster.start({ hostCount: 3 });
  browser = await launchBrowser();
});

beforeEach(async () => {
  track = await addTrack(`host-01/camera-${trackCount++}`);
  await saveLayout({ source: track });
  tab = await ConsolePage.open(browser, cluster);
  ({ page } = tab);
});

afterEach(async () => {
  await page.unrouteAll({ behavior: "ignoreErrors" });
  await page.close();
  assert.deepEqual(tab.errors, []);
});

after(async () => {
  await browser?.close();
  await cluster?.stop();
});

test("Restore names another producer's blank, and ends nothing without consent", async () => {
  await tab.openView("Show");
  await tab.getButton(`Blank ${track}`).click();
  await page.getByText("Blanked").waitFor();
  const { id, author } = await submitEdit({ type: "blank" });
  await page.getByText(`2 × blank by ${author}`).waitFor();
  const question = await tab.collectQuestions(`Restore ${track}`);
  assert.match(question, new RegExp(`tab: blank ${id} by ${author}, on ${track}`));
  assert.deepEqual(await listClearedIds(), []);
});

test("one edit needs a question only if another token has submitted it", async () => {
  const response = await fetch(`${cluster.directors[0].api_url}/v1/tokens`, {
    method: "POST",
    headers: { authorization: `Bearer ${cluster.token}` },
    body: JSON.stringify({ name: "second", role: "crew", session: cluster.session }),
  });
  const { id, author } = await submitEdit({ type: "blank" });
  await tab.openView("Show", { token: (await response.json()).token });
  assert.match(await tab.collectQuestions(`Restore ${track}`), new RegExp(`by ${author}`));
  await tab.openView("Edits", { token: cluster.token });
  tab.questions = [];
  await tab.getButton(`Clear edit ${id}`).click();
  await page.getByText(`clear on ${track}`).waitFor();
  assert.deepEqual([tab.questions, await listClearedIds()], [[], [id]]);
});

test("Restore leaves a blank that another producer has scheduled", async () => {
  await tab.openView("Show");
  await tab.getButton(`Blank ${track}`).click();
  await tab.getButton(`Restore ${track}`).waitFor();
  const scheduled = await submitEdit({ type: "blank" }, 3_600_000_000);
  await page.route(/\/status\?/, async (route) => {
    const status = await (await route.fetch()).json();
    const timestampUs = scheduled.target_timestamp_us - 500_000;
    await route.fulfill({ json: { ...status, timestamp_us: timestampUs } });
  });
  await page.getByText(/blank by \S+ from \d/).waitFor();
  await page.waitForResponse(/\/status\?/);
  await page.waitForResponse(/\/status\?/);
  await tab.getButton(`Restore ${track}`).press("Enter");
  await page.getByText(`clear on ${track}`).waitFor();
  assert.deepEqual(await listClearedIds(), [scheduled.id - 1]);
  assert.deepEqual(tab.questions, []);
});

test("a blank with a distant clear can be ended now, and a mask is listed", async () => {
  const { id } = await submitEdit({ type: "blank" });
  await submitEdit({ type: "clear", edit_id: id }, 3_600_000_000);
  await submitEdit({ type: "mask", x: 0, y: 0, width: 0.5, height: 0.5 });
  await tab.openView("Show");
  await page.getByText(/, mask by /).waitFor();
  tab.acceptsQuestions = true;
  await tab.getButton(`Restore ${track}`).click();
  await tab.getButton(`Restore ${track}`).waitFor({ state: "detached" });
  assert.deepEqual(await listClearedIds(), [id, id]);
});

test("a take does not discard a layout that is saved at the same time", async () => {
  const scene = { hosts: { "host-00": {} } };
  await cluster.submitChange([{ op: "set_scene", name: "empty", scene }]);
  await tab.openView("Show");
  await tab.interceptChange(() => saveLayout({ source: track, label: "Aoi" }));
  assert.match(await tab.collectQuestions("Take empty"), /just saved a layout/);
  assert.equal((await getSlots())[0].label, "Aoi");
});

test("a take asks about a layout that was saved earlier, since its tab shows none", async () => {
  const scene = { hosts: { "host-00": {} } };
  await cluster.submitChange([{ op: "set_scene", name: "empty", scene }]);
  await tab.openView("Show");
  const { version } = await saveLayout({ source: track, label: "Aoi" });
  await page.getByText(`version ${version}`, { exact: true }).waitFor();
  // Exceeds the time within which any change counts as unseen.
  await page.waitForTimeout(700);
  assert.match(await tab.collectQuestions("Take empty"), /just saved a layout .* at host-00/);
  assert.equal((await getSlots())[0].label, "Aoi");
});

test("a request omits default values", async () => {
  await tab.openView("Layouts");
  await page.getByLabel("Label").fill("Aoi");
  const request = page.waitForRequest("**/changes");
  await tab.saveWithButton("Save layout");
  assert.doesNotMatch((await request).postData(), /null/);
});

test("Return to air asks about a break that starts at the same time", async () => {
  await tab.openView("Talk");
  await tab.saveWithButton("Start break");
  await tab.interceptChange(async () => {
    for (const op of ["end_break", "start_break"]) await cluster.submitChange([{ op }]);
  });
  assert.match(await tab.collectQuestions("Return to air"), /just started/);
  assert((await getManifest()).session_in_break);
  await cluster.submitChange([{ op: "end_break" }]);
});

test("talkback is shown and can be ended without a chosen microphone", async () => {
  const voice = "host-01/voice";
  await cluster.submitChange([
    { op: "add_track", track: voice, kind: "audio", bitrate_bps: 64_000 },
    { op: "subscribe", host: "host-00", track: voice, bus: "monitor" },
  ]);
  await tab.openView("Talk");
  await page.getByText(`Talking to host-00 with ${voice}.`).waitFor();
  const { subscriptions } = await tab.saveWithButton("Stop talking");
  assert(!subscriptions.some((entry) => entry.track === voice));
});

test("a new source does not take the label that is saved for the old one meanwhile", async () => {
  const otherTrack = await addTrack("host-02/camera");
  await tab.openView("Layouts");
  await tab.interceptChange(() => saveLayout({ source: track, label: "Aoi" }));
  assert.match(await tab.collectQuestions(otherTrack), /changed the source of "main"/);
  assert.equal((await getSlots())[0].source, track);
});

test("the slots that two producers add at once are both saved", async () => {
  const otherTab = await ConsolePage.open(browser, cluster);
  for (const each of [tab, otherTab]) await each.openView("Layouts");
  await tab.getButton("Add slot").click();
  await otherTab.getButton("Add slot").click();
  await otherTab.page.getByLabel("Label").fill("other");
  await tab.interceptChange(() => otherTab.saveWithButton("Save layout"));
  assert.equal(await tab.collectQuestions(track), "");
  await otherTab.page.close();
  await page.getByLabel("Label").fill("own");
  const { hosts } = await tab.saveWithButton("Save layout");
  assert.deepEqual(
    hosts[0].layout.slots
      .slice(1)
      .map(({ name, source, label }) => [name, source, label])
      .sort(),
    [
      ["slot-1", null, "other"],
      ["slot-2", track, "own"],
    ],
  );
});

test("a stored scene keeps each quality, and asks about an unsaved layout", async () => {
  await cluster.submitChange([{ op: "subscribe", host: "host-00", track, quality: "source" }]);
  await tab.openView("Layouts");
  await page.getByLabel("Label").fill("Aoi");
  await page.getByRole("link", { name: "Show", exact: true }).click();
  await page.getByLabel("Scene name").fill("stored");
  tab.acceptsQuestions = true;
  const { scenes } = await tab.saveWithButton(STORE);
  assert.match(tab.questions.join(), /lack your unsaved layout of host-00/);
  const { subscriptions } = scenes.stored.hosts["host-00"];
  assert.equal(subscriptions.find((entry) => entry.track === track).quality, "source");
});

test("a filter in hiragana finds a name in katakana", async () => {
  await cluster.submitChange([{ op: "add_host", host: "マリン" }]);
  await addTrack("マリン/camera");
  await tab.openView("Show");
  await page.getByLabel("Filter hosts").fill("まりん");
  await tab.getButton(`Blank ${track}`).waitFor({ state: "detached" });
  assert(await tab.getButton("Blank マリン/camera").isVisible());
});

test("neither many scenes nor a narrow screen hide the Blank buttons", async () => {
  await cluster.submitChange(
    Array.from({ length: 60 }, (_, index) => ({
      op: "set_scene",
      name: `scene-${index}`,
      scene: { hosts: {} },
    })),
  );
  await addTrack("host-00/camera");
  for (const viewport of [
    { width: 1366, height: 768 },
    { width: 390, height: 844 },
  ]) {
    await page.setViewportSize(viewport);
    await tab.openView("Show");
    const isOnTop = await tab.getButton("Blank host-00/camera").evaluate((button) => {
      const { x, y, width, height } = button.getBoundingClientRect();
      return button.ownerDocument.elementFromPoint(x + width / 2, y + height / 2) === button;
    });
    assert(isOnTop, `viewport=${JSON.stringify(viewport)}`);
  }
});

test("another release, an unconfirmed restore and withheld input have alarms", async () => {
  await page.route(/\/status\?/, async (route) => {
    const status = await (await route.fetch()).json();
    Object.assign(status.hosts[0], { state: "needs_upgrade", release: "0.2.2" });
    const encoders = [{ track, rendition: 0, state: "refused", reason: "late (confirm_input)" }];
    status.hosts[1].measurement = { ...status.hosts[1].measurement, encoders };
    await route.fulfill({ json: { ...status, restore_unconfirmed: true } });
  });
  await tab.openView("Show");
  await page.getByText(/Needs upgrade: the host runs 0\.2\.2, and the directors run \d/).waitFor();
  await page.getByText("confirm-restore").waitFor();
  tab.acceptsQuestions = true;
  await tab.saveWithButton(`Confirm ${track}`);
  const { changes } = await cluster.callSessionApi("history");
  assert.deepEqual(changes.at(-1).operations, [{ op: "confirm_input", track }]);
});

test("a failed recording has an alarm, and many alarms do not hide the edits", async () => {
  const recordings = Array.from({ length: 80 }, (_, index) => ({
    host: `host-${index}`,
    state: "failed",
    error: "the disk is full",
  }));
  await page.route("**/recordings", (route) => route.fulfill({ json: { recordings } }));
  await tab.openView("Show");
  await page.getByText("The recording has failed: the disk is full").first().waitFor();
  const { y } = await page.getByRole("heading", { name: "Edits" }).boundingBox();
  assert(y < page.viewportSize().height, `y=${y}`);
});

test("the last seconds of a blank are counted, and move no button", async () => {
  const { id } = await submitEdit({ type: "blank" });
  await tab.openView("Show");
  const row = page.locator(".row.video").filter({ hasText: track.split("/")[1] });
  const { height } = await row.boundingBox();
  const clear = await submitEdit({ type: "clear", edit_id: id }, 3_600_000_000);
  await page.route(/\/status\?/, async (route) => {
    const status = await (await route.fetch()).json();
    await route.fulfill({ json: { ...status, timestamp_us: clear.target_timestamp_us - 3e6 } });
  });
  await row.getByText("3 s left").waitFor();
  assert.equal((await row.boundingBox()).height, height);
});

test("a host that quits raises an alarm although no broadcast uses it", async () => {
  await tab.openView("Show");
  process.kill(cluster.getHost("host-02").pid, "SIGTERM");
  await retryAssertion(async () =>
    assert.match(await page.getByLabel("Alarms").innerText(), /host-02\s+The host has left/),
  );
});
