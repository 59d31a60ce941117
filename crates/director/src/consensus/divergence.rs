//! Stops a replica that has applied entries which the group's log does not contain.
//!
//! That takes a disk that was wrongly taken to be current: by `trust-disk`, or because all voters
//! of an earlier membership return from images and hear from nobody. openraft assumes that committed
//! entries match.

use std::convert::Infallible;
use std::time::Duration;

use futures_util::future::join_all;
use openraft::ServerState;
use parking_lot::Mutex;
use trackmesh_support::WarningThrottle;

use super::floor::{POLL_INTERVAL, POLL_TIMEOUT};
use super::membership::{get_final_voters, list_voter_addresses};
use super::replica::Consensus;
use super::rpc::{LeaderRequest, Request};
use super::types::{ConsensusError, LogId, Metrics, ReplicatedState, StoredMembership, Vote};

/// The replica also stops if its disk has stalled.
const RECORD_TIMEOUT: Duration = Duration::from_secs(2);

fn is_sole_leader(metrics: &Metrics) -> bool {
    metrics.state == ServerState::Leader && metrics.membership_config.voter_ids().eq([metrics.id])
}

/// Returns whether `membership` can be `committed` or follow it in one log.
fn may_follow(membership: &StoredMembership, committed: &StoredMembership) -> bool {
    let get_index = |stored: &StoredMembership| stored.log_id().map(|log_id| log_id.index);
    membership.log_id() >= committed.log_id() && get_index(membership) >= get_index(committed)
}

/// Returns whether at least half of the voters of `later` are at other addresses than those of
/// `earlier`. If the two belong to different logs, this decides which one stops.
pub(crate) fn can_run_without(later: &StoredMembership, earlier: &StoredMembership) -> bool {
    let addresses = list_voter_addresses(earlier.membership());
    let voters = get_final_voters(later.membership());
    let nodes = voters.iter().filter_map(|id| later.get_node(id));
    2 * nodes.filter(|node| !addresses.contains(&node.addr)).count() >= voters.len().max(1)
}

impl<S: ReplicatedState> Consensus<S> {
    /// Returns whether a group with the `committed` membership may run beside this replica's, unless
    /// this replica only lags.
    fn is_displaced_by(&self, committed: &StoredMembership) -> bool {
        let own = self.get_committed_membership();
        !may_follow(&own, committed) && can_run_without(committed, &own)
    }

    /// For the report of another replica, which shows that the later group still exists.
    pub(super) fn observe_committed_membership(&self, committed: &StoredMembership) {
        self.keep_latest(&self.inner.reported_commit, committed);
    }

    /// Returns whether this replica must catch up before it serves the host that knows `committed`.
    pub(crate) fn observe_host_membership(&self, committed: &StoredMembership) -> bool {
        self.keep_latest(&self.inner.host_commit, committed)
    }

    fn keep_latest(&self, latest: &Mutex<StoredMembership>, committed: &StoredMembership) -> bool {
        let is_displaced = self.is_displaced_by(committed);
        let mut latest = latest.lock();
        if is_displaced && committed.log_id() > latest.log_id() {
            *latest = committed.clone();
        }
        is_displaced
    }

    /// Asks the voters that a host has named. If they are gone, all machines may have been rolled
    /// back on purpose, and stopping would end the only group.
    pub(super) async fn monitor_host_commit(&self) -> Infallible {
        let mut throttle = WarningThrottle::default();
        loop {
            tokio::time::sleep(POLL_TIMEOUT / 2).await;
            let committed = self.inner.host_commit.lock().clone();
            if !self.is_displaced_by(&committed) {
                continue;
            }
            let voters = list_voter_addresses(committed.membership());
            let reports = join_all(voters.iter().map(|address| self.fetch_report(address))).await;
            if reports.iter().flatten().any(|report| may_follow(&report.membership, &committed)) {
                self.observe_membership(&committed);
                self.observe_committed_membership(&committed);
            } else if self.get_leadership().is_ready && throttle.admit_warning() {
                tracing::error!(?voters, "a host has joined later voters, which do not answer");
            }
        }
    }

    /// Stops this replica if a current state still lacks a membership that was committed before.
    pub(super) async fn monitor_reported_commit(&self) -> Infallible {
        loop {
            tokio::time::sleep(POLL_INTERVAL).await;
            let reported = self.inner.reported_commit.lock().clone();
            if self.is_displaced_by(&reported)
                && self.read_linearizable(|_| ()).await.is_ok()
                && self.is_displaced_by(&reported)
            {
                let voters = list_voter_addresses(reported.membership());
                self.report_divergence(&format!("its log lacks the later voters={voters:?}")).ok();
            }
        }
    }

    /// Stops this replica if the leader at `address` lacks a membership that this one has committed.
    /// That leader does not replicate to it, so [`Self::check_leader_log`] would never run.
    pub(super) async fn check_leader_membership(&self, address: &str) {
        let committed = self.get_committed_membership();
        let confirmation = Request::Leader(LeaderRequest::GetReadIndex);
        let timeout = self.get_timeout_factor() * POLL_TIMEOUT;
        if self.call_hedged::<LogId>(address, confirmation, timeout).await.is_ok()
            && let Ok(report) = self.fetch_report(address).await
            && report.is_leader
            && !may_follow(&report.membership, &committed)
            && !can_run_without(&committed, &report.membership)
        {
            let voters = list_voter_addresses(report.membership.membership());
            let evidence = format!(
                "the earlier voters={voters:?} run without changes that it has committed, which \
                 `trackmesh director backup --data-directory` can still read"
            );
            self.report_divergence(&evidence).ok();
        }
    }

    /// Stops this replica if `log_ids`, from the log of the leader with `vote`, contradict its own.
    pub(super) fn check_leader_log(
        &self,
        vote: Vote,
        log_ids: impl IntoIterator<Item = LogId>,
    ) -> Result<(), ConsensusError> {
        let find_contradiction = |metrics: &Metrics| {
            // A former leader, which Raft refuses, may hold entries that were never committed.
            let committed = metrics.local_committed.filter(|_| vote >= metrics.vote)?;
            if is_sole_leader(metrics) {
                return Some(format!(
                    "it leads alone, but the group has a leader with vote={vote}"
                ));
            }
            // Within one log, the IDs are in the order of their indexes.
            let is_misordered = |id: &LogId| id.cmp(&committed) != id.index.cmp(&committed.index);
            let log_id = log_ids.into_iter().find(is_misordered)?;
            Some(format!("it has committed log_id={committed}, but the leader has log_id={log_id}"))
        };
        self.read_metrics(find_contradiction)
            .flatten()
            .map_or(Ok(()), |evidence| self.report_divergence(&evidence))
    }

    /// Stops this replica if it leads alone although the group has completed a later membership
    /// change. That change needed this replica's disk, which was therefore rolled back.
    pub(super) fn check_sole_leadership(&self, metrics: &Metrics) -> Result<(), ConsensusError> {
        let reported = self.inner.reported_membership.lock();
        if is_sole_leader(metrics)
            && reported.log_id() > metrics.membership_config.log_id()
            && reported.membership().get_joint_config().len() == 1
            && reported.voter_ids().ne([metrics.id])
        {
            let voters = list_voter_addresses(reported.membership());
            return self.report_divergence(&format!(
                "it leads alone, but the group has voters={voters:?}"
            ));
        }
        Ok(())
    }

    /// From here on, [`Self::get_raft`] fails, and with it every request.
    fn report_divergence(&self, evidence: &str) -> Result<(), ConsensusError> {
        let cause = format!(
            "replica={} has diverged from its group after a rollback: {evidence}. Move its data \
             directory away and start it with an empty one",
            self.inner.config.address
        );
        self.inner.divergence.set(cause.clone()).ok();
        Err(ConsensusError::Unavailable(cause))
    }

    /// Keeps this data directory from starting again.
    pub(super) async fn record_divergence(&self, cause: &str) -> anyhow::Error {
        self.clear_leadership();
        let write = self.inner.log_store.mark_as_diverged(cause.to_owned());
        if !matches!(tokio::time::timeout(RECORD_TIMEOUT, write).await, Ok(Ok(()))) {
            tracing::error!("cannot record the divergence in the data directory");
        }
        anyhow::anyhow!("{cause}")
    }
}
