// The console writes what the user changed, once, and keeps the input that it has not saved.
import assert from "node:assert/strict";
import { after, afterEach, before, beforeEach, test } from "node:test";

import { launchBrowser } from "../support/browser.js";
import { Cluster } from "../support/cluster.js";
import { retryAssertion } from "../support/wait.js";
import { ConsolePage } from "./console-page.js";

const [CAMERA, GAME] = ["host-01/camera", "host-01/game"];
const REGION = { x: 0, y: 0, width: 0.5, height: 0.5 };
const SLOT = {
  name: "main",
  source: CAMERA,
  region: REGION,
  crop: null,
  chroma_key: null,
  label: null,
};
let browser, cluster, tab, page;

const buildLayoutOperation = (slotChange, host = "host-00") => ({
  op: "set_layout",
  host,
  layout: { slots: [{ ...SLOT, ...slotChange }] },
});
const getManifest = () => cluster.callSessionApi("manifest");
const getSlot = async () => (await getManifest()).hosts[0].layout.slots[0];
const saveConcurrently = (...operations) =>
  tab.interceptChange(() => cluster.submitChange(operations));

before(async () => {
  cluster = await Cluster.start({ hostCount: 2 });
  browser = await launchBrowser();
  await cluster.submitChange(
    [CAMERA, GAME].map((track) => ({
      op: "add_track",
      track,
      kind: "video",
      bitrate_bps: 500_000,
    })),
  );
});

beforeEach(async () => {
  await cluster.submitChange([
    { op: "subscribe", host: "host-00", track: CAMERA },
    buildLayoutOperation(),
  ]);
  tab = await ConsolePage.open(browser, cluster);
  ({ page } = tab);
});

afterEach(async () => {
  await page.close();
  assert.deepEqual(tab.errors, []);
});

after(async () => {
  await browser?.close();
  await cluster?.stop();
});

test("a saved label keeps another producer's unsubscription and other fields", async () => {
  await tab.openView("Layouts");
  await page.getByLabel("Label").fill("Aoi");
  const region = { ...REGION, x: 0.5 };
  await saveConcurrently(
    { op: "unsubscribe", host: "host-00", track: CAMERA },
    buildLayoutOperation({ region }),
  );
  assert.equal(await tab.collectQuestions("Save layout"), "");
  assert.deepEqual(await getSlot(), { ...SLOT, region, label: "Aoi" });
  assert.deepEqual((await getManifest()).subscriptions, []);
});

test("a label or source that another producer has changed is replaced only if confirmed", async () => {
  await tab.openView("Layouts");
  await saveConcurrently(buildLayoutOperation({ source: null }));
  assert.match(await tab.collectQuestions(GAME), /changed the source of "main"/);
  assert.equal((await getSlot()).source, null);

  await page.getByLabel("Label").fill("mine");
  await saveConcurrently(buildLayoutOperation({ label: "theirs" }));
  assert.match(await tab.collectQuestions("Save layout"), /changed the label of "main"/);
  assert.equal((await getSlot()).label, "theirs");
  tab.acceptsQuestions = true;
  await tab.saveWithButton("Save layout");
  assert.equal((await getSlot()).label, "mine");
});

test("a scene or cell that another producer saves at the same time causes a question", async () => {
  await tab.openView("Show");
  await page.getByLabel("Scene name").fill("ｏｐｅｎｉｎｇ");
  const scene = { hosts: {} };
  await saveConcurrently(
    { op: "set_scene", name: "opening", scene },
    { op: "set_scene", name: "finale", scene },
  );
  assert.match(
    await tab.collectQuestions("Store current subscriptions and layouts"),
    /"opening" already exists/,
  );
  assert.deepEqual((await getManifest()).scenes.opening, scene);
  assert.equal(await page.getByLabel("Scene name").inputValue(), "ｏｐｅｎｉｎｇ");

  await tab.getButton("Take opening").waitFor();
  await page.reload();
  await saveConcurrently({ op: "take_scene", name: "finale" });
  assert.match(await tab.collectQuestions("Take opening"), /just taken "finale"/);
  assert.equal((await getManifest()).current_scene, "finale");

  await tab.openView("Subscriptions");
  const subscription = { host: "host-00", track: GAME, priority: 7, standby: true };
  await saveConcurrently({ op: "subscribe", ...subscription });
  assert.match(await tab.collectQuestions(`${GAME} to host-00`), /as standby, with priority 7/);
  assert.deepEqual((await getManifest()).subscriptions.at(-1), subscription);
});

test("a cell that changes under the pointer is not toggled back without a question", async () => {
  await tab.openView("Subscriptions");
  const cell = await tab.getButton(`${CAMERA} to host-00`).elementHandle();
  await cell.evaluate((button) => {
    const clickWhenChanged = () => button.ariaPressed === "false" && button.click();
    new MutationObserver(clickWhenChanged).observe(button, { attributeFilter: ["aria-pressed"] });
  });
  const { version } = await cluster.submitChange([
    { op: "unsubscribe", host: "host-00", track: CAMERA },
  ]);
  await retryAssertion(() => assert.match(tab.questions.join(), /just unsubscribed host-00/));
  assert.equal((await getManifest()).version, version);
});

test("repeated clicks blank once at any interval, and a confirmed Restore ends every producer's blank", async () => {
  tab.acceptsMovedButtons = false;
  await tab.openView("Show");
  tab.acceptsQuestions = true;
  const listEdits = async () => (await cluster.callSessionApi("edits")).edits;
  for (const intervalMs of [0, 150, 700]) {
    const count = (await listEdits()).length;
    await tab.getButton(`Blank ${CAMERA}`).hover();
    for (let click = 0; click < 2; click++) {
      await page.mouse.down();
      await page.mouse.up();
      await page.waitForTimeout(intervalMs);
    }
    await page.getByText("Blanked").waitFor();
    assert.equal((await listEdits()).length, count + 1, `intervalMs=${intervalMs}`);
    await cluster.callSessionApi("edits", { track: CAMERA, operation: { type: "blank" } });
    await page.reload();
    await tab.getButton(`Restore ${CAMERA}`).dblclick();
    await page.getByText("Blanked").waitFor({ state: "detached" });
    assert.equal(tab.questions.splice(0).length, 1);
    const types = (await listEdits()).slice(count).map(({ operation }) => operation.type);
    assert.deepEqual(types, ["blank", "blank", "clear", "clear"]);
  }
  await tab.openView("Subscriptions");
  const { version } = await getManifest();
  await tab.getButton(`${CAMERA} to host-00`).dblclick({ delay: 100 });
  await tab.getButton(`${CAMERA} to host-00`, { pressed: false, disabled: false }).waitFor();
  assert.equal((await getManifest()).version, version + 1);
});

test("text typed during a save stays in the draft, and a click during a save is saved next", async () => {
  await tab.openView("Layouts");
  await page.getByLabel("Label").fill("first");
  await tab.interceptChange(() => page.getByLabel("Label").fill("second"));
  await tab.collectQuestions("Save layout");
  assert.equal((await getSlot()).label, "first");
  assert.equal(await page.getByLabel("Label").inputValue(), "second");
  assert(await page.getByText("not saved").isVisible());

  await tab.interceptChange(() => tab.getButton(CAMERA).click());
  const { version } = await getManifest();
  await tab.getButton(GAME).click();
  await page.getByText(`Saved as version ${version + 2}`).waitFor();
  assert.deepEqual(await getSlot(), { ...SLOT, label: "second" });
  assert.deepEqual(tab.questions, []);
});

test("a draft outlasts other tabs and hosts, and never goes to another host", async () => {
  await cluster.submitChange([
    { op: "add_host", host: "guest" },
    buildLayoutOperation({}, "guest"),
  ]);
  await tab.openView("Layouts");
  await page.getByLabel("Host").selectOption("guest");
  await page.getByLabel("Label").fill("draft");
  await page.getByLabel("Host").selectOption("host-00");
  await page.getByRole("link", { name: "Hosts" }).click();
  await page.getByRole("link", { name: "Layouts" }).click();
  await page.getByText("drafts for guest").waitFor();
  await page.getByLabel("Host").selectOption("guest");
  assert.equal(await page.getByLabel("Label").inputValue(), "draft");
  assert.match(await tab.collectQuestions("Sign out"), /not saved/);

  const { version } = await cluster.submitChange([{ op: "remove_host", host: "guest" }]);
  await page.getByText("guest is no longer in the session").waitFor();
  await tab.getButton("Save layout").click();
  await page.getByText("Not saved: guest is no longer").waitFor();
  assert.equal((await getManifest()).version, version);
});

test("an invalid number is explained, and nothing is saved in its place", async () => {
  const { version } = await getManifest();
  await tab.openView("Layouts");
  const width = page.getByLabel("width %", { exact: true });
  await width.clear();
  await width.pressSequentially("150");
  await tab.getButton("Save layout").click();
  await page.getByText('Not saved: "main": width is 150%').waitFor();
  assert.equal(await width.inputValue(), "150");

  await tab.openView("Subscriptions");
  await page.getByLabel("New priority").fill("1.5");
  await page.getByRole("button", { name: "to host-00", pressed: true }).first().click();
  await tab.getButton(`${CAMERA} to host-00`, { pressed: false }).click();
  await page.getByText('"New priority" must be a whole number').waitFor();
  assert.equal((await getManifest()).version, version + 1);
});

test("a refused source is not shown in its slot, and an edit does not move to another track", async () => {
  const track = "host-01/removed";
  await cluster.submitChange([{ op: "add_track", track, kind: "video", bitrate_bps: 500_000 }]);
  await tab.openView("Edits");
  await page.getByLabel("Track").selectOption(track);
  await tab.openView("Layouts");
  await saveConcurrently({ op: "remove_track", track });
  await tab.getButton(track).click();
  await page.getByText(/^Not saved: .*removed/).waitFor();
  await page.locator(".slot").getByText(CAMERA).waitFor();
  assert.equal(await page.locator("button.selected, button.on-air").textContent(), CAMERA);

  await tab.openView("Edits");
  await page
    .getByRole("option", { name: `${track} (removed)`, selected: true })
    .waitFor({ state: "attached" });
});
