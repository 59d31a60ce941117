// A click applies to the button at which the user aimed, although updates move and replace buttons.

import { sleep } from "../common/sleep.js";

/** A user chooses where to click at most this long before the click, unless the pointer rests. */
const AIM_TIME_MS = 1000;
/** A longer press no longer delays updates. */
const MAX_PRESS_MS = 1000;

/**
 * @typedef {object} Displacement The area that a button had before an update.
 * @property {string} name
 * @property {DOMRect} bounds
 * @property {number} timeMs
 * @property {boolean} isHovered The pointer has been in `bounds` ever since.
 */

/** @type {Displacement[]} */
let displacements = [];
let pointer = { x: NaN, y: NaN };
let scrollYAfterUpdate = 0;
/** @type {Promise<unknown>} */
let release = Promise.resolve();
let resolveRelease = () => {};

/** @param {Element} button */
const getButtonName = (button) => button.ariaLabel ?? button.textContent;

/** @param {Event} event */
const findButton = ({ target }) => (target instanceof Element ? target.closest("button") : null);

/** @param {DOMRect} bounds */
const containsPointer = ({ left, right, top, bottom }) =>
  pointer.x >= left && pointer.x <= right && pointer.y >= top && pointer.y <= bottom;

/** A user who has scrolled since the last update has aimed again. */
function expireDisplacements() {
  displacements = displacements.filter(
    ({ timeMs, isHovered }) =>
      scrollY === scrollYAfterUpdate && (isHovered || performance.now() - timeMs < AIM_TIME_MS),
  );
}

function measureButtons() {
  const buttons = [...document.querySelectorAll("main button")];
  return new Map(buttons.map((button) => [getButtonName(button), button.getBoundingClientRect()]));
}

/**
 * Runs an update that does not directly follow the user's input, and records the buttons that it
 * moves or removes.
 *
 * @param {() => void} updatePage
 */
export function trackDisplacements(updatePage) {
  expireDisplacements();
  const previous = measureButtons();
  updatePage();
  const [current, timeMs] = [measureButtons(), performance.now()];
  scrollYAfterUpdate = scrollY;
  for (const [name, bounds] of previous) {
    if (current.get(name)?.x === bounds.x && current.get(name)?.y === bounds.y) continue;
    // A resting pointer was aimed at the first button under it.
    const isHovered = containsPointer(bounds) && !displacements.some((other) => other.isHovered);
    displacements.push({ name, bounds, timeMs, isHovered });
  }
}

/** Waits until a pressed button has had its click, which it loses if it is moved or replaced. */
export function waitForRelease() {
  return release;
}

/** @param {MouseEvent} event */
function recordPointer({ clientX, clientY }) {
  pointer = { x: clientX, y: clientY };
  for (const entry of displacements) entry.isHovered &&= containsPointer(entry.bounds);
}

/** @param {PointerEvent} event */
function recordPress(event) {
  recordPointer(event);
  if (!findButton(event)) return;
  // The timer runs after the click that follows the release.
  const released = new Promise((resolve) => (resolveRelease = () => void setTimeout(resolve)));
  release = Promise.race([released, sleep(MAX_PRESS_MS)]);
}

/** @param {MouseEvent} event */
function confirmTarget(event) {
  const button = findButton(event);
  // A key press has no position.
  if (!button || event.detail === 0) return;
  const name = getButtonName(button);
  expireDisplacements();
  const intended = displacements.find(
    (entry) => entry.name !== name && containsPointer(entry.bounds),
  );
  // The second click of a double click has no action.
  if (!intended || event.detail > 1) return;
  displacements = [];
  if (confirm(`"${name}" has just moved to the position of "${intended.name}". ${name}?`)) return;
  event.preventDefault();
  event.stopPropagation();
}

addEventListener("pointermove", recordPointer, true);
addEventListener("pointerdown", recordPress, true);
addEventListener("pointerup", () => resolveRelease(), true);
addEventListener("pointercancel", () => resolveRelease(), true);
addEventListener("click", confirmTarget, true);
addEventListener("hashchange", () => (displacements = []));
