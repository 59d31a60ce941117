//! The two Noise KK messages that create a pair of transport keys.

use bytes::{Buf, BufMut};
use rand::{Rng, RngExt, SeedableRng};
use rand_chacha::ChaCha20Rng;
use ring::hmac;
use snow::params::{CipherChoice, DHChoice, HashChoice};
use snow::resolvers::{CryptoResolver, DefaultResolver, RingResolver};
use snow::types::{Cipher, Dh, Hash, Random};
use snow::{Builder, HandshakeState};
use trackmesh_protocol::ids::{HostId, Incarnation};
use trackmesh_protocol::keys::PublicKey;
use trackmesh_protocol::time::MonotonicTime;

use crate::EndpointConfig;
use crate::cipher::TransportCipher;
use crate::packet::{Header, LinkId, TAG_BYTES, WIRE_VERSION};

const NOISE_PROTOCOL: &str = "Noise_KK_25519_AESGCM_SHA256";
const HELLO_BYTES: usize = 22;
const NOISE_MESSAGE_BYTES: usize = 32 + HELLO_BYTES + TAG_BYTES;
const MAC_BYTES: usize = 32;
/// Bounds a peer's clock value so that offset arithmetic cannot overflow.
const MAX_CLOCK_MAGNITUDE: u64 = 1 << 60;

/// Names one end's packet number space. Keys with equal identities share a connection.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Identity {
    pub incarnation: Incarnation,
    /// Random; changes when an endpoint discards the state of a link without restarting.
    pub instance: u64,
}

/// The encrypted payload of both handshake messages.
#[derive(Clone, Copy, Debug)]
pub struct Hello {
    pub identity: Identity,
    /// The ID under which the sender receives with these keys.
    pub link_id: LinkId,
    /// On the sender's clock.
    pub sent_at: MonotonicTime,
}

pub struct Handshake(Box<HandshakeState>);

impl Handshake {
    pub fn new(
        config: &EndpointConfig,
        rng: &mut ChaCha20Rng,
        peer: HostId,
        peer_key: &PublicKey,
        is_initiator: bool,
    ) -> Self {
        let (initiator, responder) =
            if is_initiator { (config.host, peer) } else { (peer, config.host) };
        let prologue =
            format!("trackmesh/{WIRE_VERSION}/{initiator}/{responder}/{}", config.session);
        let parameters = NOISE_PROTOCOL.parse().expect("NOISE_PROTOCOL is a valid protocol name");
        let state = Builder::with_resolver(parameters, Box::new(SeededResolver(rng.random())))
            .local_private_key(&config.private_key.0)
            .and_then(|builder| builder.remote_public_key(&peer_key.0))
            .and_then(|builder| builder.prologue(prologue.as_bytes()))
            .and_then(if is_initiator {
                Builder::build_initiator
            } else {
                Builder::build_responder
            })
            .expect("both static keys have 32 bytes and the resolver has every primitive");
        Self(Box::new(state))
    }

    /// Returns the next handshake datagram.
    pub fn write_datagram(&mut self, header: Header, hello: Hello, mac_key: &MacKey) -> Vec<u8> {
        let mut payload = Vec::with_capacity(HELLO_BYTES);
        payload.put_u32(hello.identity.incarnation.0);
        payload.put_u64(hello.identity.instance);
        payload.put_u16(hello.link_id.0);
        payload.put_i64(hello.sent_at.0);
        let mut message = [0; NOISE_MESSAGE_BYTES];
        self.0.write_message(&payload, &mut message).expect("snow accepts every X25519 public key");
        let mut datagram = Vec::new();
        header.encode(&mut datagram);
        datagram.extend_from_slice(&message);
        datagram.extend_from_slice(hmac::sign(&mac_key.0, &message).as_ref());
        datagram
    }

    /// Returns `None`, and remains usable, if `message` fails authentication.
    pub fn read_hello(&mut self, message: &[u8]) -> Option<Hello> {
        let mut payload = [0; NOISE_MESSAGE_BYTES];
        self.0.read_message(message, &mut payload).ok()?;
        let mut input = &payload[..];
        let identity =
            Identity { incarnation: Incarnation(input.get_u32()), instance: input.get_u64() };
        let link_id = LinkId(input.get_u16());
        let sent_at = MonotonicTime(input.get_i64());
        (sent_at.0.unsigned_abs() < MAX_CLOCK_MAGNITUDE).then_some(Hello {
            identity,
            link_id,
            sent_at,
        })
    }

    pub fn into_cipher(self) -> TransportCipher {
        TransportCipher::new(*self.0)
    }
}

/// Rejects handshakes from senders that lack the two public keys, before any key agreement.
pub struct MacKey(hmac::Key);

impl MacKey {
    pub fn new(session: &str, mut keys: [PublicKey; 2]) -> Self {
        keys.sort();
        let material = [&keys[0].0, &keys[1].0, session.as_bytes()].concat();
        Self(hmac::Key::new(hmac::HMAC_SHA256, &material))
    }

    /// Returns the Noise message in `body` if its length and MAC are valid.
    pub fn verify_body<'a>(&self, body: &'a [u8]) -> Option<&'a [u8]> {
        let (message, mac) = body.split_last_chunk::<MAC_BYTES>()?;
        (message.len() == NOISE_MESSAGE_BYTES && hmac::verify(&self.0, message, mac).is_ok())
            .then_some(message)
    }
}

/// Supplies `snow` with a seeded generator instead of the operating system's.
struct SeededResolver([u8; 32]);

struct SeededRandom(ChaCha20Rng);

impl Random for SeededRandom {
    fn try_fill_bytes(&mut self, destination: &mut [u8]) -> Result<(), snow::Error> {
        self.0.fill_bytes(destination);
        Ok(())
    }
}

impl CryptoResolver for SeededResolver {
    fn resolve_rng(&self) -> Option<Box<dyn Random>> {
        Some(Box::new(SeededRandom(ChaCha20Rng::from_seed(self.0))))
    }

    fn resolve_dh(&self, choice: &DHChoice) -> Option<Box<dyn Dh>> {
        DefaultResolver.resolve_dh(choice)
    }

    fn resolve_hash(&self, choice: &HashChoice) -> Option<Box<dyn Hash>> {
        RingResolver.resolve_hash(choice)
    }

    fn resolve_cipher(&self, choice: &CipherChoice) -> Option<Box<dyn Cipher>> {
        RingResolver.resolve_cipher(choice)
    }
}
