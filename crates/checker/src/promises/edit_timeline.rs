//! The edits that the verdicts require and allow on each frame of one track.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;

use crate::edits::EditResult;
use crate::event::{DeliveredFrame, EditEffect, EditVerdict, Payload, Picture};
use crate::run::Capture;

pub struct Timeline {
    /// The edits that are or may be in force, by ID.
    edits: BTreeMap<u64, EditSpan>,
    known_ids: BTreeSet<u64>,
    /// The starts and the ends of all `required` ranges, each in order.
    required_starts: Vec<u64>,
    required_ends: Vec<u64>,
    /// The timestamps from which the commands without a reply may be in force, in order.
    unanswered_starts: Vec<u64>,
}

struct EditSpan {
    /// The timestamps of the frames that may list the edit. Unlike `required`, this covers the
    /// time in which its own verdict, or that of its `clear`, is pending.
    allowed: Range<u64>,
    required: Range<u64>,
    removes_payload: bool,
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
    /// A command for which `is_undecided` holds counts as pending.
    pub fn new(results: &[&EditResult], is_undecided: impl Fn(&EditResult) -> bool) -> Self {
        let (mut edits, mut clears, mut unanswered_starts) = (BTreeMap::new(), vec![], vec![]);
        for result in results {
            let Some(start) = get_effective_timestamp(result) else { continue };
            let is_settled = result.verdict() != EditVerdict::Pending && !is_undecided(result);
            match (result.command.effect, result.edit_id()) {
                (EditEffect::Clear { edit_id }, _) => clears.push((edit_id, start, is_settled)),
                (effect, Some(edit_id)) => {
                    let span = EditSpan {
                        allowed: start..u64::MAX,
                        required: start..if is_settled { u64::MAX } else { start },
                        removes_payload: effect == EditEffect::RemovePayload,
                    };
                    edits.insert(edit_id, span);
                }
                (_, None) => unanswered_starts.push(start),
            }
        }
        for (edit_id, end, is_settled) in clears {
            let Some(EditSpan { allowed, required, .. }) = edits.get_mut(&edit_id) else {
                continue;
            };
            // A `clear` may precede the edit's own target.
            required.end = end.clamp(required.start, required.end);
            if is_settled {
                allowed.end = allowed.end.min(end);
            }
        }
        let (mut required_starts, mut required_ends): (Vec<_>, Vec<_>) =
            edits.values().map(|span| (span.required.start, span.required.end)).unzip();
        for timestamps in [&mut required_starts, &mut required_ends, &mut unanswered_starts] {
            timestamps.sort_unstable();
        }
        let known_ids = results.iter().filter_map(|result| result.edit_id()).collect();
        Self { edits, known_ids, required_starts, required_ends, unanswered_starts }
    }

    pub fn has_answered_commands(&self) -> bool {
        !self.known_ids.is_empty()
    }

    fn count_required_edits(&self, timestamp_us: u64) -> usize {
        count_reached(&self.required_starts, timestamp_us)
            - count_reached(&self.required_ends, timestamp_us)
    }

    /// `captures` ends with the capture of `frame`.
    pub fn find_defect(&self, captures: &[Capture], frame: &DeliveredFrame) -> Option<String> {
        let (capture, timestamp_us) = (captures.last()?, frame.timestamp_us);
        if let Some(original) = capture.list_timestamps().next()
            && !capture.list_timestamps().any(|published| published == timestamp_us)
        {
            return Some(format!("it was published with timestamp_us={original}"));
        }
        let mut missing_count = self.count_required_edits(timestamp_us);
        let (mut unknown_count, mut has_excess, mut is_removed) = (0, false, false);
        for edit_id in BTreeSet::from_iter(&frame.edit_ids) {
            match self.edits.get(edit_id).filter(|span| span.allowed.contains(&timestamp_us)) {
                Some(span) => {
                    missing_count -= usize::from(span.required.contains(&timestamp_us));
                    is_removed |= span.removes_payload;
                }
                None if self.known_ids.contains(edit_id) => has_excess = true,
                None => unknown_count += 1,
            }
        }
        if missing_count > 0
            || has_excess
            || unknown_count > count_reached(&self.unanswered_starts, timestamp_us)
        {
            let required =
                self.edits.iter().filter(|(_, span)| span.required.contains(&timestamp_us));
            let required_ids = Vec::from_iter(required.map(|(edit_id, _)| edit_id));
            return Some(format!("the verdicts require edits={required_ids:?}"));
        }
        match (is_removed, frame.payload == Payload::Empty) {
            (true, false) => Some("its payload was not removed".into()),
            (false, true) if capture.frame.payload_bytes > 0 && unknown_count == 0 => {
                Some("its payload was removed without a blank or mute".into())
            }
            _ => self.find_picture_defect(captures, frame),
        }
    }

    /// Each edit of a delivered picture is a mask or a crop, which only the stage can apply.
    fn find_picture_defect(&self, captures: &[Capture], frame: &DeliveredFrame) -> Option<String> {
        let Picture { is_transcoded, hidden_region_count, .. } = frame.payload.get_picture()?;
        if usize::from(hidden_region_count) != frame.edit_ids.len() {
            return Some(format!("its picture has hidden_region_count={hidden_region_count}"));
        }
        if is_transcoded || self.edits.is_empty() {
            return None;
        }
        let group_start = captures.iter().rposition(|capture| capture.frame.keyframe).unwrap_or(0);
        let mut timestamps = captures[group_start..].iter().filter_map(|it| it.frame.timestamp_us);
        let hidden_us =
            timestamps.find(|&timestamp_us| self.count_required_edits(timestamp_us) > 0)?;
        Some(format!("it is predicted from the hidden picture with timestamp_us={hidden_us}"))
    }
}

/// Counts the ascending `bounds` up to `timestamp_us`.
fn count_reached(bounds: &[u64], timestamp_us: u64) -> usize {
    bounds.partition_point(|bound| *bound <= timestamp_us)
}
