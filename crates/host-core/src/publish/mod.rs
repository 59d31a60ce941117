//! The tracks that this host publishes.

mod bitrate_meter;
mod edit_ledger;
mod error;
mod local_frame;
mod stream;
mod track;

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use trackmesh_protocol::edit::{Edit, Verdict};
use trackmesh_protocol::frame::PublishMetadata;
use trackmesh_protocol::ids::{EditId, HostId, Incarnation, RouteId, StreamId, TrackId};
use trackmesh_protocol::limits::{DELIVERY_DEADLINE, MAX_FRAME_BYTES};
use trackmesh_protocol::manifest::Manifest;
use trackmesh_protocol::route::Route;
use trackmesh_protocol::time::{MonotonicTime, SessionTimestamp};

use self::edit_ledger::{EditLedger, compute_min_timestamp};
pub use self::error::PublishError;
pub use self::local_frame::LocalFrame;
use self::stream::OutgoingFrame;
use self::track::PublishedTrack;
use crate::event::HostEvent;
use crate::links::{FRAME_LIFETIME, Links};
use crate::relay::Relay;

/// How far a frame's timestamp may be ahead of the session clock.
const MAX_TIMESTAMP_LEAD_US: u64 = 10_000_000;
/// How far the previous incarnation's session clock may have been ahead of this one's.
const RESTART_CLOCK_MARGIN_US: u64 = 150_000;
/// The longest time for which a restarted host holds back frames that repeat earlier timestamps.
const MAX_RESTART_HOLD_US: u64 = 2_000_000;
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
    /// Is sent in place of a payload that an edit removes, and must reveal only its format.
    pub format: Bytes,
    /// The frame may have waited this long to be read. That counts as its age, unless it has a
    /// timestamp in the past.
    pub max_wait: Duration,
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
    newest_route_id: Option<RouteId>,
    next_edit_update_at: MonotonicTime,
}

impl Publisher {
    pub fn new(host: HostId, incarnation: Incarnation, joined_at: SessionTimestamp) -> Self {
        let inherited_timestamp = (incarnation.0 > 1)
            .then_some(SessionTimestamp(joined_at.0.saturating_add(RESTART_CLOCK_MARGIN_US)));
        Self {
            host,
            incarnation,
            inherited_timestamp,
            joined_at,
            held_through: None,
            tracks: BTreeMap::new(),
            first_sequence: 0,
            newest_route_id: None,
            next_edit_update_at: MonotonicTime::MIN,
        }
    }

    /// Continues under a later `incarnation`, without routes and edits, as after a restart.
    pub fn renew(&mut self, incarnation: Incarnation, now: SessionTimestamp, manifest: &Manifest) {
        let sent_timestamps = self.tracks.values().map(|track| track.edits.newest_timestamp);
        let inherited_timestamp = sent_timestamps.fold(self.inherited_timestamp, Option::max);
        *self = Self { inherited_timestamp, ..Self::new(self.host, incarnation, now) };
        self.apply_manifest(manifest);
    }

    pub fn publish_frame(
        &mut self,
        links: &mut Links,
        relay: &mut Relay,
        frame: &SubmittedFrame,
        uplink_limit_bps: u64,
    ) -> Result<PublishReceipt, PublishError> {
        let track =
            self.tracks.iter_mut().find(|(_, track)| track.descriptor.local_name() == frame.track);
        let (&track_id, track) =
            track.ok_or_else(|| PublishError::UnknownTrack { track: frame.track.to_owned() })?;
        let (rendition, bitrate_bps) = track.find_rendition(frame.rendition).ok_or_else(|| {
            PublishError::UnknownRendition {
                track: frame.track.to_owned(),
                rendition: frame.rendition.unwrap_or_default().to_owned(),
            }
        })?;
        let timestamp = frame.metadata.timestamp_us.unwrap_or(frame.session_time);
        if frame.annotations.follows_loss {
            track.skip_sequence(rendition);
        }
        // A refused frame also takes a sequence number, so that subscribers see the gap.
        let sequence = track.assign_sequence(rendition, timestamp);
        validate_frame(frame, timestamp, &track.edits)?;
        let captured_at = links.now - estimate_age(frame, timestamp)?;
        let transfer_time =
            track.streams[rendition].validate_size(frame.payload.len(), uplink_limit_bps)?;

        let edit_logs = &mut relay.delivery.edit_logs;
        let min_timestamp = compute_min_timestamp(compute_oldest_timestamp(frame.session_time));
        let changes = track.edits.record_frame(timestamp);
        edit_logs.append_changes(track_id, self.incarnation, changes, min_timestamp);
        let edit_version = edit_logs.get_version(track_id, self.incarnation);
        track.latest_frame_edits = edit_logs
            .select_edits(track_id, self.incarnation, edit_version, timestamp)
            .ok_or(PublishError::NotJoined)?;
        let payload = if track.latest_frame_edits.removes_payload() {
            &frame.annotations.format
        } else {
            frame.payload
        };
        track.latest_frame_captured_at = captured_at;
        let stream = &mut track.streams[rendition];
        let is_excess = stream.meter.record_frame(links.now, payload.len(), bitrate_bps);
        let outgoing = OutgoingFrame {
            incarnation: self.incarnation,
            sequence,
            timestamp,
            captured_at,
            keyframe: frame.metadata.keyframe,
            excess: is_excess,
            edit_version,
            payload,
        };
        if !frame.is_held && Some(timestamp) > self.held_through {
            stream.send_frame(links, relay, &outgoing);
            stream.needs_keyframe &= !frame.metadata.keyframe;
        }
        // The new subscriber's own request would arrive a round trip later.
        if stream.needs_keyframe && stream.admit_keyframe_request(links.now) {
            links.events.push_event(HostEvent::KeyframeRequested {
                track: frame.track.to_owned(),
                rendition: frame.rendition.map(str::to_owned),
            });
        }
        track.adopt_deferred_routes(links.now, frame.metadata.keyframe.then_some(rendition as u8));
        links.events.counters.published_frames += 1;
        let incarnation = self.incarnation;
        Ok(PublishReceipt { incarnation, sequence, timestamp, transfer_time, is_excess })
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
        if links.now < self.next_edit_update_at {
            return;
        }
        self.next_edit_update_at = links.now + EDIT_INTERVAL;
        let oldest_timestamp = compute_oldest_timestamp(session_time);
        let min_timestamp = compute_min_timestamp(oldest_timestamp);
        for (id, track) in &mut self.tracks {
            let changes = track.edits.take_background_changes(session_time, oldest_timestamp);
            let edit_logs = &mut relay.delivery.edit_logs;
            edit_logs.append_changes(*id, self.incarnation, changes, min_timestamp);
            let edit_version = edit_logs.get_version(*id, self.incarnation);
            for stream in track.streams.iter_mut().filter(|_| edit_version > 0) {
                stream.send_idle_segment(links, relay, self.incarnation, edit_version);
            }
        }
        relay.delivery.edit_logs.report_changes(links, manifest, session_time);
    }

    pub fn apply_manifest(&mut self, manifest: &Manifest) {
        for (_, track) in self.tracks.extract_if(.., |id, _| !manifest.tracks.contains_key(id)) {
            self.first_sequence = self.first_sequence.max(track.next_sequence);
            self.inherited_timestamp = self.inherited_timestamp.max(track.edits.newest_timestamp);
        }
        for (id, descriptor) in
            manifest.tracks.iter().filter(|(_, track)| track.publisher == self.host)
        {
            self.tracks
                .entry(*id)
                .and_modify(|track| track.update_descriptor(descriptor))
                .or_insert_with(|| {
                    PublishedTrack::new(
                        descriptor.clone(),
                        EditLedger::new(self.incarnation, self.inherited_timestamp),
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
        self.tracks
            .get_mut(&edit.track)?
            .edits
            .apply_edit(edit, compute_oldest_timestamp(session_time))
    }

    /// Forgets the edits that are not in `edits`, a snapshot's list in order of ID.
    pub fn retain_edits(&mut self, edits: &[Edit]) {
        for track in self.tracks.values_mut() {
            track.edits.retain_edits(|id| edits.binary_search_by_key(&id, |edit| edit.id).is_ok());
        }
    }

    /// Returns the decisions whose verdict is not committed yet.
    pub fn iter_decisions(&self) -> impl Iterator<Item = (EditId, Verdict)> {
        self.tracks.values().flat_map(|track| track.edits.iter_decisions())
    }

    /// Records that a peer received `timestamp` from an earlier incarnation. Frames of one more
    /// deadline may still be in transit.
    pub fn record_earlier_timestamp(&mut self, timestamp: SessionTimestamp) {
        let hold_limit = SessionTimestamp(self.joined_at.0.saturating_add(MAX_RESTART_HOLD_US));
        self.held_through = self.held_through.max(Some(timestamp.min(hold_limit)));
        let bound = Some(SessionTimestamp(
            timestamp.0.saturating_add(DELIVERY_DEADLINE.as_micros() as u64),
        ));
        self.inherited_timestamp = self.inherited_timestamp.max(bound);
        for track in self.tracks.values_mut() {
            track.edits.inherited_timestamp = track.edits.inherited_timestamp.max(bound);
        }
    }

    pub fn has_track(&self, track: TrackId) -> bool {
        self.tracks.contains_key(&track)
    }

    /// Returns the event for the encoder, unless it was asked recently.
    pub fn handle_keyframe_request(
        &mut self,
        now: MonotonicTime,
        stream: StreamId,
    ) -> Option<HostEvent> {
        let track = self.tracks.get_mut(&stream.track)?;
        let index = usize::from(stream.rendition);
        let rendition = match index.checked_sub(1) {
            Some(lower_index) => Some(track.descriptor.renditions.get(lower_index)?.name.clone()),
            None => None,
        };
        let is_admitted = track.streams.get_mut(index)?.admit_keyframe_request(now);
        is_admitted.then(|| HostEvent::KeyframeRequested {
            track: track.descriptor.local_name().to_owned(),
            rendition,
        })
    }

    pub fn find_tracks_over_bitrate(&self, now: MonotonicTime) -> Vec<TrackId> {
        let is_over = |track: &PublishedTrack| {
            track.streams.iter().any(|stream| stream.meter.is_exceeded(now))
        };
        self.tracks.iter().filter(|(_, track)| is_over(track)).map(|(id, _)| *id).collect()
    }
}

fn estimate_age(
    frame: &SubmittedFrame,
    timestamp: SessionTimestamp,
) -> Result<Duration, PublishError> {
    if timestamp < frame.session_time {
        return Ok(Duration::from_micros(frame.session_time.0 - timestamp.0));
    }
    let max_wait = frame.annotations.max_wait;
    (max_wait < FRAME_LIFETIME).then_some(max_wait).ok_or(PublishError::UnknownFrameAge)
}

/// Returns the earliest timestamp that a frame submitted at `session_time` may have.
fn compute_oldest_timestamp(session_time: SessionTimestamp) -> SessionTimestamp {
    SessionTimestamp(session_time.0.saturating_sub(DELIVERY_DEADLINE.as_micros() as u64))
}

fn validate_frame(
    frame: &SubmittedFrame,
    timestamp: SessionTimestamp,
    edits: &EditLedger,
) -> Result<(), PublishError> {
    if frame.payload.len() > MAX_FRAME_BYTES {
        return Err(PublishError::FrameTooLarge { payload_bytes: frame.payload.len() });
    }
    let oldest = compute_oldest_timestamp(frame.session_time);
    let newest = SessionTimestamp(frame.session_time.0.saturating_add(MAX_TIMESTAMP_LEAD_US));
    if !(oldest..=newest).contains(&timestamp) {
        return Err(PublishError::TimestampOutOfRange { timestamp, oldest, newest });
    }
    if let Some(edit) = edits.find_unsettled_edit(timestamp) {
        return Err(PublishError::EditUnsettled { edit });
    }
    Ok(())
}
