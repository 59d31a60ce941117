//! A short period of sending above the estimate, filled with padding.

use std::time::Duration;

use trackmesh_protocol::time::MonotonicTime;

use super::estimate::PathState;
use super::{DelayReport, QUEUE_THRESHOLD};
use crate::pacer::MIN_BUCKET_BYTES;
use crate::packet::MAX_IP_PACKET_BYTES;

/// A probe only slightly above the estimate lasts until it could have queued this much. That keeps
/// jitter small against its duration.
const TARGET_QUEUE_DELAY: Duration = Duration::from_millis(40);
const MIN_DURATION: Duration = Duration::from_millis(80);
const MAX_DURATION: Duration = Duration::from_millis(200);
/// Packets sent this close to the end of a probe measure it.
const END_TOLERANCE: Duration = Duration::from_millis(8);
/// At a bottleneck without a queue, a probe fails if it loses more than this share of its bytes.
const MAX_LOSS_RATIO: f64 = 0.1;
const MAX_RESTART_COUNT: u8 = 3;
/// The largest share of `rate_bps` that is attributed to pacing instead of a bottleneck.
const MAX_PACING_DEFICIT_SHARE: f64 = 0.125;

pub struct CapacityProbe {
    pub rate_bps: u64,
    pub sending: bool,
    /// Whether the probe lasts until it has emptied a token bucket, and so ends at an overload.
    pub is_long: bool,
    /// The highest rate that a report has shown, lost bytes included.
    passed_bps: Option<f64>,
    /// The smallest queueing delay that a report has attributed to the probe.
    min_added_delay: Duration,
    /// The same, including the delay that stood before the probe.
    min_queue_delay: Duration,
    started_at: MonotonicTime,
    duration: Duration,
    initial_uplink_bytes: u64,
    lost_bytes: i64,
    restart_count: u8,
    has_jitter: bool,
}

impl CapacityProbe {
    /// `rate_bps` must exceed `estimate_bps`. The probe lasts longer by `jitter_delay`.
    pub fn new(
        now: MonotonicTime,
        uplink_bytes: u64,
        rate_bps: u64,
        estimate_bps: u64,
        jitter_delay: Duration,
    ) -> Self {
        let excess_ratio = (rate_bps - estimate_bps) as f64 / estimate_bps as f64;
        Self {
            rate_bps,
            sending: true,
            is_long: false,
            passed_bps: None,
            min_added_delay: Duration::MAX,
            min_queue_delay: Duration::MAX,
            started_at: now,
            duration: TARGET_QUEUE_DELAY.div_f64(excess_ratio).clamp(MIN_DURATION, MAX_DURATION)
                + jitter_delay,
            initial_uplink_bytes: uplink_bytes,
            lost_bytes: 0,
            restart_count: 0,
            has_jitter: jitter_delay >= QUEUE_THRESHOLD,
        }
    }

    pub fn extend_to(&mut self, duration: Duration) {
        (self.duration, self.is_long) = (duration, true);
    }

    pub fn get_end_time(&self) -> MonotonicTime {
        self.started_at + self.duration
    }

    /// Starts an interrupted probe again at `now`. Returns `false` if it may not continue.
    pub fn try_restart(&mut self, now: MonotonicTime, uplink_bytes: u64) -> bool {
        let may_restart = self.sending && self.restart_count < MAX_RESTART_COUNT;
        if may_restart {
            (self.started_at, self.initial_uplink_bytes, self.lost_bytes) = (now, uplink_bytes, 0);
            self.restart_count += 1;
        }
        may_restart
    }

    /// Returns the queueing delay that the probe added, if `report` describes its end.
    pub fn handle_report(&mut self, report: &DelayReport) -> Option<Duration> {
        let elapsed = report.get_send_time() - self.started_at;
        if elapsed.is_zero() {
            return None;
        }
        if report.interval.started_at < self.get_end_time() {
            self.lost_bytes += report.interval.lost_bytes;
        }
        // At a low rate, the pacer spaces packets by more than the tolerance.
        let packet_time =
            Duration::from_micros(MAX_IP_PACKET_BYTES as u64 * 8_000_000 / self.rate_bps);
        if elapsed.abs_diff(self.duration) > END_TOLERANCE + 2 * packet_time {
            return None;
        }
        let passed_bytes = report.interval.last_packet.uplink_bytes - self.initial_uplink_bytes;
        // If the probe met a bottleneck, the standing delay may be a queue that must drain too.
        let has_met_queue = report.delay_increase >= QUEUE_THRESHOLD / 2;
        let delay = if has_met_queue {
            report.queue_delay.max(report.delay_increase)
        } else {
            report.delay_increase
        };
        let duration =
            elapsed + if self.has_jitter { delay.max(report.excess_delay) } else { delay };
        let rate_bps = passed_bytes as f64 * 8.0 / duration.as_secs_f64();
        self.passed_bps = Some(rate_bps.max(self.passed_bps.unwrap_or(0.0)));
        self.min_added_delay = self.min_added_delay.min(report.delay_increase);
        self.min_queue_delay = self.min_queue_delay.min(report.queue_delay);
        Some(report.delay_increase)
    }

    /// Loss without a queue may be random, and does not count. Jitter can hide a short queue.
    pub fn compute_capacity_bps(&self) -> Option<f64> {
        let counts_loss = self.has_added_queue() || self.has_jitter;
        Some(self.passed_bps? * if counts_loss { 1.0 - self.compute_loss_ratio() } else { 1.0 })
    }

    /// Returns how far below `rate_bps` the probe can measure without a bottleneck. The pacer
    /// withholds one bucket of tokens per second, and up to one is unspent when the probe ends.
    /// Returns 0 if the probe met a queue, because the uplink then determined the measured rate.
    pub fn compute_pacing_deficit_bps(&self) -> f64 {
        if self.min_added_delay >= QUEUE_THRESHOLD / 2 {
            return 0.0;
        }
        let deficit_bps = MIN_BUCKET_BYTES * 8.0 * (1.0 + 1.0 / self.duration.as_secs_f64());
        deficit_bps.min(self.rate_bps as f64 * MAX_PACING_DEFICIT_SHARE)
    }

    pub fn has_added_queue(&self) -> bool {
        self.min_added_delay >= QUEUE_THRESHOLD
    }

    /// Also counts a short queue, and one that stood before the probe.
    pub fn get_path_state(&self) -> PathState {
        if self.has_jitter {
            PathState::Jitter
        } else if self.min_queue_delay >= QUEUE_THRESHOLD / 2 {
            PathState::Queue
        } else {
            PathState::Idle
        }
    }

    pub fn has_excessive_loss(&self) -> bool {
        self.compute_loss_ratio() > MAX_LOSS_RATIO
    }

    fn compute_loss_ratio(&self) -> f64 {
        let sent_bytes = self.rate_bps as f64 / 8.0 * self.duration.as_secs_f64();
        (self.lost_bytes as f64 / sent_bytes).clamp(0.0, 1.0)
    }
}
