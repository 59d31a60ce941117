//! The delays between replicas at several sites, and the product's answers to them.

use std::collections::BTreeMap;
use std::time::Duration;

use trackmesh_director_core::{Notice, Position, SessionId, compute_quorum_round_trip};
use trackmesh_protocol::control::MAX_LOCAL_ROUND_TRIP;
use trackmesh_protocol::time::{MonotonicTime, to_microseconds};

use super::{DirectorGroup, GroupInput};
use crate::simulator::storage::LogId;
use crate::simulator::world::World;
use crate::workload::CREW_SITE;

impl DirectorGroup {
    /// Returns the one-way delay between the leader and a replica or crew at `site`.
    pub(super) fn get_leader_delay_us(&self, world: &World, site: usize) -> i64 {
        world.workload.get_backbone_delay_us(world.workload.replica_sites[self.last_leader], site)
    }

    fn list_round_trips(&self, world: &World, index: usize) -> BTreeMap<usize, Duration> {
        let (workload, sites) = (world.workload, &world.workload.replica_sites);
        let get_round_trip = |other: usize| {
            let round_trip_us = workload.get_backbone_delay_us(sites[index], sites[other])
                + workload.get_backbone_delay_us(sites[other], sites[index]);
            (other, Duration::from_micros(round_trip_us as u64))
        };
        let others = self.current_replicas.iter().copied().filter(|other| *other != index);
        others.map(get_round_trip).collect()
    }

    pub(super) fn get_quorum_round_trip_us(&self, world: &World) -> i64 {
        let round_trips = self.list_round_trips(world, self.last_leader).into_values();
        compute_quorum_round_trip(round_trips, self.replicas.len()).map_or(0, to_microseconds)
    }

    /// Sends updates and `notice` to the hosts of replica `index`, once they have reached its site.
    pub(super) fn update_replica_hosts(
        &mut self,
        world: &mut World,
        index: usize,
        session: Option<SessionId>,
        notice: Option<&Notice>,
    ) {
        match self.get_leader_delay_us(world, world.workload.replica_sites[index]) {
            0 => self.replicas[index].update_hosts(world, session, notice),
            delay_us => {
                let input = GroupInput::UpdateHosts { index, session, notice: notice.cloned() };
                world.schedule_after(delay_us, input);
            }
        }
    }

    /// Shows the leader of a distant quorum the session that the entry `id` will change.
    pub(super) fn look_ahead(&mut self, world: &World, id: LogId) {
        if self.get_quorum_round_trip_us(world) <= to_microseconds(MAX_LOCAL_ROUND_TRIP) {
            return;
        }
        let replica = &self.replicas[self.last_leader];
        let mut state = replica.state.clone();
        let commands = replica.storage.list_uncommitted_commands(id);
        let changed = commands.iter().fold(None, |_, command| state.apply_command(command).1);
        let session = changed.and_then(|id| state.get_session(id));
        if let Some((leader, session)) = self.leader.as_mut().zip(session) {
            leader.handle_uncommitted_change(MonotonicTime(world.now_us), session.clone());
        }
    }

    /// Hands leadership over, in one step, if another replica is better placed.
    pub(super) fn place_leader(&mut self, world: &mut World) {
        let (now, sites) = (MonotonicTime(world.now_us), &world.workload.replica_sites);
        let crew_replica = (self.current_replicas.iter().copied())
            .min_by_key(|index| world.workload.get_backbone_delay_us(CREW_SITE, sites[*index]));
        let create_position = |index| Position {
            round_trips: self.list_round_trips(world, index),
            command_count: match Some(index) == crew_replica {
                true => self.crew_commands.get_count(now),
                false => 0.0,
            },
            may_lead: true,
        };
        let positions = self.current_replicas.iter().map(|&index| (index, create_position(index)));
        let (positions, voter_count) = (positions.collect(), self.replicas.len());
        let placement = &mut self.replicas[self.last_leader].placement;
        if let Some(&successor) =
            placement.poll_successor(now, &self.last_leader, voter_count, &positions)
        {
            self.leader = None;
            self.current_replicas.clear();
            self.elect_candidate(world, successor);
        }
    }
}
