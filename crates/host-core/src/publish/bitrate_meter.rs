//! Compares an encoder's output with its declared and planned bitrates.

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
/// A mean bitrate spans whole groups of pictures for at least this long, or else twice as long.
const MEAN_DURATION: Duration = Duration::from_secs(3);
/// A raised bitrate is a multiple of this fraction of the declared one. Each change is a new route.
const RAISE_STEP_DIVISOR: u64 = 8;
/// How long a raised bitrate outlasts the last mean that needed it.
const RAISE_HOLD_DURATION: Duration = Duration::from_secs(30);

/// The bitrate to plan for an encoder whose mean output exceeds the declared one.
///
/// None is lower than the declared one, because a silent voice or a still picture resumes at once.
#[derive(Default)]
pub(super) struct RaisedBitrate {
    /// The start of the current mean, and the bytes since then.
    window: Option<(MonotonicTime, usize)>,
    /// The bitrate, and when a mean last needed it.
    raise: Option<(u64, MonotonicTime)>,
}

impl RaisedBitrate {
    pub fn record_frame(
        &mut self,
        now: MonotonicTime,
        byte_count: usize,
        declared_bps: u64,
        is_keyframe: bool,
    ) {
        self.raise.take_if(|(raised_bps, _)| *raised_bps <= declared_bps);
        let (started_at, window_bytes) = *self.window.get_or_insert((now, 0));
        let elapsed = now - started_at;
        if elapsed < MEAN_DURATION * if is_keyframe { 1 } else { 2 } {
            self.window = Some((started_at, window_bytes + byte_count));
            return;
        }
        self.window = Some((now, byte_count));
        let mean_bps = window_bytes as f64 * 8.0 / elapsed.as_secs_f64();
        let needed_bps =
            (mean_bps as u64).next_multiple_of((declared_bps / RAISE_STEP_DIVISOR).max(1));
        self.raise.take_if(|(_, needed_at)| now - *needed_at > RAISE_HOLD_DURATION);
        if mean_bps > self.get_bitrate_bps().unwrap_or(declared_bps) as f64 * RATE_TOLERANCE {
            self.raise = Some((needed_bps, now));
        } else if let Some((raised_bps, needed_at)) = &mut self.raise
            && needed_bps >= *raised_bps
        {
            *needed_at = now;
        }
    }

    pub fn get_bitrate_bps(&self) -> Option<u64> {
        self.raise.map(|(bitrate_bps, _)| bitrate_bps)
    }
}

/// A token bucket, measured in seconds of the planned bitrate.
pub(super) struct BitrateMeter {
    pub raised: RaisedBitrate,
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
            raised: RaisedBitrate::default(),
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

    /// Returns whether the encoder has recently exceeded the declared bitrate.
    pub fn is_exceeded(&self, now: MonotonicTime) -> bool {
        now - self.last_excess_at < REPORT_DURATION || self.raised.raise.is_some()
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
    fn a_raised_bitrate_is_quantized_and_falls_only_after_the_hold_duration() {
        let (mut raised, mut time_us) = (RaisedBitrate::default(), 0);
        for (duration_s, actual_bps, expected_bps) in [
            (20, 1_730_000, None),
            (8, 2_100_000, Some(2_200_000)),
            (60, 2_300_000, Some(2_200_000)),
            (28, 0, Some(2_200_000)),
            (12, 1_900_000, Some(2_000_000)),
            (40, 1_600_000, None),
        ] {
            for index in 0..duration_s * 25 {
                let byte_count = actual_bps / 8 / 25;
                raised.record_frame(MonotonicTime(time_us), byte_count, 1_600_000, index % 50 == 0);
                time_us += 40_000;
            }
            assert_eq!(raised.get_bitrate_bps(), expected_bps, "actual_bps={actual_bps}");
        }
    }

    /// Records the frames `indices` of an encoder that declares 1.6 Mbps, at 25 frames a second
    /// with a keyframe every 2 s. None arrives before `resumes_at_us`.
    fn record_frames(
        raised: &mut RaisedBitrate,
        indices: std::ops::Range<i64>,
        actual_bps: usize,
        resumes_at_us: i64,
    ) {
        for index in indices {
            let now = MonotonicTime((index * 40_000).max(resumes_at_us));
            raised.record_frame(now, actual_bps / 8 / 25, 1_600_000, index % 50 == 0);
        }
    }

    #[test]
    #[should_panic(expected = "a pause of 350 ms raises the bitrate")]
    fn known_issue_a_short_pause_across_a_keyframe_raises_the_planned_bitrate() {
        let (mut raised, actual_bps) = (RaisedBitrate::default(), 1_648_000);
        record_frames(&mut raised, 0..200, actual_bps, 0);
        assert_eq!(raised.get_bitrate_bps(), None);
        record_frames(&mut raised, 200..350, actual_bps, 8_350_000);
        assert_eq!(raised.get_bitrate_bps(), None, "a pause of 350 ms raises the bitrate");
    }

    #[test]
    #[should_panic(expected = "an encoder at 102% keeps the raise for 120 s")]
    fn known_issue_a_tolerated_overshoot_keeps_a_raised_bitrate_forever() {
        let mut raised = RaisedBitrate::default();
        record_frames(&mut raised, 0..200, 1_780_000, 0);
        assert!(raised.get_bitrate_bps().is_some());
        record_frames(&mut raised, 200..3200, 1_632_000, 0);
        assert_eq!(raised.get_bitrate_bps(), None, "an encoder at 102% keeps the raise for 120 s");
    }

    #[test]
    fn keyframes_are_not_the_excess_of_an_encoder_over_its_bitrate() {
        assert!(list_excess_frames(5597).is_empty());
        let indices = list_excess_frames(7276);
        assert!(indices.len() > 50 && indices.iter().all(|index| index % 60 != 0), "{indices:?}");
    }
}
