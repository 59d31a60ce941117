// The director API bodies that the console uses, and the interface of its views.

import type { EditOperation, Layout, TrackKind } from "../common/protocol.js";

export interface SessionSummary {
  name: string;
  manifest_version: number;
  host_count: number;
  track_count: number;
  subscription_count: number;
  health: {
    level: "critical" | "warning" | "ok" | "idle";
    problems: string[];
    hosts_up: number;
    affected_host_count: number;
    last_incident_at_us: number | null;
  };
}
export interface Incident {
  kind: string;
  started_at_us: number;
  ended_at_us: number | null;
  hosts: { host: string; tracks: string[]; occurrence_count: number; longest_us: number }[];
  description: string;
}
export interface Recording {
  host: string;
  take_number: number | null;
  state: "stopped" | "waiting" | "recording" | "failed" | "stopping";
  directory: string | null;
  error: string | null;
}
export interface IncidentList {
  incidents: Incident[];
  omitted_count: number;
  evicted_through_us: number | null;
}
export interface SessionList {
  sessions: SessionSummary[];
  role: "viewer" | "crew" | "administrator";
  token_name: string;
  console_origins: string[];
  /** Present if `trackmesh monitor` serves the page: its host receives the sources of `session`. */
  monitor?: { session: string; host: string };
}
export interface Subscription {
  host: string;
  track: string;
  priority: number;
  standby: boolean;
  quality?: "slot" | "source";
  bus?: "program" | "monitor";
}
export interface Scene {
  hosts: Record<string, { subscriptions: Omit<Subscription, "host">[]; layout: Layout }>;
}

export type HostRole = "performer" | "relay" | "monitor";
export interface Manifest {
  version: number;
  hosts: { host: string; role: HostRole; private: boolean; layout: Layout }[];
  tracks: {
    track: string;
    kind: TrackKind;
    bitrate_bps: number;
    renditions: unknown[];
    max_input_delay_ms: number;
  }[];
  subscriptions: Subscription[];
  scenes: Record<string, Scene>;
  current_scene: string | null;
  hosts_on_scene?: string[];
  hosts_in_break?: string[];
  session_in_break?: boolean;
}

export type DegradationState = "shed" | "downgraded" | "unprotected" | "staged" | "inactive";
export type Degradations = Record<
  DegradationState,
  { host: string; track: string; cause: string }[]
>;

export interface Link {
  peer: string;
  reachable: boolean;
  round_trip_us: number;
}
export interface PacketLoss {
  sender: string | null;
  receiver: string | null;
  loss_permille: number;
}
export interface Encoder {
  track: string;
  rendition: number;
  state: "not_started" | "sending" | "stopped" | "refused";
  reason: string | null;
}

export interface HostStatus {
  host: string;
  role: HostRole;
  state: string;
  release?: string;
  planned_bps: number;
  reserve_bps: number;
  measurement: {
    uplink_limit_bps: number;
    uplink_estimate_bps: number;
    downlink_estimate_bps: number | null;
    send_rate_bps: number;
    links: Link[];
    tracks_over_bitrate: string[];
    encoders: Encoder[];
    refused_input: string | null;
  } | null;
}

export interface Status extends Degradations {
  session: string;
  timestamp_us: number;
  created_at_us: number;
  director_release: string;
  restore_unconfirmed: boolean;
  manifest_version: number;
  plan_version: number;
  hosts: HostStatus[];
  packet_losses: PacketLoss[];
}
export interface RouteNode {
  host: string;
  parent: string | null;
  backup: string | null;
  subscriber: boolean;
}
export interface Route {
  id: number;
  track: string;
  rendition: number;
  bitrate_bps: number;
  nodes: RouteNode[];
}
export interface Plan extends Degradations {
  version: number;
  routes: Route[];
}

export interface Preview {
  fits: boolean;
  plan: Plan;
  absent_hosts?: string[];
  assumed_uplinks?: { host: string; uplink_bps: number; source: string }[];
}

export interface Edit {
  id: number;
  verdict: "pending" | "accepted" | "refused" | "indeterminate";
  reason?: string;
  late_by_us?: number;
  exposed_hosts?: string[];
  unconfirmed_hosts?: string[];
  track_removed?: boolean;
  track: string;
  target_timestamp_us: number | null;
  operation: EditOperation;
  author: string;
}

export type Operation = {
  op: string;
  host?: string;
  track?: string;
  name?: string;
  layout?: Layout;
  scene?: Scene;
} & Record<string, unknown>;
export interface Change {
  operations: Operation[];
  /** The user must confirm it first, because the operations replace someone else's work. */
  question?: string | false;
  /** The saved value that `question` is about. If it changes again, the user is asked again. */
  questionSubject?: unknown;
}
export interface HistoryEntry {
  version: number;
  timestamp_us: number;
  author: string;
  operations: Operation[];
}
export interface SessionState {
  manifest: Manifest;
  status: Status;
  plan: Plan;
  edits: Edit[];
  history: HistoryEntry[];
}

/** One tab. `update` runs after each refresh and must keep what the user is editing. */
export interface View {
  element: HTMLElement;
  update(): void;
  hasUnsavedInput?(): boolean;
}
