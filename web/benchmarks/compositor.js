// Measures the compositor's frame rate and capture-to-screen delay with ten 720p sources.
//
// ffmpeg burns the wall clock into each frame before encoding it. The delay is the time from then
// until the page passes that frame's pixels to the browser for display.

import { setTimeout as sleep } from "node:timers/promises";
import { parseArgs } from "node:util";

import { CompositorPage } from "../tests/compositor/compositor-page.js";
import { launchBrowser, listBrowserProcesses } from "../tests/support/browser.js";
import { Cluster } from "../tests/support/cluster.js";
import {
  BARCODE_BIT_COUNT,
  buildBarcodeFilter,
  buildTrackOperations,
  startEncoder,
} from "../tests/support/encoder.js";

const SOURCE_COUNT = 10;
const WARM_UP_MS = 5000;
const BARCODE_PERIOD_MS = 2 ** BARCODE_BIT_COUNT;
const PICTURE =
  "testsrc2=size=1280x720:rate=30[base];" +
  "color=size=16x2:rate=30,realtime,settb=1/1000,setpts=RTCTIME/1000," +
  `${buildBarcodeFilter("round(T*1000)", 1280, 120)},settb=1/30,setpts=N[barcode];[base][barcode]overlay`;

const { values: options } = parseArgs({
  options: {
    seconds: { type: "string", default: "10" },
    repeats: { type: "string", default: "3" },
    "delay-ms": { type: "string" },
    "chroma-key": { type: "boolean", default: false },
  },
});

/** Runs in the page, and makes it run its video sources on the main thread. */
function replaceVideoWorkers() {
  window.Worker = new Proxy(Worker, {
    construct(NativeWorker, [url, workerOptions]) {
      if (!url.pathname.endsWith("source-worker.js")) return new NativeWorker(url, workerOptions);
      const { port1, port2 } = new MessageChannel();
      import(new URL("source.js", url)).then(({ serveVideoSource }) => serveVideoSource(port2));
      return port1;
    },
  });
}

function buildOperations(viewer, publishers) {
  const slots = publishers.map(({ name }, index) => ({
    name,
    source: `${name}/camera`,
    region: { x: (index % 4) / 4, y: Math.floor(index / 4) / 3, width: 1 / 4, height: 1 / 3 },
    chroma_key: options["chroma-key"] ? { color: "#00ff00", tolerance: 0.3 } : null,
  }));
  return [
    ...publishers.flatMap(({ name }) => [
      ...buildTrackOperations(name, 2_000_000),
      ...["camera", "voice"].map((track) => ({
        op: "subscribe",
        host: viewer.name,
        track: `${name}/${track}`,
      })),
    ]),
    { op: "set_layout", host: viewer.name, layout: { slots } },
  ];
}

async function getCpuSeconds(browser) {
  return (await listBrowserProcesses(browser)).reduce((sum, { cpuTime }) => sum + cpuTime, 0);
}

async function measurePage(browser, viewer, initScript) {
  const compositor = await CompositorPage.open(browser, viewer, {
    parameters: options["delay-ms"] ? { delay_ms: options["delay-ms"] } : {},
    viewport: { width: 1920, height: 1080 },
    initScript,
  });
  await sleep(WARM_UP_MS);
  const startCpuSeconds = await getCpuSeconds(browser);
  const startMs = Date.now();
  const endMs = startMs + options.seconds * 1000;
  await sleep(endMs - Date.now());
  const cpuSeconds = (await getCpuSeconds(browser)) - startCpuSeconds;
  const delaysMs = (await compositor.listPictures())
    .filter(({ unixTimeMs }) => unixTimeMs >= startMs && unixTimeMs < endMs)
    .map(({ unixTimeMs, barcode }) => (unixTimeMs - barcode) % BARCODE_PERIOD_MS)
    .sort((left, right) => left - right);
  await compositor.close();
  const getPercentile = (percent) => delaysMs[Math.floor(((delaysMs.length - 1) * percent) / 100)];
  return {
    framesPerSecond: delaysMs.length / options.seconds,
    browserCores: Number((cpuSeconds / options.seconds).toFixed(1)),
    delayP50Ms: getPercentile(50),
    delayP99Ms: getPercentile(99),
    delayMaxMs: getPercentile(100),
  };
}

const browser = await launchBrowser();
const cluster = await Cluster.start({ hostCount: SOURCE_COUNT + 1 });
const encoders = [];
try {
  const [viewer, ...publishers] = cluster.hosts;
  await cluster.submitChange(buildOperations(viewer, publishers));
  for (const host of publishers) {
    const videoOptions = "-preset superfast -g 60 -b:v 1500k -maxrate 1500k -bufsize 750k";
    encoders.push(await startEncoder(host, { picture: PICTURE, toneHz: 440, videoOptions }));
  }
  for (let repeat = 0; repeat < options.repeats; repeat++) {
    console.log("workers    ", await measurePage(browser, viewer));
    console.log("main thread", await measurePage(browser, viewer, replaceVideoWorkers));
  }
} finally {
  await Promise.all([...encoders.map((encoder) => encoder.stop("SIGKILL")), browser.close()]);
  await cluster.stop();
}
