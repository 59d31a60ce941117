//! When each host can hear the directors, and the time by which a saved change must reach it.

use std::collections::{BTreeMap, BTreeSet};

use crate::changes::ChangeHistory;
use crate::criteria::Criteria;
use crate::event::{Event, FaultScope, HostIndex};
use crate::interval::{INFINITY_US, Interval, RECOVERY_US, SECOND_US};
use crate::run::Run;

/// The time in which a host leaves a failed replica for one that works.
const REPLICA_FAILOVER_US: i64 = 5 * SECOND_US;

pub struct Propagation<'a> {
    run: &'a Run<'a>,
    limit_us: i64,
    director_outages: Vec<Interval>,
    /// From each restart until the host could join, which needs a director connection of its own.
    join_waits: BTreeMap<HostIndex, Vec<Interval>>,
    /// While neither the host nor one of its neighbors has a working director connection.
    isolations: BTreeMap<HostIndex, Vec<Interval>>,
    /// In both orders.
    unreachable_pairs: BTreeSet<(HostIndex, HostIndex)>,
}

impl<'a> Propagation<'a> {
    pub fn new(run: &'a Run<'a>, changes: &ChangeHistory, criteria: &Criteria) -> Self {
        let faults = run.find_faults(FaultScope::Director);
        let mut propagation = Self {
            run,
            limit_us: criteria.propagation_limit_us(),
            director_outages: faults.map(|fault| compute_outage(run, changes, fault)).collect(),
            join_waits: BTreeMap::new(),
            isolations: BTreeMap::new(),
            unreachable_pairs: BTreeSet::new(),
        };
        for (time_us, event) in run.events() {
            match *event {
                Event::HostRestarted { host } => {
                    let outages = (propagation.director_outages.iter().copied())
                        .chain(find_connection_faults(run, host))
                        .chain(run.find_faults(FaultScope::Host(host)));
                    let wait = Interval::new(time_us, skip_outages(outages, time_us, RECOVERY_US));
                    propagation.join_waits.entry(host).or_default().push(wait);
                }
                Event::PeersUnreachable { host, peer } => {
                    propagation.unreachable_pairs.extend([(host, peer), (peer, host)])
                }
                _ => {}
            }
        }
        let isolations = run.hosts.keys().map(|&host| (host, propagation.compute_isolation(host)));
        propagation.isolations = isolations.collect();
        propagation
    }

    /// Iterates over the intervals in which `host` has failed or cannot have joined again.
    pub fn find_failures(&self, host: HostIndex) -> impl Iterator<Item = Interval> {
        let join_waits = self.join_waits.get(&host).into_iter().flatten().copied();
        self.run.find_faults(FaultScope::Host(host)).chain(join_waits)
    }

    /// Iterates over the intervals in which the directors cannot reach `host`, although they work.
    pub fn find_absences(&self, host: HostIndex) -> impl Iterator<Item = Interval> {
        self.find_failures(host).chain(self.isolations[&host].iter().copied())
    }

    /// Returns the intervals in which `peer` cannot send to `host`, or is still recovering.
    pub fn list_peer_outages(&self, host: HostIndex, peer: HostIndex) -> Vec<Interval> {
        let [first, second] = [host, peer].map(|index| self.run.hosts[&index]);
        if host == peer
            || first.session != second.session
            || !(first.carries_media && second.carries_media)
            || self.unreachable_pairs.contains(&(host, peer))
        {
            return vec![Interval::ALL];
        }
        let removal_us = self.run.removal_times.get(&peer);
        (self.find_failures(peer).map(|failure| failure.extend(0, RECOVERY_US)))
            .chain(self.run.find_link_faults(host, peer))
            .chain(removal_us.map(|time_us| Interval::new(*time_us, INFINITY_US)))
            .collect()
    }

    /// Returns the end of the first full propagation limit after `saved_us` in which `host` runs
    /// and can reach a director, itself or through a neighbor. It is infinite if there is none.
    pub fn compute_deadline_us(&self, host: HostIndex, saved_us: i64) -> i64 {
        let outages = self.director_outages.iter().copied().chain(self.find_absences(host));
        skip_outages(outages, saved_us, self.limit_us) + self.limit_us
    }

    fn compute_isolation(&self, host: HostIndex) -> Vec<Interval> {
        let subtract_neighbors = |fault: Interval| {
            let proxied_periods = self.run.hosts.keys().flat_map(|&peer| {
                let mut outages = self.list_peer_outages(host, peer);
                outages.extend(find_connection_faults(self.run, peer));
                fault.subtract(&outages)
            });
            fault.subtract(&Vec::from_iter(proxied_periods))
        };
        find_connection_faults(self.run, host).flat_map(subtract_neighbors).collect()
    }
}

pub fn find_connection_faults(run: &Run, host: HostIndex) -> impl Iterator<Item = Interval> {
    let scopes = [FaultScope::DirectorLink(host), FaultScope::ControlLink(host)];
    scopes.into_iter().flat_map(|scope| run.find_faults(scope))
}

/// Returns the first time from `start_us` that is followed by `duration_us` without an outage.
fn skip_outages(
    outages: impl Iterator<Item = Interval>,
    mut start_us: i64,
    duration_us: i64,
) -> i64 {
    let mut outages = Vec::from_iter(outages);
    outages.sort_by_key(|outage| outage.start_us);
    for outage in outages {
        if outage.start_us < start_us + duration_us {
            start_us = start_us.max(outage.end_us);
        }
    }
    start_us
}

/// A director fault delays updates until no replica has a fault, or until hosts have had the time
/// to fail over after a later change was saved, which shows that the group has a quorum.
fn compute_outage(run: &Run, changes: &ChangeHistory, mut outage: Interval) -> Interval {
    for other in run.find_faults(FaultScope::Director) {
        if other.contains(outage.end_us) {
            outage.end_us = other.end_us;
        }
    }
    for timing in changes.timings().filter(|timing| timing.submitted_us >= outage.start_us) {
        outage.end_us = outage.end_us.min(timing.saved_us + REPLICA_FAILOVER_US);
    }
    outage
}
