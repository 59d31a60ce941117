//! What a replica reports about itself to operators.

use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

use super::replica::Consensus;
use super::types::{ReplicaId, ReplicatedState};

#[derive(
    Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema, derive_more::Display,
)]
#[serde(rename_all = "snake_case")]
#[display(rename_all = "snake_case")]
pub enum ReplicaRole {
    /// Waits for its start-up floor.
    Starting,
    /// Receives the log, and does not serve hosts yet.
    CatchingUp,
    Follower,
    Leader,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct Member {
    pub replica_id: ReplicaId,
    pub address: String,
    pub is_voter: bool,
}

#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
pub struct ReplicaStatus {
    pub replica_id: ReplicaId,
    pub address: String,
    pub role: ReplicaRole,
    pub leader: Option<ReplicaId>,
    pub term: u64,
    /// The term in which the last log entry was written.
    pub last_log_term: Option<u64>,
    pub last_log_index: Option<u64>,
    pub applied_index: Option<u64>,
    pub members: Vec<Member>,
    /// The replicas whose reply a starting replica waits for.
    pub missing_replicas: Vec<String>,
}

impl<S: ReplicatedState> Consensus<S> {
    pub fn get_status(&self) -> ReplicaStatus {
        let leadership = self.get_leadership();
        let role = match self.read_metrics(|_| ()) {
            None => ReplicaRole::Starting,
            Some(_) if leadership.is_leader => ReplicaRole::Leader,
            Some(_) if leadership.is_ready => ReplicaRole::Follower,
            Some(_) => ReplicaRole::CatchingUp,
        };
        let membership = self.get_membership();
        let members = membership.nodes().map(|(&replica_id, node)| Member {
            replica_id,
            address: node.addr.clone(),
            is_voter: membership.voter_ids().any(|id| id == replica_id),
        });
        let last_applied = self.inner.state_machine.get_meta().last_log_id;
        let last_log_id = self.get_stored_bounds().log_id;
        ReplicaStatus {
            replica_id: self.replica_id(),
            address: self.inner.config.address.clone(),
            role,
            leader: leadership.leader,
            term: self.inner.log_store.get_vote().map_or(0, |vote| vote.leader_id.term),
            last_log_term: last_log_id.map(|log_id| log_id.leader_id.term),
            last_log_index: last_log_id.map(|log_id| log_id.index),
            applied_index: last_applied.map(|log_id| log_id.index),
            members: members.collect(),
            missing_replicas: self.inner.floor.lock().missing_addresses.iter().cloned().collect(),
        }
    }
}
