import assert from "node:assert/strict";
import { test } from "node:test";

import { isSeatChange, listDiscardedChanges } from "../../console/conflicts.js";
import { compactHistory } from "../../console/history.js";
import { replaceSlotSource } from "../../console/layout-merge.js";
import { buildSeatSwap, listAmbiguousTracks } from "../../console/seats.js";
import { buildTalkOperations, findCrewMicrophone } from "../../console/talkback.js";

const EMPTY_LAYOUT = { slots: [] };

function buildManifest(hostNames, trackNames, fields = {}) {
  return {
    hosts: hostNames.map((host) => ({ host, role: "performer", layout: EMPTY_LAYOUT })),
    tracks: trackNames.map((track) => ({
      track,
      kind: track.endsWith("camera") ? "video" : "audio",
    })),
    subscriptions: [],
    scenes: {},
    current_scene: null,
    ...fields,
  };
}

test("a take conflicts with what others have saved since the last take, and with nothing else", () => {
  const subscription = { host: "a", track: "b/voice", priority: 0, standby: false };
  const scenes = {
    empty: { hosts: { a: { layout: EMPTY_LAYOUT, subscriptions: [] } } },
    other: { hosts: {} },
  };
  const manifest = buildManifest(["a", "b"], ["b/voice"], {
    scenes,
    subscriptions: [subscription],
  });
  manifest.hosts[0].layout = { slots: [{ name: "main" }] };
  const operations = [
    { op: "set_layout", host: "ａ" },
    { op: "subscribe", ...subscription },
  ];
  const listTracks = (name, ...changes) =>
    listDiscardedChanges(manifest, changes, name).map(({ track }) => track);
  const buildTake = (name) => ({ operations: [{ op: "take_scene", name }] });
  assert.deepEqual(listTracks("empty", { operations }, buildTake("other")), [undefined, "b/voice"]);
  assert.deepEqual(listTracks("other", { operations }), []);
  assert.deepEqual(listTracks("empty", { operations }, { operations, isOwn: true }), []);
  assert.deepEqual(listTracks("empty", { operations }, buildTake("empty")), []);
  assert.deepEqual(listTracks("empty", { operations, precedesTab: true }), []);
  manifest.hosts_on_scene = ["a"];
  subscription.bus = "monitor";
  assert.deepEqual(listTracks("empty", { operations, precedesTab: true }), [undefined]);

  const talkback = ["subscribe", "unsubscribe"].map((op) => ({ op, host: "b", track: "a/voice" }));
  let history = [buildTake("empty"), { operations }];
  for (let count = 0; count < 1000; count++)
    history = compactHistory([...history, { operations: talkback }]);
  assert.equal(history.length, 103);
  assert.deepEqual(listTracks("empty", ...history), [undefined]);
});

test("a swap gives the guest the scene that its seat still shows", () => {
  const swapSeats = (hostsOnScene) =>
    buildSeatSwap(
      buildManifest(["a", "guest"], [], { hosts_on_scene: hostsOnScene }),
      "guest",
      "a",
    );
  assert.deepEqual(swapSeats(["a"]), [
    { op: "enter_scene", host: "guest" },
    { op: "leave_scene", host: "a" },
  ]);
  assert.deepEqual([swapSeats(["a", "guest"]), swapSeats(undefined)], [[], []]);
});

test("a swap is a seat change, and talkback is none", () => {
  const subscriptions = [{ host: "c", track: "a/voice" }];
  const manifest = buildManifest(["a", "b", "c"], ["a/voice", "b/voice"], { subscriptions });
  assert(buildSeatSwap(manifest, "a", "b").some((it) => isSeatChange(it, ["b", "a"])));
  assert(
    !buildTalkOperations(manifest, "b/voice", ["a"], []).some((it) => isSeatChange(it, ["a"])),
  );
});

test("a host's name in a label follows the source", () => {
  const relabel = (label, source) => replaceSlotSource({ label, source }, "$&/camera").label;
  assert.equal(relabel("司会あおいさん", "あおい/camera"), "司会$&さん");
  assert.equal(relabel("Ann (Anna's guest)", "Ann/camera"), "$& (Anna's guest)");
  assert.equal(relabel("a.b axb", "a.b/camera"), "$& axb");
  assert.equal(relabel("Finale", "a/camera"), "Finale");
});

test("a waiting guest's voice is never taken for the crew's microphone", () => {
  const guestTracks = ["guest/camera", "guest/voice"];
  assert.equal(findCrewMicrophone(buildManifest(["guest"], guestTracks)), "");
  assert.equal(
    findCrewMicrophone(buildManifest(["guest", "crew"], [...guestTracks, "crew/mic"])),
    "crew/mic",
  );
});

test("talkback gives back the standby subscription that it replaced", () => {
  const entry = { host: "a", track: "b/voice", priority: 3 };
  const scenes = {
    next: { hosts: { a: { subscriptions: [{ track: entry.track, standby: true }] } } },
  };
  const manifest = buildManifest(["a", "b"], [entry.track], {
    scenes,
    subscriptions: [{ ...entry, bus: "monitor" }],
  });
  const talk = { op: "subscribe", ...entry, bus: "monitor" };
  const stopAfter = (...operations) =>
    buildTalkOperations(manifest, entry.track, [], [{ operations: [...operations, talk] }])[0];
  const standby = { op: "subscribe", ...entry, standby: true, bus: "program" };
  assert.deepEqual(stopAfter(standby), standby);
  assert.deepEqual(stopAfter({ op: "take_scene", name: "next" }), standby);
  assert.equal(stopAfter(standby, { op: "unsubscribe", ...entry }).op, "unsubscribe");
  assert.equal(stopAfter(standby, { op: "add_host", host: "a" }).op, "unsubscribe");
  const takeAndChange = ["take_scene", "set_scene"].map((op) => ({ op, name: "next" }));
  assert.equal(stopAfter(...takeAndChange).op, "unsubscribe");
  assert.equal(stopAfter().op, "unsubscribe");
});

test("a swap names the track that makes a guest's plain ingest URL ambiguous", () => {
  const subscriptions = [{ host: "c", track: "a/music" }];
  const manifest = buildManifest(["a", "guest", "c"], ["a/music", "guest/voice"], {
    subscriptions,
  });
  assert.deepEqual(listAmbiguousTracks(manifest, buildSeatSwap(manifest, "a", "guest")), [
    { added: "guest/music", existing: "guest/voice" },
  ]);
});

test("a label with the names of both hosts exchanges them", () => {
  const relabel = (label) => replaceSlotSource({ label, source: "aoi/camera" }, "ren/camera").label;
  assert.deepEqual(["aoi vs ren", "ren is next"].map(relabel), ["ren vs aoi", "ren is next"]);
});
