import assert from "node:assert/strict";
import { test } from "node:test";

import { SOURCES, Show, listColorChanges } from "./show.js";

const LEFT_TOP = { x: 0, y: 0, width: 0.5, height: 0.5 };
const RIGHT_TOP = { x: 0.5, y: 0, width: 0.5, height: 0.5 };
const LABEL = "さくら <b>&amp;";
const LAYOUT = {
  background: "#ff00ff",
  slots: [
    {
      name: "plain",
      source: "host-00/camera",
      region: LEFT_TOP,
      label: LABEL,
    },
    { name: "own", source: "host-02/camera", region: RIGHT_TOP },
    {
      name: "緑",
      source: "host-01/camera",
      region: { x: 0.3, y: 0.1, width: 0.5, height: 0.5 },
      chroma_key: { color: "#00ff00", tolerance: 0.3 },
    },
    {
      name: "cropped",
      source: "host-00/camera",
      region: { x: 0, y: 0.6, width: 0.6, height: 0.4 },
      crop: { x: 0.1, y: 0.25, width: 0.5, height: 0.5 },
    },
  ],
};

test("the page draws position, stacking, crop, chroma key and labels", async (context) => {
  const show = await Show.start(context, { publishers: ["host-00", "host-01", "host-02"] });
  await show.setLayout("host-02", LAYOUT);
  const compositor = await show.openPage("host-02");
  await compositor.waitForColors([
    [0.1, 0.25, "red"],
    [0.29, 0.25, "green"],
    // The keyed slot covers the first one, and its green half reveals the host's own camera.
    [0.31, 0.25, "blue"],
    [0.54, 0.25, "blue"],
    [0.56, 0.25, "yellow"],
    [0.7, 0.52, "magenta"],
    // The crop is four fifths red. It keeps its aspect ratio, from x=0.1 to x=0.5.
    [0.09, 0.8, "magenta"],
    [0.11, 0.61, "red"],
    [0.41, 0.99, "red"],
    [0.43, 0.8, "green"],
    [0.51, 0.8, "magenta"],
  ]);
  assert(await compositor.page.getByText(LABEL, { exact: true }).isVisible());

  const slotPage = await show.openPage("host-02", { slot: "緑" });
  await slotPage.waitForColors([
    [0.01, 0.5, "blue"],
    [0.75, 0.5, "transparent"],
  ]);

  await show.setLayout("host-02", {
    slots: [LAYOUT.slots[1], { ...LAYOUT.slots[0], region: RIGHT_TOP }],
  });
  await compositor.waitForColors([
    [0.1, 0.25, "transparent"],
    [0.6, 0.25, "red"],
  ]);
  await slotPage.waitForColors([[0.01, 0.5, "transparent"]]);

  // A square canvas spans the page from x=0.22 to x=0.78.
  await show.setLayout("host-02", { ...LAYOUT, canvas_size: { width: 1080, height: 1080 } });
  await compositor.waitForColors([
    [0.21, 0.25, "transparent"],
    [0.23, 0.25, "red"],
    [0.77, 0.9, "magenta"],
    [0.79, 0.9, "transparent"],
  ]);
});

test("a slot keeps playing its old source until the new one decodes", async (context) => {
  const show = await Show.start(context, { publishers: ["host-00", "host-01"] });
  await show.showSource("host-02", "host-00/camera");
  const compositor = await show.openPage("host-02");
  await compositor.waitForPicture(({ color }) => color === "red");
  await compositor.page.evaluate(() => window.probe.watchSlots());

  await show.setLayout("host-02", { slots: [{ name: "other", source: "host-01/camera" }] });
  const pictures = await compositor.waitForPicture(({ color }) => color === "blue");
  assert.deepEqual(listColorChanges(pictures), ["red", "blue"]);
  assert.equal(await compositor.page.evaluate(() => window.probe.incompleteFrameCount), 0);
});

for (const [description, subscriptions] of [
  ["sends nothing", [{ op: "subscribe", host: "host-02", track: "host-01/camera" }]],
  ["is not subscribed", []],
]) {
  test(`the old source goes if the new one ${description}`, async (context) => {
    const show = await Show.start(context, { publishers: ["host-00"] });
    await show.showSource("host-02", "host-00/camera");
    const compositor = await show.openPage("host-02");
    await compositor.waitForPicture(({ color }) => color === "red");
    const layout = { slots: [{ name: "main", source: "host-01/camera" }] };
    await show.cluster.submitChange([
      ...subscriptions,
      { op: "set_layout", host: "host-02", layout },
    ]);
    await compositor.waitForColors([[0.25, 0.8, "transparent"]]);
  });
}

test("a removed slot goes at once, and an undecodable one appears at the timeout", async (context) => {
  const show = await Show.start(context, { publishers: ["host-01"] });
  await show.startRawPublisher("camera", { keyframe: false, payload: [1, 2, 3] });
  const removed = { name: "removed", source: "host-01/camera", region: LEFT_TOP, label: "Removed" };
  await show.setLayout("host-02", { slots: [removed] }, [{ track: "host-00/camera" }]);
  const compositor = await show.openPage("host-02");
  await compositor.waitForPicture(({ color }) => color === "blue");
  await compositor.page.evaluate(() => window.probe.watchSlots());

  const added = { name: "added", source: "host-00/camera", region: RIGHT_TOP, label: "Added" };
  await show.setLayout("host-02", { slots: [added] });
  await compositor.page.getByText("Added").waitFor({ state: "attached" });
  assert.deepEqual(await compositor.page.evaluate(() => window.probe.labelChanges), [
    "Removed",
    "",
    "Added",
  ]);
});

for (const [description, standby] of [
  ["a standby", true],
  ["a subscribed", false],
]) {
  test(`a new slot for ${description} source needs no keyframe and is never empty`, async (context) => {
    const show = await Show.start(context, { publishers: ["host-01"] });
    await show.showSource("host-02", "host-01/camera", [{ track: "host-00/camera", standby }]);
    const compositor = await show.openPage("host-02", { status: true });
    await compositor.waitForPicture(({ color }) => color === "blue");
    await compositor.page.getByRole("row", { name: /host-00.camera/ }).waitFor();
    await show.startEncoder("host-00", { ...SOURCES["host-00"], videoOptions: "-g 100000" });
    await compositor.page.getByRole("row", { name: /host-00.camera.*ok/ }).waitFor();
    await compositor.page.evaluate(() => window.probe.watchSlots());

    // The second cut resumes a decoder that has paused since the first.
    for (const [host, color] of [
      ["host-00", "red"],
      ["host-01", "blue"],
      ["host-00", "red"],
    ]) {
      await show.setLayout("host-02", { slots: [{ name: color, source: `${host}/camera` }] });
      await compositor.waitForColors([[0.25, 0.8, color]]);
    }
    assert.deepEqual(listColorChanges(await compositor.listPictures()), [
      "blue",
      "red",
      "blue",
      "red",
    ]);
    assert.equal(await compositor.page.evaluate(() => window.probe.incompleteFrameCount), 0);
  });
}

test("a slot that only a scene has, or that the crew removed, is not an error", async (context) => {
  const show = await Show.start(context, { publishers: [] });
  const scene = { hosts: { "host-02": { layout: { slots: [{ name: "guest" }] } } } };
  await show.cluster.submitChange([{ op: "set_scene", name: "later", scene }]);
  await show.showSource("host-02", null);
  const mistyped = await show.openPage("host-02", { slot: "mian" });
  await mistyped.page.getByText("expected one of main, guest").waitFor();

  const pages = {};
  for (const slot of ["guest", "main"]) {
    pages[slot] = (await show.openPage("host-02", { slot, status: true })).page;
    await pages[slot].getByText("Playing").waitFor();
  }
  await show.setLayout("host-02", { slots: [{ name: "mian" }] });
  await mistyped.page.getByRole("alert").waitFor({ state: "hidden" });
  for (const [slot, page] of Object.entries(pages)) {
    await page.getByText(`has no slot="${slot}"`).waitFor();
    assert(await page.getByRole("alert").isHidden());
  }
});

test("a wrong URL shows its cause", async (context) => {
  const show = await Show.start(context, { publishers: [] });
  for (const [parameters, expectedText] of [
    [{ token: "wrong" }, "the token is not this host's API token"],
    [{ token: "" }, "token is missing"],
    [{ delay_ms: "-5" }, 'delay_ms="-5" must be an integer from 0 to 2000'],
    [{ media: "<i>" }, 'media="<i>" must be one of all, video, audio'],
    [{ slot: " " }, 'slot="" must name a slot'],
    [{ slot: "main" }, 'slot="main" is in no layout or scene of host-02'],
    [{ slots: "main" }, 'parameter "slots" is unknown'],
    [{ slot: "main", status: "True" }, 'The layout of host-02 has no slot="main"'],
  ]) {
    const { page } = await show.openPage("host-02", parameters);
    await page.getByText(expectedText).waitFor();
  }
});
