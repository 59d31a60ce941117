//! Reads the program's audio and video streams from the PAT and PMT, and its muxer from the SDT.

use mpeg2ts_reader::descriptor::UnknownDescriptor;
use mpeg2ts_reader::descriptor_enum;
use mpeg2ts_reader::packet::{Packet, Pid};
use mpeg2ts_reader::psi::pat::{PatSection, ProgramDescriptor};
use mpeg2ts_reader::psi::pmt::{PmtSection, StreamInfo};
use mpeg2ts_reader::psi::{
    BufferSectionSyntaxParser, CrcCheckWholeSectionSyntaxPayloadParser as CrcCheck, CurrentNext,
    SectionCommonHeader, SectionPacketConsumer, SectionSyntaxSectionProcessor, TableSyntaxHeader,
    WholeSectionSyntaxPayloadParser,
};
use trackmesh_protocol::manifest::TrackKind::{self, Audio, Video};

use super::opus;
use crate::codec::Codec;
use crate::ingest::{IngestError, StreamDescription};

const PAT_TABLE_ID: u8 = 0;
const PMT_TABLE_ID: u8 = 2;
const SDT_TABLE_ID: u8 = 0x42;
const SDT_PID: u16 = 0x11;
const SERVICE_DESCRIPTOR_TAG: u8 = 0x48;
/// The offset of the first service's first descriptor in the body of an SDT.
const SERVICE_DESCRIPTOR_OFFSET: usize = 8;
const CRC_BYTES: usize = 4;
/// Private sections, DSM-CC, metadata, text, SCTE-35 and Blu-ray subtitles.
const DATA_STREAM_TYPES: [u8; 15] =
    [0x05, 0x0a, 0x0b, 0x0c, 0x0d, 0x14, 0x15, 0x16, 0x17, 0x18, 0x19, 0x1d, 0x86, 0x90, 0x92];
/// Metadata, VBI data, teletext, DVB subtitles, data broadcast and ARIB captions.
const DATA_DESCRIPTOR_TAGS: [u8; 7] = [0x26, 0x45, 0x46, 0x56, 0x59, 0x66, 0xfd];
const DATA_FORMAT_IDENTIFIERS: [&[u8]; 3] = [b"KLVA", b"ID3 ", b"VANC"];

descriptor_enum! {
    RawDescriptor {
        Any 0..=255 => UnknownDescriptor,
    }
}

/// Stores the table ID and the body of a complete section in the context.
struct SectionCollector;

impl WholeSectionSyntaxPayloadParser for SectionCollector {
    type Context = Option<(u8, Vec<u8>)>;

    fn section(
        &mut self,
        section: &mut Self::Context,
        header: &SectionCommonHeader,
        table_header: &TableSyntaxHeader,
        data: &[u8],
    ) {
        if matches!(table_header.current_next_indicator(), CurrentNext::Current) {
            let body_offset = SectionCommonHeader::SIZE + TableSyntaxHeader::SIZE;
            *section = Some((header.table_id, data[body_offset..data.len() - CRC_BYTES].to_vec()));
        }
    }
}

type SectionReader = SectionPacketConsumer<
    SectionSyntaxSectionProcessor<BufferSectionSyntaxParser<CrcCheck<SectionCollector>>>,
>;

fn create_section_reader() -> SectionReader {
    let parser = BufferSectionSyntaxParser::new(CrcCheck::new(SectionCollector));
    SectionPacketConsumer::new(SectionSyntaxSectionProcessor::new(parser))
}

#[derive(Clone, PartialEq)]
pub(super) struct ProgramStream {
    pub pid: Pid,
    pub stream_type: u8,
    /// `None` unless the PMT identifies an audio or video codec.
    pub description: Option<StreamDescription>,
    /// Whether the PMT shows that a stream without `description` is neither audio nor video.
    pub is_declared_data: bool,
}

impl ProgramStream {
    pub fn describe_unknown_codec(&self, kind: TrackKind) -> StreamDescription {
        let example = if kind == Video { "AV1" } else { "PCM" };
        let name = format!("unknown with stream_type={:#04x}, such as {example}", self.stream_type);
        StreamDescription { kind, codec: Err(name), layer_index: 0, may_be_data: kind == Audio }
    }
}

/// Returns whether `data` starts a subtitle: UTF-8, or that after a length, as in MP4.
fn is_text_cue(data: &[u8]) -> bool {
    // The transport packet may end within a character.
    let is_text = |bytes: &[u8]| {
        str::from_utf8(bytes).err().is_none_or(|error| error.error_len().is_none())
            && bytes.iter().all(|byte| *byte >= b' ' || byte.is_ascii_whitespace())
    };
    // Only a box, such as `styl`, may follow the text.
    let has_cue_end = |end: Option<&[u8]>| {
        let box_type = end.unwrap_or_default().get(4..8);
        box_type.is_none_or(|name| name.iter().all(u8::is_ascii_lowercase))
    };
    match data {
        [0, 0, rest @ ..] => rest.is_empty(),
        [high @ 0..4, low, rest @ ..] => {
            let length = usize::from(u16::from_be_bytes([*high, *low]));
            is_text(&rest[..length.min(rest.len())]) && has_cue_end(rest.get(length..))
        }
        _ => !data.is_empty() && is_text(data),
    }
}

/// Returns the kind that the `stream_id` of the PES packet at the start of `packet` implies.
pub(super) fn read_stream_kind(packet: &Packet) -> Option<TrackKind> {
    match packet.payload()? {
        [0, 0, 1, 0xe0..=0xef, ..] => Some(Video),
        // FFmpeg writes subtitles, and audio other than that of MPEG, as `private_stream_1`.
        [0, 0, 1, 0xbd, _, _, _, _, header_bytes, rest @ ..]
            if rest.get(usize::from(*header_bytes)..).is_some_and(is_text_cue) =>
        {
            None
        }
        [0, 0, 1, 0xbd | 0xc0..=0xdf, ..] => Some(Audio),
        _ => None,
    }
}

#[derive(Clone, PartialEq)]
pub(super) struct Program {
    pub clock_pid: Pid,
    pub streams: Vec<ProgramStream>,
}

/// How the muxer divides video into PES packets.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum Packetization {
    /// Any picture may span several packets.
    Unknown,
    /// One packet per picture.
    WholePictures,
}

/// Ignores table versions, because a restarted encoder sends different tables as version 0 again.
pub(super) struct ProgramReader {
    association_reader: SectionReader,
    map_reader: SectionReader,
    map_pid: Option<Pid>,
    service_reader: SectionReader,
    pub packetization: Packetization,
}

impl ProgramReader {
    pub fn new() -> Self {
        Self {
            association_reader: create_section_reader(),
            map_reader: create_section_reader(),
            map_pid: None,
            service_reader: create_section_reader(),
            packetization: Packetization::Unknown,
        }
    }

    /// Returns the program if `packet` completes a valid PMT.
    pub fn handle_packet(&mut self, packet: &Packet) -> Result<Option<Program>, IngestError> {
        let mut section = None;
        if u16::from(packet.pid()) == 0 {
            self.association_reader.consume(&mut section, packet);
        } else if Some(packet.pid()) == self.map_pid {
            self.map_reader.consume(&mut section, packet);
        } else if u16::from(packet.pid()) == SDT_PID {
            self.service_reader.consume(&mut section, packet);
        }
        match section {
            Some((PAT_TABLE_ID, body)) => self.map_pid = Some(find_map_pid(&body)?),
            Some((PMT_TABLE_ID, body)) => return Ok(parse_program(&body)),
            Some((SDT_TABLE_ID, body)) => self.packetization = parse_packetization(&body),
            _ => {}
        }
        Ok(None)
    }
}

fn find_map_pid(body: &[u8]) -> Result<Pid, IngestError> {
    let entries = PatSection::new(body).programs();
    let programs: Vec<_> =
        entries.filter(|entry| matches!(entry, ProgramDescriptor::Program { .. })).collect();
    match &programs[..] {
        [program] => Ok(program.pid()),
        _ => Err(IngestError::ProgramCount(programs.len())),
    }
}

/// FFmpeg's muxer, which OBS also uses, names itself as the service provider.
fn parse_packetization(body: &[u8]) -> Packetization {
    match body.get(SERVICE_DESCRIPTOR_OFFSET..) {
        Some([SERVICE_DESCRIPTOR_TAG, _length, _service_type, names @ ..])
            if names.starts_with(b"\x06FFmpeg") =>
        {
            Packetization::WholePictures
        }
        _ => Packetization::Unknown,
    }
}

fn parse_program(body: &[u8]) -> Option<Program> {
    let section = PmtSection::from_bytes(body).ok()?;
    let describe = |stream: StreamInfo| ProgramStream {
        pid: stream.elementary_pid(),
        stream_type: stream.stream_type().0,
        description: describe_stream(&stream),
        is_declared_data: is_declared_data(&stream),
    };
    Some(Program {
        clock_pid: section.pcr_pid(),
        streams: section.streams().map(describe).collect(),
    })
}

fn is_declared_data(stream: &StreamInfo) -> bool {
    DATA_STREAM_TYPES.contains(&stream.stream_type().0)
        || stream.descriptors().flatten().any(|RawDescriptor::Any(raw)| {
            DATA_DESCRIPTOR_TAGS.contains(&raw.tag)
                || raw.tag == opus::REGISTRATION_DESCRIPTOR_TAG
                    && DATA_FORMAT_IDENTIFIERS.iter().any(|it| raw.payload.starts_with(it))
        })
}

fn describe_stream(stream: &StreamInfo) -> Option<StreamDescription> {
    let find_descriptor = |tag| {
        let mut descriptors = stream.descriptors().flatten();
        descriptors.find_map(|RawDescriptor::Any(raw)| (raw.tag == tag).then_some(raw.payload))
    };
    let format_identifier = find_descriptor(opus::REGISTRATION_DESCRIPTOR_TAG);
    let (kind, name) = match (stream.stream_type().0, format_identifier) {
        (0x1b, _) => return Some(Codec::H264.into()),
        (0x0f, _) => return Some(Codec::Aac.into()),
        (0x06, Some(opus::FORMAT_IDENTIFIER)) => {
            match find_descriptor(opus::EXTENSION_DESCRIPTOR_TAG) {
                None | Some([opus::CHANNEL_CONFIGURATION_TAG, 1 | 2]) => {
                    return Some(Codec::Opus.into());
                }
                Some(_) => (Audio, "multistream Opus"),
            }
        }
        (0x01 | 0x02, _) => (Video, "MPEG-2"),
        (0x10, _) => (Video, "MPEG-4 Part 2"),
        (0x24, _) => (Video, "HEVC"),
        (0x33, _) => (Video, "VVC"),
        (0xd1, _) => (Video, "Dirac"),
        (0x06, Some(b"AV01")) => (Video, "AV1"),
        (0x03 | 0x04, _) => (Audio, "MP2 or MP3"),
        (0x11, _) => (Audio, "AAC in LATM"),
        (0x81 | 0x87, _) | (0x06, Some(b"AC-3" | b"EAC3")) => (Audio, "AC-3"),
        (0x82, _) => (Audio, "DTS"),
        (0x06, Some(b"BSSD")) => (Audio, "PCM"),
        _ => return None,
    };
    Some(StreamDescription {
        kind,
        codec: Err(name.to_owned()),
        layer_index: 0,
        may_be_data: false,
    })
}
