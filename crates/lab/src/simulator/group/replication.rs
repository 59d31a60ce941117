//! Appends, commits and catch-up on the replicas' stored logs.

use std::sync::Arc;

use anyhow::{Result, ensure};
use trackmesh_director_core::{Command, CommandResult};
use trackmesh_protocol::codec::encode_stored;
use trackmesh_protocol::time::MonotonicTime;

use super::DirectorGroup;
use crate::simulator::crew::CrewInput;
use crate::simulator::storage::{Entry, LogId};
use crate::simulator::world::World;

impl DirectorGroup {
    /// Commits `command` without delay. No fault may have started yet.
    pub fn commit_command(&mut self, world: &mut World, command: Command) -> CommandResult {
        let id = self.append_command(world, Arc::new(command));
        self.commit_entries(world, id).expect("every replica is running")
    }

    /// Returns the entry that follows the leader's log.
    pub(super) fn create_entry(&self, command: Option<Arc<Command>>) -> Entry {
        let last_log_id = self.replicas[self.last_leader].storage.get_last_log_id();
        let index = last_log_id.map_or(0, |id| id.index + 1);
        Entry { id: LogId { term: self.term, index }, command }
    }

    /// Writes `command` to the log of each current replica, without a sync.
    pub(super) fn append_command(&mut self, world: &mut World, command: Arc<Command>) -> LogId {
        let entry = self.create_entry(Some(command));
        for &index in &self.current_replicas {
            self.replicas[index]
                .write_storage(world, |storage| storage.append_entry(entry.clone()));
        }
        entry.id
    }

    /// Syncs the entries up to `last_id`, and commits them if a majority has then synced them.
    /// Returns the result of the last committed command.
    pub(super) fn commit_entries(
        &mut self,
        world: &mut World,
        last_id: LogId,
    ) -> Option<CommandResult> {
        for &index in &self.current_replicas {
            self.replicas[index].storage.sync_entries(last_id);
        }
        let copies =
            self.replicas.iter().filter(|replica| replica.storage.has_synced_entry(last_id));
        if !self.is_majority(copies.count()) {
            return None;
        }
        let mut result = None;
        for command in self.replicas[self.last_leader].storage.list_uncommitted_commands(last_id) {
            result = Some(self.apply_command(world, &command));
        }
        for (index, replica) in self.replicas.iter_mut().enumerate() {
            if index == self.last_leader || self.current_replicas.contains(&index) {
                replica.storage.record_commit(last_id, &replica.state);
            }
        }
        result
    }

    /// Only the leader executes `command`. The current followers share the resulting state.
    fn apply_command(&mut self, world: &mut World, command: &Command) -> CommandResult {
        let (result, changed) = self.replicas[self.last_leader].state.apply_command(command);
        let state = self.replicas[self.last_leader].state.clone();
        for index in self.current_replicas.clone() {
            self.replicas[index].state = state.clone();
            if changed.is_some() {
                self.update_replica_hosts(world, index, changed, None);
            }
        }
        if let Some(id) = changed {
            let session = state.get_session(id);
            if let Some(leader) = &mut self.leader {
                leader.handle_session_changed(MonotonicTime(world.now_us), id, session);
            }
            if let Some(session) = session {
                world.schedule_after(0, CrewInput::SessionChanged(session.clone()));
            }
        }
        result
    }

    /// Replaces the log of replica `index` with the leader's. Fails if the state that the replica
    /// rebuilds from it differs from the leader's state.
    pub(super) fn catch_up_replica(&mut self, world: &mut World, index: usize) -> Result<()> {
        if index != self.last_leader {
            let replicated = self.replicas[self.last_leader].storage.clone();
            if !self.replicas[index].write_storage(world, |storage| *storage = replicated) {
                return Ok(());
            }
            let state = self.replicas[index].storage.load_state()?;
            ensure!(
                encode_stored(&state) == encode_stored(&self.replicas[self.last_leader].state),
                "replica={index} rebuilt another state than leader={} from the same log",
                self.last_leader
            );
            self.replicas[index].state = state;
        }
        self.current_replicas.push(index);
        self.replicas[index].start_serving(world);
        Ok(())
    }
}
