//! The host state machine as its driver sees it.

mod incidents;
mod member;
mod proxy_client;
mod proxy_server;
mod rejection_repeater;
mod rejoin;
mod renewals;
mod restart_survey;
mod session_updates;
mod traversal;

use std::net::SocketAddr;
use std::time::Duration;

use trackmesh_protocol::control::{
    DirectorMessage, Hello, HelloIntent, HostMessage, InstanceId, ProcessHistory, Rejection,
};
use trackmesh_protocol::frame::PublishMetadata;
use trackmesh_protocol::ids::StreamId;
use trackmesh_protocol::keys::{PrivateKey, Secret};
use trackmesh_protocol::stage::StageResult;
use trackmesh_protocol::time::{MonotonicTime, SessionTimestamp};
use trackmesh_transport::{DatagramError, Transmit};

pub use self::incidents::INCIDENT_REVIEW_INTERVAL;
use self::incidents::IncidentMonitor;
use self::member::{Member, Outputs};
use self::rejection_repeater::decode_repetition;
use self::rejoin::EndedIncarnation;
pub use self::traversal::{Neighbor, Topology};
use crate::control::{DirectorPaths, compute_acknowledgement_bytes};
use crate::event::{EventSink, HostEvent};
use crate::publish::{FrameAnnotations, PublishError, PublishReceipt, SubmittedFrame};
use crate::signaling_budget::RedundancyBudget;
use crate::status::HostStatus;

/// The directors admit a first join whose start they cannot order with certainty. A process that is
/// fenced within this time of its first join therefore joins again, unless the other started later.
const REJOIN_PERIOD: Duration = Duration::from_secs(120);

#[derive(Clone, Debug)]
pub struct HostConfig {
    pub session: String,
    pub invitation: Secret,
    pub private_key: PrivateKey,
    pub instance: InstanceId,
    pub process_history: ProcessHistory,
    /// The UDP addresses at which peers reach this host.
    pub addresses: Vec<SocketAddr>,
    /// The most that the host sends, in IP bits per second. Without it, probes find the capacity.
    pub uplink_limit_bps: Option<u64>,
    /// The source of all ephemeral keys. It must be secret and fresh at each start.
    pub seed: [u8; 32],
    /// Emits `HostEvent::Trace`, with which the lab explains slow frames. It is off by default
    /// because it costs an event per frame and hop; see `journal/repair.md`.
    pub trace: bool,
}

impl HostConfig {
    /// Returns the rate that the host may use before it has probed its uplink.
    pub fn get_initial_uplink_bps(&self) -> u64 {
        self.uplink_limit_bps.unwrap_or(trackmesh_transport::INITIAL_UPLINK_BPS)
    }

    fn create_join_hello(&self) -> Hello {
        Hello {
            session: self.session.clone(),
            invitation: self.invitation.clone(),
            public_key: self.private_key.derive_public_key(),
            key_proof: self.private_key.derive_key_proof(&self.invitation),
            intent: HelloIntent::Join {
                nonce: derive_join_nonce(&self.seed),
                instance: self.instance,
                addresses: self.addresses.clone(),
            },
            retained: None,
            started_at: None,
            process_age_us: 0,
            process_history: self.process_history.clone(),
        }
    }
}

/// After each `handle_*` or `publish_frame` call, drain `poll_transmit`, `poll_event` and
/// `poll_director_message`, then set the timer from `poll_timeout`. `now` must not decrease.
pub struct HostCore {
    config: HostConfig,
    outputs: Outputs,
    /// `None` until the director has assigned an incarnation.
    member: Option<Member>,
    /// The last incarnation of this process that had applied a snapshot and has ended.
    previous: Option<EndedIncarnation>,
    rejoin_deadline: MonotonicTime,
    started_at: MonotonicTime,
    /// The greatest lower bound of `started_at` on the directors' clock.
    start_timestamp: Option<SessionTimestamp>,
    incidents: IncidentMonitor,
}

impl HostCore {
    pub fn new(config: HostConfig, now: MonotonicTime) -> Self {
        let events = EventSink { trace_enabled: config.trace, ..EventSink::default() };
        Self {
            incidents: IncidentMonitor::new(derive_join_nonce(&config.seed)),
            config,
            outputs: Outputs {
                director: DirectorPaths::new(now),
                events,
                redundancy_budget: RedundancyBudget::new(),
                is_exiting: false,
            },
            member: None,
            previous: None,
            rejoin_deadline: MonotonicTime::MAX,
            started_at: now,
            start_timestamp: None,
        }
    }

    /// `connect_duration` is the time that the successful attempt took.
    pub fn handle_director_connected(&mut self, now: MonotonicTime, connect_duration: Duration) {
        let mut hello = self.config.create_join_hello();
        if let Some(checkpoint) = self.member.as_ref().and_then(|member| member.checkpoint) {
            hello.intent = HelloIntent::Resume(checkpoint);
        } else {
            // After a restore, the repeated join gets another incarnation than the first attempt.
            self.member = None;
            hello.started_at = self.start_timestamp;
            hello.process_age_us = (now - self.started_at).as_micros() as u64;
            hello.retained = self.previous.as_ref().map(|previous| previous.state.clone());
        }
        self.outputs.director.direct.handle_connected(now, connect_duration, hello);
    }

    pub fn handle_director_disconnected(&mut self) {
        self.outputs.director.direct.handle_disconnected();
    }

    /// Call it while a message arrives in parts, so that a slow download is not taken for silence.
    pub fn handle_director_progress(&mut self, now: MonotonicTime) {
        self.outputs.director.direct.record_activity(now);
    }

    /// Records time that the caller's thread spent on this host instead of waiting. A host that
    /// runs out of it reports the rate that it can send as its uplink.
    pub fn record_busy_time(&mut self, duration: std::time::Duration) {
        if let Some(member) = &mut self.member {
            member.reporter.cpu_capacity.record_busy_time(duration);
        }
    }

    pub fn handle_director_message(&mut self, now: MonotonicTime, message: DirectorMessage) {
        self.outputs.director.direct.handle_message(now, &message);
        self.charge_director_bytes(compute_acknowledgement_bytes(&message));
        if let DirectorMessage::Welcome { timestamp, .. }
        | DirectorMessage::Pong { timestamp, .. } = message
        {
            let start_us = timestamp.0.saturating_add_signed(self.started_at.0 - now.0);
            self.start_timestamp = self.start_timestamp.max(Some(SessionTimestamp(start_us)));
            self.rejoin_deadline = self.rejoin_deadline.min(now + REJOIN_PERIOD);
        }
        if let DirectorMessage::Update { timestamp, .. } = message
            && self.member.as_ref().is_some_and(|it| it.clock.has_missed_step(now, timestamp))
        {
            self.outputs.director.direct.schedule_ping(now);
        }
        match message {
            DirectorMessage::Rejected(rejection) => return self.handle_rejection(now, rejection),
            DirectorMessage::IncidentsSaved { through } => {
                return self.incidents.outbox.record_acknowledgement(through);
            }
            _ if self.previous.as_ref().is_some_and(|ended| ended.is_reverted_by(&message)) => {
                self.outputs.events.counters.malformed_messages += 1;
                return self.handle_rejection(now, Rejection::Expired);
            }
            DirectorMessage::Welcome { host, incarnation, timestamp } if self.member.is_none() => {
                let min_timestamp = self.previous.iter().map(|ended| ended.get_min_timestamp(now));
                let timestamp = min_timestamp.fold(timestamp, SessionTimestamp::max);
                let mut member = Member::new(&self.config, host, incarnation, timestamp, now);
                self.previous.iter().for_each(|ended| ended.pass_state(&mut member));
                self.member = Some(member);
            }
            _ => {}
        }
        if let Some(member) = &mut self.member
            && member.handle_director_message(&mut self.outputs, now, message).is_err()
        {
            self.outputs.events.counters.malformed_messages += 1;
            self.outputs.disconnect_director();
        }
    }

    /// Replaces `HostConfig::uplink_limit_bps` of a relay node.
    pub fn set_uplink_limit(&mut self, now: MonotonicTime, limit_bps: u64) {
        self.config.uplink_limit_bps = Some(limit_bps);
        if let Some(member) = &mut self.member {
            member.endpoint.set_uplink_limit(Some(limit_bps));
            member.reporter.request_report(now);
        }
    }

    /// Makes the next `handle_timeout` send a measurement.
    pub fn request_report(&mut self, now: MonotonicTime) {
        if let Some(member) = &mut self.member {
            member.reporter.request_report(now);
        }
    }

    fn handle_rejection(&mut self, now: MonotonicTime, rejection: Rejection) {
        match rejection {
            Rejection::Unavailable(_) => {}
            Rejection::Expired => self.end_incarnation(now),
            Rejection::Fenced(_) if now < self.rejoin_deadline => self.end_incarnation(now),
            rejection => {
                self.member.iter().for_each(|member| member.report_exit(&mut self.outputs));
                return self.outputs.events.push_event(HostEvent::Rejected(rejection));
            }
        }
        self.outputs.disconnect_director();
    }

    /// Makes the next connection join as a new incarnation.
    fn end_incarnation(&mut self, now: MonotonicTime) {
        let ended = self.member.as_ref().and_then(|member| EndedIncarnation::new(now, member));
        self.previous = ended.or(self.previous.take());
        (self.member, self.outputs.director.proxied) = (None, None);
        self.config.seed = derive_next_seed(&self.config.seed);
    }

    /// A message waits only while it would exceed the uplink limit, and then precedes all datagrams.
    pub fn poll_director_message(&mut self) -> Option<HostMessage> {
        let ip_bytes = self.outputs.director.direct.get_next_ip_bytes();
        if let Some(member) = &mut self.member
            && !self.outputs.is_exiting
            && !member.endpoint.reserve_external_bytes(ip_bytes)
        {
            return None;
        }
        let message = self.outputs.director.direct.poll_message()?;
        self.charge_director_bytes(ip_bytes);
        Some(message)
    }

    fn charge_director_bytes(&mut self, ip_bytes: usize) {
        if let Some(member) = &mut self.member {
            member.endpoint.charge_external_bytes(ip_bytes);
        }
    }

    /// Returns an error if `datagram` is malformed or not authentic. Its only effect is then that a
    /// rejected host at `source` gets its rejection again.
    pub fn handle_datagram(
        &mut self,
        now: MonotonicTime,
        source: SocketAddr,
        datagram: &[u8],
    ) -> Result<(), DatagramError> {
        let Some(member) = &mut self.member else { return Ok(()) };
        let repetition = decode_repetition(datagram);
        let keys = &member.proxy_client.keys.rejections;
        if let Some(rejection) = repetition.as_ref().and_then(|it| keys.open_envelope(it)) {
            self.handle_rejection(now, rejection);
            return Ok(());
        }
        let result = member.endpoint.handle_datagram(now, source, datagram);
        if result.is_err()
            && repetition.is_none()
            && let Some(reply) = member.rejection_repeater.create_reply(now, source)
        {
            member.endpoint.send_raw_datagram(source, reply);
        }
        member.process_transport_events(&mut self.outputs, now);
        if let Some(rejection) = member.proxy_client.rejection.take() {
            self.handle_rejection(now, rejection);
        }
        result
    }

    /// Handles `message` as if the transport had received and authenticated it.
    #[cfg(fuzzing)]
    pub fn inject_peer_message(
        &mut self,
        now: MonotonicTime,
        message: &trackmesh_transport::InboundMessage,
    ) {
        if let Some(member) = &mut self.member {
            member.handle_peer_message(&mut self.outputs, now, message);
        }
    }

    /// Drain the socket first, so that a local stall does not look like a peer's silence.
    pub fn handle_timeout(&mut self, now: MonotonicTime) {
        if let Some(member) = &mut self.member {
            member.handle_timeout(&mut self.outputs, now);
        }
        if self.outputs.director.direct.handle_timeout(now) {
            self.outputs.disconnect_director();
        }
    }

    pub fn poll_timeout(&self) -> MonotonicTime {
        let member_timeout = self.member.as_ref().map_or(MonotonicTime::MAX, Member::poll_timeout);
        member_timeout.min(self.outputs.director.direct.poll_timeout())
    }

    /// Appends datagrams for one destination to `buffer`.
    pub fn poll_transmit(&mut self, now: MonotonicTime, buffer: &mut Vec<u8>) -> Option<Transmit> {
        let member = self.member.as_mut()?;
        member.flush_proxied_connection(&mut self.outputs, now);
        let transmit = member.endpoint.poll_transmit(now, buffer)?;
        member.process_transport_events(&mut self.outputs, now);
        Some(transmit)
    }

    pub fn poll_event(&mut self) -> Option<HostEvent> {
        self.outputs.events.pop_event().inspect(|event| self.incidents.freezes.record_event(event))
    }

    /// Publishes one frame of this host's `track`, named without the host prefix.
    pub fn publish_frame(
        &mut self,
        now: MonotonicTime,
        track: &str,
        rendition: Option<&str>,
        metadata: PublishMetadata,
        payload: &[u8],
    ) -> Result<PublishReceipt, PublishError> {
        let annotations = &FrameAnnotations::default();
        self.publish_annotated_frame(now, track, rendition, metadata, payload, annotations)
    }

    pub fn publish_annotated_frame(
        &mut self,
        now: MonotonicTime,
        track: &str,
        rendition: Option<&str>,
        metadata: PublishMetadata,
        payload: &[u8],
        annotations: &FrameAnnotations,
    ) -> Result<PublishReceipt, PublishError> {
        let member = self
            .member
            .as_mut()
            .filter(|member| member.checkpoint.is_some())
            .ok_or(PublishError::NotJoined)?;
        let Some(session_time) = member.clock.get_verified_timestamp(now) else {
            member.publisher.record_input_loss(track, rendition);
            return Err(PublishError::NotJoined);
        };
        let is_held = member.restart_survey.as_ref().is_some_and(|survey| survey.holds_frames(now));
        let frame = SubmittedFrame {
            track,
            rendition,
            metadata,
            payload,
            annotations,
            session_time,
            clock_lead: Duration::from_micros(member.clock.get_lead_us(now).max(0).cast_unsigned()),
            clock_step: (now - member.clock.last_step.0, member.clock.last_step.1),
            time_since_join: now - member.joined_at,
            is_held,
        };
        member.publish_frame(&mut self.outputs, now, &frame)
    }

    /// Tells the crew that an encoder's connection was refused. `reason` must hold no address.
    pub fn report_refused_input(&mut self, reason: String) {
        if let Some(member) = &mut self.member {
            member.encoder_monitor.refused_input = Some(reason);
        }
    }

    /// Takes the result of the `HostEvent::StageJob` with `input` and `timestamp`.
    pub fn handle_stage_result(
        &mut self,
        now: MonotonicTime,
        input: StreamId,
        timestamp: SessionTimestamp,
        result: StageResult,
    ) {
        if let Some(member) = &mut self.member {
            let (mut links, relay, publisher) = member.split_media_path(&mut self.outputs, now);
            publisher.handle_stage_result(&mut links, relay, input, timestamp, result);
            member.report_adopted_routes(&mut self.outputs);
        }
    }

    /// Sets whether published frames cause `HostEvent::FramePublished`. Call it before each frame.
    pub fn set_local_readers(&mut self, has_local_readers: bool) {
        if let Some(member) = &mut self.member {
            member.publisher.has_local_readers = has_local_readers;
        }
    }

    /// Asks the media stage for a full-quality keyframe of this host's `track`, named without the
    /// host prefix. Returns false if the track's encoder must be asked too.
    pub fn request_stage_keyframe(&mut self, track: &str) -> bool {
        self.member.as_mut().is_some_and(|member| member.publisher.request_stage_keyframe(track))
    }

    /// As [`Self::request_stage_keyframe`]. With `may_replace_source`, the stage provides the keyframe
    /// also if its pictures must then replace the encoder's for all subscribers.
    pub fn request_recording_keyframe(&mut self, track: &str, may_replace_source: bool) -> bool {
        let publisher = self.member.as_mut().map(|member| &mut member.publisher);
        publisher.is_some_and(|it| it.request_recording_keyframe(track, may_replace_source))
    }

    /// Tells the readers of this host's video tracks that their latest pictures are still current.
    /// `has_live_source` gets the name of each idle track, without the host prefix.
    pub fn announce_still_pictures(
        &mut self,
        now: MonotonicTime,
        has_live_source: impl Fn(&str) -> bool,
    ) {
        if let Some(member) = &mut self.member
            && let Some(session_time) = member.clock.get_verified_timestamp(now)
        {
            let (mut links, _, publisher) = member.split_media_path(&mut self.outputs, now);
            publisher.announce_still_pictures(&mut links, session_time, has_live_source);
        }
    }

    /// Asks a director for the edits of the received tracks that have stopped. Call it several times a
    /// second while a reader may hold pictures. `was_still` tells, by `HOST/TRACK`, that the reports of a
    /// still picture have just stopped.
    pub fn query_held_pictures(&mut self, now: MonotonicTime, was_still: impl Fn(&str) -> bool) {
        if let Some(member) = &mut self.member
            && let Some(session_time) = member.clock.get_verified_timestamp(now)
            && member.relay.delivery.edit_logs.held_pictures.admit_query(now)
        {
            member.relay.delivery.prune_held_picture_edits();
            let pictures =
                member.relay.delivery.list_held_pictures(member.host, session_time, was_still);
            let held_edits = &mut member.relay.delivery.edit_logs.held_pictures.edits;
            held_edits.retain(|held| pictures.iter().any(|(track, _)| *track == held.track));
            if !pictures.is_empty() {
                self.outputs.director.send_message(HostMessage::HeldPictures(pictures));
            }
        }
    }

    /// Asks the publisher of the subscribed `track`, named `HOST/TRACK`, for a keyframe.
    pub fn request_keyframe(&mut self, _now: MonotonicTime, track: &str) {
        if let Some(member) = &mut self.member {
            member.relay.delivery.request_keyframe(track);
        }
    }

    /// Hands this host's children over to their backups, then emits `HostEvent::Left`.
    pub fn begin_leave(&mut self, now: MonotonicTime) {
        match &mut self.member {
            Some(member) => member.begin_leave(&mut self.outputs, now),
            None => self.outputs.events.push_event(HostEvent::Left),
        }
    }

    /// Returns `None` until the host has joined, and for up to 1 s after a pause of over 500 ms.
    pub fn get_session_timestamp(&self, now: MonotonicTime) -> Option<SessionTimestamp> {
        self.member.as_ref()?.clock.get_verified_timestamp(now)
    }

    pub fn get_status(&self, now: MonotonicTime) -> HostStatus {
        let joined_member = self.member.as_ref().filter(|member| member.checkpoint.is_some());
        HostStatus {
            session: self.config.session.clone(),
            director_connected: self.outputs.director.direct.is_established(),
            director_proxy: (self.outputs.director.get_responsive_proxy(now))
                .and_then(|proxied| joined_member?.manifest.hosts.get(&proxied.proxy))
                .map(|host| host.name.clone()),
            uplink_limit_bps: self
                .member
                .as_ref()
                .map_or(self.config.get_initial_uplink_bps(), |member| {
                    member.endpoint.get_uplink_limit_bps()
                }),
            recording: self.incidents.recording.clone(),
            counters: self.outputs.events.counters,
            ..joined_member.map(|member| member.get_status(now)).unwrap_or_default()
        }
    }
}

/// Each incarnation needs its own join nonce and ephemeral keys.
fn derive_next_seed(seed: &[u8; 32]) -> [u8; 32] {
    let tag = ring::hmac::sign(&ring::hmac::Key::new(ring::hmac::HMAC_SHA256, seed), b"next seed");
    *tag.as_ref().first_chunk().expect("SHA-256 has 32 bytes")
}

/// The nonce is sent to the director, so it must reveal nothing of `seed`.
fn derive_join_nonce(seed: &[u8; 32]) -> u64 {
    let digest = ring::digest::digest(&ring::digest::SHA256, seed);
    u64::from_le_bytes(*digest.as_ref().first_chunk().expect("SHA-256 has 32 bytes"))
}
