//! Measures what arrives while peers add padding.

use std::time::Duration;

use trackmesh_protocol::time::MonotonicTime;

use super::history::BOTTLENECK_DELAY;
use super::sample::{InboundPacket, Sample};
use crate::stall_history::StallHistory;

pub const PROBE_DURATION: Duration = Duration::from_millis(120);
/// A probe is abandoned if no padding has arrived after this time plus the queueing delay.
const PADDING_TIMEOUT: Duration = Duration::from_millis(450);
/// The factor by which padding can raise the rate of an overloaded downlink. One with a short
/// queue is idle between bursts.
const MAX_SATURATED_RATE_FACTOR: f64 = 1.25;
const MAX_BURSTY_RATE_FACTOR: f64 = 1.7;
/// A downlink delivers no less when it is offered more, so a lower rate shows that the senders slowed.
const MIN_BURSTY_RATE_FACTOR: f64 = 0.75;
/// At a bottleneck, padding lowers the delivery ratio and the other traffic to at most this share.
const MAX_DELIVERY_FACTOR: f64 = 0.75;
/// Jitter behind a bottleneck can raise the measured rate, so only this share of it counts.
const SATURATED_RATE_SHARE: f64 = 0.93;
/// A probe that adds this much to the loss ratio has met a bottleneck.
const MIN_LOSS_INCREASE: f64 = 0.05;

pub enum ProbePurpose {
    /// Decides whether the downlink causes the current loss.
    Loss,
    /// Decides whether the capacity exceeds the estimate.
    Increase,
}

pub struct Probe {
    pub purpose: ProbePurpose,
    pub ends_at: MonotonicTime,
    /// The traffic before the probe.
    baseline: Sample,
    /// The two halves of `PROBE_DURATION` after the first padding packet.
    halves: [Sample; 2],
    /// `None` before the first padding packet.
    last_packet_at: Option<MonotonicTime>,
    first_queue_delay: Duration,
    last_queue_delay: Duration,
}

impl Probe {
    pub fn new(now: MonotonicTime, purpose: ProbePurpose, baseline: Sample) -> Self {
        Self {
            purpose,
            ends_at: now + PADDING_TIMEOUT + baseline.min_queue_delay,
            baseline,
            halves: [Sample::EMPTY; 2],
            last_packet_at: None,
            first_queue_delay: Duration::ZERO,
            last_queue_delay: Duration::ZERO,
        }
    }

    pub fn record_packet(&mut self, now: MonotonicTime, packet: &InboundPacket) {
        match self.last_packet_at {
            Some(previous_time) => {
                let index = usize::from(self.ends_at - now < PROBE_DURATION / 2);
                self.halves[index].add_packet(packet, now - previous_time, 0);
            }
            None if packet.is_requested_padding => {
                (self.ends_at, self.first_queue_delay) = (now + PROBE_DURATION, packet.queue_delay);
            }
            None => return,
        }
        (self.last_packet_at, self.last_queue_delay) = (Some(now), packet.queue_delay);
    }

    /// Returns a period at the capacity, if the padding displaced traffic instead of adding to it.
    pub fn find_saturated_period(
        &self,
        now: MonotonicTime,
        stalls: &StallHistory,
    ) -> Option<Sample> {
        let period =
            self.find_period().filter(|period| !period.is_distorted_by_stalls(now, stalls))?;
        let rate_factor = period.compute_rate_bps() / self.baseline.compute_rate_bps();
        let delivery_factor =
            (1.0 - period.compute_loss_ratio()) / (1.0 - self.baseline.compute_loss_ratio());
        let is_saturated = period.has_shared_queue() && rate_factor <= MAX_SATURATED_RATE_FACTOR;
        let is_dropping = period.has_shared_loss()
            && delivery_factor <= MAX_DELIVERY_FACTOR
            && period.compute_unpadded_rate_bps()
                <= self.baseline.compute_rate_bps() * MAX_DELIVERY_FACTOR
            && (MIN_BURSTY_RATE_FACTOR..=MAX_BURSTY_RATE_FACTOR).contains(&rate_factor);
        let combined = Some(period.merge_with(&self.baseline)).filter(Sample::has_shared_queue);
        (is_saturated || is_dropping).then(|| combined.unwrap_or(period))
    }

    /// Returns a lower bound of the capacity.
    pub fn compute_sustained_rate_bps(&self) -> f64 {
        self.find_period().map_or(0.0, |mut period| {
            // Packets that waited behind the bottleneck, as in the socket, can exceed its rate.
            period.duration += self.first_queue_delay.saturating_sub(self.last_queue_delay);
            period.compute_rate_bps()
                * if self.has_met_bottleneck() { SATURATED_RATE_SHARE } else { 1.0 }
        })
    }

    /// Returns whether the padding added a queue or loss.
    pub fn has_met_bottleneck(&self) -> bool {
        self.find_period().is_some_and(|period| {
            self.halves[1].min_queue_delay >= self.baseline.min_queue_delay + BOTTLENECK_DELAY
                || period.compute_loss_ratio()
                    >= self.baseline.compute_loss_ratio() + MIN_LOSS_INCREASE
        })
    }

    /// Returns `None` if no packet arrived in the second half.
    fn find_period(&self) -> Option<Sample> {
        let [first, second] = &self.halves;
        (!second.duration.is_zero()).then(|| first.merge_with(second))
    }
}
