//! Turns the ordered frames of a track's streams into one sequence for local readers.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use trackmesh_protocol::edit::{Edit, Verdict};
use trackmesh_protocol::frame::FrameMetadata;
use trackmesh_protocol::ids::{HostId, Incarnation, StreamId, TrackId};
use trackmesh_protocol::manifest::{HostRole, Manifest, TrackKind};
use trackmesh_protocol::route::Route;
use trackmesh_protocol::small_map::SmallMap;
use trackmesh_protocol::time::{MonotonicTime, SessionTimestamp};

use crate::edit_log::EditLogs;
use crate::edit_witness::EditWitness;
use crate::event::{DeliveredFrame, HostEvent};
use crate::links::{FRAME_LIFETIME, Links, to_microseconds_u32};
use crate::message::{FrameType, Signal, assemble_frame};
use crate::relay::CachedFrame;
use crate::relay::former_children::FormerChildren;
use crate::segment::Segment;

/// From the delivery deadline to beyond the 3 s for which readers hold a picture after their playout delay.
const HELD_PICTURE_AGES_US: std::ops::Range<u64> = 400_000..10_000_000;
const KEYFRAME_REQUEST_INTERVAL: Duration = Duration::from_millis(500);
/// A new rendition replaces, without a keyframe, one that has fallen this far behind it.
const RENDITION_IDLE_TIME: Duration = Duration::from_millis(200);
/// Two paths can report the capture time of one frame this far apart.
const CAPTURE_TIME_ERROR: Duration = Duration::from_millis(10);
/// After this long without a frame, a keyframe request does not wait for the next one.
const TRACK_IDLE_TIME: Duration = Duration::from_millis(500);
/// Exceeds the frames by which B-frames or a slower encoder put one rendition behind another.
const RECENT_PICTURE_COUNT: usize = 32;
/// The director may still ask what this host saw of a removed track's pending edits.
const REMOVED_TRACK_RETENTION: Duration = Duration::from_secs(3600);

#[derive(Clone, Copy)]
struct DeliveredPosition {
    incarnation: Incarnation,
    sequence: u64,
    rendition: u8,
    captured_at: MonotonicTime,
    timestamp: SessionTimestamp,
}

struct TrackDelivery {
    name: Arc<str>,
    publisher: HostId,
    witness: EditWitness,
    last_delivered: Option<DeliveredPosition>,
    /// The timestamps of the latest delivered frames, each with its rendition.
    recent_pictures: VecDeque<(SessionTimestamp, u8)>,
    /// The rendition whose route added this host most recently.
    assigned_rendition: u8,
    /// The first sequence number received of `assigned_rendition` while another is delivered.
    assigned_since: Option<u64>,
    /// The delivered rendition has reached the keyframe at which the assigned one takes over.
    rendition_ended: bool,
    /// The rendition whose route dropped this host most recently, and the capture time of that.
    dropped_rendition: Option<(u8, MonotonicTime)>,
    needs_keyframe: bool,
    next_keyframe_request_at: MonotonicTime,
    removed_at: Option<MonotonicTime>,
    /// A later track has the same name, so readers could take a frame of this one for a replay.
    is_replaced: bool,
}

impl TrackDelivery {
    /// Decides whether a frame continues the delivered sequence.
    fn accept_frame(&mut self, frame: DeliveredPosition, frame_type: FrameType) -> bool {
        let Some(last) = self.last_delivered else { return true };
        if frame.rendition == self.assigned_rendition && frame.rendition != last.rendition {
            self.assigned_since.get_or_insert(frame.sequence);
        }
        if (frame.incarnation, frame.sequence) <= (last.incarnation, last.sequence) {
            return false;
        }
        // The clock of a restarted publisher may be behind that of its previous incarnation.
        if frame.incarnation != last.incarnation && frame.timestamp <= last.timestamp {
            return false;
        }
        if self.repeats_picture(frame) {
            return false;
        }
        if frame.captured_at - last.captured_at > RENDITION_IDLE_TIME {
            return true;
        }
        if frame.rendition != last.rendition {
            let is_dropped = self.dropped_rendition.is_some_and(|(rendition, dropped_at)| {
                rendition == last.rendition && frame.captured_at + CAPTURE_TIME_ERROR >= dropped_at
            });
            return is_dropped
                || frame.rendition == self.assigned_rendition
                    && (frame_type != FrameType::Dependent || self.rendition_ended);
        }
        self.rendition_ended |= frame_type == FrameType::SwitchKeyframe
            && self.assigned_since.is_some_and(|since| since <= frame.sequence);
        !self.rendition_ended
    }

    /// Renditions may order their pictures differently, so a greater sequence number does not prove
    /// that a picture is new.
    fn repeats_picture(&self, frame: DeliveredPosition) -> bool {
        // The stage, or a slower encoder, would step back in time. A later keyframe follows.
        let changes_rendition =
            self.last_delivered.is_some_and(|last| last.rendition != frame.rendition);
        self.recent_pictures.iter().any(|&(timestamp, rendition)| {
            rendition != frame.rendition
                && (timestamp == frame.timestamp
                    || changes_rendition && timestamp > frame.timestamp)
        })
    }
}

/// By track name, the publisher's incarnation and the timestamp of the last delivered frame.
pub(crate) type DeliveredFrames = BTreeMap<Arc<str>, (Incarnation, SessionTimestamp)>;

pub(crate) struct Delivery {
    /// What the earlier incarnations of this process delivered.
    pub earlier_frames: DeliveredFrames,
    /// This host's previous incarnation may have delivered the frames captured before this time.
    joined_at: MonotonicTime,
    pub manifest: Arc<Manifest>,
    pub manifest_applied_at: MonotonicTime,
    /// By publisher, the latest incarnation that is known to have ended.
    ended_incarnations: BTreeMap<HostId, Incarnation>,
    tracks: SmallMap<TrackId, Box<TrackDelivery>>,
    pub edit_logs: EditLogs,
    pub former_children: FormerChildren,
    keyframe_requests: Vec<StreamId>,
    /// The tracks that need a keyframe and have delivered no frame since.
    unrequested_keyframes: BTreeSet<TrackId>,
}

impl Delivery {
    pub fn new(joined_at: MonotonicTime) -> Self {
        Self {
            earlier_frames: DeliveredFrames::new(),
            joined_at,
            manifest: Arc::default(),
            manifest_applied_at: joined_at,
            ended_incarnations: BTreeMap::new(),
            tracks: SmallMap::default(),
            edit_logs: EditLogs::default(),
            former_children: FormerChildren::new(),
            keyframe_requests: Vec::new(),
            unrequested_keyframes: BTreeSet::new(),
        }
    }

    /// Must precede the frames of `segment`.
    pub fn record_segment(&mut self, segment: &Segment, starts_subscription: bool) {
        let stream = segment.route.stream;
        let (mut is_replaced, mut last_delivered) = (false, None);
        if !self.tracks.contains_key(&stream.track) {
            let tracks = self.tracks.iter_mut();
            for (id, other) in tracks.filter(|(_, other)| *other.name == segment.route.track_name) {
                other.is_replaced |= *id < stream.track;
                is_replaced |= *id > stream.track;
                last_delivered = other.last_delivered.or(last_delivered);
            }
        }
        let track = self.tracks.get_or_insert_with(stream.track, || {
            Box::new(TrackDelivery {
                name: segment.route.track_name.as_str().into(),
                publisher: segment.route.publisher(),
                witness: EditWitness::default(),
                last_delivered,
                recent_pictures: VecDeque::new(),
                assigned_rendition: stream.rendition,
                assigned_since: None,
                rendition_ended: false,
                dropped_rendition: None,
                needs_keyframe: false,
                next_keyframe_request_at: MonotonicTime::MIN,
                removed_at: None,
                is_replaced,
            })
        });
        track.witness.record_incarnation(segment.incarnation);
        if starts_subscription {
            track.dropped_rendition.take_if(|(rendition, _)| *rendition == stream.rendition);
            track.assigned_rendition = stream.rendition;
            track.assigned_since = None;
            track.rendition_ended = false;
        }
    }

    /// Records that this host gets no frame of `stream` that was captured from `dropped_at` on.
    pub fn end_subscription(&mut self, stream: StreamId, dropped_at: MonotonicTime) {
        if let Some(track) = self.tracks.get_mut(&stream.track) {
            track.dropped_rendition = Some((stream.rendition, dropped_at));
            // A change of rendition was reverted before its keyframe.
            if stream.rendition == track.assigned_rendition
                && let Some(last) = track.last_delivered
            {
                track.assigned_rendition = last.rendition;
                (track.assigned_since, track.rendition_ended) = (None, false);
            }
        }
    }

    /// Delivers the complete frame `number` of `segment`, unless the track has moved past it.
    /// This host must have the frame's version of the edit log.
    pub fn deliver_frame(
        &mut self,
        links: &mut Links,
        segment: &Segment,
        number: u64,
        frame: &CachedFrame,
    ) {
        let stream = segment.route.stream;
        // The publisher uses an older route until it has the next.
        let is_unsubscribed = segment.route.manifest_version < self.manifest.version
            && !self.is_subscribed(links.local_host, stream.track);
        let Some(track) = self.tracks.get_mut(&stream.track) else { return };
        let ended_incarnation = self.ended_incarnations.get(&track.publisher);
        if track.is_replaced
            || is_unsubscribed
            || frame.captured_at < self.joined_at
            || Some(&segment.incarnation) <= ended_incarnation
        {
            return;
        }
        let Some((header, payload)) =
            assemble_frame(frame.iter_fragments().map(|(_, message)| message))
        else {
            links.events.counters.malformed_messages += 1;
            return;
        };
        let timestamp = SessionTimestamp(
            segment.base_timestamp.0.saturating_add_signed(header.timestamp_offset_us),
        );
        let Some(edits) = self.edit_logs.select_edits(
            stream.track,
            segment.incarnation,
            header.edit_version,
            timestamp,
        ) else {
            return;
        };
        track.witness.record_frame(segment.incarnation, timestamp);
        let position = DeliveredPosition {
            incarnation: segment.incarnation,
            sequence: number.saturating_add(header.sequence_offset),
            rendition: stream.rendition,
            captured_at: frame.captured_at,
            timestamp,
        };
        // After a restore, a restarted publisher may have taken its time from a clock that was behind.
        let steps_back = track.last_delivered.is_none()
            && self.earlier_frames.get(&track.name).is_some_and(|&(incarnation, last)| {
                incarnation != position.incarnation && timestamp <= last
            });
        if steps_back || !track.accept_frame(position, header.frame_type) {
            return;
        }
        let last = track.last_delivered.replace(position);
        let changes_rendition = last.is_some_and(|last| last.rendition != position.rendition);
        if changes_rendition || track.rendition_ended {
            track.assigned_since = None;
            track.rendition_ended = false;
        }
        if track.recent_pictures.len() == RECENT_PICTURE_COUNT {
            track.recent_pictures.pop_front();
        }
        track.recent_pictures.push_back((timestamp, position.rendition));
        let previous_sequence =
            last.filter(|last| last.incarnation == position.incarnation).map(|last| last.sequence);
        let predecessor = position
            .sequence
            .checked_sub(header.sequence_step)
            .filter(|_| header.sequence_step > 0);
        let gap = previous_sequence.zip(predecessor).is_none_or(|(delivered, predecessor)| {
            match changes_rendition {
                true => !header.is_keyframe() || delivered < predecessor,
                false => delivered != predecessor,
            }
        });

        self.unrequested_keyframes.remove(&stream.track);
        track.needs_keyframe = segment.route.kind == TrackKind::Video
            && !header.is_keyframe()
            && (gap || track.needs_keyframe);
        if track.needs_keyframe && links.now >= track.next_keyframe_request_at {
            track.next_keyframe_request_at = links.now + KEYFRAME_REQUEST_INTERVAL;
            self.keyframe_requests.push(stream);
        }
        links.events.counters.delivered_frames += 1;
        let (payload, format) =
            if edits.removes_payload() { (Bytes::new(), payload) } else { (payload, Bytes::new()) };
        links.events.push_event(HostEvent::Frame(DeliveredFrame {
            metadata: FrameMetadata {
                track: track.name.clone(),
                incarnation: position.incarnation,
                sequence: position.sequence,
                timestamp_us: timestamp,
                keyframe: header.is_keyframe(),
                edits,
                rendition: position.rendition,
                gap,
                delay_us: to_microseconds_u32(links.now - frame.captured_at),
            },
            previous_sequence,
            kind: segment.route.kind,
            payload,
            format,
            expires_at: frame.captured_at + FRAME_LIFETIME,
        }));
    }

    /// Requests a keyframe with the next frame of `track`, until one arrives.
    pub fn request_keyframe(&mut self, track: &str) {
        for delivery in self.tracks.values_mut().filter(|delivery| &*delivery.name == track) {
            delivery.needs_keyframe = true;
        }
        self.unrequested_keyframes.extend(self.manifest.find_track(track));
    }

    /// Records that frames of `stream` were lost, which may be the last before an idle period.
    pub fn record_skipped_frames(&mut self, stream: StreamId) {
        self.unrequested_keyframes.insert(stream.track);
    }

    /// Sends the keyframe requests for which no next frame has come.
    pub fn send_idle_keyframe_requests(&mut self, links: &mut Links) {
        let find_position = |id: &TrackId| self.tracks.get(id)?.last_delivered;
        let now = links.now;
        let is_idle = |id: &TrackId| {
            find_position(id).is_none_or(|last| now - last.captured_at >= TRACK_IDLE_TIME)
        };
        for id in self.unrequested_keyframes.extract_if(.., is_idle) {
            let Some(track) = self.manifest.tracks.get(&id).filter(|track| {
                track.kind == TrackKind::Video
                    && track.subscriptions.contains_key(&links.local_host)
            }) else {
                continue;
            };
            let rendition = self.tracks.get(&id).map_or(0, |track| track.assigned_rendition);
            let stream = StreamId { track: id, rendition };
            if links.is_reachable(track.publisher) {
                links.send_signal(track.publisher, stream, &Signal::IdleKeyframeRequest);
            }
        }
    }

    pub fn is_subscribed(&self, host: HostId, track: TrackId) -> bool {
        self.manifest
            .tracks
            .get(&track)
            .is_some_and(|track| track.subscriptions.contains_key(&host))
    }

    /// Returns the members of `route` that a later manifest no longer allows to receive its track.
    pub fn iter_unsubscribed_hosts(&self, route: &Route) -> impl Iterator<Item = HostId> {
        let is_outdated = route.manifest_version < self.manifest.version;
        route.nodes.iter().skip(1).map(|node| node.host).filter(move |host| {
            is_outdated
                && !self.is_subscribed(*host, route.stream.track)
                && self.manifest.hosts.get(host).is_none_or(|host| host.role != HostRole::Relay)
        })
    }

    /// Returns what this process has delivered of the current tracks, under any incarnation.
    pub fn list_last_frames(&self) -> DeliveredFrames {
        let mut frames = self.earlier_frames.clone();
        frames.retain(|name, _| self.manifest.find_track(name).is_some());
        frames.extend(self.tracks.values().filter(|track| !track.is_replaced).filter_map(
            |track| {
                let last = track.last_delivered?;
                Some((track.name.clone(), (last.incarnation, last.timestamp)))
            },
        ));
        frames
    }

    /// Lists the greatest timestamp of each track of `publisher` up to `last_incarnation`, also in
    /// `earlier_frames`.
    pub fn list_earlier_timestamps(
        &self,
        publisher: HostId,
        last_incarnation: Incarnation,
    ) -> Vec<(TrackId, SessionTimestamp)> {
        let tracks = self.manifest.tracks.iter().filter(|(_, track)| track.publisher == publisher);
        let timestamps = tracks.filter_map(|(id, track)| {
            let earlier = (self.earlier_frames.get(track.name.as_str()))
                .filter(|(incarnation, _)| *incarnation <= last_incarnation)
                .map(|(_, timestamp)| *timestamp);
            let received = (self.tracks.get(id))
                .and_then(|track| track.witness.find_newest_timestamp(last_incarnation));
            Some((*id, earlier.max(received)?))
        });
        timestamps.collect()
    }

    /// Returns the greatest timestamp received from `publisher` up to `last_incarnation`.
    pub fn find_newest_timestamp(
        &self,
        publisher: HostId,
        last_incarnation: Incarnation,
    ) -> Option<SessionTimestamp> {
        let tracks = self.tracks.values().filter(|track| track.publisher == publisher);
        tracks.filter_map(|track| track.witness.find_newest_timestamp(last_incarnation)).max()
    }

    pub fn take_keyframe_requests(&mut self) -> Vec<StreamId> {
        std::mem::take(&mut self.keyframe_requests)
    }

    /// Stops delivering the frames of `publisher` up to `incarnation`. Returns whether that is new.
    pub fn fence_incarnation(&mut self, publisher: HostId, incarnation: Incarnation) -> bool {
        let is_new =
            incarnation > self.ended_incarnations.get(&publisher).copied().unwrap_or_default();
        if is_new {
            self.ended_incarnations.insert(publisher, incarnation);
        }
        is_new
    }

    pub fn has_fences(&self) -> bool {
        !self.ended_incarnations.is_empty()
    }

    /// Lists, by publisher, the greatest timestamp received from an incarnation that has since ended.
    pub fn list_fenced_timestamps(&self) -> impl Iterator<Item = (HostId, SessionTimestamp)> {
        let fences = self.ended_incarnations.iter();
        fences.filter_map(|(host, ended)| Some((*host, self.find_newest_timestamp(*host, *ended)?)))
    }

    /// Returns the greatest timestamp received from any publisher.
    pub fn find_newest_received_timestamp(&self) -> Option<SessionTimestamp> {
        let witnesses = self.tracks.values().map(|track| &track.witness);
        witnesses.filter_map(|witness| witness.find_newest_timestamp(Incarnation(u32::MAX))).max()
    }

    /// Forgets each edit from a director whose target a frame has reached. The log then has the truth.
    pub fn prune_held_picture_edits(&mut self) {
        self.edit_logs.held_pictures.edits.retain(|held| {
            let witness = self.tracks.get(&held.track).map(|track| &track.witness);
            let newest = witness.and_then(|it| it.find_newest_timestamp(Incarnation(u32::MAX)));
            newest < Some(held.edit.target_timestamp_us)
        });
    }

    /// Lists the last picture of each subscribed video track that has stopped recently, or that has
    /// edits which its log lacks. `was_still` tells that a track's picture was current until recently.
    pub fn list_held_pictures(
        &self,
        host: HostId,
        session_time: SessionTimestamp,
        was_still: impl Fn(&str) -> bool,
    ) -> Vec<(TrackId, SessionTimestamp)> {
        let pictures = self.tracks.iter().filter_map(|(id, track)| {
            let timestamp = track.witness.find_newest_timestamp(Incarnation(u32::MAX))?;
            let is_held = HELD_PICTURE_AGES_US
                .contains(&session_time.0.saturating_sub(timestamp.0))
                || was_still(&track.name)
                || self.edit_logs.held_pictures.edits.iter().any(|held| held.track == *id);
            let descriptor = self.manifest.tracks.get(id)?;
            (is_held
                && descriptor.kind == TrackKind::Video
                && descriptor.subscriptions.contains_key(&host))
            .then_some((*id, timestamp))
        });
        pictures.collect()
    }

    pub fn infer_verdict(&self, edit: &Edit) -> Verdict {
        if let Some(target) = self.edit_logs.find_target(edit.track, edit.incarnation, edit.id) {
            return Verdict::Accepted { target };
        }
        self.tracks
            .get(&edit.track)
            .and_then(|track| track.witness.infer_verdict(edit))
            .unwrap_or(Verdict::Pending)
    }

    /// Ends the subscriptions that `manifest` lacks, and forgets tracks that were removed some time
    /// ago. Tracks newer than `manifest` stay.
    pub fn apply_manifest(&mut self, now: MonotonicTime, manifest: &Arc<Manifest>) {
        (self.manifest, self.manifest_applied_at) = (manifest.clone(), now);
        self.tracks.retain(|id, track| {
            *id >= manifest.next_track_id
                || manifest.tracks.contains_key(id)
                || now - *track.removed_at.get_or_insert(now) < REMOVED_TRACK_RETENTION
        });
        self.edit_logs
            .retain_tracks(|id| self.tracks.contains_key(&id) || manifest.tracks.contains_key(&id));
    }
}
