/** @import { CaptureRequest, PublisherMode, PublisherSettings, PublisherStatus } from "./messages.js" */
import { openFrameSource } from "./frame-source.js";

/**
 * Publishes a `MediaStreamTrack` as one track of the host, across restarts of the host.
 *
 * In Chromium, capture, encoding and the connection all run in a worker, so neither a busy page nor
 * the timer throttling of a background tab delays them. It starts in the mode `off`.
 */
export class TrackPublisher {
  #worker = new Worker(new URL("./worker.js", import.meta.url), { type: "module" });
  #capture = new AbortController();

  /**
   * @param {PublisherSettings} settings
   * @param {(status: PublisherStatus) => void} onStatus Runs 10 times a second.
   */
  constructor(settings, onStatus) {
    this.#worker.onmessage = ({ data }) => onStatus(data);
    this.#sendRequest({ type: "open", settings });
  }

  /**
   * The previous source ends at once. The caller still has to stop it.
   *
   * @param {MediaStreamTrack | null} track
   */
  async setSource(track) {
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
    this.#sendRequest({ type: "mode", mode });
  }

  /** @param {number} bitrateBps */
  setBitrate(bitrateBps) {
    this.#sendRequest({ type: "bitrate", bitrateBps });
  }

  close() {
    this.#capture.abort();
    this.#worker.terminate();
  }

  /**
   * @param {CaptureRequest} request
   * @param {Transferable[]} transfer
   */
  #sendRequest(request, transfer = []) {
    this.#worker.postMessage(request, transfer);
  }
}
