//! P8: only its subscribers read a track, and its ciphertext stays in its session.

use crate::Analysis;
use crate::changes::{Lifetime, UnresolvedEffects};
use crate::event::{Event, FaultScope, Subscription};
use crate::findings::Findings;
use crate::interval::{INFINITY_US, Interval};
use crate::report::Rule;

pub fn check_access(analysis: &Analysis, findings: &mut Findings) {
    let run = analysis.run;
    let all_lifetimes = analysis.changes.compute_lifetimes(UnresolvedEffects::AdditionsOnly);
    for (&subscription, deliveries) in &run.deliveries {
        let lifetimes = all_lifetimes.get(&subscription).into_iter().flatten();
        let permitted = Vec::from_iter(
            lifetimes.map(|lifetime| compute_permitted_interval(analysis, subscription, lifetime)),
        );
        for time_us in deliveries.iter().map(|delivery| delivery.time_us) {
            let is_permitted = permitted.iter().any(|interval| interval.contains(time_us));
            findings.require(Rule::P8, is_permitted, time_us, || {
                let description = run.describe_subscription(subscription);
                format!("{description}: a frame was delivered without a subscription")
            });
        }
    }
    for (time_us, event) in run.events() {
        let Event::MediaReceived { host, track } = *event else { continue };
        let publisher = run.hosts[&run.get_track_declaration(track).publisher];
        findings.require(Rule::P8, run.hosts[&host].session == publisher.session, time_us, || {
            let description = run.describe_subscription(Subscription { host, track });
            format!("{description}: media arrived in another session")
        });
    }
}

/// A removal takes effect once the publisher has its new route, which a fault can delay. A paused
/// subscriber reads earlier datagrams from its socket when it resumes.
fn compute_permitted_interval(
    analysis: &Analysis,
    subscription: Subscription,
    lifetime: &Lifetime,
) -> Interval {
    let run = analysis.run;
    let start_us = lifetime.added.submitted_us - run.clock_error_us;
    let Some(removed) = lifetime.removed else { return Interval::new(start_us, INFINITY_US) };
    let publisher = run.get_track_declaration(subscription.track).publisher;
    let mut end_us = analysis.propagation.compute_deadline_us(publisher, removed.saved_us);
    let mut faults = Vec::from_iter(run.find_faults(FaultScope::Host(subscription.host)));
    faults.sort_by_key(|fault| fault.start_us);
    for fault in faults {
        if fault.start_us < end_us {
            end_us = end_us.max(fault.end_us + analysis.criteria.propagation_limit_us());
        }
    }
    Interval::new(start_us, end_us)
}
