// Measures the compositor's frame rate, CPU time and delay with ten sources.
//
// Each source repeats an encoded clip whose frames show their numbers. The delay is the time from
// publishing a frame until the page passes its pixels to the browser for display.

import { execFileSync } from "node:child_process";
import { once } from "node:events";
import { mkdtemp, readFile, readdir, rm } from "node:fs/promises";
import { tmpdir } from "node:os";
import path from "node:path";
import { setTimeout as sleep } from "node:timers/promises";
import { parseArgs } from "node:util";

import WebSocket from "ws";

import { installProbe } from "../tests/compositor/probe.js";
import { BROWSER_ARGUMENTS } from "../tests/support/browser.js";
import { Cluster } from "../tests/support/cluster.js";
import {
  BARCODE_BIT_COUNT,
  buildBarcodeFilter,
  buildTrackOperations,
} from "../tests/support/encoder.js";
import { startProcess } from "../tests/support/process.js";
import { retryAssertion, waitUntil } from "../tests/support/wait.js";

const WARM_UP_MS = 5000;
const DELAY_MEASUREMENT_MS = 3000;
const FRAME_INTERVAL_MS = 1000 / 30;
const KEYFRAME_INTERVAL = 60;
const CLIP_FRAME_COUNT = 2 * KEYFRAME_INTERVAL;

/** Returns `count` sources of one size, in slots that fill rows from (`x`, `y`). */
function buildGrid(count, columnCount, { x, y, width, height }, source) {
  return Array.from({ length: count }, (_, index) => ({
    ...source,
    region: {
      x: x + (index % columnCount) * width,
      y: y + Math.floor(index / columnCount) * height,
      width,
      height,
    },
  }));
}

const LAYOUTS = {
  "ten-720p": buildGrid(
    10,
    4,
    { x: 0, y: 0, width: 1 / 4, height: 1 / 3 },
    { lines: 720, kbps: 1500 },
  ),
  "real-show": [
    ...buildGrid(1, 1, { x: 0, y: 0, width: 2 / 3, height: 2 / 3 }, { lines: 720, kbps: 2000 }),
    ...buildGrid(3, 1, { x: 2 / 3, y: 0, width: 1 / 3, height: 1 / 3 }, { lines: 360, kbps: 800 }),
    ...buildGrid(6, 4, { x: 0, y: 2 / 3, width: 1 / 6, height: 1 / 6 }, { lines: 180, kbps: 300 }),
  ],
};

const { values: options } = parseArgs({
  options: {
    layout: { type: "string", default: "ten-720p" },
    seconds: { type: "string", default: "10" },
    repeats: { type: "string", default: "3" },
    "delay-ms": { type: "string", default: "350" },
    "chroma-key": { type: "boolean", default: false },
    // A CPU list for `taskset`, to keep the browser apart from the hosts.
    "browser-cpus": { type: "string" },
  },
});

/** Returns the access units of a clip whose barcodes count from `firstNumber`. */
function encodeClip({ lines, kbps }, firstNumber) {
  const width = (lines * 16) / 9;
  const barcode = buildBarcodeFilter(`N+${firstNumber}`, width, lines / 6);
  const picture = `testsrc2=size=${width}x${lines}:rate=30[base];color=rate=30,${barcode}[barcode];[base][barcode]overlay`;
  const args = `-loglevel error -filter_complex ${picture} -frames:v ${CLIP_FRAME_COUNT} -c:v libx264
    -preset superfast -tune zerolatency -threads 1 -aud 1 -g ${KEYFRAME_INTERVAL} -sc_threshold 0
    -b:v ${kbps}k -maxrate ${kbps}k -bufsize ${kbps / 2}k -pix_fmt yuv420p -f h264 -`;
  const stream = execFileSync("ffmpeg", args.split(/\s+/), { maxBuffer: Infinity });
  // eslint-disable-next-line no-control-regex
  const texts = stream.toString("latin1").split(/(?=\0\0\0\x01\x09)/);
  return texts.map((text) => Buffer.from(text, "latin1"));
}

/** By barcode, the Unix times at which its frame was published. */
const publishTimesMs = [];

/** Publishes `clip` as the camera of `host`, and a tone as its voice, until `stop`. */
async function startSource(host, clip, firstNumber) {
  const socket = new WebSocket(`${host.api_url}/v1/publish/camera?token=${host.token}`);
  await once(socket, "open");
  const args = `-nostdin -loglevel error -re -f lavfi -i sine=sample_rate=48000 -c:a libopus -b:a 64k
    -muxdelay 0 -pes_payload_size 0 -flush_packets 1
    -f mpegts ${host.api_url}/v1/ingest?token=${host.token}&audio=voice`;
  const voice = await startProcess("ffmpeg", args.split(/\s+/));
  const startMs = performance.now();
  let timer;
  const publishFrame = (frameCount) => {
    const index = frameCount % clip.length;
    const metadata = Buffer.from(JSON.stringify({ keyframe: index % KEYFRAME_INTERVAL === 0 }));
    socket.send(Buffer.concat([Buffer.of(0, 0, 0, metadata.length), metadata, clip[index]]));
    (publishTimesMs[firstNumber + index] ??= []).push(Date.now());
    const waitMs = startMs + (frameCount + 1) * FRAME_INTERVAL_MS - performance.now();
    timer = setTimeout(publishFrame, waitMs, frameCount + 1);
  };
  publishFrame(0);
  return {
    stop() {
      clearTimeout(timer);
      socket.terminate();
      return voice.stop();
    },
  };
}

function buildOperations(viewer, publishers, sources) {
  const slots = publishers.map(({ name }, index) => ({
    name,
    source: `${name}/camera`,
    region: sources[index].region,
    chroma_key: options["chroma-key"] ? { color: "#00ff00", tolerance: 0.3 } : null,
  }));
  return [
    ...publishers.flatMap(({ name }) => [
      ...buildTrackOperations(name, 2_500_000),
      { op: "subscribe", host: viewer.name, track: `${name}/camera`, quality: "source" },
      { op: "subscribe", host: viewer.name, track: `${name}/voice` },
    ]),
    { op: "set_layout", host: viewer.name, layout: { slots } },
  ];
}

/**
 * Starts Chromium, and returns a function that sends a DevTools command to its page. Playwright
 * would have the browser copy every WebSocket message to it, which takes CPU time.
 */
async function startBrowser(directory) {
  const [executable, ...args] = [
    ...(options["browser-cpus"] ? ["taskset", "-c", options["browser-cpus"]] : []),
    process.env.CHROMIUM ?? "chromium",
    ...["--headless", "--no-sandbox", "--no-first-run", "--disable-background-networking"],
    ...["--disable-component-update", "--remote-debugging-port=0", `--user-data-dir=${directory}`],
    ...BROWSER_ARGUMENTS,
    "about:blank",
  ];
  const child = await startProcess(executable, args);
  const { webSocketDebuggerUrl } = await waitUntil("the browser has a page", async () => {
    const port = parseInt(await readFile(path.join(directory, "DevToolsActivePort"), "utf8"));
    const targets = await (await fetch(`http://127.0.0.1:${port}/json`)).json();
    return targets.find(({ type }) => type === "page");
  });
  const socket = new WebSocket(webSocketDebuggerUrl);
  await once(socket, "open");
  const sendCommand = async (method, params) => {
    socket.send(JSON.stringify({ id: 0, method, params }));
    return JSON.parse((await once(socket, "message"))[0]).result;
  };
  return { child, sendCommand };
}

/** Adds the CPU time of the process `pid` and its descendants to `secondsByThreadName`. */
async function sumCpuSeconds(pid, secondsByThreadName = {}) {
  for (const thread of await readdir(`/proc/${pid}/task`).catch(() => [])) {
    const readField = (name) =>
      readFile(`/proc/${pid}/task/${thread}/${name}`, "utf8").catch(() => "0");
    const name = (await readField("comm")).trim();
    secondsByThreadName[name] ??= 0;
    secondsByThreadName[name] += parseInt(await readField("schedstat")) / 1e9;
    for (const child of (await readField("children")).match(/[1-9]\d*/g) ?? [])
      await sumCpuSeconds(child, secondsByThreadName);
  }
  return secondsByThreadName;
}

/** Runs in the page. */
function countPictures() {
  const { transferFromImageBitmap } = ImageBitmapRenderingContext.prototype;
  window.pictureCount = 0;
  ImageBitmapRenderingContext.prototype.transferFromImageBitmap = function (bitmap) {
    window.pictureCount += 1;
    transferFromImageBitmap.call(this, bitmap);
  };
}

async function measurePage({ child, sendCommand }, viewer) {
  const evaluate = async (expression) =>
    (await sendCommand("Runtime.evaluate", { expression, returnByValue: true })).result.value;
  const query = new URLSearchParams({ token: viewer.token, delay_ms: options["delay-ms"] });
  const metrics = { width: 1920, height: 1080, deviceScaleFactor: 1, mobile: false };
  await sendCommand("Emulation.setDeviceMetricsOverride", metrics);
  await sendCommand("Page.navigate", { url: `${viewer.api_url}/compositor?${query}` });
  await sleep(WARM_UP_MS);

  const startSeconds = await sumCpuSeconds(child.pid);
  const startMs = performance.now();
  await evaluate(`(${countPictures})()`);
  await sleep(options.seconds * 1000);
  const framesPerSecond = Math.round((await evaluate("pictureCount")) / options.seconds);
  const elapsedSeconds = (performance.now() - startMs) / 1000;
  const threadCores = Object.entries(await sumCpuSeconds(child.pid))
    .map(([name, seconds]) => [name, (seconds - (startSeconds[name] ?? 0)) / elapsedSeconds])
    .sort(([, left], [, right]) => right - left);

  // Reading the barcodes takes CPU time too, so it comes last.
  await evaluate(`(${installProbe})(${BARCODE_BIT_COUNT})`);
  await sleep(DELAY_MEASUREMENT_MS);
  const delaysMs = (await evaluate("probe.pictures"))
    .map(
      ({ unixTimeMs, barcode }) =>
        unixTimeMs - publishTimesMs[barcode]?.findLast((timeMs) => timeMs <= unixTimeMs),
    )
    .sort((left, right) => left - right);
  const getPercentile = (percent) => delaysMs[Math.floor(((delaysMs.length - 1) * percent) / 100)];
  const roundCores = (cores) => Number(cores.toFixed(2));
  return {
    framesPerSecond,
    browserCores: roundCores(threadCores.reduce((sum, [, cores]) => sum + cores, 0)),
    delayP50Ms: getPercentile(50),
    delayP99Ms: getPercentile(99),
    coresByThread: Object.fromEntries(
      threadCores.slice(0, 8).map(([name, cores]) => [name, roundCores(cores)]),
    ),
  };
}

const sources = LAYOUTS[options.layout];
if (!sources) throw new Error(`layout="${options.layout}" must be one of ${Object.keys(LAYOUTS)}`);
const clips = sources.map((source, index) => encodeClip(source, index * CLIP_FRAME_COUNT));
const cluster = await Cluster.start({ hostCount: sources.length + 1 });
const directory = await mkdtemp(path.join(tmpdir(), "trackmesh-browser-"));
const processes = [];
try {
  const [viewer, ...publishers] = cluster.hosts;
  await cluster.callSessionApi("changes", {
    operations: buildOperations(viewer, publishers, sources),
  });
  for (const [index, clip] of clips.entries())
    processes.push(
      await retryAssertion(() => startSource(publishers[index], clip, index * CLIP_FRAME_COUNT)),
    );
  const browser = await startBrowser(directory);
  processes.push(browser.child);
  for (let repeat = 0; repeat < options.repeats; repeat++)
    console.log(JSON.stringify(await measurePage(browser, viewer)));
} finally {
  await Promise.all(processes.map((child) => child.stop()));
  await cluster.stop();
  await rm(directory, { recursive: true, maxRetries: 5 });
}
