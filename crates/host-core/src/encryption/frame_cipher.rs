//! Encrypts the frames of one segment with SFrame (RFC 9605).
//!
//! The key ID is the segment number and the counter is the frame number. Each fragment has both, so
//! the SFrame header is authenticated but not sent.

use bytes::Bytes;
use sframe::CipherSuite;
use sframe::crypto::{DecryptionBufferView, EncryptionBufferView};
use sframe::header::SframeHeader;
use sframe::key::{DecryptionKey, EncryptionKey};
use smallvec::SmallVec;

const CIPHER_SUITE: CipherSuite = CipherSuite::AesGcm128Sha256;
const TAG_BYTES: usize = 16;

pub(super) type BaseKey = [u8; 16];

pub struct FrameEncryptor(EncryptionKey);

impl FrameEncryptor {
    pub(super) fn new(segment: u32, base_key: &BaseKey) -> Self {
        let key = EncryptionKey::derive_from(CIPHER_SUITE, segment, base_key);
        Self(key.expect("ring implements the cipher suite"))
    }

    /// Returns the ciphertext and its tag. No `frame` may be encrypted twice.
    pub fn encrypt_payload(&self, frame: u64, metadata: &[u8], payload: &[u8]) -> Vec<u8> {
        let aad = &mut encode_associated_data(self.0.key_id(), frame, metadata);
        let mut buffer = [payload, &[0; TAG_BYTES]].concat();
        let (data, tag) = buffer.split_at_mut(payload.len());
        (self.0.encrypt(EncryptionBufferView { aad, data, tag }, frame))
            .expect("a frame is below the length limit of AES-GCM");
        buffer
    }
}

pub struct FrameDecryptor(DecryptionKey);

impl FrameDecryptor {
    pub(super) fn new(segment: u32, base_key: &BaseKey) -> Self {
        let key = DecryptionKey::derive_from(CIPHER_SUITE, segment, base_key);
        Self(key.expect("ring implements the cipher suite"))
    }

    /// Returns `None` unless `frame`, `metadata` and `ciphertext` are those of one encryption.
    pub fn decrypt_payload(
        &self,
        frame: u64,
        metadata: &[u8],
        mut ciphertext: Vec<u8>,
    ) -> Option<Bytes> {
        let aad = &mut encode_associated_data(self.0.key_id(), frame, metadata);
        self.0.decrypt(DecryptionBufferView { aad, data: &mut ciphertext }, frame).ok()?;
        ciphertext.truncate(ciphertext.len() - TAG_BYTES);
        Some(ciphertext.into())
    }
}

fn encode_associated_data(key_id: u64, counter: u64, metadata: &[u8]) -> SmallVec<[u8; 64]> {
    let header = SframeHeader::new(key_id, counter);
    let mut data = SmallVec::from_elem(0, header.len());
    header.serialize(&mut data).expect("the buffer has the header's length");
    data.extend_from_slice(metadata);
    data
}

#[cfg(test)]
mod tests {
    use super::*;

    /// The vector of cipher suite 0x0004 in the appendix of RFC 9605.
    #[test]
    fn encryption_matches_the_test_vector_of_the_rfc() {
        let base_key = std::array::from_fn(|index| index as u8);
        let (key_id, counter) = (0x123, 0x4567);
        let (metadata, plaintext) = (b"IETF SFrame WG", b"draft-ietf-sframe-enc");
        let ciphertext =
            FrameEncryptor::new(key_id, &base_key).encrypt_payload(counter, metadata, plaintext);
        assert_eq!(
            hex::encode(
                [&encode_associated_data(key_id.into(), counter, &[])[..], &ciphertext].concat()
            ),
            "9901234567b7412c2513a1b66dbb48841bbaf17f598751176ad847681a69c6d0b091c07018ce4adb34eb"
        );

        let decryptor = FrameDecryptor::new(key_id, &base_key);
        let decrypt = |counter, metadata: &[u8], ciphertext: &[u8]| {
            decryptor.decrypt_payload(counter, metadata, ciphertext.to_vec())
        };
        assert_eq!(decrypt(counter, metadata, &ciphertext).unwrap(), &plaintext[..]);
        assert_eq!(decrypt(counter + 1, metadata, &ciphertext), None);
        assert_eq!(decrypt(counter, b"IETF SFrame", &ciphertext), None);
        for length in 0..ciphertext.len() {
            assert_eq!(decrypt(counter, metadata, &ciphertext[..length]), None, "length={length}");
        }
    }
}
