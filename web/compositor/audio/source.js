/** @import { AudioChunk, EncodedFrame } from "../messages.js" */
/** @import { TrackReader } from "../track-reader.js" */
import { convertToStereo, readDecoderConfig } from "./format.js";

/** A backlog of this many frames is past its playout time, and is discarded. */
const MAX_PENDING_FRAMES = 256;

/** Decodes one audio track, and applies its `gain` and `mute` edits. */
export class AudioSource {
  #reader;
  #listener;
  #hasStarted = false;
  /** @type {AudioDecoder | null} */
  #decoder = null;
  #serializedConfig = "";
  /**
   * Chromium renumbers audio timestamps across gaps, so outputs are matched to frames by order.
   *
   * @type {EncodedFrame[]}
   */
  #pendingFrames = [];
  #followsGap = true;

  /**
   * @param {TrackReader} reader
   * @param {object} listener
   * @param {(timestampUs: number) => void} [listener.onStart] Called for the first frame, muted or not.
   * @param {(chunk: AudioChunk, frame: EncodedFrame) => void} listener.onChunk
   * @param {() => void} [listener.onClose]
   */
  constructor(reader, listener) {
    this.#reader = reader;
    this.#listener = listener;
  }

  close() {
    this.#discardDecoder(null);
    this.#listener.onClose?.();
  }

  /** @param {EncodedFrame} frame */
  handleFrame(frame) {
    if (!this.#hasStarted) this.#listener.onStart?.(frame.timestamp_us);
    this.#hasStarted = true;
    const isMuted = frame.payload.length === 0;
    frame.gap ||= this.#followsGap;
    this.#followsGap = isMuted || frame.silent === true;
    if (isMuted) return;
    try {
      this.#decodeFrame(frame);
    } catch (error) {
      this.#discardDecoder(/** @type {Error} */ (error).message);
    }
  }

  /** @param {EncodedFrame} frame */
  #decodeFrame(frame) {
    this.#decoder ??= new AudioDecoder({
      output: (audio) => this.#handleAudio(audio),
      error: (error) => this.#discardDecoder(error.message),
    });
    const config = readDecoderConfig(frame.payload);
    const serializedConfig = JSON.stringify(config);
    if (serializedConfig !== this.#serializedConfig) this.#decoder.configure(config);
    this.#serializedConfig = serializedConfig;
    if (this.#pendingFrames.push(frame) > MAX_PENDING_FRAMES) {
      throw new Error(`the decoder is more than ${MAX_PENDING_FRAMES} frames behind`);
    }
    this.#decoder.decode(
      new EncodedAudioChunk({ type: "key", timestamp: frame.timestamp_us, data: frame.payload }),
    );
  }

  /** @param {AudioData} audio */
  #handleAudio(audio) {
    const frame = this.#pendingFrames.shift();
    // A silent frame keeps the decoder's state current. Played alone, its noise would pulse.
    if (frame && !frame.silent) {
      const gainDb = frame.edits.reduce(
        (sum, { operation }) => sum + (operation.type === "gain" ? operation.gain_db : 0),
        0,
      );
      this.#reader.error = null;
      const chunk = {
        timestampUs: frame.timestamp_us,
        sampleRate: audio.sampleRate,
        channels: convertToStereo(audio, 10 ** (gainDb / 20)),
        followsGap: frame.gap,
      };
      this.#listener.onChunk(chunk, frame);
    }
    audio.close();
  }

  /** @param {string | null} error */
  #discardDecoder(error) {
    if (this.#decoder?.state !== "closed") this.#decoder?.close();
    this.#decoder = null;
    this.#serializedConfig = "";
    this.#pendingFrames = [];
    this.#followsGap = true;
    this.#reader.error = error;
  }
}
