//! Receives encoders' streams and publishes them as this host's tracks.

mod listener;
mod mpegts;
mod session;
mod udp;

pub use listener::{IngestAddress, IngestListener};
pub(crate) use mpegts::receive_byte_stream;
