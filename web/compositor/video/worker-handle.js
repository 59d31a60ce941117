/** @import { Picture, Playback, StillPicture, VideoReply, VideoRequest } from "../messages.js" */
/** @import { SlotPresenter } from "./slot-presenter.js" */

/** The page's end of the worker that runs all video tracks. */
export class WorkerHandle {
  /** @type {Worker | undefined} Absent after an uncaught exception or a failed load. */
  #worker;
  #playback;
  #listPresenters;
  #sendSettings;

  /**
   * @param {Playback} playback
   * @param {() => SlotPresenter[]} listPresenters They receive the pictures of their views.
   * @param {() => void} sendSettings Called when a new worker has replaced a failed one.
   */
  constructor(playback, listPresenters, sendSettings) {
    this.#playback = playback;
    this.#listPresenters = listPresenters;
    this.#sendSettings = sendSettings;
    this.#startWorker();
  }

  /** @param {VideoRequest} request */
  sendRequest(request) {
    this.#worker?.postMessage(request);
  }

  /**
   * Passes the clock to the worker, or replaces one that has failed.
   *
   * @param {StillPicture[]} stillPictures
   */
  sendClock(stillPictures) {
    if (!this.#worker) {
      // Only the worker that rendered a picture can expire or edit it.
      for (const presenter of this.#listPresenters()) presenter.clearPicture();
      this.#startWorker();
      this.#sendSettings();
    }
    const playoutUs = this.#playback.clock.getPlayoutUs();
    this.sendRequest({ type: "clock", playoutUs, stillPictures });
  }

  #startWorker() {
    const worker = new Worker(new URL("decoder-worker.js", import.meta.url), { type: "module" });
    worker.onmessage = (/** @type {MessageEvent<VideoReply>} */ { data: reply }) => {
      if (reply.type === "pictures") this.#routePictures(reply.pictures);
      else this.#playback.onStatuses(reply.statuses);
    };
    worker.onerror = () => {
      worker.terminate();
      if (this.#worker === worker) this.#worker = undefined;
    };
    this.#worker = worker;
    this.sendRequest({ type: "open", delayMs: this.#playback.delayMs });
  }

  /** @param {Picture[]} pictures */
  #routePictures(pictures) {
    const presenters = this.#listPresenters();
    for (const picture of pictures) {
      const presenter = presenters.find(({ viewId }) => viewId === picture.viewId);
      if (presenter) presenter.enqueuePicture(picture);
      else picture.bitmap?.close();
    }
    this.sendRequest({ type: "acknowledge_pictures", pictureCount: pictures.length });
  }
}
