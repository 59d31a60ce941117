//! Detects a replica that withholds the updates for a new subscription of this host's tracks.
//!
//! The connection's own timeout takes 2 s, and a shorter one would need frequent pings from all
//! hosts. This timeout runs only while an update is known to be due. See `journal/replica-lag.md`.

use std::collections::BTreeMap;
use std::time::Duration;

use trackmesh_protocol::time::MonotonicTime;

/// Two round trips, which one TCP retransmission needs, are added.
const MIN_LAG_TIMEOUT: Duration = Duration::from_millis(200);
/// Limits the reconnections of a host to which every replica seems to lag.
const MIN_DETECTION_INTERVAL: Duration = Duration::from_secs(2);
/// How long an access link counts as impaired after it was observed to be.
pub(crate) const IMPAIRMENT_DURATION: Duration = Duration::from_millis(150);
const MAX_MISSING_VERSIONS: usize = 16;

pub(crate) struct LagDetector {
    /// The deadline of each manifest version that a peer has applied and this host has not.
    missing_versions: BTreeMap<u64, MonotonicTime>,
    message_deadline: MonotonicTime,
    suspended_until: MonotonicTime,
}

impl LagDetector {
    pub fn new() -> Self {
        Self {
            missing_versions: BTreeMap::new(),
            message_deadline: MonotonicTime::MAX,
            suspended_until: MonotonicTime::MIN,
        }
    }

    pub fn expect_version(&mut self, now: MonotonicTime, round_trip: Duration, version: u64) {
        if self.missing_versions.len() < MAX_MISSING_VERSIONS {
            self.missing_versions.entry(version).or_insert(compute_deadline(now, round_trip));
        }
    }

    pub fn expect_message(&mut self, now: MonotonicTime, round_trip: Duration) {
        self.message_deadline = compute_deadline(now, round_trip);
    }

    pub fn record_version(&mut self, version: u64) {
        self.missing_versions.retain(|missing, _| *missing > version);
    }

    pub fn record_message(&mut self) {
        self.message_deadline = MonotonicTime::MAX;
    }

    /// Cancels both deadlines, which apply to one connection only.
    pub fn clear_deadlines(&mut self) {
        *self = Self { suspended_until: self.suspended_until, ..Self::new() };
    }

    pub fn poll_timeout(&self) -> MonotonicTime {
        let deadlines = self.missing_versions.values().copied();
        deadlines.fold(self.message_deadline, MonotonicTime::min).max(self.suspended_until)
    }

    /// Returns true if the host must connect to another replica.
    ///
    /// An impaired access link also delays updates, and would delay a new connection longer.
    pub fn handle_timeout(
        &mut self,
        now: MonotonicTime,
        is_access_link_impaired: impl FnOnce() -> bool,
    ) -> bool {
        if now < self.poll_timeout() {
            return false;
        }
        if is_access_link_impaired() {
            self.suspended_until = now + IMPAIRMENT_DURATION;
            return false;
        }
        self.suspended_until = now + MIN_DETECTION_INTERVAL;
        self.clear_deadlines();
        true
    }
}

fn compute_deadline(now: MonotonicTime, round_trip: Duration) -> MonotonicTime {
    now + MIN_LAG_TIMEOUT + 2 * round_trip
}
