//! The retained edit commands of a session.

use std::sync::Arc;

use imbl::{OrdMap, OrdSet, Vector};
use serde::{Deserialize, Serialize};
use trackmesh_protocol::edit::{Edit, EditOperation, Verdict};
use trackmesh_protocol::ids::{EditId, HostId, TrackId};
use trackmesh_protocol::manifest::Manifest;
use trackmesh_protocol::time::SessionTimestamp;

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
pub struct EditStore {
    records: OrdMap<EditId, Arc<EditRecord>>,
    /// The edits that a restarted publisher needs: pending, in force or recently cleared.
    active: OrdMap<TrackId, Arc<Vec<EditId>>>,
    pending: OrdSet<EditId>,
    /// The records that are not active, in the order in which they are evicted.
    finished: Vector<EditId>,
    last_id: EditId,
}

impl EditStore {
    pub fn get(&self, id: EditId) -> Option<&Arc<EditRecord>> {
        self.records.get(&id)
    }

    /// Lists the retained edits in order of ID.
    pub fn list_records(&self) -> impl DoubleEndedIterator<Item = &Arc<EditRecord>> {
        self.records.values()
    }

    pub fn list_pending(&self) -> impl Iterator<Item = &Arc<EditRecord>> {
        self.pending.iter().map(|id| &self.records[id])
    }

    /// Lists the edits of `track` that are pending, in force or recently cleared, in order of ID.
    pub fn list_active(&self, track: TrackId) -> impl Iterator<Item = &Edit> {
        let ids = self.active.get(&track).into_iter().flat_map(|ids| ids.iter());
        ids.map(|id| &self.records[id].edit)
    }

    pub(super) fn get_next_id(&self) -> EditId {
        EditId(self.last_id.0 + 1)
    }

    pub(super) fn skip_ids_through(&mut self, id: EditId) {
        self.last_id = self.last_id.max(id);
    }

    /// Inserts the next edit, or replaces a pending one, and prunes the edits of its track.
    pub(super) fn upsert(&mut self, now: SessionTimestamp, record: EditRecord) {
        let Edit { id, track, verdict, .. } = record.edit;
        if self.records.insert(id, Arc::new(record)).is_none() {
            self.last_id = id;
            Arc::make_mut(self.active.entry(track).or_default()).push(id);
        }
        match verdict {
            Verdict::Pending => self.pending.insert(id),
            _ => self.pending.remove(&id),
        };
        self.finish_edits(track, self.find_obsolete_edits(now, track));
    }

    /// A pending edit of a removed track stays active, because frames may show its verdict.
    pub(super) fn prune_removed_tracks(&mut self, manifest: &Manifest) {
        let active = self.active.clone();
        for &track in active.keys().filter(|track| !manifest.tracks.contains_key(track)) {
            let settled = self.list_active(track).filter(|edit| edit.verdict != Verdict::Pending);
            self.finish_edits(track, settled.map(|edit| edit.id).collect());
        }
    }

    /// Returns the refused edits, and each old clear together with the edit that it ended.
    fn find_obsolete_edits(&self, now: SessionTimestamp, track: TrackId) -> Vec<EditId> {
        let cutoff = now.0.saturating_sub(CLEARED_EDIT_RETENTION_US);
        let mut obsolete = Vec::new();
        for edit in self.list_active(track) {
            if matches!(edit.verdict, Verdict::Refused(_)) {
                obsolete.push(edit.id);
            } else if let EditOperation::Clear { edit_id } = edit.operation
                && edit.verdict.effective_target().is_some_and(|target| target.0 < cutoff)
                && !self.pending.contains(&edit_id)
            {
                obsolete.extend([edit_id, edit.id]);
            }
        }
        obsolete
    }

    fn finish_edits(&mut self, track: TrackId, ids: Vec<EditId>) {
        let Some(active) = self.active.get_mut(&track) else { return };
        for id in ids {
            if let Ok(index) = active.binary_search(&id) {
                self.finished.push_back(Arc::make_mut(active).remove(index));
            }
        }
        if active.is_empty() {
            self.active.remove(&track);
        }
        while self.finished.len() > MAX_FINISHED_EDITS
            && let Some(oldest) = self.finished.pop_front()
        {
            self.records.remove(&oldest);
        }
    }
}
