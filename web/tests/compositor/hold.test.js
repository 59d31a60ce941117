import assert from "node:assert/strict";
import { test } from "node:test";
import { setTimeout as sleep } from "node:timers/promises";

import { buildFrame, encodeAccessUnits } from "./h264-streams.js";
import { Show, listColorChanges } from "./show.js";

const TRACK = "host-00/camera";
const MASK = { type: "mask", x: 0.2, y: 0.4, width: 0.2, height: 0.3 };
/** A picture that goes sooner than this after it appeared has not simply expired. */
const HOLD_LIMIT_MS = 2800;
/** Exceeds the 3 s for which a picture is held without a report that it is current. */
const STILL_TIME_MS = 4500;

/** Shows a red picture on the page of `viewer`. `frame` is what the publisher repeats. */
async function startRedSource(context, viewer = "host-02") {
  const show = await Show.start(context, { publishers: [] });
  const frame = buildFrame(
    encodeAccessUnits(
      "-bf 0 -colorspace smpte170m -color_primaries bt709 -color_trc iec61966-2-1",
    )[0],
  );
  const publisher = await show.startRawPublisher("camera", frame);
  await show.showSource(viewer, TRACK);
  const compositor = await show.openPage(viewer);
  await compositor.waitForPicture(({ color }) => color === "red");
  return { show, frame, publisher, compositor };
}

/** Waits until the slot is empty. Returns its colors in turn, and how long the last one was held. */
async function waitForEmptySlot(compositor) {
  const pictures = await compositor.waitForPicture(({ color }) => color === "transparent");
  await compositor.waitForColors([[0.25, 0.8, "transparent"]]);
  const heldMs = pictures.at(-1).unixTimeMs - pictures.at(-2).unixTimeMs;
  return { colors: listColorChanges(pictures), heldMs };
}

for (const [description, viewer, interruptPictures] of [
  ["the encoder has stopped", "host-02", ({ publisher }) => publisher.terminate()],
  ["the host's own encoder has stopped", "host-00", ({ publisher }) => publisher.terminate()],
  ["the page waits for a valid keyframe", "host-02", ({ frame }) => (frame.payload = [1, 2, 3])],
]) {
  test(`a mask covers the held picture, also after clear, while ${description}`, async (context) => {
    const source = await startRedSource(context, viewer);
    const { show, compositor } = source;
    const mask = await show.submitEdit(TRACK, MASK, { offset_us: 1_000_000 });
    interruptPictures(source);
    await compositor.waitForPicture(({ color }) => color === "black");
    await show.clearEdit(mask);
    const { colors } = await waitForEmptySlot(compositor);
    assert.deepEqual(colors, ["red", "black", "transparent"]);
  });
}

for (const [description, hideSource] of [
  [
    "a blank after the encoder has stopped",
    ({ show, publisher }) => {
      publisher.terminate();
      return show.submitEdit(TRACK, { type: "blank" });
    },
  ],
  ["an uninvited publisher", ({ show }) => show.cluster.revokeInvitation("host-00")],
  [
    "an unsubscribed track",
    ({ show }) => show.cluster.submitChange([{ op: "unsubscribe", host: "host-02", track: TRACK }]),
  ],
  [
    "a lost connection to the daemon",
    ({ show }) => process.kill(show.cluster.getHost("host-02").pid, "SIGKILL"),
  ],
]) {
  test(`no picture is held for ${description}`, async (context) => {
    const source = await startRedSource(context);
    await hideSource(source);
    const { colors, heldMs } = await waitForEmptySlot(source.compositor);
    assert.deepEqual(colors, ["red", "transparent"]);
    assert(heldMs < HOLD_LIMIT_MS, `heldMs=${heldMs}`);
  });
}

test("a blank hides the held picture of a hung publisher before its verdict", async (context) => {
  const { show, compositor } = await startRedSource(context);
  const { pid } = show.cluster.getHost("host-00");
  process.kill(pid, "SIGSTOP");
  show.deferCleanup(() => process.kill(pid, "SIGCONT"));
  const reply = show.submitEdit(TRACK, { type: "blank" }).catch(() => {});
  await compositor.waitForPicture(({ color }) => color === "transparent");
  const { edits } = await show.cluster.callSessionApi("edits");
  assert.deepEqual(
    edits.map(({ verdict }) => verdict),
    ["pending"],
  );
  await reply;
});

test("the picture of a dead publisher expires, and a later cut does not bring it back", async (context) => {
  const { show, compositor } = await startRedSource(context);
  process.kill(show.cluster.getHost("host-00").pid, "SIGKILL");
  await waitForEmptySlot(compositor);
  await show.setLayout("host-02", { slots: [{ name: "other", source: TRACK, label: "Other" }] });
  await compositor.page.getByText("Other").waitFor({ state: "attached" });
  assert(await compositor.page.getByText("Other").isHidden(), "an empty slot has no label");
  assert.deepEqual(listColorChanges(await compositor.listPictures()), ["red", "transparent"]);
});

test("a still picture stays until its source ends", async (context) => {
  const { publisher, compositor } = await startRedSource(context);
  publisher.send = () => {};
  await sleep(STILL_TIME_MS);
  assert.deepEqual(listColorChanges(await compositor.listPictures()), ["red"]);
  publisher.terminate();
  assert.deepEqual((await waitForEmptySlot(compositor)).colors, ["red", "transparent"]);
});
