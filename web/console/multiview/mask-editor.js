// One source at a large size, on which the user drags a mask.

import { createElement, positionElement } from "../../common/dom.js";
import { findClear, listActiveEdits, listClearableEdits } from "../analysis.js";
import { createButton, createWriteButton } from "../buttons.js";
import { createBox, renderChildren } from "../elements.js";
import { getTallies } from "../tally.js";
import { describeOperation } from "../views/edits.js";
import {
  countSeconds,
  createCountdown,
  createPrivacyButtons,
  getPrivacyKey,
} from "../views/source-cards.js";
import { describeMissingPicture } from "./tiles.js";

/** @import { Region } from "../../common/protocol.js" */

const MAX_PICTURE_SIZE = 1280;
/** A shorter drag is a click. */
const MIN_DRAG_PIXELS = 4;
/** A preview blurs an object's edge, so that it seems to end this many of its pixels earlier. */
const BLUR_PIXELS = 0.75;

/**
 * @param {import("../session.js").Session} session
 * @param {import("./player.js").Player} player
 * @param {string} track
 * @param {() => void} handleClose
 */
export function createMaskEditor(session, player, track, handleClose) {
  const preview = player.addPreview(track, MAX_PICTURE_SIZE);
  const outline = createBox("outline");
  /** Has exactly the bounds of the picture. */
  const surface = createBox("surface", preview.element, outline);
  const placeholder = createBox("hint");
  const [privacyButtons, editList] = [createBox("fields"), createBox("toolbar")];
  /** @type {Region | undefined} In fractions of the whole source, so that a new crop does not move it. */
  let mask;

  async function applyMask() {
    const submitted = mask;
    if (!submitted) throw new Error("Drag over the picture first");
    const { verdict } = await session.submitEdit(track, { type: "mask", ...submitted });
    if (verdict !== "refused" && mask === submitted) mask = undefined;
  }

  /**
   * Returns the source's point under the pointer, or the nearest one that is shown.
   *
   * @param {PointerEvent} event
   * @param {Region} shown
   */
  function findSourcePoint({ clientX, clientY }, shown) {
    const bounds = surface.getBoundingClientRect();
    const clamp = (/** @type {number} */ fraction) => Math.max(0, Math.min(1, fraction));
    return {
      x: shown.x + shown.width * clamp((clientX - bounds.x) / bounds.width),
      y: shown.y + shown.height * clamp((clientY - bounds.y) / bounds.height),
    };
  }

  // A drag may start beside the picture, so that it reaches the edge.
  const viewport = createBox("viewport", placeholder, surface);
  viewport.onpointerdown = (press) => {
    if (!preview.geometry || session.isReadOnly || press.button !== 0) return;
    const start = findSourcePoint(press, preview.geometry.region);
    viewport.setPointerCapture(press.pointerId);
    viewport.onlostpointercapture = () => (viewport.onpointermove = null);
    viewport.onpointermove = (move) => {
      const distance = Math.hypot(move.clientX - press.clientX, move.clientY - press.clientY);
      if (!preview.geometry || distance < MIN_DRAG_PIXELS) return;
      const end = findSourcePoint(move, preview.geometry.region);
      const { region, width: columnCount, height: rowCount } = preview.geometry;
      const [x, width] = widenRange(start.x, end.x, region.width / columnCount);
      const [y, height] = widenRange(start.y, end.y, region.height / rowCount);
      mask = start.x !== end.x && start.y !== end.y ? { x, y, width, height } : undefined;
    };
  };

  let animationFrame = requestAnimationFrame(function followPicture() {
    animationFrame = requestAnimationFrame(followPicture);
    const { geometry } = preview;
    outline.hidden = !mask || !geometry;
    if (!geometry) return;
    surface.style.setProperty("--aspect-ratio", String(geometry.width / geometry.height));
    const { x, y, width, height } = geometry.region;
    if (!mask) return;
    positionElement(outline, {
      x: (mask.x - x) / width,
      y: (mask.y - y) / height,
      width: mask.width / width,
      height: mask.height / height,
    });
  });

  function update() {
    const { edits, status } = session.state;
    const tally = getTallies(session.state).get(track);
    if (!tally) return handleClose();
    placeholder.textContent = describeMissingPicture(session, track);
    renderChildren(privacyButtons, getPrivacyKey(session, tally), () =>
      createPrivacyButtons(session, track, "video", tally),
    );
    const nowUs = status.timestamp_us;
    const clearable = listClearableEdits(edits, nowUs);
    const entries = listActiveEdits(edits, nowUs)
      .filter((edit) => edit.track === track && "x" in edit.operation)
      .map((edit) => {
        const endUs = clearable.includes(edit)
          ? null
          : findClear(edits, edit.id)?.target_timestamp_us;
        return { edit, endUs, seconds: countSeconds(endUs, nowUs) };
      });
    renderChildren(editList, entries, () =>
      entries.map(({ edit, endUs }) =>
        endUs
          ? createBox(
              "",
              `Ending the ${edit.operation.type}: `,
              createCountdown(endUs, nowUs, "In force"),
            )
          : createWriteButton(
              session,
              `Clear ${describeOperation(edit.operation)}`,
              () => session.clearEdits([edit]),
              { ariaLabel: `Clear edit ${edit.id}`, title: `By ${edit.author}` },
            ),
      ),
    );
  }

  const element = createElement(
    "section",
    { className: "mask-editor", ariaLabel: "Mask editor" },
    createBox(
      "row",
      createElement("strong", {}, track),
      privacyButtons,
      createButton("Close", handleClose),
    ),
    viewport,
    createBox(
      "toolbar",
      createWriteButton(session, "Apply mask", applyMask, { className: "primary" }),
      createBox("hint", "Drag over what must not air. The mask is black, and does not move."),
    ),
    editList,
  );
  return {
    element,
    update,
    close() {
      cancelAnimationFrame(animationFrame);
      player.removePreview(preview);
      element.remove();
    },
  };
}

/**
 * Returns the start and length of the range between two points, with the preview's blur around it.
 *
 * @param {number} first
 * @param {number} second
 * @param {number} pixelSize Of the preview. All values are fractions of the source.
 */
function widenRange(first, second, pixelSize) {
  const start = Math.max(0, Math.min(first, second) - BLUR_PIXELS * pixelSize);
  return [start, Math.min(1, Math.max(first, second) + BLUR_PIXELS * pixelSize) - start];
}
