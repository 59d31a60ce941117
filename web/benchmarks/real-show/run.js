// Plays a show of eight hosts with real 1080p H.264 and Opus, and checks what their pages draw.
//
// Each host has a network namespace, a 25 Mbps uplink and no uplink option. The crew takes four
// scenes twice, and the busiest relay hangs three times. It needs about 16 idle cores:
//
//   unshare --map-root-user --net --pid --fork --kill-child --mount-proc \
//     node web/benchmarks/real-show/run.js OUTPUT_DIRECTORY

import { spawn } from "node:child_process";
import { once } from "node:events";
import { existsSync, mkdirSync, mkdtempSync, openSync, readFileSync, writeFileSync } from "node:fs";
import path from "node:path";
import { setTimeout as sleep } from "node:timers/promises";
import { parseArgs } from "node:util";

import { createMachine, createRouter, runCommand } from "../../tests/partitions/network.js";
import { BINARY, sendRequest } from "../../tests/partitions/processes.js";
import { buildBarcodeFilter } from "../../tests/support/encoder.js";
import { retryAssertion } from "../../tests/support/wait.js";
import { scoreShow } from "./score.js";
import { buildShowFile, FRAME_NUMBER_RANGE, HOST_NAMES, SCENE_NAMES } from "./show.js";

const WARM_UP_MS = 15_000;
const SCENE_DURATION_MS = 8000;
const HANG_DURATION_MS = 3000;
/** In the scene `solo`, no host relays. */
const HANG_TAKE_INDICES = [1, 4, 7];

const { values: options, positionals } = parseArgs({
  allowPositionals: true,
  options: { pages: { type: "string", default: String(HOST_NAMES.length) } },
});
const outputDirectory = path.resolve(positionals[0]);
const runTrackmesh = async (command) => (await runCommand(BINARY, command.split(" "))).stdout;

/** Encodes 16 s of a detailed, moving picture, with a keyframe every 8 s. */
async function createClip(hostIndex) {
  const file = path.join(outputDirectory, `clip-${hostIndex}.mp4`);
  const barcode = buildBarcodeFilter(`N+${hostIndex * FRAME_NUMBER_RANGE}`, 1920, 180);
  const graph =
    `testsrc2=size=1920x1080:rate=30,hue=h=${45 * hostIndex},noise=alls=6:allf=t[picture];` +
    `color=size=16x2:rate=30,${barcode}[barcode];[picture][barcode]overlay`;
  const settings = `-t 16 -c:v libx264 -preset veryfast -tune zerolatency -pix_fmt yuv420p
    -g 240 -sc_threshold 0 -b:v 2900k -maxrate 2900k -bufsize 1000k`;
  if (!existsSync(file))
    await runCommand("ffmpeg", ["-filter_complex", graph, ...settings.split(/\s+/), file]);
  return file;
}

function startOnMachine(machine, logName, command) {
  const log = openSync(`${logName}.log`, "w");
  const stdio = ["pipe", log, log];
  return spawn("nsenter", [`--target=${machine.pid}`, "--net", ...command], { stdio });
}

async function startDirectors() {
  const machines = [await createMachine(), await createMachine(), await createMachine()];
  const replicas = machines.map(({ address }) => `--replica ${address}:7400`).join(" ");
  const getOptions = (index) => `--group-file group.toml --data-directory data-${index}`;
  await runTrackmesh(`director init ${getOptions(0)} --token-file admin.token ${replicas}`);
  machines.forEach((machine, index) => {
    const command = `director ${getOptions(index)} --listen ${machine.address}:7400`;
    startOnMachine(machine, `director-${index}`, [BINARY, ...command.split(" ")]);
  });
  const urls = (await runTrackmesh("director urls --group-file group.toml")).trim();
  return (command) => runTrackmesh(`${command} --director ${urls} --token-file admin.token`);
}

async function prepareHost(name, index, runCrewCommand) {
  const [machine, clipFile] = await Promise.all([createMachine(), createClip(index)]);
  const cap = "tc qdisc add dev eth0 root tbf rate 25mbit burst 16k latency 100ms";
  await runCommand("nsenter", [`--target=${machine.pid}`, "--net", ...cap.split(" ")]);
  await runCrewCommand(`session invite ${name} --output-file ${name}.invitation`);
  const command = `host --invitation-file ${name}.invitation --key-file ${name}.key --api-token-file ${name}.token`;
  const startDaemon = () => startOnMachine(machine, name, [BINARY, ...command.split(" ")]);
  const startTalent = () =>
    startOnMachine(machine, `${name}-talent`, [
      ...[process.execPath, path.join(import.meta.dirname, "talent.js")],
      ...[name, clipFile, String(index < options.pages)],
    ]);
  return { name, startDaemon, startTalent };
}

/** Returns the host that forwards the most copies of other hosts' tracks, and their number. */
function findBusiestRelay({ routes }) {
  const relayNames = routes.flatMap(({ track, nodes }) =>
    nodes.flatMap(({ parent }) => (parent && !track.startsWith(`${parent}/`) ? parent : [])),
  );
  const countCopies = (name) => relayNames.filter((other) => other === name).length;
  const [host] = HOST_NAMES.toSorted((left, right) => countCopies(right) - countCopies(left));
  return { host, copyCount: countCopies(host) };
}

async function readPlan() {
  const urls = await runTrackmesh("director urls --group-file group.toml");
  const token = readFileSync("admin.token", "utf8").trim();
  return (await sendRequest(`${urls.split("#")[0]}/v1/sessions/show/plan`, token)).body;
}

mkdirSync(outputDirectory, { recursive: true });
process.chdir(mkdtempSync(path.join(outputDirectory, "run-")));
console.error(`Logs: ${process.cwd()}`);
await createRouter();
const runCrewCommand = await startDirectors();
writeFileSync("show.toml", buildShowFile());
for (const command of ["session create show", "manifest apply show.toml"])
  await runCrewCommand(command);
await runCrewCommand(`manifest take ${SCENE_NAMES.at(-1)}`);
const hosts = await Promise.all(
  HOST_NAMES.map((name, index) => prepareHost(name, index, runCrewCommand)),
);
const daemons = new Map(hosts.map((host) => [host.name, host.startDaemon()]));
await retryAssertion(async () => {
  const status = JSON.parse(await runCrewCommand("status --json"));
  if (status.hosts.some(({ state }) => state !== "up")) throw new Error("a host has not joined");
});
const talents = hosts.map((host) => host.startTalent());
await sleep(WARM_UP_MS);

const timeline = { startMs: Date.now(), endMs: 0, takes: [], hangs: [] };
for (const [index, scene] of [...SCENE_NAMES, ...SCENE_NAMES].entries()) {
  const sceneEnd = sleep(SCENE_DURATION_MS);
  const take = { scene, timeMs: Date.now() };
  await runCrewCommand(`manifest take ${scene}`);
  await sleep(2000);
  const plan = await readPlan();
  timeline.takes.push({ ...take, shed: plan.shed.length, downgraded: plan.downgraded.length });
  if (HANG_TAKE_INDICES.includes(index)) {
    const hang = { ...findBusiestRelay(plan), startMs: Date.now() };
    daemons.get(hang.host).kill("SIGSTOP");
    await sleep(HANG_DURATION_MS);
    daemons.get(hang.host).kill("SIGCONT");
    timeline.hangs.push({ ...hang, endMs: Date.now() });
  }
  await sceneEnd;
}
timeline.endMs = Date.now();
writeFileSync("timeline.json", JSON.stringify(timeline));
await Promise.all(talents.map((talent) => (talent.stdin.end(), once(talent, "exit"))));
const report = scoreShow(timeline);
console.log(JSON.stringify(report, null, 1));
process.exit(report.passed ? 0 : 1);
