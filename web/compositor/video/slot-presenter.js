/** @import { Slot } from "../../common/protocol.js" */
/** @import { Picture, View } from "../messages.js" */
import { createElement, positionElement } from "../../common/dom.js";
import { resizeCanvas } from "./renderer.js";

/** Bounds the queue of a slot that is not presented: in a pending layout, or on a hidden page. */
const MAX_QUEUED_PICTURES = 12;

let nextViewId = 0;

/** Shows the pictures of one slot when they are due. A changed slot gets a new presenter. */
export class SlotPresenter {
  viewId = nextViewId++;
  #canvas = createElement("canvas");
  #context = /** @type {ImageBitmapRenderingContext} */ (this.#canvas.getContext("bitmaprenderer"));
  #isEmpty = true;
  /** @type {Picture[]} */
  #pictures = [];

  /** @param {Slot} slot */
  constructor(slot) {
    this.slot = slot;
    const label = createElement("span", { className: "label", dir: "auto" }, slot.label ?? "");
    this.element = createElement("div", { className: "slot" }, this.#canvas, label);
    positionElement(this.element, slot.region);
  }

  /** @returns {View} */
  getView() {
    const { region, crop, chroma_key: chromaKey } = this.slot;
    const width = Math.ceil(region.width * innerWidth * devicePixelRatio);
    const height = Math.ceil(region.height * innerHeight * devicePixelRatio);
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
    if (picture) this.#showBitmap(picture.bitmap);
    this.discardPictures(({ dueUs }) => dueUs <= playoutUs);
  }

  clearPicture() {
    this.discardPictures();
    this.#showBitmap(null);
  }

  /** @param {(picture: Picture) => boolean} shouldDiscard */
  discardPictures(shouldDiscard = () => true) {
    for (const { bitmap } of this.#pictures.filter(shouldDiscard)) bitmap?.close();
    this.#pictures = this.#pictures.filter((picture) => !shouldDiscard(picture));
  }

  /** @param {ImageBitmap | null} bitmap */
  #showBitmap(bitmap) {
    if (!bitmap && this.#isEmpty) return;
    // `object-fit` takes the aspect ratio from these attributes, not from the bitmap.
    if (bitmap) resizeCanvas(this.#canvas, bitmap);
    this.#context.transferFromImageBitmap(bitmap);
    this.#isEmpty = !bitmap;
  }
}
