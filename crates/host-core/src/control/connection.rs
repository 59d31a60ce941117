//! Liveness and the outgoing queue of the connection to one director replica.

use std::collections::VecDeque;
use std::time::Duration;

use trackmesh_protocol::codec::encode_wire;
use trackmesh_protocol::control::{DirectorMessage, Hello, HostMessage, HostReport};
use trackmesh_protocol::time::MonotonicTime;

const PING_INTERVAL: Duration = Duration::from_secs(1);
/// A connection is unresponsive while a pong is later than the previous round trip by this much,
/// which covers one TCP retransmission.
const MAX_PONG_LATENESS: Duration = Duration::from_millis(300);
const MIN_SILENCE_TIMEOUT: Duration = Duration::from_secs(2);
const MAX_SILENCE_TIMEOUT: Duration = Duration::from_secs(12);
/// The director connection's IPv6 and TCP headers, with the timestamp option.
const TCP_HEADER_BYTES: usize = 72;
/// At the least MTU of IPv6.
const TCP_SEGMENT_BYTES: usize = 1280 - TCP_HEADER_BYTES;
/// A masked WebSocket frame header and a TLS 1.3 record.
const MESSAGE_FRAMING_BYTES: usize = 8 + 22;

/// Returns the IP bytes that TCP sends on receiving `message`, if it acknowledges every segment.
pub fn compute_acknowledgement_bytes(message: &DirectorMessage) -> usize {
    compute_header_bytes(encode_wire(message).len() + MESSAGE_FRAMING_BYTES)
}

fn compute_header_bytes(stream_bytes: usize) -> usize {
    stream_bytes.div_ceil(TCP_SEGMENT_BYTES) * TCP_HEADER_BYTES
}

#[derive(Clone, Copy, PartialEq, Eq)]
enum State {
    Disconnected,
    AwaitingWelcome,
    Established,
}

pub(crate) struct DirectorConnection {
    state: State,
    /// Each message with its IP bytes. It drains at up to the uplink limit, and a disconnection
    /// clears it.
    outgoing: VecDeque<(HostMessage, usize)>,
    last_received_at: MonotonicTime,
    silence_timeout: Duration,
    /// Doubles with each timeout before a first round trip, so that a slow path eventually connects.
    initial_silence_timeout: Duration,
    /// The latest measurement on this connection.
    round_trip: Option<Duration>,
    /// When the oldest and the newest ping without a pong were sent.
    unanswered_pings: Option<(MonotonicTime, MonotonicTime)>,
    next_ping_at: MonotonicTime,
}

impl DirectorConnection {
    pub fn new(now: MonotonicTime) -> Self {
        Self {
            state: State::Disconnected,
            outgoing: VecDeque::new(),
            last_received_at: now,
            silence_timeout: MIN_SILENCE_TIMEOUT,
            initial_silence_timeout: MIN_SILENCE_TIMEOUT,
            round_trip: None,
            unanswered_pings: None,
            next_ping_at: now,
        }
    }

    pub fn is_established(&self) -> bool {
        self.state == State::Established
    }

    pub fn has_round_trip(&self) -> bool {
        self.round_trip.is_some()
    }

    /// Returns whether the connection is established and answers each ping before the next is due.
    pub fn is_responsive(&self, now: MonotonicTime) -> bool {
        let round_trip = self.round_trip.unwrap_or_default();
        self.is_established()
            && round_trip < PING_INTERVAL
            && (self.unanswered_pings)
                .is_none_or(|(oldest, _)| now - oldest < round_trip + MAX_PONG_LATENESS)
    }

    pub fn handle_connected(
        &mut self,
        now: MonotonicTime,
        connect_duration: Duration,
        hello: Hello,
    ) {
        self.state = State::AwaitingWelcome;
        // On a path that delayed the connection, the welcome may take as long again.
        let path_timeout = MAX_SILENCE_TIMEOUT.min(MIN_SILENCE_TIMEOUT + connect_duration);
        self.silence_timeout = self.initial_silence_timeout.max(path_timeout);
        (self.round_trip, self.unanswered_pings) = (None, None);
        self.last_received_at = now;
        self.outgoing.clear();
        self.enqueue_message(HostMessage::Hello(Box::new(hello)));
    }

    pub fn handle_disconnected(&mut self) {
        self.state = State::Disconnected;
        self.round_trip = None;
        self.outgoing.clear();
    }

    /// Call it for each received message.
    pub fn handle_message(&mut self, now: MonotonicTime, message: &DirectorMessage) {
        self.record_activity(now);
        match *message {
            DirectorMessage::Welcome { .. } => {
                self.state = State::Established;
                self.send_ping(now);
            }
            DirectorMessage::Pong { sent_at, .. } => {
                let round_trip = now - sent_at;
                self.silence_timeout = MAX_SILENCE_TIMEOUT.min(MIN_SILENCE_TIMEOUT + round_trip);
                self.initial_silence_timeout = MIN_SILENCE_TIMEOUT;
                self.round_trip = Some(round_trip);
                let newest = self.unanswered_pings.map(|(_, newest)| newest);
                let unanswered = newest.filter(|newest| *newest > sent_at);
                self.unanswered_pings = unanswered.zip(unanswered);
            }
            _ => {}
        }
    }

    pub fn record_activity(&mut self, now: MonotonicTime) {
        self.last_received_at = now;
    }

    fn send_ping(&mut self, now: MonotonicTime) {
        self.unanswered_pings =
            Some((self.unanswered_pings.map_or(now, |(oldest, _)| oldest), now));
        self.next_ping_at = now + PING_INTERVAL;
        self.send_message(HostMessage::Ping { sent_at: now });
    }

    /// Sends the next ping no later than `time`.
    pub fn schedule_ping(&mut self, time: MonotonicTime) {
        self.next_ping_at = self.next_ping_at.min(time);
    }

    pub fn send_message(&mut self, message: HostMessage) {
        // A replica also reads this report after it has rejected the `Hello`.
        let is_exit_report = matches!(message, HostMessage::Report(HostReport::Left(_)));
        if self.is_established() || is_exit_report && self.state == State::AwaitingWelcome {
            self.enqueue_message(message);
        }
    }

    fn enqueue_message(&mut self, message: HostMessage) {
        let stream_bytes = encode_wire(&message).len() + MESSAGE_FRAMING_BYTES;
        self.outgoing.push_back((message, stream_bytes + compute_header_bytes(stream_bytes)));
    }

    /// Returns the size of the message that `poll_message` would return, or 0.
    pub fn get_next_ip_bytes(&self) -> usize {
        self.outgoing.front().map_or(0, |(_, ip_bytes)| *ip_bytes)
    }

    pub fn poll_message(&mut self) -> Option<HostMessage> {
        self.outgoing.pop_front().map(|(message, _)| message)
    }

    pub fn poll_timeout(&self) -> MonotonicTime {
        let silence_deadline = self.last_received_at + self.silence_timeout;
        match self.state {
            State::Disconnected => MonotonicTime::MAX,
            State::AwaitingWelcome => silence_deadline,
            State::Established => silence_deadline.min(self.next_ping_at),
        }
    }

    /// Returns true if the replica has become unresponsive. The caller must then end the connection.
    pub fn handle_timeout(&mut self, now: MonotonicTime) -> bool {
        if self.state != State::Disconnected && now - self.last_received_at >= self.silence_timeout
        {
            if self.round_trip.is_none() {
                self.initial_silence_timeout = MAX_SILENCE_TIMEOUT.min(2 * self.silence_timeout);
            }
            return true;
        }
        if self.is_established() && now >= self.next_ping_at {
            self.send_ping(now);
        }
        false
    }
}
