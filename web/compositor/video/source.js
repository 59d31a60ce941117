/** @import { SourceSettings, TrackAddress, VideoReply, VideoRequest } from "../messages.js" */
/** @import { DecodedFrame } from "./frame-queue.js" */
import { PlayoutClock } from "../playout-clock.js";
import { TrackReader } from "../track-reader.js";
import { FrameQueue } from "./frame-queue.js";
import { ImageConverter } from "./image-converter.js";
import { PictureHold } from "./picture-hold.js";
import { Renderer } from "./renderer.js";

/** A frame is rendered this long before it is due, so that the page has it in time. */
const RENDER_LEAD_US = 50_000;
/** A frame this far behind both the clock and the newest frame is backlog, and is not shown. */
const MAX_LATENESS_US = 250_000;
/** An overloaded source lowers its frame rate as far as this before it lets its delay grow. */
const BACKLOG_FRAME_INTERVAL_US = 150_000;
/** Bounds the pictures that wait for a stalled main thread. */
const MAX_UNACKNOWLEDGED_MESSAGES = 4;
const HOLD_TIMER_INTERVAL_MS = 100;

/** @typedef {(reply: VideoReply, transfer?: Transferable[]) => void} SendReply */

/**
 * Runs one video track for the page at the other end of `port`, whose first message is `open`.
 *
 * @param {Window | MessagePort} port
 */
export function serveVideoSource(port) {
  port.onmessage = (/** @type {MessageEvent<TrackAddress>} */ { data: address }) => {
    const source = new VideoSource(address, (reply, transfer) =>
      port.postMessage(reply, { transfer }),
    );
    port.onmessage = (/** @type {MessageEvent<VideoRequest>} */ { data }) =>
      source.handleRequest(data);
  };
}

/** Receives, decodes and renders one video track. */
class VideoSource {
  #sendReply;
  #reader;
  #queue;
  #clock = new PlayoutClock();
  /** @type {Renderer[]} */
  #renderers = [];
  /** @type {DecodedFrame | undefined} Kept to render a new view at once. */
  #currentFrame;
  #isCurrentFrameUnsent = false;
  #hold = new PictureHold();
  /** False while the track is only buffered: it has no view and is not on standby. */
  #isDecoding = false;
  #newestTimestampUs = -Infinity;
  #sentTimestampUs = -Infinity;
  #unacknowledgedCount = 0;
  #timer = 0;
  #converter = new ImageConverter();
  /** Keeps the replies in order, and the converter to one image at a time. */
  #renderTasks = Promise.resolve();

  /**
   * @param {TrackAddress} address
   * @param {SendReply} sendReply
   */
  constructor(address, sendReply) {
    this.#sendReply = sendReply;
    this.#queue = new FrameQueue({
      onProgress: () => this.#advancePlayback(),
      onKeyframeNeeded: () => {
        this.#reader.error ??= "waiting for a keyframe";
        this.#reader.requestKeyframe();
      },
      onErrorChanged: (error) => {
        this.#reader.error = error;
      },
    });
    this.#reader = new TrackReader(
      address,
      (frame) => {
        this.#newestTimestampUs = frame.timestamp_us;
        this.#hold.recordArrival();
        this.#queue.pushFrame(frame);
        this.#advancePlayback();
      },
      (status) => sendReply({ type: "status", status }),
    );
    setInterval(() => {
      this.#hold.advanceTime(HOLD_TIMER_INTERVAL_MS);
      this.#advancePlayback();
    }, HOLD_TIMER_INTERVAL_MS);
  }

  /** @param {VideoRequest} request */
  handleRequest(request) {
    if (request.type === "clock") this.#clock.addSample(request.playoutUs);
    else if (request.type === "acknowledge_pictures") this.#unacknowledgedCount -= 1;
    else if (request.type === "settings") this.#applySettings(request);
    else if (request.type === "edits") this.#hold.setEdits(request.edits);
    else if (request.type === "still_picture") this.#hold.confirmPicture(request.picture);
    this.#advancePlayback();
  }

  /** @param {SourceSettings} settings */
  #applySettings({ views, isStandby, isPublisherAbsent }) {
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
    const frame = this.#queue.takeDueFrame(playoutUs + RENDER_LEAD_US);
    if (frame) this.#acceptFrame(frame, playoutUs);
    this.#restrictHeldFrame(playoutUs);
    if (
      this.#currentFrame &&
      this.#isCurrentFrameUnsent &&
      this.#unacknowledgedCount < MAX_UNACKNOWLEDGED_MESSAGES
    ) {
      this.#isCurrentFrameUnsent = false;
      this.#sentTimestampUs = this.#currentFrame.timestampUs;
      this.#sendPictures(this.#renderers, this.#sentTimestampUs);
    }
    clearTimeout(this.#timer);
    const waitUs =
      (this.#queue.nextTimestampUs ?? Infinity) - RENDER_LEAD_US - this.#clock.getPlayoutUs();
    if (Number.isFinite(waitUs)) {
      this.#timer = setTimeout(() => this.#advancePlayback(), Math.ceil(waitUs / 1000));
    }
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
      !this.#queue.hasBacklog(playoutUs + RENDER_LEAD_US) ||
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
    if (!this.#currentFrame || renderers.length === 0) return;
    const { edits } = this.#currentFrame;
    const image = this.#currentFrame.image?.clone();
    this.#unacknowledgedCount += 1;
    const renderPictures = async () => {
      const drawable = image ? await this.#converter.convertImage(image) : null;
      const pictures = renderers.map((renderer) => ({
        viewId: renderer.view.id,
        dueUs,
        bitmap: renderer.renderFrame(drawable, edits),
      }));
      image?.close();
      this.#sendReply(
        { type: "pictures", pictures },
        pictures.flatMap(({ bitmap }) => bitmap ?? []),
      );
    };
    this.#renderTasks = this.#renderTasks.then(renderPictures).catch(reportError);
  }
}
