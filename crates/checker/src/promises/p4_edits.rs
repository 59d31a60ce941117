//! P4: an edit applies to exactly the frames at or after its target, or is refused.

use std::collections::{BTreeMap, HashMap};

use super::edit_timeline::Timeline;
use crate::Analysis;
use crate::edits::EditResult;
use crate::event::{EditVerdict, Event};
use crate::findings::Findings;
use crate::report::Rule;
use crate::restore::Restore;
use crate::run::{Delivery, Run};

/// Returns the number of delivered frames with the wrong edit state.
pub fn check_edits(analysis: &Analysis, findings: &mut Findings) -> u64 {
    let run = analysis.run;
    let mut results_by_track = BTreeMap::<_, Vec<_>>::new();
    for result in &analysis.edits.results {
        check_replies(run, result, findings);
        results_by_track.entry(result.command.track).or_default().push(result);
    }

    let mut wrong_frame_count = 0;
    let mut tracks = BTreeMap::new();
    let current = run.deliveries.iter().map(|entry| (entry, false));
    let superseded = run.superseded_deliveries.iter().map(|entry| (entry, true));
    for ((&subscription, deliveries), is_superseded) in current.chain(superseded) {
        let captures = &run.tracks[&subscription.track].captures;
        let results = results_by_track.get(&subscription.track).map_or(&[][..], Vec::as_slice);
        let (timeline, first_edit_ids) = tracks
            .entry(subscription.track)
            .or_insert_with(|| (Timeline::new(results, |_| false), HashMap::new()));
        for delivery in deliveries {
            let (frame, Some(index)) = (delivery.frame, delivery.capture_index) else { continue };
            let first_ids =
                *first_edit_ids.entry((frame.incarnation, index)).or_insert(&frame.edit_ids);
            let defect = timeline.find_defect(&captures[..=index], frame).and_then(|_| {
                let is_undecided = |result: &EditResult| {
                    result.discarded_us <= delivery.time_us
                        || is_exposed(analysis, delivery, is_superseded, result)
                };
                Timeline::new(results, is_undecided).find_defect(&captures[..=index], frame)
            });
            let defect = defect.or_else(|| {
                (*first_ids != frame.edit_ids)
                    .then(|| format!("another subscriber received edits={first_ids:?}"))
            });
            wrong_frame_count += u64::from(defect.is_some());
            if defect.is_some() || timeline.has_answered_commands() {
                findings.require(Rule::P4, defect.is_none(), delivery.time_us, || {
                    format!(
                        "{}: frame with timestamp_us={} has edits={:?}, but {}",
                        run.describe_subscription(subscription),
                        frame.timestamp_us,
                        frame.edit_ids,
                        defect.unwrap_or_default()
                    )
                });
            }
        }
    }
    wrong_frame_count
}

/// A verdict is final, keeps the requested target, and is `too_late` only if a frame at or after
/// the target had been published.
fn check_replies(run: &Run, result: &EditResult, findings: &mut Findings) {
    let requested = result.command.target_timestamp_us;
    let mut previous = EditVerdict::Pending;
    for reply in &result.replies {
        let is_stable = Some(reply.edit_id) == result.edit_id()
            && (previous == EditVerdict::Pending || previous == reply.verdict);
        findings.require(Rule::P4, is_stable, reply.time_us, || {
            format!(
                "edit command={} changed from verdict={previous:?} to edit_id={} verdict={:?}",
                result.command.command, reply.edit_id, reply.verdict
            )
        });
        previous = reply.verdict;

        let Some(requested) = requested else { continue };
        let is_justified = match reply.verdict {
            EditVerdict::Accepted { target_timestamp_us }
            | EditVerdict::Indeterminate { target_timestamp_us } => {
                target_timestamp_us == requested
            }
            EditVerdict::TooLate => {
                let track = &run.tracks[&result.command.track];
                let count = track.find_capture_index(reply.time_us + run.clock_error_us + 1);
                let mut published = track.captures[..count].iter().rev();
                published.any(|capture| capture.list_timestamps().max() >= Some(requested))
            }
            EditVerdict::Pending | EditVerdict::PublisherUnavailable => true,
        };
        findings.require(Rule::P4, is_justified, reply.time_us, || {
            format!(
                "verdict={:?} of edit_id={} does not fit target_timestamp_us={requested}",
                reply.verdict, reply.edit_id
            )
        });
    }
}

/// Returns whether the verdict is `indeterminate` and names the delivering host, and one of these holds:
///
/// - A superseded process of the publisher sent the frame, and its delivery preceded the verdict.
/// - The host's process was superseded or removed by then.
/// - The host had failed or had yet to join a restored group, and cannot have learned of the verdict.
fn is_exposed(
    analysis: &Analysis,
    delivery: &Delivery,
    is_superseded: bool,
    result: &EditResult,
) -> bool {
    let (propagation, host) = (&analysis.propagation, delivery.frame.host);
    let mut replies = result.replies.iter();
    let reply = replies.find(|reply| matches!(reply.verdict, EditVerdict::Indeterminate { .. }));
    let is_named = result.exposed_hosts.is_some_and(|hosts| hosts.contains(&host));
    // The first version that the host applies after a restore shows that it has joined.
    let has_not_joined = |restore: &Restore| {
        restore.completed_us <= delivery.time_us
            && delivery.time_us < propagation.compute_deadline_us(host, restore.completed_us)
            && !analysis.run.events().any(|(time_us, event)| {
                matches!(*event, Event::ManifestApplied { host: other, .. } if other == host)
                    && (restore.completed_us..delivery.time_us).contains(&time_us)
            })
    };
    let is_from_superseded_publisher = delivery.capture_index.is_some_and(|index| {
        let capture = &analysis.run.tracks[&delivery.frame.track].captures[index];
        capture.superseded_timestamps_us.contains(&delivery.frame.timestamp_us)
            && capture.frame.timestamp_us != Some(delivery.frame.timestamp_us)
    });
    reply.filter(|_| is_named).is_some_and(|reply| {
        is_superseded
            || (is_from_superseded_publisher && delivery.time_us < reply.time_us)
            || (analysis.run.find_restores(analysis.run.hosts[&host].session))
                .any(|restore| restore.completed_us <= reply.time_us && has_not_joined(restore))
            || analysis.run.removal_times.get(&host).is_some_and(|time_us| *time_us < reply.time_us)
            || propagation.find_absences(host).any(|absence| {
                absence.start_us < reply.time_us
                    && delivery.time_us < propagation.compute_deadline_us(host, absence.end_us)
            })
    })
}
