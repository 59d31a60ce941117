//! The host's state as its local API reports it.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};
use trackmesh_protocol::api::RecordingStatus;
use trackmesh_protocol::ids::Incarnation;
use trackmesh_transport::TransportCounters;
use utoipa::ToSchema;

#[derive(Clone, Debug, Default, Serialize, Deserialize, ToSchema)]
pub struct HostStatus {
    #[serde(default)]
    pub session: String,
    /// `None` until the host has joined.
    pub name: Option<String>,
    pub incarnation: Option<Incarnation>,
    pub manifest_version: u64,
    /// Whether the direct connection is established.
    pub director_connected: bool,
    /// The peer through which this host also, or only, reaches the directors.
    #[serde(default)]
    pub director_proxy: Option<String>,
    /// Bound on the session clock's difference from the director's.
    pub clock_error_us: Option<u64>,
    pub uplink_limit_bps: u64,
    pub uplink_estimate_bps: u64,
    pub links: Vec<PeerStatus>,
    /// Tracks whose encoder currently exceeds the declared bitrate.
    pub tracks_over_bitrate: Vec<String>,
    /// This host's tracks that an encoder or a client of `/v1/publish` is sending.
    #[serde(default)]
    pub tracks_with_source: Vec<String>,
    /// By own track, the subscribers to which the plan has no route, as when it sheds them.
    #[serde(default)]
    pub unserved_subscribers: BTreeMap<String, Vec<String>>,
    #[serde(default)]
    pub recording: RecordingStatus,
    pub counters: HostCounters,
    #[schema(value_type = Object)]
    pub transport: TransportCounters,
}

#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
pub struct PeerStatus {
    pub peer: String,
    pub reachable: bool,
    /// Whether the link is reachable over TLS instead of UDP.
    pub tunneled: bool,
    pub round_trip_us: u32,
    pub loss_permille: u16,
}

/// Totals since the host started.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize, ToSchema)]
pub struct HostCounters {
    pub published_frames: u64,
    pub delivered_frames: u64,
    /// Frames that were incomplete at their deadline.
    pub skipped_frames: u64,
    pub duplicate_fragments: u64,
    /// Lost fragments that were computed from parity.
    #[serde(default)]
    pub reconstructed_fragments: u64,
    pub repair_requests: u64,
    pub declined_outputs: u64,
    /// How often this host opened a connection to the directors through a peer.
    #[serde(default)]
    pub proxied_connections: u64,
    /// Messages from authenticated peers that could not be decoded.
    pub malformed_messages: u64,
    /// Frames, segments and edit pages that were not those of their track's publisher.
    #[serde(default)]
    pub authentication_failures: u64,
}
