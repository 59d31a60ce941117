/** @import { EncodedFrame, SourceSettings, StillPicture } from "../messages.js" */
/** @import { PlayoutClock } from "../playout-clock.js" */
/** @import { TrackReader } from "../track-reader.js" */
/** @import { DecodedFrame } from "./frame-queue.js" */
/** @import { RenderQueue } from "./render-queue.js" */
import { FrameQueue } from "./frame-queue.js";
import { PictureHold } from "./picture-hold.js";
import { Renderer } from "./renderer.js";

/** Frames of all tracks are rendered together at this interval, which saves thread wake-ups. */
export const RENDER_INTERVAL_US = 1e6 / 30;
/** A frame this far behind both the clock and the newest frame is backlog, and is not shown. */
const MAX_LATENESS_US = 250_000;
/** An overloaded source lowers its frame rate as far as this before it lets its delay grow. */
const BACKLOG_FRAME_INTERVAL_US = 150_000;

/** Decodes and renders one video track. */
export class VideoSource {
  #queue;
  #clock;
  #renderQueue;
  #hold;
  /** @type {Renderer[]} */
  #renderers = [];
  /** @type {DecodedFrame | undefined} Kept to render a new view at once. */
  #currentFrame;
  #isCurrentFrameUnsent = false;
  /** False while the track is only buffered: it has no view and is not on standby. */
  #isDecoding = false;
  #newestTimestampUs = -Infinity;
  #sentTimestampUs = -Infinity;
  #minFrameIntervalUs = 0;
  /** The playout time of the latest rendering. */
  #renderedAtUs = -Infinity;

  /**
   * @param {TrackReader} reader
   * @param {{ clock: PlayoutClock, renderQueue: RenderQueue, delayMs: number }} worker
   */
  constructor(reader, { clock, renderQueue, delayMs }) {
    this.#clock = clock;
    this.#renderQueue = renderQueue;
    this.#hold = new PictureHold(delayMs);
    this.#queue = new FrameQueue({
      onProgress: () => this.#advancePlayback(),
      onKeyframeNeeded: () => {
        reader.error ??= "waiting for a keyframe";
        reader.requestKeyframe();
      },
      onErrorChanged: (error) => {
        reader.error = error;
      },
    });
  }

  /** @param {EncodedFrame} frame */
  handleFrame(frame) {
    this.#newestTimestampUs = frame.timestamp_us;
    this.#hold.recordArrival();
    this.#queue.pushFrame(frame);
    this.#advancePlayback();
  }

  /** @param {number} elapsedMs */
  advanceTime(elapsedMs) {
    this.#hold.advanceTime(elapsedMs);
    this.#advancePlayback();
  }

  /** @param {StillPicture} picture */
  confirmPicture(picture) {
    this.#hold.confirmPicture(picture);
  }

  /** @param {SourceSettings} settings */
  applySettings({ views, edits, isStandby, isPublisherAbsent, minFrameIntervalUs = 0 }) {
    this.#minFrameIntervalUs = minFrameIntervalUs;
    this.#hold.setEdits(edits);
    this.#hold.isPublisherAbsent = isPublisherAbsent;
    this.#isDecoding = isStandby || views.length > 0;
    this.#restrictHeldFrame(this.#clock.getPlayoutUs());
    const previous = this.#renderers;
    this.#renderers = views.map(
      (view) =>
        previous.find((renderer) => JSON.stringify(renderer.view) === JSON.stringify(view)) ??
        new Renderer(view),
    );
    this.#sendPictures(
      this.#renderers.filter((renderer) => !previous.includes(renderer)),
      -Infinity,
    );
    this.#advancePlayback();
  }

  close() {
    this.#queue.close();
    this.#replaceFrame(undefined);
  }

  #advancePlayback() {
    const playoutUs = this.#clock.getPlayoutUs();
    if (!this.#isDecoding) {
      this.#queue.bufferFrames(playoutUs);
      this.#hold.restartWait(Math.min(playoutUs, this.#newestTimestampUs) - MAX_LATENESS_US);
      // A still picture has no successor that a cut could decode.
      if (this.#currentFrame?.timestampUs !== this.#newestTimestampUs)
        this.#replaceFrame(undefined);
      return;
    }
    // Each frame is rendered between one and two intervals before it is due.
    const horizonUs = (Math.floor(playoutUs / RENDER_INTERVAL_US) + 2) * RENDER_INTERVAL_US;
    do {
      const nextUs = Math.max(playoutUs, this.#queue.nextTimestampUs ?? playoutUs);
      const frame = this.#queue.takeDueFrame(Math.min(nextUs, horizonUs));
      if (frame) this.#acceptFrame(frame, playoutUs);
      this.#restrictHeldFrame(playoutUs);
      const isDue = this.#isCurrentFrameUnsent && !this.#isThrottled(playoutUs);
      if (this.#currentFrame && isDue && !this.#renderQueue.isFull) {
        this.#renderedAtUs = playoutUs;
        this.#isCurrentFrameUnsent = false;
        this.#sentTimestampUs = this.#currentFrame.timestampUs;
        this.#sendPictures(this.#renderers, this.#sentTimestampUs);
      }
    } while ((this.#queue.nextTimestampUs ?? Infinity) <= horizonUs);
  }

  /**
   * Permits one rendering in each interval of the clock, so that all tracks change together.
   *
   * @param {number} playoutUs
   */
  #isThrottled(playoutUs) {
    const intervalUs = this.#minFrameIntervalUs;
    return (
      intervalUs > 0 &&
      Math.floor(playoutUs / intervalUs) === Math.floor(this.#renderedAtUs / intervalUs)
    );
  }

  /**
   * @param {DecodedFrame} frame
   * @param {number} playoutUs
   */
  #acceptFrame(frame, playoutUs) {
    const { timestampUs } = frame;
    if (Math.min(playoutUs, this.#newestTimestampUs) - timestampUs > MAX_LATENESS_US) {
      frame.image?.close();
      return;
    }
    this.#replaceFrame(frame);
    this.#hold.replaceFrame(timestampUs, playoutUs);
    this.#isCurrentFrameUnsent =
      !this.#queue.hasBacklog(playoutUs) ||
      timestampUs - this.#sentTimestampUs >= BACKLOG_FRAME_INTERVAL_US;
  }

  /**
   * Applies later edits to a frame that has no successor, and empties the slots when it expires.
   *
   * @param {number} playoutUs
   */
  #restrictHeldFrame(playoutUs) {
    const frame = this.#currentFrame;
    const edits = frame?.image ? this.#hold.listMissingEdits(frame.edits, playoutUs) : [];
    const isHidden =
      this.#hold.hasExpired || edits.some(({ operation }) => operation.type === "blank");
    if (isHidden && frame?.image !== null) {
      this.#replaceFrame({ timestampUs: -Infinity, edits: [], image: null });
      this.#isCurrentFrameUnsent = true;
    } else if (frame && edits.length > 0) {
      frame.edits = [...frame.edits, ...edits];
      this.#isCurrentFrameUnsent = true;
    }
  }

  /** @param {DecodedFrame | undefined} frame */
  #replaceFrame(frame) {
    this.#currentFrame?.image?.close();
    this.#currentFrame = frame;
  }

  /**
   * @param {Renderer[]} renderers
   * @param {number} dueUs
   */
  #sendPictures(renderers, dueUs) {
    if (this.#currentFrame && renderers.length > 0)
      this.#renderQueue.enqueueFrame(this.#currentFrame, renderers, dueUs);
  }
}
