//! One packet number space with one peer process: what goes into and comes out of plaintexts.

use std::net::SocketAddr;
use std::time::Duration;

use bytes::Bytes;
use trackmesh_protocol::ids::HostId;
use trackmesh_protocol::time::MonotonicTime;

use crate::black_hole::BlackHoleDetector;
use crate::clock::{LinkClock, QUEUE_THRESHOLD, TICK_MICROSECONDS, to_ticks};
use crate::downlink::InboundPacket;
use crate::endpoint::Context;
use crate::estimator::Sample;
use crate::frame::{
    Feedback, Fragment, Frame, MAX_FRAGMENT_BYTES, MessageFrame, NACK_ACK_BYTES, PacketReport,
    PaddingRequest, Preamble, decode_plaintext, get_free_bytes, is_padding_response,
};
use crate::handshake::Identity;
use crate::liveness::{Arrival, Liveness};
use crate::loss_detector::LossDetector;
use crate::message_hold::MessageHold;
use crate::packet::{COUNTER_BITS, DATA_OVERHEAD_BYTES, compute_ip_bytes, expand_truncated};
use crate::padding::PaddingSchedule;
use crate::reassembly::Reassembler;
use crate::receive_history::ReceiveHistory;
use crate::retransmission::{ResendTarget, RetransmissionCache};
use crate::send_history::{MAX_SMALL_DATAGRAM_BYTES, SendHistory};
use crate::send_queue::{QueuedMessage, SendQueue};
use crate::{
    DatagramError, InboundMessage, LinkStatus, MessageClass, OutboundMessage, TransportEvent,
    decode_tunnel_address,
};

/// From this queueing delay on, one direction of a link counts as congested.
pub const CONGESTED_QUEUE_DELAY: Duration = Duration::from_millis(30);
/// For this long after a direction was congested, a late packet is more likely queued than lost, so
/// it gets no silence report or speculative copy. It exceeds the usual keyframe interval.
pub const CONGESTION_MEMORY: Duration = Duration::from_secs(5);
/// Further NACKs stay unacknowledged, so the peer repeats them.
const MAX_PENDING_NACK_ACKS: usize = 128;
/// A peer with a longer round trip is not on the LAN, even if it shares a carrier's NAT.
const MAX_LAN_ROUND_TRIP: Duration = Duration::from_millis(10);
/// After a connection has left a black hole, the peer may still use that path for this long.
const PATH_CHANGE_DURATION: Duration = Duration::from_secs(2);
/// A full packet has no room for an `UplinkQueue` frame, so each one counts for this long.
const UPLINK_QUEUE_LIFETIME: Duration = Duration::from_millis(100);
/// The variation of the delay on a wired link, and the step by which its median is tracked.
const IGNORED_DELAY_VARIATION: Duration = Duration::from_millis(4);
const DELAY_VARIATION_STEP: Duration = Duration::from_micros(250);

pub struct Connection {
    peer: HostId,
    pub identity: Identity,
    pub address: SocketAddr,
    /// The address that the connection left because of a black hole, and when.
    abandoned_address: Option<(SocketAddr, MonotonicTime)>,
    /// Whether the peer's addresses suggest that it is behind this host's router.
    pub shares_router: bool,
    pub clock: LinkClock,
    pub liveness: Liveness,
    pub black_hole: BlackHoleDetector,
    /// Whether the peer's newest packet had a `BlackHole` frame.
    has_inbound_black_hole: bool,
    pub queue: SendQueue,
    pub sent: SendHistory,
    /// Whether a packet that requests feedback must be sent at once.
    pub requests_feedback: bool,
    /// Sent at once, and not repeated.
    pub padding_request: Option<PaddingRequest>,
    cache: RetransmissionCache,
    received: ReceiveHistory,
    /// The median change of the delay from one feedback frame to the next.
    outbound_delay_variation: Duration,
    /// When the peer last reported that its downlink is a bottleneck.
    pub downlink_limited_at: MonotonicTime,
    /// When the peer last reported that its uplink is overloaded.
    uplink_overloaded_at: MonotonicTime,
    loss_detector: LossDetector,
    reassembler: Reassembler,
    hold: MessageHold,
    pending_nack_acks: Vec<u32>,
    next_message_id: u32,
    inbound_congested_until: MonotonicTime,
    outbound_congested_at: MonotonicTime,
}

impl Connection {
    pub fn new(
        now: MonotonicTime,
        peer: HostId,
        identity: Identity,
        address: SocketAddr,
        clock: LinkClock,
    ) -> Self {
        Self {
            peer,
            identity,
            address,
            abandoned_address: None,
            shares_router: false,
            clock,
            liveness: Liveness::new(now, peer),
            black_hole: BlackHoleDetector::new(),
            has_inbound_black_hole: false,
            queue: SendQueue::default(),
            sent: SendHistory::new(now),
            requests_feedback: true,
            padding_request: None,
            cache: RetransmissionCache::default(),
            received: ReceiveHistory::new(now),
            outbound_delay_variation: Duration::ZERO,
            downlink_limited_at: MonotonicTime::MIN,
            uplink_overloaded_at: MonotonicTime::MIN,
            loss_detector: LossDetector::default(),
            reassembler: Reassembler::default(),
            hold: MessageHold::default(),
            pending_nack_acks: Vec::new(),
            next_message_id: 0,
            inbound_congested_until: MonotonicTime::MIN,
            outbound_congested_at: MonotonicTime::MIN,
        }
    }

    pub fn get_status(&self) -> LinkStatus {
        LinkStatus {
            suspected: self.liveness.is_suspected(),
            heartbeat_overdue: self.liveness.heartbeat_overdue
                && self.liveness.last_received_at >= self.inbound_congested_until,
            fast_heartbeats: self.liveness.receives_fast_heartbeats,
            last_received_at: self.liveness.last_received_at,
            last_contact_at: self.liveness.get_last_contact_time(),
            round_trip: self.clock.get_round_trip(),
            min_round_trip: self.clock.get_min_round_trip(),
            outbound_jitter_delay: self
                .outbound_delay_variation
                .saturating_sub(IGNORED_DELAY_VARIATION)
                * 3,
            inbound_queue_delay: self
                .clock
                .get_inbound_queue_delay()
                .max(self.liveness.usual_queue_delay),
            outbound_congested_at: self.outbound_congested_at,
            loss_permille: self.sent.get_loss_permille(),
            inbound_loss: self.received.losses.get_loss(),
        }
    }

    /// Returns whether the link bypasses the uplink and the downlink, and so shows nothing of them.
    pub fn is_on_lan(&self) -> bool {
        self.shares_router && self.clock.get_min_round_trip() <= MAX_LAN_ROUND_TRIP
    }

    /// Sends to `source` from now on, unless that returns to a black hole that was just left.
    pub fn try_change_address(&mut self, now: MonotonicTime, source: SocketAddr) -> bool {
        if source == self.address || self.get_abandoned_address(now) == Some(source) {
            return false;
        }
        let previous = std::mem::replace(&mut self.address, source);
        if self.liveness.has_black_hole {
            self.abandoned_address = Some((previous, now));
        }
        true
    }

    fn get_abandoned_address(&self, now: MonotonicTime) -> Option<SocketAddr> {
        let (address, abandoned_at) = self.abandoned_address?;
        (now - abandoned_at < PATH_CHANGE_DURATION).then_some(address)
    }

    pub fn get_black_hole_address(&self, now: MonotonicTime) -> Option<SocketAddr> {
        (self.liveness.has_black_hole
            && now - self.liveness.last_received_at < PATH_CHANGE_DURATION)
            .then(|| self.get_abandoned_address(now).unwrap_or(self.address))
    }

    pub fn enqueue_message(&mut self, mut message: OutboundMessage, next_sequence: &mut u64) {
        let mut push_part = |message, fragment| {
            *next_sequence += 1;
            let sequence = *next_sequence;
            self.queue.push_message(QueuedMessage {
                message,
                fragment,
                sequence,
                speculative: false,
                replaces_original: false,
            });
        };
        if message.class != MessageClass::Control {
            return push_part(message, None);
        }
        let message_id = self.next_message_id;
        self.next_message_id = message_id.wrapping_add(1);
        let count = message.body.len().div_ceil(MAX_FRAGMENT_BYTES).max(1) as u8;
        for index in 0..count {
            let body = message.body.split_to(message.body.len().min(MAX_FRAGMENT_BYTES));
            push_part(
                OutboundMessage { body, ..message },
                Some(Fragment { message_id, index, count }),
            );
        }
    }

    pub fn defer_video(&mut self, predicate: impl Fn(&[u8]) -> bool) {
        self.queue.defer_video(&predicate);
        self.cache.defer_video(&predicate);
    }

    pub fn start_probe(&mut self, now: MonotonicTime) {
        self.requests_feedback |= !self.liveness.needs_feedback();
        self.liveness.start_probe(now, self.sent.next_number, self.clock.get_round_trip());
    }

    pub fn handle_timeout(&mut self, now: MonotonicTime) {
        self.liveness.handle_timeout(now);
        self.received.feedback_required |=
            self.liveness.take_silence_report(now) && now >= self.inbound_congested_until;
        if self.liveness.silent {
            self.start_probe(now);
        }
    }

    /// Returns when a packet must be sent even if no reliable message is queued.
    pub fn get_signaling_time(&self) -> MonotonicTime {
        if self.requests_feedback
            || self.received.feedback_required
            || self.padding_request.is_some()
        {
            return MonotonicTime::MIN;
        }
        (self.liveness.get_heartbeat_time())
            .min(self.loss_detector.get_nack_time())
            .min(self.queue.get_advisory_deadline())
            .min(self.black_hole.get_probe_time())
    }

    pub fn expand_received_number(&self, truncated_number: u32) -> i64 {
        expand_truncated(truncated_number, COUNTER_BITS, self.received.next_number)
    }

    /// Processes an authenticated packet and returns whether it is the peer's newest.
    pub fn handle_plaintext(
        &mut self,
        now: MonotonicTime,
        number: i64,
        plaintext: &Bytes,
        context: &mut Context,
    ) -> Result<bool, DatagramError> {
        let (preamble, frames) = decode_plaintext(plaintext)?;
        let expected_number = self.received.next_number;
        let datagram_bytes = plaintext.len() + DATA_OVERHEAD_BYTES;
        if !self.received.insert_packet(now, number, datagram_bytes) {
            return Err(DatagramError::Replayed { host: self.peer });
        }
        let peer_time = self.clock.expand_timestamp(now, preamble.timestamp);
        let follows_stall =
            self.hold.is_active() || context.stalls.estimate_backlog_end(now).is_some();
        let queue_delay = self.clock.record_inbound(now, peer_time, follows_stall);
        if queue_delay >= CONGESTED_QUEUE_DELAY {
            self.inbound_congested_until = now + CONGESTION_MEMORY;
        }
        let has_waited_for_stall = context.stalls.explains_delay(now - queue_delay, queue_delay);
        let packet = InboundPacket {
            peer: self.peer,
            ip_bytes: compute_ip_bytes(self.address, datagram_bytes),
            queue_delay,
            lost_count: if self.liveness.is_suspected() { 0 } else { self.received.lost_count },
            is_requested_padding: is_padding_response(plaintext),
            is_sender_overloaded: now < self.uplink_overloaded_at + UPLINK_QUEUE_LIFETIME,
            has_waited_for_stall,
        };
        if !self.is_on_lan() {
            context.downlink.record_packet(now, &packet);
        }
        // The peer would attribute either delay to its uplink.
        if has_waited_for_stall
            || (context.downlink.shared_queue.is_occupied() && queue_delay >= QUEUE_THRESHOLD)
        {
            self.received.discard_arrival_time();
        } else {
            self.received.record_queue_delay(now, number, queue_delay);
        }
        self.received.feedback_required |= preamble.feedback_requested;
        let is_newest = number >= expected_number;
        if is_newest {
            self.update_hold(now, peer_time, context);
            self.loss_detector.record_gap(now, expected_number..number);
            let arrival = Arrival {
                fast_heartbeats: preamble.fast_heartbeats,
                queue_delay: (!has_waited_for_stall).then_some(queue_delay),
                is_full: get_free_bytes(plaintext) == 0,
                follows_random_loss: number > expected_number
                    && now >= self.inbound_congested_until,
            };
            self.liveness.record_received(now, arrival);
            self.has_inbound_black_hole = false;
        } else {
            self.loss_detector.record_late_packet(now, number);
        }
        for frame in frames {
            match frame {
                Frame::Idle { factor } if is_newest => self.liveness.peer_idle_factor = factor,
                Frame::Idle { .. } => {}
                Frame::Message(message) => {
                    self.liveness.last_message_at = now;
                    self.deliver_message(peer_time, message, plaintext, context)
                }
                Frame::Feedback(feedback) => {
                    self.handle_feedback(now, peer_time, feedback, context)
                }
                Frame::BlackHole => self.has_inbound_black_hole |= is_newest,
                Frame::UplinkQueue => self.uplink_overloaded_at = now,
                Frame::Nack { first_number, count } => {
                    self.handle_nack(now, first_number, count, context)
                }
                Frame::NackAck { first_number } => {
                    self.loss_detector.handle_nack_ack(self.expand_received_number(first_number));
                }
                Frame::PaddingRequest(request) => {
                    context.padding_schedules.retain(|schedule| schedule.peer != self.peer);
                    context.padding_schedules.push(PaddingSchedule::new(now, self.peer, request));
                }
                Frame::PaddingResponse => {}
            }
        }
        self.liveness.has_black_hole = self.has_inbound_black_hole || self.black_hole.is_blocked;
        // The flag may predate the end of a local stall, so only a failed probe causes suspicion.
        if is_newest && preamble.receiver_silent {
            self.start_probe(now);
        }
        Ok(is_newest)
    }

    fn deliver_message(
        &mut self,
        peer_time: i64,
        frame: MessageFrame,
        plaintext: &Bytes,
        context: &mut Context,
    ) {
        let body = match frame.fragment {
            Some(fragment) => self.reassembler.insert_fragment(fragment, frame.body),
            None => Some(plaintext.slice_ref(frame.body)),
        };
        let Some(body) = body else { return };
        let message = InboundMessage {
            peer: self.peer,
            body,
            retransmitted: frame.retransmitted,
            origin_time: MonotonicTime(peer_time - frame.age_ticks * TICK_MICROSECONDS),
            sent_at: MonotonicTime(peer_time),
        };
        if self.hold.is_active() {
            self.hold.messages.push(message);
        } else {
            self.emit_message(message, context);
        }
    }

    fn update_hold(&mut self, now: MonotonicTime, peer_time: i64, context: &mut Context) {
        let interval = self.liveness.get_peer_heartbeat_interval();
        for message in self.hold.release_messages(now) {
            self.emit_message(message, context);
        }
        self.requests_feedback |=
            self.hold.record_packet(now, MonotonicTime(peer_time), interval, &context.stalls);
    }

    /// The times of `message` are on the peer's clock.
    fn emit_message(&self, mut message: InboundMessage, context: &mut Context) {
        for time in [&mut message.origin_time, &mut message.sent_at] {
            *time = self.clock.to_local_time(time.0);
        }
        context.events.push_back(TransportEvent::Message(message));
    }

    fn handle_feedback(
        &mut self,
        now: MonotonicTime,
        peer_time: i64,
        feedback: Feedback,
        context: &mut Context,
    ) {
        let number = self.sent.expand_number(feedback.highest_number);
        if number >= self.sent.next_number {
            return;
        }
        self.liveness.record_acknowledgement(number);
        if feedback.is_downlink_limited {
            self.downlink_limited_at = now;
        }
        if !self.is_on_lan() {
            self.record_uplink_samples(now, number, &feedback, context);
        }
        let passes_no_full_packet = self.sent.passes_no_full_packet(number, &feedback);
        let interval = self.sent.acknowledge_packet(number, feedback.received_bytes);
        if let Some(interval) = &interval {
            let is_congested = self.clock.outbound_queue_delay >= QUEUE_THRESHOLD;
            let was_blocked = self.black_hole.is_blocked;
            context.must_verify_links |= self.black_hole.handle_report(
                now,
                interval,
                is_congested,
                passes_no_full_packet,
                &mut context.full_packet_losses,
            );
            // The next packet tells the peer that the black hole has ended.
            self.requests_feedback |= was_blocked && !self.black_hole.is_blocked;
        }
        if let Some(interval) = interval
            && feedback.hold_ticks < u16::MAX
        {
            let arrival_time = peer_time - i64::from(feedback.hold_ticks) * TICK_MICROSECONDS;
            let transit = arrival_time - interval.last_packet.sent_at.0;
            let previous_delay = self.clock.outbound_queue_delay;
            let queue_delay =
                self.clock.record_outbound(now, interval.last_packet.sent_at, transit);
            let variation = &mut self.outbound_delay_variation;
            *variation = queue_delay.abs_diff(previous_delay).clamp(
                variation.saturating_sub(DELAY_VARIATION_STEP),
                *variation + DELAY_VARIATION_STEP,
            );
        }
        if feedback.hold_ticks == u16::MAX {
            // The packet waited at the peer, so further copies would only add to its backlog.
            self.clock.outbound_queue_delay = CONGESTED_QUEUE_DELAY;
        }
        if self.clock.outbound_queue_delay >= CONGESTED_QUEUE_DELAY {
            self.outbound_congested_at = now;
            return;
        }
        let silence =
            Duration::from_micros(u64::from(feedback.hold_ticks) * TICK_MICROSECONDS as u64);
        let numbers = self.sent.find_overdue_packets(number, silence);
        if !numbers.is_empty() && !self.liveness.is_suspected() {
            let (cache, mut target) = self.prepare_resend(now, context);
            cache.handle_overdue_packets(numbers, &mut target);
        }
    }

    /// Passes the reports of the packets up to `highest_number` to the uplink's estimator.
    fn record_uplink_samples(
        &self,
        now: MonotonicTime,
        highest_number: i64,
        feedback: &Feedback,
        context: &mut Context,
    ) {
        // A bottleneck passes some full packets, so the loss in a black hole is no sign of one.
        let is_black_hole = self.black_hole.is_blocked
            || context.full_packet_losses.is_suspicious()
            || self.black_hole.passes_only_small_packets(now);
        let (mut received_bytes, mut lost_bytes) = (0, 0);
        for (packet, report) in self.sent.iter_reported_packets(highest_number, feedback) {
            let ip_bytes = usize::from(packet.ip_bytes);
            received_bytes += if report == PacketReport::Lost { 0 } else { ip_bytes };
            let PacketReport::Delayed { delay_ms } = report else {
                match report {
                    PacketReport::Lost
                        if is_black_hole
                            && i64::from(packet.ip_bytes) > MAX_SMALL_DATAGRAM_BYTES =>
                    {
                        context.uplink.estimator.restart_symptom()
                    }
                    PacketReport::Lost => lost_bytes += ip_bytes,
                    _ => {}
                }
                continue;
            };
            let (queue_delay, lost_bytes) =
                (Duration::from_millis(delay_ms.into()), std::mem::take(&mut lost_bytes));
            let ip_bytes = std::mem::take(&mut received_bytes);
            if packet.sent_at + queue_delay <= now
                && !context.stalls.explains_delay(packet.sent_at, queue_delay)
            {
                context.uplink.estimator.monitor.series.record_sample(&Sample {
                    peer: self.peer,
                    exit_at: packet.sent_at + queue_delay,
                    queue_delay,
                    offered_bytes: packet.uplink_bytes,
                    ip_bytes,
                    lost_bytes,
                    is_explained: false,
                });
            }
        }
        context.uplink.update_estimate(now, context.counters.sent_ip_bytes);
    }

    fn prepare_resend<'a>(
        &'a mut self,
        now: MonotonicTime,
        context: &'a mut Context,
    ) -> (&'a mut RetransmissionCache, ResendTarget<'a>) {
        let target = ResendTarget {
            arrival_time: self.clock.predict_arrival(now),
            round_trip: self.clock.get_min_round_trip(),
            queue: &mut self.queue,
            counters: &mut context.counters,
            loss_permille: self.sent.get_loss_permille(),
            is_congested: now < self.outbound_congested_at + CONGESTION_MEMORY,
            uplink_bps: context.uplink.get_estimate_bps(),
        };
        (&mut self.cache, target)
    }

    fn handle_nack(
        &mut self,
        now: MonotonicTime,
        first_number: u32,
        count: u16,
        context: &mut Context,
    ) {
        if self.liveness.is_suspected() {
            return;
        }
        let start = self.sent.expand_number(first_number);
        let (cache, mut target) = self.prepare_resend(now, context);
        cache.handle_nack(start..start + i64::from(count), &mut target);
        if self.pending_nack_acks.len() < MAX_PENDING_NACK_ACKS
            && !self.pending_nack_acks.contains(&first_number)
        {
            self.pending_nack_acks.push(first_number);
        }
    }

    /// Replaces `plaintext` with the preamble of the next packet.
    pub fn start_plaintext(&mut self, now: MonotonicTime, plaintext: &mut Vec<u8>) {
        plaintext.clear();
        let preamble = Preamble {
            fast_heartbeats: self.liveness.sends_fast_heartbeats,
            feedback_requested: std::mem::take(&mut self.requests_feedback)
                || self.liveness.needs_feedback()
                || self.black_hole.needs_feedback(now),
            receiver_silent: self.liveness.silent,
            timestamp: to_ticks(now) as u32,
        };
        preamble.encode(plaintext);
    }

    /// Appends due signaling and the queued messages up to `max_class` to `context.plaintext`.
    pub fn write_frames(
        &mut self,
        now: MonotonicTime,
        max_class: MessageClass,
        context: &mut Context,
    ) {
        if let Some(request) = self.padding_request.take() {
            Frame::PaddingRequest(request).encode(&mut context.plaintext);
        }
        let is_downlink_limited = context.downlink.get_capacity_bps().is_some();
        if self.received.feedback_required {
            self.received.write_feedback(now, is_downlink_limited, &mut context.plaintext);
        }
        context.counters.sent_nacks += self.loss_detector.write_nacks(now, &mut context.plaintext);
        let mut has_advisory = self.queue.get_advisory_deadline() <= now
            && self.queue.write_advisory(now, &mut context.plaintext);
        let has_reliable = self.write_reliable(now, max_class, context);

        let plaintext = &mut context.plaintext;
        has_advisory |= self.queue.write_advisory(now, plaintext);
        self.received.write_feedback(now, is_downlink_limited, plaintext);
        if self.black_hole.is_blocked && get_free_bytes(plaintext) > 0 {
            Frame::BlackHole.encode(plaintext);
        }
        if context.uplink.is_congested(now) && get_free_bytes(plaintext) > 0 && !self.is_on_lan() {
            Frame::UplinkQueue.encode(plaintext);
        }
        while get_free_bytes(plaintext) >= NACK_ACK_BYTES
            && let Some(first_number) = self.pending_nack_acks.pop()
        {
            Frame::NackAck { first_number }.encode(plaintext);
        }
        self.cache.remove_expired(now);
        self.liveness.record_sent(now, has_reliable || self.black_hole.is_probe_due(now));
        if has_reliable || has_advisory {
            self.liveness.last_message_at = now;
        }
        // A tunnel closes after a shorter silence.
        let may_idle =
            get_free_bytes(plaintext) > 0 && decode_tunnel_address(self.address).is_none();
        let max_factor = if may_idle { context.idle_factor } else { 1 };
        if let factor @ 2.. = self.liveness.promise_idle_factor(now, max_factor) {
            Frame::Idle { factor }.encode(plaintext);
        }
        context.counters.sent_bare_datagrams += u64::from(!has_reliable && !has_advisory);
    }

    fn write_reliable(
        &mut self,
        now: MonotonicTime,
        max_class: MessageClass,
        context: &mut Context,
    ) -> bool {
        let mut has_message = false;
        loop {
            self.drop_expired(now, context);
            let is_written = self.queue.peek_reliable().is_some_and(|queued| {
                queued.message.class <= max_class && queued.write_frame(now, &mut context.plaintext)
            });
            if !is_written {
                return has_message;
            }
            let mut queued = self.queue.pop_reliable().expect("the queue is not empty");
            let QueuedMessage { speculative, replaces_original, .. } = queued;
            context.counters.retransmitted_messages += u64::from(replaces_original && !speculative);
            if std::mem::take(&mut queued.message.reports_sending) {
                let (peer, body) = (self.peer, queued.message.body.clone());
                context.events.push_back(TransportEvent::MessageSent { peer, body });
            }
            if replaces_original || !speculative {
                self.cache.record_message(self.sent.next_number, queued);
            }
            // The loss burst may still continue, so each copy gets its own datagram.
            if speculative {
                return true;
            }
            has_message = true;
        }
    }

    /// Drops the leading messages that cannot arrive in time; returns whether there was one.
    pub fn drop_expired(&mut self, now: MonotonicTime, context: &mut Context) -> bool {
        let dropped_count = self.queue.drop_expired(self.clock.predict_arrival(now));
        context.counters.expired_messages += dropped_count;
        dropped_count > 0
    }
}
