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

mod control;
mod delivery;
mod edit_log;
mod edit_witness;
mod encryption;
mod event;
mod host;
mod links;
pub mod message;
mod publish;
mod reader_cursor;
mod relay;
mod segment;
mod signaling_budget;
mod status;

pub use control::ReconnectPolicy;
pub use event::{DeliveredFrame, EARLY_LANE_COUNT, HostEvent, TraceEvent};
pub use host::{HostConfig, HostCore, INCIDENT_REVIEW_INTERVAL, Neighbor, Topology};
pub use message::RepairCause;
pub use publish::{
    CaptureTime, FrameAnnotations, MAX_STAGE_JOBS, PublishError, PublishReceipt, StageError,
    StageWarning,
};
pub use reader_cursor::{ReadableFrame, ReaderCursor};
pub use status::{HostCounters, HostStatus, PeerStatus};
pub use trackmesh_transport::{
    DatagramError, MAX_DATAGRAM_BYTES, PeerPath, Transmit, TransportCounters, compute_ip_bytes,
    decode_tunnel_address, encode_tunnel_address,
};
