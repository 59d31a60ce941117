/** @import { TrackStatus, VoiceStatus } from "./messages.js" */
import { createElement } from "../common/dom.js";
import { STATUS_INTERVAL_MS } from "./track-reader.js";

/** The overlay of `?status=true`, which explains a missing picture or sound. */
export class StatusPanel {
  element = createElement("aside", { className: "status" });
  /** @type {Map<string, TrackStatus & { expiresAtMs: number }>} */
  #tracks = new Map();
  /** @type {VoiceStatus[]} */
  #voices = [];
  #delayMs;

  /**
   * @param {number} delayMs
   * @param {() => string[]} listNotices Returns the lines above the table.
   */
  constructor(delayMs, listNotices) {
    this.#delayMs = delayMs;
    setInterval(() => this.#renderPanel(listNotices()), STATUS_INTERVAL_MS);
  }

  /** @param {TrackStatus[]} statuses */
  recordStatuses(statuses) {
    const expiresAtMs = performance.now() + 2 * STATUS_INTERVAL_MS;
    for (const status of statuses) this.#tracks.set(status.track, { ...status, expiresAtMs });
  }

  /** @param {VoiceStatus[]} voices */
  recordVoices(voices) {
    this.#voices = voices;
  }

  /** @param {string[]} notices */
  #renderPanel(notices) {
    for (const { track, expiresAtMs } of this.#tracks.values()) {
      if (expiresAtMs < performance.now()) this.#tracks.delete(track);
    }
    const rows = [...this.#tracks.values()]
      .sort((left, right) => left.track.localeCompare(right.track))
      .map((status) =>
        createRow("td", [
          status.track,
          status.framesPerSecond.toFixed(0),
          `${status.maxDelayMs.toFixed(0)} ms`,
          this.#describeState(status),
        ]),
      );
    this.element.replaceChildren(
      ...notices.map((notice) => createElement("div", {}, notice)),
      createElement(
        "table",
        {},
        createRow("th", ["Track", "Frames/s", "Delivery", "State"]),
        ...rows,
      ),
    );
  }

  /** @param {TrackStatus} status */
  #describeState({ track, error, framesPerSecond, maxDelayMs }) {
    if (framesPerSecond === 0) return "no frames arrive";
    const voice = this.#voices.find((other) => other.track === track);
    if (voice && error === null)
      return `${voice.bufferMs.toFixed(0)} ms buffered, ${voice.concealedMs.toFixed(0)} ms concealed`;
    return error ?? (maxDelayMs > this.#delayMs ? "frames arrive after delay_ms" : "ok");
  }
}

/**
 * @param {"th" | "td"} tag
 * @param {string[]} texts
 */
function createRow(tag, texts) {
  return createElement("tr", {}, ...texts.map((text) => createElement(tag, {}, text)));
}
