//! The client of the operator commands. It authenticates with the group key, as a replica does,
//! so it also works while the group has no leader.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use anyhow::bail;
use bytes::Bytes;
use futures_util::future::join_all;
use serde::de::DeserializeOwned;
use tokio::time::Instant;
use trackmesh_protocol::codec::decode;

use crate::consensus::connection::{ConnectionPool, GroupKey};
use crate::consensus::rpc::{LeaderRequest, Request, call_replica};
use crate::consensus::{ConsensusError, ReplicaRole, ReplicaStatus, ReplicatedState};
use crate::group::GroupFile;

/// Includes a slow name lookup. A replica that is down fails sooner, in the handshake.
const STATUS_TIMEOUT: Duration = Duration::from_secs(15);
const ELECTION_TIMEOUT: Duration = Duration::from_secs(3);
const ELECTION_POLL_INTERVAL: Duration = Duration::from_millis(100);
const COMMAND_TIMEOUT: Duration = Duration::from_secs(120);
/// For a transfer of the whole state, which ends sooner if either side stops answering.
const TRANSFER_TIMEOUT: Duration = Duration::from_secs(3600);
const TRANSFER_POLL_INTERVAL: Duration = Duration::from_secs(1);

pub type ReplicaStatuses = BTreeMap<String, Result<ReplicaStatus, ConsensusError>>;

pub struct OperatorClient {
    pool: ConnectionPool,
    seed_addresses: BTreeSet<String>,
}

impl OperatorClient {
    pub fn new(group: &GroupFile) -> anyhow::Result<Self> {
        let pool = ConnectionPool::new(GroupKey::new(group), group.tls.compute_pin()?);
        Ok(Self { pool, seed_addresses: group.replicas.iter().cloned().collect() })
    }

    /// Queries the replicas in the group file and the members that they report, by address.
    pub async fn fetch_statuses(&self) -> ReplicaStatuses {
        let mut statuses = ReplicaStatuses::new();
        let mut addresses = self.seed_addresses.clone();
        while !addresses.is_empty() {
            let queries = addresses.into_iter().map(|address| async {
                let status = self.fetch_status(&address).await;
                (address, status)
            });
            statuses.extend(join_all(queries).await);
            addresses = (statuses.values().flatten().flat_map(|status| &status.members))
                .filter(|member| !statuses.contains_key(&member.address))
                .map(|member| member.address.clone())
                .collect();
        }
        statuses
    }

    /// Makes the replica that runs at `address` a voter, instead of the one at `replaced_address`.
    /// Returns whether `replaced_address` was still a member.
    pub async fn add_replica(
        &self,
        address: String,
        replaced_address: Option<String>,
    ) -> anyhow::Result<bool> {
        let request = LeaderRequest::AddReplica { address, replaced_address };
        let deadline = Instant::now() + TRANSFER_TIMEOUT;
        loop {
            let result = self.call_leader(request.clone()).await;
            match result.as_ref().err().and_then(anyhow::Error::downcast_ref) {
                Some(ConsensusError::Indeterminate(cause)) if Instant::now() < deadline => {
                    tracing::warn!("{cause}; repeating the request");
                    tokio::time::sleep(TRANSFER_POLL_INTERVAL).await;
                }
                _ => return result,
            }
        }
    }

    pub async fn remove_replica(&self, address: String) -> anyhow::Result<()> {
        self.call_leader(LeaderRequest::RemoveReplica { address }).await
    }

    /// Lets the starting replica at `address` proceed without the replicas that do not answer.
    pub async fn trust_disk(&self, address: &str) -> anyhow::Result<()> {
        Ok(call_replica(&self.pool, address, Request::TrustDisk, COMMAND_TIMEOUT).await?)
    }

    /// Returns a state that includes every change acknowledged before this call.
    pub async fn fetch_state<S: ReplicatedState>(&self) -> anyhow::Result<S> {
        let encoded_state: Bytes = self.call_leader(LeaderRequest::ExportState).await?;
        Ok(decode(&encoded_state)?)
    }

    async fn call_leader<T: DeserializeOwned>(&self, request: LeaderRequest) -> anyhow::Result<T> {
        let address = self.find_leader_address().await?;
        let monitor_leader = async {
            loop {
                tokio::time::sleep(TRANSFER_POLL_INTERVAL).await;
                if let Err(error) = self.fetch_status(&address).await {
                    return ConsensusError::from_interruption(error);
                }
            }
        };
        tokio::select! {
            reply = call_replica(&self.pool, &address, Request::Leader(request), TRANSFER_TIMEOUT) => Ok(reply?),
            error = monitor_leader => Err(error.into()),
        }
    }

    async fn fetch_status(&self, address: &str) -> Result<ReplicaStatus, ConsensusError> {
        call_replica(&self.pool, address, Request::GetStatus, STATUS_TIMEOUT).await
    }

    async fn find_leader_address(&self) -> anyhow::Result<String> {
        let deadline = Instant::now() + ELECTION_TIMEOUT;
        loop {
            let statuses = self.fetch_statuses().await;
            let leaders =
                statuses.values().flatten().filter(|status| status.role == ReplicaRole::Leader);
            if let Some(leader) = leaders.max_by_key(|status| status.term) {
                return Ok(leader.address.clone());
            }
            if Instant::now() >= deadline {
                let causes = statuses.iter().map(|(address, status)| match status {
                    Ok(status) => format!("replica={address} has role={}", status.role),
                    Err(error) => error.to_string(),
                });
                bail!("the group has no leader: {}", causes.collect::<Vec<_>>().join("; "));
            }
            tokio::time::sleep(ELECTION_POLL_INTERVAL).await;
        }
    }
}
