//! Loopback ports that stay reserved for a node, also while it restarts.
//!
//! Candidates lie below the ephemeral range, so the kernel never assigns one to another socket.
//! Concurrent clusters exclude each other through a socket of the other protocol on the same port
//! number. TCP ports are even and UDP ports odd, so a lock never occupies a port that a node uses.

use std::io;
use std::net::{Ipv4Addr, SocketAddr, TcpListener, UdpSocket};
use std::ops::Range;

use anyhow::Context;
use socket2::Socket;

const CANDIDATE_PORTS: Range<u16> = 12_000..32_000;
const MAX_RETRY_COUNT: usize = 1_000;

pub struct ReservedPort {
    pub address: SocketAddr,
    _lock: Socket,
}

pub fn reserve_tcp_port() -> anyhow::Result<ReservedPort> {
    reserve_port(0, |address| {
        let lock = UdpSocket::bind(address)?;
        TcpListener::bind(address).map(|_| lock.into())
    })
}

pub fn reserve_udp_port() -> anyhow::Result<ReservedPort> {
    reserve_port(1, |address| {
        let lock = TcpListener::bind(address)?;
        UdpSocket::bind(address).map(|_| lock.into())
    })
}

fn reserve_port(
    parity: u16,
    lock_port: impl Fn(SocketAddr) -> io::Result<Socket>,
) -> anyhow::Result<ReservedPort> {
    let try_random_port = || {
        let port = rand::random_range(CANDIDATE_PORTS) & !1 | parity;
        let address = SocketAddr::from((Ipv4Addr::LOCALHOST, port));
        lock_port(address).map(|lock| ReservedPort { address, _lock: lock })
    };
    (0..MAX_RETRY_COUNT)
        .fold(try_random_port(), |result, _| result.or_else(|_| try_random_port()))
        .with_context(|| format!("cannot reserve a loopback port in {CANDIDATE_PORTS:?}"))
}
