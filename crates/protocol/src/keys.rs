//! A host's long-term X25519 identity.

use std::fmt;

use serde::{Deserialize, Serialize};
use xeddsa::{Sign, Verify, xed25519};

/// The static key that authenticates a host's links and tracks.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct PublicKey(pub [u8; 32]);

impl PublicKey {
    pub fn verify_signature(&self, message: &[u8], signature: &Signature) -> bool {
        xed25519::PublicKey(self.0).verify(message, &signature.0).is_ok()
    }
}

/// An XEdDSA signature (signal.org/docs/specifications/xeddsa), which an X25519 key verifies.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Signature(#[serde(with = "serde_bytes")] pub [u8; 64]);

impl Default for Signature {
    fn default() -> Self {
        Self([0; 64])
    }
}

impl fmt::Debug for PublicKey {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.write_str(&hex::encode(self.0))
    }
}

/// The private half of [`PublicKey`], and the only state that a host stores.
#[derive(Clone)]
pub struct PrivateKey(pub [u8; 32]);

impl PrivateKey {
    pub fn derive_public_key(&self) -> PublicKey {
        let secret = x25519_dalek::StaticSecret::from(self.0);
        PublicKey(x25519_dalek::PublicKey::from(&secret).to_bytes())
    }

    pub fn sign_message(&self, message: &[u8], random: &mut impl rand::CryptoRng) -> Signature {
        Signature(xed25519::PrivateKey(self.0).sign(message, random))
    }

    /// Returns an HMAC key that only the holders of this key and of `peer_key` can derive.
    pub fn derive_pairwise_key(&self, peer_key: PublicKey, context: &str) -> ring::hmac::Key {
        let secret = x25519_dalek::StaticSecret::from(self.0).diffie_hellman(&peer_key.0.into());
        ring::hkdf::Salt::new(ring::hkdf::HKDF_SHA256, b"trackmesh pairwise key 1")
            .extract(secret.as_bytes())
            .expand(&[context.as_bytes()], ring::hmac::HMAC_SHA256)
            .expect("one HMAC key is within the output limit of HKDF")
            .into()
    }

    /// Derives the secret with which the holder of this key reuses `invitation`.
    ///
    /// The director stores its hash at the first join, so a copied invitation is useless
    /// without the key.
    pub fn derive_key_proof(&self, invitation: &Secret) -> Secret {
        let key = ring::hmac::Key::new(ring::hmac::HMAC_SHA256, &self.0);
        Secret(hex::encode(ring::hmac::sign(&key, invitation.0.as_bytes())))
    }
}

impl fmt::Debug for PrivateKey {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.write_str("PrivateKey(redacted)")
    }
}

/// A bearer credential. `Debug` redacts it.
#[derive(Clone, PartialEq, Eq, Serialize, Deserialize, utoipa::ToSchema, derive_more::From)]
#[serde(transparent)]
pub struct Secret(pub String);

impl Secret {
    pub fn compute_hash(&self) -> SecretHash {
        let mut hash = [0; 32];
        hash.copy_from_slice(
            ring::digest::digest(&ring::digest::SHA256, self.0.as_bytes()).as_ref(),
        );
        SecretHash(hash)
    }
}

impl fmt::Debug for Secret {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.write_str("Secret(redacted)")
    }
}

/// SHA-256 of a [`Secret`], the only form in which directors store one.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct SecretHash(pub [u8; 32]);
