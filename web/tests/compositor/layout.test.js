import assert from "node:assert/strict";
import { test } from "node:test";

import { Show, listColorChanges } from "./show.js";

const RIGHT_TOP = { x: 0.5, y: 0, width: 0.5, height: 0.5 };
const LABEL = "さくら <b>&amp;";
const LAYOUT = {
  background: "#ff00ff",
  slots: [
    {
      name: "plain",
      source: "host-00/camera",
      region: { x: 0, y: 0, width: 0.5, height: 0.5 },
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
});

test("a slot keeps its old picture until the new source decodes", async (context) => {
  const show = await Show.start(context, { publishers: ["host-00"] });
  await show.showSource("host-02", "host-00/camera");
  const compositor = await show.openPage("host-02", { status: true });
  await compositor.waitForPicture(({ color }) => color === "red");

  const unsubscribe = (track) =>
    show.cluster.submitChange([{ op: "unsubscribe", host: "host-02", track }]);
  await show.showSource("host-02", "host-01/camera");
  await unsubscribe("host-00/camera");
  await compositor.page.getByRole("row", { name: /host-01.camera.*no frames arrive/ }).waitFor();
  await show.startEncoder("host-01");
  const pictures = await compositor.waitForPicture(({ color }) => color === "blue");
  assert.deepEqual(listColorChanges(pictures), ["red", "blue"]);

  await unsubscribe("host-01/camera");
  await compositor.waitForColors([[0.25, 0.8, "transparent"]]);
});

test("a cut to a standby source needs no keyframe", async (context) => {
  const show = await Show.start(context, { publishers: ["host-01"] });
  const standbyEncoder = await show.startEncoder("host-00");
  await show.showSource("host-02", "host-01/camera", [{ track: "host-00/camera", standby: true }]);
  const compositor = await show.openPage("host-02", { status: true });
  await compositor.waitForPicture(({ color }) => color === "blue");
  await compositor.page.getByRole("row", { name: /host-00.camera.*ok/ }).waitFor();

  await standbyEncoder.stop("SIGKILL");
  await compositor.page.getByRole("row", { name: /host-00.camera.*no frames arrive/ }).waitFor();
  await show.showSource("host-02", "host-00/camera");
  const pictures = await compositor.waitForPicture(({ color }) => color === "red");
  assert.deepEqual(listColorChanges(pictures), ["blue", "red"]);
});

test("a wrong URL shows its cause", async (context) => {
  const show = await Show.start(context, { publishers: [] });
  for (const [parameters, expectedText] of [
    [{ token: "wrong" }, "the token is not this host's API token"],
    [{ token: "" }, "token is missing"],
    [{ delay_ms: "-5" }, 'delay_ms="-5" must be an integer from 0 to 2000'],
    [{ media: "<i>" }, 'media="<i>" must be one of all, video, audio'],
    [{ slots: "main" }, 'parameter "slots" is unknown'],
    [{ slot: "main", status: "True" }, 'The layout of host-02 has no slot="main"'],
  ]) {
    const { page } = await show.openPage("host-02", parameters);
    await page.getByText(expectedText).waitFor();
  }
});
