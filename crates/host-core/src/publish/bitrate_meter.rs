//! Compares an encoder's output with its declared bitrate.

use std::time::Duration;

use trackmesh_protocol::time::MonotonicTime;

/// Encoders overshoot their target slightly.
const RATE_TOLERANCE: f64 = 1.1;
/// The bucket holds this much of the declared bitrate, enough for any usual keyframe.
const BURST_DURATION: Duration = Duration::from_millis(1500);
/// How long an excess frame keeps the track reported.
const REPORT_DURATION: Duration = Duration::from_secs(5);
/// A shorter group of pictures was probably ended by a keyframe request, so it shows no rate.
const MIN_MEASURED_INTERVAL: Duration = Duration::from_millis(900);

/// A token bucket, measured in seconds of the declared bitrate.
pub(super) struct BitrateMeter {
    /// The time at which the bucket was or will be empty, given the frames so far.
    empty_at: MonotonicTime,
    last_excess_at: MonotonicTime,
    last_keyframe_at: MonotonicTime,
    keyframe_interval: Duration,
    /// The cost of the frames since `last_keyframe_at`, excess ones included.
    group_cost: Duration,
    /// The reserve at the end of `keyframe_interval`; zero unless the previous group was over the bitrate.
    max_reserve: Duration,
}

impl Default for BitrateMeter {
    fn default() -> Self {
        Self {
            empty_at: MonotonicTime::MIN,
            last_excess_at: MonotonicTime::MIN,
            last_keyframe_at: MonotonicTime::MIN,
            keyframe_interval: Duration::MAX,
            group_cost: Duration::ZERO,
            max_reserve: Duration::ZERO,
        }
    }
}

impl BitrateMeter {
    /// Records a frame, and returns whether it exceeds `bitrate_bps`.
    pub fn record_frame(
        &mut self,
        now: MonotonicTime,
        byte_count: usize,
        bitrate_bps: u64,
        is_keyframe: bool,
    ) -> bool {
        let cost = Duration::from_secs_f64(
            byte_count as f64 * 8.0 / (bitrate_bps.max(1) as f64 * RATE_TOLERANCE),
        );
        let empty_at = self.empty_at.max(now - BURST_DURATION) + cost;
        if is_keyframe {
            self.keyframe_interval = now - std::mem::replace(&mut self.last_keyframe_at, now);
            let is_over_bitrate = std::mem::take(&mut self.group_cost) > self.keyframe_interval
                && self.keyframe_interval >= MIN_MEASURED_INTERVAL;
            self.max_reserve =
                if is_over_bitrate { (cost * 2).min(BURST_DURATION / 2) } else { Duration::ZERO };
        }
        self.group_cost = self.group_cost.saturating_add(cost);
        let is_excess = empty_at + self.compute_keyframe_reserve(now) > now;
        if is_excess {
            self.last_excess_at = now;
        } else {
            self.empty_at = empty_at;
        }
        is_excess
    }

    /// Returns the part of the bucket that is kept for the next keyframe. As the largest frame, that
    /// would otherwise be the excess in every group of pictures.
    fn compute_keyframe_reserve(&self, now: MonotonicTime) -> Duration {
        let elapsed = (now - self.last_keyframe_at).min(self.keyframe_interval);
        if elapsed.is_zero() {
            return Duration::ZERO;
        }
        self.max_reserve.mul_f64(elapsed.div_duration_f64(self.keyframe_interval))
    }

    pub fn is_exceeded(&self, now: MonotonicTime) -> bool {
        now - self.last_excess_at < REPORT_DURATION
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Returns the indices of the excess frames of 20 s at 30 frames a second, declared as 1.5 Mbps.
    fn list_excess_frames(frame_bytes: usize) -> Vec<i64> {
        let mut meter = BitrateMeter::default();
        let indices = (0..600).filter(|index| {
            let is_keyframe = index % 60 == 0;
            let byte_count = frame_bytes * if is_keyframe { 8 } else { 1 };
            meter.record_frame(MonotonicTime(index * 33_333), byte_count, 1_500_000, is_keyframe)
        });
        indices.collect()
    }

    #[test]
    fn keyframes_are_not_the_excess_of_an_encoder_over_its_bitrate() {
        assert!(list_excess_frames(5597).is_empty());
        let indices = list_excess_frames(7276);
        assert!(indices.len() > 50 && indices.iter().all(|index| index % 60 != 0), "{indices:?}");
    }
}
