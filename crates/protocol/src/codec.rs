//! MessagePack encoding of control messages and stored records.
//!
//! The wire form omits field names, so types sent on the wire must not skip fields when they
//! serialize. The stored form keeps field names, so that a later release can add fields.

use std::io;

use serde::Serialize;
use serde::de::DeserializeOwned;

/// Nesting depth beyond which [`decode`] refuses its input.
const MAX_NESTING_DEPTH: usize = 32;

#[derive(Debug, thiserror::Error)]
#[error("cannot decode a message of {length} bytes: {source}")]
pub struct DecodeError {
    length: usize,
    source: rmp_serde::decode::Error,
}

/// Encodes `value` for the wire.
pub fn encode_wire<T: Serialize + ?Sized>(value: &T) -> Vec<u8> {
    rmp_serde::to_vec(value).expect("protocol types serialize to MessagePack")
}

/// Encodes `value` for storage.
pub fn encode_stored<T: Serialize + ?Sized>(value: &T) -> Vec<u8> {
    rmp_serde::to_vec_named(value).expect("protocol types serialize to MessagePack")
}

/// Writes the output of [`encode_stored`] to `writer`, without holding it in memory.
pub fn write_stored(writer: &mut impl io::Write, value: &impl Serialize) -> io::Result<()> {
    rmp_serde::encode::write_named(writer, value).map_err(io::Error::other)
}

/// Decodes the output of [`encode_wire`] or [`encode_stored`].
pub fn decode<T: DeserializeOwned>(bytes: &[u8]) -> Result<T, DecodeError> {
    let mut deserializer = rmp_serde::Deserializer::from_read_ref(bytes);
    deserializer.set_max_depth(MAX_NESTING_DEPTH);
    T::deserialize(&mut deserializer).map_err(|source| DecodeError { length: bytes.len(), source })
}
