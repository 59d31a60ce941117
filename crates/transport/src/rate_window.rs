//! The hard limit on the IP bytes sent in any second.
//!
//! A forward jump of the clock looks like a late wake-up. Bytes therefore stay in the window for
//! 1 s plus the clock intervals since then that may be jumps: the latest long ones, and the
//! longest of the others.

use std::collections::VecDeque;
use std::time::Duration;

use trackmesh_protocol::time::MonotonicTime;

use crate::packet::MAX_IP_PACKET_BYTES;

const WINDOW: Duration = Duration::from_secs(1);
/// Sends within this time share one entry, which bounds the entry count.
const RESOLUTION: Duration = Duration::from_millis(1);
/// Leaves a margin for the variable delay between `poll_transmit` and the socket.
const LIMIT_FACTOR: f64 = 0.997;
/// The margin also holds 8 TCP acknowledgements of 72 bytes, which the kernel sends before they
/// can be charged.
const MIN_MARGIN_BYTES: f64 = 8.0 * 72.0;
/// No timer's period is this long, so a longer interval is idleness, a stall or a jump.
const MIN_LONG_INTERVAL: Duration = Duration::from_millis(30);
/// Without this bound, the window of a machine that stalls constantly would never advance.
const MAX_LONG_INTERVALS: usize = 3;

pub struct RateWindow {
    limit_bytes: usize,
    used_bytes: usize,
    /// Kept free for a message that waits in `reserve_bytes`.
    reserved_bytes: usize,
    /// The time at which bytes were sent, and their count.
    entries: VecDeque<(MonotonicTime, usize)>,
    /// The end and length of each short interval after the first entry that exceeds all later ones.
    short_intervals: VecDeque<(MonotonicTime, Duration)>,
    /// The end and length of the latest long intervals.
    long_intervals: [(MonotonicTime, Duration); MAX_LONG_INTERVALS],
    updated_at: MonotonicTime,
}

impl RateWindow {
    pub fn new(now: MonotonicTime, limit_bps: Option<u64>) -> Self {
        let rate_bytes = limit_bps.unwrap_or(u64::MAX) as f64 / 8.0;
        let limit_bytes = (rate_bytes * LIMIT_FACTOR).min(rate_bytes - MIN_MARGIN_BYTES) as usize;
        Self {
            limit_bytes: limit_bytes.max(MAX_IP_PACKET_BYTES),
            used_bytes: 0,
            reserved_bytes: 0,
            entries: VecDeque::new(),
            short_intervals: VecDeque::new(),
            long_intervals: [(now, Duration::ZERO); _],
            updated_at: now,
        }
    }

    pub fn remove_expired(&mut self, now: MonotonicTime) {
        if now <= self.updated_at {
            return;
        }
        let interval = now - std::mem::replace(&mut self.updated_at, now);
        if interval >= MIN_LONG_INTERVAL {
            self.long_intervals.rotate_right(1);
            self.long_intervals[0] = (now, interval);
        } else {
            while self.short_intervals.pop_back_if(|(_, length)| *length <= interval).is_some() {}
            self.short_intervals.push_back((now, interval));
        }
        while let Some(&(sent_at, ip_bytes)) = self.entries.front() {
            while self.short_intervals.pop_front_if(|(end, _)| *end <= sent_at).is_some() {}
            if self.compute_expiry(sent_at) > now {
                return;
            }
            self.entries.pop_front();
            self.used_bytes -= ip_bytes;
        }
        self.short_intervals.clear();
    }

    pub fn record_packet(&mut self, now: MonotonicTime, ip_bytes: usize) {
        self.used_bytes += ip_bytes;
        match self.entries.back_mut() {
            Some((sent_at, total)) if now < *sent_at + RESOLUTION => *total += ip_bytes,
            _ => self.entries.push_back((now, ip_bytes)),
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
            && let Some(&(sent_at, ip_bytes)) = entries.next()
        {
            (time, used_bytes) = (self.compute_expiry(sent_at), used_bytes - ip_bytes);
        }
        time
    }

    fn compute_expiry(&self, sent_at: MonotonicTime) -> MonotonicTime {
        let short_interval =
            self.short_intervals.front().map_or(Duration::ZERO, |(_, length)| *length);
        let long_intervals = self.long_intervals.iter().filter(|(end, _)| *end > sent_at);
        let long_total: Duration = long_intervals.map(|(_, length)| length).sum();
        sent_at + WINDOW + RESOLUTION + short_interval + long_total
    }
}
