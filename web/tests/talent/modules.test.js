import assert from "node:assert/strict";
import { test } from "node:test";

import { BitrateLimiter } from "../../talent/capture/bitrate-limiter.js";
import { CaptureClock } from "../../talent/capture/capture-clock.js";
import { TrackPublisher } from "../../talent/capture/publisher.js";
import { RateControl } from "../../talent/capture/rate-control.js";
import { SessionClock } from "../../talent/capture/session-clock.js";
import { canResume } from "../../talent/host-api.js";
import { TrackRecordClient } from "../../talent/record-client.js";
import { countAudience, countUnserved } from "../../talent/tally.js";
import { Random } from "../partitions/random.js";

test("a frame that waited keeps its capture time, also the first one", () => {
  const [originMs, deviceDelayMs] = [7e6, 40];
  const clock = new CaptureClock(deviceDelayMs);
  const convert = (capturedAtMs, waitMs) =>
    clock.convertTimestamp(originMs + capturedAtMs, capturedAtMs + deviceDelayMs + waitMs, 0);
  assert.equal(convert(0, 900), null);
  assert.equal(convert(900, 0), null);
  assert.equal(Math.round(convert(1000, 0)), 1000);
  assert.equal(Math.round(convert(1033, 3000)), 1033);
});

test("timestamps that omit a stall are remapped, and the shift is stated as their error", () => {
  const clock = new CaptureClock(0);
  let lagMs;
  for (let timestampMs = 0; timestampMs < 4000; timestampMs += 33) {
    const arrivalMs = timestampMs + (timestampMs < 2000 ? 0 : 600);
    lagMs = arrivalMs - clock.convertTimestamp(timestampMs, arrivalMs, 0);
  }
  assert(Math.abs(lagMs) < 1 && Math.abs(clock.errorMs - 600) < 1, `lagMs=${lagMs}`);
});

test("the session clock keeps its best bounds, and follows a step", () => {
  const clock = new SessionClock();
  const addSample = (sentAtMs, uplinkMs, downlinkMs, offsetMs = 5000) =>
    clock.addSample(
      (offsetMs + sentAtMs + uplinkMs) * 1000,
      sentAtMs,
      sentAtMs + uplinkMs + downlinkMs,
    );
  addSample(0, 1, 1);
  for (let index = 1; index <= 60; index++) addSample(index * 1000, 490, 10);
  const earlinessUs = 5_000_000 - clock.convertToSessionUs(0);
  assert(
    earlinessUs >= 0 && earlinessUs <= 10_000 && clock.errorMs === 0,
    `earlinessUs=${earlinessUs}`,
  );
  addSample(62_000, 10, 0, 9000);
  assert.equal(clock.convertToSessionUs(0), 9_000_000);
});

test("a converted time less its error is never late, however a round trip is split", () => {
  for (let seed = 1; seed <= 200; seed++) {
    const draws = new Random(seed);
    const random = () => draws.drawInteger(0, 1000) / 1000;
    const [uplinkMs, downlinkMs, drift] = [
      600 * random() ** 3,
      600 * random() ** 3,
      2e-4 * (random() - 0.5),
    ];
    const readSessionUs = (localMs) => 1e9 + localMs * (1 + drift) * 1000;
    const clock = new SessionClock();
    for (let sentAtMs = 0; sentAtMs < 300_000; sentAtMs += 2000) {
      const readAtMs = sentAtMs + uplinkMs * (1 + random() / 2);
      const receivedAtMs = readAtMs + downlinkMs * (1 + random() / 2);
      clock.addSample(readSessionUs(readAtMs), sentAtMs, receivedAtMs);
      const earliestUs = clock.convertToSessionUs(receivedAtMs) - clock.errorMs * 1000;
      assert(earliestUs <= readSessionUs(receivedAtMs) + 100, `seed=${seed}`);
    }
  }
});

test("pictures are skipped to keep the bitrate, and only then", () => {
  const simulate = (pictureBytes) => {
    const limiter = new BitrateLimiter();
    let count = 0;
    for (let nowMs = 0; nowMs < 10_000; nowMs += 40) {
      if (!limiter.admitPicture(nowMs)) continue;
      limiter.recordChunk(pictureBytes, 3e6, nowMs);
      count += 1;
    }
    return [count, limiter.isSkippingMost];
  };
  assert.deepEqual(simulate(14_000), [250, false]);
  assert.deepEqual(simulate(100_000), [39, true]);
  assert.deepEqual(simulate(4_000_000), [10, true]);
});

test("a worker that fails to load is replaced, in the mode that the page has by then", (context) => {
  context.mock.timers.enable({ apis: ["setTimeout"] });
  const workers = [];
  globalThis.Worker = class {
    requests = [];
    constructor() {
      workers.push(this);
    }
    postMessage(request) {
      this.requests.push(request);
    }
    terminate() {}
  };
  const publisher = new TrackPublisher({ bitrateBps: 1 }, () => {});
  publisher.setMode("live");
  workers[0].onerror();
  publisher.setMode("hidden");
  publisher.setBitrate(2);
  context.mock.timers.tick(1000);
  const [{ settings }, { mode }] = workers[1].requests;
  assert.deepEqual([settings.bitrateBps, mode], [2, "hidden"]);
});

test("the bitrate falls under a backlog, and returns afterwards", () => {
  const control = new RateControl();
  for (let nowMs = 0; nowMs < 2000; nowMs += 33) control.recordFrame(nowMs, true);
  assert(control.share < 0.3);
  for (let nowMs = 2000; nowMs < 20_000; nowMs += 33) control.recordFrame(nowMs, false);
  assert.equal(control.share, 1);
});

test("nothing returns to air under another invitation or the next day, but after a clock step", () => {
  const previous = { invitationId: "a", sessionTimeMs: 0, unixTimeMs: 0 };
  const isResumed = (change) => canResume(previous, { ...previous, ...change });
  assert(isResumed({ sessionTimeMs: 60_000, unixTimeMs: 60_000 }));
  assert(isResumed({ sessionTimeMs: 400, unixTimeMs: 3_600_000 }));
  assert(!isResumed({ invitationId: "b" }));
  assert(!isResumed({ sessionTimeMs: 86_400_000, unixTimeMs: 86_400_000 }));
});

test("the tally omits standby, absent and monitor-only listeners", () => {
  const track = { track: "a/voice", kind: "audio" };
  const subscriptions = [
    { host: "b" },
    { host: "c", standby: true },
    { host: "d", bus: "monitor" },
    { host: "e" },
  ].map((subscription) => ({ ...track, ...subscription }));
  const count = (offAirTracks) => {
    const composition = { absent_hosts: ["e"], off_air_tracks: offAirTracks };
    return countAudience(
      { manifest: { subscriptions }, composition, connections: [], status: { name: "a" } },
      track,
    );
  };
  assert.deepEqual(count([]), { broadcastCount: 2, headphoneCount: 1, outputCount: 0 });
  assert.deepEqual(count(["a/voice"]), { broadcastCount: 0, headphoneCount: 2, outputCount: 0 });
});

test("the tally counts each output that can air a picture which is in no slot", () => {
  const track = { track: "a/camera", kind: "video" };
  const count = (subscriptions, connections) => {
    const hosts = [{ host: "viewer", layout: { slots: [{ source: track.track }] } }];
    const manifest = { hosts, subscriptions: subscriptions.map((it) => ({ ...track, ...it })) };
    const audience = countAudience({ manifest, connections, status: { name: "a" } }, track);
    return [audience.broadcastCount, audience.outputCount];
  };
  assert.deepEqual(count([{ host: "viewer" }], []), [1, 0]);
  assert.deepEqual(count([{ host: "b" }, { host: "c", standby: true }], []), [0, 2]);
  assert.deepEqual(
    count(
      ["b", "viewer"].map((host) => ({ host, bus: "monitor" })),
      [],
    ),
    [0, 0],
  );
  assert.deepEqual(count([], [{ role: "output", open: true, streams: [track] }]), [0, 1]);
});

test("a shed subscription is no broadcast, nor a guest's own layout that nobody reads", () => {
  const track = { track: "a/camera", kind: "video" };
  const hosts = ["a", "b"].map((host) => ({ host, layout: { slots: [{ source: track.track }] } }));
  const manifest = { hosts, subscriptions: [{ ...track, host: "b" }] };
  const count = (fields) => {
    const show = { manifest, connections: [], status: { name: "a" }, ...fields };
    return [countAudience(show, track).broadcastCount, countUnserved(show, track)];
  };
  assert.deepEqual(count({}), [2, 0]);
  assert.deepEqual(count({ isGuest: true, pageState: { has_program_reader: false } }), [1, 0]);
  assert.deepEqual(count({ isGuest: true, pageState: { has_program_reader: true } }), [2, 0]);
  const connections = [{ role: "output", open: true, streams: [track] }];
  assert.deepEqual(count({ isGuest: true, pageState: {}, connections }), [2, 0]);
  assert.deepEqual(count({ unservedKeys: new Set(["b/a/camera"]) }), [1, 1]);
});

test("a page adopts an earlier record that two polls in a row report", () => {
  const client = new TrackRecordClient("page", assert.fail, () => {});
  const states = [2, 1, 2, 1, 1].map((version) => {
    client.applyRecord({ version, owner: "page", is_hidden: version === 1 });
    return client.isHidden;
  });
  assert.deepEqual(states, [false, false, false, false, true]);
});
