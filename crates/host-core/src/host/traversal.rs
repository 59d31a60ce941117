//! The part of [`HostCore`] that describes the peers, mainly for the driver's NAT traversal.

use std::collections::BTreeMap;
use std::net::SocketAddr;

use trackmesh_protocol::control::Peer;
use trackmesh_protocol::ids::HostId;
use trackmesh_protocol::manifest::HostRole;
use trackmesh_protocol::time::MonotonicTime;
use trackmesh_transport::{PeerPath, decode_tunnel_address};

use super::{HostCore, Member};

/// This host and the hosts to which it may link.
#[derive(Clone, Debug)]
pub struct Topology {
    pub host: HostId,
    pub is_relay: bool,
    pub neighbors: BTreeMap<HostId, Neighbor>,
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Neighbor {
    pub peer: Peer,
    pub is_relay: bool,
}

impl HostCore {
    /// Returns the address of `peer` while its link is established and not suspected.
    pub fn get_reachable_address(&self, peer: HostId) -> Option<SocketAddr> {
        self.member.as_ref()?.endpoint.get_reachable_address(peer)
    }

    /// Returns when `address`, if it is the selected path to `peer`, last answered a handshake.
    pub fn get_verification_time(
        &self,
        peer: HostId,
        address: SocketAddr,
    ) -> Option<MonotonicTime> {
        self.member.as_ref()?.endpoint.get_verification_time(peer, address)
    }

    /// Returns the address of `peer` while its path passes small datagrams and drops full ones.
    pub fn get_black_hole_address(&self, peer: HostId) -> Option<SocketAddr> {
        self.member.as_ref()?.endpoint.get_black_hole_address(peer)
    }

    /// Names the peers behind this host's router. Call it again after each change of a link.
    pub fn set_lan_peers(&mut self, peers: &[HostId]) {
        if let Some(member) = &mut self.member {
            member.endpoint.set_lan_peers(peers);
        }
    }

    /// Takes the total of the bytes that the machine has sent, about every 100 ms.
    pub fn record_machine_bytes(&mut self, now: MonotonicTime, machine_bytes: u64) {
        if let Some(member) = &mut self.member {
            member.endpoint.record_machine_bytes(now, machine_bytes);
        }
    }

    /// Returns the names of the hosts that have not joined, or have left, expired or been revoked.
    pub fn list_absent_hosts(&self) -> Vec<String> {
        let Some(Member { host, manifest, peers, hidden_peers, .. }) = &self.member else {
            return vec![];
        };
        let absent_hosts = manifest
            .hosts
            .iter()
            .filter(|(id, _)| *id != host && !peers.contains_key(id) && !hidden_peers.contains(id));
        absent_hosts.map(|(_, entry)| entry.name.clone()).collect()
    }

    /// Returns the topology if a peer or a link has changed since the last call.
    pub fn take_topology(&mut self) -> Option<Topology> {
        let member = self.member.as_mut()?;
        std::mem::take(&mut member.has_topology_change).then(|| member.build_topology())
    }

    /// Replaces `HostConfig::addresses` and reports them, without a new incarnation.
    pub fn set_addresses(&mut self, now: MonotonicTime, addresses: Vec<SocketAddr>) {
        if let Some(member) = &mut self.member {
            member.addresses.replace_configured(addresses.clone());
            member.request_address_report(now);
        }
        self.config.addresses = addresses;
    }

    pub fn set_peer_path(&mut self, now: MonotonicTime, peer: HostId, path: PeerPath) {
        if let Some(member) = &mut self.member {
            member.endpoint.set_peer_path(now, peer, path);
        }
    }

    /// Queues `datagram` within the uplink limit. Returns false before the host has a scheduler,
    /// which it gets when it joins.
    pub fn send_raw_datagram(&mut self, destination: SocketAddr, datagram: &[u8]) -> bool {
        let Some(member) = &mut self.member else { return false };
        member.endpoint.send_raw_datagram(destination, datagram.to_vec());
        true
    }
}

impl Member {
    /// Returns `None` unless `peer` is reachable.
    pub(super) fn is_link_tunneled(&self, peer: HostId) -> Option<bool> {
        Some(decode_tunnel_address(self.endpoint.get_reachable_address(peer)?).is_some())
    }

    pub(super) fn has_only_tunneled_links(&self) -> bool {
        let mut links = self.peers.keys().filter_map(|peer| self.is_link_tunneled(*peer));
        links.next() == Some(true) && links.all(|is_tunneled| is_tunneled)
    }

    fn build_topology(&self) -> Topology {
        let is_relay =
            |id| self.manifest.hosts.get(&id).is_some_and(|host| host.role == HostRole::Relay);
        let neighbors = self
            .peers
            .iter()
            .map(|(&id, peer)| (id, Neighbor { peer: peer.clone(), is_relay: is_relay(id) }));
        Topology { host: self.host, is_relay: is_relay(self.host), neighbors: neighbors.collect() }
    }
}
