//! Media formats and synthetic frames. Nothing here runs a codec or performs I/O.
//!
//! A frame's payload describes itself. Video is one H.264 access unit in Annex B format, with an
//! SPS and a PPS on every keyframe. Audio is one ADTS frame of AAC, or else one Opus packet.

pub mod codec;
#[cfg(test)]
mod decoding_tests;
pub mod ingest;
pub mod mpegts;
pub mod output;
pub mod silence;
pub mod synthetic;
#[cfg(test)]
mod test_frames;
pub mod whip;
