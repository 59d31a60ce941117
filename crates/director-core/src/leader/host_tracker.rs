//! What the leader knows about one incarnation of a host.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::sync::Arc;
use std::time::Duration;

use trackmesh_protocol::ids::{HostId, Incarnation, RouteId};
use trackmesh_protocol::measurement::{HostMeasurement, LinkMeasurement};
use trackmesh_protocol::time::MonotonicTime;

use crate::{Member, MemberStatus};

/// A measurement is stale after this time, which spans two periodic reports.
pub(super) const REPORT_TIMEOUT: Duration = Duration::from_secs(5);
/// A host that runs and reaches a director reports within this time.
const REPORT_DEADLINE: Duration = Duration::from_secs(3);
/// The planner does not see a shorter outage of a link. If the cause is a failed host, that is
/// declared down sooner.
const MIN_LINK_OUTAGE: Duration = Duration::from_secs(1);
/// The same for a cut, which rules out a host failure. See `list_cut_links`.
const MIN_CUT_DURATION: Duration = Duration::from_millis(200);
/// The same if both ends have lost most of their peers, as when all links stall. A host that has
/// lost all is declared down within this time.
const MIN_WIDE_CUT_DURATION: Duration = Duration::from_millis(700);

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

    pub fn is_reporting(&self, now: MonotonicTime) -> bool {
        self.get_fresh_measurement(now).is_some()
    }

    /// Returns until when a report since the latest status change shows that the host reaches a director.
    pub fn get_contact_expiry(&self) -> MonotonicTime {
        let has_reported = self.measured_at > self.status_since;
        if has_reported { self.measured_at + REPORT_DEADLINE } else { MonotonicTime::MIN }
    }

    pub fn get_fresh_link(&self, now: MonotonicTime, peer: HostId) -> Option<LinkMeasurement> {
        self.get_fresh_measurement(now)?.links.get(&peer).copied()
    }

    pub fn reaches_peer(&self, now: MonotonicTime, peer: HostId) -> bool {
        self.get_fresh_link(now, peer).is_some_and(|link| link.reachable)
    }

    /// Returns when this host first reported its current outage of the link to `peer`.
    pub fn get_outage_start(&self, peer: HostId) -> Option<MonotonicTime> {
        self.link_outages.get(&peer).copied()
    }

    /// Returns whether the latest planner run saw the link to `peer` as reachable.
    pub fn has_planned_link(&self, peer: HostId) -> bool {
        let link = self.planned_measurement.as_ref().and_then(|planned| planned.links.get(&peer));
        link.is_some_and(|link| link.reachable)
    }

    pub fn iter_outage_starts(&self) -> impl Iterator<Item = MonotonicTime> {
        self.link_outages.values().copied()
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

/// Lists each outage that belongs to a cut, as its reporter and the peer, with the time from which the
/// planner sees it. See `journal/network-cuts.md`.
///
/// A cut starts at two hosts once each reports the loss of the other.
/// It includes every outage between such hosts that starts up to `MIN_LINK_OUTAGE` later, so that no
/// edge moves to a link that only takes longer to time out.
pub(super) fn list_cut_links(
    now: MonotonicTime,
    hosts: &HostTrackers,
) -> BTreeMap<(HostId, HostId), MonotonicTime> {
    let (mut outages, mut min_durations) = (BTreeMap::new(), BTreeMap::new());
    for (id, host) in hosts.iter().filter(|(_, host)| host.is_up && !host.link_outages.is_empty()) {
        let links = host.get_fresh_measurement(now).into_iter().flat_map(|report| &report.links);
        let (reachable, unreachable): (Vec<_>, Vec<_>) = links
            .filter(|(peer, _)| hosts.get(peer).is_some_and(|peer| peer.is_up))
            .partition(|(_, link)| link.reachable);
        if reachable.is_empty() {
            continue;
        }
        let is_wide = unreachable.len() > reachable.len();
        min_durations.insert(*id, if is_wide { MIN_WIDE_CUT_DURATION } else { MIN_CUT_DURATION });
        let peers = unreachable.into_iter().map(|(peer, _)| *peer);
        outages.extend(peers.filter_map(|peer| Some(((*id, peer), host.get_outage_start(peer)?))));
    }
    let cut_starts = BTreeSet::from_iter(
        (outages.iter())
            .filter_map(|(&(id, peer), start)| Some((id, *outages.get(&(peer, id))?.max(start)))),
    );
    let cut_links = outages.into_iter().filter_map(|((id, peer), start)| {
        let find_cut_start = |end| {
            let range = (end, start - MIN_LINK_OUTAGE)..=(end, MonotonicTime::MAX);
            cut_starts.range(range).next().map(|(_, cut_start)| *cut_start)
        };
        let cut_start = find_cut_start(id)?.max(find_cut_start(peer)?);
        Some(((id, peer), cut_start + min_durations[&id].min(min_durations[&peer])))
    });
    cut_links.collect()
}

/// Lists each outage that is still too short for the planner to see, as its reporter and the peer.
pub(super) fn list_hidden_outages(
    now: MonotonicTime,
    hosts: &HostTrackers,
) -> Vec<(HostId, HostId)> {
    let cut_links = list_cut_links(now, hosts);
    let reporters = hosts.iter().filter(|(_, host)| host.is_up && host.is_reporting(now));
    let outages = reporters.flat_map(|(id, host)| {
        let recent = host.link_outages.iter().filter(|(_, start)| now - **start < MIN_LINK_OUTAGE);
        recent.map(|(peer, _)| (*id, *peer))
    });
    outages.filter(|link| cut_links.get(link).is_none_or(|visible_at| now < *visible_at)).collect()
}
