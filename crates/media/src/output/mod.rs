//! Turns the delivered frames of some tracks into one transport stream.

mod decode_time;
mod gate;

use std::time::Duration;

use bytes::Bytes;
use trackmesh_protocol::frame::FrameMetadata;
use trackmesh_protocol::manifest::TrackKind;
use trackmesh_protocol::time::SessionTimestamp;
use trackmesh_protocol::validation::{InvalidValue, validate_range};

use self::decode_time::DecodeTimeGenerator;
use self::gate::EditGate;
pub use self::gate::WithholdReason;
use crate::codec::Codec;
use crate::codec::audio::detect_audio_codec;
use crate::codec::h264::AccessUnit;
use crate::ingest::SourceFrame;
use crate::mpegts::{MAX_STREAM_COUNT, Muxer};

/// The PCR is the session clock, and a PTS is a frame's timestamp plus this. It exceeds the
/// delivery deadline, so no frame is late for a player that follows the PCR.
pub const PRESENTATION_DELAY_US: i64 = 500_000;
/// Keeps PCRs within the 100 ms that MPEG-TS allows between two of them.
pub const IDLE_INTERVAL: Duration = Duration::from_millis(50);
const CLOCK_INTERVAL_US: u64 = 30_000;
/// A greater change of the clock between two PCRs starts a new time base. A smaller decrease only
/// pauses the PCR.
const MAX_CLOCK_JUMP_US: u64 = 1_000_000;
const TABLE_INTERVAL_US: u64 = 100_000;
/// Readers expect all streams in the first PMT, and ffmpeg fails on one that stays empty. Only a
/// frame shows that a track has an encoder, and which codec that uses.
const CODEC_DETECTION_TIMEOUT_US: u64 = 500_000;
/// The length of an audio PES packet must fit 16 bits, with its headers.
const MAX_AUDIO_FRAME_BYTES: usize = 64_000;

struct OutputStream {
    kind: TrackKind,
    gate: EditGate,
    decode_times: DecodeTimeGenerator,
}

/// Send what `take_output` returns after `handle_frame`, and after each [`IDLE_INTERVAL`] without it.
pub struct MpegTsOutput {
    streams: Vec<OutputStream>,
    muxer: Muxer,
    /// The packets that follow the next tables.
    packets: Vec<u8>,
    first_frame_at: Option<SessionTimestamp>,
    last_clock_at: Option<SessionTimestamp>,
    next_tables_at: SessionTimestamp,
}

impl MpegTsOutput {
    /// `kinds` is indexed by stream.
    pub fn new(kinds: &[TrackKind]) -> Result<Self, InvalidValue> {
        validate_range("track_count", kinds.len(), 1..=MAX_STREAM_COUNT)?;
        let create_stream = |&kind| OutputStream {
            kind,
            gate: EditGate::new(kind),
            decode_times: DecodeTimeGenerator::default(),
        };
        Ok(Self {
            streams: kinds.iter().map(create_stream).collect(),
            muxer: Muxer::default(),
            packets: Vec::new(),
            first_frame_at: None,
            last_clock_at: None,
            next_tables_at: SessionTimestamp(0),
        })
    }

    /// Returns the frame's codec, or why the frame is left out.
    pub fn handle_frame(
        &mut self,
        now: SessionTimestamp,
        stream_index: usize,
        metadata: &FrameMetadata,
        payload: &Bytes,
    ) -> Result<Codec, WithholdReason> {
        self.first_frame_at.get_or_insert(now);
        self.write_clock_if_due(now);
        if self.streams[stream_index].kind == TrackKind::Video {
            self.declare_stream(stream_index, Codec::H264);
        }
        let stream = &mut self.streams[stream_index];
        let (codec, keyframe, payload) = stream.admit_frame(metadata, payload)?;
        let timestamp_us =
            metadata.timestamp_us.0.cast_signed().saturating_add(PRESENTATION_DELAY_US);
        let decode_time_us = stream.decode_times.generate_decode_time(timestamp_us);
        let presentation_time_us = timestamp_us.max(decode_time_us);
        self.declare_stream(stream_index, codec);
        let frame = SourceFrame { stream_index, presentation_time_us, decode_time_us, payload };
        self.muxer.write_frame(&frame, keyframe, &mut self.packets);
        Ok(codec)
    }

    fn write_clock_if_due(&mut self, now: SessionTimestamp) {
        let has_jumped =
            self.last_clock_at.is_some_and(|last| now.0.abs_diff(last.0) > MAX_CLOCK_JUMP_US);
        if has_jumped {
            self.next_tables_at = SessionTimestamp(0);
        }
        if has_jumped || self.last_clock_at.is_none_or(|last| now.0 >= last.0 + CLOCK_INTERVAL_US) {
            self.last_clock_at = Some(now);
            self.muxer.write_clock(now.0.cast_signed(), has_jumped, &mut self.packets);
        }
    }

    fn declare_stream(&mut self, stream_index: usize, codec: Codec) {
        if self.muxer.set_codec(stream_index, codec) {
            self.next_tables_at = SessionTimestamp(0);
        }
    }

    /// Returns whole packets, or nothing while the output waits for a frame of each track.
    pub fn take_output(&mut self, now: SessionTimestamp) -> Vec<u8> {
        let mut output = Vec::new();
        let Some(first_frame_at) = self.first_frame_at else { return output };
        self.write_clock_if_due(now);
        let wait_us = now.0.abs_diff(first_frame_at.0);
        if self.muxer.stream_count() < self.streams.len() && wait_us < CODEC_DETECTION_TIMEOUT_US {
            return output;
        }
        if now >= self.next_tables_at {
            self.next_tables_at = SessionTimestamp(now.0 + TABLE_INTERVAL_US);
            self.muxer.write_tables(&mut output);
        }
        output.append(&mut self.packets);
        output
    }
}

impl OutputStream {
    /// Returns the codec, the keyframe flag and the payload to write.
    fn admit_frame(
        &mut self,
        metadata: &FrameMetadata,
        payload: &Bytes,
    ) -> Result<(Codec, bool, Bytes), WithholdReason> {
        if self.kind == TrackKind::Audio {
            self.gate.admit_audio_frame(metadata)?;
            let codec =
                detect_audio_codec(payload).filter(|_| payload.len() <= MAX_AUDIO_FRAME_BYTES);
            return Ok((codec.ok_or(WithholdReason::UnsupportedPayload)?, true, payload.clone()));
        }
        // The publisher's keyframe flag may also mark a picture that does not end prediction.
        let access_unit = AccessUnit::parse(payload);
        let format = access_unit.parse_format().filter(|_| access_unit.is_keyframe());
        self.gate.admit_video_frame(metadata, format.is_some(), access_unit.has_picture())?;
        if let Some(format) = format {
            self.decode_times.handle_keyframe(format.reorder_depth);
        }
        Ok((Codec::H264, format.is_some(), access_unit.to_annex_b().into()))
    }
}

#[cfg(test)]
mod tests;
