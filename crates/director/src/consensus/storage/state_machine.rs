//! Applies committed entries to the in-memory state, and converts it to and from snapshots.

use std::collections::VecDeque;
use std::io::{self, Write};
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::Duration;

use anyhow::anyhow;
use bytes::Bytes;
use futures_util::future::BoxFuture;
use futures_util::{FutureExt, Stream, TryFutureExt, TryStreamExt, stream};
use openraft::storage::{EntryResponder, RaftStateMachine};
use openraft::{EntryPayload, RaftSnapshotBuilder, StoredMembership};
use parking_lot::{Mutex, RwLock, RwLockUpgradableReadGuard};
use redb::Database;
use tokio::sync::broadcast;
use tokio::time::Instant;
use tokio_util::task::task_tracker::{TaskTracker, TaskTrackerToken};
use trackmesh_protocol::codec::{decode, encode_stored, write_stored};
use trackmesh_protocol::panic_guard::catch_panic;

use super::disk::{BlockingExecutor, run_blocking};
use super::snapshot_store::{SnapshotStore, StoredSnapshot};
use crate::consensus::byte_stream::ByteStream;
use crate::consensus::types::{
    Applied, EncodedCommand, Entry, LogId, ReplicatedState, Snapshot, SnapshotData, SnapshotMeta,
    TypeConfig,
};

/// Updates that a subscriber may fall behind before it has to read the state again.
const UPDATE_FEED_CAPACITY: usize = 4096;
/// How long a batch of entries may delay the heartbeats, which share its thread.
const APPLY_TIME_SLICE: Duration = Duration::from_millis(1);
/// Covers a change of every session at once. A command that is never appended leaves by this limit.
const MAX_PREPARED_COMMANDS: usize = 256;

type PreparedCommand<S> = (<S as ReplicatedState>::Command, EncodedCommand);

/// The result of applying a command to a copy of a state.
struct CommandResult<S: ReplicatedState> {
    state: S,
    response: S::Response,
    updates: Vec<S::Update>,
    duration: Duration,
}

impl<S: ReplicatedState> CommandResult<S> {
    fn compute(mut state: S, command: S::Command) -> Self {
        let started_at = Instant::now();
        let (response, updates) = state.apply_command(command);
        Self { state, response, updates, duration: started_at.elapsed() }
    }
}

/// The last applied log ID at the trial of a command, that command, and its result.
type Trial<S> = (Option<LogId>, EncodedCommand, CommandResult<S>);

#[derive(Clone, Default)]
struct AppliedState<S> {
    meta: SnapshotMeta,
    state: S,
}

/// Measured times that decide when a snapshot is worth writing.
#[derive(Clone, Copy, Default)]
pub(crate) struct SnapshotTimes {
    /// Applying the entries after the last snapshot, which a restart repeats.
    pub replay_time: Duration,
    /// Writing the last snapshot.
    pub write_time: Duration,
}

#[derive(Clone)]
pub(crate) struct StateMachine<S: ReplicatedState> {
    applied: Arc<RwLock<AppliedState<S>>>,
    updates: broadcast::Sender<Applied<S::Update>>,
    prepared_commands: Arc<Mutex<VecDeque<PreparedCommand<S>>>>,
    /// Spares the next entry a second application, if no other entry has preceded it.
    latest_trial: Arc<Mutex<Option<Trial<S>>>>,
    snapshot_store: Arc<SnapshotStore>,
    snapshot_times: Arc<Mutex<SnapshotTimes>>,
    /// Set when an entry for which `ReplicatedState::is_outdated` holds is applied.
    pub has_outdated_entry: Arc<AtomicBool>,
    executor: Arc<dyn BlockingExecutor>,
    /// See [`Self::track_clones`].
    _token: Option<TaskTrackerToken>,
}

impl<S: ReplicatedState> StateMachine<S> {
    /// Restores the state from the stored snapshot, if there is one.
    pub fn open(database: Database, executor: Arc<dyn BlockingExecutor>) -> anyhow::Result<Self> {
        let snapshot_store = SnapshotStore::open(database)?;
        let applied = match snapshot_store.open_snapshot()? {
            Some(mut stored) => {
                AppliedState { state: decode(&stored.read_encoded_state()?)?, meta: stored.meta }
            }
            None => AppliedState::default(),
        };
        Ok(Self {
            applied: Arc::new(RwLock::new(applied)),
            updates: broadcast::Sender::new(UPDATE_FEED_CAPACITY),
            has_outdated_entry: Arc::default(),
            prepared_commands: Arc::default(),
            latest_trial: Arc::default(),
            snapshot_store: Arc::new(snapshot_store),
            snapshot_times: Arc::default(),
            executor,
            _token: None,
        })
    }

    /// Returns a clone, and a tracker whose `wait` ends once it and all its clones are dropped.
    pub fn track_clones(&self) -> (Self, TaskTracker) {
        let tracker = TaskTracker::new();
        tracker.close();
        (Self { _token: Some(tracker.token()), ..self.clone() }, tracker)
    }

    pub fn read_state<T>(&self, reader: impl FnOnce(&S) -> T) -> T {
        reader(&self.applied.read().state)
    }

    /// Returns the last applied log ID and its state.
    pub fn clone_state(&self) -> (Option<LogId>, S) {
        let applied = self.applied.read();
        (applied.meta.last_log_id, applied.state.clone())
    }

    /// Returns the last applied log ID and membership.
    pub fn get_meta(&self) -> SnapshotMeta {
        self.applied.read().meta.clone()
    }

    /// Returns the size of the snapshot that this process saved last, or 0.
    pub fn get_snapshot_bytes(&self) -> usize {
        self.snapshot_store.saved_bytes.load(Ordering::Relaxed)
    }

    /// While a snapshot is open for a transfer, each later one enlarges the file.
    pub fn has_open_snapshot(&self) -> bool {
        self.snapshot_store.has_readers()
    }

    /// Applying takes no time in a simulation.
    #[cfg(test)]
    pub fn set_replay_time(&self, replay_time: Duration) {
        self.snapshot_times.lock().replay_time = replay_time;
    }

    pub fn get_snapshot_times(&self) -> SnapshotTimes {
        *self.snapshot_times.lock()
    }

    pub fn subscribe_updates(&self) -> broadcast::Receiver<Applied<S::Update>> {
        self.updates.subscribe()
    }

    /// Returns the encoded response. Updates are sent under the write lock, so the feed already
    /// holds every update of the state that a reader sees. The entry is applied to a copy, because
    /// readers would otherwise wait for one entry at each read.
    pub fn apply_entry(&self, entry: Entry) -> io::Result<Bytes> {
        let (started_at, mut trial_time) = (Instant::now(), Duration::ZERO);
        let trial = self.latest_trial.lock().take();
        let current = self.applied.upgradable_read();
        let mut applied = current.clone();
        let (mut encoded_response, mut updates) = (Bytes::new(), Vec::new());
        match entry.payload {
            EntryPayload::Blank => {}
            EntryPayload::Membership(membership) => {
                applied.meta.last_membership =
                    StoredMembership::new(Some(entry.log_id), membership);
            }
            EntryPayload::Normal(command) => {
                let trial = trial.filter(|(log_id, tried, _)| {
                    *log_id == applied.meta.last_log_id && tried.0 == command.0
                });
                let command = self.decode_command(&command)?;
                self.has_outdated_entry.fetch_or(S::is_outdated(&command), Ordering::Relaxed);
                trial_time = trial.as_ref().map_or(Duration::ZERO, |(.., it)| it.duration);
                let result = match trial {
                    Some((.., result)) => result,
                    None => CommandResult::compute(applied.state, command),
                };
                (applied.state, updates) = (result.state, result.updates);
                encoded_response = encode_stored(&result.response).into();
            }
        }
        applied.meta.last_log_id = Some(entry.log_id);
        let mut current = RwLockUpgradableReadGuard::upgrade(current);
        std::mem::swap(&mut *current, &mut applied);
        for update in updates {
            self.updates.send(Applied::Update(update)).ok();
        }
        // In this order, the previous state is freed outside the lock.
        drop((current, applied));
        self.snapshot_times.lock().replay_time += started_at.elapsed() + trial_time;
        Ok(encoded_response)
    }

    /// Fails unless `command` can be decoded, and applied to a copy of the state without a panic.
    /// Keeps the decoded command for [`Self::apply_entry`], whose one thread limits the rate of a surge.
    pub async fn prepare_command(&self, command: EncodedCommand) -> io::Result<()> {
        let is_large = command.is_large();
        let ((log_id, state), latest_trial) = (self.clone_state(), self.latest_trial.clone());
        let check_command = move || {
            let decoded: S::Command = decode(&command.0)?;
            if !S::affects_clones(&decoded) {
                let result = catch_panic(|| CommandResult::compute(state, decoded.clone()))
                    .map_err(|error| anyhow!("the {command} would stop the replicas: {error}"))?;
                let _earlier_trial = latest_trial.lock().replace((log_id, command.clone(), result));
            }
            Ok((decoded, command))
        };
        let prepared = match is_large {
            true => run_blocking(&*self.executor, check_command).await?,
            false => check_command().map_err(io::Error::other)?,
        };
        let mut commands = self.prepared_commands.lock();
        commands.retain(|(_, encoded)| !(is_large && encoded.is_large()));
        commands.truncate(MAX_PREPARED_COMMANDS - 1);
        commands.push_front(prepared);
        Ok(())
    }

    fn decode_command(&self, command: &EncodedCommand) -> io::Result<S::Command> {
        let mut commands = self.prepared_commands.lock();
        let index = commands.iter().rposition(|(_, encoded)| encoded.0 == command.0);
        let prepared = index.and_then(|index| commands.remove(index));
        drop(commands);
        match prepared {
            Some((decoded, _)) => Ok(decoded),
            None => decode(&command.0).map_err(io::Error::other),
        }
    }

    /// Encodes `state` when the result is polled, while entries continue to be applied.
    pub fn encode_state(&self, state: S) -> BoxFuture<'static, io::Result<Bytes>> {
        let executor = self.executor.clone();
        let encode = move || Ok(encode_stored(&state).into());
        async move { run_blocking(&*executor, encode).await }.boxed()
    }
}

/// Reads each chunk when it is polled.
async fn stream_snapshot(
    stored: StoredSnapshot,
    executor: Arc<dyn BlockingExecutor>,
) -> io::Result<ByteStream> {
    let length = stored.expected_digest.length;
    let chunks = stream::try_unfold(stored, move |mut stored| {
        let executor = executor.clone();
        let read_chunk = move || Ok(stored.read_next_chunk()?.map(|chunk| (chunk, stored)));
        async move { run_blocking(&*executor, read_chunk).await }
    });
    Ok(ByteStream { length, chunks: Box::pin(chunks) })
}

impl<S: ReplicatedState> RaftSnapshotBuilder<TypeConfig> for StateMachine<S> {
    type SnapshotData = SnapshotData;

    async fn build_snapshot(&mut self) -> io::Result<Snapshot> {
        let (applied, store) = (self.applied.read().clone(), self.snapshot_store.clone());
        let AppliedState { meta, state } = applied.clone();
        let save = move || store.save_snapshot(&meta, |writer| write_stored(writer, &state));
        let started_at = Instant::now();
        self.snapshot_times.lock().replay_time = Duration::ZERO;
        run_blocking(&*self.executor, save).await?;
        self.snapshot_times.lock().write_time = started_at.elapsed();
        let snapshot = self.encode_state(applied.state).map_ok(ByteStream::from).boxed();
        Ok(Snapshot { meta: applied.meta, snapshot })
    }
}

impl<S: ReplicatedState> RaftStateMachine<TypeConfig> for StateMachine<S> {
    type SnapshotData = SnapshotData;
    type SnapshotBuilder = Self;

    async fn applied_state(
        &mut self,
    ) -> io::Result<(Option<LogId>, openraft::type_config::alias::StoredMembershipOf<TypeConfig>)>
    {
        let meta = self.get_meta();
        Ok((meta.last_log_id, meta.last_membership))
    }

    async fn apply<E>(&mut self, mut entries: E) -> io::Result<()>
    where
        E: Stream<Item = io::Result<EntryResponder<TypeConfig>>> + Unpin + Send,
    {
        let mut yielded_at = Instant::now();
        while let Some((entry, responder)) = entries.try_next().await? {
            let response = match &entry.payload {
                EntryPayload::Normal(command) if command.is_large() => {
                    let state_machine = self.clone();
                    let apply = move || Ok(state_machine.apply_entry(entry)?);
                    run_blocking(&*self.executor, apply).await?
                }
                _ => self.apply_entry(entry)?,
            };
            if let Some(responder) = responder {
                responder.send(response);
            }
            if yielded_at.elapsed() > APPLY_TIME_SLICE {
                tokio::task::yield_now().await;
                yielded_at = Instant::now();
            }
        }
        Ok(())
    }

    async fn get_snapshot_builder(&mut self) -> Self {
        self.clone()
    }

    async fn install_snapshot(
        &mut self,
        meta: &SnapshotMeta,
        snapshot: SnapshotData,
    ) -> io::Result<()> {
        let (meta, encoded_state) = (meta.clone(), snapshot.await?.collect_bytes().await?);
        let store = self.snapshot_store.clone();
        let installed = run_blocking(&*self.executor, move || {
            let state = decode(&encoded_state)?;
            store.save_snapshot(&meta, |writer| writer.write_all(&encoded_state))?;
            Ok(AppliedState { meta, state })
        })
        .await?;
        let mut applied = self.applied.write();
        *applied = installed;
        self.updates.send(Applied::Reset).ok();
        Ok(())
    }

    async fn get_current_snapshot(&mut self) -> io::Result<Option<Snapshot>> {
        let store = self.snapshot_store.clone();
        let stored = run_blocking(&*self.executor, move || store.open_snapshot()).await?;
        Ok(stored.map(|stored| Snapshot {
            meta: stored.meta.clone(),
            snapshot: stream_snapshot(stored, self.executor.clone()).boxed(),
        }))
    }
}
