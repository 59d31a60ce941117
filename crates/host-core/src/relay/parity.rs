//! Sends parity after a delayed video frame, where a retransmission would cause a long delivery gap.
//!
//! The groups are interleaved, so they repair any burst of up to `PARITY_GROUP_COUNT` datagrams.

use std::time::Duration;

use bytes::Bytes;
use trackmesh_protocol::ids::HostId;
use trackmesh_transport::MAX_MEDIA_MESSAGE_BYTES;

use super::frame_window::CachedFrame;
use super::stream::Stream;
use crate::links::{Links, Urgency};
use crate::message::{FragmentHeader, PARITY_GROUP_COUNT, encode_parity};

/// The parity groups and the last fragment.
const MAX_REDUNDANT_MESSAGES: usize = PARITY_GROUP_COUNT + 1;
/// On a shorter link, a retransmission arrives about as early as parity.
const MIN_ROUND_TRIP: Duration = Duration::from_millis(45);
/// The most that queues and a retransmission may add to the interval between two frames.
const MAX_UNPROTECTED_DELAY: Duration = Duration::from_millis(125);
/// On a very long link, the next three limits keep parity to a small share of the frames.
const MIN_DELAY_INCREASE: Duration = Duration::from_millis(25);
/// A frame with a smaller increase needs this many fragments, so parity adds at most half.
const MIN_FRAGMENT_COUNT: usize = 2 * MAX_REDUNDANT_MESSAGES;
/// It must also be this many times as long as the previous frame.
const MIN_SIZE_RATIO: usize = 3;
/// Parity is not part of the plan, so it fills the uplink's queue at most to this delay.
const MAX_QUEUE_DELAY: Duration = Duration::from_millis(60);

/// A video frame whose last fragment for one output has left the queue.
#[derive(Clone, Copy, Default)]
pub(crate) struct SentFrame {
    age: Duration,
    fragment_count: usize,
}

impl SentFrame {
    fn needs_parity(self, previous: Self, round_trip: Duration) -> bool {
        let delay_increase = self.age.saturating_sub(previous.age);
        let is_large =
            self.fragment_count >= MIN_FRAGMENT_COUNT.max(previous.fragment_count * MIN_SIZE_RATIO);
        round_trip >= MIN_ROUND_TRIP
            && delay_increase + round_trip > MAX_UNPROTECTED_DELAY
            && (is_large || delay_increase >= MIN_DELAY_INCREASE)
    }
}

impl Stream {
    /// The fragment with `header`, which completes its frame at `peer`, has just left the queue.
    pub fn protect_sent_frame(&mut self, links: &mut Links, peer: HostId, header: &FragmentHeader) {
        // A frame that has passed an earlier one does not end a delivery gap.
        if Some(header.frame) < self.window.cursor()
            && let Some(frame) = self.window.get_frame(header.frame)
            && frame.is_complete()
            && let Some(live) = self.segments.get(&header.segment)
            && let Some(position) = self.positions.get_mut(&live.route_id)
            && let Some(output) = position.outputs.iter_mut().find(|output| output.host == peer)
        {
            let fragment_count = frame.get_fragment_count();
            let sent = SentFrame { age: links.now - frame.captured_at, fragment_count };
            let previous = std::mem::replace(&mut output.previous_frame, sent);
            let byte_count = fragment_count.min(MAX_REDUNDANT_MESSAGES) * MAX_MEDIA_MESSAGE_BYTES;
            if sent.needs_parity(previous, output.one_way_delay * 2)
                && byte_count <= links.compute_free_video_bytes(MAX_QUEUE_DELAY)
                && !links.was_outbound_congested(peer)
            {
                let urgency = Urgency::Parity(self.forwarder.compute_lead(output, frame));
                for body in encode_redundancy(frame) {
                    links.send_fragment(
                        peer,
                        position.route.kind,
                        frame.captured_at,
                        urgency,
                        &body,
                    );
                }
            }
        }
    }
}

/// The parity continues the rotation of the groups, so a burst may span the end of the frame. The
/// last fragment is in no group, and is repeated after the parity.
fn encode_redundancy(frame: &CachedFrame) -> impl Iterator<Item = Bytes> {
    let indexes = (frame.get_fragment_count() - 1..).take(PARITY_GROUP_COUNT);
    let parities = indexes.filter_map(|index| {
        let group = (index % PARITY_GROUP_COUNT) as u16;
        let mut members = frame.iter_group(group).filter_map(|(_, message)| message);
        // Unlike parity, a copy is usable before any other fragment of its frame has arrived.
        if members.clone().count() == 1 {
            members.next().cloned()
        } else {
            encode_parity(members, group)
        }
    });
    parities.chain(frame.iter_fragments().last().map(|(_, last)| last.clone()))
}
