//! Measures how fast a queue emptied. A bottleneck cannot empty it faster than its capacity, but
//! a path that had only paused does.

use std::time::Duration;

use trackmesh_protocol::time::MonotonicTime;

use super::{DelayReport, OVERFLOW_LOSS_RATIO, QUEUE_THRESHOLD};

/// Follows the packets that were sent after one that waited in the queue.
pub struct DrainMeter {
    /// When that packet left the queue.
    pub started_at: MonotonicTime,
    initial_uplink_bytes: u64,
    lost_bytes: i64,
}

impl DrainMeter {
    /// `queue_delay` is the part of the delay in `report` that all links share.
    pub fn new(report: &DelayReport, queue_delay: Duration) -> Self {
        Self {
            started_at: report.get_send_time() + queue_delay,
            initial_uplink_bytes: report.interval.last_packet.uplink_bytes,
            lost_bytes: 0,
        }
    }

    pub fn record_loss(&mut self, report: &DelayReport) {
        self.lost_bytes += report.interval.lost_bytes;
    }

    /// Returns whether `report` describes a later packet that met no queue.
    pub fn is_drained(&self, report: &DelayReport) -> bool {
        report.queue_delay < QUEUE_THRESHOLD
            && report.interval.last_packet.uplink_bytes > self.initial_uplink_bytes
    }

    /// Returns a lower bound of the rate at which the queue emptied before the packet of `report`,
    /// or `None` if it overflowed instead.
    pub fn compute_rate_bps(&self, report: &DelayReport) -> Option<f64> {
        let uplink_bytes = report.interval.last_packet.uplink_bytes;
        let sent_bytes = uplink_bytes.checked_sub(self.initial_uplink_bytes)? as f64;
        // The added time covers the jitter of both delays.
        let duration =
            report.get_departure_time() - self.started_at + QUEUE_THRESHOLD + report.jitter_delay;
        ((self.lost_bytes as f64) < sent_bytes * OVERFLOW_LOSS_RATIO)
            .then(|| sent_bytes * 8.0 / duration.as_secs_f64())
    }
}
