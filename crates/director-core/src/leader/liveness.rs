//! Decides from the neighbors' measurements which hosts are up. See `journal/host-liveness.md`.

use std::collections::BTreeMap;
use std::time::Duration;

use trackmesh_protocol::ids::HostId;
use trackmesh_protocol::time::MonotonicTime;

use super::host_tracker::{HostTracker, HostTrackers, REPORT_TIMEOUT};
use super::link_graph::{ACKNOWLEDGMENT_TIMEOUT, GraphNode, LinkGraph};
use crate::Session;

/// The time for which one host must have been reporting before the absence of other hosts'
/// reports is evidence. Hosts reconnect within it after a director outage.
const RECONNECT_PERIOD: Duration = Duration::from_secs(3);
/// For this long after a change of any host's status, a vote needs an outage of `MIN_DAMPED_OUTAGE`.
/// Each false verdict moves load to the other hosts, whose stalls then cause the next.
const DAMPING_PERIOD: Duration = Duration::from_secs(3);
const MIN_DAMPED_OUTAGE: Duration = ACKNOWLEDGMENT_TIMEOUT;
/// Every link to a failed host times out within this time of the first, with a margin for reports.
const MAX_DETECTION_SPREAD: Duration = Duration::from_millis(1500);
/// How long a new leader collects reports before an outage that preceded it can count as a vote.
const INITIAL_REPORT_PERIOD: Duration = Duration::from_millis(600);

/// Returns how long a link outage must have lasted to count as a vote against `subject`, if that is
/// up. A status change cannot have caused a failure whose first outage precedes it.
fn get_min_outage(now: MonotonicTime, hosts: &HostTrackers, subject: HostId) -> Duration {
    // Its next stall is likelier than its failure, and the plan avoids it as a relay.
    if hosts[&subject].measurement.as_ref().is_some_and(|measurement| measurement.is_stalling) {
        return MIN_DAMPED_OUTAGE;
    }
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

/// Returns the hosts whose status should change, each with whether it is now up.
///
/// Only the connected hosts of the [`LinkGraph`] vote. So the result follows from the reports, and
/// the current status only breaks ties.
pub(super) fn find_status_changes(
    now: MonotonicTime,
    session: &Session,
    hosts: &HostTrackers,
) -> BTreeMap<HostId, bool> {
    // Without a suspicion no status can change, and the graph is the leader's most expensive
    // periodic work.
    if hosts.values().all(|host| host.is_up && reaches_all_peers(now, host)) {
        return BTreeMap::new();
    }
    let has_complete_view = hosts
        .values()
        .any(|host| host.is_reporting(now) && host.reporting_since + RECONNECT_PERIOD <= now);
    let graph = LinkGraph::new(now, session, hosts, has_complete_view);
    let voters = (graph.nodes.iter())
        .filter(|node| node.has_usable_report && graph.connected_hosts.contains(&node.id))
        .collect();
    let evaluation = Evaluation { now, hosts, graph: &graph, voters, has_complete_view };
    let changed = graph.nodes.iter().filter(|node| evaluation.should_change_status(node));
    changed.map(|node| (node.id, !node.tracker.is_up)).collect()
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

struct Evaluation<'a> {
    now: MonotonicTime,
    hosts: &'a HostTrackers,
    graph: &'a LinkGraph<'a>,
    voters: Vec<&'a GraphNode<'a>>,
    has_complete_view: bool,
}

#[derive(Default)]
struct VoteCount {
    reachable: usize,
    unreachable: usize,
    /// Neighbors whose report is still expected, or whose outage is still too short.
    outstanding: usize,
}

impl Evaluation<'_> {
    fn should_change_status(&self, subject: &GraphNode) -> bool {
        let (tracker, votes) = (subject.tracker, self.count_votes(subject));
        if tracker.is_up {
            let is_silent =
                tracker.measured_at.max(tracker.tracked_since) + REPORT_TIMEOUT <= self.now;
            let has_no_contact = is_silent && self.has_complete_view && votes.reachable == 0;
            let has_majority = votes.unreachable > votes.reachable + votes.outstanding;
            has_majority && !tracker.is_connecting
                || has_no_contact && !self.has_only_silent_neighbors(subject)
        } else {
            let has_reported =
                tracker.is_reporting(self.now) && tracker.measured_at > tracker.status_since;
            let opposing_votes = votes.unreachable + votes.outstanding;
            votes.reachable > opposing_votes || votes.reachable == opposing_votes && has_reported
        }
    }

    fn iter_neighbors(&self, host: &GraphNode) -> impl Iterator<Item = &GraphNode<'_>> + Clone {
        self.graph.nodes.iter().filter(|node| host.may_link_to(node))
    }

    /// Returns whether `host` may be exchanging media with up neighbors, none of which reports.
    fn has_only_silent_neighbors(&self, host: &GraphNode) -> bool {
        let mut neighbors = self.iter_neighbors(host);
        neighbors.clone().any(|node| node.tracker.is_up)
            && neighbors.all(|node| node.links.is_none())
    }

    fn count_votes(&self, subject: &GraphNode) -> VoteCount {
        let tracker = subject.tracker;
        let up_neighbors = self.iter_neighbors(subject).filter(|node| node.tracker.is_up);
        let mut votes = VoteCount::default();
        if !self.has_complete_view {
            votes.outstanding = up_neighbors.clone().filter(|it| !it.has_usable_report).count();
        }
        let (mut outages, mut reached_at) = (Vec::new(), MonotonicTime::MIN);
        for &voter in self.voters.iter().filter(|voter| subject.may_link_to(voter)) {
            match voter.links.and_then(|links| links.get(&subject.id)) {
                None => {}
                // The entry describes an earlier incarnation.
                Some(_) if voter.tracker.measured_at < tracker.tracked_since => {
                    votes.outstanding += 1
                }
                Some(link) if link.reachable => {
                    votes.reachable += 1;
                    reached_at = reached_at.max(voter.tracker.measured_at);
                }
                Some(_) => outages.push(voter),
            }
        }
        if self.graph.connected_hosts.contains(&subject.id) {
            self.remove_link_failures(subject, reached_at, &mut outages);
        }
        if !tracker.is_up {
            votes.unreachable = outages.len();
            return votes;
        }
        let awaits_reports = self.now < tracker.tracked_since + INITIAL_REPORT_PERIOD;
        let min_outage = get_min_outage(self.now, self.hosts, subject.id);
        let is_connected = self.graph.connected_hosts.contains(&subject.id);
        let mut undated_count = 0;
        for voter in outages {
            let start = voter.tracker.get_outage_start(subject.id);
            let min_outage = if is_connected && self.is_in_new_cut(voter) {
                MIN_DAMPED_OUTAGE
            } else {
                min_outage
            };
            if start.is_some_and(|start| self.now < start + min_outage) {
                votes.outstanding += 1;
            } else if self.may_have_lost_own_network(voter, subject)
                && up_neighbors.clone().any(|node| node.id != voter.id)
            {
                // Only as the last neighbor does such a voter count at once.
            } else if awaits_reports && start.is_none() {
                undated_count += 1;
            } else {
                votes.unreachable += 1;
            }
        }
        // A missing report may yet show that an outage with an unknown start is a link failure.
        if votes.reachable + votes.outstanding > 0 {
            votes.outstanding += undated_count;
        } else {
            votes.unreachable += undated_count;
        }
        votes
    }

    /// Keeps only the `outages` that may be the first signs of a crash of the connected `subject`,
    /// whose idle links time out later. A voter last reported at `reached_at` that it reaches `subject`.
    fn remove_link_failures(
        &self,
        subject: &GraphNode,
        reached_at: MonotonicTime,
        outages: &mut Vec<&GraphNode>,
    ) {
        let tracker = subject.tracker;
        // One delayed report of a voter must not revive a host.
        let alive_at = if tracker.is_up { reached_at } else { reached_at.min(tracker.measured_at) };
        outages.retain(|voter| match voter.tracker.get_outage_start(subject.id) {
            Some(start) => alive_at < start + MAX_DETECTION_SPREAD,
            None if subject.links.is_some() => false,
            None => alive_at < voter.tracker.reporting_since + MAX_DETECTION_SPREAD,
        });
        if outages.iter().any(|voter| self.has_reported_loss(subject, voter)) {
            outages.clear();
        }
    }

    /// Returns whether `voter` and a peer have just lost each other. Its other outages may then belong to
    /// that cut, although their second ends have not reported yet.
    fn is_in_new_cut(&self, voter: &GraphNode) -> bool {
        self.hosts.iter().any(|(id, peer)| {
            [voter.tracker.get_outage_start(*id), peer.get_outage_start(voter.id)]
                .iter()
                .all(|start| start.is_some_and(|start| self.now < start + MIN_DAMPED_OUTAGE))
        })
    }

    fn has_reported_loss(&self, host: &GraphNode, peer: &GraphNode) -> bool {
        host.tracker.get_fresh_link(self.now, peer.id).is_some_and(|link| !link.reachable)
    }

    /// Returns whether `voter` reaches nobody, unless `subject` has confirmed a lasting outage.
    fn may_have_lost_own_network(&self, voter: &GraphNode, subject: &GraphNode) -> bool {
        let start = voter.tracker.get_outage_start(subject.id);
        let is_lasting =
            start.unwrap_or(voter.tracker.reporting_since) + MAX_DETECTION_SPREAD <= self.now;
        voter.reaches_no_peer && !(is_lasting && subject.has_usable_report)
    }
}
