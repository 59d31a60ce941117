//! Passes each segment of a stream on: to which hosts, and whether whole or as a delta.

use std::collections::{BTreeSet, VecDeque};

use bytes::Bytes;
use trackmesh_protocol::ids::HostId;
use trackmesh_protocol::route::Route;
use trackmesh_transport::InboundMessage;

use super::position::RoutePosition;
use super::stream::Stream;
use crate::links::Links;
use crate::message::{Signal, encode_signal};
use crate::segment::{Segment, SegmentDelta};

/// Exceeds the segments of one deadline, at one for each frame.
const MAX_PENDING_DELTAS: usize = 32;

/// The received deltas that are not yet decompressed, each with its message.
pub(super) type PendingDeltas = VecDeque<(SegmentDelta, InboundMessage)>;

impl Stream {
    /// Sends the new `segment`, the content of `message`, to this host's neighbors in its route and
    /// in the previous one. Returns the size of a copy for a host that has its predecessor.
    pub fn forward_segment(
        &self,
        links: &mut Links,
        segment: &Segment,
        message: &InboundMessage,
    ) -> usize {
        let position = self.positions.get(&segment.route.id);
        let predecessor = self.segments.range(..segment.number).next_back().map(|(_, live)| live);
        let previous_position = predecessor.and_then(|live| self.positions.get(&live.route_id));
        let base = predecessor.filter(|live| live.segment.number + 1 == segment.number);
        let delta = base
            .and_then(|base| SegmentDelta::compress_message(segment, &message.body, &base.encoded))
            .map(|delta| encode_signal(self.id, &Signal::SegmentDelta(delta)));
        let select_body = |host| -> &Bytes {
            // A new child may have been moved here because its former parent has failed.
            let has_base = base
                .is_some_and(|it| it.segment.route.find_planned_index(host).is_some())
                && (has_output(previous_position, host) || !has_output(position, host));
            delta.as_ref().filter(|_| has_base).unwrap_or(&message.body)
        };

        // Protected hosts learn the route even if their parent has failed, and the neighbors in
        // the previous route learn that it has ended.
        let neighbors = position.into_iter().chain(previous_position).flat_map(|position| {
            let copies = self.forwarder.second_paths.iter_destinations(links.now, position);
            let outputs = position.outputs.iter().map(|output| output.host);
            outputs.chain(position.iter_protected_hosts()).chain(copies)
        });
        let neighbors = BTreeSet::from_iter(neighbors.filter(|host| *host != message.peer));
        let (dependent_hosts, other_hosts): (Vec<_>, Vec<_>) = (neighbors.into_iter())
            .partition(|host| self.is_sole_supplier(links, &segment.route, *host));
        for host in dependent_hosts {
            links.send_segment(host, message.origin_time, select_body(host));
        }
        for host in other_hosts {
            if links.admit_redundant_copy(select_body(host)) {
                links.send_segment(host, message.origin_time, select_body(host));
            }
        }
        delta.as_ref().unwrap_or(&message.body).len()
    }

    pub fn handle_segment_request(&self, links: &mut Links, peer: HostId, number: u32) {
        if let Some(live) = self.segments.get(&number)
            && (self.is_sole_supplier(links, &live.segment.route, peer)
                || links.admit_redundant_copy(&live.encoded))
        {
            links.send_segment(peer, live.started_at, &live.encoded);
        }
    }

    /// Keeps `delta` for `pop_decompressed_message`, and requests the whole segment unless that
    /// returns it soon.
    pub fn push_delta(&mut self, links: &Links, delta: SegmentDelta, message: &InboundMessage) {
        if self.has_seen_segment(delta.number) {
            return;
        }
        if delta.number.checked_sub(1).is_none_or(|base| !self.segments.contains_key(&base)) {
            self.resolve_segment(links.now, delta.number, message.peer);
        }
        if self.pending_deltas.len() == MAX_PENDING_DELTAS {
            self.pending_deltas.pop_front();
        }
        self.pending_deltas.push_back((delta, InboundMessage { body: Bytes::new(), ..*message }));
    }

    /// Returns the unauthenticated message of a pending delta whose predecessor has arrived.
    pub fn pop_decompressed_message(&mut self) -> Option<InboundMessage> {
        loop {
            let mut deltas = self.pending_deltas.iter().enumerate();
            let (index, base) = deltas.find_map(|(index, (delta, _))| {
                Some((index, self.segments.get(&delta.number.checked_sub(1)?)?))
            })?;
            let (delta, message) = self.pending_deltas.remove(index)?;
            if let Some(body) = delta.decompress_message(&base.encoded) {
                return Some(InboundMessage { body, ..message });
            }
        }
    }

    /// Returns whether `host` may get the segments of `route` from no other host than this one.
    fn is_sole_supplier(&self, links: &Links, route: &Route, host: HostId) -> bool {
        let parent = route.find_index(host).and_then(|index| route.get_node(index).parent);
        has_output(self.positions.get(&route.id), host)
            || parent.is_none_or(|parent| !links.is_reachable(route.get_node(parent).host))
    }
}

fn has_output(position: Option<&RoutePosition>, host: HostId) -> bool {
    position.is_some_and(|position| position.outputs.iter().any(|output| output.host == host))
}
