/** @import { SampleBlock } from "./messages.js" */

const BLOCKS_PER_SECOND = 100;
/** A greater difference of the sample count from the system's time means that audio was lost. */
const MAX_DEVIATION_MS = 60;

/** Sends its mono input, in blocks of 10 ms, to the port that it receives. */
class CaptureProcessor extends AudioWorkletProcessor {
  /** @type {MessagePort | undefined} */
  #output;
  #samples = new Float32Array(Math.round(sampleRate / BLOCKS_PER_SECOND));
  #sampleCount = 0;
  #timestampMs = 0;

  constructor() {
    super();
    this.port.onmessage = ({ data }) => (this.#output = data);
  }

  /** @param {Float32Array[][]} inputs */
  process([[input]]) {
    for (const sample of input ?? []) {
      this.#samples[this.#sampleCount++] = sample;
      if (this.#sampleCount === this.#samples.length) this.#sendBlock();
    }
    return true;
  }

  #sendBlock() {
    this.#timestampMs += (this.#sampleCount * 1000) / sampleRate;
    if (Math.abs(Date.now() - this.#timestampMs) > MAX_DEVIATION_MS) this.#timestampMs = Date.now();
    /** @type {SampleBlock} */
    const block = {
      format: "f32-planar",
      sampleRate,
      numberOfChannels: 1,
      numberOfFrames: this.#sampleCount,
      timestamp: Math.round(this.#timestampMs * 1000),
      data: this.#samples,
    };
    this.#output?.postMessage(block);
    this.#sampleCount = 0;
  }
}

registerProcessor("capture", CaptureProcessor);
