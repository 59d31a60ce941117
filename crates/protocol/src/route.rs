//! One stream's immutable forwarding tree with its backups.

use std::time::Duration;

use serde::{Deserialize, Serialize};

use crate::ids::{HostId, RouteId, StreamId};
use crate::limits::{MAX_HOSTS_PER_SESSION, MAX_POOL_RELAYS_PER_SESSION};
use crate::manifest::TrackKind;

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Route {
    pub id: RouteId,
    pub stream: StreamId,
    /// The manifest version from which the route was planned.
    pub manifest_version: u64,
    /// `HOST/TRACK`, so that a subscriber delivers without a current manifest.
    pub track_name: String,
    pub kind: TrackKind,
    /// Payload bitrate of this rendition: the declared one, or a higher measured one.
    pub bitrate_bps: u64,
    /// The publisher first. Each other node follows its parent and its backup, so no
    /// combination of repairs forms a cycle. A route without subscribers has one node.
    pub nodes: Vec<RouteNode>,
    /// How many of the last `nodes` are dormant: the plan holds no capacity for them, because their
    /// publisher, subscriber or only supplier is suspect. They get the stream where uplink is spare.
    #[serde(default)]
    pub dormant_count: u8,
}

/// Serialized as a tuple, because field names would make up most of the replicated log.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(into = "(HostId, Option<u8>, Option<u8>, bool)")]
pub struct RouteNode {
    pub host: HostId,
    /// Index in `Route::nodes`; `None` for the publisher.
    pub parent: Option<u8>,
    /// Index of the node that supplies this one if its parent fails. `None` if the node is
    /// unprotected. A child of the publisher needs none, because the stream ends with it.
    pub backup: Option<u8>,
    /// Whether the host delivers the stream; false for the publisher and relay nodes.
    pub subscriber: bool,
}

impl From<RouteNode> for (HostId, Option<u8>, Option<u8>, bool) {
    fn from(RouteNode { host, parent, backup, subscriber }: RouteNode) -> Self {
        (host, parent, backup, subscriber)
    }
}

impl Route {
    pub fn publisher(&self) -> HostId {
        self.nodes[0].host
    }

    pub fn find_index(&self, host: HostId) -> Option<u8> {
        self.nodes.iter().position(|node| node.host == host).map(|index| index as u8)
    }

    pub fn iter_subscribers(&self) -> impl Iterator<Item = HostId> {
        self.nodes.iter().filter(|node| node.subscriber).map(|node| node.host)
    }

    pub fn get_node(&self, index: u8) -> &RouteNode {
        &self.nodes[usize::from(index)]
    }

    /// Returns the publisher and the nodes for which the plan holds capacity.
    pub fn get_planned_nodes(&self) -> &[RouteNode] {
        &self.nodes[..self.nodes.len() - usize::from(self.dormant_count)]
    }

    /// Returns `None` if `host` is dormant or not in the route.
    pub fn find_planned_index(&self, host: HostId) -> Option<u8> {
        self.find_index(host).filter(|index| !self.is_dormant(*index))
    }

    pub fn is_dormant(&self, index: u8) -> bool {
        usize::from(index) >= self.get_planned_nodes().len()
    }

    /// Returns the uplink bitrate that one copy of the stream takes.
    pub fn wire_bitrate_bps(&self) -> u64 {
        estimate_wire_bitrate_bps(self.kind, self.bitrate_bps)
    }

    /// Returns whether all indices refer to earlier nodes. Check this on every decoded route.
    pub fn is_well_formed(&self) -> bool {
        (1..=MAX_HOSTS_PER_SESSION + MAX_POOL_RELAYS_PER_SESSION).contains(&self.nodes.len())
            && usize::from(self.dormant_count) < self.nodes.len()
            && self.nodes.iter().enumerate().all(|(index, node)| {
                let precedes = |other: u8| usize::from(other) < index;
                node.parent.map_or(index == 0, precedes) && node.backup.is_none_or(precedes)
            })
    }
}

/// Returns the part of `uplink_bps` that heartbeats, feedback and routes take: 6%, within bounds.
pub fn estimate_signaling_bps(uplink_bps: u64) -> u64 {
    // Below 1.4 Mbps, the 25 kbps that the pacer leaves unused would otherwise cause a standing queue.
    let min_bps = 150_000_u64.saturating_sub(uplink_bps / 20).clamp(80_000, 105_000);
    (uplink_bps.saturating_mul(6) / 100).clamp(min_bps, 130_000).min(uplink_bps / 8)
}

/// Returns the bytes that `bitrate_bps` transfers in `duration`.
pub fn compute_transfer_bytes(bitrate_bps: u64, duration: Duration) -> usize {
    (bitrate_bps as f64 / 8.0 * duration.as_secs_f64()) as usize
}

/// Returns the IP-level bitrate of one copy of a stream with the payload bitrate `bitrate_bps`.
///
/// Full datagrams add 5.5% of headers. Each frame also ends in a partly filled datagram, counted
/// at 30 video or 50 audio frames a second.
pub fn estimate_wire_bitrate_bps(kind: TrackKind, bitrate_bps: u64) -> u64 {
    let frame_overhead_bps = match kind {
        TrackKind::Audio => 24_000,
        TrackKind::Video => 8_000,
    };
    bitrate_bps.saturating_add(bitrate_bps / 18).saturating_add(frame_overhead_bps)
}
