//! Compares an encoder's output with its declared bitrate.

use std::time::Duration;

use trackmesh_protocol::time::MonotonicTime;

/// Encoders overshoot their target slightly.
const RATE_TOLERANCE: f64 = 1.1;
/// The bucket holds this much of the declared bitrate, enough for any usual keyframe.
const BURST_DURATION: Duration = Duration::from_millis(1500);
/// How long an excess frame keeps the track reported.
const REPORT_DURATION: Duration = Duration::from_secs(5);

/// A token bucket, measured in seconds of the declared bitrate.
pub(super) struct BitrateMeter {
    /// The time at which the bucket was or will be empty, given the frames so far.
    empty_at: MonotonicTime,
    last_excess_at: MonotonicTime,
}

impl Default for BitrateMeter {
    fn default() -> Self {
        Self { empty_at: MonotonicTime::MIN, last_excess_at: MonotonicTime::MIN }
    }
}

impl BitrateMeter {
    /// Records a frame, and returns whether it exceeds `bitrate_bps`.
    pub fn record_frame(
        &mut self,
        now: MonotonicTime,
        byte_count: usize,
        bitrate_bps: u64,
    ) -> bool {
        let cost = Duration::from_secs_f64(
            byte_count as f64 * 8.0 / (bitrate_bps.max(1) as f64 * RATE_TOLERANCE),
        );
        let empty_at = self.empty_at.max(now - BURST_DURATION) + cost;
        if empty_at > now {
            self.last_excess_at = now;
        } else {
            self.empty_at = empty_at;
        }
        empty_at > now
    }

    pub fn is_exceeded(&self, now: MonotonicTime) -> bool {
        now - self.last_excess_at < REPORT_DURATION
    }
}
