/** @import { AudioRequest, MixerRequest, Playback } from "../messages.js" */

/** Plays the mix. Samples pass from a decoding worker to the mixer without touching this thread. */
export class AudioOutput {
  #context = new AudioContext({ sampleRate: 48_000 });
  #worker = new Worker(new URL("decoder-worker.js", import.meta.url), { type: "module" });
  #channel = new MessageChannel();
  /** @type {AudioWorkletNode | undefined} */
  #mixer;
  #playback;

  /** @param {Playback} playback */
  constructor(playback) {
    this.#playback = playback;
    this.#worker.onmessage = ({ data }) => playback.onStatus(data);
    this.#sendToWorker({ type: "open", mixerPort: this.#channel.port1 }, [this.#channel.port1]);
    addEventListener("click", () => this.#context.resume());
  }

  /** True while the browser's autoplay policy keeps the page silent. */
  get isBlocked() {
    return this.#context.state === "suspended";
  }

  async startMixer() {
    await this.#context.audioWorklet.addModule(new URL("mixer-worklet.js", import.meta.url));
    this.#mixer = new AudioWorkletNode(this.#context, "mixer", {
      numberOfInputs: 0,
      outputChannelCount: [2],
    });
    this.#mixer.connect(this.#context.destination);
    this.#sendToMixer({ type: "open", decoderPort: this.#channel.port2 }, [this.#channel.port2]);
  }

  /** @param {string[]} tracks */
  setTracks(tracks) {
    this.#sendToWorker({ type: "tracks", addresses: tracks.map(this.#playback.getAddress) });
  }

  /** Tells the mixer when one of its samples left the device, which includes output latency. */
  sendClock() {
    const { contextTime, performanceTime } = this.#context.getOutputTimestamp();
    if (!contextTime || !performanceTime) return;
    const playoutUs = this.#playback.clock.getPlayoutUs(performanceTime);
    this.#sendToMixer({ type: "clock", contextTimeUs: contextTime * 1e6, playoutUs });
  }

  /** @type {(request: AudioRequest, transfer?: Transferable[]) => void} */
  #sendToWorker(request, transfer) {
    this.#worker.postMessage(request, { transfer });
  }

  /** @type {(request: MixerRequest, transfer?: Transferable[]) => void} */
  #sendToMixer(request, transfer) {
    this.#mixer?.port.postMessage(request, { transfer });
  }
}
