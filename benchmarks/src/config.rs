//! The systems, their tuning, and what the harness tells each host process.

use std::collections::{BTreeMap, BTreeSet};
use std::net::SocketAddr;
use std::time::{Duration, UNIX_EPOCH};

use clap::{Args, Subcommand, ValueEnum};
use serde::{Deserialize, Serialize};
use trackmesh_checker::{HostIndex, TrackIndex};
use trackmesh_protocol::time::to_microseconds;

/// With their default QUIC timeouts, neither system recovers from a hang within 10 s.
pub const IDLE_TIMEOUT: Duration = Duration::from_secs(1);
pub const KEEP_ALIVE_INTERVAL: Duration = Duration::from_millis(250);

#[derive(Clone, Subcommand, Serialize, Deserialize)]
pub enum System {
    /// Encrypted UDP along precomputed trees, with no pacing, feedback, retransmission or repair
    BareUdp {
        /// Read the socket at this interval instead of on each datagram
        #[arg(long, value_parser = clap::value_parser!(u64).range(1..))]
        batch_interval_ms: Option<u64>,
    },
    /// One iroh-gossip topic per track
    IrohGossip(GossipOptions),
    /// A central moq-relay and a standby, each with a 10 Gbps uplink
    MoqRelay(MoqOptions),
}

#[derive(Clone, Args, Serialize, Deserialize)]
pub struct GossipOptions {
    #[arg(long, default_value = "cubic")]
    pub congestion_control: CongestionControl,
    /// The wait for an announced frame before another neighbor is asked for it
    #[arg(long, default_value_t = 250)]
    pub graft_timeout_ms: u64,
    /// The most neighbors per topic
    #[arg(long, default_value_t = 3)]
    pub active_view_capacity: usize,
}

#[derive(Clone, Args, Serialize, Deserialize)]
pub struct MoqOptions {
    #[arg(long, default_value = "bbr")]
    pub congestion_control: CongestionControl,
    /// The `moq-relay` binary
    #[arg(long, default_value = "moq-relay")]
    pub executable: String,
}

#[derive(Clone, Copy, ValueEnum, Serialize, Deserialize)]
pub enum CongestionControl {
    Cubic,
    Bbr,
}

impl CongestionControl {
    pub fn get_moq_name(self) -> &'static str {
        match self {
            Self::Cubic => "loss",
            Self::Bbr => "delay",
        }
    }
}

#[derive(Serialize, Deserialize)]
pub struct PeerConfig {
    pub system: System,
    pub host: HostIndex,
    pub api_address: SocketAddr,
    pub media_address: SocketAddr,
    /// By host index: the emulator's socket for that host. Central relays come last.
    pub peer_addresses: Vec<SocketAddr>,
    pub tracks: Vec<TrackConfig>,
    /// Sorted by start time.
    pub epochs: Vec<Epoch>,
}

#[derive(Serialize, Deserialize)]
pub struct TrackConfig {
    pub name: std::sync::Arc<str>,
    pub local_name: String,
    pub publisher: HostIndex,
}

/// One host's part of the manifest between two changes.
#[derive(Clone, Default, Serialize, Deserialize)]
pub struct Epoch {
    pub start_unix_us: i64,
    pub subscriptions: BTreeSet<TrackIndex>,
    /// Only `System::BareUdp` uses these trees.
    pub children: BTreeMap<TrackIndex, Vec<HostIndex>>,
}

pub fn get_unix_time_us() -> i64 {
    to_microseconds(UNIX_EPOCH.elapsed().unwrap_or_default())
}
