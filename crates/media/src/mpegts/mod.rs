//! MPEG transport streams (ISO/IEC 13818-1) with one program.

mod demuxer;
mod opus;
mod pes;
mod program;

pub use demuxer::{Demuxer, Framing};

/// PTS, DTS and the base of the PCR count 90 kHz ticks in 33 bits, and wrap after 26.5 hours.
const TICK_MODULUS: i64 = 1 << 33;

fn convert_to_microseconds(ticks: i64) -> i64 {
    ticks * 100 / 9
}
