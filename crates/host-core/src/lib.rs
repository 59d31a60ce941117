//! Publishing, forwarding, repair, delivery and edit decisions of a host.
//!
//! The crate does no I/O. The daemon and the simulator both drive [`HostCore`].
//!
//! ```text
//! publish_frame -> publish -> relay <-> transport <-> other hosts
//!                     ^         |
//! director <------ control      v
//!                            delivery -> HostEvent::Frame
//! ```

macro_rules! read_experiment {
    ($name:literal, $default:expr) => {{
        static VALUE: std::sync::LazyLock<std::time::Duration> = std::sync::LazyLock::new(|| {
            let value = std::env::var(concat!("TRACKMESH_EXPERIMENT_", $name));
            std::time::Duration::from_millis(
                value.map_or($default, |value| value.parse().expect("milliseconds")),
            )
        });
        *VALUE
    }};
}

mod control;
mod delivery;
mod edit_witness;
mod event;
mod host;
mod links;
pub mod message;
mod publish;
mod relay;
mod segment;
mod status;

pub use control::ReconnectPolicy;
pub use event::{DeliveredFrame, HostEvent, TraceEvent};
pub use host::{HostConfig, HostCore, Neighbor, Topology};
pub use message::RepairCause;
pub use publish::{LocalFrame, PublishError, PublishReceipt};
pub use status::{HostCounters, HostStatus, PeerStatus};
pub use trackmesh_transport::{
    DatagramError, MAX_DATAGRAM_BYTES, PeerPath, Transmit, TransportCounters, compute_ip_bytes,
    decode_tunnel_address, encode_tunnel_address,
};
