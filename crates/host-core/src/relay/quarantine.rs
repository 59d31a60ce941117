//! Authenticates a subscriber's complete frames, and bypasses the peers that sent a forged one.
//!
//! Fragments are forwarded before their frame can be authenticated, so such a peer may only have
//! passed on a forgery. Its frames are therefore still used, but each waits in a window of its own
//! until it is authentic. There it can neither displace a true fragment nor reach a child.

use std::time::Duration;

use trackmesh_protocol::ids::HostId;
use trackmesh_protocol::time::MonotonicTime;
use trackmesh_transport::InboundMessage;

use super::frame_window::{FrameWindow, Insertion};
use super::stream::Stream;
use crate::delivery::Delivery;
use crate::links::Links;
use crate::message::FragmentHeader;

/// Counts from the peer's latest forged frame.
const QUARANTINE_DURATION: Duration = Duration::from_secs(60);

pub(super) struct Quarantine {
    window: FrameWindow,
    ends_at: MonotonicTime,
}

impl Stream {
    /// Decrypts the frame `number`, if it is complete and this host has its key.
    pub fn decrypt_frame(&mut self, links: &mut Links, number: u64) {
        let Some(frame) = self.window.get_frame_mut(number).filter(|it| it.is_complete()) else {
            return;
        };
        let live = self.segments.get(&frame.segment);
        let Some(decryptor) = live.and_then(|live| live.decryptor.as_ref()) else { return };
        if frame.decrypt_payload(decryptor) {
            self.window.rewind_cursor(links.now, number);
        } else {
            self.discard_forged_frame(links, number);
        }
    }

    /// Makes room for a fragment that contradicts the stored ones of its frame, unless those are
    /// authentic or this host cannot tell. Either side may be forged. Returns whether it did.
    pub fn resolve_contradiction(
        &mut self,
        links: &mut Links,
        header: &FragmentHeader,
        peer: HostId,
    ) -> bool {
        let is_disputed = self.has_key(header.segment)
            && self.window.get_frame(header.frame).is_some_and(|frame| !frame.is_authentic);
        if is_disputed {
            self.extend_quarantine(links.now, peer);
            self.discard_forged_frame(links, header.frame);
        }
        is_disputed
    }

    /// Returns whether the fragment with `header` from `peer` belongs to `handle_quarantined_fragment`.
    /// A frame that the peer had begun before its quarantine is completed in the stream's window.
    pub fn is_quarantined(&self, header: &FragmentHeader, peer: HostId) -> bool {
        self.quarantines.contains_key(&peer)
            && self.has_key(header.segment)
            && (self.window.get_frame(header.frame))
                .is_none_or(|frame| frame.is_authentic || !frame.sources.contains(&peer))
    }

    pub fn handle_quarantined_fragment(
        &mut self,
        links: &mut Links,
        delivery: &mut Delivery,
        header: &FragmentHeader,
        message: &InboundMessage,
    ) {
        let live = self.segments.get(&header.segment);
        let (Some(quarantine), Some(decryptor)) =
            (self.quarantines.get_mut(&message.peer), live.and_then(|it| it.decryptor.as_ref()))
        else {
            return;
        };
        let authentic_frame = match quarantine.window.insert_fragment(header, message, true) {
            Insertion::New(frame) if frame.is_complete() => {
                frame.decrypt_payload(decryptor).then_some(frame)
            }
            Insertion::Contradiction => None,
            Insertion::New(_) | Insertion::Duplicate(_) | Insertion::Refused => return,
        };
        let Some(frame) = authentic_frame else {
            quarantine.window.remove_frame(header.frame);
            return self.bypass_peers(links, &[message.peer]);
        };
        let bodies = Vec::from_iter(frame.iter_fragments().map(|(_, body)| body.clone()));
        if self.window.get_frame(header.frame).is_some_and(|frame| !frame.is_authentic) {
            self.window.remove_frame(header.frame);
        }
        let fragment_count = bodies.len();
        for (index, body) in (0_u16..).zip(bodies) {
            let last = usize::from(index) + 1 == fragment_count;
            let header = FragmentHeader { index, last, ..*header };
            self.accept_fragment(links, delivery, &header, &InboundMessage { body, ..*message });
        }
    }

    pub fn review_quarantines(&mut self, now: MonotonicTime) {
        self.quarantines.retain(|_, quarantine| {
            quarantine.window.remove_expired_frames(now);
            now < quarantine.ends_at
        });
    }

    fn has_key(&self, segment: u32) -> bool {
        self.segments.get(&segment).is_some_and(|live| live.decryptor.is_some())
    }

    fn discard_forged_frame(&mut self, links: &mut Links, number: u64) {
        if let Some(frame) = self.window.remove_frame(number) {
            self.bypass_peers(links, &frame.sources);
        }
    }

    /// Requests the stream, with the discarded frame, from a supplier that is none of `peers`.
    fn bypass_peers(&mut self, links: &mut Links, peers: &[HostId]) {
        links.events.counters.authentication_failures += 1;
        for &peer in peers {
            self.extend_quarantine(links.now, peer);
            for upstream in self.positions.values_mut().filter_map(|it| it.upstream.as_mut()) {
                upstream.handle_decline(links.now, peer);
            }
        }
        self.review_upstreams(links);
    }

    fn extend_quarantine(&mut self, now: MonotonicTime, peer: HostId) {
        let ends_at = now + QUARANTINE_DURATION;
        let create_quarantine = || Quarantine { window: FrameWindow::default(), ends_at };
        self.quarantines.get_or_insert_with(peer, create_quarantine).ends_at = ends_at;
    }
}
