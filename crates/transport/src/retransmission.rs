//! The sent messages of one connection, and which of them to send again.
//!
//! A NACK causes one *retransmission*, which is cached under its own packet number. A *speculative
//! copy* is sent without proof of a loss, which saves a round trip if there was one. If it precedes
//! the NACK, it counts as that retransmission.

use std::collections::VecDeque;
use std::collections::vec_deque::IterMut;
use std::ops::Range;
use std::time::Duration;

use trackmesh_protocol::route::compute_transfer_bytes;
use trackmesh_protocol::time::MonotonicTime;

use crate::send_history::evict_entries;
use crate::send_queue::{QueuedMessage, SendQueue};
use crate::{MessageClass, TransportCounters};

/// The speculative copies that one feedback frame can cause.
const MAX_OVERDUE_COPIES: usize = 8;
/// Each silence report repeats this many of the oldest overdue messages, which block delivery.
const REPEATED_OVERDUE_COUNT: usize = 2;
/// Keeps a retransmission and its copies out of one loss burst.
const COPY_INTERVAL: Duration = Duration::from_millis(16);
/// The copies of one message that repeated NACKs can cause.
const MAX_NACKED_COPIES: u8 = 3;
/// A shorter link has time for a second retransmission, so a repeated NACK causes no copy.
const MIN_NACKED_COPY_ROUND_TRIP: Duration = Duration::from_millis(50);
/// A message that is sent again counts as this much older, so it passes the bursts of keyframes.
const RESEND_LEAD: Duration = Duration::from_millis(200);
/// From this loss on, resent media goes last, so that one failing link cannot delay the others.
const HEAVY_LOSS_PERMILLE: u16 = 150;
const MAX_RETRANSMISSION_BURST_BYTES: usize = 160 << 10;
const MAX_SPECULATION_BURST_BYTES: usize = 32 << 10;
/// On a slow uplink, a burst of speculative copies is also limited to this sending time.
const MAX_SPECULATION_BURST_DURATION: Duration = Duration::from_millis(30);

/// Earns one byte for each `DIVISOR` original bytes.
#[derive(Default)]
struct Budget<const DIVISOR: usize> {
    spent_bytes: usize,
}

impl<const DIVISOR: usize> Budget<DIVISOR> {
    fn record_original(&mut self, queued: &QueuedMessage) {
        self.spent_bytes = self.spent_bytes.saturating_sub(queued.estimate_ip_bytes() / DIVISOR);
    }

    /// Returns `false`, and charges nothing, if `queued` exceeds a budget of `capacity_bytes`.
    fn charge_message(&mut self, queued: &QueuedMessage, capacity_bytes: usize) -> bool {
        let spent_bytes = self.spent_bytes + queued.estimate_ip_bytes();
        if spent_bytes <= capacity_bytes {
            self.spent_bytes = spent_bytes;
        }
        spent_bytes <= capacity_bytes
    }
}

struct CachedMessage {
    packet_number: i64,
    queued: QueuedMessage,
    /// Whether a later packet carries the message and is cached in its turn.
    is_replaced: bool,
    nacked_copy_count: u8,
    /// The predicted arrival of the latest retransmission or copy.
    latest_arrival_time: MonotonicTime,
}

/// Where messages go that are sent again.
pub struct ResendTarget<'a> {
    /// The earliest time at which they can reach the peer.
    pub arrival_time: MonotonicTime,
    pub round_trip: Duration,
    pub queue: &'a mut SendQueue,
    pub counters: &'a mut TransportCounters,
    /// Packets that wait in a queue are overdue too, and speculative copies would lengthen it.
    pub is_congested: bool,
    pub loss_permille: u16,
    pub uplink_bps: u64,
}

type SpeculationBudget = Budget<32>;

impl ResendTarget<'_> {
    fn push_message(&mut self, cached: &mut CachedMessage, speculative: bool) {
        let replaces_original = !std::mem::replace(&mut cached.is_replaced, true);
        let mut queued = QueuedMessage { speculative, replaces_original, ..cached.queued.clone() };
        queued.message.retransmitted = true;
        let is_media = queued.message.class != MessageClass::Control;
        if is_media && self.loss_permille >= HEAVY_LOSS_PERMILLE {
            queued.defer_message();
        } else {
            queued.message.send_by = queued.message.send_by - RESEND_LEAD;
        }
        self.queue.push_message(queued);
        cached.latest_arrival_time = self.arrival_time;
    }

    fn push_copy(&mut self, cached: &mut CachedMessage, budget: &mut SpeculationBudget) {
        let capacity_bytes = MAX_SPECULATION_BURST_BYTES
            .min(compute_transfer_bytes(self.uplink_bps, MAX_SPECULATION_BURST_DURATION));
        if !self.is_congested
            && cached.queued.message.expires_at >= self.arrival_time
            && budget.charge_message(&cached.queued, capacity_bytes)
        {
            self.counters.speculative_copies += 1;
            self.push_message(cached, true);
        }
    }
}

/// Media and control are cached separately because their lifetimes differ.
#[derive(Default)]
pub struct RetransmissionCache {
    media: VecDeque<CachedMessage>,
    control: VecDeque<CachedMessage>,
    /// Control messages are exempt.
    retransmission_budget: Budget<3>,
    speculation_budget: SpeculationBudget,
}

impl RetransmissionCache {
    pub fn record_message(&mut self, packet_number: i64, queued: QueuedMessage) {
        if !queued.message.retransmitted {
            self.retransmission_budget.record_original(&queued);
            self.speculation_budget.record_original(&queued);
        }
        let is_control = queued.message.class == MessageClass::Control;
        let cache = if is_control { &mut self.control } else { &mut self.media };
        cache.push_back(CachedMessage {
            packet_number,
            queued,
            is_replaced: false,
            nacked_copy_count: 0,
            latest_arrival_time: MonotonicTime::MIN,
        });
    }

    pub fn defer_video(&mut self, predicate: impl Fn(&[u8]) -> bool) {
        self.media.iter_mut().for_each(|cached| cached.queued.defer_video(&predicate));
    }

    pub fn remove_expired(&mut self, now: MonotonicTime) {
        for cache in [&mut self.media, &mut self.control] {
            evict_entries(cache, |cached| cached.queued.message.expires_at < now);
        }
    }

    /// Retransmits the messages of the packets `numbers`. The peer repeats its NACK for a round
    /// trip, so on a long link, where a lost retransmission costs most, copies follow.
    pub fn handle_nack(&mut self, numbers: Range<i64>, target: &mut ResendTarget) {
        let media = select_packets(&mut self.media, &numbers);
        for cached in media.chain(select_packets(&mut self.control, &numbers)) {
            let is_media = cached.queued.message.class != MessageClass::Control;
            if cached.is_replaced {
                let is_due = target.arrival_time >= cached.latest_arrival_time + COPY_INTERVAL;
                if is_media
                    && is_due
                    && target.round_trip >= MIN_NACKED_COPY_ROUND_TRIP
                    && cached.nacked_copy_count < MAX_NACKED_COPIES
                {
                    cached.nacked_copy_count += 1;
                    target.push_copy(cached, &mut self.speculation_budget);
                }
            } else if cached.queued.message.expires_at < target.arrival_time {
                target.counters.expired_messages += 1;
            } else if is_media
                && !self
                    .retransmission_budget
                    .charge_message(&cached.queued, MAX_RETRANSMISSION_BURST_BYTES)
            {
                target.counters.suppressed_retransmissions += 1;
            } else {
                target.push_message(cached, false);
            }
        }
    }

    /// Sends speculative copies of the messages in the overdue packets `numbers`. Control messages
    /// go first, because media can depend on them.
    pub fn handle_overdue_packets(&mut self, numbers: Range<i64>, target: &mut ResendTarget) {
        let control = select_packets(&mut self.control, &numbers);
        let overdue = control.chain(select_packets(&mut self.media, &numbers)).enumerate();
        let due = overdue
            .filter(|(index, cached)| *index < REPEATED_OVERDUE_COUNT || !cached.is_replaced);
        for (_, cached) in due.take(MAX_OVERDUE_COPIES) {
            target.push_copy(cached, &mut self.speculation_budget);
        }
    }
}

fn select_packets<'a>(
    cache: &'a mut VecDeque<CachedMessage>,
    numbers: &Range<i64>,
) -> IterMut<'a, CachedMessage> {
    let start = cache.partition_point(|cached| cached.packet_number < numbers.start);
    let end = cache.partition_point(|cached| cached.packet_number < numbers.end);
    cache.range_mut(start..end)
}
