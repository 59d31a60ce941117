// Records real clients while nodes fail under load, and checks the record against each promise.
// docs/guarantees.md lists the environment variables.
import assert from "node:assert/strict";
import { readFile } from "node:fs/promises";
import { test } from "node:test";

import { listSavedChanges } from "./checks/common.js";
import * as delivery from "./checks/delivery.js";
import * as edits from "./checks/edits.js";
import * as manifest from "./checks/manifest.js";
import * as traffic from "./checks/traffic.js";
import { MUTATIONS } from "./mutations.js";
import { recordRun } from "./run.js";

const { env } = process;
const record = env.PROMISES_RECORD_FILE
  ? JSON.parse(await readFile(env.PROMISES_RECORD_FILE, "utf8"))
  : await recordRun({
      seed: Number(env.PROMISES_SEED ?? 1),
      hostCount: Number(env.PROMISES_HOSTS ?? 6),
      directorCount: Number(env.PROMISES_DIRECTORS ?? 3),
      roundCount: Number(env.PROMISES_ROUNDS ?? 1),
      outputDirectory: env.PROMISES_OUTPUT_DIRECTORY,
    });

function getMaxUplinkUtilization({ traffic: { samples }, uplinkLimitBps }) {
  const rates = samples.slice(50).map(({ timeMs, sentBytes }, index) => {
    const byteCounts = sentBytes.map((count, host) => count - samples[index].sentBytes[host]);
    return (Math.max(...byteCounts) * 8000) / (timeMs - samples[index].timeMs);
  });
  return rates.reduce((a, b) => Math.max(a, b)) / uplinkLimitBps;
}

test("every node recovers and every request gets a definite response", () => {
  assert.deepEqual(record.errors, []);
});

test("the record exercises every promise", (context) => {
  const frames = delivery.listExpectedFrames(record).flatMap((period) => period.frames);
  const verdicts = edits.listVerdicts(record).map(({ verdict, reason }) => reason ?? verdict);
  const countVerdicts = (name) => verdicts.filter((verdict) => verdict === name).length;
  for (const [name, value, minimum] of [
    ["expectedFrames", frames.length, 30_000],
    ["missedFrames", frames.filter(({ isMissed }) => isMissed).length, 0],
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

for (const [name, check] of Object.entries({ ...manifest, ...delivery, ...edits, ...traffic })) {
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
