//! The padding that a peer has requested to measure its downlink.

use std::time::Duration;

use trackmesh_protocol::ids::HostId;
use trackmesh_protocol::time::MonotonicTime;

use crate::frame::PaddingRequest;

/// Packets are sized for this interval, so that a low rate arrives evenly too.
const PACKET_INTERVAL_MS: usize = 8;
const MIN_IP_BYTES: usize = 120;
/// Less than a full datagram, after which the receiver expects the rest of a frame at once.
const MAX_IP_BYTES: usize = 1200;

pub struct PaddingSchedule {
    pub peer: HostId,
    pub packet_ip_bytes: usize,
    pub next_packet_at: MonotonicTime,
    pub packet_interval: Duration,
    /// Packets that the uplink has not sent by this time are omitted.
    pub ends_at: MonotonicTime,
}

impl PaddingSchedule {
    pub fn new(now: MonotonicTime, peer: HostId, request: PaddingRequest) -> Self {
        let rate_kbps = usize::from(request.rate_kbps.max(1));
        let packet_ip_bytes =
            (rate_kbps * PACKET_INTERVAL_MS / 8).clamp(MIN_IP_BYTES, MAX_IP_BYTES);
        let starts_at = now + Duration::from_millis(request.delay_ms.into());
        Self {
            peer,
            packet_ip_bytes,
            next_packet_at: starts_at,
            packet_interval: Duration::from_micros((packet_ip_bytes * 8000 / rate_kbps) as u64),
            ends_at: starts_at + Duration::from_millis(request.duration_ms.into()),
        }
    }
}
