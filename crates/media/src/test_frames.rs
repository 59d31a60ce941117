//! Payloads with valid framing for tests. The parameter sets come from x264.

use bytes::Bytes;
use trackmesh_protocol::frame::FrameMetadata;
use trackmesh_protocol::ids::Incarnation;
use trackmesh_protocol::time::SessionTimestamp;

use crate::codec::Codec;
use crate::ingest::{SourceEvent, SourceFrame};

/// High profile, 4:2:0, with a reorder depth of 2.
pub const SPS: &[u8] =
    b"\x67\x64\x00\x0a\xac\xd9\x5e\xc0\x44\x00\x00\x03\x00\x04\x00\x00\x03\x00\xc8\x3c\x48\x96\x58";
pub const SPS_YUV444: &[u8] =
    b"\x67\xf4\x00\x0a\x91\x9b\x2b\xd8\x08\x80\x00\x00\x03\x00\x80\x00\x00\x19\x07\x89\x12\xcb";
pub const PPS: &[u8] = b"\x68\xeb\xe3\xcb\x22\xc0";
/// Has the ID 1, and refers to the SPS with the ID 0.
pub const SECOND_PPS: &[u8] = b"\x68\x53\x8e\x20";
pub const DELIMITER: &[u8] = b"\x09\xf0";
/// An SEI with a `recovery_frame_cnt` of 0.
pub const RECOVERY_POINT: &[u8] = b"\x06\x06\x01\xc4\x80";
pub const IDR_SLICE: &[u8] = b"\x65\x88\x84";
pub const PREDICTED_SLICE: &[u8] = b"\x41\x9a\x21";

pub fn join_units(units: &[&[u8]]) -> Bytes {
    units.iter().flat_map(|unit| [&[0, 0, 0, 1], *unit].concat()).collect()
}

pub fn split_units(mut payload: &[u8]) -> Vec<&[u8]> {
    let mut units = Vec::new();
    while let Some(offset) = payload.windows(3).rposition(|window| window == [0, 0, 1]) {
        units.insert(0, &payload[offset + 3..]);
        payload = payload[..offset].strip_suffix(&[0]).unwrap_or(&payload[..offset]);
    }
    units
}

/// Returns a keyframe, an AAC frame of 21,333 us or an Opus packet of 20 ms.
pub fn build_payload(codec: Codec, body_bytes: usize) -> Bytes {
    let mut payload = match codec {
        Codec::H264 => join_units(&[DELIMITER, SPS, PPS, IDR_SLICE]).into(),
        Codec::Aac => {
            let header = 0x00ff_f14c_8000_1ffc_u64 | (body_bytes as u64 + 7) << 13;
            header.to_be_bytes()[1..].to_vec()
        }
        Codec::Opus => vec![0xfc],
    };
    payload.extend((1..=u8::MAX).cycle().take(body_bytes));
    payload.into()
}

/// Returns the transport packet with the SDT of ffmpeg 5.1 and 9.0.
pub fn build_ffmpeg_service_table() -> Vec<u8> {
    let mut packet = b"\x47\x40\x11\x10\x00\x42\xf0\x25\x00\x01\xc1\x00\x00\xff\x01\xff\x00\x01\
        \xfc\x80\x14\x48\x12\x01\x06FFmpeg\x09Service01\x77\x7c\x43\xca"
        .to_vec();
    packet.resize(mpeg2ts_reader::packet::Packet::SIZE, 0xff);
    packet
}

pub fn build_frame(stream_index: usize, time_us: i64, payload: Bytes) -> SourceFrame {
    SourceFrame { stream_index, presentation_time_us: time_us, decode_time_us: time_us, payload }
}

pub fn select_frames(events: Vec<SourceEvent>) -> Vec<SourceFrame> {
    let select_frame =
        |event| if let SourceEvent::Frame(frame) = event { Some(frame) } else { None };
    events.into_iter().filter_map(select_frame).collect()
}

pub fn build_metadata(timestamp_us: SessionTimestamp) -> FrameMetadata {
    FrameMetadata {
        track: "alice/track".into(),
        incarnation: Incarnation(1),
        sequence: 0,
        timestamp_us,
        // The output must not trust this flag.
        keyframe: true,
        edits: Default::default(),
        rendition: 0,
        gap: false,
        silent: false,
        delay_us: 0,
    }
}

/// Writes arbitrary PES packets with the PIDs of `Muxer`.
#[derive(Default)]
pub struct PesWriter {
    /// By stream index.
    pub packet_counts: [usize; 2],
}

impl PesWriter {
    /// `times_us` are the decode time and the presentation time.
    pub fn write_packet(
        &mut self,
        stream_index: usize,
        times_us: Option<[i64; 2]>,
        has_length: bool,
        payload: &[u8],
    ) -> Vec<u8> {
        const PAYLOAD_BYTES: usize = 184;
        let encode_time = |prefix: i64, time_us: i64| {
            let ticks = (time_us * 9 / 100).rem_euclid(1 << 33);
            let parts = (ticks >> 30) << 33 | (ticks >> 15 & 0x7fff) << 17 | (ticks & 0x7fff) << 1;
            (prefix << 36 | 0x01_0001_0001 | parts).to_be_bytes()[3..].to_vec()
        };
        let header = match times_us {
            None => vec![0x80, 0, 0],
            Some([dts, pts]) if dts == pts => [vec![0x80, 0x80, 5], encode_time(2, pts)].concat(),
            Some([dts, pts]) => {
                [vec![0x80, 0xc0, 10], encode_time(3, pts), encode_time(1, dts)].concat()
            }
        };
        let length = u16::try_from(header.len() + payload.len()).ok().filter(|_| has_length);
        let pes =
            [&[0, 0, 1, 0xe0][..], &length.unwrap_or(0).to_be_bytes(), &header, payload].concat();
        let (mut output, count) = (Vec::new(), &mut self.packet_counts[stream_index]);
        for (index, chunk) in pes.chunks(PAYLOAD_BYTES).enumerate() {
            let field_bytes = PAYLOAD_BYTES - chunk.len();
            let control = if field_bytes == 0 { 0x10 } else { 0x30 } | *count as u8 & 15;
            output.extend([0x47, u8::from(index == 0) << 6, 0x40 + stream_index as u8, control]);
            let field = [(field_bytes as u8).wrapping_sub(1), 0];
            output.extend(field.into_iter().chain(std::iter::repeat(0xff)).take(field_bytes));
            output.extend(chunk);
            *count += 1;
        }
        output
    }
}
