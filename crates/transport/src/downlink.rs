//! Detects a downlink that is slower than what the peers send, and measures its capacity.
//!
//! An overloaded downlink delays or drops the packets of every link, and delivers at a constant
//! rate, which is its capacity. The estimator sends nothing: once demand fits, bursts such as
//! keyframes either meet the bottleneck again or prove that the capacity has grown.

mod sample;

use std::collections::VecDeque;
use std::time::Duration;

use trackmesh_protocol::time::MonotonicTime;

pub use self::sample::InboundPacket;
use self::sample::Sample;
use crate::estimator::{DECREASE_THRESHOLD, QUEUE_THRESHOLD};
use crate::stall_history::StallHistory;

const SAMPLE_DURATION: Duration = Duration::from_millis(50);
/// Overload must last this many samples. Senders clear their own queues sooner.
const OVERLOAD_SAMPLE_COUNT: usize = 14;
/// This many samples show that a queue has formed, or that a decrease has ended the overload.
const RECENT_SAMPLE_COUNT: usize = 4;
/// A shorter queue that drops nothing leaves frames on time.
const MAX_QUEUE_DELAY: Duration = Duration::from_millis(150);
/// A queue this long would stay beyond the deadline for seconds, so less of the estimate is usable.
const MIN_DRAINED_DELAY: Duration = Duration::from_millis(250);
const DRAINING_SHARE: f64 = 0.5;
/// Until an overload has ended, its retransmissions and keyframes take the rest of the estimate.
const OVERLOADED_SHARE: f64 = 0.75;
const MAX_QUEUED_LOSS_RATIO: f64 = 0.01;
const HEAVY_LOSS_RATIO: f64 = 0.08;
/// The mean deviation of the rate up to which it is constant, with and without a queue.
const MAX_QUEUED_DEVIATION: f64 = 0.05;
const MAX_UNQUEUED_DEVIATION: f64 = 0.025;
/// A period of which local stalls took more than one part in this many is not evaluated.
const MAX_STALL_DIVISOR: u32 = 5;
/// A rate within this share of the estimate does not contradict it.
const RATE_TOLERANCE: f64 = 0.1;
/// A sample at the estimate in which every packet waited this long has met the bottleneck.
const BOTTLENECK_DELAY: Duration = Duration::from_millis(5);
/// How long a decrease holds. The time doubles with each increase that brings the overload back.
const MIN_HOLD_TIME: Duration = Duration::from_secs(1);
const MAX_HOLD_TIME: Duration = Duration::from_secs(32);
const FAILED_INCREASE_TIME: Duration = Duration::from_secs(10);
/// An estimate expires if no sample has met the bottleneck for this multiple of the hold time.
const EXPIRY_FACTOR: u32 = 3;
/// After a decrease that did not end the overload, none is detected for this long.
const SUSPENSION: Duration = Duration::from_secs(10);

pub struct DownlinkEstimator {
    estimate_bps: Option<u64>,
    /// Whether the latest packets waited at this downlink rather than at their senders' uplinks.
    pub is_queue_occupied: bool,
    /// Whether the queue has exceeded `MIN_DRAINED_DELAY` and not yet fallen to `MAX_QUEUE_DELAY`.
    is_draining: bool,
    sample: Sample,
    sample_started_at: MonotonicTime,
    /// The queueing delay of the last packet before `sample`.
    initial_queue_delay: Duration,
    recent_samples: VecDeque<Sample>,
    /// The loss ratio that caused the last decrease, until the overload has ended.
    trial_loss_ratio: Option<f64>,
    hold_time: Duration,
    decreased_at: MonotonicTime,
    increased_at: MonotonicTime,
    bottleneck_met_at: MonotonicTime,
    suspended_until: MonotonicTime,
}

impl DownlinkEstimator {
    pub fn new(now: MonotonicTime) -> Self {
        Self {
            estimate_bps: None,
            is_queue_occupied: false,
            is_draining: false,
            sample: Sample::EMPTY,
            sample_started_at: now,
            initial_queue_delay: Duration::ZERO,
            recent_samples: VecDeque::new(),
            trial_loss_ratio: None,
            hold_time: MIN_HOLD_TIME,
            decreased_at: MonotonicTime::MIN,
            increased_at: MonotonicTime::MIN,
            bottleneck_met_at: MonotonicTime::MIN,
            suspended_until: MonotonicTime::MIN,
        }
    }

    /// Returns `None` while the downlink is not known to limit anything.
    pub fn get_usable_bps(&self) -> Option<u64> {
        let share = match self.trial_loss_ratio {
            _ if self.is_draining => DRAINING_SHARE,
            Some(_) => OVERLOADED_SHARE,
            None => 1.0,
        };
        self.estimate_bps.map(|bps| (bps as f64 * share) as u64)
    }

    pub fn record_packet(
        &mut self,
        now: MonotonicTime,
        packet: &InboundPacket,
        stalls: &StallHistory,
    ) {
        self.is_queue_occupied &= packet.queue_delay >= BOTTLENECK_DELAY;
        self.sample = self.sample.merge_with(&Sample::from_packet(packet));
        if now < self.sample_started_at + SAMPLE_DURATION {
            return;
        }
        let mut sample = std::mem::replace(&mut self.sample, Sample::EMPTY);
        sample.duration = now - std::mem::replace(&mut self.sample_started_at, now);
        let initial_delay = std::mem::replace(&mut self.initial_queue_delay, packet.queue_delay);
        if self.recent_samples.len() == OVERLOAD_SAMPLE_COUNT {
            self.recent_samples.pop_front();
        }
        self.recent_samples.push_back(sample);
        self.is_draining &= sample.min_queue_delay > MAX_QUEUE_DELAY;
        self.is_queue_occupied = self.detect_queue(&sample);
        match self.find_overload(now, stalls) {
            Some(period) => self.handle_overload(now, &period),
            None => self.review_estimate(now, sample, initial_delay),
        }
    }

    fn merge_recent_samples(&self, count: usize) -> Sample {
        self.recent_samples.iter().rev().take(count).fold(Sample::EMPTY, Sample::merge_with)
    }

    fn detect_queue(&self, latest: &Sample) -> bool {
        let recent = self.merge_recent_samples(RECENT_SAMPLE_COUNT);
        match self.estimate_bps {
            Some(_) => latest.min_queue_delay >= BOTTLENECK_DELAY,
            None => {
                self.recent_samples.len() >= RECENT_SAMPLE_COUNT
                    && recent.min_queue_delay >= BOTTLENECK_DELAY
                    && recent.has_several_peers()
                    && self.has_constant_rate(RECENT_SAMPLE_COUNT, MAX_UNQUEUED_DEVIATION)
            }
        }
    }

    /// Returns the sum of the recent samples, if they show an overloaded downlink.
    fn find_overload(&self, now: MonotonicTime, stalls: &StallHistory) -> Option<Sample> {
        let latest = self.recent_samples.get(OVERLOAD_SAMPLE_COUNT - 1)?;
        let period = self.merge_recent_samples(OVERLOAD_SAMPLE_COUNT);
        let loss_ratio = period.compute_loss_ratio();
        let is_constant =
            |max_deviation| self.has_constant_rate(OVERLOAD_SAMPLE_COUNT, max_deviation);
        let is_overloaded = if period.min_queue_delay >= DECREASE_THRESHOLD {
            let is_harmful =
                loss_ratio > MAX_QUEUED_LOSS_RATIO || latest.min_queue_delay > MAX_QUEUE_DELAY;
            (loss_ratio >= HEAVY_LOSS_RATIO && period.is_mostly_video())
                || (is_harmful && is_constant(MAX_QUEUED_DEVIATION))
        } else {
            loss_ratio >= HEAVY_LOSS_RATIO
                && period.has_shared_loss()
                && is_constant(MAX_UNQUEUED_DEVIATION)
        };
        (is_overloaded
            && period.has_several_peers()
            && now >= self.suspended_until
            && stalls.measure_overlap(now - period.duration..now)
                <= period.duration / MAX_STALL_DIVISOR)
            .then_some(period)
    }

    /// Audio alone has a constant rate on any link, and does not count.
    fn has_constant_rate(&self, sample_count: usize, max_deviation: f64) -> bool {
        let period = self.merge_recent_samples(sample_count);
        let ratios = (self.recent_samples.iter().rev().take(sample_count))
            .map(|sample| sample.compute_rate_bps() / period.compute_rate_bps());
        let deviation = ratios.map(|ratio| (ratio - 1.0).abs()).sum::<f64>() / sample_count as f64;
        period.is_mostly_video() && deviation <= max_deviation
    }

    fn handle_overload(&mut self, now: MonotonicTime, period: &Sample) {
        let (rate_bps, loss_ratio) = (period.compute_rate_bps(), period.compute_loss_ratio());
        let old_bps = self.estimate_bps.replace(rate_bps as u64);
        self.is_draining |= self.merge_recent_samples(1).min_queue_delay >= MIN_DRAINED_DELAY;
        self.recent_samples.clear();
        (self.decreased_at, self.bottleneck_met_at) = (now, now);
        if old_bps.is_some_and(|old_bps| rate_bps > old_bps as f64 * (1.0 - RATE_TOLERANCE)) {
            return;
        }
        // The symptoms of a bottleneck end when less arrives. Random loss and a longer path stay.
        if self.trial_loss_ratio.take().is_some_and(|old_ratio| loss_ratio >= old_ratio * 0.6) {
            (self.estimate_bps, self.suspended_until) = (None, now + SUSPENSION);
            return;
        }
        self.trial_loss_ratio = Some(loss_ratio);
        let has_failed_increase = now - self.increased_at < FAILED_INCREASE_TIME;
        self.hold_time =
            if has_failed_increase { MAX_HOLD_TIME.min(self.hold_time * 2) } else { MIN_HOLD_TIME };
    }

    /// Raises or discards the estimate. `initial_delay` is the queueing delay before `sample`.
    fn review_estimate(&mut self, now: MonotonicTime, mut sample: Sample, initial_delay: Duration) {
        let Some(estimate_bps) = self.estimate_bps.map(|bps| bps as f64) else { return };
        let recent = self.merge_recent_samples(RECENT_SAMPLE_COUNT);
        if self.recent_samples.len() >= RECENT_SAMPLE_COUNT
            && recent.min_queue_delay < QUEUE_THRESHOLD
            && recent.compute_loss_ratio() < HEAVY_LOSS_RATIO / 3.0
        {
            self.trial_loss_ratio = None;
        }
        let is_saturated = sample.min_queue_delay >= BOTTLENECK_DELAY
            && sample.compute_rate_bps() >= estimate_bps * (1.0 - RATE_TOLERANCE);
        if is_saturated || sample.compute_loss_ratio() >= HEAVY_LOSS_RATIO {
            self.bottleneck_met_at = now;
        }
        // Packets that waited behind the bottleneck, as in the socket, can exceed its rate.
        sample.duration += initial_delay;
        if now - self.bottleneck_met_at >= self.hold_time * EXPIRY_FACTOR {
            (self.estimate_bps, self.trial_loss_ratio, self.increased_at) = (None, None, now);
        } else if now - self.decreased_at >= self.hold_time
            && sample.compute_rate_bps() > estimate_bps * (1.0 + RATE_TOLERANCE)
        {
            (self.estimate_bps, self.increased_at) = (Some(sample.compute_rate_bps() as u64), now);
        }
    }
}

#[cfg(test)]
mod tests;
