/** @import { AppliedEdit } from "../../common/protocol.js" */
/** @import { Playback, StillPicture } from "../messages.js" */
/** @import { Selection } from "../selection.js" */
import { createElement } from "../../common/dom.js";
import { TAKE_TIMEOUT_MS, listOutgoingTracks } from "../take.js";
import { intersectRegions } from "./renderer.js";
import { SlotPresenter, fitCanvas } from "./slot-presenter.js";
import { WorkerHandle } from "./worker-handle.js";

/** Lets the worker render the new layout, so that a cut takes one display frame. */
const REMOVAL_TIMEOUT_MS = 100;

/**
 * Shows a layout. A worker renders the pictures; this thread only presents them, on one clock.
 *
 * A new layout is pending until each of its slots has a picture or is known to have none.
 */
export class Stage {
  element = createElement("main", { className: "stage" });
  #playback;
  #worker;
  /** @type {SlotPresenter[]} The slots on screen. */
  #shownPresenters = [];
  /** @type {SlotPresenter[]} The slots of `#selection`. */
  #targetPresenters = [];
  /** @type {Map<string, AppliedEdit[]>} The edits in force, by track. */
  #edits = new Map();
  /** @type {Selection | undefined} */
  #selection;
  /** @type {import("../selection.js").CanvasSize} That of the slots on screen. */
  #shownCanvasSize = null;
  /** @type {string[]} */
  #outgoingTracks = [];
  /** @type {Map<string | null, number> | null} While the layout is pending, by new source. */
  #deadlinesMs = null;
  /** @type {Map<SlotPresenter, number>} When each slot on screen without a successor goes. */
  #removalTimesMs = new Map();

  /** @param {Playback} playback */
  constructor(playback) {
    this.#playback = playback;
    this.#worker = new WorkerHandle(
      playback,
      () => this.#listPresenters(),
      () => this.#sendSettings(),
    );
    addEventListener("resize", () => {
      this.#resizeElement();
      this.#sendSettings();
    });
    this.#runAnimationFrame();
  }

  /** Also ends on a hidden page, which has no display frames. */
  get isPending() {
    const nowMs = performance.now();
    return [...(this.#deadlinesMs?.values() ?? [])].some((deadlineMs) => nowMs < deadlineMs);
  }

  /** @param {Selection} selection */
  applySelection(selection) {
    const previous = this.#selection;
    const presenters = this.#listPresenters();
    this.#selection = selection;
    this.#outgoingTracks = listOutgoingTracks(previous, selection, this.#outgoingTracks);
    this.#targetPresenters = selection.slots.map(
      (slot) =>
        presenters.find((presenter) => presenter.isSlot(slot, selection.canvasSize)) ??
        new SlotPresenter(slot, selection.canvasSize),
    );
    for (const presenter of presenters) {
      if (!this.#listPresenters().includes(presenter)) presenter.discardPictures();
    }
    for (const presenter of this.#targetPresenters) {
      presenter.followSlot(presenter.slot);
      if (!selection.isReceived(presenter.slot.source)) presenter.clearPicture();
    }
    const deadlineMs = performance.now() + this.#playback.delayMs + TAKE_TIMEOUT_MS;
    const newSlots = this.#listNewPresenters().map(({ slot }) => slot);
    this.#deadlinesMs = new Map(
      newSlots.map(({ source }) => [source, this.#deadlinesMs?.get(source) ?? deadlineMs]),
    );
    this.#restrictOutgoingSlots(selection, newSlots);
    // The first layout replaces nothing, so it does not wait.
    if (previous) this.#sendSettings();
    else this.#showLayout(selection);
  }

  /** Removes all slots. The host lists its layout and its edits again on each connection. */
  clearSelection() {
    this.#selection = undefined;
    this.#deadlinesMs = null;
    this.#edits.clear();
    for (const presenter of this.#listPresenters()) presenter.clearPicture();
    this.#targetPresenters = [];
    this.#showPresenters([]);
  }

  /**
   * @param {string} track
   * @param {AppliedEdit[]} edits Those in force now, on the session clock.
   */
  setEdits(track, edits) {
    if (edits.length > 0) this.#edits.set(track, edits);
    else this.#edits.delete(track);
    this.#sendSettings();
  }

  /** @param {StillPicture[]} stillPictures */
  sendClock(stillPictures) {
    this.#worker.sendClock(stillPictures);
  }

  #listPresenters() {
    return [...new Set([...this.#shownPresenters, ...this.#targetPresenters])];
  }

  /** Lists the slots that the pending layout waits for. */
  #listNewPresenters() {
    return this.#targetPresenters.filter(
      (presenter) =>
        !this.#shownPresenters.includes(presenter) &&
        this.#selection?.isReceived(presenter.slot.source),
    );
  }

  /**
   * While the layout is pending, a slot that it drops stays only if its source moves, or if a take
   * gives its area to another source. A source that moves has its new crop at once.
   *
   * @param {Selection} selection
   * @param {import("../../common/protocol.js").Slot[]} newSlots
   */
  #restrictOutgoingSlots({ slots, isReceived }, newSlots) {
    const previousTimesMs = this.#removalTimesMs;
    const removalTimeMs = performance.now() + REMOVAL_TIMEOUT_MS;
    this.#removalTimesMs = new Map();
    for (const presenter of this.#shownPresenters) {
      if (this.#targetPresenters.includes(presenter)) continue;
      const { name, source, region } = presenter.slot;
      const movedSlots = slots.filter((slot) => slot.source === source && isReceived(source));
      const movedSlot = movedSlots.find((slot) => slot.name === name) ?? movedSlots.at(0);
      const isReplaced =
        this.#outgoingTracks.includes(source ?? "") &&
        newSlots.some((slot) => intersectRegions([slot.region, region]));
      if (movedSlot) presenter.followSlot(movedSlot);
      else if (!isReplaced)
        this.#removalTimesMs.set(presenter, previousTimesMs.get(presenter) ?? removalTimeMs);
    }
  }

  #runAnimationFrame() {
    requestAnimationFrame(() => this.#runAnimationFrame());
    const playoutUs = this.#playback.clock.getPlayoutUs();
    if (this.#selection && this.#deadlinesMs) this.#advanceLayout(this.#selection, playoutUs);
    for (const presenter of this.#shownPresenters) presenter.presentPicture(playoutUs);
  }

  /**
   * @param {Selection} selection
   * @param {number} playoutUs
   */
  #advanceLayout(selection, playoutUs) {
    const nowMs = performance.now();
    const isComplete = this.#listNewPresenters().every(
      (presenter) =>
        presenter.findDuePicture(playoutUs) ||
        nowMs >= (this.#deadlinesMs?.get(presenter.slot.source) ?? nowMs),
    );
    const remaining = this.#shownPresenters.filter(
      (presenter) => nowMs < (this.#removalTimesMs.get(presenter) ?? Infinity),
    );
    if (isComplete) this.#showLayout(selection);
    else if (remaining.length < this.#shownPresenters.length) this.#showPresenters(remaining);
  }

  /** @param {Selection} selection */
  #showLayout({ background, canvasSize }) {
    this.#deadlinesMs = null;
    this.#outgoingTracks = [];
    this.#removalTimesMs.clear();
    this.#shownCanvasSize = canvasSize;
    this.#resizeElement();
    this.element.style.background = background ?? "";
    this.#showPresenters(this.#targetPresenters);
  }

  #resizeElement() {
    const { width, height } = fitCanvas(this.#shownCanvasSize);
    Object.assign(this.element.style, { width: `${width}px`, height: `${height}px` });
  }

  /** @param {SlotPresenter[]} presenters */
  #showPresenters(presenters) {
    for (const presenter of this.#shownPresenters) {
      if (!presenters.includes(presenter)) presenter.discardPictures();
    }
    this.#shownPresenters = presenters;
    this.element.replaceChildren(...presenters.map(({ element }) => element));
    this.#sendSettings();
  }

  /** The worker runs each track that is in a slot or is buffered. */
  #sendSettings() {
    const { token } = this.#playback;
    if (!this.#selection) {
      this.#worker.sendRequest({ type: "settings", token, paths: [], sources: [] });
      return;
    }
    const { bufferedVideoTracks, standbyVideoTracks, isReceived, isPublisherAbsent } =
      this.#selection;
    const isStaying = (/** @type {SlotPresenter} */ presenter) =>
      !this.#targetPresenters.includes(presenter) && !this.#removalTimesMs.has(presenter);
    const presenters = this.#listPresenters().filter(
      (presenter) => isReceived(presenter.slot.source) || isStaying(presenter),
    );
    const slotTracks = presenters.flatMap(({ slot }) => slot.source ?? []);
    const tracks = [...new Set([...slotTracks, ...bufferedVideoTracks])];
    const sources = tracks.map((track) => ({
      track,
      views: presenters
        .filter(({ slot }) => slot.source === track)
        .map((presenter) => presenter.getView()),
      edits: this.#edits.get(track) ?? [],
      isStandby: standbyVideoTracks.includes(track),
      isPublisherAbsent: isPublisherAbsent(track),
    }));
    const paths = this.#selection.listVideoPaths(tracks);
    this.#worker.sendRequest({ type: "settings", token, paths, sources });
  }
}
