/** @import { CaptureSource, EncoderSink, PublisherMode, PublisherSettings, PublisherStatus, RawFrame } from "./messages.js" */
import { OpusEncoder, copyChannels } from "./audio-encoder.js";
import { BitrateLimiter } from "./bitrate-limiter.js";
import { CaptureClock } from "./capture-clock.js";
import { PublishConnection } from "./connection.js";
import { receiveFrames } from "./frame-source.js";
import { RateControl } from "./rate-control.js";
import { H264Encoder } from "./video-encoder.js";

/** A device that sends nothing for this long has failed. */
const SIGNAL_TIMEOUT_MS = 2000;
/** A track that ends sends black for this long, so that no subscriber holds its last picture. */
const CLOSE_DELAY_MS = 1000;
/** The last picture of a display is repeated once it has sent no frame for this long. */
const REPEAT_DELAY_MS = 250;
/** How long a frame may have waited if it arrives before the capture clock is calibrated. */
const MAX_INITIAL_WAIT_MS = 1000;
/** Exceeds the number of frames that an encoder holds. */
const MAX_ERROR_ENTRY_COUNT = 128;
/** Frames are skipped, before they are encoded, while the connection has a greater backlog. */
const MAX_BACKLOG_MS = { video: 120, audio: 400 };
/** The page reports congestion at this share of the bitrate or below. */
const CONGESTED_SHARE = 0.5;

/** Takes the frames of one source through an encoder to the host. */
export class CapturePipeline {
  bitrateBps;
  #connection;
  #encoder;
  #rateControl = new RateControl();
  #bitrateLimiter = new BitrateLimiter();
  /** @type {{capturedAtMs: number, errorMs: number}[]} The frames in the encoder that may be older than stated. */
  #errors = [];
  /** @type {PublisherMode} */
  #mode = "off";
  /** A Mute or Hide on another device applies also while a dialog blocks the page's main thread. */
  #isHiddenAtHost = false;
  /** Only what was captured at or after this time is published. */
  #liveSinceMs = Infinity;
  /** @type {ReadableStreamDefaultReader<RawFrame> | null} */
  #reader = null;
  /** @type {VideoFrame | null} The latest frame of a display. */
  #stillPicture = null;
  /** It was not captured before this time. */
  #stillPictureAtMs = -Infinity;
  #lastFrameAtMs = -Infinity;
  #lastActiveAtMs = -Infinity;
  /** @type {string | null} */
  #encoderError = null;
  #peak = 0;
  #wasHidden = true;

  /** @param {PublisherSettings} settings */
  constructor(settings) {
    this.bitrateBps = settings.bitrateBps;
    /** @type {EncoderSink} */
    const sink = {
      onChunk: (chunk, capturedAtMs) => {
        this.#encoderError = null;
        this.#bitrateLimiter.recordChunk(chunk.byteLength, this.bitrateBps, performance.now());
        // Timestamps pass through an encoder in whole microseconds.
        this.#errors = this.#errors.filter((it) => it.capturedAtMs > capturedAtMs - 1);
        const errorMs = Math.max(0, ...this.#errors.map((it) => it.errorMs));
        this.#connection.sendChunk(chunk, capturedAtMs, errorMs);
      },
      onError: (error) => (this.#encoderError = error.message),
    };
    const encoder = settings.kind === "video" ? new H264Encoder(sink) : new OpusEncoder(sink);
    this.#encoder = encoder;
    this.#connection = new PublishConnection(settings, {
      onClosed: () => encoder.reset(),
      onKeyframeRequest: () => encoder instanceof H264Encoder && encoder.requestKeyframe(),
      isLive: () => this.#isLive(),
      onRecordChange: (isHidden) => {
        this.#isHiddenAtHost = isHidden;
        this.#updateLiveStart();
      },
    });
  }

  /**
   * @param {PublisherMode} mode
   * @param {import("../host-api.js").Contact | null} contact
   */
  setMode(mode, contact = null) {
    if (this.#mode === "off" && mode !== "off") this.#connection.clearExpiry(contact);
    // The talent's click precedes its record.
    if (this.#mode !== "live" && mode === "live") this.#isHiddenAtHost = false;
    this.#mode = mode;
    this.#updateLiveStart();
    this.handleTick();
  }

  /** @param {CaptureSource | null} source */
  setSource(source) {
    this.#reader?.cancel();
    this.#endSource();
    if (!source) return;
    this.#connection.clearReplacement();
    this.#readFrames(source);
  }

  /** Opens or closes the connection, and sends the pictures that no captured frame causes. */
  handleTick() {
    const nowMs = performance.now();
    const hasSignal = this.#hasSignal();
    if (hasSignal && this.#mode !== "off") this.#lastActiveAtMs = nowMs;
    this.#connection.setEnabled(nowMs - this.#lastActiveAtMs < CLOSE_DELAY_MS);
    if (!hasSignal || !this.#isLive()) this.#encodePicture(null, nowMs);
    else if (this.#stillPicture && nowMs - this.#lastFrameAtMs > REPEAT_DELAY_MS) {
      // The browser may be stalled, so the display may have changed since that picture.
      this.#recordError(nowMs, nowMs - this.#stillPictureAtMs);
      const isShown = this.#stillPictureAtMs >= this.#liveSinceMs;
      this.#encodePicture(isShown ? this.#stillPicture : null, nowMs);
    }
  }

  /** @returns {PublisherStatus} */
  takeStatus() {
    const status = {
      ...this.#describeState(),
      isCongested: this.#rateControl.share <= CONGESTED_SHARE,
      isOverBitrate: this.#bitrateLimiter.isSkippingMost,
      peak: this.#peak,
    };
    this.#peak = 0;
    return status;
  }

  /** @returns {Pick<PublisherStatus, "state" | "detail">} */
  #describeState() {
    const { state, error } = this.#connection;
    const hasEnded = state === "replaced" || (state === "expired" && this.#mode !== "off");
    if (hasEnded) return { state, detail: null };
    if (!this.#hasSignal()) return { state: "no_signal", detail: null };
    if (this.#mode === "off") return { state: "off", detail: null };
    if (this.#encoderError) return { state: "encoder_failed", detail: this.#encoderError };
    return { state, detail: state === "refused" ? error : null };
  }

  #isLive() {
    return this.#mode === "live" && !this.#isHiddenAtHost;
  }

  #updateLiveStart() {
    this.#liveSinceMs = this.#isLive() ? Math.min(this.#liveSinceMs, performance.now()) : Infinity;
  }

  #hasSignal() {
    const silenceMs = performance.now() - this.#lastFrameAtMs;
    return this.#stillPicture !== null || silenceMs < SIGNAL_TIMEOUT_MS;
  }

  #endSource() {
    this.#stillPicture?.close();
    [this.#reader, this.#stillPicture, this.#lastFrameAtMs] = [null, null, -Infinity];
  }

  /** @param {CaptureSource} source */
  async #readFrames({ frames, deviceDelayMs, isDisplay }) {
    const reader = (this.#reader = receiveFrames(frames).getReader());
    const clock = new CaptureClock(deviceDelayMs);
    for (let previousAtMs = Infinity; ;) {
      const { value: frame } = await reader.read();
      if (this.#reader !== reader) return frame?.close();
      if (!frame) return this.#endSource();
      const nowMs = (this.#lastFrameAtMs = performance.now());
      const durationMs = frame instanceof AudioData ? frame.duration / 1000 : 0;
      const capturedAtMs = clock.convertTimestamp(frame.timestamp / 1000, nowMs, durationMs);
      // After a stall, the first capture of a display can have the content from before it.
      const pauseMs = (capturedAtMs ?? -Infinity) - previousAtMs;
      const errorMs = clock.errorMs + (isDisplay && pauseMs > REPEAT_DELAY_MS ? pauseMs : 0);
      previousAtMs = capturedAtMs ?? Infinity;
      const earliestMs = (capturedAtMs ?? nowMs - MAX_INITIAL_WAIT_MS) - errorMs;
      if (capturedAtMs !== null) this.#recordError(capturedAtMs + durationMs, errorMs);
      if (frame instanceof AudioData) {
        if (capturedAtMs !== null) this.#encodeAudio(frame, capturedAtMs, earliestMs);
      } else {
        if (capturedAtMs !== null && earliestMs >= this.#liveSinceMs)
          this.#encodePicture(frame, capturedAtMs);
        // A recording takes its size from its first picture, which may be black.
        else if (this.#encoder instanceof H264Encoder) this.#encoder.setPictureSize(frame);
        this.#stillPictureAtMs = earliestMs;
        this.#stillPicture?.close();
        this.#stillPicture = isDisplay ? frame.clone() : null;
      }
      frame.close();
    }
  }

  /**
   * @param {number} capturedAtMs
   * @param {number} errorMs
   */
  #recordError(capturedAtMs, errorMs) {
    if (errorMs > 0)
      this.#errors = [...this.#errors, { capturedAtMs, errorMs }].slice(-MAX_ERROR_ENTRY_COUNT);
  }

  /**
   * @param {AudioData} frame
   * @param {number} capturedAtMs
   * @param {number} earliestMs The earliest possible capture time.
   */
  #encodeAudio(frame, capturedAtMs, earliestMs) {
    const channels = copyChannels(frame);
    const isHidden = earliestMs < this.#liveSinceMs;
    // The encoder's filters would turn the first silence into a decaying offset.
    if (isHidden && !this.#wasHidden) this.#encoder.reset();
    this.#wasHidden = isHidden;
    for (const samples of channels) {
      for (const sample of samples) this.#peak = Math.max(this.#peak, Math.abs(sample));
      if (isHidden) samples.fill(0);
    }
    const canSend = this.#connection.isOpen && this.#connection.backlogMs < MAX_BACKLOG_MS.audio;
    if (canSend && this.#encoder instanceof OpusEncoder) {
      this.#encoder.encodeSamples(channels, frame.sampleRate, capturedAtMs, this.bitrateBps);
    }
  }

  /**
   * @param {VideoFrame | null} picture Null for black.
   * @param {number} capturedAtMs
   */
  #encodePicture(picture, capturedAtMs) {
    if (!(this.#encoder instanceof H264Encoder) || !this.#connection.isOpen) return;
    const hasBacklog = this.#connection.backlogMs > MAX_BACKLOG_MS.video;
    this.#rateControl.recordFrame(performance.now(), hasBacklog);
    if (hasBacklog || this.#encoder.isBusy) return;
    if (picture && !this.#bitrateLimiter.admitPicture(performance.now())) return;
    this.#encoder.encodePicture(picture, capturedAtMs, this.bitrateBps * this.#rateControl.share);
  }
}
