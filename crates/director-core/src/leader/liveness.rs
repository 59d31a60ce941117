//! Decides from the neighbors' measurements which hosts are up. See `journal/host-liveness.md`.

use std::cmp::Reverse;
use std::collections::BTreeMap;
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

/// Returns how long a link outage must have lasted to count as a vote against a host that is up.
fn get_min_outage(now: MonotonicTime, hosts: &HostTrackers) -> Duration {
    let has_recent_change = hosts.values().any(|host| {
        host.status_since > host.tracked_since && now < host.status_since + DAMPING_PERIOD
    });
    if has_recent_change { MIN_DAMPED_OUTAGE } else { Duration::ZERO }
}

/// Returns the next time at which a reported outage starts to count as a vote.
pub(super) fn find_next_vote_time(now: MonotonicTime, hosts: &HostTrackers) -> MonotonicTime {
    let min_outage = get_min_outage(now, hosts);
    let starts = hosts.values().flat_map(HostTracker::iter_outage_starts);
    let vote_times = starts.map(|start| start + min_outage).filter(|time| *time > now);
    vote_times.min().unwrap_or(MonotonicTime::MAX)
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
        has_complete_view,
        min_outage: get_min_outage(now, hosts),
        changes: BTreeMap::new(),
    };
    while let Some(host) = evaluation.find_next_change() {
        evaluation.changes.insert(host, !hosts[&host].is_up);
    }
    evaluation.changes
}

fn reaches_all_peers(now: MonotonicTime, host: &HostTracker) -> bool {
    let measurement = host.get_fresh_measurement(now);
    measurement.is_some_and(|measurement| measurement.links.values().all(|link| link.reachable))
}

struct Evaluation<'a> {
    now: MonotonicTime,
    session: &'a Session,
    hosts: &'a HostTrackers,
    relays: Vec<HostId>,
    has_complete_view: bool,
    min_outage: Duration,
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
                || has_no_contact && self.has_reporting_neighbor(host)
        } else {
            let has_reported =
                tracker.is_reporting(self.now) && tracker.measured_at > tracker.status_since;
            let opposing_votes = votes.unreachable + votes.outstanding;
            votes.reachable > opposing_votes || opposing_votes == 0 && has_reported
        }
    }

    fn has_reporting_neighbor(&self, host: HostId) -> bool {
        let mut trackers = self.hosts.iter();
        trackers.any(|(id, other)| other.is_reporting(self.now) && self.session.may_link(host, *id))
    }

    fn count_votes(&self, subject: HostId) -> VoteCount {
        let tracker = &self.hosts[&subject];
        let mut votes = VoteCount::default();
        let (mut neighbor_count, mut isolated_count) = (0, 0);
        for (id, voter) in self.hosts {
            if !(*self.changes.get(id).unwrap_or(&voter.is_up)
                && self.session.may_link(subject, *id))
            {
                continue;
            }
            neighbor_count += 1;
            let Some(measurement) = voter.get_fresh_measurement(self.now) else {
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
                            .is_some_and(|start| self.now < start + self.min_outage) =>
                {
                    votes.outstanding += 1
                }
                Some(_) if measurement.links.values().any(|link| link.reachable) => {
                    votes.unreachable += 1
                }
                Some(_) => isolated_count += 1,
            }
        }
        // A host that reaches nobody has probably lost its own network, so it declares another
        // host down only as its last neighbor.
        if neighbor_count == 1 || !tracker.is_up {
            votes.unreachable += isolated_count;
        }
        votes
    }
}
