//! Liveness and the outgoing queue of the connection to one director replica.

use std::collections::VecDeque;
use std::time::Duration;

use trackmesh_protocol::codec::encode_wire;
use trackmesh_protocol::control::{DirectorMessage, Hello, HostMessage, HostReport};
use trackmesh_protocol::time::MonotonicTime;

const PING_INTERVAL: Duration = Duration::from_secs(1);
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
    pub round_trip: Option<Duration>,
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
            next_ping_at: now,
        }
    }

    pub fn is_established(&self) -> bool {
        self.state == State::Established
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
        self.round_trip = None;
        self.last_received_at = now;
        self.outgoing.clear();
        self.enqueue_message(HostMessage::Hello(Box::new(hello)));
    }

    pub fn handle_disconnected(&mut self) {
        self.state = State::Disconnected;
        self.round_trip = None;
        self.outgoing.clear();
    }

    pub fn handle_welcome(&mut self, now: MonotonicTime) {
        self.state = State::Established;
        self.send_ping(now);
    }

    pub fn record_message(&mut self, now: MonotonicTime) {
        self.last_received_at = now;
    }

    pub fn record_round_trip(&mut self, round_trip: Duration) {
        self.silence_timeout = MAX_SILENCE_TIMEOUT.min(MIN_SILENCE_TIMEOUT + round_trip);
        self.initial_silence_timeout = MIN_SILENCE_TIMEOUT;
        self.round_trip = Some(round_trip);
    }

    pub fn send_ping(&mut self, now: MonotonicTime) {
        self.next_ping_at = now + PING_INTERVAL;
        self.send_message(HostMessage::Ping { sent_at: now });
    }

    /// Sends the next ping no later than `time`.
    pub fn schedule_ping(&mut self, time: MonotonicTime) {
        self.next_ping_at = self.next_ping_at.min(time);
    }

    pub fn send_report(&mut self, report: HostReport) {
        self.send_message(HostMessage::Report(report));
    }

    fn send_message(&mut self, message: HostMessage) {
        if self.is_established() {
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
        if now >= self.next_ping_at {
            self.send_ping(now);
        }
        false
    }
}
