import assert from "node:assert/strict";
import { test } from "node:test";

import { mergeLayouts } from "../../console/layout-merge.js";

/** `text` lists the slots as `NAME` or `NAME:LABEL`. */
function parseLayout(text) {
  const slots = text.split(" ").map((word) => word.split(":"));
  return { slots: slots.map(([name, label = null]) => ({ name, label })), background: null };
}

test("a label for a slot's old source conflicts with its new source, whoever made which", () => {
  const [base, labeled, replaced] = [{}, { label: "Aoi" }, { source: "ren/camera" }].map(
    (change) => ({
      slots: [{ name: "main", source: "aoi/camera", label: null, ...change }],
    }),
  );
  assert.deepEqual(mergeLayouts(base, labeled, replaced).conflicts, ['the source of "main"']);
  assert.deepEqual(mergeLayouts(base, replaced, labeled).conflicts, ['the source of "main"']);
});

test("layouts merge by slot and field, and only different changes to one value conflict", () => {
  for (const [draft, saved, expected, conflicts] of [
    ["a:1 b c", "a b:2 c", "a:1 b:2 c", []],
    ["a:1 b c", "a:1 b c", "a:1 b c", []],
    ["a:1 b c", "c a b", "c a:1 b", []],
    ["a b c d", "e a c", "e a c d", []],
    ["b c a", "a b c:2", "b c:2 a", []],
    ["d a b c", "a b c", "d a b c", []],
    ["a:1 b c", "a:2 b c", "a:1 b c", ['the label of "a"']],
    ["a b:1 c", "a c", "a b:1 c", ['the slot "b"']],
    ["a c", "a b:2 c", "a c", ['the slot "b"']],
    ["a b c d:1", "a b c d:2", "a b c d:1", ['the slot "d"']],
    ["b a c", "a c b", "b a c", ["the order of the slots"]],
    ["c a b", "a b c d", "c a b d", []],
    ["a b c d", "c a b", "c a b d", []],
    ["b c a", "a d b c", "b c a d", ["the order of the slots"]],
  ]) {
    const result = mergeLayouts(...["a b c", draft, saved].map(parseLayout));
    const slots = result.layout.slots.map(({ name, label }) => ({ name, label }));
    assert.deepEqual(
      [slots, result.conflicts],
      [parseLayout(expected).slots, conflicts],
      `draft="${draft}" saved="${saved}"`,
    );
  }
});
