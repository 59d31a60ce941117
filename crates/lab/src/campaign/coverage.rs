//! The faults and recovery mechanisms that one schedule exercised.

use std::collections::{BTreeMap, BTreeSet};

use trackmesh_checker::{ChangeOutcome, EditVerdict, Event, Recording, Report};

use crate::fault::{Fault, FaultKind, Victim};
use crate::workload::{Action, Workload};

/// The freeze limit of P3 and P5.
const MAX_FREEZE_US: i64 = 2_000_000;
const MIN_LONG_EDIT_COUNT: usize = 1000;

/// Returns a label for each fault kind of `workload`, and for what its checks can detect.
pub(super) fn list_schedule_coverage(workload: &Workload) -> BTreeSet<String> {
    let mut periods = BTreeMap::new();
    let mut removes_host = false;
    for timed_action in &workload.timeline {
        match &timed_action.action {
            Action::StartFault(fault) => {
                _ = periods.insert(fault.index, (fault, timed_action.time_us..workload.end_us))
            }
            Action::EndFault(index) => {
                _ = periods
                    .entry(*index)
                    .and_modify(|(_, period)| period.end = timed_action.time_us)
            }
            Action::Change(change) => removes_host |= !change.removed_hosts.is_empty(),
            _ => {}
        }
    }
    let checks_freezes =
        workload.criteria.recovery.is_none_or(|recovery| !recovery.exclude_fault_period);
    let list_periods = |matches: fn(&Fault) -> bool| {
        periods
            .values()
            .filter(move |(fault, _)| checks_freezes && matches(fault))
            .map(|(_, period)| period)
    };
    let long_failures =
        || list_periods(needs_repair).filter(|failure| failure.end - failure.start > MAX_FREEZE_US);
    let outages = || list_periods(stops_all_replicas);
    let has_repair_without_directors = long_failures().any(|failure| {
        outages().any(|outage| {
            outage.start <= failure.start && outage.end > failure.start + MAX_FREEZE_US
        })
    });
    let has_outage_after_failure = list_periods(needs_repair).any(|failure| {
        outages()
            .any(|outage| outage.start > failure.start && outage.end > failure.end + MAX_FREEZE_US)
    });
    let rolls_back_all = |fault: &Fault| {
        fault.kind == FaultKind::DirectorDiskRollback && fault.victim == Victim::AllReplicas
    };
    let conditions = [
        (checks_freezes, "checked: freezes during the faults"),
        (long_failures().next().is_some(), "checked: a failure of over 2 s"),
        (has_repair_without_directors, "checked: repair without directors"),
        (has_outage_after_failure, "checked: return without directors"),
        (removes_host, "change: host removed"),
        (workload.list_edits().count() >= MIN_LONG_EDIT_COUNT, "edit: 1,000 or more"),
        (workload.list_faults().any(rolls_back_all), "fault: director_disk_rollback of all"),
    ];
    let kinds = workload
        .list_fault_kinds()
        .map(|kind| format!("fault: {}", kind.to_string().split('=').next().unwrap_or_default()));
    let conditions = conditions.into_iter().filter(|(holds, _)| *holds);
    conditions.map(|(_, label)| label.to_owned()).chain(kinds).collect()
}

/// Returns whether the victim's children lose their parent.
fn needs_repair(fault: &Fault) -> bool {
    use FaultKind::*;
    matches!(
        fault.kind,
        Crash | Hang | Pause | Leave | Cut | CutOutbound | CutInbound | DropMedia | Partition
    )
}

fn stops_all_replicas(fault: &Fault) -> bool {
    use FaultKind::*;
    fault.victim == Victim::AllReplicas
        && !matches!(fault.kind, DirectorClockStepMs(_) | DirectorDiskFull)
}

/// Returns a label for each condition that occurred in the run.
pub(super) fn list_run_coverage(recording: &Recording, report: &Report) -> BTreeSet<String> {
    let mut labels = BTreeSet::new();
    for record in &recording.records {
        match &record.event {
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
    labels.into_iter().map(str::to_owned).collect()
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
