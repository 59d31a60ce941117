//! Measures the part of a link's delay that is jitter, and so is no evidence of a queue.
//!
//! A queue grows or drains over several reports, whereas jitter reverses direction in most.

use std::collections::VecDeque;
use std::time::Duration;

use crate::packet::MAX_IP_PACKET_BYTES;

const MAX_SAMPLE_COUNT: usize = 64;
const MIN_SAMPLE_COUNT: usize = 16;
/// Probes, keyframes and stalls cause reversals only in the reports above this percentile.
const REVERSAL_PERCENTILE: usize = 70;
/// The estimator's own thresholds cover reversals of this size.
const TOLERATED_REVERSAL: Duration = Duration::from_millis(3);
/// Packets keep their order, so each one in a burst waits for the slowest before it.
const ALLOWANCE_FACTOR: u32 = 16;
/// A longer delay endangers the delivery deadline, whatever its cause.
const MAX_ALLOWANCE: Duration = Duration::from_millis(120);
/// Each report lowers the allowance by one part in this many, unless jitter renews it.
const ALLOWANCE_DECAY_DIVISOR: u32 = 512;

#[derive(Default)]
pub struct JitterMeter {
    /// The delays of the last two reports, older first.
    previous_delays: [Duration; 2],
    /// How far each delay was above or below both of its neighbors, oldest first.
    reversals: VecDeque<Duration>,
    allowance: Duration,
}

impl JitterMeter {
    /// Records the `queue_delay` of a report, and returns the delay that jitter can explain.
    pub fn record_sample(&mut self, queue_delay: Duration, limit_bps: u64) -> Duration {
        let [first, middle] = self.previous_delays;
        self.previous_delays = [middle, queue_delay];
        if self.reversals.len() == MAX_SAMPLE_COUNT {
            self.reversals.pop_front();
        }
        let median = middle.clamp(first.min(queue_delay), first.max(queue_delay));
        self.reversals.push_back(middle.abs_diff(median));
        let mut buffer = [Duration::ZERO; MAX_SAMPLE_COUNT];
        buffer.iter_mut().zip(&self.reversals).for_each(|(slot, reversal)| *slot = *reversal);
        let count = self.reversals.len().max(MIN_SAMPLE_COUNT);
        let (_, reversal, _) =
            buffer[..count].select_nth_unstable(count * REVERSAL_PERCENTILE / 100);
        // On a slow uplink, the delay also varies with the size of the packets.
        let packet_time =
            Duration::from_micros(MAX_IP_PACKET_BYTES as u64 * 8_000_000 / limit_bps.max(1));
        let jitter = reversal.saturating_sub(TOLERATED_REVERSAL + 2 * packet_time);
        self.allowance -= self.allowance / ALLOWANCE_DECAY_DIVISOR;
        self.allowance = (jitter * ALLOWANCE_FACTOR).clamp(self.allowance, MAX_ALLOWANCE);
        self.allowance
    }
}
