//! Maps an encoder's time to the session clock.
//!
//! One increasing, piecewise linear function serves all streams of an encoder. Frames with equal
//! presentation times therefore get equal timestamps whatever the correction, which preserves lip
//! sync, and reordered frames keep their presentation order.

use std::collections::VecDeque;

use trackmesh_protocol::time::SessionTimestamp;

use super::IngestError;

/// Longer than the 350 ms for which ffmpeg batches audio by default.
const WINDOW_US: i64 = 500_000;
/// Late arrival moves the mapping only after this many full windows, so that the backlog behind a
/// stall keeps its old timestamps and expires.
const CLOSED_WINDOW_COUNT: usize = 2;
/// The part of the delivery deadline that the slowest stream may lose inside the encoder.
const MAX_STREAM_SKEW_US: i64 = 80_000;
/// A larger error is corrected at once, a smaller one by slewing.
const STEP_THRESHOLD_US: i64 = 50_000;
/// Slewing changes intervals by at most 1 part in 500, ten times the drift of a poor oscillator.
const SLEW_DIVISOR: i64 = 500;
/// Timestamps never decrease, so a step back divides intervals by this until it is complete.
const COMPRESSION_FACTOR: i64 = 16;
/// A larger jump of the encoder's time is a discontinuity.
const MAX_JUMP_US: i64 = 2_000_000;
/// Exceeds the 5 s that ffmpeg reads ahead while it probes a live input.
const MAX_BURST_US: i64 = 10_000_000;
const MAX_POINT_COUNT: usize = 1024;

/// The range of transit, which is arrival time minus decode time, over `WINDOW_US`.
struct TransitWindow {
    opened_at_us: i64,
    min_us: i64,
    max_us: i64,
}

#[derive(Clone, Copy)]
struct Point {
    encoder_us: i64,
    session_us: i64,
}

/// The mapping between two discontinuities.
struct Timeline {
    /// The decode time and arrival time of the first frame.
    origin: Point,
    /// Increasing in both coordinates, and never empty.
    points: VecDeque<Point>,
    /// The open window, then the closed ones.
    windows: VecDeque<TransitWindow>,
    is_stepping: bool,
}

#[derive(Default)]
pub(super) struct EncoderClock {
    timeline: Option<Timeline>,
    /// The timestamps of a new timeline are greater than this.
    newest_timestamp: SessionTimestamp,
}

impl EncoderClock {
    pub fn record_timestamp(&mut self, timestamp: SessionTimestamp) {
        self.newest_timestamp = self.newest_timestamp.max(timestamp);
    }

    pub fn handle_discontinuity(&mut self) {
        self.timeline = None;
    }

    /// Returns the timestamp of a frame that arrived at `now`.
    pub fn map_frame(
        &mut self,
        now: SessionTimestamp,
        decode_time_us: i64,
        presentation_time_us: i64,
    ) -> Result<SessionTimestamp, IngestError> {
        let arrival = Point { encoder_us: decode_time_us, session_us: now.0.cast_signed() };
        self.timeline.take_if(|timeline| timeline.is_discontinuous(arrival));
        let floor_us = self.newest_timestamp.0.cast_signed();
        let timeline = self.timeline.get_or_insert_with(|| Timeline::new(arrival, floor_us));
        timeline.record_arrival(arrival)?;
        let session_us = timeline.map_time(presentation_time_us);
        let timestamp = SessionTimestamp(session_us.max(0).cast_unsigned());
        // A corrupt presentation time must not move the next timeline far into the future.
        if presentation_time_us - decode_time_us < MAX_JUMP_US {
            self.record_timestamp(timestamp);
        }
        Ok(timestamp)
    }

    /// Returns the delay that the slowest stream adds to the timestamps of all streams, or 0 while
    /// transit is unsteady, because an overloaded encoder then looks the same.
    pub fn get_skew_delay_us(&self) -> i64 {
        let steady_timeline = self.timeline.as_ref().filter(|timeline| timeline.is_steady());
        steady_timeline.map_or(0, Timeline::compute_skew_delay_us)
    }
}

impl Point {
    fn offset_us(self) -> i64 {
        self.session_us - self.encoder_us
    }
}

impl Timeline {
    fn new(origin: Point, floor_us: i64) -> Self {
        // Other streams may start earlier than the first frame, and must also be above the floor.
        let session_us = origin.session_us.max(floor_us + MAX_JUMP_US / SLEW_DIVISOR);
        let earliest = Point {
            encoder_us: origin.encoder_us - MAX_JUMP_US,
            session_us: (session_us - MAX_JUMP_US).max(floor_us + 1),
        };
        let points = [earliest, Point { session_us, ..origin }].into();
        Self { origin, points, windows: VecDeque::new(), is_stepping: false }
    }

    fn get_last_point(&self) -> Point {
        self.points[self.points.len() - 1]
    }

    fn is_settled(&self) -> bool {
        self.windows.len() > CLOSED_WINDOW_COUNT
    }

    fn is_steady(&self) -> bool {
        let limit_us = self.find_min_transit_us() + STEP_THRESHOLD_US;
        self.windows.iter().all(|window| window.min_us <= limit_us)
    }

    fn is_discontinuous(&self, arrival: Point) -> bool {
        arrival.encoder_us < self.get_last_point().encoder_us - MAX_JUMP_US
            || arrival.offset_us() < self.find_min_transit_us() - MAX_JUMP_US
    }

    fn record_arrival(&mut self, arrival: Point) -> Result<(), IngestError> {
        let (now_us, transit_us) = (arrival.session_us, arrival.offset_us());
        let lead_us = self.origin.offset_us() - transit_us;
        if lead_us > MAX_BURST_US + (now_us - self.origin.session_us) / 20 {
            return Err(IngestError::FasterThanRealTime { lead_ms: lead_us / 1000 });
        }
        match self.windows.front_mut().filter(|open| now_us - open.opened_at_us < WINDOW_US) {
            Some(window) => {
                window.min_us = window.min_us.min(transit_us);
                window.max_us = window.max_us.max(transit_us);
            }
            None => {
                self.windows.truncate(CLOSED_WINDOW_COUNT);
                let (min_us, max_us) = (transit_us, transit_us);
                self.windows.push_front(TransitWindow { opened_at_us: now_us, min_us, max_us });
            }
        }
        Ok(())
    }

    fn find_min_transit_us(&self) -> i64 {
        self.windows.iter().map(|window| window.min_us).min().unwrap_or(self.origin.offset_us())
    }

    fn compute_skew_delay_us(&self) -> i64 {
        let closed_windows = self.windows.iter().skip(1).filter(|_| self.is_settled());
        let skew_us = closed_windows.map(|window| window.max_us - window.min_us).min();
        (skew_us.unwrap_or(0) - MAX_STREAM_SKEW_US).max(0)
    }

    fn map_time(&mut self, encoder_us: i64) -> i64 {
        if encoder_us > self.get_last_point().encoder_us {
            self.append_point(encoder_us);
        }
        let index = self.points.partition_point(|point| point.encoder_us < encoder_us);
        let next = self.points[index];
        let Some(previous) = index.checked_sub(1).map(|index| self.points[index]) else {
            return encoder_us + next.offset_us();
        };
        let fraction =
            (next.encoder_us - encoder_us) as f64 / (next.encoder_us - previous.encoder_us) as f64;
        next.session_us - (fraction * (next.session_us - previous.session_us) as f64).round() as i64
    }

    fn append_point(&mut self, encoder_us: i64) {
        let last = self.get_last_point();
        let interval_us = encoder_us - last.encoder_us;
        let error_us = self.find_min_transit_us() + self.compute_skew_delay_us() - last.offset_us();
        self.is_stepping |= error_us.abs() > STEP_THRESHOLD_US || !self.is_settled();
        let correction_us = if self.is_stepping {
            error_us.max((interval_us / COMPRESSION_FACTOR).max(1) - interval_us)
        } else {
            error_us.clamp(-interval_us / SLEW_DIVISOR, interval_us / SLEW_DIVISOR)
        };
        self.is_stepping &= correction_us != error_us;
        if self.points.len() == MAX_POINT_COUNT {
            self.points.pop_front();
        }
        let session_us = last.session_us + interval_us + correction_us;
        self.points.push_back(Point { encoder_us, session_us });
    }
}
