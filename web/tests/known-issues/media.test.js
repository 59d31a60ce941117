// Open bugs that need real encoders or a browser. Each test asserts the correct behavior, and fails.
import assert from "node:assert/strict";
import { test } from "node:test";
import { setTimeout as sleep } from "node:timers/promises";

import { EncoderSession, buildApiUrl } from "../encoders/session.js";
import { openWhipPage, publishVideoTracks } from "../encoders/whip-page.js";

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
