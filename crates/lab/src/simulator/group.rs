//! The director group: the real state machine and leader on a modelled replicated log.
//!
//! The model never loses a committed entry. It reproduces the timing of consensus: commit delay,
//! elections, unknown outcomes, and the wait of a restarted replica for its floor.

use std::ops::Range;

use anyhow::{Result, ensure};
use rand::RngExt;
use rand::seq::IndexedRandom;
use trackmesh_checker::Event;
use trackmesh_director_core::{
    Action, Command, CommandResult, DirectorState, ForwardedReport, Leader, LeaderOutput,
    PLAN_REJECTION_MESSAGE, PlanOutcome,
};
use trackmesh_protocol::control::Hello;
use trackmesh_protocol::time::{MonotonicTime, SessionTimestamp};

use super::crew::{CrewInput, RequestId};
use super::director_link::ConnectionId;
use super::replica::{Replica, ReplicaInput};
use super::world::{World, compute_timer_delay_us};
use crate::fault::FaultKind;
use crate::random::{Random, derive_random};

/// One round trip and an fsync, within one site.
const COMMIT_DELAY_US: i64 = 4000;
const PLANNER_DELAY_US: i64 = 10_000;
const HEARTBEAT_INTERVAL_US: i64 = 50_000;
/// The old leader's lease, then an election timeout.
const ELECTION_DELAY_US: Range<i64> = 550_000..700_000;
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
    Commit { term: u64, command: Command, proposer: Proposer },
    PlanFinished { term: u64, outcome: PlanOutcome },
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
        world.schedule_after(0, GroupInput::Propose(Self { action, proposer, deadline_us }));
    }
}

pub(super) struct DirectorGroup {
    pub last_leader: usize,
    leader: Option<Leader>,
    /// Increases when a leader is lost.
    term: u64,
    state: DirectorState,
    replicas: Vec<Replica>,
    /// The replicas that apply each entry as it commits, the leader included.
    current_replicas: Vec<usize>,
    /// Entries of a lost leader that reached a follower. The next leader commits them.
    inherited_commands: Vec<Command>,
    /// Whether the entries in flight at the last leader loss reached a follower.
    inherits_commands: bool,
    election_us: Option<i64>,
    timer_us: i64,
    random: Random,
}

impl DirectorGroup {
    pub fn new(world: &mut World) -> Self {
        let state = DirectorState::default();
        let replica_count = world.workload.replica_count;
        world.schedule_after(0, GroupInput::Heartbeat);
        Self {
            last_leader: 0,
            leader: Some(Leader::new(MonotonicTime(world.now_us), &state)),
            term: 0,
            state,
            replicas: (0..replica_count).map(|_| Replica::new(world)).collect(),
            current_replicas: (0..replica_count).collect(),
            inherited_commands: Vec::new(),
            inherits_commands: false,
            election_us: None,
            timer_us: i64::MIN,
            random: derive_random(world.workload.seed, "director group", 0),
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
            (GroupInput::Report(report), Some(leader)) => {
                world.record_director_trace("report", &report)?;
                leader.handle_report(now, report)
            }
            (GroupInput::Propose(Proposal { mut action, proposer, .. }), Some(leader)) => {
                if let Some((session, publisher)) = action.find_offset_publisher(&self.state) {
                    action.set_publisher_clock_lead(
                        publisher,
                        &leader.get_measurements(now, session),
                    );
                }
                self.append_entry(world, action, proposer)
            }
            (GroupInput::Propose(proposal), None) if world.now_us < proposal.deadline_us => {
                world.schedule_after(HEARTBEAT_INTERVAL_US, GroupInput::Propose(proposal));
            }
            (GroupInput::Propose(proposal), None) => {
                self.send_result(world, proposal.proposer, proposal.action, None)
            }
            (GroupInput::Commit { term, command, proposer }, _) => {
                let result = (term == self.term).then(|| self.commit_command(world, &command));
                if result.is_none() && self.inherits_commands {
                    self.inherited_commands.push(command.clone());
                }
                self.send_result(world, proposer, command.action, result);
            }
            (GroupInput::PlanFinished { term, outcome }, Some(leader)) if term == self.term => {
                if let Err(violation) = leader.handle_plan_outcome(now, outcome) {
                    let message = format!("{PLAN_REJECTION_MESSAGE}: {violation}");
                    world.record_event(Event::HarnessError { message });
                }
            }
            (GroupInput::Heartbeat, _) => self.handle_heartbeat(world),
            (GroupInput::Report(_) | GroupInput::PlanFinished { .. } | GroupInput::Timer, _) => {}
        }
        self.run_leader(world)
    }

    fn append_entry(&mut self, world: &mut World, action: Action, proposer: Proposer) {
        let command = Command {
            timestamp: self.replicas[self.last_leader].get_timestamp(world),
            token_hash: None,
            action,
        };
        world.schedule_after(
            COMMIT_DELAY_US,
            GroupInput::Commit { term: self.term, command, proposer },
        );
    }

    pub fn commit_command(&mut self, world: &mut World, command: &Command) -> CommandResult {
        let (result, changed) = self.state.apply_command(command);
        for &index in &self.current_replicas {
            self.replicas[index].state = self.state.clone();
            if changed.is_some() {
                self.replicas[index].update_hosts(world, changed, None);
            }
        }
        if let Some(id) = changed {
            let session = self.state.get_session(id);
            if let Some(leader) = &mut self.leader {
                leader.handle_session_changed(MonotonicTime(world.now_us), id, session);
            }
            if let Some(session) = session {
                world.schedule_after(0, CrewInput::SessionChanged(session.clone()));
            }
        }
        result
    }

    /// `result` is `None` if the proposer cannot know whether `action` takes effect.
    fn send_result(
        &mut self,
        world: &mut World,
        proposer: Proposer,
        action: Action,
        result: Option<CommandResult>,
    ) {
        match proposer {
            Proposer::Leader => {}
            Proposer::Crew(request) => {
                world.schedule_after(0, CrewInput::Reply { request, action, result })
            }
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
                LeaderOutput::Propose(action) => self.append_entry(world, action, Proposer::Leader),
                LeaderOutput::Notify(notice) => {
                    for &index in &self.current_replicas {
                        self.replicas[index].update_hosts(
                            world,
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

    fn handle_heartbeat(&mut self, world: &mut World) {
        if self.leader.is_none() {
            self.run_election(world);
        }
        for (index, replica) in self.replicas.iter_mut().enumerate() {
            if self.leader.is_some() && replica.is_reachable() {
                replica.leader_contact_us = world.now_us;
                if !self.current_replicas.contains(&index) {
                    self.current_replicas.push(index);
                    (replica.state, replica.is_ready) = (self.state.clone(), true);
                    replica.update_hosts(world, None, None);
                }
            } else if replica.is_running()
                && world.now_us - replica.leader_contact_us > LEADER_CONTACT_TIMEOUT_US
            {
                replica.leader_contact_us = world.now_us;
                replica.reject_all_hosts(world);
            }
        }
        self.exchange_clocks(world);
        world.schedule_after(HEARTBEAT_INTERVAL_US, GroupInput::Heartbeat);
    }

    fn exchange_clocks(&mut self, world: &World) {
        let indices = self.current_replicas.iter();
        let latest = indices.map(|&index| self.replicas[index].get_timestamp(world)).max();
        for replica in self.replicas.iter_mut().filter(|replica| replica.is_reachable()) {
            replica
                .clock
                .observe_lower_bound(MonotonicTime(world.now_us), latest.unwrap_or_default());
        }
    }

    /// Without a leader, a restarted replica votes only if it can poll all others for its floor.
    fn run_election(&mut self, world: &mut World) {
        let are_all_reachable = self.replicas.iter().all(Replica::is_reachable);
        let may_vote =
            |replica: &Replica| are_all_reachable || replica.is_reachable() && replica.is_ready;
        let voters: Vec<_> =
            (0..self.replicas.len()).filter(|&index| may_vote(&self.replicas[index])).collect();
        if !self.is_majority(voters.len()) {
            self.election_us = None;
        } else if self.election_us.is_none() {
            self.election_us = Some(world.now_us + self.random.random_range(ELECTION_DELAY_US));
        } else if self.election_us.take_if(|time_us| *time_us <= world.now_us).is_some() {
            for command in std::mem::take(&mut self.inherited_commands) {
                // The proposer was told that the outcome is unknown.
                _ = self.commit_command(world, &command);
            }
            self.last_leader = *voters.choose(&mut self.random).expect("a majority is not empty");
            self.leader = Some(Leader::new(MonotonicTime(world.now_us), &self.state));
        }
    }

    pub fn start_fault(&mut self, world: &mut World, replicas: &[usize], kind: FaultKind) {
        replicas.iter().for_each(|&index| self.replicas[index].start_fault(world, kind));
        self.current_replicas.retain(|&index| self.replicas[index].is_reachable());
        let has_quorum = self.is_majority(self.current_replicas.len())
            && self.current_replicas.contains(&self.last_leader);
        if !has_quorum && self.leader.take().is_some() {
            self.term += 1;
            self.current_replicas.clear();
            self.inherits_commands = self.random.random();
        }
    }

    pub fn end_fault(&mut self, world: &mut World, replicas: &[usize], kind: FaultKind) {
        replicas.iter().for_each(|&index| self.replicas[index].end_fault(world, kind));
    }
}
