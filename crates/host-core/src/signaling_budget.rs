//! Bounds the bitrate of segments, which precede media in the uplink's queue. Both their size and
//! the number of their copies grow with a stream's audience. See `journal/signaling-budget.md`.

use std::time::Duration;

use trackmesh_protocol::ids::RouteId;
use trackmesh_protocol::route::Route;
use trackmesh_protocol::time::MonotonicTime;
use trackmesh_transport::compute_send_time;

/// The share of its bitrate that new routes may add to each copy of a stream.
const ROUTE_BITRATE_PERCENT: u64 = 50;
/// Bounds the wait of a new subscriber or a repaired tree, whatever the size of a segment.
const MAX_ROUTE_INTERVAL: Duration = Duration::from_millis(300);
/// The share of the uplink that redundant copies may take.
const REDUNDANCY_UPLINK_PERCENT: u32 = 3;
/// The time for which an unused share of the uplink accumulates.
const REDUNDANCY_WINDOW: Duration = Duration::from_millis(500);

/// Spaces the routes of one published stream. Of the plans that arrive meanwhile, only the last is used.
#[derive(Default)]
pub(crate) struct RoutePacer {
    /// The route of the latest segment, and when the next route may follow it.
    latest: Option<(RouteId, MonotonicTime)>,
}

impl RoutePacer {
    /// Only the first segment of `route` counts. Otherwise key changes could postpone the next route
    /// without end.
    pub fn record_segment(&mut self, now: MonotonicTime, route: &Route, segment_bytes: usize) {
        if self.latest.is_none_or(|(id, _)| id != route.id) {
            let segment_bps = route.wire_bitrate_bps() / 100 * ROUTE_BITRATE_PERCENT;
            let interval = compute_send_time(segment_bytes, segment_bps).min(MAX_ROUTE_INTERVAL);
            self.latest = Some((route.id, now + interval));
        }
    }

    pub fn get_next_route_time(&self) -> Option<MonotonicTime> {
        self.latest.map(|(_, time)| time)
    }
}

/// A host's token bucket for the copies that their receiver probably has or gets from another host.
pub(crate) struct RedundancyBudget {
    /// When the bucket is full again.
    refilled_at: MonotonicTime,
}

impl RedundancyBudget {
    pub fn new() -> Self {
        Self { refilled_at: MonotonicTime::MIN }
    }

    /// Returns false, and charges nothing, if the bucket is empty.
    pub fn try_charge(&mut self, now: MonotonicTime, uplink_bps: u64, byte_count: usize) -> bool {
        let has_tokens = self.refilled_at < now + REDUNDANCY_WINDOW;
        if has_tokens {
            let send_time = compute_send_time(byte_count, uplink_bps);
            self.refilled_at =
                self.refilled_at.max(now) + send_time * 100 / REDUNDANCY_UPLINK_PERCENT;
        }
        has_tokens
    }
}
