//! Finds the end of input that has waited for the host. A new timeline would take such frames for
//! current ones, and so apply the wrong edits to them.

use std::collections::BTreeMap;

use trackmesh_protocol::time::MonotonicTime;

use super::SourceFrame;

/// Input is still catching up while it gains `MIN_GAIN_US` on real time within `WINDOW_US`.
const MIN_GAIN_US: i64 = 20_000;
const WINDOW_US: i64 = 200_000;
/// Input that stays faster than real time is left to the timeline, which refuses it.
const MAX_DURATION_US: i64 = 10_000_000;

pub struct BacklogDetector {
    started_at: MonotonicTime,
    last_gain_at: MonotonicTime,
    /// Arrival time minus decode time at the latest gain, by stream index.
    transits_us: BTreeMap<usize, i64>,
}

impl BacklogDetector {
    pub fn new(now: MonotonicTime) -> Self {
        Self { started_at: now, last_gain_at: now, transits_us: BTreeMap::new() }
    }

    /// Returns whether `frame` may belong to the backlog.
    pub fn record_frame(&mut self, now: MonotonicTime, frame: &SourceFrame) -> bool {
        let transit_us = now.0 - frame.decode_time_us;
        let previous_us = self.transits_us.entry(frame.stream_index).or_insert(i64::MAX);
        if transit_us < *previous_us - MIN_GAIN_US {
            (*previous_us, self.last_gain_at) = (transit_us, now);
        }
        now.0 - self.last_gain_at.0 < WINDOW_US && now.0 - self.started_at.0 < MAX_DURATION_US
    }
}
