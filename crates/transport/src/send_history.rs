//! The packets that a connection has sent, and what feedback says about them.

use std::collections::VecDeque;
use std::ops::Range;
use std::time::Duration;

use trackmesh_protocol::time::MonotonicTime;

use crate::frame::{Feedback, PacketReport};
use crate::packet::{COUNTER_BITS, MAX_DATAGRAM_BYTES, expand_truncated};

pub const PACKET_RETENTION: Duration = Duration::from_secs(2);
/// Capacity of the packet records and of each retransmission cache. The oldest entry is evicted.
const MAX_ENTRIES: usize = 8192;
/// A packet is overdue once it has taken this much longer than the packet before it.
const JITTER_MARGIN: Duration = Duration::from_millis(12);
/// The loss rate covers about this many of the most recent bytes.
const LOSS_WINDOW_BYTES: i64 = 1 << 20;
/// Keeps a few lost heartbeats on an idle link from reading as a high loss rate.
const MIN_LOSS_SAMPLE_BYTES: i64 = 8 << 10;
/// Every IPv4 path passes a UDP payload of this size.
pub const MAX_SMALL_DATAGRAM_BYTES: i64 = 548;

#[derive(Clone, Copy)]
pub struct SentPacket {
    pub sent_at: MonotonicTime,
    pub is_full: bool,
    pub ip_bytes: u16,
    /// UDP payload bytes sent on this connection, up to and including this packet.
    connection_bytes: i64,
    /// The same for the count of packets of `MAX_DATAGRAM_BYTES`.
    full_packet_count: i64,
    /// The same for the bytes in packets over `MAX_SMALL_DATAGRAM_BYTES`.
    large_packet_bytes: i64,
    /// IP bytes sent on all links, up to and including this packet.
    pub uplink_bytes: u64,
}

/// The outcome of the packets between two consecutive feedback frames.
pub struct DeliveryInterval {
    pub last_packet: SentPacket,
    pub full_packet_count: i64,
    pub large_packet_bytes: i64,
    /// Negative if packets that an earlier interval counted as lost were reordered.
    pub lost_bytes: i64,
}

pub struct SendHistory {
    pub next_number: i64,
    pub acknowledged_number: i64,
    /// The unacknowledged packets that directly precede `next_number`.
    packets: VecDeque<SentPacket>,
    sent_bytes: i64,
    full_packet_count: i64,
    large_packet_bytes: i64,
    last_reported: SentPacket,
    reported_received_bytes: i64,
    window_sent_bytes: i64,
    window_lost_bytes: i64,
}

impl SendHistory {
    pub fn new(now: MonotonicTime) -> Self {
        Self {
            next_number: 0,
            acknowledged_number: -1,
            packets: VecDeque::new(),
            sent_bytes: 0,
            full_packet_count: 0,
            large_packet_bytes: 0,
            last_reported: SentPacket {
                sent_at: now,
                is_full: false,
                ip_bytes: 0,
                connection_bytes: 0,
                full_packet_count: 0,
                large_packet_bytes: 0,
                uplink_bytes: 0,
            },
            reported_received_bytes: 0,
            window_sent_bytes: 0,
            window_lost_bytes: 0,
        }
    }

    pub fn record_packet(
        &mut self,
        now: MonotonicTime,
        datagram_bytes: usize,
        ip_bytes: usize,
        uplink_bytes: u64,
    ) {
        self.next_number += 1;
        self.sent_bytes += datagram_bytes as i64;
        let is_full = datagram_bytes == MAX_DATAGRAM_BYTES;
        self.full_packet_count += i64::from(is_full);
        if datagram_bytes as i64 > MAX_SMALL_DATAGRAM_BYTES {
            self.large_packet_bytes += datagram_bytes as i64;
        }
        self.packets.push_back(SentPacket {
            sent_at: now,
            is_full,
            ip_bytes: ip_bytes as u16,
            connection_bytes: self.sent_bytes,
            full_packet_count: self.full_packet_count,
            large_packet_bytes: self.large_packet_bytes,
            uplink_bytes,
        });
        let retention_start = now - PACKET_RETENTION;
        evict_entries(&mut self.packets, |packet| packet.sent_at < retention_start);
    }

    pub fn expand_number(&self, truncated_number: u32) -> i64 {
        expand_truncated(truncated_number, COUNTER_BITS, self.next_number)
    }

    /// Returns the packets that should have arrived during the `silence` after packet `number`.
    /// Jitter delays consecutive packets together, so only the first needs the margin.
    pub fn find_overdue_packets(&self, number: i64, silence: Duration) -> Range<i64> {
        let first_number = self.next_number - self.packets.len() as i64;
        let max_sent_at = self.last_reported.sent_at + silence;
        if number + 1 != first_number
            || self.packets.front().is_none_or(|first| first.sent_at + JITTER_MARGIN > max_sent_at)
        {
            return 0..0;
        }
        let count = self.packets.partition_point(|packet| packet.sent_at <= max_sent_at);
        first_number..first_number + count as i64
    }

    /// Returns `None` if the packet has been acknowledged or its record is gone.
    fn find_packet(&self, number: i64) -> Option<&SentPacket> {
        self.packets.get(self.find_index(number)?)
    }

    /// Returns the unacknowledged packets that `feedback` reports, up to `highest_number`.
    pub fn iter_reported_packets(
        &self,
        highest_number: i64,
        feedback: &Feedback,
    ) -> impl Iterator<Item = (&SentPacket, PacketReport)> {
        let first_number = highest_number + 1 - feedback.iter_reports().count() as i64;
        let reports = (first_number..).zip(feedback.iter_reports());
        reports.filter_map(|(number, report)| Some((self.find_packet(number)?, report)))
    }

    /// Returns whether `feedback` reports a lost full packet, and delays only of smaller ones.
    pub fn passes_no_full_packet(&self, highest_number: i64, feedback: &Feedback) -> bool {
        let iter_reports = || self.iter_reported_packets(highest_number, feedback);
        let iter_arrivals =
            || iter_reports().filter(|(_, report)| matches!(report, PacketReport::Delayed { .. }));
        iter_reports().any(|(packet, report)| packet.is_full && report == PacketReport::Lost)
            && iter_arrivals().next().is_some()
            && iter_arrivals().all(|(packet, _)| !packet.is_full)
    }

    fn find_index(&self, number: i64) -> Option<usize> {
        usize::try_from(number - self.next_number + self.packets.len() as i64).ok()
    }

    /// Applies feedback for the packet `number`. Returns `None` if its record is gone.
    pub fn acknowledge_packet(
        &mut self,
        number: i64,
        received_bytes: u32,
    ) -> Option<DeliveryInterval> {
        self.acknowledged_number = self.acknowledged_number.max(number);
        let index = self.find_index(number)?;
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
        Some(DeliveryInterval {
            last_packet,
            full_packet_count: last_packet.full_packet_count - previous.full_packet_count,
            large_packet_bytes: last_packet.large_packet_bytes - previous.large_packet_bytes,
            lost_bytes,
        })
    }

    pub fn get_loss_permille(&self) -> u16 {
        let sample_bytes = self.window_sent_bytes.max(MIN_LOSS_SAMPLE_BYTES);
        (self.window_lost_bytes * 1000 / sample_bytes).clamp(0, 1000) as u16
    }
}

pub fn evict_entries<T>(entries: &mut VecDeque<T>, is_expired: impl Fn(&T) -> bool) {
    while entries.len() > MAX_ENTRIES || entries.front().is_some_and(&is_expired) {
        entries.pop_front();
    }
}
