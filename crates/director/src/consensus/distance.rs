//! Extends the timeouts while the majority that one failure would leave is too distant for a fast failover.
//!
//! openraft refuses writes unless a majority has answered within the election timeout, which is
//! fixed for one instance. A replica therefore replaces its instance when its distance changes.

use std::convert::Infallible;
use std::time::Duration;

use futures_util::future::join_all;
use openraft::Instant as _;
use tokio::time::{Instant, sleep};

use super::membership::list_voter_addresses;
use super::placement::Sample;
use super::replica::Consensus;
use super::rpc::{Request, call_replica};
use super::types::{LogId, Metrics, ReplicatedState};

/// Slightly less than the leader's lease.
const MAX_NEAR_ROUND_TRIP: Duration = Duration::from_millis(320);
/// Most of that difference.
const LEASE_MARGIN: Duration = Duration::from_millis(20);
const HEARTBEAT_REFRESH_INTERVAL: Duration = Duration::from_millis(10);
const DISTANT_TIMEOUT_FACTOR: u32 = 4;
const SAMPLE_INTERVAL: Duration = Duration::from_millis(500);
const SAMPLE_TIMEOUT: Duration = Duration::from_secs(2);
/// Consecutive samples that change the timeouts.
const SAMPLE_COUNT: u32 = 5;
const HANDOVER_SAMPLE_COUNT: u32 = 2;

impl<S: ReplicatedState> Consensus<S> {
    pub(super) fn get_timeout_factor(&self) -> u32 {
        *self.inner.timeout_factor.borrow()
    }

    /// Waits for up to two round trips until openraft accepts a write. If that exceeds half the lease,
    /// the lease expires between two acknowledgements, and a caller's retries could always miss it.
    pub(super) async fn wait_for_lease(&self) {
        let round_trip = *self.inner.round_trip.lock();
        let lease = self.get_timeout_factor() * MAX_NEAR_ROUND_TRIP;
        if let Ok(raft) = self.get_raft()
            && round_trip > lease / 2
        {
            let is_valid = |metrics: &Metrics| {
                metrics
                    .last_quorum_acked
                    .as_ref()
                    .is_some_and(|time| time.elapsed() < lease + LEASE_MARGIN)
            };
            let deadline = Instant::now() + 2 * round_trip;
            let wait = raft.wait(Some(HEARTBEAT_REFRESH_INTERVAL));
            while wait.metrics(is_valid, "lease").await.is_err() && Instant::now() < deadline {
                // The lease counts from when a heartbeat was queued behind the one in flight.
                if raft.trigger().heartbeat().await.is_err() {
                    return;
                }
            }
        }
    }

    pub(super) async fn monitor_distance(&self) -> Infallible {
        let mut sample_count = 0;
        loop {
            let applied = self.inner.state_machine.get_meta().last_log_id;
            sleep(SAMPLE_INTERVAL).await;
            let is_distant = self.get_timeout_factor() > 1;
            let (samples, majority_count) = self.sample_voters().await;
            let (current_round_trip, round_trip) =
                find_round_trips(&samples, majority_count).unzip();
            let is_catching_up = (samples.iter().take(majority_count + 1))
                .any(|sample| self.is_behind(&sample.address, applied));
            self.update_placement(samples, |address| {
                !self.is_behind(address, applied) && !self.has_large_transfer()
            })
            .await;
            let has_leader_role =
                self.read_metrics(|metrics| metrics.replication.is_some()) == Some(true);
            *self.inner.round_trip.lock() = current_round_trip.unwrap_or_default();
            let needs_change = round_trip.is_some_and(|round_trip| match is_distant {
                false => round_trip > MAX_NEAR_ROUND_TRIP,
                // Long timeouts do a leader no harm, and replacing its instance takes an election.
                true => round_trip < MAX_NEAR_ROUND_TRIP / 2 && !has_leader_role,
            });
            // A leader that can still commit waits for its followers to adapt, and hands over to one.
            let hands_over = has_leader_role && current_round_trip <= Some(MAX_NEAR_ROUND_TRIP);
            // A transfer can fill the queue of a slow link, and must not be interrupted. But a distant
            // follower may stay behind while writes continue, and a handover costs it only one attempt.
            let may_be_queue = is_catching_up && !hands_over;
            if needs_change && !is_distant && (may_be_queue || self.has_large_entry_in_flight()) {
                continue;
            }
            sample_count = if needs_change { sample_count + 1 } else { 0 };
            if sample_count >= SAMPLE_COUNT + if hands_over { HANDOVER_SAMPLE_COUNT } else { 0 } {
                if hands_over {
                    self.hand_over_to_nearest().await;
                }
                let factor = if is_distant { 1 } else { DISTANT_TIMEOUT_FACTOR };
                tracing::warn!(?round_trip, factor, "scaling the election timeouts");
                self.inner.timeout_factor.send_replace(factor);
                sample_count = 0;
            }
        }
    }

    /// Unlike `has_large_transfer`, it excludes a command that waits for the lease, which may return
    /// only with longer timeouts.
    fn has_large_entry_in_flight(&self) -> bool {
        let has_unapplied_entry =
            |metrics: &Metrics| metrics.last_log_index > metrics.last_applied.map(|id| id.index);
        self.check_no_transfer().is_err()
            || self.has_large_transfer() && self.read_metrics(has_unapplied_entry) == Some(true)
    }

    /// Returns whether this replica leads, and has yet to send the entry `applied` to `address`.
    fn is_behind(&self, address: &str, applied: Option<LogId>) -> bool {
        let find_lag = |metrics: &Metrics| {
            metrics.replication.iter().flatten().any(|(id, matched)| {
                *matched < applied
                    && metrics
                        .membership_config
                        .get_node(id)
                        .is_some_and(|node| node.addr == address)
            })
        };
        self.read_metrics(find_lag) == Some(true)
    }

    /// Returns the replies of the other voters, the fastest first, and how many make a majority.
    async fn sample_voters(&self) -> (Vec<Sample>, usize) {
        let mut addresses = list_voter_addresses(&self.get_membership());
        let majority_count = addresses.len() / 2 + 1;
        let own_count = usize::from(addresses.remove(&self.inner.config.address));
        let started_at = Instant::now();
        // A connection on which a caller has given up counts as failed, so each call runs to its end.
        let calls = addresses.into_iter().map(async |address| {
            let transport = &*self.inner.transport;
            let reply = call_replica(transport, &address, Request::GetPosition, SAMPLE_TIMEOUT);
            let position = reply.await.ok()?;
            Some(Sample { address, round_trip: started_at.elapsed(), position })
        });
        let mut samples = Vec::from_iter(join_all(calls).await.into_iter().flatten());
        samples.sort_by_key(|sample| sample.round_trip);
        (samples, majority_count - own_count)
    }
}

/// Returns the times in which `majority_count` voters answer, and one more if it does.
fn find_round_trips(samples: &[Sample], majority_count: usize) -> Option<(Duration, Duration)> {
    let round_trip = match majority_count.checked_sub(1) {
        Some(index) => samples.get(index)?.round_trip,
        None => Duration::ZERO,
    };
    Some((round_trip, samples.get(majority_count).map_or(round_trip, |spare| spare.round_trip)))
}
