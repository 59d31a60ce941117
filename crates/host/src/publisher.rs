//! The one source that may publish each rendition of a track.

use std::collections::HashMap;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use parking_lot::Mutex;
use tokio::sync::watch;
use trackmesh_host_core::{CaptureTime, FrameAnnotations, PublishError, PublishReceipt};
use trackmesh_media::ingest::{PictureInspector, TrackFrame, TrackTarget};
use trackmesh_media::output::describe_format;
use trackmesh_media::silence::SilenceDetector;
use trackmesh_protocol::frame::PublishMetadata;
use trackmesh_protocol::manifest::Manifest;
use trackmesh_protocol::name::{find_spelling, fold_name};
use trackmesh_protocol::stage::is_annex_b;
use trackmesh_protocol::time::MonotonicTime;

use crate::backlog::SocketBacklog;
use crate::driver::HostState;
use crate::handle::{HostError, HostHandle};

/// Exceeds the frame interval of a screen capture that shows a still picture.
pub const RESERVATION_TIMEOUT: Duration = Duration::from_millis(1500);
pub const STILL_PICTURE_INTERVAL: Duration = Duration::from_millis(500);
pub const CLOCK_POLL_INTERVAL: Duration = Duration::from_millis(10);
/// An encoder's first picture stays for this long, because no interval shows its frame rate yet.
const FIRST_PICTURE_HOLD_TIME: Duration = Duration::from_secs(60);

#[derive(Clone, PartialEq, Eq, Hash)]
struct StreamName {
    track: String,
    rendition: Option<String>,
}

impl StreamName {
    /// Returns the form that all equivalent spellings share.
    fn fold_names(&self) -> Self {
        Self { track: fold_name(&self.track), rendition: self.rendition.as_deref().map(fold_name) }
    }
}

/// Translates a source's spelling of its stream to that of the manifest.
struct StreamSpelling {
    requested: StreamName,
    stored: StreamName,
    manifest_version: Option<u64>,
}

impl StreamSpelling {
    fn resolve_names(&mut self, state: &HostState, now: MonotonicTime) -> &StreamName {
        if let Some(manifest) = &state.manifest
            && self.manifest_version != Some(manifest.version)
            && let Some(host) =
                state.core.get_status(now).name.and_then(|it| manifest.find_host(&it))
        {
            let tracks = manifest.tracks.values().filter(|track| track.publisher == host);
            let name =
                find_spelling(&self.requested.track, tracks.clone().map(|it| it.local_name()));
            let renditions =
                tracks.filter(|it| it.local_name() == name).flat_map(|it| it.list_renditions());
            let rendition = (self.requested.rendition.as_ref())
                .map(|name| find_spelling(name, renditions.map(|it| &*it.name)).to_owned());
            self.stored = StreamName { track: name.to_owned(), rendition };
            self.manifest_version = Some(manifest.version);
        }
        &self.stored
    }
}

struct Registration {
    keyframe_requests: watch::Sender<()>,
    /// That of the previous publisher, if it was still sending. This keeps a replaced encoder from
    /// taking its stream back when it reconnects. Only its protocol identifies it then.
    replaced_protocol: Option<String>,
    last_frame_at: MonotonicTime,
    has_frames: bool,
    /// Whether it is no encoder and has sent pictures. It then keeps its stream while they stand still.
    may_pause: bool,
    /// The time until which a source that sends no frame is taken to be alive.
    alive_until: MonotonicTime,
    refusal: Option<Refusal>,
}

/// Consecutive frames of a source that were not published.
#[derive(Clone)]
pub(crate) struct Refusal {
    pub since: MonotonicTime,
    /// That of the latest frame. `None` if ingest withheld it until a keyframe.
    pub error: Option<PublishError>,
}

impl Registration {
    fn record_refusal(&mut self, now: MonotonicTime, error: Option<PublishError>) {
        let since = self.refusal.as_ref().map_or(now, |refusal| refusal.since);
        self.refusal = Some(Refusal { since, error });
    }
}

/// Keeps the still pictures of live sources on air, until the host stops.
pub(crate) async fn announce_still_pictures(host: HostHandle) {
    let announce = |state: &mut HostState, now| {
        let has_live_source = |track: &str| state.publishers.has_live_source(now, track);
        state.core.announce_still_pictures(now, has_live_source);
    };
    while host.call(announce).await.is_ok() {
        tokio::time::sleep(STILL_PICTURE_INTERVAL).await;
    }
}

/// Returns whether a source with `protocol` has the host's token or its standard input.
fn is_authenticated(protocol: &str) -> bool {
    !matches!(protocol, "udp" | "tcp")
}

/// Holds the current [`Publisher`] of each stream.
#[derive(Default)]
pub struct PublisherRegistry {
    /// By folded name.
    registrations: HashMap<Arc<StreamName>, Registration>,
}

impl PublisherRegistry {
    /// Closes the channel of the stream's previous publisher.
    fn register_publisher(
        &mut self,
        now: MonotonicTime,
        stream: Arc<StreamName>,
    ) -> watch::Receiver<()> {
        let (keyframe_requests, receiver) = watch::channel(());
        self.registrations.retain(|_, registration| !registration.keyframe_requests.is_closed());
        let registration = Registration {
            keyframe_requests,
            replaced_protocol: None,
            last_frame_at: now,
            has_frames: false,
            may_pause: false,
            alive_until: now,
            refusal: None,
        };
        self.registrations.insert(stream, registration);
        receiver
    }

    fn reserve_stream(
        &mut self,
        now: MonotonicTime,
        stream: &StreamName,
        replaced_protocol: String,
    ) {
        if let Some(registration) = self.registrations.get_mut(stream) {
            registration.replaced_protocol = Some(replaced_protocol);
            registration.last_frame_at = now;
        }
    }

    fn record_frame(&mut self, now: MonotonicTime, stream: &StreamName) {
        if let Some(registration) = self.registrations.get_mut(stream) {
            let interval = now - std::mem::replace(&mut registration.last_frame_at, now);
            let is_first = !std::mem::replace(&mut registration.has_frames, true);
            registration.alive_until =
                now + if is_first { FIRST_PICTURE_HOLD_TIME } else { 2 * interval };
        }
    }

    /// The stream's latest published picture is then no longer current.
    fn record_withheld_frame(&mut self, now: MonotonicTime, stream: &StreamName) {
        if let Some(registration) = self.registrations.get_mut(stream) {
            (registration.last_frame_at, registration.alive_until) = (now, now);
            registration.record_refusal(now, None);
        }
    }

    fn record_result(
        &mut self,
        now: MonotonicTime,
        stream: &StreamName,
        error: Option<&PublishError>,
    ) {
        match (self.registrations.get_mut(stream), error) {
            (Some(registration), Some(_)) => registration.record_refusal(now, error.cloned()),
            (Some(registration), None) => registration.refusal = None,
            (None, _) => {}
        }
    }

    /// Returns `None` unless `target` has a source, whose latest frame was not published.
    pub(crate) fn find_refusal(&self, now: MonotonicTime, target: TrackTarget) -> Option<Refusal> {
        self.find_active_registration(now, target)?.refusal.clone()
    }

    fn record_activity(&mut self, now: MonotonicTime, stream: &StreamName) {
        if let Some(registration) = self.registrations.get_mut(stream) {
            registration.alive_until =
                registration.alive_until.max(now + 2 * STILL_PICTURE_INTERVAL);
        }
    }

    pub(crate) fn has_live_source(&self, now: MonotonicTime, track: &str) -> bool {
        let stream = StreamName { track: fold_name(track), rendition: None };
        self.registrations.get(&stream).is_some_and(|it| {
            !it.keyframe_requests.is_closed() && (it.may_pause || now < it.alive_until)
        })
    }

    fn allow_pauses(&mut self, stream: &StreamName) {
        if let Some(registration) = self.registrations.get_mut(stream) {
            registration.may_pause = true;
        }
    }

    /// A pause of the host is no silence of its publishers.
    pub fn record_pause(&mut self, now: MonotonicTime) {
        self.registrations.values_mut().for_each(|registration| registration.last_frame_at = now);
    }

    fn find_active_registration(
        &self,
        now: MonotonicTime,
        target: TrackTarget,
    ) -> Option<&Registration> {
        let stream = StreamName { track: target.track, rendition: target.rendition }.fold_names();
        (self.registrations.get(&stream))
            .filter(|registration| !registration.keyframe_requests.is_closed())
            .filter(|it| it.may_pause || now - it.last_frame_at < RESERVATION_TIMEOUT)
    }

    /// Returns the tracks of `host_name` that are not vacant, as `HOST/TRACK`.
    pub fn list_tracks(
        &self,
        now: MonotonicTime,
        manifest: &Manifest,
        host_name: &str,
    ) -> Vec<String> {
        let host = manifest.find_host(host_name);
        let tracks = manifest.tracks.values().filter(|track| {
            let target = || TrackTarget { track: track.local_name().to_owned(), rendition: None };
            Some(track.publisher) == host && !self.is_vacant(now, target())
        });
        tracks.map(|track| track.name.clone()).collect()
    }

    /// Returns whether the publisher of `target` has disconnected or stopped.
    pub fn is_vacant(&self, now: MonotonicTime, target: TrackTarget) -> bool {
        self.find_active_registration(now, target).is_none()
    }

    /// Returns whether the publisher of `target` has not stopped, and either replaced one of
    /// `protocol` that was still sending, or `protocol` is not authenticated.
    pub fn is_reserved(&self, now: MonotonicTime, target: TrackTarget, protocol: &str) -> bool {
        self.find_active_registration(now, target).is_some_and(|registration| {
            registration.replaced_protocol.as_deref() == Some(protocol)
                || !is_authenticated(protocol)
        })
    }

    pub fn request_keyframe(&self, track: String, rendition: Option<String>) {
        if let Some(registration) =
            self.registrations.get(&StreamName { track, rendition }.fold_names())
        {
            registration.keyframe_requests.send_replace(());
        }
    }
}

pub struct Publisher {
    host: HostHandle,
    stream: Arc<StreamName>,
    spelling: Arc<Mutex<StreamSpelling>>,
    keyframe_requests: watch::Receiver<()>,
    /// Those of the next frame.
    annotations: Mutex<FrameAnnotations>,
    /// Present if silent frames may be omitted.
    silence: Mutex<Option<SilenceDetector>>,
    inspector: Mutex<PictureInspector>,
    backlog: Option<SocketBacklog>,
    /// That of the encoder, such as `whip`. Empty for other sources.
    protocol: String,
    /// Whether the source keeps sending while its picture stands still.
    repeats_pictures: bool,
}

impl Publisher {
    /// Becomes the source of `track`, named without the host prefix, in place of any earlier
    /// one. The track need not be in the manifest yet.
    pub async fn open(
        host: &HostHandle,
        track: String,
        rendition: Option<String>,
    ) -> Result<Self, HostError> {
        Self::open_with_protocol(host, track, rendition, String::new()).await
    }

    pub(crate) async fn open_with_protocol(
        host: &HostHandle,
        track: String,
        rendition: Option<String>,
        protocol: String,
    ) -> Result<Self, HostError> {
        let requested = StreamName { track, rendition };
        let stream = Arc::new(requested.fold_names());
        let spelling =
            StreamSpelling { stored: requested.clone(), requested, manifest_version: None };
        let key = stream.clone();
        let keyframe_requests =
            host.call(move |state, now| state.publishers.register_publisher(now, key)).await?;
        Ok(Self {
            host: host.clone(),
            stream,
            spelling: Arc::new(Mutex::new(spelling)),
            keyframe_requests,
            annotations: Mutex::new(FrameAnnotations {
                starts_connection: true,
                ..Default::default()
            }),
            silence: Mutex::new((!protocol.is_empty()).then(SilenceDetector::default)),
            inspector: Mutex::default(),
            backlog: None,
            repeats_pictures: false,
            protocol,
        })
    }

    /// Declares that the frames come from a socket, in which they wait while the host is stalled.
    pub(crate) async fn register_socket(&mut self) -> Result<SocketBacklog, HostError> {
        let backlog = self.host.call(|state, _| state.stalls.register_socket()).await?;
        Ok(self.backlog.insert(backlog).clone())
    }

    pub(crate) fn set_ingest_annotations(&mut self, frame: &TrackFrame) {
        // The pattern names every field, so that a new one cannot be left out.
        let TrackFrame {
            added_delay,
            is_verified,
            stale_reference_age,
            is_recovery_point,
            quarter_turns,
            timestamp: _,
            keyframe: _,
            payload: _,
        } = *frame;
        let next = self.annotations.get_mut();
        (next.added_delay, next.quarter_turns) = (added_delay, quarter_turns);
        (next.is_recovery_point, next.stale_reference_age) =
            (is_recovery_point, stale_reference_age);
        next.capture_time =
            if is_verified { CaptureTime::Bounded } else { CaptureTime::Unverified };
    }

    /// See [`FrameAnnotations::is_opaque`].
    pub fn declare_opaque_payloads(&mut self) {
        self.annotations.get_mut().is_opaque = true;
    }

    /// Declares that a pause of the source is a fault, and no still picture.
    pub(crate) fn declare_repeated_pictures(&mut self) {
        self.repeats_pictures = true;
    }

    /// Sets by how much the capture of the next frames may precede their timestamps.
    pub(crate) fn set_timestamp_error(&mut self, error: Duration) {
        self.annotations.get_mut().added_delay = error;
    }

    /// Lets the host omit silent audio frames, as it does those of an encoder.
    pub fn enable_silence_gate(&mut self) {
        self.silence.get_mut().get_or_insert_default();
    }

    /// Returns false once another source has replaced this one.
    pub(crate) fn is_current(&self) -> bool {
        self.keyframe_requests.has_changed().is_ok()
    }

    /// Makes the next frame carry `gap`.
    pub(crate) fn record_loss(&mut self) {
        self.annotations.get_mut().follows_loss = true;
    }

    /// Records that the encoder sends, although the frame is not published.
    pub(crate) async fn record_withheld_frame(&self) -> Result<(), HostError> {
        let stream = self.stream.clone();
        if !self.is_current() {
            return Ok(());
        }
        self.host.call(move |state, now| state.publishers.record_withheld_frame(now, &stream)).await
    }

    /// Records that the encoder sends another stream.
    pub(crate) async fn record_activity(&self) -> Result<(), HostError> {
        let stream = self.stream.clone();
        if !self.is_current() {
            return Ok(());
        }
        self.host.call(move |state, now| state.publishers.record_activity(now, &stream)).await
    }

    fn annotate_frame(&self, payload: &[u8], metadata: PublishMetadata) -> FrameAnnotations {
        let mut next = self.annotations.lock();
        if let Some(format) = describe_format(payload, metadata.keyframe) {
            next.format = format;
        }
        // Ingest has examined its own frames.
        if self.protocol.is_empty() && !next.is_opaque {
            // The limit keeps differences of invalid timestamps from overflowing.
            let stated_us = metadata.timestamp_us.map(|it| it.0.min(1 << 61).cast_signed());
            let time_us = stated_us.unwrap_or_else(|| self.host.clock.now().0);
            let inspect = || self.inspector.lock().inspect_picture(time_us, payload);
            let picture = is_annex_b(payload).then(inspect).unwrap_or_default();
            next.is_recovery_point = picture.is_recovery_point;
            next.stale_reference_age = picture.stale_reference_age;
        }
        let follows_loss = std::mem::take(&mut next.follows_loss);
        let is_silent = !is_annex_b(payload)
            && self.silence.lock().as_mut().is_some_and(|it| it.detect_silence(payload));
        FrameAnnotations { follows_loss, is_silent, ..next.clone() }
    }

    /// An error loses only this frame, unless the publisher was replaced or the host has stopped.
    pub async fn publish_frame(
        &self,
        metadata: PublishMetadata,
        payload: Bytes,
    ) -> Result<PublishReceipt, HostError> {
        let mut annotations = self.annotate_frame(&payload, metadata);
        if metadata.timestamp_us.is_none() {
            annotations.capture_time = CaptureTime::Bounded;
        }
        let read_at = self.host.clock.now();
        // The media stage needs every frame, also one that is then too late to send.
        let result = loop {
            match self.submit_frame(metadata, payload.clone(), annotations.clone()).await? {
                Some(result) => break result,
                None => tokio::time::sleep(CLOCK_POLL_INTERVAL).await,
            }
            let now = self.host.clock.now();
            // The timestamps of ingest do not depend on the wait.
            if self.protocol.is_empty() {
                annotations.max_wait = now - read_at;
            }
            self.backlog.iter().for_each(|backlog| backlog.record_stall(read_at, now));
        };
        match result {
            // The frame has reached no stream, so the next one repeats its annotations.
            Err(
                PublishError::NotJoined
                | PublishError::UnknownTrack { .. }
                | PublishError::UnknownRendition { .. },
            ) => self.annotations.lock().follows_loss = true,
            _ => self.annotations.lock().starts_connection = false,
        }
        Ok(result?)
    }

    /// Returns `None` while the host verifies its clock after a pause, which takes at most 1 s.
    async fn submit_frame(
        &self,
        metadata: PublishMetadata,
        payload: Bytes,
        mut annotations: FrameAnnotations,
    ) -> Result<Option<Result<PublishReceipt, PublishError>>, HostError> {
        let stream = self.stream.clone();
        if !self.is_current() {
            let protocol = self.protocol.clone();
            self.host
                .call(move |state, now| state.publishers.reserve_stream(now, &stream, protocol))
                .await?;
            return Err(self.get_close_reason());
        }
        let (backlog, spelling) = (self.backlog.clone(), self.spelling.clone());
        let may_pause = self.protocol.is_empty()
            && !self.repeats_pictures
            && metadata.keyframe
            && !annotations.is_opaque
            && is_annex_b(&payload);
        let result = self.host.call(move |state, now| {
            if state.core.get_session_timestamp(now).is_none()
                && state.core.get_status(now).name.is_some()
            {
                return None;
            }
            state.publishers.record_frame(now, &stream);
            if may_pause {
                state.publishers.allow_pauses(&stream);
            }
            if let Some(backlog) = backlog {
                annotations.max_wait = backlog.get_max_wait(now);
            }
            let mut spelling = spelling.lock();
            let StreamName { track, rendition } = spelling.resolve_names(state, now);
            state.core.set_local_readers(state.published_frames.has_receivers());
            let result = state.core.publish_annotated_frame(
                now,
                track,
                rendition.as_deref(),
                metadata,
                &payload,
                &annotations,
            );
            state.publishers.record_result(now, &stream, result.as_ref().err());
            Some(result)
        });
        result.await
    }

    /// Waits until a subscriber needs a keyframe. Fails when the publisher is replaced or the
    /// host stops. Cancel safe.
    pub async fn wait_for_keyframe_request(&mut self) -> Result<(), HostError> {
        self.keyframe_requests.changed().await.map_err(|_| self.get_close_reason())
    }

    /// Returns whether a subscriber has needed a keyframe since the previous call.
    pub(crate) fn take_keyframe_request(&mut self) -> bool {
        self.keyframe_requests.borrow_and_update().has_changed()
    }

    fn get_close_reason(&self) -> HostError {
        if self.host.calls.is_closed() {
            HostError::Stopped
        } else {
            HostError::PublisherReplaced { track: self.spelling.lock().stored.track.clone() }
        }
    }
}
