//! Decides when the driver opens a control connection, and to which replica.

use std::time::Duration;

use rand::seq::SliceRandom;
use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha20Rng;
use trackmesh_protocol::control::Rejection;
use trackmesh_protocol::time::MonotonicTime;

/// An attempt that takes longer continues, while another starts on the next replica.
const ATTEMPT_INTERVAL: Duration = Duration::from_secs(1);
/// The delay after a failure is random up to a limit, which doubles after each failure.
const MIN_RETRY_LIMIT: Duration = Duration::from_millis(50);
const MAX_RETRY_LIMIT: Duration = Duration::from_millis(800);
/// A connection that lasted this long resets the retry limit.
const STABLE_DURATION: Duration = Duration::from_secs(2);

/// Tries the replicas in turn until an attempt succeeds.
pub struct ReconnectPolicy {
    /// Random, because with one order a rolling restart would move all hosts to one replica.
    replica_order: Vec<usize>,
    next_attempt_at: MonotonicTime,
    retry_limit: Duration,
    connected_at: Option<MonotonicTime>,
    random: ChaCha20Rng,
}

impl ReconnectPolicy {
    /// The driver ends an attempt after this time, and calls [`Self::handle_failure`].
    pub const CONNECT_TIMEOUT: Duration = Duration::from_secs(12);

    /// The first attempt is due at `start_time`. `replica_count` must not be 0.
    pub fn new(replica_count: usize, seed: u64, start_time: MonotonicTime) -> Self {
        let mut random = ChaCha20Rng::seed_from_u64(seed);
        let mut replica_order = Vec::from_iter(0..replica_count);
        replica_order.shuffle(&mut random);
        Self {
            replica_order,
            next_attempt_at: start_time,
            retry_limit: MIN_RETRY_LIMIT,
            connected_at: None,
            random,
        }
    }

    pub fn poll_timeout(&self) -> MonotonicTime {
        self.next_attempt_at
    }

    /// Returns the index of the replica on which the driver must start an attempt, if one is due.
    pub fn poll_attempt(&mut self, now: MonotonicTime) -> Option<usize> {
        (now >= self.next_attempt_at).then(|| {
            self.next_attempt_at = now + ATTEMPT_INTERVAL;
            self.replica_order.rotate_left(1);
            self.replica_order[0]
        })
    }

    /// Records that an attempt has succeeded. The driver must cancel the others.
    pub fn handle_connected(&mut self, now: MonotonicTime) {
        self.connected_at = Some(now);
        self.next_attempt_at = MonotonicTime::MAX;
    }

    /// Call it before [`Self::handle_failure`]. `Rejection::Expired` resets the retry limit, because
    /// the replica is available and the host has no media until it joins again.
    pub fn handle_rejection(&mut self, rejection: &Rejection) {
        if matches!(rejection, Rejection::Expired) {
            self.retry_limit = MIN_RETRY_LIMIT;
        }
    }

    /// Records that an attempt has failed, or that the connection has ended.
    pub fn handle_failure(&mut self, now: MonotonicTime) {
        if self.connected_at.take().is_some_and(|time| now - time >= STABLE_DURATION) {
            self.retry_limit = MIN_RETRY_LIMIT;
        }
        let delay = self.retry_limit.mul_f64(self.random.random());
        self.next_attempt_at = self.next_attempt_at.min(now + delay);
        self.retry_limit = MAX_RETRY_LIMIT.min(2 * self.retry_limit);
    }
}
