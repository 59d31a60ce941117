import assert from "node:assert/strict";
import { once } from "node:events";
import http from "node:http";
import { test } from "node:test";
import { setTimeout } from "node:timers/promises";

import { retryAssertion, waitUntil } from "../support/wait.js";
import { H264_OPTIONS, LOW_DELAY_OPTIONS, probeRecording, runTool } from "./ffmpeg.js";
import { EncoderSession } from "./session.js";

const PACKET_BYTES = 188;
const [PMT_PID, AUDIO_PID] = [0x1000, 0x101];
const PACKETS_PER_SECOND = 500;
const PICTURE_COUNT = 75;

/** Returns the transport packets of 3 s with a single keyframe, at a constant rate. */
function encodePackets(options) {
  const { stdout } = runTool(`ffmpeg -v error -f lavfi -i testsrc2=size=160x90:rate=25
    -f lavfi -i sine=sample_rate=48000 -t 3 ${H264_OPTIONS} ${LOW_DELAY_OPTIONS} -g 1000 -b:v 100k
    -sc_threshold 0 -muxrate ${PACKETS_PER_SECOND * PACKET_BYTES * 8} ${options} -f mpegts -`);
  return Array.from({ length: stdout.length / PACKET_BYTES }, (_, index) =>
    stdout.subarray(index * PACKET_BYTES, (index + 1) * PACKET_BYTES),
  );
}

function getPid(packet) {
  return packet.readUInt16BE(1) & 0x1fff;
}

/** Sends `packets` in real time. A missing one only takes its time. */
async function sendPackets(session, packets) {
  const request = http.request(session.buildIngestUrl("video=camera"), { method: "POST" });
  const startMs = performance.now();
  for (let index = 0; index < packets.length; index += 10) {
    await setTimeout(
      Math.max(0, startMs + (1000 * index) / PACKETS_PER_SECOND - performance.now()),
    );
    request.write(Buffer.concat(packets.slice(index, index + 10).filter(Boolean)));
  }
  const [response] = await once(request.end(), "response");
  assert.equal(response.resume().statusCode, 204);
}

test("video continues while audio joins the program and loses a packet", async (context) => {
  const session = await EncoderSession.startForTest(context);
  await session.cluster.submitChange([{ op: "remove_track", track: "host-00/music" }]);
  await session.restartPublisher("SIGTERM");
  const videoOnlyTable = encodePackets("-an").find((packet) => getPid(packet) === PMT_PID);
  const packets = encodePackets("-c:a aac").map((packet, index) => {
    if (index < PACKETS_PER_SECOND && getPid(packet) === PMT_PID) return videoOnlyTable;
    return index < PACKETS_PER_SECOND && getPid(packet) === AUDIO_PID ? null : packet;
  });
  const isLost = (packet, index) => index > 2 * PACKETS_PER_SECOND && getPid(packet) === AUDIO_PID;
  packets[packets.findIndex(isLost)] = null;
  await sendPackets(session, packets);

  const [{ streams }] = await session.listConnections();
  assert.equal(streams[0].passed_frames, PICTURE_COUNT, JSON.stringify(streams));
  assert.match(streams[1].warning, /packets from the encoder are missing/);
  await retryAssertion(() => assert(session.frames.voice.slice(1).some((frame) => frame.gap)));
});

test("a keyframe that nearly fills the uplink until its deadline is reported", async (context) => {
  const session = await EncoderSession.startForTest(context);
  await session.startFfmpeg(`-re -f lavfi -i color=gray:size=1280x720:rate=1,noise=alls=100:allf=u
    -c:v libx264 -preset ultrafast -tune zerolatency -qp 24 -g 1 -pix_fmt yuv420p
    -f mpegts ${session.buildIngestUrl("video=camera")}`);
  await retryAssertion(async () => {
    const [{ streams }] = await session.listConnections();
    assert.match(streams[0].warning, /payload_bytes=\d+ occupies the uplink for transfer_ms=\d+/);
  });
});

test("audio in packets of 700 ms is published from its first frame to its last", async (context) => {
  const session = await EncoderSession.startForTest(context);
  const options = `-f lavfi -i testsrc2=size=160x90:rate=25 -f lavfi -i sine -t 3.5 ${H264_OPTIONS}
    -tune zerolatency -vf realtime -c:a aac -b:a 24k -muxdelay 1.4 -f mpegts`;
  const { stdout } = runTool(`ffmpeg -v error ${options.replace("realtime", "null")} -`);
  const expected = probeRecording(stdout).packets.filter((packet) => packet.stream_index === 1);
  await session.startFfmpeg(`${options} ${session.buildIngestUrl()}`);
  const { streams } = await waitUntil("the connection has closed", async () =>
    (await session.listConnections()).find(({ open }) => !open),
  );
  assert.equal(streams[1].passed_frames, expected.length, JSON.stringify(streams));
});
