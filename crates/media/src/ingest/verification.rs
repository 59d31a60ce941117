//! Decides whether the host knows how far an MPEG-TS encoder is behind real time.
//!
//! It does if it saw the encoder's start, or if the encoder's time continues one that was verified.
//! A new connection shows no stall that preceded it. See `journal/input-delay.md`.

use serde::{Deserialize, Serialize};

use super::timeline::Point;
use crate::mpegts::TIME_MODULUS_US;

/// ffmpeg starts at 1.4 s, and a refused UDP encoder is retried after 3 s.
const MAX_START_TIME_US: i64 = 5_000_000;
/// Decode times start below zero with B-frames.
const MIN_START_TIME_US: i64 = -1_000_000;
const MAX_CONTINUATION_ERROR_US: i64 = 1_000_000;
const STORED_RESOLUTION_US: u64 = 100_000;

/// The time of the latest verified encoder of a stream.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct VerifiedTimeline {
    /// Session time minus decode time, for a punctual frame.
    transit_us: i64,
    /// A later first time may be from the latest encoder, verified or not, after a stall.
    max_start_time_us: i64,
}

impl VerifiedTimeline {
    pub(super) fn new(transit_us: i64, decode_time_us: i64) -> Self {
        let is_starting = (MIN_START_TIME_US..MAX_START_TIME_US).contains(&decode_time_us);
        let max_start_time_us = if is_starting { decode_time_us } else { MAX_START_TIME_US };
        Self { transit_us, max_start_time_us }
    }

    /// Returns the timeline after an unverified encoder has reached `decode_time_us`.
    pub(super) fn with_decode_time(self, decode_time_us: i64) -> Self {
        Self::new(self.transit_us, decode_time_us)
    }

    /// Returns whether a stored copy of `self` can stand in for `other`.
    pub fn is_close_to(&self, other: &Self) -> bool {
        self.transit_us.abs_diff(other.transit_us) < STORED_RESOLUTION_US
            && self.max_start_time_us.abs_diff(other.max_start_time_us) < STORED_RESOLUTION_US
    }
}

/// Returns the transit of a punctual frame, if `origin` is the start of an encoder or `arrival`
/// continues `earlier`.
pub(super) fn find_verified_transit_us(
    origin: Option<Point>,
    arrival: Point,
    earlier: Option<VerifiedTimeline>,
) -> Option<i64> {
    let max_start_time_us = earlier.map_or(MAX_START_TIME_US, |it| it.max_start_time_us);
    if let Some(origin) = origin
        && (MIN_START_TIME_US..=max_start_time_us).contains(&origin.encoder_us)
    {
        return Some(origin.offset_us());
    }
    // Each connection extends the 33-bit times from its own first one.
    let difference_us = arrival.offset_us().saturating_sub(earlier?.transit_us);
    let lateness_us = (difference_us.rem_euclid(TIME_MODULUS_US) + MAX_CONTINUATION_ERROR_US)
        % TIME_MODULUS_US
        - MAX_CONTINUATION_ERROR_US;
    (lateness_us <= MAX_CONTINUATION_ERROR_US).then(|| arrival.offset_us() - lateness_us)
}
