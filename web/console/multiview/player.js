// Plays the sources that the monitor host receives, with the compositor's decoders and edits.
// Only that host serves the compositor's modules.

import { MonitorMix } from "../../compositor/audio/monitor-mix.js";
import { watchHost } from "../../compositor/host-connection.js";
import { parseOptions } from "../../compositor/options.js";
import { PlayoutClock } from "../../compositor/playout-clock.js";
import { selectMedia } from "../../compositor/selection.js";
import { SlotPresenter } from "../../compositor/video/slot-presenter.js";
import { WorkerHandle } from "../../compositor/video/worker-handle.js";
import { getToken } from "../api.js";

/** @import { AppliedEdit } from "../../common/protocol.js" */
/** @import { Composition, HostMessage } from "../../compositor/messages.js" */

const OPTIONS = parseOptions("bus=monitor");
const LEVEL_PATH = "/v1/frames?kind=audio&bus=monitor&edits=merged&batch_delay_ms=50";
/** With more pictures on screen, each is shown at `REDUCED_FRAME_INTERVAL_US`. */
const MAX_FULL_RATE_PICTURE_COUNT = 12;
const REDUCED_FRAME_INTERVAL_US = 100_000;
const WHOLE_PICTURE = { x: 0, y: 0, width: 1, height: 1 };

/** Shows one source whole, apart from what its edits remove. */
export class Preview extends SlotPresenter {
  isOnScreen = false;
  #maxSize;

  /**
   * @param {string} track
   * @param {number} maxSize Of the longer side, in pixels.
   */
  constructor(track, maxSize) {
    const options = { crop: null, chroma_key: null, label: null };
    super({ name: track, source: track, region: WHOLE_PICTURE, ...options }, null);
    this.element.className = "picture";
    this.#maxSize = maxSize;
  }

  getView() {
    return { ...super.getView(), width: this.#maxSize, height: this.#maxSize, isPreview: true };
  }
}

export class Player {
  /** @type {string | null} Why nothing plays. */
  error = null;
  /** @type {string | undefined} The one audio track that is audible. */
  audibleTrack;
  #token = getToken() ?? "";
  #clock = new PlayoutClock();
  #worker;
  #levelWorker = new Worker(new URL("level-worker.js", import.meta.url), { type: "module" });
  /** @type {MonitorMix | undefined} Created at a click, since browsers block audio before one. */
  #mix;
  /** @type {Composition | undefined} */
  #composition;
  /** @type {Map<Element, Preview>} */
  #previews = new Map();
  /** @type {Map<string, AppliedEdit[]>} The edits in force, by track. */
  #edits = new Map();
  /** @type {import("../../compositor/selection.js").Selection | undefined} Absent without the host. */
  #selection;
  #isSettingsUpdateDue = false;
  /** A source that is off screen is not decoded. */
  #observer = new IntersectionObserver((entries) => {
    for (const { target, isIntersecting } of entries) {
      const preview = this.#previews.get(target);
      if (preview) preview.isOnScreen = isIntersecting;
      if (!isIntersecting) preview?.clearPicture();
    }
    this.#scheduleSettings();
  });

  /** @param {(peaks: Map<string, number>) => void} onLevels Receives the audio tracks that are not silent. */
  constructor(onLevels) {
    const { delayMs } = OPTIONS;
    this.#worker = new WorkerHandle(
      { clock: this.#clock, token: this.#token, delayMs, onStatuses: () => {} },
      () => [...this.#previews.values()],
      () => this.#scheduleSettings(),
    );
    this.#levelWorker.onmessage = ({ data }) => onLevels(data);
    // A hidden page presents nothing, so its pictures would predate the edits made meanwhile.
    document.addEventListener("visibilitychange", () => this.#clearPictures());
    this.#runAnimationFrame();
  }

  /** Plays for the life of the page. */
  playSources() {
    return watchHost(this.#token, {
      onMessage: (message) => this.#handleMessage(message),
      onEdits: ({ track, edits }) => {
        this.#edits.set(track, edits);
        this.#scheduleSettings();
      },
      onDisconnected: () => {
        this.#edits.clear();
        this.#applyComposition(undefined);
        this.#clearPictures();
      },
      onError: (error) => (this.error = error),
    });
  }

  /**
   * @param {string} track
   * @param {number} maxSize
   */
  addPreview(track, maxSize) {
    const preview = new Preview(track, maxSize);
    this.#previews.set(preview.element, preview);
    this.#observer.observe(preview.element);
    return preview;
  }

  /** @param {Preview} preview */
  removePreview(preview) {
    preview.clearPicture();
    this.#previews.delete(preview.element);
    this.#observer.unobserve(preview.element);
    this.#scheduleSettings();
  }

  /** @param {string | undefined} track */
  async setAudibleTrack(track) {
    this.audibleTrack = track;
    if (!this.#mix) await (this.#mix = new MonitorMix(this.#token, () => {})).start();
    this.#updateMix();
  }

  #updateMix() {
    const composition = this.#composition;
    const audible = composition?.monitor_subscriptions.find((it) => it.track === this.audibleTrack);
    this.#mix?.applyComposition(
      composition && audible && { ...composition, monitor_subscriptions: [audible] },
    );
  }

  /** @param {HostMessage} message */
  #handleMessage(message) {
    // After a sign-out, only a reload ends the workers and their sockets.
    if (getToken() !== this.#token) location.reload();
    this.error = null;
    if (message.type === "composition") return this.#applyComposition(message);
    this.#clock.addSample(message.timestamp_us - OPTIONS.delayMs * 1000);
    this.#worker.sendClock(message.still_pictures ?? []);
  }

  /** @param {Composition | undefined} composition */
  #applyComposition(composition) {
    this.#selection = composition && selectMedia(composition, OPTIONS);
    this.#composition = composition;
    this.#updateMix();
    const { audioTracks: tracks = [] } = this.#selection ?? {};
    const paths = composition ? [LEVEL_PATH] : [];
    this.#levelWorker.postMessage({ token: this.#token, paths, tracks });
    this.#scheduleSettings();
  }

  #clearPictures() {
    for (const preview of this.#previews.values()) preview.clearPicture();
    this.#scheduleSettings();
  }

  #runAnimationFrame() {
    requestAnimationFrame(() => this.#runAnimationFrame());
    const playoutUs = this.#clock.getPlayoutUs();
    for (const preview of this.#previews.values()) preview.presentPicture(playoutUs);
  }

  #scheduleSettings() {
    if (this.#isSettingsUpdateDue) return;
    this.#isSettingsUpdateDue = true;
    queueMicrotask(() => {
      this.#isSettingsUpdateDue = false;
      this.#sendSettings();
    });
  }

  #sendSettings() {
    const selection = this.#selection;
    const shown = [...this.#previews.values()].filter((it) => it.isOnScreen && !document.hidden);
    const tracks = selection?.bufferedVideoTracks ?? [];
    const sources = tracks.map((track) => ({
      track,
      views: shown.filter(({ slot }) => slot.source === track).map((it) => it.getView()),
      edits: this.#edits.get(track) ?? [],
      isStandby: false,
      minFrameIntervalUs:
        shown.length > MAX_FULL_RATE_PICTURE_COUNT ? REDUCED_FRAME_INTERVAL_US : 0,
      isPublisherAbsent: selection?.isPublisherAbsent(track) ?? true,
    }));
    const paths = selection?.listVideoPaths(tracks) ?? [];
    this.#worker.sendRequest({ type: "settings", token: this.#token, paths, sources });
  }
}
