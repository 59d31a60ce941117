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
  own_video_tracks: string[];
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

/** The WebSocket that carries the frames of one track. */
export interface TrackAddress extends SocketAddress {
  track: string;
}

/** How one slot shows a track. `width` and `height` are the slot's size in device pixels. */
export interface View {
  id: number;
  width: number;
  height: number;
  crop: Region | null;
  chromaKey: ChromaKey | null;
}

/** One frame as rendered for one slot. `bitmap` is null if the slot must be empty. */
export interface Picture {
  viewId: number;
  dueUs: number;
  bitmap: ImageBitmap | null;
}

export interface TrackStatus {
  track: string;
  framesPerSecond: number;
  maxDelayMs: number;
  error: string | null;
}

export interface SourceSettings {
  views: View[];
  /** Whether to decode the track even without a view. */
  isStandby: boolean;
  isPublisherAbsent: boolean;
}

export type VideoRequest =
  | ({ type: "open" } & TrackAddress)
  | { type: "clock"; playoutUs: number }
  | ({ type: "settings" } & SourceSettings)
  | { type: "edits"; edits: AppliedEdit[] }
  | { type: "still_picture"; picture: StillPicture }
  | { type: "acknowledge_pictures" };

export type VideoReply =
  { type: "pictures"; pictures: Picture[] } | { type: "status"; status: TrackStatus };

export type AudioRequest =
  { type: "open"; mixerPort: MessagePort } | { type: "tracks"; addresses: TrackAddress[] };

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

/** What the video and audio outputs of a page share. */
export interface Playback {
  clock: import("./playout-clock.js").PlayoutClock;
  getAddress(track: string): TrackAddress;
  onStatus(status: TrackStatus): void;
}
