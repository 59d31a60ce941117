//! The timer, proposals and planner workers of the leader of one term.

use std::time::{Duration, Instant};

use tokio::sync::mpsc;
use tokio::task::{JoinError, JoinSet};
use trackmesh_director_core::{
    Action, Command, Leader, LeaderOutput, MemberChange, PLAN_REJECTION_MESSAGE, PlanJob,
    PlanOutcome, SessionShard,
};

use super::replica_messages::{ShardMessage, broadcast_notices};
use super::{Driver, count_cores};
use crate::consensus::Lookahead;

/// Further proposals are dropped, and `Leader` repeats them.
const MAX_PROPOSALS_IN_FLIGHT: usize = 8192;
const MAX_SLEEP: Duration = Duration::from_secs(3600);

pub(super) struct LeaderTask {
    pub core: Leader,
    pub term: u64,
    driver: Driver,
    proposals: JoinSet<()>,
    plan_jobs: JoinSet<PlanOutcome>,
    worker_count: usize,
}

impl LeaderTask {
    pub fn new(driver: Driver, shard: SessionShard, term: u64) -> Self {
        Self {
            core: Leader::with_shard(driver.get_monotonic_time(), &driver.read_state(), shard),
            term,
            driver,
            proposals: JoinSet::new(),
            plan_jobs: JoinSet::new(),
            // The other cores keep Raft heartbeats on time when all sessions change at once.
            worker_count: count_cores().div_ceil(2 * shard.count),
        }
    }

    /// Returns when the timer expires or a planner run finishes. Safe to cancel.
    pub async fn wait_for_event(&mut self) {
        let delay = self.core.poll_timeout() - self.driver.get_monotonic_time();
        tokio::select! {
            () = tokio::time::sleep(delay.min(MAX_SLEEP)) => {}
            Some(result) = self.plan_jobs.join_next() => self.handle_plan_result(result),
        }
    }

    /// Handles an expired timer and starts everything that `core` requests.
    pub fn dispatch_outputs(&mut self) {
        while let Some(result) = self.plan_jobs.try_join_next() {
            self.handle_plan_result(result);
        }
        let now = self.driver.get_monotonic_time();
        self.core.handle_timeout(now);
        while self.plan_jobs.len() < self.worker_count
            && let Some(job) = self.core.poll_plan_job(now)
        {
            self.plan_jobs.spawn_blocking(move || run_plan_job(job));
        }
        let mut notices = Vec::new();
        while let Some(output) = self.core.poll_output() {
            match output {
                LeaderOutput::Propose(action) => self.spawn_proposal(action),
                LeaderOutput::Notify(notice) => notices.push(notice),
            }
        }
        if !notices.is_empty() {
            broadcast_notices(&self.driver.inner.consensus, notices);
        }
    }

    fn handle_plan_result(&mut self, result: Result<PlanOutcome, JoinError>) {
        let outcome = match result {
            Ok(outcome) => outcome,
            Err(error) => return tracing::error!(%error, "a planner run did not finish"),
        };
        let session_id = outcome.session;
        if let Err(error) = self.core.handle_plan_outcome(self.driver.get_monotonic_time(), outcome)
        {
            tracing::error!(%session_id, %error, "{PLAN_REJECTION_MESSAGE}");
        }
    }

    fn spawn_proposal(&mut self, action: Action) {
        while self.proposals.try_join_next().is_some() {}
        if self.proposals.len() >= MAX_PROPOSALS_IN_FLIGHT {
            return;
        }
        if let Action::UpdateMembers { session, updates } = &action
            && updates.iter().any(|update| !matches!(update.change, MemberChange::Uplink(_)))
        {
            tracing::info!(session_id = %session, ?updates, "proposing a change of host status");
        }
        if let Action::UpdatePool { session, changes } = &action {
            tracing::info!(session_id = %session, ?changes, "proposing a change of pool relays");
        }
        let command = Command::new(self.driver.get_timestamp(), action);
        let (consensus, term) = (self.driver.inner.consensus.clone(), self.term);
        self.proposals.spawn(async move {
            match consensus.propose_as_leader(term, &command).await {
                Ok(Ok(_)) => {}
                Ok(Err(error)) => tracing::debug!(%error, "a proposal of the leader had no effect"),
                Err(error) => tracing::debug!(%error, "a proposal of the leader was not confirmed"),
            }
        });
    }
}

/// Tells the shards of each manifest that the leader has appended and not yet committed.
pub(super) async fn route_uncommitted_changes(
    driver: Driver,
    shards: Vec<mpsc::Sender<ShardMessage>>,
) {
    let mut lookahead = Lookahead::new(driver.inner.consensus.clone());
    loop {
        let uncommitted = lookahead.wait_for_entries().await;
        let committed = driver.read_state();
        for id in uncommitted.updates {
            if let Some((session, previous)) =
                uncommitted.state.get_session(id).zip(committed.get_session(id))
                && session.manifest.version > previous.manifest.version
            {
                let (term, session) = (uncommitted.term, session.clone());
                let shard = &shards[SessionShard::find_index(id, shards.len())];
                // Without this message, the change is planned once it is committed.
                shard.try_send(ShardMessage::UncommittedChange { term, session }).ok();
            }
        }
    }
}

fn run_plan_job(job: PlanJob) -> PlanOutcome {
    let (started_at, manifest_version) = (Instant::now(), job.session.manifest.version);
    let outcome = job.run();
    let duration = started_at.elapsed();
    tracing::debug!(session_id = %outcome.session, manifest_version, ?duration, "ran the planner");
    outcome
}
