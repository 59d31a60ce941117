// Applies the changes of a draft to a layout that may have changed too.

/** @import { Layout, Slot } from "../common/protocol.js" */
import { getPublisher } from "./analysis.js";

const SLOT_FIELDS = /** @type {const} */ (["source", "region", "crop", "chroma_key", "label"]);
/** These are chosen for one source. */
export const SOURCE_FIELDS = /** @type {const} */ (["crop", "chroma_key", "label"]);
const ORDER_NAME = "the order of the slots";

/** @type {(first: unknown, second: unknown) => boolean} */
export const isEqual = (first, second) => JSON.stringify(first) === JSON.stringify(second);

/** @type {(layout: Layout | undefined, name: string) => Slot | undefined} */
export const findSlot = (layout, name) => layout?.slots.find((slot) => slot.name === name);

/**
 * Returns `slot` with another source. Where its label names the previous source's host, as one from
 * "{host}さん" does, it then names the new one. A label with both names exchanges them.
 *
 * @param {Slot} slot
 * @param {string} source
 * @returns {Slot}
 */
export function replaceSlotSource(slot, source) {
  if (!slot.source || !slot.label) return { ...slot, source };
  const [previous, next] = [slot.source, source].map(getPublisher);
  const names = [previous, next]
    .sort((first, second) => second.length - first.length)
    .map((name) => name.replace(/[\\^$.*+?()[\]{}|]/g, "\\$&"));
  // "Ann" is no part of "Anna", whereas Japanese has no spaces between words.
  const pattern = new RegExp(
    `(?<![A-Za-z0-9](?=[A-Za-z0-9]))(?:${names.join("|")})(?!(?<=[A-Za-z0-9])[A-Za-z0-9])`,
    "g",
  );
  if (!slot.label.match(pattern)?.includes(previous)) return { ...slot, source };
  const label = slot.label.replace(pattern, (name) => (name === previous ? next : previous));
  return { ...slot, source, label };
}

/** @param {Layout[]} layouts */
export function createSlotName(...layouts) {
  let number = 1;
  while (layouts.some((layout) => findSlot(layout, `slot-${number}`))) number++;
  return `slot-${number}`;
}

/**
 * Returns `saved` with the changes from `base` to `draft`, and the names of the values that both
 * have changed differently. Those take the value of `draft`.
 *
 * @param {Layout} base
 * @param {Layout} draft
 * @param {Layout} saved
 */
export function mergeLayouts(base, draft, saved) {
  /** @type {string[]} */
  const conflicts = [];
  /** @type {<Value>(name: string, old: Value, own: Value, other: Value) => Value} */
  const mergeValue = (name, old, own, other) => {
    if (isEqual(own, old)) return other;
    if (!isEqual(other, old) && !isEqual(other, own)) conflicts.push(name);
    return own;
  };
  const versions = [base, draft, saved];
  const [baseNames, draftNames, savedNames] = versions.map(({ slots }) =>
    slots.map(({ name }) => name),
  );
  const isShared = (/** @type {string} */ name) =>
    [baseNames, draftNames, savedNames].every((names) => names.includes(name));
  const [baseOrder, draftOrder, savedOrder] = [baseNames, draftNames, savedNames].map((names) =>
    names.filter(isShared),
  );
  const order = mergeValue(ORDER_NAME, baseOrder, draftOrder, savedOrder);
  const names = [...order];
  // Each other slot goes directly above all that are below it in its own version.
  for (const versionNames of [savedNames, draftNames]) {
    versionNames.forEach((name, index) => {
      const lowerNames = versionNames.slice(0, index);
      const lowerIndex = names.findLastIndex((other) => lowerNames.includes(other));
      if (!names.includes(name)) names.splice(lowerIndex + 1, 0, name);
    });
  }
  /** @param {string[]} versionNames */
  const hasRaisedNewSlot = (versionNames) =>
    versionNames.some(
      (name, index) =>
        !baseNames.includes(name) &&
        versionNames.slice(index).some((upper) => names.indexOf(upper) < names.indexOf(name)),
    );
  if (conflicts.length === 0 && [savedNames, draftNames].some(hasRaisedNewSlot))
    conflicts.push(ORDER_NAME);
  const slots = names.flatMap((name) => {
    const [old, own, other] = versions.map((layout) => findSlot(layout, name));
    if (!old || !own || !other) return mergeValue(`the slot "${name}"`, old, own, other) ?? [];
    const fields = SLOT_FIELDS.map((field) => [
      field,
      mergeValue(
        `the ${field.replace("_", " ")} of "${name}"`,
        old[field],
        own[field],
        other[field],
      ),
    ]);
    /** @type {(described: Slot, replaced: Slot) => boolean} */
    const describesOldSource = (described, replaced) =>
      described.source === old.source &&
      replaced.source !== old.source &&
      SOURCE_FIELDS.some(
        (field) =>
          !isEqual(described[field], old[field]) && !isEqual(described[field], replaced[field]),
      );
    if (describesOldSource(own, other) || describesOldSource(other, own))
      conflicts.push(`the source of "${name}"`);
    return /** @type {Slot} */ ({ ...other, ...Object.fromEntries(fields) });
  });
  return { layout: structuredClone({ ...saved, slots }), conflicts };
}
