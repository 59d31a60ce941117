/** @import { Picture, Playback, VideoReply, VideoRequest, View } from "../messages.js" */

/** The page's end of the worker that runs one video track. */
export class SourceHandle {
  #worker = new Worker(new URL("source-worker.js", import.meta.url), { type: "module" });
  #clock;
  #serializedViews = "";
  #pendingUpdateCount = 0;
  #hasStarted = false;

  /**
   * @param {string} track
   * @param {Playback} playback
   * @param {(picture: Picture) => void} onPicture
   */
  constructor(track, { clock, getAddress, onStatus }, onPicture) {
    this.#clock = clock;
    this.#worker.onmessage = (/** @type {MessageEvent<VideoReply>} */ { data: reply }) => {
      this.#hasStarted = true;
      if (reply.type === "pictures") {
        reply.pictures.forEach(onPicture);
        this.#sendRequest({ type: "acknowledge_pictures" });
      } else if (reply.type === "views_applied") {
        this.#pendingUpdateCount -= 1;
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

  /** True while a running worker has yet to render its current frame for the newest views. */
  get isApplyingViews() {
    return this.#hasStarted && this.#pendingUpdateCount > 0;
  }

  /** @param {View[]} views Empty for a standby track, which is decoded but not rendered. */
  setViews(views) {
    const serializedViews = JSON.stringify(views);
    if (serializedViews === this.#serializedViews) return;
    this.#serializedViews = serializedViews;
    this.#pendingUpdateCount += 1;
    this.#sendRequest({ type: "views", views });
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
