//! Extends the timeouts while a majority of the voters is too distant for a fast failover.
//!
//! openraft refuses writes unless a majority has answered within the election timeout, which is
//! fixed for one instance. A replica therefore replaces its instance when its distance changes.

use std::convert::Infallible;
use std::time::Duration;

use futures_util::stream::FuturesUnordered;
use futures_util::{StreamExt, TryFutureExt};
use openraft::Instant as _;
use tokio::time::{Instant, sleep};

use super::membership::list_voter_addresses;
use super::replica::Consensus;
use super::rpc::{Request, TrafficClass, call_replica};
use super::types::{Metrics, ReplicatedState};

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
            sleep(SAMPLE_INTERVAL).await;
            let is_distant = self.get_timeout_factor() > 1;
            let (round_trip, addresses) = self.measure_round_trip().await.unzip();
            let is_catching_up = addresses.iter().flatten().any(|address| self.is_behind(address));
            let has_leader_role =
                self.read_metrics(|metrics| metrics.replication.is_some()) == Some(true);
            *self.inner.round_trip.lock() = round_trip.unwrap_or_default();
            let needs_change = round_trip.is_some_and(|round_trip| match is_distant {
                // A transfer can fill the queue of a slow link, and must not be interrupted.
                false => {
                    round_trip > MAX_NEAR_ROUND_TRIP
                        && !self.has_large_entry_in_flight()
                        && !is_catching_up
                }
                // Long timeouts do a leader no harm, and replacing its instance takes an election.
                true => round_trip < MAX_NEAR_ROUND_TRIP / 2 && !has_leader_role,
            });
            sample_count = if needs_change { sample_count + 1 } else { 0 };
            if sample_count == SAMPLE_COUNT {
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

    /// Returns whether this replica leads, and has yet to send applied entries to `address`.
    fn is_behind(&self, address: &str) -> bool {
        let find_lag = |metrics: &Metrics| {
            metrics.replication.iter().flatten().any(|(id, matched)| {
                *matched < metrics.last_applied
                    && metrics
                        .membership_config
                        .get_node(id)
                        .is_some_and(|node| node.addr == address)
            })
        };
        self.read_metrics(find_lag) == Some(true)
    }

    /// Returns the time in which a majority of the voters answers, and the others among them.
    async fn measure_round_trip(&self) -> Option<(Duration, Vec<String>)> {
        let mut addresses = list_voter_addresses(&self.get_membership());
        let majority_count = addresses.len() / 2 + 1;
        let own_count = usize::from(addresses.remove(&self.inner.config.address));
        let request = Request::OpenConnection(TrafficClass::Consensus);
        let mut calls = FuturesUnordered::from_iter(addresses.iter().map(|address| {
            call_replica::<()>(&*self.inner.transport, address, request.clone(), SAMPLE_TIMEOUT)
                .map_ok(|()| address.clone())
        }));
        let started_at = Instant::now();
        let mut majority = Vec::new();
        while own_count + majority.len() < majority_count {
            majority.extend(calls.next().await?);
        }
        let round_trip = started_at.elapsed();
        // A connection on which a caller has given up counts as failed.
        while calls.next().await.is_some() {}
        Some((round_trip, majority))
    }
}
