//! Gives a host the sealed renewal of each peer that was renewed, or got a subscriber, a track or a
//! new publisher, while it was down, or that has a hidden track.
//!
//! Such a peer can publish again only once it knows its next incarnation and the verdicts of its
//! edits, and it may return while no director runs.

use std::collections::BTreeMap;
use std::sync::Arc;

use trackmesh_protocol::control::{Checkpoint, DirectorMessage, HostSnapshot};
use trackmesh_protocol::ids::{HostId, Incarnation, RouteId, TrackId};
use trackmesh_protocol::off_air::HidingEnds;
use trackmesh_protocol::proxy::{Envelope, MAX_RENEWAL_BYTES, Renewal};
use trackmesh_protocol::route::Route;
use trackmesh_protocol::time::SessionTimestamp;

use super::visibility::{build_snapshot, list_edits, list_tracks};
use crate::{Member, MemberStatus, Session};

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
    /// The latest revision for which no renewal is due.
    checked_revision: u64,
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
        if self.checked_revision == session.revision {
            return None;
        }
        self.sent.retain(|peer, _| session.members.contains_key(peer));
        self.down_since.retain(|peer, _| {
            session.members.get(peer).is_some_and(|member| member.status == MemberStatus::Down)
        });
        self.record_track_additions(session);
        for (&peer, member) in session.members.iter() {
            let ended = member.get_ended_incarnation();
            if member.status != MemberStatus::Down || !session.may_link(host, peer) {
                self.sent.remove(&peer);
                continue;
            }
            let needs_snapshot = self.track_additions.contains_key(&peer);
            let routes = list_extended_routes(session, peer, needs_snapshot);
            let down_since = *self.down_since.entry(peer).or_insert(session.updated_at);
            let missed_join = (iter_counterparts(session, peer).map(|(_, it)| it.joined_at).max())
                .filter(|time| down_since.0.saturating_sub(time.0) < MAX_DETECTION_DELAY_US);
            let off_air = select_hidden_tracks(session, peer);
            // An envelope whose subscribers have been removed again must be replaced.
            if !member.is_publisher_unavailable
                && routes.is_empty()
                && !needs_snapshot
                && missed_join.is_none()
                && off_air.is_empty()
                && !self.sent.contains_key(&peer)
            {
                continue;
            }
            let is_settled = session.edits.list_pending().all(|record| record.publisher != peer);
            let newest_route = routes.iter().map(|route| route.id).max();
            let state = SentRenewal {
                ended,
                is_settled,
                newest_route,
                needs_snapshot,
                missed_join,
                off_air,
            };
            if self.sent.insert(peer, state.clone()) != Some(state)
                && let Some(envelope) = seal_renewal(session, peer, ended, routes, needs_snapshot)
            {
                return Some(DirectorMessage::Renewal(envelope));
            }
        }
        self.checked_revision = session.revision;
        None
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

fn select_hidden_tracks(session: &Session, publisher: HostId) -> BTreeMap<TrackId, HidingEnds> {
    let tracks = session.off_air.tracks.iter();
    let published = tracks.filter(|(id, _)| session.find_publisher(**id) == Some(publisher));
    published.map(|(id, ends)| (*id, ends.clone())).collect()
}

/// Iterates over the joined hosts that read a track of `host`, or whose track it reads.
fn iter_counterparts(session: &Session, host: HostId) -> impl Iterator<Item = (HostId, &Member)> {
    let hosts = session.manifest.tracks.values().flat_map(move |track| {
        let subscribers = (track.publisher == host).then(|| track.subscriptions.keys());
        let publisher = track.subscriptions.contains_key(&host).then_some(&track.publisher);
        subscribers.into_iter().flatten().chain(publisher)
    });
    let members = hosts.filter_map(|id| Some((*id, session.members.get(id)?)));
    members.filter(|(_, member)| member.status.is_joined())
}

/// Lists the current routes of `publisher`, which is down, if it may lack a track, or if one route has
/// a subscriber that it never served.
fn list_extended_routes(
    session: &Session,
    publisher: HostId,
    may_lack_track: bool,
) -> Vec<Arc<Route>> {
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
    routes.filter(|_| has_new_subscriber || may_lack_track).cloned().collect()
}

/// Returns the snapshot that `host` would get on a connection.
fn build_signed_snapshot(session: &Session, host: HostId) -> Option<Box<HostSnapshot>> {
    let mut snapshot = build_snapshot(session, host);
    snapshot.proof.start_id = session.find_start_id(snapshot.revision).unwrap_or_default();
    snapshot.proof.signature = session.derive_host_signer(host)?.sign_checkpoint(&Checkpoint {
        incarnation: session.members[&host].peer.incarnation,
        revision: snapshot.revision,
        manifest_version: snapshot.manifest.version,
        timestamp: snapshot.timestamp,
        proof: snapshot.proof,
        ..Checkpoint::default()
    });
    Some(Box::new(snapshot))
}

/// Omits the snapshot, and then `routes`, if they do not fit.
fn seal_renewal(
    session: &Session,
    host: HostId,
    ended_incarnation: Incarnation,
    routes: Vec<Arc<Route>>,
    needs_snapshot: bool,
) -> Option<Envelope> {
    let (tracks, edits) = (list_tracks(session, host).collect(), list_edits(session, host));
    let key = session.derive_proxy_keys(host)?.renewals;
    let seal_envelope = |renewal: &Renewal| {
        Some(key.seal_envelope(session.revision, renewal))
            .filter(|envelope| envelope.ciphertext.len() <= MAX_RENEWAL_BYTES)
    };
    let is_renewed = session.members[&host].is_publisher_unavailable;
    let start_ids = session.list_start_ids();
    let snapshot = needs_snapshot.then(|| build_signed_snapshot(session, host)).flatten();
    let mut renewal = Renewal {
        is_renewed,
        ended_incarnation,
        tracks,
        edits,
        routes,
        off_air: (session.manifest.version, select_hidden_tracks(session, host)),
        public_keys: iter_counterparts(session, host)
            .map(|(id, it)| (id, it.peer.public_key))
            .collect(),
        start_ids,
        snapshot,
    };
    seal_envelope(&renewal)
        .or_else(|| renewal.snapshot.take().and_then(|_| seal_envelope(&renewal)))
        .or_else(|| seal_envelope(&Renewal { routes: Vec::new(), ..renewal }))
}
