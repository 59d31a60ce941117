//! Turns the ordered frames of a track's streams into one sequence for local readers.

mod authentication;
mod keyframe_requests;
mod rendition_switch;

use std::collections::{BTreeMap, VecDeque};
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use trackmesh_protocol::edit::{Edit, Verdict};
use trackmesh_protocol::frame::FrameMetadata;
use trackmesh_protocol::ids::{HostId, Incarnation, StreamId, TrackId};
use trackmesh_protocol::manifest::{Bus, Manifest, TrackKind};
use trackmesh_protocol::off_air::{Audience, OffAirRecord};
use trackmesh_protocol::route::Route;
use trackmesh_protocol::small_map::SmallMap;
use trackmesh_protocol::time::{MonotonicTime, SessionTimestamp};

pub(crate) use self::keyframe_requests::KeyframeRequest;
use self::keyframe_requests::RequestLimiter;
use self::rendition_switch::RenditionSelector;
use crate::edit_log::EditLogs;
use crate::edit_witness::EditWitness;
use crate::encryption::Keyring;
use crate::event::{DeliveredFrame, EARLY_LANE_COUNT, HostEvent};
use crate::links::{FRAME_LIFETIME, Links, to_microseconds_u32};
use crate::message::{FrameHeader, FrameType};
use crate::publish::RequestBackoff;
use crate::publish::find_earliest_content;
use crate::relay::CachedFrame;
use crate::relay::former_children::FormerChildren;
use crate::segment::Segment;

/// From the delivery deadline to beyond the 3 s for which readers hold a picture after their playout delay.
const HELD_PICTURE_AGES_US: std::ops::Range<u64> = 400_000..10_000_000;
/// A reader holds the last picture of an unsubscribed track for 3 s, until its successor has one.
const OUTGOING_PICTURE_AGE_US: u64 = 3_500_000;
/// The first frame of a new rendition waits up to this age for the last ones of the previous one,
/// which the stage may have left out. It then still precedes a reader's playout time.
const MAX_HANDOVER_AGE: Duration = Duration::from_millis(250);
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

/// The sequences of a track that readers can take. Each ascends and has no duplicates.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum DeliveryOrder {
    /// All frames, each after the earlier ones have arrived or can no longer be awaited.
    Complete,
    /// Only the audio frames that wait behind a missing one in the complete sequence. Each goes to
    /// the first lane that has no later frame, so repeated frames go to the second.
    Early,
}

/// How a frame follows the previous one of its sequence.
struct Continuity {
    /// `None` in the complete sequence.
    early_lane: Option<usize>,
    previous_sequence: Option<u64>,
    gap: bool,
}

struct TrackDelivery {
    name: Arc<str>,
    publisher: HostId,
    witness: EditWitness,
    last_delivered: Option<DeliveredPosition>,
    /// By rendition, the number of the latest frame in order, also if it repeated a picture. It
    /// outlasts the relay's state of the stream, which a long outage ends.
    last_received: SmallMap<u8, (Incarnation, u64)>,
    last_early: [Option<(Incarnation, u64)>; EARLY_LANE_COUNT],
    /// The timestamps of the latest delivered frames, each with its rendition.
    recent_pictures: VecDeque<(SessionTimestamp, u8)>,
    selector: RenditionSelector,
    needs_keyframe: bool,
    request_limiter: RequestLimiter,
    removed_at: Option<MonotonicTime>,
    /// A later track has the same name, so readers could take a frame of this one for a replay.
    is_replaced: bool,
}

impl TrackDelivery {
    /// Appends a frame to the complete sequence, unless that has moved past it.
    fn append_frame(
        &mut self,
        frame: DeliveredPosition,
        header: &FrameHeader,
        predecessor: Option<u64>,
        is_handover: bool,
    ) -> Option<Continuity> {
        if !self.accept_frame(frame, header.frame_type, is_handover) {
            return None;
        }
        let last = self.last_delivered.replace(frame);
        let changes_rendition = last.is_some_and(|last| last.rendition != frame.rendition);
        if self.recent_pictures.len() == RECENT_PICTURE_COUNT {
            self.recent_pictures.pop_front();
        }
        self.recent_pictures.push_back((frame.timestamp, frame.rendition));
        let previous_sequence =
            last.filter(|last| last.incarnation == frame.incarnation).map(|last| last.sequence);
        let gap = previous_sequence.zip(predecessor).is_none_or(|(delivered, predecessor)| {
            match changes_rendition {
                true => !header.is_keyframe() || delivered < predecessor,
                false => delivered != predecessor,
            }
        });
        Some(Continuity { early_lane: None, previous_sequence, gap })
    }

    /// Appends a frame to an early lane, if it is ahead of that and of the complete sequence. Only
    /// the latter may change the incarnation or the rendition.
    fn append_early_frame(
        &mut self,
        frame: DeliveredPosition,
        predecessor: Option<u64>,
    ) -> Option<Continuity> {
        let last = self.last_delivered?;
        let key = Some((frame.incarnation, frame.sequence));
        if (frame.incarnation, frame.rendition) != (last.incarnation, last.rendition)
            || frame.sequence <= last.sequence
        {
            return None;
        }
        let lane = self.last_early.iter().position(|latest| *latest < key)?;
        let previous_sequence = std::mem::replace(&mut self.last_early[lane], key)
            .filter(|(incarnation, _)| *incarnation == frame.incarnation)
            .map(|(_, sequence)| sequence);
        let gap = predecessor.is_none() || previous_sequence != predecessor;
        Some(Continuity { early_lane: Some(lane), previous_sequence, gap })
    }

    /// Decides whether a frame continues the delivered sequence.
    fn accept_frame(
        &mut self,
        frame: DeliveredPosition,
        frame_type: FrameType,
        is_handover: bool,
    ) -> bool {
        let Some(last) = self.last_delivered else { return true };
        self.selector.record_frame(last, frame);
        if (frame.incarnation, frame.sequence) <= (last.incarnation, last.sequence) {
            return false;
        }
        // The clock of a restarted publisher may be behind that of its previous incarnation.
        if frame.incarnation != last.incarnation && frame.timestamp <= last.timestamp {
            return false;
        }
        !self.repeats_picture(frame)
            && self.selector.select_frame(last, frame, frame_type, is_handover)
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

/// By track name, the publisher's incarnation and the greatest delivered timestamp.
pub(crate) type DeliveredFrames = BTreeMap<Arc<str>, (Incarnation, SessionTimestamp)>;

pub(crate) struct Delivery {
    /// What the earlier incarnations of this process delivered.
    pub earlier_frames: DeliveredFrames,
    /// This host's previous incarnation may have delivered frames that follow those submitted before this time.
    joined_at: MonotonicTime,
    pub manifest: Arc<Manifest>,
    pub manifest_applied_at: MonotonicTime,
    /// By publisher, the latest incarnation that is known to have ended.
    ended_incarnations: BTreeMap<HostId, Incarnation>,
    tracks: SmallMap<TrackId, Box<TrackDelivery>>,
    pub keyring: Keyring,
    pub edit_logs: EditLogs,
    pub off_air: OffAirRecord,
    pub former_children: FormerChildren,
    keyframe_requests: Vec<KeyframeRequest>,
    /// The tracks that need a keyframe and have delivered no frame since.
    awaited_keyframes: BTreeMap<TrackId, RequestBackoff>,
}

impl Delivery {
    pub fn new(joined_at: MonotonicTime, keyring: Keyring) -> Self {
        Self {
            earlier_frames: DeliveredFrames::new(),
            joined_at,
            manifest: Arc::default(),
            manifest_applied_at: joined_at,
            ended_incarnations: BTreeMap::new(),
            tracks: SmallMap::default(),
            keyring,
            edit_logs: EditLogs::default(),
            off_air: OffAirRecord::default(),
            former_children: FormerChildren::new(),
            keyframe_requests: Vec::new(),
            awaited_keyframes: BTreeMap::new(),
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
                last_received: SmallMap::default(),
                last_early: Default::default(),
                recent_pictures: VecDeque::new(),
                selector: RenditionSelector::new(stream.rendition),
                needs_keyframe: false,
                request_limiter: RequestLimiter::NEW,
                removed_at: None,
                is_replaced,
            })
        });
        track.witness.record_incarnation(segment.incarnation);
        if starts_subscription {
            track.selector.start_subscription(stream.rendition);
        }
    }

    /// Records that this host gets no frame of `stream` that was captured from `dropped_at` on.
    pub fn end_subscription(&mut self, stream: StreamId, dropped_at: MonotonicTime) {
        if let Some(track) = self.tracks.get_mut(&stream.track) {
            track.selector.end_subscription(stream.rendition, dropped_at, track.last_delivered);
        }
    }

    /// Returns whether the complete frame `number` of `segment` has overtaken the last frames of this
    /// host's previous rendition, which may still arrive in time.
    pub fn awaits_previous_rendition(
        &self,
        now: MonotonicTime,
        segment: &Segment,
        number: u64,
        frame: &CachedFrame,
    ) -> bool {
        let may_wait = segment.is_handover
            && number == segment.first_frame
            && now - frame.captured_at < MAX_HANDOVER_AGE;
        let find_last = || self.tracks.get(&segment.route.stream.track)?.last_delivered;
        may_wait
            && find_last().is_some_and(|last| {
                last.incarnation == segment.incarnation
                    && frame.captured_at - last.captured_at < FRAME_LIFETIME
                    && (frame.plaintext.as_ref())
                        .and_then(|(header, _)| find_predecessor(header, number))
                        .is_some_and(|predecessor| last.sequence < predecessor)
            })
    }

    /// Delivers the frame `number` of `segment`, if it is decrypted and the track has not moved past it.
    /// This host must have the frame's version of the edit log.
    pub fn deliver_frame(
        &mut self,
        links: &mut Links,
        order: DeliveryOrder,
        segment: &Segment,
        number: u64,
        frame: &CachedFrame,
    ) {
        let stream = segment.route.stream;
        let is_unsubscribed = self.is_unsubscribed(&segment.route, links.local_host);
        let Some(track) = self.tracks.get_mut(&stream.track) else { return };
        let ended_incarnation = self.ended_incarnations.get(&track.publisher);
        let input_delay = Duration::from_millis(segment.input_delay_ms.into());
        let submitted_at = match segment.route.kind {
            TrackKind::Video => frame.captured_at - input_delay,
            TrackKind::Audio => frame.captured_at,
        };
        if track.is_replaced
            || is_unsubscribed
            || submitted_at < self.joined_at
            || Some(&segment.incarnation) <= ended_incarnation
        {
            return;
        }
        let Some((header, payload)) = frame.plaintext.clone() else { return };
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
        if order == DeliveryOrder::Complete {
            track.last_received.insert(stream.rendition, (segment.incarnation, number));
        }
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
        // Either end may have missed a change, so both decide.
        let captured_at = find_earliest_content(
            segment.route.kind,
            [Some(timestamp), track.last_delivered.map(|last| last.timestamp)],
            input_delay,
        );
        let bus = match segment.monitor_hosts.contains(&links.local_host) {
            true => Bus::Monitor,
            false => self.off_air.select_bus(
                stream.track,
                Audience::Subscriber(links.local_host),
                captured_at,
            ),
        };
        let predecessor = find_predecessor(&header, number);
        let continuity = match order {
            _ if steps_back => None,
            DeliveryOrder::Complete => {
                track.append_frame(position, &header, predecessor, segment.is_handover)
            }
            DeliveryOrder::Early => track.append_early_frame(position, predecessor),
        };
        let Some(Continuity { early_lane, previous_sequence, gap }) = continuity else { return };

        track.needs_keyframe = segment.route.kind == TrackKind::Video
            && !header.is_keyframe()
            && (gap || track.needs_keyframe);
        if track.needs_keyframe {
            self.awaited_keyframes.entry(stream.track).or_default();
        } else {
            self.awaited_keyframes.remove(&stream.track);
        }
        let request = KeyframeRequest { stream, captured_at: frame.captured_at, is_early: false };
        if track.needs_keyframe && track.request_limiter.admit_request(links.now, &request) {
            self.keyframe_requests.push(request);
        }
        links.events.counters.delivered_frames += u64::from(order == DeliveryOrder::Complete);
        let build_event = |frame| match early_lane {
            None => HostEvent::Frame(frame),
            Some(lane) => HostEvent::EarlyFrame { lane, frame },
        };
        let (payload, format) =
            if edits.removes_payload() { (Bytes::new(), payload) } else { (payload, Bytes::new()) };
        links.events.push_event(build_event(DeliveredFrame {
            metadata: FrameMetadata {
                track: track.name.clone(),
                incarnation: position.incarnation,
                sequence: position.sequence,
                timestamp_us: timestamp,
                keyframe: header.is_keyframe(),
                edits,
                rendition: position.rendition,
                gap,
                silent: header.frame_type == FrameType::Silent,
                delay_us: to_microseconds_u32(links.now - frame.captured_at),
            },
            previous_sequence,
            kind: segment.route.kind,
            bus,
            is_talkback: false,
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
        let id = self.manifest.find_track(track);
        self.awaited_keyframes.extend(id.map(|id| (id, RequestBackoff::default())));
    }

    /// Requests a keyframe now, unless that exceeds the track's `RequestLimiter`.
    pub fn send_keyframe_request(&mut self, now: MonotonicTime, request: KeyframeRequest) {
        let track = self.tracks.get_mut(&request.stream.track);
        if track.is_some_and(|track| track.request_limiter.admit_request(now, &request)) {
            self.keyframe_requests.push(request);
        }
    }

    /// Returns whether this host has not received the last frame that was sent before `segment`.
    pub fn lacks_preceding_frame(&self, segment: &Segment) -> bool {
        let StreamId { track, rendition } = segment.route.stream;
        let received = self.tracks.get(&track).and_then(|it| it.last_received.get(&rendition));
        let preceding = segment.first_frame.checked_sub(1).map(|it| (segment.incarnation, it));
        received.copied() < preceding
    }

    /// Records that frames of `stream` were lost, which may be the last before an idle period.
    pub fn record_skipped_frames(&mut self, stream: StreamId) {
        self.awaited_keyframes.entry(stream.track).or_default();
    }

    /// Lists the streams whose keyframe request is due, because no next frame has come.
    pub fn take_idle_keyframe_requests(&mut self, links: &Links) -> Vec<StreamId> {
        let (now, mut streams) = (links.now, Vec::new());
        self.awaited_keyframes.retain(|&id, backoff| {
            let is_received = self.manifest.tracks.get(&id).is_some_and(|track| {
                track.kind == TrackKind::Video
                    && track.subscriptions.contains_key(&links.local_host)
            });
            let track = self.tracks.get(&id);
            let last = track.and_then(|track| track.last_delivered);
            let is_idle = last.is_none_or(|last| now - last.captured_at >= TRACK_IDLE_TIME);
            if is_received && is_idle && backoff.is_due(now) {
                backoff.record_request(now);
                let rendition = track.map_or(0, |track| track.selector.assigned_rendition);
                streams.push(StreamId { track: id, rendition });
            }
            is_received || !is_idle
        });
        streams
    }

    pub fn is_subscribed(&self, host: HostId, track: TrackId) -> bool {
        self.manifest
            .tracks
            .get(&track)
            .is_some_and(|track| track.subscriptions.contains_key(&host))
    }

    /// Returns whether a manifest after that of `route` lacks the subscription of `host`. The publisher
    /// uses a route until it has the next.
    pub fn is_unsubscribed(&self, route: &Route, host: HostId) -> bool {
        route.manifest_version < self.manifest.version
            && !self.is_subscribed(host, route.stream.track)
    }

    /// Returns the subscribers of `route` that a later manifest has unsubscribed, and its removed hosts.
    pub fn iter_unsubscribed_hosts(&self, route: &Route) -> impl Iterator<Item = HostId> {
        let nodes = route.nodes.iter().skip(1).filter(move |node| {
            self.is_unsubscribed(route, node.host)
                && (node.subscriber || !self.manifest.hosts.contains_key(&node.host))
        });
        nodes.map(|node| node.host)
    }

    /// Returns what this process has delivered of the current tracks, under any incarnation.
    pub fn list_last_frames(&self) -> DeliveredFrames {
        let mut frames = self.earlier_frames.clone();
        frames.retain(|name, _| self.manifest.find_track(name).is_some());
        frames.extend(self.tracks.values().filter(|track| !track.is_replaced).filter_map(
            |track| {
                let last = track.last_delivered?;
                let timestamps = track.recent_pictures.iter().map(|(timestamp, _)| *timestamp);
                let newest = timestamps.fold(last.timestamp, Ord::max);
                Some((track.name.clone(), (last.incarnation, newest)))
            },
        ));
        frames
    }

    /// Returns the greatest timestamp of `publisher` in `earlier_frames`, up to `last_incarnation`.
    pub fn find_earlier_timestamp(
        &self,
        publisher: HostId,
        last_incarnation: Incarnation,
    ) -> Option<SessionTimestamp> {
        let tracks = self.manifest.tracks.values().filter(|track| track.publisher == publisher);
        let frames = tracks.filter_map(|track| self.earlier_frames.get(track.name.as_str()));
        frames.filter(|it| it.0 <= last_incarnation).map(|(_, timestamp)| *timestamp).max()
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

    pub fn take_keyframe_requests(&mut self) -> Vec<KeyframeRequest> {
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

    /// Lists the last picture of each video track that has stopped recently, or that is subscribed and has
    /// edits which its log lacks. `was_still` tells that a track's picture was current until recently.
    pub fn list_held_pictures(
        &self,
        host: HostId,
        session_time: SessionTimestamp,
        was_still: impl Fn(&str) -> bool,
    ) -> Vec<(TrackId, SessionTimestamp)> {
        let pictures = self.tracks.iter().filter_map(|(id, track)| {
            let timestamp = track.witness.find_newest_timestamp(Incarnation(u32::MAX))?;
            let age_us = session_time.0.saturating_sub(timestamp.0);
            let descriptor = self.manifest.tracks.get(id)?;
            let is_held = if descriptor.subscriptions.contains_key(&host) {
                HELD_PICTURE_AGES_US.contains(&age_us)
                    || was_still(&track.name)
                    || self.edit_logs.held_pictures.edits.iter().any(|held| held.track == *id)
            } else {
                age_us < OUTGOING_PICTURE_AGE_US || was_still(&track.name)
            };
            (is_held && descriptor.kind == TrackKind::Video).then_some((*id, timestamp))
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
            match manifest.tracks.get(id) {
                // Another host may have signed a segment with the ID before it was assigned.
                Some(descriptor) => descriptor.publisher == track.publisher,
                None => {
                    *id >= manifest.next_track_id
                        || now - *track.removed_at.get_or_insert(now) < REMOVED_TRACK_RETENTION
                }
            }
        });
        self.edit_logs
            .retain_tracks(|id| self.tracks.contains_key(&id) || manifest.tracks.contains_key(&id));
    }
}

/// Returns the sequence number of the frame that precedes the frame `number` in its stream.
fn find_predecessor(header: &FrameHeader, number: u64) -> Option<u64> {
    let sequence = number.saturating_add(header.sequence_offset);
    sequence.checked_sub(header.sequence_step).filter(|_| header.sequence_step > 0)
}
