// Measures the CPU time of the multiview with 40 voices and 40 videos of 320x180.
//
// node benchmarks/multiview.js [HOST_COUNT] [SCREENSHOT_DIRECTORY]

import { execFileSync } from "node:child_process";
import { mkdtempSync, readFileSync, rmSync } from "node:fs";
import { tmpdir } from "node:os";
import { setTimeout as sleep } from "node:timers/promises";

import { createPage, launchBrowser, listBrowserProcesses } from "../tests/support/browser.js";
import { Cluster, TRACKMESH_BINARY } from "../tests/support/cluster.js";
import { startMonitor } from "../tests/support/monitor.js";
import { startProcess } from "../tests/support/process.js";
import { waitUntil } from "../tests/support/wait.js";

/** Fewer hosts, each with more tracks, give the page the same work and leave it more CPU time. */
const HOST_COUNT = Number(process.argv[2] ?? 40);
const SUFFIXES = Array.from({ length: 40 / HOST_COUNT }, (_, index) => index || "");
const SCREENSHOT_DIRECTORY = process.argv[3];
const HOST_NAMES = ["星野", "白鳥", "小鳥遊", "月見里", "天ヶ瀬"].flatMap((family) =>
  ["さくら", "マリン", "あおい", "ルナ", "ひなた", "ノア", "すみれ", "エリザベート"].map(
    (given) => family + given,
  ),
);
const VIEWPORTS = [
  { width: 1366, height: 768 },
  { width: 390, height: 844 },
];
const RUN_COUNT = 3;
const RUN_SECONDS = 10;

const directory = mkdtempSync(`${tmpdir()}/trackmesh-multiview-`);
const clipPath = `${directory}/clip.ts`;
const cluster = await Cluster.start({ hostCount: 1 });
const processes = [];

async function startHost(host, index) {
  await cluster.submitChange([
    { op: "add_host", host },
    ...SUFFIXES.flatMap((suffix) => [
      { op: "add_track", track: `${host}/camera${suffix}`, kind: "video", bitrate_bps: 300_000 },
      { op: "add_track", track: `${host}/voice${suffix}`, kind: "audio", bitrate_bps: 64_000 },
    ]),
  ]);
  const { invitation } = await cluster.callSessionApi("invitations", { host });
  const path = `${directory}/${index}`;
  const daemon = await startProcess(TRACKMESH_BINARY, [
    ...["host", "--invitation", invitation, "--key-file", `${path}.key`],
    ...["--api-listen", "127.0.0.1:0", "--api-token-file", `${path}.token`],
    ...["--listen", "127.0.0.1:0", "--uplink-limit", "25Mbps"],
  ]);
  processes.push(daemon);
  await waitUntil(`${host} has joined`, () => daemon.getLog().includes("joined the session"));
  const [, apiUrl] = daemon.getLog().match(/api_url="([^"]+)"/);
  const url = `${apiUrl}/v1/ingest?token=${readFileSync(`${path}.token`, "utf8").trim()}`;
  for (const suffix of SUFFIXES) {
    const options = `-nostdin -v error -re -ss ${2 * (index % 5)} -i ${clipPath} -c copy -muxdelay 0
      -pes_payload_size 0 -flush_packets 1 -f mpegts ${url}&video=camera${suffix}&audio=voice${suffix}`;
    processes.push(await startProcess("ffmpeg", options.split(/\s+/)));
  }
}

function countPictures() {
  window.pictureCount = 0;
  const { transferFromImageBitmap } = ImageBitmapRenderingContext.prototype;
  ImageBitmapRenderingContext.prototype.transferFromImageBitmap = function (bitmap) {
    window.pictureCount += 1;
    transferFromImageBitmap.call(this, bitmap);
  };
}

async function measurePage(browser, url, viewport) {
  const { page } = await createPage(browser, viewport);
  await page.addInitScript(countPictures);
  await page.goto(url);
  await sleep(8000);
  const readCounters = async () => [
    (await listBrowserProcesses(browser)).reduce((sum, { cpuTime }) => sum + cpuTime, 0),
    await page.evaluate(() => window.pictureCount),
  ];
  for (let run = 0; run < RUN_COUNT; run++) {
    const before = await readCounters();
    await sleep(RUN_SECONDS * 1000);
    const [cores, rate] = (await readCounters()).map((it, i) => (it - before[i]) / RUN_SECONDS);
    const shownCount = await page.locator(".tile:has(.label:not([hidden]))").count();
    console.log(
      `width=${viewport.width} pictures=${shownCount} cores=${cores.toFixed(2)}`,
      `frames_per_second=${(rate / shownCount).toFixed(1)}`,
    );
  }
  if (SCREENSHOT_DIRECTORY) {
    await page.screenshot({ path: `${SCREENSHOT_DIRECTORY}/multiview-${viewport.width}.png` });
    await page.locator(".tile").first().click();
    await sleep(1000);
    await page.screenshot({ path: `${SCREENSHOT_DIRECTORY}/mask-${viewport.width}.png` });
  }
  await page.close();
}

try {
  const clipOptions = `-v error -f lavfi -i testsrc2=size=320x180:rate=30 -f lavfi -i
    anoisesrc=color=pink:amplitude=0.5,tremolo=f=0.7:d=0.95 -t 150 -c:v libx264 -preset veryfast
    -tune zerolatency -g 60 -b:v 280k -maxrate 280k -bufsize 280k -colorspace bt709 -color_primaries bt709
    -color_trc bt709 -c:a libopus -b:a 64k ${clipPath}`;
  execFileSync("ffmpeg", clipOptions.split(/\s+/));
  await Promise.all(HOST_NAMES.slice(0, HOST_COUNT).map(startHost));
  const monitor = await startMonitor(cluster);
  processes.push(monitor);
  const browser = await launchBrowser();
  processes.push({ stop: () => browser.close() });
  for (const viewport of VIEWPORTS) await measurePage(browser, monitor.url, viewport);
} finally {
  await Promise.all(processes.map((child) => child.stop("SIGKILL")));
  await cluster.stop();
  rmSync(directory, { recursive: true });
}
