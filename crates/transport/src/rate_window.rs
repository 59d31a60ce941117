//! The hard limit on the IP bytes sent in any second.

use std::collections::VecDeque;
use std::time::Duration;

use trackmesh_protocol::time::MonotonicTime;

use crate::packet::MAX_IP_PACKET_BYTES;

const WINDOW: Duration = Duration::from_secs(1);
/// Sends within this time share one entry, which bounds the entry count.
const RESOLUTION: Duration = Duration::from_millis(1);
/// Leaves a margin for the variable delay between `poll_transmit` and the socket.
const LIMIT_FACTOR: f64 = 0.997;

pub struct RateWindow {
    limit_bytes: usize,
    used_bytes: usize,
    /// Kept free for a message that waits in `reserve_bytes`.
    reserved_bytes: usize,
    /// The time at which bytes leave the window, and their count.
    entries: VecDeque<(MonotonicTime, usize)>,
}

impl RateWindow {
    pub fn new(limit_bps: u64) -> Self {
        let limit_bytes = (limit_bps as f64 / 8.0 * LIMIT_FACTOR) as usize;
        Self {
            limit_bytes: limit_bytes.max(MAX_IP_PACKET_BYTES),
            used_bytes: 0,
            reserved_bytes: 0,
            entries: VecDeque::new(),
        }
    }

    pub fn remove_expired(&mut self, now: MonotonicTime) {
        while let Some((_, ip_bytes)) = self.entries.pop_front_if(|entry| entry.0 <= now) {
            self.used_bytes -= ip_bytes;
        }
    }

    pub fn record_packet(&mut self, now: MonotonicTime, ip_bytes: usize) {
        self.used_bytes += ip_bytes;
        match self.entries.back_mut() {
            Some((expires_at, total)) if *expires_at > now + WINDOW => *total += ip_bytes,
            _ => self.entries.push_back((now + WINDOW + RESOLUTION, ip_bytes)),
        }
    }

    /// Returns whether `ip_bytes` fit. If not, packets leave room for them until the next call.
    ///
    /// A message that is larger than the limit waits until the window holds at most one packet.
    pub fn reserve_bytes(&mut self, now: MonotonicTime, ip_bytes: usize) -> bool {
        self.remove_expired(now);
        let ip_bytes = ip_bytes.min(self.limit_bytes - MAX_IP_PACKET_BYTES);
        let fits = ip_bytes <= self.limit_bytes.saturating_sub(self.used_bytes);
        self.reserved_bytes = if fits { 0 } else { ip_bytes };
        fits
    }

    /// Returns the time from which a packet of any size fits.
    pub fn get_next_send_time(&self) -> MonotonicTime {
        let (mut time, mut used_bytes) =
            (MonotonicTime::MIN, self.used_bytes + self.reserved_bytes);
        let mut entries = self.entries.iter();
        while used_bytes + MAX_IP_PACKET_BYTES > self.limit_bytes
            && let Some(&(expires_at, ip_bytes)) = entries.next()
        {
            (time, used_bytes) = (expires_at, used_bytes - ip_bytes);
        }
        time
    }
}
