//! What a connection has sent: packet records for feedback, messages for retransmission.

use std::collections::VecDeque;
use std::ops::Range;
use std::time::Duration;

use trackmesh_protocol::time::MonotonicTime;

use crate::packet::{COUNTER_BITS, expand_truncated};
use crate::send_queue::{QueuedMessage, SendQueue};
use crate::{MessageClass, TransportCounters};

pub const PACKET_RETENTION: Duration = Duration::from_secs(2);
/// Capacity of the packet records and of each retransmission cache. The oldest entry is evicted.
const MAX_ENTRIES: usize = 8192;
/// Media retransmissions are limited to one byte per this many original bytes.
const RETRANSMISSION_DIVISOR: usize = 3;
/// The largest burst of media retransmissions.
const MAX_RETRANSMISSION_BUDGET_BYTES: usize = 160 << 10;
/// The loss rate covers about this many of the most recent bytes.
const LOSS_WINDOW_BYTES: i64 = 1 << 20;
/// Keeps a few lost heartbeats on an idle link from reading as a high loss rate.
const MIN_LOSS_SAMPLE_BYTES: i64 = 8 << 10;

#[derive(Clone, Copy)]
pub struct SentPacket {
    pub sent_at: MonotonicTime,
    /// UDP payload bytes sent on this connection, up to and including this packet.
    connection_bytes: i64,
    /// IP bytes sent on all links, up to and including this packet.
    pub uplink_bytes: u64,
}

/// The outcome of the packets between two consecutive feedback frames.
pub struct DeliveryInterval {
    pub started_at: MonotonicTime,
    pub last_packet: SentPacket,
    pub sent_bytes: i64,
    /// Negative if packets that an earlier interval counted as lost were reordered.
    pub lost_bytes: i64,
}

struct CachedMessage {
    packet_number: i64,
    /// `None` after a NACK: the retransmission has its own packet number.
    queued: Option<QueuedMessage>,
}

pub struct SendHistory {
    pub next_number: i64,
    pub acknowledged_number: i64,
    /// The unacknowledged packets that directly precede `next_number`.
    packets: VecDeque<SentPacket>,
    /// Media and control are separate because their lifetimes differ.
    caches: [VecDeque<CachedMessage>; 2],
    sent_bytes: i64,
    last_reported: SentPacket,
    reported_received_bytes: i64,
    window_sent_bytes: i64,
    window_lost_bytes: i64,
    retransmission_budget_bytes: usize,
}

impl SendHistory {
    pub fn new(now: MonotonicTime) -> Self {
        Self {
            next_number: 0,
            acknowledged_number: -1,
            packets: VecDeque::new(),
            caches: Default::default(),
            sent_bytes: 0,
            last_reported: SentPacket { sent_at: now, connection_bytes: 0, uplink_bytes: 0 },
            reported_received_bytes: 0,
            window_sent_bytes: 0,
            window_lost_bytes: 0,
            retransmission_budget_bytes: MAX_RETRANSMISSION_BUDGET_BYTES,
        }
    }

    /// Caches a message of the packet that `record_packet` records next.
    pub fn record_message(&mut self, queued: QueuedMessage) {
        if !queued.message.retransmitted {
            let earned_bytes = queued.estimate_ip_bytes() / RETRANSMISSION_DIVISOR;
            self.retransmission_budget_bytes = MAX_RETRANSMISSION_BUDGET_BYTES
                .min(self.retransmission_budget_bytes + earned_bytes);
        }
        self.caches[usize::from(queued.message.class == MessageClass::Control)]
            .push_back(CachedMessage { packet_number: self.next_number, queued: Some(queued) });
    }

    pub fn record_packet(&mut self, now: MonotonicTime, datagram_bytes: usize, uplink_bytes: u64) {
        self.next_number += 1;
        self.sent_bytes += datagram_bytes as i64;
        let connection_bytes = self.sent_bytes;
        self.packets.push_back(SentPacket { sent_at: now, connection_bytes, uplink_bytes });
        let retention_start = now - PACKET_RETENTION;
        evict_entries(&mut self.packets, |packet| packet.sent_at < retention_start);
        for cache in &mut self.caches {
            evict_entries(cache, |cached| {
                cached.queued.as_ref().is_none_or(|queued| queued.message.expires_at < now)
            });
        }
    }

    pub fn expand_number(&self, truncated_number: u32) -> i64 {
        expand_truncated(truncated_number, COUNTER_BITS, self.next_number)
    }

    /// Moves the messages of the packets `numbers` to `queue`, unless they expire before
    /// `arrival_time` or exceed the budget.
    pub fn requeue_messages(
        &mut self,
        numbers: Range<i64>,
        arrival_time: MonotonicTime,
        queue: &mut SendQueue,
        counters: &mut TransportCounters,
    ) {
        for cache in &mut self.caches {
            let start = cache.partition_point(|cached| cached.packet_number < numbers.start);
            let end = cache.partition_point(|cached| cached.packet_number < numbers.end);
            for mut queued in cache.range_mut(start..end).filter_map(|cached| cached.queued.take())
            {
                let is_control = queued.message.class == MessageClass::Control;
                let cost_bytes = if is_control { 0 } else { queued.estimate_ip_bytes() };
                if queued.message.expires_at < arrival_time {
                    counters.expired_messages += 1;
                } else if cost_bytes > self.retransmission_budget_bytes {
                    counters.suppressed_retransmissions += 1;
                } else {
                    self.retransmission_budget_bytes -= cost_bytes;
                    counters.retransmitted_messages += 1;
                    queued.message.retransmitted = true;
                    queue.push_message(queued);
                }
            }
        }
    }

    /// Applies feedback for the packet `number`. Returns `None` if its record is gone.
    pub fn acknowledge_packet(
        &mut self,
        number: i64,
        received_bytes: u32,
    ) -> Option<DeliveryInterval> {
        self.acknowledged_number = self.acknowledged_number.max(number);
        let index = usize::try_from(number - self.next_number + self.packets.len() as i64).ok()?;
        let last_packet = *self.packets.get(index)?;
        self.packets.drain(..=index);
        let previous = std::mem::replace(&mut self.last_reported, last_packet);
        let sent_bytes = last_packet.connection_bytes - previous.connection_bytes;
        let expected_bytes = self.reported_received_bytes + sent_bytes;
        self.reported_received_bytes =
            expand_truncated(received_bytes, COUNTER_BITS, expected_bytes);
        let lost_bytes = expected_bytes - self.reported_received_bytes;
        // A longer interval is an outage, which suspicion reports.
        if last_packet.sent_at - previous.sent_at < PACKET_RETENTION / 2 {
            self.window_sent_bytes += sent_bytes;
            self.window_lost_bytes += lost_bytes;
        }
        // The second term ages the window of a link that has become idle.
        let excess_bytes =
            (self.window_sent_bytes - LOSS_WINDOW_BYTES).max(self.window_sent_bytes / 128);
        self.window_lost_bytes -=
            self.window_lost_bytes * excess_bytes / self.window_sent_bytes.max(1);
        self.window_lost_bytes -= self.window_lost_bytes.signum();
        self.window_sent_bytes -= excess_bytes;
        Some(DeliveryInterval { started_at: previous.sent_at, last_packet, sent_bytes, lost_bytes })
    }

    #[inline]
    pub fn get_loss_permille(&self) -> u16 {
        let sample_bytes = self.window_sent_bytes.max(MIN_LOSS_SAMPLE_BYTES);
        (self.window_lost_bytes * 1000 / sample_bytes).clamp(0, 1000) as u16
    }
}

fn evict_entries<T>(entries: &mut VecDeque<T>, is_expired: impl Fn(&T) -> bool) {
    while entries.len() > MAX_ENTRIES || entries.front().is_some_and(&is_expired) {
        entries.pop_front();
    }
}
