// Checks the promises on real processes whose links fail; see docs/guarantees.md.
import assert from "node:assert/strict";
import { spawn, spawnSync } from "node:child_process";
import { once } from "node:events";
import { mkdirSync, mkdtempSync, readFileSync, rmSync } from "node:fs";
import os from "node:os";
import path from "node:path";
import test from "node:test";
import v8 from "node:v8";

import { checkRecord, summarizeFindings } from "./checks.js";
import { sumDurations } from "./stalls.js";

const { env } = process;
env.PATH += ":/usr/sbin:/sbin";
const NAMESPACE_OPTIONS = [
  ...["--map-root-user", "--net", "--mount", "--pid"],
  ...["--fork", "--kill-child", "--mount-proc"],
];

const MINIMUM_COVERAGE = {
  frames: 1000,
  blankFrames: 20,
  muteFrames: 20,
  acceptedEdits: 10,
  savedChanges: 5,
  replicaVersions: 20,
  hostVersions: 50,
  recipientFrames: 100,
  privateHostPaths: 4,
  uplinkSamples: 7,
};
const MINIMUM_COVERAGE_OF_DEFAULT_STEPS = {
  frames: 50_000,
  gaps: 100,
  incarnationChanges: 100,
  blankFrames: 3000,
  muteFrames: 3000,
  maskFrames: 300,
  acceptedEdits: 3000,
  refusedEdits: 50,
  indeterminateEdits: 3,
  savedChanges: 150,
  repeatedRequests: 3,
  replicaVersions: 500,
  hostVersions: 2000,
  minorityIntervals: 1,
  recipientFrames: 5000,
  privateHostPaths: 8,
  uplinkSamples: 400,
  timedWaits: 15,
  freezeIntervals: 250,
};

function findSkipReason() {
  const probe = "ip link add probe type veth && nft add table probe";
  const { status, stderr, error } = spawnSync("unshare", [...NAMESPACE_OPTIONS, "sh", "-c", probe]);
  if (status === 0 || env.CI) return false;
  return `needs Linux namespaces, iproute2 and nftables: ${error?.message ?? stderr}`;
}

async function recordShow(outputDirectory) {
  const command = [process.execPath, path.join(import.meta.dirname, "run.js"), outputDirectory];
  const child = spawn("unshare", [...NAMESPACE_OPTIONS, ...command], { stdio: "inherit" });
  const [exitCode] = await once(child, "exit");
  assert.equal(exitCode, 0, "exit code of run.js");
  return path.join(outputDirectory, "record.v8");
}

test("the promises hold through partitions", { skip: findSkipReason() }, async (context) => {
  const outputDirectory = path.resolve(
    env.PARTITIONS_OUTPUT_DIRECTORY ?? mkdtempSync(path.join(os.tmpdir(), "partitions-")),
  );
  mkdirSync(outputDirectory, { recursive: true });
  const recordFile = env.PARTITIONS_RECORD_FILE ?? (await recordShow(outputDirectory));
  const record = v8.deserialize(readFileSync(recordFile));
  const findings = checkRecord(record);
  const stalledMs = Math.round(sumDurations(record.stalls));
  context.diagnostic(`seed=${record.seed} stalls=${record.stalls.length} stalledMs=${stalledMs}`);
  context.diagnostic(`coverage: ${JSON.stringify(findings.coverage)}`);
  context.diagnostic(`longest times in ms: ${JSON.stringify(findings.longestTimes)}`);

  let hasFailed = false;
  const requireEmpty = (lines) => {
    hasFailed ||= lines.length > 0;
    if (lines.length > 0) assert.fail([...lines, `Logs: ${outputDirectory}`].join("\n"));
  };
  await context.test("every answer is right", () => {
    requireEmpty(summarizeFindings(findings.wrongAnswers));
  });
  await context.test("no time limit is exceeded", () => {
    requireEmpty(summarizeFindings(findings.exceededLimits));
  });
  await context.test("stalls take at most a tenth of the run", () => {
    const runMs = Math.round(record.end - record.steps[0].start);
    requireEmpty(stalledMs > runMs / 10 ? [`stalledMs=${stalledMs}, runMs=${runMs}`] : []);
  });
  await context.test("the checks have judged enough cases", () => {
    const minimums = record.isDefaultRun ? MINIMUM_COVERAGE_OF_DEFAULT_STEPS : MINIMUM_COVERAGE;
    requireEmpty(
      Object.entries(minimums)
        .filter(([name, minimum]) => (findings.coverage[name] ?? 0) < minimum)
        .map(([name, minimum]) => `${name}=${findings.coverage[name] ?? 0}, expected ${minimum}`),
    );
  });
  if (!hasFailed && !env.PARTITIONS_OUTPUT_DIRECTORY) rmSync(outputDirectory, { recursive: true });
});
