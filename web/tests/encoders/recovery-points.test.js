// Streams whose only IDR picture is their first.
import assert from "node:assert/strict";
import { test } from "node:test";

import { CompositorPage } from "../compositor/compositor-page.js";
import { launchBrowser } from "../support/browser.js";
import { waitUntil } from "../support/wait.js";
import { H264_OPTIONS, LOW_DELAY_OPTIONS } from "./ffmpeg.js";
import { EncoderSession } from "./session.js";

const INTRA_REFRESH = "-intra-refresh 1";
const OPEN_GOP = "-x264-params open-gop=1:bframes=2:b-adapt=0:b-pyramid=none";
const B_PYRAMID = "-x264-params intra-refresh=1:bframes=3:b-adapt=0:b-pyramid=normal";

/** Sends a white picture. Scene cut detection would insert IDR pictures. */
function startEncoder(session, url, videoOptions) {
  return session.startFfmpeg(`-re -f lavfi -i color=white:s=160x90:r=25 ${H264_OPTIONS}
    ${LOW_DELAY_OPTIONS} -sc_threshold 0 ${videoOptions} -f mpegts ${url}`);
}

/** Returns after the only IDR picture. */
async function startHttpEncoder(session, videoOptions) {
  await startEncoder(session, session.buildIngestUrl("video=camera"), videoOptions);
  await waitUntil(
    "the encoder is published",
    async () => (await session.listConnections())[0]?.streams[0]?.passed_frames >= 5,
  );
}

/** Returns the frames that the subscriber has received when a later page shows the picture. */
async function showOnLaterPage(session, videoOptions) {
  const layout = { slots: [{ name: "main", source: "host-00/camera" }] };
  await session.cluster.submitChange([{ op: "set_layout", host: session.subscriber.name, layout }]);
  const browser = await launchBrowser();
  session.addCleanup(() => browser.close());
  await startHttpEncoder(session, videoOptions);
  const page = await CompositorPage.open(browser, session.subscriber);
  const pictures = await page.waitForPicture(({ color }) => color === "white");
  assert(pictures.every(({ color }) => ["transparent", "black", "white"].includes(color)));
  return session.frames.camera;
}

test("a later page gets a keyframe of the stage if the encoder has only recovery points", async (context) => {
  const frames = await showOnLaterPage(await EncoderSession.startForTest(context), INTRA_REFRESH);
  await waitUntil("a second keyframe arrives", () => frames.slice(1).some((it) => it.keyframe));
});

for (const videoOptions of [INTRA_REFRESH, OPEN_GOP, B_PYRAMID]) {
  test(`a later page without a stage shows a stream with ${videoOptions}`, async (context) => {
    const session = await EncoderSession.startForTest(context);
    const command = ["env", "TRACKMESH_H264_DECODER=/missing", ...session.publisher.argv];
    await session.restartPublisher("SIGTERM", command);
    const frames = await showOnLaterPage(session, videoOptions);
    assert.equal(frames.slice(1).filter(({ keyframe }) => keyframe).length, 0);
  });

  test(`a later media stage masks a stream with ${videoOptions}`, async (context) => {
    const session = await EncoderSession.startForTest(context);
    // The stage does not run while the track has no subscriber.
    const subscription = { host: session.subscriber.name, track: "host-00/camera" };
    await session.cluster.submitChange([{ op: "unsubscribe", ...subscription }]);
    await startHttpEncoder(session, videoOptions);
    await session.cluster.submitChange([{ op: "subscribe", ...subscription }]);
    await session.waitForFrames(["camera"], 1);
    await session.submitEdit("camera", { type: "mask", x: 0, y: 0.5, width: 1, height: 0.5 });
    const isMasked = ({ edits, payload }) => edits.length > 0 && payload.length > 0;
    await waitUntil("a masked picture arrives", () => session.frames.camera.some(isMasked));
  });
}

test("a pipe whose only IDR picture precedes the join has video", async (context) => {
  const session = await EncoderSession.startForTest(context);
  const source = `ffmpeg -v error -re -f lavfi -i color=white:s=160x90:r=25 ${H264_OPTIONS} \
    ${LOW_DELAY_OPTIONS} -sc_threshold 0 ${INTRA_REFRESH} -f mpegts -`;
  // The first pictures wait in the pipe before the host starts.
  const script = `exec < <(${source}); sleep 1; exec "$@" "--ingest=pipe:?video=camera"`;
  await session.restartPublisher("SIGTERM", ["bash", "-c", script, "-", ...session.publisher.argv]);
  await session.waitForFrames(["camera"], 25);
  assert(session.frames.camera.every(({ keyframe }) => !keyframe));
});
