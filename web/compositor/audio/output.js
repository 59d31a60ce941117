/** @import { AudioRequest, MixerRequest, Playback } from "../messages.js" */

/** Plays the mix. Samples pass from a decoding worker to the mixer without touching this thread. */
export class AudioOutput {
  #context = new AudioContext({ sampleRate: 48_000 });
  /** @type {Worker | undefined} Absent after an uncaught exception or a failed load. */
  #worker;
  /** @type {string[]} */
  #decodedTracks = [];
  /** @type {AudioWorkletNode | undefined} */
  #mixer;
  #playback;

  /** @param {Playback} playback */
  constructor(playback) {
    this.#playback = playback;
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
    this.#startWorker();
  }

  /**
   * Standby tracks are decoded too, because a sample arrives `delay_ms` before it is due.
   *
   * @param {string[]} tracks
   * @param {string[]} standbyTracks
   */
  setTracks(tracks, standbyTracks) {
    this.#sendToMixer({ type: "mix", tracks });
    this.#decodedTracks = [...tracks, ...standbyTracks];
    this.#sendTracks();
  }

  #sendTracks() {
    const addresses = this.#decodedTracks.map(this.#playback.getAddress);
    this.#sendToWorker({ type: "tracks", addresses });
  }

  #startWorker() {
    const worker = new Worker(new URL("decoder-worker.js", import.meta.url), { type: "module" });
    worker.onmessage = ({ data }) => this.#playback.onStatus(data);
    worker.onerror = () => {
      worker.terminate();
      this.#worker = undefined;
    };
    this.#worker = worker;
    const { port1, port2 } = new MessageChannel();
    this.#sendToWorker({ type: "open", mixerPort: port1 }, [port1]);
    this.#sendToMixer({ type: "open", decoderPort: port2 }, [port2]);
    this.#sendTracks();
  }

  /**
   * Tells the mixer when one of its samples left the device, which includes output latency. Also
   * replaces a worker that has failed.
   */
  sendClock() {
    if (!this.#worker) this.#startWorker();
    const { contextTime, performanceTime } = this.#context.getOutputTimestamp();
    if (!contextTime || !performanceTime) return;
    const playoutUs = this.#playback.clock.getPlayoutUs(performanceTime);
    this.#sendToMixer({ type: "clock", contextTimeUs: contextTime * 1e6, playoutUs });
  }

  /** @type {(request: AudioRequest, transfer?: Transferable[]) => void} */
  #sendToWorker(request, transfer) {
    this.#worker?.postMessage(request, { transfer });
  }

  /** @type {(request: MixerRequest, transfer?: Transferable[]) => void} */
  #sendToMixer(request, transfer) {
    this.#mixer?.port.postMessage(request, { transfer });
  }
}
