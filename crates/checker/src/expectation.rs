//! The capture times at which each subscription expects frames.

use std::collections::{BTreeMap, BTreeSet};

use crate::changes::{ChangeHistory, Lifetime, UnresolvedEffects};
use crate::criteria::Criteria;
use crate::event::{FaultScope, SessionIndex, Subscription};
use crate::interval::{DEADLINE_US, INFINITY_US, Interval, RECOVERY_US, SECOND_US};
use crate::run::Run;

/// Shedding may take effect this long before a client sees it reported.
const SHED_REPORT_US: i64 = SECOND_US;

pub struct Expectation {
    pub subscription: Subscription,
    pub lifetimes: Vec<Lifetime>,
    /// From each plan that first listed the subscription as shed to the next that did not.
    pub shed_periods: Vec<Interval>,
    /// Capture times that faults, and shedding if the criteria say so, exclude.
    pub exclusions: Vec<Interval>,
    /// The capture times of the expected frames, in order.
    pub windows: Vec<Interval>,
}

impl Lifetime {
    /// Returns the time from submitting the subscription to submitting its removal.
    pub fn requested_interval(&self) -> Interval {
        let end_us = self.removed.map_or(INFINITY_US, |removed| removed.submitted_us);
        Interval::new(self.added.submitted_us, end_us)
    }

    /// Returns the capture times of the expected frames, before exclusions.
    pub fn compute_window(&self, run: &Run, criteria: &Criteria) -> Interval {
        let mut window = self.requested_interval();
        if self.added.met_director_fault {
            window.start_us = self.added.saved_us;
        }
        window.extend(-criteria.subscription_grace_us(), -DEADLINE_US).intersect(run.measurement)
    }
}

/// Returns the expectation of every subscription between two hosts that carry media.
pub fn compute_expectations(
    run: &Run,
    changes: &ChangeHistory,
    criteria: &Criteria,
) -> Vec<Expectation> {
    let mut all_shed_periods = collect_shed_periods(run);
    let recovery = criteria.recovery.filter(|recovery| recovery.exclude_fault_period);
    let fault_period = recovery.map(|recovery| recovery.compute_fault_period(run));
    let mut expectations = Vec::new();
    for (subscription, lifetimes) in changes.compute_lifetimes(UnresolvedEffects::All) {
        let subscriber = subscription.host;
        let publisher = run.get_track_declaration(subscription.track).publisher;
        if !(run.hosts[&subscriber].carries_media && run.hosts[&publisher].carries_media) {
            continue;
        }
        let shed_periods = all_shed_periods.remove(&subscription).unwrap_or_default();
        let mut exclusions: Vec<_> = [
            FaultScope::Host(publisher),
            FaultScope::Host(subscriber),
            FaultScope::Reader(subscriber),
        ]
        .into_iter()
        .flat_map(|scope| run.find_faults(scope))
        .map(|fault| fault.extend(DEADLINE_US, RECOVERY_US))
        .chain(fault_period)
        .collect();
        if criteria.exclude_shed {
            let grace_us = criteria.subscription_grace_us();
            exclusions
                .extend(shed_periods.iter().map(|shed| shed.extend(SHED_REPORT_US, grace_us)));
        }
        let windows = lifetimes
            .iter()
            .flat_map(|lifetime| lifetime.compute_window(run, criteria).subtract(&exclusions))
            .collect();
        expectations.push(Expectation {
            subscription,
            lifetimes,
            shed_periods,
            exclusions,
            windows,
        });
    }
    expectations
}

fn collect_shed_periods(run: &Run) -> BTreeMap<Subscription, Vec<Interval>> {
    let mut periods = BTreeMap::<_, Vec<Interval>>::new();
    let mut shed_by_session = BTreeMap::<SessionIndex, BTreeSet<Subscription>>::new();
    for (time_us, plan) in run.plans() {
        let current: BTreeSet<_> = plan.shed.iter().copied().collect();
        let previous = shed_by_session.entry(plan.session).or_default();
        for subscription in current.symmetric_difference(previous) {
            let periods = periods.entry(*subscription).or_default();
            match periods.last_mut() {
                Some(open) if open.end_us == INFINITY_US => open.end_us = time_us,
                _ => periods.push(Interval::new(time_us, INFINITY_US)),
            }
        }
        *previous = current;
    }
    periods
}
