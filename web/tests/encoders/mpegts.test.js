import assert from "node:assert/strict";
import { test } from "node:test";
import { setTimeout } from "node:timers/promises";

import { retryAssertion, waitUntil } from "../support/wait.js";
import {
  H264_OPTIONS,
  LOW_DELAY_OPTIONS,
  assertIncreasingTimestamps,
  buildSourceOptions,
  checkRecording,
  probeRecording,
  startRecording,
} from "./ffmpeg.js";
import { ALL_TRACKS_QUERY, EncoderSession, TRACK_KINDS, buildApiUrl } from "./session.js";

const ENCODER_OPTIONS = `${buildSourceOptions()} ${H264_OPTIONS} ${LOW_DELAY_OPTIONS} -c:a aac -f mpegts`;
const FIRST_TRACKS = ["camera", "voice"];
const TICK_MODULUS = 2 ** 33;

test("four streams with B-frames stay synchronized through the 33-bit wrap", async (context) => {
  const session = await EncoderSession.startForTest(context);
  await session.startFfmpeg(`${buildSourceOptions(2)} ${H264_OPTIONS} -bf 2 -c:a:0 aac -c:a:1 libopus
    -output_ts_offset ${TICK_MODULUS / 90_000 - 5} -f mpegts ${session.buildIngestUrl(ALL_TRACKS_QUERY)}`);
  await session.waitForFrames(Object.keys(TRACK_KINDS), 40);
  const localUrl = buildApiUrl(session.publisher, `/v1/output/${session.publisher.name}`);
  const recordings = await Promise.all([session.buildOutputUrl(), localUrl].map(startRecording));
  await session.waitForFrames(Object.keys(TRACK_KINDS), 150);
  for (const bytes of recordings.map((recording) => recording.stop())) {
    checkRecording(bytes, ["h264", "h264", "aac", "opus"]);
  }
  assert.throws(() => assertIncreasingTimestamps(session.frames.camera), /follows/);
});

test("a new encoder replaces the old one on each transport, and the output continues", async (context) => {
  const session = await EncoderSession.startForTest(context);
  const [udpUrl, tcpUrl, pipePath] = await session.enableIngestListeners(
    "video=screen&audio=music",
  );
  assert.match(udpUrl, /^udp:\/\/127\.0\.0\.1:/);
  let encoder, recording;
  for (const [index, url] of [udpUrl, udpUrl, tcpUrl, tcpUrl, pipePath].entries()) {
    // An encoder without a token follows only one that has stopped.
    if (url !== pipePath) await encoder?.stop("SIGKILL");
    if (index === 2) {
      await setTimeout(1500);
      // A pause of the host renews the reservation of the UDP source, until that is closed.
      if (session.publisher.getLog().includes("the host process was paused")) {
        await waitUntil("the UDP source is closed", async () =>
          (await session.listConnections()).every((it) => !(it.open && /^udp/.test(it.transport))),
        );
      }
    }
    encoder = await session.startFfmpeg(`${ENCODER_OPTIONS} ${url}`);
    await retryAssertion(async () => {
      const connections = await session.listConnections();
      const closed = connections.filter(({ open }) => !open);
      assert.equal(closed.length, index);
      assert(connections.every(({ error }) => !/two encoders/.test(error)));
      if (url === pipePath) assert(closed.some(({ error }) => /newer connection/.test(error)));
    });
    await session.waitForFrames(["screen", "music"], 30);
    // If the first keyframe is missed, audio starts a second earlier, and is an output's first stream.
    recording ??= await startRecording(session.buildOutputUrl("track=screen&track=music"));
  }
  checkRecording(recording.stop(), ["h264", "aac"]);
  Object.values(session.frames).forEach(assertIncreasingTimestamps);
  assert.equal(session.frames.camera.length, 0);
});

/** Returns the frames that an output must withhold; `endsPrediction` tests a frame and its predecessor. */
function selectWithheldFrames(frames, endsPrediction) {
  let isWithheld = false;
  return frames.filter((frame, index) => {
    isWithheld =
      frame.edits.length > 0 || (isWithheld && !endsPrediction(frame, frames[index - 1]));
    return isWithheld;
  });
}

test("the output withholds frames under blank or mute and their dependents, and says so", async (context) => {
  const session = await EncoderSession.startForTest(context);
  const recording = await startRecording(session.buildOutputUrl("track=camera&track=voice"));
  // A silent frame of the source would be the same as the output's own silence.
  const options = ENCODER_OPTIONS.replace("*gte(mod(t,1),0.6)", "");
  await session.startFfmpeg(`${options} ${session.buildIngestUrl()}`);
  await session.waitForFrames(FIRST_TRACKS, 35);
  const blankId = await session.submitEdit("camera", { type: "blank" });
  const muteId = await session.submitEdit("voice", { type: "mute" });
  await session.waitForFrames(FIRST_TRACKS, 25);
  const [{ streams }] = await session.listConnections(session.subscriber);
  assert.match(streams[0].warning, new RegExp(`withheld while edit_id=${blankId} applies`));
  assert.match(streams[1].warning, new RegExp(`withheld while edit_id=${muteId} applies`));
  await session.submitEdit("camera", { type: "clear", edit_id: blankId });
  await session.submitEdit("voice", { type: "clear", edit_id: muteId });
  await waitUntil("the clears apply", () =>
    FIRST_TRACKS.every((name) => session.frames[name].at(-1).edits.length === 0),
  );
  await session.waitForFrames(FIRST_TRACKS, 60);

  const { packets } = probeRecording(recording.stop());
  const rules = [(frame) => frame.keyframe, (_, previous) => previous.edits.length === 0];
  for (const [index, name] of FIRST_TRACKS.entries()) {
    const streamPackets = packets.filter((packet) => packet.stream_index === index);
    // Black or silence may have the time of a withheld frame, but is smaller.
    const sizes = new Map(
      streamPackets.map(({ pts, size }) => [(pts + TICK_MODULUS) % TICK_MODULUS, Number(size)]),
    );
    const findSize = (frame) =>
      sizes.get(Number((BigInt(frame.timestamp_us + 500_000) * 9n) / 100n) % TICK_MODULUS);
    // The output may add units to a frame.
    const isRecorded = (frame) =>
      frame.payload.length > 0 && findSize(frame) >= frame.payload.length;
    const recorded = session.frames[name].filter(
      (frame) => findSize(frame) === frame.payload.length,
    );
    const withheld = selectWithheldFrames(session.frames[name], rules[index]);
    assert.deepEqual(withheld.filter(isRecorded), []);
    assert(recorded[0].sequence < withheld[0].sequence, `${name} is missing before the edit`);
    assert(recorded.at(-1).sequence > withheld.at(-1).sequence, `${name} did not resume`);
  }
});

test("a misconfigured encoder is told the setting and does not replace a running one", async (context) => {
  const session = await EncoderSession.startForTest(context);
  const url = session.buildIngestUrl();
  await session.startFfmpeg(`${ENCODER_OPTIONS} ${url}`);
  await session.waitForFrames(FIRST_TRACKS, 1);
  for (const [options, expected] of [
    [`${buildSourceOptions()} -c:a aac -f mpegts ${url}`, /codec="MPEG-2".*-c:v libx264/],
    [`${buildSourceOptions()} -c:v ffv1 -c:a aac -f mpegts ${url}`, /video codec="unknown.*AV1/],
    [`${ENCODER_OPTIONS} -c:a mp2 ${url}`, /codec="MP2 or MP3".*-c:a aac/],
    [`${ENCODER_OPTIONS} -c:a libopus -ac 6 ${url}`, /codec="multistream Opus"/],
    [`${ENCODER_OPTIONS} -f flv ${url}`, /not MPEG-TS.*-f mpegts/],
    [
      `${ENCODER_OPTIONS} ${session.buildIngestUrl("video=webcam")}`,
      /video="webcam".*\["camera", "screen"/,
    ],
  ]) {
    const encoder = await session.startFfmpeg(options);
    await retryAssertion(async () =>
      assert.match((await session.listConnections()).at(-1).error, expected),
    );
    await waitUntil("the refused encoder exits", encoder.hasExited);
  }
  await session.waitForFrames(FIRST_TRACKS, 10);

  for (const [outputUrl, expectedCode] of [
    [buildApiUrl(session.subscriber, "/v1/output/nobody"), "unknown_host"],
    [buildApiUrl(session.publisher, `/v1/output/${session.subscriber.name}`), "not_subscribed"],
    [session.buildOutputUrl("track=webcam"), "unknown_track"],
    [session.buildOutputUrl("video=camera"), "invalid_query"],
    [`${session.subscriber.api_url}/v1/output/${session.publisher.name}`, "unauthorized"],
  ]) {
    assert.equal((await (await fetch(outputUrl)).json()).code, expectedCode);
  }
});
