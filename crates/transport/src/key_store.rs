//! The handshakes in progress and the transport keys of one link.
//!
//! Several keys can be valid at once, and packet numbers continue across them. Each end sends with
//! the key that it confirmed last, so simultaneous open and rekeying need no tie-break.

use std::collections::VecDeque;
use std::time::Duration;

use bytes::{Buf, Bytes, BytesMut};
use rand::RngExt;
use trackmesh_protocol::control::Peer;
use trackmesh_protocol::ids::{HostId, Incarnation};
use trackmesh_protocol::keys::PublicKey;
use trackmesh_protocol::time::MonotonicTime;

use crate::DatagramError;
use crate::cipher::TransportCipher;
use crate::clock::LinkClock;
use crate::endpoint::Context;
use crate::handshake::{Handshake, Hello, Identity, MacKey};
use crate::packet::{Header, LinkId};

/// Bounds the round trip of a handshake, and so the error of the first clock offset.
const HANDSHAKE_TIMEOUT: Duration = Duration::from_secs(2);
/// How long a superseded key still decrypts reordered packets.
const KEY_RETENTION: Duration = Duration::from_secs(10);
const MAX_INITIATIONS: usize = 8;
const MAX_KEYS: usize = 24;
const MAX_SEEN_EPHEMERALS: usize = 256;
/// Packets are decrypted into shared blocks of this size, one allocation per block.
const RECEIVE_BLOCK_BYTES: usize = 16 << 10;

struct Initiation {
    link_id: LinkId,
    handshake: Handshake,
    sent_at: MonotonicTime,
}

pub struct TransportKey {
    link_id: LinkId,
    cipher: TransportCipher,
    pub peer_hello: Hello,
    hello_sent_at: MonotonicTime,
    hello_received_at: MonotonicTime,
    /// A responder's key is unconfirmed until a data packet proves that the initiator is live.
    pub confirmed: bool,
}

impl TransportKey {
    /// Appends the data packet for `plaintext` to `buffer`.
    pub fn encrypt_packet(&self, packet_number: i64, plaintext: &[u8], buffer: &mut Vec<u8>) {
        Header::Data { link_id: self.peer_hello.link_id, truncated_number: packet_number as u32 }
            .encode(buffer);
        self.cipher.encrypt_message(packet_number as u64, plaintext, buffer);
    }

    pub fn decrypt_packet(
        &self,
        packet_number: i64,
        ciphertext: &[u8],
        block: &mut BytesMut,
    ) -> Option<Bytes> {
        block.clear();
        if block.capacity() < ciphertext.len() {
            *block = BytesMut::with_capacity(RECEIVE_BLOCK_BYTES);
        }
        block.extend_from_slice(ciphertext);
        let length = self.cipher.decrypt_in_place(u64::try_from(packet_number).ok()?, block)?;
        Some(block.split_to(length).freeze())
    }
}

pub struct KeyStore {
    host: HostId,
    link_index: usize,
    pub public_key: PublicKey,
    pub min_incarnation: Incarnation,
    local_identity: Identity,
    mac_key: MacKey,
    initiations: VecDeque<Initiation>,
    keys: Vec<TransportKey>,
    next_key_index: usize,
    send_id: Option<LinkId>,
    /// The key of the peer's newest packet.
    receive_id: Option<LinkId>,
    confirmed_at: MonotonicTime,
    /// Prefixes of recent ephemeral keys, so that a repeated initiation costs no key agreement.
    seen_ephemerals: VecDeque<u64>,
    /// An initiation that is not later than this one is a replay.
    latest_initiation: Option<(Incarnation, MonotonicTime)>,
}

impl KeyStore {
    pub fn new(host: HostId, link_index: usize, peer: &Peer, context: &mut Context) -> Self {
        let incarnation = context.config.incarnation;
        Self {
            host,
            link_index,
            public_key: peer.public_key,
            min_incarnation: peer.incarnation,
            local_identity: Identity { incarnation, instance: context.rng.random() },
            mac_key: MacKey::new(&context.config.session, [context.public_key, peer.public_key]),
            initiations: VecDeque::new(),
            keys: Vec::new(),
            next_key_index: context.rng.random_range(0..LinkId::KEY_COUNT),
            send_id: None,
            receive_id: None,
            confirmed_at: MonotonicTime::MIN,
            seen_ephemerals: VecDeque::new(),
            latest_initiation: None,
        }
    }

    /// Discards every key and announces a new packet number space in later handshakes.
    pub fn reset_identity(&mut self, context: &mut Context) {
        self.local_identity.instance = context.rng.random();
        self.initiations.clear();
        self.retain_keys(|_| false);
    }

    /// Discards the keys of incarnations before `incarnation` and rejects their handshakes.
    pub fn fence_before(&mut self, incarnation: Incarnation) {
        self.min_incarnation = incarnation;
        self.retain_keys(|key| key.peer_hello.identity.incarnation >= incarnation);
    }

    pub fn create_initiation(&mut self, now: MonotonicTime, context: &mut Context) -> Vec<u8> {
        if self.initiations.len() == MAX_INITIATIONS {
            self.initiations.pop_front();
        }
        let mut handshake = self.create_handshake(context, true);
        let hello = self.create_hello(now);
        let header = Header::Initiation { sender: context.config.host };
        let datagram = handshake.write_datagram(header, hello, &self.mac_key);
        self.initiations.push_back(Initiation { link_id: hello.link_id, handshake, sent_at: now });
        datagram
    }

    /// Stores an unconfirmed key and returns the response datagram.
    pub fn accept_initiation(
        &mut self,
        now: MonotonicTime,
        body: &[u8],
        context: &mut Context,
    ) -> Result<Vec<u8>, DatagramError> {
        let host = self.host;
        let failure = || DatagramError::AuthenticationFailed { host };
        let message = self.mac_key.verify_body(body).ok_or_else(failure)?;
        let ephemeral_prefix = { message }.get_u64();
        if self.seen_ephemerals.contains(&ephemeral_prefix) {
            return Err(DatagramError::Replayed { host });
        }
        self.seen_ephemerals.push_front(ephemeral_prefix);
        self.seen_ephemerals.truncate(MAX_SEEN_EPHEMERALS);
        let mut handshake = self.create_handshake(context, false);
        let peer_hello = handshake.read_hello(message).ok_or_else(failure)?;
        self.check_incarnation(peer_hello)?;
        let order = Some((peer_hello.identity.incarnation, peer_hello.sent_at));
        if order <= self.latest_initiation {
            return Err(DatagramError::Replayed { host });
        }
        self.latest_initiation = order;
        let hello = self.create_hello(now);
        let header = Header::Response { link_id: peer_hello.link_id };
        let datagram = handshake.write_datagram(header, hello, &self.mac_key);
        self.insert_key(now, hello.link_id, handshake, peer_hello, now);
        Ok(datagram)
    }

    /// Completes the initiation that has `link_id`. The caller then confirms the key.
    pub fn accept_response(
        &mut self,
        now: MonotonicTime,
        link_id: LinkId,
        body: &[u8],
    ) -> Result<(), DatagramError> {
        self.remove_expired(now);
        let index = (self.initiations.iter().position(|initiation| initiation.link_id == link_id))
            .ok_or(DatagramError::UnknownLink { link_id: link_id.0 })?;
        let peer_hello = (self.mac_key.verify_body(body))
            .and_then(|message| self.initiations[index].handshake.read_hello(message))
            .ok_or(DatagramError::AuthenticationFailed { host: self.host })?;
        let initiation = self.initiations.remove(index).expect("index is in bounds");
        self.check_incarnation(peer_hello)?;
        self.insert_key(now, link_id, initiation.handshake, peer_hello, initiation.sent_at);
        Ok(())
    }

    /// Makes `link_id` the send key. Returns the peer's identity and a first clock measurement.
    pub fn confirm_key(&mut self, now: MonotonicTime, link_id: LinkId) -> (Identity, LinkClock) {
        let key = (self.keys.iter_mut().find(|key| key.link_id == link_id))
            .expect("the caller authenticated a datagram with this key");
        key.confirmed = true;
        let identity = key.peer_hello.identity;
        let inbound_transit = key.hello_received_at.0 - key.peer_hello.sent_at.0;
        let clock = LinkClock::new(now, inbound_transit, now.0 - key.hello_sent_at.0);
        // Packet numbers restart with a new identity, so no key of the previous one may remain.
        self.retain_keys(|key| {
            let other = key.peer_hello.identity;
            other == identity || other.incarnation > identity.incarnation
        });
        self.min_incarnation = identity.incarnation;
        self.initiations.clear();
        self.send_id = Some(link_id);
        self.confirmed_at = now;
        (identity, clock)
    }

    pub fn find_receive_key(&self, now: MonotonicTime, link_id: LinkId) -> Option<&TransportKey> {
        self.find_key(link_id)
            .filter(|key| key.confirmed || now - key.hello_sent_at < HANDSHAKE_TIMEOUT)
    }

    pub fn get_send_key(&self) -> Option<&TransportKey> {
        self.find_key(self.send_id?)
    }

    pub fn set_receive_key(&mut self, link_id: LinkId) {
        self.receive_id = Some(link_id);
    }

    pub fn remove_expired(&mut self, now: MonotonicTime) {
        self.initiations.retain(|initiation| now - initiation.sent_at < HANDSHAKE_TIMEOUT);
        let active_ids = [self.send_id, self.receive_id];
        let active_count = usize::from(self.send_id.is_some())
            + usize::from(self.receive_id.is_some() && self.receive_id != self.send_id);
        // Each link timer calls this, and normally need not read the keys.
        if self.keys.len() == active_count {
            return;
        }
        let retains_superseded = now - self.confirmed_at < KEY_RETENTION;
        self.keys.retain(|key| {
            active_ids.contains(&Some(key.link_id))
                || (key.confirmed && retains_superseded)
                || now - key.hello_sent_at < HANDSHAKE_TIMEOUT
        });
    }

    fn find_key(&self, link_id: LinkId) -> Option<&TransportKey> {
        self.keys.iter().find(|key| key.link_id == link_id)
    }

    fn retain_keys(&mut self, predicate: impl Fn(&TransportKey) -> bool) {
        self.keys.retain(predicate);
        self.send_id = self.send_id.filter(|&id| self.find_key(id).is_some());
        self.receive_id = self.receive_id.filter(|&id| self.find_key(id).is_some());
    }

    fn insert_key(
        &mut self,
        now: MonotonicTime,
        link_id: LinkId,
        handshake: Handshake,
        peer_hello: Hello,
        hello_sent_at: MonotonicTime,
    ) {
        let is_idle =
            |key: &TransportKey| ![self.send_id, self.receive_id].contains(&Some(key.link_id));
        if self.keys.len() >= MAX_KEYS
            && let Some(index) = self.keys.iter().position(is_idle)
        {
            self.keys.remove(index);
        }
        self.keys.push(TransportKey {
            link_id,
            cipher: handshake.into_cipher(),
            peer_hello,
            hello_sent_at,
            hello_received_at: now,
            confirmed: false,
        });
    }

    fn create_handshake(&self, context: &mut Context, is_initiator: bool) -> Handshake {
        Handshake::new(&context.config, &mut context.rng, self.host, &self.public_key, is_initiator)
    }

    /// Allocates a link ID. One is free because `MAX_KEYS + MAX_INITIATIONS < LinkId::KEY_COUNT`.
    fn create_hello(&mut self, now: MonotonicTime) -> Hello {
        loop {
            self.next_key_index += 1;
            let link_id = LinkId::new(self.link_index, self.next_key_index);
            if self.find_key(link_id).is_none()
                && self.initiations.iter().all(|initiation| initiation.link_id != link_id)
            {
                return Hello { identity: self.local_identity, link_id, sent_at: now };
            }
        }
    }

    fn check_incarnation(&self, hello: Hello) -> Result<(), DatagramError> {
        let (incarnation, minimum) = (hello.identity.incarnation, self.min_incarnation);
        if incarnation < minimum {
            return Err(DatagramError::Fenced { host: self.host, incarnation, minimum });
        }
        Ok(())
    }
}
