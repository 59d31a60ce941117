//! The time by which a saved change must have reached a host.

use crate::changes::ChangeHistory;
use crate::criteria::Criteria;
use crate::event::{FaultScope, HostIndex};
use crate::interval::{Interval, SECOND_US};
use crate::run::Run;

/// The time in which a host leaves a failed replica for one that works.
const REPLICA_FAILOVER_US: i64 = 5 * SECOND_US;

pub struct Propagation<'a> {
    run: &'a Run<'a>,
    limit_us: i64,
    director_outages: Vec<Interval>,
}

impl<'a> Propagation<'a> {
    pub fn new(run: &'a Run<'a>, changes: &ChangeHistory, criteria: &Criteria) -> Self {
        let faults = run.find_faults(FaultScope::Director);
        let director_outages = faults.map(|fault| compute_outage(run, changes, fault)).collect();
        Self { run, limit_us: criteria.propagation_limit_us(), director_outages }
    }

    /// Returns the end of the first full propagation limit after `saved_us` in which `host` runs
    /// and can reach a director. It is infinite if there is none.
    pub fn compute_deadline_us(&self, host: HostIndex, saved_us: i64) -> i64 {
        let mut outages = self.director_outages.clone();
        outages.extend(self.run.find_faults(FaultScope::Host(host)));
        outages.extend(self.run.find_faults(FaultScope::DirectorLink(host)));
        outages.sort_by_key(|outage| outage.start_us);
        let mut deadline_us = saved_us + self.limit_us;
        for outage in outages {
            if outage.start_us < deadline_us {
                deadline_us = deadline_us.max(outage.end_us + self.limit_us);
            }
        }
        deadline_us
    }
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
