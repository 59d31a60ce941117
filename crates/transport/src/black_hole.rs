//! Detects a path that passes small datagrams and drops all full-size ones, as a small MTU does.
//!
//! Heartbeats would show such a link as healthy. Repair soon moves the media off it, so after the
//! first loss the detector sends its own full packets. See `journal/black-holes.md`.

use std::time::Duration;

use trackmesh_protocol::time::MonotonicTime;

use crate::pacer::compute_send_time;
use crate::packet::MAX_DATAGRAM_BYTES;
use crate::send_history::{DeliveryInterval, MAX_SMALL_DATAGRAM_BYTES};

/// A loss burst or an outage appears in one or two reports.
const MIN_REPORT_COUNT: u32 = 5;
const MIN_LOST_PACKET_COUNT: f64 = 10.0;
/// The weight of a lost full packet on a link that has a queue or also loses small packets.
const AMBIGUOUS_LOSS_WEIGHT: f64 = 0.5;
/// A link whose full packets are lost for this long makes their frames miss the deadline.
const MIN_LOSS_DURATION: Duration = Duration::from_millis(300);
/// A run of this length justifies probes on all links.
const SUSPICIOUS_REPORT_COUNT: u32 = 3;
const SUSPICIOUS_LOSS_DURATION: Duration = Duration::from_millis(80);
/// Losses that are further apart are unrelated.
const MAX_REPORT_INTERVAL: Duration = Duration::from_secs(1);
/// A verification ends this long after its latest lost packet was reported.
const VERIFICATION_TIMEOUT: Duration = Duration::from_millis(200);
/// The longest time between two full packets during a verification.
const VERIFICATION_PROBE_INTERVAL: Duration = Duration::from_millis(40);
/// A verification that meets congestion continues with probes at most this often.
const CONGESTED_PROBE_DELAY: Duration = Duration::from_millis(100);
/// The interval of the probes that find the end of a black hole.
const BLOCKED_PROBE_INTERVAL: Duration = Duration::from_millis(500);
/// These probes precede all media, so those of all links use at most one part in this many of the
/// uplink limit.
const BLOCKED_PROBE_DIVISOR: u64 = 16;

pub fn compute_blocked_probe_interval(blocked_link_count: usize, limit_bps: u64) -> Duration {
    compute_send_time(blocked_link_count * MAX_DATAGRAM_BYTES, limit_bps / BLOCKED_PROBE_DIVISOR)
        .max(BLOCKED_PROBE_INTERVAL)
}

/// Consecutive reports in which every full packet was lost and a later small packet arrived.
pub struct LossRun {
    started_at: MonotonicTime,
    latest_at: MonotonicTime,
    report_count: u32,
    packet_count: f64,
}

impl LossRun {
    pub const EMPTY: Self = Self {
        started_at: MonotonicTime::MIN,
        latest_at: MonotonicTime::MIN,
        report_count: 0,
        packet_count: 0.0,
    };

    fn record_loss(&mut self, now: MonotonicTime, packet_count: f64) {
        if now - self.latest_at > MAX_REPORT_INTERVAL {
            *self = Self { started_at: now, ..Self::EMPTY };
        }
        self.latest_at = now;
        self.report_count += 1;
        self.packet_count += packet_count;
    }

    fn get_duration(&self) -> Duration {
        self.latest_at - self.started_at
    }

    pub fn is_suspicious(&self) -> bool {
        self.report_count >= SUSPICIOUS_REPORT_COUNT
            && self.get_duration() >= SUSPICIOUS_LOSS_DURATION
    }

    fn is_conclusive(&self) -> bool {
        self.packet_count >= MIN_LOST_PACKET_COUNT && self.get_duration() >= MIN_LOSS_DURATION
    }
}

/// The outbound direction of one connection.
pub struct BlackHoleDetector {
    pub is_blocked: bool,
    next_probe_at: MonotonicTime,
    was_last_packet_full: bool,
    loss_run: LossRun,
    verification_ends_at: MonotonicTime,
    /// When feedback last showed that a full packet had arrived.
    last_delivery_at: MonotonicTime,
    /// When feedback last showed that a small packet was lost.
    last_small_loss_at: MonotonicTime,
}

impl BlackHoleDetector {
    pub fn new() -> Self {
        Self {
            is_blocked: false,
            next_probe_at: MonotonicTime::MAX,
            was_last_packet_full: false,
            loss_run: LossRun::EMPTY,
            verification_ends_at: MonotonicTime::MIN,
            last_delivery_at: MonotonicTime::MIN,
            last_small_loss_at: MonotonicTime::MIN,
        }
    }

    /// Returns whether the caller must verify all links. `uplink_run` combines their reports.
    pub fn handle_report(
        &mut self,
        now: MonotonicTime,
        interval: &DeliveryInterval,
        is_congested: bool,
        passes_no_full_packet: bool,
        uplink_run: &mut LossRun,
    ) -> bool {
        if interval.lost_bytes > interval.large_packet_bytes {
            self.last_small_loss_at = now;
        }
        if !passes_no_full_packet && has_delivered_full_packet(interval) {
            let last_small_loss_at = self.last_small_loss_at;
            *self = Self { last_delivery_at: now, last_small_loss_at, ..Self::new() };
            *uplink_run = LossRun::EMPTY;
            return false;
        }
        if is_congested && now < self.verification_ends_at + MAX_REPORT_INTERVAL {
            self.schedule_probe(now + CONGESTED_PROBE_DELAY);
        }
        let is_overflowing = is_congested && self.has_recent_small_loss(now);
        if interval.full_packet_count > 0 && !is_overflowing {
            return self.record_loss(now, interval.full_packet_count, is_congested, uplink_run);
        }
        // The link's packets may exceed its MTU without being full.
        if (1..=interval.lost_bytes).contains(&interval.large_packet_bytes)
            && !is_overflowing
            && !self.has_recent_delivery(now)
        {
            self.schedule_probe(now);
        }
        false
    }

    /// Returns whether the loss may affect all links.
    fn record_loss(
        &mut self,
        now: MonotonicTime,
        full_packet_count: i64,
        is_congested: bool,
        uplink_run: &mut LossRun,
    ) -> bool {
        let is_ambiguous = is_congested || self.has_recent_small_loss(now);
        let weight = if is_ambiguous { AMBIGUOUS_LOSS_WEIGHT } else { 1.0 };
        for run in [&mut self.loss_run, uplink_run] {
            run.record_loss(now, full_packet_count as f64 * weight);
        }
        if self.is_blocked {
            return false;
        }
        if self.loss_run.report_count >= MIN_REPORT_COUNT
            && (self.loss_run.is_conclusive() || uplink_run.is_conclusive())
        {
            (self.is_blocked, self.next_probe_at) = (true, now + BLOCKED_PROBE_INTERVAL);
        } else {
            self.extend_verification(now);
        }
        self.loss_run.is_suspicious() && uplink_run.is_suspicious()
    }

    /// Verifies the link at once, because another has lost its full packets.
    pub fn start_verification(&mut self, now: MonotonicTime) {
        if !self.is_verifying(now) {
            self.schedule_probe(now);
        }
        self.extend_verification(now);
    }

    /// Probes the link until a full packet arrives, or for `VERIFICATION_TIMEOUT`. After a random
    /// loss, media usually precedes the first probe and replaces it.
    fn extend_verification(&mut self, now: MonotonicTime) {
        self.schedule_probe(now + VERIFICATION_PROBE_INTERVAL);
        self.verification_ends_at = now + VERIFICATION_TIMEOUT;
    }

    /// Returns from when the next packet must be padded to the full size. Only a small packet can
    /// reveal the loss of a full one, so the two alternate.
    pub fn get_probe_time(&self) -> MonotonicTime {
        if self.was_last_packet_full { MonotonicTime::MAX } else { self.next_probe_at }
    }

    pub fn is_probe_due(&self, now: MonotonicTime) -> bool {
        now >= self.get_probe_time()
    }

    /// Returns whether the next packet must request feedback.
    pub fn needs_feedback(&self, now: MonotonicTime) -> bool {
        self.is_verifying(now) || self.is_probe_due(now)
    }

    /// Any full packet serves as a probe.
    pub fn record_packet(&mut self, now: MonotonicTime, is_full: bool, blocked_interval: Duration) {
        self.was_last_packet_full = is_full;
        if !is_full {
            return;
        }
        self.next_probe_at = if self.is_blocked {
            now + blocked_interval
        } else if self.is_verifying(now) {
            now + VERIFICATION_PROBE_INTERVAL
        } else {
            MonotonicTime::MAX
        };
    }

    /// Returns whether the link has recently delivered every small packet and no full one.
    pub fn passes_only_small_packets(&self, now: MonotonicTime) -> bool {
        !self.has_recent_delivery(now) && !self.has_recent_small_loss(now)
    }

    fn has_recent_delivery(&self, now: MonotonicTime) -> bool {
        now - self.last_delivery_at <= MAX_REPORT_INTERVAL
    }

    fn has_recent_small_loss(&self, now: MonotonicTime) -> bool {
        now - self.last_small_loss_at < MIN_LOSS_DURATION
    }

    fn is_verifying(&self, now: MonotonicTime) -> bool {
        !self.is_blocked && now < self.verification_ends_at
    }

    fn schedule_probe(&mut self, time: MonotonicTime) {
        if !self.is_blocked {
            self.next_probe_at = self.next_probe_at.min(time);
        }
    }
}

/// Reports can omit packets, so this counts bytes. A reordered small packet lowers the loss by its size.
fn has_delivered_full_packet(interval: &DeliveryInterval) -> bool {
    let full_bytes = interval.full_packet_count * MAX_DATAGRAM_BYTES as i64;
    interval.last_packet.is_full
        || (full_bytes > 0 && interval.lost_bytes < full_bytes - MAX_SMALL_DATAGRAM_BYTES)
}
