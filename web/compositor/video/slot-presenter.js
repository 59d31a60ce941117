/** @import { Region, Slot } from "../../common/protocol.js" */
/** @import { Picture, View } from "../messages.js" */
/** @import { CanvasSize } from "../selection.js" */
import { createElement, positionElement } from "../../common/dom.js";
import { resizeCanvas } from "./renderer.js";

/** Bounds the queue of a slot that is not presented: in a pending layout, or on a hidden page. */
const MAX_QUEUED_PICTURES = 12;

let nextViewId = 0;

/** Shows the pictures of one slot when they are due. A changed slot gets a new presenter. */
export class SlotPresenter {
  viewId = nextViewId++;
  /** @type {{ region: Region, width: number, height: number } | null} Of the picture on screen, if any. */
  geometry = null;
  #isEmpty = true;
  #canvas = createElement("canvas");
  #context = /** @type {ImageBitmapRenderingContext} */ (this.#canvas.getContext("bitmaprenderer"));
  #label = createElement("span", { className: "label", dir: "auto", hidden: true });
  /** @type {Picture[]} */
  #pictures = [];
  #canvasSize;
  /** Has the crop and the chroma key. */
  #followedSlot;

  /**
   * @param {Slot} slot
   * @param {CanvasSize} canvasSize
   */
  constructor(slot, canvasSize) {
    this.slot = this.#followedSlot = slot;
    this.#canvasSize = canvasSize;
    this.#label.textContent = slot.label;
    this.element = createElement("div", { className: "slot" }, this.#canvas, this.#label);
    positionElement(this.element, slot.region);
  }

  /**
   * @param {Slot} slot
   * @param {CanvasSize} canvasSize
   */
  isSlot(slot, canvasSize) {
    return JSON.stringify([slot, canvasSize]) === JSON.stringify([this.slot, this.#canvasSize]);
  }

  /** @param {Slot} slot Its crop and its chroma key apply from now on. */
  followSlot(slot) {
    this.#followedSlot = slot;
  }

  /** @returns {View} */
  getView() {
    const { crop, chroma_key: chromaKey } = this.#followedSlot;
    const canvas = fitCanvas(this.#canvasSize);
    const width = Math.ceil(this.slot.region.width * canvas.width * devicePixelRatio);
    const height = Math.ceil(this.slot.region.height * canvas.height * devicePixelRatio);
    return { id: this.viewId, width, height, crop, chromaKey };
  }

  /** @param {Picture} picture */
  enqueuePicture(picture) {
    // A frame that is rendered again is due at once, and replaces its earlier renderings.
    this.discardPictures(({ dueUs }) => dueUs >= picture.dueUs);
    if (this.#pictures.push(picture) > MAX_QUEUED_PICTURES) this.#pictures.shift()?.bitmap?.close();
  }

  /** @param {number} playoutUs */
  findDuePicture(playoutUs) {
    return this.#pictures.findLast(({ dueUs }) => dueUs <= playoutUs);
  }

  /** @param {number} playoutUs */
  presentPicture(playoutUs) {
    const picture = this.findDuePicture(playoutUs);
    if (picture) this.#showBitmap(picture.bitmap, picture.region);
    this.discardPictures(({ dueUs }) => dueUs <= playoutUs);
  }

  /** Also refuses the pictures that the worker has already sent. */
  clearPicture() {
    this.viewId = nextViewId++;
    this.discardPictures();
    this.#showBitmap(null, null);
  }

  /** @param {(picture: Picture) => boolean} shouldDiscard */
  discardPictures(shouldDiscard = () => true) {
    for (const { bitmap } of this.#pictures.filter(shouldDiscard)) bitmap?.close();
    this.#pictures = this.#pictures.filter((picture) => !shouldDiscard(picture));
  }

  /**
   * @param {ImageBitmap | null} bitmap
   * @param {Region | null} region
   */
  #showBitmap(bitmap, region) {
    if (!bitmap && this.#isEmpty) return;
    if (this.#isEmpty !== !bitmap) this.#label.hidden = this.#isEmpty = !bitmap;
    this.geometry = bitmap && region && { region, width: bitmap.width, height: bitmap.height };
    // `object-fit` takes the aspect ratio from these attributes, not from the bitmap.
    if (bitmap) resizeCanvas(this.#canvas, bitmap);
    this.#context.transferFromImageBitmap(bitmap);
  }
}

/**
 * Returns the size, in CSS pixels, of the largest canvas of this shape that fits the page.
 *
 * @param {CanvasSize} canvasSize
 */
export function fitCanvas(canvasSize) {
  const { width, height } = canvasSize ?? { width: innerWidth, height: innerHeight };
  const scale = Math.min(innerWidth / width, innerHeight / height);
  return { width: width * scale, height: height * scale };
}
