// Compares the page's own scaling and color conversion with the browser's.
import assert from "node:assert/strict";
import { test } from "node:test";

import { Show } from "./show.js";

/** The browser rounds differently, and does not interpolate chroma. */
const MAX_LEVEL_ERROR = 10;

/** Runs in the page. Returns the greatest difference in any level between the two ways to render. */
async function compareRenderings({ format, width, height, colorSpace, view, edits }) {
  const { ImageConverter } = await import("/compositor/video/image-converter.js");
  const { Renderer } = await import("/compositor/video/renderer.js");
  const [chromaWidth, chromaHeight] = [
    format === "I444" ? width : width / 2,
    format === "I420" ? height / 2 : height,
  ];
  const buildPlane = (columns, rows, getLevel) =>
    Array.from({ length: columns * rows }, (_, index) =>
      getLevel((index % columns) / columns, Math.floor(index / columns) / rows),
    );
  const samples = Uint8Array.from([
    ...buildPlane(width, height, (x, y) => 125 + 50 * (Math.sin(20 * x) + Math.sin(11 * y))),
    ...buildPlane(chromaWidth, chromaHeight, (x) => 90 + 80 * x),
    ...buildPlane(chromaWidth, chromaHeight, (_, y) => 170 - 80 * y),
  ]);
  const image = new VideoFrame(samples, {
    ...{ format, codedWidth: width, codedHeight: height, timestamp: 0 },
    colorSpace: { primaries: "bt709", transfer: "iec61966-2-1", ...colorSpace },
  });
  const converter = await ImageConverter.create();
  if (!(await converter.loadImage(image))) throw new Error(`format=${format} was not loaded`);
  const [actual, expected] = [true, false].map((isLoaded) => {
    const renderer = new Renderer({ crop: null, chromaKey: null, ...view });
    const bitmap = renderer.renderFrame(image, edits, converter, isLoaded);
    const context = new OffscreenCanvas(bitmap.width, bitmap.height).getContext("2d");
    context.drawImage(bitmap, 0, 0);
    return context.getImageData(0, 0, bitmap.width, bitmap.height).data;
  });
  return actual.reduce((max, level, index) => Math.max(max, Math.abs(level - expected[index])), 0);
}

test("the converter draws what the browser draws", async (context) => {
  const show = await Show.start(context, { publishers: [] });
  const { page } = await show.openPage("host-02", { media: "audio" });
  const crop = { x: 0.213, y: 0.1, width: 0.5, height: 0.77 };
  const edits = [{ operation: { type: "mask", x: 0.3, y: 0.3, width: 0.1, height: 0.2 } }];
  for (const variation of [
    {},
    { view: { width: 240, height: 135 } },
    { view: { width: 77, height: 400 } },
    { view: { width: 640, height: 360, crop }, edits },
    { view: { width: 101, height: 99, crop }, edits },
    { width: 202, height: 358 },
    { format: "I422" },
    { format: "I444" },
    { colorSpace: { matrix: "smpte170m", fullRange: false } },
    { colorSpace: { matrix: "bt709", fullRange: true } },
  ]) {
    const levelError = await page.evaluate(compareRenderings, {
      ...{ format: "I420", width: 640, height: 360, view: { width: 640, height: 360 }, edits: [] },
      colorSpace: { matrix: "bt709", fullRange: false },
      ...variation,
    });
    context.diagnostic(`levelError=${levelError}`);
    assert(levelError <= MAX_LEVEL_ERROR, `levelError=${levelError}: ${JSON.stringify(variation)}`);
  }
});

test("a chroma key sets the opacity from the distance to its color", async (context) => {
  const show = await Show.start(context, { publishers: [] });
  const { page } = await show.openPage("host-02", { media: "audio" });
  const pixels = await page.evaluate(async () => {
    const { ImageConverter } = await import("/compositor/video/image-converter.js");
    const colors = [0, 255, 0, 255, 0, 140, 0, 255, 0, 110, 0, 255, 0, 90, 0, 255, 9, 8, 200, 255];
    const imageData = new ImageData(Uint8ClampedArray.from(colors), 5);
    const chromaKey = { color: "#00ff00", tolerance: 0.3 };
    return [...(await ImageConverter.create()).applyChromaKey(imageData, chromaKey).data];
  });
  // Green 110 is 0.339 from the key, about halfway through the soft edge.
  assert.deepEqual(
    pixels,
    [0, 255, 0, 0, 0, 140, 0, 0, 0, 110, 0, 123, 0, 90, 0, 255, 9, 8, 200, 255],
  );
});

test("a preview blackens no pixel outside a mask", async (context) => {
  const show = await Show.start(context, { publishers: [] });
  const { page } = await show.openPage("host-02", { media: "audio" });
  const blackColumns = await page.evaluate(async () => {
    const { Renderer } = await import("/compositor/video/renderer.js");
    const options = { format: "RGBA", codedWidth: 20, codedHeight: 2, timestamp: 0 };
    const image = new VideoFrame(new Uint8Array(20 * 2 * 4).fill(255), options);
    const edits = [{ operation: { type: "mask", x: 0.425, y: 0, width: 0.15, height: 1 } }];
    return [true, false].map((isPreview) => {
      const renderer = new Renderer({
        width: 20,
        height: 2,
        crop: null,
        chromaKey: null,
        isPreview,
      });
      const context2d = new OffscreenCanvas(20, 2).getContext("2d");
      context2d.drawImage(renderer.renderFrame(image, edits, null, false), 0, 0);
      const { data } = context2d.getImageData(0, 0, 20, 1);
      return [...Array(20).keys()].filter((column) => data[4 * column] === 0);
    });
  });
  assert.deepEqual(blackColumns, [
    [9, 10],
    [6, 7, 8, 9, 10, 11, 12, 13],
  ]);
});
