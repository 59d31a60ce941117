//! Scheduled edit commands, and the state that turns a scheduled `clear` into a request.

use std::collections::BTreeMap;

use trackmesh_checker::{EditCommand, EditEffect, EditVerdict, Event, TrackIndex};
use trackmesh_director_core::EditTarget as RequestTarget;
use trackmesh_protocol::edit::EditOperation;
use trackmesh_protocol::ids::EditId;
use trackmesh_protocol::time::SessionTimestamp;

use super::{Action, Workload};

/// The time after which the crew repeats a refused `clear`.
const CLEAR_RETRY_DELAY_US: i64 = 1_000_000;

#[derive(Clone, Copy, Debug, PartialEq)]
pub struct ScheduledEdit {
    pub command: u32,
    pub track: TrackIndex,
    pub target: EditTarget,
    pub action: EditAction,
}

#[derive(Clone, Copy, Debug, PartialEq)]
pub enum EditTarget {
    NextFrame,
    /// The publisher's session time at submission plus this; negative for a late command.
    LeadUs(i64),
    /// This long after the request, which the director converts to a timestamp.
    OffsetUs(i64),
}

#[derive(Clone, Copy, Debug, PartialEq)]
pub enum EditAction {
    Apply(EditOperation),
    /// Ends the edit of an earlier command.
    Clear {
        command: u32,
    },
}

impl Workload {
    /// Lists the scheduled edit commands with their times.
    pub fn list_edits(&self) -> impl Iterator<Item = (i64, ScheduledEdit)> {
        self.timeline.iter().filter_map(|timed_action| match timed_action.action {
            Action::Edit(edit) => Some((timed_action.time_us, edit)),
            _ => None,
        })
    }
}

/// Remembers the edit IDs that the director assigned to commands.
#[derive(Debug, Default)]
pub struct EditTracker {
    /// `None` for a refused command. A `clear` removes the entry of its edit.
    answers: BTreeMap<u32, Option<EditId>>,
    /// By the command to clear, which has no final verdict yet.
    deferred_clears: BTreeMap<u32, ScheduledEdit>,
    /// The `clear` commands without a final verdict, each with the ID of its edit.
    submitted_clears: BTreeMap<u32, (ScheduledEdit, EditId)>,
    /// Those that had none at a restore.
    discarded_clears: Vec<u32>,
    /// A repeated `clear` is a new command, whose number follows this one.
    last_command: u32,
    has_timeline_ended: bool,
}

impl EditTracker {
    pub fn new(workload: &Workload) -> Self {
        let last_command = workload.list_edits().map(|(_, edit)| edit.command).max().unwrap_or(0);
        Self { last_command, ..Self::default() }
    }

    /// Records the submission, and returns the operation and target to submit at the publisher's
    /// session time `now`. Returns `None` for a `clear` whose edit was refused or has no verdict yet.
    pub fn prepare_edit(
        &mut self,
        edit: ScheduledEdit,
        now: SessionTimestamp,
        mut record_event: impl FnMut(Event),
    ) -> Option<(EditOperation, RequestTarget)> {
        let operation = match edit.action {
            EditAction::Apply(operation) => operation,
            EditAction::Clear { command } => {
                let Some(edit_id) = self.answers.remove(&command) else {
                    self.deferred_clears.insert(command, edit);
                    return None;
                };
                let edit_id = edit_id?;
                self.submitted_clears.insert(edit.command, (edit, edit_id));
                EditOperation::Clear { edit_id }
            }
        };
        let ScheduledEdit { command, track, .. } = edit;
        let (target, target_timestamp_us) = match edit.target {
            EditTarget::NextFrame => (RequestTarget::NextFrame, None),
            EditTarget::LeadUs(lead_us) => {
                let timestamp_us = now.0.saturating_add_signed(lead_us);
                (RequestTarget::Timestamp(SessionTimestamp(timestamp_us)), Some(timestamp_us))
            }
            EditTarget::OffsetUs(offset_us) => {
                record_event(Event::EditOffsetRequested { command, offset_us });
                (RequestTarget::Offset(offset_us), None)
            }
        };
        let effect = match operation {
            EditOperation::Clear { edit_id } => EditEffect::Clear { edit_id: edit_id.0 },
            EditOperation::Blank | EditOperation::Mute => EditEffect::RemovePayload,
            _ => EditEffect::Annotate,
        };
        let command = EditCommand { command, track, target_timestamp_us, effect };
        record_event(Event::EditSubmitted(Box::new(command)));
        Some((operation, target))
    }

    /// Cancels the `clear` of each edit so far, because a restore has discarded those edits.
    pub fn discard_edits(&mut self) {
        self.answers.clear();
        self.deferred_clears.clear();
        self.discarded_clears.extend(std::mem::take(&mut self.submitted_clears).into_keys());
    }

    pub fn is_discarded_clear(&self, command: u32) -> bool {
        self.discarded_clears.contains(&command)
    }

    /// Stops repeating refused `clear` commands, because no publisher returns after the timeline.
    pub fn end_timeline(&mut self) {
        self.has_timeline_ended = true;
    }

    /// Returns the `clear` that waited for this verdict, or that repeats a refused one, with the
    /// delay in microseconds after which to pass it to `prepare_edit`.
    pub fn record_verdict(
        &mut self,
        command: u32,
        edit_id: EditId,
        verdict: EditVerdict,
    ) -> Option<(i64, ScheduledEdit)> {
        let answer = match verdict {
            EditVerdict::Pending => return None,
            EditVerdict::TooLate | EditVerdict::PublisherUnavailable => None,
            EditVerdict::Accepted { .. } | EditVerdict::Indeterminate { .. } => Some(edit_id),
        };
        let Some((clear, uncleared_id)) = self.submitted_clears.remove(&command) else {
            self.answers.insert(command, answer);
            return self.deferred_clears.remove(&command).map(|clear| (0, clear));
        };
        let (None, EditAction::Clear { command }) = (answer, clear.action) else { return None };
        self.answers.insert(command, Some(uncleared_id));
        self.last_command += 1;
        let retry =
            ScheduledEdit { command: self.last_command, target: EditTarget::NextFrame, ..clear };
        (!self.has_timeline_ended).then_some((CLEAR_RETRY_DELAY_US, retry))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_refused_clear_is_repeated_only_until_the_timeline_ends() {
        let mut tracker = EditTracker { last_command: 1, ..EditTracker::default() };
        tracker.record_verdict(0, EditId(1), EditVerdict::Accepted { target_timestamp_us: 0 });
        let refuse_clear = |tracker: &mut EditTracker, clear: ScheduledEdit| {
            tracker.prepare_edit(clear, SessionTimestamp(0), drop).unwrap();
            tracker.record_verdict(clear.command, EditId(2), EditVerdict::PublisherUnavailable)
        };
        let action = EditAction::Clear { command: 0 };
        let clear = ScheduledEdit { command: 1, track: 0, target: EditTarget::NextFrame, action };
        let (_, retry) = refuse_clear(&mut tracker, clear).unwrap();
        tracker.end_timeline();
        assert_eq!(refuse_clear(&mut tracker, retry), None);
    }
}
