//! P4: an edit applies to exactly the frames at or after its target, or is refused.

use std::collections::{BTreeMap, BTreeSet};

use crate::Analysis;
use crate::edits::EditResult;
use crate::event::{DeliveredFrame, EditEffect, EditVerdict, FaultScope, Payload, PublishedFrame};
use crate::findings::Findings;
use crate::interval::Interval;
use crate::report::Rule;
use crate::run::{Delivery, Run};

/// What the verdicts say about the frames from one timestamp on.
#[derive(Clone, Default)]
struct EditState {
    required: BTreeSet<u64>,
    /// Edits that a frame may list, with whether each removes the payload. Includes `required`
    /// and the edits whose own verdict, or whose `clear`, is still pending.
    allowed: BTreeMap<u64, bool>,
    /// Commands without a reply, whose edit IDs are unknown.
    unanswered_count: usize,
}

/// The edit states of one track.
struct Timeline {
    /// By the timestamp from which each applies. Has an entry for 0.
    states: BTreeMap<u64, EditState>,
    known_ids: BTreeSet<u64>,
}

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
    for (&subscription, deliveries) in &run.deliveries {
        let captures = &run.tracks[&subscription.track].captures;
        let results = results_by_track.get(&subscription.track).map_or(&[][..], Vec::as_slice);
        let (timeline, first_edit_ids) = tracks
            .entry(subscription.track)
            .or_insert_with(|| (Timeline::new(results, |_| false), vec![None; captures.len()]));
        for delivery in deliveries {
            let (frame, Some(index)) = (delivery.frame, delivery.capture_index) else { continue };
            let first_ids = *first_edit_ids[index].get_or_insert(&frame.edit_ids);
            let published = &captures[index].frame;
            let defect = timeline.find_defect(published, frame).filter(|_| {
                let timeline =
                    Timeline::new(results, |result| has_lost_evidence(run, delivery, result));
                timeline.find_defect(published, frame).is_some()
            });
            let defect = defect.or_else(|| {
                (*first_ids != frame.edit_ids)
                    .then(|| format!("another subscriber received edits={first_ids:?}"))
            });
            wrong_frame_count += u64::from(defect.is_some());
            if defect.is_some() || !timeline.known_ids.is_empty() {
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
                published.any(|capture| capture.frame.timestamp_us >= Some(requested))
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

/// Returns whether the verdict is `indeterminate` and the subscriber failed between `delivery`
/// and that verdict, which states only that no survivor saw a deciding frame.
fn has_lost_evidence(run: &Run, delivery: &Delivery, result: &EditResult) -> bool {
    let mut replies = result.replies.iter();
    let reply = replies.find(|reply| matches!(reply.verdict, EditVerdict::Indeterminate { .. }));
    reply.is_some_and(|reply| {
        let pending = Interval::new(delivery.time_us, reply.time_us);
        let mut faults = run.find_faults(FaultScope::Host(delivery.frame.host));
        !pending.is_empty() && faults.any(|fault| fault.overlaps(pending))
    })
}

/// Returns the timestamp from which the command is or may be in force.
fn get_effective_timestamp(result: &EditResult) -> Option<u64> {
    match result.verdict() {
        EditVerdict::Accepted { target_timestamp_us }
        | EditVerdict::Indeterminate { target_timestamp_us } => Some(target_timestamp_us),
        EditVerdict::Pending => Some(result.command.target_timestamp_us.unwrap_or(0)),
        EditVerdict::TooLate | EditVerdict::PublisherUnavailable => None,
    }
}

impl Timeline {
    /// An edit for which `is_undecided` holds counts as pending.
    fn new(results: &[&EditResult], is_undecided: impl Fn(&EditResult) -> bool) -> Self {
        let mut steps: Vec<_> = results
            .iter()
            .filter_map(|result| Some((get_effective_timestamp(result)?, *result)))
            .collect();
        steps.sort_by_key(|(timestamp_us, _)| *timestamp_us);

        let mut state = EditState::default();
        let mut states = BTreeMap::from([(0, state.clone())]);
        // Whether the `clear` of each edit is settled. It may precede the edit's own target.
        let mut clears = BTreeMap::<u64, bool>::new();
        for (timestamp_us, result) in steps {
            let is_settled = result.verdict() != EditVerdict::Pending && !is_undecided(result);
            match (result.command.effect, result.edit_id()) {
                (EditEffect::Clear { edit_id }, _) => {
                    *clears.entry(edit_id).or_default() |= is_settled
                }
                (effect, Some(edit_id)) => {
                    state.allowed.insert(edit_id, effect == EditEffect::RemovePayload);
                    state.required.extend(is_settled.then_some(edit_id));
                }
                (_, None) => state.unanswered_count += 1,
            }
            state.required.retain(|edit_id| !clears.contains_key(edit_id));
            state.allowed.retain(|edit_id, _| clears.get(edit_id) != Some(&true));
            states.insert(timestamp_us, state.clone());
        }
        Self { states, known_ids: results.iter().filter_map(|result| result.edit_id()).collect() }
    }

    fn find_defect(&self, published: &PublishedFrame, frame: &DeliveredFrame) -> Option<String> {
        if let Some(original) = published.timestamp_us.filter(|value| *value != frame.timestamp_us)
        {
            return Some(format!("it was published with timestamp_us={original}"));
        }
        let (_, state) = self.states.range(..=frame.timestamp_us).next_back()?;
        let other_ids = || frame.edit_ids.iter().filter(|id| !state.allowed.contains_key(id));
        let other_count = other_ids().count();
        if state.required.iter().any(|id| !frame.edit_ids.contains(id))
            || other_ids().any(|id| self.known_ids.contains(id))
            || other_count > state.unanswered_count
        {
            return Some(format!(
                "the verdicts require edits={:?}",
                Vec::from_iter(&state.required)
            ));
        }
        let is_removed = frame.edit_ids.iter().any(|id| state.allowed.get(id) == Some(&true));
        match (is_removed, frame.payload == Payload::Empty) {
            (true, false) => Some("its payload was not removed".into()),
            (false, true) if published.payload_bytes > 0 && other_count == 0 => {
                Some("its payload was removed without a blank or mute".into())
            }
            _ => None,
        }
    }
}
