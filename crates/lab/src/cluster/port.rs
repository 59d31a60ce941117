//! Loopback ports that stay reserved for a node, also while it restarts.
//!
//! Candidates lie below the ephemeral range, so the kernel never assigns one to another socket.
//! A node may use its even port for both TCP and UDP. Concurrent clusters exclude each other
//! through a UDP socket on the odd port above it.

use std::io;
use std::net::{Ipv4Addr, SocketAddr, TcpListener, UdpSocket};
use std::ops::Range;

use anyhow::Context;

const CANDIDATE_PORTS: Range<u16> = 12_000..32_000;
const EPHEMERAL_RANGE_PATH: &str = "/proc/sys/net/ipv4/ip_local_port_range";
const MAX_RETRY_COUNT: usize = 1_000;

pub struct ReservedPort {
    pub address: SocketAddr,
    _lock: UdpSocket,
}

/// Omits the ephemeral range of a Linux machine on which that begins among [`CANDIDATE_PORTS`].
fn get_candidate_ports() -> Range<u16> {
    let text = std::fs::read_to_string(EPHEMERAL_RANGE_PATH).unwrap_or_default();
    let first_port = text.split_whitespace().next().and_then(|port| port.parse().ok());
    let end = first_port.filter(|port| CANDIDATE_PORTS.contains(&(port - 1)));
    CANDIDATE_PORTS.start..end.unwrap_or(CANDIDATE_PORTS.end)
}

pub fn reserve_port() -> anyhow::Result<ReservedPort> {
    let candidate_ports = get_candidate_ports();
    let try_random_port = || -> io::Result<ReservedPort> {
        let port = rand::random_range(candidate_ports.clone()) & !1;
        let lock = UdpSocket::bind((Ipv4Addr::LOCALHOST, port + 1))?;
        let address = SocketAddr::from((Ipv4Addr::LOCALHOST, port));
        TcpListener::bind(address).and(UdpSocket::bind(address))?;
        Ok(ReservedPort { address, _lock: lock })
    };
    (0..MAX_RETRY_COUNT)
        .fold(try_random_port(), |result, _| result.or_else(|_| try_random_port()))
        .with_context(|| format!("cannot reserve a loopback port in {candidate_ports:?}"))
}
