// Records real clients while nodes fail under load, and checks the record against each promise.
// docs/testing.md lists the environment variables.
import assert from "node:assert/strict";
import { mkdtempSync, rmSync } from "node:fs";
import { readFile } from "node:fs/promises";
import { tmpdir } from "node:os";
import path from "node:path";
import { test } from "node:test";
import { deserialize } from "node:v8";

import { listSavedChanges } from "./checks/common.js";
import * as delivery from "./checks/delivery.js";
import * as edits from "./checks/edits.js";
import * as impairments from "./checks/impairments.js";
import * as manifest from "./checks/manifest.js";
import * as recovery from "./checks/recovery.js";
import * as traffic from "./checks/traffic.js";
import { MUTATIONS } from "./mutations.js";
import { recordRun } from "./run.js";

/** Returns a directory that remains only if a test fails. */
function createOutputDirectory() {
  const directory = mkdtempSync(path.join(tmpdir(), "promises-"));
  process.on("exit", (exitCode) => {
    if (exitCode === 0) rmSync(directory, { recursive: true });
    else console.error(`Logs: ${directory}`);
  });
  return directory;
}

const { env } = process;
const record = env.PROMISES_RECORD_FILE
  ? deserialize(await readFile(env.PROMISES_RECORD_FILE))
  : await recordRun({
      seed: Number(env.PROMISES_SEED ?? 1),
      hostCount: Number(env.PROMISES_HOSTS ?? 6),
      directorCount: Number(env.PROMISES_DIRECTORS ?? 3),
      roundCount: Number(env.PROMISES_ROUNDS ?? 1),
      isExtended: env.PROMISES_EXTENDED === "1",
      outputDirectory: env.PROMISES_OUTPUT_DIRECTORY ?? createOutputDirectory(),
    });

const MAX_STALLED_SHARE = 0.1;

/** Omits the intervals around a stall, in which the proxy counts datagrams later than they were sent. */
function getMaxUplinkUtilization({ traffic: { samples }, uplinkLimitBps, stalls }) {
  const rates = samples.slice(50).flatMap(({ timeMs, sentBytes }, index) => {
    const first = samples[index];
    if (delivery.overlapsStall({ stalls }, first.timeMs, timeMs)) return [];
    const byteCounts = sentBytes.map((count, host) => count - first.sentBytes[host]);
    return (Math.max(...byteCounts) * 8000) / (timeMs - first.timeMs);
  });
  return rates.reduce((a, b) => Math.max(a, b), 0) / uplinkLimitBps;
}

/** Returns a lower bound of a counter's total, because a restart resets a host's counters. */
function getCounterTotal({ steps }, name) {
  const sumCounters = ({ counters }) => counters.reduce((sum, host) => sum + (host[name] ?? 0), 0);
  return Math.max(...steps.map(sumCounters));
}

/** Returns the lowest ratio of the bytes that the proxy got from a host to those that it sent. */
function getMinProxiedShare({ steps, traffic: { samples } }) {
  const shares = steps.flatMap(({ counters, endMs }) => {
    const { sentBytes } = samples.find(({ timeMs }) => timeMs > endMs) ?? samples.at(-1);
    return counters.map(({ sent_ip_bytes }, host) =>
      sent_ip_bytes ? sentBytes[host] / sent_ip_bytes : 1,
    );
  });
  return Math.min(...shares);
}

test("every node recovers and every request gets a definite response", () => {
  assert.deepEqual(record.errors, []);
});

const expectedFrames = delivery.listExpectedFrames(record).flatMap((period) => period.frames);
const checkedFrames = delivery.omitStalledFrames(record, expectedFrames);

test("stalls of the clients exclude few frames", (context) => {
  const stalledShare = 1 - checkedFrames.length / expectedFrames.length;
  const summary = `clientStalls=${record.stalls.length} stalledShare=${stalledShare}`;
  context.diagnostic(summary);
  assert(
    stalledShare <= MAX_STALLED_SHARE,
    `inconclusive: ${summary}, expected at most ${MAX_STALLED_SHARE}; run on a machine with less load`,
  );
});

test("the record exercises every promise", (context) => {
  const verdicts = edits.listVerdicts(record).map(({ verdict, reason }) => reason ?? verdict);
  const countVerdicts = (name) => verdicts.filter((verdict) => verdict === name).length;
  const freezesMs = delivery.listFreezes(record).map(({ startMs, endMs }) => endMs - startMs);
  const missingEntryCounts = record.faults.flatMap((fault) => fault.missingEntryCount ?? []);
  const subscriptionStarts = recovery.listSubscriptionStarts(record);
  const getMaxElapsedMs = (items) => Math.round(Math.max(...items.map((item) => item.elapsedMs)));
  // Only printed: these are results, or depend on timing.
  for (const [name, value] of Object.entries({
    missedFrames: checkedFrames.filter(({ isMissed }) => isMissed).length,
    maxFreezeMs: Math.round(Math.max(0, ...freezesMs)),
    maxSubscriptionStartMs: getMaxElapsedMs(subscriptionStarts),
    maxChangeResumptionMs: getMaxElapsedMs(recovery.listChangeResumptions(record)),
    hostsOnPausedFollower: subscriptionStarts[0]?.pause.connectedHosts.length,
    reconstructedFragments: getCounterTotal(record, "reconstructed_fragments"),
    rateLimitedChanges: record.floodResponses.filter(({ status }) => status === 429).length,
  })) {
    context.diagnostic(`${name}=${value}`);
  }
  for (const [name, value, minimum] of [
    ["faults", record.faults.length, 20],
    ["deliveredFrames", record.deliveries.length, 30_000],
    ["checkedFrames", checkedFrames.length, 30_000],
    ["subscriptionsInFollowerPause", subscriptionStarts.length, record.hosts.length],
    ["undecodableGaps", [...recovery.listUndecodableGaps(record)].length, 1],
    ["minProxiedShare", getMinProxiedShare(record), 0.98],
    ["lostDatagrams", record.traffic.lostCount, 100],
    ["retransmittedMessages", getCounterTotal(record, "retransmitted_messages"), 50],
    ["entriesMissingAfterDiskLoss", Math.max(...missingEntryCounts), 1],
    ["savedChanges", listSavedChanges(record).length, 200],
    ["directorReads", record.directorReads.length, 200],
    ["acceptedEdits", countVerdicts("accepted"), 100],
    ["tooLateEdits", countVerdicts("too_late"), 10],
    ["indeterminateEdits", countVerdicts("indeterminate"), 1],
    ["maxUplinkUtilization", getMaxUplinkUtilization(record), 0.8],
  ]) {
    context.diagnostic(`${name}=${value}`);
    assert(value >= minimum, `${name}=${value}, expected at least ${minimum}`);
  }
});

const extendedChecks = record.impairments.length > 0 ? impairments : {};
const checks = { ...manifest, ...delivery, ...edits, ...recovery, ...traffic, ...extendedChecks };
for (const [name, check] of Object.entries(checks)) {
  if (!name.startsWith("check")) continue;
  test(name, async (context) => {
    const violations = [...check(record)];
    const summary = `${violations.length} violations:\n${violations.slice(0, 12).join("\n")}`;
    assert(violations.length === 0, summary);
    for (const [description, mutateRecord] of Object.entries(MUTATIONS[name])) {
      await context.test(`rejects ${description}`, () => {
        assert(!check({ ...record, ...mutateRecord(record) }).next().done);
      });
    }
  });
}
