//! Decides from the neighbors' measurements which hosts are up. See `journal/host-liveness.md`.

use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use trackmesh_protocol::ids::HostId;
use trackmesh_protocol::manifest::HostRole;
use trackmesh_protocol::time::MonotonicTime;

use super::host_tracker::{HostTracker, HostTrackers, REPORT_TIMEOUT};
use crate::Session;

/// The time for which one host must have been reporting before the absence of other hosts'
/// reports is evidence. Hosts reconnect within it after a director outage.
const RECONNECT_PERIOD: Duration = Duration::from_secs(3);
/// For this long after a change of any host's status, a vote needs an outage of `MIN_DAMPED_OUTAGE`.
/// Each false verdict moves load to the other hosts, whose stalls then cause the next.
const DAMPING_PERIOD: Duration = Duration::from_secs(3);
const MIN_DAMPED_OUTAGE: Duration = Duration::from_millis(300);
/// Every link to a failed host times out within this time of the first, with a margin for reports.
const MAX_DETECTION_SPREAD: Duration = Duration::from_millis(1500);
/// How long a new leader collects reports before an outage that preceded it can count as a vote.
const INITIAL_REPORT_PERIOD: Duration = Duration::from_millis(600);

/// Returns how long a link outage must have lasted to count as a vote against `subject`, if that is
/// up. A status change cannot have caused a failure whose first outage precedes it.
fn get_min_outage(now: MonotonicTime, hosts: &HostTrackers, subject: HostId) -> Duration {
    let changes = hosts.values().filter(|host| {
        host.status_since > host.tracked_since && now < host.status_since + DAMPING_PERIOD
    });
    let Some(changed_at) = changes.map(|host| host.status_since).min() else {
        return Duration::ZERO;
    };
    let mut starts = hosts.values().filter_map(|host| host.get_outage_start(subject));
    let is_earlier = starts.any(|start| start < changed_at && now < start + MAX_DETECTION_SPREAD);
    if is_earlier { Duration::ZERO } else { MIN_DAMPED_OUTAGE }
}

/// Returns the next time at which a reported outage may start to count as a vote, or to outdate one.
pub(super) fn find_next_vote_time(now: MonotonicTime, hosts: &HostTrackers) -> MonotonicTime {
    let starts = hosts.values().flat_map(HostTracker::iter_outage_starts);
    let initial_times = hosts.values().map(|host| host.tracked_since + INITIAL_REPORT_PERIOD);
    let vote_times = starts.map(|start| start + MIN_DAMPED_OUTAGE).chain(initial_times);
    vote_times.filter(|time| *time > now).min().unwrap_or(MonotonicTime::MAX)
}

/// Returns whether `id` has failed to report the loss of a link that the other end has reported.
/// Its last report then says nothing about the hosts that may have failed with it.
fn has_outdated_report(now: MonotonicTime, hosts: &HostTrackers, id: HostId) -> bool {
    let host = &hosts[&id];
    hosts.iter().any(|(peer_id, peer)| {
        peer.is_up
            && peer
                .get_outage_start(id)
                .is_some_and(|start| host.measured_at < start && start + MIN_DAMPED_OUTAGE <= now)
            && host.reaches_peer(now, *peer_id)
    })
}

/// Returns the hosts whose status should change, each with whether it is now up.
///
/// Hosts are declared down one at a time, the most suspected first, and lose their vote. So of
/// two groups that cannot reach each other, only one goes down.
pub(super) fn find_status_changes(
    now: MonotonicTime,
    session: &Session,
    hosts: &HostTrackers,
) -> BTreeMap<HostId, bool> {
    // Without a suspicion no vote can change a status, and counting votes is the leader's most
    // expensive periodic work.
    if hosts.values().all(|host| host.is_up && reaches_all_peers(now, host)) {
        return BTreeMap::new();
    }
    let has_complete_view = hosts
        .values()
        .any(|host| host.is_reporting(now) && host.reporting_since + RECONNECT_PERIOD <= now);
    let relays = session.manifest.hosts.iter().filter(|(_, host)| host.role == HostRole::Relay);
    let relays = relays.map(|(id, _)| *id).collect();
    let mut evaluation = Evaluation {
        now,
        session,
        hosts,
        relays,
        components: find_components(now, hosts),
        has_complete_view,
        outdated_hosts: (hosts.keys().copied())
            .filter(|id| has_outdated_report(now, hosts, *id))
            .collect(),
        changes: BTreeMap::new(),
    };
    while let Some(host) = evaluation.find_next_change() {
        evaluation.changes.insert(host, !hosts[&host].is_up);
    }
    evaluation.changes
}

/// Counts the hosts that are up although neither they nor a neighbor have shown that they run, as
/// when all have failed. Their status stays, because they may have lost only the directors.
pub(super) fn count_silent_hosts(now: MonotonicTime, hosts: &HostTrackers) -> usize {
    let is_silent = |(id, host): &(&HostId, &HostTracker)| {
        host.is_up
            && host.measured_at.max(host.tracked_since) + REPORT_TIMEOUT <= now
            && !hosts.values().any(|other| other.reaches_peer(now, **id))
    };
    hosts.iter().filter(is_silent).count()
}

fn reaches_all_peers(now: MonotonicTime, host: &HostTracker) -> bool {
    let measurement = host.get_fresh_measurement(now);
    measurement.is_some_and(|measurement| measurement.links.values().all(|link| link.reachable))
}

/// Maps each up host to one host of its connected component, over links that both ends confirm.
fn find_components(now: MonotonicTime, hosts: &HostTrackers) -> BTreeMap<HostId, HostId> {
    let mut unvisited = Vec::from_iter(hosts.iter().filter(|(_, host)| host.is_up));
    let mut components = BTreeMap::new();
    while let Some(root) = unvisited.pop() {
        let mut pending = vec![root];
        while let Some((id, host)) = pending.pop() {
            components.insert(*id, *root.0);
            pending.extend(unvisited.extract_if(.., |(peer_id, peer)| {
                host.reaches_peer(now, **peer_id) && peer.reaches_peer(now, *id)
            }));
        }
    }
    components
}

struct Evaluation<'a> {
    now: MonotonicTime,
    session: &'a Session,
    hosts: &'a HostTrackers,
    relays: Vec<HostId>,
    components: BTreeMap<HostId, HostId>,
    has_complete_view: bool,
    outdated_hosts: BTreeSet<HostId>,
    changes: BTreeMap<HostId, bool>,
}

/// The votes of the up neighbors of one host.
#[derive(Default)]
struct VoteCount {
    reachable: usize,
    unreachable: usize,
    /// Neighbors whose report is still expected, or whose outage is still too short.
    outstanding: usize,
    /// Whether the host is a performer that a relay node reaches. That one link can carry all its
    /// media, for example after its UDP was blocked.
    has_relay_link: bool,
}

impl Evaluation<'_> {
    fn find_next_change(&self) -> Option<HostId> {
        let candidates = self.hosts.keys().copied().filter(|host| !self.changes.contains_key(host));
        candidates
            .map(|host| (host, self.count_votes(host)))
            .filter(|(host, votes)| self.should_change_status(*host, votes))
            .max_by_key(|(host, votes)| (votes.unreachable, Reverse(self.hosts[host].measured_at)))
            .map(|(host, _)| host)
    }

    fn should_change_status(&self, host: HostId, votes: &VoteCount) -> bool {
        let tracker = &self.hosts[&host];
        if votes.has_relay_link {
            !tracker.is_up
        } else if tracker.is_up {
            let is_silent =
                tracker.measured_at.max(tracker.tracked_since) + REPORT_TIMEOUT <= self.now;
            let has_no_contact = is_silent && self.has_complete_view && votes.reachable == 0;
            let has_majority = votes.unreachable > votes.reachable + votes.outstanding;
            has_majority && !tracker.is_connecting
                || has_no_contact && !self.has_only_silent_neighbors(host)
        } else {
            let has_reported =
                tracker.is_reporting(self.now) && tracker.measured_at > tracker.status_since;
            let opposing_votes = votes.unreachable + votes.outstanding;
            votes.reachable > opposing_votes || votes.reachable == opposing_votes && has_reported
        }
    }

    /// Returns whether `host` may be exchanging media with up neighbors, none of which reports.
    fn has_only_silent_neighbors(&self, host: HostId) -> bool {
        let mut neighbors = self.hosts.iter().filter(|(id, _)| self.session.may_link(host, **id));
        neighbors.clone().any(|(_, other)| other.is_up)
            && !neighbors.any(|(_, other)| other.is_reporting(self.now))
    }

    /// Returns whether the outage between `voter` and `subject` is a failure of only that link,
    /// because another host of the voter's component has reached `subject` long after its start.
    fn is_link_failure(&self, voter: HostId, subject: HostId) -> bool {
        let tracker = &self.hosts[&subject];
        let started_at = match self.hosts[&voter].get_outage_start(subject) {
            Some(start) => start,
            None if tracker.is_reporting(self.now) => MonotonicTime::MIN,
            None => self.hosts[&voter].reporting_since,
        };
        let started_at =
            if tracker.is_up { started_at } else { started_at.max(tracker.status_since) };
        let confirms_link = |host: &HostTracker, peer| {
            host.measured_at >= started_at + MAX_DETECTION_SPREAD
                && host.reaches_peer(self.now, peer)
        };
        let component = self.components.get(&voter);
        self.components.iter().any(|(id, other_component)| {
            Some(other_component) == component
                && confirms_link(&self.hosts[id], subject)
                && (tracker.is_up || confirms_link(tracker, *id))
        })
    }

    fn count_votes(&self, subject: HostId) -> VoteCount {
        let tracker = &self.hosts[&subject];
        let mut votes = VoteCount::default();
        let (mut neighbor_count, mut isolated_count, mut undated_count) = (0, 0, 0);
        let awaits_reports =
            tracker.is_up && self.now < tracker.tracked_since + INITIAL_REPORT_PERIOD;
        let min_outage = get_min_outage(self.now, self.hosts, subject);
        for (id, voter) in self.hosts {
            if !(*self.changes.get(id).unwrap_or(&voter.is_up)
                && self.session.may_link(subject, *id))
            {
                continue;
            }
            neighbor_count += 1;
            let measurement = voter.get_fresh_measurement(self.now);
            let Some(measurement) = measurement.filter(|_| !self.outdated_hosts.contains(id))
            else {
                votes.outstanding += usize::from(!self.has_complete_view);
                continue;
            };
            match measurement.links.get(&subject) {
                None => {}
                // The entry describes an earlier incarnation.
                Some(_) if voter.measured_at < tracker.tracked_since => votes.outstanding += 1,
                Some(link) if link.reachable => {
                    votes.reachable += 1;
                    votes.has_relay_link |=
                        self.relays.contains(id) && !self.relays.contains(&subject);
                }
                Some(_)
                    if tracker.is_up
                        && voter
                            .get_outage_start(subject)
                            .is_some_and(|start| self.now < start + min_outage) =>
                {
                    votes.outstanding += 1
                }
                Some(_) if measurement.links.values().all(|link| !link.reachable) => {
                    isolated_count += 1
                }
                Some(_) if self.is_link_failure(*id, subject) => {}
                Some(_) if awaits_reports && voter.get_outage_start(subject).is_none() => {
                    undated_count += 1
                }
                Some(_) => votes.unreachable += 1,
            }
        }
        // A missing report may yet show that an outage with an unknown start is a link failure.
        if votes.reachable + votes.outstanding > 0 {
            votes.outstanding += undated_count;
        } else {
            votes.unreachable += undated_count;
        }
        // A host that reaches nobody has probably lost its own network, so it declares another
        // host down only as its last neighbor.
        if neighbor_count == 1 || !tracker.is_up {
            votes.unreachable += isolated_count;
        }
        votes
    }
}
