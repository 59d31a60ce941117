import assert from "node:assert/strict";
import { test } from "node:test";
import { setTimeout as sleep } from "node:timers/promises";

import { recordStolenIntervals } from "../support/stolen-time.js";
import { waitUntil } from "../support/wait.js";
import { assertIncreasingTimestamps } from "./ffmpeg.js";
import {
  AUDIO_PAYLOAD_TYPE,
  ObsWhipOutput,
  VIDEO_PAYLOAD_TYPE,
  encodePictures,
} from "./obs-whip.js";
import { EncoderSession } from "./session.js";

const TRACKS = ["camera", "voice"];
/** A pause of 40 ms loses a packet, and the kernel rounds it down to a multiple of 10 ms. */
const MIN_STALL_MS = 30;
/** From the drop of a packet until a client has seen its loss. */
const LOSS_DELAY_MS = 400;
/** How long after a stall its losses can show. Video is withheld until the next keyframe. */
const STALL_EFFECT_MS = { audio: LOSS_DELAY_MS, video: LOSS_DELAY_MS + 1000 };

function parseRtpHeader(datagram) {
  const payloadType = datagram[0] >> 6 === 2 ? datagram[1] & 127 : undefined;
  return { payloadType, sequence: datagram.readUInt16BE(2), timestamp: datagram.readUInt32BE(4) };
}

/** Returns a `dropPacket` that drops one packet of each keyframe after the first, `count` times. */
function createKeyframeDropper(packetIndex, count) {
  const keyframes = new Map();
  return (datagram) => {
    const { payloadType, sequence, timestamp } = parseRtpHeader(datagram);
    if (payloadType !== VIDEO_PAYLOAD_TYPE || timestamp % 90_000 !== 0) return false;
    if (!keyframes.has(timestamp)) keyframes.set(timestamp, { first: sequence, dropCount: 0 });
    const keyframe = keyframes.get(timestamp);
    const isTarget = keyframes.size > 1 && sequence === (keyframe.first + packetIndex) % 2 ** 16;
    return isTarget && keyframe.dropCount++ < count;
  };
}

/** Asserts that each frame has the slices of one of `pictures`. */
function assertIntactPictures(frames, pictures) {
  const getSlices = (bytes) => {
    const units = Buffer.from(bytes).toString("latin1").split("\0\0\x01");
    const slices = units.filter((unit) => [1, 5].includes(unit.charCodeAt(0) & 31));
    return slices.map((slice) => slice.replace(/\0+$/, "")).join();
  };
  const expected = new Set(pictures.map(getSlices));
  for (const { sequence, payload } of frames) {
    assert(expected.has(getSlices(payload)), `the frame with sequence=${sequence} is damaged`);
  }
}

test("OBS resends lost packets, also early in a keyframe of over 100 packets", async (context) => {
  const session = await EncoderSession.startForTest(context);
  // Large delta frames would queue in this test's proxy, ahead of the resent packet.
  const stillNoise = "nullsrc=size=480x270,noise=alls=100,format=yuv420p";
  const pictures = encodePictures(stillNoise, "-qp 30 -i_qfactor 0.1");
  assert(pictures[0].length > 130_000, `keyframe_bytes=${pictures[0].length}`);
  const dropVideo = createKeyframeDropper(8, 1);
  const audioSequences = new Set();
  const dropAudio = ({ sequence }) =>
    !audioSequences.has(sequence) && audioSequences.add(sequence).size % 50 === 0;
  const dropTimesMs = { audio: [], video: [] };
  const dropPacket = (datagram) => {
    const header = parseRtpHeader(datagram);
    const kind = header.payloadType === AUDIO_PAYLOAD_TYPE ? "audio" : "video";
    const isDropped = kind === "audio" ? dropAudio(header) : dropVideo(datagram);
    if (isDropped) dropTimesMs[kind].push(performance.now());
    return isDropped;
  };
  // No host can meet the deadline of a repair while the hypervisor withholds its core.
  const stalls = recordStolenIntervals(context, MIN_STALL_MS);
  const followsStall = (kind, firstMs, lastMs = firstMs) =>
    stalls.some(
      ({ startMs, endMs }) => startMs < lastMs && endMs + STALL_EFFECT_MS[kind] > firstMs,
    );
  const videoSamples = [];
  const readCounter = ({ payload }) => Buffer.from(payload).readUInt16BE(1);
  /** Each returns whether its stream lost nothing from `firstMs` to `lastMs`. */
  const isComplete = {
    video(firstMs, lastMs) {
      const first = videoSamples.findLast(({ timeMs }) => timeMs < firstMs);
      const last = videoSamples.find(({ timeMs }) => timeMs > lastMs);
      const hasPassedFrames = last?.passed_frames > first?.passed_frames;
      return hasPassedFrames && last.withheld_frames === first.withheld_frames;
    },
    audio(firstMs, lastMs) {
      const frames = session.frames.voice;
      const first = frames.findLastIndex(({ receivedAtMs }) => receivedAtMs < firstMs);
      const last = frames.findIndex(({ receivedAtMs }) => receivedAtMs > lastMs);
      if (first < 0 || last < 0) return false;
      return readCounter(frames[last]) - readCounter(frames[first]) === last - first;
    },
  };
  const countRepairs = (kind) =>
    dropTimesMs[kind].filter((timeMs) => isComplete[kind](timeMs, timeMs + LOSS_DELAY_MS)).length;

  new ObsWhipOutput(session, { pictures, dropPacket });
  await waitUntil("3 dropped packets of each kind were repaired", async () => {
    const status = (await session.listConnections())[0]?.streams[1];
    if (status?.passed_frames > 0) videoSamples.push({ ...status, timeMs: performance.now() });
    return countRepairs("audio") >= 3 && countRepairs("video") >= 3 && status.passed_frames > 100;
  });
  const [{ streams }] = await session.listConnections();
  for (const { warning } of stalls.length === 0 ? streams : []) {
    assert.doesNotMatch(warning ?? "", /missing or damaged/);
  }
  assertIntactPictures(session.frames.camera, pictures);
  videoSamples.slice(1).forEach(({ withheld_frames, timeMs, warning }, index) => {
    if (followsStall("video", videoSamples[index].timeMs, timeMs)) return;
    assert.equal(withheld_frames, videoSamples[index].withheld_frames, warning);
  });
  session.frames.voice.slice(1).forEach((frame, index) => {
    const previous = session.frames.voice[index];
    if (followsStall("audio", previous.receivedAtMs, frame.receivedAtMs)) return;
    assert.equal(readCounter(frame), readCounter(previous) + 1, streams[0].warning);
  });
});

test("a slice that is never resent sets gap and a warning, and damages no picture", async (context) => {
  const session = await EncoderSession.startForTest(context);
  const pictures = encodePictures(undefined, "-slices 4 -bsf:v filter_units=remove_types=6");
  // The delimiter, the SPS and the PPS precede the first slice.
  const dropSlice = createKeyframeDropper(3, Infinity);
  let isLossy = true;
  new ObsWhipOutput(session, { pictures, dropPacket: (bytes) => isLossy && dropSlice(bytes) });
  await waitUntil("the host reports the loss", async () => {
    return /missing or damaged/.test((await session.listConnections())[0]?.streams[1]?.warning);
  });
  isLossy = false;
  const frameCount = session.frames.camera.length;
  await session.waitForFrames(["camera"], 25);
  assert(session.frames.camera.slice(frameCount).some(({ gap, keyframe }) => gap && keyframe));
  assertIntactPictures(session.frames.camera, pictures);
});

test("two OBS instances do not alternate, and one gets in after the other crashes", async (context) => {
  const session = await EncoderSession.startForTest(context);
  const first = new ObsWhipOutput(session);
  await session.waitForFrames(TRACKS, 10);
  let hasCrashed = false;
  const second = new ObsWhipOutput(session, { dropPacket: () => hasCrashed });
  await waitUntil("the first instance has retried twice", () => first.statuses.length >= 3);
  assert.deepEqual([first.statuses, second.statuses], [[201, 409, 409], [201]]);
  assert.match((await session.listConnections())[2].error, /two encoders send track=voice/);
  await waitUntil("the crew sees the refusal", async () => {
    return JSON.stringify(await session.cluster.callSessionApi("status")).includes("two encoders");
  });

  first.stop();
  hasCrashed = true;
  const restarted = new ObsWhipOutput(session);
  // The host pauses while the offer waits for the reservation of 1.5 s to expire.
  await sleep(500);
  process.kill(session.publisher.pid, "SIGSTOP");
  await sleep(400);
  process.kill(session.publisher.pid, "SIGCONT");
  await waitUntil("the restarted instance has a response", () => restarted.statuses.length);
  assert.deepEqual(restarted.statuses, [201]);
  await session.waitForFrames(TRACKS, 30);
  Object.values(session.frames).forEach(assertIncreasingTimestamps);
});

test("OBS reconnects after the host crashes or stops, and restarts", async (context) => {
  const session = await EncoderSession.startForTest(context);
  const output = new ObsWhipOutput(session);
  await session.waitForFrames(TRACKS, 10);
  for (const signal of ["SIGKILL", "SIGTERM"]) {
    await session.restartPublisher(signal);
    await session.waitForFrames(TRACKS, 30);
  }
  assert.equal(output.states.filter((state) => state === "disconnected").length, 2);
});

test("a certificate that differs from the offer's fingerprint is refused", async (context) => {
  const session = await EncoderSession.startForTest(context);
  const fingerprint = `sha-256 ${Array(32).fill("AB").join(":")}`;
  new ObsWhipOutput(session, { editOffer: (offer) => offer.replace(/sha-256 \S+/g, fingerprint) });
  const error = await waitUntil("the host closes the connection", async () => {
    return (await session.listConnections())[0]?.error;
  });
  assert.match(error, /fingerprint/);
});

test("media with SSRCs that the offer lacks is published, also after they change", async (context) => {
  const session = await EncoderSession.startForTest(context);
  const editOffer = (offer) => offer.replace(/(?<=a=ssrc:)\d+/g, (ssrc) => Number(ssrc) + 1);
  const pictures = encodePictures();
  const output = new ObsWhipOutput(session, { editOffer, pictures });
  for (const ssrcIndex of [0, 2, 3, 4]) {
    output.ssrcIndex = ssrcIndex;
    await session.waitForFrames(TRACKS, 15);
  }
  assertIntactPictures(session.frames.camera, pictures);
  TRACKS.forEach((name) => assertIncreasingTimestamps(session.frames[name]));
});
