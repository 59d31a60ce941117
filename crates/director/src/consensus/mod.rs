//! Replication of a state machine over Raft, independent of what the state machine holds.
//!
//! [`Consensus::open`] loads a replica from its disk, [`Consensus::run`] drives it, and the other
//! methods of [`Consensus`] read and write the state from any replica.

mod backlog;
mod byte_stream;
mod client;
mod compaction;
pub(crate) mod connection;
mod continuity;
mod dispatch;
mod distance;
mod divergence;
mod floor;
mod lifecycle;
mod lookahead;
mod membership;
mod placement;
mod raft_network;
mod reachability;
mod replica;
pub(crate) mod rpc;
#[cfg(test)]
mod simulation;
mod status;
pub(crate) mod storage;
mod token_agreement;
mod types;
mod witness;

pub(crate) use divergence::can_run_without;
pub(crate) use lookahead::Lookahead;
pub(crate) use membership::list_voter_addresses;
pub use replica::Consensus;
pub(crate) use replica::ReplicaConfig;
pub use status::{Member, ReplicaRole, ReplicaStatus};
pub(crate) use types::StoredMembership;
pub use types::{Applied, ConsensusError, Leadership, ReplicaId, ReplicaMessage, ReplicatedState};
