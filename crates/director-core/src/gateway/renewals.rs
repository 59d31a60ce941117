//! Gives a host the sealed renewal of each peer that was renewed, or got a subscriber, while it was down.
//!
//! Such a peer can publish again only once it knows its next incarnation and the verdicts of its
//! edits, and it may return while no director runs.

use std::collections::BTreeMap;
use std::sync::Arc;

use trackmesh_protocol::control::DirectorMessage;
use trackmesh_protocol::ids::{HostId, Incarnation, RouteId};
use trackmesh_protocol::proxy::{Envelope, MAX_RENEWAL_BYTES, Renewal};
use trackmesh_protocol::route::Route;

use super::visibility::{list_edits, list_tracks};
use crate::{MemberStatus, Session};

#[derive(Debug, Default)]
pub(super) struct RenewalSender {
    /// The latest revision for which no renewal is due.
    checked_revision: u64,
    /// For each peer, the ended incarnation that was sent, whether all its edits had a verdict, and
    /// its newest route.
    sent: BTreeMap<HostId, (Incarnation, bool, Option<RouteId>)>,
}

impl RenewalSender {
    pub fn poll_message(&mut self, session: &Session, host: HostId) -> Option<DirectorMessage> {
        if self.checked_revision == session.revision {
            return None;
        }
        self.sent.retain(|peer, _| session.members.contains_key(peer));
        for (&peer, member) in session.members.iter() {
            let ended = member.get_ended_incarnation();
            if member.status != MemberStatus::Down || !session.may_link(host, peer) {
                self.sent.remove(&peer);
                continue;
            }
            let routes = list_extended_routes(session, peer);
            // An envelope whose subscribers have been removed again must be replaced.
            if !member.is_publisher_unavailable
                && routes.is_empty()
                && !self.sent.contains_key(&peer)
            {
                continue;
            }
            let is_settled = session.edits.list_pending().all(|record| record.publisher != peer);
            let state = (ended, is_settled, routes.iter().map(|route| route.id).max());
            if self.sent.insert(peer, state) != Some(state)
                && let Some(envelope) = seal_renewal(session, peer, ended, routes)
            {
                return Some(DirectorMessage::Renewal(envelope));
            }
        }
        self.checked_revision = session.revision;
        None
    }
}

/// Lists the current routes of `publisher`, which is down, if one has a subscriber that it never served.
fn list_extended_routes(session: &Session, publisher: HostId) -> Vec<Arc<Route>> {
    let routes = session.plan.streams.values().map(|routes| &routes.current);
    let routes = routes.filter(|route| route.publisher() == publisher);
    let entries = &session.plan.degradations;
    let has_new_subscriber = routes.clone().filter(|route| route.dormant_count > 0).any(|route| {
        route.nodes.iter().any(|node| {
            let key = (route.stream.track, node.host);
            let index = entries.binary_search_by_key(&key, |entry| (entry.track, entry.host));
            index.is_ok_and(|index| !entries[index].awaits_resumption)
        })
    });
    routes.filter(|_| has_new_subscriber).cloned().collect()
}

/// Omits `routes` if they do not fit.
fn seal_renewal(
    session: &Session,
    host: HostId,
    ended_incarnation: Incarnation,
    routes: Vec<Arc<Route>>,
) -> Option<Envelope> {
    let (tracks, edits) = (list_tracks(session, host).collect(), list_edits(session, host));
    let key = session.derive_proxy_keys(host)?.renewals;
    let seal_envelope = |renewal: &Renewal| {
        Some(key.seal_envelope(session.revision, renewal))
            .filter(|envelope| envelope.ciphertext.len() <= MAX_RENEWAL_BYTES)
    };
    let is_renewed = session.members[&host].is_publisher_unavailable;
    let start_ids = session.list_start_ids();
    let renewal = Renewal { is_renewed, ended_incarnation, tracks, edits, routes, start_ids };
    seal_envelope(&renewal).or_else(|| seal_envelope(&Renewal { routes: Vec::new(), ..renewal }))
}
