/** @import { AudioReply, AudioRequest, Reception } from "../messages.js" */
import { NO_RECEPTION } from "../frame-receiver.js";

const SAMPLE_RATE = 48_000;
const WORKER_RESTART_DELAY_MS = 250;
const RESUME_INTERVAL_MS = 500;

/**
 * A decoding worker and a mixing worklet. Samples pass between them without touching this thread.
 *
 * @template MixerRequest
 */
export class AudioPipeline {
  context;
  /** @type {Worker | undefined} Absent after an uncaught exception or a failed load. */
  #worker;
  /** @type {AudioWorkletNode | undefined} */
  #mixer;
  #reception = NO_RECEPTION;
  #directory;
  #latencyHint;
  #listener;

  /**
   * @param {URL} directory Holds `decoder-worker.js` and `mixer-worklet.js`.
   * @param {AudioContextOptions["latencyHint"]} latencyHint
   * @param {object} listener
   * @param {(reply: AudioReply) => void} listener.onWorkerReply
   * @param {() => void} [listener.onWorkerFailure]
   * @param {(reply: any) => void} [listener.onMixerReply]
   */
  constructor(directory, latencyHint, listener) {
    this.context = new AudioContext({ sampleRate: SAMPLE_RATE, latencyHint });
    this.#directory = directory;
    this.#listener = listener;
    addEventListener("click", () => this.context.resume());
    this.#latencyHint = latencyHint;
    // Chromium suspends a context when its output fails, and nobody clicks a Browser Source.
    // Before the page may play sound, an attempt neither succeeds nor ends.
    let isResuming = false;
    setInterval(async () => {
      if (isResuming || this.context.state !== "suspended") return;
      isResuming = true;
      await this.context.resume().catch(console.warn);
      isResuming = false;
    }, RESUME_INTERVAL_MS);
  }

  /** Retries until the mixer has loaded. */
  async start() {
    const isLoaded = await this.#loadMixer(this.context);
    if (isLoaded) this.#startMixer();
    else await this.restart(this.#latencyHint);
  }

  #startMixer() {
    this.#mixer = new AudioWorkletNode(this.context, "mixer", {
      numberOfInputs: 0,
      outputChannelCount: [2],
    });
    this.#mixer.connect(this.context.destination);
    this.#mixer.port.onmessage = ({ data }) => this.#listener.onMixerReply?.(data);
    this.#startWorker();
  }

  /**
   * Replaces the context, the mixer and the worker, and keeps the output device.
   *
   * @param {AudioContextOptions["latencyHint"]} latencyHint
   */
  async restart(latencyHint) {
    const previous = /** @type {AudioContext & { sinkId?: string }} */ (this.context);
    const options = { sampleRate: SAMPLE_RATE, latencyHint, sinkId: previous.sinkId };
    this.context = await this.#loadContext(options);
    this.#mixer?.port.close();
    this.#startMixer();
    await previous.close();
  }

  /** @param {Reception} reception */
  setReception(reception) {
    this.#reception = reception;
    this.#sendToWorker({ type: "reception", reception });
  }

  /** @param {MixerRequest} request Dropped before `start` has ended. */
  sendToMixer(request) {
    this.#mixer?.port.postMessage(request);
  }

  /**
   * Returns a context with the mixer's module, which the host cannot serve while it restarts.
   *
   * @param {AudioContextOptions} options
   */
  async #loadContext(options) {
    for (;;) {
      const context = new AudioContext(options);
      if (await this.#loadMixer(context)) return context;
      await context.close();
      await new Promise((resolve) => setTimeout(resolve, WORKER_RESTART_DELAY_MS));
    }
  }

  /**
   * Returns whether the module has loaded. A context never repeats a request that has failed.
   *
   * @param {AudioContext} context
   */
  #loadMixer(context) {
    const url = new URL("mixer-worklet.js", this.#directory);
    return context.audioWorklet.addModule(url).then(
      () => true,
      () => false,
    );
  }

  #startWorker() {
    this.#worker?.terminate();
    const worker = new Worker(new URL("decoder-worker.js", this.#directory), { type: "module" });
    worker.onmessage = ({ data }) => this.#listener.onWorkerReply(data);
    worker.onerror = () => {
      if (this.#worker !== worker) return;
      worker.terminate();
      this.#worker = undefined;
      this.#listener.onWorkerFailure?.();
      setTimeout(() => this.#startWorker(), WORKER_RESTART_DELAY_MS);
    };
    this.#worker = worker;
    const { port1, port2 } = new MessageChannel();
    this.#sendToWorker({ type: "open", mixerPort: port1 }, [port1]);
    this.#mixer?.port.postMessage({ type: "open", decoderPort: port2 }, [port2]);
    this.setReception(this.#reception);
  }

  /** @type {(request: AudioRequest, transfer?: Transferable[]) => void} */
  #sendToWorker(request, transfer) {
    this.#worker?.postMessage(request, { transfer });
  }
}
