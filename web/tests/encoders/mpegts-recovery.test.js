// An encoder keeps its tracks, and returns to them without an operator.
import assert from "node:assert/strict";
import { execSync } from "node:child_process";
import { createSocket } from "node:dgram";
import { once } from "node:events";
import { networkInterfaces } from "node:os";
import { test } from "node:test";
import { setTimeout } from "node:timers/promises";

import WebSocket from "ws";

import { startPublisher } from "../console/publisher.js";
import { waitUntil } from "../support/wait.js";
import {
  H264_OPTIONS,
  LOW_DELAY_OPTIONS,
  assertIncreasingTimestamps,
  buildSourceOptions,
} from "./ffmpeg.js";
import { EncoderSession, FIRST_TRACKS_QUERY, buildApiUrl } from "./session.js";

const OPTIONS = `${H264_OPTIONS} ${LOW_DELAY_OPTIONS} -c:a aac -f mpegts`;
const FIRST_TRACKS = ["camera", "voice"];

const startEncoder = (session, url) =>
  session.startFfmpeg(`${buildSourceOptions()} ${OPTIONS} ${url}`);

test("an encoder must name its track while the host has several of its kind", async (context) => {
  const session = await EncoderSession.startForTest(context);
  const url = session.buildIngestUrl("video=camera");
  await startEncoder(session, url);
  const { error } = await waitUntil("the encoder is refused", async () =>
    (await session.listConnections()).find((connection) => connection.error),
  );
  assert.match(error, /several, \["voice", "music"\]; add audio=TRACK/);
  assert.deepEqual(Object.values(session.frames).flat(), []);
  await session.cluster.submitChange([{ op: "remove_track", track: "host-00/music" }]);
  await session.restartPublisher("SIGKILL");
  await startEncoder(session, url);
  await session.waitForFrames(FIRST_TRACKS, 10);
});

for (const query of [FIRST_TRACKS_QUERY, "video=camera&audio="]) {
  test(`a replaced encoder resumes once its tracks are vacant, with query="${query}"`, async (context) => {
    const session = await EncoderSession.startForTest(context);
    const [udpUrl] = await session.enableIngestListeners();
    await startEncoder(session, udpUrl);
    await session.waitForFrames(FIRST_TRACKS, 10);
    const other = await startEncoder(session, session.buildIngestUrl(query));
    await waitUntil("the other encoder is on air", async () => {
      const { transport, streams } = (await session.listConnections()).at(-1);
      return transport === "http" && streams[0]?.passed_frames > 25;
    });
    await other.stop("SIGKILL");
    await session.waitForFrames(FIRST_TRACKS, 50);
    Object.values(session.frames).forEach(assertIncreasingTimestamps);
  });
}

test("a pause of the host returns no track to a replaced encoder", async (context) => {
  const session = await EncoderSession.startForTest(context);
  const [udpUrl] = await session.enableIngestListeners();
  await startEncoder(session, udpUrl);
  await session.waitForFrames(["voice"], 10);
  const publisher = await startPublisher(session.publisher, "voice");
  session.addCleanup(publisher.stop);
  const getStream = async () =>
    (await session.listConnections()).find(({ transport }) => /^udp/.test(transport)).streams[1];
  const { withheld_frames: withheldCount } = await getStream();
  await waitUntil("the encoder is replaced", async () => {
    const hasNewSource = session.frames.voice.at(-1).payload.length === 5000;
    return hasNewSource && (await getStream()).withheld_frames > withheldCount + 10;
  });
  const { passed_frames: frameCount } = await getStream();
  // This thread sends no frame meanwhile, so the host reads those of the replaced encoder first.
  const { pid } = session.publisher;
  execSync(`kill -STOP ${pid}; sleep 1.8; kill -CONT ${pid}; sleep 0.4`);
  const resumeIndex = session.frames.voice.length;
  await session.waitForFrames(["voice"], 10);
  assert.equal((await getStream()).passed_frames, frameCount);
  assert(session.frames.voice.slice(resumeIndex).every(({ payload }) => payload.length === 5000));
});

test("a refused pipe is published once its track exists", async (context) => {
  const session = await EncoderSession.startForTest(context);
  const [, , pipePath] = await session.enableIngestListeners("video=slides&audio=voice");
  await startEncoder(session, pipePath);
  await waitUntil("the pipe is refused", async () => (await session.listConnections())[0].error);
  await session.cluster.submitChange([
    { op: "add_track", track: "host-00/slides", kind: "video", bitrate_bps: 500_000 },
  ]);
  await session.waitForFrames(["voice"], 10);
});

test("input that has waited for a paused host is not published as current", async (context) => {
  const session = await EncoderSession.startForTest(context);
  process.kill(session.publisher.pid, "SIGSTOP");
  try {
    const url = session.buildIngestUrl();
    const encoder = await startEncoder(session, `-progress pipe:2 ${url}`);
    await waitUntil("the encoder sends", () => /frame=[1-9]/.test(encoder.getLog()));
    await setTimeout(1000);
  } finally {
    process.kill(session.publisher.pid, "SIGCONT");
  }
  await session.waitForFrames(["camera"], 20);
  // A backlog that is taken for the encoder's own burst has intervals of 2.5 ms.
  const { camera } = session.frames;
  assert(camera[19].timestamp_us - camera[0].timestamp_us > 19 * 20_000);
});

test("an encoder without a token gets a track only after the one with a token has stopped", async (context) => {
  const session = await EncoderSession.startForTest(context);
  const [udpUrl, tcpUrl] = await session.enableIngestListeners();
  const encoder = await startEncoder(session, session.buildIngestUrl());
  await session.waitForFrames(FIRST_TRACKS, 10);
  for (const url of [tcpUrl, udpUrl]) {
    await startEncoder(session, url);
    await waitUntil(`url=${url} is refused`, async () =>
      (await session.listConnections()).some(
        ({ transport, error }) => transport.startsWith(url.slice(0, 3)) && error,
      ),
    );
    const connections = await session.listConnections();
    assert(connections.some(({ transport, open }) => transport === "http" && open));
  }
  await encoder.stop("SIGKILL");
  await session.waitForFrames(FIRST_TRACKS, 50);
});

for (const [firstIndex, secondIndex] of [
  [0, 0],
  [0, 1],
  [1, 0],
  [1, 1],
]) {
  const [first, second] = [firstIndex, secondIndex].map((index) => ["UDP", "TCP"][index]);
  test(`a ${second} encoder cannot replace a ${first} encoder that sends`, async (context) => {
    const session = await EncoderSession.startForTest(context);
    const urls = await session.enableIngestListeners();
    await startEncoder(session, urls[firstIndex]);
    await session.waitForFrames(FIRST_TRACKS, 10);
    await startEncoder(session, urls[secondIndex]);
    const connections = await waitUntil("an encoder has an error", async () => {
      const list = await session.listConnections();
      return list.some(({ error }) => error) && list;
    });
    assert.match(connections.find(({ error }) => error).error, /two encoders/);
    assert(connections.some(({ open, streams }) => open && streams[0]?.passed_frames >= 10));
  });
}

test("two UDP encoders of another machine do not evict each other", async (context) => {
  const addresses = Object.values(networkInterfaces()).flat();
  const address = addresses.find(({ family, internal }) => family === "IPv4" && !internal)?.address;
  if (!address) return context.skip("the machine has no IPv4 address besides loopback");
  const session = await EncoderSession.startForTest(context);
  const command = [...session.publisher.argv, `--ingest=udp://${address}:0?audio=voice`];
  const host = await session.restartPublisher("SIGTERM", command);
  const url = `udp://${host.getLog().match(/can publish address=(\S+)/)[1]}`;
  // ffmpeg batches this audio, and pauses between the batches.
  const startAudio = () => session.startFfmpeg(`-re -f lavfi -i sine -c:a aac -f mpegts ${url}`);
  const first = await startAudio();
  await session.waitForFrames(["voice"], 10);
  await startAudio();
  await waitUntil("the second encoder is refused", async () =>
    (await session.listConnections()).some(({ error }) => /two encoders/.test(error)),
  );
  await session.waitForFrames(["voice"], 50);
  const connections = await session.listConnections();
  assert.equal(connections.filter(({ streams }) => streams[0]?.passed_frames > 0).length, 1);
  await first.stop("SIGKILL");
  await session.waitForFrames(["voice"], 50);
});

test("a stalled UDP encoder keeps its connection when its machine starts another", async (context) => {
  const addresses = Object.values(networkInterfaces()).flat();
  const address = addresses.find(({ family, internal }) => family === "IPv4" && !internal)?.address;
  if (!address) return context.skip("the machine has no IPv4 address besides loopback");
  const session = await EncoderSession.startForTest(context);
  for (const track of ["host-00/screen", "host-00/music"]) {
    await session.cluster.submitChange([{ op: "remove_track", track }]);
  }
  const command = [...session.publisher.argv, `--ingest=udp://${address}:0`];
  const host = await session.restartPublisher("SIGTERM", command);
  const url = `udp://${host.getLog().match(/can publish address=(\S+)/)[1]}`;
  const video = await session.startFfmpeg(`-re -f lavfi -i testsrc2=s=160x90 ${OPTIONS} ${url}`);
  await session.waitForFrames(["camera"], 10);
  process.kill(video.pid, "SIGSTOP");
  await setTimeout(2000);
  await session.startFfmpeg(`-re -f lavfi -i sine -c:a aac -f mpegts ${url}`);
  await session.waitForFrames(["voice"], 10);
  assert((await session.listConnections()).every(({ open }) => open));
});

test("a replaced encoder does not evict a slide show", async (context) => {
  const session = await EncoderSession.startForTest(context);
  const [udpUrl] = await session.enableIngestListeners();
  await startEncoder(session, udpUrl);
  await session.waitForFrames(["camera"], 1);
  const socket = new WebSocket(buildApiUrl(session.publisher, "/v1/publish/camera"));
  session.addCleanup(() => socket.terminate());
  await once(socket, "open");
  const metadata = Buffer.from(JSON.stringify({ keyframe: true }));
  const slide = session.frames.camera.find(({ keyframe }) => keyframe).payload;
  socket.send(Buffer.concat([Buffer.from([0, 0, 0, metadata.length]), metadata, slide]));
  await session.waitForFrames(["voice"], 25);
  const frameCount = session.frames.camera.length;
  // These frames last for over 3 s, which covers the encoder's timeout and its next keyframe.
  await session.waitForFrames(["voice"], 150);
  assert.equal(session.frames.camera.length, frameCount);
  socket.close();
  await session.waitForFrames(["camera"], 10);
});

test("a change of codec returns no track to a replaced encoder", async (context) => {
  const session = await EncoderSession.startForTest(context);
  const [udpUrl] = await session.enableIngestListeners();
  // The proxy gives both UDP encoders one source port.
  const proxy = createSocket("udp4");
  proxy.on("message", (datagram) => proxy.send(datagram, new URL(udpUrl).port, "127.0.0.1"));
  await new Promise((resolve) => proxy.bind(0, "127.0.0.1", resolve));
  session.addCleanup(() => proxy.close());
  const proxyUrl = `udp://127.0.0.1:${proxy.address().port}?pkt_size=1316`;
  const findConnection = async (protocol) =>
    (await session.listConnections()).find(({ transport }) => transport.startsWith(protocol));
  const replaced = await startEncoder(session, proxyUrl);
  await session.waitForFrames(["voice"], 10);
  await startEncoder(session, session.buildIngestUrl());
  await waitUntil("the encoder is replaced", async () => !(await findConnection("udp")).open);
  await replaced.stop("SIGKILL");
  await startEncoder(session, `-c:a libopus ${proxyUrl}`);
  const stream = await waitUntil("the host has read Opus", async () =>
    (await session.listConnections())
      .flatMap(({ streams }) => streams)
      .find((it) => /opus/i.test(it.codec) && it.passed_frames + it.withheld_frames > 10),
  );
  assert.equal(stream.passed_frames, 0);
});
