//! The secret that this host shares with each peer. Both ends derive it from their static keys, so
//! ICE and tunnels need no credentials from the directors.

use std::collections::BTreeMap;

use parking_lot::Mutex;
use ring::hmac;
use trackmesh_host_core::{HostConfig, Topology};
use trackmesh_protocol::ids::HostId;
use trackmesh_protocol::keys::{PrivateKey, PublicKey};

pub struct PeerKeys {
    private_key: PrivateKey,
    session: String,
    /// Each pairwise key is derived at its first use.
    peers: Mutex<BTreeMap<HostId, (PublicKey, Option<hmac::Key>)>>,
}

impl PeerKeys {
    pub fn new(config: &HostConfig) -> Self {
        let HostConfig { private_key, session, .. } = config.clone();
        Self { private_key, session, peers: Mutex::default() }
    }

    pub fn replace_peers(&self, Topology { neighbors, .. }: &Topology) {
        let mut peers = self.peers.lock();
        peers.retain(|id, (public_key, _)| {
            neighbors.get(id).is_some_and(|neighbor| neighbor.peer.public_key == *public_key)
        });
        for (id, neighbor) in neighbors {
            peers.entry(*id).or_insert((neighbor.peer.public_key, None));
        }
    }

    /// Returns `None` unless this host may link to `peer`.
    pub fn get_key(&self, peer: HostId) -> Option<hmac::Key> {
        let mut peers = self.peers.lock();
        let (public_key, key) = peers.get_mut(&peer)?;
        let derive_key = || self.private_key.derive_pairwise_key(*public_key, &self.session);
        Some(key.get_or_insert_with(derive_key).clone())
    }
}
