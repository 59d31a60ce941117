//! Compares an encoder's output with its declared and planned bitrates.

use std::collections::VecDeque;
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
/// How long a raised bitrate outlasts the last mean that needed it. That is two of the longest means.
const RAISE_HOLD_DURATION: Duration = Duration::from_secs(12);
/// A raise that returns within this time of its last mean doubles the hold, up to this long.
const MAX_RAISE_HOLD_DURATION: Duration = Duration::from_secs(48);

/// The bitrate to plan for an encoder whose mean output exceeds the declared one.
///
/// None is lower than the declared one, because a silent voice or a still picture resumes at once.
#[derive(Default)]
pub(super) struct RaisedBitrate {
    /// The start of the current mean, and the bytes since then.
    window: Option<(MonotonicTime, usize)>,
    /// The duration and the bytes of the previous mean.
    previous_window: (Duration, usize),
    /// The bitrate that each recent mean above the tolerance needed, and the end of that mean.
    needed_bitrates: VecDeque<(u64, MonotonicTime)>,
    /// The end of the latest of those means, which outlasts its entry.
    needed_at: Option<MonotonicTime>,
    hold_duration: Duration,
    /// The frames since the latest keyframe, that one included.
    group_frame_count: u64,
    /// Those of the latest group of pictures that no request shortened.
    own_group_frame_count: u64,
}

impl RaisedBitrate {
    /// `is_requested` holds while a subscriber waits for a keyframe. If the encoder sends that early,
    /// it does not count, because one subscriber's loss would raise the bitrate for all.
    pub fn record_frame(
        &mut self,
        now: MonotonicTime,
        byte_count: usize,
        declared_bps: u64,
        is_keyframe: bool,
        is_requested: bool,
    ) {
        let byte_count = if is_keyframe && self.end_group(is_requested) { 0 } else { byte_count };
        self.group_frame_count += 1;
        self.needed_bitrates
            .retain(|&(bps, time)| bps > declared_bps && now - time <= self.hold_duration);
        let (started_at, window_bytes) = *self.window.get_or_insert((now, 0));
        let elapsed = now - started_at;
        if elapsed < MEAN_DURATION * if is_keyframe { 1 } else { 2 } {
            self.window = Some((started_at, window_bytes + byte_count));
            return;
        }
        self.window = Some((now, byte_count));
        let (previous_duration, previous_bytes) =
            std::mem::replace(&mut self.previous_window, (elapsed, window_bytes));
        let mean_bps = window_bytes as f64 * 8.0 / elapsed.as_secs_f64();
        // A pause moves time from one mean to the previous one, but adds no bytes to the two.
        let joint_bps = (previous_bytes + window_bytes) as f64 * 8.0
            / (previous_duration + elapsed).as_secs_f64();
        let is_above = |bitrate_bps| mean_bps.min(joint_bps) > bitrate_bps as f64 * RATE_TOLERANCE;
        if is_above(declared_bps) {
            let needed_bps =
                (mean_bps as u64).next_multiple_of((declared_bps / RAISE_STEP_DIVISOR).max(1));
            let limit_bps = self.get_bitrate_bps(now).filter(|raised_bps| !is_above(*raised_bps));
            self.needed_bitrates.push_back((needed_bps.min(limit_bps.unwrap_or(u64::MAX)), now));
            self.hold_duration = match self.needed_at.replace(now).map(|time| now - time) {
                Some(gap) if gap <= self.hold_duration => self.hold_duration,
                Some(gap) if gap <= MAX_RAISE_HOLD_DURATION => 2 * self.hold_duration,
                _ => RAISE_HOLD_DURATION,
            };
        }
    }

    /// Returns whether a request has shortened the group of pictures that a keyframe now ends.
    fn end_group(&mut self, is_requested: bool) -> bool {
        let frame_count = std::mem::take(&mut self.group_frame_count);
        let is_early =
            is_requested && frame_count as f64 * RATE_TOLERANCE < self.own_group_frame_count as f64;
        if !is_early {
            self.own_group_frame_count = frame_count;
        }
        is_early
    }

    /// A raise also expires without frames, which the stage does not encode for a shed rendition.
    pub fn get_bitrate_bps(&self, now: MonotonicTime) -> Option<u64> {
        let recent = self.needed_bitrates.iter().filter(|it| now - it.1 <= self.hold_duration);
        recent.map(|(bitrate_bps, _)| *bitrate_bps).max()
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
        now - self.last_excess_at < REPORT_DURATION || self.raised.get_bitrate_bps(now).is_some()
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
        let (mut raised, mut first_index) = (RaisedBitrate::default(), 0);
        for (duration_s, actual_bps, expected_bps) in [
            (20, 1_730_000, None),
            (8, 2_100_000, Some(2_200_000)),
            (60, 2_300_000, Some(2_200_000)),
            (12, 1_900_000, Some(2_200_000)),
            (4, 1_900_000, Some(2_000_000)),
            (8, 0, Some(2_000_000)),
            (8, 1_600_000, None),
        ] {
            let indices = first_index..first_index + duration_s * 25;
            first_index = indices.end;
            assert_eq!(record_frames(&mut raised, indices, actual_bps, 0), expected_bps);
        }
    }

    /// Records the frames `indices` of an encoder that declares 1.6 Mbps, at 25 frames a second
    /// with a keyframe every 2 s. None arrives before `resumes_at_us`. Returns the raised bitrate.
    fn record_frames(
        raised: &mut RaisedBitrate,
        indices: std::ops::Range<i64>,
        actual_bps: usize,
        resumes_at_us: i64,
    ) -> Option<u64> {
        let mut now = MonotonicTime(0);
        for index in indices {
            now = MonotonicTime((index * 40_000).max(resumes_at_us));
            raised.record_frame(now, actual_bps / 8 / 25, 1_600_000, index % 50 == 0, false);
        }
        raised.get_bitrate_bps(now)
    }

    #[test]
    fn no_pause_raises_the_planned_bitrate() {
        for pause_ms in [350, 1000, 2500, 7000] {
            for paused_index in 100..200 {
                let (mut raised, actual_bps) = (RaisedBitrate::default(), 1_680_000);
                record_frames(&mut raised, 0..paused_index, actual_bps, 0);
                let resumes_at_us = paused_index * 40_000 + pause_ms * 1000;
                for index in paused_index..700 {
                    let raised_bps =
                        record_frames(&mut raised, index..index + 1, actual_bps, resumes_at_us);
                    assert_eq!(raised_bps, None, "pause_ms={pause_ms} paused_index={paused_index}");
                }
            }
        }
    }

    #[test]
    fn neither_a_tolerated_overshoot_nor_a_lack_of_frames_keeps_a_raised_bitrate() {
        let mut raised = RaisedBitrate::default();
        assert!(record_frames(&mut raised, 0..201, 1_780_000, 0).is_some());
        assert_eq!(raised.get_bitrate_bps(MonotonicTime(20_100_000)), None);
        assert_eq!(record_frames(&mut raised, 201..505, 1_632_000, 0), None);
    }

    #[test]
    fn only_the_keyframes_that_a_request_brings_forward_raise_no_planned_bitrate() {
        for (first_group_frame_count, is_requested, expected_bps) in
            [(100, true, None), (100, false, Some(2_200_000)), (25, true, Some(2_200_000))]
        {
            let (mut raised, mut now) = (RaisedBitrate::default(), MonotonicTime(0));
            for index in 0..300 {
                let is_keyframe = index % 25 == 0 && !(1..first_group_frame_count).contains(&index);
                now += Duration::from_millis(40);
                let byte_count = if is_keyframe { 64_000 } else { 8000 };
                raised.record_frame(now, byte_count, 1_600_000, is_keyframe, is_requested);
            }
            assert_eq!(raised.get_bitrate_bps(now), expected_bps);
        }
    }

    #[test]
    fn a_raise_outlasts_the_gaps_between_recurring_bursts_and_then_expires() {
        for period_s in [24, 40, 48] {
            let mut raised = RaisedBitrate::default();
            for second in 0..6 * period_s {
                let actual_bps = if second % period_s < 8 { 2_560_000 } else { 1_600_000 };
                let indices = second * 25..(second + 1) * 25;
                let is_raised = record_frames(&mut raised, indices, actual_bps, 0).is_some();
                assert!(is_raised || second < 3 * period_s, "period_s={period_s} second={second}");
            }
            let indices = 6 * period_s * 25..(6 * period_s + 48) * 25;
            assert_eq!(record_frames(&mut raised, indices, 1_600_000, 0), None);
        }
    }

    #[test]
    #[should_panic(expected = "the raise has expired before the second burst")]
    fn known_issue_the_second_burst_of_an_encoder_meets_its_declared_bitrate() {
        let mut raised = RaisedBitrate::default();
        assert!(record_frames(&mut raised, 0..200, 2_560_000, 0).is_some());
        let raised_bps = record_frames(&mut raised, 200..600, 1_600_000, 0);
        assert!(raised_bps.is_some(), "the raise has expired before the second burst");
    }

    #[test]
    fn keyframes_are_not_the_excess_of_an_encoder_over_its_bitrate() {
        assert!(list_excess_frames(5597).is_empty());
        let indices = list_excess_frames(7276);
        assert!(indices.len() > 50 && indices.iter().all(|index| index % 60 != 0), "{indices:?}");
    }
}
