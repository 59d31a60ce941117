//! The values that cross the [`Endpoint`](crate::Endpoint) interface.

use std::net::SocketAddr;
use std::ops::Range;
use std::time::Duration;

use bytes::Bytes;
use serde::{Deserialize, Serialize};
use trackmesh_protocol::ids::{HostId, Incarnation};
use trackmesh_protocol::keys::PrivateKey;
use trackmesh_protocol::measurement::PacketLoss;
use trackmesh_protocol::time::MonotonicTime;

#[derive(Clone)]
pub struct EndpointConfig {
    pub host: HostId,
    pub incarnation: Incarnation,
    pub private_key: PrivateKey,
    pub session: String,
    /// Upper bound on the IP bits sent in any one second. Without it, probes find the capacity.
    pub uplink_limit_bps: Option<u64>,
    /// Source of the ephemeral keys. Outside simulation it must be secret and fresh per start.
    pub seed: [u8; 32],
}

/// `Control` to `BestEffort` are sent in that strict priority, earliest `send_by` first
/// within a class, and are retransmitted until `expires_at`.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum MessageClass {
    Control,
    Audio,
    Video,
    /// Traffic outside the plan. It is sent only while no link has a message of a higher class.
    BestEffort,
    /// Never retransmitted. Packed into the next datagram with space, or sent at `expires_at`.
    Advisory,
}

#[derive(Clone, Debug)]
pub struct OutboundMessage {
    pub class: MessageClass,
    pub origin_time: MonotonicTime,
    /// The latest useful arrival time at the peer.
    pub expires_at: MonotonicTime,
    /// Orders the messages of one class, earliest first.
    pub send_by: MonotonicTime,
    /// Whether the peer may also receive another copy.
    pub retransmitted: bool,
    /// Whether the first transmission causes [`TransportEvent::MessageSent`].
    pub reports_sending: bool,
    pub body: Bytes,
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct InboundMessage {
    pub peer: HostId,
    pub body: Bytes,
    pub retransmitted: bool,
    /// On the local clock. Except for `Control` messages, at most 4.19 s from `sent_at`.
    pub origin_time: MonotonicTime,
    /// On the local clock.
    pub sent_at: MonotonicTime,
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub enum TransportEvent {
    /// A message may be delivered more than once.
    Message(InboundMessage),
    /// A message with `reports_sending` has left the queue.
    MessageSent { peer: HostId, body: Bytes },
    /// The first handshake with this incarnation, or the first since either end removed the link.
    LinkEstablished { peer: HostId, incarnation: Incarnation },
    /// The peer is silent, does not acknowledge a probe, or its incarnation was superseded.
    PeerSuspected(HostId),
    /// Ends a suspicion, also when a new incarnation ends it.
    PeerRecovered(HostId),
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct LinkStatus {
    pub suspected: bool,
    /// Whether the peer's fast heartbeats are overdue, on a link without recent congestion.
    pub heartbeat_overdue: bool,
    /// Whether the peer promises fast heartbeats to this endpoint.
    pub fast_heartbeats: bool,
    pub last_received_at: MonotonicTime,
    /// The same, or the earlier start of an unanswered probe. `MonotonicTime::MIN` in a black hole.
    pub last_contact_at: MonotonicTime,
    /// Smoothed.
    pub round_trip: Duration,
    pub min_round_trip: Duration,
    /// The delay that jitter adds to a typical packet to the peer.
    pub outbound_jitter_delay: Duration,
    /// The queueing delay of the latest packet from the peer, or the moving average if greater.
    pub inbound_queue_delay: Duration,
    /// When feedback last showed a queue on the path to the peer.
    pub outbound_congested_at: MonotonicTime,
    /// Share of the bytes recently sent to the peer that did not arrive.
    pub loss_permille: u16,
    /// The packets from the peer in the last 10 to 20 s.
    pub inbound_loss: PacketLoss,
}

/// Consecutive datagrams for one destination, in the layout of UDP segmentation offload.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Transmit {
    pub destination: SocketAddr,
    /// Position of the datagrams in the caller's buffer.
    pub range: Range<usize>,
    /// Size of each datagram. The last may be shorter.
    pub segment_size: usize,
}

/// Totals since the endpoint was created.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct TransportCounters {
    pub sent_ip_bytes: u64,
    pub sent_datagrams: u64,
    /// Data packets without a message: heartbeats, feedback, NACKs and padding.
    pub sent_bare_datagrams: u64,
    pub sent_padding_bytes: u64,
    pub sent_nacks: u64,
    pub received_ip_bytes: u64,
    pub received_datagrams: u64,
    /// Datagrams for which `handle_datagram` returned an error.
    pub rejected_datagrams: u64,
    pub retransmitted_messages: u64,
    /// Further copies of messages that were overdue at the peer or had been retransmitted.
    #[serde(default)]
    pub speculative_copies: u64,
    /// Lost messages that exceeded the link's retransmission budget.
    pub suppressed_retransmissions: u64,
    /// Messages dropped because they could not arrive by `expires_at`.
    pub expired_messages: u64,
    /// Messages dropped for their size, a full queue or a missing link.
    pub rejected_messages: u64,
    pub completed_handshakes: u64,
    pub address_changes: u64,
    pub suspicions: u64,
    pub local_stalls: u64,
    pub uplink_estimate_decreases: u64,
    #[serde(default)]
    pub downlink_estimate_decreases: u64,
    /// How often this host requested padding to measure its downlink.
    #[serde(default)]
    pub downlink_probes: u64,
}

/// Why a datagram was discarded.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum DatagramError {
    #[error("malformed datagram or payload: length={length}")]
    Malformed { length: usize },
    #[error("unsupported wire version={version}, expected {}", crate::packet::WIRE_VERSION)]
    UnsupportedVersion { version: u8 },
    #[error("no key for link_id={link_id}")]
    UnknownLink { link_id: u16 },
    #[error("handshake from unknown host={host}")]
    UnknownPeer { host: HostId },
    #[error("authentication failed for a datagram attributed to host={host}")]
    AuthenticationFailed { host: HostId },
    #[error("duplicate or outdated datagram from host={host}")]
    Replayed { host: HostId },
    #[error("host={host} has incarnation={incarnation}, expected at least {minimum}")]
    Fenced { host: HostId, incarnation: Incarnation, minimum: Incarnation },
}
