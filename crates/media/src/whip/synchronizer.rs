//! Puts RTP streams, whose timestamps have unrelated origins, on one timeline.
//!
//! A stream starts at its arrival time. RTCP sender reports then relate each stream to the
//! encoder's wall clock, which aligns it to the first audio stream. An error that all streams
//! share, such as a step of that clock, therefore changes nothing.

use std::collections::BTreeMap;

use crate::ingest::MAX_ARRIVAL_AGE_US;

/// A correction takes at most this fraction of the time by which a stream advances.
const SLEW_DIVISOR: i64 = 10;
/// Smaller errors are the jitter of the reports.
const TOLERANCE_US: i64 = 5_000;
/// Replaces `SLEW_DIVISOR` for errors of up to twice `TOLERANCE_US`.
const DRIFT_SLEW_DIVISOR: i64 = 500;
/// A greater difference between two reports of a stream is a jump of one of its clocks.
const MAX_REPORT_DRIFT_US: i64 = 50_000;
/// A report whose RTP time is further ahead of the stream's frames is wrong.
const MAX_REPORT_LEAD_US: i64 = 1_000_000;
/// A stream that is further behind the others steps forward.
const MIN_STEP_US: i64 = 200_000;
/// Audio that gains less than half of this on real time during it has no backlog.
const PAUSE_CONFIRMATION_US: i64 = 100_000;
/// A resumption that no other stream has shown to be a pause by then no longer holds up reports.
const RESUMPTION_TIMEOUT_US: i64 = 1_000_000;
/// Audio that arrives earlier than before an assumed pause by more than this was only delayed.
const MAX_RESUMED_LEAD_US: i64 = 40_000;
/// For this long, early audio also reverts a pause that a report has confirmed.
const PAUSE_REVERSAL_US: i64 = 5_000_000;

#[derive(Clone, Copy)]
pub(super) struct SenderReport {
    pub wall_clock_us: i64,
    pub rtp_timestamp: u32,
}

#[derive(Clone, Copy)]
pub(super) struct RtpFrameTime {
    pub is_audio: bool,
    pub arrival_us: i64,
    pub rtp_timestamp: u32,
    pub clock_rate: u32,
    /// The stream's latest report.
    pub report: Option<SenderReport>,
}

impl RtpFrameTime {
    fn count_ticks_since(self, rtp_timestamp: u32) -> i64 {
        self.rtp_timestamp.wrapping_sub(rtp_timestamp).cast_signed().into()
    }

    fn convert_to_microseconds(self, ticks: i64) -> i64 {
        ticks.saturating_mul(1_000_000) / i64::from(self.clock_rate)
    }
}

/// What the latest report of a stream says.
#[derive(Clone, Copy)]
struct ReportedOrigin {
    report_wall_clock_us: i64,
    /// The encoder's wall clock at the stream's mapped time 0.
    origin_us: i64,
    /// The same at the stream's RTP time 0. A pause of that time moves it, and a delay does not.
    rtp_origin_us: i64,
    is_plausible: bool,
    /// Whether the report of another stream has jumped since, so that the two cannot be compared.
    is_outdated: bool,
    /// The consecutive reports that have jumped.
    jump_count: u32,
}

/// Audio has resumed late. Either it is delayed, or its RTP time has paused, as when a browser
/// changes its microphone.
#[derive(Clone, Copy)]
struct Resumption {
    arrival_us: i64,
    age_us: i64,
    previous_age_us: i64,
    /// Whether the delay would be that of this stream alone, because another has continued without
    /// it or has resumed on time.
    is_isolated: bool,
}

#[derive(Clone, Copy, Default)]
struct StreamClock {
    is_audio: bool,
    reports_capture_time: bool,
    newest_rtp_timestamp: u32,
    /// From the stream's first frame to `newest_rtp_timestamp`.
    newest_ticks: i64,
    offset_us: i64,
    /// The part of `offset_us` that slewing has added.
    slewed_us: i64,
    /// Arrival time minus mapped time of the latest frame.
    age_us: i64,
    min_age_us: i64,
    /// How far arrival time minus RTP time is above its minimum.
    lateness_us: i64,
    min_transit_us: Option<i64>,
    /// The longest time without a frame of any stream, since the latest frame of this one.
    max_idle_us: i64,
    resumption: Option<Resumption>,
    /// Until the next report, a stream that resumes on time still shows that this was a pause.
    expired_resumption: Option<Resumption>,
    /// The latest resumption that counted as a pause, and the part of `offset_us` that it may revert.
    assumed_pause: Option<(Resumption, i64)>,
    /// The part of `offset_us` that pauses have added which no report has confirmed.
    unconfirmed_pause_us: i64,
    /// What `take_assumed_pause_us` has returned last.
    announced_pause_us: i64,
    /// How far the report with the latest resumption has moved `rtp_origin_us`.
    early_confirmation_us: i64,
    reported: Option<ReportedOrigin>,
}

impl StreamClock {
    fn find_origin_us(&self) -> Option<i64> {
        let reported = self.reported.filter(|it| it.is_plausible && !it.is_outdated)?;
        // Unless it has the capture time, a report that has jumped may only show a backlog.
        let is_confirmed = self.reports_capture_time || reported.jump_count == 0;
        (is_confirmed && !self.has_erratic_reports()).then_some(reported.origin_us)
    }

    fn has_erratic_reports(&self) -> bool {
        self.reported.is_some_and(|reported| reported.jump_count > 1)
    }

    fn detect_pause(&mut self, arrival_us: i64, stream_time_us: i64) {
        let transit_us = arrival_us - stream_time_us;
        let min_transit_us = self.min_transit_us.map_or(transit_us, |it| it.min(transit_us));
        (self.min_transit_us, self.lateness_us) =
            (Some(min_transit_us), transit_us - min_transit_us);
        let age_us = transit_us - self.offset_us;
        let previous_age_us = std::mem::replace(&mut self.age_us, age_us);
        let max_idle_us = std::mem::take(&mut self.max_idle_us);
        self.min_age_us = self.min_age_us.min(age_us);
        if self.is_audio && age_us - previous_age_us > MIN_STEP_US {
            let is_isolated = age_us - previous_age_us > 2 * max_idle_us;
            self.resumption = Some(Resumption { arrival_us, age_us, previous_age_us, is_isolated });
            self.early_confirmation_us = 0;
        }
        self.resumption.take_if(|it| it.age_us - age_us > PAUSE_CONFIRMATION_US / 2);
        let is_expired = |it: &mut Resumption| {
            !it.is_isolated && arrival_us - it.arrival_us >= RESUMPTION_TIMEOUT_US
        };
        if let Some(resumption) = self.resumption.take_if(is_expired) {
            self.apply_early_confirmation();
            (self.expired_resumption, self.early_confirmation_us) = (Some(resumption), 0);
        }
        if let Some(resumption) = (self.resumption)
            .take_if(|it| it.is_isolated && arrival_us - it.arrival_us >= PAUSE_CONFIRMATION_US)
        {
            let pause_us = age_us.min(resumption.age_us) - resumption.previous_age_us;
            self.offset_us += pause_us;
            self.age_us -= pause_us;
            self.record_pause(resumption, pause_us);
            self.apply_early_confirmation();
        }
        if let Some((resumption, pause_us)) = &mut self.assumed_pause
            && (self.unconfirmed_pause_us > 0
                || arrival_us - resumption.arrival_us < PAUSE_REVERSAL_US)
        {
            let lead_us = resumption.previous_age_us - self.age_us;
            let excess_us = (lead_us - MAX_RESUMED_LEAD_US).min(*pause_us).max(0);
            *pause_us -= excess_us;
            self.unconfirmed_pause_us = (self.unconfirmed_pause_us - excess_us).max(0);
            self.apply_correction(-excess_us);
        }
    }

    /// Takes the `lateness_us` of another stream's frame.
    fn record_other_frame(&mut self, lateness_us: i64) {
        let is_punctual = |it: &mut Resumption| 2 * lateness_us < it.age_us - it.previous_age_us;
        self.resumption = self.resumption.or_else(|| self.expired_resumption.take_if(is_punctual));
        if let Some(resumption) = &mut self.resumption {
            resumption.is_isolated |= is_punctual(resumption);
        }
    }

    fn record_pause(&mut self, resumption: Resumption, pause_us: i64) {
        self.assumed_pause = Some((resumption, pause_us + self.unconfirmed_pause_us));
        self.unconfirmed_pause_us += pause_us;
    }

    /// A report that has shown the pause before it was part of `offset_us` has not jumped.
    fn apply_early_confirmation(&mut self) {
        self.confirm_pause(self.early_confirmation_us);
        if let Some(reported) = &mut self.reported
            && self.early_confirmation_us > MAX_REPORT_DRIFT_US
        {
            reported.origin_us = reported.rtp_origin_us - self.offset_us;
        }
    }

    /// Records that a report shows a pause of the RTP time of `duration_us`.
    fn confirm_pause(&mut self, duration_us: i64) {
        if self.reports_capture_time && duration_us > MAX_REPORT_DRIFT_US {
            let remainder_us = self.unconfirmed_pause_us - duration_us;
            self.unconfirmed_pause_us = if remainder_us > MIN_STEP_US { remainder_us } else { 0 };
            // No other stream has shown this part. Without lateness, it is a step of the wall clock.
            let missed_us = (-remainder_us).min(self.age_us - self.min_age_us);
            if self.is_audio && missed_us > MAX_REPORT_DRIFT_US {
                self.offset_us += missed_us;
                self.age_us -= missed_us;
            }
        }
    }

    /// Returns whether a new report shows a jump that no other stream has shown.
    fn record_report(&mut self, frame: RtpFrameTime, stream_time_us: i64) -> bool {
        let previous = self.reported;
        // An encoder without a wall clock reports 0. A report that follows a resumption waits
        // until the pause is part of `offset_us`.
        let Some(report) = frame.report.filter(|report| {
            report.wall_clock_us > 0
                && self.resumption.is_none_or(|it| it.arrival_us == frame.arrival_us)
                && previous.is_none_or(|it| it.report_wall_clock_us != report.wall_clock_us)
        }) else {
            return false;
        };
        self.expired_resumption = None;
        let since_report_us =
            frame.convert_to_microseconds(frame.count_ticks_since(report.rtp_timestamp));
        let rtp_origin_us = report.wall_clock_us + since_report_us - stream_time_us;
        let pause_us = previous.map_or(0, |it| rtp_origin_us - it.rtp_origin_us);
        match self.resumption {
            // A report from before the resumption shows only earlier pauses.
            Some(it)
                if self.reports_capture_time
                    && self.unconfirmed_pause_us > 0
                    && 2 * (pause_us - self.unconfirmed_pause_us)
                        < it.age_us - it.previous_age_us =>
            {
                self.confirm_pause(pause_us.min(self.unconfirmed_pause_us));
            }
            Some(_) => self.early_confirmation_us = pause_us,
            None => self.confirm_pause(pause_us),
        }
        let origin_us = rtp_origin_us - self.offset_us;
        let jumped = previous.filter(|it| (origin_us - it.origin_us).abs() > MAX_REPORT_DRIFT_US);
        self.reported = Some(ReportedOrigin {
            report_wall_clock_us: report.wall_clock_us,
            origin_us,
            rtp_origin_us,
            // Two reports that agree prove a long delay inside the encoder.
            is_plausible: since_report_us > -MAX_REPORT_LEAD_US
                || previous.is_some() && jumped.is_none(),
            is_outdated: false,
            jump_count: jumped.map_or(0, |it| it.jump_count.saturating_add(1)),
        });
        jumped.is_some_and(|it| !it.is_outdated)
    }

    fn apply_correction(&mut self, correction_us: i64) {
        self.offset_us += correction_us;
        self.age_us -= correction_us;
        self.reported.iter_mut().for_each(|reported| reported.origin_us -= correction_us);
    }

    /// Returns how far the stream is behind `other`, if that is much and arrival times confirm it.
    fn find_step_us(&self, other: &Self) -> Option<i64> {
        let error_us = self.find_origin_us()? - other.find_origin_us()?;
        (error_us > MIN_STEP_US && self.age_us - other.age_us > error_us / 2).then_some(error_us)
    }
}

#[derive(Default)]
pub(super) struct Synchronizer {
    streams: BTreeMap<usize, StreamClock>,
    last_arrival_us: i64,
    /// Whether a report relates RTP time to the wall clock at capture. libdatachannel and aiortc
    /// take the wall clock when they send, so that their reports show a backlog as a pause.
    reports_capture_time: bool,
}

impl Synchronizer {
    pub fn new(reports_capture_time: bool) -> Self {
        Self { reports_capture_time, ..Self::default() }
    }

    pub fn map_frame(&mut self, stream_index: usize, frame: RtpFrameTime) -> i64 {
        let idle_us = frame.arrival_us - self.last_arrival_us;
        self.last_arrival_us += idle_us.max(0);
        self.streams.values_mut().for_each(|it| it.max_idle_us = it.max_idle_us.max(idle_us));
        let mut stream = self.streams.get(&stream_index).copied().unwrap_or(StreamClock {
            is_audio: frame.is_audio,
            reports_capture_time: self.reports_capture_time,
            newest_rtp_timestamp: frame.rtp_timestamp,
            offset_us: frame.arrival_us,
            ..StreamClock::default()
        });
        let advance_ticks = frame.count_ticks_since(stream.newest_rtp_timestamp);
        let stream_time_us = frame.convert_to_microseconds(stream.newest_ticks + advance_ticks);
        if advance_ticks > 0 {
            stream.newest_rtp_timestamp = frame.rtp_timestamp;
            stream.newest_ticks += advance_ticks;
            stream.detect_pause(frame.arrival_us, stream_time_us);
            self.streams.values_mut().for_each(|it| it.record_other_frame(stream.lateness_us));
            if stream.record_report(frame, stream_time_us) {
                let reports = self.streams.values_mut().flat_map(|other| &mut other.reported);
                reports.for_each(|reported| reported.is_outdated = true);
            }
            self.streams.insert(stream_index, stream);
            self.align_stream(&mut stream, frame.convert_to_microseconds(advance_ticks));
        }
        self.streams.insert(stream_index, stream);
        stream_time_us + stream.offset_us
    }

    /// Returns whether the stream's latest frame may follow a pause that its time still lacks.
    /// Repeated pauses would count as the encoder's buffering, and so delay all streams.
    pub fn is_resuming(&self, stream_index: usize) -> bool {
        let resumption = self.streams.get(&stream_index).and_then(|stream| stream.resumption);
        resumption.is_some_and(|it| {
            self.last_arrival_us - it.arrival_us < PAUSE_CONFIRMATION_US
                || it.age_us - it.previous_age_us > MAX_ARRIVAL_AGE_US
        })
    }

    /// Makes the stream start again at the arrival of its next frame.
    pub fn remove_stream(&mut self, stream_index: usize) {
        self.streams.remove(&stream_index);
    }

    /// Returns the pauses in the stream's time that may be delays, if their total has changed.
    pub fn take_assumed_pause_us(&mut self, stream_index: usize) -> Option<i64> {
        let stream = self.streams.get_mut(&stream_index)?;
        let pause_us = stream.unconfirmed_pause_us;
        (std::mem::replace(&mut stream.announced_pause_us, pause_us) != pause_us)
            .then_some(pause_us)
    }

    fn align_stream(&self, stream: &mut StreamClock, advance_us: i64) {
        let streams = self.streams.values();
        if let Some(step_us) = streams.clone().filter_map(|it| stream.find_step_us(it)).max() {
            let age_us = stream.age_us;
            stream.apply_correction(step_us);
            // A step of a punctual stream only follows the late first frame of another.
            let delay_us = step_us.min(stream.lateness_us - stream.unconfirmed_pause_us);
            if !self.reports_capture_time && delay_us > MIN_STEP_US / 2 {
                let (arrival_us, previous_age_us) = (self.last_arrival_us, stream.age_us);
                let resumption =
                    Resumption { arrival_us, age_us, previous_age_us, is_isolated: true };
                stream.record_pause(resumption, delay_us);
            }
            return;
        }
        let reference = streams.clone().filter(|it| it.reported.is_some());
        // The origin of a reference that is resuming may still lack its pause.
        let reference = reference.min_by_key(|it| !it.is_audio);
        let Some(reference) = reference.filter(|it| it.resumption.is_none()) else { return };
        let excess_us = match (stream.find_origin_us(), reference.find_origin_us()) {
            (Some(origin_us), Some(reference_us)) => {
                let error_us = origin_us - reference_us;
                error_us - error_us.clamp(-TOLERANCE_US, TOLERANCE_US)
            }
            _ if stream.has_erratic_reports() || reference.has_erratic_reports() => {
                -stream.slewed_us
            }
            _ => 0,
        };
        let divisor =
            if excess_us.abs() > TOLERANCE_US { SLEW_DIVISOR } else { DRIFT_SLEW_DIVISOR };
        let correction_us = excess_us.clamp(-advance_us / divisor, advance_us / divisor);
        stream.slewed_us += correction_us;
        stream.apply_correction(correction_us);
    }
}
