// Messages between the host, the page and its workers. Times are on the session clock.

import type {
  AppliedEdit,
  ChromaKey,
  FrameMetadata,
  Layout,
  Region,
  TrackKind,
} from "../common/protocol.js";

export interface Composition {
  host: string;
  layout: Layout;
  subscriptions: { track: string; kind: TrackKind; standby: boolean }[];
  monitor_subscriptions: Composition["subscriptions"];
  own_video_tracks: string[];
  own_audio_tracks: string[];
  off_air_tracks: string[];
  unsubscribed_tracks: string[];
  scene_slots: string[];
  absent_hosts: string[];
}

/** The picture at `timestamp_us` was still the current one of `track` `age_us` ago. */
export interface StillPicture {
  track: string;
  timestamp_us: number;
  age_us: number;
}

/** A message on `/v1/composition`. */
export type HostMessage =
  | { type: "clock"; timestamp_us: number; still_pictures?: StillPicture[] }
  | ({ type: "composition" } & Composition);

export interface HostListener {
  onMessage(message: HostMessage): void;
  /** Receives a message of `/v1/edits`. */
  onEdits(message: { track: string; edits: AppliedEdit[] }): void;
  onDisconnected(): void;
  /** Called for each failed attempt to connect. */
  onError(error: string): void;
}

export interface EncodedFrame extends FrameMetadata {
  payload: Uint8Array;
}

export interface SocketAddress {
  path: string;
  token: string;
}

/** The WebSockets that a worker reads, and the tracks that it plays from them. */
export interface Reception {
  token: string;
  paths: string[];
  tracks: string[];
}

/** How one slot shows a track. `width` and `height` are the slot's size in device pixels. */
export interface View {
  id: number;
  width: number;
  height: number;
  crop: Region | null;
  chromaKey: ChromaKey | null;
  /**
   * The crew's preview draws edits without margins. Its pixels are larger than the source's, so a
   * margin would hide from the crew what a broadcast shows.
   */
  isPreview?: boolean;
}

/** One frame as rendered for one slot. `bitmap` is null if the slot must be empty. */
export interface Picture {
  viewId: number;
  dueUs: number;
  bitmap: ImageBitmap | null;
  /** The part of the source that `bitmap` shows. */
  region: Region | null;
}

export interface TrackStatus {
  track: string;
  framesPerSecond: number;
  maxDelayMs: number;
  error: string | null;
}

export interface SourceSettings {
  track: string;
  views: View[];
  /** Those in force now, on the session clock. */
  edits: AppliedEdit[];
  /** Whether to decode the track even without a view. */
  isStandby: boolean;
  isPublisherAbsent: boolean;
  /** Lowers the rate at which frames are rendered. All are still decoded. */
  minFrameIntervalUs?: number;
}

export type VideoRequest =
  | { type: "open"; delayMs: number }
  | { type: "clock"; playoutUs: number; stillPictures: StillPicture[] }
  | { type: "settings"; token: string; paths: string[]; sources: SourceSettings[] }
  | { type: "acknowledge_pictures"; pictureCount: number };

export type VideoReply =
  { type: "pictures"; pictures: Picture[] } | { type: "statuses"; statuses: TrackStatus[] };

export type AudioRequest =
  { type: "open"; mixerPort: MessagePort } | { type: "reception"; reception: Reception };

export type AudioReply =
  | { type: "start"; track: string; timestampUs: number }
  | { type: "end"; track: string }
  | { type: "statuses"; statuses: TrackStatus[] };

/** One decoded audio frame, with its edits applied. */
export interface AudioChunk {
  timestampUs: number;
  sampleRate: number;
  /** Left and right. */
  channels: Float32Array[];
  /** True if the frame before this one was lost or muted. */
  followsGap: boolean;
}

export type MixerRequest =
  | { type: "clock"; contextTimeUs: number; playoutUs: number }
  | { type: "open"; decoderPort: MessagePort }
  | { type: "mix"; tracks: string[] }
  | { type: "chunk"; track: string; chunk: AudioChunk }
  | { type: "remove"; track: string };

export type MonitorRequest =
  | { type: "open"; decoderPort: MessagePort }
  | { type: "mix"; gains: Map<string, number> }
  | { type: "chunk"; track: string; chunk: AudioChunk; wasHeld: boolean }
  | { type: "held" | "late" | "silence"; track: string; timestampUs: number };

/** The monitor's mixer needs the held frames of `track` up to `timestampUs`. */
export interface ReleaseRequest {
  track: string;
  timestampUs: number;
}

/** One voice of the monitor mix. */
export interface VoiceStatus {
  track: string;
  /** The greatest sample since the previous status, before the local gain: 0 to 1. */
  peak: number;
  /** The audio that waits to be played. */
  bufferMs: number;
  /** The lost and late audio so far. */
  concealedMs: number;
}

/** What the video and audio outputs of a page share. */
export interface Playback {
  clock: import("./playout-clock.js").PlayoutClock;
  token: string;
  delayMs: number;
  onStatuses(statuses: TrackStatus[]): void;
}
