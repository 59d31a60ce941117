//! Finds the edits that apply at a timestamp, without reading the others.

use std::collections::{BTreeMap, BTreeSet};

use trackmesh_protocol::edit::{AppliedEdit, EditOperation, EditSet};
use trackmesh_protocol::ids::EditId;
use trackmesh_protocol::time::SessionTimestamp;

const MIN_ID: EditId = EditId(0);
const MAX_ID: EditId = EditId(u64::MAX);

#[derive(Default)]
pub(super) struct EditTimeline {
    /// Includes each `clear`.
    edits: BTreeMap<EditId, AppliedEdit>,
    by_target: BTreeSet<(SessionTimestamp, EditId)>,
    /// For each `clear`: the edit that it ends, its target and its own ID.
    clears: BTreeSet<(EditId, SessionTimestamp, EditId)>,
    /// The timestamp at which `applied` holds.
    cursor: SessionTimestamp,
    applied: EditSet,
    /// The edits that `take_current_edits` has not passed yet, by target.
    unreported: BTreeSet<(SessionTimestamp, EditId)>,
}

impl EditTimeline {
    pub fn get_edit(&self, id: EditId) -> Option<&AppliedEdit> {
        self.edits.get(&id)
    }

    pub fn count_edits(&self) -> usize {
        self.edits.len()
    }

    pub fn iter_ids(&self) -> impl Iterator<Item = EditId> {
        self.edits.keys().copied()
    }

    /// Replaces any edit with the same ID.
    pub fn insert_edit(&mut self, edit: AppliedEdit) {
        self.remove_edit(edit.id);
        self.edits.insert(edit.id, edit);
        self.by_target.insert((edit.target_timestamp_us, edit.id));
        if let EditOperation::Clear { edit_id } = edit.operation {
            self.clears.insert((edit_id, edit.target_timestamp_us, edit.id));
        } else if edit.operation.hides_content() {
            self.unreported.insert((edit.target_timestamp_us, edit.id));
        }
        self.update_applied(get_affected_id(&edit));
    }

    pub fn remove_edit(&mut self, id: EditId) {
        let Some(edit) = self.edits.remove(&id) else { return };
        self.by_target.remove(&(edit.target_timestamp_us, id));
        self.unreported.remove(&(edit.target_timestamp_us, id));
        self.clears.remove(&(get_affected_id(&edit), edit.target_timestamp_us, id));
        self.update_applied(get_affected_id(&edit));
    }

    /// Returns the edits that apply at `timestamp`. It reads only the edits whose target lies
    /// between `timestamp` and that of the previous call.
    pub fn select_edits(&mut self, timestamp: SessionTimestamp) -> &EditSet {
        let previous = std::mem::replace(&mut self.cursor, timestamp);
        if previous != timestamp {
            let range = (previous.min(timestamp), MAX_ID)..=(previous.max(timestamp), MAX_ID);
            let passed =
                self.by_target.range(range).map(|(_, id)| get_affected_id(&self.edits[id]));
            for id in Vec::from_iter(passed) {
                self.update_applied(id);
            }
        }
        &self.applied
    }

    /// Returns the edits that apply at `timestamp`, and those that have hidden content only since
    /// the previous call, so that no edit is too short for a held picture.
    pub fn take_current_edits(&mut self, timestamp: SessionTimestamp) -> EditSet {
        let mut edits = self.select_edits(timestamp).clone();
        let started = Vec::from_iter(self.unreported.extract_if(..=(timestamp, MAX_ID), |_| true));
        let uncanceled = started.iter().filter(|(target, id)| !self.is_cleared(*id, *target));
        edits.extend(uncanceled.map(|(_, id)| self.edits[id]));
        edits
    }

    fn is_cleared(&self, id: EditId, timestamp: SessionTimestamp) -> bool {
        let range = (id, SessionTimestamp(0), MIN_ID)..=(id, timestamp, MAX_ID);
        self.clears.range(range).next().is_some()
    }

    fn update_applied(&mut self, id: EditId) {
        let edit = self.edits.get(&id).filter(|edit| {
            edit.target_timestamp_us <= self.cursor
                && !matches!(edit.operation, EditOperation::Clear { .. })
                && !self.is_cleared(id, self.cursor)
        });
        match edit {
            Some(edit) => self.applied.insert(*edit),
            None => self.applied.remove(id),
        }
    }
}

/// Returns the edit that starts or ends at the target of `edit`.
fn get_affected_id(edit: &AppliedEdit) -> EditId {
    match edit.operation {
        EditOperation::Clear { edit_id } => edit_id,
        _ => edit.id,
    }
}
