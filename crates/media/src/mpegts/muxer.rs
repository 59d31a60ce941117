//! Writes frames as a transport stream.

use std::collections::BTreeMap;

use mpeg2ts::es::{StreamId, StreamType};
use mpeg2ts::pes::PesHeader;
use mpeg2ts::time::{ClockReference, Timestamp};
use mpeg2ts::ts::payload::{Bytes, Pat, Pes, Pmt};
use mpeg2ts::ts::{
    AdaptationField, ContinuityCounter, Descriptor, EsInfo, Pid, ProgramAssociation,
    TransportScramblingControl, TsHeader, TsPacket, TsPacketWriter, TsPayload, VersionNumber,
    WriteTsPacket,
};

use super::{PES_PREFIX_BYTES, TICK_MODULUS, convert_to_ticks, opus};
use crate::codec::Codec;
use crate::ingest::SourceFrame;

/// The PMT must fit one packet, also if all streams are Opus.
pub const MAX_STREAM_COUNT: usize = 11;
const PROGRAM_NUMBER: u16 = 1;
const PAT_PID: u8 = 0;
const PMT_PID: u8 = 0x20;
/// The clock has its own PID, so that it continues while any stream is withheld.
const PCR_PID: u8 = 0x21;
const FIRST_STREAM_PID: u8 = 0x40;
/// ffmpeg keeps the first codec of a PID, and exits if the PID then carries another.
const FIRST_ALTERNATE_PID: u8 = 0x60;
/// An adaptation field that holds only flags.
const KEYFRAME_FIELD_BYTES: usize = 2;
const PES_FLAG_BYTES: usize = 3;
const PES_TIMESTAMP_BYTES: usize = 5;

#[derive(Default)]
pub struct Muxer {
    /// By stream index.
    codecs: BTreeMap<usize, Codec>,
    first_codecs: BTreeMap<usize, Codec>,
    program_version: VersionNumber,
    counters: BTreeMap<u8, ContinuityCounter>,
}

impl Muxer {
    /// Adds a stream to the program or changes its codec. Returns whether the tables changed.
    pub fn set_codec(&mut self, stream_index: usize, codec: Codec) -> bool {
        assert!(stream_index < MAX_STREAM_COUNT, "stream_index={stream_index} is out of range");
        self.first_codecs.entry(stream_index).or_insert(codec);
        let has_changed = self.codecs.insert(stream_index, codec) != Some(codec);
        if has_changed {
            self.program_version.increment();
        }
        has_changed
    }

    pub fn stream_count(&self) -> usize {
        self.codecs.len()
    }

    pub fn write_tables(&mut self, output: &mut Vec<u8>) {
        let program =
            ProgramAssociation { program_num: PROGRAM_NUMBER, program_map_pid: PMT_PID.into() };
        let association_table = Pat {
            transport_stream_id: 1,
            version_number: VersionNumber::new(),
            table: vec![program],
        };
        let map_table = Pmt {
            program_num: PROGRAM_NUMBER,
            pcr_pid: Some(PCR_PID.into()),
            version_number: self.program_version,
            program_info: Vec::new(),
            es_info: self
                .codecs
                .iter()
                .map(|(index, codec)| describe_stream(self.compute_stream_pid(*index), *codec))
                .collect(),
        };
        self.write_packet(PAT_PID, None, Some(TsPayload::Pat(association_table)), output);
        self.write_packet(PMT_PID, None, Some(TsPayload::Pmt(map_table)), output);
    }

    pub fn write_clock(&mut self, time_us: i64, is_discontinuous: bool, output: &mut Vec<u8>) {
        let mut field = build_adaptation_field(false, Some(build_timestamp(time_us).into()));
        field.discontinuity_indicator = is_discontinuous;
        self.write_packet(PCR_PID, Some(field), None, output);
    }

    /// `set_codec` must have been called for the frame's stream.
    pub fn write_frame(&mut self, frame: &SourceFrame, keyframe: bool, output: &mut Vec<u8>) {
        let (stream_id, data) = match self.codecs[&frame.stream_index] {
            Codec::H264 => (StreamId::VIDEO_MIN, &frame.payload[..]),
            Codec::Aac => (StreamId::AUDIO_MIN, &frame.payload[..]),
            Codec::Opus => {
                (StreamId::PRIVATE_STREAM_1, &opus::build_access_unit(&frame.payload)[..])
            }
        };
        let header = build_pes_header(stream_id, frame);
        let timestamp_count = 1 + usize::from(header.dts.is_some());
        let header_bytes = PES_FLAG_BYTES + timestamp_count * PES_TIMESTAMP_BYTES;
        let field_bytes = usize::from(keyframe) * KEYFRAME_FIELD_BYTES;
        let free_bytes = Bytes::MAX_SIZE - field_bytes - PES_PREFIX_BYTES - header_bytes;
        let (first_chunk, remainder) = data.split_at(data.len().min(free_bytes));
        // A length of 0 means unbounded, which only video frames need.
        let pes_packet_len = u16::try_from(header_bytes + data.len()).unwrap_or(0);
        let start = Pes { header, pes_packet_len, data: build_payload(first_chunk) };
        let pid = self.compute_stream_pid(frame.stream_index);
        let field = keyframe.then(|| build_adaptation_field(true, None));
        self.write_packet(pid, field, Some(TsPayload::PesStart(start)), output);
        for chunk in remainder.chunks(Bytes::MAX_SIZE) {
            let payload = TsPayload::PesContinuation(build_payload(chunk));
            self.write_packet(pid, None, Some(payload), output);
        }
    }

    fn compute_stream_pid(&self, stream_index: usize) -> u8 {
        let is_first_codec = self.codecs[&stream_index] == self.first_codecs[&stream_index];
        stream_index as u8 + if is_first_codec { FIRST_STREAM_PID } else { FIRST_ALTERNATE_PID }
    }

    fn write_packet(
        &mut self,
        pid: u8,
        adaptation_field: Option<AdaptationField>,
        payload: Option<TsPayload>,
        output: &mut Vec<u8>,
    ) {
        let counter = self.counters.entry(pid).or_default();
        let header = TsHeader {
            transport_error_indicator: false,
            transport_priority: false,
            pid: pid.into(),
            transport_scrambling_control: TransportScramblingControl::NotScrambled,
            continuity_counter: *counter,
        };
        if payload.is_some() {
            counter.increment();
        }
        TsPacketWriter::new(output)
            .write_ts_packet(&TsPacket { header, adaptation_field, payload })
            .expect("each table and chunk fits one packet");
    }
}

fn describe_stream(pid: u8, codec: Codec) -> EsInfo {
    let (stream_type, descriptors) = match codec {
        Codec::H264 => (StreamType::H264, Vec::new()),
        Codec::Aac => (StreamType::AdtsAac, Vec::new()),
        Codec::Opus => {
            // A stereo Opus decoder also decodes mono packets.
            let descriptors = [
                (opus::REGISTRATION_DESCRIPTOR_TAG, opus::FORMAT_IDENTIFIER),
                (opus::EXTENSION_DESCRIPTOR_TAG, &[opus::CHANNEL_CONFIGURATION_TAG, 2]),
            ];
            let descriptors = descriptors.map(|(tag, data)| Descriptor { tag, data: data.into() });
            (StreamType::Mpeg2PacketizedData, descriptors.into())
        }
    };
    EsInfo { stream_type, elementary_pid: Pid::from(pid), descriptors }
}

fn build_payload(chunk: &[u8]) -> Bytes {
    Bytes::new(chunk).expect("a chunk fits one packet")
}

fn build_timestamp(time_us: i64) -> Timestamp {
    let ticks = convert_to_ticks(time_us).rem_euclid(TICK_MODULUS);
    Timestamp::new(ticks.cast_unsigned()).expect("the remainder has 33 bits")
}

fn build_pes_header(stream_id: u8, frame: &SourceFrame) -> PesHeader {
    let pts = build_timestamp(frame.presentation_time_us);
    PesHeader {
        stream_id: StreamId::new(stream_id),
        priority: false,
        data_alignment_indicator: true,
        copyright: false,
        original_or_copy: false,
        pts: Some(pts),
        dts: Some(build_timestamp(frame.decode_time_us)).filter(|dts| *dts != pts),
        escr: None,
    }
}

fn build_adaptation_field(keyframe: bool, pcr: Option<ClockReference>) -> AdaptationField {
    AdaptationField {
        discontinuity_indicator: false,
        random_access_indicator: keyframe,
        es_priority_indicator: false,
        pcr,
        opcr: None,
        splice_countdown: None,
        transport_private_data: Vec::new(),
        extension: None,
    }
}
