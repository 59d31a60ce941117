//! Stops a replica that has applied entries which the group's log does not contain.
//!
//! That takes a disk that was wrongly taken to be current: by `trust-disk`, or by a sole voter that
//! returns from an image and hears from nobody. openraft assumes that committed entries match.

use std::time::Duration;

use openraft::ServerState;

use super::membership::list_voter_addresses;
use super::replica::Consensus;
use super::types::{ConsensusError, LogId, Metrics, ReplicatedState, Vote};

/// The replica also stops if its disk has stalled.
const RECORD_TIMEOUT: Duration = Duration::from_secs(2);

fn is_sole_leader(metrics: &Metrics) -> bool {
    metrics.state == ServerState::Leader && metrics.membership_config.voter_ids().eq([metrics.id])
}

impl<S: ReplicatedState> Consensus<S> {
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
