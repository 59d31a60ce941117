//! After the last fault has ended, the session returns to full service within a set time.

use crate::Analysis;
use crate::criteria::Recovery;
use crate::event::EditVerdict;
use crate::findings::Findings;
use crate::interval::{INFINITY_US, Interval, MILLISECOND_US, SECOND_US, to_milliseconds};
use crate::report::Rule;

const MAX_FREEZE_US: i64 = 500 * MILLISECOND_US;
/// A shorter recovered period is too little evidence.
const MIN_OBSERVATION_US: i64 = 2 * SECOND_US;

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
    check_requests(analysis, period, findings);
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
    }
}

/// Every change and edit command submitted before `period` gets its final answer.
fn check_requests(analysis: &Analysis, period: Interval, findings: &mut Findings) {
    for result in analysis.changes.sessions.values().flatten() {
        let timing = result.timing;
        let is_overdue = timing.submitted_us < period.start_us && timing.saved_us == INFINITY_US;
        findings.require(Rule::Recovery, !is_overdue, timing.submitted_us, || {
            format!("change={} was never answered", result.change.change)
        });
    }
    for result in &analysis.edits.results {
        let is_overdue =
            result.submitted_us < period.start_us && result.verdict() == EditVerdict::Pending;
        findings.require(Rule::Recovery, !is_overdue, result.submitted_us, || {
            format!("edit command={} has no final verdict", result.command.command)
        });
    }
}
