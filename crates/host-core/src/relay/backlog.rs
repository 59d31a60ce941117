//! Detects a standing queue on the uplink.
//!
//! Leases can fill a slow uplink, which then never drains their backfill. Because the oldest frame
//! is sent first, every later frame would leave too late for its receiver to relay it.

use std::time::Duration;

use trackmesh_protocol::time::MonotonicTime;

/// A shorter queue leaves a frame enough time for the remaining hops.
const MIN_STANDING_DELAY: Duration = Duration::from_millis(180);
/// An uplink with spare capacity drains a keyframe or a backfill sooner.
const MIN_STANDING_DURATION: Duration = Duration::from_millis(300);

#[derive(Default)]
pub(super) struct BacklogMonitor {
    standing_since: Option<MonotonicTime>,
}

impl BacklogMonitor {
    /// Returns true once for each `MIN_STANDING_DURATION` throughout which `queue_delay` was high.
    pub fn detect_standing_queue(&mut self, now: MonotonicTime, queue_delay: Duration) -> bool {
        self.standing_since =
            (queue_delay >= MIN_STANDING_DELAY).then(|| self.standing_since.unwrap_or(now));
        self.standing_since.take_if(|since| now - *since >= MIN_STANDING_DURATION).is_some()
    }
}
