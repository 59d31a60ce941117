//! The state of one replica and its local accessors.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::sync::atomic::AtomicBool;
use std::time::Duration;

use openraft::async_runtime::WatchReceiver;
use parking_lot::{Mutex, RwLock};
use tokio::sync::{SetOnce, broadcast, mpsc, watch};
use tokio::time::Instant;

use super::backlog::Backlog;
use super::continuity::{ClockState, Continuity};
use super::floor::FloorState;
use super::membership::list_voter_addresses;
use super::placement::Placement;
use super::rpc::Transport;
use super::storage::{Disk, LogStore, StateMachine};
use super::types::{
    Applied, ConsensusError, Leadership, LogId, Membership, Metrics, Raft, ReplicaId,
    ReplicaMessage, ReplicatedState, StoredMembership,
};
use super::witness::Leases;

/// Holds one message from each host when all hosts reconnect at once.
const MESSAGE_QUEUE_CAPACITY: usize = 65_536;

pub(crate) struct ReplicaConfig {
    pub group_id: String,
    /// Where the other replicas reach this one.
    pub address: String,
    /// The addresses in the group file: the first membership, and later whom a start waits for.
    pub seed_addresses: Vec<String>,
    /// The `administrator_token_sha256` of the group file.
    pub token_hash: [u8; 32],
    /// The ID that this replica takes if its disk is empty. It is random for each start.
    pub new_replica_id: ReplicaId,
    /// Log entries between two snapshots.
    pub snapshot_interval_entries: u64,
    #[cfg(test)]
    pub floor_mutation: Option<super::floor::FloorMutation>,
    /// The process returns to a snapshot of its memory, and so takes no floor at its start.
    #[cfg(test)]
    pub resumed_clock: Option<ClockState>,
}

impl ReplicaConfig {
    pub fn new(group_id: String, address: String, seed_addresses: Vec<String>) -> Self {
        Self {
            group_id,
            address,
            seed_addresses,
            token_hash: [0; 32],
            new_replica_id: ReplicaId::generate_random(),
            snapshot_interval_entries: 100_000,
            #[cfg(test)]
            floor_mutation: None,
            #[cfg(test)]
            resumed_clock: None,
        }
    }
}

/// A handle to the local replica of `S`.
#[derive(Clone)]
pub struct Consensus<S: ReplicatedState> {
    pub(super) inner: Arc<Replica<S>>,
}

pub(super) struct Replica<S: ReplicatedState> {
    pub config: ReplicaConfig,
    pub log_store: LogStore,
    pub state_machine: StateMachine<S>,
    pub transport: Arc<dyn Transport>,
    pub continuity: Arc<Continuity>,
    /// Set once the start-up floor is known.
    pub raft: RwLock<Option<Raft<S>>>,
    /// Multiplies the timeouts that depend on the round trip between replicas.
    pub timeout_factor: watch::Sender<u32>,
    /// The latest time in which a majority answered, or 0.
    pub round_trip: Mutex<Duration>,
    pub placement: Mutex<Placement>,
    pub floor: Mutex<FloorState>,
    pub leases: Arc<Leases>,
    /// The latest membership, committed or not, that another replica has reported to this process.
    pub reported_membership: Mutex<StoredMembership>,
    /// The latest committed membership that a replica has reported, if it displaces this one's.
    pub reported_commit: Mutex<StoredMembership>,
    /// The same from a host.
    pub host_commit: Mutex<StoredMembership>,
    /// Whether each peer last reported the same `ReplicaConfig::token_hash`.
    pub token_agreements: Mutex<BTreeMap<ReplicaId, bool>>,
    /// Why this replica must stop.
    pub divergence: SetOnce<String>,
    /// A leader whose heartbeats arrive, but that this replica cannot reach or follow.
    pub unusable_leader: Mutex<Option<ReplicaId>>,
    /// On the leader, the probe intervals since each connected follower's last probe.
    pub silent_intervals: Mutex<BTreeMap<ReplicaId, u32>>,
    /// On the leader, the last entry that a follower has reported as applied.
    pub follower_applied: Mutex<Option<LogId>>,
    /// When a part of a large request last arrived, until that request is complete.
    pub transfer_progress_time: Mutex<Option<Instant>>,
    /// Set while a leader without a majority sends no appends and snapshots.
    pub is_replication_suspended: Arc<AtomicBool>,
    pub leadership: watch::Sender<Leadership>,
    pub message_queue: mpsc::Sender<ReplicaMessage>,
    /// Held by the leader during a membership change, which takes several log entries.
    pub membership_lock: tokio::sync::Mutex<()>,
    /// Shared by the commands that the leader commits. A handover takes it, so that none is in flight.
    pub handover_lock: tokio::sync::RwLock<()>,
    /// Held by the leader while it commits a large command, so that others wait for at most one.
    pub large_command_lock: tokio::sync::Mutex<()>,
    pub backlog: Backlog,
}

impl<S: ReplicatedState> Consensus<S> {
    /// Loads the replica from `disk`. It takes part in the group while [`Self::run`] is polled.
    pub(crate) fn open(
        config: ReplicaConfig,
        disk: Disk,
        transport: Arc<dyn Transport>,
    ) -> anyhow::Result<(Self, mpsc::Receiver<ReplicaMessage>)> {
        let (log_store, state_machine) =
            disk.load_stores(&config.group_id, config.new_replica_id)?;
        let (message_queue, messages) = mpsc::channel(MESSAGE_QUEUE_CAPACITY);
        let clock = ClockState::default();
        #[cfg(test)]
        let clock = config.resumed_clock.clone().unwrap_or(clock);
        let replica = Replica {
            continuity: Arc::new(Continuity::new(log_store.replica_id, clock)),
            leases: Arc::new(Leases::new(&config)),
            config,
            log_store,
            state_machine,
            transport,
            raft: RwLock::default(),
            timeout_factor: watch::Sender::new(1),
            round_trip: Mutex::default(),
            placement: Mutex::default(),
            floor: Mutex::default(),
            reported_membership: Mutex::default(),
            reported_commit: Mutex::default(),
            host_commit: Mutex::default(),
            token_agreements: Mutex::default(),
            divergence: SetOnce::new(),
            unusable_leader: Mutex::default(),
            silent_intervals: Mutex::default(),
            follower_applied: Mutex::default(),
            transfer_progress_time: Mutex::default(),
            is_replication_suspended: Arc::default(),
            leadership: watch::Sender::default(),
            message_queue,
            membership_lock: tokio::sync::Mutex::default(),
            handover_lock: tokio::sync::RwLock::default(),
            large_command_lock: tokio::sync::Mutex::default(),
            backlog: Backlog::default(),
        };
        Ok((Self { inner: Arc::new(replica) }, messages))
    }

    pub fn replica_id(&self) -> ReplicaId {
        self.inner.log_store.replica_id
    }

    /// Reads the local state, which may be stale. Commits wait while `reader` runs.
    pub fn read_local<T>(&self, reader: impl FnOnce(&S) -> T) -> T {
        self.inner.state_machine.read_state(reader)
    }

    /// Returns the updates of all commands applied from now on, in log order.
    pub fn subscribe_updates(&self) -> broadcast::Receiver<Applied<S::Update>> {
        self.inner.state_machine.subscribe_updates()
    }

    pub fn watch_leadership(&self) -> watch::Receiver<Leadership> {
        self.inner.leadership.subscribe()
    }

    pub fn get_leadership(&self) -> Leadership {
        *self.inner.leadership.borrow()
    }

    pub(super) fn get_raft(&self) -> Result<Raft<S>, ConsensusError> {
        if let Some(cause) = self.inner.divergence.get() {
            return Err(ConsensusError::from_rejection(cause));
        }
        let raft = self.inner.raft.read().clone();
        raft.ok_or_else(|| ConsensusError::Unavailable(self.describe_startup()))
    }

    pub(super) fn read_metrics<T>(&self, reader: impl FnOnce(&Metrics) -> T) -> Option<T> {
        let metrics = self.inner.raft.read().as_ref()?.metrics();
        Some(reader(&metrics.borrow_watched()))
    }

    /// Returns the last membership in storage, committed or not.
    pub(super) fn get_membership(&self) -> Membership {
        self.get_stored_membership().membership().clone()
    }

    pub(super) fn get_stored_membership(&self) -> StoredMembership {
        let meta = self.inner.state_machine.get_meta();
        let unapplied = self.inner.log_store.list_memberships(meta.last_log_id);
        unapplied.into_iter().next().unwrap_or(meta.last_membership)
    }

    /// Also works before Raft runs: a leader appends a membership only after committing the previous.
    pub(crate) fn get_committed_membership(&self) -> StoredMembership {
        let meta = self.inner.state_machine.get_meta();
        let unapplied = self.inner.log_store.list_memberships(meta.last_log_id);
        unapplied.into_iter().nth(1).unwrap_or(meta.last_membership)
    }

    pub(super) fn find_address(&self, replica_id: ReplicaId) -> Option<String> {
        self.read_metrics(|metrics| {
            metrics.membership_config.get_node(&replica_id).map(|node| node.addr.clone())
        })?
    }

    /// Returns the addresses of the other replicas in the group file and in the membership.
    pub(super) fn list_peer_addresses(&self) -> BTreeSet<String> {
        let mut addresses: BTreeSet<_> = self.inner.config.seed_addresses.iter().cloned().collect();
        addresses.extend(self.get_membership().nodes().map(|(_, node)| node.addr.clone()));
        addresses.extend(list_voter_addresses(self.inner.reported_membership.lock().membership()));
        addresses.remove(&self.inner.config.address);
        addresses
    }
}
