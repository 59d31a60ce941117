import assert from "node:assert/strict";
import { readFileSync } from "node:fs";
import { getPriority } from "node:os";
import { test } from "node:test";

import WebSocket from "ws";

import { buildBarcodeFilter } from "../support/encoder.js";
import { retryAssertion, waitUntil } from "../support/wait.js";
import { H264_OPTIONS, probeRecording, runTool, startRecording } from "./ffmpeg.js";
import { EncoderSession, buildApiUrl } from "./session.js";
import { openWhipPage } from "./whip-page.js";

const [WIDTH, HEIGHT] = [320, 180];
/** The top half shows the picture's index. The bottom half is white, and the edits hide it. */
const PICTURES =
  `color=white:size=${WIDTH}x${HEIGHT}:rate=25,split[base][counter];` +
  `[counter]${buildBarcodeFilter("N", WIDTH, HEIGHT / 2)}[barcode];[base][barcode]overlay`;
const MASK = { type: "mask", x: 0, y: 0.5, width: 1, height: 0.5 };
const CROP = { type: "crop", x: 0, y: 0, width: 1, height: 0.5 };
const B_FRAME_OPTIONS = "-bf 3 -b_strategy 0 -sc_threshold 0 -rc-lookahead 0";
const [COLUMN_COUNT, ROW_COUNT] = [16, 10];
const FRAME_INTERVAL_US = 40_000;
const MAX_BLACK_LEVEL = 24;

function startEncoder(session, options) {
  const url = buildApiUrl(session.publisher, "/v1/ingest?video=camera");
  return session.startFfmpeg(`-filter_complex ${PICTURES},realtime
    ${H264_OPTIONS} ${options} -flush_packets 1 -f mpegts ${url}`);
}

function decodeSamples(bytes, format, pixelFormat) {
  const command = `ffmpeg -v error -xerror -threads 1 -f ${format} -i - -fps_mode passthrough
    -pix_fmt ${pixelFormat} -s ${COLUMN_COUNT}x${ROW_COUNT} -sws_flags area -f rawvideo -`;
  return runTool(command, bytes).stdout;
}

/** Returns the `index` of each picture in presentation order, and whether its bottom `isBlack`. */
function decodePictures(bytes, format) {
  const [gray, rgb] = ["gray", "rgb24"].map((name) => decodeSamples(bytes, format, name));
  const size = COLUMN_COUNT * ROW_COUNT;
  return Array.from({ length: gray.length / size }, (_, position) => {
    const [start, end] = [position * size, (position + 1) * size];
    const luma = [...gray.subarray(start, end)];
    // Chromium's fake camera is green with almost no luma, so each color counts too, except in
    // the row next to the edge, whose chroma the scaling blurs.
    const colors = rgb.subarray(3 * (start + size / 2 + COLUMN_COUNT), 3 * end);
    const bits = luma.slice(COLUMN_COUNT, 2 * COLUMN_COUNT);
    return {
      index: bits.reduce((sum, value, bit) => sum + (value > 128 ? 2 ** bit : 0), 0),
      isBlack: Math.max(...luma.slice(size / 2), ...colors) <= MAX_BLACK_LEVEL,
    };
  });
}

/** The encoder's own frames start with a delimiter, and those of the stage do not. */
function isFromEncoder({ payload }) {
  return (payload[4] & 0x1f) === 9;
}

/**
 * Decodes `frames` as a player does, which waits for a keyframe after a gap, and checks that
 * exactly the edited ones are black. Returns them in presentation order with their pictures.
 * With `mayBeLate`, the stage's pictures that directly follow an edit may keep it, as late input does.
 * Otherwise only those may that a stall has delayed past one of `clearTargetsUs`.
 */
function checkFrames(frames, { mayBeLate = false, clearTargetsUs = [] } = {}) {
  let [isDecodable, isTainted] = [false, false];
  const decodable = frames.filter((frame) => {
    isTainted = frame.edits.length > 0 || (isTainted && !(frame.keyframe && isFromEncoder(frame)));
    assert(!(isTainted && isFromEncoder(frame)), `sequence=${frame.sequence} is the source's`);
    isDecodable = frame.payload.length > 0 && (frame.keyframe || (isDecodable && !frame.gap));
    return isDecodable;
  });
  const pictures = decodePictures(Buffer.concat(decodable.map(({ payload }) => payload)), "h264");
  assert.equal(pictures.length, decodable.length);
  decodable.sort((first, second) => first.timestamp_us - second.timestamp_us);
  // The least offset from `index` to the timestamp since the current edit has begun.
  let minOffsetUs = Infinity;
  return decodable.map((frame, position) => {
    const picture = pictures[position];
    const sourceTimeUs = picture.index * FRAME_INTERVAL_US;
    minOffsetUs = picture.isBlack
      ? Math.min(minOffsetUs, frame.timestamp_us - sourceTimeUs)
      : Infinity;
    const isMovedPastTarget = clearTargetsUs.some(
      (targetUs) => sourceTimeUs + minOffsetUs < targetUs && targetUs <= frame.timestamp_us,
    );
    const mayKeepEdit =
      (mayBeLate || isMovedPastTarget) && !isFromEncoder(frame) && pictures[position - 1]?.isBlack;
    const isExpectedBlack = frame.edits.length > 0 || Boolean(mayKeepEdit && picture.isBlack);
    assert.equal(picture.isBlack, isExpectedBlack, `index=${picture.index}`);
    return { ...frame, ...picture };
  });
}

function assertIndexesIncrease(pictures) {
  const indexes = pictures.map(({ index }) => index);
  assert.deepEqual(
    indexes,
    [...new Set(indexes)].sort((first, second) => first - second),
  );
}

/** Waits for `count` more frames of the camera that satisfy `predicate`. */
async function waitForMatches(session, count, predicate) {
  const start = session.frames.camera.length;
  await retryAssertion(async () => {
    const matchCount = session.frames.camera.slice(start).filter(predicate).length;
    assert(matchCount >= count, JSON.stringify(await session.listConnections()));
  });
}

const isEdited = (frame) => frame.edits.length > 0;

/** Returns the target of the clear. */
async function clearEdit(session, editId) {
  const track = `${session.publisher.name}/camera`;
  const operation = { type: "clear", edit_id: editId };
  return (await session.cluster.callSessionApi("edits", { track, operation })).target_timestamp_us;
}

for (const [name, options] of [
  ["without B-frames", "-tune zerolatency"],
  ["with B-frames", B_FRAME_OPTIONS],
]) {
  test(`a mask, a crop and a blank hide exactly their pictures, ${name}`, async (context) => {
    const session = await EncoderSession.startForTest(context);
    const localUrl = buildApiUrl(session.publisher, `/v1/output/${session.publisher.name}`);
    const urls = [session.buildOutputUrl("track=camera"), `${localUrl}&track=camera`];
    const recordings = await Promise.all(urls.map(startRecording));
    await startEncoder(session, options);
    await waitForMatches(session, 10, isFromEncoder);
    const clearTargetsUs = [];
    for (const operation of [MASK, CROP, { type: "blank" }]) {
      const editId = await session.submitEdit("camera", operation);
      await waitForMatches(session, 30, isEdited);
      clearTargetsUs.push(await clearEdit(session, editId));
      await waitForMatches(session, 10, isFromEncoder);
    }
    const pictures = checkFrames(session.frames.camera, { clearTargetsUs });
    assertIndexesIncrease(pictures);
    for (const recording of recordings) {
      const recorded = decodePictures(recording.stop(), "mpegts").filter(({ index }) => index > 0);
      for (const { index, isBlack } of recorded) {
        const picture = pictures.find((other) => other.index === index);
        assert(!picture || picture.isBlack === isBlack, `index=${index}`);
      }
      assert(recorded.some(({ isBlack }) => isBlack));
    }
  });
}

function listStagePids({ pid }) {
  return readFileSync(`/proc/${pid}/task/${pid}/children`, "utf8").match(/\d+/g)?.map(Number) ?? [];
}

test("a mask holds through a crash and a hang of the stage, and a restart of its host", async (context) => {
  const session = await EncoderSession.startForTest(context);
  await session.submitEdit("camera", MASK);
  await startEncoder(session, B_FRAME_OPTIONS);
  await waitForMatches(session, 10, isEdited);
  for (const signal of ["SIGKILL", "SIGSTOP"]) {
    const [pid] = listStagePids(session.publisher);
    assert(getPriority(pid) > getPriority(session.publisher.pid));
    process.kill(pid, signal);
    if (signal === "SIGSTOP") {
      await retryAssertion(async () => {
        const [{ streams }] = await session.listConnections();
        assert.match(streams[0].warning ?? "", /withheld.*the media stage/);
      });
    }
    await waitUntil("a new stage runs", () =>
      listStagePids(session.publisher).some((other) => other !== pid),
    );
    await waitForMatches(session, 10, isEdited);
  }
  assertIndexesIncrease(checkFrames(session.frames.camera.splice(0)));

  const [, tcpUrl] = await session.enableIngestListeners("video=camera");
  session.frames.camera.length = 0;
  await session.startFfmpeg(`-filter_complex ${PICTURES},realtime ${H264_OPTIONS} -f mpegts
    -flush_packets 1 ${tcpUrl}`);
  await waitForMatches(session, 30, isEdited);
  assert(checkFrames(session.frames.camera).every(({ isBlack }) => isBlack));
});

test("a mask hides H.264 that a client publishes, and a reader gets a keyframe on request", async (context) => {
  const command = `ffmpeg -v error -filter_complex ${PICTURES} -frames 1500 ${H264_OPTIONS}
    -tune zerolatency -g 1500 -sc_threshold 0 -x264-params aud=1 -f h264 -`;
  const delimiter = "\0\0\0\x01\x09";
  const units = runTool(command).stdout.toString("latin1").split(delimiter).slice(1);
  const session = await EncoderSession.startForTest(context);
  await session.submitEdit("camera", MASK);
  const socket = new WebSocket(buildApiUrl(session.publisher, "/v1/publish/camera"));
  await waitUntil("the socket is open", () => socket.readyState === WebSocket.OPEN);
  let sentCount = 0;
  const timer = setInterval(() => {
    const metadata = JSON.stringify({ keyframe: sentCount === 0 });
    const prefix = Buffer.from([0, 0, 0, metadata.length]);
    const unit = units[sentCount++] ?? "";
    socket.send(Buffer.concat([prefix, Buffer.from(metadata + delimiter + unit, "latin1")]));
  }, 40);
  session.addCleanup(() => (clearInterval(timer), socket.terminate()));
  await waitForMatches(session, 20, isEdited);
  // The source has no second keyframe, so the output starts at one that it requests from the stage.
  const [recording] = await Promise.all([
    startRecording(session.buildOutputUrl("track=camera")),
    waitForMatches(session, 1, (frame) => frame.keyframe),
  ]);
  await waitForMatches(session, 20, isEdited);
  assert(checkFrames(session.frames.camera).every(({ isBlack }) => isBlack));
  const recorded = decodePictures(recording.stop(), "mpegts");
  assert(recorded.some(({ index }) => index > 20) && recorded.every(({ isBlack }) => isBlack));
});

test("a mask hides Chromium's camera, whose own frames resume after the clear", async (context) => {
  const session = await EncoderSession.startForTest(context);
  const { sendOffer } = await openWhipPage(session);
  await sendOffer();
  await waitForMatches(session, 20, isFromEncoder);
  const editId = await session.submitEdit("camera", MASK);
  await waitForMatches(session, 20, isEdited);
  await clearEdit(session, editId);
  await waitForMatches(session, 10, isFromEncoder);
  checkFrames(session.frames.camera, { mayBeLate: true });
});

test("a subscriber whose source does not fit gets a masked rendition from the stage", async (context) => {
  const session = await EncoderSession.startForTest(context);
  const track = `${session.publisher.name}/camera`;
  const declareBitrate = (bitrate_bps) => {
    const renditions = [{ name: "low", bitrate_bps: 200_000, size: { width: 160, height: 160 } }];
    return session.cluster.submitChange([{ op: "update_track", track, bitrate_bps, renditions }]);
  };
  const isRendition = (frame) => frame.rendition === 1;
  await declareBitrate(1_500_000);
  await startEncoder(session, B_FRAME_OPTIONS);
  await waitForMatches(session, 10, isFromEncoder);
  await declareBitrate(50_000_000);
  await waitForMatches(session, 20, isRendition);
  const recording = await startRecording(session.buildOutputUrl("track=camera"));
  const editId = await session.submitEdit("camera", MASK);
  await waitForMatches(session, 30, (frame) => isRendition(frame) && isEdited(frame));
  // A stage that lacks CPU time reduces the size further.
  assert([160, 80, 40].includes(probeRecording(recording.stop()).streams[0].width));
  const clearTargetsUs = [await clearEdit(session, editId)];
  await declareBitrate(1_500_000);
  await waitForMatches(session, 10, isFromEncoder);
  assertIndexesIncrease(checkFrames(session.frames.camera, { clearTargetsUs }));
});
