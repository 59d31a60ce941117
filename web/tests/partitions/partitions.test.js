// Checks the promises on real processes whose links fail; see docs/guarantees.md.
import assert from "node:assert/strict";
import { spawn, spawnSync } from "node:child_process";
import { once } from "node:events";
import path from "node:path";
import test from "node:test";

import { CLIENT_NODE_OPTIONS, checkRecordings } from "../support/recordings.js";
import { checkRecord, summarizeFindings } from "./checks.js";
import { measureSteps, sumDurations } from "./stalls.js";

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
  const script = path.join(import.meta.dirname, "run.js");
  const command = [process.execPath, ...CLIENT_NODE_OPTIONS, script, outputDirectory];
  const child = spawn("unshare", [...NAMESPACE_OPTIONS, ...command], { stdio: "inherit" });
  const [exitCode] = await once(child, "exit");
  assert.equal(exitCode, 0, "exit code of run.js");
}

function requireNoFindings(findings) {
  if (findings.length > 0) assert.fail(summarizeFindings(findings).join("\n"));
}

async function checkRecording(record, recording) {
  const { coverage, longestTimes, wrongAnswers, exceededLimits, excusedIntervals } =
    checkRecord(record);
  const { seed, stalls } = record;
  const stalledMs = Math.round(sumDurations(stalls));
  recording.steps = measureSteps(record, excusedIntervals);
  recording.printDiagnostic(`seed=${seed} stalls=${stalls.length} stalledMs=${stalledMs}`);
  recording.printDiagnostic(`coverage: ${JSON.stringify(coverage)}`);
  recording.printDiagnostic(`longest times in ms: ${JSON.stringify(longestTimes)}`);

  await recording.runCheck("every answer is right", () => requireNoFindings(wrongAnswers));
  await recording.runCheck("no time limit is exceeded", () => requireNoFindings(exceededLimits));
  const minimums = record.isDefaultRun ? MINIMUM_COVERAGE_OF_DEFAULT_STEPS : MINIMUM_COVERAGE;
  await recording.requireMinimums(
    Object.entries(minimums).map(([name, minimum]) => [name, coverage[name] ?? 0, minimum]),
    measureSteps(record),
  );
}

test("the promises hold through partitions", { skip: findSkipReason() }, async (context) => {
  await checkRecordings(context, {
    recordShow,
    checkRecord: checkRecording,
    outputDirectory: env.PARTITIONS_OUTPUT_DIRECTORY,
    recordFiles: env.PARTITIONS_RECORD_FILE,
  });
});
