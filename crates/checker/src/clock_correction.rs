//! Converts the times of one machine's records to the harness clock.

use crate::event::{Event, Record};

/// The assumed limit on the relative drift of two machines' clocks.
const MAX_DRIFT_PPM: u64 = 200;

struct ClockMeasurement<'a> {
    time_us: i64,
    offset_us: i64,
    error_us: &'a mut u32,
}

/// Replaces each measurement by its predecessor if that has the lower error, drift included.
fn propagate_accurate_offsets<'a, 'b: 'a>(
    measurements: impl Iterator<Item = &'a mut ClockMeasurement<'b>>,
) {
    let mut previous: Option<&ClockMeasurement> = None;
    for measurement in measurements {
        if let Some(previous) = previous {
            let elapsed_us = measurement.time_us.abs_diff(previous.time_us);
            let error_us =
                u64::from(*previous.error_us) + elapsed_us.div_ceil(1_000_000 / MAX_DRIFT_PPM);
            if error_us < u64::from(*measurement.error_us) {
                measurement.offset_us = previous.offset_us;
                *measurement.error_us = error_us as u32;
            }
        }
        previous = Some(measurement);
    }
}

/// Converts one file's times to harness time, and zeroes its offsets so that an export is not
/// corrected a second time.
pub fn correct_clock(records: &mut [Record]) {
    let mut measurements = Vec::new();
    for Record { time_us, event } in records.iter_mut() {
        if let Event::ClockMeasured { offset_us, error_us } = event {
            let offset_us = std::mem::take(offset_us);
            measurements.push(ClockMeasurement { time_us: *time_us, offset_us, error_us });
        }
    }
    measurements.sort_by_key(|measurement| measurement.time_us);
    propagate_accurate_offsets(measurements.iter_mut());
    propagate_accurate_offsets(measurements.iter_mut().rev());
    let offsets: Vec<_> =
        measurements.iter().map(|entry| (entry.time_us, entry.offset_us)).collect();
    for record in records {
        record.time_us += interpolate(&offsets, record.time_us).unwrap_or(0);
    }
}

/// Evaluates at `x` the piecewise linear function through the sorted `points`, which is constant
/// outside them. Returns `None` if `points` is empty.
pub fn interpolate(points: &[(i64, i64)], x: i64) -> Option<i64> {
    let index = points.partition_point(|point| point.0 <= x);
    match (points[..index].last(), points.get(index)) {
        (Some(&(x0, y0)), Some(&(x1, y1))) => {
            Some(y0 + (i128::from(y1 - y0) * i128::from(x - x0) / i128::from(x1 - x0)) as i64)
        }
        (before, after) => before.or(after).map(|point| point.1),
    }
}
