//! P7: a replica or host that returns catches up before it answers or publishes.

use super::versions::{Observation, Observations};
use crate::event::{FaultScope, HostIndex};
use crate::findings::Findings;
use crate::report::Rule;
use crate::run::Run;

pub fn check_restarts(run: &Run, observations: &Observations, findings: &mut Findings) {
    let host_faults = run.host_faults().map(|(host, fault)| (Some(host), fault));
    let director_faults = run.find_faults(FaultScope::Director).map(|fault| (None, fault));
    for (host, fault) in host_faults.chain(director_faults) {
        let Some(returned_us) = fault.get_finite_end_us() else { continue };
        for observations in observations.values() {
            check_versions(run, observations, host, returned_us, findings);
        }
    }
    check_timestamps(run, findings);
}

/// After `returned_us`, `host` (the directors if `None`) reports no older version than before.
fn check_versions(
    run: &Run,
    observations: &[Observation],
    host: Option<HostIndex>,
    returned_us: i64,
    findings: &mut Findings,
) {
    let own = || observations.iter().filter(|observation| observation.host() == host);
    let earlier = own().filter(|entry| entry.completed_us < returned_us - run.clock_error_us);
    let Some(version) = earlier.map(|observation| observation.version).max() else { return };
    for observation in own().filter(|observation| observation.started_us >= returned_us) {
        findings.require(
            Rule::P7,
            observation.may_follow(version),
            observation.completed_us,
            || {
                format!(
                    "{} after a restart that followed version={version}",
                    observation.describe(run)
                )
            },
        );
    }
}

/// A restarted publisher recovers the session clock before its first frame.
fn check_timestamps(run: &Run, findings: &mut Findings) {
    for (&subscription, deliveries) in &run.deliveries {
        for [before, after] in deliveries.array_windows() {
            let (old, new) = (before.frame, after.frame);
            if old.incarnation != new.incarnation {
                findings.require(
                    Rule::P7,
                    new.timestamp_us > old.timestamp_us,
                    after.time_us,
                    || {
                        format!(
                            "{}: incarnation={} starts at timestamp_us={}, expected more than {}",
                            run.describe_subscription(subscription),
                            new.incarnation,
                            new.timestamp_us,
                            old.timestamp_us
                        )
                    },
                );
            }
        }
    }
}
