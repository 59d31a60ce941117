//! Passes keyframe requests towards the publisher.

use std::time::Duration;

use trackmesh_protocol::ids::{HostId, StreamId};

use super::Relay;
use crate::links::Links;
use crate::message::Signal;

/// Exceeds the time that a request takes around a cycle of suppliers.
const FORWARDING_INTERVAL: Duration = Duration::from_millis(400);

impl Relay {
    /// Returns the publisher, or a supplier if there is no link to it.
    fn find_request_target(&self, links: &Links, stream_id: StreamId) -> Option<HostId> {
        let position = self.streams.get(&stream_id).and_then(|it| it.get_current_position());
        let upstream = position.and_then(|position| position.upstream.as_ref());
        let publisher = (position.map(|position| position.route.publisher()))
            .or_else(|| self.delivery.find_publisher(stream_id.track));
        let suppliers = upstream.into_iter().flat_map(|upstream| upstream.iter_suppliers());
        publisher.into_iter().chain(suppliers).find(|it| links.is_reachable(*it))
    }

    fn route_keyframe_request(&self, links: &mut Links, stream_id: StreamId, signal: &Signal) {
        if let Some(peer) = self.find_request_target(links, stream_id) {
            links.send_signal(peer, stream_id, signal);
        }
    }

    pub(super) fn send_keyframe_requests(&mut self, links: &mut Links) {
        for request in self.delivery.take_keyframe_requests() {
            if let Some(peer) = self.find_request_target(links, request.stream) {
                links.send_keyframe_request(peer, &request);
            }
        }
    }

    /// Takes the request of another host. The rate limit ends a cycle of suppliers. The forwarded
    /// request also stands for the omitted ones, so only a keyframe after it suffices.
    pub(super) fn forward_keyframe_request(
        &mut self,
        links: &mut Links,
        stream_id: StreamId,
        signal: &Signal,
    ) {
        let index = usize::from(*signal == Signal::EarlyKeyframeRequest);
        if let Some(stream) = self.streams.get_mut(&stream_id)
            && links.now >= stream.next_keyframe_request_at[index]
        {
            stream.next_keyframe_request_at[index] = links.now + FORWARDING_INTERVAL;
            self.route_keyframe_request(links, stream_id, signal);
        }
    }

    pub fn send_idle_keyframe_requests(&mut self, links: &mut Links) {
        for stream_id in self.delivery.take_idle_keyframe_requests(links) {
            self.route_keyframe_request(links, stream_id, &Signal::IdleKeyframeRequest);
        }
    }
}
