import assert from "node:assert/strict";
import { test } from "node:test";

import { Show, listColorChanges } from "./show.js";

const MASK = { type: "mask", x: 0.2, y: 0.4, width: 0.2, height: 0.3 };
const MAX_MASK_COUNT = 20;
const FRAME_INTERVAL_US = 1e6 / 30;
const MIN_HOLD_MS = 100;
/** The frames of 200 ms, after which the page takes a picture to be held. */
const MIN_HELD_FRAME_COUNT = 6;
/** Offsets that differ by one frame put the target on each position among the B-frames. */
const MASK_OFFSETS_US = [1_000_000, 1_033_000, 1_067_000];

for (const [description, publisher, color] of [
  ["without B-frames", "host-00", "red"],
  ["with B-frames", "host-01", "blue"],
]) {
  test(`a mask starts and ends on exactly its frames ${description}`, async (context) => {
    const track = `${publisher}/camera`;
    const show = await Show.start(context, { publishers: [publisher] });
    await show.showSource("host-02", track);
    const compositor = await show.openPage("host-02");
    const frameLog = show.openFrameLog("host-02", track, compositor);
    let firstUncheckedNumber = 0;

    /**
     * Checks all pictures around `edit`. Returns whether both of its adjacent frames were checked.
     *
     * A stall after a clear's verdict makes timestamps later. The frames that it moves past the
     * target may keep the mask: those below `expectedBoundary`, the boundary without that stall.
     */
    async function checkBoundary(edit, colorBefore, colorAfter, expectedBoundary = 0) {
      assert.equal(edit.verdict, "accepted");
      const boundary = await frameLog.findFrameNumber(edit.target_timestamp_us);
      const start = firstUncheckedNumber;
      const endNumber = boundary ?? (await frameLog.waitForKeyframeNumber());
      firstUncheckedNumber = Math.max(endNumber, expectedBoundary);
      if (boundary === null) return false;
      const pictures = await compositor.waitForPicture(({ barcode }) => barcode >= boundary);
      // A picture that a stall of the encoder leaves on screen is drawn again, with later edits.
      // A stall of the page can shorten the time between both drawings, but then skips frames.
      const isShown = (number) => pictures.some(({ barcode }) => barcode === number);
      const isHeld = (picture, previous) =>
        picture.barcode === previous?.barcode &&
        (picture.unixTimeMs - previous.unixTimeMs >= MIN_HOLD_MS || !isShown(picture.barcode + 1));
      // If the frames before the boundary are lost, the last one can be held from its first drawing.
      const { barcode: lastNumber } = pictures.findLast(({ barcode }) => barcode < boundary) ?? {};
      const precedesLoss = ({ barcode }) =>
        barcode === lastNumber && boundary - barcode >= MIN_HELD_FRAME_COUNT;
      for (const [index, picture] of pictures.entries()) {
        if (picture.barcode < start) continue;
        const mayHaveLaterEdits = isHeld(picture, pictures[index - 1]) || precedesLoss(picture);
        const isMovedPastTarget = picture.barcode >= boundary && picture.barcode < expectedBoundary;
        if (picture.color === "black" && (mayHaveLaterEdits || isMovedPastTarget)) continue;
        const expectedColor = picture.barcode < boundary ? colorBefore : colorAfter;
        const neighbors = pictures
          .slice(Math.max(0, index - 3), index + 4)
          .map((neighbor) => `${neighbor.barcode} ${neighbor.color} at ${neighbor.unixTimeMs}`);
        const message = `frame=${picture.barcode} boundary=${boundary} pictures=${neighbors}`;
        assert.equal(picture.color, expectedColor, message);
      }
      return boundary >= expectedBoundary && [boundary - 1, boundary].every(isShown);
    }

    // A loaded machine may skip a frame next to the target. Any wrong frame fails at once.
    await compositor.waitForPicture(() => true);
    const offsetsUs = [...MASK_OFFSETS_US];
    for (let maskCount = 0; offsetsUs.length > 0; maskCount++) {
      assert(maskCount < MAX_MASK_COUNT, "the frames next to the targets were not shown");
      const mask = await show.submitEdit(track, MASK, { offset_us: offsetsUs[0] });
      const hasShownStart = await checkBoundary(mask, color, "black");
      const keyframe = await frameLog.readLatestKeyframe();
      const clear = await show.clearEdit(mask);
      const frameCount = (clear.target_timestamp_us - keyframe.timestampUs) / FRAME_INTERVAL_US;
      const expectedBoundary = keyframe.number + Math.ceil(frameCount);
      const hasShownEnd = await checkBoundary(clear, "black", color, expectedBoundary);
      if (hasShownStart && hasShownEnd) offsetsUs.shift();
    }
  });
}

test("edits in force apply from the first picture, also on the publisher's page", async (context) => {
  const track = "host-00/camera";
  const show = await Show.start(context, { publishers: ["host-00"] });
  await show.submitEdit(track, MASK);
  await show.submitEdit(track, { type: "crop", x: 0.1, y: 0.25, width: 0.5, height: 0.5 });
  const editedPoints = [
    [0.15, 0.6, "red"],
    [0.2, 0.3, "black"],
    [0.6, 0.89, "black"],
    [0.4, 0.25, "red"],
    [0.65, 0.6, "red"],
    [0.85, 0.6, "green"],
  ];
  for (const host of ["host-02", "host-00"]) {
    await show.showSource(host, track);
    const compositor = await show.openPage(host);
    await compositor.waitForColors(editedPoints);
    const blank = await show.submitEdit(track, { type: "blank" });
    await compositor.waitForColors(editedPoints.map(([x, y]) => [x, y, "transparent"]));
    await show.clearEdit(blank);
    await compositor.waitForColors(editedPoints);
    assert.deepEqual(listColorChanges(await compositor.listPictures()), [
      "black",
      "transparent",
      "black",
    ]);
  }
});

test("a crop edit leaves no black line at the edges of its slot", async (context) => {
  const track = "host-00/camera";
  const show = await Show.start(context, { publishers: ["host-00"] });
  // Each edge is inside a chroma sample, which the publisher blackens.
  const crop = { x: 0.103, y: 0.253, width: 0.3, height: 0.3 };
  await show.submitEdit(track, { type: "crop", ...crop });
  await show.showSource("host-02", track);
  const compositor = await show.openPage("host-02");
  await compositor.waitForColors([
    [0.01, 0.5, "red"],
    [0.99, 0.5, "red"],
    [0.5, 0.01, "red"],
    [0.5, 0.99, "red"],
  ]);
});
