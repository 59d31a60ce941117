//! The capture times at which each subscription expects frames.

use std::collections::{BTreeMap, BTreeSet};

use crate::changes::{ChangeHistory, Lifetime, UnresolvedEffects};
use crate::criteria::{Criteria, Recovery};
use crate::event::{Event, FaultScope, PlanObservation, SessionIndex, Subscription};
use crate::interval::{DEADLINE_US, INFINITY_US, Interval, MILLISECOND_US, RECOVERY_US, SECOND_US};
use crate::run::Run;
use crate::shedding::find_needless_shedding;

/// Shedding may take effect this long before a client sees it reported.
const SHED_REPORT_US: i64 = SECOND_US;
/// A withdrawal of a route that the directors sent before a save reaches its publisher within this time.
const ROUTE_TRANSIT_US: i64 = 200 * MILLISECOND_US;
/// The reply to a change that was stored before a director fault arrives within this time of it.
const REPLY_TRANSIT_US: i64 = 20 * MILLISECOND_US;

pub struct Expectation {
    pub subscription: Subscription,
    pub lifetimes: Vec<Lifetime>,
    /// From each plan that first listed the subscription as shed to the next that did not.
    pub shed_periods: Vec<Interval>,
    pub staged_periods: Vec<Interval>,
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

    /// Returns the time of the first delivery that shows a route for this lifetime. A frame that was
    /// captured before its publisher had the adding version belongs to an earlier lifetime, unless
    /// its route outlasts `ROUTE_TRANSIT_US` and so was not withdrawn.
    fn find_start_time(&self, run: &Run, subscription: Subscription) -> Option<i64> {
        let track = &run.tracks[&subscription.track];
        let application = run.events().find(|(_, event)| {
            matches!(**event, Event::ManifestApplied { host, version }
                if host == track.declaration.publisher && Some(version) >= self.added_version)
        });
        let applied_us = application.map_or(INFINITY_US, |(time_us, _)| time_us);
        let first_index =
            track.find_capture_index(applied_us.min(self.added.saved_us + ROUTE_TRANSIT_US));
        let mut deliveries = run.get_deliveries(subscription).iter();
        deliveries.find(|entry| entry.capture_index >= Some(first_index)).map(|entry| entry.time_us)
    }
}

/// Returns the expectation of every subscription between two hosts that carry media.
pub fn compute_expectations(
    run: &Run,
    changes: &ChangeHistory,
    criteria: &Criteria,
) -> Vec<Expectation> {
    let mut all_shed_periods = collect_periods(run, |plan| &plan.shed);
    let mut all_staged_periods = collect_periods(run, |plan| &plan.staged);
    let recovery = criteria.recovery.filter(|recovery| recovery.exclude_fault_period);
    let fault_period = recovery.map(|recovery| recovery.compute_fault_period(run));
    let all_lifetimes = changes.compute_lifetimes(UnresolvedEffects::All);
    let mut all_needless_periods = (criteria.min_demand_ratio_after_shedding)
        .map(|ratio| find_needless_shedding(run, &all_lifetimes, ratio))
        .unwrap_or_default();
    let mut expectations = Vec::new();
    for (subscription, lifetimes) in all_lifetimes {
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
            let needless_periods = all_needless_periods.remove(&subscription).unwrap_or_default();
            let justified = shed_periods.iter().flat_map(|shed| shed.subtract(&needless_periods));
            exclusions.extend(justified.map(|shed| shed.extend(SHED_REPORT_US, grace_us)));
        }
        let staged_periods = all_staged_periods.remove(&subscription).unwrap_or_default();
        let mut expectation = Expectation {
            subscription,
            lifetimes,
            shed_periods,
            staged_periods,
            exclusions,
            windows: Vec::new(),
        };
        if let Some(recovery) = criteria.recovery {
            expectation.exclude_unservable_periods(run, criteria, recovery);
        }
        expectation.windows = (expectation.lifetimes.iter())
            .flat_map(|lifetime| {
                lifetime.compute_window(run, criteria).subtract(&expectation.exclusions)
            })
            .collect();
        expectations.push(expectation);
    }
    expectations
}

impl Expectation {
    /// Excludes what a random schedule can make impossible, although both hosts are up.
    fn exclude_unservable_periods(&mut self, run: &Run, criteria: &Criteria, recovery: Recovery) {
        let Subscription { host, track } = self.subscription;
        let publisher = run.get_track_declaration(track).publisher;
        for scope in [FaultScope::Link(publisher, host), FaultScope::Link(host, publisher)] {
            self.exclusions
                .extend(run.find_faults(scope).map(|fault| fault.extend(DEADLINE_US, 0)));
        }
        // Only a director can complete a transition, or plan a subscription that was just saved.
        let outages = || run.find_faults(FaultScope::Director);
        for staged in &self.staged_periods {
            if recovery.allow_shedding || outages().any(|outage| outage.overlaps(*staged)) {
                self.exclusions.push(staged.extend(0, DEADLINE_US));
            }
        }
        for lifetime in &self.lifetimes {
            let saved_us = lifetime.added.saved_us;
            let stored_us = lifetime.added.submitted_us.max(saved_us - REPLY_TRANSIT_US);
            let grace = Interval::new(stored_us, saved_us + criteria.subscription_grace_us());
            for outage in outages().filter(|outage| grace.contains(outage.start_us)) {
                let start_us = lifetime.find_start_time(run, self.subscription);
                let end_us = start_us.unwrap_or(INFINITY_US).min(outage.end_us + RECOVERY_US);
                self.exclusions.push(Interval::new(saved_us, end_us));
            }
        }
    }
}

/// Returns the periods in which each subscription is in the plans' list that `select_list` returns.
fn collect_periods(
    run: &Run,
    select_list: fn(&PlanObservation) -> &[Subscription],
) -> BTreeMap<Subscription, Vec<Interval>> {
    let mut periods = BTreeMap::<_, Vec<Interval>>::new();
    let mut listed_by_session = BTreeMap::<SessionIndex, BTreeSet<Subscription>>::new();
    for (time_us, plan) in run.plans() {
        let current: BTreeSet<_> = select_list(plan).iter().copied().collect();
        let previous = listed_by_session.entry(plan.session).or_default();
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
