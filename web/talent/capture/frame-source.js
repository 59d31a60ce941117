// Gets the raw frames of a `MediaStreamTrack` to a worker.

/** @import { CaptureSource, RawFrame, SampleBlock } from "./messages.js" */
import { sleep } from "../../common/sleep.js";

const DELAY_MEASUREMENT_MS = 300;
/** Frames that may wait for the worker. */
const BUFFER_SIZES = { video: 2, audio: 40 };

/** Without this interface of Chromium, video stops in a background tab, and audio takes longer. */
export function canCaptureInBackground() {
  return "MediaStreamTrackProcessor" in globalThis;
}

/**
 * Captures `track` until `signal` aborts. The result's `frames` must be transferred.
 *
 * @param {MediaStreamTrack} track
 * @param {AbortSignal} signal
 * @returns {Promise<CaptureSource | null>} Null if the track has ended meanwhile.
 */
export async function openFrameSource(track, signal) {
  const deviceDelayMs = await measureDeviceDelay(track);
  if (signal.aborted || track.readyState === "ended") return null;
  const isVideo = track.kind === "video";
  const isDisplay = isVideo && "displaySurface" in track.getSettings();
  if (canCaptureInBackground()) {
    const maxBufferSize = isVideo ? BUFFER_SIZES.video : BUFFER_SIZES.audio;
    const frames = new MediaStreamTrackProcessor({ track, maxBufferSize }).readable;
    return { frames, deviceDelayMs, isDisplay };
  }
  const { port1, port2 } = new MessageChannel();
  if (isVideo) {
    watchPictures(track, signal, (video, { captureTime, presentationTime }) => {
      const timestamp = Math.round((captureTime ?? presentationTime) * 1000);
      const frame = new VideoFrame(video, { timestamp });
      port1.postMessage(frame, [frame]);
    });
  } else {
    await forwardSamples(track, signal, port1);
  }
  // Here a display's silence may mean a background tab, so its last picture is not repeated.
  return { frames: port2, deviceDelayMs, isDisplay: false };
}

/**
 * Runs in the worker.
 *
 * @param {CaptureSource["frames"]} frames
 * @returns {ReadableStream<RawFrame>}
 */
export function receiveFrames(frames) {
  if (frames instanceof ReadableStream) return frames;
  return new ReadableStream({
    start(controller) {
      /** @param {MessageEvent<VideoFrame | SampleBlock>} event */
      frames.onmessage = ({ data }) =>
        controller.enqueue(data instanceof VideoFrame ? data : new AudioData(data));
    },
    cancel: () => frames.close(),
  });
}

/**
 * @param {MediaStreamTrack} track
 * @param {AbortSignal} signal
 * @param {(video: HTMLVideoElement, metadata: VideoFrameCallbackMetadata) => void} onPicture
 */
function watchPictures(track, signal, onPicture) {
  const video = document.createElement("video");
  Object.assign(video, { muted: true, playsInline: true, srcObject: new MediaStream([track]) });
  /** @type {VideoFrameRequestCallback} */
  const handlePicture = (_, metadata) => {
    if (signal.aborted) return;
    video.requestVideoFrameCallback(handlePicture);
    onPicture(video, metadata);
  };
  video.requestVideoFrameCallback(handlePicture);
  // A video that does not play sends no frames, which the publisher reports.
  video.play().catch(() => {});
  signal.addEventListener("abort", () => (video.srcObject = null));
}

/**
 * @param {MediaStreamTrack} track
 * @param {AbortSignal} signal
 * @param {MessagePort} port
 */
async function forwardSamples(track, signal, port) {
  const context = new AudioContext({ latencyHint: "interactive" });
  signal.addEventListener("abort", () => context.close());
  await context.audioWorklet.addModule(new URL("./capture-worklet.js", import.meta.url));
  if (signal.aborted) return;
  const node = new AudioWorkletNode(context, "capture", {
    channelCount: 1,
    channelCountMode: "explicit",
  });
  node.port.postMessage(port, [port]);
  // The node's output is silent. Some browsers run only nodes that lead to the destination.
  context
    .createMediaStreamSource(new MediaStream([track]))
    .connect(node)
    .connect(context.destination);
  document.addEventListener("click", () => context.resume(), { signal });
}

/**
 * Returns the least time from capture to delivery that the browser reports, or 0 without a report,
 * as for video in a background tab.
 *
 * @param {MediaStreamTrack} track
 */
async function measureDeviceDelay(track) {
  /** @type {number[]} */
  const delaysMs = [];
  if (track.kind === "video") {
    watchPictures(track, AbortSignal.timeout(DELAY_MEASUREMENT_MS), (_, metadata) => {
      if (metadata.captureTime) delaysMs.push(metadata.presentationTime - metadata.captureTime);
    });
  }
  await sleep(DELAY_MEASUREMENT_MS);
  return Math.max(0, delaysMs.length ? Math.min(...delaysMs) : (track.stats?.minimumLatency ?? 0));
}
