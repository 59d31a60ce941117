/** @import { Slot } from "../../common/protocol.js" */
/** @import { Picture, View } from "../messages.js" */
import { createElement, positionElement } from "../../common/dom.js";
import { resizeCanvas } from "./renderer.js";

/** Bounds the queue of a hidden page, which gets no animation frames. */
const MAX_QUEUED_PICTURES = 12;

/** Shows the pictures of one slot when they are due. */
export class SlotPresenter {
  #canvas = createElement("canvas");
  #label = createElement("span", { className: "label", dir: "auto" });
  #context = /** @type {ImageBitmapRenderingContext} */ (this.#canvas.getContext("bitmaprenderer"));
  element = createElement("div", { className: "slot" }, this.#canvas, this.#label);
  /** @type {Slot | null} The settings of the picture on screen. They lag `slot` during a cut. */
  #shownSlot = null;
  /** @type {Picture[]} */
  #pictures = [];

  /** @param {Slot} slot */
  constructor(slot) {
    this.slot = slot;
  }

  /**
   * Returns the views to render. The previous source keeps playing, with its own crop and chroma
   * key, until the new one has a picture.
   *
   * @returns {{ track: string, view: View }[]}
   */
  listViews() {
    const { name, region } = this.slot;
    const width = Math.ceil(region.width * innerWidth * devicePixelRatio);
    const height = Math.ceil(region.height * innerHeight * devicePixelRatio);
    const previous = this.#shownSlot?.source === this.slot.source ? null : this.#shownSlot;
    return [this.slot, previous].flatMap((slot) =>
      slot?.source
        ? {
            track: slot.source,
            view: { slot: name, width, height, crop: slot.crop, chromaKey: slot.chroma_key },
          }
        : [],
    );
  }

  /**
   * Brings the element up to date with `slot`.
   *
   * @param {(track: string) => boolean} isReceived
   */
  updateElement(isReceived) {
    positionElement(this.element, this.slot.region);
    const { source } = this.slot;
    const shownSource = this.#shownSlot?.source;
    if (!source || !(isReceived(source) || (shownSource && isReceived(shownSource)))) {
      this.#showBitmap(null, null);
      this.discardPictures();
    } else if (shownSource === source) {
      this.#shownSlot = this.slot;
    }
    this.#updateLabel();
  }

  /** @param {Picture} picture */
  enqueuePicture(picture) {
    // A picture for a changed view is due at once, and replaces those rendered for the old view.
    this.discardPictures(({ track, dueUs }) => track === picture.track && dueUs >= picture.dueUs);
    if (this.#pictures.push(picture) > MAX_QUEUED_PICTURES) this.#pictures.shift()?.bitmap?.close();
  }

  /**
   * Shows the newest picture that is due. Returns true if the source on screen has changed.
   *
   * @param {number} playoutUs
   */
  presentPicture(playoutUs) {
    const previousSource = this.#shownSlot?.source;
    for (const slot of [this.slot, this.#shownSlot]) {
      const picture = this.#pictures.findLast(
        ({ track, dueUs }) => track === slot?.source && dueUs <= playoutUs,
      );
      if (picture) {
        this.#showBitmap(picture.bitmap, slot);
        break;
      }
    }
    this.discardPictures(({ dueUs }) => dueUs <= playoutUs);
    const hasChangedSource = this.#shownSlot?.source !== previousSource;
    if (hasChangedSource) this.#updateLabel();
    return hasChangedSource;
  }

  /** @param {(picture: Picture) => boolean} shouldDiscard */
  discardPictures(shouldDiscard = () => true) {
    for (const { bitmap } of this.#pictures.filter(shouldDiscard)) bitmap?.close();
    this.#pictures = this.#pictures.filter((picture) => !shouldDiscard(picture));
  }

  /**
   * @param {ImageBitmap | null} bitmap
   * @param {Slot | null} slot
   */
  #showBitmap(bitmap, slot) {
    // `object-fit` takes the aspect ratio from these attributes, not from the bitmap.
    if (bitmap) resizeCanvas(this.#canvas, bitmap);
    this.#context.transferFromImageBitmap(bitmap);
    this.#shownSlot = slot;
  }

  /** The label names whoever is on screen, so it changes together with the picture. */
  #updateLabel() {
    this.#label.textContent = (this.#shownSlot ?? this.slot).label;
  }
}
