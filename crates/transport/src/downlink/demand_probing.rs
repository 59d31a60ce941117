//! Tests whether a downlink that has begun to queue packets can carry the host's subscriptions.
//!
//! Encoders often send less than their declared bitrate. A downlink that is too slow for the
//! subscriptions then overflows only at some later burst, and short queues are its only symptom.

use std::time::Duration;

use trackmesh_protocol::time::MonotonicTime;

use super::history::SampleHistory;
use super::sample::Sample;
use super::shared_queue::SharedQueueDetector;
use crate::estimator::DECREASE_THRESHOLD;
use crate::stall_history::StallHistory;

pub const DEMAND_PROBE_DURATION: Duration = Duration::from_millis(250);
const MIN_PROBE_INTERVAL: Duration = Duration::from_millis(500);
/// A probe starts at a delay of `USUAL_DELAY_FACTOR * usual_delay + MIN_DELAY_INCREASE`.
const MIN_DELAY_INCREASE: Duration = Duration::from_millis(4);
const USUAL_DELAY_FACTOR: f64 = 1.5;
/// Slow uplinks also delay packets, so all links must have shared a queue within this time.
const MAX_SHARED_QUEUE_AGE: Duration = Duration::from_millis(150);
/// The time constant of `usual_delay`.
const SMOOTHING_SAMPLE_COUNT: u32 = 64;
/// A probe raises the receive rate by at most this factor.
const MAX_RATE_FACTOR: f64 = 2.5;
/// A rate of this share of the demand is within the measurement error.
const SUFFICIENT_RATE_SHARE: f64 = 0.85;

pub struct DemandProbing {
    /// The moving average of the sustained delay. It keeps permanent jitter from starting probes.
    usual_delay: Duration,
    next_probe_at: MonotonicTime,
}

impl DemandProbing {
    pub fn new() -> Self {
        Self { usual_delay: Duration::ZERO, next_probe_at: MonotonicTime::MIN }
    }

    /// Evaluates a new sample of `history`, and returns the rate of the padding if a probe starts.
    pub fn try_start_probe(
        &mut self,
        now: MonotonicTime,
        history: &SampleHistory,
        shared_queue: &SharedQueueDetector,
        demand_bps: f64,
        stalls: &StallHistory,
    ) -> Option<f64> {
        let delay = history.compute_sustained_delay();
        self.usual_delay = (self.usual_delay * (SMOOTHING_SAMPLE_COUNT - 1)
            + delay.min(self.usual_delay + DECREASE_THRESHOLD))
            / SMOOTHING_SAMPLE_COUNT;
        if now < self.next_probe_at
            || now - shared_queue.occupied_at >= MAX_SHARED_QUEUE_AGE
            || delay < self.usual_delay.mul_f64(USUAL_DELAY_FACTOR) + MIN_DELAY_INCREASE
        {
            return None;
        }
        // Padding would postpone the probe that the loss is about to start.
        let period = history.find_period_of_low_loss()?;
        let rate_bps = period.compute_unpadded_rate_bps();
        if rate_bps >= demand_bps * SUFFICIENT_RATE_SHARE
            || period.is_distorted_by_stalls(now, stalls)
        {
            return None;
        }
        self.next_probe_at = now + MIN_PROBE_INTERVAL;
        Some(demand_bps.min(rate_bps * MAX_RATE_FACTOR) - rate_bps)
    }

    /// Returns a period at the capacity, if a recent probe filled a queue below `demand_bps`.
    pub fn find_saturated_period(
        &self,
        now: MonotonicTime,
        history: &SampleHistory,
        demand_bps: f64,
    ) -> Option<Sample> {
        if now >= self.next_probe_at + MIN_PROBE_INTERVAL {
            return None;
        }
        (history.find_padded_queue())
            .filter(|period| period.compute_rate_bps() < demand_bps * SUFFICIENT_RATE_SHARE)
    }
}
