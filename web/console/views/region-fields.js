// Fields that edit a region in percent.

import { createElement } from "../../common/dom.js";
import { createField } from "../elements.js";

/** @import { Region } from "../../common/protocol.js" */

const KEYS = /** @type {const} */ (["x", "y", "width", "height"]);
const AXES = /** @type {const} */ ([
  ["x", "width"],
  ["y", "height"],
]);
/** As in the director, for fractions that were rounded. */
const TOLERANCE = 0.002;

const toPercent = (/** @type {number} */ fraction) => Math.round(fraction * 1000) / 10;

/**
 * Returns why the director would refuse `region`, if it would.
 *
 * @param {Region} region
 */
export function findRegionError(region) {
  const emptyKey = KEYS.find((key) => Number.isNaN(region[key]));
  if (emptyKey) return `${emptyKey} must be a number`;
  for (const [offset, size] of AXES) {
    if (region[offset] < 0 || region[offset] >= 1)
      return `${offset} is ${toPercent(region[offset])}%, and must be at least 0% and below 100%`;
    if (region[size] <= 0 || region[offset] + region[size] > 1 + TOLERANCE)
      return `${size} is ${toPercent(region[size])}%, and must be above 0% and at most ${toPercent(1 - region[offset])}%, the rest after ${offset}`;
  }
  return undefined;
}

/**
 * `handleInput` receives every value as typed, also an invalid one, so that the fields and the
 * region never differ.
 *
 * @param {string} prefix
 * @param {(key: keyof Region, fraction: number) => void} handleInput
 */
export function createRegionFields(prefix, handleInput) {
  const inputs = KEYS.map((key) => {
    const input = createElement("input", { type: "number", step: "any", required: true });
    input.oninput = () => handleInput(key, input.valueAsNumber / 100);
    return input;
  });
  return {
    elements: KEYS.map((key, index) => createField(`${prefix}${key} %`, inputs[index])),
    /** @param {Region} region */
    showRegion(region) {
      KEYS.forEach((key, index) => {
        const percent = toPercent(region[key]);
        // Writing the same number again would disturb typing.
        if (!Object.is(toPercent(inputs[index].valueAsNumber / 100), percent))
          inputs[index].valueAsNumber = percent;
      });
    },
  };
}
