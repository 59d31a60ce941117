//! Gives a host the sealed renewal of each peer that was renewed, or got a subscriber, a track or a
//! new publisher, while it was down, or that has a hidden track.
//!
//! Such a peer can publish again only once it knows its next incarnation and the verdicts of its
//! edits, and it may return while no director runs.

use std::collections::{BTreeMap, VecDeque};

use trackmesh_protocol::control::DirectorMessage;
use trackmesh_protocol::ids::{HostId, Incarnation, RouteId, TrackId};
use trackmesh_protocol::off_air::HidingEnds;
use trackmesh_protocol::time::SessionTimestamp;

use super::down_hosts::{DownHost, get_down_hosts};
use crate::Session;

/// A peer's renewal is sent again when one of these changes.
#[derive(Clone, Debug, PartialEq)]
struct SentRenewal {
    ended: Incarnation,
    /// Whether all its edits had a verdict.
    is_settled: bool,
    newest_route: Option<RouteId>,
    needs_snapshot: bool,
    /// The latest join of a host whose key it may lack.
    missed_join: Option<SessionTimestamp>,
    off_air: BTreeMap<TrackId, HidingEnds>,
}

#[derive(Debug, Default)]
pub(super) struct RenewalSender {
    checked_revision: u64,
    /// The peers whose renewal has not been compared with `sent` at `checked_revision`.
    unchecked_peers: VecDeque<HostId>,
    sent: BTreeMap<HostId, SentRenewal>,
}

impl RenewalSender {
    pub fn poll_message(&mut self, session: &Session, host: HostId) -> Option<DirectorMessage> {
        if self.checked_revision == session.revision && self.unchecked_peers.is_empty() {
            return None;
        }
        let down_hosts = get_down_hosts(session);
        if self.checked_revision != session.revision {
            self.checked_revision = session.revision;
            let peers = down_hosts.keys().copied().filter(|peer| session.may_link(host, *peer));
            self.unchecked_peers = peers.collect();
            self.sent.retain(|peer, _| self.unchecked_peers.binary_search(peer).is_ok());
        }
        while let Some(peer) = self.unchecked_peers.pop_front() {
            if let Some(down_host) = down_hosts.get(&peer)
                && self.update_sent_renewal(session, peer, down_host)
                && let Some(envelope) = down_host.get_renewal(session, peer)
            {
                return Some(DirectorMessage::Renewal(envelope.clone()));
            }
        }
        None
    }

    /// Returns whether the renewal of `peer` is due.
    fn update_sent_renewal(
        &mut self,
        session: &Session,
        peer: HostId,
        down_host: &DownHost,
    ) -> bool {
        let (member, routes) = (&session.members[&peer], down_host.get_extended_routes());
        let &DownHost { needs_snapshot, missed_join, .. } = down_host;
        // An envelope whose subscribers have been removed again must be replaced.
        if !member.is_publisher_unavailable
            && routes.is_empty()
            && !needs_snapshot
            && missed_join.is_none()
            && down_host.off_air.is_empty()
            && !self.sent.contains_key(&peer)
        {
            return false;
        }
        let state = SentRenewal {
            ended: member.get_ended_incarnation(),
            is_settled: !down_host.has_pending_edit,
            newest_route: routes.iter().map(|route| route.id).max(),
            needs_snapshot,
            missed_join,
            off_air: down_host.off_air.clone(),
        };
        self.sent.insert(peer, state.clone()) != Some(state)
    }
}
