//! One director replica: its faults, its storage, its copy of the state and its host connections.

use std::collections::BTreeMap;
use std::ops::Range;

use anyhow::Result;
use trackmesh_checker::{Event, HostIndex};
use trackmesh_director_core::{
    ClockReport, CommandError, CommandResult, DirectorState, FloorState, ForwardedReport,
    GroupClock, HostConnection, LeaderPlacement, Notice, RollbackGuard, SessionId, StorageSummary,
    estimate_process_start, find_proven_timestamp, prepare_hello,
};
use trackmesh_protocol::control::{DirectorMessage, Hello, HostMessage, HostReport, Rejection};
use trackmesh_protocol::time::{MonotonicTime, SessionTimestamp};

use super::director_link::{ConnectionId, ConnectionInput};
use super::group::{GroupInput, Proposal, Proposer, read_unix_time};
use super::storage::{LogId, Storage, Term};
use super::world::World;
use crate::fault::FaultKind;

const RETRANSMISSION_INTERVAL_US: i64 = 1_000_000;

#[expect(clippy::large_enum_variant, reason = "nearly every value is the large variant")]
pub(super) enum ReplicaInput {
    Open,
    Message(HostMessage),
    Close,
}

struct Connection {
    id: ConnectionId,
    opened_at: MonotonicTime,
    /// `None` until the `Hello` is accepted.
    gateway: Option<HostConnection>,
}

impl Connection {
    fn send_messages(&mut self, world: &mut World, state: &DirectorState) {
        while let Some(gateway) = &mut self.gateway
            && let Some(message) =
                gateway.poll_message(state.get_session(gateway.session).map(|session| &**session))
        {
            match message {
                DirectorMessage::Rejected(rejection) => self.reject_host(world, rejection),
                message => self.id.send_to_host(world, ConnectionInput::Message(message)),
            }
        }
    }

    fn reject_host(&mut self, world: &mut World, rejection: Rejection) {
        self.gateway = None;
        self.id.send_to_host(world, ConnectionInput::Message(DirectorMessage::Rejected(rejection)));
        self.id.send_to_host(world, ConnectionInput::Closed);
    }
}

#[derive(Clone, Copy, PartialEq)]
enum ProcessStage {
    Stopped,
    AwaitingFloor,
    /// Votes under its floor, but admits no host.
    CatchingUp,
    Ready,
}

pub(super) struct Replica {
    /// The result of the entries that `storage` holds as committed.
    pub state: DirectorState,
    pub storage: Storage,
    /// What a rollback restores.
    pub backup: Storage,
    stage: ProcessStage,
    floor: FloorState<usize, LogId>,
    pub rollback_guard: RollbackGuard,
    pub leader_contact_us: i64,
    pub placement: LeaderPlacement,
    faults: Vec<FaultKind>,
    connections: BTreeMap<ConnectionId, Connection>,
    /// What arrived during a pause. Hosts stop sending on an unresponsive connection.
    backlog: Vec<GroupInput>,
    pub clock: GroupClock<usize>,
    wall_clock_offset_us: i64,
}

impl Replica {
    pub fn new(world: &World) -> Self {
        let mut rollback_guard = RollbackGuard::default();
        rollback_guard.handle_ready(MonotonicTime(world.now_us));
        let mut clock = GroupClock::new(MonotonicTime(world.now_us));
        clock.observe_lower_bound(MonotonicTime(world.now_us), read_unix_time(world.now_us));
        Self {
            state: DirectorState::default(),
            storage: Storage::default(),
            backup: Storage::default(),
            stage: ProcessStage::Ready,
            floor: FloorState::default(),
            rollback_guard,
            leader_contact_us: world.now_us,
            placement: LeaderPlacement::default(),
            faults: Vec::new(),
            connections: BTreeMap::new(),
            backlog: Vec::new(),
            clock,
            wall_clock_offset_us: 0,
        }
    }

    pub fn is_reachable(&self) -> bool {
        self.is_running() && !self.faults.contains(&FaultKind::DirectorPartition)
    }

    pub fn is_running(&self) -> bool {
        self.stage != ProcessStage::Stopped && !self.faults.contains(&FaultKind::DirectorPause)
    }

    pub fn may_vote(&self) -> bool {
        self.is_reachable() && self.stage != ProcessStage::AwaitingFloor && self.storage.is_voter()
    }

    pub fn grants_vote(&self, candidate_log_id: Option<LogId>) -> bool {
        self.may_vote()
            && candidate_log_id >= self.storage.get_last_log_id()
            && self.floor.check_candidate(candidate_log_id).is_ok()
    }

    /// Acquires or lowers the floor if `summaries` covers all of `voters`.
    pub fn update_floor(
        &mut self,
        world: &mut World,
        voters: Range<usize>,
        summaries: &BTreeMap<usize, StorageSummary<Term, LogId>>,
    ) {
        let Some(floor) = self.floor.compute_floor(voters, summaries) else { return };
        if self.stage == ProcessStage::AwaitingFloor {
            (self.stage, self.floor.log_id) = (ProcessStage::CatchingUp, floor.log_id);
            self.write_storage(world, |storage| storage.vote = storage.vote.max(floor.vote));
        } else {
            self.floor.lower_floor(floor.log_id);
        }
    }

    /// The replica must hold the leader's log, which is at or above any floor.
    pub fn start_serving(&mut self, world: &mut World) {
        (self.stage, self.floor) = (ProcessStage::Ready, FloorState::default());
        self.rollback_guard.handle_ready(MonotonicTime(world.now_us));
        self.update_hosts(world, None, None);
    }

    /// Returns whether `write` ran. If the disk is full, the process exits instead.
    pub fn write_storage(&mut self, world: &mut World, write: impl FnOnce(&mut Storage)) -> bool {
        let has_space = !self.faults.contains(&FaultKind::DirectorDiskFull);
        if has_space {
            write(&mut self.storage);
        } else {
            self.stop_process(world);
        }
        has_space
    }

    pub fn back_up_storage(&mut self) {
        self.backup = self.storage.clone();
    }

    pub fn create_clock_report(&mut self, world: &World) -> ClockReport {
        ClockReport {
            unix_time: read_unix_time(world.now_us + self.wall_clock_offset_us),
            session_time: (self.stage == ProcessStage::Ready).then(|| self.get_timestamp(world)),
        }
    }

    pub fn get_timestamp(&mut self, world: &World) -> SessionTimestamp {
        let now = MonotonicTime(world.now_us);
        self.clock.observe_lower_bound(now, self.state.get_clock_floor());
        self.clock.get_timestamp(now)
    }

    pub fn handle_input(
        &mut self,
        world: &mut World,
        id: ConnectionId,
        input: ReplicaInput,
        is_current: bool,
    ) {
        if self.faults.contains(&FaultKind::DirectorPowerLoss) {
            // TCP retransmits until the restarted machine resets the connection. Once a host is
            // welcomed, its pings have that effect.
            if matches!(input, ReplicaInput::Message(HostMessage::Hello(_))) {
                world.schedule_after(RETRANSMISSION_INTERVAL_US, GroupInput::Connection(id, input));
            }
            return;
        } else if self.stage == ProcessStage::Stopped {
            return id.send_to_host(world, ConnectionInput::Closed);
        } else if !self.is_running() {
            return self.backlog.push(GroupInput::Connection(id, input));
        }
        if let ReplicaInput::Message(HostMessage::Hello(hello)) = &input
            && let Some(timestamp) = find_proven_timestamp(&self.state, hello)
            && self.stage == ProcessStage::Ready
        {
            self.clock.observe_lower_bound(MonotonicTime(world.now_us), timestamp);
        }
        let timestamp = self.get_timestamp(world);
        let connection = self.connections.get_mut(&id);
        match (input, connection) {
            (ReplicaInput::Open, _) => {
                let opened_at = MonotonicTime(world.now_us);
                self.connections.insert(id, Connection { id, opened_at, gateway: None });
                id.send_to_host(world, ConnectionInput::Accepted);
            }
            (_, None) => id.send_to_host(world, ConnectionInput::Closed),
            (ReplicaInput::Close, Some(_)) => _ = self.connections.remove(&id),
            (ReplicaInput::Message(HostMessage::Hello(mut hello)), Some(connection)) => {
                let age = MonotonicTime(world.now_us) - connection.opened_at;
                hello.started_at = estimate_process_start(&self.state, &hello, timestamp, age);
                let is_ready = self.stage == ProcessStage::Ready;
                match prepare_hello(&self.state, &hello, timestamp) {
                    Ok(Some(join)) if is_ready => {
                        Proposal::submit(world, join, Proposer::Join(id, hello))
                    }
                    Ok(None) if is_ready => self.open_gateway(world, id, &hello, Ok(())),
                    Err(rejection) if is_current => connection.reject_host(world, rejection),
                    _ => connection.reject_host(world, create_unavailable_rejection()),
                }
            }
            (ReplicaInput::Message(message), Some(connection)) => {
                let gateway = connection.gateway.as_mut();
                let report = gateway.and_then(|gateway| {
                    let session = self.state.get_session(gateway.session).map(|session| &**session);
                    gateway.handle_message(session, message, timestamp)
                });
                if let Some(report) = report.filter(|_| is_current) {
                    record_measurement(world, &self.state, &report);
                    let site = world.workload.replica_sites[id.replica];
                    world.send_to_leader(site, GroupInput::Report(report));
                }
                connection.send_messages(world, &self.state);
            }
        }
    }

    /// `result` is `None` if the join's outcome is unknown.
    pub fn finish_join(
        &mut self,
        world: &mut World,
        id: ConnectionId,
        hello: &Hello,
        result: Option<CommandResult>,
    ) {
        let admission = match result {
            Some(Ok(_)) if self.is_reachable() => Ok(()),
            Some(Err(CommandError::JoinRejected(rejection))) => Err(rejection),
            _ => Err(create_unavailable_rejection()),
        };
        if self.is_running() {
            self.open_gateway(world, id, hello, admission);
        }
    }

    fn open_gateway(
        &mut self,
        world: &mut World,
        id: ConnectionId,
        hello: &Hello,
        admission: Result<(), Rejection>,
    ) {
        let timestamp = self.get_timestamp(world);
        let Some(connection) = self.connections.get_mut(&id) else {
            return;
        };
        match admission.and_then(|()| HostConnection::open(&self.state, hello, timestamp)) {
            Ok(gateway) => connection.gateway = Some(gateway),
            Err(rejection) => connection.reject_host(world, rejection),
        }
        connection.send_messages(world, &self.state);
    }

    /// Sends updates and `notice` to the hosts of `session`, or of all sessions if it is `None`.
    pub fn update_hosts(
        &mut self,
        world: &mut World,
        session: Option<SessionId>,
        notice: Option<&Notice>,
    ) {
        for connection in self.connections.values_mut() {
            if let Some(gateway) = &mut connection.gateway
                && session.is_none_or(|session| session == gateway.session)
            {
                notice.inspect(|notice| gateway.handle_notice(notice));
                connection.send_messages(world, &self.state);
            }
        }
    }

    pub fn reject_all_hosts(&mut self, world: &mut World) {
        for mut connection in std::mem::take(&mut self.connections).into_values() {
            connection.reject_host(world, create_unavailable_rejection());
        }
    }

    pub fn start_fault(&mut self, world: &mut World, kind: FaultKind) {
        match kind {
            FaultKind::DirectorClockStepMs(step_ms) => {
                self.wall_clock_offset_us += i64::from(step_ms) * 1000;
                return;
            }
            FaultKind::DirectorPowerLoss => {
                // The hosts are not notified.
                self.connections.clear();
                self.storage.drop_unsynced_entries();
            }
            FaultKind::DirectorDiskLoss => self.storage = Storage::default(),
            FaultKind::DirectorDiskRollback | FaultKind::DirectorRestore => {
                self.storage = self.backup.clone()
            }
            _ => {}
        }
        self.faults.push(kind);
        if prevents_start(kind) && kind != FaultKind::DirectorDiskFull {
            self.stop_process(world);
        }
    }

    fn stop_process(&mut self, world: &mut World) {
        self.stage = ProcessStage::Stopped;
        for id in std::mem::take(&mut self.connections).into_keys() {
            id.send_to_host(world, ConnectionInput::Closed);
        }
    }

    pub fn end_fault(&mut self, world: &mut World, kind: FaultKind) -> Result<()> {
        if let Some(index) = self.faults.iter().position(|active| *active == kind) {
            self.faults.remove(index);
        }
        if self.stage == ProcessStage::Stopped && !self.faults.iter().copied().any(prevents_start) {
            (self.stage, self.rollback_guard) =
                (ProcessStage::AwaitingFloor, RollbackGuard::default());
            self.state = self.storage.load_state()?;
            self.clock = GroupClock::new(MonotonicTime(world.now_us));
        }
        self.leader_contact_us = world.now_us;
        self.backlog.drain(..).for_each(|input| world.schedule_after(0, input));
        Ok(())
    }
}

fn prevents_start(kind: FaultKind) -> bool {
    matches!(kind, FaultKind::DirectorCrash | FaultKind::DirectorRestore) || kind.affects_disk()
}

fn record_measurement(world: &mut World, state: &DirectorState, report: &ForwardedReport) {
    let HostReport::Measurement(measurement) = &report.report else { return };
    let Some(host) = find_host_index(world, state, report) else { return };
    let reachable_links = measurement.links.values().filter(|link| link.reachable);
    world.record_event(Event::HostReported {
        host,
        uplink_estimate_bps: measurement.uplink_estimate_bps,
        reachable_peer_count: reachable_links.count() as u32,
    });
}

fn find_host_index(
    world: &World,
    state: &DirectorState,
    report: &ForwardedReport,
) -> Option<HostIndex> {
    let session = state.get_session(report.session)?;
    let settings = world.workload.sessions.iter().find(|other| *other.name == *session.name)?;
    settings.hosts.get(&session.manifest.hosts.get(&report.host)?.name).copied()
}

fn create_unavailable_rejection() -> Rejection {
    Rejection::Unavailable("it has no contact with a leader".to_owned())
}
