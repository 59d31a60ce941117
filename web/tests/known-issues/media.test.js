// Open bugs that need real encoders or a browser. Each test asserts the correct behavior, and fails.
import assert from "node:assert/strict";
import { test } from "node:test";
import { setTimeout as sleep } from "node:timers/promises";

import { CompositorPage } from "../compositor/compositor-page.js";
import { H264_OPTIONS, LOW_DELAY_OPTIONS, buildSourceOptions } from "../encoders/ffmpeg.js";
import { EncoderSession, buildApiUrl } from "../encoders/session.js";
import { openWhipPage } from "../encoders/whip-page.js";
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

function startEncoder(session, url, videoOptions = "") {
  return session.startFfmpeg(`${buildSourceOptions()} ${H264_OPTIONS} ${LOW_DELAY_OPTIONS}
    ${videoOptions} -c:a aac -f mpegts ${url}`);
}

/** Returns after the only IDR picture. Scene cut detection would insert others. */
async function startIntraRefreshEncoder(session) {
  await startEncoder(
    session,
    buildApiUrl(session.publisher, "/v1/ingest"),
    "-sc_threshold 0 -intra-refresh 1",
  );
  await assertWithinTimeout(
    async () => (await session.listConnections())[0]?.streams[0]?.passed_frames >= 5,
    "setup failed: the encoder is not published",
  );
}

test("a later compositor page shows a stream with intra refresh", KNOWN_ISSUE, async (context) => {
  const session = await EncoderSession.startForTest(context);
  const layout = { slots: [{ name: "main", source: "host-00/camera" }] };
  await session.cluster.submitChange([{ op: "set_layout", host: session.subscriber.name, layout }]);
  const browser = await launchBrowser();
  session.addCleanup(() => browser.close());
  await startIntraRefreshEncoder(session);
  const page = await CompositorPage.open(browser, session.subscriber);
  const isSourcePicture = ({ color }) => !["transparent", "black"].includes(color);
  const hasPicture = async () => (await page.listPictures()).some(isSourcePicture);
  await assertWithinTimeout(hasPicture, "the page shows no picture");
});

test("a later media stage masks a stream with intra refresh", KNOWN_ISSUE, async (context) => {
  const session = await EncoderSession.startForTest(context);
  // The stage does not run while the track has no subscriber.
  const subscription = { host: session.subscriber.name, track: "host-00/camera" };
  await session.cluster.submitChange([{ op: "unsubscribe", ...subscription }]);
  await startIntraRefreshEncoder(session);
  await session.cluster.submitChange([{ op: "subscribe", ...subscription }]);
  await waitForCameraFrames(session, 1);
  await session.submitEdit("camera", { type: "mask", x: 0, y: 0.5, width: 1, height: 0.5 });
  const isMasked = ({ edits, payload }) => edits.length > 0 && payload.length > 0;
  await assertWithinTimeout(
    () => session.frames.camera.some(isMasked),
    "no masked picture arrives",
  );
});

/** Runs in the page. Publishes one video track of noise for each of `rotations`, in degrees. */
async function publishVideoTracks({ url, rotations }) {
  const connection = (globalThis.connection = new RTCPeerConnection({
    bundlePolicy: "max-bundle",
  }));
  const canvas = new OffscreenCanvas(320, 180);
  const image = new ImageData(canvas.width, canvas.height);
  for (const rotation of rotations) {
    const track = new globalThis.MediaStreamTrackGenerator({ kind: "video" });
    const writer = track.writable.getWriter();
    setInterval(() => {
      crypto.getRandomValues(image.data.subarray(0, 65_536));
      canvas.getContext("2d").putImageData(image, 0, 0);
      writer.write(new VideoFrame(canvas, { timestamp: performance.now() * 1000, rotation }));
    }, 33);
    const { codecs } = RTCRtpSender.getCapabilities("video");
    connection
      .addTransceiver(track, { direction: "sendonly" })
      .setCodecPreferences(codecs.filter(({ mimeType }) => mimeType === "video/H264"));
  }
  await connection.setLocalDescription();
  const headers = { "content-type": "application/sdp" };
  const response = await fetch(url, {
    method: "POST",
    headers,
    body: connection.localDescription.sdp,
  });
  await connection.setRemoteDescription({ type: "answer", sdp: await response.text() });
}

/** Publishes `camera` and `screen` from Chromium. Returns the page once `camera` is delivered. */
async function startWhipPublisher(session, screenRotation) {
  const { page } = await openWhipPage(session);
  const url = buildApiUrl(session.publisher, "/v1/whip");
  await page.evaluate(publishVideoTracks, { url, rotations: [0, screenRotation] });
  await waitForCameraFrames(session, 1);
  return page;
}

test("Chromium keeps each video track to its own bitrate", KNOWN_ISSUE, async (context) => {
  const session = await EncoderSession.startForTest(context);
  const declaredBps = 150_000;
  await session.cluster.submitChange([
    { op: "update_track", track: "host-00/screen", bitrate_bps: declaredBps, renditions: [] },
  ]);
  const page = await startWhipPublisher(session, 0);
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

test("Chromium sends video for a rotated VideoFrame", KNOWN_ISSUE, async (context) => {
  const session = await EncoderSession.startForTest(context);
  await startWhipPublisher(session, 90);
  await assertWithinTimeout(() => session.frames.screen.length > 0, "no rotated picture arrives");
});
