//! Counts checks and collects violations.

use std::collections::BTreeMap;

use crate::report::{PromiseResult, Rule, Violation};
use crate::run::Run;

const MAX_LISTED_VIOLATIONS_PER_RULE: usize = 10;

#[derive(Default)]
pub struct Findings {
    rules: BTreeMap<Rule, RuleFindings>,
}

#[derive(Default)]
struct RuleFindings {
    check_count: u64,
    violation_count: u64,
    messages: Vec<(i64, String)>,
}

impl Findings {
    /// Counts one check of `rule`, which is a violation at `time_us` unless `holds`.
    pub fn require(
        &mut self,
        rule: Rule,
        holds: bool,
        time_us: i64,
        describe: impl FnOnce() -> String,
    ) {
        let findings = self.rules.entry(rule).or_default();
        findings.check_count += 1;
        if !holds {
            findings.violation_count += 1;
            if findings.messages.len() < MAX_LISTED_VIOLATIONS_PER_RULE {
                findings.messages.push((time_us, describe()));
            }
        }
    }

    /// Reports that the recording is incomplete or inconsistent.
    pub fn reject_recording(&mut self, time_us: i64, describe: impl FnOnce() -> String) {
        self.require(Rule::Recording, false, time_us, describe);
    }

    pub fn list_violations(&self, run: &Run) -> Vec<Violation> {
        let mut violations = Vec::new();
        for (&rule, findings) in &self.rules {
            violations.extend(findings.messages.iter().map(|(time_us, message)| Violation {
                rule,
                time_s: run.to_report_time(*time_us),
                message: message.clone(),
            }));
        }
        violations
    }

    pub fn list_promise_results(&self) -> Vec<PromiseResult> {
        use Rule::*;
        let summarize_promise = |promise| {
            let findings = self.rules.get(&promise);
            PromiseResult {
                promise,
                check_count: findings.map_or(0, |findings| findings.check_count),
                violation_count: findings.map_or(0, |findings| findings.violation_count),
            }
        };
        [P1, P2, P3, P4, P5, P6, P7, P8].map(summarize_promise).into()
    }
}
