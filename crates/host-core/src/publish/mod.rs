//! The tracks that this host publishes.

mod bitrate_meter;
mod edit_ledger;
mod error;
mod frame_chain;
mod frame_input;
mod frame_output;
mod maintenance;
mod opus_gate;
mod output_queue;
mod source_gate;
mod stage_output;
mod stage_session;
mod stream;
mod synthetic_payload;
mod track;
mod video_signature;

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use trackmesh_protocol::edit::{Edit, Refusal, Verdict};
use trackmesh_protocol::frame::PublishMetadata;
use trackmesh_protocol::ids::{EditId, HostId, Incarnation, RouteId, StreamId, TrackId};
use trackmesh_protocol::limits::DELIVERY_DEADLINE;
use trackmesh_protocol::manifest::Manifest;
use trackmesh_protocol::measurement::EncoderState;
use trackmesh_protocol::route::Route;
use trackmesh_protocol::stage::StageResult;
use trackmesh_protocol::time::{MonotonicTime, SessionTimestamp};

use self::edit_ledger::{EditLedger, compute_min_timestamp};
pub use self::error::PublishError;
use self::frame_output::SendContext;
pub use self::source_gate::VideoCodec;
pub use self::stage_session::{MAX_STAGE_JOBS, StageError};
use self::track::PublishedTrack;
use crate::event::HostEvent;
use crate::links::Links;
use crate::relay::Relay;

/// How far the previous incarnation's session clock may have been ahead of this one's.
const RESTART_CLOCK_MARGIN_US: u64 = 150_000;
/// The longest time for which a restarted host holds back all tracks for an earlier timestamp of one.
const MAX_RESTART_HOLD_US: u64 = 2_000_000;
/// How far a frame's timestamp may be ahead of the session clock.
const MAX_TIMESTAMP_LEAD_US: u64 = 10_000_000;
/// How often the edit logs advance without a frame.
const EDIT_INTERVAL: Duration = Duration::from_millis(50);

/// Identifies a published frame.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct PublishReceipt {
    pub incarnation: Incarnation,
    pub sequence: u64,
    pub timestamp: SessionTimestamp,
    /// The time in which an idle uplink sends the payload to all direct receivers.
    pub transfer_time: Duration,
    /// Whether the frame exceeds the track's bitrate, and so uses only idle uplinks.
    pub is_excess: bool,
}

/// What the source of a frame knows about it beyond its metadata.
#[derive(Clone, Debug, Default)]
pub struct FrameAnnotations {
    /// The source has lost or withheld a frame since its previous one, so this one gets `gap`.
    pub follows_loss: bool,
    /// No earlier frame of this source was published, so its format may be another.
    pub starts_connection: bool,
    /// Is sent in place of a payload that an edit removes, and must reveal only its format.
    pub format: Bytes,
    /// The frame may have waited this long to be read. That counts as its age, unless it has a
    /// timestamp in the past.
    pub max_wait: Duration,
    /// How far ingest has moved the frame's timestamp past its capture time.
    pub added_delay: Duration,
    /// A decoder can start at this H.264 picture, although it is no IDR picture.
    pub is_recovery_point: bool,
    /// The clockwise rotation that the stage must apply.
    pub quarter_turns: u8,
    /// What the source's frames have proven, also before the host joined or the track was added.
    pub codec: Option<VideoCodec>,
    /// The source has connected recently and has flagged no keyframe, so its format may be unknown.
    pub awaits_first_keyframe: bool,
}

impl FrameAnnotations {
    /// Updates `codec` for the source's next frame.
    pub fn record_payload(&mut self, payload: &[u8]) {
        self.codec = VideoCodec::detect(payload).or(self.codec);
    }
}

/// A frame as a local client submitted it.
pub(crate) struct SubmittedFrame<'a> {
    /// The name without the host prefix.
    pub track: &'a str,
    pub rendition: Option<&'a str>,
    pub metadata: PublishMetadata,
    pub payload: &'a [u8],
    pub annotations: &'a FrameAnnotations,
    pub session_time: SessionTimestamp,
    /// Whether peers may still report earlier timestamps that exceed this frame's. It is then not sent.
    pub is_held: bool,
}

pub(crate) struct Publisher {
    host: HostId,
    uplink_limit_bps: u64,
    /// Whether this host's own readers take `HostEvent::FramePublished`.
    pub has_local_readers: bool,
    pub incarnation: Incarnation,
    /// Bounds the timestamps that earlier incarnations and removed tracks sent.
    inherited_timestamp: Option<SessionTimestamp>,
    joined_at: SessionTimestamp,
    /// Frames up to this timestamp are not sent. A subscriber that has restarted too cannot tell
    /// that they precede what it has delivered.
    held_through: Option<SessionTimestamp>,
    tracks: BTreeMap<TrackId, PublishedTrack>,
    /// A new track continues after the sequence numbers of removed ones, whose name it may have.
    first_sequence: u64,
    /// The greatest timestamp that removed tracks sent.
    removed_timestamp: Option<SessionTimestamp>,
    /// The decisions for removed tracks whose verdict is not committed yet.
    removed_decisions: BTreeMap<EditId, Verdict>,
    newest_route_id: Option<RouteId>,
    next_edit_update_at: Option<MonotonicTime>,
}

impl Publisher {
    pub fn new(
        host: HostId,
        incarnation: Incarnation,
        joined_at: SessionTimestamp,
        uplink_limit_bps: u64,
    ) -> Self {
        let inherited_timestamp = (incarnation.0 > 1)
            .then_some(SessionTimestamp(joined_at.0.saturating_add(RESTART_CLOCK_MARGIN_US)));
        Self {
            host,
            uplink_limit_bps,
            has_local_readers: false,
            incarnation,
            inherited_timestamp,
            joined_at,
            held_through: None,
            tracks: BTreeMap::new(),
            first_sequence: 0,
            removed_timestamp: None,
            removed_decisions: BTreeMap::new(),
            newest_route_id: None,
            next_edit_update_at: None,
        }
    }

    /// Continues under a later `incarnation`, without routes and edits, as after a restart.
    pub fn renew(&mut self, incarnation: Incarnation, now: SessionTimestamp, manifest: &Manifest) {
        let inherited_timestamp = self.inherited_timestamp.max(self.find_sent_timestamp());
        *self = Self {
            inherited_timestamp,
            ..Self::new(self.host, incarnation, now, self.uplink_limit_bps)
        };
        self.apply_manifest(manifest);
    }

    /// Returns the greatest timestamp that this incarnation has sent.
    pub fn find_sent_timestamp(&self) -> Option<SessionTimestamp> {
        let timestamps = self.tracks.values().map(|track| track.edits.newest_timestamp);
        timestamps.fold(self.removed_timestamp, Option::max)
    }

    /// Lists the latest route of each stream.
    pub fn list_routes(&self) -> Vec<Arc<Route>> {
        let streams = self.tracks.values().flat_map(|track| &track.streams);
        let routes = streams.filter_map(|stream| {
            stream.deferred.as_ref().map(|deferred| &deferred.route).or(stream.route.as_ref())
        });
        routes.cloned().collect()
    }

    fn build_context<'a, 'b>(
        &self,
        links: &'a mut Links<'b>,
        relay: &'a mut Relay,
    ) -> SendContext<'a, 'b> {
        let &Self { incarnation, uplink_limit_bps, held_through, has_local_readers, .. } = self;
        SendContext { links, relay, incarnation, uplink_limit_bps, held_through, has_local_readers }
    }

    /// `name` has no host prefix.
    fn find_track(&mut self, name: &str) -> Option<&mut PublishedTrack> {
        self.tracks.values_mut().find(|track| track.descriptor.local_name() == name)
    }

    pub fn publish_frame(
        &mut self,
        links: &mut Links,
        relay: &mut Relay,
        frame: &SubmittedFrame,
    ) -> Result<PublishReceipt, PublishError> {
        let mut context = self.build_context(links, relay);
        let track = self
            .find_track(frame.track)
            .ok_or_else(|| PublishError::UnknownTrack { track: frame.track.to_owned() })?;
        let rendition = track.find_rendition(frame.rendition).ok_or_else(|| {
            PublishError::UnknownRendition {
                track: frame.track.to_owned(),
                rendition: frame.rendition.unwrap_or_default().to_owned(),
            }
        })?;
        track.publish_frame(&mut context, rendition, frame)
    }

    /// Records that a frame of an encoder was dropped before `publish_frame`.
    pub fn record_input_loss(&mut self, track: &str, rendition: Option<&str>) {
        if let Some(track) = self.find_track(track)
            && let Some(index) = track.find_rendition(rendition)
        {
            track.streams[index].has_input_loss = true;
        }
    }

    pub fn handle_stage_result(
        &mut self,
        links: &mut Links,
        relay: &mut Relay,
        input: StreamId,
        timestamp: SessionTimestamp,
        result: StageResult,
    ) {
        let mut context = self.build_context(links, relay);
        if let Some(track) = self.tracks.get_mut(&input.track) {
            track.handle_stage_result(context.links.now, input.rendition.into(), timestamp, result);
            track.flush_queues(&mut context);
        }
    }

    /// Returns the renditions that no encoder sends, and that the media stage can produce. Each has
    /// the state of its source.
    pub fn iter_derived_streams(
        &self,
        now: MonotonicTime,
    ) -> impl Iterator<Item = (StreamId, EncoderState)> {
        let tracks =
            self.tracks.values().filter(move |track| track.streams[0].stage.is_available(now));
        tracks.flat_map(move |track| {
            let indexes =
                (0..track.streams.len()).filter(move |index| track.is_derivable(now, *index));
            let state = if track.has_encoder(now, 0) {
                EncoderState::Sending
            } else {
                EncoderState::Stopped
            };
            indexes.map(move |index| {
                (StreamId { track: track.id, rendition: index as u8 }, state.clone())
            })
        })
    }

    /// Returns when `update_edits` is due, if a frame waits for it.
    pub fn poll_timeout(&self) -> MonotonicTime {
        let mut streams = self.tracks.values().flat_map(|track| &track.streams);
        let has_queued_frame = streams.any(|stream| !stream.queue.is_empty());
        self.next_edit_update_at.filter(|_| has_queued_frame).unwrap_or(MonotonicTime::MAX)
    }

    /// Advances the edit logs of this host's tracks, sends those whose encoder is silent, and reports
    /// the edits in force on all tracks.
    pub fn update_edits(
        &mut self,
        links: &mut Links,
        relay: &mut Relay,
        manifest: &Manifest,
        session_time: SessionTimestamp,
    ) {
        if Some(links.now) < self.next_edit_update_at {
            return;
        }
        self.next_edit_update_at = Some(links.now + EDIT_INTERVAL);
        let mut context = self.build_context(links, relay);
        for track in self.tracks.values_mut() {
            track.flush_queues(&mut context);
            track.flush_stages(&mut context);
            track.request_idle_keyframes(&mut context);
        }
        let oldest_timestamp = compute_oldest_timestamp(session_time);
        let min_timestamp = compute_min_timestamp(oldest_timestamp);
        for (id, track) in &mut self.tracks {
            let changes = track.edits.take_background_changes(session_time, oldest_timestamp);
            let edit_logs = &mut relay.delivery.edit_logs;
            edit_logs.append_changes(*id, self.incarnation, changes, min_timestamp);
            let edit_version = edit_logs.get_version(*id, self.incarnation);
            // Subscribers report the log of an earlier incarnation until they hear of this one.
            let is_unannounced = self.incarnation.0 > 1 && track.edits.newest_timestamp.is_none();
            for stream in track.streams.iter_mut().filter(|_| edit_version > 0 || is_unannounced) {
                stream.send_idle_segment(links, relay, self.incarnation, edit_version);
            }
            // No segment ends a route that is removed, so its members still pass the changes on.
            if edit_version > 0 && track.streams.iter().all(|stream| stream.route.is_none()) {
                relay.forward_edit_pages(links, self.host, *id, self.incarnation);
            }
        }
        let mut context = self.build_context(links, relay);
        for track in self.tracks.values_mut() {
            track.send_edits_to_unrouted_subscribers(&mut context);
        }
        // The relay's own timer runs only while it has streams.
        relay.send_edit_requests(links);
        relay.delivery.send_idle_keyframe_requests(links);
        relay.delivery.send_edits_to_former_children(links);
        relay.delivery.edit_logs.report_changes(links, manifest, session_time);
    }

    pub fn apply_manifest(&mut self, manifest: &Manifest) {
        for (_, track) in self.tracks.extract_if(.., |id, _| !manifest.tracks.contains_key(id)) {
            self.first_sequence = self.first_sequence.max(track.next_sequence);
            self.inherited_timestamp = self.inherited_timestamp.max(track.edits.newest_timestamp);
            self.removed_timestamp = self.removed_timestamp.max(track.edits.newest_timestamp);
            self.removed_decisions.extend(track.edits.iter_decisions());
        }
        for (id, descriptor) in
            manifest.tracks.iter().filter(|(_, track)| track.publisher == self.host)
        {
            self.tracks
                .entry(*id)
                .and_modify(|track| track.update_descriptor(descriptor))
                .or_insert_with(|| {
                    PublishedTrack::new(
                        *id,
                        descriptor.clone(),
                        EditLedger::new(self.incarnation, self.joined_at, self.inherited_timestamp),
                        self.first_sequence,
                    )
                });
        }
    }

    /// Applies new `routes`, and ends the streams for which `is_removed` holds.
    pub fn apply_routes(
        &mut self,
        now: MonotonicTime,
        routes: &[Arc<Route>],
        is_removed: impl Fn(StreamId) -> bool,
    ) {
        self.tracks.values_mut().for_each(|track| track.record_routed_subscribers(now));
        for route in routes {
            self.newest_route_id = self.newest_route_id.max(Some(route.id));
            if let Some(track) = self.tracks.get_mut(&route.stream.track) {
                track.apply_route(now, route, routes);
            }
        }
        for stream in self.tracks.values_mut().flat_map(|track| &mut track.streams) {
            if stream.route.take_if(|route| is_removed(route.stream)).is_some() {
                stream.deferred = None;
            }
        }
    }

    pub fn adopt_expired_deferrals(&mut self, now: MonotonicTime) {
        self.tracks.values_mut().for_each(|track| track.adopt_deferred_routes(now, None));
    }

    /// Returns the greatest ID up to which every received route is adopted.
    pub fn get_adopted_route_id(&self) -> Option<RouteId> {
        let deferrals = self
            .tracks
            .values()
            .flat_map(|track| &track.streams)
            .filter_map(|stream| stream.deferred.as_ref());
        match deferrals.map(|deferred| deferred.first_route_id).min() {
            Some(first_deferred) => first_deferred.0.checked_sub(1).map(RouteId),
            None => self.newest_route_id,
        }
    }

    /// Applies the committed state of `edit`. Returns this host's decision while it is pending.
    pub fn apply_edit(&mut self, edit: &Edit, session_time: SessionTimestamp) -> Option<Verdict> {
        if let Some(track) = self.tracks.get_mut(&edit.track) {
            return track.edits.apply_edit(edit, session_time);
        }
        if edit.verdict != Verdict::Pending || edit.incarnation != self.incarnation {
            self.removed_decisions.remove(&edit.id);
            return None;
        }
        let refusal = Verdict::Refused(Refusal::PublisherUnavailable);
        Some(*self.removed_decisions.entry(edit.id).or_insert(refusal))
    }

    /// Forgets the edits that are not in `edits`, a snapshot's list in order of ID.
    pub fn retain_edits(&mut self, edits: &[Edit]) {
        let is_listed = |id| edits.binary_search_by_key(&id, |edit| edit.id).is_ok();
        self.tracks.values_mut().for_each(|track| track.edits.retain_edits(is_listed));
        self.removed_decisions.retain(|id, _| is_listed(*id));
    }

    /// Lists the edits that still apply at `session_time` or later, each with the name of its track.
    pub fn list_uncleared_edits(
        &self,
        session_time: SessionTimestamp,
    ) -> impl Iterator<Item = (&str, Edit)> {
        let oldest_timestamp = compute_oldest_timestamp(session_time);
        self.tracks.values().flat_map(move |track| {
            let edits = track.edits.list_uncleared_edits(track.id, oldest_timestamp);
            edits.map(|edit| (track.descriptor.local_name(), edit))
        })
    }

    /// Returns the decisions whose verdict is not committed yet.
    pub fn iter_decisions(&self) -> impl Iterator<Item = (EditId, Verdict)> {
        let removed = self.removed_decisions.iter().map(|(id, verdict)| (*id, *verdict));
        self.tracks.values().flat_map(|track| track.edits.iter_decisions()).chain(removed)
    }

    /// Records that an earlier incarnation sent `timestamp`, and may have sent `margin` beyond it.
    pub fn record_earlier_timestamp(&mut self, timestamp: SessionTimestamp, margin: Duration) {
        let hold_limit = SessionTimestamp(self.joined_at.0.saturating_add(MAX_RESTART_HOLD_US));
        self.held_through = self.held_through.max(Some(timestamp.min(hold_limit)));
        let bound = Some(SessionTimestamp(timestamp.0.saturating_add(margin.as_micros() as u64)));
        self.inherited_timestamp = self.inherited_timestamp.max(bound);
        for track in self.tracks.values_mut() {
            track.edits.inherited_timestamp = track.edits.inherited_timestamp.max(bound);
        }
    }

    /// Records that an earlier incarnation sent `timestamp` on `track`.
    pub fn record_track_timestamp(&mut self, track: TrackId, timestamp: SessionTimestamp) {
        let hold_limit = SessionTimestamp(self.joined_at.0.saturating_add(MAX_TIMESTAMP_LEAD_US));
        if let Some(track) = self.tracks.get_mut(&track) {
            track.held_through = track.held_through.max(Some(timestamp.min(hold_limit)));
        }
    }

    pub fn has_track(&self, track: TrackId) -> bool {
        self.tracks.contains_key(&track)
    }

    /// Makes the encoder of `stream` get a request if it is idle before its next keyframe.
    pub fn record_pending_keyframe(&mut self, stream: StreamId) {
        if let Some(track) = self.tracks.get_mut(&stream.track)
            && let Some(stream) = track.streams.get_mut(usize::from(stream.rendition))
        {
            stream.is_keyframe_pending = true;
        }
    }

    /// Returns the event for the encoder, unless it was asked recently.
    pub fn handle_keyframe_request(
        &mut self,
        now: MonotonicTime,
        stream: StreamId,
    ) -> Option<HostEvent> {
        self.record_pending_keyframe(stream);
        let (track, index) = (self.tracks.get_mut(&stream.track)?, usize::from(stream.rendition));
        if track.streams.get_mut(index)?.request_stage_keyframe() {
            return None;
        }
        track.request_encoder_keyframe(now, index)
    }

    /// Returns false unless the media stage encodes the full quality of `track`, named without the
    /// host prefix.
    pub fn request_stage_keyframe(&mut self, track: &str) -> bool {
        self.find_track(track).is_some_and(|track| track.streams[0].request_stage_keyframe())
    }

    pub fn find_tracks_over_bitrate(&self, now: MonotonicTime) -> Vec<TrackId> {
        let is_over = |track: &PublishedTrack| {
            track.streams.iter().any(|stream| stream.meter.is_exceeded(now))
        };
        self.tracks.iter().filter(|(_, track)| is_over(track)).map(|(id, _)| *id).collect()
    }
}

/// Returns the earliest timestamp that a frame submitted at `session_time` may have.
fn compute_oldest_timestamp(session_time: SessionTimestamp) -> SessionTimestamp {
    SessionTimestamp(session_time.0.saturating_sub(DELIVERY_DEADLINE.as_micros() as u64))
}
