//! MPEG transport streams (ISO/IEC 13818-1) with one program.

mod demuxer;
mod muxer;
mod opus;
mod pes;
mod picture;
mod program;

pub use demuxer::{Demuxer, FLUSH_INTERVAL, Framing};
pub use muxer::{MAX_STREAM_COUNT, Muxer};

/// PTS, DTS and the base of the PCR count 90 kHz ticks in 33 bits, and wrap after 26.5 hours.
const TICK_MODULUS: i64 = 1 << 33;
/// The bytes that precede those counted by `PES_packet_length`.
const PES_PREFIX_BYTES: usize = 6;

fn convert_to_microseconds(ticks: i64) -> i64 {
    (ticks * 100).div_euclid(9)
}

fn convert_to_ticks(time_us: i64) -> i64 {
    time_us.saturating_mul(9) / 100
}

#[cfg(test)]
mod tests;
