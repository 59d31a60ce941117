import assert from "node:assert/strict";
import { test } from "node:test";
import { setTimeout as sleep } from "node:timers/promises";

import { waitUntil } from "../support/wait.js";
import { EncoderSession, buildApiUrl } from "./session.js";
import { openWhipPage, publishVideoTracks } from "./whip-page.js";

const OBSERVATION_MS = 4000;
const POLL_INTERVAL_MS = 100;

/** Publishes `camera` and `screen` from Chromium. Returns the page once `camera` is delivered. */
async function startWhipPublisher(session) {
  const { page } = await openWhipPage(session);
  const url = buildApiUrl(session.publisher, "/v1/whip?video=camera&video=screen");
  await page.evaluate(publishVideoTracks, { url, rotations: [0, 0] });
  await session.waitForFrames(["camera"], 1);
  return page;
}

test("Chromium keeps each video track to its own bitrate", async (context) => {
  const session = await EncoderSession.startForTest(context);
  const declaredBps = 150_000;
  await session.cluster.submitChange([
    { op: "update_track", track: "host-00/screen", bitrate_bps: declaredBps, renditions: [] },
  ]);
  const page = await startWhipPublisher(session);
  const readTargetBps = (senderIndex) =>
    page.evaluate(async (index) => {
      const reports = await globalThis.connection.getSenders()[index].getStats();
      return [...reports.values()].find(({ type }) => type === "outbound-rtp")?.targetBitrate ?? 0;
    }, senderIndex);
  const deadline = performance.now() + OBSERVATION_MS;
  while (performance.now() < deadline) {
    const targetBps = await readTargetBps(1);
    assert(targetBps <= 1.5 * declaredBps, `targetBps=${targetBps} declaredBps=${declaredBps}`);
    await sleep(POLL_INTERVAL_MS);
  }
  await waitUntil("both tracks are sent, and the limit of one is not that of both", async () => {
    return (await readTargetBps(0)) > 2 * declaredBps && (await readTargetBps(1)) > 0;
  });
});
