//! Gives an encoder's frames session timestamps and self-describing payloads.

use std::collections::BTreeMap;
use std::mem::replace;
use std::time::Duration;

use bytes::Bytes;
use trackmesh_protocol::limits::DELIVERY_DEADLINE;
use trackmesh_protocol::time::{MonotonicTime, SessionTimestamp};

use super::cadence::CadenceDetector;
use super::clock::{EncoderClock, FrameOrder};
use super::references::ReferenceHistory;
use super::timeline::{Point, Timeline};
use super::verification::VerifiedTimeline;
use super::{IngestError, IngestWarning, LossCause, SourceFrame, StreamDescription};
use crate::codec::Codec;
use crate::codec::aac::ChannelLayoutCache;
use crate::codec::h264::{AccessUnit, ParameterSetCache, PictureOrder, VideoFormat};

const KEYFRAME_WAIT_WARNING_MS: u64 = 3_000;
const SKEW_DELAY_WARNING_MS: i64 = 30;
const LATENESS_WARNING_US: i64 = 10_000_000;
/// The session clock slews by at most 1/20. The mapping follows a smaller step like jitter.
const MIN_CLOCK_STEP_US: i64 = 80_000;
const MAX_SLEW_DIVISOR: i64 = 10;
const MAX_READING_ERROR_US: i64 = 10;
/// Exceeds the longest audio frame, and is shorter than an outage in which `frame_num` wraps.
pub(super) const MAX_CONTIGUOUS_INTERVAL_US: i64 = 130_000;

/// A frame that is ready to publish.
#[derive(Clone, Debug, PartialEq)]
pub struct TrackFrame {
    pub timestamp: SessionTimestamp,
    /// How far `timestamp` may be past the frame's capture, because the encoder sends late or in
    /// bursts. Jitter does not count.
    pub added_delay: Duration,
    /// If false, the encoder may have stalled for any time that `added_delay` lacks.
    pub is_verified: bool,
    /// If pictures may be missing before this one without a sign, the age of the oldest picture from
    /// which a decoder would then predict by mistake.
    pub stale_reference_age: Option<Duration>,
    pub keyframe: bool,
    pub is_recovery_point: bool,
    /// The clockwise rotation that the picture needs.
    pub quarter_turns: u8,
    pub payload: Bytes,
}

/// How pictures can be missing without a report.
#[derive(Clone, Copy, Default, PartialEq)]
enum UnreportedLoss {
    /// A muxer drops them before a reliable transport.
    #[default]
    Muxer,
    Transport,
    /// Sequence numbers show each loss.
    Impossible,
}

#[derive(Default)]
struct VideoStream {
    parameter_sets: ParameterSetCache,
    /// `None` from the start, and from a loss, until a keyframe.
    format: Option<VideoFormat>,
    keyframe_needed_since: Option<SessionTimestamp>,
    /// Of the latest picture, like `decode_time_us` and `interval_us`.
    picture_order: Option<PictureOrder>,
    decode_time_us: i64,
    interval_us: i64,
    /// The time up to which other streams have continued since the latest picture.
    contiguous_until_us: i64,
    /// From the latest [`super::SourceEvent::Continuity`]. Counters wrap too, so it counts only
    /// once pauses recur.
    continuity_time_us: Option<i64>,
    has_assumed_loss: bool,
    cadence: CadenceDetector,
    references: ReferenceHistory,
    /// For the next [`TrackFrame`].
    stale_reference_age: Option<Duration>,
    quarter_turns: u8,
}

enum Stream {
    H264(Box<VideoStream>),
    Aac(ChannelLayoutCache),
    Other,
}

/// The state of one encoder connection. Call `take_warning` after each `handle_*` call.
#[derive(Default)]
pub struct IngestPipeline {
    clock: EncoderClock,
    unreported_loss: UnreportedLoss,
    last_clock_reading: Option<(MonotonicTime, SessionTimestamp)>,
    /// The arrival and the decode time of the first frame that was discarded before any was mapped.
    discarded_origin: Option<(MonotonicTime, i64)>,
    /// By stream index.
    streams: Vec<Stream>,
    warning: Option<IngestWarning>,
    /// By stream index. A steady delay is reported once, so that it hides no later warning.
    reported_delays_ms: BTreeMap<usize, i64>,
}

impl IngestPipeline {
    /// For a transport on which one stream can stall while the others continue, such as RTP.
    pub fn with_independent_streams() -> Self {
        let mut pipeline = Self { unreported_loss: UnreportedLoss::Impossible, ..Self::default() };
        pipeline.clock.has_independent_streams = true;
        pipeline
    }

    /// For a transport that can lose pictures without reporting it, such as MPEG-TS over UDP.
    pub fn with_lossy_transport() -> Self {
        Self { unreported_loss: UnreportedLoss::Transport, ..Self::default() }
    }

    /// Sets the streams, and keeps the state of each whose codec is unchanged. Timestamps will be
    /// greater than `newest_timestamp`, the greatest that an earlier encoder gave their tracks.
    pub fn set_streams(
        &mut self,
        streams: &[StreamDescription],
        newest_timestamp: SessionTimestamp,
    ) {
        let mut previous = std::mem::take(&mut self.streams).into_iter();
        let update_stream = |stream: &StreamDescription| match (&stream.codec, previous.next()) {
            (Ok(Codec::H264), Some(state @ Stream::H264(_)))
            | (Ok(Codec::Aac), Some(state @ Stream::Aac(_))) => state,
            (Ok(Codec::H264), _) => Stream::H264(Box::default()),
            (Ok(Codec::Aac), _) => Stream::Aac(ChannelLayoutCache::default()),
            _ => Stream::Other,
        };
        self.streams = streams.iter().map(update_stream).collect();
        self.clock.record_timestamp(newest_timestamp);
    }

    /// Call it before each frame. Without it, a step of the session clock would look like a stall
    /// of the encoder, whose frames are late.
    pub fn handle_clock_reading(&mut self, time: MonotonicTime, now: SessionTimestamp) {
        if let Some((arrived_at, encoder_us)) = self.discarded_origin.take() {
            let session_us = now.0.cast_signed() - (time.0 - arrived_at.0);
            self.clock.discarded_origin = Some(Point { encoder_us, session_us });
        }
        if let Some((last_time, last_timestamp)) = self.last_clock_reading.replace((time, now)) {
            let elapsed_us = time.0 - last_time.0;
            let step_us = now.0.wrapping_sub(last_timestamp.0).cast_signed() - elapsed_us;
            // A faster loss takes back a jump of the monotonic clock, and is no loss on real time.
            if step_us >= -MAX_READING_ERROR_US - elapsed_us / MAX_SLEW_DIVISOR {
                self.clock.record_clock_adjustment(step_us);
            }
            if step_us > MIN_CLOCK_STEP_US + elapsed_us / MAX_SLEW_DIVISOR {
                self.clock.record_clock_step(now, step_us);
            }
        }
    }

    /// Call it before `handle_frame`, with the latest result of `find_verified_timeline` for the
    /// stream's track, on any connection.
    pub fn set_earlier_timeline(&mut self, stream_index: usize, earlier: Option<VerifiedTimeline>) {
        self.clock.set_earlier_timeline(stream_index, earlier);
    }

    /// Returns `None` for WHIP, whose times restart with each connection.
    pub fn find_verified_timeline(&self, stream_index: usize) -> Option<VerifiedTimeline> {
        let timeline = self.clock.find_verified_timeline(stream_index);
        timeline.filter(|_| !self.clock.has_independent_streams)
    }

    /// Records the statement that the stream's latest frames were punctual. It also covers the
    /// streams whose times are related to those of this one.
    pub fn confirm_input(&mut self, stream_index: usize) {
        self.clock.confirm_input(stream_index);
    }

    /// See [`super::SourceEvent::Progress`].
    pub fn handle_progress(&mut self, now: SessionTimestamp, stream_index: usize, time_us: i64) {
        self.clock.record_progress(now, stream_index, time_us);
    }

    /// Records whether the stream's latest frame was silent, so that timestamps step back only then.
    pub fn handle_silence(&mut self, stream_index: usize, is_silent: bool) {
        if !matches!(self.streams[stream_index], Stream::H264(_)) {
            self.clock.record_silence(stream_index, is_silent);
        }
    }

    /// See [`super::SourceEvent::Hold`].
    pub fn handle_hold(&mut self, stream_index: usize, duration_us: i64) {
        self.clock.record_hold(stream_index, duration_us);
    }

    /// See [`super::SourceEvent::AssumedPause`].
    pub fn handle_assumed_pause(&mut self, stream_index: usize, duration_us: i64) {
        self.clock.record_assumed_pause(stream_index, duration_us);
    }

    /// See [`super::SourceEvent::Continuity`].
    pub fn handle_continuity(&mut self, stream_index: usize, decode_time_us: i64) {
        if let Stream::H264(video) = &mut self.streams[stream_index] {
            video.continuity_time_us = Some(decode_time_us);
        }
    }

    pub fn handle_rotation(&mut self, stream_index: usize, quarter_turns: u8) {
        if let Stream::H264(video) = &mut self.streams[stream_index] {
            video.quarter_turns = quarter_turns;
        }
    }

    /// A stream that continues shows that the others have paused, and lost nothing.
    fn record_contiguous_input(&mut self, frame: &SourceFrame) {
        for (index, stream) in self.streams.iter_mut().enumerate() {
            if let Stream::H264(video) = stream
                && index != frame.stream_index
            {
                let advance_us = frame.decode_time_us - video.contiguous_until_us;
                if (0..=MAX_CONTIGUOUS_INTERVAL_US).contains(&advance_us) {
                    video.contiguous_until_us = frame.decode_time_us;
                }
            }
        }
    }

    pub fn handle_data_loss(&mut self, stream_index: usize, cause: LossCause) {
        self.warning = Some(IngestWarning::DataLoss(cause));
        if let Stream::H264(video) = &mut self.streams[stream_index] {
            video.format = None;
        }
    }

    /// Records that a subscriber cannot decode the stream until its next keyframe.
    pub fn handle_keyframe_request(&mut self, now: SessionTimestamp, stream_index: usize) {
        if let Stream::H264(video) = &mut self.streams[stream_index] {
            video.keyframe_needed_since.get_or_insert(now);
        }
    }

    /// Returns whether the stream's pictures are withheld until a keyframe.
    pub fn is_interrupted(&self, stream_index: usize) -> bool {
        matches!(&self.streams[stream_index], Stream::H264(video) if video.format.is_none())
    }

    pub fn needs_keyframe(&self, stream_index: usize) -> bool {
        matches!(&self.streams[stream_index], Stream::H264(video) if video.keyframe_needed_since.is_some())
    }

    /// Keeps only what an encoder may send just once: its first time, and its decoder configuration.
    pub fn discard_frame(&mut self, time: MonotonicTime, frame: &SourceFrame) {
        if self.last_clock_reading.is_none() {
            self.discarded_origin.get_or_insert((time, frame.decode_time_us));
        }
        self.clock.discard_hold(frame.stream_index);
        match &mut self.streams[frame.stream_index] {
            Stream::H264(video) => {
                video.parameter_sets.store_sets(&AccessUnit::parse(&frame.payload));
                video.format = None;
            }
            Stream::Aac(layout) => drop(layout.complete_frame(&frame.payload)),
            Stream::Other => {}
        }
    }

    /// Returns `None` for a video frame that no subscriber could decode.
    pub fn handle_frame(
        &mut self,
        now: SessionTimestamp,
        frame: SourceFrame,
    ) -> Result<Option<TrackFrame>, IngestError> {
        self.record_contiguous_input(&frame);
        let (mut keyframe, mut order) = (true, FrameOrder::Sequential);
        let (mut is_recovery_point, mut quarter_turns, mut stale_reference_age) = (false, 0, None);
        let payload = match &mut self.streams[frame.stream_index] {
            Stream::H264(video) => {
                let unit =
                    video.prepare_access_unit(now, &frame, self.unreported_loss, &mut self.warning);
                keyframe = unit.as_ref().is_some_and(AccessUnit::is_keyframe);
                is_recovery_point =
                    !keyframe && unit.as_ref().is_some_and(AccessUnit::is_recovery_point);
                quarter_turns = video.quarter_turns;
                stale_reference_age = video.stale_reference_age.take();
                if video.format.is_none_or(|format| format.reorder_depth > 0) {
                    order = if keyframe { FrameOrder::Keyframe } else { FrameOrder::Reordered };
                }
                unit.map(|unit| unit.to_annex_b().into())
            }
            Stream::Aac(layout) => layout.complete_frame(&frame.payload).or_else(|| {
                self.warning = Some(IngestWarning::MissingChannelLayout);
                Some(frame.payload.clone())
            }),
            Stream::Other => Some(frame.payload.clone()),
        };
        let timestamp = self.clock.map_frame(now, &frame, order)?;
        self.warning =
            self.warning.take().or_else(|| self.check_timing(now, frame.stream_index, timestamp));
        let added_delay = self.clock.compute_added_delay(&frame, timestamp);
        let timeline = self.clock.find_timeline(frame.stream_index);
        Ok(payload.map(|payload| TrackFrame {
            timestamp,
            added_delay,
            is_verified: timeline.is_some_and(|timeline| timeline.is_verified),
            stale_reference_age,
            keyframe,
            is_recovery_point,
            quarter_turns,
            payload,
        }))
    }

    fn check_timing(
        &mut self,
        now: SessionTimestamp,
        stream_index: usize,
        timestamp: SessionTimestamp,
    ) -> Option<IngestWarning> {
        let timeline = self.clock.find_timeline(stream_index);
        let delay_ms = timeline.map_or(0, Timeline::compute_delay_us) / 1000;
        let reported_ms = self.reported_delays_ms.entry(stream_index).or_default();
        *reported_ms = delay_ms.min(*reported_ms);
        let age = Duration::from_micros(now.0.saturating_sub(timestamp.0));
        if age > DELIVERY_DEADLINE {
            Some(IngestWarning::LateFrame { age_ms: age.as_millis() })
        } else if delay_ms > *reported_ms + SKEW_DELAY_WARNING_MS {
            *reported_ms = delay_ms;
            Some(IngestWarning::StreamSkew { delay_ms })
        } else if timeline.is_some_and(|it| it.compute_lateness_us() > LATENESS_WARNING_US) {
            Some(IngestWarning::LateEncoder)
        } else {
            self.clock.has_unrelated_streams(now).then_some(IngestWarning::UnrelatedTimes)
        }
    }

    pub fn take_warning(&mut self) -> Option<IngestWarning> {
        self.warning.take()
    }
}

impl VideoStream {
    /// A continuity counter misses a loss of 16 packets, and pictures that were never muxed.
    fn detect_missing_pictures(
        &mut self,
        access_unit: &AccessUnit,
        &SourceFrame { presentation_time_us, decode_time_us, .. }: &SourceFrame,
        unreported_loss: UnreportedLoss,
    ) -> bool {
        if !access_unit.has_picture() {
            return false;
        }
        let interval_us = decode_time_us - replace(&mut self.decode_time_us, decode_time_us);
        let contiguous_until_us = replace(&mut self.contiguous_until_us, decode_time_us);
        let unproven_us = decode_time_us - contiguous_until_us;
        let previous_interval_us = replace(&mut self.interval_us, interval_us);
        let order = self.parameter_sets.parse_picture_order(access_unit);
        if let Some(order) =
            order.as_ref().filter(|_| unreported_loss != UnreportedLoss::Impossible)
        {
            let idle_us = if unproven_us > MAX_CONTIGUOUS_INTERVAL_US { unproven_us } else { 0 };
            self.stale_reference_age = self.references.record_picture(
                presentation_time_us,
                [interval_us, idle_us],
                order,
                access_unit.is_keyframe(),
            );
        }
        let previous =
            replace(&mut self.picture_order, order).filter(|_| !access_unit.is_keyframe());
        let orders = previous.as_ref().zip(self.picture_order.as_ref()).map(<[_; 2]>::from);
        let constant_interval_us =
            self.cadence.record_picture(presentation_time_us, interval_us, orders);
        let (Some(previous), Some(order), Some(format)) =
            (previous, &self.picture_order, self.format)
        else {
            return false;
        };
        let Some(expected) = previous.next_frame_numbers else { return false };
        let Some(advance) = expected.iter().position(|number| *number == order.frame_number) else {
            return true;
        };
        if previous_interval_us <= 0 {
            return false;
        }
        let interval_count = (interval_us + previous_interval_us / 2) / previous_interval_us;
        if interval_count > 1 && advance > 0 && !previous.is_reference {
            return true;
        }
        // Without B-frames, each interval advances `frame_num` by 1.
        let modulus = i64::from(order.frame_number_modulus);
        if interval_count >= modulus && advance == 0 && previous.is_reference {
            return true;
        }
        if unreported_loss == UnreportedLoss::Muxer {
            return unproven_us > MAX_CONTIGUOUS_INTERVAL_US
                && constant_interval_us.is_some_and(|it| unproven_us / it >= modulus - 1);
        }
        let may_have_wrapped = (unproven_us + previous_interval_us / 2) / previous_interval_us
            >= modulus - 1
            && unproven_us > MAX_CONTIGUOUS_INTERVAL_US
            && interval_count >= modulus
            && (format.reorder_depth > 0 || interval_count % modulus == advance as i64);
        unreported_loss == UnreportedLoss::Transport
            && may_have_wrapped
            && !(replace(&mut self.has_assumed_loss, true)
                && self.continuity_time_us == Some(decode_time_us))
    }

    fn prepare_access_unit(
        &mut self,
        now: SessionTimestamp,
        frame: &SourceFrame,
        unreported_loss: UnreportedLoss,
        warning: &mut Option<IngestWarning>,
    ) -> Option<AccessUnit> {
        let mut access_unit = AccessUnit::parse(&frame.payload);
        self.parameter_sets.complete_access_unit(&mut access_unit);
        if self.detect_missing_pictures(&access_unit, frame, unreported_loss)
            && self.format.take().is_some()
        {
            *warning = Some(IngestWarning::DataLoss(LossCause::MissingPictures));
        }
        if access_unit.is_keyframe() {
            self.format = access_unit.parse_format();
            self.keyframe_needed_since = None;
            match self.format {
                Some(format) if format.is_8_bit_yuv420 => {}
                Some(_) => *warning = Some(IngestWarning::PixelFormat),
                None => *warning = Some(IngestWarning::MissingParameterSets),
            }
        }
        if self.format.is_none() {
            self.keyframe_needed_since.get_or_insert(now);
            self.format = access_unit.parse_format().filter(|_| access_unit.is_recovery_point());
        }
        let wait_ms = now.0.saturating_sub(self.keyframe_needed_since.unwrap_or(now).0) / 1000;
        if wait_ms > KEYFRAME_WAIT_WARNING_MS {
            *warning = Some(IngestWarning::MissingKeyframe { wait_ms });
        }
        (self.format.is_some() && access_unit.has_picture()).then_some(access_unit)
    }
}
