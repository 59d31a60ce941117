//! Where a link sends its handshakes, and the addresses that stand for TLS tunnels.

use std::net::{Ipv6Addr, SocketAddr};

use trackmesh_protocol::ids::HostId;

/// The discard-only prefix of RFC 6666, which no real peer uses.
const TUNNEL_PREFIX: u128 = 0x100 << 112;
/// IPv6, TCP with timestamps, a TLS record and the length prefix.
pub const TUNNEL_HEADER_BYTES: usize = 40 + 32 + 22 + 2;

/// The destination of a link's handshakes. Data always follows the peer's newest packet.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum PeerPath {
    /// Each address that the director lists, and that of the current connection. The default.
    Listed,
    /// Only the address of the current connection, if there is one.
    Current,
    /// Only this address. Selecting it starts a handshake.
    Selected(SocketAddr),
}

/// Returns the source and destination address of the datagrams in the tunnel to `peer`.
pub fn encode_tunnel_address(peer: HostId) -> SocketAddr {
    (Ipv6Addr::from_bits(TUNNEL_PREFIX | u128::from(peer.0)), 0).into()
}

#[inline]
pub fn decode_tunnel_address(address: SocketAddr) -> Option<HostId> {
    let SocketAddr::V6(address) = address else { return None };
    u32::try_from(address.ip().to_bits() ^ TUNNEL_PREFIX).ok().map(HostId)
}
