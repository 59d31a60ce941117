//! The first membership of a group, and later changes to it.
//!
//! Operators name replicas by address. The replica ID at an address changes without an operator
//! when that replica returns with an empty disk.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use openraft::errors::{ClientWriteError, RaftError};
use openraft::storage::RaftStateMachine;
use openraft::type_config::alias::LeaderIdOf;
use openraft::{BasicNode, ChangeMembers, StoredMembership};
use tokio::sync::MutexGuard;
use tokio::time::{sleep, timeout};

use super::floor::{POLL_INTERVAL, PollResult, StorageReport};
use super::replica::Consensus;
use super::rpc::{LeaderRequest, Request};
use super::types::{
    ConsensusError, Leadership, LogId, Membership, Metrics, ReplicaId, ReplicatedState,
    SnapshotMeta, TypeConfig,
};

/// Limit for one step of a membership change. The requester repeats a change that timed out.
const STEP_TIMEOUT: Duration = Duration::from_secs(2);
/// Includes the name lookup and the handshake with a new replica.
const FIRST_CONTACT_TIMEOUT: Duration = Duration::from_secs(8);

type WriteError = RaftError<TypeConfig, ClientWriteError<TypeConfig>>;

pub(crate) fn list_voter_addresses(membership: &Membership) -> BTreeSet<String> {
    let nodes = membership.voter_ids().filter_map(|id| membership.get_node(&id));
    nodes.map(|node| node.addr.clone()).collect()
}

/// Returns whether `predicate` holds for more than half of `replicas`.
pub(super) fn is_majority<T>(
    replicas: impl IntoIterator<Item = T>,
    predicate: impl Fn(T) -> bool,
) -> bool {
    replicas.into_iter().map(|replica| if predicate(replica) { 1 } else { -1 }).sum::<i32>() > 0
}

fn has_replicated(metrics: &Metrics, replica_id: ReplicaId, log_id: Option<LogId>) -> bool {
    let matched = metrics.replication.as_ref().and_then(|all| all.get(&replica_id));
    matched.is_some_and(|matched| *matched >= log_id)
}

fn find_replica_ids(membership: &Membership, address: &str) -> BTreeSet<ReplicaId> {
    membership.nodes().filter(|(_, node)| node.addr == address).map(|(id, _)| *id).collect()
}

/// Returns the voters that remain once a joint configuration has ended.
pub(super) fn get_final_voters(membership: &Membership) -> BTreeSet<ReplicaId> {
    membership.get_joint_config().last().cloned().unwrap_or_default()
}

fn check_member_address(membership: &Membership, address: &str) -> Result<(), ConsensusError> {
    if find_replica_ids(membership, address).is_empty() {
        return Err(ConsensusError::Unavailable(format!(
            "replica={address} is not a member of the group, whose voters are {:?}",
            list_voter_addresses(membership)
        )));
    }
    Ok(())
}

impl<S: ReplicatedState> Consensus<S> {
    /// Creates the group if this replica holds the initial state and no replica has a log.
    ///
    /// The initial state is a snapshot without a log ID, which only `director init` writes.
    /// Giving it a log ID and a membership is one transaction, so it happens at most once.
    pub(super) async fn bootstrap_group(&self) -> anyhow::Result<()> {
        let mut state_machine = self.inner.state_machine.clone();
        if state_machine.get_meta().last_log_id.is_some() {
            return Ok(());
        }
        let Some(initial) = state_machine.get_current_snapshot().await? else { return Ok(()) };
        let Some(nodes) = self.collect_empty_replicas().await else { return Ok(()) };
        let membership = Membership::new(vec![nodes.keys().copied().collect()], nodes)?;
        let leader_id = LeaderIdOf::<TypeConfig> { term: 0, node_id: self.replica_id() };
        let last_log_id = Some(LogId::new(leader_id, 0));
        let last_membership = StoredMembership::new(last_log_id, membership);
        let meta = SnapshotMeta { last_log_id, last_membership };
        Ok(state_machine.install_snapshot(&meta, initial.snapshot).await?)
    }

    /// Waits for the IDs of all replicas in the group file; `None` if the group already exists.
    async fn collect_empty_replicas(&self) -> Option<BTreeMap<ReplicaId, BasicNode>> {
        loop {
            let PollResult::NoLeader(reports) = self.poll_replicas().await else { return None };
            if reports.values().any(|report| report.last_log_id.is_some()) {
                return None;
            }
            let nodes: Option<_> = (self.inner.config.seed_addresses.iter())
                .map(|address| Some((reports.get(address)?.replica_id, BasicNode::new(address))))
                .collect();
            if nodes.is_some() {
                return nodes;
            }
            sleep(POLL_INTERVAL).await;
        }
    }

    /// Waits until a leader confirms that this replica is a voter.
    pub(super) async fn join_group(&self) {
        let address = self.inner.config.address.clone();
        let request =
            Request::Leader(LeaderRequest::Join { replica_id: self.replica_id(), address });
        let mut last_error = None;
        while !matches!(self.get_leadership(), Leadership { is_leader: true, is_ready: true, .. }) {
            if let PollResult::LeaderFound { address } = self.poll_replicas().await {
                match self.call_hedged(&address, request.clone(), STEP_TIMEOUT).await {
                    Ok(()) => return,
                    Err(error) if last_error.as_ref() == Some(&error) => {}
                    Err(error) => {
                        tracing::warn!(%error, "cannot join the group yet");
                        last_error = Some(error);
                    }
                }
                self.check_leader_membership(&address).await;
            }
            sleep(POLL_INTERVAL).await;
        }
    }

    /// Makes `replica_id` the voter at `address`, which must already belong to a voter.
    pub(super) async fn admit_returning_replica(
        &self,
        replica_id: ReplicaId,
        address: &str,
    ) -> Result<(), ConsensusError> {
        let (_guard, membership) = self.lock_membership().await?;
        let replaced_ids = find_replica_ids(&membership, address);
        // A learner of an interrupted replacement must not become a voter beside the one that it
        // was to replace.
        if replaced_ids.is_disjoint(&get_final_voters(&membership)) {
            return Err(ConsensusError::Unavailable(format!(
                "replica={address} is not a voter of the group; see `trackmesh director add-replica`"
            )));
        }
        if !replaced_ids.contains(&replica_id)
            && self.fetch_report(address).await?.replica_id != replica_id
        {
            return Err(ConsensusError::Unavailable(format!(
                "another replica answers at address={address}; check --advertise"
            )));
        }
        self.promote_replica(replica_id, address, replaced_ids).await
    }

    /// Makes the replica that runs at `address` a voter, instead of the one at `replaced_address`.
    /// Returns whether `replaced_address` was still a member.
    pub(super) async fn add_replica(
        &self,
        address: &str,
        replaced_address: Option<&str>,
    ) -> Result<bool, ConsensusError> {
        let report = self.call_hedged(address, Request::InspectStorage, FIRST_CONTACT_TIMEOUT);
        let StorageReport { replica_id, address: advertised_address, .. } =
            report.await.map_err(ConsensusError::from_rejection)?;
        if advertised_address != address {
            return Err(ConsensusError::Unavailable(format!(
                "replica={address} advertises address={advertised_address}; add it under that address"
            )));
        }
        let (_guard, membership) = self.lock_membership().await?;
        let voters = get_final_voters(&membership);
        if voters.len() == 1 && !voters.contains(&replica_id) {
            return Err(ConsensusError::Unavailable(format!(
                "replica={address} cannot join a group of one, because an image of its disk would \
                 then serve alone; take a backup and restore it with all replicas"
            )));
        }
        let mut replaced_ids = find_replica_ids(&membership, address);
        if let Some(replaced_address) = replaced_address {
            // Repeating a replacement that has taken effect is not an error.
            if replaced_ids.is_disjoint(&voters) {
                check_member_address(&membership, replaced_address)?;
            }
            replaced_ids.extend(find_replica_ids(&membership, replaced_address));
        }
        self.promote_replica(replica_id, address, replaced_ids).await?;
        Ok(replaced_address
            .is_some_and(|address| check_member_address(&membership, address).is_ok()))
    }

    pub(super) async fn remove_replica(&self, address: &str) -> Result<(), ConsensusError> {
        let (_guard, membership) = self.lock_membership().await?;
        check_member_address(&membership, address)?;
        let removed_ids = find_replica_ids(&membership, address);
        let voters = &get_final_voters(&membership) - &removed_ids;
        self.change_voters(voters, removed_ids).await
    }

    /// Ends a joint configuration that an interrupted membership change left behind.
    pub(super) async fn finish_joint_configuration(&self) -> Result<(), ConsensusError> {
        let (_guard, membership) = self.lock_membership().await?;
        self.replace_voters(get_final_voters(&membership), BTreeSet::new()).await
    }

    async fn lock_membership(&self) -> Result<(MutexGuard<'_, ()>, Membership), ConsensusError> {
        let guard =
            timeout(STEP_TIMEOUT, self.inner.membership_lock.lock()).await.map_err(|_| {
                ConsensusError::from_rejection("another membership change is in progress")
            })?;
        Ok((guard, self.get_membership()))
    }

    /// Replicates to `replica_id` as a learner, then swaps it for `replaced_ids` in one change.
    pub(super) async fn promote_replica(
        &self,
        replica_id: ReplicaId,
        address: &str,
        mut replaced_ids: BTreeSet<ReplicaId>,
    ) -> Result<(), ConsensusError> {
        let membership = self.get_membership();
        match membership.get_node(&replica_id) {
            Some(node) if node.addr != address => {
                return Err(ConsensusError::Unavailable(format!(
                    "replica={address} runs on the data directory of replica={}; start it with an \
                     empty data directory",
                    node.addr
                )));
            }
            Some(_) => {}
            None => {
                let learner = BTreeMap::from([(replica_id, BasicNode::new(address))]);
                self.commit_membership_change(ChangeMembers::AddNodes(learner)).await?;
            }
        }
        replaced_ids.remove(&replica_id);
        let mut voters = &get_final_voters(&membership) - &replaced_ids;
        if voters.insert(replica_id) {
            self.wait_until_replicated(replica_id, address).await?;
        }
        self.change_voters(voters, replaced_ids).await
    }

    /// Starts a change to `voters`, unless the group could not recover from it.
    async fn change_voters(
        &self,
        voters: BTreeSet<ReplicaId>,
        removed_ids: BTreeSet<ReplicaId>,
    ) -> Result<(), ConsensusError> {
        if voters != get_final_voters(&self.get_membership()) {
            self.check_majority(&voters).await?;
            if voters.len() == 1 {
                return Err(ConsensusError::Unavailable(
                    "the change would leave voter_count=1, and a group of one can neither grow nor \
                     move; use `add-replica --replace`, or restore a backup with one replica"
                        .into(),
                ));
            }
        }
        self.replace_voters(voters, removed_ids).await
    }

    /// Refuses a change to `voters` unless a majority of them stores a new entry. A change that has
    /// begun cannot be undone, and without that majority the group would commit nothing again.
    async fn check_majority(&self, voters: &BTreeSet<ReplicaId>) -> Result<(), ConsensusError> {
        let raft = self.get_raft()?;
        let write = self.retry_rejected_write(|| raft.write_blank());
        let Ok(Ok(written)) = timeout(STEP_TIMEOUT, write).await else {
            return Err(ConsensusError::from_rejection("the running voters are not a majority"));
        };
        let is_running =
            |metrics: &Metrics, id: &ReplicaId| has_replicated(metrics, *id, Some(written.log_id));
        let has_majority = |metrics: &Metrics| is_majority(voters, |id| is_running(metrics, id));
        raft.wait(Some(STEP_TIMEOUT)).metrics(has_majority, "majority").await.map(drop).map_err(
            |_| {
                let count_running =
                    |metrics: &Metrics| voters.iter().filter(|id| is_running(metrics, id)).count();
                ConsensusError::Unavailable(format!(
                    "the change would leave {} running of {} voters, which is not a majority",
                    self.read_metrics(count_running).unwrap_or(0),
                    voters.len()
                ))
            },
        )
    }

    async fn wait_until_replicated(
        &self,
        replica_id: ReplicaId,
        address: &str,
    ) -> Result<(), ConsensusError> {
        let last_applied = self.inner.state_machine.get_meta().last_log_id;
        let is_replicated = |metrics: &Metrics| has_replicated(metrics, replica_id, last_applied);
        let wait = self.get_raft()?.wait(Some(STEP_TIMEOUT));
        wait.metrics(is_replicated, "learner catch-up").await.map(drop).map_err(|_| {
            ConsensusError::Indeterminate(format!("replica={address} is still catching up"))
        })
    }

    /// Commits only the steps that are still needed, so that it can be repeated.
    pub(super) async fn replace_voters(
        &self,
        voters: BTreeSet<ReplicaId>,
        mut removed_ids: BTreeSet<ReplicaId>,
    ) -> Result<(), ConsensusError> {
        if self.get_membership().get_joint_config() != std::slice::from_ref(&voters) {
            tracing::info!(?voters, ?removed_ids, "changing the voters");
            self.commit_membership_change(ChangeMembers::ReplaceAllVoters(voters)).await?;
        }
        let membership = self.get_membership();
        removed_ids.retain(|id| membership.get_node(id).is_some());
        if !removed_ids.is_empty() {
            self.commit_membership_change(ChangeMembers::RemoveNodes(removed_ids)).await?;
        }
        Ok(())
    }

    async fn commit_membership_change(
        &self,
        change: ChangeMembers<ReplicaId, BasicNode>,
    ) -> Result<(), ConsensusError> {
        let raft = self.get_raft()?;
        let write = self.retry_rejected_write(|| raft.change_membership(change.clone(), false));
        let result = timeout(STEP_TIMEOUT, write).await.map_err(|_| {
            ConsensusError::Indeterminate(format!(
                "the membership change was not committed within {STEP_TIMEOUT:?}"
            ))
        })?;
        result.map(drop).map_err(ConsensusError::from_interruption)
    }

    /// Repeats the idempotent `write` within one term of leadership. openraft rejects a write while
    /// the lease has expired, which happens between the acknowledgements of distant followers.
    async fn retry_rejected_write<T, F: Future<Output = Result<T, WriteError>>>(
        &self,
        write: impl Fn() -> F,
    ) -> Result<T, WriteError> {
        let leadership = self.get_leadership();
        loop {
            self.wait_for_lease().await;
            let error = match write().await {
                Err(error @ RaftError::APIError(ClientWriteError::ForwardToLeader(_))) => error,
                result => return result,
            };
            sleep(POLL_INTERVAL).await;
            if !leadership.is_leader || self.get_leadership() != leadership {
                return Err(error);
            }
        }
    }
}
