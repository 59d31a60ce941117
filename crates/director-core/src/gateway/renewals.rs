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

/// A host that is declared down within this time of the addition of a track may lack that track.
const MAX_DETECTION_DELAY_US: u64 = 5_000_000;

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
    /// When each peer that is down was first seen so.
    down_since: BTreeMap<HostId, SessionTimestamp>,
    /// `Manifest::next_track_id` at the previous poll.
    next_track_id: Option<TrackId>,
    /// The publishers that may lack one of their tracks, each with the time of its addition.
    track_additions: BTreeMap<HostId, SessionTimestamp>,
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
            self.down_since.retain(|peer, _| down_hosts.contains_key(peer));
            self.record_track_additions(session);
            self.sent.retain(|peer, _| self.unchecked_peers.binary_search(peer).is_ok());
        }
        while let Some(peer) = self.unchecked_peers.pop_front() {
            let needs_snapshot = self.track_additions.contains_key(&peer);
            if let Some(down_host) = down_hosts.get(&peer)
                && self.update_sent_renewal(session, peer, down_host, needs_snapshot)
                && let Some(envelope) = down_host.get_renewal(session, peer, needs_snapshot)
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
        needs_snapshot: bool,
    ) -> bool {
        let (member, routes) =
            (&session.members[&peer], down_host.get_extended_routes(needs_snapshot));
        let down_since = *self.down_since.entry(peer).or_insert(session.updated_at);
        let missed_join = (down_host.latest_join)
            .filter(|time| down_since.0.saturating_sub(time.0) < MAX_DETECTION_DELAY_US);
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

    fn record_track_additions(&mut self, session: &Session) {
        let (manifest, now) = (&session.manifest, session.updated_at);
        self.track_additions.retain(|host, added_at| {
            now.0.saturating_sub(added_at.0) < MAX_DETECTION_DELAY_US
                || self.sent.contains_key(host)
        });
        if let Some(first_id) = self.next_track_id.replace(manifest.next_track_id) {
            let tracks = manifest.tracks.range(first_id..);
            self.track_additions.extend(tracks.map(|(_, track)| (track.publisher, now)));
        }
    }
}
