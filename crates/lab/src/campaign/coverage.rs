//! The faults and recovery mechanisms that one schedule exercised.

use std::collections::BTreeSet;

use trackmesh_checker::{ChangeOutcome, EditVerdict, Event, Recording, Report};

/// Returns a label for each fault kind and each condition that occurred in the run.
pub(super) fn list_coverage(recording: &Recording, report: &Report) -> BTreeSet<String> {
    let mut labels = BTreeSet::new();
    let mut fault_labels = Vec::new();
    for record in &recording.records {
        match &record.event {
            Event::FaultStarted(fault) => {
                let kind = fault.description.split([' ', '=']).next().unwrap_or_default();
                fault_labels.push(format!("fault: {kind}"));
            }
            Event::PlanObserved(plan) if record.time_us > 0 => {
                let lists = [
                    ("plan: shed", &plan.shed),
                    ("plan: downgraded", &plan.downgraded),
                    ("plan: unprotected", &plan.unprotected),
                ];
                let nonempty_lists = lists.into_iter().filter(|(_, list)| !list.is_empty());
                labels.extend(nonempty_lists.map(|(label, _)| label));
            }
            Event::ChangeAnswered { outcome: ChangeOutcome::Unknown, .. } => {
                labels.insert("change: retried after an unknown outcome");
            }
            Event::EditAnswered { verdict, .. } => labels.extend(describe_verdict(*verdict)),
            _ => {}
        }
    }
    if report.metrics.victim_dependent_subscriptions > Some(0) {
        labels.insert("plan: the first failed host was a relay");
    }
    for (limit_ms, label) in [(250.0, "freeze: over 250 ms"), (1000.0, "freeze: over 1 s")] {
        labels.extend((report.metrics.max_freeze_ms > limit_ms).then_some(label));
    }
    labels.into_iter().map(str::to_owned).chain(fault_labels).collect()
}

fn describe_verdict(verdict: EditVerdict) -> Option<&'static str> {
    match verdict {
        EditVerdict::Pending => None,
        EditVerdict::Accepted { .. } => Some("edit: accepted"),
        EditVerdict::Indeterminate { .. } => Some("edit: indeterminate"),
        EditVerdict::TooLate => Some("edit: too_late"),
        EditVerdict::PublisherUnavailable => Some("edit: publisher_unavailable"),
    }
}
