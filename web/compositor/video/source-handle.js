/** @import { AppliedEdit } from "../../common/protocol.js" */
/** @import { Picture, Playback, SourceSettings, StillPicture, VideoReply, VideoRequest } from "../messages.js" */

/** The page's end of the worker that runs one video track. */
export class SourceHandle {
  #worker = new Worker(new URL("source-worker.js", import.meta.url), { type: "module" });
  #clock;
  #serializedSettings = "";

  /**
   * @param {string} track
   * @param {Playback} playback
   * @param {(picture: Picture) => void} onPicture
   */
  constructor(track, { clock, getAddress, onStatus }, onPicture) {
    this.#clock = clock;
    this.#worker.onmessage = (/** @type {MessageEvent<VideoReply>} */ { data: reply }) => {
      if (reply.type === "pictures") {
        reply.pictures.forEach(onPicture);
        this.#sendRequest({ type: "acknowledge_pictures" });
      } else {
        onStatus(reply.status);
      }
    };
    /** True after an uncaught exception, or if the host was down when the worker was loaded. */
    this.hasFailed = false;
    this.#worker.onerror = () => (this.hasFailed = true);
    this.#sendRequest({ type: "open", ...getAddress(track) });
    this.sendClock();
  }

  /** @param {SourceSettings} settings */
  applySettings(settings) {
    const serializedSettings = JSON.stringify(settings);
    if (serializedSettings === this.#serializedSettings) return;
    this.#serializedSettings = serializedSettings;
    this.#sendRequest({ type: "settings", ...settings });
  }

  /** @param {AppliedEdit[]} edits Those in force now, on the session clock. */
  setEdits(edits) {
    this.#sendRequest({ type: "edits", edits });
  }

  /** @param {StillPicture} picture */
  confirmPicture(picture) {
    this.#sendRequest({ type: "still_picture", picture });
  }

  sendClock() {
    this.#sendRequest({ type: "clock", playoutUs: this.#clock.getPlayoutUs() });
  }

  close() {
    this.#worker.terminate();
  }

  /** @param {VideoRequest} request */
  #sendRequest(request) {
    this.#worker.postMessage(request);
  }
}
