//! Reaching other hosts from behind a home router, and measuring the path. See
//! `docs/networking.md`.

mod addresses;
mod check;
mod discovery;
mod ice;
mod interface_counters;
mod peer_keys;
mod prober;
mod site;
mod traversal;
mod tunnel;
mod uplink;

pub use addresses::find_default_listen_address;
pub(crate) use addresses::resolve_static_addresses;
pub use check::{NatBehavior, NetworkReport, check_network};
pub(crate) use discovery::Discovery;
pub(crate) use interface_counters::report_interface_bytes;
pub(crate) use traversal::Traversal;
pub(crate) use tunnel::{TunnelEvent, TunnelRecipients, serve_tunnels};
pub use uplink::{DEFAULT_BROADCAST_BPS, measure_uplink_limit};
