//! Requests between replicas, and the interface of the transport that carries them.

use std::collections::BTreeMap;
use std::time::Duration;

use bytes::Bytes;
use futures_util::StreamExt;
use futures_util::future::BoxFuture;
use futures_util::stream::FuturesUnordered;
use openraft::raft::{AppendEntriesRequest, TransferLeaderRequest, VoteRequest};
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};
use tokio::sync::watch;
use tokio::time::Instant;
use trackmesh_protocol::codec::{decode, encode_stored};

use super::byte_stream::ByteStream;
use super::continuity::ClockStamp;
use super::types::{
    ConsensusError, EncodedCommand, LogId, ReplicaId, SnapshotMeta, StoredMembership, TypeConfig,
    Vote,
};
use super::witness::LeaseRequest;

/// The slowest link between replicas on which a transfer does not time out.
const MIN_BYTES_PER_SECOND: usize = 64_000;

/// Returns the whole seconds that a timeout must allow for sending `byte_count` bytes.
pub(crate) fn compute_transfer_time(byte_count: usize) -> Duration {
    Duration::from_secs((byte_count / MIN_BYTES_PER_SECOND) as u64)
}

/// The encoded result of a [`Request`].
pub(crate) type Reply = Result<Bytes, ConsensusError>;

#[derive(Clone, Serialize, Deserialize)]
pub(crate) enum Request {
    /// Refused unless the receiver has the ID `target`: an empty replica must not answer for the
    /// replica that had its address before.
    Raft {
        target: ReplicaId,
        stamp: ClockStamp,
        request: RaftRequest,
    },
    Leader(LeaderRequest),
    Message {
        sender: ReplicaId,
        target: ReplicaId,
        body: Bytes,
    },
    InspectStorage,
    /// As `InspectStorage`, from a replica without a floor, which also inherits its lease.
    PrepareStart {
        sender: ReplicaId,
    },
    GetStatus,
    TrustDisk,
    /// From each replica to its members, one of which may be rolled back to before they joined.
    AnnounceMembership {
        latest: StoredMembership,
        committed: StoredMembership,
        sender: ReplicaId,
        token_hash: [u8; 32],
    },
    /// From a follower to its leader.
    Probe {
        sender: ReplicaId,
        applied: Option<LogId>,
    },
    /// Has no effect on the receiver.
    OpenConnection(TrafficClass),
    /// From the leader to the target of a slow transfer. Has no effect on the receiver.
    ProbePath {
        padding: Bytes,
    },
    /// From each replica to each voter, to measure their round trip.
    GetPosition,
}

#[derive(Clone, Serialize, Deserialize)]
pub(crate) enum RaftRequest {
    AppendEntries(AppendEntriesRequest<TypeConfig>),
    /// An append without entries that may overtake those with entries.
    Heartbeat(AppendEntriesRequest<TypeConfig>),
    PreVote(VoteRequest<TypeConfig>),
    Vote(VoteRequest<TypeConfig>),
    /// `state` must be the last field of the frame; see [`Transport::send_snapshot`].
    InstallSnapshot {
        vote: Vote,
        meta: SnapshotMeta,
        state: Bytes,
    },
    TransferLeader(TransferLeaderRequest<TypeConfig>),
    /// Only exchanges stamps, also between followers and before Raft runs.
    CompareClocks,
    /// From the grantor of a lease to its witness.
    Lease(LeaseRequest),
    /// From a starting replica, for the entries that follow its last one.
    ReadLog {
        last_log_id: LogId,
    },
}

impl RaftRequest {
    /// Returns whether the reply can elect a leader or commit an entry.
    pub fn is_quorum_request(&self) -> bool {
        match self {
            Self::AppendEntries(request) | Self::Heartbeat(request) => {
                let last_entry = request.entries.last();
                last_entry.map(|entry| entry.log_id).or(request.prev_log_id) > request.leader_commit
            }
            Self::Vote(_) => true,
            Self::PreVote(_)
            | Self::InstallSnapshot { .. }
            | Self::TransferLeader(_)
            | Self::CompareClocks
            | Self::Lease(_)
            | Self::ReadLog { .. } => false,
        }
    }
}

/// Requests that only the leader executes.
#[derive(Clone, Serialize, Deserialize)]
pub(crate) enum LeaderRequest {
    Propose { command: EncodedCommand, queue_id: u64 },
    GetReadIndex,
    Call { sender: ReplicaId, body: Bytes },
    CommitFloor,
    Join { replica_id: ReplicaId, address: String },
    AddReplica { address: String, replaced_address: Option<String> },
    RemoveReplica { address: String },
    ExportState,
}

/// Each class has its own connection, so that a heartbeat never waits behind a large entry, a
/// snapshot or a burst of client requests.
#[derive(Clone, Copy, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub(crate) enum TrafficClass {
    Consensus,
    Replication,
    Client,
    Bulk,
}

impl Request {
    pub fn get_traffic_class(&self) -> TrafficClass {
        match self {
            Self::Raft { request: RaftRequest::InstallSnapshot { .. }, .. }
            | Self::Leader(LeaderRequest::ExportState) => TrafficClass::Bulk,
            Self::Leader(LeaderRequest::Propose { command, .. }) if command.is_slow_to_send() => {
                TrafficClass::Bulk
            }
            Self::Raft { request: RaftRequest::AppendEntries(_), .. } => TrafficClass::Replication,
            Self::Raft { request: RaftRequest::ReadLog { .. }, .. } => TrafficClass::Client,
            Self::OpenConnection(class) => *class,
            Self::Raft { .. }
            | Self::GetStatus
            | Self::GetPosition
            | Self::Probe { .. }
            | Self::ProbePath { .. } => TrafficClass::Consensus,
            _ => TrafficClass::Client,
        }
    }
}

pub(crate) trait Transport: Send + Sync {
    /// Fails with [`ConsensusError::Unavailable`] only if `request` was certainly not executed.
    fn send_request(&self, address: &str, request: Request) -> BoxFuture<'static, Reply>;

    /// As [`Self::send_request`], for a [`RaftRequest::InstallSnapshot`] whose `state` is empty.
    /// The receiver finds the contents of `state` there.
    fn send_snapshot(
        &self,
        address: &str,
        request: Request,
        state: ByteStream,
    ) -> BoxFuture<'static, Reply>;

    /// Sends `request` without a reply. Notifications to one address arrive in order or are lost.
    fn send_notification(&self, address: &str, request: Request);

    /// Yields the addresses at which nothing listens, each with the time of its first refusal.
    fn watch_refusals(&self) -> watch::Receiver<RefusalTimes>;
}

pub(crate) type RefusalTimes = BTreeMap<String, Instant>;

/// Records the result of an attempt to connect to `address`.
pub(crate) fn record_connection_attempt(
    refusals: &watch::Sender<RefusalTimes>,
    address: &str,
    is_refused: bool,
) {
    refusals.send_if_modified(|times| match is_refused {
        true if times.contains_key(address) => false,
        true => times.insert(address.to_owned(), Instant::now()).is_none(),
        false => times.remove(address).is_some(),
    });
}

/// Sends `request` to `address` and decodes the reply.
pub(crate) async fn call_replica<T: DeserializeOwned>(
    transport: &dyn Transport,
    address: &str,
    request: Request,
    timeout: Duration,
) -> Result<T, ConsensusError> {
    wait_for_reply(transport.send_request(address, request), address, timeout).await
}

/// Returns the first result of up to four overlapping runs of the idempotent `operation`, started
/// `interval` apart. A lost message then costs `interval` instead of the operation's timeout.
pub(crate) async fn run_hedged<F: Future>(
    interval: Duration,
    operation: impl Fn() -> F,
) -> F::Output {
    let operation = &operation;
    let run_attempt = |index: u32| async move {
        if index > 0 {
            tokio::time::sleep(index * interval).await;
        }
        operation().await
    };
    let mut attempts: FuturesUnordered<_> = (0..4).map(run_attempt).collect();
    attempts.next().await.expect("there are four attempts")
}

/// Decodes the `reply` of the replica at `address`.
pub(crate) async fn wait_for_reply<T: DeserializeOwned>(
    reply: impl Future<Output = Reply>,
    address: &str,
    timeout: Duration,
) -> Result<T, ConsensusError> {
    let reply = tokio::time::timeout(timeout, reply).await;
    decode_reply(reply.map_err(|_| {
        ConsensusError::Indeterminate(format!("no reply from replica={address} within {timeout:?}"))
    })?)
}

pub(crate) fn encode_reply(value: &impl Serialize) -> Reply {
    Ok(encode_stored(value).into())
}

pub(crate) fn decode_reply<T: DeserializeOwned>(reply: Reply) -> Result<T, ConsensusError> {
    decode(&reply?).map_err(ConsensusError::from_interruption)
}
