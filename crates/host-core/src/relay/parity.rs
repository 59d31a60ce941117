//! Sends parity after a delayed video frame, where a retransmission would cause a long delivery gap.
//!
//! The groups are interleaved, so they repair any burst of up to `PARITY_GROUP_COUNT` datagrams.

use bytes::Bytes;
use trackmesh_protocol::ids::HostId;

use super::frame_window::CachedFrame;
use super::stream::Stream;
use crate::links::{Links, Urgency};
use crate::message::{PARITY_GROUP_COUNT, encode_parity};

impl Stream {
    /// The last fragment of frame `number` for `peer` has just left the queue.
    pub fn protect_sent_frame(
        &mut self,
        links: &mut Links,
        peer: HostId,
        number: u64,
    ) -> Option<()> {
        // A frame that overtook an earlier one does not end a gap.
        let frame =
            self.window.get_frame(number).filter(|_| Some(number) < self.window.cursor())?;
        let position = self.positions.get_mut(&self.segments.get(&frame.segment)?.route_id)?;
        let output = position.outputs.iter_mut().find(|output| output.host == peer)?;
        let age = links.now - frame.captured_at;
        let delay_increase = age.saturating_sub(std::mem::replace(&mut output.sent_age, age));
        let round_trip = output.one_way_delay * 2;
        let limit = if frame.keyframe {
            read_experiment!("KEY_GAP", 125)
        } else {
            read_experiment!("DELTA_GAP", 125)
        };
        if delay_increase >= read_experiment!("INCREASE", 15)
            && round_trip >= read_experiment!("PARITY_RTT", 30)
            && delay_increase + round_trip > limit
            && links.endpoint.queue_delay() <= read_experiment!("PARITY_QUEUE", 90)
            && !links.was_outbound_congested(peer)
        {
            let urgency = Urgency::Parity(output.estimate_remaining_delay(frame.keyframe));
            for body in encode_redundancy(frame) {
                links.send_fragment(peer, position.route.kind, frame.captured_at, urgency, &body);
            }
        }
        Some(())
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
