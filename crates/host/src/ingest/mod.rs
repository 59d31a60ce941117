//! Receives encoders' streams and publishes them as this host's tracks.

mod lateness_store;
mod listener;
mod mpegts;
mod session;
mod track_order_store;
mod udp;
mod whip;
mod whip_recovery;
mod whip_sockets;

pub(crate) use lateness_store::LatenessStore;
pub use listener::{IngestAddress, IngestListener};
pub(crate) use mpegts::receive_byte_stream;
pub(crate) use track_order_store::{TrackOrderStore, follow_manifests};
pub(crate) use whip::start_whip_connection;
pub use whip_recovery::close_orphaned_whip_connections;
