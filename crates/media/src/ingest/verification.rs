//! Decides whether the host knows how far an MPEG-TS encoder is behind real time.
//!
//! It does if it saw the encoder's start, or if the encoder's time continues one that was verified.
//! A new connection shows no stall that preceded it. See `journal/input-delay.md`.

use serde::{Deserialize, Serialize};

use super::timeline::{Point, Timeline};
use crate::mpegts::TIME_MODULUS_US;

/// ffmpeg starts at 1.4 s, and a refused UDP encoder is retried after 3 s.
const MAX_START_TIME_US: i64 = 5_000_000;
/// Decode times start below zero with B-frames.
const MIN_START_TIME_US: i64 = -1_000_000;
const MAX_CONTINUATION_ERROR_US: i64 = 1_000_000;
const STORED_RESOLUTION_US: u64 = 100_000;
/// The stored time of a running encoder lags by up to this much.
const DECODE_TIME_RESOLUTION_US: u64 = 4_000_000;
/// How far the first time after a stall may be past the stored one. A muxer may skip to a keyframe.
const MAX_RESUMPTION_GAP_US: i64 = 8_000_000;
const MAX_REPLACED_ENCODER_COUNT: usize = 4;

/// The times of the encoders of a stream.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct VerifiedTimeline {
    /// Session time minus decode time, for a punctual frame of the latest verified encoder.
    transit_us: Option<i64>,
    /// A later first time may be from the latest encoder, verified or not, after a stall.
    max_start_time_us: i64,
    /// The time that the latest encoder has reached.
    decode_time_us: Option<i64>,
    /// The last times of the encoders before it, newest first.
    #[serde(default)]
    replaced_times_us: [Option<i64>; MAX_REPLACED_ENCODER_COUNT],
}

impl Default for VerifiedTimeline {
    fn default() -> Self {
        Self {
            transit_us: None,
            max_start_time_us: MAX_START_TIME_US,
            decode_time_us: None,
            replaced_times_us: Default::default(),
        }
    }
}

/// Each connection extends the 33-bit times from its own first one.
fn subtract_times(first_us: i64, second_us: i64) -> i64 {
    let difference_us = first_us.saturating_sub(second_us).rem_euclid(TIME_MODULUS_US);
    (difference_us + TIME_MODULUS_US / 2) % TIME_MODULUS_US - TIME_MODULUS_US / 2
}

fn is_resumption(time_us: i64, last_time_us: i64) -> bool {
    (1..=MAX_RESUMPTION_GAP_US).contains(&subtract_times(time_us, last_time_us))
}

impl VerifiedTimeline {
    /// Returns the times after the encoder of `timeline` has reached `decode_time_us`.
    pub(super) fn follow_encoder(mut self, timeline: &Timeline, decode_time_us: i64) -> Self {
        let is_continued = |last_us: &i64| {
            is_resumption(decode_time_us + STORED_RESOLUTION_US.cast_signed(), *last_us)
        };
        let has_same_transit =
            timeline.is_verified && self.find_lateness_us(timeline.punctual_transit_us).is_some();
        if let Some(last_us) =
            self.decode_time_us.filter(|it| !has_same_transit && !is_continued(it))
        {
            self.replaced_times_us.rotate_right(1);
            self.replaced_times_us[0] = Some(last_us);
        }
        if timeline.is_verified {
            self.transit_us = Some(timeline.punctual_transit_us);
        } else if timeline.is_ambiguous {
            // On its next connection, this encoder would seem to continue the verified one.
            self.transit_us = None;
            self.replaced_times_us.iter_mut().for_each(|it| _ = it.take_if(|it| is_continued(it)));
        }
        let is_starting = (MIN_START_TIME_US..MAX_START_TIME_US).contains(&decode_time_us);
        let max_start_time_us = if is_starting { decode_time_us } else { MAX_START_TIME_US };
        Self { max_start_time_us, decode_time_us: Some(decode_time_us), ..self }
    }

    /// Returns whether a stored copy of `self` can stand in for `other`.
    pub fn is_close_to(&self, other: &Self) -> bool {
        let is_close = |times_us: [Option<i64>; 2], resolution_us| match times_us {
            [Some(first_us), Some(second_us)] => first_us.abs_diff(second_us) < resolution_us,
            [first_us, second_us] => first_us == second_us,
        };
        is_close([self.transit_us, other.transit_us], STORED_RESOLUTION_US)
            && is_close([self.decode_time_us, other.decode_time_us], DECODE_TIME_RESOLUTION_US)
            && self.max_start_time_us.abs_diff(other.max_start_time_us) < STORED_RESOLUTION_US
            && self.replaced_times_us == other.replaced_times_us
    }

    /// Returns whether `origin` may come from an encoder that stalled before another replaced it.
    pub(super) fn resumes_replaced_encoder(&self, origin: Point) -> bool {
        self.replaced_times_us.iter().flatten().any(|it| is_resumption(origin.encoder_us, *it))
    }

    /// Returns the transit of a punctual frame, if `origin` is the start of an encoder or `arrival`
    /// continues the latest verified one.
    pub(super) fn find_verified_transit_us(
        &self,
        origin: Option<Point>,
        arrival: Point,
    ) -> Option<i64> {
        let start_times_us = MIN_START_TIME_US..=self.max_start_time_us;
        let start = origin.filter(|origin| start_times_us.contains(&origin.encoder_us));
        (start.map(Point::offset_us))
            .or_else(|| Some(arrival.offset_us() - self.find_lateness_us(arrival.offset_us())?))
    }

    /// Returns `None` unless `transit_us` is that of the latest verified encoder.
    fn find_lateness_us(&self, transit_us: i64) -> Option<i64> {
        let lateness_us = subtract_times(transit_us, self.transit_us?);
        (lateness_us.abs() <= MAX_CONTINUATION_ERROR_US).then_some(lateness_us)
    }
}
