// The parts of the host's replies that the talent's page reads.

import type { AppliedEdit, Layout, TrackKind } from "../common/protocol.js";
import type { Composition } from "../compositor/messages.js";

export interface Track {
  /** `HOST/TRACK`. */
  track: string;
  kind: TrackKind;
  bitrate_bps: number;
}

export interface Manifest {
  version: number;
  hosts: { host: string; layout: Layout }[];
  tracks: Track[];
  subscriptions: { host: string; track: string; standby: boolean; bus?: string }[];
  current_scene: string | null;
}

export interface HostStatus {
  session: string;
  name: string;
  manifest_version: number;
  director_connected: boolean;
  director_proxy: string | null;
  links: { peer: string; reachable: boolean }[];
  tracks_over_bitrate: string[];
  tracks_with_source: string[];
  unserved_subscribers: Record<string, string[]>;
  recording: { state: string; directory: string | null; error: string | null };
}

/** An entry of `/v1/media`. */
export interface MediaConnection {
  role: "encoder" | "output";
  open: boolean;
  streams: { track: string | null }[];
}

/** What the host records about one track for the pages on all of the talent's devices. */
export interface TrackRecord {
  version: number;
  /** The ID of the page that may publish the track. */
  owner: string | null;
  is_hidden: boolean;
}

/** The reply of `/v1/page`. */
export interface PageState {
  invitation_id: string;
  timestamp_us: number;
  /** Whether a reader other than a preview takes this host's own tracks for a broadcast. */
  has_program_reader: boolean;
  /** By track name, without the host prefix. */
  tracks: Record<string, TrackRecord | undefined>;
}

export interface HostSnapshot {
  pageState: PageState;
  status: HostStatus;
  manifest: Manifest;
  connections: MediaConnection[];
}

export type HostOutage = "unreachable" | "not_joined" | "unauthorized";

/** What the page knows about the show. During an outage, it is the last known state. */
export interface Show extends HostSnapshot {
  composition: Composition | undefined;
  /** The subscriptions that have had no route for a while, as `SUBSCRIBER/HOST/TRACK`. */
  unservedKeys?: Set<string>;
  isGuest: boolean;
  outage?: HostOutage | null;
  /** By `HOST/TRACK`. */
  edits: Map<string, AppliedEdit[]>;
}

export interface Notice {
  text: string;
  severity: "error" | "warning" | "info";
}

declare global {
  interface AudioContext {
    readonly sinkId?: string;
    setSinkId?(deviceId: string): Promise<void>;
  }
}
