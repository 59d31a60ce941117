//! The capture times at which each subscription expects frames.

use std::collections::{BTreeMap, BTreeSet};

use crate::changes::{ChangeHistory, Lifetime, UnresolvedEffects};
use crate::criteria::{Criteria, Recovery};
use crate::event::{Event, FaultScope, MediaKind, PlanObservation, SessionIndex, Subscription};
use crate::interval::{DEADLINE_US, INFINITY_US, Interval, MILLISECOND_US, RECOVERY_US, SECOND_US};
use crate::propagation::{Propagation, find_connection_faults};
use crate::run::Run;
use crate::shedding::find_needless_shedding;
use crate::slots::SlotHistory;

/// Shedding may take effect this long before a client sees it reported.
pub const SHED_REPORT_US: i64 = SECOND_US;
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
    pub unprotected_periods: Vec<Interval>,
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
    slots: &SlotHistory,
    propagation: &Propagation,
    criteria: &Criteria,
) -> Vec<Expectation> {
    let mut all_shed_periods = collect_periods(run, |plan| &plan.shed);
    let mut all_staged_periods = collect_periods(run, |plan| &plan.staged);
    let mut all_unprotected_periods = collect_periods(run, |plan| &plan.unprotected);
    let mut all_shortfall_periods =
        collect_listed_periods(run.events().filter_map(|(time_us, event)| match event {
            Event::DormantShortfallsObserved { session, subscriptions } => {
                Some((time_us, *session, &**subscriptions))
            }
            _ => None,
        }));
    let recovery = criteria.recovery.filter(|recovery| recovery.exclude_fault_period);
    let fault_period = recovery.map(|recovery| recovery.compute_fault_period(run));
    let all_lifetimes = changes.compute_lifetimes(UnresolvedEffects::All);
    let mut all_needless_periods = (criteria.min_demand_ratio_after_shedding)
        .map(|ratio| find_needless_shedding(run, slots, &all_lifetimes, ratio))
        .unwrap_or_default();
    let mut expectations = Vec::new();
    for (&subscription, lifetimes) in &all_lifetimes {
        let subscriber = subscription.host;
        let publisher = run.get_track_declaration(subscription.track).publisher;
        if !(run.hosts[&subscriber].carries_media && run.hosts[&publisher].carries_media) {
            continue;
        }
        let shed_periods = all_shed_periods.remove(&subscription).unwrap_or_default();
        let mut exclusions: Vec<_> = [publisher, subscriber]
            .into_iter()
            .flat_map(|host| propagation.find_failures(host))
            .chain(run.find_faults(FaultScope::Reader(subscriber)))
            .map(|fault| fault.extend(DEADLINE_US, RECOVERY_US))
            .chain(fault_period)
            .collect();
        if criteria.recovery.is_some() {
            let periods = list_unreachable_periods(run, propagation, &all_lifetimes, subscription);
            exclusions.extend(periods.iter().map(|period| period.extend(DEADLINE_US, 0)));
        }
        if criteria.exclude_shed {
            let grace_us = criteria.subscription_grace_us();
            let needless_periods = all_needless_periods.remove(&subscription).unwrap_or_default();
            let justified = shed_periods.iter().flat_map(|shed| shed.subtract(&needless_periods));
            exclusions.extend(justified.map(|shed| shed.extend(SHED_REPORT_US, grace_us)));
        }
        let staged_periods = all_staged_periods.remove(&subscription).unwrap_or_default();
        let mut expectation = Expectation {
            subscription,
            lifetimes: lifetimes.clone(),
            shed_periods,
            staged_periods,
            unprotected_periods: all_unprotected_periods.remove(&subscription).unwrap_or_default(),
            exclusions,
            windows: Vec::new(),
        };
        if criteria.recovery.is_some_and(|recovery| recovery.allow_shedding)
            && run.get_track_declaration(subscription.track).kind == MediaKind::Video
        {
            let shortfalls = all_shortfall_periods.remove(&subscription).unwrap_or_default();
            let grace_us = criteria.subscription_grace_us();
            expectation
                .exclusions
                .extend(shortfalls.iter().map(|period| period.extend(0, grace_us)));
        }
        if let Some(recovery) = criteria.recovery {
            expectation.exclude_planning_waits(run, criteria, recovery);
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

/// Returns the periods in which the link between the publisher and the subscriber has failed, and
/// no relay node or other subscriber reaches both. Only a director can add such a host to the route.
fn list_unreachable_periods(
    run: &Run,
    propagation: &Propagation,
    all_lifetimes: &BTreeMap<Subscription, Vec<Lifetime>>,
    Subscription { host, track }: Subscription,
) -> Vec<Interval> {
    let publisher = run.get_track_declaration(track).publisher;
    let subtract_relays = |fault: Interval| {
        let routes = run.find_routes(run.hosts[&host].session, fault.start_us).iter();
        // Each rendition has its own route, whose members hold only its frames.
        let own_routes = routes.filter(|route| {
            route.track == track && route.edges.iter().any(|edge| edge.child == host)
        });
        let edges = own_routes.flat_map(|route| &route.edges);
        let members: BTreeSet<_> = edges.map(|edge| edge.child).collect();
        let relayed_periods = run.hosts.values().flat_map(|relay| {
            let mut outages = propagation.list_peer_outages(host, relay.host);
            outages.extend(propagation.list_peer_outages(publisher, relay.host));
            if !members.contains(&relay.host) {
                let director_faults = run.find_faults(FaultScope::Director);
                outages.extend(director_faults.map(|fault| fault.extend(0, RECOVERY_US)));
            }
            let lifetimes = all_lifetimes.get(&Subscription { host: relay.host, track });
            (lifetimes.into_iter().flatten().map(Lifetime::requested_interval))
                .chain(relay.relay_node.then_some(Interval::ALL))
                .flat_map(move |permitted| permitted.intersect(fault).subtract(&outages))
        });
        fault.subtract(&Vec::from_iter(relayed_periods))
    };
    run.find_link_faults(host, publisher).flat_map(subtract_relays).collect()
}

impl Expectation {
    /// Excludes the waits for a director, which alone can complete a transition, plan a subscription
    /// that was just saved, or repeat a route that the publisher's failed connection has lost.
    fn exclude_planning_waits(&mut self, run: &Run, criteria: &Criteria, recovery: Recovery) {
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
        let publisher = run.get_track_declaration(self.subscription.track).publisher;
        for planned_us in self.shed_periods.iter().chain(&self.staged_periods).map(|it| it.end_us) {
            let transit = Interval::new(planned_us, planned_us.saturating_add(ROUTE_TRANSIT_US));
            let grace =
                Interval::new(planned_us, planned_us).extend(0, criteria.subscription_grace_us());
            if !find_connection_faults(run, publisher).any(|fault| fault.overlaps(transit)) {
                continue;
            }
            for outage in outages().filter(|outage| grace.contains(outage.start_us)) {
                let deliveries = run.get_deliveries(self.subscription).iter();
                let start_us = deliveries.map(|it| it.time_us).find(|time| *time >= planned_us);
                let end_us = start_us.unwrap_or(INFINITY_US).min(outage.end_us + RECOVERY_US);
                self.exclusions.push(Interval::new(planned_us, end_us));
            }
        }
    }
}

/// Returns the periods in which each subscription is in the plans' list that `select_list` returns.
fn collect_periods(
    run: &Run,
    select_list: fn(&PlanObservation) -> &[Subscription],
) -> BTreeMap<Subscription, Vec<Interval>> {
    collect_listed_periods(
        run.plans().map(|(time_us, plan)| (time_us, plan.session, select_list(plan))),
    )
}

/// Each of `lists` replaces the previous one of its session at its time.
fn collect_listed_periods<'a>(
    lists: impl Iterator<Item = (i64, SessionIndex, &'a [Subscription])>,
) -> BTreeMap<Subscription, Vec<Interval>> {
    let mut periods = BTreeMap::<_, Vec<Interval>>::new();
    let mut listed_by_session = BTreeMap::<SessionIndex, BTreeSet<Subscription>>::new();
    for (time_us, session, list) in lists {
        let current: BTreeSet<_> = list.iter().copied().collect();
        let previous = listed_by_session.entry(session).or_default();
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
