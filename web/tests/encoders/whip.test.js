import assert from "node:assert/strict";
import { existsSync } from "node:fs";
import { test } from "node:test";

import { retryAssertion, waitUntil } from "../support/wait.js";
import {
  H264_OPTIONS,
  assertIncreasingTimestamps,
  buildSourceOptions,
  checkRecording,
  probeRecording,
  runTool,
  startRecording,
} from "./ffmpeg.js";
import { BITRATES_BPS, EncoderSession, FIRST_TRACKS_QUERY, buildApiUrl } from "./session.js";
import { openWhipPage, publishVideoTracks } from "./whip-page.js";

const INSTALLED_FFMPEG = `${import.meta.dirname}/../../../target/whip-ffmpeg/bin/ffmpeg`;
const WHIP_FFMPEG =
  process.env.WHIP_FFMPEG ?? (existsSync(INSTALLED_FFMPEG) ? INSTALLED_FFMPEG : "ffmpeg");
const ENCODER_OPTIONS = `${buildSourceOptions()} ${H264_OPTIONS} -tune zerolatency -c:a libopus -ac 2`;
const GSTREAMER_PYTHON = process.env.GSTREAMER_PYTHON ?? "/usr/bin/python3";
const MISSING_MUXER_MESSAGE = `WHIP_FFMPEG=${WHIP_FFMPEG} has no WHIP muxer; see scripts/install-test-tools`;
const hasWhipMuxer = runTool(`${WHIP_FFMPEG} -muxers`).stdout.includes(" whip ");

test("Chromium keeps to the declared bitrate, sends a keyframe for a new reader, and disconnects", async (context) => {
  const session = await EncoderSession.startForTest(context);
  const { page, sendOffer } = await openWhipPage(session);
  const refusal = await sendOffer("video/VP8");
  assert.equal(refusal.status, 422);
  assert.match(JSON.parse(refusal.body).detail, /codec="VP8" is not supported/);
  const { status, location, body } = await sendOffer();
  assert.equal(status, 201, body);
  await session.waitForFrames(["camera", "voice"], 45);

  const assertBitrateLimit = async (expectedBps) => {
    const reports = await page.evaluate(async () => [
      ...(await globalThis.connection.getStats()).values(),
    ]);
    const { availableOutgoingBitrate } = reports.find((report) => report.availableOutgoingBitrate);
    assert.equal(availableOutgoingBitrate, expectedBps);
  };
  await retryAssertion(() => assertBitrateLimit(BITRATES_BPS.video));

  // Chromium sends a further keyframe only on request, and the output starts at one.
  const recording = await startRecording(session.buildOutputUrl("track=camera&track=voice"));
  await waitUntil("the output has 30 video frames", async () => {
    const [{ streams }] = await session.listConnections(session.subscriber);
    return streams[0].passed_frames >= 30;
  });
  const bytes = recording.stop();
  assert.deepEqual(
    probeRecording(bytes).streams.map((stream) => stream.codec_name),
    ["h264", "opus"],
  );
  assert.equal(
    String(runTool("ffmpeg -loglevel error -i - -enc_time_base -1 -f null -", bytes).stderr),
    "",
  );
  Object.values(session.frames).forEach(assertIncreasingTimestamps);

  await session.cluster.submitChange([
    { op: "update_track", track: "host-00/camera", bitrate_bps: 400_000, renditions: [] },
  ]);
  await retryAssertion(() => assertBitrateLimit(400_000));

  assert.equal(
    (await fetch(buildApiUrl(session.publisher, location), { method: "DELETE" })).status,
    200,
  );
  await waitUntil("the connection closes", async () => !(await session.listConnections())[1].open);
});

const skip = !hasWhipMuxer && !process.env.CI && MISSING_MUXER_MESSAGE;
test(
  "ffmpeg publishes with lip sync and replaces an earlier connection",
  { skip },
  async (context) => {
    assert(hasWhipMuxer, MISSING_MUXER_MESSAGE);
    const session = await EncoderSession.startForTest(context);
    const { api_url: apiUrl, token } = session.publisher;
    const recording = await startRecording(session.buildOutputUrl("track=camera&track=voice"));
    for (const [index, profile] of ["baseline", "high"].entries()) {
      const options = `${buildSourceOptions()} ${H264_OPTIONS} -tune zerolatency -profile:v ${profile}
      -c:a libopus -ac 2 -f whip -authorization ${token} ${apiUrl}/v1/whip?${FIRST_TRACKS_QUERY}`;
      await session.startFfmpeg(options, WHIP_FFMPEG);
      await waitUntil(`only connection ${index} is open`, async () => {
        return (await session.listConnections()).findIndex(({ open }) => open) === index;
      });
      await session.waitForFrames(["camera", "voice"], 75);
    }
    checkRecording(recording.stop(), ["h264", "opus"]);
    Object.values(session.frames).forEach(assertIncreasingTimestamps);
  },
);

async function checkRecovery(session) {
  await session.waitForFrames(["camera", "voice"], 10);
  await session.restartPublisher("SIGKILL");
  await session.waitForFrames(["camera", "voice"], 30);
}

test("ffmpeg's fifo muxer resumes over HTTP after the host crashes", async (context) => {
  const session = await EncoderSession.startForTest(context);
  await session.startFfmpeg(`${ENCODER_OPTIONS} -f fifo -fifo_format mpegts -attempt_recovery 1
    -recover_any_error 1 -recovery_wait_time 1 -drop_pkts_on_overflow 1 -restart_with_keyframe 1
    -format_opts pes_payload_size=0:flush_packets=1 ${session.buildIngestUrl()}`);
  await checkRecovery(session);
});

test("ffmpeg in a loop resumes over WHIP after the host crashes", { skip }, async (context) => {
  const session = await EncoderSession.startForTest(context);
  const { api_url: apiUrl, token } = session.publisher;
  const command = `${WHIP_FFMPEG} -nostdin ${ENCODER_OPTIONS} -f whip -authorization ${token} ${apiUrl}/v1/whip?${FIRST_TRACKS_QUERY}`;
  const script = 'until "$@"; do sleep 1; done';
  await session.startProcess("sh", ["-c", script, "sh", ...command.split(/\s+/)]);
  await checkRecovery(session);
});

for (const options of ["tune=zerolatency", "speed-preset=veryfast bframes=2 rc-lookahead=0"]) {
  test(`GStreamer publishes with its own certificate and ${options}`, async (context) => {
    const session = await EncoderSession.startForTest(context);
    const recording = await startRecording(session.buildOutputUrl("track=camera"));
    const script = `${import.meta.dirname}/gstreamer-whip.py`;
    const url = buildApiUrl(session.publisher, `/v1/whip?${FIRST_TRACKS_QUERY}`);
    await session.startProcess(GSTREAMER_PYTHON, [script, url, options]);
    await session.waitForFrames(["camera", "voice"], 75);
    const command = "ffmpeg -loglevel error -i - -enc_time_base -1 -f null -";
    assert.equal(String(runTool(command, recording.stop()).stderr), "");
  });
}

test("invalid WHIP requests are refused", async (context) => {
  const { publisher } = await EncoderSession.startForTest(context);
  const [url, publicUrl] = [buildApiUrl(publisher, "/v1/whip"), `${publisher.api_url}/v1/whip`];
  for (const [method, requestUrl, contentType, expectedStatus] of [
    ["POST", publicUrl, "application/sdp", 401],
    ["POST", url, "text/plain", 415],
    ["POST", url, "application/sdp", 400],
    ["DELETE", `${publicUrl}/1`, "text/plain", 401],
    ["DELETE", buildApiUrl(publisher, "/v1/whip/1"), "text/plain", 404],
    ["PATCH", buildApiUrl(publisher, "/v1/whip/1"), "application/trickle-ice-sdpfrag", 405],
    ["OPTIONS", publicUrl, "text/plain", 200],
  ]) {
    const response = await fetch(requestUrl, {
      method,
      headers: { "content-type": contentType },
      body: "v=0",
    });
    assert.equal(response.status, expectedStatus, `${method} ${requestUrl}`);
  }
});

test("a VideoFrame of Chromium with a rotation is delivered upright", async (context) => {
  const session = await EncoderSession.startForTest(context);
  const { page } = await openWhipPage(session);
  const url = buildApiUrl(session.publisher, "/v1/whip?video=camera&video=screen");
  await page.evaluate(publishVideoTracks, { url, rotations: [90, 270] });
  await session.waitForFrames(["camera", "screen"], 5);
  for (const [name, noisyIndex] of [
    ["camera", 1],
    ["screen", 0],
  ]) {
    const { payload } = session.frames[name].find(({ keyframe }) => keyframe);
    const probe = "ffprobe -v error -of json -show_entries stream=width,height -f h264 -";
    const [{ width, height }] = JSON.parse(runTool(probe, payload).stdout).streams;
    assert(height > width, `width=${width} height=${height}`);
    const command =
      "ffmpeg -v error -f h264 -i - -vf scale=2:1:flags=area -pix_fmt gray -f rawvideo -";
    const levels = runTool(command, payload).stdout;
    assert(levels[noisyIndex] > levels[1 - noisyIndex] + 10, `levels=${[...levels]} track=${name}`);
  }
});
