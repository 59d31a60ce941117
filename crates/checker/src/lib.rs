//! Recording format, promise checks and metrics.
//!
//! This crate depends on no other trackmesh crate, so it shares no logic with what it checks.

mod changes;
mod clock_correction;
mod compaction;
mod completeness;
mod criteria;
mod decoding;
mod edits;
mod event;
mod expectation;
mod fault_scopes;
mod findings;
mod html_report;
mod interval;
mod metrics;
mod outcome;
mod promises;
mod propagation;
mod recording;
mod report;
mod restore;
mod run;
mod shedding;
mod slots;
mod text_report;

pub use criteria::{Criteria, CriteriaError, Recovery, Threshold};
pub use event::*;
pub use recording::{FORMAT_VERSION, Recording, RecordingError, RecordingWriter, compact_files};
pub use report::*;
pub use slots::compute_slot_demand_bps;

use changes::ChangeHistory;
use edits::EditHistory;
use findings::Findings;
use outcome::SubscriptionOutcome;
use propagation::Propagation;
use run::Run;
use slots::SlotHistory;

/// Everything that the promise checks and the metrics derive from a recording.
struct Analysis<'a> {
    run: &'a Run<'a>,
    criteria: &'a Criteria,
    changes: &'a ChangeHistory<'a>,
    slots: &'a SlotHistory,
    edits: &'a EditHistory<'a>,
    outcomes: &'a [SubscriptionOutcome],
    propagation: Propagation<'a>,
}

/// Checks `recording` against every promise and `criteria`, and computes its metrics.
pub fn check(recording: &Recording, criteria: &Criteria) -> Report {
    analyze_recording(recording, criteria, |_, report| report)
}

/// Like [`check`], and also returns an HTML page with plots.
pub fn check_with_plots(recording: &Recording, criteria: &Criteria) -> (Report, String) {
    analyze_recording(recording, criteria, |analysis, report| {
        let page = html_report::render_page(analysis, &report);
        (report, page)
    })
}

fn analyze_recording<T>(
    recording: &Recording,
    criteria: &Criteria,
    build_result: impl FnOnce(&Analysis, Report) -> T,
) -> T {
    let mut findings = Findings::default();
    let run = &Run::new(recording, &mut findings);
    let changes = &ChangeHistory::new(run, &mut findings);
    let slots = &SlotHistory::new(run, changes);
    let edits = &EditHistory::new(run, &mut findings);
    let propagation = Propagation::new(run, changes, criteria);
    let outcomes: Vec<_> =
        expectation::compute_expectations(run, changes, slots, &propagation, criteria)
            .into_iter()
            .map(|expectation| SubscriptionOutcome::new(run, expectation))
            .collect();
    let analysis =
        Analysis { run, criteria, changes, slots, edits, outcomes: &outcomes, propagation };

    completeness::check_completeness(&analysis, &mut findings);
    let mut metrics = metrics::compute_metrics(&analysis);
    promises::check_promises(&analysis, &mut findings, &mut metrics);

    let gates = evaluate_thresholds(&criteria.gates, &metrics);
    for gate in &gates {
        findings.require(Rule::Gate, gate.met, run.measurement.end_us, || {
            format!("expected {}, measured {}", gate.threshold, text_report::Value(gate.value))
        });
    }
    let violations = findings.list_violations(run);
    let report = Report {
        passed: violations.is_empty(),
        violations,
        promises: findings.list_promise_results(),
        gates,
        goals: evaluate_thresholds(&criteria.goals, &metrics),
        metrics,
        worst_freezes: metrics::list_worst_freezes(&analysis),
        faults: metrics::summarize_faults(&analysis),
    };
    build_result(&analysis, report)
}

fn evaluate_thresholds(thresholds: &[Threshold], metrics: &Metrics) -> Vec<ThresholdResult> {
    let values = metrics.to_values();
    let evaluate_threshold = |threshold: &Threshold| {
        let value = values.get(&threshold.metric).copied().flatten();
        let met = value.is_some_and(|value| threshold.contains(value));
        ThresholdResult { threshold: threshold.clone(), value, met }
    };
    thresholds.iter().map(evaluate_threshold).collect()
}
