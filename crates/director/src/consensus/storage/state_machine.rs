//! Applies committed entries to the in-memory state, and converts it to and from snapshots.

use std::io;
use std::sync::Arc;
use std::sync::atomic::Ordering;

use bytes::Bytes;
use futures_util::{Stream, TryStreamExt};
use openraft::storage::{EntryResponder, RaftStateMachine};
use openraft::{EntryPayload, RaftSnapshotBuilder, StoredMembership};
use parking_lot::{RwLock, RwLockUpgradableReadGuard};
use redb::Database;
use tokio::sync::broadcast;
use trackmesh_protocol::codec::{decode, encode_stored, encode_stored_with_capacity};

use super::disk::{BlockingExecutor, run_blocking};
use super::snapshot_store::SnapshotStore;
use crate::consensus::types::{
    Applied, Entry, LogId, ReplicatedState, Snapshot, SnapshotMeta, TypeConfig,
};

/// Updates that a subscriber may fall behind before it has to read the state again.
const UPDATE_FEED_CAPACITY: usize = 4096;

#[derive(Clone, Default)]
struct AppliedState<S> {
    meta: SnapshotMeta,
    state: S,
}

#[derive(Clone)]
pub(crate) struct StateMachine<S: ReplicatedState> {
    applied: Arc<RwLock<AppliedState<S>>>,
    updates: broadcast::Sender<Applied<S::Update>>,
    snapshot_store: Arc<SnapshotStore>,
    executor: Arc<dyn BlockingExecutor>,
}

impl<S: ReplicatedState> StateMachine<S> {
    /// Restores the state from the stored snapshot, if there is one.
    pub fn open(database: Database, executor: Arc<dyn BlockingExecutor>) -> anyhow::Result<Self> {
        let snapshot_store = SnapshotStore::open(database)?;
        let applied = match snapshot_store.load_snapshot()? {
            Some(Snapshot { meta, snapshot }) => AppliedState { meta, state: decode(&snapshot)? },
            None => AppliedState::default(),
        };
        Ok(Self {
            applied: Arc::new(RwLock::new(applied)),
            updates: broadcast::Sender::new(UPDATE_FEED_CAPACITY),
            snapshot_store: Arc::new(snapshot_store),
            executor,
        })
    }

    pub fn read_state<T>(&self, reader: impl FnOnce(&S) -> T) -> T {
        reader(&self.applied.read().state)
    }

    /// Returns the last applied log ID and membership.
    pub fn get_meta(&self) -> SnapshotMeta {
        self.applied.read().meta.clone()
    }

    /// Returns the size of the snapshot that this process saved last, or 0.
    pub fn get_snapshot_bytes(&self) -> usize {
        self.snapshot_store.saved_bytes.load(Ordering::Relaxed)
    }

    pub fn subscribe_updates(&self) -> broadcast::Receiver<Applied<S::Update>> {
        self.updates.subscribe()
    }

    /// Returns the encoded response. Updates are sent under the write lock, so the feed already
    /// holds every update of the state that a reader sees. The entry is applied to a copy, because
    /// readers would otherwise wait for one entry at each read.
    pub fn apply_entry(&self, entry: Entry) -> io::Result<Bytes> {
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
                let command = decode(&command.0).map_err(io::Error::other)?;
                let response;
                (response, updates) = applied.state.apply_command(command);
                encoded_response = encode_stored(&response).into();
            }
        }
        applied.meta.last_log_id = Some(entry.log_id);
        // Dropped before `applied`, so the previous state is freed outside the lock.
        let mut current = RwLockUpgradableReadGuard::upgrade(current);
        std::mem::swap(&mut *current, &mut applied);
        for update in updates {
            self.updates.send(Applied::Update(update)).ok();
        }
        Ok(encoded_response)
    }

    /// Encodes a copy of the state while entries continue to be applied.
    pub async fn encode_snapshot(&self) -> io::Result<Snapshot> {
        let AppliedState { meta, state } = self.applied.read().clone();
        // Unused capacity is not resident, whereas a reallocation would double the peak.
        let capacity = 2 * self.get_snapshot_bytes();
        let encode = move || {
            Ok(Snapshot { meta, snapshot: encode_stored_with_capacity(&state, capacity).into() })
        };
        run_blocking(&*self.executor, encode).await
    }
}

impl<S: ReplicatedState> RaftSnapshotBuilder<TypeConfig> for StateMachine<S> {
    type SnapshotData = Bytes;

    async fn build_snapshot(&mut self) -> io::Result<Snapshot> {
        let snapshot = self.encode_snapshot().await?;
        let store = self.snapshot_store.clone();
        run_blocking(&*self.executor, move || store.save_snapshot(&snapshot).map(|()| snapshot))
            .await
    }
}

impl<S: ReplicatedState> RaftStateMachine<TypeConfig> for StateMachine<S> {
    type SnapshotData = Bytes;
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
        while let Some((entry, responder)) = entries.try_next().await? {
            let response = self.apply_entry(entry)?;
            if let Some(responder) = responder {
                responder.send(response);
            }
            // Replaying the log after a restart must not starve the other tasks of this thread.
            tokio::task::coop::consume_budget().await;
        }
        Ok(())
    }

    async fn get_snapshot_builder(&mut self) -> Self {
        self.clone()
    }

    async fn install_snapshot(&mut self, meta: &SnapshotMeta, snapshot: Bytes) -> io::Result<()> {
        let snapshot = Snapshot { meta: meta.clone(), snapshot };
        let store = self.snapshot_store.clone();
        let installed = run_blocking(&*self.executor, move || {
            let state = decode(&snapshot.snapshot)?;
            store.save_snapshot(&snapshot)?;
            Ok(AppliedState { meta: snapshot.meta, state })
        })
        .await?;
        let mut applied = self.applied.write();
        *applied = installed;
        self.updates.send(Applied::Reset).ok();
        Ok(())
    }

    async fn get_current_snapshot(&mut self) -> io::Result<Option<Snapshot>> {
        let store = self.snapshot_store.clone();
        run_blocking(&*self.executor, move || store.load_snapshot()).await
    }
}
