//! The token bucket that spaces datagrams on the uplink.

use std::time::Duration;

use trackmesh_protocol::time::MonotonicTime;

use crate::packet::MAX_IP_PACKET_BYTES;
use crate::rate_window::RateWindow;

/// The bucket holds this much sending time, plus the lateness of the current wake-up.
const BURST_MICROSECONDS: f64 = 4000.0;
/// Covers the 15.6 ms timer period of Windows and the scheduling delay of a busy machine.
pub const MAX_LATENESS: Duration = Duration::from_millis(26);
/// A blocked sender resumes with this much sending time, which batches datagrams per system call.
const BATCH_MICROSECONDS: f64 = 1000.0;
/// Messages of another socket may take the bucket this much sending time below empty.
const MAX_DEFICIT_MICROSECONDS: f64 = 30_000.0;
/// Leaves a margin for the variable delay between `poll_transmit` and the socket.
const RATE_FACTOR: f64 = 0.995;
const PACKET_BYTES: f64 = MAX_IP_PACKET_BYTES as f64;
pub const MIN_BUCKET_BYTES: f64 = 1.5 * PACKET_BYTES;

pub struct Pacer {
    bytes_per_microsecond: f64,
    capacity_bytes: f64,
    available_bytes: f64,
    updated_at: MonotonicTime,
    /// How late the current wake-up is, until `refill_tokens` has credited it.
    pub lateness: Duration,
    /// Restrains the sender only in a saturated second that has a late wake-up.
    pub window: RateWindow,
    /// When the bucket admits the message that waits in `reserve_bytes`.
    pub message_due_at: MonotonicTime,
}

impl Pacer {
    pub fn new(now: MonotonicTime, rate_bps: u64, limit_bps: Option<u64>) -> Self {
        let mut pacer = Self {
            bytes_per_microsecond: 0.0,
            capacity_bytes: 0.0,
            available_bytes: 2.0 * PACKET_BYTES,
            updated_at: now,
            lateness: Duration::ZERO,
            window: RateWindow::new(now, limit_bps),
            message_due_at: MonotonicTime::MAX,
        };
        pacer.refill_tokens(now, rate_bps);
        pacer
    }

    /// Adds the tokens accrued until `now` and applies `rate_bps` from then on.
    pub fn refill_tokens(&mut self, now: MonotonicTime, rate_bps: u64) {
        let accrued = (now.0 - self.updated_at.0).max(0) as f64 * self.bytes_per_microsecond;
        self.updated_at = self.updated_at.max(now);
        let bytes_per_second = rate_bps as f64 / 8.0;
        self.capacity_bytes = (bytes_per_second * BURST_MICROSECONDS / 1e6).max(MIN_BUCKET_BYTES);
        // A window of 1 s can contain a full bucket in addition to 1 s of tokens.
        self.bytes_per_microsecond =
            (bytes_per_second - self.capacity_bytes).max(1.0) * RATE_FACTOR / 1e6;
        let lateness = std::mem::take(&mut self.lateness);
        let lateness_us = lateness.min(MAX_LATENESS).as_micros() as f64;
        let max_bytes = self.capacity_bytes + lateness_us * self.bytes_per_microsecond;
        self.available_bytes += accrued.min(max_bytes - self.available_bytes).max(0.0);
        self.window.remove_expired(now);
    }

    /// Discards the unused tokens of a late wake-up.
    pub fn end_batch(&mut self) {
        self.available_bytes = self.available_bytes.min(self.capacity_bytes);
    }

    /// Returns whether a datagram of any size may be sent.
    pub fn can_send(&self) -> bool {
        self.available_bytes >= PACKET_BYTES && self.window.get_next_send_time() <= self.updated_at
    }

    /// Returns whether another socket may send a message of `ip_bytes`. It precedes all datagrams.
    pub fn reserve_bytes(&mut self, ip_bytes: usize) -> bool {
        let delay_us =
            -self.available_bytes / self.bytes_per_microsecond - MAX_DEFICIT_MICROSECONDS;
        let must_wait = ip_bytes > 0 && delay_us > 0.0;
        self.message_due_at = if must_wait {
            MonotonicTime(self.updated_at.0 + delay_us as i64 + 1)
        } else {
            MonotonicTime::MAX
        };
        self.window.reserve_bytes(self.updated_at, ip_bytes) && !must_wait
    }

    pub fn consume_tokens(&mut self, ip_bytes: usize) {
        self.available_bytes -= ip_bytes as f64;
        self.window.record_packet(self.updated_at, ip_bytes);
    }

    pub fn get_next_send_time(&self) -> MonotonicTime {
        if self.can_send() {
            return self.updated_at;
        }
        let batch_bytes = (self.bytes_per_microsecond * BATCH_MICROSECONDS).max(PACKET_BYTES);
        let delay = (batch_bytes - self.available_bytes) / self.bytes_per_microsecond;
        MonotonicTime(self.updated_at.0 + delay as i64 + 1).max(self.window.get_next_send_time())
    }
}

pub fn compute_send_time(byte_count: usize, rate_bps: u64) -> Duration {
    Duration::from_micros(byte_count as u64 * 8_000_000 / rate_bps.max(1))
}
