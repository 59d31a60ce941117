//! Examines H.264 that a client publishes frame by frame, without a container.

use std::time::Duration;

use super::pipeline::MAX_CONTIGUOUS_INTERVAL_US;
use super::references::ReferenceHistory;
use crate::codec::h264::{AccessUnit, ParameterSetCache};

/// A shorter interval is a burst of arrivals, and no frame rate.
const MIN_INTERVAL_US: i64 = 8_000;

/// The fields are those of [`super::TrackFrame`].
#[derive(Default)]
pub struct PictureProperties {
    pub is_recovery_point: bool,
    pub stale_reference_age: Option<Duration>,
}

#[derive(Default)]
pub struct PictureInspector {
    sets: ParameterSetCache,
    references: ReferenceHistory,
    /// The time of the latest picture, and the greatest one since a keyframe.
    times_us: Option<[i64; 2]>,
}

impl PictureInspector {
    /// Takes each frame, with its presentation time or else the time of its arrival.
    pub fn inspect_picture(&mut self, time_us: i64, payload: &[u8]) -> PictureProperties {
        let unit = AccessUnit::parse(payload);
        self.sets.store_sets(&unit);
        let is_keyframe = unit.is_keyframe();
        let stale_reference_age = self.sets.parse_picture_order(&unit).and_then(|order| {
            let [previous_us, newest_us] = self.times_us.unwrap_or([time_us; 2]);
            let is_newest = is_keyframe || time_us > newest_us;
            self.times_us = Some([time_us, if is_newest { time_us } else { newest_us }]);
            let interval_us = match (time_us - previous_us).abs() {
                0 => 0,
                interval_us => interval_us.max(MIN_INTERVAL_US),
            };
            let idle_us = Some(time_us - newest_us).filter(|it| *it > MAX_CONTIGUOUS_INTERVAL_US);
            let intervals_us = [interval_us, idle_us.unwrap_or(0)];
            self.references.record_picture(time_us, intervals_us, &order, is_keyframe)
        });
        // A later reader has no parameter sets.
        let is_recovery_point =
            !is_keyframe && unit.is_recovery_point() && unit.parse_format().is_some();
        PictureProperties { is_recovery_point, stale_reference_age }
    }
}
