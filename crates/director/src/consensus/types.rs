//! Types shared by the consensus module and its users.

use bytes::Bytes;
use futures_util::future::BoxFuture;
use openraft::type_config::alias;
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};
use tokio::sync::oneshot;
use trackmesh_protocol::codec::encode_stored;

use super::byte_stream::ByteStream;

/// A deterministic state machine. It is cloned for each snapshot while commits wait, so `clone`
/// must be cheap.
pub trait ReplicatedState:
    Default + Clone + Serialize + DeserializeOwned + Send + Sync + 'static
{
    type Command: Clone + Serialize + DeserializeOwned + Send + Sync;
    type Response: Serialize + DeserializeOwned + Send;
    /// A notification for [`Consensus::subscribe_updates`](super::Consensus::subscribe_updates).
    type Update: Clone + Send + 'static;

    fn apply_command(&mut self, command: Self::Command) -> (Self::Response, Vec<Self::Update>);

    /// Returns whether applying `command` to a clone also affects the readers of the original.
    fn affects_clones(_command: &Self::Command) -> bool {
        false
    }

    /// While the leader's backlog is full, commands with different IDs take turns.
    fn get_queue_id(_command: &Self::Command) -> u64 {
        0
    }

    /// Returns whether an earlier release wrote `command`, so that the log should not keep it.
    fn is_outdated(_command: &Self::Command) -> bool {
        false
    }
}

/// Identifies a data directory. A replica that loses its directory gets a new ID.
#[derive(
    Clone,
    Copy,
    Debug,
    Default,
    PartialEq,
    Eq,
    PartialOrd,
    Ord,
    Hash,
    Serialize,
    Deserialize,
    derive_more::Display,
    derive_more::From,
    utoipa::ToSchema,
)]
pub struct ReplicaId(pub u64);

impl ReplicaId {
    /// Generates a random ID of 53 bits, which a JSON number represents exactly.
    pub(crate) fn generate_random() -> Self {
        Self(rand::random::<u64>() >> 11)
    }
}

/// One item of the feed of applied commands.
#[derive(Clone, Debug)]
pub enum Applied<U> {
    Update(U),
    /// A snapshot replaced the state; the subscriber must read the state again.
    Reset,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Leadership {
    /// The leader, if this replica has recent contact with it in both directions and follows its log.
    pub leader: Option<ReplicaId>,
    pub term: u64,
    /// This replica is the leader and has applied the entries of all earlier terms.
    pub is_leader: bool,
    /// This replica has applied everything that was committed before it started.
    pub is_ready: bool,
}

impl Leadership {
    /// Returns whether this replica is ready and has a leader.
    pub fn is_serving(self) -> bool {
        self.is_ready && self.leader.is_some()
    }
}

/// An application message from a replica, possibly this one.
#[derive(Debug)]
pub struct ReplicaMessage {
    pub sender: ReplicaId,
    pub body: Vec<u8>,
    /// Present if the sender waits for a reply.
    pub reply: Option<oneshot::Sender<Vec<u8>>>,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, thiserror::Error)]
pub enum ConsensusError {
    /// The request had no effect.
    #[error("{0}")]
    Unavailable(String),
    /// The request may have taken effect, or may still do so.
    #[error("the outcome is unknown: {0}")]
    Indeterminate(String),
}

impl ConsensusError {
    pub(crate) fn from_rejection(cause: impl ToString) -> Self {
        Self::Unavailable(cause.to_string())
    }

    pub(crate) fn from_interruption(cause: impl ToString) -> Self {
        Self::Indeterminate(cause.to_string())
    }
}

/// An encoded [`ReplicatedState::Command`].
#[derive(Clone, Debug, Serialize, Deserialize, derive_more::Display)]
#[display("command of {} bytes", _0.len())]
pub(crate) struct EncodedCommand(pub Bytes);

impl EncodedCommand {
    /// Keeps no spare capacity, because the log retains the allocation.
    pub fn new(command: &impl Serialize) -> Self {
        Self(Bytes::copy_from_slice(&encode_stored(command)))
    }

    /// Returns whether sending and decoding take long enough to delay other commands.
    pub fn is_large(&self) -> bool {
        self.0.len() > 256 << 10
    }

    /// Returns whether sending takes at least 1 s on the slowest supported link.
    pub fn is_slow_to_send(&self) -> bool {
        !super::rpc::compute_transfer_time(self.0.len()).is_zero()
    }
}

#[cfg(not(test))]
pub(crate) type Runtime = openraft::TokioRuntime;
/// Unit tests draw election timeouts from the seed of their schedule.
#[cfg(test)]
pub(crate) type Runtime = openraft_rt::deterministic_rng::DeterministicRng<openraft::TokioRuntime>;

openraft::declare_raft_types!(
    pub(crate) TypeConfig: D = EncodedCommand, R = Bytes, NodeId = ReplicaId, AsyncRuntime = Runtime
);

pub(crate) type Entry = alias::EntryOf<TypeConfig>;
pub(crate) type LogId = alias::LogIdOf<TypeConfig>;
pub(crate) type Membership = alias::MembershipOf<TypeConfig>;
pub(crate) type Metrics = openraft::RaftMetrics<TypeConfig>;
pub(crate) type Raft<S> = openraft::Raft<TypeConfig, super::storage::StateMachine<S>>;
pub(crate) type Snapshot = alias::SnapshotOf<TypeConfig, SnapshotData>;
/// Yields the encoded state, which is thus read only when it is transferred.
pub(crate) type SnapshotData = BoxFuture<'static, std::io::Result<ByteStream>>;
pub(crate) type SnapshotMeta = alias::SnapshotMetaOf<TypeConfig>;
pub(crate) type StoredMembership = alias::StoredMembershipOf<TypeConfig>;
pub(crate) type Vote = alias::VoteOf<TypeConfig>;
