/** @import { AppliedEdit, Region } from "../../common/protocol.js" */
/** @import { View } from "../messages.js" */
import { applyChromaKey } from "./chroma-key.js";

/** Scaling and chroma subsampling spread a masked pixel this far into its neighbors. */
const MASK_MARGIN_PIXELS = 2;

/** Draws frames for one view, each with its own edits. */
export class Renderer {
  #canvas = new OffscreenCanvas(1, 1);
  #context;

  /** @param {View} view */
  constructor(view) {
    this.view = view;
    this.#context = /** @type {OffscreenCanvasRenderingContext2D} */ (
      this.#canvas.getContext("2d", { willReadFrequently: view.chromaKey !== null })
    );
  }

  /**
   * Returns the visible part of `image`, reduced to fit the view, or null if no part is visible.
   *
   * @param {import("./image-converter.js").DrawableImage | null} image
   * @param {AppliedEdit[]} edits
   */
  renderFrame(image, edits) {
    const { crop, chromaKey } = this.view;
    const visible = intersectRegions([...listRegions(edits, "crop"), ...(crop ? [crop] : [])]);
    if (!image || !visible) return null;

    const natural = scaleRegion(visible, image.displayWidth, image.displayHeight);
    const scale = Math.min(1, this.view.width / natural.width, this.view.height / natural.height);
    const [width, height] = [natural.width, natural.height].map((size) =>
      Math.max(1, Math.round(size * scale)),
    );
    resizeCanvas(this.#canvas, { width, height });
    const source = scaleRegion(visible, image.width, image.height);
    this.#context.drawImage(
      image.pixels,
      source.x,
      source.y,
      source.width,
      source.height,
      0,
      0,
      width,
      height,
    );
    if (chromaKey) {
      const imageData = this.#context.getImageData(0, 0, width, height);
      applyChromaKey(imageData.data, chromaKey);
      this.#context.putImageData(imageData, 0, 0);
    }
    for (const mask of listRegions(edits, "mask")) this.#drawMask(mask, visible);
    return this.#canvas.transferToImageBitmap();
  }

  /**
   * Fills whole pixels with black, so that no edge pixel is translucent.
   *
   * @param {Region} mask In fractions of the source picture.
   * @param {Region} visible The part of the source picture that the canvas holds.
   */
  #drawMask(mask, visible) {
    const { x, y, width, height } = scaleRegion(
      { ...mask, x: mask.x - visible.x, y: mask.y - visible.y },
      this.#canvas.width / visible.width,
      this.#canvas.height / visible.height,
    );
    const [left, top] = [x, y].map((edge) => Math.floor(edge) - MASK_MARGIN_PIXELS);
    const [right, bottom] = [x + width, y + height].map(
      (edge) => Math.ceil(edge) + MASK_MARGIN_PIXELS,
    );
    this.#context.fillRect(left, top, right - left, bottom - top);
  }
}

/**
 * Skips the reallocation that assigning even an unchanged size causes.
 *
 * @param {HTMLCanvasElement | OffscreenCanvas} canvas
 * @param {{ width: number, height: number }} size
 */
export function resizeCanvas(canvas, { width, height }) {
  if (canvas.width !== width || canvas.height !== height) Object.assign(canvas, { width, height });
}

/**
 * @param {AppliedEdit[]} edits
 * @param {"mask" | "crop"} type
 * @returns {Region[]}
 */
function listRegions(edits, type) {
  return edits.flatMap(({ operation }) => (operation.type === type ? [operation] : []));
}

/**
 * Returns the part of the picture that is in all `regions`, or null if there is none.
 *
 * @param {Region[]} regions
 */
export function intersectRegions(regions) {
  const x = Math.max(0, ...regions.map((region) => region.x));
  const y = Math.max(0, ...regions.map((region) => region.y));
  const width = Math.min(1, ...regions.map((region) => region.x + region.width)) - x;
  const height = Math.min(1, ...regions.map((region) => region.y + region.height)) - y;
  return Math.min(width, height) > Number.EPSILON ? { x, y, width, height } : null;
}

/** @type {(region: Region, scaleX: number, scaleY: number) => Region} */
const scaleRegion = ({ x, y, width, height }, scaleX, scaleY) => ({
  x: x * scaleX,
  y: y * scaleY,
  width: width * scaleX,
  height: height * scaleY,
});
