//! One rendition of a published track: cuts its frames into segments and fragments.

use std::time::Duration;

use bytes::Bytes;
use trackmesh_protocol::ids::{HostId, Incarnation};
use trackmesh_protocol::limits::MAX_FRAME_BYTES;
use trackmesh_protocol::manifest::{Bus, TrackKind};
use trackmesh_protocol::off_air::Audience;
use trackmesh_protocol::route::{Route, compute_transfer_bytes, estimate_signaling_bps};
use trackmesh_protocol::time::{MonotonicTime, SessionTimestamp};
use trackmesh_transport::InboundMessage;

use super::PublishError;
use super::backoff::RequestBackoff;
use super::bitrate_meter::BitrateMeter;
use super::frame_chain::FrameChain;
use super::opus_gate::OpusGate;
use super::output_queue::OutputQueue;
use super::payload_format::StreamFormat;
use super::rendition_switch::RouteState;
use super::segment_key::SegmentKey;
use super::silence_gate::SilenceGate;
use super::source_gate::SourceGate;
use super::stage_output::StageOutputState;
use super::stage_session::StageSession;
use crate::delivery::KeyframeRequest;
use crate::event::TraceEvent;
use crate::links::{FRAME_LIFETIME, Links};
use crate::message::{
    FragmentHeader, FrameHeader, FrameType, PeerMessage, encode_fragments, encode_segment,
};
use crate::relay::Relay;
use crate::relay::second_path::measure_publisher_delays;
use crate::segment::Segment;

/// After this long without a frame, the next one starts a segment, which peers may have forgotten.
pub(super) const SEGMENT_IDLE_TIME: Duration = Duration::from_secs(1);
/// After this long without a frame, a new route or edit does not wait for the next one.
const ENCODER_IDLE_TIME: Duration = Duration::from_millis(100);
/// A segment rounds its input delay up to this, so that few changes of lateness start another.
const INPUT_DELAY_STEP_MS: u32 = 50;
/// Requests are coalesced, because each keyframe is a burst on every relay of the track.
const KEYFRAME_REQUEST_INTERVAL: Duration = Duration::from_secs(1);
/// Most early requests prove needless, so they add at most the keyframes of a usual encoder.
const EARLY_REQUEST_INTERVAL: Duration = Duration::from_secs(2);
/// Exceeds the error of a capture time that has crossed links, and is under one frame interval.
const CAPTURE_TIME_TOLERANCE: Duration = Duration::from_millis(10);
/// The share of the uplink that a large frame gets. Headers and the pacer's margin take 7%, and
/// the frames that pass it the rest.
const PAYLOAD_PERCENT: u64 = 83;
/// A longer path shortens the size limit no further, because local readers share that limit.
const MAX_COUNTED_PATH_DELAY: Duration = Duration::from_millis(100);

pub(super) struct OutgoingFrame<'a> {
    pub incarnation: Incarnation,
    pub sequence: u64,
    pub previous_sequence: Option<u64>,
    pub timestamp: SessionTimestamp,
    pub captured_at: MonotonicTime,
    pub earliest_content: SessionTimestamp,
    pub input_delay: Duration,
    pub frame_type: FrameType,
    pub excess: bool,
    pub edit_version: u64,
    pub payload: &'a [u8],
}

#[derive(Default)]
pub(super) struct PublishedStream {
    pub routes: RouteState,
    pub meter: BitrateMeter,
    /// Whether a subscriber was added since the last keyframe or request for one.
    pub needs_keyframe: bool,
    /// Whether a subscriber waits for a keyframe. Only sending one ends that.
    pub is_keyframe_pending: bool,
    /// Spaces the requests to an idle encoder.
    pub idle_requests: RequestBackoff,
    /// Whether a viewer waits for a keyframe, so that the stage must replace the encoder's frames.
    pub needs_stage_keyframe: bool,
    pub chain: FrameChain,
    /// The latest sequence number and frame of the stream's own encoder.
    pub last_sequence: Option<u64>,
    pub last_input_at: Option<MonotonicTime>,
    /// Whether a frame of that encoder was dropped since the latest one that reached the track.
    pub has_input_loss: bool,
    pub format: StreamFormat,
    pub gate: SourceGate,
    pub opus_gate: OpusGate,
    pub silence_gate: SilenceGate,
    /// Decodes the frames of the stream's own encoder.
    pub stage: StageSession,
    pub stage_output: StageOutputState,
    pub queue: OutputQueue,
    pub last_sent_sequence: Option<u64>,
    /// Includes the frames that only this host's own readers got.
    pub last_local_sequence: Option<u64>,
    /// The greatest timestamp sent since the latest keyframe.
    pub newest_sent_timestamp: Option<SessionTimestamp>,
    /// The newest segment, and the time of its latest frame or else of its start.
    segment: Option<(Segment, MonotonicTime)>,
    /// The key of `segment`, unless that is idle.
    segment_key: Option<SegmentKey>,
    next_segment: u32,
    next_frame: u64,
    last_keyframe_request_at: Option<MonotonicTime>,
    last_early_request_at: Option<MonotonicTime>,
    /// The capture time of the latest keyframe that was sent to subscribers.
    keyframe_captured_at: Option<MonotonicTime>,
}

impl PublishedStream {
    /// Refuses a frame that would occupy the uplink until its deadline and then be dropped.
    /// Returns the time for which it occupies the uplink.
    pub fn validate_size(
        &self,
        links: &Links,
        payload_bytes: usize,
    ) -> Result<Duration, PublishError> {
        if payload_bytes > MAX_FRAME_BYTES {
            return Err(PublishError::FrameTooLarge { payload_bytes });
        }
        let nodes = self.routes.current.iter().flat_map(|route| route.get_planned_nodes());
        let children = nodes.filter(|node| node.parent == Some(0));
        let copy_count = children.clone().count();
        if copy_count == 0 {
            return Ok(Duration::ZERO);
        }
        let statuses = children.filter_map(|node| links.endpoint.get_link_status(node.host));
        let path_delay = statuses.map(|status| status.min_round_trip / 2).min().unwrap_or_default();
        let uplink_bps = links.endpoint.get_peak_uplink_bps();
        let payload_bps = (uplink_bps - estimate_signaling_bps(uplink_bps)) / 100 * PAYLOAD_PERCENT;
        let send_time = FRAME_LIFETIME.saturating_sub(path_delay.min(MAX_COUNTED_PATH_DELAY));
        let limit_bytes = compute_transfer_bytes(payload_bps, send_time) / copy_count;
        if payload_bytes > limit_bytes {
            return Err(PublishError::FrameExceedsUplink {
                payload_bytes,
                limit_bytes,
                copy_count,
            });
        }
        let uplink_bytes = compute_transfer_bytes(uplink_bps, FRAME_LIFETIME);
        Ok(FRAME_LIFETIME.mul_f64((payload_bytes * copy_count) as f64 / uplink_bytes.max(1) as f64))
    }

    /// Passes `frame` to the relay, if the stream has a route.
    pub fn send_frame(&mut self, links: &mut Links, relay: &mut Relay, frame: &OutgoingFrame) {
        let now = links.now;
        let Some(route) = &self.routes.current else { return };
        links.events.push_trace(|| TraceEvent::Published {
            stream: route.stream,
            track: route.track_name.clone(),
            incarnation: frame.incarnation,
            frame: self.next_frame,
            sequence: frame.sequence,
            kind: route.kind,
            keyframe: frame.frame_type != FrameType::Dependent,
            route: route.id,
        });
        let input_delay_ms =
            frame.input_delay.as_millis().next_multiple_of(INPUT_DELAY_STEP_MS.into());
        let input_delay_ms = u32::try_from(input_delay_ms).unwrap_or(u32::MAX);
        let is_monitor = |host: &HostId| {
            let (record, audience) = (&relay.delivery.off_air, Audience::Subscriber(*host));
            record.select_bus(route.stream.track, audience, frame.earliest_content) == Bus::Monitor
        };
        let monitor_hosts = Vec::from_iter(route.iter_subscribers().filter(is_monitor));
        self.segment.take_if(|(segment, last_frame_at)| {
            segment.route.id != route.id
                || !self
                    .segment_key
                    .as_mut()
                    .is_some_and(|key| key.review_readers(&relay.delivery, route))
                || segment.monitor_hosts != monitor_hosts
                || segment
                    .input_delay_ms
                    .checked_sub(input_delay_ms)
                    .is_none_or(|it| it > INPUT_DELAY_STEP_MS && route.kind == TrackKind::Audio)
                || now - *last_frame_at > SEGMENT_IDLE_TIME
        });
        let (segment, last_frame_at) = self.segment.get_or_insert_with(|| {
            let (key, keys) = SegmentKey::new(
                &mut relay.delivery,
                route,
                self.next_segment,
                self.segment_key.take(),
            );
            self.segment_key = Some(key);
            let segment = Segment {
                route: route.clone(),
                incarnation: frame.incarnation,
                number: self.next_segment,
                first_frame: self.next_frame,
                base_timestamp: frame.timestamp,
                edit_version: frame.edit_version,
                is_idle: false,
                is_handover: std::mem::take(&mut self.routes.starts_handover),
                monitor_hosts,
                keys: Some(keys),
                input_delay_ms,
                publisher_delays_ms: measure_publisher_delays(links, route),
            };
            self.next_segment += 1;
            send_segment(links, relay, frame.captured_at, &segment);
            self.routes.pacer.record_segment(now, route, relay.get_segment_bytes(route.stream));
            (segment, now)
        });
        *last_frame_at = now;
        relay.forward_edit_pages(links, links.local_host, route.stream.track, frame.incarnation);

        let header = FragmentHeader {
            stream: route.stream,
            incarnation: frame.incarnation,
            segment: segment.number,
            frame: self.next_frame,
            index: 0,
            last: false,
            excess: frame.excess,
        };
        let frame_header = FrameHeader {
            timestamp_offset_us: frame
                .timestamp
                .0
                .wrapping_sub(segment.base_timestamp.0)
                .cast_signed(),
            sequence_offset: frame.sequence - self.next_frame,
            sequence_step: frame.previous_sequence.map_or(0, |previous| frame.sequence - previous),
            frame_type: frame.frame_type,
            edit_version: frame.edit_version,
        };
        let key = self.segment_key.as_ref().expect("a segment with frames has a key");
        let metadata = frame_header.encode_metadata();
        let ciphertext = key.encryptor.encrypt_payload(header.frame, &metadata, frame.payload);
        self.next_frame += 1;
        if frame_header.is_keyframe() {
            self.keyframe_captured_at = Some(frame.captured_at);
        }
        for (header, body) in encode_fragments(header, &frame_header, &ciphertext) {
            send_message(links, relay, frame.captured_at, PeerMessage::Fragment(header), body);
        }
    }

    /// Returns whether the hosts of the latest segment are unaware that the route now has none of them.
    pub fn has_unannounced_end(&self) -> bool {
        let has_receivers = |route: &Route| route.nodes.len() > 1;
        self.routes.current.as_ref().is_some_and(|route| !has_receivers(route))
            && self.segment.as_ref().is_some_and(|(segment, _)| has_receivers(&segment.route))
    }

    /// While no frames flow, sends each new route and edit version, and repeats them so that a host
    /// that missed one catches up.
    pub fn send_idle_segment(
        &mut self,
        links: &mut Links,
        relay: &mut Relay,
        incarnation: Incarnation,
        edit_version: u64,
    ) {
        let now = links.now;
        let Some(route) = &self.routes.current else { return };
        let is_ended = self.has_unannounced_end();
        let is_due = is_ended
            || self.segment.as_ref().is_none_or(|(segment, used_at)| {
                let is_current =
                    segment.route.id == route.id && segment.edit_version == edit_version;
                now - *used_at >= if is_current { SEGMENT_IDLE_TIME } else { ENCODER_IDLE_TIME }
            });
        if !is_due {
            return;
        }
        let segment = Segment {
            route: route.clone(),
            incarnation,
            number: self.next_segment,
            first_frame: self.next_frame,
            base_timestamp: SessionTimestamp::default(),
            edit_version,
            is_idle: true,
            is_handover: false,
            monitor_hosts: Vec::new(),
            keys: None,
            input_delay_ms: 0,
            publisher_delays_ms: measure_publisher_delays(links, route),
        };
        self.next_segment += 1;
        send_segment(links, relay, now, &segment);
        (self.segment, self.segment_key) = (Some((segment, now)), None);
        relay.forward_edit_pages(links, links.local_host, route.stream.track, incarnation);
    }

    /// `has_viewer` makes the stage provide it, if the encoder's next frame is none.
    pub fn request_keyframe(&mut self, has_viewer: bool) {
        self.record_pending_keyframe();
        self.needs_keyframe = true;
        self.needs_stage_keyframe |= has_viewer;
    }

    pub fn record_pending_keyframe(&mut self) {
        (self.is_keyframe_pending, self.idle_requests) = (true, RequestBackoff::default());
    }

    pub fn has_sent_newest_input(&self) -> bool {
        self.last_sequence.max(self.chain.get_last_sequence()) <= self.last_sent_sequence
    }

    /// Returns the stream of a later incarnation, whose stage continues with the same encoder.
    pub fn retain_input(self) -> Self {
        let Self { last_input_at, has_input_loss, format, mut gate, stage, .. } = self;
        gate.close();
        Self { last_input_at, has_input_loss, format, gate, stage, ..Self::default() }
    }

    /// Returns false if the stream's encoder must be asked too.
    pub fn request_stage_keyframe(&mut self, has_viewer: bool) -> bool {
        self.stage_output.needs_keyframe |= self.stage_output.is_active;
        self.needs_stage_keyframe |= has_viewer;
        self.stage_output.is_active
    }

    /// Discards what the media stage was to encode, because an encoder takes over the stream.
    pub fn stop_stage_output(&mut self) {
        (self.queue, self.stage_output) = Default::default();
    }

    /// Forgets the encoder, because the stream now carries another rendition or none.
    pub fn reset_input(&mut self) {
        self.stop_stage_output();
        (self.gate, self.opus_gate, self.chain, self.last_input_at) = Default::default();
        (self.format, self.has_input_loss) = (StreamFormat::Unknown, true);
        // The next encoder's frames get the numbers of the same pictures, also of sent ones.
        self.last_sequence = None;
    }

    /// Asks for another keyframe, also just after one.
    pub fn repeat_keyframe_request(&mut self) {
        self.request_keyframe(true);
        (self.last_keyframe_request_at, self.stage_output.last_keyframe_at) = (None, None);
    }

    /// Returns the sequence number of the latest sent frame, and `newest_sent_timestamp`.
    pub fn get_sent_position(&self) -> (Option<u64>, Option<SessionTimestamp>) {
        (self.last_sent_sequence, self.newest_sent_timestamp)
    }

    /// Returns whether a keyframe that satisfies `request` is already on its way.
    pub fn has_answered(&self, request: &KeyframeRequest) -> bool {
        self.keyframe_captured_at > Some(request.captured_at + CAPTURE_TIME_TOLERANCE)
    }

    pub fn admit_early_request(&mut self, now: MonotonicTime) -> bool {
        self.last_early_request_at.take_if(|last| now - *last >= EARLY_REQUEST_INTERVAL);
        let is_admitted = self.last_early_request_at.is_none();
        self.last_early_request_at.get_or_insert(now);
        is_admitted
    }

    /// Returns whether a keyframe request may be passed to the encoder now.
    pub fn admit_keyframe_request(&mut self, now: MonotonicTime) -> bool {
        let is_admitted = self
            .last_keyframe_request_at
            .is_none_or(|last| now - last >= KEYFRAME_REQUEST_INTERVAL);
        if is_admitted {
            self.last_keyframe_request_at = Some(now);
            // The encoder's keyframe would not reach the readers of the stage's pictures.
            self.stage_output.needs_keyframe |=
                std::mem::take(&mut self.needs_keyframe) && self.stage_output.is_active;
        }
        is_admitted
    }
}

fn send_segment(
    links: &mut Links,
    relay: &mut Relay,
    started_at: MonotonicTime,
    segment: &Segment,
) {
    let body = encode_segment(segment, &mut relay.delivery.keyring);
    send_message(links, relay, started_at, PeerMessage::Segment(segment.clone()), body);
}

/// Passes `decoded`, the content of `body`, to this host's own relay.
fn send_message(
    links: &mut Links,
    relay: &mut Relay,
    origin_time: MonotonicTime,
    decoded: PeerMessage,
    body: Bytes,
) {
    let (peer, sent_at) = (links.local_host, links.now);
    let message = InboundMessage { peer, body, retransmitted: false, origin_time, sent_at };
    relay.handle_message(links, decoded, &message);
}
