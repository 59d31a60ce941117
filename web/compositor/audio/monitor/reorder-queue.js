/** @import { EncodedFrame } from "../../messages.js" */

/** More than the frames of 2.5 ms that fit into the host's delivery deadline. */
const MAX_EARLY_FRAMES = 256;

/** @type {(left: EncodedFrame, right: EncodedFrame) => number} */
const compareFrames = (left, right) =>
  left.incarnation - right.incarnation || left.sequence - right.sequence;

/**
 * Merges one track's frames from `/v1/frames` and `/v1/early-frames` into one ascending sequence.
 *
 * A decoder takes frames only in order. So an early frame is held until the missing ones have
 * arrived, or until the mixer needs it.
 */
export class ReorderQueue {
  /** @type {EncodedFrame[]} Those that `/v1/frames` has not yet repeated, in ascending order. */
  #earlyFrames = [];
  /** @type {EncodedFrame | undefined} */
  #lastReleased;
  #listener;

  /**
   * @param {object} listener
   * @param {(frame: EncodedFrame) => void} listener.onRelease
   * @param {(frame: EncodedFrame) => void} listener.onHold
   * @param {(frame: EncodedFrame) => void} listener.onLate A later frame has been released.
   */
  constructor(listener) {
    this.#listener = listener;
  }

  /** @param {EncodedFrame} frame */
  addOrderedFrame(frame) {
    const early = this.#earlyFrames.find((other) => compareFrames(other, frame) === 0);
    this.#earlyFrames = this.#earlyFrames.filter((other) => compareFrames(other, frame) > 0);
    if (this.#isNew(frame)) this.#releaseFrame(Object.assign(early ?? frame, { gap: frame.gap }));
    else if (!early) this.#listener.onLate(frame);
    this.releaseFrames(-Infinity);
  }

  /** @param {EncodedFrame} frame */
  addEarlyFrame(frame) {
    if (this.#earlyFrames.length >= MAX_EARLY_FRAMES) return;
    const index = this.#earlyFrames.findLastIndex((other) => compareFrames(other, frame) < 0) + 1;
    this.#earlyFrames.splice(index, 0, frame);
    if (!this.#isNew(frame)) return this.#listener.onLate(frame);
    this.releaseFrames(-Infinity);
    if (this.#isNew(frame)) this.#listener.onHold(frame);
  }

  /**
   * Releases the held frames up to `timestampUs`, and those that follow them without a gap.
   *
   * @param {number} timestampUs
   */
  releaseFrames(timestampUs) {
    for (const frame of this.#earlyFrames.filter((other) => this.#isNew(other))) {
      const last = this.#lastReleased;
      // Without `gap`, the frame's predecessor came before it on the same socket.
      frame.gap &&= frame.incarnation !== last?.incarnation || frame.sequence !== last.sequence + 1;
      if (frame.gap && frame.timestamp_us > timestampUs) return;
      this.#releaseFrame(frame);
    }
  }

  /** @param {EncodedFrame} frame */
  #isNew(frame) {
    return !this.#lastReleased || compareFrames(frame, this.#lastReleased) > 0;
  }

  /** @param {EncodedFrame} frame */
  #releaseFrame(frame) {
    this.#lastReleased = frame;
    this.#listener.onRelease(frame);
  }
}
