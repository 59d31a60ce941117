//! Detects a token bucket, whose burst lets a short probe pass above the sustained rate.

use std::time::Duration;

use trackmesh_protocol::time::MonotonicTime;

/// An increase has failed if the previous capacity returns within this time.
const FAILED_INCREASE_TIME: Duration = Duration::from_secs(10);
/// Two capacities that differ by at most this share are the same.
const CAPACITY_TOLERANCE: f64 = 0.15;
/// A single failure may be a second dip of the capacity.
const MIN_FAILURE_COUNT: u32 = 2;
const MIN_LONG_PROBE_DURATION: Duration = Duration::from_secs(1);
/// Each further failure doubles that duration, at most this often.
const MAX_DOUBLING_COUNT: u32 = 3;

#[derive(Default)]
pub struct ShaperDetector {
    /// The capacity that the last decrease measured.
    capacity_bps: f64,
    /// The latest increase since that decrease.
    increased_at: Option<MonotonicTime>,
    /// The consecutive increases that have failed.
    failure_count: u32,
}

impl ShaperDetector {
    pub fn record_increase(&mut self, now: MonotonicTime) {
        self.increased_at = Some(now);
    }

    /// `estimate_bps` is the estimate before the decrease.
    pub fn record_decrease(&mut self, now: MonotonicTime, capacity_bps: f64, estimate_bps: u64) {
        let previous_bps = std::mem::replace(&mut self.capacity_bps, capacity_bps);
        let Some(increased_at) = self.increased_at.take() else { return };
        if now - increased_at >= FAILED_INCREASE_TIME
            || (capacity_bps - previous_bps).abs() > previous_bps * CAPACITY_TOLERANCE
        {
            self.failure_count = 0;
        } else if capacity_bps < estimate_bps as f64 * (1.0 - CAPACITY_TOLERANCE) {
            self.failure_count = self.failure_count.saturating_add(1);
        }
    }

    /// Returns how long the next probe must last to empty the bucket, if one is suspected.
    pub fn get_long_probe_duration(&self) -> Option<Duration> {
        let doubling_count = self.failure_count.checked_sub(MIN_FAILURE_COUNT)?;
        (self.increased_at.is_none())
            .then(|| MIN_LONG_PROBE_DURATION * (1 << doubling_count.min(MAX_DOUBLING_COUNT)))
    }
}
