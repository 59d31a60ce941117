//! Self-describing frame payloads for tests and benchmarks.
//!
//! A payload is a CRC-32 of the rest, a header, then filler that differs for every frame and
//! offset, so that a missing, repeated or exchanged fragment changes the checksum.

const CHECKSUM_BYTES: usize = 4;
/// The checksum and the header.
pub const MIN_PAYLOAD_BYTES: usize = CHECKSUM_BYTES + 22;
/// 2^64 divided by the golden ratio: its multiples differ in most bits.
const FILLER_STEP: u64 = 0x9e37_79b9_7f4a_7c15;

/// What the source knows about a frame, independently of the metadata that hosts attach.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct SyntheticFrame {
    /// The source's index of the track.
    pub track: u32,
    /// The source's index of the frame within the track.
    pub sequence: u64,
    /// Scheduled capture time on the source's clock.
    pub capture_time_us: i64,
    pub keyframe: bool,
    pub rendition: u8,
}

#[derive(Debug, PartialEq, Eq, thiserror::Error)]
pub enum PayloadError {
    #[error("payload length={length} is less than the minimum of {MIN_PAYLOAD_BYTES} bytes")]
    Truncated { length: usize },
    #[error("payload checksum={actual:#010x} differs from expected={expected:#010x}")]
    Checksum { expected: u32, actual: u32 },
}

impl SyntheticFrame {
    /// Returns a payload of `length` bytes, or of [`MIN_PAYLOAD_BYTES`] if that is greater.
    pub fn encode_payload(&self, length: usize) -> Vec<u8> {
        let length = length.max(MIN_PAYLOAD_BYTES);
        let mut payload = vec![0; length + size_of::<u64>()];
        payload[4..8].copy_from_slice(&self.track.to_le_bytes());
        payload[8..16].copy_from_slice(&self.sequence.to_le_bytes());
        payload[16..24].copy_from_slice(&self.capture_time_us.to_le_bytes());
        payload[24] = self.keyframe.into();
        payload[25] = self.rendition;

        let (header, filler) = payload.split_at_mut(MIN_PAYLOAD_BYTES);
        let mut word = u64::from(crc32fast::hash(header)).wrapping_mul(FILLER_STEP);
        for chunk in filler.as_chunks_mut().0 {
            word = word.wrapping_add(FILLER_STEP);
            *chunk = word.to_le_bytes();
        }
        payload.truncate(length);
        let checksum = crc32fast::hash(&payload[CHECKSUM_BYTES..]);
        payload[..CHECKSUM_BYTES].copy_from_slice(&checksum.to_le_bytes());
        payload
    }

    /// Verifies the checksum of `payload` and returns its header.
    pub fn decode_payload(payload: &[u8]) -> Result<Self, PayloadError> {
        if payload.len() < MIN_PAYLOAD_BYTES {
            return Err(PayloadError::Truncated { length: payload.len() });
        }
        let expected = u32::from_le_bytes(read_array(payload, 0));
        let actual = crc32fast::hash(&payload[CHECKSUM_BYTES..]);
        if actual != expected {
            return Err(PayloadError::Checksum { expected, actual });
        }
        Ok(Self {
            track: u32::from_le_bytes(read_array(payload, 4)),
            sequence: u64::from_le_bytes(read_array(payload, 8)),
            capture_time_us: i64::from_le_bytes(read_array(payload, 16)),
            keyframe: payload[24] != 0,
            rendition: payload[25],
        })
    }
}

fn read_array<const LENGTH: usize>(payload: &[u8], offset: usize) -> [u8; LENGTH] {
    *payload[offset..].first_chunk().expect("the payload contains a whole header")
}

#[cfg(test)]
mod tests;
