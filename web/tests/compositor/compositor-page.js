import assert from "node:assert/strict";

import { PNG } from "pngjs";

import { createPage } from "../support/browser.js";
import { BARCODE_BIT_COUNT } from "../support/encoder.js";
import { retryAssertion, waitUntil } from "../support/wait.js";
import { installProbe } from "./probe.js";

const COLORS = {
  transparent: [0, 0, 0, 0],
  black: [0, 0, 0, 255],
  white: [255, 255, 255, 255],
  red: [255, 0, 0, 255],
  green: [0, 255, 0, 255],
  blue: [0, 0, 255, 255],
  yellow: [255, 255, 0, 255],
  magenta: [255, 0, 255, 255],
  cyan: [0, 255, 255, 255],
};
const COLOR_TOLERANCE = 16;

function classifyPixel(pixel) {
  const isNear = (color) =>
    color.every((level, index) => Math.abs(level - pixel[index]) <= COLOR_TOLERANCE);
  return Object.keys(COLORS).find((name) => isNear(COLORS[name])) ?? `rgba(${pixel.join()})`;
}

/** The compositor page of one host, observed only through its pixels and its audio. */
export class CompositorPage {
  static async open(
    browser,
    host,
    { parameters, viewport = { width: 640, height: 360 }, initScript } = {},
  ) {
    const { page, errors } = await createPage(browser, viewport);
    // OBS logs each console error with the URL of its source.
    const logLines = [];
    page.on("console", (message) => logLines.push(`${message.text()} (${message.location().url})`));
    await page.addInitScript(installProbe, BARCODE_BIT_COUNT);
    if (initScript) await page.addInitScript(initScript);
    await page.goto(
      `${host.api_url}/compositor?${new URLSearchParams({ token: host.token, ...parameters })}`,
    );
    return Object.assign(new CompositorPage(), { page, errors, logLines });
  }

  async close() {
    await this.page.close();
    assert.deepEqual(this.errors, []);
  }

  /** Waits for one screenshot that has each `[x, y, color]`, with x and y in fractions of the page. */
  waitForColors(expectedPoints) {
    return retryAssertion(async () => {
      const { width, height, data } = PNG.sync.read(
        await this.page.screenshot({ omitBackground: true }),
      );
      const actualPoints = expectedPoints.map(([x, y]) => {
        const offset = 4 * (Math.floor(y * height) * width + Math.floor(x * width));
        return [x, y, classifyPixel(data.subarray(offset, offset + 4))];
      });
      assert.deepEqual(actualPoints, expectedPoints);
    });
  }

  /** Returns every picture that the page has shown, in any slot. */
  async listPictures() {
    const pictures = JSON.parse(
      await this.page.evaluate(() => JSON.stringify(window.probe.pictures)),
    );
    return pictures.map((picture) => ({ ...picture, color: classifyPixel(picture.pixel) }));
  }

  /** Returns all pictures once one of them satisfies `predicate`. */
  waitForPicture(predicate) {
    return waitUntil(`a picture satisfies ${predicate}`, async () => {
      const pictures = await this.listPictures();
      return pictures.some(predicate) && pictures;
    });
  }

  /** Returns the level in the mix, in decibels, of each frequency in `tonesHz`. */
  measureTones(tonesHz) {
    return this.page.evaluate((frequencies) => {
      const { analyser } = window.probe;
      const spectrum = new Float32Array(analyser.frequencyBinCount);
      analyser.getFloatFrequencyData(spectrum);
      return frequencies.map((frequency) => {
        const bin = Math.round((frequency * analyser.fftSize) / analyser.context.sampleRate);
        const power = spectrum
          .subarray(bin - 8, bin + 9)
          .reduce((sum, level) => sum + 10 ** (level / 10), 0);
        return 10 * Math.log10(power);
      });
    }, tonesHz);
  }
}
