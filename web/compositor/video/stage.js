/** @import { Picture, Playback, View } from "../messages.js" */
/** @import { Selection } from "../selection.js" */
import { createElement } from "../../common/dom.js";
import { SlotPresenter } from "./slot-presenter.js";
import { SourceHandle } from "./source-handle.js";

/** The longest that a layout change waits for running workers, so that it appears in one frame. */
const LAYOUT_TIMEOUT_MS = 100;

/** Shows a layout. Workers render the pictures; this thread only presents them, on one clock. */
export class Stage {
  element = createElement("main", { className: "stage" });
  #playback;
  /** @type {Map<string, SlotPresenter>} By slot name. */
  #presenters = new Map();
  /** @type {Map<string, SourceHandle>} By track. */
  #sources = new Map();
  /** @type {Selection | undefined} */
  #selection;
  /** @type {number | null} Set while the elements do not reflect `#selection` yet. */
  #layoutDeadlineMs = null;

  /** @param {Playback} playback */
  constructor(playback) {
    this.#playback = playback;
    addEventListener("resize", () => this.#updateSources());
    this.#runAnimationFrame();
  }

  /** @param {Selection} selection */
  applySelection(selection) {
    const previous = this.#presenters;
    this.#presenters = new Map();
    for (const slot of selection.slots) {
      const presenter = previous.get(slot.name) ?? new SlotPresenter(slot);
      presenter.slot = slot;
      previous.delete(slot.name);
      this.#presenters.set(slot.name, presenter);
    }
    for (const presenter of previous.values()) presenter.discardPictures();
    this.#selection = selection;
    this.#layoutDeadlineMs ??= performance.now() + LAYOUT_TIMEOUT_MS;
    this.#updateSources();
  }

  /** Passes the clock to the workers, and replaces those that have failed. */
  sendClock() {
    const sources = [...this.#sources.values()];
    for (const source of sources) source.sendClock();
    if (sources.some((source) => source.hasFailed)) this.#updateSources();
  }

  #runAnimationFrame() {
    requestAnimationFrame(() => this.#runAnimationFrame());
    let haveViewsChanged = false;
    if (this.#selection && this.#layoutDeadlineMs !== null) {
      const isRendering = [...this.#sources.values()].some((source) => source.isApplyingViews);
      if (isRendering && performance.now() < this.#layoutDeadlineMs) return;
      this.#updateElements(this.#selection);
      this.#layoutDeadlineMs = null;
      haveViewsChanged = true;
    }
    const playoutUs = this.#playback.clock.getPlayoutUs();
    for (const presenter of this.#presenters.values()) {
      if (presenter.presentPicture(playoutUs)) haveViewsChanged = true;
    }
    if (haveViewsChanged) this.#updateSources();
  }

  /** @param {Selection} selection */
  #updateElements({ background, isReceived }) {
    const presenters = [...this.#presenters.values()];
    for (const presenter of presenters) presenter.updateElement(isReceived);
    this.element.style.background = background ?? "";
    this.element.replaceChildren(...presenters.map(({ element }) => element));
  }

  /** Runs one worker for each received track that is shown or on standby. */
  #updateSources() {
    /** @type {Map<string, View[]>} */
    const viewsByTrack = new Map(this.#selection?.standbyVideoTracks.map((track) => [track, []]));
    for (const presenter of this.#presenters.values()) {
      for (const { track, view } of presenter.listViews()) {
        if (!this.#selection?.isReceived(track)) continue;
        viewsByTrack.set(track, [...(viewsByTrack.get(track) ?? []), view]);
      }
    }
    for (const [track, source] of this.#sources) {
      if (viewsByTrack.has(track) && !source.hasFailed) continue;
      source.close();
      this.#sources.delete(track);
    }
    for (const [track, views] of viewsByTrack) {
      const source =
        this.#sources.get(track) ??
        new SourceHandle(track, this.#playback, (picture) => this.#routePicture(picture));
      this.#sources.set(track, source);
      source.setViews(views);
    }
  }

  /** @param {Picture} picture */
  #routePicture(picture) {
    const presenter = this.#presenters.get(picture.slot);
    if (presenter) presenter.enqueuePicture(picture);
    else picture.bitmap?.close();
  }
}
