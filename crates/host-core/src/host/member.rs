//! One incarnation of a host in its session: connects transport, relay, publisher and reports.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use trackmesh_protocol::control::{Checkpoint, FinalTimestamps, HostReport, Peer, RetainedEdits};
use trackmesh_protocol::ids::{HostId, Incarnation, RouteId};
use trackmesh_protocol::limits::DELIVERY_DEADLINE;
use trackmesh_protocol::manifest::Manifest;
use trackmesh_protocol::measurement::{HostMeasurement, LinkMeasurement};
use trackmesh_protocol::time::{MonotonicTime, SessionTimestamp};
use trackmesh_transport::{Endpoint, EndpointConfig, InboundMessage, TransportEvent};

use super::HostConfig;
use super::proxy_client::ProxyClient;
use super::proxy_server::ReturnPaths;
use super::rejection_repeater::RejectionRepeater;
use super::renewals::Renewals;
use super::restart_survey::RestartSurvey;
use crate::control::{
    DecisionQueue, DirectorPaths, EncoderMonitor, ObservedAddresses, Reporter, SessionClock,
};
use crate::delivery::KeyframeRequest;
use crate::event::{EventSink, HostEvent, TraceEvent};
use crate::links::{Links, to_microseconds_u32};
use crate::message::{Keyring, Observation, PeerMessage, Signal, decode_message};
use crate::publish::{PublishError, PublishReceipt, Publisher, SubmittedFrame};
use crate::relay::Relay;
use crate::signaling_budget::RedundancyBudget;
use crate::status::{HostStatus, PeerStatus};

/// How long a leaving host keeps forwarding, so that its children reach their backups.
const HANDOVER_TIME: Duration = Duration::from_millis(400);
/// A timeout that is later than this may follow a short jump of the clock, so the host asks for the time.
const MAX_TIMEOUT_DELAY: Duration = Duration::from_millis(50);
const ADDRESS_REPORT_INTERVAL: Duration = Duration::from_secs(1);

/// The queues that the driver drains.
pub(super) struct Outputs {
    pub director: DirectorPaths,
    pub events: EventSink,
    pub redundancy_budget: RedundancyBudget,
    /// The last message to the director is queued, and cannot wait for the uplink limit.
    pub is_exiting: bool,
}

impl Outputs {
    /// Makes the driver connect to the next replica.
    pub fn disconnect_director(&mut self) {
        self.director.direct.handle_disconnected();
        self.events.push_event(HostEvent::DirectorUnresponsive);
    }
}

pub(super) struct Member {
    pub host: HostId,
    pub incarnation: Incarnation,
    /// The first incarnation of this process.
    pub first_incarnation: Incarnation,
    /// The greatest timestamp that this process sent under incarnations that have ended.
    pub ended_sent_through: Option<SessionTimestamp>,
    /// The edits of earlier incarnations, for each track that no later manifest has had.
    pub lost_tracks: BTreeMap<String, RetainedEdits>,
    /// `None` until the first snapshot.
    pub checkpoint: Option<Checkpoint>,
    /// When the first snapshot was applied.
    pub joined_at: MonotonicTime,
    pub manifest: Arc<Manifest>,
    pub peers: BTreeMap<HostId, Peer>,
    /// The joined hosts to which this host may not link.
    pub hidden_peers: BTreeSet<HostId>,
    /// Whether a peer or a link has changed since `HostCore::take_topology`.
    pub has_topology_change: bool,
    pub endpoint: Endpoint,
    pub relay: Relay,
    pub publisher: Publisher,
    pub restart_survey: Option<RestartSurvey>,
    pub clock: SessionClock,
    pub reporter: Reporter,
    pub decisions: DecisionQueue,
    pub encoder_monitor: EncoderMonitor,
    pub proxy_client: ProxyClient,
    pub return_paths: ReturnPaths,
    pub rejection_repeater: RejectionRepeater,
    pub renewals: Renewals,
    /// Whether the update that is being applied has ended an incarnation.
    pub has_unreported_fence: bool,
    pub addresses: ObservedAddresses,
    reported_route_id: Option<RouteId>,
    next_address_report_at: MonotonicTime,
    leave_at: MonotonicTime,
    /// The next periodic timeout, as of the latest one. The other deadlines can move into the past.
    timeout_due_at: MonotonicTime,
}

impl Member {
    pub fn new(
        config: &HostConfig,
        host: HostId,
        incarnation: Incarnation,
        timestamp: SessionTimestamp,
        now: MonotonicTime,
    ) -> Self {
        let endpoint_config = EndpointConfig {
            host,
            incarnation,
            private_key: config.private_key.clone(),
            session: config.session.clone(),
            uplink_limit_bps: config.uplink_limit_bps,
            seed: config.seed,
        };
        let keyring = Keyring::new(config.private_key.clone(), &config.session, &config.seed);
        Self {
            host,
            incarnation,
            first_incarnation: incarnation,
            ended_sent_through: None,
            lost_tracks: BTreeMap::new(),
            checkpoint: None,
            joined_at: now,
            manifest: Arc::default(),
            peers: BTreeMap::new(),
            hidden_peers: BTreeSet::new(),
            has_topology_change: false,
            endpoint: Endpoint::new(endpoint_config, now),
            relay: Relay::new(now, keyring),
            restart_survey: RestartSurvey::new(incarnation, now),
            publisher: Publisher::new(host, incarnation, timestamp),
            clock: SessionClock::new(now, timestamp),
            reporter: Reporter::new(now),
            decisions: DecisionQueue::new(now, config.get_initial_uplink_bps()),
            encoder_monitor: EncoderMonitor::default(),
            proxy_client: ProxyClient::new(now, config.create_join_hello(), host, incarnation),
            return_paths: ReturnPaths::new(),
            rejection_repeater: RejectionRepeater::default(),
            renewals: Renewals::default(),
            has_unreported_fence: false,
            addresses: ObservedAddresses::new(config.addresses.clone()),
            reported_route_id: None,
            next_address_report_at: now,
            leave_at: MonotonicTime::MAX,
            timeout_due_at: now,
        }
    }

    pub fn get_revision(&self) -> Option<u64> {
        self.checkpoint.map(|checkpoint| checkpoint.revision)
    }

    /// Borrows the parts of the media path separately.
    pub fn split_media_path<'a>(
        &'a mut self,
        outputs: &'a mut Outputs,
        now: MonotonicTime,
    ) -> (Links<'a>, &'a mut Relay, &'a mut Publisher) {
        let links = Links {
            now,
            local_host: self.host,
            endpoint: &mut self.endpoint,
            events: &mut outputs.events,
            redundancy_budget: &mut outputs.redundancy_budget,
        };
        (links, &mut self.relay, &mut self.publisher)
    }

    pub fn publish_frame(
        &mut self,
        outputs: &mut Outputs,
        now: MonotonicTime,
        frame: &SubmittedFrame,
    ) -> Result<PublishReceipt, PublishError> {
        let (mut links, relay, publisher) = self.split_media_path(outputs, now);
        let result = publisher.publish_frame(&mut links, relay, frame);
        self.encoder_monitor.record_frame(now, frame, result.as_ref().err());
        self.report_adopted_routes(outputs);
        result
    }

    pub fn process_transport_events(&mut self, outputs: &mut Outputs, now: MonotonicTime) {
        let mut has_link_change = false;
        while let Some(event) = self.endpoint.poll_event() {
            has_link_change |=
                !matches!(event, TransportEvent::Message(_) | TransportEvent::MessageSent { .. });
            if let TransportEvent::LinkEstablished {
                peer,
                incarnation: Incarnation(number @ 2..),
            } = event
            {
                let (mut links, relay, _) = self.split_media_path(outputs, now);
                let ended = Incarnation(number - 1);
                let timestamp = (relay.delivery.find_newest_timestamp(peer, ended))
                    .max(relay.delivery.find_earlier_timestamp(peer, ended));
                links.send_observation(peer, Observation::Timestamp(timestamp));
            }
            match event {
                TransportEvent::Message(message) => {
                    self.handle_peer_message(outputs, now, &message)
                }
                TransportEvent::MessageSent { peer, body } => {
                    let (mut links, relay, _) = self.split_media_path(outputs, now);
                    relay.handle_sent_frame(&mut links, peer, &body);
                }
                TransportEvent::PeerSuspected(peer) => {
                    outputs.events.push_trace(|| TraceEvent::PeerSuspected { peer });
                    let (mut links, relay, _) = self.split_media_path(outputs, now);
                    relay.handle_suspicion(&mut links, peer);
                }
                TransportEvent::PeerRecovered(peer)
                | TransportEvent::LinkEstablished { peer, .. } => {
                    outputs.events.push_trace(|| TraceEvent::PeerRecovered { peer });
                }
            }
        }
        if has_link_change {
            self.handle_link_change(outputs, now);
        }
    }

    pub fn handle_peer_message(
        &mut self,
        outputs: &mut Outputs,
        now: MonotonicTime,
        message: &InboundMessage,
    ) {
        let (mut links, relay, publisher) = self.split_media_path(outputs, now);
        match decode_message(&message.body) {
            None => links.events.counters.malformed_messages += 1,
            Some(PeerMessage::Signal(
                stream,
                signal @ (Signal::KeyframeRequest | Signal::EarlyKeyframeRequest),
            )) if publisher.has_track(stream.track) => {
                let is_early = signal == Signal::EarlyKeyframeRequest;
                let request =
                    KeyframeRequest { stream, captured_at: message.origin_time, is_early };
                links.events.queue.extend(publisher.handle_keyframe_request(now, request));
            }
            Some(PeerMessage::Signal(stream, Signal::IdleKeyframeRequest))
                if publisher.has_track(stream.track) =>
            {
                publisher.record_pending_keyframe(stream);
            }
            Some(PeerMessage::Observation(Observation::Address(address))) => {
                self.addresses.by_peer.insert(message.peer, address);
            }
            Some(PeerMessage::Observation(Observation::Timestamp(timestamp))) => {
                if let Some(timestamp) = timestamp {
                    // Frames of one more deadline may still be in transit.
                    publisher.record_earlier_timestamp(timestamp, DELIVERY_DEADLINE);
                }
                if let Some(survey) = &mut self.restart_survey {
                    survey.responders.insert(message.peer);
                }
                self.finish_restart_survey(outputs, now);
            }
            Some(PeerMessage::Observation(Observation::ClockGap { sent_at })) => {
                if let Some(timestamp) = self.clock.get_verified_timestamp(now) {
                    let (mut links, ..) = self.split_media_path(outputs, now);
                    links.send_observation(
                        message.peer,
                        Observation::SessionTime { sent_at, timestamp },
                    );
                }
            }
            Some(PeerMessage::Observation(Observation::SessionTime { sent_at, timestamp })) => {
                self.clock.record_peer_exchange(now, sent_at, timestamp);
            }
            Some(PeerMessage::Observation(Observation::StillPicture { track, timestamp })) => {
                let sender = message.peer;
                links.events.push_event(HostEvent::StillPicture { sender, track, timestamp });
            }
            Some(PeerMessage::Proxy(decoded)) => {
                self.handle_proxy_message(outputs, now, message.peer, decoded);
            }
            Some(decoded) => relay.handle_message(&mut links, decoded, message),
        }
    }

    pub fn handle_link_change(&mut self, outputs: &mut Outputs, now: MonotonicTime) {
        let (mut links, relay, _) = self.split_media_path(outputs, now);
        relay.handle_link_change(&mut links);
        self.reporter.handle_link_change(now);
        self.has_topology_change = true;
    }

    /// Makes the next `handle_timeout` send a measurement and any uncommitted addresses.
    pub fn request_address_report(&mut self, now: MonotonicTime) {
        self.reporter.request_report(now);
        self.next_address_report_at = now;
    }

    pub fn begin_leave(&mut self, outputs: &mut Outputs, now: MonotonicTime) {
        self.leave_at = self.leave_at.min(now + HANDOVER_TIME);
        let (mut links, relay, _) = self.split_media_path(outputs, now);
        relay.begin_leave(&mut links);
    }

    pub fn poll_timeout(&self) -> MonotonicTime {
        self.endpoint
            .poll_timeout()
            .min(self.relay.poll_timeout())
            .min(self.publisher.poll_timeout())
            .min(self.reporter.poll_timeout())
            .min(self.decisions.poll_timeout())
            .min(self.proxy_client.poll_timeout())
            .min(self.leave_at)
    }

    pub fn handle_timeout(&mut self, outputs: &mut Outputs, now: MonotonicTime) {
        if now > self.timeout_due_at + MAX_TIMEOUT_DELAY {
            outputs.director.direct.schedule_ping(now);
        }
        self.clock.handle_timeout(now);
        self.endpoint.handle_timeout(now);
        self.process_transport_events(outputs, now);
        if self.clock.take_new_gap() {
            self.request_session_time(outputs, now);
        }
        let (manifest, session_time) = (self.manifest.clone(), self.clock.get_timestamp(now));
        let (mut links, relay, publisher) = self.split_media_path(outputs, now);
        relay.handle_timeout(&mut links);
        publisher.release_due_frames(&mut links, relay);
        publisher.update_edits(&mut links, relay, &manifest, session_time);
        self.update_proxied_connection(outputs, now);
        self.reporter.handle_estimates(now, self.measure_capacities().get_capacities_bps());
        if now >= self.reporter.poll_timeout() {
            self.send_reports(outputs, now);
            self.report_addresses(outputs, now);
        }
        self.finish_restart_survey(outputs, now);
        self.report_decisions(outputs, now);
        if now >= self.leave_at {
            self.leave_at = MonotonicTime::MAX;
            self.report_exit(outputs);
            outputs.events.push_event(HostEvent::Left);
        }
        self.timeout_due_at = self.relay.poll_timeout().min(self.reporter.poll_timeout());
    }

    /// Returns the greatest timestamp that this process has sent.
    pub fn find_sent_timestamp(&self) -> Option<SessionTimestamp> {
        self.publisher.find_sent_timestamp().max(self.ended_sent_through)
    }

    pub fn find_final_timestamps(&self) -> FinalTimestamps {
        FinalTimestamps {
            sent_through: self.find_sent_timestamp(),
            received_through: self.relay.delivery.find_newest_received_timestamp(),
        }
    }

    /// Call it only together with an event on which the driver exits.
    pub fn report_exit(&self, outputs: &mut Outputs) {
        outputs.director.send_report(HostReport::Left(self.find_final_timestamps()));
        outputs.is_exiting = true;
    }

    fn request_session_time(&mut self, outputs: &mut Outputs, now: MonotonicTime) {
        outputs.director.direct.schedule_ping(now);
        if !outputs.director.direct.is_responsive(now) {
            let peers = Vec::from_iter(self.peers.keys().copied());
            let (mut links, ..) = self.split_media_path(outputs, now);
            for peer in peers {
                links.send_observation(peer, Observation::ClockGap { sent_at: now });
            }
        }
    }

    fn send_reports(&mut self, outputs: &mut Outputs, now: MonotonicTime) {
        self.encoder_monitor.retain_streams(&self.manifest, self.host);
        let sent_ip_bytes = self.endpoint.counters().sent_ip_bytes;
        if let Some(measurement) = self.reporter.review_measurement(
            now,
            self.take_measurement(now),
            sent_ip_bytes,
            self.endpoint.compute_stall_share(),
        ) {
            outputs.director.send_report(HostReport::Measurement(measurement));
            self.reported_route_id = None;
            self.report_fences(outputs);
        }
        self.report_adopted_routes(outputs);
        for (edit, verdict) in self.publisher.iter_decisions() {
            self.decisions.push_decision(edit, verdict);
        }
    }

    pub fn report_decisions(&mut self, outputs: &mut Outputs, now: MonotonicTime) {
        while let Some(report) = self.decisions.poll_report(now) {
            outputs.director.send_report(report);
        }
    }

    fn report_addresses(&mut self, outputs: &mut Outputs, now: MonotonicTime) {
        if now < self.next_address_report_at {
            return;
        }
        self.next_address_report_at = now + ADDRESS_REPORT_INTERVAL;
        if let Some(addresses) = self.addresses.find_change(self.peers.len()) {
            outputs.director.send_report(HostReport::AddressesChanged(addresses));
        }
        let (mut links, ..) = self.split_media_path(outputs, now);
        for (peer, address) in links.endpoint.list_learned_addresses() {
            links.send_observation(peer, Observation::Address(address));
        }
    }

    pub fn report_adopted_routes(&mut self, outputs: &mut Outputs) {
        if let Some(through) = self.publisher.get_adopted_route_id()
            && self.reported_route_id.replace(through) != Some(through)
        {
            outputs.director.send_report(HostReport::RoutesAdopted { through });
        }
    }

    fn iter_links(&self) -> impl Iterator<Item = (HostId, LinkMeasurement)> {
        self.peers.keys().filter_map(|&peer| {
            let link = self.endpoint.get_link_status(peer)?;
            let round_trip_us =
                to_microseconds_u32(link.min_round_trip + 2 * link.outbound_jitter_delay);
            Some((
                peer,
                LinkMeasurement {
                    reachable: !link.suspected,
                    round_trip_us,
                    loss_permille: link.loss_permille,
                },
            ))
        })
    }

    fn measure_capacities(&self) -> HostMeasurement {
        let confirmed_bps = self.endpoint.confirmed_uplink_estimate_bps();
        let latest_bps = self.endpoint.uplink_estimate_bps();
        HostMeasurement {
            uplink_limit_bps: self.endpoint.get_uplink_limit_bps(),
            uplink_estimate_bps: confirmed_bps,
            unconfirmed_uplink_bps: (latest_bps < confirmed_bps).then_some(latest_bps),
            downlink_estimate_bps: self.endpoint.downlink_estimate_bps(),
            downlink_reserve_bps: self.endpoint.downlink_reserve_bps(),
            ..HostMeasurement::default()
        }
    }

    fn take_measurement(&self, now: MonotonicTime) -> HostMeasurement {
        let inbound_losses = (self.peers.keys())
            .filter_map(|&peer| Some((peer, self.endpoint.get_link_status(peer)?.inbound_loss)));
        let mut encoders = self.encoder_monitor.list_states(now, &self.manifest, self.host);
        encoders.extend(self.publisher.iter_stage_states(now).map(|(stream, state)| {
            let track = self.manifest.tracks.get(&stream.track);
            let refusal = track.and_then(|it| self.encoder_monitor.find_source_refusal(now, it));
            (stream, refusal.unwrap_or(state))
        }));
        HostMeasurement {
            links: self.iter_links().collect(),
            inbound_losses: inbound_losses.filter(|(_, loss)| loss.lost_count > 0).collect(),
            tracks_over_bitrate: self.publisher.find_tracks_over_bitrate(now),
            raised_bitrates_bps: self.publisher.list_raised_bitrates(now),
            crop_percents: self.publisher.list_crop_percents(now),
            encoders,
            stage_errors: self.publisher.list_stage_errors(now),
            refused_input: self.encoder_monitor.refused_input.clone(),
            clock_lead_us: self.clock.get_lead_us(now),
            is_tunneled: self.has_only_tunneled_links(),
            ..self.measure_capacities()
        }
    }

    pub fn get_status(&self, now: MonotonicTime) -> HostStatus {
        let measurement = self.take_measurement(now);
        let get_host_name =
            |host: &HostId| self.manifest.hosts.get(host).map(|host| host.name.clone());
        let links = measurement.links.iter().filter_map(|(peer, link)| {
            Some(PeerStatus {
                peer: get_host_name(peer)?,
                reachable: link.reachable,
                tunneled: self.is_link_tunneled(*peer) == Some(true),
                round_trip_us: to_microseconds_u32(
                    self.endpoint.get_link_status(*peer)?.min_round_trip,
                ),
                loss_permille: link.loss_permille,
            })
        });
        let tracks_over_bitrate = measurement
            .tracks_over_bitrate
            .iter()
            .filter_map(|track| self.manifest.tracks.get(track));
        let own_tracks = self.manifest.tracks.iter().filter(|(_, it)| it.publisher == self.host);
        let unserved_subscribers = own_tracks.filter_map(|(id, track)| {
            let is_unserved = |host: &&HostId| !self.publisher.has_planned_route(*id, **host);
            let names = Vec::from_iter(
                track.subscriptions.keys().filter(is_unserved).filter_map(get_host_name),
            );
            (!names.is_empty()).then(|| (track.name.clone(), names))
        });
        HostStatus {
            unserved_subscribers: unserved_subscribers.collect(),
            name: get_host_name(&self.host),
            incarnation: Some(self.publisher.incarnation),
            manifest_version: self.manifest.version,
            clock_error_us: self.clock.get_error_bound_us(now),
            uplink_estimate_bps: self.endpoint.uplink_estimate_bps(),
            links: links.collect(),
            tracks_over_bitrate: tracks_over_bitrate.map(|track| track.name.clone()).collect(),
            transport: self.endpoint.counters(),
            ..HostStatus::default()
        }
    }
}
