//! Repeats the rejection of a host that reached the directors through this one. Their link closes
//! right after it, so the repetition is a datagram outside any link, which the directors' seal protects.

use std::collections::BTreeMap;
use std::net::SocketAddr;
use std::time::Duration;

use trackmesh_protocol::codec::{decode, encode_wire};
use trackmesh_protocol::ids::HostId;
use trackmesh_protocol::proxy::Envelope;
use trackmesh_protocol::time::MonotonicTime;

/// Begins neither a datagram of a link nor one of STUN.
const FIRST_BYTE: u8 = 0x6f;
const MAX_DATAGRAM_BYTES: usize = 128;
const MIN_INTERVAL: Duration = Duration::from_millis(500);
/// Exceeds the hosts of a session.
const MAX_ENTRY_COUNT: usize = 256;

#[derive(Default)]
pub(super) struct RejectionRepeater {
    /// The peers whose own requests this host has forwarded.
    client_addresses: BTreeMap<HostId, SocketAddr>,
    /// Each datagram with the earliest time of its next repetition.
    rejections: BTreeMap<SocketAddr, (Vec<u8>, MonotonicTime)>,
}

impl RejectionRepeater {
    pub fn record_client(&mut self, host: HostId, address: SocketAddr) {
        insert_bounded(&mut self.client_addresses, host, address);
    }

    /// Keeps `envelope` if it is a rejection of a client.
    pub fn record_envelope(&mut self, envelope: &Envelope) {
        if envelope.sequence == Envelope::REJECTION_SEQUENCE
            && let Some(address) = self.client_addresses.remove(&envelope.host)
            && let datagram = [&[FIRST_BYTE][..], &encode_wire(envelope)].concat()
            && datagram.len() <= MAX_DATAGRAM_BYTES
        {
            insert_bounded(&mut self.rejections, address, (datagram, MonotonicTime::MIN));
        }
    }

    /// Returns the reply to a datagram from `source` that no link has accepted.
    pub fn create_reply(&mut self, now: MonotonicTime, source: SocketAddr) -> Option<Vec<u8>> {
        let (datagram, due_at) = self.rejections.get_mut(&source)?;
        (now >= *due_at).then(|| {
            *due_at = now + MIN_INTERVAL;
            datagram.clone()
        })
    }
}

/// Returns `None` unless `datagram` has the form of a repeated rejection.
pub(super) fn decode_repetition(datagram: &[u8]) -> Option<Envelope> {
    decode(datagram.strip_prefix(&[FIRST_BYTE]).filter(|_| datagram.len() <= MAX_DATAGRAM_BYTES)?)
        .ok()
}

fn insert_bounded<K: Ord, V>(map: &mut BTreeMap<K, V>, key: K, value: V) {
    if map.len() == MAX_ENTRY_COUNT && !map.contains_key(&key) {
        map.pop_first();
    }
    map.insert(key, value);
}
