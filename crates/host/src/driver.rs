//! The task that feeds the host core its inputs and carries out its outputs.

use std::collections::HashMap;
use std::ops::ControlFlow;
use std::pin::pin;
use std::sync::Arc;
use std::time::Duration;

use tokio::sync::{broadcast, mpsc, watch};
use tokio::time::sleep_until;
use trackmesh_host_core::{
    DatagramError, DeliveredFrame, EARLY_LANE_COUNT, HostConfig, HostCore, HostEvent,
    decode_tunnel_address,
};
use trackmesh_protocol::control::Rejection;
use trackmesh_protocol::frame::TrackEdits;
use trackmesh_protocol::manifest::Manifest;
use trackmesh_protocol::time::{MonotonicTime, SessionTimestamp};
use trackmesh_support::WarningThrottle;
use trackmesh_support::stun::is_stun_datagram;

use crate::backlog::StallDetector;
use crate::batching::{BATCH_INTERVAL, BatchSchedule};
use crate::busy_time::BusyTimer;
use crate::clock::Clock;
use crate::director_link::{DirectorLink, LinkEvent};
use crate::exit_record::ExitRecord;
use crate::handle::{EditsInForce, HostHandle};
use crate::network::{Discovery, Traversal, TunnelEvent, TunnelRecipients};
use crate::publisher::PublisherRegistry;
use crate::socket::MediaSocket;
use crate::stage::{StageCommand, StageSupervisor};
use crate::trace::TraceWriter;

const CALL_QUEUE_LENGTH: usize = 64;
/// More than the socket buffer holds, and finite so that a flood cannot starve the timers.
const MAX_DATAGRAMS_PER_ITERATION: usize = 8192;
/// After a longer iteration the timer may be due again, so the driver yields to other sessions.
const MAX_UNINTERRUPTED_TIME: Duration = Duration::from_millis(1);

/// A function that a [`HostHandle`] runs on the driver's task.
pub type Call = Box<dyn FnOnce(&mut HostState, MonotonicTime) + Send>;

/// What a [`Call`] may access.
pub struct HostState {
    pub core: HostCore,
    /// `None` until the host has joined.
    pub manifest: Option<Arc<Manifest>>,
    pub manifests: Feed<Arc<Manifest>, 256>,
    /// Holds one delivery deadline of frames at 5,000 frames a second.
    pub frames: Feed<Arc<DeliveredFrame>, 2048>,
    /// The audio frames that have overtaken a missing one.
    pub early_frames: [Feed<Arc<DeliveredFrame>, 256>; EARLY_LANE_COUNT],
    /// The full-quality frames that this host publishes.
    pub published_frames: Feed<Arc<DeliveredFrame>, 256>,
    pub publishers: PublisherRegistry,
    pub stalls: StallDetector,
    /// By `HOST/TRACK`, the timestamp of each rendition's picture, and when its publisher last said that it is current.
    pub still_pictures: HashMap<String, Vec<(SessionTimestamp, MonotonicTime)>>,
}

impl HostState {
    /// See [`HostCore::query_held_pictures`].
    pub fn query_held_pictures(&mut self, now: MonotonicTime) {
        self.core.query_held_pictures(now, |track| {
            let latest = self.still_pictures.get(track).and_then(|pictures| pictures.first());
            latest.is_some_and(|(_, time)| STALE_STILL_PICTURE_AGES.contains(&(now - *time)))
        });
    }
}

/// From a missed report of a still picture to the end of its hold time.
const STALE_STILL_PICTURE_AGES: std::ops::Range<Duration> =
    Duration::from_millis(700)..Duration::from_secs(4);

/// A broadcast channel that is allocated for its first receiver. A receiver that falls
/// `CAPACITY` values behind loses the oldest ones, and never delays the sender.
pub struct Feed<T, const CAPACITY: usize>(Option<broadcast::Sender<T>>);

impl<T: Clone, const CAPACITY: usize> Feed<T, CAPACITY> {
    pub fn subscribe(&mut self) -> broadcast::Receiver<T> {
        self.0.get_or_insert_with(|| broadcast::Sender::new(CAPACITY)).subscribe()
    }

    pub fn has_receivers(&self) -> bool {
        self.0.is_some()
    }

    pub fn send(&mut self, value: T) {
        self.0.take_if(|sender| sender.send(value).is_err());
    }
}

pub struct Driver {
    state: HostState,
    clock: Clock,
    socket: MediaSocket,
    traversal: Traversal,
    schedule: BatchSchedule,
    director: DirectorLink,
    calls: mpsc::Receiver<Call>,
    edits: watch::Sender<EditsInForce>,
    stages: StageSupervisor,
    trace: Option<TraceWriter>,
    transmit_buffer: Vec<u8>,
    version_warnings: WarningThrottle,
}

enum Input {
    Director(LinkEvent),
    Call(Call),
    Tunnel(TunnelEvent),
    DatagramOrTimeout,
}

type Exit = Result<(), Rejection>;

impl Driver {
    pub fn new(
        config: HostConfig,
        socket: MediaSocket,
        discovery: Option<Discovery>,
        director: DirectorLink,
        trace: Option<TraceWriter>,
        clock: Clock,
        stage_command: Option<StageCommand>,
    ) -> (Self, HostHandle) {
        let traversal = Traversal::new(clock, &config, socket.local_address, discovery);
        let state = HostState {
            core: HostCore::new(config, clock.now()),
            manifest: None,
            manifests: Feed(None),
            frames: Feed(None),
            early_frames: std::array::from_fn(|_| Feed(None)),
            published_frames: Feed(None),
            publishers: PublisherRegistry::default(),
            stalls: StallDetector::new(clock.now()),
            still_pictures: HashMap::new(),
        };
        let (sender, calls) = mpsc::channel(CALL_QUEUE_LENGTH);
        let (edits, edit_receiver) = watch::channel(EditsInForce::new());
        let schedule = BatchSchedule::new(BATCH_INTERVAL, clock.now());
        let driver = Self {
            state,
            clock,
            socket,
            traversal,
            schedule,
            director,
            calls,
            edits,
            stages: StageSupervisor::new(stage_command, sender.clone()),
            trace,
            transmit_buffer: vec![],
            version_warnings: WarningThrottle::default(),
        };
        (driver, HostHandle::new(sender, edit_receiver, clock))
    }

    /// Takes this host's tunnels from a listener that other hosts share. Call it before `run`.
    pub fn accept_shared_tunnels(&mut self, recipients: &TunnelRecipients) {
        self.traversal.tunnels.share_listener(recipients);
    }

    /// Runs until the host has left or the director has rejected it.
    pub async fn run(mut self, mut exit_record: ExitRecord) -> Exit {
        let mut timer = pin!(sleep_until(self.clock.to_instant(MonotonicTime::MAX)));
        loop {
            let timeout = self.state.core.poll_timeout().min(self.traversal.poll_timeout());
            let wake_time = self.schedule.get_wake_time(timeout);
            let deadline = self.clock.to_instant(wake_time);
            if timer.deadline() != deadline {
                timer.as_mut().reset(deadline);
            }
            let input = tokio::select! {
                biased;
                event = self.director.receive_event() => Input::Director(event),
                Some(call) = self.calls.recv() => Input::Call(call),
                Some(event) = self.traversal.tunnels.receive_event() => Input::Tunnel(event),
                () = self.socket.wait_readable() => Input::DatagramOrTimeout,
                () = &mut timer => Input::DatagramOrTimeout,
            };
            let (woken_at, busy_timer) = (self.clock.now(), BusyTimer::start());
            self.receive_datagrams();
            self.handle_input(input, wake_time);
            exit_record.has_joined |= self.state.manifest.is_some();
            if let ControlFlow::Break(exit) = self.flush_outputs() {
                self.director.close().await;
                return exit;
            }
            let is_long = self.clock.now() - woken_at > MAX_UNINTERRUPTED_TIME;
            let busy_time = busy_timer.finish(is_long && self.socket.is_shared()).await;
            self.state.core.record_busy_time(busy_time);
        }
    }

    fn receive_datagrams(&mut self) {
        let now = self.clock.now();
        let mut datagram_count = 0;
        self.socket.receive_datagrams(MAX_DATAGRAMS_PER_ITERATION, |instant, source, datagram| {
            datagram_count += 1;
            let now = self.clock.to_monotonic_time(instant);
            if is_stun_datagram(datagram) {
                self.traversal.handle_stun_datagram(now, source, datagram);
            } else if let Err(error) = self.state.core.handle_datagram(now, source, datagram) {
                if matches!(error, DatagramError::UnsupportedVersion { .. })
                    && self.version_warnings.admit_warning()
                {
                    tracing::warn!(%error, "a peer seems to run another release of trackmesh");
                } else {
                    tracing::trace!(%source, %error, "datagram discarded");
                }
            }
        });
        self.schedule.record_read(now, datagram_count);
        if let Err(error) = self.socket.set_notifications(!self.schedule.is_polling()) {
            tracing::debug!(%error, "cannot register the UDP socket; reading it on timeouts");
        }
    }

    fn handle_input(&mut self, input: Input, wake_time: MonotonicTime) {
        let now = self.clock.now();
        self.state.stalls.record_run(now, wake_time);
        if self.state.stalls.has_just_resumed(now) {
            self.state.publishers.record_pause(now);
        }
        let core = &mut self.state.core;
        match input {
            Input::Director(LinkEvent::Connected(duration)) => {
                core.handle_director_connected(now, duration)
            }
            Input::Director(LinkEvent::Message(message)) => {
                core.handle_director_message(now, message)
            }
            Input::Director(LinkEvent::Progress) => core.handle_director_progress(now),
            Input::Director(LinkEvent::Disconnected) => core.handle_director_disconnected(),
            Input::Call(call) => call(&mut self.state, now),
            Input::Tunnel(event) => self.traversal.handle_tunnel_event(now, event, core),
            Input::DatagramOrTimeout => {}
        }
        self.update_paths(now);
        if now >= self.state.core.poll_timeout() {
            self.state.core.handle_timeout(now);
            self.update_paths(now);
        }
    }

    fn update_paths(&mut self, now: MonotonicTime) {
        self.traversal.update_paths(now, &mut self.state.core, &self.socket, &mut self.director);
    }

    fn flush_outputs(&mut self) -> ControlFlow<Exit> {
        let buffer = &mut self.transmit_buffer;
        let now = self.clock.now();
        while let Some(transmit) = self.state.core.poll_transmit(now, buffer) {
            let (contents, segment_size) = (&buffer[transmit.range], transmit.segment_size);
            match decode_tunnel_address(transmit.destination) {
                None => self.socket.send_datagrams(transmit.destination, contents, segment_size),
                Some(peer) => self.traversal.tunnels.send_datagrams(peer, contents, segment_size),
            }
            buffer.clear();
        }
        while let Some(message) = self.state.core.poll_director_message() {
            self.director.send_message(message);
        }
        while let Some(event) = self.state.core.poll_event() {
            self.handle_event(event)?;
        }
        if let Some(trace) = &mut self.trace {
            trace.flush_if_due(now);
        }
        ControlFlow::Continue(())
    }

    fn handle_event(&mut self, event: HostEvent) -> ControlFlow<Exit> {
        let state = &mut self.state;
        match event {
            HostEvent::Joined { name, incarnation } => {
                tracing::info!(name, incarnation = incarnation.0, "joined the session");
                self.edits.send_modify(EditsInForce::clear);
            }
            HostEvent::ManifestApplied(manifest) => {
                self.stages.retain_tracks(&manifest);
                state.still_pictures.retain(|name, _| manifest.find_track(name).is_some());
                state.manifest = Some(manifest.clone());
                state.manifests.send(manifest);
            }
            HostEvent::Frame(frame) => state.frames.send(Arc::new(frame)),
            HostEvent::EarlyFrame { lane, frame } => state.early_frames[lane].send(Arc::new(frame)),
            HostEvent::FramePublished(frame) => state.published_frames.send(Arc::new(frame)),
            HostEvent::StageJob { input, job } => self.stages.submit_job(input, job),
            HostEvent::StillPicture { sender, track, timestamp } => {
                let track = state.manifest.as_ref().and_then(|it| it.tracks.get(&track));
                if let Some(track) = track.filter(|track| track.publisher == sender) {
                    let pictures = state.still_pictures.entry(track.name.clone()).or_default();
                    pictures.retain(|(other, _)| *other != timestamp);
                    pictures.truncate(track.list_renditions().len());
                    pictures.insert(0, (timestamp, self.clock.now()));
                }
            }
            HostEvent::EditsChanged(TrackEdits { track, edits }) => {
                self.edits.send_modify(|tracks| {
                    if edits.is_empty() {
                        tracks.remove(&track);
                    } else {
                        tracks.insert(track, edits);
                    }
                });
            }
            HostEvent::KeyframeRequested { track, rendition } => {
                state.publishers.request_keyframe(track, rendition)
            }
            HostEvent::DirectorUnresponsive => self.director.disconnect(),
            HostEvent::Trace(event) => {
                if let Some(trace) = &mut self.trace {
                    trace.write_event(event);
                }
            }
            HostEvent::Rejected(rejection) => return ControlFlow::Break(Err(rejection)),
            HostEvent::Left => return ControlFlow::Break(Ok(())),
        }
        ControlFlow::Continue(())
    }
}
