//! Estimates a remote clock's offset from request and reply times.

use std::collections::VecDeque;

const WINDOW_LENGTH: usize = 4;
/// The change of the offset within a window that is still attributed to drift.
const MAX_DRIFT_US: i64 = 20_000;

#[derive(Clone, Copy, Debug, PartialEq)]
pub(crate) struct ClockSample {
    /// Remote time minus local time.
    pub offset_us: i64,
    /// Half the round trip, which bounds the error of `offset_us` on any asymmetric path.
    pub error_us: i64,
}

impl ClockSample {
    pub fn new(sent_at_us: i64, remote_time_us: i64, received_at_us: i64) -> Self {
        let midpoint_us = sent_at_us.midpoint(received_at_us);
        Self { offset_us: remote_time_us - midpoint_us, error_us: received_at_us - midpoint_us }
    }
}

#[derive(Default)]
pub(crate) struct ClockFilter {
    samples: VecDeque<ClockSample>,
}

impl ClockFilter {
    /// Returns the recent sample with the least error.
    pub fn add_sample(&mut self, sample: ClockSample) -> ClockSample {
        // A sample that contradicts the new one predates a step or slew of the remote clock.
        self.samples.retain(|old| {
            (old.offset_us - sample.offset_us).abs()
                <= old.error_us + sample.error_us + MAX_DRIFT_US
        });
        self.samples.truncate(WINDOW_LENGTH - 1);
        self.samples.push_front(sample);
        *self.samples.iter().min_by_key(|sample| sample.error_us).unwrap_or(&sample)
    }

    pub fn is_full(&self) -> bool {
        self.samples.len() == WINDOW_LENGTH
    }
}
