// The JSON forms of the types in crates/protocol that the pages use.

/** A rectangle in fractions of a picture, from its top left corner. */
export interface Region {
  x: number;
  y: number;
  width: number;
  height: number;
}

export interface ChromaKey {
  color: string;
  tolerance: number;
}

export interface Slot {
  name: string;
  source: string | null;
  region: Region;
  crop: Region | null;
  chroma_key: ChromaKey | null;
  label: string | null;
}

export interface Layout {
  slots: Slot[];
  background: string | null;
  canvas_size?: { width: number; height: number };
}

export type TrackKind = "video" | "audio";

export type EditOperation =
  | ({ type: "mask" } & Region)
  | ({ type: "crop" } & Region)
  | { type: "blank" }
  | { type: "mute" }
  | { type: "gain"; gain_db: number }
  | { type: "clear"; edit_id: number };

export interface AppliedEdit {
  id: number;
  target_timestamp_us: number;
  operation: EditOperation;
}

export interface FrameMetadata {
  track: string;
  incarnation: number;
  sequence: number;
  timestamp_us: number;
  keyframe: boolean;
  edits: AppliedEdit[];
  rendition: number;
  gap: boolean;
  /** Audio with only background noise, after which the publisher may omit frames. */
  silent?: boolean;
  delay_us: number;
}
