//! The tracks that this host publishes.

mod backoff;
mod bitrate_meter;
mod capture_time;
mod edit_ledger;
mod encoder_takeover;
mod error;
mod frame_chain;
mod frame_input;
mod frame_output;
mod maintenance;
mod opus_gate;
mod output_queue;
mod payload_format;
mod rendition_switch;
mod segment_key;
mod silence_gate;
mod source_gate;
mod source_report;
mod stage_jobs;
mod stage_output;
mod stage_report;
mod stage_session;
mod stale_references;
mod stream;
mod track;

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use trackmesh_protocol::edit::{Edit, Refusal, Verdict};
use trackmesh_protocol::frame::PublishMetadata;
use trackmesh_protocol::ids::{EditId, HostId, Incarnation, RouteId, StreamId, TrackId};
use trackmesh_protocol::limits::DELIVERY_DEADLINE;
use trackmesh_protocol::manifest::Manifest;
use trackmesh_protocol::route::Route;
use trackmesh_protocol::stage::StageResult;
use trackmesh_protocol::time::{MonotonicTime, SessionTimestamp};

pub(crate) use self::backoff::RequestBackoff;
pub use self::capture_time::CaptureTime;
pub(crate) use self::capture_time::find_earliest_content;
pub(crate) use self::edit_ledger::EditLedger;
use self::edit_ledger::compute_min_timestamp;
pub use self::error::PublishError;
use self::frame_output::SendContext;
pub use self::stage_report::StageWarning;
pub use self::stage_session::{MAX_STAGE_JOBS, StageError};
use self::stream::PublishedStream;
use self::track::PublishedTrack;
use crate::delivery::Delivery;
use crate::delivery::KeyframeRequest;
use crate::event::HostEvent;
use crate::links::Links;
use crate::relay::Relay;

/// How far the previous incarnation's session clock may have been ahead of this one's.
const RESTART_CLOCK_MARGIN_US: u64 = 150_000;
/// The longest time for which a restarted host holds back all tracks for an earlier timestamp of one.
const MAX_RESTART_HOLD_US: u64 = 2_000_000;
/// How often the edit logs advance without a frame.
const EDIT_INTERVAL: Duration = Duration::from_millis(50);

/// Identifies a published frame.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct PublishReceipt {
    pub incarnation: Incarnation,
    pub sequence: u64,
    pub timestamp: SessionTimestamp,
    /// The time in which an idle uplink sends the payload to all direct receivers.
    pub transfer_time: Duration,
    /// Whether the frame exceeds the track's bitrate, and so uses only idle uplinks.
    pub is_excess: bool,
    pub is_silent: bool,
    pub warning: Option<StageWarning>,
}

/// What the source of a frame knows about it beyond its metadata.
#[derive(Clone, Debug, Default)]
pub struct FrameAnnotations {
    /// The source has lost or withheld a frame since its previous one, so this one gets `gap`.
    pub follows_loss: bool,
    /// If pictures may be missing before this one without a sign, the age of the oldest picture from
    /// which a decoder would then predict by mistake.
    pub stale_reference_age: Option<Duration>,
    /// No earlier frame of this source was published, so its format may be another.
    pub starts_connection: bool,
    /// Is sent in place of a payload that an edit removes, and must reveal only its format.
    pub format: Bytes,
    /// The frame may have waited this long to be read. That counts as its age, unless it has a
    /// timestamp in the past.
    pub max_wait: Duration,
    pub capture_time: CaptureTime,
    /// How far ingest has moved the frame's timestamp past its capture time. It is at least 10 s
    /// during an initial burst.
    pub added_delay: Duration,
    /// A decoder can start at this H.264 picture, although it is no IDR picture.
    pub is_recovery_point: bool,
    /// The clockwise rotation that the stage must apply.
    pub quarter_turns: u8,
    /// The source states that its payloads hold no picture, so they pass a `mask` or `crop` unchanged.
    pub is_opaque: bool,
    /// The audio frame holds only silence or background noise, so it may be omitted.
    pub is_silent: bool,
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
    /// How far `session_time` is known to be ahead of the directors' clock.
    pub clock_lead: Duration,
    /// The age and the size of the session clock's latest forward step.
    pub clock_step: (Duration, Duration),
    pub time_since_join: Duration,
    /// Whether peers may still report earlier timestamps that exceed this frame's. It is then not sent.
    pub is_held: bool,
}

pub(crate) struct Publisher {
    host: HostId,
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
    pub fn new(host: HostId, incarnation: Incarnation, joined_at: SessionTimestamp) -> Self {
        let inherited_timestamp = (incarnation.0 > 1)
            .then_some(SessionTimestamp(joined_at.0.saturating_add(RESTART_CLOCK_MARGIN_US)));
        Self {
            host,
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

    /// Continues under a later `incarnation`, without routes and edits, as after a restart. The
    /// media stages keep their references.
    pub fn renew(&mut self, incarnation: Incarnation, now: SessionTimestamp, manifest: &Manifest) {
        let inherited_timestamp = self.inherited_timestamp.max(self.find_sent_timestamp());
        let renewed = Self { inherited_timestamp, ..Self::new(self.host, incarnation, now) };
        let previous = std::mem::replace(self, renewed);
        self.apply_manifest(manifest);
        for (id, mut old) in previous.tracks {
            if let Some(track) = self.tracks.get_mut(&id) {
                old.update_descriptor(&track.descriptor);
                track.edits.inherit_ended_edits(old.edits);
                track.streams = old.streams.map(PublishedStream::retain_input);
            }
        }
    }

    /// Returns the greatest timestamp that this incarnation has sent.
    pub fn find_sent_timestamp(&self) -> Option<SessionTimestamp> {
        let timestamps = self.tracks.values().map(|track| track.edits.newest_timestamp);
        timestamps.fold(self.removed_timestamp, Option::max)
    }

    /// Lists the latest route of each stream.
    pub fn list_routes(&self) -> Vec<Arc<Route>> {
        let streams = self.tracks.values().flat_map(|track| &track.streams);
        streams.filter_map(|stream| stream.routes.planned.clone()).collect()
    }

    fn build_context<'a, 'b>(
        &self,
        links: &'a mut Links<'b>,
        relay: &'a mut Relay,
    ) -> SendContext<'a, 'b> {
        let &Self { incarnation, held_through, has_local_readers, .. } = self;
        SendContext { links, relay, incarnation, held_through, has_local_readers }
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

    /// Returns when `release_due_frames` or `update_edits` is due, if a frame waits for it.
    pub fn poll_timeout(&self) -> MonotonicTime {
        let streams = self.tracks.values().flat_map(|track| &track.streams);
        let queues = streams.map(|stream| &stream.queue).filter(|queue| !queue.is_empty());
        let times = queues.flat_map(|queue| [queue.release_at, self.next_edit_update_at]);
        times.flatten().min().unwrap_or(MonotonicTime::MAX)
    }

    /// Sends the frames whose timestamp the clock has reached.
    pub fn release_due_frames(&mut self, links: &mut Links, relay: &mut Relay) {
        let is_due = |time| time <= links.now;
        let mut streams = self.tracks.values().flat_map(|track| &track.streams);
        if streams.any(|stream| stream.queue.release_at.is_some_and(is_due)) {
            let mut context = self.build_context(links, relay);
            self.tracks.values_mut().for_each(|track| track.flush_queues(&mut context));
        }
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
            track.review_switches(context.links.now);
            track.flush_queues(&mut context);
            track.flush_stages(&mut context);
            track.request_idle_keyframes(&mut context, session_time);
        }
        let oldest_timestamp = compute_oldest_timestamp(session_time);
        let min_timestamp = compute_min_timestamp(oldest_timestamp);
        for (id, track) in &mut self.tracks {
            let changes = track.edits.take_background_changes(session_time, oldest_timestamp);
            let Delivery { edit_logs, keyring, .. } = &mut relay.delivery;
            edit_logs.append_changes(keyring, *id, self.incarnation, changes, min_timestamp);
            let edit_version = edit_logs.get_version(*id, self.incarnation);
            // Subscribers report the log of an earlier incarnation until they hear of this one.
            let is_unannounced = self.incarnation.0 > 1 && track.edits.newest_timestamp.is_none();
            // Relays must not forget the path of keyframe requests.
            let is_announced = edit_version > 0 || is_unannounced || track.is_idle_video(links.now);
            for stream in track.streams.iter_mut().filter(|_| is_announced) {
                stream.send_idle_segment(links, relay, self.incarnation, edit_version);
            }
            // No segment ends a route that is removed, so its members still pass the changes on.
            if edit_version > 0
                && track.streams.iter().all(|stream| stream.routes.current.is_none())
            {
                relay.forward_edit_pages(links, self.host, *id, self.incarnation);
            }
        }
        let mut context = self.build_context(links, relay);
        for track in self.tracks.values_mut() {
            track.send_edits_to_unrouted_subscribers(&mut context);
        }
        // The relay's own timer runs only while it has streams.
        relay.send_edit_requests(links);
        relay.send_idle_keyframe_requests(links);
        relay.delivery.send_edits_to_former_children(links);
        relay.delivery.edit_logs.report_changes(links, manifest, session_time);
    }

    pub fn find_ledger(&self, track: TrackId) -> Option<&EditLedger> {
        self.tracks.get(&track).map(|track| &track.edits)
    }

    pub fn apply_manifest(&mut self, manifest: &Manifest) {
        let removed = self.tracks.extract_if(.., |id, _| !manifest.tracks.contains_key(id));
        for (_, track) in Vec::from_iter(removed) {
            self.first_sequence = self.first_sequence.max(track.next_sequence);
            self.inherited_timestamp = self.inherited_timestamp.max(track.edits.newest_timestamp);
            self.removed_timestamp = self.removed_timestamp.max(track.edits.newest_timestamp);
            self.removed_decisions.extend(track.edits.iter_decisions());
        }
        for (id, descriptor) in
            manifest.tracks.iter().filter(|(_, track)| track.publisher == self.host)
        {
            let track = self
                .tracks
                .entry(*id)
                .and_modify(|track| track.update_descriptor(descriptor))
                .or_insert_with(|| {
                    let edits = EditLedger::new(self.incarnation, self.inherited_timestamp);
                    PublishedTrack::new(*id, descriptor.clone(), edits, self.first_sequence)
                });
            let draws_track = |host: &HostId| {
                let mut slots =
                    manifest.hosts.get(host).into_iter().flat_map(|it| &it.layout.slots);
                slots.any(|slot| slot.source.as_ref() == Some(&descriptor.name))
            };
            let readers = descriptor.subscriptions.keys().copied().chain([self.host]);
            track.viewers = readers.filter(draws_track).collect();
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
                track.plan_route(route);
            }
        }
        for track in self.tracks.values_mut() {
            for stream in &mut track.streams {
                stream.routes.planned.take_if(|route| is_removed(route.stream));
            }
            track.review_switches(now);
        }
    }

    /// Returns the greatest ID up to which every received route is adopted.
    pub fn get_adopted_route_id(&self) -> Option<RouteId> {
        let streams = self.tracks.values().flat_map(|track| &track.streams);
        match streams.filter_map(|stream| stream.routes.first_unadopted_id).min() {
            Some(first_unadopted) => first_unadopted.0.checked_sub(1).map(RouteId),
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

    pub fn has_track(&self, track: TrackId) -> bool {
        self.tracks.contains_key(&track)
    }

    /// Makes the encoder of `stream` get a request if it is idle before its next keyframe.
    pub fn record_pending_keyframe(&mut self, stream: StreamId) {
        if let Some(track) = self.tracks.get_mut(&stream.track)
            && let Some(stream) = track.streams.get_mut(usize::from(stream.rendition))
        {
            stream.record_pending_keyframe();
        }
    }

    /// Returns the event for the encoder, unless it was asked recently.
    pub fn handle_keyframe_request(
        &mut self,
        now: MonotonicTime,
        request: KeyframeRequest,
    ) -> Option<HostEvent> {
        let track = self.tracks.get_mut(&request.stream.track)?;
        let index = usize::from(request.stream.rendition);
        let stream = track.streams.get_mut(index).filter(|it| !it.has_answered(&request))?;
        if request.is_early {
            // The frame may still arrive, so the stage does not replace the encoder's pictures.
            let needs_encoder =
                stream.admit_early_request(now) && !stream.request_stage_keyframe(false);
            return track.create_keyframe_event(index).filter(|_| needs_encoder);
        }
        stream.record_pending_keyframe();
        let has_viewer = track.has_viewer(index);
        if track.streams[index].request_stage_keyframe(has_viewer) {
            return None;
        }
        track.request_encoder_keyframe(now, index)
    }

    /// Takes a local reader's request for `track`, named without the host prefix. Returns false if
    /// the track's encoder must be asked too.
    pub fn request_stage_keyframe(&mut self, track: &str) -> bool {
        let host = self.host;
        self.find_track(track).is_some_and(|track| {
            track.streams[0].request_stage_keyframe(track.viewers.contains(&host))
        })
    }

    /// As `request_stage_keyframe`, for a recording.
    pub fn request_recording_keyframe(&mut self, track: &str, may_replace_source: bool) -> bool {
        self.find_track(track)
            .is_some_and(|track| track.streams[0].request_stage_keyframe(may_replace_source))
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
