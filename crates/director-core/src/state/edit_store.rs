//! The retained edit commands of a session.

use std::collections::BTreeSet;
use std::sync::Arc;

use imbl::ordmap::DiffItem;
use imbl::{OrdMap, OrdSet, Vector};
use serde::{Deserialize, Deserializer, Serialize, Serializer};
use trackmesh_protocol::edit::{Edit, EditOperation, Verdict};
use trackmesh_protocol::ids::{EditId, HostId, TrackId};
use trackmesh_protocol::manifest::Manifest;
use trackmesh_protocol::off_air::ONGOING;
use trackmesh_protocol::time::SessionTimestamp;

use super::Quirk;
use crate::RulesVersion;

/// Refused and cleared edits that stay readable.
const MAX_FINISHED_EDITS: usize = 1024;
/// A cleared edit stays active for this long after the clear's target, because a restarted
/// publisher's first frames may have been captured before that target.
const CLEARED_EDIT_RETENTION_US: u64 = 10_000_000;

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct EditRecord {
    pub edit: Edit,
    pub publisher: HostId,
    /// `HOST/TRACK`. The record may outlive the track.
    pub track_name: String,
    pub author: String,
    pub submitted_at: SessionTimestamp,
    /// If the verdict is indeterminate, the names of the hosts that may deliver a frame without it.
    #[serde(default)]
    pub exposed_hosts: Vec<String>,
}

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
#[serde(remote = "Self")]
pub struct EditStore {
    records: OrdMap<EditId, Arc<EditRecord>>,
    /// The edits that a restarted publisher needs: pending, in force or recently cleared.
    active: OrdMap<TrackId, OrdSet<EditId>>,
    pending: OrdSet<EditId>,
    /// The records that are not active, in the order in which they are evicted.
    finished: Vector<EditId>,
    last_id: EditId,
    /// Not stored: it follows from `active`.
    #[serde(skip)]
    clears: OrdMap<TrackId, ClearIndex>,
}

/// The active clears of one track.
#[derive(Clone, Debug, Default)]
struct ClearIndex {
    /// The edit that each names, and its own ID.
    edit_ids: OrdSet<(EditId, EditId)>,
    /// Those in force, by target and ID, with the edit that each ends.
    by_target: OrdMap<(SessionTimestamp, EditId), EditId>,
}

impl Serialize for EditStore {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        Self::serialize(self, serializer)
    }
}

impl<'de> Deserialize<'de> for EditStore {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        let mut store = Self::deserialize(deserializer)?;
        let records = store.active.values().flatten().filter_map(|id| store.records.get(id));
        for edit in Vec::from_iter(records.map(|record| record.edit)) {
            store.index_clear(&edit);
        }
        Ok(store)
    }
}

impl EditStore {
    pub fn get(&self, id: EditId) -> Option<&Arc<EditRecord>> {
        self.records.get(&id)
    }

    /// Lists the retained edits in order of ID.
    pub fn list_records(&self) -> impl DoubleEndedIterator<Item = &Arc<EditRecord>> {
        self.records.values()
    }

    /// Lists the records that `previous` lacks or has with other content, in order of ID. It does not
    /// read the parts that both stores share.
    pub fn list_changed_records<'a>(
        &'a self,
        previous: &'a Self,
    ) -> impl Iterator<Item = &'a Arc<EditRecord>> {
        previous.records.diff(&self.records).filter_map(|item| match item {
            DiffItem::Add(_, record) | DiffItem::Update { new: (_, record), .. } => Some(record),
            DiffItem::Remove(..) => None,
        })
    }

    /// Lists the edits that are pending in only one of the two stores.
    pub fn list_pending_changes<'a>(&'a self, previous: &'a Self) -> impl Iterator<Item = EditId> {
        use imbl::ordset::DiffItem::{Add, Remove};
        previous.pending.diff(&self.pending).map(|(Add(id) | Remove(id))| *id)
    }

    pub fn list_pending(&self) -> impl Iterator<Item = &Arc<EditRecord>> {
        self.pending.iter().map(|id| &self.records[id])
    }

    /// Lists the edits of `track` that are pending, in force or recently cleared, in order of ID.
    pub fn list_active(&self, track: TrackId) -> impl DoubleEndedIterator<Item = &Edit> {
        let ids = self.active.get(&track).into_iter().flat_map(|ids| ids.iter());
        ids.map(|id| &self.records[id].edit)
    }

    pub(super) fn find_active(&self, track: TrackId, id: EditId) -> Option<&Edit> {
        self.active.get(&track)?.contains(&id).then(|| &self.records[&id].edit)
    }

    /// Returns the latest `clear` that is pending or in force and names the edit `id`. No other has
    /// an earlier target.
    pub(super) fn find_latest_clear(&self, track: TrackId, id: EditId) -> Option<&Edit> {
        let (edit_id, clear_id) =
            self.clears.get(&track)?.edit_ids.get_prev(&(id, EditId(u64::MAX)))?;
        (*edit_id == id).then(|| &self.records[clear_id].edit)
    }

    /// Lists the last capture time that each edit of `track` hides.
    pub(super) fn list_hiding_ends(
        &self,
        track: TrackId,
    ) -> impl Iterator<Item = SessionTimestamp> {
        let hiding = self.list_active(track).filter(|edit| edit.operation.hides_content());
        hiding.filter_map(move |edit| {
            let clear = self.find_latest_clear(track, edit.id);
            let Some((clear, target)) =
                clear.zip(clear.and_then(|it| it.verdict.effective_target()))
            else {
                return Some(ONGOING);
            };
            let is_canceled = edit.target >= Some(target);
            (!is_canceled).then_some(clear.min_target.unwrap_or(target))
        })
    }

    pub(super) fn count_records(&self) -> usize {
        self.records.len()
    }

    /// Returns whether `track` has at least `count` edits, other than clears, that no clear has
    /// ended by `now`.
    pub(super) fn has_uncleared_edits(
        &self,
        now: SessionTimestamp,
        track: TrackId,
        count: usize,
    ) -> bool {
        let clear_count = self.clears.get(&track).map_or(0, |clears| clears.edit_ids.len());
        let edit_count = self.active.get(&track).map_or(0, OrdSet::len) - clear_count;
        let Some(excess_count) = edit_count.checked_sub(count) else { return false };
        let due_clears = self.list_clears(track, SessionTimestamp(now.0.saturating_add(1)));
        // Several clears can name one edit.
        let mut ended_ids = BTreeSet::new();
        let mut ended = due_clears
            .filter(|(_, id)| self.find_active(track, *id).is_some() && ended_ids.insert(*id));
        ended.nth(excess_count).is_none()
    }

    /// Lists the ID of each `clear` in force with a target before `end`, and the edit that it ends.
    fn list_clears(
        &self,
        track: TrackId,
        end: SessionTimestamp,
    ) -> impl Iterator<Item = (EditId, EditId)> {
        let clears = self.clears.get(&track).into_iter();
        let entries = clears.flat_map(move |clears| clears.by_target.range(..(end, EditId(0))));
        entries.map(|((_, id), edit_id)| (*id, *edit_id))
    }

    pub(super) fn get_next_id(&self) -> EditId {
        EditId(self.last_id.0 + 1)
    }

    pub(super) fn skip_ids_through(&mut self, id: EditId) {
        self.last_id = self.last_id.max(id);
    }

    /// Inserts the next edit, or replaces a pending one, and prunes the edits of its track.
    pub(super) fn upsert(
        &mut self,
        rules_version: RulesVersion,
        now: SessionTimestamp,
        record: EditRecord,
    ) {
        let edit @ Edit { id, track, verdict, .. } = record.edit;
        if self.records.insert(id, Arc::new(record)).is_none() {
            self.skip_ids_through(id);
            self.active.entry(track).or_default().insert(id);
        }
        if self.find_active(track, id).is_some() {
            self.index_clear(&edit);
        }
        match verdict {
            Verdict::Pending => self.pending.insert(id),
            _ => self.pending.remove(&id),
        };
        self.finish_edits(track, self.find_obsolete_edits(rules_version, now, &edit));
    }

    /// Removes the records of the pending edits that were submitted up to `timestamp`.
    pub(super) fn discard_pending_edits(&mut self, timestamp: SessionTimestamp) {
        let discarded = self.list_pending().filter(|record| record.submitted_at <= timestamp);
        self.discard_edits(Vec::from_iter(discarded.map(|record| record.edit)));
    }

    /// Removes the records of `edits`, whose true verdicts may be lost.
    pub(super) fn discard_edits(&mut self, edits: Vec<Edit>) {
        for Edit { id, track, .. } in edits {
            self.pending.remove(&id);
            self.finish_edits(track, vec![id]);
            self.records.remove(&id);
        }
        self.finished.retain(|id| self.records.contains_key(id));
    }

    fn index_clear(&mut self, edit: &Edit) {
        if let EditOperation::Clear { edit_id } = edit.operation {
            let clears = self.clears.entry(edit.track).or_default();
            clears.edit_ids.insert((edit_id, edit.id));
            if let Some(target) = edit.verdict.effective_target() {
                clears.by_target.insert((target, edit.id), edit_id);
            }
        }
    }

    /// A pending edit of a removed track stays active, because frames may show its verdict.
    pub(super) fn prune_removed_tracks(&mut self, manifest: &Manifest) {
        let active = self.active.clone();
        for &track in active.keys().filter(|track| !manifest.tracks.contains_key(track)) {
            let settled = self.list_active(track).filter(|edit| edit.verdict != Verdict::Pending);
            self.finish_edits(track, settled.map(|edit| edit.id).collect());
        }
    }

    /// Returns `changed` if it is refused, and each old clear of its track together with the edit
    /// that it ended. Their order, by the ID of the refused edit or the clear, is replicated state.
    ///
    /// The last old clear of hidden content stays, so that a restarted publisher knows from which
    /// capture time on it may show late input.
    fn find_obsolete_edits(
        &self,
        rules_version: RulesVersion,
        now: SessionTimestamp,
        changed: &Edit,
    ) -> Vec<EditId> {
        let cutoff = SessionTimestamp(now.0.saturating_sub(CLEARED_EDIT_RETENTION_US));
        let clears = self.list_clears(changed.track, cutoff);
        let mut pairs =
            Vec::from_iter(clears.filter(|(_, edit_id)| !self.pending.contains(edit_id)));
        let has_hidden_content = |(clear_id, edit_id): &&(EditId, EditId)| {
            let end = self.records[clear_id].edit.verdict.effective_target();
            self.find_active(changed.track, *edit_id).is_some_and(|edit| {
                edit.operation.hides_content() && edit.verdict.effective_target() < end
            })
        };
        if !rules_version.has_quirk(Quirk::UndelayedClears)
            && let Some(&(_, kept_id)) = pairs.iter().rfind(has_hidden_content)
        {
            pairs.retain(|(_, edit_id)| *edit_id != kept_id);
        }
        if matches!(changed.verdict, Verdict::Refused(_)) {
            pairs.push((changed.id, changed.id));
        }
        pairs.sort_unstable();
        pairs.into_iter().flat_map(|(id, edit_id)| [edit_id, id]).collect()
    }

    fn finish_edits(&mut self, track: TrackId, ids: Vec<EditId>) {
        let Some(active) = self.active.get_mut(&track) else { return };
        for id in ids.into_iter().filter(|id| active.remove(id).is_some()) {
            self.finished.push_back(id);
            let edit = &self.records[&id].edit;
            if let EditOperation::Clear { edit_id } = edit.operation
                && let Some(clears) = self.clears.get_mut(&track)
            {
                clears.edit_ids.remove(&(edit_id, id));
                if let Some(target) = edit.verdict.effective_target() {
                    clears.by_target.remove(&(target, id));
                }
            }
        }
        if active.is_empty() {
            self.active.remove(&track);
            self.clears.remove(&track);
        }
        while self.finished.len() > MAX_FINISHED_EDITS
            && let Some(oldest) = self.finished.pop_front()
        {
            self.records.remove(&oldest);
        }
    }
}
