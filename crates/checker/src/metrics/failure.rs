//! What each fault cost, and whom it affected.

use std::collections::BTreeSet;

use super::delivery::find_max_freezes_ms;
use crate::Analysis;
use crate::event::{HostIndex, Subscription};
use crate::interval::{DEADLINE_US, INFINITY_US, Interval, RECOVERY_US, to_finite_milliseconds};
use crate::report::{FaultSummary, Metrics};
use crate::run::Run;

struct HostFailure {
    start_us: i64,
    /// The subscriptions that the victim relayed, directly or not.
    dependents: BTreeSet<Subscription>,
    protection_restore_us: i64,
}

pub fn measure_host_failures(analysis: &Analysis, metrics: &mut Metrics) {
    let run = analysis.run;
    let failures: Vec<_> = run
        .host_faults()
        .filter(|(_, fault)| run.measurement.contains(fault.start_us))
        .map(|(victim, fault)| HostFailure {
            start_us: fault.start_us,
            dependents: find_dependents(run, victim, fault.start_us),
            protection_restore_us: find_protection_time(run, victim, fault) - fault.start_us,
        })
        .collect();

    metrics.host_fault_count = failures.len() as u64;
    let unaffected_freezes = analysis.outcomes.iter().flat_map(|outcome| {
        outcome.freezes.iter().filter(|freeze| {
            !failures.iter().any(|failure| {
                failure.dependents.contains(&outcome.expectation.subscription)
                    && freeze.interval.extend(RECOVERY_US, DEADLINE_US).contains(failure.start_us)
            })
        })
    });
    (metrics.max_unaffected_freeze_ms, metrics.max_unaffected_decodable_freeze_ms) =
        find_max_freezes_ms(unaffected_freezes);

    let second_us = failures.get(1).map_or(INFINITY_US, |failure| failure.start_us - DEADLINE_US);
    metrics.missed_frames_before_second_host_fault =
        count_missed_frames(analysis, Interval::new(-INFINITY_US, second_us));
    let restore_us = failures.iter().map(|failure| failure.protection_restore_us).max();
    metrics.protection_restore_ms = restore_us.and_then(to_finite_milliseconds);
    if let Some(HostFailure { dependents, .. }) = failures.first() {
        let tracks: BTreeSet<_> = dependents.iter().map(|dependent| dependent.track).collect();
        metrics.victim_relayed_tracks = Some(tracks.len() as u64);
        metrics.victim_dependent_subscriptions = Some(dependents.len() as u64);
    }
}

/// Returns the descendants of `victim` in the last routes observed up to `time_us`.
fn find_dependents(run: &Run, victim: HostIndex, time_us: i64) -> BTreeSet<Subscription> {
    let routes = run.find_routes(run.hosts[&victim].session, time_us).iter();
    let mut dependents = BTreeSet::new();
    for route in routes.filter(|route| run.get_track_declaration(route.track).publisher != victim) {
        let mut descendants = BTreeSet::new();
        let mut parents = vec![victim];
        while let Some(parent) = parents.pop() {
            let edges = route.edges.iter().filter(|edge| edge.parent == parent);
            parents.extend(edges.map(|edge| edge.child).filter(|child| descendants.insert(*child)));
        }
        descendants.retain(|host| run.hosts.get(host).is_some_and(|host| !host.relay_node));
        dependents
            .extend(descendants.into_iter().map(|host| Subscription { host, track: route.track }));
    }
    dependents
}

/// Returns the time of the first plan after the fault that does not use the failed `victim` and
/// has no more unprotected or shed subscriptions than the last plan before it.
fn find_protection_time(run: &Run, victim: HostIndex, fault: Interval) -> i64 {
    let session = run.hosts[&victim].session;
    let mut unprotected_before = 0;
    for (time_us, plan) in run.plans().filter(|(_, plan)| plan.session == session) {
        let unprotected_count = plan.unprotected.len() + plan.shed.len();
        if time_us <= fault.start_us {
            unprotected_before = unprotected_count;
        } else if (plan.unrouted_hosts.contains(&victim) || !fault.contains(time_us))
            && unprotected_count <= unprotected_before
        {
            return time_us;
        }
    }
    INFINITY_US
}

fn count_missed_frames(analysis: &Analysis, captures: Interval) -> u64 {
    let frozen = analysis.outcomes.iter().filter(|outcome| !outcome.freezes.is_empty());
    let frames = frozen.flat_map(|outcome| &outcome.frames);
    frames.filter(|frame| frame.is_missed() && captures.contains(frame.capture.start_us)).count()
        as u64
}

pub fn summarize_faults(analysis: &Analysis) -> Vec<FaultSummary> {
    let run = analysis.run;
    let mut indices = BTreeSet::new();
    let faults = run.faults.iter().filter(|period| indices.insert(period.fault.fault));
    let summaries = faults.map(|period| {
        let start_us = period.interval.start_us;
        let mut starts = run.faults.iter().map(|other| other.interval.start_us);
        let next_us = starts.find(|other_us| *other_us > start_us).unwrap_or(INFINITY_US);
        let captures = Interval::new(start_us - DEADLINE_US, next_us - DEADLINE_US);
        let freezes = analysis.outcomes.iter().flat_map(|outcome| &outcome.freezes);
        let (max_freeze_ms, max_decodable_freeze_ms) = find_max_freezes_ms(
            freezes.filter(|freeze| captures.contains(freeze.interval.start_us)),
        );
        FaultSummary {
            description: period.fault.description.clone(),
            start_s: run.to_report_time(start_us),
            end_s: period.interval.get_finite_end_us().map(|end_us| run.to_report_time(end_us)),
            missed_frames: count_missed_frames(analysis, captures),
            max_freeze_ms,
            max_decodable_freeze_ms,
        }
    });
    summaries.collect()
}
