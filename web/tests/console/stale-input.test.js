// An action applies to what the user saw at the click, or the console asks again.
import assert from "node:assert/strict";
import { after, afterEach, before, beforeEach, test } from "node:test";

import { launchBrowser } from "../support/browser.js";
import { Cluster } from "../support/cluster.js";
import { retryAssertion, waitUntil } from "../support/wait.js";
import { ConsolePage } from "./console-page.js";

const [CAMERA, GAME] = ["host-01/camera", "host-01/game"];
const STORE = "Store current subscriptions and layouts";
const MAIN = { name: "main", source: CAMERA, region: { x: 0, y: 0, width: 0.4, height: 0.4 } };
const GUEST = { name: "guest", source: CAMERA, region: { x: 0.5, y: 0, width: 0.4, height: 0.4 } };
const MASK = { type: "mask", x: 0, y: 0, width: 0.5, height: 0.5 };
const ADD_TRACKS = [CAMERA, GAME].map((track) => ({
  op: "add_track",
  track,
  kind: "video",
  bitrate_bps: 500_000,
}));
let browser, cluster, tab, page;

const buildLayoutOperation = (...slots) => ({
  op: "set_layout",
  host: "host-00",
  layout: { slots },
});
const saveLayout = (...slots) => cluster.submitChange([buildLayoutOperation(...slots)]);
const saveScene = (name, hosts = {}) =>
  cluster.submitChange([{ op: "set_scene", name, scene: { hosts } }]);
const submitEdit = (track, operation, target) =>
  cluster.callSessionApi("edits", { track, operation, ...target });
const getManifest = () => cluster.callSessionApi("manifest");
const getSlots = async () => (await getManifest()).hosts[0].layout.slots;
const waitForVersion = ({ version }) =>
  page.getByText(`version ${version}`, { exact: true }).waitFor();

async function listClearedIds() {
  const { edits } = await cluster.callSessionApi("edits");
  return edits.flatMap(({ operation }) => operation.edit_id ?? []);
}

async function clickAtPointer() {
  await page.mouse.down();
  await page.mouse.up();
}

/** Passes each reply to `GET` of `resource` through `changeReply`. */
function rewriteReplies(resource, changeReply) {
  return page.route(new RegExp(`/${resource}(\\?|$)`), async (route) => {
    if (route.request().method() !== "GET") return route.continue();
    const json = await (await route.fetch()).json();
    changeReply(json);
    return route.fulfill({ json });
  });
}

before(async () => {
  cluster = await Cluster.start({ hostCount: 2 });
  browser = await launchBrowser();
  await cluster.submitChange(ADD_TRACKS);
});

beforeEach(async () => {
  await saveLayout(MAIN);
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

test("a button that moves under the pointer acts only after a question", async () => {
  tab.acceptsMovedButtons = false;
  const mask = await submitEdit(CAMERA, MASK);
  await tab.openView("Edits");
  await tab.getButton(`Clear edit ${mask.id}`).hover();
  const other = await submitEdit(CAMERA, MASK);
  await tab.getButton(`Clear edit ${other.id}`).waitFor();
  // A resting pointer has no time limit.
  await page.waitForTimeout(1500);
  await clickAtPointer();
  assert.match(tab.questions.join(), new RegExp(`position of "Clear edit ${mask.id}"`));
  assert.deepEqual(await listClearedIds(), []);

  await saveScene("talk");
  await tab.openView("Show");
  await tab.getButton("Take talk").hover();
  await waitForVersion(await saveScene("finale"));
  tab.acceptsQuestions = true;
  await clickAtPointer();
  assert.match(tab.questions.at(-1), /"Take finale" has just moved/);
  await retryAssertion(async () => assert.equal((await getManifest()).current_scene, "finale"));

  // A pointer that arrives over 1 s after the update was aimed at the new button.
  await page.mouse.move(0, 0);
  await waitForVersion(await saveScene("encore"));
  await page.waitForTimeout(1500);
  assert.equal(await tab.collectQuestions("Take encore"), "");
});

test("an update between a press and its release does not lose the click", async () => {
  tab.acceptsMovedButtons = false;
  const mask = await submitEdit(CAMERA, MASK);
  await tab.openView("Edits");
  await tab.getButton(`Clear edit ${mask.id}`).hover();
  const pressDuringRefresh = async (route) => {
    await submitEdit(GAME, MASK);
    const response = await route.fetch();
    await page.mouse.down();
    await route.fulfill({ response });
    await page.waitForTimeout(200);
    await page.mouse.up();
  };
  await page.route("**/edits", pressDuringRefresh, { times: 1 });
  await waitUntil("the mask is cleared", async () => (await listClearedIds()).includes(mask.id));
});

test("a button whose action ends in another tab of the console is enabled again", async () => {
  await saveScene("opening");
  await tab.openView("Show");
  await tab.getButton("Take opening").evaluate((button) => {
    const link = [...document.links].find(({ textContent }) => textContent === "Hosts");
    const observer = new MutationObserver(() => (observer.disconnect(), link.click()));
    observer.observe(button.closest(".cards"), { childList: true });
    button.click();
  });
  await page.getByRole("heading", { name: "Hosts" }).waitFor();
  await page.waitForTimeout(1000);
  await page.getByRole("link", { name: "Show" }).click();
  await tab.getButton("Take opening", { disabled: false }).waitFor();
});

test("a scene stores the state at the click, although another change is saved first", async () => {
  await tab.openView("Show");
  await page.getByLabel("Scene name").fill("stored");
  await tab.interceptChange(() => saveLayout({ ...MAIN, source: GAME }));
  await tab.collectQuestions(STORE);
  const { layout } = (await getManifest()).scenes.stored.hosts["host-00"];
  assert.equal(layout.slots[0].source, CAMERA);
});

test("a take is checked again if a change of the demand is saved first", async (context) => {
  const setBitrate = (bitrateBps) =>
    cluster.submitChange([{ op: "update_track", track: GAME, bitrate_bps: bitrateBps }]);
  context.after(() => setBitrate(500_000));
  await saveScene("game", { "host-00": { subscriptions: [{ track: GAME }] } });
  await tab.openView("Show");
  await tab.interceptChange(() => setBitrate(40_000_000));
  await tab.collectQuestions("Take game");
  assert.notEqual((await getManifest()).current_scene, "game");
  assert(await page.getByText("does not fit the uplinks").isVisible());

  // A change that sheds nothing more does not void the second click.
  await cluster.submitChange([{ op: "update_track", track: CAMERA, bitrate_bps: 400_000 }]);
  await tab.getButton("Take anyway").press("Enter");
  await retryAssertion(async () => assert.equal((await getManifest()).current_scene, "game"));
  await cluster.submitChange([{ op: "unsubscribe", host: "host-00", track: GAME }]);
});

test("a take whose previews are all overtaken by other changes is saved after one question", async () => {
  await saveScene("busy");
  await tab.openView("Show");
  let bitrateBps = 300_000;
  await page.route("**/changes?dry_run=true", async (route) => {
    await cluster.submitChange([{ op: "update_track", track: CAMERA, bitrate_bps: bitrateBps++ }]);
    await route.continue();
  });
  assert.match(await tab.collectQuestions("Take busy"), /may not fit/);
  assert.notEqual((await getManifest()).current_scene, "busy");
  tab.acceptsQuestions = true;
  assert.match(await tab.collectQuestions("Take busy"), /^[^\n]*may not fit[^\n]*$/);
  assert.equal((await getManifest()).current_scene, "busy");
});

test("a source click goes to no other slot if the selected one was removed", async () => {
  await saveLayout(MAIN, GUEST);
  await tab.openView("Layouts");
  await waitForVersion(await saveLayout(MAIN));
  tab.acceptsQuestions = true;
  await tab.collectQuestions(GAME);
  assert.equal((await getSlots())[0].source, CAMERA);
  assert(await page.getByText('Not saved: the slot "guest" was removed').isVisible());
});

test("a save that waits for an earlier one has the draft of its click", async () => {
  await saveLayout(MAIN, GUEST);
  await tab.openView("Layouts");
  await page.getByLabel("Label").fill("first");
  await tab.interceptChange(async () => {
    await page.getByLabel("Label").fill("second");
    for (const name of ["Save layout", "Remove slot", "Discard"]) await tab.getButton(name).click();
  });
  const { version } = await getManifest();
  await tab.getButton(GAME).click();
  await waitForVersion({ version: version + 2 });
  const [, guest] = await getSlots();
  assert.deepEqual([guest?.source, guest?.label, tab.questions], [GAME, "second", []]);
});

test("a value that changes again while its question is open causes a new question", async () => {
  await tab.openView("Layouts");
  await page.getByLabel("Label").fill("mine");
  await waitForVersion(await saveLayout({ ...MAIN, label: "first" }));
  tab.acceptsQuestions = true;
  await tab.interceptChange(() => {
    tab.acceptsQuestions = false;
    return saveLayout({ ...MAIN, label: "second" });
  });
  await tab.collectQuestions("Save layout");
  assert.deepEqual([tab.questions.length, (await getSlots())[0].label], [2, "second"]);
});

test("a draft label goes to another producer's new source only after a question", async () => {
  await tab.openView("Layouts");
  await page.getByLabel("Label").fill("Aoi");
  await waitForVersion(await saveLayout({ ...MAIN, source: GAME }));
  assert.match(await tab.collectQuestions("Save layout"), /changed the source of "main"/);
  assert.equal((await getSlots())[0].label, null);
});

test("a drag does not undo a resize that arrives between its press and its first move", async () => {
  await tab.openView("Layouts");
  await page.locator(".slot").hover();
  await page.mouse.down();
  await waitForVersion(await saveLayout({ ...MAIN, region: { ...MAIN.region, width: 0.6 } }));
  await page.locator(".canvas").hover();
  await page.mouse.up();
  assert.match(await tab.collectQuestions("Save layout"), /changed the region of "main"/);
});

test("a click that cannot be saved soon is dropped, and its notice names the cell", async () => {
  await tab.openView("Subscriptions");
  const { version } = await getManifest();
  await tab.interceptChange(async () => {
    await tab.getButton(`${GAME} to host-00`).click();
    await page.getByText(/^Not saved: an earlier change.*game to host-00/).waitFor();
  });
  await tab.collectQuestions(`${CAMERA} to host-00`);
  await tab.getButton(`${GAME} to host-00`, { disabled: false }).waitFor();
  const manifest = await getManifest();
  assert.deepEqual([manifest.version, manifest.subscriptions[0].track], [version + 1, CAMERA]);
});

test("slow saves that advance drop no click", async () => {
  await tab.openView("Layouts");
  await page.route("**/changes", (route) => page.waitForTimeout(2800).then(() => route.continue()));
  await tab.getButton(GAME).click();
  await tab.getButton(CAMERA).click();
  await page.getByLabel("Label").fill("last");
  await tab.collectQuestions("Save layout");
  assert.equal((await getSlots())[0].label, "last");
});

test('"Blanked" is shown only from the target on, and while no restore may apply', async () => {
  const blank = await submitEdit(CAMERA, { type: "blank" });
  let [timestampUs, edits] = [blank.target_timestamp_us - 900_000, [blank]];
  await rewriteReplies("status", (reply) => (reply.timestamp_us = timestampUs));
  await rewriteReplies("edits", (reply) => (reply.edits = edits));
  await tab.openView("Show");
  await page.getByText("Blanking").waitFor();
  timestampUs = blank.target_timestamp_us;
  await page.getByText("Blanked").waitFor();

  edits = [{ ...blank, verdict: "indeterminate", unconfirmed_hosts: ["host-00"] }];
  await page.getByText("May still be on air at host-00").waitFor();
  assert.equal(await page.getByText("Blanked").count(), 0);

  const operation = { type: "clear", edit_id: blank.id };
  edits = [blank, { ...blank, id: blank.id + 1, operation, verdict: "pending" }];
  await page.getByText("the restore is not confirmed yet").waitFor();
  assert.equal(await page.getByText("Blanked").count(), 0);
  assert(await tab.getButton(`Blank ${CAMERA}`).isVisible());
});

test("the blank of a removed track is not shown for a new track of its name", async () => {
  const track = "host-01/added";
  const addTrack = () => cluster.submitChange([{ ...ADD_TRACKS[0], track }]);
  await addTrack();
  await submitEdit(track, { type: "blank" });
  await cluster.submitChange([{ op: "remove_track", track }]);
  await addTrack();
  await tab.openView("Show");
  assert(await tab.getButton(`Blank ${track}`).isVisible());
});

test("History drops an entry that a restore has lost", async () => {
  const lost = await saveLayout(GUEST);
  await tab.openView("History");
  const getCell = ({ version }) => page.getByRole("cell", { name: `${version}`, exact: true });
  await getCell(lost).waitFor();
  await rewriteReplies("history", (reply) => {
    reply.changes = reply.changes.filter(({ version }) => version !== lost.version);
  });
  await getCell(await saveLayout(MAIN)).waitFor();
  assert.equal(await getCell(lost).count(), 0);
  assert(await getCell({ version: lost.version - 1 }).isVisible());
});

test("nothing of an ended session is shown in or saved to a new one of its name", async () => {
  const friday = Object.assign(Object.create(cluster), { session: "friday" });
  const sendRequest = (method, path, body) =>
    fetch(`${cluster.directors[0].api_url}/v1/sessions${path}`, {
      method,
      headers: { authorization: `Bearer ${cluster.token}` },
      body: JSON.stringify(body),
    });
  const replaceSession = async (slot) => {
    await sendRequest("DELETE", "/friday");
    await sendRequest("POST", "", { name: "friday" });
    const hosts = ["host-00", "host-01"].map((host) => ({ op: "add_host", host }));
    await friday.submitChange([...hosts, ...ADD_TRACKS, buildLayoutOperation(slot)]);
  };
  await replaceSession(MAIN);
  tab.cluster = friday;
  await tab.openView("Layouts");
  await page.getByLabel("Label").fill("Aoi");
  // The page has not polled between the replacement and the click.
  const poll = await new Promise((resolve) => page.route("**/friday", resolve, { times: 1 }));
  await replaceSession({ ...MAIN, source: GAME });
  await tab.getButton("Save layout").press("Enter");
  await page.getByText("Not saved: the session has ended").waitFor();
  await poll.continue();
  await page.getByText('someone else has changed the source of "main"').waitFor();
});
