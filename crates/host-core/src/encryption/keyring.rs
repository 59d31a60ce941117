//! A host's own key and the public keys of its session, with which it signs, verifies and wraps.

use std::collections::BTreeMap;

use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha20Rng;
use ring::hmac;
use trackmesh_protocol::ids::HostId;
use trackmesh_protocol::keys::{PrivateKey, PublicKey, Signature};

/// What a signature covers, so that one of either kind is invalid for the other.
#[derive(Clone, Copy)]
pub enum SignedContent {
    Segment,
    EditLogHead,
}

struct KnownHost {
    public_key: PublicKey,
    /// If false, the host has left or was revoked, and its key only verifies.
    is_joined: bool,
    pairwise_key: Option<hmac::Key>,
}

pub struct Keyring {
    private_key: PrivateKey,
    session: String,
    random: ChaCha20Rng,
    hosts: BTreeMap<HostId, KnownHost>,
    revision: u64,
}

impl Keyring {
    /// `seed` must be secret and fresh.
    pub fn new(private_key: PrivateKey, session: &str, seed: &[u8; 32]) -> Self {
        let tag = hmac::sign(&hmac::Key::new(hmac::HMAC_SHA256, seed), b"track keys");
        let random =
            ChaCha20Rng::from_seed(*tag.as_ref().first_chunk().expect("SHA-256 has 32 bytes"));
        Self { private_key, session: session.into(), random, hosts: BTreeMap::new(), revision: 0 }
    }

    pub fn insert_joined_host(&mut self, host: HostId, public_key: PublicKey) {
        self.revision += 1;
        match self.hosts.get_mut(&host).filter(|known| known.public_key == public_key) {
            Some(known) => known.is_joined = true,
            None => {
                self.hosts
                    .insert(host, KnownHost { public_key, is_joined: true, pairwise_key: None });
            }
        }
    }

    /// Wraps no further key for the hosts for which `has_left` holds.
    pub fn record_departures(&mut self, has_left: impl Fn(HostId) -> bool) {
        self.revision += 1;
        self.hosts.iter_mut().for_each(|(host, known)| known.is_joined &= !has_left(*host));
    }

    pub fn remove_host(&mut self, host: HostId) {
        self.revision += 1;
        self.hosts.remove(&host);
    }

    /// Increases whenever `find_joined_key` may have changed.
    pub fn get_revision(&self) -> u64 {
        self.revision
    }

    pub fn find_joined_key(&self, host: HostId) -> Option<PublicKey> {
        self.hosts.get(&host).filter(|known| known.is_joined).map(|known| known.public_key)
    }

    pub fn sign_message(&mut self, content: SignedContent, message: &[u8]) -> Signature {
        self.private_key.sign_message(&self.add_context(content, message), &mut self.random)
    }

    /// Returns `None` if the key of `signer` is unknown.
    pub fn verify_signature(
        &self,
        signer: HostId,
        content: SignedContent,
        message: &[u8],
        signature: &Signature,
    ) -> Option<bool> {
        let public_key = self.hosts.get(&signer)?.public_key;
        Some(public_key.verify_signature(&self.add_context(content, message), signature))
    }

    pub(super) fn generate_random_bytes(&mut self) -> [u8; 16] {
        self.random.random()
    }

    /// Returns the key that only this host and `peer` can derive.
    pub(super) fn find_pairwise_key(&mut self, peer: HostId) -> Option<&hmac::Key> {
        let KnownHost { public_key, pairwise_key, .. } = self.hosts.get_mut(&peer)?;
        Some(pairwise_key.get_or_insert_with(|| {
            let context = format!("track keys/{}", self.session);
            self.private_key.derive_pairwise_key(*public_key, &context)
        }))
    }

    fn add_context(&self, content: SignedContent, message: &[u8]) -> Vec<u8> {
        let context = ("trackmesh signature 1", content as u8, &self.session);
        [trackmesh_protocol::codec::encode_wire(&context).as_slice(), message].concat()
    }
}
