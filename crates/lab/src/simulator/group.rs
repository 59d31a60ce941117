//! The director group: the real state machine and leader on a modelled replicated log.
//!
//! Each replica has its own stored log, which decides commits, elections and start-up floors.
//! Raft's messages are not modelled: an election, a commit and a catch-up are each one step.

mod distance;
mod election;
mod replication;

use std::sync::Arc;

use anyhow::{Result, ensure};
use trackmesh_checker::Event;
use trackmesh_director_core::{
    Action, AwaitedReport, Command, CommandCounter, CommandResult, ForwardedReport, Leader,
    LeaderOutput, Notice, PLAN_REJECTION_MESSAGE, PlanOutcome, SessionId,
};
use trackmesh_protocol::control::Hello;
use trackmesh_protocol::time::{MonotonicTime, SessionTimestamp};

use super::crew::{CrewInput, RequestId};
use super::director_link::ConnectionId;
use super::replica::{Replica, ReplicaInput};
use super::storage::{LogId, Storage, Term};
use super::world::{World, compute_timer_delay_us};
use crate::fault::FaultKind;
use crate::random::{Random, derive_random};
use crate::workload::CREW_SITE;

/// One round trip and an fsync, within one site.
const COMMIT_DELAY_US: i64 = 4000;
const PLANNER_DELAY_US: i64 = 10_000;
const HEARTBEAT_INTERVAL_US: i64 = 50_000;
const REQUEST_TIMEOUT_US: i64 = 3_000_000;
/// A replica sends its hosts to the others after this long without a leader.
const LEADER_CONTACT_TIMEOUT_US: i64 = 1_500_000;
const UNIX_TIME_AT_ZERO_US: i64 = 1_800_000_000_000_000;

pub(super) fn read_unix_time(time_us: i64) -> SessionTimestamp {
    SessionTimestamp((UNIX_TIME_AT_ZERO_US + time_us) as u64)
}

pub(super) enum GroupInput {
    Connection(ConnectionId, ReplicaInput),
    Report(ForwardedReport),
    Propose(Proposal),
    Commit { id: LogId, command: Arc<Command>, proposer: Proposer },
    PlanFinished { term: Term, outcome: PlanOutcome },
    UpdateHosts { index: usize, session: Option<SessionId>, notice: Option<Notice> },
    Timer,
    Heartbeat,
}

pub(super) struct Proposal {
    action: Action,
    proposer: Proposer,
    deadline_us: i64,
}

pub(super) enum Proposer {
    Leader,
    Crew(RequestId),
    Join(ConnectionId, Box<Hello>),
}

impl Proposal {
    pub fn submit(world: &mut World, action: Action, proposer: Proposer) {
        let deadline_us = world.now_us + REQUEST_TIMEOUT_US;
        let site = match &proposer {
            Proposer::Join(id, _) => world.workload.replica_sites[id.replica],
            Proposer::Crew(_) => CREW_SITE,
            Proposer::Leader => world.leader_site,
        };
        world.send_to_leader(site, GroupInput::Propose(Self { action, proposer, deadline_us }));
    }
}

fn must_await_hosts(
    now: MonotonicTime,
    replica: &Replica,
    leader: &Leader,
    action: &Action,
) -> bool {
    replica.rollback_guard.is_active(now)
        && AwaitedReport::new(&replica.state, action).is_some_and(|report| {
            !report.is_received(&leader.get_measurements(now, report.session))
        })
}

pub(super) struct DirectorGroup {
    pub last_leader: usize,
    leader: Option<Leader>,
    /// The term of `last_leader`.
    term: Term,
    replicas: Vec<Replica>,
    /// The replicas that apply each entry as it commits, the leader included.
    current_replicas: Vec<usize>,
    election_us: Option<i64>,
    crew_commands: CommandCounter,
    /// When the latest entry commits.
    last_commit_us: i64,
    timer_us: i64,
    backup_time_us: i64,
    random: Random,
    /// Removes the start-up floor, to show that the checker detects the resulting data loss.
    #[cfg(test)]
    skips_floor: bool,
}

impl DirectorGroup {
    pub fn new(world: &mut World) -> Self {
        let replica_count = world.workload.replica_count;
        let replicas: Vec<_> = (0..replica_count).map(|_| Replica::new(world)).collect();
        world.schedule_after(0, GroupInput::Heartbeat);
        world.record_event(Event::LeaderObserved { replica: 0, term: 0 });
        Self {
            last_leader: 0,
            leader: Some(Leader::new(MonotonicTime(world.now_us), &replicas[0].state)),
            term: 0,
            replicas,
            current_replicas: (0..replica_count).collect(),
            election_us: None,
            crew_commands: CommandCounter::default(),
            last_commit_us: i64::MIN,
            timer_us: i64::MIN,
            backup_time_us: world.now_us,
            random: derive_random(world.workload.seed, "director group", 0),
            #[cfg(test)]
            skips_floor: false,
        }
    }

    pub fn handle_input(&mut self, world: &mut World, input: GroupInput) -> Result<()> {
        let now = MonotonicTime(world.now_us);
        match (input, &mut self.leader) {
            (GroupInput::Connection(id, input), _) => {
                let is_current = self.current_replicas.contains(&id.replica);
                self.replicas[id.replica].handle_input(world, id, input, is_current);
                return Ok(());
            }
            (GroupInput::UpdateHosts { index, session, notice }, _) => {
                if self.replicas[index].is_running() {
                    self.replicas[index].update_hosts(world, session, notice.as_ref());
                }
            }
            (GroupInput::Report(report), Some(leader)) => {
                world.record_director_trace("report", &report)?;
                leader.handle_report(now, report)
            }
            (GroupInput::Propose(proposal), Some(leader))
                if must_await_hosts(
                    now,
                    &self.replicas[self.last_leader],
                    leader,
                    &proposal.action,
                ) =>
            {
                world.schedule_after(HEARTBEAT_INTERVAL_US, GroupInput::Propose(proposal));
            }
            (GroupInput::Propose(Proposal { mut action, proposer, .. }), Some(leader)) => {
                let state = &self.replicas[self.last_leader].state;
                if let Some((session, publisher)) = action.find_offset_publisher(state) {
                    action.set_publisher_clock_lead(leader.get_clock_lead_us(session, publisher));
                }
                self.propose_action(world, action, proposer)
            }
            (GroupInput::Propose(proposal), None) if world.now_us < proposal.deadline_us => {
                world.schedule_after(HEARTBEAT_INTERVAL_US, GroupInput::Propose(proposal));
            }
            (GroupInput::Propose(proposal), None) => {
                self.send_result(world, proposal.proposer, &proposal.action, None)
            }
            (GroupInput::Commit { id, command, proposer }, leader) => {
                let has_same_leader = leader.is_some() && id.term == self.term;
                let result = if has_same_leader { self.commit_entries(world, id) } else { None };
                self.send_result(world, proposer, &command.action, result);
            }
            (GroupInput::PlanFinished { term, outcome }, Some(leader)) if term == self.term => {
                if let Err(error) = leader.handle_plan_outcome(now, outcome) {
                    let message = format!("{PLAN_REJECTION_MESSAGE}: {error}");
                    world.record_event(Event::HarnessError { message });
                }
            }
            (GroupInput::Heartbeat, _) => self.handle_heartbeat(world)?,
            (GroupInput::Report(_) | GroupInput::PlanFinished { .. } | GroupInput::Timer, _) => {}
        }
        self.run_leader(world)?;
        // A write to a full disk may have stopped a replica.
        self.check_quorum();
        Ok(())
    }

    fn propose_action(&mut self, world: &mut World, action: Action, proposer: Proposer) {
        let mut timestamp = self.replicas[self.last_leader].get_timestamp(world);
        if let Proposer::Join(id, _) = proposer {
            // The `Hello` may have advanced the clock of the replica that received it.
            timestamp = timestamp.max(self.replicas[id.replica].get_timestamp(world));
        }
        let command = Arc::new(Command::new(timestamp, action));
        let id = self.append_command(world, command.clone());
        if let Proposer::Crew(_) = proposer {
            self.crew_commands.record_command(MonotonicTime(world.now_us));
            self.look_ahead(world, id);
        }
        // Entries commit in order, also when the quorum has just become nearer.
        let delay_us = COMMIT_DELAY_US + self.get_quorum_round_trip_us(world);
        self.last_commit_us = self.last_commit_us.max(world.now_us + delay_us);
        world.schedule_at(self.last_commit_us, GroupInput::Commit { id, command, proposer });
    }

    /// `result` is `None` if the proposer cannot know whether `action` takes effect.
    fn send_result(
        &mut self,
        world: &mut World,
        proposer: Proposer,
        action: &Action,
        result: Option<CommandResult>,
    ) {
        match proposer {
            Proposer::Leader => {}
            Proposer::Crew(request) => world.schedule_after(
                self.get_leader_delay_us(world, CREW_SITE),
                CrewInput::Reply { request, action: action.clone(), result },
            ),
            Proposer::Join(id, hello) => {
                self.replicas[id.replica].finish_join(world, id, &hello, result)
            }
        }
    }

    fn run_leader(&mut self, world: &mut World) -> Result<()> {
        let Some(mut leader) = self.leader.take() else { return Ok(()) };
        let now = MonotonicTime(world.now_us);
        leader.handle_timeout(now);
        while let Some(job) = leader.poll_plan_job(now) {
            world.schedule_after(
                PLANNER_DELAY_US,
                GroupInput::PlanFinished { term: self.term, outcome: job.run() },
            );
        }
        while let Some(output) = leader.poll_output() {
            match output {
                LeaderOutput::Propose(action) => {
                    self.propose_action(world, action, Proposer::Leader)
                }
                LeaderOutput::Notify(notice) => {
                    for index in self.current_replicas.clone() {
                        self.update_replica_hosts(
                            world,
                            index,
                            notice.get_session(),
                            Some(&notice),
                        );
                    }
                }
            }
        }
        let timeout = leader.poll_timeout();
        ensure!(timeout > now, "poll_timeout of the leader does not advance past now={}", now.0);
        let timer_us = now.0 + compute_timer_delay_us(now.0, timeout.0);
        if self.timer_us <= now.0 || timer_us < self.timer_us {
            self.timer_us = timer_us;
            world.schedule_at(timer_us, GroupInput::Timer);
        }
        self.leader = Some(leader);
        Ok(())
    }

    fn is_majority(&self, count: usize) -> bool {
        2 * count > self.replicas.len()
    }

    fn handle_heartbeat(&mut self, world: &mut World) -> Result<()> {
        if world.now_us <= 0 {
            self.backup_time_us = world.now_us;
            self.replicas.iter_mut().for_each(Replica::back_up_storage);
        }
        if self.leader.is_some() && world.workload.has_distant_replicas() {
            self.place_leader(world);
        }
        if self.leader.is_none() {
            self.poll_floors(world);
            self.run_election(world);
        }
        for index in 0..self.replicas.len() {
            let replica = &mut self.replicas[index];
            if self.leader.is_some() && replica.is_reachable() {
                replica.leader_contact_us = world.now_us;
                if !self.current_replicas.contains(&index) {
                    self.catch_up_replica(world, index)?;
                }
            } else if replica.is_running()
                && world.now_us - replica.leader_contact_us > LEADER_CONTACT_TIMEOUT_US
            {
                replica.leader_contact_us = world.now_us;
                replica.reject_all_hosts(world);
            }
        }
        // The operator confirms a restore at once.
        if self.leader.is_some() && self.replicas[self.last_leader].state.is_restore_unconfirmed() {
            self.propose_action(world, Action::ConfirmRestore, Proposer::Leader);
        }
        self.exchange_clocks(world);
        world.schedule_after(HEARTBEAT_INTERVAL_US, GroupInput::Heartbeat);
        Ok(())
    }

    fn exchange_clocks(&mut self, world: &World) {
        let voters = (0..self.replicas.len()).collect();
        let mut reachable: Vec<_> = self
            .replicas
            .iter_mut()
            .enumerate()
            .filter(|(_, replica)| replica.is_reachable())
            .collect();
        let reports: Vec<_> = (reachable.iter_mut())
            .map(|(index, replica)| (*index, replica.create_clock_report(world)))
            .collect();
        for (_, replica) in reachable {
            for &(sender, report) in &reports {
                replica.clock.handle_report(MonotonicTime(world.now_us), &voters, sender, report);
            }
        }
    }

    /// Call this before starting a fault of `kind` that replaces the storage of every replica.
    pub fn prepare_restore(&mut self, world: &mut World, kind: FaultKind) -> Result<()> {
        let state = self.replicas[0].backup.load_state()?;
        let backup_age_us = world.now_us - self.backup_time_us;
        for (settings, session) in world.workload.sessions.iter().zip(0..) {
            let backup = state.find_session(&settings.name).expect("the setup precedes the backup");
            let backup_version = backup.manifest.version;
            world.record_event(Event::SessionRestored { session, backup_version, backup_age_us });
        }
        if kind == FaultKind::DirectorRestore {
            let storage = Storage::restore_backup(state);
            self.replicas.iter_mut().for_each(|replica| replica.backup = storage.clone());
        }
        Ok(())
    }

    pub fn start_fault(&mut self, world: &mut World, replicas: &[usize], kind: FaultKind) {
        replicas.iter().for_each(|&index| self.replicas[index].start_fault(world, kind));
        self.check_quorum();
    }

    pub fn end_fault(
        &mut self,
        world: &mut World,
        replicas: &[usize],
        kind: FaultKind,
    ) -> Result<()> {
        replicas.iter().try_for_each(|&index| self.replicas[index].end_fault(world, kind))
    }
}

#[cfg(test)]
mod tests;
