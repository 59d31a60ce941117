//! The 2 s limit on freezes, which P3, P5 and the gate of every run share.

use crate::Analysis;
use crate::event::MediaKind;
use crate::expectation::SHED_REPORT_US;
use crate::findings::Findings;
use crate::interval::{Interval, RECOVERY_US, to_milliseconds};
use crate::outcome::FreezePeriod;
use crate::report::Rule;

/// Checks the longest freeze that overlaps `period` on each subscription that expects frames in it.
pub fn check_freezes(analysis: &Analysis, rule: Rule, period: Interval, findings: &mut Findings) {
    for outcome in analysis.outcomes {
        if !outcome.expectation.windows.iter().any(|window| window.overlaps(period)) {
            continue;
        }
        let may_shed = analysis.criteria.allow_shed_video && outcome.kind == MediaKind::Video;
        let grace_us = analysis.criteria.subscription_grace_us();
        let shed_periods = outcome.expectation.shed_periods.iter().filter(|_| may_shed);
        let allowed = Vec::from_iter(shed_periods.map(|it| it.extend(SHED_REPORT_US, grace_us)));
        let freezes = outcome.freezes.iter().flat_map(|freeze| {
            let intervals = freeze.interval.subtract(&allowed).into_iter();
            intervals.map(|interval| FreezePeriod { interval, ..*freeze })
        });
        let freezes = freezes.filter(|freeze| freeze.interval.overlaps(period));
        let longest = freezes.max_by_key(|freeze| freeze.interval.duration_us());
        let FreezePeriod { interval, decodable_duration_us, .. } = longest.unwrap_or_default();
        findings.require(rule, interval.duration_us() <= RECOVERY_US, interval.start_us, || {
            format!(
                "{} froze for {} ms (decodable {} ms), expected at most {} ms",
                analysis.run.describe_subscription(outcome.expectation.subscription),
                to_milliseconds(interval.duration_us()),
                to_milliseconds(decodable_duration_us),
                to_milliseconds(RECOVERY_US)
            )
        });
    }
}
