//! Passes keyframe requests towards the publisher.

use std::time::Duration;

use trackmesh_protocol::ids::StreamId;

use super::Relay;
use crate::links::Links;
use crate::message::Signal;

/// Shorter than the interval at which a subscriber repeats its request.
const FORWARDING_INTERVAL: Duration = Duration::from_millis(400);

impl Relay {
    /// Sends the request to the publisher, or to a supplier if there is no link to it.
    pub(super) fn route_keyframe_request(
        &self,
        links: &mut Links,
        stream_id: StreamId,
        signal: &Signal,
    ) {
        let position = self.streams.get(&stream_id).and_then(|it| it.get_current_position());
        let upstream = position.and_then(|position| position.upstream.as_ref());
        let publisher = (position.map(|position| position.route.publisher()))
            .or_else(|| self.delivery.find_publisher(stream_id.track));
        let suppliers = upstream.into_iter().flat_map(|upstream| upstream.iter_suppliers());
        if let Some(peer) =
            publisher.into_iter().chain(suppliers).find(|it| links.is_reachable(*it))
        {
            links.send_signal(peer, stream_id, signal);
        }
    }

    /// Takes the request of another host. The rate limit ends a cycle of suppliers.
    pub(super) fn forward_keyframe_request(
        &mut self,
        links: &mut Links,
        stream_id: StreamId,
        signal: &Signal,
    ) {
        if let Some(stream) = self.streams.get_mut(&stream_id)
            && links.now >= stream.next_keyframe_request_at
        {
            stream.next_keyframe_request_at = links.now + FORWARDING_INTERVAL;
            self.route_keyframe_request(links, stream_id, signal);
        }
    }

    pub fn send_idle_keyframe_requests(&mut self, links: &mut Links) {
        for stream_id in self.delivery.take_idle_keyframe_requests(links) {
            self.route_keyframe_request(links, stream_id, &Signal::IdleKeyframeRequest);
        }
    }
}
