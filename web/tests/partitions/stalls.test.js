import assert from "node:assert/strict";
import test from "node:test";

import { isWithinLimit, measureSteps } from "./stalls.js";

const STALLS = [{ end: 10_100, durationMs: 50 }];

test("without a repair, a stall extends a limit only by its duration", () => {
  assert(isWithinLimit(STALLS, { start: 10_000, end: 10_550 }, 500, 0));
  assert(!isWithinLimit(STALLS, { start: 10_000, end: 10_551 }, 500, 0));
});

test("a stall before or after an interval does not extend its limit", () => {
  assert(!isWithinLimit(STALLS, { start: 10_200, end: 10_701 }, 500, 0));
  assert(!isWithinLimit(STALLS, { start: 9000, end: 9501 }, 500, 2000));
});

test("the time for a repair counts from the end of the stall", () => {
  assert(isWithinLimit(STALLS, { start: 9000, end: 12_099 }, 2000, 2000));
  assert(!isWithinLimit(STALLS, { start: 9000, end: 12_101 }, 2000, 2000));
});

test("a stall at the end of a long freeze does not excuse it", () => {
  assert(!isWithinLimit(STALLS, { start: 6000, end: 10_200 }, 2000, 2000));
});

test("a stall counts against a step only if the step needed an excuse", () => {
  const record = { steps: [{ start: 9000 }, { start: 11_000 }], stalls: STALLS, end: 12_000 };
  const listSizes = (intervals) =>
    measureSteps(record, intervals).map((step) => step.unstalledSize);
  assert.deepEqual(listSizes(undefined), [1950, 1000]);
  assert.deepEqual(listSizes([{ start: 10_000, end: 10_550 }]), [1950, 1000]);
  assert.deepEqual(listSizes([]), [2000, 1000]);
});
