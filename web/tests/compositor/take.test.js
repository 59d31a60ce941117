import assert from "node:assert/strict";
import { test } from "node:test";

import { MixSelector } from "../../compositor/audio/mix-selector.js";
import { selectMedia } from "../../compositor/selection.js";
import { buildTestPicture } from "../support/encoder.js";
import { SOURCES, Show, listColorChanges } from "./show.js";

const VIEWER = "host-02";
const MAX_KEYFRAME_DELAY_MS = 1000;
const MAX_TAKE_COUNT = 8;

/** Replaces all subscriptions of the viewer by `tracks`, and shows the first one. */
function takeScene(show, tracks) {
  const layout = { slots: [{ name: "main", source: tracks[0] }] };
  const scene = {
    hosts: { [VIEWER]: { layout, subscriptions: tracks.map((track) => ({ track })) } },
  };
  return show.cluster.submitChange([
    { op: "set_scene", name: "next", scene },
    { op: "take_scene", name: "next" },
  ]);
}

const listTracks = (host) => [`${host}/camera`, `${host}/voice`];

test("a take that replaces subscriptions shows no empty slot, with keyframes 8 s apart", async (context) => {
  const show = await Show.start(context, { publishers: [] });
  for (const host of ["host-00", "host-01"])
    await show.startEncoder(host, { ...SOURCES[host], videoOptions: "-g 240" });
  await takeScene(show, listTracks("host-00"));
  const pages = [await show.openPage(VIEWER), await show.openPage(VIEWER, { delay_ms: 2000 })];
  for (const compositor of pages) await compositor.waitForColors([[0.25, 0.8, "red"]]);

  // On a loaded machine, a stage may miss the page's timeout. Any other take must be seamless.
  for (let takeCount = 0; ; takeCount++) {
    assert(takeCount < MAX_TAKE_COUNT, "no successor had a keyframe in time");
    const [host, color] = takeCount % 2 === 0 ? ["host-01", "blue"] : ["host-00", "red"];
    const frameLog = show.openFrameLog(VIEWER, `${host}/camera`, {});
    for (const { page } of pages) await page.evaluate(() => window.probe.watchSlots());
    const takeMs = performance.now();
    await takeScene(show, listTracks(host));
    await frameLog.waitForKeyframe(0);
    const keyframeDelayMs = performance.now() - takeMs;
    context.diagnostic(`keyframeDelayMs=${keyframeDelayMs.toFixed(0)}`);
    for (const compositor of pages) await compositor.waitForColors([[0.25, 0.8, color]]);
    if (keyframeDelayMs > MAX_KEYFRAME_DELAY_MS) continue;
    for (const { page } of pages)
      assert.equal(await page.evaluate(() => window.probe.incompleteFrameCount), 0);
    break;
  }
});

test("a change of rendition neither empties the slot nor uncovers a mask", async (context) => {
  const track = "host-00/camera";
  const show = await Show.start(context, { publishers: [] });
  await show.startEncoder("host-00", {
    ...SOURCES["host-00"],
    picture: buildTestPicture("red", 360),
  });
  await show.submitEdit(track, { type: "mask", x: 0.2, y: 0.4, width: 0.2, height: 0.3 });
  // The slot always fills the page. Only the canvas, and with it the rendition, changes.
  const setCanvasHeight = (height) =>
    show.setLayout(VIEWER, {
      slots: [{ name: "main", source: track }],
      canvas_size: { width: (height * 16) / 9, height },
    });
  await setCanvasHeight(180);
  const compositor = await show.openPage(VIEWER);
  await compositor.waitForPicture(() => true);
  await compositor.page.evaluate(() => window.probe.watchSlots());
  for (const [height, width] of [
    [1080, 640],
    [180, 320],
    [360, 640],
  ]) {
    await setCanvasHeight(height);
    await compositor.page.locator(`canvas[width="${width}"]`).waitFor({ timeout: 60_000 });
  }
  const pictures = await compositor.listPictures();
  assert.deepEqual(listColorChanges(pictures), ["black"]);
  const numbers = pictures.map(({ barcode }) => barcode);
  assert.deepEqual(
    numbers,
    numbers.toSorted((left, right) => left - right),
  );
  assert.equal(await compositor.page.evaluate(() => window.probe.incompleteFrameCount), 0);
});

test("a crop and an edit reach the outgoing sources of a take that waits", async (context) => {
  const show = await Show.start(context, { publishers: ["host-00"] });
  await show.startUndecodableScreen();
  await show.showSource(VIEWER, "host-00/camera");
  const compositor = await show.openPage(VIEWER);
  await compositor.waitForPicture(({ color }) => color === "red");
  await compositor.page.evaluate(() => window.probe.watchSlots());
  const listLabels = () => compositor.page.evaluate(() => window.probe.labelChanges);

  // The crop keeps only the green half.
  const crop = { x: 0.6, y: 0.2, width: 0.4, height: 0.4 };
  const slots = [
    { name: "undecodable", source: "host-00/screen", label: "Next" },
    { name: "main", source: "host-00/camera", crop },
  ];
  await show.setLayout(VIEWER, { slots });
  await compositor.waitForPicture(({ color }) => color === "green");
  assert.deepEqual(await listLabels(), [""]);

  await takeScene(show, ["host-00/camera"]);
  await compositor.waitForColors([[0.25, 0.8, "red"]]);
  await takeScene(show, ["host-00/screen"]);
  await show.submitEdit("host-00/camera", { type: "blank" });
  // A slot that a layout removes gets no empty picture, so only the blank can cause this one.
  const pictures = await compositor.waitForPicture(({ color }) => color === "transparent");
  assert.deepEqual(listColorChanges(pictures), ["red", "green", "red", "transparent"]);
});

/** Returns a selector that mixes the voice "old", and a function that changes its subscriptions. */
function startMix() {
  const selector = new MixSelector();
  const subscribe = (nowUs, tracks, standbyTracks = []) => {
    const composition = {
      layout: { slots: [] },
      subscriptions: [...tracks, ...standbyTracks].map((track) => ({
        track,
        kind: "audio",
        standby: standbyTracks.includes(track),
      })),
      unsubscribed_tracks: ["old", "new"],
      own_video_tracks: [],
      own_audio_tracks: [],
      monitor_subscriptions: [],
      off_air_tracks: [],
    };
    selector.applySelection(selectMedia(composition, { slotName: null }), nowUs);
  };
  const listMix = (playoutUs, isLayoutPending = false) => {
    selector.advanceTime(playoutUs, isLayoutPending);
    return selector.mixedTracks;
  };
  subscribe(0, ["old"]);
  assert.deepEqual(listMix(0), ["old"]);
  return { selector, subscribe, listMix };
}

test("an outgoing voice plays until the new voice and the new layout have started", () => {
  const { selector, subscribe, listMix } = startMix();
  subscribe(2e6, ["new"]);
  assert.deepEqual(listMix(1.65e6), ["old", "new"]);
  selector.startsUs.set("new", 2.05e6);
  assert.deepEqual(listMix(2.04e6), ["old", "new"]);
  assert.deepEqual(listMix(2.05e6, true), ["old", "new"]);
  assert.deepEqual(listMix(2.06e6), ["new"]);
});

test("a standby voice enters with its picture, or at the time of its take", () => {
  const { selector, subscribe, listMix } = startMix();
  selector.startsUs.set("new", 0);
  subscribe(2e6, ["new"], ["old"]);
  assert.deepEqual(listMix(1.65e6, true), ["old"]);
  assert.deepEqual(listMix(2e6, true), ["old", "new"]);
  assert.deepEqual(listMix(2.1e6), ["new"]);
});

test("an outgoing voice ends at the timeout, or at once if it is then unsubscribed", () => {
  for (const isUnsubscribed of [false, true]) {
    const { subscribe, listMix } = startMix();
    subscribe(2e6, ["new"], ["old"]);
    assert.deepEqual(listMix(1.65e6), ["old", "new"]);
    if (isUnsubscribed) subscribe(2.01e6, ["new"]);
    assert.deepEqual(listMix(isUnsubscribed ? 1.66e6 : 3e6), ["new"]);
  }
});
