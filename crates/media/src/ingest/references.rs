//! Finds the intervals between pictures in which a loss cannot be told from a pause.
//!
//! After a loss in which `frame_num` wraps, or starts again at an IDR picture and reaches the expected
//! value, a decoder predicts from the pictures before the loss.

use std::collections::VecDeque;
use std::time::Duration;

use crate::codec::h264::PictureOrder;

/// Only after this many regular intervals does another one suggest the loss of an IDR picture.
/// Otherwise each `clear` of a source with a variable frame rate would wait for a keyframe.
const MIN_REGULAR_COUNT: u32 = 8;

/// The reference pictures of one stream since its latest keyframe.
#[derive(Default)]
pub(super) struct ReferenceHistory {
    /// The presentation times of those that a decoder may still hold, in decode order.
    times_us: VecDeque<i64>,
    min_interval_us: Option<i64>,
    /// The presentation time and the order of the latest picture.
    previous: (i64, PictureOrder),
    /// The latest time per picture, and how many consecutive intervals have matched the one before.
    cadence: (i64, u32),
}

impl ReferenceHistory {
    /// Takes each picture, with the part of its decode interval in which the input was idle. If that
    /// may hide a wrap of `frame_num` or an IDR picture, returns the age of the oldest reference picture.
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
        let may_lack_idr = self.detect_idr_gap(presentation_time_us, order, is_keyframe);
        let oldest_us =
            self.times_us.iter().copied().min().filter(|_| may_have_wrapped || may_lack_idr);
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

    /// Returns whether the picture breaks a constant frame rate by an interval that has room for an
    /// IDR picture and the references that its `frame_num` counts.
    fn detect_idr_gap(&mut self, time_us: i64, order: &PictureOrder, is_keyframe: bool) -> bool {
        let (previous_us, previous) = std::mem::replace(&mut self.previous, (time_us, *order));
        let (advance_us, (picture_us, regular_count)) = (time_us - previous_us, self.cadence);
        if is_keyframe {
            return false;
        }
        // `pic_order_cnt_lsb` counts fields, and is absent only without B-frames.
        let field_count =
            previous.count.zip(order.count).map_or(2, |((first, _), (last, modulus))| {
                (last - first + modulus / 2).rem_euclid(modulus) - modulus / 2
            });
        let is_regular = (2 * advance_us - field_count * picture_us).abs() < picture_us;
        self.cadence = (
            (2 * advance_us).checked_div(field_count).unwrap_or(0).clamp(0, u32::MAX.into()),
            if is_regular { regular_count.saturating_add(1) } else { 0 },
        );
        !is_regular
            && regular_count >= MIN_REGULAR_COUNT
            && advance_us > i64::from(order.frame_number) * picture_us
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Returns whether the loss of the IDR picture after a group of 33 names stale references.
    fn detect_lost_idr(get_time_us: fn(u32) -> i64) -> bool {
        let mut history = ReferenceHistory::default();
        let ages = (0..33).chain([34]).map(|index| {
            let order = PictureOrder {
                frame_number: index % 33 % 16,
                frame_number_modulus: 16,
                is_reference: true,
                max_reference_count: 1,
                ..PictureOrder::default()
            };
            history.record_picture(get_time_us(index), [40_000, 0], &order, index == 0)
        });
        Vec::from_iter(ages).pop().flatten().is_some()
    }

    #[test]
    fn a_lost_idr_picture_is_noticed_despite_jitter() {
        assert!(detect_lost_idr(|index| i64::from(index * 40_000 + index % 3 * 3_000)));
    }

    #[test]
    #[should_panic(expected = "the loss goes unnoticed")]
    fn known_issue_a_lost_idr_picture_goes_unnoticed_at_a_variable_frame_rate() {
        let get_time_us = |index| i64::from((index + index / 5) * 40_000);
        assert!(detect_lost_idr(get_time_us), "the loss goes unnoticed");
    }
}
