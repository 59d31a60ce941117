//! The operations with which NAT traversal steers the links.

use std::net::SocketAddr;

use trackmesh_protocol::ids::HostId;
use trackmesh_protocol::time::MonotonicTime;

use super::Endpoint;
use crate::PeerPath;

impl Endpoint {
    pub fn set_peer_path(&mut self, now: MonotonicTime, peer: HostId, path: PeerPath) {
        let now = self.advance_clock(now);
        if let Some(&index) = self.link_indexes.get(&peer) {
            self.modify_link(index, |link, _| link.set_path(now, path));
        }
    }

    /// Returns the address of `peer` while its link is established and not suspected.
    pub fn get_reachable_address(&self, peer: HostId) -> Option<SocketAddr> {
        let connection = self.find_connection(*self.link_indexes.get(&peer)?)?;
        (!connection.liveness.is_suspected()).then_some(connection.address)
    }

    /// Returns when `address`, if it is the selected path to `peer`, last answered a handshake.
    pub fn get_verification_time(
        &self,
        peer: HostId,
        address: SocketAddr,
    ) -> Option<MonotonicTime> {
        let link = self.links[*self.link_indexes.get(&peer)?].as_ref()?;
        link.path_verified_at.filter(|_| link.path == PeerPath::Selected(address))
    }

    /// Returns the address of `peer` while its path passes small datagrams and drops full ones.
    pub fn get_black_hole_address(&self, peer: HostId) -> Option<SocketAddr> {
        self.find_connection(*self.link_indexes.get(&peer)?)?.get_black_hole_address(self.now)
    }

    /// Excludes the current connections with `peers`, which are behind this host's router, from
    /// both capacity estimates. If no other peer is reachable, the estimates describe the LAN.
    pub fn set_lan_peers(&mut self, peers: &[HostId]) {
        let has_remote_peer = (self.iter_peers())
            .any(|peer| !peers.contains(&peer) && self.get_reachable_address(peer).is_some());
        for (peer, index) in self.link_indexes.iter() {
            if let Some(connection) =
                self.links[*index].as_mut().and_then(|link| link.connection.as_mut())
            {
                connection.shares_router = has_remote_peer && peers.contains(peer);
            }
        }
    }

    /// Queues a datagram of another protocol, so that it counts toward the uplink limit.
    pub fn send_raw_datagram(&mut self, destination: SocketAddr, datagram: Vec<u8>) {
        self.context.enqueue_handshake(destination, datagram);
    }
}
