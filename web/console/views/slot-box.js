// One slot in the layout editor's canvas. Dragging moves it, and dragging its corner resizes it.

import { createElement, positionElement } from "../../common/dom.js";
import { createBox } from "../elements.js";

const GRID_STEPS = 100;
const MIN_SIZE = 0.03;

/**
 * @param {import("../../common/protocol.js").Slot} slot
 * @param {boolean} isSelected
 * @param {object} handlers
 * @param {() => void} handlers.handlePress
 * @param {(region: import("../../common/protocol.js").Region) => void} [handlers.handleMove] Absent for a viewer.
 * @param {() => void} handlers.handleRelease
 */
export function createSlotBox(slot, isSelected, { handlePress, handleMove, handleRelease }) {
  const corner = createBox("corner");
  const box = createBox(
    isSelected ? "slot selected" : "slot",
    createElement("strong", {}, slot.label ?? slot.name),
    slot.source ?? "no source",
    corner,
  );
  positionElement(box, slot.region);
  box.onpointerdown = (press) => {
    const start = { ...slot.region };
    const canvas = /** @type {HTMLElement} */ (box.parentElement).getBoundingClientRect();
    box.setPointerCapture(press.pointerId);
    box.onlostpointercapture = () => {
      box.onpointermove = null;
      handleRelease();
    };
    handlePress();
    if (!handleMove) return;
    let hasMoved = false;
    box.onpointermove = (move) => {
      const deltaX = (move.clientX - press.clientX) / canvas.width;
      const deltaY = (move.clientY - press.clientY) / canvas.height;
      // A click that selects the slot must not move it to the grid.
      if (!hasMoved && Math.hypot(deltaX, deltaY) < 0.5 / GRID_STEPS) return;
      hasMoved = true;
      const change =
        press.target === corner
          ? {
              width: snapToGrid(start.width + deltaX, MIN_SIZE, 1 - start.x),
              height: snapToGrid(start.height + deltaY, MIN_SIZE, 1 - start.y),
            }
          : {
              x: snapToGrid(start.x + deltaX, 0, 1 - start.width),
              y: snapToGrid(start.y + deltaY, 0, 1 - start.height),
            };
      positionElement(box, { ...start, ...change });
      handleMove({ ...start, ...change });
    };
  };
  return box;
}

/**
 * @param {number} value
 * @param {number} minimum
 * @param {number} maximum
 */
function snapToGrid(value, minimum, maximum) {
  return Math.max(minimum, Math.min(maximum, Math.round(value * GRID_STEPS) / GRID_STEPS));
}
