//! The rendition that each subscription should get, and the order in which they lose it.

use std::collections::BTreeMap;
use std::ops::Range;

use trackmesh_protocol::ids::{HostId, TrackId};

use super::draft::{Draft, Rank, StreamIndex};
use super::network::HostIndex;
use super::tree::Node;
use crate::PlanInput;

#[derive(Clone, Copy, Default)]
pub struct Target {
    pub rendition: u8,
    /// The pixels of the subscription's largest slot; 0 without one.
    pub slot_area: u32,
}

/// Has an entry for each subscription with a slot.
pub struct Targets(BTreeMap<(TrackId, HostId), Target>);

impl Targets {
    pub fn new(input: &PlanInput) -> Self {
        let manifest = input.manifest;
        let targets = manifest.tracks.iter().flat_map(|(&id, track)| {
            track.subscriptions.keys().filter_map(move |&host| {
                let area = manifest.hosts.get(&host)?.layout.find_slot_area(&track.name)?;
                let rendition = input.select_target(id, host);
                Some(((id, host), Target { rendition, slot_area: area.round() as u32 }))
            })
        });
        Self(targets.collect())
    }

    /// Returns the best rendition that any slot needs.
    pub fn find_best_rendition(&self) -> Option<u8> {
        self.0.values().map(|target| target.rendition).min()
    }

    pub fn get_target(&self, track: TrackId, host: HostId) -> Target {
        self.0.get(&(track, host)).copied().unwrap_or_default()
    }
}

impl Target {
    /// Returns the index in the usable `renditions` of the target, or else of the nearest better
    /// one, or else of the best.
    pub fn select_index(self, renditions: impl Iterator<Item = u8>) -> usize {
        renditions.take_while(|rendition| *rendition <= self.rendition).count().saturating_sub(1)
    }
}

/// The order in which subscriptions keep their quality: by rank, and then by slot area.
pub type QualityRank = (Rank, u32);

/// A subscription whose publisher and subscriber are up, and for which the downlink has room.
pub struct Request {
    pub host: HostIndex,
    /// From the target, or the best that the downlink permits, to the lowest rendition.
    pub renditions: Range<StreamIndex>,
    /// The best stream that the downlink permits. It may be better than the target.
    pub best_stream: StreamIndex,
    pub rank: Rank,
    pub slot_area: u32,
    pub since_version: u64,
}

impl Request {
    pub fn get_quality_rank(&self) -> QualityRank {
        (self.rank, self.slot_area)
    }

    /// Returns each stream that may serve the subscription.
    pub fn list_streams(&self) -> Range<StreamIndex> {
        self.best_stream..self.renditions.end
    }
}

impl Draft<'_> {
    /// Returns the stream among the `renditions` of a track that `host` should get.
    pub fn find_target_stream(&self, renditions: Range<StreamIndex>, host: HostId) -> StreamIndex {
        let streams = &self.streams[renditions.clone()];
        let target = self.targets.get_target(streams[0].id.track, host);
        renditions.start + target.select_index(streams.iter().map(|stream| stream.id.rendition))
    }

    /// Returns `None` if `host` does not subscribe to the track of `stream`.
    pub fn find_quality_rank(&self, stream: StreamIndex, host: HostIndex) -> Option<QualityRank> {
        let (track, id) = (self.streams[stream].id.track, self.network.hosts[host].id);
        Some((self.find_rank(stream, host)?, self.targets.get_target(track, id).slot_area))
    }

    /// Returns `None` if `host` has no subscription to the track with the usable `renditions`, or if
    /// its downlink permits none of them.
    pub fn create_request(
        &self,
        renditions: Range<StreamIndex>,
        host: HostIndex,
    ) -> Option<Request> {
        let (streams, id) = (&self.streams[renditions.clone()], self.network.hosts[host].id);
        let (rank, slot_area) = self.find_quality_rank(renditions.start, host)?;
        let best_stream = renditions.start
            + streams.iter().position(|it| self.downlink_limits.permits_stream(it.id, id))?;
        let target = self.find_target_stream(renditions.clone(), id);
        Some(Request {
            host,
            renditions: target.max(best_stream)..renditions.end,
            best_stream,
            rank,
            slot_area,
            since_version: streams[0].track?.subscriptions[&id].since_version,
        })
    }

    /// Returns whether the committed plan serves `request` with any rendition.
    pub fn is_running(&self, request: &Request) -> bool {
        let streams = &self.streams[request.list_streams()];
        streams.iter().any(|stream| stream.find_committed_node(request.host).is_some())
    }

    /// Returns the stream and node of the request's host, preferring one that delivers.
    pub fn find_request_node(&self, request: &Request) -> Option<(StreamIndex, Node)> {
        (request.list_streams())
            .filter_map(|stream| Some((stream, self.streams[stream].tree.find_node(request.host)?)))
            .min_by_key(|(_, node)| !node.is_subscriber)
    }
}
