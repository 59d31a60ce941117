//! Plan latency and elections.

use std::collections::BTreeMap;

use super::compute_percentile_ms;
use crate::Analysis;
use crate::event::{Event, FaultScope, SessionIndex, Subscription};
use crate::interval::{DEADLINE_US, INFINITY_US, RECOVERY_US};
use crate::report::Metrics;
use crate::run::Run;

/// By session: the time and manifest version of each `routes_received` record, in order.
type RouteReceipts = BTreeMap<SessionIndex, Vec<(i64, u64)>>;

/// Measures the time from submitting a change that adds subscriptions until a host of its session
/// has a route that was planned from it. Sessions count from their first `routes_received` record.
pub fn measure_plan_latency(analysis: &Analysis, metrics: &mut Metrics) {
    let run = analysis.run;
    let mut receipts = RouteReceipts::new();
    for (time_us, event) in run.events() {
        if let Event::RoutesReceived { host, manifest_version } = *event {
            receipts.entry(run.hosts[&host].session).or_default().push((time_us, manifest_version));
        }
    }
    let mut latencies = Vec::new();
    for (session, receipts) in &receipts {
        for result in analysis.changes.sessions.get(session).into_iter().flatten() {
            let submitted_us = result.timing.submitted_us;
            if let Some(version) = result.version()
                && run.measurement.contains(submitted_us)
                && receipts[0].0 < submitted_us
                && !result.timing.met_director_fault
                && result
                    .change
                    .subscribed
                    .iter()
                    .any(|added| is_routable(run, *added, submitted_us))
            {
                let first =
                    receipts.iter().find(|(_, planned_version)| *planned_version >= version);
                latencies.push(first.map_or(INFINITY_US, |(time_us, _)| time_us - submitted_us));
            }
        }
    }
    metrics.plan_latency_p50_ms = compute_percentile_ms(&mut latencies, 50.0);
    metrics.plan_latency_p99_ms = compute_percentile_ms(&mut latencies, 99.0);
}

/// No route changes for a subscription whose subscriber or publisher has failed.
fn is_routable(run: &Run, subscription: Subscription, time_us: i64) -> bool {
    let hosts = [subscription.host, run.get_track_declaration(subscription.track).publisher];
    let mut faults = hosts.into_iter().flat_map(|host| run.find_faults(FaultScope::Host(host)));
    !faults.any(|fault| fault.extend(DEADLINE_US, RECOVERY_US).contains(time_us))
}

pub fn count_elections(run: &Run) -> Option<u64> {
    let list_terms = || {
        run.events().filter_map(|(_, event)| match event {
            Event::LeaderObserved { term, .. } => Some(*term),
            _ => None,
        })
    };
    Some(list_terms().max()? - list_terms().min()?)
}
