// One host's encoder and page, inside its namespace. At the end of standard input, it writes what
// the host delivered and what the page drew to NAME.json.

import { readFileSync, writeFileSync } from "node:fs";
import { text } from "node:stream/consumers";

import WebSocket from "ws";

import { decodeFrameMessage } from "../../compositor/frame-message.js";
import { createPage, launchBrowser } from "../../tests/support/browser.js";
import { BARCODE_BIT_COUNT } from "../../tests/support/encoder.js";
import { startProcess } from "../../tests/support/process.js";
import { CANVAS_SIZE } from "./show.js";

const API_URL = "http://127.0.0.1:7500";
const SAMPLE_INTERVAL_MS = 100;

const [name, clipFile, hasPage] = process.argv.slice(2);
const token = readFileSync(`${name}.token`, "utf8").trim();

/** Runs in the page. Appends each slot's label, picture width and barcode to `window.samples`. */
function sampleSlots([bitCount, intervalMs]) {
  const context = new OffscreenCanvas(bitCount, 1).getContext("2d", { willReadFrequently: true });
  context.imageSmoothingEnabled = false;
  const readSlot = (slot) => {
    const image = slot.querySelector("canvas, video");
    const [width, height] = [image.videoWidth ?? image.width, image.videoHeight ?? image.height];
    context.clearRect(0, 0, bitCount, 1);
    if (width > 0) context.drawImage(image, 0, height / 12, width, 1, 0, 0, bitCount, 1);
    const { data } = context.getImageData(0, 0, bitCount, 1);
    let barcode = 0;
    for (let bit = 0; bit < bitCount; bit++) barcode += data[4 * bit] > 128 ? 2 ** bit : 0;
    return { label: slot.textContent, width, barcode: data[3] === 0 ? null : barcode };
  };
  window.samples = [];
  setInterval(() => {
    const slots = [...document.querySelectorAll(".slot")].map(readSlot);
    window.samples.push({ timeMs: Date.now(), slots });
  }, intervalMs);
}

const audioOptions = `-f lavfi -i anoisesrc=color=pink:amplitude=0.05 -ac 2 -c:a libopus -b:a 64k -vbr constrained
  -c:v copy -max_interleave_delta 100000 -pes_payload_size 0 -flush_packets 1 -f mpegts`;
const encoder = await startProcess("ffmpeg", [
  ...["-nostdin", "-loglevel", "error", "-re", "-stream_loop", "-1", "-i", clipFile, "-re"],
  ...audioOptions.split(/\s+/),
  `${API_URL}/v1/ingest?token=${token}`,
]);

const frames = [];
const socket = new WebSocket(`${API_URL}/v1/frames?token=${token}`);
socket.binaryType = "arraybuffer";
socket.on("message", (message) => {
  const { track, rendition, keyframe, gap, delay_us: delayUs } = decodeFrameMessage(message);
  frames.push({ timeMs: Date.now(), track, rendition, keyframe, gap, delayUs });
});

const browser = hasPage === "true" ? await launchBrowser() : undefined;
const { page, errors = [] } = browser ? await createPage(browser, CANVAS_SIZE) : {};
await page?.goto(`${API_URL}/compositor?token=${token}`);
await page?.evaluate(sampleSlots, [BARCODE_BIT_COUNT, SAMPLE_INTERVAL_MS]);

await text(process.stdin);
const samples = JSON.parse((await page?.evaluate(() => JSON.stringify(window.samples))) ?? "[]");
await page?.screenshot({ path: `${name}.png` });
writeFileSync(`${name}.json`, JSON.stringify({ frames, samples, errors: errors.map(String) }));
console.error(encoder.getLog(), await (await fetch(`${API_URL}/v1/media?token=${token}`)).text());
process.exit(0);
