/** @import { AppliedEdit } from "../../common/protocol.js" */
/** @import { EncodedFrame } from "../messages.js" */
import { H264Adapter, ReferenceTracker, buildReferenceFrames, isRecoveryPoint } from "./h264.js";

/** Hardware decoders have few output buffers, so frames wait for their time in encoded form. */
const MAX_DECODED_FRAMES = 3;
/** More than the longest playout delay at 120 frames/s. */
const MAX_ENCODED_FRAMES = 512;
/** A track in no slot passes older frames to the decoder, because later ones refer to them. */
const MAX_BUFFERED_FRAMES = 384;
/** A request for a keyframe, or that keyframe, can be lost. */
const KEYFRAME_REQUEST_INTERVAL_US = 1_000_000;

/**
 * @typedef {object} DecodedFrame
 * @property {number} timestampUs
 * @property {AppliedEdit[]} edits
 * @property {VideoFrame | null} image Null under a `blank` edit.
 */

/** Turns one track's H.264 frames, in decode order, into images in presentation order. */
export class FrameQueue {
  /** @type {EncodedFrame[]} */
  #encodedFrames = [];
  /** @type {EncodedFrame[]} The latest frames that were decoded under `assumesNoBFrames`. */
  #processedFrames = [];
  /** @type {Map<number, AppliedEdit[]>} The edits of the frames in the decoder, by timestamp. */
  #pendingEdits = new Map();
  /** @type {DecodedFrame[]} */
  #decodedFrames = [];
  /** @type {VideoDecoder | null} */
  #decoder = null;
  /** @type {string | null} The configured codec; null while a keyframe is needed. */
  #codec = null;
  /** The decoder has started at the latest recovery point, so its pictures are incomplete. */
  #isRecovering = false;
  /** @type {ReferenceTracker | null} Has had each frame since decoding last tried to start. */
  #tracker = null;
  #adapter = new H264Adapter();
  /** The timestamp of the frame that caused the unanswered request for a keyframe. */
  #requestTimestampUs = -Infinity;
  #takenTimestampUs = -Infinity;
  #listener;

  /**
   * @param {object} listener
   * @param {() => void} listener.onProgress `takeDueFrame` may have more to return.
   * @param {() => void} listener.onKeyframeNeeded
   * @param {(error: string | null) => void} listener.onErrorChanged
   */
  constructor(listener) {
    this.#listener = listener;
  }

  /** The timestamp of the next decoded frame, if there is one. */
  get nextTimestampUs() {
    return this.#decodedFrames.at(0)?.timestampUs;
  }

  /**
   * Returns whether a frame up to `timestampUs` still waits for the decoder.
   *
   * @param {number} timestampUs
   */
  hasBacklog(timestampUs) {
    return (this.#encodedFrames.at(0)?.timestamp_us ?? Infinity) <= timestampUs;
  }

  /** @param {EncodedFrame} frame */
  pushFrame(frame) {
    const isBFrame =
      !frame.keyframe && frame.payload.length > 0 && this.#adapter.inspectDeltaFrame(frame.payload);
    if (isBFrame && this.#adapter.assumesNoBFrames) this.#restartSequence();
    if (this.#encodedFrames.push(frame) > MAX_ENCODED_FRAMES) this.#skipFrames(MAX_ENCODED_FRAMES);
  }

  /**
   * Returns the newest frame up to `timestampUs`, whose image the caller must close, and discards
   * the older ones. Also keeps the decoder supplied.
   *
   * @param {number} timestampUs
   */
  takeDueFrame(timestampUs) {
    this.#skipToKeyframe(timestampUs);
    let dueFrame;
    while ((this.nextTimestampUs ?? Infinity) <= timestampUs) {
      dueFrame?.image?.close();
      [dueFrame] = this.#decodedFrames.splice(0, 1);
      this.#takenTimestampUs = dueFrame.timestampUs;
    }
    this.#supplyDecoder(0);
    return dueFrame;
  }

  /**
   * Keeps only what `takeDueFrame` needs to catch up later, and decodes as little as possible.
   *
   * @param {number} timestampUs
   */
  bufferFrames(timestampUs) {
    if (this.#encodedFrames.length === 0) return;
    this.#discardDecodedFrames();
    if (this.#skipToKeyframe(timestampUs)) this.#discardDecoder(null);
    this.#supplyDecoder(MAX_BUFFERED_FRAMES);
  }

  close() {
    if (this.#decoder) this.#decoder.ondequeue = null;
    this.#discardDecodedFrames();
    this.#discardDecoder(null);
  }

  /** Decodes again from the keyframe, whose SPS must now allow reordering. */
  #restartSequence() {
    this.#adapter.assumesNoBFrames = false;
    this.#encodedFrames.unshift(...this.#processedFrames);
    this.#discardDecodedFrames();
    this.#discardDecoder(null);
  }

  #discardDecodedFrames() {
    for (const { image } of this.#decodedFrames.splice(0)) image?.close();
  }

  /** @param {number} retainedCount The number of newest frames that stay encoded. */
  #supplyDecoder(retainedCount) {
    while (
      this.#encodedFrames.length > retainedCount &&
      this.#decodedFrames.length + (this.#decoder?.decodeQueueSize ?? 0) < MAX_DECODED_FRAMES
    ) {
      this.#processFrame(/** @type {EncodedFrame} */ (this.#encodedFrames.shift()));
    }
  }

  /**
   * Skips to the newest keyframe up to `timestampUs`. Returns whether it skipped a frame.
   *
   * @param {number} timestampUs
   */
  #skipToKeyframe(timestampUs) {
    const keyframeIndex = this.#encodedFrames.findLastIndex(
      (frame) => frame.keyframe && frame.timestamp_us <= timestampUs,
    );
    if (keyframeIndex > 0) this.#skipFrames(keyframeIndex);
    return keyframeIndex > 0;
  }

  /** @param {number} frameCount Less than the length of `#encodedFrames`. */
  #skipFrames(frameCount) {
    this.#encodedFrames.splice(0, frameCount);
    this.#encodedFrames[0].gap = true;
  }

  /** @param {EncodedFrame} frame */
  #processFrame(frame) {
    const isBlank = frame.payload.length === 0;
    if (frame.gap || isBlank) this.#endSequence();
    if (isBlank) {
      this.#requestTimestampUs = -Infinity;
      this.#insertFrame({ timestampUs: frame.timestamp_us, edits: frame.edits, image: null });
    } else if (frame.keyframe || this.#codec !== null || isRecoveryPoint(frame.payload)) {
      try {
        this.#decodeFrame(frame);
        this.#retainFrame(frame);
      } catch (error) {
        this.#discardDecoder(/** @type {Error} */ (error));
      }
    } else if (frame.timestamp_us - this.#requestTimestampUs >= KEYFRAME_REQUEST_INTERVAL_US) {
      this.#requestTimestampUs = frame.timestamp_us;
      this.#listener.onKeyframeNeeded();
    }
    if (frame.keyframe || isBlank || (this.#codec !== null && !this.#isRecovering)) {
      this.#tracker = null;
    } else {
      (this.#tracker ??= new ReferenceTracker()).recordFrame(frame.payload);
    }
  }

  /** @param {EncodedFrame} frame */
  #retainFrame(frame) {
    if (frame.keyframe) this.#processedFrames = [];
    if (!this.#adapter.assumesNoBFrames) return;
    if (this.#processedFrames.push(frame) > MAX_BUFFERED_FRAMES) this.#processedFrames.shift();
  }

  /** Drains the frames that the decoder holds for reordering, and waits for a keyframe. */
  #endSequence() {
    // The decoder's `error` callback receives the reason for a rejected flush.
    if (this.#codec !== null) this.#decoder?.flush().catch(() => {});
    this.#processedFrames = [];
    this.#codec = null;
    this.#tracker = null;
  }

  /** @param {EncodedFrame} frame */
  #decodeFrame({ keyframe, payload, timestamp_us: timestamp, edits }) {
    this.#decoder ??= this.#createDecoder();
    const needsReferences = !keyframe && this.#codec === null;
    this.#isRecovering =
      needsReferences || (this.#isRecovering && !keyframe && !isRecoveryPoint(payload));
    if (keyframe || needsReferences) {
      const { codec, data } = this.#adapter.adaptKeyframe(payload);
      payload = data;
      if (codec !== this.#codec) this.#decoder.configure({ codec, optimizeForLatency: true });
      this.#codec = codec;
      this.#requestTimestampUs = -Infinity;
    }
    const references = needsReferences
      ? buildReferenceFrames(payload, this.#tracker?.references)
      : [];
    for (const [index, data] of references.entries()) {
      const type = index === 0 ? "key" : "delta";
      this.#decoder.decode(new EncodedVideoChunk({ type, timestamp: index, data }));
    }
    if (!this.#isRecovering && this.#pendingEdits.set(timestamp, edits).size > MAX_ENCODED_FRAMES) {
      throw new Error(`the decoder returned no image for ${MAX_ENCODED_FRAMES} frames`);
    }
    this.#decoder.decode(
      new EncodedVideoChunk({ type: keyframe ? "key" : "delta", timestamp, data: payload }),
    );
  }

  #createDecoder() {
    const decoder = new VideoDecoder({
      output: (image) => this.#handleImage(image),
      error: (error) => this.#discardDecoder(error),
    });
    decoder.ondequeue = this.#listener.onProgress;
    return decoder;
  }

  /** @param {Error | null} error */
  #discardDecoder(error) {
    if (this.#decoder?.state !== "closed") this.#decoder?.close();
    this.#decoder = null;
    this.#codec = null;
    this.#pendingEdits.clear();
    this.#processedFrames = [];
    this.#listener.onErrorChanged(error?.message ?? null);
  }

  /** @param {VideoFrame} image */
  #handleImage(image) {
    const edits = this.#pendingEdits.get(image.timestamp);
    this.#pendingEdits.delete(image.timestamp);
    // An image whose edits are unknown is withheld.
    if (edits) this.#insertFrame({ timestampUs: image.timestamp, edits, image });
    else image.close();
    this.#listener.onProgress();
  }

  /** @param {DecodedFrame} frame */
  #insertFrame(frame) {
    this.#listener.onErrorChanged(null);
    if (frame.timestampUs <= this.#takenTimestampUs) {
      frame.image?.close();
      return;
    }
    this.#decodedFrames.push(frame);
    this.#decodedFrames.sort((left, right) => left.timestampUs - right.timestampUs);
  }
}
