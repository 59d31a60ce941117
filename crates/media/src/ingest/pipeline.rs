//! Gives an encoder's frames session timestamps and self-describing payloads.

use std::time::Duration;

use bytes::Bytes;
use trackmesh_protocol::limits::DELIVERY_DEADLINE;
use trackmesh_protocol::manifest::TrackKind;
use trackmesh_protocol::time::SessionTimestamp;

use super::clock::EncoderClock;
use super::{IngestError, IngestWarning, SourceFrame, StreamDescription};
use crate::codec::h264::{AccessUnit, ParameterSetCache};

const KEYFRAME_WAIT_WARNING_MS: u64 = 3_000;
const SKEW_DELAY_WARNING_MS: i64 = 30;

/// A frame that is ready to publish.
#[derive(Clone, Debug, PartialEq)]
pub struct TrackFrame {
    pub timestamp: SessionTimestamp,
    pub keyframe: bool,
    pub payload: Bytes,
}

#[derive(Default)]
struct VideoStream {
    parameter_sets: ParameterSetCache,
    /// False from the start, and from a loss, until a keyframe.
    is_decodable: bool,
    keyframe_needed_since: Option<SessionTimestamp>,
}

/// The state of one encoder connection. Call `take_warning` after each `handle_*` call.
#[derive(Default)]
pub struct IngestPipeline {
    clock: EncoderClock,
    /// By stream index; `None` for audio.
    video_streams: Vec<Option<VideoStream>>,
    warning: Option<IngestWarning>,
}

impl IngestPipeline {
    /// Replaces the streams. Their timestamps will be greater than `newest_timestamp`, the
    /// greatest that an earlier encoder published to their tracks.
    pub fn set_streams(
        &mut self,
        streams: &[StreamDescription],
        newest_timestamp: SessionTimestamp,
    ) {
        let kinds = streams.iter().map(|stream| stream.kind);
        self.video_streams =
            kinds.map(|kind| (kind == TrackKind::Video).then(VideoStream::default)).collect();
        self.clock.record_timestamp(newest_timestamp);
    }

    pub fn handle_discontinuity(&mut self) {
        self.clock.handle_discontinuity();
    }

    pub fn handle_data_loss(&mut self, stream_index: usize) {
        self.warning = Some(IngestWarning::DataLoss);
        if let Some(video) = &mut self.video_streams[stream_index] {
            video.is_decodable = false;
        }
    }

    /// Records that a subscriber cannot decode the stream until its next keyframe.
    pub fn handle_keyframe_request(&mut self, now: SessionTimestamp, stream_index: usize) {
        if let Some(video) = &mut self.video_streams[stream_index] {
            video.keyframe_needed_since.get_or_insert(now);
        }
    }

    pub fn needs_keyframe(&self, stream_index: usize) -> bool {
        let video = self.video_streams[stream_index].as_ref();
        video.is_some_and(|video| video.keyframe_needed_since.is_some())
    }

    /// Returns `None` for a video frame that no subscriber could decode.
    pub fn handle_frame(
        &mut self,
        now: SessionTimestamp,
        frame: SourceFrame,
    ) -> Result<Option<TrackFrame>, IngestError> {
        let SourceFrame { stream_index, presentation_time_us, decode_time_us, payload } = frame;
        let timestamp = self.clock.map_frame(now, decode_time_us, presentation_time_us)?;
        let delay_ms = self.clock.get_skew_delay_us() / 1000;
        let age = Duration::from_micros(now.0.saturating_sub(timestamp.0));
        if age > DELIVERY_DEADLINE {
            self.warning = Some(IngestWarning::LateFrame { age_ms: age.as_millis() });
        } else if delay_ms > SKEW_DELAY_WARNING_MS {
            self.warning = Some(IngestWarning::StreamSkew { delay_ms });
        }
        let Some(video) = &mut self.video_streams[stream_index] else {
            return Ok(Some(TrackFrame { timestamp, keyframe: true, payload }));
        };
        Ok(video.prepare_access_unit(now, &payload, &mut self.warning).map(|unit| TrackFrame {
            timestamp,
            keyframe: unit.is_keyframe(),
            payload: unit.to_annex_b().into(),
        }))
    }

    pub fn take_warning(&mut self) -> Option<IngestWarning> {
        self.warning.take()
    }
}

impl VideoStream {
    fn prepare_access_unit(
        &mut self,
        now: SessionTimestamp,
        payload: &[u8],
        warning: &mut Option<IngestWarning>,
    ) -> Option<AccessUnit> {
        let mut access_unit = AccessUnit::parse(payload);
        self.parameter_sets.complete_access_unit(&mut access_unit);
        if access_unit.is_keyframe() {
            let format = access_unit.parse_format();
            self.is_decodable = format.is_some();
            self.keyframe_needed_since = None;
            match format {
                Some(format) if format.is_8_bit_yuv420 => {}
                Some(_) => *warning = Some(IngestWarning::PixelFormat),
                None => *warning = Some(IngestWarning::MissingParameterSets),
            }
        }
        if !self.is_decodable {
            self.keyframe_needed_since.get_or_insert(now);
        }
        let wait_ms = now.0.saturating_sub(self.keyframe_needed_since.unwrap_or(now).0) / 1000;
        if wait_ms > KEYFRAME_WAIT_WARNING_MS {
            *warning = Some(IngestWarning::MissingKeyframe { wait_ms });
        }
        (self.is_decodable && access_unit.has_picture()).then_some(access_unit)
    }
}
