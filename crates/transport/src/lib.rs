//! Deadline-limited, reliable, unordered, prioritized messages between the hosts of a session.
//!
//! [`Endpoint`] owns the encrypted links of one UDP socket and the scheduler of its uplink. It
//! performs no I/O and reads no clock, so one seed gives one trace. `docs/wire-format.md`
//! specifies the datagrams.

mod black_hole;
mod cipher;
mod clock;
mod connection;
mod downlink;
mod endpoint;
mod estimator;
mod frame;
mod handshake;
mod key_store;
mod link;
mod liveness;
mod loss_detector;
mod loss_window;
mod message_hold;
mod pacer;
mod packet;
mod padding;
mod path;
mod queued_bytes;
mod rate_window;
mod reassembly;
mod receive_history;
mod retransmission;
mod scheduler;
mod send_history;
mod send_queue;
mod shared_queue;
mod stall_history;
#[cfg(test)]
mod tests;
mod timer_table;
mod types;
mod uplink;

pub use crate::pacer::compute_send_time;
pub use connection::{CONGESTED_QUEUE_DELAY, CONGESTION_MEMORY};
pub use endpoint::Endpoint;
pub use frame::{MAX_CONTROL_MESSAGE_BYTES, MAX_MEDIA_MESSAGE_BYTES};
pub use packet::{MAX_DATAGRAM_BYTES, compute_ip_bytes};
pub use path::{PeerPath, decode_tunnel_address, encode_tunnel_address};
pub use types::{
    DatagramError, EndpointConfig, InboundMessage, LinkStatus, MessageClass, OutboundMessage,
    Transmit, TransportCounters, TransportEvent,
};
pub use uplink::INITIAL_UPLINK_BPS;
#[cfg(fuzzing)]
pub use {frame::decode_plaintext, packet::Header};
