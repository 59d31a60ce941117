// Records real clients while nodes fail under load, and checks the record against each promise.
// docs/testing.md lists the environment variables.
import assert from "node:assert/strict";
import { spawn } from "node:child_process";
import { once } from "node:events";
import path from "node:path";
import { test } from "node:test";

import { CLIENT_NODE_OPTIONS, checkRecordings } from "../support/recordings.js";
import { listSavedChanges } from "./checks/common.js";
import * as delivery from "./checks/delivery.js";
import * as edits from "./checks/edits.js";
import * as impairments from "./checks/impairments.js";
import * as manifest from "./checks/manifest.js";
import * as recovery from "./checks/recovery.js";
import * as traffic from "./checks/traffic.js";
import { MUTATIONS } from "./mutations.js";

async function recordShow(outputDirectory) {
  const script = path.join(import.meta.dirname, "record.js");
  const commandArguments = [...CLIENT_NODE_OPTIONS, script, outputDirectory];
  const child = spawn(process.execPath, commandArguments, { stdio: "inherit" });
  const [exitCode] = await once(child, "exit");
  assert.equal(exitCode, 0, "exit code of record.js");
}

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

/** Returns the minimum counts of a record as `[name, value, minimum]`, and prints its figures. */
function measureRecord(record, recording) {
  const expectedFrames = delivery.listExpectedFrames(record).flatMap((period) => period.frames);
  const checkedFrames = delivery.omitStalledFrames(record, expectedFrames);
  const verdicts = edits.listVerdicts(record).map(({ verdict, reason }) => reason ?? verdict);
  const countVerdicts = (name) => verdicts.filter((verdict) => verdict === name).length;
  const freezesMs = delivery.listFreezes(record).map(({ startMs, endMs }) => endMs - startMs);
  const missingEntryCounts = record.faults.flatMap((fault) => fault.missingEntryCount ?? []);
  const subscriptionStarts = recovery.listSubscriptionStarts(record);
  const getMaxElapsedMs = (items) => Math.round(Math.max(...items.map((item) => item.elapsedMs)));
  // Only printed: these are results, or depend on timing.
  const figures = {
    stalls: record.stalls.length,
    stolenIntervals: record.stolenIntervals.length,
    checkedFrames: checkedFrames.length,
    missedFrames: checkedFrames.filter(({ isMissed }) => isMissed).length,
    maxFreezeMs: Math.round(Math.max(0, ...freezesMs)),
    maxSubscriptionStartMs: getMaxElapsedMs(subscriptionStarts),
    maxChangeResumptionMs: getMaxElapsedMs(recovery.listChangeResumptions(record)),
    hostsOnPausedFollower: subscriptionStarts[0]?.pause.connectedHosts.length,
    reconstructedFragments: getCounterTotal(record, "reconstructed_fragments"),
    rateLimitedChanges: record.floodResponses.filter(({ status }) => status === 429).length,
  };
  const minimums = [
    ["faults", record.faults.length, 20],
    ["deliveredFrames", record.deliveries.length, 30_000],
    // Nine tenths of them must be unstalled, which are over 30,000.
    ["expectedFrames", expectedFrames.length, 34_000],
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
  ];
  const entries = [...Object.entries(figures), ...minimums];
  recording.printDiagnostic(entries.map(([name, value]) => `${name}=${value}`).join(" "));
  return minimums;
}

/**
 * Returns whether replacing `fields` causes a violation. Most mutations also remove the stalls, and
 * the violations that this alone causes do not count.
 */
function isMutationRejected(check, record, fields) {
  const removesStalls = fields.stalls && record.stalls.length > 0;
  const stallViolations = new Set(removesStalls ? check({ ...record, stalls: [] }) : []);
  for (const violation of check({ ...record, ...fields })) {
    if (!stallViolations.has(violation)) return true;
  }
  return false;
}

const listChecks = (...modules) =>
  modules.flatMap(Object.values).filter(({ name }) => name?.startsWith("check"));

/** Returns the frames of the steps with datagram loss that no stall excuses. */
async function checkRecord(record, recording) {
  await recording.runCheck("every node recovers and every request gets a definite response", () =>
    assert(record.errors.length === 0, record.errors.join("\n")),
  );
  await recording.requireMinimums(measureRecord(record, recording), delivery.measureSteps(record));

  const extendedChecks = record.impairments.length > 0 ? impairments : {};
  const timeChecks = listChecks(delivery, recovery, extendedChecks);
  for (const check of [...listChecks(manifest, edits, traffic), ...timeChecks]) {
    const { name } = check;
    await recording.runCheck(name, () => {
      const violations = [...check(record)];
      const summary = `${violations.length} violations:\n${violations.slice(0, 12).join("\n")}`;
      assert(violations.length === 0, summary);
    });
    for (const [description, mutateRecord] of Object.entries(MUTATIONS[name])) {
      await recording.runCheck(`${name} rejects ${description}`, () => {
        const isRejected = isMutationRejected(check, record, mutateRecord(record));
        // A stall can leave nothing to mutate. Another recording must then show the rejection.
        assert(isRejected || record.stalls.length > 0, "the mutated record has no violation");
        recording.coverage.set(`a rejection of ${description}`, isRejected);
      });
    }
  }

  const reduced = delivery.removeUnneededStalls(record, timeChecks);
  recording.steps = delivery.measureSteps(reduced);
  return delivery.omitStalledFrames(reduced, delivery.listLossStepFrames(reduced));
}

test("the promises hold through faults", async (context) => {
  const lossStepFrames = [];
  const hasPassed = await checkRecordings(context, {
    recordShow,
    async checkRecord(record, recording) {
      lossStepFrames.push(await checkRecord(record, recording));
    },
    outputDirectory: process.env.PROMISES_OUTPUT_DIRECTORY,
    recordFiles: process.env.PROMISES_RECORD_FILE,
  });
  if (!hasPassed) return;
  const subject = "steps with datagram loss in all recordings";
  const violations = delivery.requireOnTimeShare({ stalls: [] }, subject, lossStepFrames.flat());
  assert.deepEqual([...violations], []);
});
