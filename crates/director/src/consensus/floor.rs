//! The start-up floor, which keeps a replica with a rolled-back disk from losing committed entries.
//!
//! A rollback cannot be detected locally, so every start assumes one. Before Raft runs, the
//! replica obtains a vote and a log ID that bound all that it may have granted or acknowledged:
//!
//! 1. from an entry that the others commit without it, or
//! 2. as the maximum over the storage of all other voters.
//!
//! It stores the vote. Until its log reaches the log ID, it does not campaign and does not vote
//! for a candidate below that log ID. `journal/startup-floor.md` has the argument.

use std::collections::BTreeMap;
use std::time::Duration;

use futures_util::StreamExt;
use futures_util::stream::FuturesUnordered;
use serde::{Deserialize, Serialize};
use trackmesh_director_core::StorageSummary;

use super::membership::list_voter_addresses;
use super::replica::Consensus;
use super::rpc::{LeaderRequest, Request, call_replica};
use super::types::{ConsensusError, LogId, Membership, ReplicaId, ReplicatedState, Vote};

pub(super) const POLL_INTERVAL: Duration = Duration::from_millis(50);
const POLL_TIMEOUT: Duration = Duration::from_secs(1);

/// What a replica has stored. It answers with this also before its Raft runs.
#[derive(Serialize, Deserialize)]
pub(super) struct StorageReport {
    pub replica_id: ReplicaId,
    vote: Option<Vote>,
    pub last_log_id: Option<LogId>,
    membership: Membership,
    is_leader: bool,
}

impl StorageReport {
    fn get_summary(&self) -> StorageSummary<Vote, LogId> {
        let is_voter = self.membership.voter_ids().any(|id| id == self.replica_id);
        StorageSummary { vote: self.vote, last_log_id: self.last_log_id, is_voter }
    }
}

/// The reports of one round of polling by address, the local one included.
pub(super) type StorageReports = BTreeMap<String, StorageReport>;

pub(super) enum PollResult {
    LeaderFound { address: String },
    NoLeader(StorageReports),
}

type Floor = trackmesh_director_core::Floor<Vote, LogId>;
pub(super) type FloorState = trackmesh_director_core::FloorState<String, LogId>;

/// Removes part of the protocol, to show that the simulation detects the resulting data loss.
#[cfg(test)]
#[derive(Clone, Copy, Debug, PartialEq)]
pub(crate) enum FloorMutation {
    /// Unmodified Raft.
    SkipFloor,
    /// Waits for the floor and stores its vote, but then votes for any candidate.
    IgnoreLogId,
}

impl<S: ReplicatedState> Consensus<S> {
    pub(super) fn inspect_storage(&self) -> StorageReport {
        let last_applied = self.inner.state_machine.get_meta().last_log_id;
        StorageReport {
            replica_id: self.replica_id(),
            last_log_id: self.inner.log_store.get_last_log_id().max(last_applied),
            vote: self.inner.log_store.get_vote(),
            membership: self.get_membership(),
            is_leader: self.get_leadership().is_leader,
        }
    }

    pub(super) async fn fetch_report(
        &self,
        address: &str,
    ) -> Result<StorageReport, ConsensusError> {
        call_replica(&*self.inner.transport, address, Request::InspectStorage, POLL_TIMEOUT).await
    }

    /// Polls every known replica and every voter that those know, until one is the leader.
    pub(super) async fn poll_replicas(&self) -> PollResult {
        let fetch_report = |address: String| async { (self.fetch_report(&address).await, address) };
        let own_address = &self.inner.config.address;
        let mut polled_addresses = self.list_peer_addresses();
        let mut pending: FuturesUnordered<_> =
            polled_addresses.iter().cloned().map(fetch_report).collect();
        let mut reports = StorageReports::from([(own_address.clone(), self.inspect_storage())]);
        while let Some((result, address)) = pending.next().await {
            let Ok(report) = result else { continue };
            if report.is_leader {
                return PollResult::LeaderFound { address };
            }
            for voter_address in list_voter_addresses(&report.membership) {
                if voter_address != *own_address && polled_addresses.insert(voter_address.clone()) {
                    pending.push(fetch_report(voter_address));
                }
            }
            reports.insert(address, report);
        }
        PollResult::NoLeader(reports)
    }

    /// Waits until the floor is known. Raft must not run yet, or this replica would take part in
    /// committing its own floor.
    pub(super) async fn acquire_floor(&self) -> Floor {
        #[cfg(test)]
        if self.inner.config.floor_mutation == Some(FloorMutation::SkipFloor) {
            return Floor { vote: None, log_id: None };
        }
        loop {
            let floor = match self.poll_replicas().await {
                PollResult::LeaderFound { address } => self.request_floor(&address).await,
                PollResult::NoLeader(reports) => self.compute_floor(&reports),
            };
            match floor {
                #[cfg(test)]
                Some(floor)
                    if self.inner.config.floor_mutation == Some(FloorMutation::IgnoreLogId) =>
                {
                    return Floor { log_id: None, ..floor };
                }
                Some(floor) => return floor,
                None => tokio::time::sleep(POLL_INTERVAL).await,
            }
        }
    }

    async fn request_floor(&self, leader_address: &str) -> Option<Floor> {
        let request = Request::Leader(LeaderRequest::CommitFloor);
        let log_id: LogId =
            call_replica(&*self.inner.transport, leader_address, request, POLL_TIMEOUT)
                .await
                .ok()?;
        let vote = Vote::new_committed(log_id.leader_id.term, log_id.leader_id.node_id);
        Some(Floor { vote: Some(vote), log_id: Some(log_id) })
    }

    /// Returns `None` unless `reports` covers every voter of the latest reported membership.
    fn compute_floor(&self, reports: &StorageReports) -> Option<Floor> {
        let latest = reports.values().max_by_key(|report| report.last_log_id)?;
        let mut voter_addresses = list_voter_addresses(&latest.membership);
        if voter_addresses.is_empty() {
            voter_addresses.extend(self.inner.config.seed_addresses.iter().cloned());
        }
        let summaries =
            reports.iter().map(|(address, report)| (address.clone(), report.get_summary()));
        self.inner.floor.lock().compute_floor(voter_addresses, &summaries.collect())
    }

    /// Waits until the local log has reached the floor, then removes the floor.
    pub(super) async fn wait_until_floor_reached(&self) {
        let catch_up = async {
            while self.check_floor(self.inner.log_store.get_last_log_id()).is_err() {
                tokio::time::sleep(POLL_INTERVAL / 5).await;
            }
        };
        let lower_floor = async {
            loop {
                tokio::time::sleep(POLL_TIMEOUT).await;
                if let PollResult::NoLeader(reports) = self.poll_replicas().await
                    && let Some(floor) = self.compute_floor(&reports)
                {
                    self.inner.floor.lock().lower_floor(floor.log_id);
                }
            }
        };
        tokio::select! {
            biased;
            () = catch_up => *self.inner.floor.lock() = FloorState::default(),
            () = lower_floor => {}
        }
    }

    /// Fails if a candidate with `last_log_id` may lack an entry that this replica acknowledged.
    pub(super) fn check_floor(&self, last_log_id: Option<LogId>) -> Result<(), ConsensusError> {
        self.inner.floor.lock().check_candidate(last_log_id).map_err(|floor| {
            ConsensusError::Unavailable(format!(
                "last_log_id={last_log_id:?} is below the start-up floor={floor}"
            ))
        })
    }

    /// Lets this start of the replica take its floor without the voters that are missing now.
    pub(super) fn trust_disk(&self) -> Result<(), ConsensusError> {
        let mut state = self.inner.floor.lock();
        if state.missing_addresses.is_empty() {
            return Err(ConsensusError::Unavailable(format!(
                "replica={} is not waiting for another replica",
                self.inner.config.address
            )));
        }
        tracing::warn!(missing_replicas = ?state.missing_addresses, "an operator declared this disk current");
        state.waive_missing_voters();
        Ok(())
    }

    pub(super) fn describe_startup(&self) -> String {
        format!(
            "replica={} is starting and has no leader: it needs a leader among the other replicas \
             or a reply from all of them; missing_replicas={:?}",
            self.inner.config.address,
            self.inner.floor.lock().missing_addresses
        )
    }
}
