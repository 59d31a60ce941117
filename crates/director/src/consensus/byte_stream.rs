//! A byte string that is read in chunks, because it is too large to copy.

use std::io;

use bytes::Bytes;
use futures_util::stream::{self, BoxStream};
use futures_util::{StreamExt, TryStreamExt};
use serde::Serialize;
use trackmesh_protocol::codec::encode_stored;

/// MessagePack's `bin 8` of length 0.
const EMPTY_BYTES: [u8; 2] = [0xc4, 0];
/// MessagePack's `bin 32`, which a big-endian length follows.
const LONG_BYTES_MARKER: u8 = 0xc6;

pub(crate) struct ByteStream {
    /// The total length of `chunks`.
    pub length: usize,
    pub chunks: BoxStream<'static, io::Result<Bytes>>,
}

impl From<Bytes> for ByteStream {
    fn from(bytes: Bytes) -> Self {
        Self { length: bytes.len(), chunks: stream::iter([Ok(bytes)]).boxed() }
    }
}

impl ByteStream {
    /// Does not copy a single chunk.
    pub async fn collect_bytes(self) -> io::Result<Bytes> {
        let mut chunks: Vec<_> = self.chunks.try_collect().await?;
        Ok(if chunks.len() == 1 { chunks.remove(0) } else { chunks.concat().into() })
    }

    /// Returns the encoding of `message` with `self` as its last field, which must be an empty
    /// `Bytes` in `message`.
    pub fn embed_in_message(self, message: &impl Serialize) -> Self {
        let encoded = encode_stored(message);
        let prefix = encoded.strip_suffix(&EMPTY_BYTES).expect("message ends with empty bytes");
        // A longer message exceeds the frame limit, and is not sent.
        let length = u32::try_from(self.length).unwrap_or(u32::MAX);
        let prefix = [prefix, &[LONG_BYTES_MARKER], &length.to_be_bytes()].concat();
        let prefix = Self::from(Bytes::from(prefix));
        Self {
            length: prefix.length + self.length,
            chunks: prefix.chunks.chain(self.chunks).boxed(),
        }
    }
}
