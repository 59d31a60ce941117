//! The publisher's decisions on the edit commands of one track.

use std::collections::BTreeMap;

use trackmesh_protocol::edit::{AppliedEdit, Edit, Refusal, Verdict};
use trackmesh_protocol::ids::{EditId, Incarnation};
use trackmesh_protocol::time::SessionTimestamp;

use crate::edit_witness::refuse_if_late;
use crate::segment::find_ended_edits;

pub(super) struct EditLedger {
    incarnation: Incarnation,
    /// The greatest timestamp that this incarnation has sent.
    pub newest_timestamp: Option<SessionTimestamp>,
    /// Earlier incarnations may have sent frames up to this timestamp.
    pub inherited_timestamp: Option<SessionTimestamp>,
    /// In order of ID.
    in_force: Vec<AppliedEdit>,
    /// Decisions whose verdict is not committed yet.
    decisions: BTreeMap<EditId, Verdict>,
    /// Pending commands that an earlier incarnation may have accepted.
    pub inherited: BTreeMap<EditId, Edit>,
}

impl EditLedger {
    pub fn new(incarnation: Incarnation, inherited_timestamp: Option<SessionTimestamp>) -> Self {
        Self {
            incarnation,
            newest_timestamp: None,
            inherited_timestamp,
            in_force: Vec::new(),
            decisions: BTreeMap::new(),
            inherited: BTreeMap::new(),
        }
    }

    pub fn edits_in_force(&self) -> &[AppliedEdit] {
        &self.in_force
    }

    pub fn iter_decisions(&self) -> impl Iterator<Item = (EditId, Verdict)> {
        self.decisions.iter().map(|(id, verdict)| (*id, *verdict))
    }

    /// Applies the committed state of `edit`. Returns this host's decision while it is pending.
    ///
    /// No later frame can have a timestamp before `oldest_timestamp`.
    pub fn apply_edit(
        &mut self,
        edit: &Edit,
        oldest_timestamp: SessionTimestamp,
    ) -> Option<Verdict> {
        if edit.verdict != Verdict::Pending {
            self.decisions.remove(&edit.id);
            self.inherited.remove(&edit.id);
            self.enforce_verdict(edit, edit.verdict);
            return None;
        }
        if edit.incarnation != self.incarnation {
            self.inherited.insert(edit.id, *edit);
            return None;
        }
        let bound = self.newest_timestamp.max(self.inherited_timestamp);
        let after_bound = bound.map(|bound| SessionTimestamp(bound.0.saturating_add(1)));
        let target = edit.target.or(after_bound).unwrap_or(oldest_timestamp);
        let new_verdict = match refuse_if_late(target, self.newest_timestamp) {
            Some(refusal) => refusal,
            None if Some(target) <= bound => Verdict::Refused(Refusal::PublisherUnavailable),
            None => Verdict::Accepted { target },
        };
        let verdict = *self.decisions.entry(edit.id).or_insert(new_verdict);
        self.enforce_verdict(edit, verdict);
        Some(verdict)
    }

    fn enforce_verdict(&mut self, edit: &Edit, verdict: Verdict) {
        self.in_force.retain(|applied| applied.id != edit.id);
        if let Some(target_timestamp_us) = verdict.effective_target() {
            let index = self.in_force.partition_point(|applied| applied.id < edit.id);
            self.in_force.insert(
                index,
                AppliedEdit { id: edit.id, target_timestamp_us, operation: edit.operation },
            );
        }
    }

    /// Forgets the edits that a snapshot no longer lists.
    pub fn retain_edits(&mut self, is_listed: impl Fn(EditId) -> bool) {
        self.in_force.retain(|applied| is_listed(applied.id));
        self.decisions.retain(|id, _| is_listed(*id));
        self.inherited.retain(|id, _| is_listed(*id));
    }

    /// Returns an unsettled edit that may apply to a frame at `timestamp`.
    pub fn find_unsettled_edit(&self, timestamp: SessionTimestamp) -> Option<EditId> {
        self.inherited
            .iter()
            .find(|(_, edit)| edit.target.is_none_or(|target| target <= timestamp))
            .map(|(id, _)| *id)
    }

    /// Records a sent frame, and drops the edits that were cleared before `oldest_timestamp`.
    pub fn record_frame(
        &mut self,
        timestamp: SessionTimestamp,
        oldest_timestamp: SessionTimestamp,
    ) {
        self.newest_timestamp = self.newest_timestamp.max(Some(timestamp));
        // Subscribers infer an uncommitted decision from its presence in a segment.
        if self.decisions.is_empty() && self.inherited.is_empty() {
            let ended = find_ended_edits(&self.in_force, oldest_timestamp);
            self.in_force.retain(|applied| !ended.contains(&applied.id));
        }
    }
}
