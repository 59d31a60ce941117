//! The token bucket that spaces datagrams on the uplink.

use trackmesh_protocol::time::MonotonicTime;

use crate::packet::MAX_IP_PACKET_BYTES;

/// The bucket holds this much sending time, so a timer that fires 2 ms late loses no capacity.
const BURST_MICROSECONDS: f64 = 4000.0;
/// A blocked sender resumes with this much sending time, which batches datagrams per system call.
const BATCH_MICROSECONDS: f64 = 1000.0;
/// Leaves a margin for the variable delay between `poll_transmit` and the socket.
const RATE_FACTOR: f64 = 0.995;
const PACKET_BYTES: f64 = MAX_IP_PACKET_BYTES as f64;

pub struct Pacer {
    bytes_per_microsecond: f64,
    capacity_bytes: f64,
    available_bytes: f64,
    updated_at: MonotonicTime,
}

impl Pacer {
    pub fn new(now: MonotonicTime, rate_bps: u64) -> Self {
        let mut pacer = Self {
            bytes_per_microsecond: 0.0,
            capacity_bytes: 0.0,
            available_bytes: 2.0 * PACKET_BYTES,
            updated_at: now,
        };
        pacer.refill_tokens(now, rate_bps);
        pacer
    }

    /// Adds the tokens accrued until `now` and applies `rate_bps` from then on.
    pub fn refill_tokens(&mut self, now: MonotonicTime, rate_bps: u64) {
        let accrued = (now.0 - self.updated_at.0).max(0) as f64 * self.bytes_per_microsecond;
        self.updated_at = self.updated_at.max(now);
        let bytes_per_second = rate_bps as f64 / 8.0;
        self.capacity_bytes = (bytes_per_second * BURST_MICROSECONDS / 1e6).max(1.5 * PACKET_BYTES);
        // A window of 1 s can contain a full bucket in addition to 1 s of tokens.
        self.bytes_per_microsecond =
            (bytes_per_second - self.capacity_bytes).max(1.0) * RATE_FACTOR / 1e6;
        self.available_bytes = (self.available_bytes + accrued).min(self.capacity_bytes);
    }

    /// Returns whether a datagram of any size may be sent.
    pub fn can_send(&self) -> bool {
        self.available_bytes >= PACKET_BYTES
    }

    pub fn consume_tokens(&mut self, ip_bytes: usize) {
        self.available_bytes -= ip_bytes as f64;
    }

    pub fn get_next_send_time(&self) -> MonotonicTime {
        if self.can_send() {
            return self.updated_at;
        }
        let batch_bytes = (self.bytes_per_microsecond * BATCH_MICROSECONDS).max(PACKET_BYTES);
        let delay = (batch_bytes - self.available_bytes) / self.bytes_per_microsecond;
        MonotonicTime(self.updated_at.0 + delay as i64 + 1)
    }
}
