//! Interleaved XOR parity for frames whose retransmission would cause a long delivery gap.

use std::time::Duration;

use trackmesh_protocol::ids::HostId;
use trackmesh_protocol::time::MonotonicTime;
use trackmesh_transport::{InboundMessage, read_experiment};

use super::frame_window::CachedFrame;
use super::position::RoutePosition;
use super::stream::Stream;
use crate::delivery::Delivery;
use crate::links::{Links, Urgency};
use crate::message::{FragmentHeader, combine_messages};

fn get_group_count() -> usize {
    read_experiment!("PARITY", 0) as usize
}

pub(super) fn send_parity(
    links: &mut Links,
    position: &RoutePosition,
    source: HostId,
    frame: &CachedFrame,
    previous_at: MonotonicTime,
) {
    let group_count = get_group_count();
    let Some((last, full)) = frame.fragments.split_last() else { return };
    if group_count == 0 || frame.excess || full.len() < read_experiment!("PARITY_MIN", 16) as usize
    {
        return;
    }
    let delay = links.now - previous_at + links.endpoint.queue_delay();
    let mut messages = Vec::new();
    for output in position.outputs.iter().filter(|output| output.sending && output.host != source) {
        let round_trip = output.one_way_delay * 2;
        if round_trip < Duration::from_millis(read_experiment!("PARITY_RTT", 50))
            || delay + round_trip < Duration::from_millis(read_experiment!("PARITY_GAP", 0))
            || links.is_outbound_congested(output.host)
        {
            continue;
        }
        if messages.is_empty() {
            let groups = (0..group_count).map(|offset| (full.len() + offset) % group_count);
            messages.extend(groups.filter_map(|group| {
                combine_messages(
                    full.iter().skip(group).step_by(group_count).flatten(),
                    group,
                    true,
                )
            }));
            messages.extend(last.clone());
        }
        for body in &messages {
            let urgency = Urgency::Parity(output.estimate_remaining_delay());
            links.send_fragment(output.host, position.route.kind, frame.captured_at, urgency, body);
        }
    }
}

impl Stream {
    pub fn recover_fragments(
        &mut self,
        links: &mut Links,
        delivery: &mut Delivery,
        header: &FragmentHeader,
        message: &InboundMessage,
    ) {
        let Some((_, frame)) =
            self.window.iter_frames(header.frame).next().filter(|(number, frame)| {
                *number == header.frame && frame.has_last && !frame.is_complete()
            })
        else {
            return;
        };
        let full = &frame.fragments[..frame.fragments.len() - 1];
        let recovered = Vec::from_iter(frame.parities.iter().filter_map(|(&group, parity)| {
            let members = full.iter().enumerate().skip(group).step_by(get_group_count());
            let mut missing = members.clone().filter(|(_, body)| body.is_none());
            let (index, _) = missing.next().filter(|_| missing.next().is_none())?;
            Some((
                index,
                combine_messages(members.flat_map(|(_, body)| body).chain([parity]), index, false)?,
            ))
        }));
        for (index, body) in recovered {
            let header = FragmentHeader { index: index as u16, last: false, ..*header };
            self.handle_fragment(
                links,
                delivery,
                &header,
                &InboundMessage { body, retransmitted: true, ..*message },
            );
        }
    }
}
