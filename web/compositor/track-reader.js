/** @import { HostSocket } from "./host-socket.js" */
/** @import { EncodedFrame, TrackStatus } from "./messages.js" */

export const STATUS_INTERVAL_MS = 1000;

/** Measures the rate and delay of one track's frames, and requests its keyframes. */
export class TrackReader {
  /** @type {string | null} The reason why the track cannot be decoded. */
  error = null;
  #track;
  /** @type {HostSocket | undefined} Carried the latest frame. */
  #socket;
  #frameCount = 0;
  #maxDelayUs = 0;

  /** @param {string} track */
  constructor(track) {
    this.#track = track;
  }

  /**
   * @param {EncodedFrame} frame
   * @param {HostSocket} socket
   */
  recordFrame(frame, socket) {
    this.#socket = socket;
    this.#frameCount += 1;
    this.#maxDelayUs = Math.max(this.#maxDelayUs, frame.delay_us);
  }

  requestKeyframe() {
    this.#socket?.sendMessage({ type: "keyframe_request", track: this.#track });
  }

  /** @returns {TrackStatus} */
  takeStatus() {
    const status = {
      track: this.#track,
      framesPerSecond: (this.#frameCount * 1000) / STATUS_INTERVAL_MS,
      maxDelayMs: this.#maxDelayUs / 1000,
      error: this.error,
    };
    this.#frameCount = 0;
    this.#maxDelayUs = 0;
    return status;
  }
}
