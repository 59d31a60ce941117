// Modules of the page in Chromium, without a host. Each test drives their time itself.
import assert from "node:assert/strict";
import path from "node:path";
import { after, before, beforeEach, test } from "node:test";

import { PictureHold } from "../../compositor/video/picture-hold.js";
import { launchBrowser } from "../support/browser.js";
import {
  buildFrame,
  encodeAccessUnits,
  readSequenceSet,
  truncateSequenceSets,
} from "./h264-streams.js";

const FRAME_INTERVAL_US = 20_000;
let browser, page;

before(async () => {
  browser = await launchBrowser();
  page = await browser.newPage();
  await page.route("**/*", (route) => {
    const { pathname } = new URL(route.request().url());
    return pathname === "/"
      ? route.fulfill({ contentType: "text/html", body: "" })
      : route.fulfill({ path: path.join(import.meta.dirname, "../..", pathname) });
  });
});
beforeEach(() => page.goto("http://localhost/"));
after(() => browser?.close());

/**
 * Buffers the first `bufferedCount` frames and plays the others. Returns the indexes of the pictures
 * that were due, the number of keyframe requests, and the last keyframe that the decoder received.
 */
function playFrames(accessUnits, { bufferedCount = 0, indexes = [...accessUnits.keys()] } = {}) {
  const frames = accessUnits.map(buildFrame).map(({ keyframe, payload }, position) => ({
    keyframe,
    payload: [...payload],
    timestamp_us: indexes[position] * FRAME_INTERVAL_US,
    edits: [],
  }));
  const runQueue = async ([inputs, cutPosition, intervalUs]) => {
    const { FrameQueue } = await import("/compositor/video/frame-queue.js");
    let decoder;
    window.VideoDecoder = class extends VideoDecoder {
      constructor(callbacks) {
        super(callbacks);
        decoder = this;
      }

      decode(chunk) {
        if (chunk.type === "key")
          chunk.copyTo((result.keyframe = new Uint8Array(chunk.byteLength)));
        super.decode(chunk);
      }
    };
    const result = { shownIndexes: [], requestCount: 0 };
    const queue = new FrameQueue({
      onProgress() {},
      onKeyframeNeeded: () => result.requestCount++,
      onErrorChanged() {},
    });
    const yieldToDecoder = () => new Promise((resolve) => setTimeout(resolve));
    const takeFrames = () => {
      do {
        const frame = queue.takeDueFrame(queue.nextTimestampUs ?? -1);
        if (frame?.image) result.shownIndexes.push(frame.timestampUs / intervalUs);
        frame?.image?.close();
      } while (queue.nextTimestampUs !== undefined);
    };
    for (const [position, frame] of inputs.entries()) {
      queue.pushFrame({ ...frame, payload: Uint8Array.from(frame.payload) });
      if (position < cutPosition) queue.bufferFrames(frame.timestamp_us);
      else for (; queue.hasBacklog(Number.MAX_VALUE); await yieldToDecoder()) takeFrames();
      while (decoder?.decodeQueueSize > 0) await yieldToDecoder();
    }
    await decoder?.flush();
    takeFrames();
    return result;
  };
  return page.evaluate(runQueue, [frames, bufferedCount, FRAME_INTERVAL_US]);
}

test("a cut to a buffered track needs no keyframe at any keyframe interval", async () => {
  const accessUnits = encodeAccessUnits("-bf 0 -g 1000", 15);
  const { shownIndexes } = await playFrames(accessUnits, { bufferedCount: 590 });
  assert.equal(shownIndexes.at(-1), accessUnits.length - 1);
});

test("an unanswered keyframe request is repeated once a second", async () => {
  const { requestCount } = await playFrames(encodeAccessUnits("-bf 0 -g 1000", 3).slice(1));
  assert.equal(requestCount, 3);
});

test("B-frames that begin late in a stream are decoded with reordering, and shown once", async () => {
  const encoded = encodeAccessUnits("-bf 2 -b_strategy 0 -b-pyramid none", 4);
  // Each group is a keyframe, then 13 times a P-frame and the two B-frames before it.
  const frames = truncateSequenceSets(encoded, "bitstream_restriction_flag")
    .map((units, position) => {
      const offset = position % 40 === 0 ? 0 : (position % 40) % 3 === 1 ? 2 : -1;
      return { units, index: position + offset, isBFrame: offset < 0 };
    })
    .filter(({ index, isBFrame }) => !isBFrame || index > 135);
  const indexes = frames.map(({ index }) => index);
  const { shownIndexes, keyframe } = await playFrames(
    frames.map(({ units }) => units),
    { indexes },
  );
  // The software decoder ignores a wrong limit, but a hardware decoder relies on it.
  assert.equal(readSequenceSet(keyframe).max_num_reorder_frames, undefined);
  assert.deepEqual(
    shownIndexes,
    indexes.toSorted((left, right) => left - right),
  );
});

test("a cleared blank still hides the last picture of a stopped track in no slot", () => {
  const hold = new PictureHold();
  for (let timestampUs = 0; timestampUs < 10e6; timestampUs += 100_000) {
    hold.advanceTime(100);
    hold.recordArrival();
    hold.restartWait(timestampUs);
    hold.setEdits([{ id: timestampUs, target_timestamp_us: 0, operation: { type: "mask" } }]);
  }
  const blank = { id: 1, target_timestamp_us: 10.1e6, operation: { type: "blank" } };
  hold.setEdits([blank]);
  hold.setEdits([]);
  hold.advanceTime(500);
  hold.restartWait(9.9e6);
  assert.deepEqual(hold.listMissingEdits([], 10.5e6), [blank]);
});

/**
 * Starts with a picture of track "first". Each step sets the time, applies a selection with one slot
 * if it has a `source`, and runs a display frame unless `isStalled`. Returns the slots that then show
 * a picture, after each step.
 */
function runStage(steps) {
  return page.evaluate(async (inputs) => {
    let [nowMs, runFrame] = [0, undefined];
    const workers = [];
    performance.now = () => nowMs;
    window.requestAnimationFrame = (callback) => (runFrame = callback);
    window.Worker = class {
      index = workers.push(this);
      postMessage() {}
      terminate() {}
    };
    const { Stage } = await import("/compositor/video/stage.js");
    const { selectMedia } = await import("/compositor/selection.js");
    const stage = new Stage({ clock: { getPlayoutUs: () => 0 }, delayMs: 300 });
    const tracks = ["first", "second", "third"];
    const applyStep = ({ source, received = tracks, removed = [] }) => {
      const slots = [{ source, label: source, region: { x: 0, y: 0, width: 1, height: 1 } }];
      const composition = {
        layout: { slots },
        subscriptions: received.map((track) => ({ track, kind: "video", standby: false })),
        unsubscribed_tracks: tracks.filter((track) => ![...received, ...removed].includes(track)),
        own_video_tracks: [],
        own_audio_tracks: [],
        monitor_subscriptions: [],
        off_air_tracks: [],
        absent_hosts: [],
      };
      stage.applySelection(selectMedia(composition, { slotName: null }));
    };
    applyStep({ source: "first" });
    const bitmap = await createImageBitmap(new ImageData(new Uint8ClampedArray(4).fill(255), 1));
    const pictures = [{ viewId: 0, dueUs: 0, bitmap }];
    workers[0].onmessage({ data: { type: "pictures", pictures } });
    runFrame();
    const hasPicture = (slot) => {
      const context = new OffscreenCanvas(1, 1).getContext("2d");
      context.drawImage(slot.querySelector("canvas"), 0, 0);
      return context.getImageData(0, 0, 1, 1).data[3] > 0;
    };
    return inputs.map((step) => {
      nowMs = step.timeMs;
      if (step.source) applyStep(step);
      if (!step.isStalled) runFrame();
      return [...stage.element.children].find(hasPicture)?.textContent ?? "";
    });
  }, steps);
}

test("a slot that returns without its subscription does not bring back its picture", async () => {
  const shown = await runStage([
    { timeMs: 1000 },
    { timeMs: 2000, source: "second", received: ["second"], isStalled: true },
    { timeMs: 3000, source: "first", received: ["second"] },
  ]);
  assert.deepEqual([shown[0], shown[2]], ["first", ""]);
});

test("each cut has the whole timeout for its source, and a repeated layout has no more", async () => {
  const shown = await runStage([
    { timeMs: 1000, source: "second" },
    { timeMs: 2500, source: "third" },
    { timeMs: 4999, source: "third" },
    { timeMs: 5000 },
  ]);
  assert.deepEqual(shown, ["first", "first", "first", ""]);
});

test("a source that a take unsubscribes stays until the timeout of its successor", async () => {
  const shown = await runStage([
    { timeMs: 1000, source: "second", received: ["second"] },
    { timeMs: 3499, source: "second", received: ["second", "third"] },
    { timeMs: 3500 },
  ]);
  assert.deepEqual(shown, ["first", "first", ""]);
});

for (const [description, removal] of [
  ["unsubscribed after its take", {}],
  ["removed from the session", { source: "third", removed: ["first"] }],
]) {
  test(`a source that is ${description} goes 100 ms later, whatever cuts follow`, async () => {
    const step = { source: "second", received: ["second", "third"], ...removal };
    const shown = await runStage([
      { timeMs: 1000, source: "second" },
      { timeMs: 2000, ...step },
      { timeMs: 2099, ...step, source: step.source === "third" ? "second" : "third" },
      { timeMs: 2100 },
    ]);
    assert.deepEqual(shown, ["first", "first", "first", ""]);
  });
}

test("a held picture stays while its publisher reports it as current", () => {
  for (const [reportedUs, isHeld] of [
    [1000, true],
    [2000, false],
  ]) {
    const hold = new PictureHold();
    hold.recordArrival();
    hold.replaceFrame(1000, 1000);
    hold.advanceTime(10_000);
    hold.confirmPicture({ timestamp_us: reportedUs, age_us: 500_000 });
    hold.advanceTime(2400);
    assert.equal(hold.hasExpired, !isHeld);
    hold.advanceTime(100);
    assert(hold.hasExpired);
  }
});

test("a hang of the daemon for less than 1 s keeps the connection, at any phase of its clock", async () => {
  const silenceMs = await page.evaluate(async () => {
    const sockets = [];
    let [runTimer, isConnected] = [undefined, true];
    window.setInterval = (callback) => void (runTimer = callback);
    window.fetch = async () => Response.json({});
    navigator.locks.request = (_name, openSocket) => openSocket();
    window.WebSocket = class {
      index = sockets.push(this);
      close() {}
    };
    const { watchHost } = await import("/compositor/host-connection.js");
    const yieldToPage = () => new Promise((resolve) => setTimeout(resolve));
    watchHost("token", { onMessage() {}, onDisconnected: () => (isConnected = false) });
    while (sockets.length < 2) await yieldToPage();
    sockets[1].onmessage({ data: "{}" });
    let elapsedMs = 0;
    for (; isConnected; elapsedMs += 100) {
      runTimer();
      await yieldToPage();
    }
    return elapsedMs;
  });
  assert.equal(silenceMs, 1300);
});

test("the audio worker discards what has waited through its stall", async () => {
  const events = await page.evaluate(async () => {
    let [nowMs, decodeFrame] = [0, undefined];
    const log = [];
    performance.now = () => nowMs;
    window.setInterval = () => 0;
    navigator.locks.request = (_name, openSocket) => openSocket();
    window.WebSocket = class {
      constructor() {
        log.push("open");
        const metadata = new TextEncoder().encode(
          '{"track": "a/b", "timestamp_us": 0, "edits": []}',
        );
        const message = Uint8Array.from([0, 0, 0, metadata.length, ...metadata, 0xf8, 1, 2, 3]);
        decodeFrame = () => this.onmessage({ data: message.buffer });
      }
      close() {
        log.push("close");
      }
    };
    const format = { format: "f32-planar", sampleRate: 48_000, timestamp: 0 };
    const samples = { numberOfFrames: 1, numberOfChannels: 1, data: new Float32Array(1) };
    window.AudioDecoder = class {
      constructor({ output }) {
        this.decode = () => output(new AudioData({ ...format, ...samples }));
      }
      configure() {}
      close() {}
    };
    await import("/compositor/audio/decoder-worker.js");
    const mixerPort = { postMessage: ({ type }) => log.push(type) };
    window.onmessage({ data: { type: "open", mixerPort } });
    window.onmessage({ data: { type: "reception", reception: { paths: ["/"], tracks: ["a/b"] } } });
    for (nowMs of [1000, 2000, 8000, 8020]) decodeFrame();
    return log;
  });
  assert.deepEqual(events, ["open", "chunk", "chunk", "remove", "close", "open", "chunk"]);
});

test("a picture from after a clear loses the edit that the host still listed at its arrival", () => {
  const blank = { id: 1, target_timestamp_us: 1e6, operation: { type: "blank" } };
  const hold = new PictureHold();
  hold.setEdits([blank]);
  hold.recordArrival();
  hold.replaceFrame(2e6, 2e6);
  hold.advanceTime(300);
  assert.deepEqual(hold.listMissingEdits([], 2.3e6), [blank]);
  hold.setEdits([]);
  assert.deepEqual(hold.listMissingEdits([], 2.3e6), []);
});
