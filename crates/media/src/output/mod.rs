//! Turns the delivered frames of some tracks into one transport stream.

mod aac_encoder;
mod audio_writer;
mod background_noise;
pub(crate) mod converter;
mod decode_time;
mod filler;
mod gain;
mod gate;
mod opus;
mod sample_clock;
mod stream;

use std::time::Duration;

use bytes::Bytes;
use trackmesh_protocol::frame::FrameMetadata;
use trackmesh_protocol::manifest::TrackKind;
use trackmesh_protocol::time::SessionTimestamp;
use trackmesh_protocol::validation::{InvalidValue, validate_range};

pub use self::filler::describe_format;
pub use self::gate::WithholdReason;
use self::stream::{OutputFrame, OutputStream};
use crate::codec::Codec;
use crate::ingest::SourceEvent;
use crate::mpegts::{Demuxer, Framing, MAX_STREAM_COUNT, Muxer};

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
/// ffmpeg ignores a stream that appears after its probe of 5 s.
const REQUIRED_TRACK_TIMEOUT_US: u64 = 2_000_000;

/// A recording pads a pause of its host up to this length with silence.
const MAX_RECORDED_PAUSE_US: i64 = 600_000_000;

/// Whole packets.
pub struct OutputChunk {
    pub packets: Vec<u8>,
    pub segment_start: Option<SegmentStart>,
}

/// From here on, the output decodes without the earlier packets.
#[derive(Clone, Copy)]
pub struct SegmentStart {
    /// In `OutputChunk::packets`.
    pub offset: usize,
    /// That of the first frame.
    pub timestamp: SessionTimestamp,
}

/// Send what `take_output` returns after `handle_frame`, and after each [`IDLE_INTERVAL`] without it.
pub struct MpegTsOutput {
    streams: Vec<OutputStream>,
    muxer: Muxer,
    /// The packets that follow the next tables.
    packets: Vec<u8>,
    started_at: Option<SessionTimestamp>,
    last_clock_at: Option<SessionTimestamp>,
    next_tables_at: SessionTimestamp,
    /// Whether a track without frames joins the program as black or silence.
    pub requires_all_tracks: bool,
    /// Whether the next keyframe or recovery point starts a segment. It suits an output of one track.
    pub is_segment_requested: bool,
    /// In `packets`.
    segment_start: Option<SegmentStart>,
}

impl MpegTsOutput {
    /// `kinds` is indexed by stream.
    pub fn new(kinds: &[TrackKind]) -> Result<Self, InvalidValue> {
        validate_range("track_count", kinds.len(), 1..=MAX_STREAM_COUNT)?;
        let create_stream = |(index, kind): (usize, &TrackKind)| OutputStream::new(index, *kind);
        Ok(Self {
            streams: kinds.iter().enumerate().map(create_stream).collect(),
            muxer: Muxer::default(),
            packets: Vec::new(),
            started_at: None,
            last_clock_at: None,
            next_tables_at: SessionTimestamp(0),
            requires_all_tracks: false,
            is_segment_requested: false,
            segment_start: None,
        })
    }

    /// Returns the output for the files of one track, whose first keyframe starts a segment.
    pub fn create_recording(kind: TrackKind) -> Self {
        let mut output = Self::new(&[kind]).expect("one track is within the limit");
        output.streams[0].audio.max_correction_us = MAX_RECORDED_PAUSE_US;
        Self { is_segment_requested: true, ..output }
    }

    /// Makes a new audio recording keep the format of an earlier one, which starts with `packets`.
    pub fn continue_audio_format(&mut self, packets: &[u8]) {
        let events = Demuxer::new(Framing::ByteStream).handle_input(packets).unwrap_or_default();
        if let Some(SourceEvent::Frame(frame)) =
            events.iter().find(|event| matches!(event, SourceEvent::Frame(_)))
        {
            self.streams[0].audio.set_format(&frame.payload);
        }
    }

    /// Returns whether `payload` is audio in another format than the stream's first.
    pub fn changes_audio_format(&self, stream_index: usize, payload: &[u8]) -> bool {
        self.streams[stream_index].audio.find_format_change(payload).is_some()
    }

    /// Returns the frame's codec, or why the frame is left out. If an edit has removed the
    /// payload, `payload` is what [`describe_format`] returned at the publisher.
    pub fn handle_frame(
        &mut self,
        now: SessionTimestamp,
        stream_index: usize,
        metadata: &FrameMetadata,
        payload: &Bytes,
    ) -> Result<Codec, WithholdReason> {
        self.started_at.get_or_insert(now);
        self.write_clock_if_due(now);
        let result =
            self.streams[stream_index].handle_frame(now.0.cast_signed(), metadata, payload);
        self.write_frames(stream_index);
        result
    }

    /// Reports an edit that is in force from `target` on, unless the latest picture shows it.
    /// Call it before each `take_output` while that lasts. It does not start the output, which
    /// would fix the formats of a recording before the encoder has connected.
    pub fn handle_edit(&mut self, stream_index: usize, target: SessionTimestamp) {
        if let Some(started_at) = self.started_at {
            self.streams[stream_index].hide_content(target.max(started_at).0.cast_signed());
        }
    }

    /// Reports a `mute` that is in force from `target` on. Call it like `handle_edit`.
    pub fn handle_mute(&mut self, stream_index: usize, target: SessionTimestamp) {
        self.streams[stream_index].audio.handle_mute(target.0.cast_signed());
    }

    /// Reports that the track's picture at `timestamp` was still current at `current_at`.
    pub fn handle_still_picture(
        &mut self,
        stream_index: usize,
        timestamp: SessionTimestamp,
        current_at: SessionTimestamp,
    ) {
        self.streams[stream_index]
            .extend_hold(timestamp.0.cast_signed(), current_at.0.cast_signed());
    }

    /// Reports that the host no longer receives the track. Call it like `handle_edit`.
    pub fn handle_removal(&mut self, stream_index: usize) {
        let stream = &mut self.streams[stream_index];
        if stream.has_output() {
            stream.hide_content(0);
        }
    }

    /// Ends the wait of each track's last frame for its successor.
    #[cfg(test)]
    pub(crate) fn release_held_frames(&mut self) {
        self.streams.iter_mut().for_each(OutputStream::release_held_frame);
    }

    fn write_frames(&mut self, stream_index: usize) {
        if let Some(codec) = self.streams[stream_index].find_codec() {
            self.declare_stream(stream_index, codec);
        }
        for OutputFrame { codec, keyframe, frame } in
            std::mem::take(&mut self.streams[stream_index].frames)
        {
            self.declare_stream(stream_index, codec);
            if keyframe && std::mem::take(&mut self.is_segment_requested) {
                let time_us = frame.presentation_time_us - PRESENTATION_DELAY_US;
                let timestamp = SessionTimestamp(time_us.cast_unsigned());
                self.segment_start = Some(SegmentStart { offset: self.packets.len(), timestamp });
                self.muxer.write_tables(&mut self.packets);
            }
            self.muxer.write_frame(&frame, keyframe, &mut self.packets);
        }
    }

    fn write_clock_if_due(&mut self, now: SessionTimestamp) {
        let step_us = now.0.wrapping_sub(self.last_clock_at.unwrap_or(now).0).cast_signed();
        let has_jumped = step_us.unsigned_abs() > MAX_CLOCK_JUMP_US;
        if has_jumped {
            self.streams.iter_mut().for_each(|stream| stream.handle_clock_step(step_us));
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
        let Some(started_at) = self.started_at else { return output };
        self.write_clock_if_due(now);
        let is_detecting = now.0.abs_diff(started_at.0) < CODEC_DETECTION_TIMEOUT_US;
        for stream_index in 0..self.streams.len() {
            let stream = &mut self.streams[stream_index];
            if self.requires_all_tracks && now.0.abs_diff(started_at.0) >= REQUIRED_TRACK_TIMEOUT_US
            {
                stream.start_output(now.0.cast_signed());
            }
            if !is_detecting && stream.kind == TrackKind::Audio {
                stream.assume_format();
            }
            stream.handle_timeout(now.0.cast_signed());
            self.write_frames(stream_index);
        }
        if is_detecting && self.muxer.stream_count() < self.streams.len() {
            return output;
        }
        // Tables before those of a segment would carry later continuity counters.
        if now >= self.next_tables_at && self.segment_start.is_none() {
            self.next_tables_at = SessionTimestamp(now.0 + TABLE_INTERVAL_US);
            self.muxer.write_tables(&mut output);
        }
        output.append(&mut self.packets);
        output
    }

    /// As [`Self::take_output`], with the start of a requested segment.
    pub fn take_chunk(&mut self, now: SessionTimestamp) -> OutputChunk {
        let packets = self.take_output(now);
        OutputChunk { segment_start: self.segment_start.take_if(|_| !packets.is_empty()), packets }
    }
}

#[cfg(test)]
mod tests;
