/** @import { AppliedEdit } from "../../common/protocol.js" */
/** @import { Picture, Playback } from "../messages.js" */
/** @import { Selection } from "../selection.js" */
import { createElement } from "../../common/dom.js";
import { intersectRegions } from "./renderer.js";
import { SlotPresenter } from "./slot-presenter.js";
import { SourceHandle } from "./source-handle.js";

/** Covers a new subscription's wait for a keyframe at an interval of 2 s, and the playout delay. */
const LAYOUT_TIMEOUT_MS = 2500;
/** Lets running workers render the new layout, so that a cut takes one display frame. */
const REMOVAL_TIMEOUT_MS = 100;

/**
 * Shows a layout. Workers render the pictures; this thread only presents them, on one clock.
 *
 * A new layout is pending until each of its slots has a picture or is known to have none.
 */
export class Stage {
  element = createElement("main", { className: "stage" });
  #playback;
  /** @type {SlotPresenter[]} The slots on screen. */
  #shownPresenters = [];
  /** @type {SlotPresenter[]} The slots of `#selection`. */
  #targetPresenters = [];
  /** @type {Map<string, SourceHandle>} By track. */
  #sources = new Map();
  /** @type {Map<string, AppliedEdit[]>} The edits in force, by track. */
  #edits = new Map();
  /** @type {Selection | undefined} */
  #selection;
  /** @type {number | null} Set while `#selection` is not on screen yet. */
  #pendingSinceMs = null;
  /** @type {Map<string | null, number>} When pending layouts first waited for each source. */
  #waitStartsMs = new Map();
  /** @type {WeakMap<SlotPresenter, number>} When each slot on screen lost its reason to stay. */
  #removalStartsMs = new WeakMap();

  /** @param {Playback} playback */
  constructor(playback) {
    this.#playback = playback;
    addEventListener("resize", () => this.#updateSources());
    this.#runAnimationFrame();
  }

  /** @param {Selection} selection */
  applySelection(selection) {
    const presenters = this.#listPresenters();
    this.#targetPresenters = selection.slots.map(
      (slot) =>
        presenters.find((presenter) => JSON.stringify(presenter.slot) === JSON.stringify(slot)) ??
        new SlotPresenter(slot),
    );
    for (const presenter of presenters) {
      if (!this.#listPresenters().includes(presenter)) presenter.discardPictures();
    }
    // The first layout replaces nothing, so it does not wait.
    const startMs = this.#selection ? performance.now() : -Infinity;
    this.#pendingSinceMs = startMs;
    this.#waitStartsMs = new Map(
      this.#targetPresenters
        .filter((presenter) => !this.#shownPresenters.includes(presenter))
        .map(({ slot: { source } }) => [source, this.#waitStartsMs.get(source) ?? startMs]),
    );
    this.#selection = selection;
    this.#updateSources();
  }

  /**
   * @param {string} track
   * @param {AppliedEdit[]} edits Those in force now, on the session clock.
   */
  setEdits(track, edits) {
    if (edits.length > 0) this.#edits.set(track, edits);
    else this.#edits.delete(track);
    this.#sources.get(track)?.setEdits(edits);
  }

  /** The host lists the edits in force again on each connection. */
  discardEdits() {
    this.#edits.clear();
  }

  /** @param {import("../messages.js").StillPicture} picture */
  confirmPicture(picture) {
    this.#sources.get(picture.track)?.confirmPicture(picture);
  }

  /** Passes the clock to the workers, and replaces those that have failed. */
  sendClock() {
    const sources = [...this.#sources.values()];
    for (const source of sources) source.sendClock();
    if (sources.some((source) => source.hasFailed)) this.#updateSources();
  }

  #listPresenters() {
    return [...new Set([...this.#shownPresenters, ...this.#targetPresenters])];
  }

  #runAnimationFrame() {
    requestAnimationFrame(() => this.#runAnimationFrame());
    const playoutUs = this.#playback.clock.getPlayoutUs();
    if (this.#selection && this.#pendingSinceMs !== null) {
      this.#advanceLayout(this.#selection, this.#pendingSinceMs, playoutUs);
    }
    for (const presenter of this.#shownPresenters) presenter.presentPicture(playoutUs);
  }

  /**
   * Shows the pending layout if it is complete or has timed out. Until then, a slot that it drops
   * stays only if its source is still received, and either moves or is replaced by a slot that has
   * no picture yet.
   *
   * @param {Selection} selection
   * @param {number} pendingSinceMs
   * @param {number} playoutUs
   */
  #advanceLayout({ background, isReceived }, pendingSinceMs, playoutUs) {
    const nowMs = performance.now();
    const incomplete = this.#targetPresenters.filter(
      (presenter) =>
        isReceived(presenter.slot.source) &&
        !this.#shownPresenters.includes(presenter) &&
        !presenter.findDuePicture(playoutUs),
    );
    /** @param {SlotPresenter} presenter */
    const hasTimedOut = ({ slot }) =>
      nowMs - (this.#waitStartsMs.get(slot.source) ?? pendingSinceMs) >= LAYOUT_TIMEOUT_MS;
    if (incomplete.every(hasTimedOut)) {
      this.#pendingSinceMs = null;
      this.#waitStartsMs.clear();
      this.#removalStartsMs = new WeakMap();
      this.element.style.background = background ?? "";
      this.#showPresenters(this.#targetPresenters);
    } else {
      /** @param {SlotPresenter} presenter */
      const shouldStay = ({ slot: { source, region } }) =>
        isReceived(source) &&
        (this.#targetPresenters.some(({ slot }) => slot.source === source) ||
          incomplete.some(({ slot }) => intersectRegions([slot.region, region])));
      const startsMs = this.#removalStartsMs;
      for (const presenter of this.#shownPresenters) {
        if (this.#targetPresenters.includes(presenter) || shouldStay(presenter))
          startsMs.delete(presenter);
        else if (!startsMs.has(presenter)) startsMs.set(presenter, pendingSinceMs);
      }
      const remaining = this.#shownPresenters.filter(
        (presenter) => nowMs - (startsMs.get(presenter) ?? nowMs) < REMOVAL_TIMEOUT_MS,
      );
      if (remaining.length < this.#shownPresenters.length) this.#showPresenters(remaining);
    }
  }

  /** @param {SlotPresenter[]} presenters */
  #showPresenters(presenters) {
    for (const presenter of this.#shownPresenters) {
      if (!presenters.includes(presenter)) presenter.discardPictures();
    }
    this.#shownPresenters = presenters;
    this.element.replaceChildren(...presenters.map(({ element }) => element));
    this.#updateSources();
  }

  /** Runs one worker for each received track that is in a slot or is buffered. */
  #updateSources() {
    if (!this.#selection) return;
    const { bufferedVideoTracks, standbyVideoTracks, isReceived, isPublisherAbsent } =
      this.#selection;
    const presenters = this.#listPresenters();
    const slotTracks = presenters.flatMap(({ slot }) => slot.source ?? []);
    const tracks = new Set([...slotTracks, ...bufferedVideoTracks].filter(isReceived));
    for (const [track, source] of this.#sources) {
      if (tracks.has(track) && !source.hasFailed) continue;
      source.close();
      this.#sources.delete(track);
    }
    // Only the worker that rendered a picture can expire or edit it. Without that worker, only a
    // slot that goes within `REMOVAL_TIMEOUT_MS` keeps it.
    for (const presenter of presenters) {
      const track = presenter.slot.source ?? "";
      const mayStay = tracks.has(track) || this.#targetPresenters.includes(presenter);
      if (mayStay && !this.#sources.has(track)) presenter.clearPicture();
    }
    for (const track of tracks) {
      const source = this.#sources.get(track) ?? this.#openSource(track);
      const views = presenters
        .filter(({ slot }) => slot.source === track)
        .map((presenter) => presenter.getView());
      source.applySettings({
        views,
        isStandby: standbyVideoTracks.includes(track),
        isPublisherAbsent: isPublisherAbsent(track),
      });
    }
  }

  /** @param {string} track */
  #openSource(track) {
    const source = new SourceHandle(track, this.#playback, (picture) =>
      this.#routePicture(picture),
    );
    source.setEdits(this.#edits.get(track) ?? []);
    this.#sources.set(track, source);
    return source;
  }

  /** @param {Picture} picture */
  #routePicture(picture) {
    const presenter = this.#listPresenters().find(({ viewId }) => viewId === picture.viewId);
    if (presenter) presenter.enqueuePicture(picture);
    else picture.bitmap?.close();
  }
}
