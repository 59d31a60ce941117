//! What the leader knows about one incarnation of a host.

use std::collections::{BTreeMap, VecDeque};
use std::sync::Arc;
use std::time::Duration;

use trackmesh_protocol::ids::{HostId, Incarnation, RouteId};
use trackmesh_protocol::measurement::{HostMeasurement, LinkMeasurement};
use trackmesh_protocol::time::MonotonicTime;

use crate::{Member, MemberStatus};

/// A measurement is stale after this time, which spans two periodic reports.
pub(super) const REPORT_TIMEOUT: Duration = Duration::from_secs(5);
/// The planner does not see a shorter outage of a link, which hosts repair by themselves.
const MIN_LINK_OUTAGE: Duration = Duration::from_millis(500);
/// The same for a link whose two ends have lost only each other, which rules out a host failure.
const MIN_ISOLATED_LINK_OUTAGE: Duration = Duration::from_millis(200);
/// The same for a peer that several hosts have lost. If it has failed, it is declared down sooner.
const MIN_PEER_OUTAGE: Duration = Duration::from_secs(1);

/// The hosts that are up or down.
pub(super) type HostTrackers = BTreeMap<HostId, HostTracker>;

#[derive(Debug)]
pub(super) struct HostTracker {
    pub incarnation: Incarnation,
    pub is_up: bool,
    /// The time of the join, or of the election if that is later.
    pub tracked_since: MonotonicTime,
    pub status_since: MonotonicTime,
    /// The host came up and has not had the time to open its links.
    pub is_connecting: bool,
    /// The host was an input of the latest planner run.
    pub is_planned: bool,
    pub measurement: Option<Arc<HostMeasurement>>,
    /// `measurement` at the latest planner run.
    pub planned_measurement: Option<Arc<HostMeasurement>>,
    pub measured_at: MonotonicTime,
    /// Since when `measurement` has been fresh without interruption.
    pub reporting_since: MonotonicTime,
    /// No frame follows a predecessor of the host's routes up to this ID.
    pub retirable_through: Option<RouteId>,
    /// Adopted routes, each with the time at which frames on their predecessors have arrived.
    adoptions: VecDeque<(RouteId, MonotonicTime)>,
    /// When each peer in `measurement` changed from reachable to unreachable.
    link_outages: BTreeMap<HostId, MonotonicTime>,
}

impl HostTracker {
    pub fn new(now: MonotonicTime, member: &Member) -> Self {
        let is_up = member.status == MemberStatus::Up;
        Self {
            incarnation: member.peer.incarnation,
            is_up,
            tracked_since: now,
            status_since: now,
            is_connecting: is_up,
            is_planned: false,
            measurement: None,
            planned_measurement: None,
            measured_at: MonotonicTime::MIN,
            reporting_since: now,
            retirable_through: None,
            adoptions: VecDeque::new(),
            link_outages: BTreeMap::new(),
        }
    }

    /// Combines this tracker with `committed`, a new tracker of the host's current `Member`.
    pub fn merge_membership(self, committed: Self) -> Self {
        if self.incarnation != committed.incarnation {
            Self { is_planned: self.is_planned, ..committed }
        } else if self.is_up != committed.is_up {
            let Self { is_up, is_connecting, status_since, .. } = committed;
            Self { is_up, is_connecting, status_since, ..self }
        } else {
            self
        }
    }

    pub fn get_fresh_measurement(&self, now: MonotonicTime) -> Option<&Arc<HostMeasurement>> {
        self.measurement.as_ref().filter(|_| now < self.measured_at + REPORT_TIMEOUT)
    }

    /// Returns whether `peer` is the only outage of a host that still reaches another peer.
    fn has_lost_only(&self, now: MonotonicTime, peer: HostId) -> bool {
        self.link_outages.keys().eq([&peer])
            && (self.get_fresh_measurement(now))
                .is_some_and(|measurement| measurement.links.values().any(|link| link.reachable))
    }

    pub fn is_reporting(&self, now: MonotonicTime) -> bool {
        self.get_fresh_measurement(now).is_some()
    }

    pub fn get_fresh_link(&self, now: MonotonicTime, peer: HostId) -> Option<LinkMeasurement> {
        self.get_fresh_measurement(now)?.links.get(&peer).copied()
    }

    pub fn reaches_peer(&self, now: MonotonicTime, peer: HostId) -> bool {
        self.get_fresh_link(now, peer).is_some_and(|link| link.reachable)
    }

    pub fn record_measurement(&mut self, now: MonotonicTime, measurement: HostMeasurement) {
        if !self.is_reporting(now) {
            self.reporting_since = now;
        }
        let lost_links = measurement.links.iter().filter(|(_, link)| !link.reachable);
        let outages = lost_links.filter_map(|(peer, _)| {
            let started_at = self.link_outages.get(peer).copied();
            Some((*peer, started_at.or(self.reaches_peer(now, *peer).then_some(now))?))
        });
        self.link_outages = outages.collect();
        self.measurement = Some(Arc::new(measurement));
        self.measured_at = now;
    }

    /// Makes the predecessors of the routes up to `through` retirable at `retirable_at`, or after
    /// those of earlier reports. Ignores a repeated report.
    pub fn record_adoption(&mut self, through: RouteId, retirable_at: MonotonicTime) {
        if Some(through) > self.adoptions.back().map(|(id, _)| *id).or(self.retirable_through) {
            self.adoptions.push_back((through, retirable_at));
        }
    }

    pub fn poll_retirement_timeout(&self) -> MonotonicTime {
        self.adoptions.front().map_or(MonotonicTime::MAX, |(_, time)| *time)
    }

    /// Updates `retirable_through`, and returns the time of its next change.
    pub fn advance_retirement(&mut self, now: MonotonicTime) -> MonotonicTime {
        while let Some((through, _)) = self.adoptions.pop_front_if(|(_, time)| *time <= now) {
            self.retirable_through = Some(through);
        }
        self.poll_retirement_timeout()
    }
}

/// Lists the hosts that are up and may link to `host`.
pub(super) fn list_up_neighbors<'a>(
    session: &'a crate::Session,
    hosts: &'a HostTrackers,
    host: HostId,
) -> impl Iterator<Item = (HostId, &'a HostTracker)> {
    let trackers = hosts.iter().map(|(id, tracker)| (*id, tracker));
    trackers.filter(move |(id, tracker)| tracker.is_up && session.may_link(host, *id))
}

/// Lists each outage that is still too short for the planner to see, as its reporter and the peer.
pub(super) fn list_hidden_outages(
    now: MonotonicTime,
    hosts: &HostTrackers,
) -> Vec<(HostId, HostId)> {
    let reporters = hosts.iter().filter(|(_, host)| host.is_up && host.is_reporting(now));
    let mut outages = Vec::from_iter(reporters.flat_map(|(id, host)| {
        host.link_outages.iter().map(move |(peer, since)| (*peer, *id, *since))
    }));
    outages.sort_unstable();
    let hidden = outages.chunk_by(|left, right| left.0 == right.0).flat_map(|same_peer| {
        same_peer.iter().filter(move |&&(peer, reporter, since)| {
            // A later report of another host does not hide an outage that the planner has seen.
            let is_shared_within = |duration| {
                same_peer
                    .iter()
                    .any(|&(_, other, start)| other != reporter && start < since + duration)
            };
            let has_lost_only =
                |id, other| hosts.get(&id).is_some_and(|host| host.has_lost_only(now, other));
            let min_duration = if has_lost_only(reporter, peer)
                && has_lost_only(peer, reporter)
                && !is_shared_within(MIN_ISOLATED_LINK_OUTAGE)
            {
                MIN_ISOLATED_LINK_OUTAGE
            } else if is_shared_within(MIN_LINK_OUTAGE) {
                MIN_PEER_OUTAGE
            } else {
                MIN_LINK_OUTAGE
            };
            now - since < min_duration
        })
    });
    hidden.map(|&(peer, reporter, _)| (reporter, peer)).collect()
}
