/** @import { EncodedFrame, TrackAddress, TrackStatus } from "./messages.js" */
import { decodeFrameMessage } from "./frame-message.js";
import { HostSocket } from "./host-socket.js";

export const STATUS_INTERVAL_MS = 1000;

/** Receives the frames of one track, and reports their rate and delay. */
export class TrackReader {
  /** @type {string | null} The reason why the track cannot be decoded. */
  error = null;
  #track;
  #socket;
  #statusTimer;
  #frameCount = 0;
  #maxDelayUs = 0;

  /**
   * @param {TrackAddress} address
   * @param {(frame: EncodedFrame) => void} onFrame
   * @param {(status: TrackStatus) => void} onStatus
   */
  constructor({ track, url }, onFrame, onStatus) {
    this.#track = track;
    this.#socket = new HostSocket(url, (message) => {
      if (typeof message === "string") throw new Error(`track="${track}": ${message}`);
      const frame = decodeFrameMessage(message);
      this.#frameCount += 1;
      this.#maxDelayUs = Math.max(this.#maxDelayUs, frame.delay_us);
      onFrame(frame);
    });
    this.#statusTimer = setInterval(() => onStatus(this.#takeStatus()), STATUS_INTERVAL_MS);
  }

  requestKeyframe() {
    this.#socket.sendMessage({ type: "keyframe_request", track: this.#track });
  }

  close() {
    clearInterval(this.#statusTimer);
    this.#socket.close();
  }

  #takeStatus() {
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
