//! P8: a track reaches only its subscribers and the relay nodes of its session.

use crate::Analysis;
use crate::changes::{Lifetime, UnresolvedEffects};
use crate::event::{Event, FaultScope, Subscription};
use crate::findings::Findings;
use crate::interval::Interval;
use crate::report::Rule;

pub fn check_access(analysis: &Analysis, findings: &mut Findings) {
    let run = analysis.run;
    let all_lifetimes = analysis.changes.compute_lifetimes(UnresolvedEffects::AdditionsOnly);
    let mut check_arrivals = |subscription, times: &mut dyn Iterator<Item = i64>| {
        let lifetimes = all_lifetimes.get(&subscription).map_or(&[][..], Vec::as_slice);
        for time_us in times {
            let is_permitted = lifetimes
                .iter()
                .any(|lifetime| permits_arrival(analysis, subscription, lifetime, time_us));
            findings.require(Rule::P8, is_permitted, time_us, || {
                format!(
                    "{}: media arrived without a subscription",
                    run.describe_subscription(subscription)
                )
            });
        }
    };
    for (&subscription, deliveries) in &run.deliveries {
        check_arrivals(subscription, &mut deliveries.iter().map(|delivery| delivery.time_us));
    }
    for (time_us, event) in run.events() {
        let Event::MediaReceived { host, track } = *event else { continue };
        let receiver = run.hosts[&host];
        let publisher = run.hosts[&run.get_track_declaration(track).publisher];
        if !(receiver.relay_node && receiver.session == publisher.session) {
            check_arrivals(Subscription { host, track }, &mut std::iter::once(time_us));
        }
    }
}

/// A removal takes effect once the publisher has its new route, which a fault can delay. A paused
/// subscriber reads earlier datagrams from its socket when it resumes.
fn permits_arrival(
    analysis: &Analysis,
    subscription: Subscription,
    lifetime: &Lifetime,
    time_us: i64,
) -> bool {
    let run = analysis.run;
    let propagation = Interval::new(time_us - analysis.criteria.propagation_limit_us(), time_us);
    time_us + run.clock_error_us >= lifetime.added.submitted_us
        && lifetime.removed.is_none_or(|removed| {
            removed.saved_us >= propagation.start_us
                || run.overlaps_fault(FaultScope::Host(subscription.host), propagation)
                || run.may_miss_updates(
                    run.get_track_declaration(subscription.track).publisher,
                    propagation,
                )
        })
}
