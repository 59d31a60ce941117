//! Derives decode times, which frames do not carry, from presentation times.

use std::cmp::Reverse;
use std::collections::BinaryHeap;

/// Keeps decode times distinct in containers that count milliseconds.
pub(super) const MIN_INTERVAL_US: i64 = 1_000;
/// An older presentation time precedes a gap in the stream.
const MAX_REORDER_TIME_US: i64 = 500_000;

/// The decode time of frame `n` is the presentation time that ranks `n - reorder_depth`.
#[derive(Default)]
pub(super) struct DecodeTimeGenerator {
    reorder_depth: usize,
    unused_times_us: BinaryHeap<Reverse<i64>>,
    next_min_time_us: i64,
    is_at_keyframe: bool,
}

impl DecodeTimeGenerator {
    pub fn handle_keyframe(&mut self, reorder_depth: u32) {
        self.reorder_depth = reorder_depth as usize;
        self.is_at_keyframe = true;
    }

    /// The results increase strictly.
    pub fn generate_decode_time(&mut self, presentation_time_us: i64) -> i64 {
        let unused = &mut self.unused_times_us;
        let oldest_us = presentation_time_us.saturating_sub(MAX_REORDER_TIME_US);
        if std::mem::take(&mut self.is_at_keyframe)
            && (unused.len() != self.reorder_depth || unused.iter().all(|time| time.0 < oldest_us))
        {
            let leads_us = (1..=self.reorder_depth as i64).map(|rank| rank * MIN_INTERVAL_US);
            *unused =
                leads_us.map(|lead| Reverse(presentation_time_us.saturating_sub(lead))).collect();
        }
        unused.push(Reverse(presentation_time_us));
        let earliest_us = unused.pop().map_or(presentation_time_us, |time| time.0);
        let decode_time_us = earliest_us.max(self.next_min_time_us);
        self.next_min_time_us = decode_time_us.saturating_add(MIN_INTERVAL_US);
        decode_time_us
    }
}
