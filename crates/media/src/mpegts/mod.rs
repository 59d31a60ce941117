//! MPEG transport streams (ISO/IEC 13818-1) with one program.

mod audio;
mod demuxer;
mod muxer;
pub(crate) mod opus;
mod pending_program;
mod pes;
mod picture;
mod picture_timer;
mod program;
mod stream;

pub use demuxer::{Demuxer, Framing};
pub use muxer::{MAX_STREAM_COUNT, Muxer};

/// PTS, DTS and the base of the PCR count 90 kHz ticks in 33 bits, and wrap after 26.5 hours.
const TICK_MODULUS: i64 = 1 << 33;
pub(crate) const TIME_MODULUS_US: i64 = TICK_MODULUS * 100 / 9;
/// The bytes that precede those counted by `PES_packet_length`.
const PES_PREFIX_BYTES: usize = 6;

/// The times in a PES header, extended beyond 33 bits.
#[derive(Clone, Copy, Default, PartialEq)]
struct FrameTimes {
    decode_us: i64,
    presentation_us: i64,
}

/// Returns the value nearest to `reference_ticks` whose low 33 bits are `ticks`.
fn extend_ticks(ticks: u64, reference_ticks: i64) -> i64 {
    let lowest = reference_ticks - TICK_MODULUS / 2;
    lowest + (ticks.cast_signed() - lowest).rem_euclid(TICK_MODULUS)
}

fn convert_to_microseconds(ticks: i64) -> i64 {
    (ticks * 100).div_euclid(9)
}

fn convert_to_ticks(time_us: i64) -> i64 {
    time_us.saturating_mul(9) / 100
}

#[cfg(test)]
mod tests;
