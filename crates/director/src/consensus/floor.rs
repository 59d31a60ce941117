//! The start-up floor, which keeps a replica with a rolled-back disk from losing committed entries.
//!
//! A rollback cannot be detected locally, so every start assumes one. Before Raft runs, the
//! replica obtains a vote and a log ID that bound all that it may have granted or acknowledged:
//!
//! 1. from an entry that the others commit without it,
//! 2. as the maximum over the storage of all other voters, or
//! 3. from the storage of the witness of its previous process; see `witness`.
//!
//! The stored membership may be rolled back too, so the voters also come from the group file and
//! from what other replicas report.
//!
//! It stores the vote. Until its log reaches the log ID, it does not campaign and does not vote
//! for a candidate below that log ID. `journal/startup-floor.md` has the argument.

use std::collections::BTreeMap;
use std::time::Duration;

use futures_util::stream::FuturesUnordered;
use futures_util::{FutureExt, StreamExt};
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};
use tokio::time::Instant;
use trackmesh_director_core::StorageSummary;

use super::membership::{is_majority, list_voter_addresses};
use super::replica::Consensus;
use super::rpc::{LeaderRequest, RaftRequest, Request, call_replica, run_hedged, wait_for_reply};
use super::types::{
    ConsensusError, Entry, LogId, Membership, ReplicaId, ReplicatedState, StoredMembership, Vote,
};
use super::witness::InheritedLease;

pub(super) const POLL_INTERVAL: Duration = Duration::from_millis(50);
pub(super) const POLL_TIMEOUT: Duration = Duration::from_secs(1);
/// How long a sole voter listens for members that its disk does not know, which a release before
/// 0.3.0 may have added. It exceeds the 1 s after which TCP repeats a connection attempt.
const SOLE_VOTER_DELAY: Duration = Duration::from_millis(1500);
const MAX_SKIPPED_TERMS: u64 = 1 << 16;

/// The greatest vote and log ID of a replica.
#[derive(Clone, Copy, Serialize, Deserialize)]
pub(crate) struct Bounds {
    pub vote: Option<Vote>,
    pub log_id: Option<LogId>,
}

impl Bounds {
    pub fn raise_to(self, other: Self) -> Self {
        let vote = if other.vote > self.vote { other.vote } else { self.vote };
        Self { vote, log_id: self.log_id.max(other.log_id) }
    }
}

/// What a replica has stored. It answers with this also before its Raft runs.
#[derive(Serialize, Deserialize)]
pub(super) struct StorageReport {
    pub replica_id: ReplicaId,
    pub vote: Option<Vote>,
    pub last_log_id: Option<LogId>,
    pub membership: StoredMembership,
    /// The address that the replica advertises.
    pub address: String,
    /// The addresses in its group file. Empty once it is ready, as its membership is then current.
    pub seed_addresses: Vec<String>,
    pub is_leader: bool,
    pub token_hash: [u8; 32],
    /// The voter that its lease excludes.
    pub excluded: Option<ReplicaId>,
    /// Only in the reply to [`Request::PrepareStart`].
    pub lease: Option<InheritedLease>,
}

impl StorageReport {
    fn get_summary(&self) -> StorageSummary<Vote, LogId> {
        let is_voter = self.membership.voter_ids().any(|id| id == self.replica_id);
        StorageSummary { vote: self.vote, last_log_id: self.last_log_id, is_voter }
    }
}

/// The reports of one round of polling by address, the local one included.
pub(super) type StorageReports = BTreeMap<String, StorageReport>;

/// Returns whether a start must wait for the `seed_addresses` of a group file, beyond `membership`.
///
/// It need not if the file only lags a replacement: it is no longer than `membership`, most of its
/// replicas answer, and every voter has its data. For that file to be the newer one, a majority of
/// the voters would have to be rolled back.
fn may_list_later_voters(
    seed_addresses: &[String],
    membership: &Membership,
    reports: &StorageReports,
) -> bool {
    let has_data = |id| reports.values().any(|report| report.replica_id == id);
    seed_addresses.len() > membership.voter_ids().count()
        || !is_majority(seed_addresses, |address| reports.contains_key(address))
        || !membership.voter_ids().all(has_data)
}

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
    /// Grants leases, but sends its acknowledgements to any peer.
    IgnoreLease,
}

impl<S: ReplicatedState> Consensus<S> {
    pub(super) fn get_stored_bounds(&self) -> Bounds {
        let (log_store, meta) = (&self.inner.log_store, self.inner.state_machine.get_meta());
        Bounds {
            vote: log_store.get_vote(),
            log_id: log_store.get_last_log_id().max(meta.last_log_id),
        }
    }

    pub(super) fn inspect_storage(&self) -> StorageReport {
        let Bounds { vote, log_id: last_log_id } = self.get_stored_bounds();
        let (config, leadership) = (&self.inner.config, self.get_leadership());
        StorageReport {
            replica_id: self.replica_id(),
            last_log_id,
            vote,
            membership: self.get_stored_membership(),
            address: config.address.clone(),
            seed_addresses: if leadership.is_ready {
                Vec::new()
            } else {
                config.seed_addresses.clone()
            },
            is_leader: leadership.is_leader,
            token_hash: config.token_hash,
            excluded: self.inner.leases.get_excluded_peer(),
            lease: None,
        }
    }

    pub(super) async fn fetch_report(
        &self,
        address: &str,
    ) -> Result<StorageReport, ConsensusError> {
        self.call_hedged(address, Request::InspectStorage, POLL_TIMEOUT).await
    }

    pub(super) async fn call_hedged<T: DeserializeOwned>(
        &self,
        address: &str,
        request: Request,
        timeout: Duration,
    ) -> Result<T, ConsensusError> {
        let send_request =
            || call_replica(&*self.inner.transport, address, request.clone(), timeout);
        run_hedged(timeout / 4, send_request).await
    }

    /// As [`Self::call_hedged`], but fails if this replica has returned to a snapshot of its memory.
    pub(super) async fn call_with_stamps<T: DeserializeOwned>(
        &self,
        target: ReplicaId,
        address: &str,
        request: RaftRequest,
        timeout: Duration,
    ) -> Result<T, ConsensusError> {
        let (transport, continuity) = (&self.inner.transport, &self.inner.continuity);
        let send_request = || {
            let request = continuity.create_request(target, request.clone());
            let reply = transport.send_request(address, request);
            wait_for_reply(reply.map(|reply| continuity.open_reply(reply)), address, timeout)
        };
        run_hedged(timeout / 4, send_request).await
    }

    pub(super) fn observe_membership(&self, membership: &StoredMembership) {
        let mut reported = self.inner.reported_membership.lock();
        if membership.log_id() > reported.log_id() {
            *reported = membership.clone();
        }
    }

    /// Polls every known replica and every voter that those know, until one is the leader.
    pub(super) async fn poll_replicas(&self) -> PollResult {
        let reports =
            self.collect_reports(&Request::InspectStorage, |report| report.is_leader).await;
        match self.find_leader_address(&reports) {
            Some(address) => PollResult::LeaderFound { address },
            None => PollResult::NoLeader(reports),
        }
    }

    fn find_leader_address(&self, reports: &StorageReports) -> Option<String> {
        let mut others =
            reports.iter().filter(|(address, _)| **address != self.inner.config.address);
        others.find(|(_, report)| report.is_leader).map(|(address, _)| address.clone())
    }

    /// Stops early at a report for which `is_sufficient` holds.
    async fn collect_reports(
        &self,
        request: &Request,
        is_sufficient: fn(&StorageReport) -> bool,
    ) -> StorageReports {
        let fetch_report = |address: String| async {
            let report = self.call_hedged::<StorageReport>(&address, request.clone(), POLL_TIMEOUT);
            (report.await, address)
        };
        let own_address = &self.inner.config.address;
        let mut polled_addresses = self.list_peer_addresses();
        let mut pending: FuturesUnordered<_> =
            polled_addresses.iter().cloned().map(fetch_report).collect();
        let mut reports = StorageReports::from([(own_address.clone(), self.inspect_storage())]);
        while let Some((result, address)) = pending.next().await {
            let Ok(report) = result else { continue };
            self.observe_membership(&report.membership);
            self.observe_token_hash(report.replica_id, report.token_hash);
            let report = reports.entry(address).or_insert(report);
            if is_sufficient(report) {
                break;
            }
            let voter_addresses = list_voter_addresses(report.membership.membership());
            for voter_address in voter_addresses.into_iter().chain(report.seed_addresses.clone()) {
                if voter_address != *own_address && polled_addresses.insert(voter_address.clone()) {
                    pending.push(fetch_report(voter_address));
                }
            }
        }
        reports
    }

    /// Waits until the floor is known. Raft must not run yet, or this replica would take part in
    /// committing its own floor. Without a leader, it also returns the report of a replica whose last
    /// entry is the floor.
    pub(super) async fn acquire_floor(&self) -> (Floor, Option<StorageReport>) {
        #[cfg(test)]
        if self.inner.config.floor_mutation == Some(FloorMutation::SkipFloor) {
            return (Floor { vote: None, log_id: None }, None);
        }
        let started_at = Instant::now();
        let request = Request::PrepareStart { sender: self.replica_id() };
        loop {
            let is_sufficient = |report: &StorageReport| report.is_leader || report.lease.is_some();
            let mut reports = self.collect_reports(&request, is_sufficient).await;
            let mut floor = self.inherit_floor(&reports);
            if floor.is_none()
                && let Some(address) = self.find_leader_address(&reports)
            {
                floor = self.request_floor(&address).await;
                // A leader cannot commit without this replica beside a stalled disk.
                if floor.is_none() {
                    reports = self.collect_reports(&request, |report| report.lease.is_some()).await;
                    floor = self.inherit_floor(&reports);
                }
            }
            let is_listening =
                self.list_peer_addresses().is_empty() && started_at.elapsed() < SOLE_VOTER_DELAY;
            if floor.is_none() && !is_listening {
                floor = self.compute_floor(&reports);
            }
            let Some(floor) = floor else {
                tokio::time::sleep(POLL_INTERVAL).await;
                continue;
            };
            #[cfg(test)]
            if self.inner.config.floor_mutation == Some(FloorMutation::IgnoreLogId) {
                return (Floor { log_id: None, ..floor }, None);
            }
            self.inner.floor.lock().missing_addresses.clear();
            let is_holder = |report: &StorageReport| {
                !report.is_leader && report.lease.is_none() && report.last_log_id == floor.log_id
            };
            let holder = reports.into_values().find(is_holder);
            return (floor, holder);
        }
    }

    /// Takes over the lease of this replica's previous process, if one of `reports` holds it.
    fn inherit_floor(&self, reports: &StorageReports) -> Option<Floor> {
        let (report, lease) = reports.values().find_map(|report| Some((report, report.lease?)))?;
        tracing::info!(witness = report.address, "a witness has provided the start-up floor");
        self.inner.leases.inherit_lease(report.replica_id, lease);
        Some(Floor { vote: lease.bounds.vote, log_id: lease.bounds.log_id })
    }

    /// Copies the entries that the log of `holder` has after this one's, so that the floor stays
    /// reachable if `holder` fails before the next election. Call it once the floor's vote is stored.
    pub(super) async fn copy_missing_entries(&self, holder: &StorageReport) -> std::io::Result<()> {
        let (log_store, stored) = (&self.inner.log_store, self.get_stored_bounds().log_id);
        // A log that ends before the snapshot is purged when Raft starts.
        let is_extensible = stored == log_store.get_last_log_id() && stored < holder.last_log_id;
        let Some(last_log_id) = stored.filter(|_| is_extensible) else { return Ok(()) };
        let request = RaftRequest::ReadLog { last_log_id };
        let reply =
            self.call_with_stamps(holder.replica_id, &holder.address, request, POLL_TIMEOUT);
        let mut entries: Vec<Entry> = reply.await.unwrap_or_default();
        entries.retain(|entry| Some(entry.log_id) <= holder.last_log_id);
        if entries.is_empty() { Ok(()) } else { log_store.extend_log(entries).await }
    }

    async fn request_floor(&self, leader_address: &str) -> Option<Floor> {
        let request = Request::Leader(LeaderRequest::CommitFloor);
        let timeout = self.get_timeout_factor() * POLL_TIMEOUT;
        let log_id: LogId = self.call_hedged(leader_address, request, timeout).await.ok()?;
        let vote = Vote::new_committed(log_id.leader_id.term, log_id.leader_id.node_id);
        Some(Floor { vote: Some(vote), log_id: Some(log_id) })
    }

    /// Returns `None` unless `reports` covers every replica that may be a voter.
    fn compute_floor(&self, reports: &StorageReports) -> Option<Floor> {
        let own_address = &self.inner.config.address;
        let latest = reports.values().max_by_key(|report| report.last_log_id)?;
        let mut addresses = list_voter_addresses(latest.membership.membership());
        let reported = self.inner.reported_membership.lock().clone();
        if *reported.log_id() > latest.last_log_id {
            addresses.extend(list_voter_addresses(reported.membership()));
        }
        for (address, report) in reports {
            if (address == own_address || report.get_summary().is_voter)
                && may_list_later_voters(
                    &report.seed_addresses,
                    latest.membership.membership(),
                    reports,
                )
            {
                addresses.extend(report.seed_addresses.iter().cloned());
            }
        }
        let is_alone = addresses.iter().eq([own_address]);
        let is_confirmed =
            !is_alone && addresses.iter().all(|address| reports.contains_key(address));
        let summaries =
            reports.iter().map(|(address, report)| (address.clone(), report.get_summary()));
        let mut floor = self.inner.floor.lock().compute_floor(addresses, &summaries.collect())?;
        if !is_confirmed {
            // If this disk was rolled back after all, leading a term for the second time would give
            // different entries the same log ID, and nobody could detect the divergence.
            let term = floor.vote.map_or(0, |vote| vote.leader_id.term);
            let skipped_terms = self.inner.config.new_replica_id.0 % MAX_SKIPPED_TERMS;
            floor.vote = Some(Vote::new(term + 1 + skipped_terms, self.replica_id()));
        }
        Some(floor)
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
        if self.get_stored_membership().log_id().is_none()
            && self.inner.reported_membership.lock().log_id().is_none()
        {
            return Err(ConsensusError::Unavailable(format!(
                "replica={} knows no membership; a new or restored group forms only once all \
                 replicas in its group file run",
                self.inner.config.address
            )));
        }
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
