#!/usr/bin/env node
// Measures trackmesh and the WebRTC SFU Janus in turn, from microphone to speaker and from camera to
// screen. Run ./set-up once, and then this as root. The defaults take under 4 minutes.
//
// Usage: run.js [--scenarios clean,lossy,hang] [--systems trackmesh,janus] [--seeds 1]
//               [--warm-up-seconds 10] [--seconds 20] [--output-directory DIRECTORY]
// scenarios.js lists the names. The summary includes the earlier runs in the same directory.
/** @import { Run } from "./scenarios.js" */
import { execFileSync, spawnSync } from "node:child_process";
import fs from "node:fs";
import os from "node:os";
import path from "node:path";
import { parseArgs } from "node:util";

import { SCENARIOS, SYSTEMS } from "./scenarios.js";
import { formatSummary } from "./summary.js";

const START_TIMEOUT_MS = 90_000;

const { values: options } = parseArgs({
  options: {
    scenarios: { type: "string", default: "clean,lossy,hang" },
    systems: { type: "string", default: "trackmesh,janus" },
    seeds: { type: "string", default: "1" },
    "warm-up-seconds": { type: "string", default: "10" },
    seconds: { type: "string", default: "20" },
    "output-directory": { type: "string" },
  },
});

/**
 * @template T
 * @param {"scenarios" | "systems"} name
 * @param {Record<string, T>} choices
 * @returns {[string, T][]}
 */
function parseNames(name, choices) {
  return options[name].split(",").map((value) => {
    if (Object.hasOwn(choices, value)) return [value, choices[value]];
    throw new Error(`${name}="${value}" must be one of ${Object.keys(choices).join(", ")}`);
  });
}

/** @type {(name: string, text: string) => number} */
function parseCount(name, text) {
  if (/^[1-9]\d*$/.test(text)) return Number(text);
  throw new Error(`${name}="${text}" must be a positive integer`);
}

/** @param {string} directory */
function buildHelpers(directory) {
  for (const name of ["link-emulator", "screen-probe"]) {
    execFileSync("cc", [
      "-O2",
      "-o",
      `${directory}/${name}`,
      `${import.meta.dirname}/${name}.c`,
      "-lm",
    ]);
  }
  const ffmpegOptions = `-loglevel error -y -f lavfi -i testsrc2=size=640x360:rate=30,noise=alls=8:allf=t
    -t 10 -c:v libx264
    -preset superfast -tune zerolatency -pix_fmt yuv420p -g 60 -b:v 1500k -maxrate 1600k -bufsize 1000k
    -x264-params repeat-headers=1:sliced-threads=0`;
  execFileSync("ffmpeg", [...ffmpegOptions.split(/\s+/), `${directory}/clip.mkv`]);
}

/**
 * Appends the result to `resultPath`. Only a failed run leaves its directory, for its logs.
 *
 * @param {Run} run
 * @param {string} resultPath
 */
function measureRun(run, resultPath) {
  const directory = fs.mkdtempSync(`${run.buildDirectory}/run-`);
  const script = `${import.meta.dirname}/measure-run.js`;
  const { status } = spawnSync(
    "unshare",
    ["--net", process.execPath, "--no-warnings", script, JSON.stringify(run)],
    {
      cwd: directory,
      stdio: ["ignore", fs.openSync(resultPath, "a"), "inherit"],
      timeout: START_TIMEOUT_MS + run.warmUpMs + run.durationMs,
    },
  );
  const outcome = status === 0 ? "done" : `failed with status=${status}, see ${directory}`;
  console.error(`scenario=${run.scenario} system=${run.system} seed=${run.seed}: ${outcome}`);
  if (status === 0) fs.rmSync(directory, { recursive: true, maxRetries: 5 });
  else process.exitCode = 1;
}

const [scenarios, systems] = [parseNames("scenarios", SCENARIOS), parseNames("systems", SYSTEMS)];
const seeds = options.seeds.split(",").map((text) => parseCount("seeds", text));
const [warmUpMs, durationMs] = /** @type {const} */ (["warm-up-seconds", "seconds"]).map(
  (name) => 1000 * parseCount(name, options[name]),
);
const binary = path.resolve(
  process.env.TRACKMESH_BINARY ?? `${import.meta.dirname}/../../../target/release/trackmesh`,
);
fs.accessSync(binary, fs.constants.X_OK);
const buildDirectory = path.resolve(
  options["output-directory"] ?? fs.mkdtempSync(`${os.tmpdir()}/mouth-to-ear-`),
);
const resultPath = `${buildDirectory}/results.jsonl`;
fs.mkdirSync(buildDirectory, { recursive: true });
buildHelpers(buildDirectory);
for (const seed of seeds) {
  for (const [scenario, conditions] of scenarios) {
    for (const [system, systemOptions] of systems) {
      const runOptions = { scenario, system, seed, warmUpMs, durationMs, binary, buildDirectory };
      measureRun({ ...conditions, ...systemOptions, ...runOptions }, resultPath);
    }
  }
}
const lines = fs.readFileSync(resultPath, "utf8").split("\n").filter(Boolean);
console.log(formatSummary(lines.map((line) => JSON.parse(line))));
