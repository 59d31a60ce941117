//! The Noise transport cipher. Unlike that of `snow`, it works in place and stores its keys inline.

use ring::aead::{AES_256_GCM, Aad, LessSafeKey, NONCE_LEN, Nonce, UnboundKey};
use snow::HandshakeState;

pub struct TransportCipher {
    send_key: LessSafeKey,
    receive_key: LessSafeKey,
}

impl TransportCipher {
    pub fn new(mut handshake: HandshakeState) -> Self {
        assert!(handshake.is_handshake_finished(), "handshake lacks a message");
        let (first, second) = handshake.dangerously_get_raw_split();
        let keys = if handshake.is_initiator() { [first, second] } else { [second, first] };
        let [send_key, receive_key] = keys.map(|key| {
            LessSafeKey::new(UnboundKey::new(&AES_256_GCM, &key).expect("key has 32 bytes"))
        });
        Self { send_key, receive_key }
    }

    /// Appends the ciphertext of `plaintext` and its tag to `buffer`.
    pub fn encrypt_message(&self, counter: u64, plaintext: &[u8], buffer: &mut Vec<u8>) {
        let start = buffer.len();
        buffer.extend_from_slice(plaintext);
        let tag = (self.send_key)
            .seal_in_place_separate_tag(to_nonce(counter), Aad::empty(), &mut buffer[start..])
            .expect("a datagram is below the length limit of AES-GCM");
        buffer.extend_from_slice(tag.as_ref());
    }

    /// Returns the length of the plaintext at the start of `message`, if it is authentic.
    pub fn decrypt_in_place(&self, counter: u64, message: &mut [u8]) -> Option<usize> {
        let plaintext = self.receive_key.open_in_place(to_nonce(counter), Aad::empty(), message);
        Some(plaintext.ok()?.len())
    }
}

/// Noise specifies 32 zero bits and a big-endian counter for AES-GCM.
fn to_nonce(counter: u64) -> Nonce {
    let mut nonce = [0; NONCE_LEN];
    nonce[4..].copy_from_slice(&counter.to_be_bytes());
    Nonce::assume_unique_for_key(nonce)
}

#[cfg(test)]
mod tests;
