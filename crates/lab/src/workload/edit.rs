//! Scheduled edit commands, and the state that turns a scheduled `clear` into a request.

use std::collections::{BTreeMap, BTreeSet};

use trackmesh_checker::{EditCommand, EditEffect, EditVerdict, Event, TrackIndex};
use trackmesh_protocol::edit::EditOperation;
use trackmesh_protocol::ids::EditId;
use trackmesh_protocol::time::SessionTimestamp;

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
}

#[derive(Clone, Copy, Debug, PartialEq)]
pub enum EditAction {
    Apply(EditOperation),
    /// Ends the edit of an earlier command.
    Clear {
        command: u32,
    },
}

/// Remembers the edit IDs that the director assigned to commands.
#[derive(Debug, Default)]
pub struct EditTracker {
    /// `None` for a refused command. A `clear` removes the entry of its edit.
    answers: BTreeMap<u32, Option<EditId>>,
    /// By the command to clear, which has no final verdict yet.
    deferred_clears: BTreeMap<u32, ScheduledEdit>,
    /// The `clear` commands without a final verdict.
    submitted_clears: BTreeSet<u32>,
}

impl EditTracker {
    /// Returns the operation and target to submit at the publisher's session time `now`, and the
    /// event to record. Returns `None` for a `clear` whose edit was refused or has no verdict yet.
    pub fn prepare_edit(
        &mut self,
        edit: ScheduledEdit,
        now: SessionTimestamp,
    ) -> Option<(EditOperation, Option<SessionTimestamp>, Event)> {
        let operation = match edit.action {
            EditAction::Apply(operation) => operation,
            EditAction::Clear { command } => {
                let Some(edit_id) = self.answers.remove(&command) else {
                    self.deferred_clears.insert(command, edit);
                    return None;
                };
                let edit_id = edit_id?;
                self.submitted_clears.insert(edit.command);
                EditOperation::Clear { edit_id }
            }
        };
        let target_timestamp_us = match edit.target {
            EditTarget::NextFrame => None,
            EditTarget::LeadUs(lead_us) => Some(now.0.saturating_add_signed(lead_us)),
        };
        let effect = match operation {
            EditOperation::Clear { edit_id } => EditEffect::Clear { edit_id: edit_id.0 },
            EditOperation::Blank | EditOperation::Mute => EditEffect::RemovePayload,
            _ => EditEffect::Annotate,
        };
        let command =
            EditCommand { command: edit.command, track: edit.track, target_timestamp_us, effect };
        let event = Event::EditSubmitted(Box::new(command));
        Some((operation, target_timestamp_us.map(SessionTimestamp), event))
    }

    /// Returns the `clear` that waited for this verdict, if any. Pass it to `prepare_edit` again.
    pub fn record_verdict(
        &mut self,
        command: u32,
        edit_id: EditId,
        verdict: EditVerdict,
    ) -> Option<ScheduledEdit> {
        let answer = match verdict {
            EditVerdict::Pending => return None,
            EditVerdict::TooLate | EditVerdict::PublisherUnavailable => None,
            EditVerdict::Accepted { .. } | EditVerdict::Indeterminate { .. } => Some(edit_id),
        };
        if !self.submitted_clears.remove(&command) {
            self.answers.insert(command, answer);
        }
        self.deferred_clears.remove(&command)
    }
}
