//! Derives the times of pictures that have none. MPEG-TS needs a PTS only every 700 ms.

use super::FrameTimes;
use crate::codec::h264::{AccessUnit, ParameterSetCache};

const DEFAULT_FRAME_INTERVAL_US: i64 = 33_333;
/// The times of two pictures that imply a longer interval span a pause or a discontinuity.
const MAX_FRAME_INTERVAL_US: i64 = 1_000_000;
/// Most encoders count fields.
const DEFAULT_COUNTS_PER_FRAME: i64 = 2;

/// The position of a picture in decode order and in presentation order.
#[derive(Clone, Copy, Default)]
struct Position {
    times: FrameTimes,
    number: i64,
    /// The picture order count, extended beyond its modulus.
    order_count: Option<i64>,
}

#[derive(Default)]
pub(super) struct PictureTimer {
    parameter_sets: ParameterSetCache,
    previous: Position,
    /// The latest picture that had times. An IDR picture ends the validity of its order count.
    anchor: Option<Position>,
    /// The greatest presentation time since the latest IDR picture.
    newest_presentation_us: i64,
    frame_interval_us: Option<i64>,
    /// The time that an increase of the order count by 1 stands for.
    count_interval_us: Option<i64>,
}

fn measure_interval(elapsed_us: i64, count: i64) -> Option<i64> {
    elapsed_us.checked_div(count).filter(|interval| (1..=MAX_FRAME_INTERVAL_US).contains(interval))
}

impl PictureTimer {
    /// Returns `times`, or those that follow from the picture's order. Call it for every picture.
    pub fn assign_times(&mut self, payload: &[u8], times: Option<FrameTimes>) -> FrameTimes {
        let access_unit = AccessUnit::parse(payload);
        self.parameter_sets.store_sets(&access_unit);
        let order = self.parameter_sets.parse_picture_order(&access_unit).unwrap_or_default();
        let previous = self.previous;
        let previous_count = previous.order_count.filter(|_| !access_unit.is_keyframe());
        let order_count = order.count.map(|(count, modulus)| {
            let lowest = previous_count.unwrap_or(count) - modulus / 2;
            lowest + (count - lowest).rem_euclid(modulus)
        });
        if let Some(anchor) = self.anchor.as_mut().filter(|_| previous_count.is_none()) {
            anchor.order_count = None;
        }
        let interval_us =
            self.frame_interval_us.or(order.frame_interval_us).unwrap_or(DEFAULT_FRAME_INTERVAL_US);
        let count_interval_us =
            self.count_interval_us.unwrap_or(interval_us / DEFAULT_COUNTS_PER_FRAME);
        let derived_times = FrameTimes {
            decode_us: previous.times.decode_us + interval_us,
            presentation_us: match order_count.zip(previous_count) {
                Some((count, previous_count)) => {
                    previous.times.presentation_us + (count - previous_count) * count_interval_us
                }
                None => self.newest_presentation_us + interval_us,
            },
        };
        let number = previous.number + 1;
        self.previous = Position { times: times.unwrap_or(derived_times), number, order_count };
        if times.is_some() {
            self.measure_intervals(self.previous);
        }
        let times = self.previous.times;
        if previous_count.is_none() || times.presentation_us > self.newest_presentation_us {
            self.newest_presentation_us = times.presentation_us;
        }
        times
    }

    fn measure_intervals(&mut self, position: Position) {
        let Some(anchor) = self.anchor.replace(position) else { return };
        let elapsed_us = position.times.decode_us - anchor.times.decode_us;
        self.frame_interval_us = measure_interval(elapsed_us, position.number - anchor.number)
            .or(self.frame_interval_us);
        if let Some((count, anchor_count)) = position.order_count.zip(anchor.order_count) {
            let elapsed_us = position.times.presentation_us - anchor.times.presentation_us;
            self.count_interval_us =
                measure_interval(elapsed_us, count - anchor_count).or(self.count_interval_us);
        }
    }
}
