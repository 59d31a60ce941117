//! The part of `xeddsa` that trackmesh calls. A signature is a hash of the public key and the message.

pub mod xed25519 {
    pub struct PrivateKey(pub [u8; 32]);
    pub struct PublicKey(pub [u8; 32]);
}

pub struct InvalidSignature;

pub trait Sign {
    fn sign(&self, message: &[u8], random: impl Sized) -> [u8; 64];
}

pub trait Verify {
    fn verify(&self, message: &[u8], signature: &[u8; 64]) -> Result<(), InvalidSignature>;
}

impl Sign for xed25519::PrivateKey {
    fn sign(&self, message: &[u8], _random: impl Sized) -> [u8; 64] {
        let public_key = x25519_dalek::PublicKey::from(&x25519_dalek::StaticSecret::from(self.0));
        hash_message(public_key.as_bytes(), message)
    }
}

impl Verify for xed25519::PublicKey {
    fn verify(&self, message: &[u8], signature: &[u8; 64]) -> Result<(), InvalidSignature> {
        (hash_message(&self.0, message) == *signature).then_some(()).ok_or(InvalidSignature)
    }
}

fn hash_message(public_key: &[u8], message: &[u8]) -> [u8; 64] {
    let digest = ring::digest::digest(&ring::digest::SHA512, &[public_key, message].concat());
    digest.as_ref().try_into().expect("SHA-512 has 64 bytes")
}
