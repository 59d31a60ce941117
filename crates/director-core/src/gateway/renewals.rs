//! Gives a host the sealed renewal of each peer that was renewed while it was down.
//!
//! Such a peer can publish again only once it knows its next incarnation and the verdicts of its
//! edits, and it may return while no director runs.

use std::collections::BTreeMap;

use trackmesh_protocol::control::DirectorMessage;
use trackmesh_protocol::ids::{HostId, Incarnation};
use trackmesh_protocol::proxy::{Envelope, MAX_RENEWAL_BYTES, Renewal};

use super::visibility::{list_edits, list_tracks};
use crate::Session;

#[derive(Debug, Default)]
pub(super) struct RenewalSender {
    /// The latest revision for which no renewal is due.
    checked_revision: u64,
    /// For each peer, the ended incarnation that was sent, and whether all its edits had a verdict.
    sent: BTreeMap<HostId, (Incarnation, bool)>,
}

impl RenewalSender {
    pub fn poll_message(&mut self, session: &Session, host: HostId) -> Option<DirectorMessage> {
        if self.checked_revision == session.revision {
            return None;
        }
        self.sent.retain(|peer, _| session.members.contains_key(peer));
        for (&peer, member) in session.members.iter() {
            let ended = member.get_ended_incarnation();
            if !member.is_publisher_unavailable
                || !member.status.is_joined()
                || !session.may_link(host, peer)
                || self.sent.get(&peer) == Some(&(ended, true))
            {
                continue;
            }
            let state =
                (ended, session.edits.list_pending().all(|record| record.publisher != peer));
            if self.sent.insert(peer, state) != Some(state)
                && let Some(envelope) = seal_renewal(session, peer, ended)
            {
                return Some(DirectorMessage::Renewal(envelope));
            }
        }
        self.checked_revision = session.revision;
        None
    }
}

fn seal_renewal(
    session: &Session,
    host: HostId,
    ended_incarnation: Incarnation,
) -> Option<Envelope> {
    let (tracks, edits) = (list_tracks(session, host).collect(), list_edits(session, host));
    let key = session.derive_proxy_keys(host)?.renewals;
    let envelope =
        key.seal_envelope(session.revision, &Renewal { ended_incarnation, tracks, edits });
    (envelope.ciphertext.len() <= MAX_RENEWAL_BYTES).then_some(envelope)
}
