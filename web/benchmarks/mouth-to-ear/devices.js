// The microphone, speakers and screens of one run.
/** @import { Run } from "./scenarios.js" */
import fs from "node:fs";
import path from "node:path";

import { SAMPLE_RATE, generateSignal } from "./signal.js";
import { REALTIME_PREFIX, startProcess, waitUntil } from "./testbed.js";

const SPEAKER_COUNT = 3;
const CHANNEL_COUNT = 1 + 2 * SPEAKER_COUNT;
/** The signal outlasts the start of a run. */
const SIGNAL_MARGIN_MS = 90_000;
export const SCREEN_SIZE = { width: 1280, height: 720 };
const BARCODE_ROW = 60;

/** @typedef {{ timeMs: number, value: number }} Picture */
/** @typedef {{ display: string, listPictures: () => Picture[] }} Screen */

/**
 * Records the microphone (channel 0) and the stereo speakers from one multichannel PulseAudio null
 * sink, so that all share a sample clock.
 *
 * @param {Run} run
 */
export async function startAudioDevices({ signal, warmUpMs, durationMs }) {
  const channelMap = Array.from({ length: CHANNEL_COUNT }, (_, index) => `aux${index}`).join();
  const monoOptions = "channels=1 channel_map=mono master_channel_map=aux0 remix=no";
  const speakers = Array.from(
    { length: SPEAKER_COUNT },
    (_, index) =>
      `load-module module-remap-sink sink_name=speaker${index} master=bus channels=2 ` +
      `channel_map=left,right master_channel_map=aux${2 * index + 1},aux${2 * index + 2} remix=no`,
  );
  const script = `load-module module-null-sink sink_name=bus rate=${SAMPLE_RATE} channels=${CHANNEL_COUNT} channel_map=${channelMap} norewinds=1
    load-module module-remap-sink sink_name=mouth master=bus ${monoOptions}
    load-module module-remap-source source_name=microphone master=bus.monitor ${monoOptions}
    ${speakers.join("\n")}
    set-default-source microphone
    set-default-sink speaker0
    load-module module-native-protocol-unix auth-anonymous=1 socket=${path.resolve("pulse.socket")}`;
  fs.writeFileSync("pulse.pa", script);
  // Chromium takes its devices' rate from this default, which is otherwise 44,100.
  fs.writeFileSync("pulse.conf", `default-sample-rate = ${SAMPLE_RATE}\n`);
  const server = `pulseaudio -n --file=pulse.pa --exit-idle-time=-1 --realtime=no --high-priority=no
    --use-pid-file=no --disable-shm`;
  startProcess("pulseaudio", "receiver", [...REALTIME_PREFIX, ...server.split(/\s+/)], {
    XDG_RUNTIME_DIR: process.cwd(),
    PULSE_CONFIG: "pulse.conf",
  });
  const period = Buffer.from(generateSignal(signal).buffer);
  const byteCount = (2 * SAMPLE_RATE * (SIGNAL_MARGIN_MS + warmUpMs + durationMs)) / 1000;
  fs.writeFileSync("signal.raw", Buffer.alloc(byteCount, period));
  await waitUntil("pulse.socket exists", () => fs.existsSync("pulse.socket"));
  const pacat = [...REALTIME_PREFIX, "pacat", "--raw", "--format=s16le", `--rate=${SAMPLE_RATE}`];
  const recording = `--record --device=bus.monitor --latency-msec=5 --channels=${CHANNEL_COUNT} --channel-map=${channelMap}`;
  startProcess("recording", "receiver", [...pacat, ...recording.split(" ")]);
  const playback = "--playback --device=mouth --latency-msec=500 --channels=1 signal.raw";
  startProcess("signal", "receiver", [...pacat, ...playback.split(" ")]);

  const samplesPerMs = SAMPLE_RATE / 1000;
  return {
    getPositionMs: () =>
      Math.floor(fs.statSync("recording.out").size / 2 / CHANNEL_COUNT / samplesPerMs),
    /** @type {(startMs: number, endMs: number) => Float32Array[]} The microphone, then each speaker. */
    readChannels(startMs, endMs) {
      const bytes = fs.readFileSync("recording.out");
      const samples = new Int16Array(bytes.buffer, 0, bytes.length >> 1);
      return Array.from({ length: 1 + SPEAKER_COUNT }, (_, device) =>
        new Float32Array((endMs - startMs) * samplesPerMs).map(
          (_sample, index) =>
            samples[(startMs * samplesPerMs + index) * CHANNEL_COUNT + Math.max(0, 2 * device - 1)],
        ),
      );
    },
  };
}

/**
 * Starts an X server in the namespace of `site`, and a probe for the barcode at its top.
 *
 * @param {string} name
 * @param {import("./testbed.js").Site} site
 * @param {Run} run
 * @returns {Promise<Screen>}
 */
export async function startScreen(name, site, { buildDirectory }) {
  const { width, height } = SCREEN_SIZE;
  // Only the abstract socket is used, whose name is private to the namespace.
  const display = ":100";
  fs.mkdirSync(name);
  const options = `-screen 0 ${width}x${height}x24 -fbdir ${name} -nolock -nocursor -nolisten tcp -nolisten unix -displayfd 1`;
  startProcess(name, site, ["Xvfb", display, ...options.split(" ")]);
  await waitUntil(`screen=${name} is ready`, () => fs.statSync(`${name}.out`).size > 0);
  const probe = [
    `${buildDirectory}/screen-probe`,
    `${name}/Xvfb_screen0`,
    `0,${BARCODE_ROW},${width}`,
  ];
  startProcess(`${name}-probe`, site, [...REALTIME_PREFIX, ...probe]);
  const listPictures = () =>
    fs
      .readFileSync(`${name}-probe.out`, "utf8")
      .split("\n")
      .slice(0, -1)
      .map((line) => line.split(" ").map(Number))
      .map(([timeMs, , value]) => ({ timeMs, value }));
  return { display, listPictures };
}
