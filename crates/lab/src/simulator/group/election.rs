//! Start-up floors and elections, decided by what the replicas have stored.

use std::collections::BTreeMap;
use std::ops::Range;

use rand::RngExt;
use rand::seq::IndexedRandom;
use trackmesh_checker::Event;
use trackmesh_director_core::{Action, Command, GroupStatus, Leader};
use trackmesh_protocol::time::MonotonicTime;

use super::DirectorGroup;
use crate::simulator::world::World;

/// The old leader's lease, then an election timeout.
const ELECTION_DELAY_US: Range<i64> = 550_000..700_000;

impl DirectorGroup {
    /// Ends the leadership unless the leader still reaches a majority.
    pub(super) fn check_quorum(&mut self) {
        let is_reachable = |index: &usize| self.replicas[*index].is_reachable();
        if self.current_replicas.iter().all(is_reachable) {
            return;
        }
        let remaining: Vec<_> =
            self.current_replicas.iter().copied().filter(is_reachable).collect();
        if self.is_majority(remaining.len()) && remaining.contains(&self.last_leader) {
            self.current_replicas = remaining;
            return;
        }
        self.leader = None;
        // The entries in flight were either written or still queued in the leader.
        let were_written: bool = self.random.random();
        for index in std::mem::take(&mut self.current_replicas) {
            if !were_written {
                self.replicas[index].storage.drop_unsynced_entries();
            }
        }
    }

    /// Lets each restarted replica poll the storage of the others for its floor.
    pub(super) fn poll_floors(&mut self, world: &mut World) {
        let summaries: BTreeMap<_, _> = (self.replicas.iter().enumerate())
            .filter(|(_, replica)| replica.is_reachable())
            .map(|(index, replica)| (index, replica.storage.get_summary()))
            .collect();
        let replica_count = self.replicas.len();
        for &index in summaries.keys() {
            #[cfg(test)]
            if self.skips_floor {
                self.replicas[index].update_floor(world, 0..0, &BTreeMap::new());
                continue;
            }
            self.replicas[index].update_floor(world, 0..replica_count, &summaries);
        }
    }

    pub(super) fn run_election(&mut self, world: &mut World) {
        let voters: Vec<_> =
            (0..self.replicas.len()).filter(|&index| self.replicas[index].may_vote()).collect();
        let can_win = |candidate: &usize| {
            let electors = self.list_electors(*candidate);
            electors.contains(candidate) && self.is_majority(electors.len())
        };
        let candidates: Vec<_> = voters.iter().copied().filter(can_win).collect();
        if candidates.is_empty() {
            self.election_us = None;
        } else if self.election_us.is_none() {
            self.election_us = Some(world.now_us + self.random.random_range(ELECTION_DELAY_US));
        } else if self.election_us.take_if(|time_us| *time_us <= world.now_us).is_some() {
            // The voters time out in cyclic order from a random one.
            let first = voters.choose(&mut self.random).expect("each candidate is a voter");
            let candidate = candidates.iter().find(|index| *index >= first);
            self.elect_candidate(world, *candidate.unwrap_or(&candidates[0]));
        }
    }

    /// Lists the replicas that would grant their vote to `candidate`.
    fn list_electors(&self, candidate: usize) -> Vec<usize> {
        let last_log_id = self.replicas[candidate].storage.get_last_log_id();
        let indices = 0..self.replicas.len();
        indices.filter(|&index| self.replicas[index].grants_vote(last_log_id)).collect()
    }

    /// Returns the first command of a new leader that reaches no replica which has kept running.
    fn create_start_command(&mut self, world: &mut World) -> Option<Command> {
        let clock = &mut self.replicas[self.last_leader].clock;
        (clock.get_status() != GroupStatus::Running).then(|| {
            world.record_event(Event::GroupStopped);
            let start_id = world.now_us as u32;
            let action = Action::StartGroup { start_id, signer: Default::default() };
            Command::new(clock.restart_clock(MonotonicTime(world.now_us)), action)
        })
    }

    /// Makes `candidate` the leader, unless full disks refuse too many of its votes.
    pub(super) fn elect_candidate(&mut self, world: &mut World, candidate: usize) {
        let mut electors = self.list_electors(candidate);
        let votes = electors.iter().filter_map(|&index| self.replicas[index].storage.vote);
        let term = votes.max().unwrap_or(0) + 1;
        electors.retain(|&index| {
            self.replicas[index].write_storage(world, |storage| storage.vote = Some(term))
        });
        if !electors.contains(&candidate) || !self.is_majority(electors.len()) {
            return;
        }
        (self.last_leader, self.term) = (candidate, term);
        world.leader_site = world.workload.replica_sites[candidate];
        world.record_event(Event::LeaderObserved { replica: candidate as u32, term });
        // The first entry of the term commits the candidate's uncommitted ones, whose proposers
        // were told that the outcome is unknown.
        let command = self.create_start_command(world);
        let entry = self.create_entry(command.map(Into::into));
        let id = entry.id;
        let mut replicated = self.replicas[candidate].storage.clone();
        replicated.append_entry(entry);
        replicated.sync_entries(id);
        electors.iter().for_each(|&index| self.replicas[index].storage = replicated.clone());
        self.commit_entries(world, id);
        self.leader =
            Some(Leader::new(MonotonicTime(world.now_us), &self.replicas[candidate].state));
    }
}
