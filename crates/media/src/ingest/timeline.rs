//! One increasing, piecewise linear function from an encoder's time to the session clock.
//!
//! Frames with equal presentation times get equal timestamps whatever the correction, which
//! preserves lip sync, and reordered frames keep their presentation order.

use std::collections::VecDeque;

use super::IngestError;

/// Longer than the 350 ms for which ffmpeg batches audio by default.
const WINDOW_US: i64 = 500_000;
/// Late arrival moves the mapping only after this many full windows, so that the backlog behind a
/// stall keeps its old timestamps and expires.
const CLOSED_WINDOW_COUNT: usize = 2;
/// Transit is steady while it changes by at most this fraction of the elapsed time. It exceeds the
/// 5% by which ffmpeg's `-re` gains on a file, whose frames have no capture time.
const STEADY_TRANSIT_DIVISOR: i64 = 14;
/// Transit that swings without a trend for this many windows is jitter, and not a backlog.
const JITTER_WINDOW_COUNT: usize = 5;
/// The delay for an encoder's buffering outlasts its cause by this many windows.
const MAX_WINDOW_COUNT: usize = 20;
/// Until this many windows have passed, a burst may not yet include the lag of the slowest stream.
const STARTUP_WINDOW_COUNT: usize = 8;
/// The part of the delivery deadline that the slowest stream may lose inside the encoder.
const MAX_STREAM_SKEW_US: i64 = 80_000;
/// An older frame has too little of the delivery deadline left to cross a network.
pub(crate) const MAX_ARRIVAL_AGE_US: i64 = 300_000;
/// A larger error is corrected at once, a smaller one by slewing.
const STEP_THRESHOLD_US: i64 = 50_000;
/// Slewing changes intervals by at most 1 part in 500, ten times the drift of a poor oscillator.
const SLEW_DIVISOR: i64 = 500;
/// Timestamps never decrease, so a step back divides intervals by this until it is complete.
const COMPRESSION_FACTOR: i64 = 16;
/// A larger jump of the encoder's time is a discontinuity.
pub(super) const MAX_JUMP_US: i64 = 2_000_000;
/// Exceeds the 5 s that ffmpeg reads ahead while it probes a live input.
const MAX_BURST_US: i64 = 10_000_000;
/// A delay up to this ends by slewing while there is sound, from which a step back would cut as much.
const MAX_RETAINED_DELAY_US: i64 = 400_000;
const MAX_POINT_COUNT: usize = 1024;

/// The transit, which is arrival time minus decode time, of the frames of `WINDOW_US`.
#[derive(Default)]
struct TransitWindow {
    opened_at_us: i64,
    min_us: i64,
    max_us: i64,
    /// The least transit without the time for which the demuxer held a frame.
    min_input_us: i64,
    /// The greatest fall of transit. An overloaded encoder, whose transit only rises, has none.
    burst_us: i64,
    /// The greatest lateness over `MAX_ARRIVAL_AGE_US` that buffering explains.
    buffering_us: i64,
}

#[derive(Clone, Copy, PartialEq)]
pub(super) struct Point {
    pub encoder_us: i64,
    pub session_us: i64,
}

/// The mapping of the streams whose times are related, between two discontinuities.
pub(super) struct Timeline {
    /// The decode time and arrival time of the first frame.
    pub origin: Point,
    /// The greatest decode time, and the latest arrival time.
    pub frontier: Point,
    /// Increasing in both coordinates, and never empty.
    points: VecDeque<Point>,
    /// The open window, then the closed ones.
    windows: VecDeque<TransitWindow>,
    /// The greatest burst that has ended, in the open window or the one before it.
    ended_burst_us: i64,
    /// The part of an earlier delay that has waited for silence.
    retained_delay_us: i64,
    /// The arrival of the latest audio frame that was not silent.
    sound_at_us: Option<i64>,
    has_had_silence: bool,
    is_stepping: bool,
    /// Whether the mapping has followed a backlog or buffering, and has not yet returned.
    has_backlog_offset: bool,
    /// The least transit since it was last steady. Frames with a greater one may be a backlog.
    steady_transit_us: i64,
    /// The windows in which transit has risen, minus two for each later one without a backlog.
    rising_window_count: usize,
    /// The latest arrival at real-time speed, from which a lead is measured.
    steady_arrival: Point,
    /// The least transit so far, apart from drift. A greater one may be a delay after capture,
    /// which the input cannot tell from a clock that has paused or is slow.
    pub punctual_transit_us: i64,
    /// The latest arrival of the initial burst that gained on real time. Until the burst has ended,
    /// the age of its frames is unknown.
    burst_arrival: Point,
    /// Whether `punctual_transit_us` includes the stalls that preceded `origin`.
    pub is_verified: bool,
    /// Whether `origin` continues the time of an earlier encoder, which may have stalled since then.
    pub is_ambiguous: bool,
}

impl Point {
    pub fn offset_us(self) -> i64 {
        self.session_us - self.encoder_us
    }
}

impl Timeline {
    /// The timestamps will be greater than `floor_us`.
    pub fn new(origin: Point, floor_us: i64) -> Self {
        // Other streams may start earlier than the first frame, and must also be above the floor.
        let session_us = origin.session_us.max(floor_us + MAX_JUMP_US / SLEW_DIVISOR);
        let earliest = Point {
            encoder_us: origin.encoder_us - MAX_JUMP_US,
            session_us: (session_us - MAX_JUMP_US).max(floor_us + 1),
        };
        let points = [earliest, Point { session_us, ..origin }].into();
        Self {
            origin,
            frontier: origin,
            points,
            windows: VecDeque::new(),
            ended_burst_us: 0,
            retained_delay_us: 0,
            sound_at_us: None,
            has_had_silence: false,
            is_stepping: false,
            has_backlog_offset: false,
            steady_transit_us: origin.offset_us(),
            rising_window_count: 0,
            steady_arrival: origin,
            punctual_transit_us: origin.offset_us(),
            burst_arrival: origin,
            is_verified: false,
            is_ambiguous: false,
        }
    }

    pub fn get_last_point(&self) -> Point {
        self.points[self.points.len() - 1]
    }

    pub fn is_continuous(&self, arrival: Point) -> bool {
        arrival.encoder_us >= self.frontier.encoder_us - MAX_JUMP_US
            && arrival.offset_us() >= self.find_min_transit_us() - MAX_JUMP_US
    }

    /// Returns whether the timeline has had another arrival after `since_us`, and `arrival` is as
    /// early as its frames.
    pub fn is_concurrent(&self, since_us: i64, arrival: Point) -> bool {
        self.frontier.session_us > since_us
            && (arrival.offset_us() - self.find_min_transit_us()).abs() <= MAX_STREAM_SKEW_US
    }

    /// Records that the input has reached a time, as far as that is possible in real time.
    pub fn record_progress(&mut self, progress: Point) {
        let encoder_us = progress.encoder_us.min(progress.session_us - self.find_min_transit_us());
        self.frontier.encoder_us = self.frontier.encoder_us.max(encoder_us);
    }

    /// Returns whether the encoder's buffering explains why the frame is late: later frames have
    /// preceded it, or a burst has just ended. A single stall shows neither. The demuxer has held
    /// the frame for `hold_us` before `arrival`.
    pub fn record_arrival(&mut self, arrival: Point, hold_us: i64) -> Result<bool, IngestError> {
        let (now_us, transit_us) = (arrival.session_us, arrival.offset_us());
        let lead_us = self.steady_arrival.offset_us() - transit_us;
        if lead_us > MAX_BURST_US + (now_us - self.steady_arrival.session_us) / 20 {
            return Err(IngestError::FasterThanRealTime { lead_ms: lead_us / 1000 });
        }
        if self.is_in_initial_burst(now_us)
            && transit_us < self.burst_arrival.offset_us() - STEP_THRESHOLD_US
        {
            self.burst_arrival = arrival;
        }
        // A burst ends in real time. Otherwise it is a part of a backlog.
        let max_transit_us = self.find_capture_transit_us() + MAX_STREAM_SKEW_US;
        let open = self.windows.front().filter(|open| open.min_us <= max_transit_us);
        let open_burst_us = open.map_or(0, |open| open.burst_us);
        if now_us - self.frontier.session_us > MAX_STREAM_SKEW_US {
            self.ended_burst_us = self.ended_burst_us.max(open_burst_us);
        }
        if self.windows.front().is_none_or(|open| now_us - open.opened_at_us >= WINDOW_US) {
            self.ended_burst_us = open_burst_us;
            self.windows.iter_mut().take(1).for_each(|open| open.burst_us = open_burst_us);
            self.update_steady_transit();
            self.update_punctual_transit();
            self.update_retained_delay(now_us);
            self.windows.truncate(MAX_WINDOW_COUNT - 1);
            let (opened_at_us, min_us, max_us) = (now_us, transit_us, transit_us);
            let min_input_us = transit_us;
            let window =
                TransitWindow { opened_at_us, min_us, max_us, min_input_us, ..Default::default() };
            self.windows.push_front(window);
        }
        self.frontier =
            Point { encoder_us: self.frontier.encoder_us.max(arrival.encoder_us), ..arrival };
        let lag_us = self.frontier.encoder_us - arrival.encoder_us;
        let mut explained_us = lag_us.max(self.ended_burst_us);
        if explained_us > MAX_STREAM_SKEW_US && self.is_starting() {
            explained_us = lag_us + self.ended_burst_us;
        }
        let lateness_us = transit_us - self.find_min_transit_us();
        let is_buffered = explained_us > MAX_STREAM_SKEW_US
            && lateness_us <= explained_us.min(MAX_JUMP_US) + MAX_ARRIVAL_AGE_US;
        let window = &mut self.windows[0];
        window.min_us = window.min_us.min(transit_us);
        window.min_input_us = window.min_input_us.min(transit_us - hold_us);
        if hold_us > 0 {
            self.punctual_transit_us = self.punctual_transit_us.min(transit_us - hold_us);
        }
        window.max_us = window.max_us.max(transit_us);
        window.burst_us = window.burst_us.max(window.max_us - transit_us);
        if is_buffered && lateness_us > MAX_ARRIVAL_AGE_US {
            window.buffering_us = window.buffering_us.max(lateness_us);
        }
        Ok(is_buffered)
    }

    /// Call it while all windows are closed.
    fn update_steady_transit(&mut self) {
        let transits_us = self.windows.iter().take(CLOSED_WINDOW_COUNT + 1).map(|it| it.min_us);
        let (Some(min_us), Some(max_us)) = (transits_us.clone().min(), transits_us.max()) else {
            return;
        };
        self.steady_transit_us = self.steady_transit_us.min(min_us);
        let Some(oldest) = self.windows.get(CLOSED_WINDOW_COUNT) else { return };
        let newest = &self.windows[0];
        let elapsed_us = newest.opened_at_us - oldest.opened_at_us;
        let is_steady = max_us - min_us <= elapsed_us / STEADY_TRANSIT_DIVISOR;
        let is_rising = !is_steady && newest.min_us > oldest.min_us;
        if is_rising {
            self.rising_window_count = (self.rising_window_count + 1).min(2 * MAX_WINDOW_COUNT);
        } else if is_steady || min_us <= self.steady_transit_us + MAX_STREAM_SKEW_US {
            self.rising_window_count = self.rising_window_count.saturating_sub(2);
        }
        // An encoder whose clock is slow never catches up, and has no backlog.
        if self.rising_window_count >= MAX_WINDOW_COUNT {
            self.steady_transit_us = newest.min_us;
        } else if is_steady {
            self.steady_transit_us = min_us;
        } else if let Some(floor_us) = self.find_jitter_floor_us() {
            self.steady_transit_us = self.steady_transit_us.max(floor_us);
        }
        if is_steady {
            let session_us = newest.opened_at_us;
            self.steady_arrival = Point { encoder_us: session_us - min_us, session_us };
        }
    }

    /// Call it while all windows are closed.
    fn update_punctual_transit(&mut self) {
        let lateness_us = self.compute_lateness_us();
        if lateness_us <= MAX_STREAM_SKEW_US {
            self.punctual_transit_us += lateness_us.min(WINDOW_US / SLEW_DIVISOR);
        }
    }

    /// Records whether the latest frame, which was audio, was silent.
    pub fn record_silence(&mut self, is_silent: bool) {
        self.has_had_silence |= is_silent;
        self.sound_at_us = (!is_silent).then_some(self.frontier.session_us).or(self.sound_at_us);
    }

    /// Call it once for each window. The delay of an encoder's start is not retained, unless ffmpeg
    /// may have caused it by batching silent frames.
    fn update_retained_delay(&mut self, now_us: i64) {
        let startup_us = (STARTUP_WINDOW_COUNT + MAX_WINDOW_COUNT) as i64 * WINDOW_US;
        let delay_us = self.compute_delay_us();
        let is_retained = delay_us <= MAX_RETAINED_DELAY_US
            && self.sound_at_us.is_some_and(|time_us| now_us - time_us < WINDOW_US)
            && (self.has_had_silence || now_us - self.origin.session_us > startup_us);
        let slewed_us = (delay_us - WINDOW_US / SLEW_DIVISOR).max(0);
        self.retained_delay_us = if is_retained { slewed_us } else { 0 };
    }

    /// Returns how far the encoder's time has fallen behind real time.
    pub fn compute_lateness_us(&self) -> i64 {
        self.find_recent_input_transit_us() - self.punctual_transit_us
    }

    /// Takes the encoder's present lateness for a pause of its clock.
    pub fn confirm_input(&mut self) {
        self.steady_transit_us = self.find_recent_transit_us();
        (self.punctual_transit_us, self.is_verified) = (self.find_recent_input_transit_us(), true);
    }

    /// Records that the session clock has gained `adjustment_us` on real time.
    pub fn record_clock_adjustment(&mut self, adjustment_us: i64) {
        self.punctual_transit_us += adjustment_us;
    }

    fn is_in_initial_burst(&self, now_us: i64) -> bool {
        now_us - self.burst_arrival.session_us < WINDOW_US
    }

    /// Returns the least recent transit, if transit has fallen and risen again without a trend.
    fn find_jitter_floor_us(&self) -> Option<i64> {
        let oldest = self.windows.get(JITTER_WINDOW_COUNT - 1)?;
        let elapsed_us = self.windows[0].opened_at_us - oldest.opened_at_us;
        let transits_us: [_; JITTER_WINDOW_COUNT] =
            std::array::from_fn(|index| self.windows[index].min_us);
        let has_local_minimum = transits_us.windows(3).any(|it| it[1] < it[0].min(it[2]));
        let (newer, older) = transits_us.split_at(JITTER_WINDOW_COUNT / 2);
        let (newer_us, older_us) = (*newer.iter().min()?, *older.iter().min()?);
        let has_trend = (newer_us - older_us).abs() > elapsed_us / STEADY_TRANSIT_DIVISOR;
        (has_local_minimum && !has_trend).then_some(newer_us.min(older_us))
    }

    /// Returns whether other streams are ahead of `encoder_us` by more than is normal.
    pub fn is_lagging(&self, encoder_us: i64) -> bool {
        self.frontier.encoder_us - encoder_us > MAX_STREAM_SKEW_US
    }

    pub fn is_late(&self, arrival: Point) -> bool {
        arrival.offset_us() - self.find_min_transit_us() > MAX_ARRIVAL_AGE_US
    }

    pub fn is_early(&self, arrival: Point) -> bool {
        self.punctual_transit_us - arrival.offset_us() > MAX_ARRIVAL_AGE_US
    }

    pub fn is_starting(&self) -> bool {
        self.windows.len() <= STARTUP_WINDOW_COUNT
    }

    fn find_recent_transit_us(&self) -> i64 {
        let windows = self.windows.iter().take(CLOSED_WINDOW_COUNT + 1);
        windows.map(|window| window.min_us).min().unwrap_or(self.steady_transit_us)
    }

    fn find_recent_input_transit_us(&self) -> i64 {
        let windows = self.windows.iter().take(CLOSED_WINDOW_COUNT + 1);
        windows.map(|window| window.min_input_us).min().unwrap_or(self.steady_transit_us)
    }

    /// Returns the transit of a frame that has not waited in a backlog.
    fn find_capture_transit_us(&self) -> i64 {
        self.find_recent_transit_us().min(self.steady_transit_us)
    }

    /// A backlog cannot be told from a slow clock, whose frames must stay on air.
    fn has_backlog(&self) -> bool {
        self.find_recent_transit_us() - self.steady_transit_us > MAX_STREAM_SKEW_US
    }

    fn find_min_transit_us(&self) -> i64 {
        if self.has_backlog() {
            self.find_recent_transit_us()
        } else {
            self.find_capture_transit_us()
        }
    }

    /// Returns how far a timestamp with `offset_us` may be past its frame's capture. The frame's
    /// time includes `pause_us` that may be a delay.
    pub fn compute_added_delay_us(&self, offset_us: i64, pause_us: i64) -> i64 {
        if self.is_in_initial_burst(self.frontier.session_us) {
            let burst_transit_us = self.origin.offset_us() - MAX_BURST_US;
            let transit_us = burst_transit_us.min(self.punctual_transit_us - pause_us);
            return (offset_us - transit_us).max(MAX_BURST_US);
        }
        let transit_us = self.find_capture_transit_us().min(self.punctual_transit_us);
        let delay_us = offset_us - transit_us + pause_us;
        let is_jitter = !self.has_backlog_offset && pause_us == 0 && delay_us <= MAX_STREAM_SKEW_US;
        if is_jitter { 0 } else { delay_us }
    }

    /// Returns the delay that the encoder's buffering adds to the timestamps of all streams.
    pub fn compute_delay_us(&self) -> i64 {
        let pairs = self.windows.iter().zip(self.windows.iter().skip(1));
        let recurring_bursts_us = pairs.map(|(next, window)| next.burst_us.min(window.burst_us));
        let buffering_us = self.windows.iter().map(|window| window.buffering_us);
        let skew_us = recurring_bursts_us.chain(buffering_us).max().unwrap_or(0);
        (skew_us - MAX_STREAM_SKEW_US).clamp(self.retained_delay_us, MAX_JUMP_US)
    }

    /// Returns the difference of session time and encoder time that the mapping approaches.
    pub fn compute_target_offset_us(&self) -> i64 {
        self.find_min_transit_us() + self.compute_delay_us()
    }

    pub fn map_time(&mut self, encoder_us: i64) -> i64 {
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
        let error_us = self.compute_target_offset_us() - last.offset_us();
        let may_be_ahead =
            self.has_backlog_offset || self.is_in_initial_burst(self.frontier.session_us);
        self.has_backlog_offset =
            self.has_backlog() || self.compute_delay_us() > 0 || may_be_ahead && error_us < 0;
        self.is_stepping |=
            error_us.abs() > STEP_THRESHOLD_US || self.windows.len() <= CLOSED_WINDOW_COUNT;
        let correction_us = if self.is_stepping {
            error_us.max((interval_us / COMPRESSION_FACTOR).max(1) - interval_us)
        } else {
            error_us.clamp(-interval_us / SLEW_DIVISOR, interval_us / SLEW_DIVISOR)
        };
        self.is_stepping &= correction_us != error_us;
        let offset_us = last.offset_us() + correction_us;
        let build_point = |encoder_us| Point { encoder_us, session_us: encoder_us + offset_us };
        // The frames of other streams within the interval need the whole of a forward step.
        if correction_us > STEP_THRESHOLD_US && interval_us > 1 {
            self.points.push_back(build_point(last.encoder_us + 1));
        }
        self.points.push_back(build_point(encoder_us));
        self.points.drain(..self.points.len().saturating_sub(MAX_POINT_COUNT));
    }
}
