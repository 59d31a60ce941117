//! Measures the part of a link's delay that is jitter, and so is no evidence of a queue.
//!
//! Jitter has two marks. It reverses direction in most reports, unlike a queue of cross traffic.
//! And no single capacity explains it, unlike the queues of the host's own unpaced frames.

use std::collections::VecDeque;
use std::time::Duration;

use super::QUEUE_THRESHOLD;
use crate::pacer::compute_send_time;
use crate::packet::MAX_IP_PACKET_BYTES;
use crate::send_history::{DeliveryInterval, SentPacket};

const MAX_SAMPLE_COUNT: usize = 64;
const MIN_SAMPLE_COUNT: usize = 16;
/// Beyond this count, a delayed sample displaces the oldest if that was below `MAX_IDLE_DELAY`.
const SHORT_SAMPLE_COUNT: usize = 24;
const MAX_IDLE_DELAY: Duration = Duration::from_millis(9);
/// A liveness probe causes a report for each packet, and those would displace all other samples.
const MIN_SAMPLE_INTERVAL: Duration = Duration::from_millis(10);
/// Probes, keyframes and stalls affect only the samples above this percentile.
const JITTER_PERCENTILE: usize = 75;
/// A probe attributes the delay above this percentile to its own queue.
const LOW_DELAY_PERCENTILE: usize = 5;
/// The rate of a possible bottleneck is the highest among the samples, after this many outliers.
const OUTLIER_COUNT: usize = 4;
/// The estimator's own thresholds cover delays of these sizes.
const TOLERATED_DELAY: Duration = Duration::from_millis(3);
const TOLERATED_REVERSAL: Duration = Duration::from_micros(1500);
/// Packets keep their order, so each one in a burst waits for the slowest before it.
const DELAY_FACTOR: u32 = 6;
const REVERSAL_FACTOR: u32 = 32;
/// A longer delay endangers the delivery deadline, whatever its cause.
const MAX_ALLOWANCE: Duration = Duration::from_millis(120);
/// Each sample lowers the allowance by one part in this many, unless jitter renews it.
const ALLOWANCE_DECAY_DIVISOR: u32 = 512;

/// What happened between two reported packets.
struct Sample {
    queue_delay: Duration,
    /// How far the earlier delay was above or below both of its neighbors.
    reversal: Duration,
    /// The bytes that the uplink passed on all links.
    uplink_bytes: usize,
    departure_interval: Duration,
    /// How long the later packet waited after the earlier one had left.
    added_delay: Duration,
}

#[derive(Default)]
pub struct JitterMeter {
    /// The delays of the last two samples, older first.
    previous_delays: [Duration; 2],
    previous_packet: Option<SentPacket>,
    /// Oldest first.
    samples: VecDeque<Sample>,
    allowance: Duration,
    /// The delay that jitter adds to a typical packet. It is at most half of the allowance.
    pub typical_delay: Duration,
}

impl JitterMeter {
    /// Records the `queue_delay` of a report, and returns the delay that jitter can explain.
    pub fn record_sample(
        &mut self,
        queue_delay: Duration,
        interval: &DeliveryInterval,
        limit_bps: u64,
    ) -> Duration {
        let packet = interval.last_packet;
        let previous = *self.previous_packet.get_or_insert(packet);
        let send_interval = packet.sent_at - previous.sent_at;
        if send_interval < MIN_SAMPLE_INTERVAL {
            return self.allowance;
        }
        let [first, middle] = self.previous_delays;
        (self.previous_delays, self.previous_packet) = ([middle, queue_delay], Some(packet));
        if self.samples.len() == MAX_SAMPLE_COUNT {
            self.samples.pop_front();
        }
        // Samples from before the delay began would postpone the measurement of sudden jitter.
        if queue_delay >= QUEUE_THRESHOLD && self.samples.len() >= SHORT_SAMPLE_COUNT {
            self.samples.pop_front_if(|sample| sample.queue_delay < MAX_IDLE_DELAY);
        }
        let median = middle.clamp(first.min(queue_delay), first.max(queue_delay));
        let departure_interval = (send_interval + queue_delay).saturating_sub(middle);
        let sent_bytes = packet.uplink_bytes - previous.uplink_bytes;
        self.samples.push_back(Sample {
            queue_delay,
            reversal: middle.abs_diff(median),
            uplink_bytes: sent_bytes.saturating_add_signed(-interval.lost_bytes) as usize,
            departure_interval,
            added_delay: departure_interval.min(queue_delay),
        });
        self.allowance -= self.allowance / ALLOWANCE_DECAY_DIVISOR;
        self.allowance = self.compute_allowance(limit_bps).clamp(self.allowance, MAX_ALLOWANCE);
        self.typical_delay = self.allowance / 2;
        if !self.allowance.is_zero() {
            self.typical_delay = self.typical_delay.min(self.select_delay(JITTER_PERCENTILE));
        }
        self.allowance
    }

    /// Returns the excess of `queue_delay` over the lowest recent delays. Unlike the allowance, which
    /// covers the worst jitter, that hides no queue.
    pub fn compute_excess_delay(&self, queue_delay: Duration) -> Duration {
        queue_delay.saturating_sub(self.select_delay(LOW_DELAY_PERCENTILE))
    }

    fn select_delay(&self, percentile: usize) -> Duration {
        let index = self.samples.len().max(MIN_SAMPLE_COUNT) * percentile / 100;
        self.select_value(index, |sample| sample.queue_delay)
    }

    fn compute_allowance(&self, limit_bps: u64) -> Duration {
        // On a slow uplink, the delay also varies with the size of the packets.
        let packet_time = compute_send_time(MAX_IP_PACKET_BYTES, limit_bps);
        let count = self.samples.len().max(MIN_SAMPLE_COUNT);
        let index = count * JITTER_PERCENTILE / 100;
        let reversal = (self.select_value(index, |sample| sample.reversal))
            .saturating_sub(TOLERATED_REVERSAL + 2 * packet_time);
        if reversal.is_zero() {
            return Duration::ZERO;
        }
        let capacity_bps = self.select_value(count - 1 - OUTLIER_COUNT, |sample| {
            let duration = sample.departure_interval + TOLERATED_DELAY;
            sample.uplink_bytes as u64 * 8_000_000 / duration.as_micros() as u64
        });
        let unexplained_delay = self.select_value(index, |sample| {
            sample.added_delay.saturating_sub(compute_send_time(sample.uplink_bytes, capacity_bps))
        });
        (unexplained_delay.saturating_sub(TOLERATED_DELAY + 2 * packet_time) * DELAY_FACTOR)
            .min(reversal * REVERSAL_FACTOR)
    }

    /// Returns the value at `index` in ascending order. Zeros fill up to `MIN_SAMPLE_COUNT`.
    fn select_value<T: Copy + Default + Ord>(
        &self,
        index: usize,
        get_value: impl Fn(&Sample) -> T,
    ) -> T {
        let mut buffer = [T::default(); MAX_SAMPLE_COUNT];
        buffer.iter_mut().zip(&self.samples).for_each(|(slot, sample)| *slot = get_value(sample));
        *buffer[..self.samples.len().max(MIN_SAMPLE_COUNT)].select_nth_unstable(index).1
    }
}
