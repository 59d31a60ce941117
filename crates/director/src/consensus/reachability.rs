//! Keeps a connected majority working behind partial and one-sided network failures.
//!
//! Raft's heartbeats test neither a follower's disk nor the connections that it opens to the
//! leader, which carry requests and host reports.
//! Durations are counted in probe intervals, so that a pause of this process counts as one.

use std::collections::{BTreeSet, VecDeque};
use std::convert::Infallible;
use std::sync::atomic::Ordering;
use std::time::Duration;

use futures_util::stream::FuturesUnordered;
use futures_util::{FutureExt, StreamExt};
use openraft::Instant;
use tokio::time::{MissedTickBehavior, interval, sleep, sleep_until, timeout, timeout_at};

use super::membership::is_majority;
use super::replica::Consensus;
use super::rpc::{RaftRequest, Reply, Request, TrafficClass, call_replica, encode_reply};
use super::types::{ConsensusError, LogId, Metrics, ReplicaId, ReplicatedState};

const PROBE_INTERVAL: Duration = Duration::from_millis(200);
const PROBE_TIMEOUT: Duration = Duration::from_secs(2);
/// Intervals without a probe or its reply after which a connection counts as failed. A follower
/// may take as long to apply what the leader has applied.
const MAX_SILENT_INTERVALS: u32 = 9;
/// Intervals that the leader may take to apply what a follower has applied.
const MAX_LAG_INTERVALS: u32 = 25;
/// A follower is connected if it has acknowledged a heartbeat that is at most this old.
const MAX_HEARTBEAT_AGE: Duration = Duration::from_secs(1);
/// Intervals for which a leader without a majority keeps sending, and then sends nothing.
const SENDING_INTERVALS: u32 = 5;
const SUSPENDED_INTERVALS: u32 = 6;
/// Covers two retransmissions of a segment between distant replicas.
const TRANSFER_STALL_TIMEOUT: Duration = Duration::from_secs(2);

impl<S: ReplicatedState> Consensus<S> {
    /// Announces the membership to each other member, and keeps the connections to it working, so
    /// that an election does not wait behind the handshakes of the failed leader's hosts. These are
    /// calls, because a connection is replaced only when a call on it times out.
    pub(super) async fn maintain_connections(&self) -> Infallible {
        let (transport, continuity) = (&self.inner.transport, &self.inner.continuity);
        let mut calls = FuturesUnordered::new();
        loop {
            let membership = self.get_stored_membership();
            let is_replicating =
                self.read_metrics(|metrics| metrics.replication.is_some()) == Some(true);
            let mut requests = vec![Request::AnnounceMembership {
                latest: membership.clone(),
                committed: self.get_committed_membership(),
                sender: self.replica_id(),
                token_hash: self.inner.config.token_hash,
            }];
            // A call would time out behind a large entry.
            if !is_replicating {
                requests.push(Request::OpenConnection(TrafficClass::Replication));
            }
            for (id, node) in membership.nodes().filter(|(id, _)| **id != self.replica_id()) {
                let send_request = |request| transport.send_request(&node.addr, request);
                let comparison =
                    send_request(continuity.create_request(*id, RaftRequest::CompareClocks));
                let id = *id;
                let open_reply = move |reply| {
                    continuity.open_reply(reply).inspect(|_| self.inner.leases.record_contact(id))
                };
                let comparison = comparison.map(open_reply).boxed();
                let others = requests.iter().cloned().map(send_request).map(FutureExt::boxed);
                calls.extend(others.chain([comparison]).map(|call| timeout(PROBE_TIMEOUT, call)));
            }
            let next_round_at = tokio::time::Instant::now() + PROBE_INTERVAL;
            while let Ok(Some(_)) = timeout_at(next_round_at, calls.next()).await {}
            sleep_until(next_round_at).await;
        }
    }

    /// Call it for each part of a request that is slow to send, and with `false` at its end.
    pub(super) fn record_transfer_progress(&self, is_incomplete: bool) {
        *self.inner.transfer_progress_time.lock() = is_incomplete.then(tokio::time::Instant::now);
    }

    /// Fails while a large request arrives. It shows that the leader runs, and can overflow the queue
    /// that it shares with the heartbeats. A new leader would discard it, and its retry do the same.
    pub(super) fn check_no_transfer(&self) -> Result<(), ConsensusError> {
        match *self.inner.transfer_progress_time.lock() {
            Some(time) if time.elapsed() < TRANSFER_STALL_TIMEOUT => {
                Err(ConsensusError::from_rejection("the replica is receiving a large request"))
            }
            _ => Ok(()),
        }
    }

    pub(super) fn has_large_transfer(&self) -> bool {
        self.inner.large_command_lock.try_lock().is_err() || self.check_no_transfer().is_err()
    }

    /// Replies with the last applied log ID.
    pub(super) fn handle_probe(&self, sender: ReplicaId, applied: Option<LogId>) -> Reply {
        let mut follower_applied = self.inner.follower_applied.lock();
        *follower_applied = applied.max(*follower_applied);
        self.inner.silent_intervals.lock().remove(&sender);
        encode_reply(&self.inner.state_machine.get_meta().last_log_id)
    }

    /// Reports no leader while this replica cannot reach it or follow it, so that hosts move on.
    pub(super) async fn monitor_leaders(&self) -> Infallible {
        loop {
            match self.find_remote_leader() {
                Some(leader) => self.monitor_leader(leader).await,
                None => sleep(PROBE_INTERVAL).await,
            }
            *self.inner.unusable_leader.lock() = None;
        }
    }

    fn find_remote_leader(&self) -> Option<ReplicaId> {
        self.read_metrics(|metrics| metrics.current_leader.filter(|id| *id != metrics.id))?
    }

    async fn monitor_leader(&self, leader: ReplicaId) {
        let send_probe = async || {
            let applied = self.inner.state_machine.get_meta().last_log_id;
            let request = Request::Probe { sender: self.replica_id(), applied };
            let address = self.find_address(leader)?;
            call_replica(&*self.inner.transport, &address, request, PROBE_TIMEOUT).await.ok()
        };
        let mut timer = interval(PROBE_INTERVAL);
        timer.set_missed_tick_behavior(MissedTickBehavior::Delay);
        let mut probes = FuturesUnordered::new();
        let (mut leader_applied, mut silent_intervals): (Option<LogId>, _) = (None, 0);
        // `leader_applied` at each of the last intervals, so that a growing lag shows at once.
        let mut leader_history = VecDeque::from([None; MAX_SILENT_INTERVALS as usize + 1]);
        while self.find_remote_leader() == Some(leader) {
            tokio::select! {
                biased;
                Some(reply) = probes.next() => if let Some(applied) = reply {
                    (leader_applied, silent_intervals) = (applied, 0);
                },
                _ = timer.tick() => {
                    probes.push(send_probe());
                    silent_intervals += 1;
                    leader_history.pop_front();
                    leader_history.push_back(leader_applied);
                }
            }
            let is_lagging = self.inner.state_machine.get_meta().last_log_id < leader_history[0];
            let is_unusable = silent_intervals > MAX_SILENT_INTERVALS
                || (is_lagging && self.get_leadership().is_ready);
            *self.inner.unusable_leader.lock() = is_unusable.then_some(leader);
        }
    }

    /// Suspends a leader without a majority from time to time, because its heartbeats would keep
    /// a follower from voting for another. openraft's `quorum_loss_probe_interval` does so as soon
    /// as the lease expires, which also happens to a healthy leader with distant followers.
    pub(super) async fn monitor_majority(&self) -> Infallible {
        let (mut previous_time, mut interval_count) = (None, 0);
        loop {
            sleep(PROBE_INTERVAL).await;
            let get_acknowledgement_time = |metrics: &Metrics| {
                let has_followers = metrics.replication.is_some()
                    && metrics.membership_config.voter_ids().ne([metrics.id]);
                has_followers
                    .then(|| (metrics.current_term, metrics.last_quorum_acked.as_deref().copied()))
            };
            let time = self.read_metrics(get_acknowledgement_time).flatten();
            let is_stalled = time.is_some() && time == previous_time;
            (previous_time, interval_count) =
                (time, if is_stalled { interval_count + 1 } else { 0 });
            // A suspension restarts the transfer of a large entry, which may be delaying the replies.
            let sending_intervals =
                SENDING_INTERVALS * if self.has_large_transfer() { 3 } else { 1 };
            interval_count %= sending_intervals + SUSPENDED_INTERVALS;
            self.inner
                .is_replication_suspended
                .store(interval_count >= sending_intervals, Ordering::Relaxed);
        }
    }

    /// Hands leadership over if no majority can connect to this replica, and the others can elect.
    pub(super) async fn monitor_followers(&self) -> Infallible {
        loop {
            sleep(PROBE_INTERVAL).await;
            if self.read_metrics(|metrics| self.count_silent_interval(metrics)) == Some(true) {
                tracing::warn!("the other replicas cannot connect to this leader");
                self.transfer_leadership().await;
                self.inner.silent_intervals.lock().clear();
            }
        }
    }

    /// Hands leadership over if this replica applies entries far later than a follower. Every write
    /// and read waits for the leader's state.
    pub(super) async fn monitor_own_lag(&self) -> Infallible {
        let (mut target, mut lag_intervals) = (None, 0);
        loop {
            sleep(PROBE_INTERVAL).await;
            lag_intervals += 1;
            if self.read_metrics(|metrics| metrics.replication.is_some()) != Some(true)
                || self.inner.state_machine.get_meta().last_log_id >= target
            {
                (target, lag_intervals) = (self.inner.follower_applied.lock().take(), 0);
            } else if lag_intervals > MAX_LAG_INTERVALS {
                tracing::warn!("this leader applies entries too slowly");
                self.transfer_leadership().await;
                lag_intervals = 0;
            }
        }
    }

    /// Returns whether this replica should hand its leadership over.
    fn count_silent_interval(&self, metrics: &Metrics) -> bool {
        let connected: BTreeSet<_> = (metrics.heartbeat.iter().flatten())
            .filter(|(_, time)| {
                time.as_ref().is_some_and(|time| time.elapsed() < MAX_HEARTBEAT_AGE)
            })
            .filter_map(|(id, _)| (*id != metrics.id).then_some(*id))
            .collect();
        let mut intervals = self.inner.silent_intervals.lock();
        *intervals = connected
            .iter()
            .map(|id| (*id, intervals.get(id).map_or(1, |count| count + 1)))
            .collect();
        let is_probing = |id: &ReplicaId| {
            *id == metrics.id
                || intervals.get(id).is_some_and(|count| *count <= MAX_SILENT_INTERVALS)
        };
        let configurations = metrics.membership_config.membership().get_joint_config();
        !connected.is_empty()
            && configurations.iter().all(|voters| {
                !is_majority(voters, is_probing) && is_majority(voters, |id| connected.contains(id))
            })
    }
}
