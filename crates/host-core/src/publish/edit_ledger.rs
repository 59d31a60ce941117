//! The publisher's decisions on the edit commands of one track.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Bound::{Excluded, Unbounded};
use std::time::Duration;

use trackmesh_protocol::edit::{AppliedEdit, Edit, EditOperation, Refusal, Verdict};
use trackmesh_protocol::ids::{EditId, Incarnation, TrackId};
use trackmesh_protocol::time::SessionTimestamp;

use super::compute_oldest_timestamp;
use crate::edit_log::EditChange;
use crate::edit_witness::refuse_if_late;

/// An edit enters the log this long before its target, so that many with one target arrive in time.
const LOOKAHEAD_US: u64 = 30_000_000;
/// Replaces the target in `scheduled`, so that the edit enters the log before the next frame.
const DUE_AT_ONCE: SessionTimestamp = SessionTimestamp(0);
/// The edits that one call of `take_background_changes` inserts, and the least that it removes.
const BACKGROUND_EDIT_COUNT: usize = 20;
/// That call removes at most this fraction of the clears, so that removal keeps up with any rate.
const REMOVAL_DIVISOR: usize = 64;
/// Input that is further behind than this many clears is withheld, instead of keeping their masks.
const MAX_ENDED_EDIT_COUNT: usize = 1024;
/// How far B-frames or the encoder of another rendition usually put a frame behind an earlier one.
const MAX_REORDER_US: u64 = 400_000;
/// The same for a frame that is known to be a B-frame, at any frame rate.
const MAX_B_FRAME_REORDER_US: u64 = 2_000_000;

/// The start of next-frame edits that hide content, and that got a target in the future.
struct DelayedStart {
    /// When the first of them was decided.
    decided_at: SessionTimestamp,
    /// Whether a frame has shown that reordering does not explain the target.
    has_withheld_frame: bool,
}

/// An edit that hid content, and that a `clear` ends.
struct EndedEdit {
    /// The capture time from which content may be shown. The clear's target is no earlier.
    ended_at: SessionTimestamp,
    /// False if `ended_at` is a frame timestamp that the crew has named.
    is_real_time: bool,
    /// `Blank` if the edit also stands for earlier ones, which are no longer known.
    operation: EditOperation,
}

pub(crate) struct EditLedger {
    incarnation: Incarnation,
    /// The greatest timestamp that this incarnation has sent.
    pub newest_timestamp: Option<SessionTimestamp>,
    /// Earlier incarnations may have sent frames up to this timestamp.
    pub inherited_timestamp: Option<SessionTimestamp>,
    /// Includes scheduled edits and each `clear`.
    in_force: BTreeMap<EditId, AppliedEdit>,
    /// The edits of `in_force` whose committed verdict is indeterminate.
    indeterminate: BTreeSet<EditId>,
    /// The edits of `in_force` that are not in the log yet, by target.
    scheduled: BTreeSet<(SessionTimestamp, EditId)>,
    /// Each `clear` of `in_force` by target, with the edit that it ends.
    clears: BTreeMap<(SessionTimestamp, EditId), EditId>,
    /// The greatest target of a `clear` that has left `clears`, unless its edit never started.
    newest_removed_clear: Option<SessionTimestamp>,
    /// By the target and the ID of the `clear`. An entry outlasts both edits.
    ended: BTreeMap<(SessionTimestamp, EditId), EndedEdit>,
    /// The last hidden capture time that `ended` lacks, as that of an earlier track or epoch.
    pub inherited_hiding_end: Option<SessionTimestamp>,
    /// How far the timestamps of the track's input are expected to be past its capture times.
    pub input_delay: Duration,
    /// The edits that are still in the log and no longer in `in_force`.
    removed: Vec<EditId>,
    /// Decisions whose verdict is not committed yet.
    decisions: BTreeMap<EditId, Verdict>,
    /// Pending commands that an earlier incarnation may have accepted.
    inherited: BTreeMap<EditId, Edit>,
    /// By target.
    delayed_targets: BTreeMap<SessionTimestamp, DelayedStart>,
}

impl EditLedger {
    pub fn new(incarnation: Incarnation, inherited_timestamp: Option<SessionTimestamp>) -> Self {
        Self {
            incarnation,
            newest_timestamp: None,
            inherited_timestamp,
            in_force: BTreeMap::new(),
            indeterminate: BTreeSet::new(),
            scheduled: BTreeSet::new(),
            clears: BTreeMap::new(),
            newest_removed_clear: None,
            ended: BTreeMap::new(),
            inherited_hiding_end: None,
            input_delay: Duration::ZERO,
            removed: Vec::new(),
            decisions: BTreeMap::new(),
            inherited: BTreeMap::new(),
            delayed_targets: BTreeMap::new(),
        }
    }

    /// Keeps what the ledger of the previous incarnation knew of hidden capture times.
    pub fn inherit_ended_edits(&mut self, previous: Self) {
        (self.ended, self.inherited_hiding_end) = (previous.ended, previous.inherited_hiding_end);
    }

    pub fn iter_decisions(&self) -> impl Iterator<Item = (EditId, Verdict)> {
        self.decisions.iter().map(|(id, verdict)| (*id, *verdict))
    }

    /// Applies the committed state of `edit`. Returns this host's decision while it is pending.
    pub fn apply_edit(&mut self, edit: &Edit, session_time: SessionTimestamp) -> Option<Verdict> {
        let oldest_timestamp = compute_oldest_timestamp(session_time);
        if edit.verdict != Verdict::Pending {
            self.decisions.remove(&edit.id);
            self.inherited.remove(&edit.id);
            self.enforce_verdict(edit, edit.verdict, session_time);
            if matches!(edit.verdict, Verdict::Indeterminate { .. }) {
                self.indeterminate.insert(edit.id);
            }
            // A snapshot also lists the edits that have ended recently.
            if let EditOperation::Clear { edit_id } = edit.operation
                && let Some(target) = edit.verdict.effective_target()
                && target < compute_min_timestamp(oldest_timestamp)
                && self.is_committed(edit_id)
            {
                self.remove_edit(edit.id);
                self.remove_edit(edit_id);
            }
            return None;
        }
        if edit.incarnation != self.incarnation {
            self.inherited.insert(edit.id, *edit);
            return None;
        }
        let bound = self.newest_timestamp.max(self.inherited_timestamp);
        let after_bound = bound.map(|bound| SessionTimestamp(bound.0.saturating_add(1)));
        let min_target = edit.min_target.map_or(oldest_timestamp, |it| it.max(session_time));
        let requested = edit.target.unwrap_or(after_bound.unwrap_or_default().max(min_target));
        // Subscribers infer a refusal from the requested target, so the delay rescues no late `clear`.
        let new_verdict = match refuse_if_late(requested, self.newest_timestamp) {
            Some(refusal) => refusal,
            None if Some(requested) <= bound => Verdict::Refused(Refusal::PublisherUnavailable),
            None if edit.min_target.is_some()
                && self.find_hiding_operation(edit, requested).is_some() =>
            {
                let delay_us = self.input_delay.as_micros() as u64;
                Verdict::Accepted { target: SessionTimestamp(requested.0.saturating_add(delay_us)) }
            }
            None => Verdict::Accepted { target: requested },
        };
        let verdict = *self.decisions.entry(edit.id).or_insert(new_verdict);
        self.enforce_verdict(edit, verdict, session_time);
        Some(verdict)
    }

    /// If `clear` ends an edit that hides content before `end`, returns that edit's operation.
    fn find_hiding_operation(&self, clear: &Edit, end: SessionTimestamp) -> Option<EditOperation> {
        let EditOperation::Clear { edit_id } = clear.operation else { return None };
        let (operation, start) = match self.in_force.get(&edit_id) {
            Some(edit) => (edit.operation, Some(edit.target_timestamp_us)),
            None => self.inherited.get(&edit_id).map(|edit| (edit.operation, edit.target))?,
        };
        // Before its target, a next-frame edit already covers what is captured. So does an edit that
        // starts where another ends, as a moved mask does.
        let is_in_effect = start.is_none_or(|start| {
            let mut ended = self.ended.range((start, EditId(0))..=(start, EditId(u64::MAX)));
            start < end
                || self.delayed_targets.contains_key(&start)
                || ended.any(|((_, id), _)| *id != clear.id)
        });
        (operation.hides_content() && is_in_effect).then_some(operation)
    }

    fn enforce_verdict(&mut self, edit: &Edit, verdict: Verdict, session_time: SessionTimestamp) {
        let Edit { id, operation, .. } = *edit;
        let applied = (verdict.effective_target()).map(|target_timestamp_us| AppliedEdit {
            id,
            target_timestamp_us,
            operation,
        });
        if self.in_force.get(&id) == applied.as_ref() {
            return;
        }
        // A `clear` can be saved long after its `min_target`, and an indeterminate one starts there.
        let is_indeterminate = matches!(verdict, Verdict::Indeterminate { .. });
        let known = is_indeterminate.then(|| self.ended.iter().rfind(|((_, it), _)| *it == id));
        let learned_at = known.flatten().map_or(session_time, |(_, it)| it.ended_at);
        if let Some(previous) = self.in_force.get(&id) {
            self.ended.remove(&(previous.target_timestamp_us, id));
        }
        self.remove_edit(id);
        let Some(applied) = applied else { return };
        self.in_force.insert(id, applied);
        // Subscribers infer a refusal from a frame at the requested target whose log lacks the edit.
        let is_postponed = edit.target.is_some_and(|it| it < applied.target_timestamp_us);
        self.scheduled
            .insert((if is_postponed { DUE_AT_ONCE } else { applied.target_timestamp_us }, id));
        if let EditOperation::Clear { edit_id } = operation {
            let target = applied.target_timestamp_us;
            self.clears.insert((target, id), edit_id);
            if let Some(operation) = self.find_hiding_operation(edit, target) {
                // The directors list only the last of the old clears.
                let is_inherited = edit.incarnation != self.incarnation;
                let operation = if is_inherited { EditOperation::Blank } else { operation };
                let end = edit.min_target.map_or(target, |it| it.max(learned_at));
                if is_indeterminate && end > target {
                    self.inherited_hiding_end = self.inherited_hiding_end.max(Some(end));
                }
                let is_real_time = edit.min_target.is_some();
                self.ended.entry((target, id)).or_insert(EndedEdit {
                    ended_at: end.min(target),
                    is_real_time,
                    operation,
                });
            }
        } else if edit.target.is_none()
            && applied.target_timestamp_us > session_time
            && !matches!(operation, EditOperation::Gain { .. })
        {
            let start = DelayedStart { decided_at: session_time, has_withheld_frame: false };
            self.delayed_targets.entry(applied.target_timestamp_us).or_insert(start);
        }
    }

    /// Remove a `clear` before the edit that it ends.
    fn remove_edit(&mut self, id: EditId) {
        let Some(edit) = self.in_force.remove(&id) else { return };
        self.indeterminate.remove(&id);
        if let Some(edit_id) = self.clears.remove(&(edit.target_timestamp_us, id))
            && self.starts_before(edit_id, edit.target_timestamp_us)
        {
            self.newest_removed_clear =
                self.newest_removed_clear.max(Some(edit.target_timestamp_us));
        }
        if ![edit.target_timestamp_us, DUE_AT_ONCE]
            .iter()
            .any(|it| self.scheduled.remove(&(*it, id)))
        {
            self.removed.push(id);
        }
    }

    /// Returns whether an edit may have ended after `first` and at or before `last`.
    pub fn has_clear_between(&self, first: SessionTimestamp, last: SessionTimestamp) -> bool {
        let later_clears = self.clears.range((first, EditId(u64::MAX))..);
        let mut clears = later_clears.take_while(|((target, _), _)| *target <= last);
        self.newest_removed_clear.max(self.inherited_hiding_end) > Some(first)
            || clears.any(|((target, _), edit_id)| self.starts_before(*edit_id, *target))
    }

    /// Lists the operations that have ended by `timestamp`, and still applied to a frame that was
    /// captured at `captured_at` and could have reached the host at `arrived_at`.
    pub fn iter_ended_operations(
        &self,
        [captured_at, arrived_at]: [SessionTimestamp; 2],
        timestamp: SessionTimestamp,
    ) -> impl Iterator<Item = EditOperation> {
        let later = self.ended.range((captured_at, EditId(u64::MAX))..);
        (later.take_while(move |((target, _), _)| *target <= timestamp))
            .filter(move |(_, it)| {
                it.ended_at > if it.is_real_time { captured_at } else { arrived_at }
            })
            .map(|(_, edit)| edit.operation)
            .chain((self.inherited_hiding_end > Some(captured_at)).then_some(EditOperation::Blank))
    }

    /// Returns the last capture time up to `limit` from which a `clear` has shown hidden content.
    pub fn find_last_clear(&self, limit: SessionTimestamp) -> Option<SessionTimestamp> {
        let ends = self.ended.values().map(|edit| edit.ended_at).chain(self.inherited_hiding_end);
        ends.filter(|end| *end <= limit).max()
    }

    /// Returns the last capture time that an edit has hidden, if the track ends at `removed_at`.
    pub fn find_end_of_hiding(&self, removed_at: SessionTimestamp) -> Option<SessionTimestamp> {
        let in_force = self.in_force.values().map(|edit| edit.operation);
        let mut operations = in_force.chain(self.inherited.values().map(|edit| edit.operation));
        let is_hiding = operations.any(|operation| operation.hides_content());
        is_hiding.then_some(removed_at).or(self.find_last_clear(removed_at))
    }

    fn starts_before(&self, id: EditId, timestamp: SessionTimestamp) -> bool {
        self.in_force.get(&id).is_some_and(|edit| edit.target_timestamp_us < timestamp)
    }

    /// Lists the edits, other than clears, that no committed `clear` has ended by `timestamp`.
    pub fn list_uncleared_edits(
        &self,
        track: TrackId,
        timestamp: SessionTimestamp,
    ) -> impl Iterator<Item = Edit> {
        let cleared: BTreeSet<_> = (self.clears.range(..=(timestamp, EditId(u64::MAX))))
            .filter(|((_, clear_id), _)| self.is_committed(*clear_id))
            .map(|(_, edit_id)| *edit_id)
            .collect();
        let uncleared = self.in_force.values().filter(move |edit| {
            !matches!(edit.operation, EditOperation::Clear { .. }) && !cleared.contains(&edit.id)
        });
        uncleared.map(move |&AppliedEdit { id, target_timestamp_us: target, operation }| {
            let verdict = if self.is_committed(id) && !self.indeterminate.contains(&id) {
                Verdict::Accepted { target }
            } else {
                Verdict::Indeterminate { target }
            };
            let incarnation = self.incarnation;
            Edit {
                id,
                track,
                incarnation,
                target: Some(target),
                operation,
                verdict,
                min_target: None,
            }
        })
    }

    fn is_committed(&self, id: EditId) -> bool {
        !self.decisions.contains_key(&id) && !self.inherited.contains_key(&id)
    }

    /// Forgets the edits that a snapshot no longer lists.
    pub fn retain_edits(&mut self, is_listed: impl Fn(EditId) -> bool) {
        for id in Vec::from_iter(self.in_force.keys().rev().copied().filter(|id| !is_listed(*id))) {
            self.remove_edit(id);
        }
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

    /// Returns the target of a next-frame edit if a frame at `timestamp` was captured after the
    /// command, and still precedes that target. The frame may neither have the edit nor be shown.
    pub fn find_delayed_target(
        &self,
        timestamp: SessionTimestamp,
        session_time: SessionTimestamp,
        is_b_frame: bool,
    ) -> Option<SessionTimestamp> {
        let max_reorder_us = if is_b_frame { MAX_B_FRAME_REORDER_US } else { MAX_REORDER_US };
        let mut later = self.delayed_targets.range((Excluded(timestamp), Unbounded));
        let found = later.find(|(target, start)| {
            let is_reordered = !start.has_withheld_frame
                && target.0 - timestamp.0 <= max_reorder_us
                && session_time.0.saturating_sub(start.decided_at.0) <= max_reorder_us;
            timestamp > start.decided_at && !is_reordered
        });
        found.map(|(target, _)| *target)
    }

    /// Records that a frame was withheld for a result of `find_delayed_target`.
    pub fn record_withheld_frame(&mut self, target: SessionTimestamp) {
        self.delayed_targets.entry(target).and_modify(|start| start.has_withheld_frame = true);
    }

    /// Records a frame, and returns the changes that the log needs before it.
    pub fn record_frame(&mut self, timestamp: SessionTimestamp) -> Vec<EditChange> {
        self.newest_timestamp = self.newest_timestamp.max(Some(timestamp));
        self.take_changes(timestamp, usize::MAX)
    }

    /// Returns the edits that are due at `session_time`, and a bounded number of those that are near
    /// or have ended. No later frame can have a timestamp before `oldest_timestamp`.
    pub fn take_background_changes(
        &mut self,
        session_time: SessionTimestamp,
        oldest_timestamp: SessionTimestamp,
    ) -> Vec<EditChange> {
        let ended = self.clears.range(..(compute_min_timestamp(oldest_timestamp), EditId(0)));
        let pairs = ended
            .map(|((_, clear_id), edit_id)| [*clear_id, *edit_id])
            // Subscribers infer an uncommitted decision from its presence in the log.
            .filter(|pair| pair.iter().all(|id| self.is_committed(*id)))
            .take(BACKGROUND_EDIT_COUNT.max(self.clears.len() / REMOVAL_DIVISOR));
        for id in Vec::from_iter(pairs.flatten()) {
            self.remove_edit(id);
        }
        self.merge_oldest_ended_edits(oldest_timestamp);
        self.delayed_targets.retain(|target, _| *target >= oldest_timestamp);
        let mut changes = self.take_changes(session_time, usize::MAX);
        let near_timestamp = SessionTimestamp(session_time.0.saturating_add(LOOKAHEAD_US));
        changes.extend(self.take_changes(near_timestamp, BACKGROUND_EDIT_COUNT));
        changes
    }

    /// Bounds `ended`, apart from the clears that are still in `clears`.
    fn merge_oldest_ended_edits(&mut self, oldest_timestamp: SessionTimestamp) {
        while self.ended.len() > MAX_ENDED_EDIT_COUNT + self.clears.len()
            && self.ended.keys().nth(1).is_some_and(|(target, _)| *target < oldest_timestamp)
            && let Some((_, oldest)) = self.ended.pop_first()
            && let Some(next) = self.ended.values_mut().next()
        {
            next.ended_at = next.ended_at.max(oldest.ended_at);
            (next.is_real_time, next.operation) = (true, EditOperation::Blank);
        }
    }

    /// Returns all removals, and up to `max_count` insertions with a target up to `max_target`.
    fn take_changes(&mut self, max_target: SessionTimestamp, max_count: usize) -> Vec<EditChange> {
        let due = self.scheduled.extract_if(..=(max_target, EditId(u64::MAX)), |_| true);
        let insertions = due.take(max_count).map(|(_, id)| EditChange::Insert(self.in_force[&id]));
        self.removed.drain(..).map(EditChange::Remove).chain(insertions).collect()
    }
}

/// Returns the timestamp before which no frame is still in transit, with a second to spare.
pub(super) fn compute_min_timestamp(oldest_timestamp: SessionTimestamp) -> SessionTimestamp {
    SessionTimestamp(oldest_timestamp.0.saturating_sub(1_000_000))
}
