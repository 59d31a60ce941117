/** @import { Composition, MonitorRequest, TrackStatus, VoiceStatus } from "../messages.js" */
import { GlitchDetector } from "./glitch-detector.js";
import { AudioPipeline } from "./pipeline.js";

const FRAME_QUERY = "kind=audio&bus=monitor&edits=merged";
const FRAME_PATHS = [
  `/v1/frames?${FRAME_QUERY}`,
  ...[1, 2].map((lane) => `/v1/early-frames?${FRAME_QUERY}&lane=${lane}`),
];

/** The headphone mix: every other host's voice, each at the least delay that its arrivals allow. */
export class MonitorMix {
  /** @type {AudioPipeline<MonitorRequest>} */
  #pipeline;
  /** @type {string[]} */
  #tracks = [];
  /** @type {Map<string, number>} By track. */
  #gains = new Map();
  /** @type {GlitchDetector | null} Null once the output has the larger buffer. */
  #glitchDetector = new GlitchDetector();
  /** @type {Map<string, number>} By track, what the replaced mixer concealed. */
  #earlierConcealedMs = new Map();
  #token;

  /**
   * @param {string} token
   * @param {(voices: VoiceStatus[]) => void} onVoices Called 10 times a second while the mix plays.
   * @param {(statuses: TrackStatus[]) => void} [onStatuses] Called once a second.
   */
  constructor(token, onVoices, onStatuses) {
    this.#token = token;
    this.#pipeline = new AudioPipeline(new URL("monitor/", import.meta.url), 0, {
      onWorkerReply: (reply) => reply.type === "statuses" && onStatuses?.(reply.statuses),
      onMixerReply: (/** @type {VoiceStatus[]} */ voices) => {
        for (const voice of voices)
          voice.concealedMs += this.#earlierConcealedMs.get(voice.track) ?? 0;
        this.#reviewOutput(voices);
        onVoices(voices);
      },
    });
  }

  /** The mix may replace its context. */
  get context() {
    return this.#pipeline.context;
  }

  async start() {
    await this.#pipeline.start();
    this.#sendMix();
  }

  /** @param {Composition | undefined} composition Undefined stops all tracks. */
  applyComposition(composition) {
    this.#tracks = [
      ...(composition?.subscriptions ?? []),
      ...(composition?.monitor_subscriptions ?? []),
    ]
      .filter(({ kind, standby }) => kind === "audio" && !standby)
      .map(({ track }) => track);
    this.#sendMix();
    const paths = composition ? FRAME_PATHS : [];
    this.#pipeline.setReception({ token: this.#token, paths, tracks: this.#tracks });
  }

  /**
   * Sets the volume of `track` in this mix alone.
   *
   * @param {string} track
   * @param {number} gain A factor.
   */
  setGain(track, gain) {
    if (!(gain >= 0 && gain < Infinity)) {
      throw new RangeError(`gain=${gain} of track="${track}" must be finite and at least 0`);
    }
    this.#gains.set(track, gain);
    this.#sendMix();
  }

  /**
   * The smallest output buffer saves about 20 ms, but drops audio on a machine that often stalls.
   *
   * @param {VoiceStatus[]} voices
   */
  async #reviewOutput(voices) {
    const contextTimeMs = this.context.currentTime * 1000;
    if (!this.#glitchDetector?.recordClocks(performance.now(), contextTimeMs)) return;
    this.#glitchDetector = null;
    this.#earlierConcealedMs = new Map(voices.map((it) => [it.track, it.concealedMs]));
    await this.#pipeline.restart("interactive");
    this.#sendMix();
  }

  #sendMix() {
    const gains = new Map(this.#tracks.map((track) => [track, this.#gains.get(track) ?? 1]));
    this.#pipeline.sendToMixer({ type: "mix", gains });
  }
}
