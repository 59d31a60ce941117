//! Durable state of a replica: the Raft log and the latest snapshot.
//!
//! They are in separate redb databases because a database has one writer at a time, and writing a
//! snapshot must not delay a commit.

mod disk;
mod log_database;
mod log_store;
mod snapshot_store;
mod state_machine;
#[cfg(test)]
mod tests;

#[cfg(test)]
pub(crate) use disk::BlockingExecutor;
pub(crate) use disk::Disk;
pub(crate) use log_store::{LogStore, get_command_length};
pub(crate) use state_machine::StateMachine;

use anyhow::ensure;
use openraft::LogIdOptionExt;
use snapshot_store::SnapshotStore;
use trackmesh_protocol::codec::write_stored;

use super::types::{ReplicaId, ReplicatedState, SnapshotMeta};

const LOST_LOG_MESSAGE: &str = "snapshot.redb has no log: log.redb was lost, and with it the \
    changes after the snapshot. Use another replica's data, and give this one an empty directory";

fn check_log_exists(database: &redb::Database, snapshot: &SnapshotMeta) -> anyhow::Result<()> {
    let has_log = log_database::is_initialized(database)?;
    ensure!(has_log || snapshot.last_log_id.is_none(), LOST_LOG_MESSAGE);
    Ok(())
}

impl Disk {
    /// Stores `state` as a snapshot without a log ID, from which this replica creates the group.
    pub fn store_initial_state(
        self,
        group_id: &str,
        replica_id: ReplicaId,
        state: &impl ReplicatedState,
    ) -> anyhow::Result<()> {
        log_database::load_log(&self.log_database, group_id, replica_id)?;
        SnapshotStore::open(self.snapshot_database)?
            .save_snapshot(&SnapshotMeta::default(), |writer| write_stored(writer, state))
    }

    /// Returns the state after every stored entry, committed or not; `None` without a log.
    pub fn replay_log<S: ReplicatedState>(self, group_id: &str) -> anyhow::Result<Option<S>> {
        let state_machine = StateMachine::<S>::open(self.snapshot_database, self.executor)?;
        check_log_exists(&self.log_database, &state_machine.get_meta())?;
        let (_, log) =
            log_database::load_log(&self.log_database, group_id, ReplicaId::generate_random())?;
        let snapshot_log_id = state_machine.get_meta().last_log_id;
        if let Some(last_purged) = log.last_purged.filter(|log_id| Some(*log_id) > snapshot_log_id)
        {
            anyhow::bail!(
                "the snapshot is too old: entries from index={} to index={} are missing",
                snapshot_log_id.next_index(),
                last_purged.index
            );
        }
        // Releases before 0.2.0 initialized a new log in place of a lost one.
        ensure!(snapshot_log_id.is_none() || log.vote.is_some(), LOST_LOG_MESSAGE);
        for entry in log.entries.into_values().filter(|entry| Some(entry.log_id) > snapshot_log_id)
        {
            state_machine.apply_entry(entry)?;
        }
        Ok(snapshot_log_id.map(|_| state_machine.read_state(S::clone)))
    }

    /// Reads the log and the snapshot. `new_replica_id` is used only if the disk is empty.
    pub fn load_stores<S: ReplicatedState>(
        self,
        group_id: &str,
        new_replica_id: ReplicaId,
    ) -> anyhow::Result<(LogStore, StateMachine<S>)> {
        let state_machine = StateMachine::open(self.snapshot_database, self.executor.clone())?;
        check_log_exists(&self.log_database, &state_machine.get_meta())?;
        let log_store = LogStore::open(self.log_database, self.executor, group_id, new_replica_id)?;
        Ok((log_store, state_machine))
    }
}
