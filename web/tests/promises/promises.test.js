// Records real clients while nodes fail under load, and checks the record against each promise.
// docs/guarantees.md lists the environment variables.
import assert from "node:assert/strict";
import { readFile } from "node:fs/promises";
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

const { env } = process;
const record = env.PROMISES_RECORD_FILE
  ? deserialize(await readFile(env.PROMISES_RECORD_FILE))
  : await recordRun({
      seed: Number(env.PROMISES_SEED ?? 1),
      hostCount: Number(env.PROMISES_HOSTS ?? 6),
      directorCount: Number(env.PROMISES_DIRECTORS ?? 3),
      roundCount: Number(env.PROMISES_ROUNDS ?? 1),
      isExtended: env.PROMISES_EXTENDED === "1",
      outputDirectory: env.PROMISES_OUTPUT_DIRECTORY,
    });

function getMaxUplinkUtilization({ traffic: { samples }, uplinkLimitBps }) {
  const rates = samples.slice(50).map(({ timeMs, sentBytes }, index) => {
    const byteCounts = sentBytes.map((count, host) => count - samples[index].sentBytes[host]);
    return (Math.max(...byteCounts) * 8000) / (timeMs - samples[index].timeMs);
  });
  return rates.reduce((a, b) => Math.max(a, b)) / uplinkLimitBps;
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

test("the record exercises every promise", (context) => {
  const frames = delivery.listExpectedFrames(record).flatMap((period) => period.frames);
  const verdicts = edits.listVerdicts(record).map(({ verdict, reason }) => reason ?? verdict);
  const countVerdicts = (name) => verdicts.filter((verdict) => verdict === name).length;
  const freezesMs = delivery.listFreezes(record).map(({ startMs, endMs }) => endMs - startMs);
  const missingEntryCounts = record.faults.flatMap((fault) => fault.missingEntryCount ?? []);
  const subscriptionStarts = recovery.listSubscriptionStarts(record);
  const getMaxElapsedMs = (items) => Math.round(Math.max(...items.map((item) => item.elapsedMs)));
  for (const [name, value, minimum] of [
    ["faults", record.faults.length, 20],
    ["deliveredFrames", record.deliveries.length, 30_000],
    ["expectedFrames", frames.length, 30_000],
    ["missedFrames", frames.filter(({ isMissed }) => isMissed).length, 0],
    ["maxFreezeMs", Math.round(Math.max(0, ...freezesMs)), 0],
    ["hostsOnPausedFollower", subscriptionStarts[0]?.pause.connectedHosts.length, 0],
    ["subscriptionsInFollowerPause", subscriptionStarts.length, record.hosts.length],
    ["maxSubscriptionStartMs", getMaxElapsedMs(subscriptionStarts), 0],
    ["maxChangeResumptionMs", getMaxElapsedMs(recovery.listChangeResumptions(record)), 0],
    ["undecodableGaps", [...recovery.listUndecodableGaps(record)].length, 0],
    ["minProxiedShare", getMinProxiedShare(record), 0.98],
    ["lostDatagrams", record.traffic.lostCount, 100],
    ["retransmittedMessages", getCounterTotal(record, "retransmitted_messages"), 50],
    ["reconstructedFragments", getCounterTotal(record, "reconstructed_fragments"), 0],
    ["entriesMissingAfterDiskLoss", Math.max(...missingEntryCounts), 1],
    ["rateLimitedChanges", record.floodResponses.filter(({ status }) => status === 429).length, 0],
    ["savedChanges", listSavedChanges(record).length, 200],
    ["directorReads", record.directorReads.length, 200],
    ["acceptedEdits", countVerdicts("accepted"), 100],
    ["tooLateEdits", countVerdicts("too_late"), 10],
    ["indeterminateEdits", countVerdicts("indeterminate"), 0],
    ["maxUplinkUtilization", getMaxUplinkUtilization(record), record.stalls.length > 0 ? 0 : 0.8],
    ["clientStalls", record.stalls.length, 0],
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
