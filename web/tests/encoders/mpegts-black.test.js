import assert from "node:assert/strict";
import { once } from "node:events";
import { mkdtemp, rm } from "node:fs/promises";
import http from "node:http";
import { tmpdir } from "node:os";
import path from "node:path";
import { test } from "node:test";

import WebSocket from "ws";

import { retryAssertion } from "../support/wait.js";
import {
  H264_OPTIONS,
  LOW_DELAY_OPTIONS,
  probeRecording,
  runTool,
  startRecording,
} from "./ffmpeg.js";
import { EncoderSession, buildApiUrl } from "./session.js";
import { openWhipPage } from "./whip-page.js";

const TRACKS = ["camera", "voice"];
const SOURCES = "color=white:size=160x90:rate=25,realtime;sine=sample_rate=48000,arealtime";
const TICKS_PER_SECOND = 90_000;

function startEncoder(session) {
  return session.startFfmpeg(`-filter_complex ${SOURCES} ${H264_OPTIONS} ${LOW_DELAY_OPTIONS}
    -c:a libopus -ac 2 -f mpegts ${session.buildIngestUrl()}`);
}

function decodeRecording(bytes, options) {
  return [...runTool(`ffmpeg -v error -f mpegts -i - ${options} -`, bytes).stdout];
}

/** Returns the mean luma of each picture. */
function decodeLuma(bytes) {
  return decodeRecording(bytes, "-fps_mode passthrough -s 1x1 -pix_fmt gray -f rawvideo");
}

function getBytes(recording) {
  return Buffer.concat(recording.chunks.map(({ data }) => data));
}

function waitForLuma(recording, expected) {
  return retryAssertion(() => assert.equal(decodeLuma(getBytes(recording)).at(-1), expected));
}

test("a recording that starts under blank and mute has both tracks in their formats", async (context) => {
  const session = await EncoderSession.startForTest(context);
  const blankId = await session.submitEdit("camera", { type: "blank" });
  const muteId = await session.submitEdit("voice", { type: "mute" });
  await startEncoder(session);
  await session.waitForFrames(TRACKS, 5);
  const localUrl = buildApiUrl(session.publisher, `/v1/output/${session.publisher.name}`);
  const recordings = await Promise.all([session.buildOutputUrl(), localUrl].map(startRecording));
  await session.waitForFrames(TRACKS, 40);
  for (const bytes of recordings.map(getBytes)) {
    const formats = probeRecording(bytes).streams.map((stream) => [
      stream.codec_name,
      stream.width,
    ]);
    assert.deepEqual(formats, [
      ["h264", 160],
      ["opus", undefined],
    ]);
    assert.deepEqual(new Set(decodeLuma(bytes)), new Set([0]));
    assert.deepEqual(new Set(decodeRecording(bytes, "-f s8")), new Set([0]));
  }
  assert(TRACKS.every((name) => session.frames[name].every(({ payload }) => payload.length === 0)));

  await session.submitEdit("voice", { type: "clear", edit_id: muteId });
  await session.submitEdit("camera", { type: "clear", edit_id: blankId });
  await session.waitForFrames(TRACKS, 25);
  for (const recording of recordings) {
    await waitForLuma(recording, 255);
    assert(decodeRecording(recording.stop(), "-f s8").some((sample) => sample !== 0));
  }
});

/** Returns the seconds from the last white picture to the first black one after it. */
function measureHoldS(bytes) {
  const { streams, packets } = probeRecording(bytes);
  const pictures = packets.filter((packet) => streams[packet.stream_index].codec_name === "h264");
  const index = decodeLuma(bytes).lastIndexOf(255);
  return (pictures[index + 1].pts - pictures[index].pts) / TICKS_PER_SECOND;
}

test("the output turns black when its source stops, is blanked without frames, or is removed", async (context) => {
  const session = await EncoderSession.startForTest(context);
  const recording = await startRecording(session.buildOutputUrl("track=camera&track=voice"));
  const encoder = await startEncoder(session);
  await session.waitForFrames(TRACKS, 25);
  await waitForLuma(recording, 255);
  await encoder.stop("SIGKILL");
  await waitForLuma(recording, 0);
  assert.equal(measureHoldS(getBytes(recording)), 3);

  const secondEncoder = await startEncoder(session);
  await waitForLuma(recording, 255);
  await secondEncoder.stop("SIGKILL");
  const blankId = await session.submitEdit("camera", { type: "blank" });
  await waitForLuma(recording, 0);
  assert(measureHoldS(getBytes(recording)) < 3);
  await session.submitEdit("camera", { type: "clear", edit_id: blankId });

  await startEncoder(session);
  await waitForLuma(recording, 255);
  const track = `${session.publisher.name}/camera`;
  await session.cluster.submitChange([{ op: "unsubscribe", host: session.subscriber.name, track }]);
  await waitForLuma(recording, 0);
  assert(measureHoldS(recording.stop()) < 3);
});

test("a still picture stays in the output until its source ends", async (context) => {
  const session = await EncoderSession.startForTest(context);
  const localUrl = buildApiUrl(session.publisher, `/v1/output/${session.publisher.name}`);
  const recordings = await Promise.all([session.buildOutputUrl(), localUrl].map(startRecording));
  // The picture stands still from the end of its first second to that of its sixth.
  const clipPath = path.join(await mkdtemp(path.join(tmpdir(), "trackmesh-clip-")), "clip.nut");
  session.addCleanup(() => rm(path.dirname(clipPath), { recursive: true }));
  runTool(`ffmpeg -f lavfi -i color=white:size=160x90:rate=25 -f lavfi -i sine=sample_rate=48000
    -t 70 -vf select='not(between(n,25,149))' -fps_mode passthrough ${H264_OPTIONS} -bf 0
    -c:a libopus ${clipPath}`);
  const encoder = await session.startFfmpeg(`-re -i ${clipPath} -c copy -max_interleave_delta 50000
    -pes_payload_size 0 -flush_packets 1 -f mpegts ${session.buildIngestUrl()}`);
  await session.waitForFrames(["camera"], 50);
  for (const recording of recordings) {
    assert.deepEqual(new Set(decodeLuma(getBytes(recording))), new Set([255]));
  }
  process.kill(encoder.pid, "SIGSTOP");
  for (const recording of recordings) {
    await waitForLuma(recording, 0);
    assert(measureHoldS(recording.stop()) < 5);
  }
});

test("a slide whose successor was refused turns black", async (context) => {
  const session = await EncoderSession.startForTest(context);
  const recording = await startRecording(session.buildOutputUrl("track=camera"));
  const socket = new WebSocket(buildApiUrl(session.publisher, "/v1/publish/camera"));
  session.addCleanup(() => socket.terminate());
  await once(socket, "open");
  const slide = runTool(
    `ffmpeg -f lavfi -i color=white:size=160x90 -frames 1 ${H264_OPTIONS} -f h264 -`,
  ).stdout;
  const sendSlide = (fields) => {
    const metadata = Buffer.from(JSON.stringify({ keyframe: true, ...fields }));
    socket.send(Buffer.concat([Buffer.from([0, 0, 0, metadata.length]), metadata, slide]));
  };
  await retryAssertion(() => {
    sendSlide({});
    assert(session.frames.camera.length > 0);
  });
  sendSlide({ timestamp_us: 1 });
  await waitForLuma(recording, 0);
  recording.stop();
});

test("the first picture of an encoder without audio stays until the encoder disconnects", async (context) => {
  const session = await EncoderSession.startForTest(context);
  const recording = await startRecording(session.buildOutputUrl("track=camera"));
  const [videoUrl, url] = ["video=camera", "audio=voice"].map((it) => session.buildIngestUrl(it));
  const request = http.request(videoUrl, { method: "POST" }).on("error", () => {});
  session.addCleanup(() => request.destroy());
  await session.startFfmpeg(`-re -f lavfi -i sine=sample_rate=48000 -c:a libopus -f mpegts ${url}`);
  await session.waitForFrames(["voice"], 1);
  const picture = runTool(`ffmpeg -f lavfi -i color=white:size=160x90 -frames 1 ${H264_OPTIONS}
    ${LOW_DELAY_OPTIONS} -f mpegts -`).stdout;
  request.write(picture);
  await session.waitForFrames(["camera"], 1);
  // 5 s of audio exceed the hold of a picture.
  await session.waitForFrames(["voice"], 250);
  request.destroy();
  await waitForLuma(recording, 0);
  assert(measureHoldS(recording.stop()) > 4);
});

test("the output turns black when a browser stops only its camera", async (context) => {
  const session = await EncoderSession.startForTest(context);
  const recording = await startRecording(session.buildOutputUrl("track=camera"));
  const { page, sendOffer } = await openWhipPage(session);
  await sendOffer();
  // Black has 16 if the decoder takes over the full range of the camera's pictures.
  const isBlack = () => decodeLuma(getBytes(recording)).at(-1) <= 16;
  await session.waitForFrames(["camera", "voice"], 30);
  await retryAssertion(() => assert(!isBlack()));
  await page.evaluate(() => {
    const tracks = globalThis.connection.getSenders().map(({ track }) => track);
    tracks.find(({ kind }) => kind === "video").stop();
  });
  await retryAssertion(() => assert(isBlack(), "the last picture stays"));
  await session.waitForFrames(["voice"], 5);
  recording.stop();
});
