//! Proxies that apply network conditions to real sockets, without privileges.

mod probe_proxy;
mod tcp_proxy;
mod udp_proxy;

pub use probe_proxy::start_probe_proxy;
pub use tcp_proxy::{LinkCondition, TcpProxy};
pub use udp_proxy::{DatagramModel, EmulatorReport, SentDatagram, UdpProxy};
