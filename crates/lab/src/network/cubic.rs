//! A TCP flow with CUBIC (RFC 9438), pacing and selective acknowledgements, fed at a constant rate.
//!
//! `journal/real-show.md` compares it with Linux.

use std::collections::{BTreeSet, VecDeque};

use super::tcp::SEGMENT_BYTES;

/// Without queueing.
const ROUND_TRIP_US: i64 = 30_000;
const MIN_RETRANSMISSION_TIMEOUT_US: i64 = 200_000;
/// Windows count segments.
const INITIAL_WINDOW: f64 = 10.0;
const MIN_THRESHOLD: f64 = 2.0;
const CUBIC_BETA: f64 = 0.7;
const CUBIC_C: f64 = 0.4;
const CUBIC_ALPHA: f64 = 3.0 * (1.0 - CUBIC_BETA) / (1.0 + CUBIC_BETA);
/// Linux paces at these multiples of one window per round trip.
const SLOW_START_PACING_GAIN: f64 = 2.0;
const PACING_GAIN: f64 = 1.2;

#[derive(Debug)]
struct SentSegment {
    sequence: u64,
    sent_us: i64,
    /// `None` if the queue dropped it.
    acknowledged_us: Option<i64>,
}

#[derive(Debug)]
pub(super) struct CubicFlow {
    start_us: i64,
    /// The time in which the application writes one segment.
    write_interval_us: f64,
    now_us: i64,
    next_sequence: u64,
    in_flight: VecDeque<SentSegment>,
    lost_sequences: BTreeSet<u64>,
    paced_until_us: i64,
    smoothed_round_trip_us: i64,
    window: f64,
    slow_start_threshold: f64,
    /// The plateau of the cubic function.
    max_window: f64,
    reno_window: f64,
    /// When the cubic function reaches its plateau; `None` until congestion avoidance starts.
    plateau_us: Option<i64>,
    /// The segments sent until then belong to the last congestion event.
    reduced_us: i64,
    /// The window grows only while the sender uses it.
    window_limited_until_us: i64,
    /// The receiver's state, as it will be once all sent segments have arrived.
    next_readable_sequence: u64,
    out_of_order_sequences: BTreeSet<u64>,
    /// When the receiver can read each segment that [`Self::take_delivered_bytes`] has not counted.
    delivery_times_us: VecDeque<i64>,
}

impl CubicFlow {
    pub fn new(start_us: i64, payload_bps: u64) -> Self {
        Self {
            start_us,
            write_interval_us: SEGMENT_BYTES as f64 * 8e6 / payload_bps as f64,
            now_us: start_us,
            next_sequence: 0,
            in_flight: VecDeque::new(),
            lost_sequences: BTreeSet::new(),
            paced_until_us: start_us,
            smoothed_round_trip_us: ROUND_TRIP_US,
            window: INITIAL_WINDOW,
            slow_start_threshold: f64::INFINITY,
            max_window: 0.0,
            reno_window: 0.0,
            plateau_us: None,
            reduced_us: i64::MIN,
            window_limited_until_us: i64::MIN,
            next_readable_sequence: 0,
            out_of_order_sequences: BTreeSet::new(),
            delivery_times_us: VecDeque::new(),
        }
    }

    /// Returns the time of the next acknowledgement, retransmission timeout or transmission.
    pub fn poll_timeout(&self) -> i64 {
        self.find_feedback_time().min(self.find_send_time()).max(self.now_us)
    }

    /// Handles the event at [`Self::poll_timeout`]. `enqueue_segment` returns when a segment that
    /// is sent now leaves the bottleneck, or `None` if it is dropped.
    pub fn handle_timeout(&mut self, enqueue_segment: impl FnOnce() -> Option<i64>) {
        self.now_us = self.poll_timeout();
        if self.find_feedback_time() <= self.now_us {
            self.handle_feedback();
        } else {
            self.send_segment(enqueue_segment());
        }
    }

    /// Returns the payload that became readable from the previous call until `time_us`.
    pub fn take_delivered_bytes(&mut self, time_us: i64) -> u64 {
        let count = self.delivery_times_us.partition_point(|&delivery_us| delivery_us <= time_us);
        self.delivery_times_us.drain(..count);
        (count * SEGMENT_BYTES) as u64
    }

    fn find_feedback_time(&self) -> i64 {
        let timeout_us = self.smoothed_round_trip_us + MIN_RETRANSMISSION_TIMEOUT_US;
        (self.in_flight.iter().find_map(|segment| segment.acknowledged_us))
            .or(self.in_flight.back().map(|segment| segment.sent_us + timeout_us))
            .unwrap_or(i64::MAX)
    }

    fn find_send_time(&self) -> i64 {
        if self.in_flight.len() as f64 + 1.0 > self.window {
            return i64::MAX;
        }
        let sequence = self.lost_sequences.first().unwrap_or(&self.next_sequence);
        let written_us = self.start_us + (*sequence as f64 * self.write_interval_us) as i64;
        written_us.max(self.paced_until_us)
    }

    fn send_segment(&mut self, departure_us: Option<i64>) {
        let sequence = self.lost_sequences.pop_first().unwrap_or(self.next_sequence);
        self.next_sequence = self.next_sequence.max(sequence + 1);
        let acknowledged_us = departure_us.map(|departure_us| departure_us + ROUND_TRIP_US);
        self.in_flight.push_back(SentSegment { sequence, sent_us: self.now_us, acknowledged_us });

        let is_slow_start = self.window < self.slow_start_threshold;
        let gain = if is_slow_start { SLOW_START_PACING_GAIN } else { PACING_GAIN };
        let interval_us = self.smoothed_round_trip_us as f64 / (gain * self.window);
        self.paced_until_us = self.now_us + interval_us as i64;
        let used_window = self.in_flight.len() as f64 * if is_slow_start { 2.0 } else { 1.0 };
        if used_window + 1.0 > self.window {
            self.window_limited_until_us = self.now_us + self.smoothed_round_trip_us;
        }

        let Some(departure_us) = departure_us else { return };
        self.out_of_order_sequences.insert(sequence);
        while self.out_of_order_sequences.remove(&self.next_readable_sequence) {
            self.next_readable_sequence += 1;
            self.delivery_times_us.push_back(departure_us + ROUND_TRIP_US / 2);
        }
    }

    /// The path keeps the order, so an acknowledgement shows that all earlier segments are lost.
    /// Without any, the retransmission timeout has expired.
    fn handle_feedback(&mut self) {
        while let Some(segment) = self.in_flight.pop_front() {
            let is_after_reduction = segment.sent_us > self.reduced_us;
            if segment.acknowledged_us.is_some() {
                let round_trip_us = self.now_us - segment.sent_us;
                self.smoothed_round_trip_us += (round_trip_us - self.smoothed_round_trip_us) / 8;
                if is_after_reduction && self.now_us <= self.window_limited_until_us {
                    self.increase_window();
                }
                return;
            }
            self.lost_sequences.insert(segment.sequence);
            if is_after_reduction {
                self.reduce_window();
            }
        }
        self.window = 1.0;
    }

    fn reduce_window(&mut self) {
        let is_converging = self.window < self.max_window;
        self.max_window = self.window * if is_converging { (1.0 + CUBIC_BETA) / 2.0 } else { 1.0 };
        self.slow_start_threshold = (self.window * CUBIC_BETA).max(MIN_THRESHOLD);
        self.window = self.slow_start_threshold;
        self.reno_window = self.window;
        self.plateau_us = None;
        self.reduced_us = self.now_us;
    }

    fn increase_window(&mut self) {
        if self.window < self.slow_start_threshold {
            self.window += 1.0;
            return;
        }
        let plateau_us = *self.plateau_us.get_or_insert_with(|| {
            self.now_us + (((self.max_window - self.window) / CUBIC_C).cbrt() * 1e6) as i64
        });
        let offset_s = (self.now_us + ROUND_TRIP_US - plateau_us) as f64 / 1e6;
        let target =
            (self.max_window + CUBIC_C * offset_s.powi(3)).clamp(self.window, 1.5 * self.window);
        self.reno_window += CUBIC_ALPHA / self.window;
        self.window = (self.window + (target - self.window) / self.window).max(self.reno_window);
    }
}
