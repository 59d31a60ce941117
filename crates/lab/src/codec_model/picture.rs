//! Self-describing payloads that a host takes for H.264 access units.
//!
//! After the NAL unit headers come a line of JSON, filler, and the CRC-32 of all that in
//! hexadecimal. None of these has a zero byte, so they contain no start code.

use rand::{Rng, SeedableRng};
use serde::{Deserialize, Serialize};
use trackmesh_checker::TrackIndex;
use trackmesh_protocol::stage::PictureSize;

use crate::random::Random;

pub const SOURCE_SIZE: PictureSize = PictureSize { width: 1920, height: 1080 };

/// The SPS and PPS of a Constrained Baseline stream of `SOURCE_SIZE`, and the start of an IDR slice.
const KEYFRAME_PREFIX: &[u8] = b"\0\0\0\x01\x67\x42\xc0\x28\xda\x01\xe0\x08\x9f\x95\
    \0\0\0\x01\x68\xce\x0f\xc8\0\0\0\x01\x65\x88\x84";
/// The start of a P slice.
const DELTA_PREFIX: &[u8] = b"\0\0\0\x01\x41\x9a\x20";
const CHECKSUM_BYTES: usize = 8;

#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct SyntheticPicture {
    pub track: TrackIndex,
    /// The source's index of the frame within the track.
    pub frame: u32,
    pub capture_time_us: i64,
    pub frame_interval_us: u32,
    pub rendition: u8,
    pub size: PictureSize,
    /// The frame of the same encoder from which this one is predicted; `None` in a keyframe.
    pub reference_frame: Option<u32>,
    /// Whether the stage encoded it, rather than the source's encoder.
    pub is_transcoded: bool,
    /// The masks and crops that the stage applied.
    pub hidden_region_count: u8,
}

impl SyntheticPicture {
    /// Returns a payload of `length` bytes, or the shortest one if that is longer.
    pub fn encode_payload(&self, length: usize) -> Vec<u8> {
        let mut payload = Vec::with_capacity(length);
        payload.extend(if self.reference_frame.is_none() { KEYFRAME_PREFIX } else { DELTA_PREFIX });
        payload.extend(serde_json::to_vec(self).expect("a picture serializes to JSON"));
        payload.push(b'\n');
        // Filler differs for every picture and offset, so that an exchanged fragment is detected.
        let mut random = Random::seed_from_u64(crc32fast::hash(&payload).into());
        let header_length = payload.len();
        payload.resize(length.saturating_sub(CHECKSUM_BYTES).max(header_length), 0);
        let filler = &mut payload[header_length..];
        random.fill_bytes(filler);
        filler.iter_mut().for_each(|byte| *byte |= 1);
        payload.extend(format_checksum(&payload).bytes());
        payload
    }

    /// Returns `None` unless `payload` is a picture with a valid checksum.
    pub fn decode_payload(payload: &[u8]) -> Option<Self> {
        let (content, checksum) = payload.split_last_chunk::<CHECKSUM_BYTES>()?;
        let body = content.strip_prefix(KEYFRAME_PREFIX).or(content.strip_prefix(DELTA_PREFIX))?;
        let header = body.split(|byte| *byte == b'\n').next()?;
        serde_json::from_slice(header)
            .ok()
            .filter(|_| format_checksum(content).as_bytes() == checksum)
    }
}

fn format_checksum(content: &[u8]) -> String {
    format!("{:08x}", crc32fast::hash(content))
}
