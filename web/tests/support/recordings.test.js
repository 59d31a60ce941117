import assert from "node:assert/strict";
import { mkdtemp, rm, writeFile } from "node:fs/promises";
import { tmpdir } from "node:os";
import path from "node:path";
import test from "node:test";
import { serialize } from "node:v8";

import { checkRecordings, computeUnstalledShare } from "./recordings.js";

const createSteps = (...unstalledSizes) =>
  unstalledSizes.map((unstalledSize, name) => ({ name, size: 100, unstalledSize }));

/** Returns the result of `checkRecordings` on `records`, and how many of them it has recorded. */
async function checkRecords(parentContext, records) {
  const outputDirectory = await mkdtemp(path.join(tmpdir(), "records-"));
  parentContext.after(() => rm(outputDirectory, { recursive: true }));
  const failures = [];
  const context = {
    diagnostic() {},
    test: (name, check) =>
      Promise.resolve()
        .then(check)
        .catch(() => failures.push(name)),
  };
  let recordCount = 0;
  const hasPassed = await checkRecordings(context, {
    outputDirectory,
    recordShow: (directory) =>
      writeFile(path.join(directory, "record.v8"), serialize(records[recordCount++])),
    async checkRecord(record, recording) {
      const { unstalledSize, rawSize = unstalledSize, isWrong = false, frameCount = 10 } = record;
      recording.steps = createSteps(unstalledSize);
      await recording.runCheck("answers", () => assert(!isWrong));
      await recording.requireMinimums([["frameCount", frameCount, 10]], createSteps(rawSize));
    },
  });
  assert.equal(hasPassed, failures.length === 0);
  return { hasPassed, recordCount };
}

test("each step counts with its best recording", () => {
  assert.equal(computeUnstalledShare([createSteps(100, 80)]), 0.9);
  assert.equal(computeUnstalledShare([createSteps(100, 25), createSteps(50, 75)]), 0.875);
  assert.equal(computeUnstalledShare(Array(20).fill(createSteps(100, 50))), 0.75);
  assert.equal(computeUnstalledShare([[]]), 0);
});

for (const [name, hasPassed, records] of [
  ["one recording with few stalls is conclusive", true, [{ unstalledSize: 90 }]],
  [
    "stalled recordings require another",
    true,
    [80, 80, 90].map((unstalledSize) => ({ unstalledSize })),
  ],
  ["a wrong answer fails in a stalled recording", false, [{ unstalledSize: 0, isWrong: true }]],
  [
    "a wrong answer fails in a later recording",
    false,
    [{ unstalledSize: 89 }, { unstalledSize: 100, isWrong: true }],
  ],
  ["a missed minimum fails without stalls", false, [{ unstalledSize: 90, frameCount: 9 }]],
  [
    "a minimum that stalled recordings miss requires another",
    true,
    [9, 9, 10].map((frameCount) => ({ unstalledSize: 100, rawSize: 50, frameCount })),
  ],
]) {
  test(name, async (context) => {
    const expected = { hasPassed, recordCount: records.length };
    assert.deepEqual(await checkRecords(context, records), expected);
  });
}
