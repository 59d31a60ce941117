//! The frames of one track of an output: its own while they may be shown, else black or silence.

use bytes::Bytes;
use trackmesh_protocol::frame::FrameMetadata;
use trackmesh_protocol::limits::DELIVERY_DEADLINE;
use trackmesh_protocol::manifest::TrackKind;
use trackmesh_protocol::stage::is_annex_b;

use super::PRESENTATION_DELAY_US;
use super::audio_writer::{AudioFrame, AudioWriter};
use super::decode_time::{DecodeTimeGenerator, MIN_INTERVAL_US};
use super::filler::Filler;
use super::gate::{EditGate, WithholdReason};
use crate::codec::Codec;
use crate::codec::h264::AccessUnit;
use crate::ingest::SourceFrame;

/// A picture without a successor turns black after this. It covers the repair of a failed relay and
/// the wait for the next keyframe, and equals the compositor's limit.
const MAX_HOLD_US: i64 = 3_000_000;
/// No frame is delivered later than this after its timestamp.
const DEADLINE_US: i64 = DELIVERY_DEADLINE.as_micros() as i64;

pub(super) struct OutputFrame {
    pub codec: Codec,
    pub keyframe: bool,
    pub frame: SourceFrame,
}

/// All times are session timestamps.
pub(super) struct OutputStream {
    index: usize,
    pub kind: TrackKind,
    gate: EditGate,
    /// Unused for video.
    pub audio: AudioWriter,
    decode_times: DecodeTimeGenerator,
    /// `None` until a frame shows the picture size.
    filler: Option<Filler>,
    /// The time of the next black or silent frame, unless a frame of the track precedes it.
    fill_at_us: Option<i64>,
    is_filling: bool,
    /// Whether the latest picture may stay for longer than `fill_at_us`.
    may_hold: bool,
    /// The greatest time of a frame in the output.
    newest_us: i64,
    /// How far the publisher's session clock is behind this host's.
    clock_lag_us: i64,
    /// The recovery point at which video has resumed, while B-frames that precede it may follow.
    recovered_at_us: Option<i64>,
    pub frames: Vec<OutputFrame>,
}

impl OutputStream {
    pub fn new(index: usize, kind: TrackKind) -> Self {
        Self {
            index,
            kind,
            gate: EditGate::new(kind),
            audio: AudioWriter::new(),
            decode_times: DecodeTimeGenerator::default(),
            filler: None,
            fill_at_us: None,
            is_filling: false,
            may_hold: false,
            newest_us: 0,
            clock_lag_us: 0,
            recovered_at_us: None,
            frames: Vec::new(),
        }
    }

    /// Returns the codec, if the stream has started and its codec is known.
    pub fn find_codec(&self) -> Option<Codec> {
        let video_codec = (self.kind == TrackKind::Video).then_some(Codec::H264);
        self.fill_at_us.and(video_codec.or(self.audio.find_codec()))
    }

    pub fn has_output(&self) -> bool {
        self.newest_us > 0
    }

    pub fn handle_frame(
        &mut self,
        now_us: i64,
        metadata: &FrameMetadata,
        payload: &Bytes,
    ) -> Result<Codec, WithholdReason> {
        let timestamp_us = metadata.timestamp_us.0.min(i64::MAX.cast_unsigned() / 2).cast_signed();
        self.clock_lag_us = (now_us - timestamp_us - i64::from(metadata.delay_us)).max(0);
        let result = match self.kind {
            TrackKind::Audio => self.write_audio_frame(timestamp_us, metadata, payload),
            TrackKind::Video => self.write_video_frame(timestamp_us, metadata, payload),
        };
        if let Err(WithholdReason::Edited(_)) = result {
            self.hide_content(timestamp_us);
        }
        if result.is_err() && (self.is_filling || matches!(result, Err(WithholdReason::Edited(_))))
        {
            self.fill_until(timestamp_us);
        }
        result
    }

    fn write_audio_frame(
        &mut self,
        timestamp_us: i64,
        metadata: &FrameMetadata,
        payload: &Bytes,
    ) -> Result<Codec, WithholdReason> {
        let result = self.audio.handle_frame(timestamp_us, metadata, payload, &mut self.gate);
        self.take_audio_frames();
        if result.is_ok() {
            (self.fill_at_us, self.is_filling) = (self.audio.find_end_us(), false);
        }
        result
    }

    fn take_audio_frames(&mut self) {
        for AudioFrame { timestamp_us, codec, payload } in std::mem::take(&mut self.audio.frames) {
            self.write_frame(timestamp_us, codec, true, payload);
        }
    }

    #[cfg(test)]
    pub fn release_held_frame(&mut self) {
        self.audio.release_held_frame();
        self.take_audio_frames();
    }

    fn write_video_frame(
        &mut self,
        timestamp_us: i64,
        metadata: &FrameMetadata,
        payload: &Bytes,
    ) -> Result<Codec, WithholdReason> {
        self.fill_at_us.get_or_insert(timestamp_us + MAX_HOLD_US);
        let access_unit = AccessUnit::parse(payload);
        let format = access_unit.parse_format();
        if let Some(format) = format.filter(|format| {
            !self.filler.as_ref().is_some_and(|filler| filler.has_size(format.size))
        }) {
            self.filler = Some(Filler::from_size(format.size));
        }
        let recovery_format = format.filter(|_| access_unit.is_recovery_point());
        // The publisher's keyframe flag may also mark a picture that does not end prediction.
        let format = format.filter(|_| access_unit.is_keyframe());
        // A publisher takes any other payload as opaque, and does not edit it.
        let is_valid = access_unit.has_picture() && is_annex_b(payload);
        let result = self.gate.admit_video_frame(metadata, format.is_some() && is_valid, is_valid);
        let format = if recovery_format.is_some() && self.gate.handle_recovery_point(metadata) {
            self.recovered_at_us = Some(timestamp_us);
            recovery_format
        } else {
            result?;
            self.recovered_at_us.take_if(|time_us| timestamp_us > *time_us || format.is_some());
            if self.recovered_at_us.is_some() {
                return Err(WithholdReason::BeforeFirstKeyframe);
            }
            format
        };
        if let Some(format) = format {
            self.decode_times.handle_keyframe(format.reorder_depth);
        }
        let payload = access_unit.to_annex_b().into();
        let is_random_access = format.is_some() || recovery_format.is_some();
        self.write_frame(timestamp_us, Codec::H264, is_random_access, payload);
        (self.fill_at_us, self.is_filling) = (Some(self.newest_us + MAX_HOLD_US), false);
        self.may_hold = true;
        Ok(Codec::H264)
    }

    /// Counts the hold of the latest picture from `current_at_us`, if it is the one at `timestamp_us`.
    pub fn extend_hold(&mut self, timestamp_us: i64, current_at_us: i64) {
        if self.may_hold && !self.is_filling && timestamp_us == self.newest_us {
            let end_us = current_at_us - self.clock_lag_us + MAX_HOLD_US;
            self.fill_at_us = self.fill_at_us.max(Some(end_us));
        }
    }

    /// Ends the hold of the latest picture at `since_us`, or starts the stream there. Video of an
    /// unknown size first waits for a keyframe, as there is no picture to hide yet.
    pub fn hide_content(&mut self, since_us: i64) {
        self.may_hold = false;
        let wait_us = match self.kind {
            TrackKind::Video if self.filler.is_none() => MAX_HOLD_US,
            _ => 0,
        };
        if !self.is_filling {
            let time_us = since_us.saturating_add(wait_us).max(self.newest_us + MIN_INTERVAL_US);
            let fill_at_us = self.fill_at_us.get_or_insert(time_us);
            if self.kind == TrackKind::Video {
                *fill_at_us = time_us.min(*fill_at_us);
            }
        }
    }

    /// Starts black or silence at `time_us`, unless the stream has started.
    pub fn start_output(&mut self, time_us: i64) {
        self.fill_at_us.get_or_insert(time_us);
    }

    /// Fills the time for which no frame of the track can arrive any more.
    pub fn handle_timeout(&mut self, now_us: i64) {
        self.fill_until(now_us - self.clock_lag_us - DEADLINE_US);
    }

    /// Keeps a step of this host's clock from ending the hold of a picture.
    pub fn handle_clock_step(&mut self, step_us: i64) {
        if let Some(fill_at_us) = self.fill_at_us.as_mut().filter(|_| !self.is_filling) {
            *fill_at_us = fill_at_us.saturating_add(step_us);
        }
    }

    /// Gives an audio stream that has started without a known format the default one.
    pub fn assume_format(&mut self) {
        if self.fill_at_us.is_some() {
            self.audio.assume_format();
        }
    }

    fn fill_until(&mut self, end_us: i64) {
        match self.kind {
            TrackKind::Audio => self.fill_audio_until(end_us),
            TrackKind::Video => self.fill_video_until(end_us),
        }
    }

    fn fill_audio_until(&mut self, end_us: i64) {
        let Some(start_us) = self.fill_at_us.filter(|time_us| *time_us <= end_us) else { return };
        self.audio.fill_until(start_us, end_us);
        self.take_audio_frames();
        if let Some(time_us) = self.audio.find_end_us() {
            (self.fill_at_us, self.is_filling) = (Some(time_us), true);
        }
    }

    fn fill_video_until(&mut self, end_us: i64) {
        while let Some(fill_at_us) = self.fill_at_us.filter(|time_us| *time_us <= end_us) {
            self.gate.handle_black_picture();
            self.decode_times.handle_keyframe(0);
            let filler = self.filler.get_or_insert_with(|| Filler::create_default(self.kind));
            // A reader that has stalled gets no backlog.
            let time_us = if end_us - fill_at_us > DEADLINE_US { end_us } else { fill_at_us };
            (self.fill_at_us, self.is_filling) = (Some(time_us + filler.interval_us), true);
            let payload = filler.take_frame();
            self.write_frame(time_us, Codec::H264, true, payload);
        }
    }

    fn write_frame(&mut self, timestamp_us: i64, codec: Codec, keyframe: bool, payload: Bytes) {
        self.newest_us = self.newest_us.max(timestamp_us);
        let time_us = timestamp_us + PRESENTATION_DELAY_US;
        let decode_time_us = self.decode_times.generate_decode_time(time_us);
        let presentation_time_us = time_us.max(decode_time_us);
        let frame =
            SourceFrame { stream_index: self.index, presentation_time_us, decode_time_us, payload };
        self.frames.push(OutputFrame { codec, keyframe, frame });
    }
}
