//! After the last fault has ended, the session returns to full service within a set time.

use std::collections::{BTreeMap, BTreeSet};

use crate::Analysis;
use crate::criteria::Recovery;
use crate::event::{EditVerdict, Event, FaultScope, HostIndex};
use crate::findings::Findings;
use crate::interval::{INFINITY_US, Interval, MILLISECOND_US, SECOND_US, to_milliseconds};
use crate::report::Rule;
use crate::run::Run;

const MAX_FREEZE_US: i64 = 500 * MILLISECOND_US;
/// A shorter recovered period is too little evidence.
const MIN_OBSERVATION_US: i64 = 2 * SECOND_US;
/// The time in which the directors must stop planning with a host whose failure is the only fault.
const MAX_REMOVAL_DELAY_US: i64 = 2 * SECOND_US;

pub fn check_recovery(analysis: &Analysis, findings: &mut Findings) {
    let Some(recovery) = analysis.criteria.recovery else { return };
    let run = analysis.run;
    let period = Interval::new(recovery.compute_fault_period(run).end_us, run.measurement.end_us);
    if period.duration_us() < MIN_OBSERVATION_US {
        return findings.reject_recording(period.end_us, || {
            format!(
                "the measurement must continue for recovery.time_ms={} plus {} ms after the last fault ends",
                recovery.time_ms,
                to_milliseconds(MIN_OBSERVATION_US)
            )
        });
    }
    check_subscriptions(analysis, recovery, period, findings);
    check_routing(analysis, period, findings);
    check_failed_hosts(run, findings);
    check_requests(analysis, period, findings);
    check_measurements(run, period, findings);
}

fn check_subscriptions(
    analysis: &Analysis,
    recovery: Recovery,
    period: Interval,
    findings: &mut Findings,
) {
    for outcome in analysis.outcomes {
        let describe = || analysis.run.describe_subscription(outcome.expectation.subscription);
        for freeze in outcome.freezes.iter().map(|freeze| freeze.interval.intersect(period)) {
            let duration_us = freeze.duration_us();
            findings.require(Rule::Recovery, duration_us <= MAX_FREEZE_US, freeze.start_us, || {
                format!(
                    "{} froze for {} ms after recovery",
                    describe(),
                    to_milliseconds(duration_us)
                )
            });
        }
        let mut shed_periods = outcome.expectation.shed_periods.iter();
        let stays_shed = shed_periods.any(|shed| shed.intersect(period) == period);
        findings.require(
            Rule::Recovery,
            recovery.allow_shedding || !stays_shed,
            period.end_us,
            || format!("{} stayed shed after recovery", describe()),
        );
        let mut staged_periods = outcome.expectation.staged_periods.iter();
        let stays_staged = staged_periods.any(|staged| staged.intersect(period) == period);
        findings.require(Rule::Recovery, !stays_staged, period.end_us, || {
            format!("{} stayed staged after recovery", describe())
        });
    }
}

/// No host stays out of every route while it has a subscription that is neither shed nor staged.
/// The frames of a host that stays `down` may still arrive, on dormant routes.
fn check_routing(analysis: &Analysis, period: Interval, findings: &mut Findings) {
    let run = analysis.run;
    let served = analysis.outcomes.iter().map(|outcome| &outcome.expectation).filter(|it| {
        let mut unserved_periods = it.shed_periods.iter().chain(&it.staged_periods);
        it.lifetimes
            .iter()
            .any(|lifetime| lifetime.requested_interval().intersect(period) == period)
            && !unserved_periods.any(|unserved| unserved.overlaps(period))
    });
    for host in BTreeSet::from_iter(served.map(|expectation| expectation.subscription.host)) {
        let mut stays_unrouted = false;
        for (time_us, plan) in run.plans().filter(|(time_us, plan)| {
            plan.session == run.hosts[&host].session && *time_us < period.end_us
        }) {
            stays_unrouted = plan.unrouted_hosts.contains(&host)
                && (stays_unrouted || time_us <= period.start_us);
        }
        findings.require(Rule::Recovery, !stays_unrouted, period.end_us, || {
            format!("host={:?} stayed out of the plan after recovery", run.hosts[&host].name)
        });
    }
}

/// No failed host stays `up`, which would keep it in the routes. Another fault may delay the verdict.
fn check_failed_hosts(run: &Run, findings: &mut Findings) {
    for (host, fault) in run.host_faults() {
        let deadline_us = fault.start_us + MAX_REMOVAL_DELAY_US;
        let window = Interval::new(fault.start_us - MAX_REMOVAL_DELAY_US, deadline_us);
        let faults = run.faults.iter().filter(|other| other.interval.overlaps(window));
        let fault_count = BTreeSet::from_iter(faults.map(|other| other.fault.fault)).len();
        // Of two groups, or of only two hosts, either side may be declared down.
        let session_hosts = run.hosts.values().filter(|it| it.session == run.hosts[&host].session);
        if session_hosts.count() < 3
            || run.host_faults().filter(|(_, other)| other.overlaps(window)).count() > 1
            || run.find_faults(FaultScope::Director).any(|other| other.overlaps(window))
        {
            continue;
        }
        let latest_plan = run.plans().rfind(|(time_us, plan)| {
            plan.session == run.hosts[&host].session && *time_us <= deadline_us
        });
        if let Some((_, plan)) =
            latest_plan.filter(|_| fault_count == 1 && fault.end_us > deadline_us)
        {
            findings.require(
                Rule::Recovery,
                plan.unrouted_hosts.contains(&host) && !is_active_publisher(run, host, deadline_us),
                deadline_us,
                || format!("host={:?} stayed in the plan after its failure", run.hosts[&host].name),
            );
        }
    }
}

/// Returns whether the plan at `time_us` treats `host` as a publisher that is `up`.
fn is_active_publisher(run: &Run, host: HostIndex, time_us: i64) -> bool {
    let mut observations = run.events().filter_map(|(observed_us, event)| match event {
        Event::ActivePublishersObserved { session, hosts }
            if *session == run.hosts[&host].session && observed_us <= time_us =>
        {
            Some(hosts)
        }
        _ => None,
    });
    observations.next_back().is_some_and(|hosts| hosts.contains(&host))
}

/// In `period`, each host reports as much uplink and as many peers as it ever did before,
/// apart from the hosts that were removed.
fn check_measurements(run: &Run, period: Interval, findings: &mut Findings) {
    let (mut maxima, mut recovered_hosts) = (BTreeMap::<_, (u64, u32)>::new(), BTreeSet::new());
    for (time_us, event) in run.events() {
        let Event::HostReported { host, uplink_estimate_bps, reachable_peer_count } = *event else {
            continue;
        };
        if run.removal_times.contains_key(&host) {
            continue;
        }
        let (max_bps, max_count) = maxima.entry(host).or_default();
        if time_us < period.start_us {
            *max_bps = uplink_estimate_bps.max(*max_bps);
            *max_count = reachable_peer_count.max(*max_count);
        } else if (uplink_estimate_bps >= *max_bps || run.hosts_without_limit.contains(&host))
            && reachable_peer_count + run.removal_times.len() as u32 >= *max_count
        {
            recovered_hosts.insert(host);
        }
    }
    for (host, (max_bps, max_count)) in maxima {
        findings.require(Rule::Recovery, recovered_hosts.contains(&host), period.end_us, || {
            let name = &run.hosts[&host].name;
            format!("host={name:?} did not return to uplink_estimate_bps={max_bps} with reachable_peer_count={max_count}")
        });
    }
}

/// Every change and edit command submitted before `period` gets its final answer.
fn check_requests(analysis: &Analysis, period: Interval, findings: &mut Findings) {
    for result in analysis.changes.results() {
        let timing = result.timing;
        let is_overdue = timing.submitted_us < period.start_us && timing.saved_us == INFINITY_US;
        findings.require(Rule::Recovery, !is_overdue, timing.submitted_us, || {
            format!("change={} was never answered", result.change.change)
        });
    }
    for result in &analysis.edits.results {
        let is_overdue = result.submitted_us < period.start_us
            && result.verdict() == EditVerdict::Pending
            && result.discarded_us == INFINITY_US;
        findings.require(Rule::Recovery, !is_overdue, result.submitted_us, || {
            format!("edit command={} has no final verdict", result.command.command)
        });
    }
}
