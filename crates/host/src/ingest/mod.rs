//! Receives encoders' streams and publishes them as this host's tracks.

mod confirmation;
mod listener;
mod mpegts;
mod session;
mod timeline_store;
mod udp;
mod udp_receiver;
mod whip;
mod whip_recovery;
mod whip_sockets;

pub(crate) use confirmation::follow_input_confirmations;
pub use listener::{IngestAddress, IngestListener};
pub(crate) use mpegts::receive_byte_stream;
pub(crate) use timeline_store::TimelineStore;
pub(crate) use whip::start_whip_connection;
pub use whip_recovery::close_orphaned_whip_connections;
