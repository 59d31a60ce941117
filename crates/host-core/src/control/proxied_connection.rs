//! The host's end of a control connection through a peer: sealing, ordering and acknowledgement.

use std::collections::BTreeMap;
use std::time::Duration;

use trackmesh_protocol::codec::decode;
use trackmesh_protocol::control::{DirectorMessage, Hello};
use trackmesh_protocol::ids::HostId;
use trackmesh_protocol::proxy::{
    ConnectionId, Envelope, ProxyChunk, ProxyKeys, ProxyRequest, WINDOW_CHUNKS,
};
use trackmesh_protocol::time::MonotonicTime;

use super::DirectorConnection;

pub(crate) struct ProxiedConnection {
    /// The peer that forwards the envelopes.
    pub proxy: HostId,
    pub connection: DirectorConnection,
    pub opened_at: MonotonicTime,
    hello_sequence: u64,
    /// `None` until the first chunk arrives.
    id: Option<ConnectionId>,
    received_chunk_count: u64,
    acknowledged_chunk_count: u64,
    /// The chunks that arrived before an earlier one, at most `WINDOW_CHUNKS`.
    early_chunks: BTreeMap<u64, ProxyChunk>,
    partial_message: Vec<u8>,
}

impl ProxiedConnection {
    /// `hello_sequence` must be the sequence number of the next call to `poll_envelope`.
    pub fn open(now: MonotonicTime, proxy: HostId, hello: Hello, hello_sequence: u64) -> Self {
        let mut connection = DirectorConnection::new(now);
        connection.handle_connected(now, Duration::ZERO, hello);
        Self {
            proxy,
            connection,
            opened_at: now,
            hello_sequence,
            id: None,
            received_chunk_count: 0,
            acknowledged_chunk_count: 0,
            early_chunks: BTreeMap::new(),
            partial_message: Vec::new(),
        }
    }

    /// Ignores a forged or replayed `envelope`, and one of another connection.
    pub fn handle_envelope(&mut self, now: MonotonicTime, keys: &ProxyKeys, envelope: &Envelope) {
        let window = self.received_chunk_count..self.received_chunk_count + WINDOW_CHUNKS;
        if window.contains(&envelope.sequence)
            && let Some(chunk) = keys.chunks.open_envelope::<ProxyChunk>(envelope)
            && chunk.connection.hello_sequence == self.hello_sequence
            && chunk.connection == *self.id.get_or_insert(chunk.connection)
            && self.early_chunks.insert(envelope.sequence, chunk).is_none()
        {
            self.connection.record_activity(now);
        }
    }

    /// Returns the next complete message. One that cannot be decoded ends the connection.
    pub fn poll_message(&mut self) -> Option<DirectorMessage> {
        while let Some(chunk) = self.early_chunks.remove(&self.received_chunk_count) {
            self.partial_message.extend(chunk.bytes);
            if chunk.ends_message {
                let Ok(message) = decode(&std::mem::take(&mut self.partial_message)) else {
                    self.connection.handle_disconnected();
                    return None;
                };
                self.received_chunk_count += 1;
                return Some(message);
            }
            self.received_chunk_count += 1;
        }
        None
    }

    /// Returns the next request. `sequence` must increase over all connections of an incarnation.
    pub fn poll_envelope(&mut self, keys: &ProxyKeys, sequence: u64) -> Option<Envelope> {
        let message = self.connection.poll_message();
        let received_chunk_count = self.received_chunk_count;
        if message.is_none()
            && received_chunk_count - self.acknowledged_chunk_count < WINDOW_CHUNKS / 2
        {
            return None;
        }
        self.acknowledged_chunk_count = received_chunk_count;
        let request = ProxyRequest { connection: self.id, received_chunk_count, message };
        Some(keys.requests.seal_envelope(sequence, &request))
    }
}

#[cfg(test)]
mod tests;
