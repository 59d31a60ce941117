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
const MAX_RETRY_COUNT: usize = 1_000;

pub struct ReservedPort {
    pub address: SocketAddr,
    _lock: UdpSocket,
}

pub fn reserve_port() -> anyhow::Result<ReservedPort> {
    let try_random_port = || -> io::Result<ReservedPort> {
        let port = rand::random_range(CANDIDATE_PORTS) & !1;
        let lock = UdpSocket::bind((Ipv4Addr::LOCALHOST, port + 1))?;
        let address = SocketAddr::from((Ipv4Addr::LOCALHOST, port));
        TcpListener::bind(address).and(UdpSocket::bind(address))?;
        Ok(ReservedPort { address, _lock: lock })
    };
    (0..MAX_RETRY_COUNT)
        .fold(try_random_port(), |result, _| result.or_else(|_| try_random_port()))
        .with_context(|| format!("cannot reserve a loopback port in {CANDIDATE_PORTS:?}"))
}
