//! Latencies and outcomes of manifest changes and edit commands.

use super::{compute_percentile_ms, compute_ratio};
use crate::Analysis;
use crate::changes::Lifetime;
use crate::edits::EditResult;
use crate::event::{EditVerdict, Event, FaultScope};
use crate::expectation::Expectation;
use crate::interval::{
    INFINITY_US, Interval, MILLISECOND_US, to_finite_milliseconds, to_milliseconds,
};
use crate::report::Metrics;
use crate::run::Run;

const REFERENCE_EDIT_LEAD_US: i64 = 100 * MILLISECOND_US;

/// Returns whether `request` was submitted during the measurement and expects frames, with no fault
/// or other exclusion until the first of them.
pub fn is_request_measured(
    analysis: &Analysis,
    expectation: &Expectation,
    request: &Lifetime,
) -> bool {
    let window = request.compute_window(analysis.run, analysis.criteria);
    let startup = Interval::new(request.added.submitted_us, window.start_us);
    analysis.run.measurement.contains(startup.start_us)
        && !window.is_empty()
        && !request.added.met_director_fault
        && !expectation.exclusions.iter().any(|exclusion| exclusion.overlaps(startup))
}

pub fn measure_subscribe_latency(analysis: &Analysis, metrics: &mut Metrics) {
    let run = analysis.run;
    let mut latencies = Vec::new();
    for expectation in analysis.outcomes.iter().map(|outcome| &outcome.expectation) {
        let deliveries = run.get_deliveries(expectation.subscription);
        for lifetime in &expectation.lifetimes {
            let requested = lifetime.requested_interval();
            if !is_request_measured(analysis, expectation, lifetime) {
                continue;
            }
            let index =
                deliveries.partition_point(|delivery| delivery.time_us < requested.start_us);
            let first = deliveries.get(index).filter(|first| requested.contains(first.time_us));
            latencies.push(first.map_or(INFINITY_US, |first| first.time_us - requested.start_us));
        }
    }
    metrics.subscribe_latency_p50_ms = compute_percentile_ms(&mut latencies, 50.0);
    metrics.subscribe_latency_p99_ms = compute_percentile_ms(&mut latencies, 99.0);
}

pub fn measure_changes(analysis: &Analysis, metrics: &mut Metrics) {
    let (run, changes) = (analysis.run, analysis.changes);
    let (mut latencies, mut fault_latencies, mut saved_count) = (vec![], vec![], 0);
    for timing in changes.timings().filter(|timing| run.measurement.contains(timing.submitted_us)) {
        let list = if timing.met_director_fault { &mut fault_latencies } else { &mut latencies };
        list.push(timing.saved_us - timing.submitted_us);
        saved_count += u32::from(timing.saved_us != INFINITY_US);
    }
    metrics.commit_latency_p50_ms = compute_percentile_ms(&mut latencies, 50.0);
    metrics.commit_latency_p99_ms = compute_percentile_ms(&mut latencies, 99.0);
    metrics.director_fault_commit_latency_max_ms =
        compute_percentile_ms(&mut fault_latencies, 100.0);
    metrics.changes_per_second =
        compute_ratio(saved_count.into(), metrics.duration_s).unwrap_or(0.0);
    metrics.rejected_changes = changes.rejected_count;

    let faults = || run.find_faults(FaultScope::Director);
    let after_fault = faults().map(|fault| measure_resume_time(analysis, fault, fault.start_us));
    metrics.changes_resume_after_fault_ms = after_fault.max().and_then(to_finite_milliseconds);
    let ended = faults().filter(|fault| fault.end_us != INFINITY_US);
    let after_restart = ended.map(|fault| measure_resume_time(analysis, fault, fault.end_us));
    metrics.changes_resume_after_restart_ms = after_restart.max().and_then(to_finite_milliseconds);
}

/// Returns the time from `from_us` until a change submitted after the start of `fault` is saved.
fn measure_resume_time(analysis: &Analysis, fault: Interval, from_us: i64) -> i64 {
    let timings = analysis.changes.timings();
    let later = timings
        .filter(|timing| timing.submitted_us >= fault.start_us && timing.saved_us >= from_us);
    later.map(|timing| timing.saved_us - from_us).min().unwrap_or(INFINITY_US)
}

pub fn measure_edits(analysis: &Analysis, metrics: &mut Metrics) {
    let (mut early_count, mut early_accepted_count) = (0, 0);
    let mut max_refused_lead_us = None;
    for result in &analysis.edits.results {
        let (verdict, lead_us) = (result.verdict(), compute_edit_lead(analysis.run, result));
        match verdict {
            EditVerdict::Accepted { .. } => metrics.accepted_edits += 1,
            EditVerdict::TooLate | EditVerdict::PublisherUnavailable => metrics.refused_edits += 1,
            EditVerdict::Pending | EditVerdict::Indeterminate { .. } => {
                metrics.unsettled_edits += 1
            }
        }
        if verdict == EditVerdict::TooLate {
            max_refused_lead_us = max_refused_lead_us.max(lead_us);
        }
        if lead_us >= Some(REFERENCE_EDIT_LEAD_US) {
            early_count += 1;
            early_accepted_count += u32::from(matches!(verdict, EditVerdict::Accepted { .. }));
        }
    }
    metrics.max_refused_edit_lead_ms = max_refused_lead_us.map(to_milliseconds);
    metrics.edit_accepted_share_at_100ms_lead =
        compute_ratio(early_accepted_count.into(), early_count.into());
    let offset_errors = analysis.run.events().filter_map(|(time_us, event)| {
        let Event::EditOffsetRequested { command, offset_us } = *event else { return None };
        let results = &analysis.edits.results;
        let index = results.binary_search_by_key(&command, |result| result.command.command).ok()?;
        compute_offset_error(analysis.run, &results[index], time_us.saturating_add(offset_us))
    });
    metrics.max_edit_offset_error_ms = offset_errors.max().map(to_milliseconds);
}

/// Returns by how much the edit took effect before or after `requested_us`. For a `too_late`
/// verdict, that is the time by which the verdict preceded `requested_us`.
fn compute_offset_error(run: &Run, result: &EditResult, requested_us: i64) -> Option<i64> {
    let reply = result.replies.iter().find(|reply| reply.verdict != EditVerdict::Pending)?;
    let target_timestamp_us = match reply.verdict {
        EditVerdict::Accepted { target_timestamp_us }
        | EditVerdict::Indeterminate { target_timestamp_us } => target_timestamp_us,
        EditVerdict::TooLate => return Some(requested_us.saturating_sub(reply.time_us).max(0)),
        EditVerdict::Pending | EditVerdict::PublisherUnavailable => return None,
    };
    let errors = run.tracks[&result.command.track].captures.iter().filter_map(|capture| {
        let is_edited = capture.frame.timestamp_us? >= target_timestamp_us;
        let delay_us = capture.time_us.saturating_sub(requested_us);
        Some(if is_edited { delay_us.saturating_neg() } else { delay_us }.max(0))
    });
    errors.max()
}

/// Returns the time from submitting the command to the capture time of its target, or `None` if
/// it has no absolute target or its publisher was down.
fn compute_edit_lead(run: &Run, result: &EditResult) -> Option<i64> {
    let track = &run.tracks[&result.command.track];
    let mut outages = run.find_faults(FaultScope::Host(track.declaration.publisher));
    if outages.any(|outage| outage.contains(result.submitted_us)) {
        return None;
    }
    let capture = track.captures.get(track.find_capture_index(result.submitted_us))?;
    let offset_us =
        result.command.target_timestamp_us?.checked_signed_diff(capture.frame.timestamp_us?)?;
    offset_us.checked_add(capture.time_us - result.submitted_us)
}
