//! P8: a track reaches only its subscribers and the relay nodes of its session.

use crate::Analysis;
use crate::changes::{Lifetime, UnresolvedEffects};
use crate::event::{Event, FaultScope, HostIndex, Subscription};
use crate::findings::Findings;
use crate::interval::{INFINITY_US, Interval};
use crate::report::Rule;
use crate::run::{FaultPeriod, Run};

pub fn check_access(analysis: &Analysis, findings: &mut Findings) {
    let run = analysis.run;
    let all_lifetimes = analysis.changes.compute_lifetimes(UnresolvedEffects::AdditionsOnly);
    let mut check_arrivals = |subscription, is_delivery, times: &mut dyn Iterator<Item = i64>| {
        let lifetimes = all_lifetimes.get(&subscription).map_or(&[][..], Vec::as_slice);
        let permitted: Vec<_> = lifetimes
            .iter()
            .map(|lifetime| {
                compute_permitted_interval(analysis, subscription, lifetime, is_delivery)
            })
            .collect();
        for time_us in times {
            let is_permitted = permitted.iter().any(|interval| interval.contains(time_us));
            findings.require(Rule::P8, is_permitted, time_us, || {
                format!(
                    "{}: media arrived without a subscription",
                    run.describe_subscription(subscription)
                )
            });
        }
    };
    for (&subscription, deliveries) in &run.deliveries {
        check_arrivals(subscription, true, &mut deliveries.iter().map(|delivery| delivery.time_us));
    }
    for (time_us, event) in run.events() {
        let Event::MediaReceived { host, track } = *event else { continue };
        let receiver = run.hosts[&host];
        let publisher = run.hosts[&run.get_track_declaration(track).publisher];
        if !(receiver.relay_node && receiver.session == publisher.session) {
            check_arrivals(Subscription { host, track }, false, &mut std::iter::once(time_us));
        }
    }
}

/// A removal takes effect once the publisher has its new route, which a fault can delay. A paused
/// subscriber reads earlier datagrams from its socket when it resumes.
fn compute_permitted_interval(
    analysis: &Analysis,
    subscription: Subscription,
    lifetime: &Lifetime,
    is_delivery: bool,
) -> Interval {
    let run = analysis.run;
    let start_us = lifetime.added.submitted_us - run.clock_error_us;
    let Some(removed) = lifetime.removed else { return Interval::new(start_us, INFINITY_US) };
    let publisher = run.get_track_declaration(subscription.track).publisher;
    let mut end_us = analysis.propagation.compute_deadline_us(publisher, removed.saved_us);
    let mut faults = Vec::from_iter(
        run.find_faults(FaultScope::Host(subscription.host))
            .chain(find_superseded_partitions(run, publisher).filter(|_| !is_delivery)),
    );
    faults.sort_by_key(|fault| fault.start_us);
    for fault in faults {
        if fault.start_us < end_us {
            end_us = end_us.max(fault.end_us + analysis.criteria.propagation_limit_us());
        }
    }
    Interval::new(start_us, end_us)
}

/// Iterates over the partitions during which `host` was replaced. Its old process continues to
/// publish, through relays that the same fault may keep from learning of a removal.
fn find_superseded_partitions(run: &Run, host: HostIndex) -> impl Iterator<Item = Interval> {
    let is_replaced = move |interval: &Interval| {
        run.faults.iter().any(|other| {
            other.fault.scope == FaultScope::Replacement(host)
                && interval.contains(other.interval.start_us)
        })
    };
    let link_faults = run.faults.iter().filter(move |period| {
        matches!(period.fault.scope, FaultScope::Link(first, second) if [first, second].contains(&host))
    });
    let cuts_directors = move |period: &&FaultPeriod| {
        run.faults.iter().any(|other| {
            (other.fault.fault, other.fault.scope)
                == (period.fault.fault, FaultScope::ControlLink(host))
        })
    };
    link_faults.filter(cuts_directors).map(|period| period.interval).filter(is_replaced)
}
