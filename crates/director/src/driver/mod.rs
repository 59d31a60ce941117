//! Runs `trackmesh-director-core` on tokio and Raft.

mod admission;
mod control_socket;
mod credential_read;
mod event_loop;
mod leader_task;
mod link_filter;
mod other_releases;
mod pool;
mod previews;
mod replica_clock;
mod replica_list;
mod replica_messages;
mod session_hub;
mod startup;

use std::hash::{DefaultHasher, Hash, Hasher};
use std::sync::Arc;

use parking_lot::{Mutex, MutexGuard};
use serde::de::DeserializeOwned;
use tokio::sync::{Semaphore, SetOnce, mpsc, watch};
use tokio::time::Instant;
use trackmesh_director_core::{
    Action, CheckpointSigner, Command, CommandError, CommandResult, DirectorState, ForwardedReport,
    GroupClock, Measurements, PoolMachines, Response, RulesVersion, Session, SessionId,
    SessionShard, SilentHostCounts,
};
use trackmesh_protocol::codec::{decode, encode_wire};
use trackmesh_protocol::keys::SecretHash;
use trackmesh_protocol::time::{MonotonicTime, SessionTimestamp, to_microseconds};

use self::admission::Admission;
use self::credential_read::SharedRead;
use self::event_loop::EventLoop;
use self::previews::PreviewWorkers;
use self::replica_clock::{ReplicaClock, sample_clocks};
use self::replica_list::ReplicaLists;
use self::replica_messages::{DriverMessage, MeasurementSource};
use self::session_hub::SessionHub;
use crate::consensus::{Consensus, ConsensusError, ReplicaId, ReplicaMessage, ReplicatedState};
use crate::platform::Platform;
use crate::server::ServerConfig;

/// Holds two reports from each of 25,000 hosts after an election.
const REPORT_QUEUE_CAPACITY: usize = 65_536;
/// Further joins wait, so that a surge of them fills neither the log nor the queue to the leader.
const MAX_JOINS_IN_FLIGHT: usize = 32;
/// Gives each shard two planner workers, so that one long run delays no other session.
const CORES_PER_SHARD: usize = 4;
/// Every shard wakes for every applied command.
const MAX_SHARD_COUNT: usize = 4;

impl ReplicatedState for DirectorState {
    type Command = Command;
    type Response = CommandResult;
    type Update = SessionId;

    fn apply_command(&mut self, command: Command) -> (CommandResult, Vec<SessionId>) {
        let mut sessions = Vec::new();
        if command.action.revokes_tokens() {
            sessions.extend(self.list_witness_sessions().chain(self.list_monitored_sessions()));
            sessions.sort_unstable();
            sessions.dedup();
        }
        let suspension = self.get_suspension_status();
        let (result, session) = DirectorState::apply_command(self, &command);
        if self.get_suspension_status() != suspension {
            sessions = self.list_sessions().map(|session| session.id).collect();
        }
        sessions.retain(|id| result.is_ok() && Some(*id) != session);
        sessions.splice(..0, session);
        (result, sessions)
    }

    /// The end of a session is announced to its event feeds.
    fn affects_clones(command: &Command) -> bool {
        let action = match &command.action {
            Action::ApplyOnce { action, .. } => action,
            action => action,
        };
        matches!(action, Action::EndSession { .. })
    }

    /// Each session has a queue for its clients' commands, and one for its leader's.
    fn get_queue_id(command: &Command) -> u64 {
        let mut hasher = DefaultHasher::new();
        match &command.action {
            Action::ChangeManifest { request, .. } | Action::SubmitEdit { request, .. } => {
                request.session.hash(&mut hasher)
            }
            Action::Join { session, .. } => session.hash(&mut hasher),
            Action::StartEpoch { session, .. }
            | Action::UpdateMembers { session, .. }
            | Action::CommitPlan { session, .. }
            | Action::SaveIncidents { session, .. }
            | Action::SettleEdit { session, .. }
            | Action::UpdatePool { session, .. } => session.hash(&mut hasher),
            _ => {}
        }
        hasher.finish()
    }

    fn is_outdated(command: &Command) -> bool {
        command.rules_version < RulesVersion::CURRENT
    }
}

#[derive(Debug, thiserror::Error)]
pub enum SubmitError {
    #[error(transparent)]
    Command(#[from] CommandError),
    #[error(transparent)]
    Consensus(#[from] ConsensusError),
}

/// A handle to the tasks of one replica.
#[derive(Clone)]
pub struct Driver {
    inner: Arc<Shared>,
}

struct Shared {
    consensus: Consensus<DirectorState>,
    hub: SessionHub,
    reports: mpsc::Sender<ForwardedReport>,
    platform: &'static dyn Platform,
    started_at: Instant,
    clock: Mutex<ReplicaClock>,
    /// Set by `startup::run_startup`.
    started: SetOnce<()>,
    /// Set once the running hosts have had time to reveal a rollback of every disk.
    rollback_check: SetOnce<()>,
    admission: Mutex<Admission>,
    preview_workers: PreviewWorkers,
    join_permits: Semaphore,
    credential_read: SharedRead,
    replica_lists: ReplicaLists,
    pool_machines: Mutex<PoolMachines>,
}

impl Driver {
    /// Spawns the tasks, which run until the runtime shuts down.
    pub fn start(
        consensus: Consensus<DirectorState>,
        messages: mpsc::Receiver<ReplicaMessage>,
        config: &ServerConfig,
    ) -> Self {
        let (reports, report_queue) = mpsc::channel(REPORT_QUEUE_CAPACITY);
        tokio::spawn(replica_messages::forward_reports(consensus.clone(), report_queue));
        let shared = Shared {
            hub: SessionHub::new(consensus.clone()),
            consensus,
            reports,
            platform: config.platform,
            started_at: Instant::now(),
            clock: Mutex::new(ReplicaClock::new(sample_clocks(|| MonotonicTime(0)))),
            started: SetOnce::new(),
            rollback_check: SetOnce::new(),
            admission: Mutex::default(),
            preview_workers: PreviewWorkers::default(),
            join_permits: Semaphore::new(MAX_JOINS_IN_FLIGHT),
            credential_read: SharedRead::default(),
            replica_lists: ReplicaLists::new(&config.group),
            pool_machines: Mutex::default(),
        };
        let driver = Self { inner: Arc::new(shared) };
        let signer = CheckpointSigner::new(config.group.tls.get_private_key());
        tokio::spawn(startup::run_startup(driver.clone(), signer));
        tokio::spawn(replica_messages::broadcast_clock(driver.clone()));
        tokio::spawn(replica_list::refresh_replica_list(driver.clone()));
        let count = count_cores().div_ceil(CORES_PER_SHARD).min(MAX_SHARD_COUNT);
        let spawn_shard = |index| {
            let (sender, receiver) = mpsc::channel(REPORT_QUEUE_CAPACITY);
            let event_loop = EventLoop::new(driver.clone(), SessionShard { index, count });
            tokio::spawn(event_loop.run(receiver));
            sender
        };
        let shards: Vec<_> = (0..count).map(spawn_shard).collect();
        tokio::spawn(leader_task::route_uncommitted_changes(driver.clone(), shards.clone()));
        tokio::spawn(replica_messages::route_messages(driver.clone(), messages, shards));
        driver
    }

    /// Commits `action` through the leader. On success the local state has applied it.
    pub async fn submit_action(&self, action: Action) -> Result<Response, SubmitError> {
        self.submit_with_token(action, None).await
    }

    /// Commits `action` unless the stored token with `token_hash` is revoked earlier in the log.
    /// On success the local state has applied it, unless it is a manifest change.
    pub async fn submit_with_token(
        &self,
        action: Action,
        token_hash: Option<SecretHash>,
    ) -> Result<Response, SubmitError> {
        self.submit_request(action, token_hash, Instant::now()).await
    }

    /// As [`Self::submit_with_token`]. An edit's offset counts from `received_at`.
    pub async fn submit_request(
        &self,
        mut action: Action,
        token_hash: Option<SecretHash>,
        received_at: Instant,
    ) -> Result<Response, SubmitError> {
        action.validate_text_lengths().map_err(CommandError::from)?;
        self.wait_until_started().await?;
        self.admit_action(&action).await?;
        let (consensus, timestamp) = (&self.inner.consensus, self.wait_for_clock().await?);
        let age_us = to_microseconds(received_at.elapsed());
        if let Some((session, publisher)) =
            consensus.read_local(|state| action.find_offset_publisher(state))
        {
            let request = DriverMessage::GetClockLead(session, publisher);
            action.set_publisher_clock_lead(self.call_leader(&request).await?);
        }
        action.subtract_request_age(age_us);
        let command = Command { token_hash, ..Command::new(timestamp, action) };
        let result = match command.action {
            Action::ChangeManifest { .. } => consensus.commit_on_leader(&command).await,
            _ => consensus.propose(&command).await,
        };
        Ok(result??)
    }

    /// Reads this replica's session clock.
    pub fn get_timestamp(&self) -> SessionTimestamp {
        self.update_clock(GroupClock::get_timestamp)
    }

    /// Follows the local state of a session, from its current value; `None` means that it ended.
    pub fn watch_session(&self, session: SessionId) -> watch::Receiver<Option<Arc<Session>>> {
        self.inner.hub.watch_session(session)
    }

    /// Asks the leader for the measurements of the hosts that are up.
    pub async fn fetch_measurements(
        &self,
        session: SessionId,
    ) -> Result<Measurements, ConsensusError> {
        self.call_leader(&DriverMessage::GetMeasurements(session, MeasurementSource::PlannerInput))
            .await
    }

    /// Asks the leader for the current reports, which contain no estimate.
    pub async fn fetch_reports(&self, session: SessionId) -> Result<Measurements, ConsensusError> {
        self.call_leader(&DriverMessage::GetMeasurements(session, MeasurementSource::Reports)).await
    }

    /// As [`Self::fetch_reports`], but omits the reports without a crop.
    pub async fn fetch_crop_reports(
        &self,
        session: SessionId,
    ) -> Result<Measurements, ConsensusError> {
        self.call_leader(&DriverMessage::GetMeasurements(session, MeasurementSource::CropReports))
            .await
    }

    /// Asks the leader how many hosts are up only because no host is left to report on them.
    pub async fn fetch_silent_host_counts(&self) -> Result<SilentHostCounts, ConsensusError> {
        self.call_leader(&DriverMessage::CountSilentHosts).await
    }

    async fn call_leader<T: DeserializeOwned>(
        &self,
        request: &DriverMessage,
    ) -> Result<T, ConsensusError> {
        decode(&self.inner.consensus.call_leader(encode_wire(request)).await?)
            .map_err(ConsensusError::from_rejection)
    }

    fn get_monotonic_time(&self) -> MonotonicTime {
        MonotonicTime(to_microseconds(self.inner.started_at.elapsed()))
    }

    fn read_state(&self) -> DirectorState {
        self.inner.consensus.read_local(DirectorState::clone)
    }

    fn observe_clock_floor(&self) {
        self.observe_lower_bound(self.inner.consensus.read_local(DirectorState::get_clock_floor));
    }

    fn observe_lower_bound(&self, timestamp: SessionTimestamp) {
        self.update_clock(|clock, now| clock.observe_lower_bound(now, timestamp));
    }

    /// Reads the monotonic clock after any timestamp that `update` holds, so that a preemption in
    /// between cannot set the session clock ahead.
    fn update_clock<T>(
        &self,
        update: impl FnOnce(&mut GroupClock<ReplicaId>, MonotonicTime) -> T,
    ) -> T {
        let (mut clock, now) = self.lock_clock();
        update(&mut clock.group, now)
    }

    fn lock_clock(&self) -> (MutexGuard<'_, ReplicaClock>, MonotonicTime) {
        let mut clock = self.inner.clock.lock();
        let now = clock.advance_time(sample_clocks(|| self.get_monotonic_time()));
        (clock, now)
    }

    /// Returns `None` while the session clock may be behind by a pause of this process.
    fn get_verified_timestamp(&self) -> Option<SessionTimestamp> {
        let (mut clock, now) = self.lock_clock();
        clock.is_verified().then(|| clock.group.get_timestamp(now))
    }
}

fn read_unix_time(platform: &dyn Platform) -> SessionTimestamp {
    SessionTimestamp(platform.read_unix_time_us().max(0).cast_unsigned())
}

fn count_cores() -> usize {
    std::thread::available_parallelism().map_or(1, usize::from)
}
