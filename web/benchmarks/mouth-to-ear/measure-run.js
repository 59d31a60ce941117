// Performs the run that its argument describes in JSON, and prints the results as one line of JSON.
// Expects an empty working directory and a new network namespace.
/** @import { Run } from "./scenarios.js" */
/** @import { Result } from "./summary.js" */
import fs from "node:fs";
import { setTimeout as sleep } from "node:timers/promises";

import { analyzeAudio, analyzeVideo } from "./analysis.js";
import { startAudioDevices } from "./devices.js";
import { startJanus } from "./janus.js";
import { readSentBytes, readStolenMs, startNetwork, waitUntil } from "./testbed.js";
import { startTrackmesh } from "./trackmesh.js";

/** The recording starts this long before the measurement, to include the input of its first output. */
const LEAD_MS = 2000;
const HANG_START_MS = 2000;

/** @type {Run} */
const run = JSON.parse(process.argv[2]);
const startImpairment = await startNetwork(run);
const audio = await startAudioDevices(run);
const { receivers, findForwarder } = await { trackmesh: startTrackmesh, janus: startJanus }[
  run.server
](run);
await waitUntil("all screens show video", () =>
  receivers.every(({ screen }) => !screen || screen.listPictures().length > 0),
);
startImpairment();
await sleep(Math.max(run.warmUpMs, LEAD_MS));

const takeSnapshot = async () => ({
  timeMs: Date.now(),
  audioPositionMs: audio.getPositionMs(),
  sentBytes: readSentBytes("sender"),
  stolenMs: readStolenMs(),
  concealedMs: await Promise.all(receivers.map((receiver) => receiver.readConcealedMs?.() ?? NaN)),
});
const start = await takeSnapshot();
if (run.hangMs) {
  const forwarder = await findForwarder();
  await sleep(HANG_START_MS);
  forwarder.kill("SIGSTOP");
  await sleep(run.hangMs);
  forwarder.kill("SIGCONT");
}
await sleep(start.timeMs + run.durationMs - Date.now());
const end = await takeSnapshot();

const [input, ...outputs] = audio.readChannels(
  start.audioPositionMs - LEAD_MS,
  end.audioPositionMs,
);
/** @type {Result} */
const result = {
  run,
  uplinkKbps: (8 * (end.sentBytes - start.sentBytes)) / (end.timeMs - start.timeMs),
  stolenPercent: (100 * (end.stolenMs - start.stolenMs)) / (end.timeMs - start.timeMs),
  receivers: receivers.map(({ name, screen }, index) => ({
    name,
    ...analyzeAudio(run.signal, input, outputs[index], LEAD_MS),
    ...(screen && analyzeVideo(screen.listPictures(), start.timeMs, end.timeMs)),
    concealedMs: end.concealedMs[index] - start.concealedMs[index],
  })),
};
fs.writeFileSync(1, `${JSON.stringify(result)}\n`);
process.exit(0);
