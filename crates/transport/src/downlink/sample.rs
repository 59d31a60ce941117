//! What arrived on all links in one interval.

use std::time::Duration;

use trackmesh_protocol::ids::HostId;

/// Only video fills packets of this size.
const MIN_VIDEO_PACKET_BYTES: usize = 1000;

pub struct InboundPacket {
    pub peer: HostId,
    pub ip_bytes: usize,
    pub queue_delay: Duration,
    /// The packet numbers that this packet skipped, or -1 if it was itself skipped.
    pub lost_count: i64,
}

#[derive(Clone, Copy)]
pub struct Sample {
    pub duration: Duration,
    pub min_queue_delay: Duration,
    ip_bytes: usize,
    video_bytes: usize,
    packet_count: i64,
    lost_count: i64,
    /// Sets of peers, with one bit for each host ID modulo 64.
    peers: u64,
    video_peers: u64,
    lossy_peers: u64,
}

impl Sample {
    pub const EMPTY: Self = Self {
        duration: Duration::ZERO,
        min_queue_delay: Duration::MAX,
        ip_bytes: 0,
        video_bytes: 0,
        packet_count: 0,
        lost_count: 0,
        peers: 0,
        video_peers: 0,
        lossy_peers: 0,
    };

    pub fn from_packet(packet: &InboundPacket) -> Self {
        let peer_bit = 1 << (packet.peer.0 % u64::BITS);
        let is_video = packet.ip_bytes >= MIN_VIDEO_PACKET_BYTES;
        Self {
            duration: Duration::ZERO,
            min_queue_delay: packet.queue_delay,
            ip_bytes: packet.ip_bytes,
            video_bytes: if is_video { packet.ip_bytes } else { 0 },
            packet_count: 1,
            lost_count: packet.lost_count,
            peers: peer_bit,
            video_peers: if is_video { peer_bit } else { 0 },
            lossy_peers: if packet.lost_count > 0 { peer_bit } else { 0 },
        }
    }

    pub fn merge_with(self, other: &Self) -> Self {
        Self {
            duration: self.duration + other.duration,
            min_queue_delay: self.min_queue_delay.min(other.min_queue_delay),
            ip_bytes: self.ip_bytes + other.ip_bytes,
            video_bytes: self.video_bytes + other.video_bytes,
            packet_count: self.packet_count + other.packet_count,
            lost_count: self.lost_count + other.lost_count,
            peers: self.peers | other.peers,
            video_peers: self.video_peers | other.video_peers,
            lossy_peers: self.lossy_peers | other.lossy_peers,
        }
    }

    pub fn compute_rate_bps(&self) -> f64 {
        self.ip_bytes as f64 * 8.0 / self.duration.as_secs_f64()
    }

    pub fn compute_loss_ratio(&self) -> f64 {
        let lost_count = self.lost_count.max(0);
        lost_count as f64 / (self.packet_count + lost_count) as f64
    }

    pub fn has_several_peers(&self) -> bool {
        self.peers.count_ones() > 1
    }

    pub fn is_mostly_video(&self) -> bool {
        2 * self.video_bytes > self.ip_bytes
    }

    /// Returns whether several links, and most of those with video, lost packets.
    pub fn has_shared_loss(&self) -> bool {
        let lossy_count = (self.lossy_peers & self.video_peers).count_ones();
        lossy_count > 1 && 2 * lossy_count > self.video_peers.count_ones()
    }
}
