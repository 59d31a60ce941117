//! A host's own key and the public keys of its session, with which it signs, verifies and wraps.

use std::collections::BTreeMap;

use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha20Rng;
use ring::hmac;
use serde::{Deserialize, Serialize};
use trackmesh_protocol::ids::HostId;
use trackmesh_protocol::keys::{PrivateKey, PublicKey, Signature};
use trackmesh_protocol::route::Route;

use super::frame_cipher::{BaseKey, FrameDecryptor, FrameEncryptor};
use crate::segment::Segment;

/// What a signature covers, so that one of either kind is invalid for the other.
#[derive(Clone, Copy)]
pub enum SignedContent {
    Segment,
    EditLogHead,
}

/// The key of one segment's frames.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct WrappedKeys {
    /// Random, so that no pad repeats, even if a restore repeats an incarnation.
    #[serde(with = "serde_bytes")]
    pub salt: [u8; 16],
    /// The subscribers of the route that get no key.
    pub excluded_hosts: Vec<HostId>,
    /// For each other subscriber in the route's order, the key XOR the HMAC of `salt` under the
    /// pairwise key. The segment's signature authenticates them.
    #[serde(with = "serde_bytes")]
    pub ciphertexts: Vec<u8>,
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

    /// Creates the key of the segment `number`, for the joined subscribers that pass `is_reader`.
    pub fn create_segment_key(
        &mut self,
        route: &Route,
        number: u32,
        is_reader: impl Fn(HostId) -> bool,
    ) -> (FrameEncryptor, WrappedKeys) {
        let base_key: BaseKey = self.random.random();
        let mut keys = WrappedKeys { salt: self.random.random(), ..WrappedKeys::default() };
        for host in route.iter_subscribers() {
            let may_read = is_reader(host) && self.find_joined_key(host).is_some();
            match may_read.then(|| self.apply_pad(host, &keys.salt, &base_key)).flatten() {
                Some(ciphertext) => keys.ciphertexts.extend(ciphertext),
                None => keys.excluded_hosts.push(host),
            }
        }
        (FrameEncryptor::new(number, &base_key), keys)
    }

    /// Returns `None` if the authentic `segment` has no key for `local_host`.
    pub fn unwrap_segment_key(
        &mut self,
        segment: &Segment,
        local_host: HostId,
    ) -> Option<FrameDecryptor> {
        let WrappedKeys { salt, excluded_hosts, ciphertexts } = segment.keys.as_ref()?;
        let readers = segment.route.iter_subscribers().filter(|it| !excluded_hosts.contains(it));
        let (_, ciphertext) =
            readers.zip(ciphertexts.as_chunks().0).find(|(host, _)| *host == local_host)?;
        let base_key = self.apply_pad(segment.route.publisher(), salt, ciphertext)?;
        Some(FrameDecryptor::new(segment.number, &base_key))
    }

    /// Wraps `key` for `peer`, or unwraps one from it.
    fn apply_pad(&mut self, peer: HostId, salt: &[u8], key: &BaseKey) -> Option<BaseKey> {
        let KnownHost { public_key, pairwise_key, .. } = self.hosts.get_mut(&peer)?;
        let pairwise_key = pairwise_key.get_or_insert_with(|| {
            let context = format!("track keys/{}", self.session);
            self.private_key.derive_pairwise_key(*public_key, &context)
        });
        let pad = hmac::sign(pairwise_key, salt);
        Some(std::array::from_fn(|index| key[index] ^ pad.as_ref()[index]))
    }

    fn add_context(&self, content: SignedContent, message: &[u8]) -> Vec<u8> {
        let context = ("trackmesh signature 1", content as u8, &self.session);
        [trackmesh_protocol::codec::encode_wire(&context).as_slice(), message].concat()
    }
}
