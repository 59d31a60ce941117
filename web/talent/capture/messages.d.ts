// Messages between a `TrackPublisher` and its worker. Times are values of the worker's
// `performance.now()`.

import type { TrackKind } from "../../common/protocol.js";
import type { Contact } from "../host-api.js";

export interface PublisherSettings {
  token: string;
  /** Without the host prefix. */
  trackName: string;
  kind: TrackKind;
  bitrateBps: number;
  /** With it, the host refuses the connection once another page has claimed the track. */
  pageId?: string;
}

/** `hidden` publishes black or silence, and `off` leaves the track to other encoders. */
export type PublisherMode = "off" | "hidden" | "live";

export type ConnectionState =
  "off" | "connecting" | "publishing" | "refused" | "replaced" | "expired";

export interface PublisherStatus {
  state: ConnectionState | "no_signal" | "encoder_failed";
  /** The cause of `refused` or `encoder_failed`. */
  detail: string | null;
  /** Whether a backlog on the way to the host has halved the video bitrate. */
  isCongested: boolean;
  /** Whether most pictures are skipped because the encoder exceeds the track's bitrate. */
  isOverBitrate: boolean;
  /** The greatest sample magnitude since the previous status, also while hidden. */
  peak: number;
}

export type RawFrame = VideoFrame | AudioData;

export type SampleBlock = AudioDataInit;

export interface CaptureSource {
  /** A port carries a `VideoFrame` or a `SampleBlock` in each message. */
  frames: ReadableStream<RawFrame> | MessagePort;
  /** The least time from a frame's capture to its delivery to the page. */
  deviceDelayMs: number;
  /** Whether the source sends no frame while its picture is unchanged. */
  isDisplay: boolean;
}

export type CaptureRequest =
  | { type: "open"; settings: PublisherSettings }
  | { type: "source"; source: CaptureSource | null }
  /** `contact` names the only show to publish to. By default, the first that answers. */
  | { type: "mode"; mode: PublisherMode; contact?: Contact }
  | { type: "bitrate"; bitrateBps: number };

/** The output of an encoder. */
export interface EncoderSink {
  onChunk(chunk: EncodedVideoChunk | EncodedAudioChunk, capturedAtMs: number): void;
  onError(error: Error): void;
}

declare global {
  class MediaStreamTrackProcessor {
    constructor(options: { track: MediaStreamTrack; maxBufferSize?: number });
    readonly readable: ReadableStream<RawFrame>;
  }
  interface MediaStreamTrack {
    readonly stats?: { deliveredFrames: number; minimumLatency?: number };
  }
  interface MediaTrackSettings {
    restrictOwnAudio?: boolean;
  }
  interface VideoFrame {
    readonly rotation?: number;
    readonly flip?: boolean;
  }
}
