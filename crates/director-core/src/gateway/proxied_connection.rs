//! The control connection of a host that reaches this replica through another host's connection.

use trackmesh_protocol::codec::encode_wire;
use trackmesh_protocol::control::HostMessage;
use trackmesh_protocol::proxy::{
    ConnectionId, Envelope, MAX_CHUNK_BYTES, ProxyChunk, ProxyKeys, ProxyRequest, WINDOW_CHUNKS,
};
use trackmesh_protocol::time::SessionTimestamp;

use super::ForwardedReport;
use super::channel::HostChannel;
use crate::Session;

/// A host that still uses the connection pings each second.
const IDLE_TIMEOUT_US: u64 = 3_000_000;

pub(super) struct ProxiedConnection {
    pub channel: HostChannel,
    id: ConnectionId,
    keys: ProxyKeys,
    last_request_sequence: u64,
    last_request_at: SessionTimestamp,
    sent_chunk_count: u64,
    acknowledged_chunk_count: u64,
    /// The rest of the message that is being sent.
    unsent_bytes: std::vec::IntoIter<u8>,
}

impl ProxiedConnection {
    /// Returns `None` unless `envelope` holds an authentic `Hello` that resumes the host's current
    /// incarnation.
    pub fn open(
        session: &Session,
        envelope: &Envelope,
        timestamp: SessionTimestamp,
    ) -> Option<Self> {
        let keys = session.derive_proxy_keys(envelope.host)?;
        let request: ProxyRequest = keys.requests.open_envelope(envelope)?;
        let Some(HostMessage::Hello(hello)) = request.message else { return None };
        Some(Self {
            channel: HostChannel::open(session, envelope.host, &hello.intent, timestamp).ok()?,
            id: ConnectionId { hello_sequence: envelope.sequence, opened_at: timestamp },
            keys,
            last_request_sequence: envelope.sequence,
            last_request_at: timestamp,
            sent_chunk_count: 0,
            acknowledged_chunk_count: 0,
            unsent_bytes: Vec::new().into_iter(),
        })
    }

    /// Returns whether `other`, which was opened later, must replace this connection. It must
    /// not if its `Hello` was a replay.
    pub fn is_superseded_by(&self, other: &Self) -> bool {
        (other.channel.incarnation, other.last_request_sequence)
            > (self.channel.incarnation, self.last_request_sequence)
    }

    pub fn is_idle(&self, timestamp: SessionTimestamp) -> bool {
        timestamp.0.saturating_sub(self.last_request_at.0) >= IDLE_TIMEOUT_US
    }

    /// Ignores a forged or replayed `envelope`, and one of another connection.
    pub fn handle_envelope(
        &mut self,
        envelope: &Envelope,
        timestamp: SessionTimestamp,
    ) -> Option<ForwardedReport> {
        let request: ProxyRequest = self.keys.requests.open_envelope(envelope)?;
        if request.connection != Some(self.id) || envelope.sequence <= self.last_request_sequence {
            return None;
        }
        (self.last_request_sequence, self.last_request_at) = (envelope.sequence, timestamp);
        self.acknowledged_chunk_count = request.received_chunk_count.min(self.sent_chunk_count);
        // The host does not learn of a rejection here, so it cannot be reporting its exit after one.
        self.channel.handle_message(request.message?, timestamp).filter(|_| !self.channel.is_closed)
    }

    /// Poll it before `poll_envelope`.
    pub fn poll_rejection(&mut self, session: Option<&Session>) -> Option<Envelope> {
        let rejection = self.channel.poll_rejection(session)?;
        Some(self.keys.rejections.seal_envelope(Envelope::REJECTION_SEQUENCE, &rejection))
    }

    pub fn poll_envelope(&mut self, session: Option<&Session>) -> Option<Envelope> {
        let sequence = self.sent_chunk_count;
        if sequence - self.acknowledged_chunk_count >= WINDOW_CHUNKS {
            return None;
        }
        if self.unsent_bytes.len() == 0 {
            let message = self.channel.poll_message(session)?;
            self.unsent_bytes = encode_wire(&message).into_iter();
        }
        let bytes = self.unsent_bytes.by_ref().take(MAX_CHUNK_BYTES).collect();
        let ends_message = self.unsent_bytes.len() == 0;
        self.sent_chunk_count += 1;
        let chunk = ProxyChunk { connection: self.id, ends_message, bytes };
        Some(self.keys.chunks.seal_envelope(sequence, &chunk))
    }
}
