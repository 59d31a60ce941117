//! The host's side of the director protocol.

mod connection;
mod cpu_capacity;
mod decision_queue;
mod encoder_monitor;
mod observed_addresses;
mod paths;
mod proxied_connection;
mod reconnect_policy;
mod reporter;
mod session_clock;

pub(crate) use connection::{DirectorConnection, compute_acknowledgement_bytes};
pub(crate) use decision_queue::DecisionQueue;
pub(crate) use encoder_monitor::{ENCODER_TIMEOUT, EncoderMonitor};
pub(crate) use observed_addresses::ObservedAddresses;
pub(crate) use paths::DirectorPaths;
pub(crate) use proxied_connection::ProxiedConnection;
pub use reconnect_policy::ReconnectPolicy;
pub(crate) use reporter::Reporter;
pub(crate) use session_clock::SessionClock;
