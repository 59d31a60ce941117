//! Puts RTP streams, whose timestamps have unrelated origins, on one timeline.
//!
//! A stream starts at its arrival time. RTCP sender reports then relate each stream to the
//! encoder's wall clock, which aligns the streams and follows their drift.

use std::collections::BTreeMap;

/// A correction takes at most this fraction of the time by which a stream advances.
const SLEW_DIVISOR: i64 = 10;
/// Smaller errors are the jitter of the reports.
const TOLERANCE_US: i64 = 5_000;

#[derive(Clone, Copy)]
pub(super) struct SenderReport {
    pub wall_clock_us: i64,
    pub rtp_timestamp: u32,
}

#[derive(Clone, Copy)]
pub(super) struct RtpFrameTime {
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

struct StreamClock {
    newest_rtp_timestamp: u32,
    /// From the stream's first frame to `newest_rtp_timestamp`.
    newest_ticks: i64,
    offset_us: i64,
}

#[derive(Default)]
pub(super) struct Synchronizer {
    streams: BTreeMap<usize, StreamClock>,
    /// The wall clock at time 0. The first report sets it, so that its stream needs no correction.
    wall_clock_origin_us: Option<i64>,
}

impl Synchronizer {
    pub fn map_frame(&mut self, stream_index: usize, frame: RtpFrameTime) -> i64 {
        let mut max_correction_us = 0;
        let stream = self.streams.entry(stream_index).or_insert_with(|| {
            max_correction_us = i64::MAX;
            let (newest_rtp_timestamp, offset_us) = (frame.rtp_timestamp, frame.arrival_us);
            StreamClock { newest_rtp_timestamp, newest_ticks: 0, offset_us }
        });
        let advance_ticks = frame.count_ticks_since(stream.newest_rtp_timestamp);
        let stream_time_us = frame.convert_to_microseconds(stream.newest_ticks + advance_ticks);
        if advance_ticks > 0 {
            stream.newest_rtp_timestamp = frame.rtp_timestamp;
            stream.newest_ticks += advance_ticks;
            max_correction_us = frame.convert_to_microseconds(advance_ticks) / SLEW_DIVISOR;
        }
        // An encoder without a wall clock reports 0.
        if let Some(report) = frame.report.filter(|report| report.wall_clock_us > 0) {
            let since_report_us =
                frame.convert_to_microseconds(frame.count_ticks_since(report.rtp_timestamp));
            let origin_us =
                report.wall_clock_us + since_report_us - stream_time_us - stream.offset_us;
            let error_us = origin_us - *self.wall_clock_origin_us.get_or_insert(origin_us);
            let excess_us = error_us - error_us.clamp(-TOLERANCE_US, TOLERANCE_US);
            stream.offset_us += excess_us.clamp(-max_correction_us, max_correction_us);
        }
        stream_time_us + stream.offset_us
    }
}
