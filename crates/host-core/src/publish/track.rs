//! One published track: the sequence numbers and edit state that its renditions share.

use std::collections::{BTreeSet, VecDeque};
use std::sync::Arc;
use std::time::Duration;

use trackmesh_protocol::ids::{HostId, TrackId};
use trackmesh_protocol::limits::MAX_RENDITIONS_PER_TRACK;
use trackmesh_protocol::manifest::{Track, TrackKind};
use trackmesh_protocol::route::Route;
use trackmesh_protocol::time::{MonotonicTime, SessionTimestamp};

use super::edit_ledger::EditLedger;
use super::maintenance::EditAnnouncements;
use super::stream::{DeferredRoute, PublishedStream};
use crate::event::HostEvent;

/// How many frames one rendition's encoder may run behind another's.
const RECENT_FRAME_COUNT: usize = 64;
/// The longest wait for a keyframe before subscribers lose their old rendition.
const UPGRADE_TIMEOUT: Duration = Duration::from_millis(2500);
/// Shorter, because other subscriptions wait for the capacity that a downgrade releases.
const DOWNGRADE_TIMEOUT: Duration = Duration::from_millis(500);

pub(super) struct PublishedTrack {
    pub id: TrackId,
    pub descriptor: Track,
    pub edits: EditLedger,
    /// Indexed by rendition.
    pub streams: [PublishedStream; MAX_RENDITIONS_PER_TRACK + 1],
    pub next_sequence: u64,
    /// An earlier incarnation has sent this timestamp on this track, so no frame up to it is sent.
    pub held_through: Option<SessionTimestamp>,
    pub edit_announcements: EditAnnouncements,
    recent_frames: VecDeque<(SessionTimestamp, u64)>,
}

impl PublishedTrack {
    pub fn new(id: TrackId, descriptor: Track, edits: EditLedger, first_sequence: u64) -> Self {
        Self {
            id,
            descriptor,
            edits,
            streams: Default::default(),
            next_sequence: first_sequence,
            held_through: None,
            edit_announcements: EditAnnouncements::default(),
            recent_frames: VecDeque::new(),
        }
    }

    /// Resets each stream that now carries another rendition, so that its subscribers see a gap and
    /// wait for a keyframe.
    pub fn update_descriptor(&mut self, descriptor: &Track) {
        let streams = self.streams[1..].iter_mut().zip(&self.descriptor.renditions);
        for (index, (stream, old)) in streams.enumerate() {
            if descriptor.renditions.get(index).is_none_or(|new| new.name != old.name) {
                stream.reset_input();
            }
        }
        self.descriptor.clone_from(descriptor);
    }

    /// Returns the index of a rendition; `None` names the full quality.
    pub fn find_rendition(&self, name: Option<&str>) -> Option<usize> {
        let Some(name) = name else { return Some(0) };
        Some(self.descriptor.renditions.iter().position(|rendition| rendition.name == name)? + 1)
    }

    pub fn get_bitrate_bps(&self, index: usize) -> u64 {
        let rendition =
            index.checked_sub(1).and_then(|lower| self.descriptor.renditions.get(lower));
        rendition.map_or(self.descriptor.bitrate_bps, |rendition| rendition.bitrate_bps)
    }

    /// Returns the event for the encoder of the stream `index`, unless it was asked recently.
    pub fn request_encoder_keyframe(
        &mut self,
        now: MonotonicTime,
        index: usize,
    ) -> Option<HostEvent> {
        let rendition = match index.checked_sub(1) {
            Some(lower_index) => Some(self.descriptor.renditions.get(lower_index)?.name.clone()),
            None => None,
        };
        self.streams[index].admit_keyframe_request(now).then(|| HostEvent::KeyframeRequested {
            track: self.descriptor.local_name().to_owned(),
            rendition,
        })
    }

    /// Returns whether a subscriber of the stream `index` is also one of another stream.
    pub fn has_switching_subscriber(&self, index: usize) -> bool {
        let Some(route) = &self.streams[index].route else { return false };
        let routes = self.streams.iter().filter_map(|stream| stream.route.as_ref());
        let others = routes.filter(|other| other.stream != route.stream);
        others
            .flat_map(|other| &other.nodes)
            .any(|it| it.subscriber && has_subscriber(route, it.host))
    }

    /// Returns the sequence number that another rendition used for `timestamp`, or a new one.
    pub fn assign_sequence(&mut self, rendition: usize, timestamp: SessionTimestamp) -> u64 {
        let last_sequence = &mut self.streams[rendition].last_sequence;
        let shared = self
            .recent_frames
            .iter()
            .find(|(other, sequence)| *other == timestamp && Some(*sequence) > *last_sequence);
        if let Some(&(_, sequence)) = shared {
            return *last_sequence.insert(sequence);
        }
        if self.recent_frames.len() == RECENT_FRAME_COUNT {
            self.recent_frames.pop_front();
        }
        self.recent_frames.push_back((timestamp, self.next_sequence));
        self.next_sequence += 1;
        *last_sequence.insert(self.next_sequence - 1)
    }

    /// Adopts `route` from the next frame on, or defers it while a subscriber changes rendition.
    ///
    /// `batch` holds all routes of the same plan delta.
    pub fn apply_route(&mut self, now: MonotonicTime, route: &Arc<Route>, batch: &[Arc<Route>]) {
        if self.replace_edges(route) {
            return;
        }
        // `route` may drop a subscriber whom only a deferred route of an earlier delta includes.
        let first_id = batch.iter().map(|other| other.id).min();
        for stream in &mut self.streams {
            let earlier = stream.deferred.take_if(|deferred| {
                Some(deferred.route.id) < first_id
                    && stream
                        .route
                        .as_ref()
                        .is_none_or(|current| ends_deferral(route, current, &deferred.route))
            });
            stream.route = earlier.map(|deferred| deferred.route).or(stream.route.take());
        }
        let Some(stream) = self.streams.get_mut(usize::from(route.stream.rendition)) else {
            return;
        };
        if stream.route.as_ref().is_some_and(|current| current.id >= route.id) {
            return;
        }
        let was_subscriber =
            |host| stream.route.as_ref().is_some_and(|current| has_subscriber(current, host));
        stream.needs_keyframe |= route.kind == TrackKind::Video
            && route.nodes.iter().any(|node| node.subscriber && !was_subscriber(node.host));
        stream.is_keyframe_pending |= stream.needs_keyframe;
        stream.stage_output.switch_sequence = None;
        let is_dropped = |host: HostId| was_subscriber(host) && !has_subscriber(route, host);
        let other_renditions = batch.iter().filter(|other| {
            other.stream.track == route.stream.track && other.stream != route.stream
        });
        let awaited_renditions: BTreeSet<u8> = other_renditions
            .filter(|other| other.nodes.iter().any(|node| node.subscriber && is_dropped(node.host)))
            .map(|other| other.stream.rendition)
            .collect();
        let first_route_id =
            stream.deferred.take().map_or(route.id, |deferred| deferred.first_route_id);
        if awaited_renditions.is_empty() {
            stream.route = Some(route.clone());
        } else {
            let is_downgrade = awaited_renditions.last() > Some(&route.stream.rendition);
            let expires_at = now + if is_downgrade { DOWNGRADE_TIMEOUT } else { UPGRADE_TIMEOUT };
            stream.deferred = Some(DeferredRoute {
                route: route.clone(),
                first_route_id,
                awaited_renditions,
                late_renditions: BTreeSet::new(),
                expires_at,
            });
        }
    }

    /// Puts `route` in the position of its predecessor if both have the same subscribers, so that
    /// no wait for a keyframe ends early. Returns whether it did.
    fn replace_edges(&mut self, route: &Arc<Route>) -> bool {
        let Some(stream) = self.streams.get_mut(usize::from(route.stream.rendition)) else {
            return false;
        };
        let deferred = stream.deferred.as_mut().map(|deferred| &mut deferred.route);
        let predecessor = (deferred.or(stream.route.as_mut()))
            .filter(|old| old.id < route.id && list_subscribers(old) == list_subscribers(route));
        predecessor.map(|old| *old = route.clone()).is_some()
    }

    /// Adopts the deferred route of the stream `index` before its frame `sequence`, if the stage is
    /// making that frame the keyframe of each awaited rendition. Otherwise the subscribers would
    /// get this frame first, and discard the keyframe as a duplicate.
    pub fn complete_switches(&mut self, index: usize, sequence: u64) {
        let Some(deferred) = &self.streams[index].deferred else { return };
        let has_switched = deferred.awaited_renditions.iter().all(|rendition| {
            let output = self.streams.get(usize::from(*rendition)).map(|it| &it.stage_output);
            output.is_some_and(|output| output.has_switched_at(sequence))
        });
        let stream = &mut self.streams[index];
        if let Some(deferred) = stream.deferred.take_if(|_| has_switched) {
            stream.route = Some(deferred.route);
        }
    }

    /// Records that the encoder of the stream `index` has sent the keyframe `sequence`.
    pub fn record_late_keyframe(&mut self, index: u8, sequence: u64) {
        let timestamp = self.streams[usize::from(index)].newest_sent_timestamp;
        let is_ahead = |stream: &&mut PublishedStream| {
            stream.last_sent_sequence >= Some(sequence) || stream.newest_sent_timestamp >= timestamp
        };
        for stream in self.streams.iter_mut().filter(is_ahead) {
            if let Some(deferred) = &mut stream.deferred
                && deferred.awaited_renditions.contains(&index)
            {
                deferred.late_renditions.insert(index);
            }
        }
    }

    /// Adopts each deferred route whose wait has ended. `keyframe_rendition` has just sent a keyframe.
    pub fn adopt_deferred_routes(&mut self, now: MonotonicTime, keyframe_rendition: Option<u8>) {
        for index in 0..self.streams.len() {
            let stream = &mut self.streams[index];
            let ready = stream.deferred.take_if(|deferred| {
                deferred
                    .awaited_renditions
                    .retain(|rendition| Some(*rendition) != keyframe_rendition);
                deferred.awaited_renditions.is_empty() || deferred.expires_at <= now
            });
            let Some(deferred) = ready else { continue };
            stream.route = Some(deferred.route);
            let (sequence, timestamp) = (stream.last_sent_sequence, stream.newest_sent_timestamp);
            for rendition in deferred.late_renditions {
                let next = &mut self.streams[usize::from(rendition)];
                next.handover_sequence = sequence.max(next.handover_sequence);
                next.handover_timestamp = timestamp.max(next.handover_timestamp);
            }
        }
    }
}

fn has_subscriber(route: &Route, host: HostId) -> bool {
    route.nodes.iter().any(|node| node.host == host && node.subscriber)
}

fn list_subscribers(route: &Route) -> BTreeSet<HostId> {
    route.nodes.iter().filter(|node| node.subscriber).map(|node| node.host).collect()
}

/// Returns false if `deferred` only drops subscribers of `current` that `route` keeps serving.
fn ends_deferral(route: &Route, current: &Route, deferred: &Route) -> bool {
    let [old, new] = [current, deferred].map(list_subscribers);
    route.stream == deferred.stream
        || !new.is_subset(&old)
        || old.difference(&new).any(|host| !has_subscriber(route, *host))
}
