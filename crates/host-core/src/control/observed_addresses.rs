//! The addresses from which peers receive this host's datagrams, if the director lists others.
//!
//! A link follows the address change of one end by itself. If both ends change, or one restarts,
//! they need each other's new address from the director.

use std::collections::{BTreeMap, BTreeSet};
use std::net::SocketAddr;

use trackmesh_protocol::ids::HostId;

/// With fewer observers, a peer may be wrong or the NAT may use one port for each destination.
const MIN_OBSERVER_COUNT: usize = 2;
const MAX_OBSERVED_ADDRESSES: usize = 4;

pub(crate) struct ObservedAddresses {
    configured: Vec<SocketAddr>,
    /// What this host's `Peer` entry lists.
    pub committed: Vec<SocketAddr>,
    /// The latest address that each peer reported.
    pub by_peer: BTreeMap<HostId, SocketAddr>,
}

impl ObservedAddresses {
    pub fn new(configured: Vec<SocketAddr>) -> Self {
        Self { committed: configured.clone(), configured, by_peer: BTreeMap::new() }
    }

    /// Also discards the peers' observations, which predate the change.
    pub fn replace_configured(&mut self, configured: Vec<SocketAddr>) {
        self.configured = configured;
        self.by_peer.clear();
    }

    /// Returns the addresses to commit, if the configured ones have changed or enough of
    /// `peer_count` peers see one that is missing.
    pub fn find_change(&self, peer_count: usize) -> Option<Vec<SocketAddr>> {
        let observations = || self.by_peer.values().copied();
        let is_confirmed = |address: &SocketAddr| {
            let observer_count = observations().filter(|other| other == address).count();
            observer_count >= MIN_OBSERVER_COUNT.min(peer_count)
                && !self.configured.contains(address)
        };
        let confirmed: BTreeSet<_> = observations().filter(is_confirmed).collect();
        let confirmed = Vec::from_iter(confirmed.into_iter().take(MAX_OBSERVED_ADDRESSES));
        let is_committed = self
            .configured
            .iter()
            .chain(&confirmed)
            .all(|address| self.committed.contains(address));
        (!is_committed).then(|| [self.configured.as_slice(), &confirmed].concat())
    }
}
