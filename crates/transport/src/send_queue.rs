//! The messages that wait for the uplink on one connection.

mod run_queue;

use std::collections::VecDeque;

use trackmesh_protocol::time::MonotonicTime;

use self::run_queue::RunQueue;
use crate::clock::to_ticks;
use crate::frame::{
    FRAGMENT_HEADER_BYTES, Fragment, Frame, MESSAGE_HEADER_BYTES, MessageFrame, get_free_bytes,
};
use crate::queued_bytes::QueuedBytes;
use crate::{MessageClass, OutboundMessage};

/// The oldest advisory message is discarded beyond this count.
const MAX_ADVISORY_MESSAGES: usize = 256;
/// The IP bytes that a datagram adds to a single message body.
const ESTIMATED_OVERHEAD_BYTES: usize = 58;

/// The smallest value is sent first. The last field is the endpoint-wide submission order.
pub type Priority = (MessageClass, MonotonicTime, u64);

/// A message, or one fragment of a `Control` message, that fits one datagram.
#[derive(Clone)]
pub struct QueuedMessage {
    pub message: OutboundMessage,
    pub fragment: Option<Fragment>,
    pub sequence: u64,
    /// A copy sent without proof of a loss. It ends its datagram.
    pub speculative: bool,
    /// Whether this is the first copy of a lost or overdue message. Later ones are not cached.
    pub replaces_original: bool,
}

impl QueuedMessage {
    pub fn estimate_ip_bytes(&self) -> usize {
        self.message.body.len() + ESTIMATED_OVERHEAD_BYTES
    }

    /// Lets all newer messages of its class pass this one. `Video` becomes `BestEffort`.
    pub fn defer_message(&mut self) {
        self.message.send_by = self.message.expires_at;
        if self.message.class == MessageClass::Video {
            self.message.class = MessageClass::BestEffort;
        }
    }

    /// Defers the message if it is `Video` and its body matches `predicate`.
    pub fn defer_video(&mut self, predicate: impl Fn(&[u8]) -> bool) {
        if self.message.class == MessageClass::Video && predicate(&self.message.body) {
            self.defer_message();
        }
    }

    fn measure_queued_bytes(&self) -> QueuedBytes {
        QueuedBytes::for_message(self.message.class, self.estimate_ip_bytes())
    }

    /// Appends the frame to `plaintext`, or returns `false` if it does not fit.
    pub fn write_frame(&self, now: MonotonicTime, plaintext: &mut Vec<u8>) -> bool {
        let header_bytes = self.fragment.map_or(MESSAGE_HEADER_BYTES, |_| FRAGMENT_HEADER_BYTES);
        if header_bytes + self.message.body.len() > get_free_bytes(plaintext) {
            return false;
        }
        let frame = MessageFrame {
            retransmitted: self.message.retransmitted,
            age_ticks: to_ticks(now) - to_ticks(self.message.origin_time),
            fragment: self.fragment,
            body: &self.message.body,
        };
        Frame::Message(frame).encode(plaintext);
        true
    }

    pub fn get_priority(&self) -> Priority {
        (self.message.class, self.message.send_by, self.sequence)
    }
}

#[derive(Default)]
pub struct SendQueue {
    planned: RunQueue,
    /// Separate, so that these messages also expire behind a standing queue of planned ones.
    best_effort: RunQueue,
    /// Sorted by `expires_at`.
    advisory: VecDeque<QueuedMessage>,
    pub queued_bytes: QueuedBytes,
}

impl SendQueue {
    pub fn push_message(&mut self, queued: QueuedMessage) {
        if queued.message.class == MessageClass::Advisory {
            if self.advisory.len() == MAX_ADVISORY_MESSAGES {
                self.advisory.pop_front();
            }
            let expires_at = queued.message.expires_at;
            let index =
                self.advisory.partition_point(|other| other.message.expires_at <= expires_at);
            self.advisory.insert(index, queued);
        } else {
            self.queued_bytes += queued.measure_queued_bytes();
            let is_best_effort = queued.message.class == MessageClass::BestEffort;
            let queue = if is_best_effort { &mut self.best_effort } else { &mut self.planned };
            queue.push_message(queued);
        }
    }

    pub fn peek_reliable(&self) -> Option<&QueuedMessage> {
        self.planned.peek_message().or_else(|| self.best_effort.peek_message())
    }

    pub fn pop_reliable(&mut self) -> Option<QueuedMessage> {
        let queued = self.planned.pop_message().or_else(|| self.best_effort.pop_message())?;
        self.queued_bytes -= queued.measure_queued_bytes();
        Some(queued)
    }

    /// Defers the `Video` messages whose body matches `predicate`.
    pub fn defer_video(&mut self, predicate: impl Fn(&[u8]) -> bool) {
        for mut queued in std::mem::take(&mut self.planned).into_messages() {
            self.queued_bytes -= queued.measure_queued_bytes();
            queued.defer_video(&predicate);
            self.push_message(queued);
        }
    }

    /// Drops leading messages that expire before `arrival_time` and returns their count.
    pub fn drop_expired(&mut self, arrival_time: MonotonicTime) -> u64 {
        let mut dropped_count = 0;
        for queue in [&mut self.planned, &mut self.best_effort] {
            while queue.peek_message().is_some_and(|it| it.message.expires_at < arrival_time)
                && let Some(queued) = queue.pop_message()
            {
                self.queued_bytes -= queued.measure_queued_bytes();
                dropped_count += 1;
            }
        }
        dropped_count
    }

    /// Appends the advisory messages that fit and returns whether there was one.
    pub fn write_advisory(&mut self, now: MonotonicTime, plaintext: &mut Vec<u8>) -> bool {
        let initial_count = self.advisory.len();
        while self.advisory.pop_front_if(|queued| queued.write_frame(now, plaintext)).is_some() {}
        self.advisory.len() < initial_count
    }

    pub fn get_advisory_deadline(&self) -> MonotonicTime {
        self.advisory.front().map_or(MonotonicTime::MAX, |queued| queued.message.expires_at)
    }
}
