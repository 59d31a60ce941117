/** @import { AppliedEdit, Region } from "../../common/protocol.js" */
/** @import { View } from "../messages.js" */

/** Scaling and chroma subsampling spread a masked pixel this far into its neighbors. */
const MASK_MARGIN_PIXELS = 2;
/** The publisher blackens each chroma sample that a crop edit cuts, and that spreads as well. */
const CROP_MARGIN_PIXELS = 2 + MASK_MARGIN_PIXELS;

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
   * Returns the part of the source that the view's crop and the crop edits leave, if any.
   *
   * @param {AppliedEdit[]} edits
   */
  findVisibleRegion(edits) {
    const { crop } = this.view;
    return intersectRegions([...listRegions(edits, "crop"), ...(crop ? [crop] : [])]);
  }

  /**
   * Returns the visible part of `image`, reduced to fit the view, or null if no part is visible.
   *
   * @param {VideoFrame} image
   * @param {AppliedEdit[]} edits
   * @param {import("./image-converter.js").ImageConverter} converter
   * @param {boolean} isLoaded Whether `converter` has loaded `image`.
   */
  renderFrame(image, edits, converter, isLoaded) {
    const { chromaKey, isPreview } = this.view;
    const cropEdits = isPreview ? [] : listRegions(edits, "crop");
    const visible = this.findVisibleRegion(edits);
    if (!visible) return null;

    const natural = scaleRegion(visible, image.displayWidth, image.displayHeight);
    const scale = Math.min(1, this.view.width / natural.width, this.view.height / natural.height);
    const [width, height] = [natural.width, natural.height].map((size) =>
      Math.max(1, Math.round(size * scale)),
    );
    resizeCanvas(this.#canvas, { width, height });
    const insetCrops = cropEdits.map((region) => insetCrop(region, image));
    const sampled = intersectRegions([visible, ...insetCrops]) ?? visible;
    let pixels = isLoaded ? converter.convertRegion(visible, sampled, width, height) : null;
    if (!pixels) {
      const source = scaleRegion(sampled, image.displayWidth, image.displayHeight);
      // A stretched copy fills the margin of a crop edit.
      for (const region of cropEdits.length > 0 ? [visible, sampled] : [visible]) {
        const target = this.#mapToCanvas(region, visible);
        this.#context.drawImage(image, ...listBounds(source), ...listBounds(target));
      }
    }
    if (chromaKey) {
      pixels ??= this.#context.getImageData(0, 0, width, height);
      pixels = converter.applyChromaKey(pixels, chromaKey);
    }
    if (pixels) this.#context.putImageData(pixels, 0, 0);
    for (const mask of listRegions(edits, "mask")) this.#drawMask(this.#mapToCanvas(mask, visible));
    return this.#canvas.transferToImageBitmap();
  }

  /**
   * @param {Region} region In fractions of the source picture.
   * @param {Region} visible The part of the source picture that the canvas holds.
   */
  #mapToCanvas(region, visible) {
    return scaleRegion(
      { ...region, x: region.x - visible.x, y: region.y - visible.y },
      this.#canvas.width / visible.width,
      this.#canvas.height / visible.height,
    );
  }

  /**
   * Fills whole pixels with black, so that no edge pixel is translucent. A preview omits the pixels
   * that the mask covers only in part, which the publisher has darkened by that part.
   *
   * @param {Region} mask In pixels of the canvas.
   */
  #drawMask({ x, y, width, height }) {
    const { isPreview } = this.view;
    const [left, top] = [x, y].map((edge) =>
      isPreview ? Math.ceil(edge) : Math.floor(edge) - MASK_MARGIN_PIXELS,
    );
    const [right, bottom] = [x + width, y + height].map((edge) =>
      isPreview ? Math.floor(edge) : Math.ceil(edge) + MASK_MARGIN_PIXELS,
    );
    if (right > left && bottom > top) this.#context.fillRect(left, top, right - left, bottom - top);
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
 * Moves each edge of `crop` inward, unless it is an edge of the picture.
 *
 * @param {Region} crop
 * @param {VideoFrame} image
 */
function insetCrop(crop, image) {
  /** @type {(start: number, length: number, pixelCount: number) => number[]} */
  const insetRange = (start, length, pixelCount) => {
    const [before, after] = [start, 1 - start - length].map((outside) =>
      outside > Number.EPSILON ? CROP_MARGIN_PIXELS / pixelCount : 0,
    );
    return [start + before, length - before - after];
  };
  const [x, width] = insetRange(crop.x, crop.width, image.codedWidth);
  const [y, height] = insetRange(crop.y, crop.height, image.codedHeight);
  return { x, y, width, height };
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

/** @type {(region: Region) => [number, number, number, number]} */
const listBounds = ({ x, y, width, height }) => [x, y, width, height];
