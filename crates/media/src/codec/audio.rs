//! Headers of ADTS frames and Opus packets.

use adts_reader::{AdtsHeader, AdtsHeaderError};

use super::Codec;

const SAMPLES_PER_AAC_BLOCK: i64 = 1024;
const MAX_OPUS_DURATION_US: i64 = 120_000;

/// Returns the codec of an audio frame's payload.
///
/// No payload is valid in both formats: read as Opus, the ADTS sync word announces 48 or more
/// frames of 20 ms.
pub fn detect_audio_codec(payload: &[u8]) -> Option<Codec> {
    match parse_adts_frame(payload) {
        Some((frame, _)) => (frame.len() == payload.len()).then_some(Codec::Aac),
        None => parse_opus_duration_us(payload).map(|_| Codec::Opus),
    }
}

/// Returns the duration of an audio frame's payload in either format.
pub fn parse_audio_duration_us(payload: &[u8]) -> Option<i64> {
    let adts_duration_us = parse_adts_frame(payload).map(|(_, duration_us)| duration_us);
    adts_duration_us.or_else(|| parse_opus_duration_us(payload))
}

/// As [`parse_audio_duration_us`], for sums: its rounding would add up to 150 ms in an hour of AAC.
pub fn parse_audio_duration_ns(payload: &[u8]) -> Option<i64> {
    let adts_duration_ns = parse_adts_duration_ns(payload).map(|(_, duration_ns)| duration_ns);
    adts_duration_ns.or_else(|| Some(parse_opus_duration_us(payload)? * 1000))
}

/// Returns whether `bytes` starts with a valid ADTS header, or is too short to tell.
pub fn may_start_adts_frame(bytes: &[u8]) -> bool {
    bytes.is_empty()
        || match AdtsHeader::from_bytes(bytes) {
            Ok(header) => header.sampling_frequency().freq().is_some(),
            Err(error) => matches!(error, AdtsHeaderError::NotEnoughData { .. }),
        }
}

/// Returns the ADTS frame at the start of `bytes` and its duration in microseconds.
pub fn parse_adts_frame(bytes: &[u8]) -> Option<(&[u8], i64)> {
    parse_adts_duration_ns(bytes).map(|(frame, duration_ns)| (frame, duration_ns / 1000))
}

fn parse_adts_duration_ns(bytes: &[u8]) -> Option<(&[u8], i64)> {
    // `from_bytes` panics on an empty slice.
    bytes.first()?;
    let header = AdtsHeader::from_bytes(bytes).ok()?;
    let sample_count =
        SAMPLES_PER_AAC_BLOCK * i64::from(header.number_of_raw_data_blocks_in_frame());
    let sample_rate = i64::from(header.sampling_frequency().freq()?);
    Some((bytes.get(..header.frame_length().into())?, sample_count * 1_000_000_000 / sample_rate))
}

/// Reads the table of contents of an Opus packet (RFC 6716, section 3.1).
pub fn parse_opus_duration_us(packet: &[u8]) -> Option<i64> {
    let table_of_contents = *packet.first()?;
    let configuration = usize::from(table_of_contents >> 3);
    let frame_duration_us = match configuration {
        0..=11 => [10_000, 20_000, 40_000, 60_000][configuration % 4],
        12..=15 => [10_000, 20_000][configuration % 2],
        _ => [2_500, 5_000, 10_000, 20_000][configuration % 4],
    };
    let frame_count = match table_of_contents & 0b11 {
        0 => 1,
        1 | 2 => 2,
        _ => i64::from(packet.get(1)? & 0x3f),
    };
    let duration_us = frame_count * frame_duration_us;
    (1..=MAX_OPUS_DURATION_US).contains(&duration_us).then_some(duration_us)
}
