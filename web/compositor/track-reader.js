/** @import { EncodedFrame, TrackAddress, TrackStatus } from "./messages.js" */
import { decodeFrameMessage } from "./frame-message.js";
import { HostSocket } from "./host-socket.js";

export const STATUS_INTERVAL_MS = 1000;
/** If the host itself has stopped, the page closes its readers within this time. */
const RECONNECT_DELAY_MS = 500;

/** Receives the frames of one track, and reports their rate and delay. */
export class TrackReader {
  /** @type {string | null} The reason why the track cannot be decoded. */
  error = null;
  #track;
  #socket;
  #statusTimer;
  #reconnectTimer = 0;
  #frameCount = 0;
  #maxDelayUs = 0;

  /**
   * @param {TrackAddress} address
   * @param {(frame: EncodedFrame) => void} onFrame
   * @param {(status: TrackStatus) => void} onStatus
   */
  constructor(address, onFrame, onStatus) {
    this.#track = address.track;
    this.#socket = this.#openSocket(address, onFrame);
    this.#statusTimer = setInterval(() => onStatus(this.#takeStatus()), STATUS_INTERVAL_MS);
  }

  requestKeyframe() {
    this.#socket.sendMessage({ type: "keyframe_request", track: this.#track });
  }

  close() {
    clearInterval(this.#statusTimer);
    clearTimeout(this.#reconnectTimer);
    this.#socket.close();
  }

  /**
   * @param {TrackAddress} address
   * @param {(frame: EncodedFrame) => void} onFrame
   * @returns {HostSocket}
   */
  #openSocket(address, onFrame) {
    const handleMessage = (/** @type {string | ArrayBuffer} */ message) => {
      if (typeof message === "string") throw new Error(`track="${this.#track}": ${message}`);
      const frame = decodeFrameMessage(message);
      this.#frameCount += 1;
      this.#maxDelayUs = Math.max(this.#maxDelayUs, frame.delay_us);
      onFrame(frame);
    };
    return new HostSocket(address, handleMessage, () => {
      const reconnect = () => (this.#socket = this.#openSocket(address, onFrame));
      this.#reconnectTimer = setTimeout(reconnect, RECONNECT_DELAY_MS);
    });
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
