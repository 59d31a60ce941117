//! The 2 s limit on freezes, which P3, P5 and the gate of every run share.

use crate::Analysis;
use crate::findings::Findings;
use crate::interval::{Interval, RECOVERY_US, to_milliseconds};
use crate::report::Rule;

/// Checks the longest freeze that overlaps `period` on each subscription that expects frames in it.
pub fn check_freezes(analysis: &Analysis, rule: Rule, period: Interval, findings: &mut Findings) {
    for outcome in analysis.outcomes {
        if !outcome.expectation.windows.iter().any(|window| window.overlaps(period)) {
            continue;
        }
        let freezes = outcome.freezes.iter().map(|freeze| freeze.interval);
        let longest = freezes
            .filter(|freeze| freeze.overlaps(period))
            .max_by_key(|freeze| freeze.duration_us())
            .unwrap_or_default();
        findings.require(rule, longest.duration_us() <= RECOVERY_US, longest.start_us, || {
            format!(
                "{} froze for {} ms, expected at most {} ms",
                analysis.run.describe_subscription(outcome.expectation.subscription),
                to_milliseconds(longest.duration_us()),
                to_milliseconds(RECOVERY_US)
            )
        });
    }
}
