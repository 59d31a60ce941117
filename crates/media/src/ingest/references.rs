//! Finds the intervals between pictures in which a loss cannot be told from a pause.
//!
//! After a loss in which `frame_num` wraps, a decoder predicts from the pictures before the loss.

use std::collections::VecDeque;
use std::time::Duration;

use crate::codec::h264::PictureOrder;

/// The reference pictures of one stream since its latest keyframe.
#[derive(Default)]
pub(super) struct ReferenceHistory {
    /// The presentation times of those that a decoder may still hold, in decode order.
    times_us: VecDeque<i64>,
    min_interval_us: Option<i64>,
}

impl ReferenceHistory {
    /// Takes each picture, with the part of its decode interval in which the input was idle. If that
    /// may hide a wrap of `frame_num`, returns the age of the oldest reference picture.
    pub fn record_picture(
        &mut self,
        presentation_time_us: i64,
        [interval_us, idle_us]: [i64; 2],
        order: &PictureOrder,
        is_keyframe: bool,
    ) -> Option<Duration> {
        if is_keyframe {
            self.times_us.clear();
        }
        // The slack covers rounded times, and the audio that precedes and follows the loss.
        let may_have_wrapped = self.min_interval_us.is_some_and(|min_us| {
            idle_us / min_us >= i64::from(order.frame_number_modulus) * 3 / 4
        });
        let oldest_us = self.times_us.iter().copied().min().filter(|_| may_have_wrapped);
        if interval_us > 0 {
            self.min_interval_us = Some(interval_us.min(self.min_interval_us.unwrap_or(i64::MAX)));
        }
        if order.is_reference {
            self.times_us.push_back(presentation_time_us);
            let excess = self.times_us.len().saturating_sub(order.max_reference_count as usize);
            self.times_us.drain(..excess);
        }
        oldest_us
            .map(|it| Duration::from_micros((presentation_time_us - it).max(0).cast_unsigned()))
    }
}
