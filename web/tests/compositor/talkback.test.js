// What is on the monitor bus reaches the headphones, and no broadcast, output or plain reader.
import assert from "node:assert/strict";
import { execFile } from "node:child_process";
import { once } from "node:events";
import { writeFile } from "node:fs/promises";
import { test } from "node:test";
import { promisify } from "node:util";

import WebSocket from "ws";

import { decodeFrameMessage } from "../../compositor/frame-message.js";
import { NodeProcess } from "../promises/node-process.js";
import { TRACKMESH_BINARY } from "../support/cluster.js";
import { retryAssertion, waitUntil } from "../support/wait.js";
import { SOURCES, Show } from "./show.js";

const [CUE, VOICE] = ["host-00/voice", "host-01/voice"];
const TONES_HZ = Object.values(SOURCES).map(({ toneHz }) => toneHz);
/** A tone has -29 dB. The start of another one spreads up to -55 dB over the spectrum. */
const MIN_AUDIBLE_DB = -40;

async function runCommand({ cluster }, ...commandArguments) {
  const env = { TRACKMESH_DIRECTOR: cluster.directors[0].api_url, TRACKMESH_TOKEN: cluster.token };
  return (await promisify(execFile)(TRACKMESH_BINARY, commandArguments, { env })).stdout;
}

/** Waits until the page plays the tones of exactly `hostNames`. */
function waitForVoices(page, hostNames) {
  return retryAssertion(async () => {
    const levels = await page.measureTones(TONES_HZ);
    const audible = Object.keys(SOURCES).filter((_, index) => levels[index] > MIN_AUDIBLE_DB);
    assert.deepEqual(audible, hostNames);
  });
}

/** Returns a list that grows by the metadata of each audio frame on `path`. */
async function recordFrames(show, hostName, path) {
  const host = show.cluster.getHost(hostName);
  const socket = new WebSocket(`${host.api_url}${path}&kind=audio&token=${host.token}`);
  socket.binaryType = "arraybuffer";
  const frames = [];
  socket.on("message", (message) => frames.push(decodeFrameMessage(message)));
  await once(socket, "open");
  show.deferCleanup(() => socket.terminate());
  return frames;
}

function waitForFrames(frames, track) {
  const count = () => frames.filter((frame) => frame.track === track).length;
  const expectedCount = count() + 25;
  return waitUntil(`25 frames of ${track} arrive`, () => count() >= expectedCount);
}

test("a cue stays off the program through takes, scenes, show files and a restart", async (context) => {
  const show = await Show.start(context, { publishers: ["host-00", "host-01"] });
  const { cluster } = show;
  const listener = cluster.getHost("host-02");
  const buildScene = (name, tracks) => ({
    op: "set_scene",
    name,
    scene: { hosts: { "host-02": { subscriptions: tracks.map((track) => ({ track })) } } },
  });
  await cluster.submitChange([buildScene("talk", [VOICE]), { op: "take_scene", name: "talk" }]);
  const program = await show.openPage("host-02");
  const monitor = await show.openPage("host-02", { bus: "monitor" });
  const recordings = [await recordFrames(show, "host-02", "/v1/frames?")];
  const assertCueIsPrivate = async () => {
    await waitForFrames(recordings.at(-1), VOICE);
    await waitForVoices(monitor, ["host-00", "host-01"]);
    await waitForVoices(program, ["host-01"]);
    const output = await fetch(`${listener.api_url}/v1/output/host-00?token=${listener.token}`);
    assert.equal((await output.json()).code, "not_subscribed");
  };

  await runCommand(show, "talk", "start", CUE, "host-02");
  await assertCueIsPrivate();
  await runCommand(show, "manifest", "take", "talk");
  await assertCueIsPrivate();
  // A client that knows of no buses stores what it reads, and changes a priority.
  await cluster.submitChange([
    buildScene("copy", [CUE, VOICE]),
    { op: "take_scene", name: "copy" },
    { op: "subscribe", host: "host-02", track: CUE, priority: 5 },
  ]);
  await assertCueIsPrivate();
  const showFile = `${listener.log_file}.toml`;
  await writeFile(showFile, await runCommand(show, "manifest", "export"));
  await runCommand(show, "manifest", "unsubscribe", "host-02", CUE);
  await runCommand(show, "manifest", "apply", showFile);
  await assertCueIsPrivate();

  const daemon = new NodeProcess(listener);
  await daemon.stopProcess("SIGKILL");
  await waitForVoices(monitor, []);
  daemon.startProcess();
  show.deferCleanup(() => daemon.killChild());
  await daemon.waitUntilReady();
  recordings.push(await recordFrames(show, "host-02", `/v1/frames?track=${CUE}&track=${VOICE}`));
  await assertCueIsPrivate();
  assert.deepEqual(new Set(recordings.flat().map(({ track }) => track)), new Set([VOICE]));

  await runCommand(show, "manifest", "subscribe", "host-02", CUE, "--bus", "program");
  await waitForVoices(program, ["host-00", "host-01"]);
  await runCommand(show, "manifest", "subscribe", "host-02", CUE, "--bus", "monitor");
  await assertCueIsPrivate();
  await runCommand(show, "talk", "start", CUE, "host-01");
  await waitForVoices(monitor, ["host-01"]);
  await assert.rejects(
    runCommand(show, "talk", "start", CUE, "nobody"),
    /host="nobody" must be one of/,
  );
  assert.match(await runCommand(show, "talk", "stop", CUE), /unsubscribe host-01 from/);
  // The pages have logged their failed attempts to reconnect.
  program.errors = monitor.errors = [];
});

test("during a break the hosts hear each other, and no broadcast has a voice", async (context) => {
  const show = await Show.start(context, { publishers: ["host-00", "host-01"] });
  const hosts = {
    "host-00": { subscriptions: [{ track: VOICE }] },
    "host-01": { subscriptions: [{ track: CUE }] },
  };
  await show.cluster.submitChange([
    { op: "start_break" },
    { op: "set_scene", name: "talk", scene: { hosts } },
    { op: "take_scene", name: "talk" },
  ]);
  const program = await show.openPage("host-01");
  const monitor = await show.openPage("host-01", { bus: "monitor" });
  await waitForVoices(monitor, ["host-00"]);
  const aired = await recordFrames(show, "host-01", "/v1/frames?");
  const ownAired = await recordFrames(show, "host-01", "/v1/published-frames?");
  await waitForFrames(await recordFrames(show, "host-01", "/v1/frames?bus=monitor"), CUE);
  await waitForFrames(
    await recordFrames(show, "host-01", "/v1/published-frames?bus=monitor"),
    VOICE,
  );
  await waitForVoices(program, []);
  assert.deepEqual([aired, ownAired], [[], []]);

  const host = show.cluster.getHost("host-01");
  // An output that starts during the break already has the audio stream.
  const { stdout: streamTypes } = await promisify(execFile)("ffprobe", [
    ...["-v", "quiet", "-show_entries", "stream=codec_type", "-of", "csv=p=0"],
    `${host.api_url}/v1/output/host-01?token=${host.token}`,
  ]);
  assert.match(streamTypes, /audio/);
  const resumedAtUs = (await (await fetch(`${host.api_url}/v1/clock?token=${host.token}`)).json())
    .timestamp_us;
  await runCommand(show, "talk", "resume");
  await waitForVoices(program, ["host-00", "host-01"]);
  // The encoders state no capture times, so the default `max_input_delay` of 3 s applies.
  for (const frames of [aired, ownAired]) {
    await waitUntil("a frame airs", () => frames.length > 0);
    assert(frames[0].timestamp_us > resumedAtUs + 2_500_000);
  }
  await runCommand(show, "talk", "break");
  await runCommand(show, "manifest", "take", "talk");
  await waitForVoices(program, []);
  await waitForVoices(monitor, ["host-00"]);
  await runCommand(show, "talk", "resume", "host-01");
  await waitForVoices(program, ["host-01"]);
  await runCommand(show, "talk", "resume");
  await waitForVoices(program, ["host-00", "host-01"]);
});

test("a silent voice sends few frames and no gap, and its next sound is played", async (context) => {
  const show = await Show.start(context, { publishers: [] });
  // One second of the tone follows two of silence.
  const sampleRate = "48000,volume='gte(mod(t,3),2)':eval=frame";
  await show.startEncoder("host-00", { ...SOURCES["host-00"], sampleRate });
  await show.showSource("host-02", null, [{ track: CUE }]);
  const pages = [
    await show.openPage("host-02"),
    await show.openPage("host-02", { bus: "monitor" }),
  ];
  const frames = await recordFrames(show, "host-02", "/v1/frames?");
  await waitUntil("a sound follows omitted frames without a gap", () =>
    frames.some(
      (frame, index) =>
        index >= 2 &&
        frames[index - 1].sequence - frames[index - 2].sequence >= 9 &&
        frames[index - 1].silent &&
        !frames[index - 1].gap &&
        !frame.silent &&
        !frame.gap,
    ),
  );
  for (const page of pages) {
    await waitForVoices(page, []);
    await waitForVoices(page, ["host-00"]);
  }
});
