//! Demand against uplink capacity, and shedding.

use std::collections::{BTreeMap, BTreeSet};

use super::compute_ratio;
use crate::Analysis;
use crate::event::{Event, FaultScope, MediaKind};
use crate::expectation::Expectation;
use crate::interval::{Interval, to_milliseconds, to_seconds};
use crate::report::Metrics;
use crate::run::Run;

/// Demand of at least this share of its maximum counts as peak demand.
const PEAK_DEMAND_SHARE: f64 = 0.95;

/// Divides the measurement into intervals of constant demand, in bits per second.
fn compute_demand_steps(analysis: &Analysis) -> Vec<(Interval, f64)> {
    let mut deltas = BTreeMap::<i64, i64>::new();
    for expectation in analysis.outcomes.iter().map(|outcome| &outcome.expectation) {
        let subscription = expectation.subscription;
        let resize_times =
            analysis.slots.list_changes(subscription).iter().map(|it| it.0.submitted_us);
        for lifetime in &expectation.lifetimes {
            let requested = lifetime.requested_interval().intersect(analysis.run.measurement);
            let mut end_us = requested.end_us;
            let start_times = std::iter::once(requested.start_us).chain(resize_times.clone());
            for start_us in start_times.rev().filter(|time_us| requested.contains(*time_us)) {
                let demand_bps =
                    analysis.slots.compute_demand_bps(analysis.run, subscription, start_us);
                *deltas.entry(start_us).or_default() += demand_bps;
                *deltas.entry(std::mem::replace(&mut end_us, start_us)).or_default() -= demand_bps;
            }
        }
    }
    let mut demand_bps = 0;
    let steps = deltas.iter().zip(deltas.keys().skip(1)).map(|((start_us, delta), end_us)| {
        demand_bps += delta;
        (Interval::new(*start_us, *end_us), demand_bps as f64)
    });
    steps.collect()
}

pub fn measure_demand(analysis: &Analysis, metrics: &mut Metrics) {
    let media_hosts = analysis.run.hosts.values().filter(|host| host.carries_media);
    let uplink_bps: f64 = media_hosts.map(|host| host.uplink_limit_bps as f64).sum();
    let mut steps = compute_demand_steps(analysis);
    let peak_bps = steps.iter().map(|step| step.1).fold(0.0, f64::max);
    metrics.demand_ratio = compute_ratio(peak_bps, uplink_bps);

    steps.retain(|(_, demand_bps)| *demand_bps >= PEAK_DEMAND_SHARE * peak_bps);
    let is_at_peak = |time_us| {
        let index = steps.partition_point(|(interval, _)| interval.end_us <= time_us);
        steps.get(index).is_some_and(|(interval, _)| interval.contains(time_us))
    };
    let frames = analysis.outcomes.iter().flat_map(|outcome| &outcome.frames);
    let on_time = frames.filter(|frame| !frame.is_missed() && is_at_peak(frame.capture.start_us));
    let on_time_bits: f64 = on_time.map(|frame| f64::from(frame.delivered_bytes) * 8.0).sum();
    let peak_s = to_seconds(steps.iter().map(|(interval, _)| interval.duration_us()).sum());
    metrics.on_time_payload_uplink_share = compute_ratio(on_time_bits, uplink_bps * peak_s);
}

/// Returns the mean of the last uplink estimates of the hosts without a limit.
pub fn compute_mean_measured_limit_mbps(run: &Run) -> Option<f64> {
    let limits_mbps = BTreeMap::from_iter(run.events().filter_map(|(_, event)| match *event {
        Event::HostReported { host, uplink_estimate_bps, .. }
            if run.hosts_without_limit.contains(&host) =>
        {
            Some((host, uplink_estimate_bps as f64 / 1e6))
        }
        Event::UplinkLimitMeasured { host, limit_bps } => Some((host, limit_bps as f64 / 1e6)),
        _ => None,
    }));
    compute_ratio(limits_mbps.values().sum(), limits_mbps.len() as f64)
}

pub fn measure_shedding(analysis: &Analysis, metrics: &mut Metrics) {
    let run = analysis.run;
    let mut max_latency_us = 0;
    for outcome in analysis.outcomes {
        let periods = outcome.expectation.shed_periods.iter();
        let latencies = periods
            .filter(|period| period.overlaps(run.measurement))
            .map(|period| measure_report_latency(run, &outcome.expectation, period.start_us));
        if let Some(latency_us) = latencies.max() {
            max_latency_us = max_latency_us.max(latency_us);
            metrics.shed_subscriptions += 1;
            metrics.shed_audio_subscriptions += u64::from(outcome.kind == MediaKind::Audio);
        }
    }
    metrics.shed_report_latency_ms = to_milliseconds(max_latency_us);

    let mut downgraded_by_session = BTreeMap::<_, BTreeSet<_>>::new();
    for (time_us, plan) in run.plans().filter(|(time_us, _)| *time_us < run.measurement.end_us) {
        let downgraded = downgraded_by_session.entry(plan.session).or_default();
        if time_us <= run.measurement.start_us {
            downgraded.clear();
        }
        downgraded.extend(plan.downgraded.iter().copied());
    }
    metrics.downgraded_subscriptions = downgraded_by_session.values().flatten().count() as u64;
}

/// Returns how long the subscription had been without frames when it was reported as shed.
fn measure_report_latency(run: &Run, expectation: &Expectation, reported_us: i64) -> i64 {
    let deliveries = run.get_deliveries(expectation.subscription).iter();
    let publisher = run.get_track_declaration(expectation.subscription.track).publisher;
    let outages = [publisher, expectation.subscription.host]
        .into_iter()
        .flat_map(|host| run.find_faults(FaultScope::Host(host)))
        .chain(expectation.shed_periods.iter().copied())
        .filter(|outage| outage.start_us < reported_us);
    let unserved_since_us = deliveries
        .map(|delivery| delivery.time_us)
        .chain(expectation.lifetimes.iter().map(|lifetime| lifetime.added.submitted_us))
        .chain(outages.map(|outage| outage.end_us.min(reported_us)))
        .filter(|time_us| *time_us <= reported_us)
        .fold(run.measurement.start_us, i64::max);
    reported_us - unserved_since_us
}
