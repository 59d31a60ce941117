import assert from "node:assert/strict";
import { test } from "node:test";

import { retryAssertion, waitUntil } from "../support/wait.js";
import { runTool } from "./ffmpeg.js";
import { ObsWhipOutput, encodePictures } from "./obs-whip.js";
import { EncoderSession, buildApiUrl } from "./session.js";
import { openWhipPage } from "./whip-page.js";

/** The stage would give the rendition a width of 320, so a width of 160 is the encoder's. */
const [SOURCE_WIDTH, LAYER_WIDTH] = [640, 160];

/** Runs in the page. */
async function publishLayers(url) {
  const media = await navigator.mediaDevices.getUserMedia({ video: { width: 640, height: 360 } });
  const connection = (globalThis.connection = new RTCPeerConnection());
  const sendEncodings = [
    { rid: "full", scaleResolutionDownBy: 1, maxBitrate: 300_000 },
    { rid: "quarter", scaleResolutionDownBy: 4, maxBitrate: 100_000 },
  ];
  const { codecs } = RTCRtpSender.getCapabilities("video");
  connection
    .addTransceiver(media.getTracks()[0], { direction: "sendonly", sendEncodings })
    .setCodecPreferences(codecs.filter(({ mimeType }) => mimeType === "video/H264"));
  await connection.setLocalDescription();
  const headers = { "content-type": "application/sdp" };
  const body = connection.localDescription.sdp;
  const response = await fetch(url, { method: "POST", headers, body });
  const sdp = await response.text();
  if (!response.ok) return JSON.parse(sdp).detail;
  await connection.setRemoteDescription({ type: "answer", sdp });
}

/** Returns when the publisher has applied the change. */
async function declareRendition(session) {
  const renditions = [{ name: "low", bitrate_bps: 400_000, size: { width: 320, height: 180 } }];
  const { version } = await session.cluster.submitChange([
    { op: "update_track", track: "host-00/camera", bitrate_bps: 1_500_000, renditions },
  ]);
  await waitUntil("the publisher has the rendition", async () => {
    const response = await fetch(buildApiUrl(session.publisher, "/v1/status"));
    return (await response.json()).manifest_version >= version;
  });
}

/** Draws the camera in a slot of `side`, and waits for a keyframe that is `expectedWidth` wide. */
async function assertWidthInSlot(session, side, expectedWidth) {
  const region = { x: 0, y: 0, width: side, height: side };
  const layout = { slots: [{ name: "main", source: "host-00/camera", region }] };
  const start = session.frames.camera.length;
  await session.cluster.submitChange([{ op: "set_layout", host: session.subscriber.name, layout }]);
  await retryAssertion(() => {
    const { payload } = session.frames.camera.slice(start).findLast((it) => it.keyframe) ?? {};
    const command = "ffprobe -v error -show_entries stream=width -of csv=p=0 -f h264 -";
    assert.equal(payload && Number(runTool(command, payload).stdout), expectedWidth);
  });
}

test("the simulcast layers of OBS are the source and its declared rendition", async (context) => {
  const session = await EncoderSession.startForTest(context);
  await declareRendition(session);
  const layers = [SOURCE_WIDTH, LAYER_WIDTH].map((width) => {
    return encodePictures(`testsrc2=size=${width}x${(width * 9) / 16}`, "-b:v 200k");
  });
  const output = new ObsWhipOutput(session, { layers });
  await assertWidthInSlot(session, 1 / 6, LAYER_WIDTH);
  await assertWidthInSlot(session, 1, SOURCE_WIDTH);
  // OBS disconnects unless the answer has every layer.
  assert.match(output.answer, /a=simulcast:recv 0;1\r\n/);
});

test("Chromium's simulcast needs a declared rendition, and then feeds it", async (context) => {
  const session = await EncoderSession.startForTest(context);
  const { page } = await openWhipPage(session);
  const url = buildApiUrl(session.publisher, "/v1/whip?video=camera");
  assert.match(await page.evaluate(publishLayers, url), /no declared rendition for layer_index=1/);
  await declareRendition(session);
  assert.equal(await page.evaluate(publishLayers, url), undefined);
  await retryAssertion(async () => {
    const { streams } = (await session.listConnections()).find(({ open }) => open);
    const fedStreams = streams.filter((stream) => stream.passed_frames >= 30);
    assert.deepEqual(
      fedStreams.map((stream) => stream.track),
      ["camera", "camera/low"],
    );
  });
});
