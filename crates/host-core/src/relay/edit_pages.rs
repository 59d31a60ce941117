//! Passes the changes of each track's edit log along the routes of its streams.

use std::collections::BTreeSet;
use std::ops::RangeInclusive;

use trackmesh_protocol::ids::{HostId, Incarnation, StreamId, TrackId};

use super::stream::Stream;
use super::{Relay, Streams};
use crate::links::Links;
use crate::message::EditPage;

/// Bounds what a backfill repeats. Its receiver requests any others.
const MAX_RECENT_PAGES: usize = 32;

impl Relay {
    pub(super) fn handle_edit_page(&mut self, links: &mut Links, peer: HostId, page: EditPage) {
        let (track, incarnation) = (page.track, page.incarnation);
        if iter_streams(&self.streams, track, incarnation).next().is_none()
            && !self.delivery.is_subscribed(links.local_host, track)
        {
            return;
        }
        self.delivery.handle_edit_page(links, peer, page);
        self.forward_edit_pages(links, peer, track, incarnation);
        for (_, stream) in self.streams.range_mut(get_stream_range(track)) {
            stream.release_frames(links, &mut self.delivery);
        }
    }

    /// Sends the changes that are new at this host to all hosts that it supplies, except `source`.
    pub fn forward_edit_pages(
        &mut self,
        links: &mut Links,
        source: HostId,
        track: TrackId,
        incarnation: Incarnation,
    ) {
        for page in self.delivery.edit_logs.take_new_pages(track, incarnation) {
            let streams = iter_streams(&self.streams, track, incarnation);
            let positions = streams.flat_map(|stream| stream.positions.values());
            let outputs = positions.flat_map(|position| position.iter_destinations(source));
            for host in BTreeSet::from_iter(outputs.map(|output| output.host)) {
                links.send_control_message(host, page.clone());
            }
            for (_, stream) in self.streams.range_mut(get_stream_range(track)) {
                if stream.recent_edit_pages.len() == MAX_RECENT_PAGES {
                    stream.recent_edit_pages.pop_front();
                }
                stream.recent_edit_pages.push_back((links.now, page.clone()));
            }
        }
    }

    /// Answers only a subscriber, or a member of one of the track's routes.
    pub(super) fn handle_edit_request(
        &self,
        links: &mut Links,
        peer: HostId,
        track: TrackId,
        incarnation: Incarnation,
        base_version: u64,
    ) {
        let streams = iter_streams(&self.streams, track, incarnation);
        let mut positions = streams.flat_map(|stream| stream.positions.values());
        if positions.any(|position| position.find_node(peer).is_some())
            || self.delivery.is_subscribed(peer, track)
        {
            self.delivery.edit_logs.handle_request(links, peer, track, incarnation, base_version);
        }
    }

    pub fn send_edit_requests(&mut self, links: &mut Links) {
        let (host, manifest) = (links.local_host, &self.delivery.manifest);
        self.delivery.edit_logs.send_due_requests(links, |track, incarnation| {
            iter_streams(&self.streams, track, incarnation)
                .any(|stream| !stream.positions.is_empty())
                || manifest
                    .tracks
                    .get(&track)
                    .is_some_and(|it| it.subscriptions.contains_key(&host))
        });
    }
}

fn get_stream_range(track: TrackId) -> RangeInclusive<StreamId> {
    StreamId { track, rendition: 0 }..=StreamId { track, rendition: u8::MAX }
}

fn iter_streams(
    streams: &Streams,
    track: TrackId,
    incarnation: Incarnation,
) -> impl Iterator<Item = &Stream> {
    let streams = streams.range(get_stream_range(track)).map(|(_, stream)| &**stream);
    streams.filter(move |stream| stream.incarnation == incarnation)
}
