//! Sends parity after a keyframe where a retransmission would cause a long delivery gap.
//!
//! The groups are interleaved, so they repair any burst of up to `PARITY_GROUP_COUNT` datagrams.

use std::time::Duration;

use bytes::Bytes;
use trackmesh_protocol::ids::HostId;
use trackmesh_protocol::time::MonotonicTime;

use super::frame_window::CachedFrame;
use super::position::RoutePosition;
use crate::links::{Links, Urgency};
use crate::message::{PARITY_GROUP_COUNT, encode_parity};

/// The parity of a shorter frame would add over half to its size.
const MIN_FRAGMENT_COUNT: usize = 2 * (PARITY_GROUP_COUNT + 1);
/// A protected frame is this many times as long as the previous one, which bounds the overhead.
const MIN_SIZE_RATIO: usize = 3;
/// On a shorter link, a retransmission arrives about as early as parity.
const MIN_ROUND_TRIP: Duration = Duration::from_millis(60);
/// The longest delivery gap that a retransmission may cause, before the time to detect the loss.
const MAX_UNPROTECTED_GAP: Duration = Duration::from_millis(160);
/// Parity is not part of the plan, so it must not lengthen a longer queue.
const MAX_QUEUE_DELAY: Duration = Duration::from_millis(90);

/// Remembers the previous complete frame of one stream.
pub(super) struct ParitySender {
    completed_at: MonotonicTime,
    fragment_count: usize,
}

impl ParitySender {
    pub fn new(now: MonotonicTime) -> Self {
        Self { completed_at: now, fragment_count: 0 }
    }

    /// `frame` has just been forwarded, and its last missing fragment came from `source`.
    pub fn handle_complete_frame(
        &mut self,
        links: &mut Links,
        position: &RoutePosition,
        source: HostId,
        frame: &CachedFrame,
    ) {
        let fragment_count = frame.get_fragment_count();
        let previous = std::mem::replace(self, Self { completed_at: links.now, fragment_count });
        if fragment_count < MIN_FRAGMENT_COUNT.max(previous.fragment_count * MIN_SIZE_RATIO)
            || frame.excess
            || links.endpoint.queue_delay() > MAX_QUEUE_DELAY
        {
            return;
        }
        let lossless_gap = links.now - previous.completed_at + links.endpoint.queue_delay();
        let mut messages = None;
        for output in position.iter_destinations(source) {
            let round_trip = output.one_way_delay * 2;
            if round_trip >= MIN_ROUND_TRIP
                && lossless_gap + round_trip > MAX_UNPROTECTED_GAP
                && !links.was_outbound_congested(output.host)
            {
                let (kind, urgency) =
                    (position.route.kind, Urgency::Parity(output.estimate_remaining_delay()));
                for body in messages.get_or_insert_with(|| encode_redundancy(frame)) {
                    links.send_fragment(output.host, kind, frame.captured_at, urgency, body);
                }
            }
        }
    }
}

/// The parity continues the rotation of the groups, so a burst may span the end of the frame. The
/// last fragment is in no group, and is repeated after the parity.
fn encode_redundancy(frame: &CachedFrame) -> Vec<Bytes> {
    let indexes = (frame.get_fragment_count() - 1..).take(PARITY_GROUP_COUNT);
    let parities = indexes.filter_map(|index| {
        let group = (index % PARITY_GROUP_COUNT) as u16;
        encode_parity(frame.iter_group(group).filter_map(|(_, message)| message), group)
    });
    parities.chain(frame.iter_fragments().last().map(|(_, last)| last.clone())).collect()
}
