//! A control connection that runs through other hosts, sealed between its host and a replica.
//!
//! The hosts in between see only an [`Envelope`]. They can drop or delay it, but cannot read,
//! alter or replay it. See `journal/control-proxy.md`.

use std::collections::BTreeMap;
use std::sync::Arc;

use aes_gcm_siv::aead::Aead;
use aes_gcm_siv::{Aes256GcmSiv, KeyInit, Nonce};
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};

use crate::codec::{decode, encode_wire};
use crate::control::{Checkpoint, HostMessage, HostSnapshot, Peer};
use crate::edit::Edit;
use crate::ids::{HostId, Incarnation, TrackId};
use crate::keys::{PublicKey, SecretHash};
use crate::off_air::HidingEnds;
use crate::route::Route;
use crate::time::SessionTimestamp;

/// With its envelope, a chunk fits one datagram.
pub const MAX_CHUNK_BYTES: usize = 1024;
/// The replica sends at most this many chunks beyond those that the host has acknowledged.
pub const WINDOW_CHUNKS: u64 = 8;

/// A sealed [`ProxyRequest`] from `host`, or a sealed [`ProxyChunk`], [`Renewal`] or rejection for it.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Envelope {
    pub host: HostId,
    /// Counts the requests of the host's incarnation, or the chunks of one connection. For a
    /// renewal, it is the revision.
    pub sequence: u64,
    #[serde(with = "serde_bytes")]
    pub ciphertext: Vec<u8>,
}

impl Envelope {
    /// Tells the hosts in between that the envelope holds a rejection.
    pub const REJECTION_SEQUENCE: u64 = u64::MAX;
}

/// Names one proxied connection. Each end contributes a fresh value, so that neither accepts a
/// message of an earlier connection.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ConnectionId {
    /// The `Envelope::sequence` of the request with the `Hello`.
    pub hello_sequence: u64,
    /// When the replica accepted that request.
    pub opened_at: SessionTimestamp,
}

/// May be lost, so the host repeats its reports as on a direct connection.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct ProxyRequest {
    /// `None` with the `Hello`.
    pub connection: Option<ConnectionId>,
    pub received_chunk_count: u64,
    pub message: Option<HostMessage>,
}

/// A part of one encoded `DirectorMessage`.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ProxyChunk {
    pub connection: ConnectionId,
    pub ends_message: bool,
    #[serde(with = "serde_bytes")]
    pub bytes: Vec<u8>,
}

/// What a host needs to publish under its next incarnation, if the directors have ended the current
/// one while it was cut off, and to reach the subscribers that were added in that time.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Renewal {
    /// If false, the incarnation continues, and only `routes` and `off_air` apply.
    pub is_renewed: bool,
    pub ended_incarnation: Incarnation,
    pub tracks: Vec<TrackId>,
    /// As in [`crate::control::HostSnapshot`].
    pub edits: Vec<Edit>,
    /// The host's current routes, or none unless they have such a subscriber.
    pub routes: Vec<Arc<Route>>,
    /// The version of the manifest, and the entries of [`crate::off_air::OffAirRecord`] for `tracks`.
    pub off_air: (u64, BTreeMap<TrackId, HidingEnds>),
    /// Those of the joined hosts that subscribe to one of its tracks, or publish one of its subscriptions.
    pub public_keys: BTreeMap<HostId, PublicKey>,
    /// Those of these hosts to which it may link, and whose join it may have missed.
    pub peers: BTreeMap<HostId, Peer>,
    /// The first revision after each recent start of the group, with that start's ID, in order.
    pub start_ids: Vec<(u64, u32)>,
    /// Replaces the other fields if the host may lack one of its tracks, which it can publish only
    /// once it has the manifest.
    pub snapshot: Option<Box<HostSnapshot>>,
}

impl Renewal {
    /// Returns whether the renewal's history is known to contain the update of `checkpoint`.
    pub fn follows_checkpoint(&self, checkpoint: &Checkpoint) -> bool {
        let start = self.start_ids.iter().rfind(|(revision, _)| *revision <= checkpoint.revision);
        start.map_or(0, |(_, start_id)| *start_id) == checkpoint.proof.start_id
    }
}

/// With its envelope, a sealed renewal of this size fits one message between peers.
pub const MAX_RENEWAL_BYTES: usize = 63 << 10;

/// The keys that one incarnation of a host shares with the directors.
pub struct ProxyKeys {
    pub requests: EnvelopeKey,
    pub chunks: EnvelopeKey,
    pub renewals: EnvelopeKey,
    /// A rejection is final for the incarnation, so it belongs to no connection and waits for no chunk.
    pub rejections: EnvelopeKey,
}

impl ProxyKeys {
    /// Only the host and the directors know `key_proof_hash`, the hash of `Hello::key_proof`.
    pub fn derive(key_proof_hash: SecretHash, host: HostId, incarnation: Incarnation) -> Self {
        let secret = ring::hmac::Key::new(ring::hmac::HMAC_SHA256, &key_proof_hash.0);
        let derive_key = |label: &str| {
            let key = ring::hmac::sign(&secret, &encode_wire(&(label, host, incarnation)));
            let cipher = Aes256GcmSiv::new_from_slice(key.as_ref()).expect("SHA-256 has 32 bytes");
            EnvelopeKey { host, cipher }
        };
        Self {
            requests: derive_key("trackmesh proxy requests 1"),
            chunks: derive_key("trackmesh proxy chunks 1"),
            renewals: derive_key("trackmesh renewals 1"),
            rejections: derive_key("trackmesh rejections 1"),
        }
    }
}

/// Uses AES-GCM-SIV (RFC 8452), which tolerates the nonces that connections and replicas repeat.
pub struct EnvelopeKey {
    host: HostId,
    cipher: Aes256GcmSiv,
}

impl EnvelopeKey {
    pub fn seal_envelope(&self, sequence: u64, content: &impl Serialize) -> Envelope {
        let ciphertext = (self.cipher.encrypt(&create_nonce(sequence), &*encode_wire(content)))
            .expect("a control message is below the length limit of AES-GCM-SIV");
        Envelope { host: self.host, sequence, ciphertext }
    }

    /// Returns `None` unless `envelope` was sealed with this key and is unaltered.
    pub fn open_envelope<T: DeserializeOwned>(&self, envelope: &Envelope) -> Option<T> {
        let nonce = create_nonce(envelope.sequence);
        decode(&self.cipher.decrypt(&nonce, &*envelope.ciphertext).ok()?).ok()
    }
}

fn create_nonce(sequence: u64) -> Nonce {
    let mut nonce = Nonce::default();
    nonce[..8].copy_from_slice(&sequence.to_le_bytes());
    nonce
}
