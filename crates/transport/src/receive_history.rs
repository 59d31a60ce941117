//! The replay window of a connection and the feedback that reports its arrivals.

use std::collections::VecDeque;
use std::time::Duration;

use trackmesh_protocol::time::MonotonicTime;

use crate::clock::{QUEUE_THRESHOLD, to_ticks};
use crate::frame::{FEEDBACK_HEADER_BYTES, Feedback, Frame, PacketReport, get_free_bytes};
use crate::loss_window::LossWindow;

const WINDOW_WORDS: usize = 32;
const WINDOW_PACKETS: i64 = 64 * WINDOW_WORDS as i64;
/// Feedback is added to a datagram with free space at this interval.
const FEEDBACK_INTERVAL: Duration = Duration::from_millis(100);
/// While packets meet a queue, feedback is sent at this interval, alone if necessary.
const CONGESTED_FEEDBACK_INTERVAL: Duration = Duration::from_millis(25);
/// A queue must persist this long to cause feedback. A batch read after a stall does not.
const MIN_QUEUE_DURATION: Duration = Duration::from_millis(10);
/// At two bytes each, this many reports fit one frame. They make it due, and older ones are omitted.
const MAX_REPORT_COUNT: usize = 127;

pub struct ReceiveHistory {
    /// One more than the highest packet number received.
    pub next_number: i64,
    /// A ring of bits, indexed by packet number.
    window: [u64; WINDOW_WORDS],
    received_bytes: u32,
    /// `None` if the packet waited at the downlink, or in the socket during a stall.
    highest_received_at: Option<MonotonicTime>,
    /// Arrival of the first of the consecutive packets that met a queue.
    queued_since: Option<MonotonicTime>,
    feedback_sent_at: MonotonicTime,
    /// Of the packets since the last feedback, which directly precede `next_number`.
    reports: VecDeque<PacketReport>,
    /// Reordered packets that were counted as lost. As many later gaps are not.
    late_count: usize,
    /// The packets that count as lost directly before the latest one.
    pub lost_count: usize,
    /// Whether feedback must be sent at once.
    pub feedback_required: bool,
    pub losses: LossWindow,
}

fn locate_bit(number: i64) -> (usize, u64) {
    (number as usize / 64 % WINDOW_WORDS, 1 << (number % 64))
}

impl ReceiveHistory {
    pub fn new(now: MonotonicTime) -> Self {
        Self {
            next_number: 0,
            window: [0; WINDOW_WORDS],
            received_bytes: 0,
            highest_received_at: Some(now),
            queued_since: None,
            feedback_sent_at: MonotonicTime::MIN,
            reports: VecDeque::new(),
            late_count: 0,
            lost_count: 0,
            feedback_required: false,
            losses: LossWindow::new(),
        }
    }

    /// Returns `false`, and changes nothing, if `number` is a duplicate or below the window.
    pub fn insert_packet(
        &mut self,
        now: MonotonicTime,
        number: i64,
        datagram_bytes: usize,
    ) -> bool {
        let (word, mask) = locate_bit(number);
        let skipped_count = number - self.next_number;
        if skipped_count >= 0 {
            for skipped in self.next_number.max(number - WINDOW_PACKETS)..number {
                let (word, mask) = locate_bit(skipped);
                self.window[word] &= !mask;
            }
            self.next_number = number + 1;
            self.highest_received_at = Some(now);
            let gap_count = skipped_count.min(MAX_REPORT_COUNT as i64) as usize;
            let reordered_count = gap_count.min(self.late_count);
            self.late_count -= reordered_count;
            self.lost_count = gap_count - reordered_count;
            self.reports.extend(std::iter::repeat_n(PacketReport::Received, reordered_count));
            self.reports.extend(std::iter::repeat_n(PacketReport::Lost, self.lost_count));
            self.reports.push_back(PacketReport::Received);
            self.reports.drain(..self.reports.len().saturating_sub(MAX_REPORT_COUNT));
            self.feedback_required |= self.reports.len() == MAX_REPORT_COUNT;
        } else if number < self.next_number - WINDOW_PACKETS || self.window[word] & mask != 0 {
            return false;
        } else {
            (self.late_count, self.lost_count) = (MAX_REPORT_COUNT.min(self.late_count + 1), 0);
        }
        self.window[word] |= mask;
        self.losses.record_packet(now, skipped_count);
        self.received_bytes = self.received_bytes.wrapping_add(datagram_bytes as u32);
        true
    }

    /// Makes the feedback for the highest packet carry no delay sample.
    pub fn discard_arrival_time(&mut self) {
        self.highest_received_at = None;
    }

    pub fn record_queue_delay(&mut self, now: MonotonicTime, number: i64, queue_delay: Duration) {
        let delay_ms = queue_delay.as_millis().try_into().unwrap_or(u16::MAX);
        let index = self.reports.len().checked_sub((self.next_number - number) as usize);
        if let Some(report) = index
            .map(|index| &mut self.reports[index])
            .filter(|report| **report != PacketReport::Lost)
        {
            *report = PacketReport::Delayed { delay_ms };
        }
        if queue_delay < QUEUE_THRESHOLD {
            // Without this report, the sender would take separate stalls for one standing queue.
            let queued_since = self.queued_since.take();
            self.feedback_required |=
                queued_since.is_some_and(|start| self.feedback_sent_at >= start);
            return;
        }
        let queue_duration = now - *self.queued_since.get_or_insert(now);
        // A queue that outlasts the sender's reaction needs no frequent reports.
        let interval = (queue_duration / 32).clamp(CONGESTED_FEEDBACK_INTERVAL, FEEDBACK_INTERVAL);
        self.feedback_required |=
            queue_duration >= MIN_QUEUE_DURATION && now - self.feedback_sent_at >= interval;
    }

    /// Appends feedback if it is required or the periodic one is due, and it fits.
    pub fn write_feedback(
        &mut self,
        now: MonotonicTime,
        is_downlink_limited: bool,
        plaintext: &mut Vec<u8>,
    ) {
        let is_due = !self.reports.is_empty() && now >= self.feedback_sent_at + FEEDBACK_INTERVAL;
        let free_bytes = get_free_bytes(plaintext);
        if !(self.feedback_required || is_due)
            || free_bytes < FEEDBACK_HEADER_BYTES + 2 * self.reports.len()
        {
            return;
        }
        self.feedback_required = false;
        self.feedback_sent_at = now;
        let mut reports = Vec::with_capacity(2 * self.reports.len());
        self.reports.drain(..).for_each(|report| report.encode(&mut reports));
        let hold_ticks =
            self.highest_received_at.map_or(i64::MAX, |time| to_ticks(now) - to_ticks(time));
        Frame::Feedback(Feedback {
            highest_number: (self.next_number - 1) as u32,
            hold_ticks: u16::try_from(hold_ticks).unwrap_or(u16::MAX),
            received_bytes: self.received_bytes,
            is_downlink_limited,
            reports: &reports,
        })
        .encode(plaintext);
    }
}
