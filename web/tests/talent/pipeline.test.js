// The capture pipeline on a virtual clock, with the browser's interfaces replaced.
import assert from "node:assert/strict";
import { test } from "node:test";

import { openDisplay } from "../../talent/capture/devices.js";
import { CapturePipeline } from "../../talent/capture/pipeline.js";
import { H264Encoder } from "../../talent/capture/video-encoder.js";

const flushTasks = () => new Promise((resolve) => setImmediate(resolve));

class FakeFrame {
  displayWidth = 16;
  displayHeight = 16;
  constructor(_, { timestamp }) {
    this.timestamp = timestamp;
  }
  clone() {
    return this;
  }
  close() {}
}

class FakeEncoder {
  static widths = new Set();
  constructor({ output }) {
    this.encode = ({ timestamp }) => output({ timestamp, byteLength: 0, copyTo() {} });
  }
  configure({ width }) {
    FakeEncoder.widths.add(width);
    this.state = "configured";
  }
  close() {}
}

let nowMs = 0;

/** Returns a pipeline of a shared screen, whose host has the records `tracks`. */
function startPipeline(context, tracks = {}) {
  nowMs = 0;
  const sentMetadata = [];
  context.mock.timers.enable({ apis: ["setTimeout"] });
  context.mock.method(performance, "now", () => nowMs);
  context.mock.method(globalThis, "fetch", async () => ({
    ok: true,
    json: async () => ({ invitation_id: "", timestamp_us: nowMs * 1000, tracks }),
  }));
  Object.assign(globalThis, {
    location: { origin: "http://host" },
    AudioData: class {},
    OffscreenCanvas: class {
      getContext = () => ({ fillRect() {} });
    },
    VideoFrame: FakeFrame,
    VideoEncoder: FakeEncoder,
    WebSocket: class {
      send(message) {
        sentMetadata.push(JSON.parse(Buffer.from(message.subarray(4))));
        const data = JSON.stringify({ ...sentMetadata.at(-1), is_published: true });
        queueMicrotask(() => this.onmessage({ data }));
      }
    },
  });
  replaceNavigator({ locks: { request: (_, callback) => callback() } });
  const pipeline = new CapturePipeline({
    token: "",
    trackName: "screen",
    kind: "video",
    bitrateBps: 1e6,
  });
  const { readable, writable } = new TransformStream();
  const writer = writable.getWriter();
  pipeline.setSource({ frames: readable, deviceDelayMs: 0, isDisplay: true });
  return { pipeline, writer, sentMetadata };
}

test("a Hide on another device applies without the page's main thread", async (context) => {
  const tracks = { screen: { version: 1, is_hidden: false } };
  const { pipeline, writer } = startPipeline(context, tracks);
  const pictureTimes = [];
  context.mock.method(H264Encoder.prototype, "encodePicture", (picture) => {
    if (picture) pictureTimes.push(nowMs);
  });
  pipeline.setMode("live");
  while (nowMs < 3000) {
    if (nowMs === 1500) tracks.screen = { version: 2, is_hidden: true };
    nowMs += 100;
    await writer.write(new FakeFrame(null, { timestamp: nowMs * 1000 }));
    await flushTasks();
    context.mock.timers.tick(100);
    pipeline.handleTick();
  }
  assert.ok(pictureTimes.at(-1) >= 1500 && pictureTimes.at(-1) <= 2100, `${pictureTimes}`);
});

test("a picture from under Hide is not repeated after Show", async (context) => {
  const { pipeline, writer } = startPipeline(context);
  const encodePicture = context.mock.method(H264Encoder.prototype, "encodePicture", () => {});
  pipeline.setMode("hidden");
  while (nowMs < 3000) {
    nowMs += 100;
    // The first capture after the stall has the content from before it.
    if (nowMs <= 1000 || nowMs === 2500)
      await writer.write(new FakeFrame(null, { timestamp: nowMs * 1000 }));
    if (nowMs === 1500) pipeline.setMode("live");
    await flushTasks();
    context.mock.timers.tick(100);
    pipeline.handleTick();
  }
  assert.deepEqual([...new Set(encodePicture.mock.calls.map((it) => it.arguments[0]))], [null]);
});

test("a repeated picture has the current time, and states the age of its capture", async (context) => {
  const { pipeline, writer, sentMetadata } = startPipeline(context);
  pipeline.setMode("hidden");
  while (nowMs < 1000) {
    if (nowMs === 700) pipeline.setMode("live");
    nowMs += 100;
    await writer.write(new FakeFrame(null, { timestamp: nowMs * 1000 }));
    await flushTasks();
    context.mock.timers.tick(100);
    pipeline.handleTick();
    await flushTasks();
  }
  // Black has the size of the hidden pictures.
  assert.deepEqual([...FakeEncoder.widths], [16]);
  nowMs += 2000;
  pipeline.handleTick();
  assert.deepEqual(
    sentMetadata.slice(-2).map((it) => [it.timestamp_us, it.timestamp_error_us]),
    [
      [1e6, 0],
      [3e6, 2e6],
    ],
  );
});

test("a shared display is captured while it stands still, and without the system's sound", async () => {
  const picture = {
    getSettings: () => ({ displaySurface: "window" }),
    getConstraints: () => ({ width: { max: 1280 } }),
    applyConstraints: async (constraints) => (picture.constraints = constraints),
  };
  const sounds = new Set([{ label: "System Audio", stop() {} }]);
  const media = {
    getVideoTracks: () => [picture],
    getAudioTracks: () => [...sounds],
    removeTrack: (track) => sounds.delete(track),
  };
  replaceNavigator({ mediaDevices: { getDisplayMedia: async () => media } });
  await openDisplay({ bitrateBps: 1e6 });
  assert.deepEqual(picture.constraints, { width: { max: 1280 }, frameRate: { min: 10, max: 30 } });
  assert.equal(sounds.size, 0);
});

function replaceNavigator(value) {
  Object.defineProperty(globalThis, "navigator", { value, configurable: true });
}
