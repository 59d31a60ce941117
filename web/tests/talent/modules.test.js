import assert from "node:assert/strict";
import { test } from "node:test";

import { CaptureClock } from "../../talent/capture/capture-clock.js";
import { RateControl } from "../../talent/capture/rate-control.js";
import { SessionClock } from "../../talent/capture/session-clock.js";
import { canResume } from "../../talent/host-api.js";
import { countAudience } from "../../talent/tally.js";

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

test("the session clock prefers short round trips, and follows a step", () => {
  const clock = new SessionClock();
  clock.addSample(5_001_000, 0, 2);
  clock.addSample(5_190_000, 100, 200);
  assert.equal(clock.convertToSessionUs(1000), 6_000_000);
  clock.addSample(9_310_000, 300, 320);
  assert.equal(clock.convertToSessionUs(1000), 10_000_000);
});

test("the bitrate falls under a backlog, and returns afterwards", () => {
  const control = new RateControl();
  for (let nowMs = 0; nowMs < 2000; nowMs += 33) control.recordFrame(nowMs, true);
  assert(control.share < 0.3);
  for (let nowMs = 2000; nowMs < 20_000; nowMs += 33) control.recordFrame(nowMs, false);
  assert.equal(control.share, 1);
});

test("nothing returns to air in another show, under another name or the next day", () => {
  const previous = { session: "show", name: "ルナ", unixTimeMs: 0 };
  assert(canResume(previous, { ...previous, unixTimeMs: 60_000 }));
  for (const change of [{ session: "other" }, { name: "ソラ" }, { unixTimeMs: 86_400_000 }]) {
    assert(!canResume(previous, { ...previous, ...change }), JSON.stringify(change));
  }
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
      { manifest: { subscriptions }, composition, status: { name: "a" } },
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
