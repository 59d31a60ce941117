//! Keeps repairs from building a standing queue on the uplink.
//!
//! Leases can fill a slow uplink, which then never drains their backfill. Because the oldest frame
//! is sent first, every later frame would leave too late for its receiver to relay it.

use std::time::Duration;

use trackmesh_protocol::route::Route;
use trackmesh_protocol::time::MonotonicTime;

use crate::links::Links;

/// A publisher with a longer queue is itself the likely cause of a descendant's lag.
const MIN_LONG_DELAY: Duration = Duration::from_millis(100);
/// A frame that waited in a long queue causes repair requests for this long.
const LONG_QUEUE_EFFECT_TIME: Duration = Duration::from_millis(250);
const MAX_BACKFILL_QUEUE_DELAY: Duration = Duration::from_millis(120);
/// An uplink with room for this many copies of a stream sends its longest backfill in 55 ms.
const MIN_COPY_COUNT_FOR_FULL_BACKFILL: u64 = 7;

pub(super) fn compute_backfill_limit_bytes(links: &Links, route: &Route) -> usize {
    let uplink_bps = links.endpoint.uplink_estimate_bps();
    if route.wire_bitrate_bps() <= uplink_bps / MIN_COPY_COUNT_FOR_FULL_BACKFILL {
        return usize::MAX;
    }
    links.compute_free_video_bytes(MAX_BACKFILL_QUEUE_DELAY)
}

#[derive(Default)]
pub(super) struct BacklogMonitor {
    long_queue_at: Option<MonotonicTime>,
}

impl BacklogMonitor {
    /// Returns whether `record_queue_delay` has recently seen a delay of `MIN_LONG_DELAY`.
    pub fn had_long_queue(&self, now: MonotonicTime) -> bool {
        self.long_queue_at.is_some_and(|time| now - time < LONG_QUEUE_EFFECT_TIME)
    }

    pub fn record_queue_delay(&mut self, now: MonotonicTime, queue_delay: Duration) {
        if queue_delay >= MIN_LONG_DELAY {
            self.long_queue_at = Some(now);
        }
    }
}
