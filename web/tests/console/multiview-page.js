import assert from "node:assert/strict";

import { PNG } from "pngjs";

import { installProbe } from "../compositor/probe.js";
import { BARCODE_BIT_COUNT } from "../support/encoder.js";
import { startMonitor } from "../support/monitor.js";
import { retryAssertion } from "../support/wait.js";
import { ConsolePage } from "./console-page.js";

const COLORS = { red: [255, 0, 0], blue: [0, 0, 255], magenta: [255, 0, 255] };

export async function openMultiview(show, viewport) {
  const monitor = await startMonitor(show.cluster);
  show.deferCleanup(() => monitor.stop("SIGKILL"));
  const tab = await ConsolePage.open(show.browser, show.cluster);
  show.deferCleanup(() => assert.deepEqual(tab.errors, []));
  await tab.page.setViewportSize(viewport);
  await tab.page.addInitScript(installProbe, BARCODE_BIT_COUNT);
  await tab.page.goto(monitor.url);
  return { monitor, tab };
}

/** Returns the page coordinates of the pixels of `color` in `locator`, or null if it has none. */
export async function findColorBounds(locator, color) {
  const clip = await locator.boundingBox();
  const { width, data } = PNG.sync.read(await locator.page().screenshot({ clip }));
  const bounds = { left: Infinity, top: Infinity, right: 0, bottom: 0 };
  for (let index = 0; index < data.length / 4; index++) {
    if (COLORS[color].some((level, channel) => Math.abs(data[4 * index + channel] - level) > 60))
      continue;
    const [x, y] = [clip.x + (index % width), clip.y + Math.floor(index / width)];
    [bounds.left, bounds.right] = [Math.min(bounds.left, x), Math.max(bounds.right, x + 1)];
    [bounds.top, bounds.bottom] = [Math.min(bounds.top, y), Math.max(bounds.bottom, y + 1)];
  }
  return bounds.right > 0 ? bounds : null;
}

export function waitForColors(locator, expectedColors) {
  return retryAssertion(async () => {
    const colors = [];
    for (const color of Object.keys(COLORS))
      if (await findColorBounds(locator, color)) colors.push(color);
    assert.deepEqual(colors, expectedColors);
  });
}
