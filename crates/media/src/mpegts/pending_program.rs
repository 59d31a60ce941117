//! Holds the input until the position of each audio and video stream among those of its kind is known.
//!
//! FFmpeg writes a codec without a stream type, such as VP9 or PCM, as private data. Only the
//! `stream_id` of its PES packets shows its kind, on which the tracks of later streams depend.

use std::time::Duration;

use mpeg2ts_reader::packet::Packet;
use trackmesh_protocol::manifest::TrackKind;
use trackmesh_protocol::time::MonotonicTime;

use super::program::{Program, ProgramStream, read_stream_kind};
use crate::ingest::IngestError;

/// Exceeds the lookahead of common encoders, and is shorter than the longest initial burst.
const IDENTIFICATION_TIMEOUT: Duration = Duration::from_secs(8);
/// Where each kind has one known stream, a stream that is silent for this long is taken for subtitles.
const SPARSE_STREAM_TIMEOUT: Duration = Duration::from_secs(3);
const MAX_HELD_BYTES: usize = 32 << 20;

pub(super) struct PendingProgram {
    pub program: Program,
    /// The packets from the PMT on.
    pub packets: Vec<u8>,
    /// The streams of an unknown kind that precede one of a known kind, as indexes in `program`.
    awaited_indexes: Vec<usize>,
    started_at: MonotonicTime,
}

impl PendingProgram {
    pub fn new(program: Program, now: MonotonicTime) -> Self {
        let streams = &program.streams;
        let end_index = streams.iter().rposition(|it| it.description.is_some()).unwrap_or(0);
        let is_awaited = |index: &usize| {
            streams[*index].description.is_none() && !streams[*index].is_declared_data
        };
        let awaited_indexes = (0..end_index).filter(is_awaited).collect();
        Self { program, packets: Vec::new(), awaited_indexes, started_at: now }
    }

    /// Lists the streams that are taken for data without evidence, once `hold_packet` has returned true.
    pub fn list_silent_streams(&self) -> Vec<ProgramStream> {
        self.awaited_indexes.iter().map(|index| self.program.streams[*index].clone()).collect()
    }

    /// Returns whether `program` now describes each stream that has a position.
    pub fn hold_packet(
        &mut self,
        packet: &Packet,
        now: MonotonicTime,
    ) -> Result<bool, IngestError> {
        self.packets.extend_from_slice(packet.buffer());
        let streams = &mut self.program.streams;
        let is_started = |index: &mut usize| {
            streams[*index].pid == packet.pid() && packet.payload_unit_start_indicator()
        };
        for index in Vec::from_iter(self.awaited_indexes.extract_if(.., is_started)) {
            let mut later = streams[index..].iter().flat_map(|it| &it.description);
            // The last audio stream is only reported, so that the video is still published.
            let kind = read_stream_kind(packet)
                .filter(|kind| *kind == TrackKind::Video || later.any(|it| it.kind == *kind));
            streams[index].description = kind.map(|it| streams[index].describe_unknown_codec(it));
        }
        let Some(stream) = self.awaited_indexes.first().map(|index| &streams[*index]) else {
            return Ok(true);
        };
        let kinds = streams.iter().flat_map(|it| &it.description).map(|it| it.kind);
        let is_single = |kind| kinds.clone().filter(|other| *other == kind).count() == 1;
        if now - self.started_at > SPARSE_STREAM_TIMEOUT && kinds.clone().all(is_single) {
            return Ok(true);
        }
        if now - self.started_at > IDENTIFICATION_TIMEOUT || self.packets.len() > MAX_HELD_BYTES {
            let (pid, stream_type) = (stream.pid.into(), stream.stream_type);
            return Err(IngestError::UnidentifiedStream { pid, stream_type });
        }
        Ok(false)
    }
}
