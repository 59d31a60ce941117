//! The contents of the renewals of one revision, which all connections of a replica share.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::{Arc, Mutex, OnceLock, PoisonError};

use trackmesh_protocol::control::{Checkpoint, HostSnapshot};
use trackmesh_protocol::ids::{HostId, TrackId};
use trackmesh_protocol::off_air::HidingEnds;
use trackmesh_protocol::plan::Plan;
use trackmesh_protocol::proxy::{Envelope, MAX_RENEWAL_BYTES, Renewal};
use trackmesh_protocol::route::Route;
use trackmesh_protocol::time::SessionTimestamp;

use super::visibility::{build_snapshot, list_edits, list_tracks};
use crate::{Member, MemberStatus, Session};

/// A host may have missed what happened up to this long before it was declared down.
const MAX_DETECTION_DELAY_US: u64 = 5_000_000;

pub(super) type DownHosts = BTreeMap<HostId, DownHost>;

/// Holds a revision and its down hosts. A clone is empty, because its session is about to change.
#[derive(Debug, Default)]
pub(crate) struct DownHostCache(Mutex<Option<(u64, Arc<DownHosts>)>>);

impl Clone for DownHostCache {
    fn clone(&self) -> Self {
        Self::default()
    }
}

#[derive(Debug, Default)]
pub(super) struct DownHost {
    /// The joined hosts that read one of its tracks, or whose track it reads.
    counterparts: BTreeSet<HostId>,
    /// The latest join of one of `counterparts` that the host may have missed.
    pub missed_join: Option<SessionTimestamp>,
    /// Whether the host may lack one of its tracks.
    pub needs_snapshot: bool,
    routes: Vec<Arc<Route>>,
    /// Whether one of `routes` has a subscriber that the host never served.
    has_new_subscriber: bool,
    pub has_pending_edit: bool,
    pub off_air: BTreeMap<TrackId, HidingEnds>,
    envelope: OnceLock<Option<Envelope>>,
}

/// Only the first call for a revision reads the session.
pub(super) fn get_down_hosts(session: &Session) -> Arc<DownHosts> {
    let mut cache = session.down_host_cache.0.lock().unwrap_or_else(PoisonError::into_inner);
    cache.take_if(|(revision, _)| *revision != session.revision);
    cache.get_or_insert_with(|| (session.revision, collect_down_hosts(session).into())).1.clone()
}

/// Visits each subscription and route once, however many hosts are down.
fn collect_down_hosts(session: &Session) -> DownHosts {
    #[cfg(test)]
    crate::test_harness::record_work();
    let members = session.members.iter().filter(|(_, member)| member.status == MemberStatus::Down);
    let mut hosts = DownHosts::from_iter(members.map(|(id, member)| {
        let needs_snapshot = member.track_added_at.is_some_and(|it| may_have_missed(member, it));
        (*id, DownHost { needs_snapshot, ..DownHost::default() })
    }));
    if hosts.is_empty() {
        return hosts;
    }
    for track in session.manifest.tracks.values() {
        let pairs = track.subscriptions.keys().map(|subscriber| (track.publisher, *subscriber));
        for (id, other) in pairs.flat_map(|(first, second)| [(first, second), (second, first)]) {
            if let Some(host) = hosts.get_mut(&id)
                && let Some(member) = session.members.get(&other)
                && member.status.is_joined()
            {
                host.counterparts.insert(other);
                if may_have_missed(&session.members[&id], member.joined_at) {
                    host.missed_join = host.missed_join.max(Some(member.joined_at));
                }
            }
        }
    }
    for route in session.plan.streams.values().map(|routes| &routes.current) {
        if let Some(host) = hosts.get_mut(&route.publisher()) {
            host.has_new_subscriber |= has_new_subscriber(&session.plan, route);
            host.routes.push(route.clone());
        }
    }
    for (track, ends) in &session.off_air.tracks {
        if let Some(host) = session.find_publisher(*track).and_then(|id| hosts.get_mut(&id)) {
            host.off_air.insert(*track, ends.clone());
        }
    }
    for record in session.edits.list_pending() {
        hosts.entry(record.publisher).and_modify(|host| host.has_pending_edit = true);
    }
    hosts
}

fn may_have_missed(member: &Member, time: SessionTimestamp) -> bool {
    member.down_at.is_some_and(|it| it.0.saturating_sub(time.0) < MAX_DETECTION_DELAY_US)
}

fn has_new_subscriber(plan: &Plan, route: &Route) -> bool {
    let entries = &plan.degradations;
    route.dormant_count > 0
        && route.nodes.iter().any(|node| {
            let key = (route.stream.track, node.host);
            let index = entries.binary_search_by_key(&key, |entry| (entry.track, entry.host));
            index.is_ok_and(|index| !entries[index].awaits_resumption)
        })
}

impl DownHost {
    /// Returns the host's current routes if it may lack a track, or if one has a new subscriber.
    pub fn get_extended_routes(&self) -> &[Arc<Route>] {
        if self.has_new_subscriber || self.needs_snapshot { &self.routes } else { &[] }
    }

    /// `host` and `session` must be those of this entry. Only the first call seals the renewal.
    pub fn get_renewal(&self, session: &Session, host: HostId) -> Option<&Envelope> {
        self.envelope.get_or_init(|| self.seal_renewal(session, host)).as_ref()
    }

    /// Omits the snapshot, and then the routes, if they do not fit.
    fn seal_renewal(&self, session: &Session, host: HostId) -> Option<Envelope> {
        #[cfg(test)]
        crate::test_harness::record_work();
        let key = session.derive_proxy_keys(host)?.renewals;
        let seal_envelope = |renewal: &Renewal| {
            Some(key.seal_envelope(session.revision, renewal))
                .filter(|envelope| envelope.ciphertext.len() <= MAX_RENEWAL_BYTES)
        };
        let member = &session.members[&host];
        let mut renewal = Renewal {
            is_renewed: member.is_publisher_unavailable,
            ended_incarnation: member.get_ended_incarnation(),
            tracks: list_tracks(session, host).collect(),
            edits: list_edits(session, host),
            routes: self.get_extended_routes().to_vec(),
            off_air: (session.manifest.version, self.off_air.clone()),
            public_keys: (self.counterparts.iter())
                .map(|id| (*id, session.members[id].peer.public_key))
                .collect(),
            peers: (self.counterparts.iter().map(|id| (*id, &session.members[id])))
                .filter(|(id, it)| {
                    session.may_link(host, *id) && may_have_missed(member, it.joined_at)
                })
                .map(|(id, it)| (id, it.peer.clone()))
                .collect(),
            start_ids: session.list_start_ids(),
            snapshot: self.needs_snapshot.then(|| build_signed_snapshot(session, host)).flatten(),
        };
        seal_envelope(&renewal)
            .or_else(|| renewal.snapshot.take().and_then(|_| seal_envelope(&renewal)))
            .or_else(|| seal_envelope(&Renewal { routes: Vec::new(), ..renewal }))
    }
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
