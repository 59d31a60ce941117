/** @import { AudioReply, MixerRequest, Playback } from "../messages.js" */
/** @import { Selection } from "../selection.js" */
import { MixSelector } from "./mix-selector.js";
import { AudioPipeline } from "./pipeline.js";

const TAKE_TIMER_INTERVAL_MS = 5;

/** Plays the program's mix, at the delay of its pictures. */
export class AudioOutput {
  /** @type {AudioPipeline<MixerRequest>} */
  #pipeline = new AudioPipeline(new URL("./", import.meta.url), "interactive", {
    onWorkerReply: (reply) => this.#handleReply(reply),
    onWorkerFailure: () => this.#mixSelector.startsUs.clear(),
  });
  #mixSelector = new MixSelector();
  /** @type {Selection | undefined} */
  #selection;
  #serializedMix = "";
  #takeTimer = 0;
  #playback;
  #isLayoutPending;

  /**
   * @param {Playback} playback
   * @param {() => boolean} isLayoutPending
   */
  constructor(playback, isLayoutPending) {
    this.#playback = playback;
    this.#isLayoutPending = isLayoutPending;
  }

  get context() {
    return this.#pipeline.context;
  }

  async start() {
    await this.#pipeline.start();
  }

  /** @param {Selection | undefined} selection Undefined stops all tracks. */
  applySelection(selection) {
    const { clock, delayMs } = this.#playback;
    this.#selection = selection;
    this.#mixSelector.applySelection(selection, clock.getPlayoutUs() + delayMs * 1000);
    this.#serializedMix = "";
    this.#updateMix();
  }

  #updateMix() {
    this.#mixSelector.advanceTime(this.#playback.clock.getPlayoutUs(), this.#isLayoutPending());
    const { mixedTracks, isPending } = this.#mixSelector;
    clearTimeout(this.#takeTimer);
    if (isPending) this.#takeTimer = setTimeout(() => this.#updateMix(), TAKE_TIMER_INTERVAL_MS);
    if (JSON.stringify(mixedTracks) === this.#serializedMix) return;
    this.#serializedMix = JSON.stringify(mixedTracks);
    this.#pipeline.sendToMixer({ type: "mix", tracks: mixedTracks });
    this.#sendReception();
  }

  /** Standby tracks are decoded too, because a sample arrives `delay_ms` before it is due. */
  #sendReception() {
    const { audioPaths = [], audioTracks = [], standbyAudioTracks = [] } = this.#selection ?? {};
    const { mixedTracks } = this.#mixSelector;
    const tracks = [...new Set([...audioTracks, ...standbyAudioTracks, ...mixedTracks])];
    this.#pipeline.setReception({ token: this.#playback.token, paths: audioPaths, tracks });
  }

  /** @param {AudioReply} reply */
  #handleReply(reply) {
    if (reply.type === "statuses") this.#playback.onStatuses(reply.statuses);
    else if (reply.type === "start") this.#mixSelector.startsUs.set(reply.track, reply.timestampUs);
    else this.#mixSelector.startsUs.delete(reply.track);
  }

  /** Tells the mixer when one of its samples left the device, which includes output latency. */
  sendClock() {
    const { contextTime, performanceTime } = this.context.getOutputTimestamp();
    if (!contextTime || !performanceTime) return;
    const playoutUs = this.#playback.clock.getPlayoutUs(performanceTime);
    this.#pipeline.sendToMixer({ type: "clock", contextTimeUs: contextTime * 1e6, playoutUs });
  }
}
