/** @import { EncoderSink } from "./messages.js" */
import { FRAME_RATE } from "./devices.js";

/** Constrained Baseline at level 4.2, which has no B-frames and which every encoder offers. */
const CODEC = "avc1.42e02a";
const KEYFRAME_INTERVAL_MS = 2000;
const MAX_QUEUED_FRAME_COUNT = 2;
/** Leaves room for the encoder's overshoot. */
const BITRATE_SHARE = 0.85;

/** Encodes pictures as H.264 in Annex B format. */
export class H264Encoder {
  #sink;
  /** @type {VideoEncoder | null} */
  #encoder = null;
  #configuration = "";
  #hasFailed = false;
  #size = { width: 640, height: 360 };
  #keyframeAtMs = -Infinity;
  #lastCapturedAtMs = -Infinity;
  #isBlack = false;
  #canvas = new OffscreenCanvas(0, 0);

  /** @param {EncoderSink} sink */
  constructor(sink) {
    this.#sink = sink;
  }

  get isBusy() {
    return (this.#encoder?.encodeQueueSize ?? 0) >= MAX_QUEUED_FRAME_COUNT;
  }

  /**
   * Ignores a picture that is no newer than the previous one.
   *
   * @param {VideoFrame | null} picture Null for black, in the size of the previous picture.
   * @param {number} capturedAtMs
   * @param {number} bitrateBps
   */
  encodePicture(picture, capturedAtMs, bitrateBps) {
    if (capturedAtMs <= this.#lastCapturedAtMs) return;
    this.#lastCapturedAtMs = capturedAtMs;
    if (picture) this.setPictureSize(picture);
    // A predicted black picture would keep a trace of the previous one.
    if (this.#isBlack !== (picture === null)) this.requestKeyframe();
    this.#isBlack = picture === null;
    const encoder = this.#prepareEncoder(bitrateBps);
    // The encoder would pass a rotation on as metadata, which H.264 payloads do not carry.
    const image = picture && !picture.rotation && !picture.flip ? picture : this.#draw(picture);
    const frame = new VideoFrame(image, { timestamp: Math.round(capturedAtMs * 1000) });
    const keyFrame = capturedAtMs - this.#keyframeAtMs >= KEYFRAME_INTERVAL_MS;
    if (keyFrame) this.#keyframeAtMs = capturedAtMs;
    encoder.encode(frame, { keyFrame });
    frame.close();
  }

  /** @param {VideoFrame} picture Black has its size from now on. */
  setPictureSize(picture) {
    // 4:2:0 needs even dimensions.
    const [width, height] = [picture.displayWidth, picture.displayHeight].map((length) =>
      Math.max(16, length - (length % 2)),
    );
    if (width !== this.#size.width || height !== this.#size.height) this.reset();
    this.#size = { width, height };
  }

  requestKeyframe() {
    this.#keyframeAtMs = -Infinity;
  }

  /** Discards the pictures that are being encoded. The next one is a keyframe. */
  reset() {
    if (this.#encoder?.state === "configured") this.#encoder.close();
    this.#encoder = null;
  }

  /** @param {VideoFrame | null} picture */
  #draw(picture) {
    const { width, height } = Object.assign(this.#canvas, this.#size);
    const context = /** @type {OffscreenCanvasRenderingContext2D} */ (
      this.#canvas.getContext("2d")
    );
    context.fillRect(0, 0, width, height);
    if (picture) context.drawImage(picture, 0, 0, width, height);
    return this.#canvas;
  }

  /** @param {number} bitrateBps */
  #prepareEncoder(bitrateBps) {
    if (this.#encoder?.state !== "configured") {
      this.#configuration = "";
      this.requestKeyframe();
      this.#encoder = new VideoEncoder({
        output: (chunk) => this.#sink.onChunk(chunk, chunk.timestamp / 1000),
        error: (error) => {
          this.#hasFailed = true;
          this.#sink.onError(error);
        },
      });
    }
    /** @type {VideoEncoderConfig} */
    const configuration = {
      codec: CODEC,
      ...this.#size,
      bitrate: Math.round(bitrateBps * BITRATE_SHARE),
      framerate: FRAME_RATE,
      latencyMode: "realtime",
      hardwareAcceleration: this.#hasFailed ? "prefer-software" : "no-preference",
      avc: { format: "annexb" },
    };
    const text = JSON.stringify(configuration);
    if (text !== this.#configuration) this.#encoder.configure(configuration);
    this.#configuration = text;
    return this.#encoder;
  }
}
