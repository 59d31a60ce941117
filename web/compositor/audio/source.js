/** @import { AudioChunk, EncodedFrame, TrackAddress, TrackStatus } from "../messages.js" */
import { TrackReader } from "../track-reader.js";
import { convertToStereo, readDecoderConfig } from "./format.js";

/** A backlog of this many frames is past its playout time, and is discarded. */
const MAX_PENDING_FRAMES = 256;

/** Receives and decodes one audio track, and applies its `gain` and `mute` edits. */
export class AudioSource {
  #reader;
  #onChunk;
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
   * @param {TrackAddress} address
   * @param {(chunk: AudioChunk) => void} onChunk
   * @param {(status: TrackStatus) => void} onStatus
   */
  constructor(address, onChunk, onStatus) {
    this.#onChunk = onChunk;
    this.#reader = new TrackReader(address, (frame) => this.#handleFrame(frame), onStatus);
  }

  close() {
    this.#reader.close();
    this.#discardDecoder(null);
  }

  /** @param {EncodedFrame} frame */
  #handleFrame(frame) {
    const isMuted = frame.payload.length === 0;
    frame.gap ||= this.#followsGap;
    this.#followsGap = isMuted;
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
    if (frame) {
      const gainDb = frame.edits.reduce(
        (sum, { operation }) => sum + (operation.type === "gain" ? operation.gain_db : 0),
        0,
      );
      this.#reader.error = null;
      this.#onChunk({
        timestampUs: frame.timestamp_us,
        sampleRate: audio.sampleRate,
        channels: convertToStereo(audio, 10 ** (gainDb / 20)),
        followsGap: frame.gap,
      });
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
