//! Detects that two links are delayed at once, before any jitter is subtracted.
//!
//! Jitter can hide such a queue from the estimator for seconds. A peer without another remote link
//! would meanwhile take it for its own downlink.

use std::time::Duration;

use trackmesh_protocol::ids::HostId;
use trackmesh_protocol::time::MonotonicTime;

use super::DECREASE_THRESHOLD;

/// The queue of a keyframe drains sooner.
const MIN_DURATION: Duration = Duration::from_millis(100);

#[derive(Default)]
pub struct SharedDelayDetector {
    /// The peer and the arrival of the first of the consecutive reports of a delay.
    first_report: Option<(HostId, MonotonicTime)>,
    has_second_peer: bool,
}

impl SharedDelayDetector {
    pub fn record_report(&mut self, now: MonotonicTime, peer: HostId, delay: Duration) {
        if delay < DECREASE_THRESHOLD {
            *self = Self::default();
        } else {
            self.has_second_peer |= self.first_report.get_or_insert((peer, now)).0 != peer;
        }
    }

    pub fn is_shared(&self, now: MonotonicTime) -> bool {
        self.has_second_peer
            && self.first_report.is_some_and(|(_, time)| now - time >= MIN_DURATION)
    }
}
