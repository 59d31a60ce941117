//! Start-up, background tasks and shutdown of a replica.

use std::convert::Infallible;
use std::sync::Arc;
use std::time::Duration;

use openraft::async_runtime::WatchReceiver;
use openraft::storage::RaftLogStorage;
use openraft::{Instant, ServerState, SnapshotPolicy};
use tokio::time::{sleep, timeout};

use super::continuity::READING_INTERVAL;
use super::raft_network::RaftClientFactory;
use super::replica::Consensus;
use super::rpc::run_hedged;
use super::storage::StateMachine;
use super::types::{Leadership, Metrics, Raft, ReplicaId, ReplicatedState};

const HEARTBEAT_INTERVAL_MS: u64 = 50;
/// A follower campaigns after the leader's lease, which equals the maximum, plus a timeout from
/// this range: after 550 to 700 ms of silence.
const ELECTION_TIMEOUT_MS: std::ops::Range<u64> = 200..350;
/// Without contact between the leader and a majority for this long, there is no leader to report.
const LEADER_CONTACT_TIMEOUT: Duration = Duration::from_secs(1);
/// Replaces it while a large entry competes with the heartbeats.
const TRANSFER_CONTACT_TIMEOUT: Duration = Duration::from_secs(4);
const LEADERSHIP_REFRESH_INTERVAL: Duration = Duration::from_millis(100);
const LEADERSHIP_TRANSFER_TIMEOUT: Duration = Duration::from_secs(1);
const MAINTENANCE_INTERVAL: Duration = Duration::from_secs(1);
const READINESS_READ_INTERVAL: Duration = Duration::from_millis(250);
const STARTUP_WARNING_INTERVAL: Duration = Duration::from_secs(5);

impl<S: ReplicatedState> Consensus<S> {
    /// Runs the replica until its storage fails or it finds that it has diverged.
    pub(crate) async fn run(&self) -> anyhow::Result<Infallible> {
        tokio::select! {
            biased;
            cause = self.inner.divergence.wait() => Err(self.record_divergence(cause).await),
            never = self.maintain_connections() => Ok(never),
            never = self.monitor_host_commit() => Ok(never),
            never = self.monitor_distance() => Ok(never),
            never = self.monitor_catch_up() => Ok(never),
            never = self.monitor_clock() => Ok(never),
            result = self.run_raft() => result,
        }
    }

    async fn monitor_clock(&self) -> Infallible {
        loop {
            self.inner.continuity.check_clock();
            sleep(READING_INTERVAL).await;
        }
    }

    async fn run_raft(&self) -> anyhow::Result<Infallible> {
        let mut factors = self.inner.timeout_factor.subscribe();
        let mut needs_floor = true;
        #[cfg(test)]
        {
            needs_floor &= self.inner.config.resumed_clock.is_none();
        }
        loop {
            if needs_floor {
                tokio::select! {
                    biased;
                    result = self.prepare_storage() => result?,
                    never = self.log_startup_delay() => match never {},
                }
            }
            let factor = *factors.borrow_and_update();
            let (state_machine, users) = self.inner.state_machine.track_clones();
            let raft = self.start_raft(state_machine, factor).await?;
            needs_floor = tokio::select! {
                biased;
                cause = self.inner.continuity.wait_for_discontinuity() => {
                    tracing::warn!("the replica repeats its start-up, because {cause}");
                    true
                }
                result = self.supervise_raft(&raft) => return result,
                _ = factors.changed() => false,
            };
            self.inner.leadership.send_modify(|leadership| {
                (leadership.leader, leadership.is_leader) = (None, false);
                leadership.is_ready &= !needs_floor;
            });
            raft.shutdown().await?;
            // The next instance assumes that it alone applies entries, and that its log is synced.
            users.wait().await;
            if let Some(vote) = self.inner.log_store.get_vote() {
                self.inner.log_store.clone().save_vote(&vote).await?;
            }
            if needs_floor {
                let committed = raft.metrics().borrow_watched().local_committed;
                let applied = self.inner.state_machine.get_meta().last_log_id;
                self.inner.log_store.discard_own_entries(committed.max(applied)).await?;
                *self.inner.raft.write() = None;
                self.inner.leases.clear();
                self.inner.continuity.begin_run();
            }
        }
    }

    async fn supervise_raft(&self, raft: &Raft<S>) -> anyhow::Result<Infallible> {
        tokio::select! {
            biased;
            result = self.publish_leadership(raft) => result,
            result = self.maintain_voter_role(raft) => result,
            never = self.maintain_lease() => Ok(never),
            never = self.run_maintenance() => Ok(never),
            never = self.run_compaction(raft) => Ok(never),
            never = self.monitor_leaders() => Ok(never),
            never = self.monitor_followers() => Ok(never),
            never = self.monitor_own_lag() => Ok(never),
            never = self.monitor_majority() => Ok(never),
            never = self.monitor_reported_commit() => Ok(never),
        }
    }

    async fn prepare_storage(&self) -> anyhow::Result<()> {
        let mut log_store = self.inner.log_store.clone();
        let (floor, floor_holder) = self.acquire_floor().await;
        if let Some(vote) = floor.vote.filter(|vote| Some(*vote) > log_store.get_vote()) {
            log_store.save_vote(&vote).await?;
        }
        self.inner.floor.lock().log_id = floor.log_id;
        if let Some(report) = floor_holder {
            self.copy_missing_entries(&report).await?;
        }
        self.exchange_initial_leases().await;
        self.bootstrap_group().await
    }

    async fn start_raft(
        &self,
        state_machine: StateMachine<S>,
        timeout_factor: u32,
    ) -> anyhow::Result<Raft<S>> {
        let config = Arc::new(self.create_raft_config(timeout_factor.into()).validate()?);
        let network = RaftClientFactory {
            transport: self.inner.transport.clone(),
            continuity: self.inner.continuity.clone(),
            leases: self.inner.leases.clone(),
            is_suspended: self.inner.is_replication_suspended.clone(),
            paths: Default::default(),
        };
        let log_store = self.inner.log_store.clone();
        let raft = Raft::new(self.replica_id(), config, network, log_store, state_machine).await?;
        *self.inner.raft.write() = Some(raft.clone());
        Ok(raft)
    }

    fn create_raft_config(&self, timeout_factor: u64) -> openraft::Config {
        let snapshot_interval_entries = self.inner.config.snapshot_interval_entries;
        openraft::Config {
            cluster_name: self.inner.config.group_id.clone(),
            heartbeat_interval: HEARTBEAT_INTERVAL_MS,
            election_timeout_min: timeout_factor * ELECTION_TIMEOUT_MS.start,
            election_timeout_max: timeout_factor * ELECTION_TIMEOUT_MS.end,
            backoff: Some("25ms ..200ms".to_owned()),
            // `RaftClient` limits each transfer by its size.
            install_snapshot_timeout: 86_400_000,
            snapshot_policy: SnapshotPolicy::LogsSinceLast(snapshot_interval_entries),
            max_in_snapshot_log_to_keep: snapshot_interval_entries / 5,
            broadcast_submitted_on_append: Some(true),
            enable_pre_vote: Some(true),
            // The start-up floor requires these three settings.
            enable_elect: false,
            enable_leader_restore: Some(false),
            allow_log_reversion: Some(true),
            ..openraft::Config::default()
        }
    }

    async fn log_startup_delay(&self) -> Infallible {
        loop {
            sleep(STARTUP_WARNING_INTERVAL).await;
            if self.get_leadership().leader.is_none() {
                tracing::warn!(
                    "{}; see `trackmesh director trust-disk --help`",
                    self.describe_startup()
                );
            }
        }
    }

    /// Catches up and becomes a voter, and joins again whenever the leader stops replicating here.
    async fn maintain_voter_role(&self, raft: &Raft<S>) -> anyhow::Result<Infallible> {
        let enable_elections = async {
            tokio::select! {
                biased;
                () = self.wait_until_floor_reached() => self.inner.leases.review.notify_one(),
                never = self.log_startup_delay() => match never {},
            }
            raft.runtime_config().elect(true);
        };
        tokio::join!(enable_elections, self.join_group());
        let read_state = || self.read_linearizable(|_| ());
        let confirm_state = async {
            while run_hedged(READINESS_READ_INTERVAL, read_state).await.is_err() {
                sleep(LEADERSHIP_REFRESH_INTERVAL).await;
            }
        };
        tokio::join!(confirm_state, self.wait_for_released_leases());
        tracing::info!(replica_id = %self.replica_id(), "the replica is ready");
        self.inner.leadership.send_modify(|leadership| leadership.is_ready = true);
        loop {
            sleep(MAINTENANCE_INTERVAL).await;
            let is_voter = raft.voter_ids().any(|id| id == self.replica_id());
            if !is_voter || self.get_leadership().leader.is_none() {
                self.join_group().await;
            }
        }
    }

    async fn run_maintenance(&self) -> Infallible {
        loop {
            sleep(MAINTENANCE_INTERVAL).await;
            if self.get_leadership().is_leader
                && let Err(error) = self.finish_joint_configuration().await
            {
                tracing::warn!(%error, "cannot finish the membership change yet");
            }
        }
    }

    async fn publish_leadership(&self, raft: &Raft<S>) -> anyhow::Result<Infallible> {
        let mut metrics = raft.metrics();
        loop {
            let change = timeout(LEADERSHIP_REFRESH_INTERVAL, metrics.changed()).await;
            let metrics = metrics.borrow_watched();
            metrics.running_state.clone()?;
            anyhow::ensure!(!matches!(change, Ok(Err(_))), "the Raft task has stopped");
            let previous = self.get_leadership();
            if self.check_sole_leadership(&metrics).is_err() {
                continue;
            }
            let contact_timeout = match self.has_large_transfer() {
                true => TRANSFER_CONTACT_TIMEOUT,
                false => self.get_timeout_factor() * LEADER_CONTACT_TIMEOUT,
            };
            let mut current = derive_leadership(&metrics, previous.is_ready, contact_timeout);
            current.leader.take_if(|leader| Some(*leader) == *self.inner.unusable_leader.lock());
            drop(metrics);
            if current.leader != previous.leader {
                let leader = current.leader.and_then(|leader| self.find_address(leader));
                tracing::info!(leader, term = current.term, "the leader changed");
            }
            if current != previous {
                self.inner.leadership.send_replace(current);
            }
        }
    }

    /// Hands leadership to the most current follower, so that a planned stop needs no timeout.
    pub(crate) async fn transfer_leadership(&self) {
        if let Some(Some(successor)) = self.read_metrics(choose_successor) {
            self.transfer_leadership_to(successor).await;
        }
    }

    pub(super) async fn transfer_leadership_to(&self, successor: ReplicaId) {
        if let Ok(raft) = self.get_raft()
            && raft.trigger().transfer_leader(successor).await.is_ok()
        {
            let wait = raft.wait(Some(LEADERSHIP_TRANSFER_TIMEOUT));
            wait.current_leader(successor, "leadership transfer").await.ok();
        }
    }

    pub(super) fn clear_leadership(&self) {
        self.inner.leadership.send_modify(|leadership| {
            *leadership = Leadership { term: leadership.term, ..Leadership::default() };
        });
    }

    /// Stops Raft. [`Self::run`] must no longer be polled.
    pub(crate) async fn shut_down(&self) {
        self.clear_leadership();
        let raft = self.inner.raft.read().clone();
        if let Some(raft) = raft {
            raft.shutdown().await.ok();
        }
    }
}

fn derive_leadership(metrics: &Metrics, was_ready: bool, contact_timeout: Duration) -> Leadership {
    let has_leader_role = metrics.state == ServerState::Leader;
    let last_contact =
        if has_leader_role { &metrics.last_quorum_acked } else { &metrics.last_leader_contact };
    let has_contact = last_contact.as_ref().is_some_and(|time| time.elapsed() < contact_timeout)
        || metrics.membership_config.voter_ids().eq([metrics.id]);
    let has_applied_term =
        metrics.last_applied.is_some_and(|log_id| log_id.leader_id == metrics.vote.leader_id);
    let is_leader = has_leader_role && has_contact && has_applied_term;
    // A joint configuration still counts the replaced ID, so it cannot tolerate another lost disk.
    let is_membership_final = [&metrics.membership_config, &metrics.committed_membership_config]
        .iter()
        .all(|stored| stored.membership().get_joint_config().len() == 1);
    Leadership {
        leader: metrics.current_leader.filter(|_| has_contact),
        term: metrics.current_term,
        is_leader,
        is_ready: was_ready || (is_leader && is_membership_final),
    }
}

/// Returns `None` unless this replica is the leader of several voters.
fn choose_successor(metrics: &Metrics) -> Option<ReplicaId> {
    let (matched, acknowledged) = (metrics.replication.as_ref()?, metrics.heartbeat.as_ref()?);
    let followers = metrics.membership_config.voter_ids().filter(|id| *id != metrics.id);
    followers.max_by_key(|id| {
        (matched.get(id), acknowledged.get(id).and_then(|time| time.as_deref().copied()))
    })
}
