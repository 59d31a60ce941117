// Open bugs that need real encoders or a browser. Each test asserts the correct behavior, and fails.
import assert from "node:assert/strict";
import { once } from "node:events";
import { test } from "node:test";
import { setTimeout as sleep } from "node:timers/promises";

import { PNG } from "pngjs";
import WebSocket from "ws";

import { CompositorPage } from "../compositor/compositor-page.js";
import { H264_OPTIONS, LOW_DELAY_OPTIONS, runTool } from "../encoders/ffmpeg.js";
import { EncoderSession, buildApiUrl } from "../encoders/session.js";
import { openWhipPage, publishVideoTracks } from "../encoders/whip-page.js";
import { launchBrowser } from "../support/browser.js";

const KNOWN_ISSUE = { todo: "known issue" };
const TIMEOUT_MS = 4000;
const POLL_INTERVAL_MS = 100;

/** Fails with `message` unless `isSatisfied` returns a truthy value within `TIMEOUT_MS`. */
async function assertWithinTimeout(isSatisfied, message) {
  const deadline = performance.now() + TIMEOUT_MS;
  while (!(await isSatisfied())) {
    assert(performance.now() < deadline, message);
    await sleep(POLL_INTERVAL_MS);
  }
}

function waitForCameraFrames(session, frameCount) {
  const hasFrames = () => session.frames.camera.length >= frameCount;
  return assertWithinTimeout(hasFrames, `setup failed: fewer than frameCount=${frameCount} frames`);
}

/** Publishes `camera` and `screen` from Chromium. Returns the page once `camera` is delivered. */
async function startWhipPublisher(session) {
  const { page } = await openWhipPage(session);
  const url = buildApiUrl(session.publisher, "/v1/whip");
  await page.evaluate(publishVideoTracks, { url, rotations: [0, 0] });
  await waitForCameraFrames(session, 1);
  return page;
}

test("Chromium keeps each video track to its own bitrate", KNOWN_ISSUE, async (context) => {
  const session = await EncoderSession.startForTest(context);
  const declaredBps = 150_000;
  await session.cluster.submitChange([
    { op: "update_track", track: "host-00/screen", bitrate_bps: declaredBps, renditions: [] },
  ]);
  const page = await startWhipPublisher(session);
  const deadline = performance.now() + TIMEOUT_MS;
  while (performance.now() < deadline) {
    const targetBps = await page.evaluate(async () => {
      const reports = await globalThis.connection.getSenders()[1].getStats();
      return [...reports.values()].find(({ type }) => type === "outbound-rtp")?.targetBitrate ?? 0;
    });
    assert(targetBps <= 1.5 * declaredBps, `targetBps=${targetBps} declaredBps=${declaredBps}`);
    await sleep(POLL_INTERVAL_MS);
  }
});

const WHITE_PICTURE = `ffmpeg -f lavfi -i color=white:s=160x90 -frames 1 ${H264_OPTIONS} ${LOW_DELAY_OPTIONS}`;
/** Exceeds the 3 s for which a picture is held. */
const STILL_TIME_MS = 4500;

test("the compositor page keeps a still picture", KNOWN_ISSUE, async (context) => {
  const session = await EncoderSession.startForTest(context);
  const layout = { slots: [{ name: "main", source: "host-00/camera" }] };
  await session.cluster.submitChange([{ op: "set_layout", host: session.subscriber.name, layout }]);
  const browser = await launchBrowser();
  session.addCleanup(() => browser.close());
  const page = await CompositorPage.open(browser, session.subscriber);
  const socket = new WebSocket(buildApiUrl(session.publisher, "/v1/publish/camera"));
  session.addCleanup(() => socket.terminate());
  await once(socket, "open");
  const metadata = Buffer.from(JSON.stringify({ keyframe: true }));
  const slide = runTool(`${WHITE_PICTURE} -f h264 -`).stdout;
  const isShown = async () => {
    const { data } = PNG.sync.read(await page.page.screenshot({ omitBackground: true }));
    return data.every((level) => level > 240);
  };
  await assertWithinTimeout(() => {
    socket.send(Buffer.concat([Buffer.from([0, 0, 0, metadata.length]), metadata, slide]));
    return isShown();
  }, "setup failed: the page shows no picture");
  await sleep(STILL_TIME_MS);
  assert(await isShown(), "the still picture is gone");
});
