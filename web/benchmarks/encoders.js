// Measures the time from handing a video frame to one host until a second host has delivered it,
// for each way in and out. Usage: TRACKMESH_BINARY=... node web/benchmarks/encoders.js
import dgram from "node:dgram";
import { once } from "node:events";
import { openSync, writeSync } from "node:fs";
import http from "node:http";
import net from "node:net";
import { setTimeout as sleep } from "node:timers/promises";

import WebSocket from "ws";

import { probeRecording, runTool, startRecording } from "../tests/encoders/ffmpeg.js";
import { EncoderSession, buildApiUrl } from "../tests/encoders/session.js";
import { openWhipPage } from "../tests/encoders/whip-page.js";

const FRAME_COUNT = 240;
const FRAME_INTERVAL_MS = 1000 / 30;
const DEADLINE_MS = 400;
const DATAGRAM_BYTES = 1316;
const PACKET_BYTES = 188;
/** The start flag and the PID of an output's first stream. */
const FIRST_STREAM_START = 0x4040;

/** Returns the transport stream of each frame of a 1.5 Mbps video. */
function encodeFrames() {
  const stream = runTool(`ffmpeg -f lavfi -i testsrc2=size=640x360:rate=30 -frames ${FRAME_COUNT}
    -c:v libx264 -preset veryfast -tune zerolatency -g 60 -b:v 1500k -f mpegts -`).stdout;
  const offsets = probeRecording(stream).packets.map(({ pos }, index) => index && Number(pos));
  return offsets.map((offset, index) => stream.subarray(offset, offsets[index + 1]));
}

function printDelays(name, delaysMs) {
  delaysMs.sort((left, right) => left - right);
  const [median, high] = [0.5, 0.99].map((share) =>
    delaysMs[Math.floor(share * delaysMs.length)].toFixed(1),
  );
  console.log(`| ${name} | ${delaysMs.length} | ${median} | ${high} |`);
}

/** Sends `messages` in real time. Returns the delivered frames with their send times. */
async function measureInput(session, name, messages, sendMessage) {
  const delivered = session.frames.camera;
  const [firstIndex, firstSequence] = [delivered.length, (delivered.at(-1)?.sequence ?? -1) + 1];
  const startMs = performance.now();
  const sendTimesMs = [];
  for (const [index, message] of messages.entries()) {
    await sleep(startMs + (index + 1) * FRAME_INTERVAL_MS - performance.now());
    sendTimesMs.push(performance.now());
    sendMessage(message);
  }
  await sleep(DEADLINE_MS);
  const frames = delivered
    .slice(firstIndex)
    .map((frame) => ({ ...frame, sentAtMs: sendTimesMs[frame.sequence - firstSequence] }));
  printDelays(
    name,
    frames.map((frame) => frame.receivedAtMs - frame.sentAtMs),
  );
  return frames;
}

async function measureMpegTsInputs(session) {
  const messages = encodeFrames();
  const [udpUrl, tcpUrl, pipePath] = await session.enableIngestListeners("video=camera");
  await sleep(2000);
  const udpSocket = dgram.createSocket("udp4").unref();
  udpSocket.connect(new URL(udpUrl).port, "127.0.0.1");
  const tcpSocket = net.connect(new URL(tcpUrl).port, "127.0.0.1").setNoDelay();
  const pipe = openSync(pipePath, "w");
  const request = http.request(session.buildIngestUrl("video=camera"), { method: "POST" });
  await measureInput(session, "MPEG-TS in, UDP", messages, (message) => {
    for (let offset = 0; offset < message.length; offset += DATAGRAM_BYTES) {
      udpSocket.send(message.subarray(offset, offset + DATAGRAM_BYTES));
    }
  });
  await measureInput(session, "MPEG-TS in, TCP", messages, (message) => tcpSocket.write(message));
  await measureInput(session, "MPEG-TS in, pipe", messages, (message) => writeSync(pipe, message));
  const frames = await measureInput(session, "MPEG-TS in, HTTP", messages, (message) =>
    request.write(message),
  );
  tcpSocket.end();
  await once(request.end(), "response");
  return frames;
}

async function measureWebSocketAndOutput(session, frames) {
  const messages = frames.map(({ keyframe, payload }) => {
    const metadata = Buffer.from(JSON.stringify({ keyframe }));
    return Buffer.concat([Buffer.of(0, 0, 0, metadata.length), metadata, payload]);
  });
  const socket = new WebSocket(buildApiUrl(session.publisher, "/v1/publish/camera"));
  await once(socket, "open");
  const recording = await startRecording(session.buildOutputUrl("track=camera"));
  const sent = await measureInput(session, "WebSocket in and out", messages, (message) =>
    socket.send(message),
  );
  socket.close();
  recording.stop();
  const chunks = recording.chunks.flatMap((chunk) => {
    const offsets = Array.from(
      { length: chunk.data.length / PACKET_BYTES },
      (_, index) => index * PACKET_BYTES,
    );
    return offsets
      .filter((offset) => chunk.data.readUInt16BE(offset + 1) === FIRST_STREAM_START)
      .map(() => chunk);
  });
  printDelays(
    "MPEG-TS out",
    chunks.map((chunk, index) => chunk.receivedAtMs - sent[index].sentAtMs),
  );
}

async function measureWhip(session) {
  const { page, sendOffer } = await openWhipPage(session);
  await sendOffer();
  await session.waitForFrames(["camera"], FRAME_COUNT + 60);
  const encodedFrames = await page.evaluate(() => globalThis.encodedFrames);
  const sendTimesMs = new Map(
    encodedFrames.map(({ suffix, timeMs }) => [suffix, timeMs - performance.timeOrigin]),
  );
  const computeDelay = (frame) =>
    frame.receivedAtMs - sendTimesMs.get(frame.payload.slice(-16).join());
  printDelays(
    "WHIP in, from Chromium",
    session.frames.camera.slice(-FRAME_COUNT - 5, -5).map(computeDelay),
  );
}

const session = await EncoderSession.start();
try {
  console.log("| Path | Frames | Median ms | p99 ms |\n|---|---|---|---|");
  await measureWebSocketAndOutput(session, await measureMpegTsInputs(session));
  await measureWhip(session);
} finally {
  await session.stop();
}
