/** @import { Selection } from "../selection.js" */
import { listOutgoingTracks } from "../take.js";

/** The last samples of an unsubscribed track were captured up to this long before the take. */
const TRANSIT_US = 100_000;
/** The longest wait for a new voice, which needs no keyframe. */
const VOICE_TIMEOUT_US = 1_000_000;

/**
 * Decides which voices are in the mix. At a take, the previous ones play on until each new voice
 * and the new layout have started.
 */
export class MixSelector {
  /** @type {Map<string, number>} By track, the timestamp of its first frame. */
  startsUs = new Map();
  /** @type {string[]} */
  mixedTracks = [];
  /** True while `mixedTracks` depends on the time. */
  isPending = false;
  /** @type {Selection | undefined} */
  #selection;
  /** @type {string[]} */
  #outgoingTracks = [];
  /** @type {Map<string, number>} By new track, the time of its take. */
  #takesUs = new Map();

  /**
   * @param {Selection | undefined} selection
   * @param {number} nowUs The session clock, which is ahead of the playout clock.
   */
  applySelection(selection, nowUs) {
    const previous = this.#selection;
    this.#selection = selection;
    this.#outgoingTracks = selection
      ? listOutgoingTracks(previous, selection, this.#outgoingTracks)
      : [];
    const newTracks = (selection?.audioTracks ?? []).filter(
      (track) => previous && (this.#takesUs.has(track) || !this.mixedTracks.includes(track)),
    );
    this.#takesUs = new Map(newTracks.map((track) => [track, this.#takesUs.get(track) ?? nowUs]));
  }

  /**
   * Updates `mixedTracks` and `isPending`.
   *
   * @param {number} playoutUs
   * @param {boolean} isLayoutPending
   */
  advanceTime(playoutUs, isLayoutPending) {
    const isVoicePending = [...this.#takesUs].some(
      ([track, takeUs]) =>
        playoutUs < Math.min(this.startsUs.get(track) ?? Infinity, takeUs + VOICE_TIMEOUT_US),
    );
    this.isPending = isLayoutPending || isVoicePending;
    if (!this.isPending) {
      this.#outgoingTracks = [];
      this.#takesUs.clear();
    }
    // A voice from standby enters with its picture, but loses nothing that it said after the take.
    const hasEntered = (/** @type {string} */ track) =>
      !isLayoutPending || playoutUs >= (this.#takesUs.get(track) ?? -Infinity) - TRANSIT_US;
    this.mixedTracks = [
      ...this.mixedTracks.filter((track) => this.#outgoingTracks.includes(track)),
      ...(this.#selection?.audioTracks ?? []).filter(
        (track) => this.mixedTracks.includes(track) || hasEntered(track),
      ),
    ];
  }
}
