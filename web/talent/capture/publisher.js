/** @import { CaptureRequest, PublisherMode, PublisherSettings, PublisherStatus } from "./messages.js" */
import { openFrameSource } from "./frame-source.js";

const WORKER_RESTART_DELAY_MS = 500;

/**
 * Publishes a `MediaStreamTrack` as one track of the host, across restarts of the host.
 *
 * In Chromium, capture, encoding and the connection all run in a worker, so neither a busy page nor
 * the timer throttling of a background tab delays them. It starts in the mode `off`.
 */
export class TrackPublisher {
  /** @type {Worker | undefined} Absent after an uncaught exception or a failed load. */
  #worker;
  #restartTimer = 0;
  /** @type {MediaStreamTrack | null} */
  #track = null;
  /** @type {PublisherMode} */
  #mode = "off";
  #settings;
  #onStatus;
  #getContact;
  #capture = new AbortController();

  /**
   * @param {PublisherSettings} settings
   * @param {(status: PublisherStatus) => void} onStatus Runs 10 times a second.
   * @param {() => import("../host-api.js").Contact} [getContact] Returns the show that the page displays.
   */
  constructor(settings, onStatus, getContact) {
    this.#settings = { ...settings };
    this.#onStatus = onStatus;
    this.#getContact = getContact;
    this.#startWorker();
  }

  /**
   * The previous source ends at once. The caller still has to stop it.
   *
   * @param {MediaStreamTrack | null} track
   */
  async setSource(track) {
    this.#track = track;
    this.#capture.abort();
    const { signal } = (this.#capture = new AbortController());
    this.#sendRequest({ type: "source", source: null });
    const source = track && (await openFrameSource(track, signal));
    if (source && !signal.aborted) this.#sendRequest({ type: "source", source }, [source.frames]);
  }

  /**
   * Only what is captured in the mode `live` is published.
   *
   * @param {PublisherMode} mode
   */
  setMode(mode) {
    this.#mode = mode;
    this.#sendRequest({ type: "mode", mode, contact: this.#getContact?.() });
  }

  /** @param {number} bitrateBps */
  setBitrate(bitrateBps) {
    this.#settings.bitrateBps = bitrateBps;
    this.#sendRequest({ type: "bitrate", bitrateBps });
  }

  close() {
    this.#capture.abort();
    this.#worker?.terminate();
    this.#worker = undefined;
    clearTimeout(this.#restartTimer);
  }

  #startWorker() {
    const worker = new Worker(new URL("./worker.js", import.meta.url), { type: "module" });
    worker.onmessage = ({ data }) => this.#onStatus(data);
    worker.onerror = () => {
      if (this.#worker !== worker) return;
      this.close();
      this.#onStatus({
        state: "connecting",
        detail: null,
        isCongested: false,
        isOverBitrate: false,
        peak: 0,
      });
      this.#restartTimer = setTimeout(() => this.#startWorker(), WORKER_RESTART_DELAY_MS);
    };
    this.#worker = worker;
    this.#sendRequest({ type: "open", settings: this.#settings });
    this.setMode(this.#mode);
    this.setSource(this.#track);
  }

  /**
   * @param {CaptureRequest} request
   * @param {Transferable[]} transfer
   */
  #sendRequest(request, transfer = []) {
    this.#worker?.postMessage(request, transfer);
  }
}
