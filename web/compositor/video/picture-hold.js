/** @import { AppliedEdit } from "../../common/protocol.js" */

/** Outlasts a relay failure, and the wait for a keyframe at an interval of 2 s. */
const MAX_HOLD_MS = 3000;
/** A frame without a successor for this long is held, rather than one frame of a running stream. */
const MIN_HOLD_MS = 200;
/** A new source that receives no frame for this long is taken to send nothing. */
const FIRST_FRAME_TIMEOUT_MS = 1000;

/**
 * Decides what remains visible of a track's newest frame while no frame follows it.
 *
 * Time passes only in `advanceTime`, so a stall of the page itself expires nothing.
 */
export class PictureHold {
  /** Frames that still arrive are shown all the same, because this state may be out of date. */
  isPublisherAbsent = false;
  #heldMs;
  #sinceArrivalMs;
  #hasReceivedFrame = false;
  #frameTimestampUs = NaN;
  /** @type {Map<number, number>} By timestamp, the time since a picture was known to be current. */
  #stillAgesMs = new Map();
  /** @type {AppliedEdit[]} */
  #editsInForce = [];
  /** @type {Map<string, AppliedEdit>} In force at some time after the frame. By `serializeEdit`. */
  #laterEdits = new Map();
  /**
   * Those of `#laterEdits` that precede the frame. The frame lacks one only if it has just been
   * cleared or has not reached the publisher, so it applies only while it is in force.
   *
   * @type {Set<string>}
   */
  #precedingKeys = new Set();

  /** @param {number} delayMs The playout delay. No frame of a new source is due before it. */
  constructor(delayMs = 0) {
    this.#heldMs = this.#sinceArrivalMs = -delayMs;
  }

  /** True if the frame must go or, without a frame, if none is to be expected soon. */
  get hasExpired() {
    if (this.isPublisherAbsent) return !this.#hasReceivedFrame || this.#heldMs >= MIN_HOLD_MS;
    if (this.#stillAgesMs.has(this.#frameTimestampUs)) return false;
    return this.#hasReceivedFrame
      ? this.#heldMs >= MAX_HOLD_MS
      : this.#sinceArrivalMs >= FIRST_FRAME_TIMEOUT_MS;
  }

  /** @param {number} elapsedMs */
  advanceTime(elapsedMs) {
    this.#heldMs += elapsedMs;
    this.#sinceArrivalMs += elapsedMs;
    for (const [timestampUs, ageMs] of this.#stillAgesMs) {
      if (ageMs + elapsedMs < MAX_HOLD_MS) this.#stillAgesMs.set(timestampUs, ageMs + elapsedMs);
      else this.#stillAgesMs.delete(timestampUs);
    }
  }

  /** @param {import("../messages.js").StillPicture} picture */
  confirmPicture({ timestamp_us: timestampUs, age_us: ageUs }) {
    this.#stillAgesMs.set(timestampUs, ageUs / 1000);
  }

  recordArrival() {
    this.#hasReceivedFrame = true;
    this.#sinceArrivalMs = 0;
  }

  /**
   * Follows a track that is not decoded. A cut to it shows no frame before `timestampUs`.
   *
   * @param {number} timestampUs
   */
  restartWait(timestampUs) {
    this.#heldMs = Math.min(this.#heldMs, this.#sinceArrivalMs);
    this.#discardEndedEdits(timestampUs);
  }

  /**
   * Starts to hold a new frame. The last one of a stream that has stopped counts as held since
   * it was due.
   *
   * @param {number} timestampUs
   * @param {number} playoutUs
   */
  replaceFrame(timestampUs, playoutUs) {
    this.#frameTimestampUs = timestampUs;
    this.#heldMs = Math.max(0, Math.min(this.#sinceArrivalMs, (playoutUs - timestampUs) / 1000));
    this.#discardEndedEdits(timestampUs);
  }

  /** @param {number} timestampUs A frame from this time on carries the edits that precede it. */
  #discardEndedEdits(timestampUs) {
    for (const [key, edit] of this.#laterEdits) {
      if (edit.target_timestamp_us <= timestampUs) this.#laterEdits.delete(key);
    }
    const preceding = this.#editsInForce.filter((edit) => edit.target_timestamp_us <= timestampUs);
    this.#precedingKeys = new Set(preceding.map(serializeEdit));
    this.setEdits(this.#editsInForce);
  }

  /**
   * An edit that ends still applies to the held frame, which `clear` must not bring back.
   *
   * @param {AppliedEdit[]} editsInForce
   */
  setEdits(editsInForce) {
    this.#editsInForce = editsInForce;
    // A cut may yet decode a still picture that is only buffered.
    if (this.hasExpired && this.#stillAgesMs.size === 0) this.#laterEdits.clear();
    for (const key of this.#precedingKeys) this.#laterEdits.delete(key);
    for (const edit of editsInForce) this.#laterEdits.set(serializeEdit(edit), edit);
  }

  /**
   * Returns the edits that apply to the frame at `playoutUs` and are not among `appliedEdits`.
   *
   * @param {AppliedEdit[]} appliedEdits
   * @param {number} playoutUs
   */
  listMissingEdits(appliedEdits, playoutUs) {
    if (this.#heldMs < MIN_HOLD_MS) return [];
    const appliedKeys = new Set(appliedEdits.map(serializeEdit));
    return [...this.#laterEdits]
      .filter(([key, edit]) => edit.target_timestamp_us <= playoutUs && !appliedKeys.has(key))
      .map(([, edit]) => edit);
  }
}

/**
 * The ID alone does not identify an edit, because the host merges crops under the earliest one.
 *
 * @param {AppliedEdit} edit
 */
const serializeEdit = ({ id, operation }) => JSON.stringify([id, operation]);
