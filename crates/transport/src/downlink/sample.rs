//! What arrived on all links in one interval.

use std::time::Duration;

use trackmesh_protocol::ids::HostId;
use trackmesh_protocol::time::MonotonicTime;

use super::history::BOTTLENECK_DELAY;
use crate::stall_history::StallHistory;

/// Of all media, only video fills packets of this size.
const MIN_VIDEO_PACKET_BYTES: usize = 1000;
/// A period of which local stalls took more than one part in this many is not evaluated.
const MAX_STALL_DIVISOR: u32 = 5;

/// One bit for each host ID modulo 64.
pub type PeerSet = u64;

pub struct InboundPacket {
    pub peer: HostId,
    pub ip_bytes: usize,
    pub queue_delay: Duration,
    /// The packet numbers that this packet skipped, or -1 if it was itself skipped.
    pub lost_count: i64,
    /// Whether the packet answers a padding request of this host.
    pub is_requested_padding: bool,
    /// Whether the packet's link stands for the whole downlink.
    pub is_from_sole_link: bool,
}

#[derive(Clone, Copy)]
pub struct Sample {
    pub duration: Duration,
    pub min_queue_delay: Duration,
    total_queue_delay: Duration,
    ip_bytes: usize,
    video_bytes: usize,
    padding_bytes: usize,
    /// The bytes from peers that had recently lost a packet.
    lossy_link_bytes: usize,
    packet_count: i64,
    lost_count: i64,
    peers: PeerSet,
    is_from_sole_link: bool,
    padding_peers: PeerSet,
    pub lossy_peers: PeerSet,
}

impl Sample {
    pub const EMPTY: Self = Self {
        duration: Duration::ZERO,
        min_queue_delay: Duration::MAX,
        total_queue_delay: Duration::ZERO,
        ip_bytes: 0,
        video_bytes: 0,
        padding_bytes: 0,
        lossy_link_bytes: 0,
        packet_count: 0,
        lost_count: 0,
        peers: 0,
        is_from_sole_link: false,
        padding_peers: 0,
        lossy_peers: 0,
    };

    /// `interval` is the time since the previous packet from any peer.
    pub fn add_packet(&mut self, packet: &InboundPacket, interval: Duration, lossy_peers: PeerSet) {
        let peer_bit = 1 << (packet.peer.0 % PeerSet::BITS);
        let count_bytes_if = |condition: bool| if condition { packet.ip_bytes } else { 0 };
        *self = self.merge_with(&Self {
            duration: interval,
            min_queue_delay: packet.queue_delay,
            total_queue_delay: packet.queue_delay,
            ip_bytes: packet.ip_bytes,
            video_bytes: count_bytes_if(packet.ip_bytes >= MIN_VIDEO_PACKET_BYTES),
            padding_bytes: count_bytes_if(packet.is_requested_padding),
            lossy_link_bytes: count_bytes_if(lossy_peers & peer_bit != 0 || packet.lost_count > 0),
            packet_count: 1,
            lost_count: packet.lost_count,
            peers: peer_bit,
            is_from_sole_link: packet.is_from_sole_link,
            padding_peers: if packet.is_requested_padding { peer_bit } else { 0 },
            lossy_peers: if packet.lost_count > 0 { peer_bit } else { 0 },
        });
    }

    pub fn merge_with(self, other: &Self) -> Self {
        Self {
            duration: self.duration + other.duration,
            min_queue_delay: self.min_queue_delay.min(other.min_queue_delay),
            total_queue_delay: self.total_queue_delay + other.total_queue_delay,
            ip_bytes: self.ip_bytes + other.ip_bytes,
            video_bytes: self.video_bytes + other.video_bytes,
            padding_bytes: self.padding_bytes + other.padding_bytes,
            lossy_link_bytes: self.lossy_link_bytes + other.lossy_link_bytes,
            packet_count: self.packet_count + other.packet_count,
            lost_count: self.lost_count + other.lost_count,
            peers: self.peers | other.peers,
            is_from_sole_link: self.is_from_sole_link || other.is_from_sole_link,
            padding_peers: self.padding_peers | other.padding_peers,
            lossy_peers: self.lossy_peers | other.lossy_peers,
        }
    }

    pub fn compute_rate_bps(&self) -> f64 {
        self.ip_bytes as f64 * 8.0 / self.duration.as_secs_f64()
    }

    pub fn compute_unpadded_rate_bps(&self) -> f64 {
        (self.ip_bytes - self.padding_bytes) as f64 * 8.0 / self.duration.as_secs_f64()
    }

    pub fn compute_loss_ratio(&self) -> f64 {
        let lost_count = self.lost_count.max(0);
        lost_count as f64 / (self.packet_count + lost_count).max(1) as f64
    }

    pub fn compute_mean_queue_delay(&self) -> Duration {
        self.total_queue_delay / self.packet_count.max(1) as u32
    }

    pub fn has_padding(&self) -> bool {
        self.padding_bytes > 0
    }

    pub fn has_loss(&self) -> bool {
        self.lost_count > 0
    }

    /// Returns whether the packets came from several links or the only one, and all of them waited.
    pub fn has_shared_queue(&self) -> bool {
        self.represents_downlink(self.peers) && self.min_queue_delay >= BOTTLENECK_DELAY
    }

    /// Without this, a constant rate is no evidence: audio has one on any link.
    pub fn is_mostly_video(&self) -> bool {
        2 * self.video_bytes > self.ip_bytes
    }

    pub fn is_mostly_from_lossy_links(&self) -> bool {
        2 * self.lossy_link_bytes > self.ip_bytes
    }

    /// Returns whether several links or the only one, and most of those with padding, lost packets.
    pub fn has_shared_loss(&self) -> bool {
        let lossy_count = (self.lossy_peers & self.padding_peers).count_ones();
        self.has_downlink_loss() && 2 * lossy_count > self.padding_peers.count_ones()
    }

    /// Returns whether several links or the only one lost packets.
    pub fn has_downlink_loss(&self) -> bool {
        self.represents_downlink(self.lossy_peers)
    }

    fn represents_downlink(&self, peers: PeerSet) -> bool {
        peers.count_ones() > 1 || self.is_from_sole_link
    }

    /// `now` is the end of the sample.
    pub fn is_distorted_by_stalls(&self, now: MonotonicTime, stalls: &StallHistory) -> bool {
        stalls.measure_overlap(now - self.duration..now) > self.duration / MAX_STALL_DIVISOR
    }
}
