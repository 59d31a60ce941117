import assert from "node:assert/strict";

import { runTool } from "../encoders/ffmpeg.js";
import { createPage, launchBrowser } from "../support/browser.js";
import { retryAssertion, waitUntil } from "../support/wait.js";

/** An Opus packet of digital silence has only a header. */
const MAX_SILENT_PACKET_BYTES = 3;
const MAX_BLACK_LEVEL = 8;
/** One row of 8 pixels. The fake camera's background is green, with a luma of 0. */
const PICTURE_BYTES = 8 * 3;

/** The talent's page in a browser with a fake camera, window and microphone. */
export class TalentPage {
  static async open(session, { url, extraArguments = [], pageOptions, initScript } = {}) {
    const browser = await launchBrowser([
      "--use-fake-device-for-media-stream=fps=10",
      "--use-fake-ui-for-media-stream",
      ...extraArguments,
    ]);
    const viewport = { width: 1366, height: 768 };
    const context = await browser.newContext({ viewport, locale: "en-US", ...pageOptions });
    const { page, errors } = await createPage(context);
    session.addCleanup(async () => {
      await browser.close();
      assert.deepEqual(errors, []);
    });
    if (initScript) await page.addInitScript(initScript);
    const { api_url: apiUrl, token } = session.publisher;
    await page.goto(url ?? `${apiUrl}/#token=${token}`);
    return Object.assign(new TalentPage(), { page, session });
  }

  getCard(trackName) {
    return this.page.getByRole("region", { name: trackName, exact: true });
  }

  clickButton(name, trackName) {
    const scope = trackName ? this.getCard(trackName) : this.page;
    return scope.getByRole("button", { name, exact: true }).click();
  }

  /** Waits until the card of `trackName`, or else the page, has `pattern` in its visible text. */
  waitForText(pattern, trackName) {
    const scope = trackName ? this.getCard(trackName) : this.page.locator("body");
    return retryAssertion(async () => assert.match(await scope.innerText(), pattern));
  }

  /** Puts the camera and the microphone on air, and waits until the subscriber has both. */
  async goOnAir() {
    await this.clickButton("Use a camera", "camera");
    await this.clickButton("Use a microphone", "voice");
    await this.waitForText(/Preview only/, "camera");
    await this.clickButton("Go on air");
    await this.waitForSound();
    await this.session.waitForFrames(["camera"], 5);
  }

  waitForSound() {
    const { voice } = this.session.frames;
    const startIndex = voice.length;
    return waitUntil("the voice has sound", () => voice.slice(startIndex).some(hasSound));
  }
}

export function hasSound({ payload }) {
  return payload.length > MAX_SILENT_PACKET_BYTES;
}

export async function getSessionTimeUs({ api_url: apiUrl, token }) {
  return (await (await fetch(`${apiUrl}/v1/clock?token=${token}`)).json()).timestamp_us;
}

/** Decodes `frames`, and adds `isBlack` and `isLeftBlack` to those that a decoder can show. */
export function inspectPictures(frames) {
  let isDecodable = false;
  const decodable = frames.filter(({ keyframe, gap, payload }) => {
    return (isDecodable = payload.length > 0 && (keyframe || (isDecodable && !gap)));
  });
  const { stdout } = runTool(
    `ffmpeg -loglevel error -threads 1 -f h264 -i - -fps_mode passthrough
    -vf scale=8:1:flags=area+full_chroma_int -pix_fmt rgb24 -f rawvideo -`,
    Buffer.concat(decodable.map(({ payload }) => payload)),
  );
  assert.equal(stdout.length, decodable.length * PICTURE_BYTES);
  return decodable.map((frame, index) => {
    const levels = stdout.subarray(index * PICTURE_BYTES, (index + 1) * PICTURE_BYTES);
    const isBlack = levels.every((level) => level <= MAX_BLACK_LEVEL);
    return { ...frame, isBlack, isLeftBlack: levels[1] <= MAX_BLACK_LEVEL };
  });
}
