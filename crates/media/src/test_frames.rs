//! Payloads with valid framing for tests. The parameter sets come from x264.

use bytes::Bytes;

use crate::codec::Codec;
use crate::ingest::{SourceEvent, SourceFrame};

/// High profile, 4:2:0, with a reorder depth of 2.
pub const SPS: &[u8] =
    b"\x67\x64\x00\x0a\xac\xd9\x5e\xc0\x44\x00\x00\x03\x00\x04\x00\x00\x03\x00\xc8\x3c\x48\x96\x58";
pub const SPS_YUV444: &[u8] =
    b"\x67\xf4\x00\x0a\x91\x9b\x2b\xd8\x08\x80\x00\x00\x03\x00\x80\x00\x00\x19\x07\x89\x12\xcb";
pub const PPS: &[u8] = b"\x68\xeb\xe3\xcb\x22\xc0";
pub const DELIMITER: &[u8] = b"\x09\xf0";
pub const IDR_SLICE: &[u8] = b"\x65\x88\x84";
pub const PREDICTED_SLICE: &[u8] = b"\x41\x9a\x21";

pub fn join_units(units: &[&[u8]]) -> Bytes {
    units.iter().flat_map(|unit| [&[0, 0, 0, 1], *unit].concat()).collect()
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
