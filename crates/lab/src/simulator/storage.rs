//! The data directory of a simulated replica: its vote, a snapshot and the log after it.

use std::sync::Arc;

use anyhow::Result;
use trackmesh_director_core::{Command, DirectorState, StorageSummary};
use trackmesh_protocol::codec::{decode, encode_stored};

/// Far below the product's interval, so that the log does not hide a leak in a test of the heap.
const SNAPSHOT_INTERVAL_ENTRIES: usize = 1000;

pub(super) type Term = u64;

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(super) struct LogId {
    pub term: Term,
    pub index: u64,
}

#[derive(Clone)]
pub(super) struct Entry {
    pub id: LogId,
    /// `None` in the first entry of a term.
    pub command: Option<Arc<Command>>,
}

#[derive(Clone, Default)]
pub(super) struct Storage {
    pub vote: Option<Term>,
    snapshot: DirectorState,
    /// The last entry that `snapshot` includes.
    snapshot_id: Option<LogId>,
    entries: Vec<Entry>,
    /// The length of the prefix of `entries` that survives a power loss.
    synced_count: usize,
    /// The length of the prefix that is known to be committed. At most `synced_count`.
    committed_count: usize,
}

impl Storage {
    /// Returns the storage of a new group that `trackmesh director restore` creates from `state`.
    pub fn restore_backup(mut state: DirectorState) -> Self {
        state.mark_restored();
        Self { snapshot: state, snapshot_id: Some(LogId { term: 0, index: 0 }), ..Self::default() }
    }

    pub fn get_last_log_id(&self) -> Option<LogId> {
        self.entries.last().map(|entry| entry.id).or(self.snapshot_id)
    }

    /// A replica with an empty data directory is a learner until a leader has replicated to it.
    pub fn is_voter(&self) -> bool {
        self.get_last_log_id().is_some()
    }

    pub fn get_summary(&self) -> StorageSummary<Term, LogId> {
        StorageSummary {
            vote: self.vote,
            last_log_id: self.get_last_log_id(),
            is_voter: self.is_voter(),
        }
    }

    pub fn append_entry(&mut self, entry: Entry) {
        self.entries.push(entry);
    }

    pub fn sync_entries(&mut self, last_id: LogId) {
        self.synced_count = self.synced_count.max(self.count_entries(last_id));
    }

    /// `id` must not be committed yet.
    pub fn has_synced_entry(&self, id: LogId) -> bool {
        self.entries[self.committed_count..self.synced_count].iter().any(|entry| entry.id == id)
    }

    pub fn drop_unsynced_entries(&mut self) {
        self.entries.truncate(self.synced_count);
    }

    pub fn list_uncommitted_commands(&self, last_id: LogId) -> Vec<Arc<Command>> {
        let entries = &self.entries[self.committed_count..self.count_entries(last_id)];
        entries.iter().filter_map(|entry| entry.command.clone()).collect()
    }

    /// `state` must be the result of the entries up to `last_id`, which must be synced.
    pub fn record_commit(&mut self, last_id: LogId, state: &DirectorState) {
        self.committed_count = self.count_entries(last_id);
        if self.committed_count >= SNAPSHOT_INTERVAL_ENTRIES {
            (self.snapshot, self.snapshot_id) = (state.clone(), Some(last_id));
            self.entries.drain(..self.committed_count);
            self.synced_count -= std::mem::take(&mut self.committed_count);
        }
    }

    /// Replays the committed entries on the snapshot. Both pass through the product's encoding
    /// here instead of on each write, which has the same result and costs less.
    pub fn load_state(&self) -> Result<DirectorState> {
        let mut state: DirectorState = decode(&encode_stored(&self.snapshot))?;
        let entries = self.entries[..self.committed_count].iter();
        for command in entries.filter_map(|entry| entry.command.as_deref()) {
            // The proposer has received the result.
            _ = state.apply_command(&decode(&encode_stored(command))?);
        }
        Ok(state)
    }

    fn count_entries(&self, last_id: LogId) -> usize {
        self.entries.partition_point(|entry| entry.id <= last_id)
    }
}

#[cfg(test)]
mod tests;
