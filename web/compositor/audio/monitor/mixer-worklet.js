/** @import { MonitorRequest, ReleaseRequest, VoiceStatus } from "../../messages.js" */
import { OutputStage } from "../output-stage.js";
import { AdaptiveBuffer } from "./adaptive-buffer.js";
import { Concealer } from "./concealer.js";

const REPORT_INTERVAL_SECONDS = 0.1;
/** A gain follows its setting with this time constant, which avoids a click. */
const GAIN_SMOOTHING_SECONDS = 0.002;
/** A track that has left the mix is forgotten below this gain. */
const MIN_GAIN = 1e-4;
/** Until it is compiled, a pitch search takes 10 ms instead of 0.1, which misses the output's deadline. */
const WARM_UP_SEARCH_COUNT = 10;

/** Sums all voices, each at its own delay. */
class MonitorMixer extends AudioWorkletProcessor {
  /** @type {Map<string, { buffer: AdaptiveBuffer, gain: number, peak: number }>} By track. */
  #voices = new Map();
  /** @type {Map<string, number>} By track in the mix, its gain. */
  #gains = new Map();
  /** @type {MessagePort | undefined} */
  #decoderPort;
  #samples = [new Float32Array(0)];
  #outputStage = new OutputStage();
  #nextReportTime = 0;

  constructor() {
    super();
    this.port.onmessage = ({ data }) => this.#handleRequest(data);
  }

  /**
   * @param {Float32Array[][]} _inputs
   * @param {Float32Array[][]} outputs
   */
  process(_inputs, [channels]) {
    const [left, right] = channels;
    if (this.#samples[0].length !== left.length)
      this.#samples = channels.map(() => new Float32Array(left.length));
    const [voiceLeft, voiceRight] = this.#samples;
    const nowUs = currentTime * 1e6;
    for (const [track, voice] of this.#voices) {
      const timestampUs = voice.buffer.takeDueTimestamp(nowUs);
      if (timestampUs !== undefined)
        this.#decoderPort?.postMessage(/** @type {ReleaseRequest} */ ({ track, timestampUs }));
      voice.buffer.writeSamples(this.#samples, nowUs);
      const gain = this.#gains.get(track) ?? 0;
      for (let index = 0; index < left.length; index++) {
        voice.gain += (gain - voice.gain) / (GAIN_SMOOTHING_SECONDS * sampleRate);
        voice.peak = Math.max(voice.peak, Math.abs(voiceLeft[index]), Math.abs(voiceRight[index]));
        left[index] += voice.gain * voiceLeft[index];
        right[index] += voice.gain * voiceRight[index];
      }
      if (!this.#gains.has(track) && voice.gain < MIN_GAIN) this.#voices.delete(track);
    }
    this.#outputStage.processSamples(channels, sampleRate);
    if (currentTime >= this.#nextReportTime) this.#reportVoices();
    return true;
  }

  /** @param {MonitorRequest} request */
  #handleRequest(request) {
    if (request.type === "open") {
      this.#decoderPort = request.decoderPort;
      this.#decoderPort.onmessage = this.port.onmessage;
    } else if (request.type === "mix") {
      this.#gains = request.gains;
      for (const [track, gain] of this.#gains) {
        if (!this.#voices.has(track))
          this.#voices.set(track, { buffer: new AdaptiveBuffer(), gain, peak: 0 });
      }
    } else {
      const buffer = this.#voices.get(request.track)?.buffer;
      const nowUs = currentTime * 1e6;
      if (request.type === "chunk") buffer?.appendChunk(request.chunk, nowUs, request.wasHeld);
      else if (request.type === "held") buffer?.recordHeldFrame(request.timestampUs, nowUs);
      else if (request.type === "late") buffer?.recordLateFrame(request.timestampUs, nowUs);
      else buffer?.recordSilence(request.timestampUs);
    }
  }

  #reportVoices() {
    this.#nextReportTime = currentTime + REPORT_INTERVAL_SECONDS;
    /** @type {VoiceStatus[]} */
    const statuses = [...this.#voices].map(([track, { buffer, peak }]) => ({
      track,
      peak: Math.min(peak, 1),
      bufferMs: buffer.bufferedUs / 1000,
      concealedMs: buffer.concealedUs / 1000,
    }));
    for (const voice of this.#voices.values()) voice.peak = 0;
    this.port.postMessage(statuses.filter(({ track }) => this.#gains.has(track)));
  }
}

for (let index = 0; index < WARM_UP_SEARCH_COUNT; index++) new Concealer().start();
registerProcessor("mixer", MonitorMixer);
