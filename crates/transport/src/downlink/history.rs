//! The recent samples of all inbound traffic, and the symptoms of an overload in them.

use std::collections::VecDeque;
use std::time::Duration;

use trackmesh_protocol::time::MonotonicTime;

use super::sample::{InboundPacket, PeerSet, Sample};
use crate::estimator::{DECREASE_THRESHOLD, QUEUE_THRESHOLD};

const SAMPLE_DURATION: Duration = Duration::from_millis(50);
const MAX_SAMPLE_COUNT: usize = 14;
/// Senders clear the queues of their own uplinks sooner.
const STANDING_QUEUE_DURATION: Duration = Duration::from_millis(640);
/// This many samples show that a queue has formed, or that an overload has ended.
const RECENT_SAMPLE_COUNT: usize = 4;
/// One stall or one keyframe delays the packets of fewer consecutive samples.
const DELAYED_SAMPLE_COUNT: usize = 3;
/// A period in which every packet waited this long had no idle time.
pub const BOTTLENECK_DELAY: Duration = Duration::from_millis(5);
/// A shorter queue that drops nothing leaves frames on time.
pub const MAX_QUEUE_DELAY: Duration = Duration::from_millis(150);
/// A longer path adds its delay at once, so this increase within the history indicates a queue.
const MIN_QUEUE_GROWTH: Duration = Duration::from_millis(15);
/// The mean deviation of the rate up to which it is constant, by the strength of the other evidence.
const MAX_GROWING_QUEUE_DEVIATION: f64 = 0.25;
const MAX_STANDING_QUEUE_DEVIATION: f64 = 0.05;
/// In one queue, the mean delay of a sample exceeds its least delay by at most half its duration.
const MAX_DELAY_SPREAD: Duration = Duration::from_millis(25);
/// The loss that suggests an overload, without and with a standing queue.
const MIN_UNQUEUED_LOSS_RATIO: f64 = 0.1;
const MIN_QUEUED_LOSS_RATIO: f64 = 0.01;
const MAX_UNCONGESTED_LOSS_RATIO: f64 = 0.03;
/// From this loss on, the padding of a probe may not arrive.
const HEAVY_LOSS_RATIO: f64 = 0.5;
/// Random loss rarely leaves the rate of this many samples constant.
const POLICED_SAMPLE_COUNT: usize = 8;
/// Loss is sustained once this many samples have some.
const LOSSY_SAMPLE_COUNT: usize = 4;
/// A link counts as lossy for this many samples after a loss.
const LOSS_RETENTION_SAMPLE_COUNT: usize = 6;

pub struct SampleHistory {
    /// Newest first.
    samples: VecDeque<Sample>,
    current: Sample,
    current_ends_at: MonotonicTime,
    last_packet_at: MonotonicTime,
    /// The peers with loss in the last `LOSS_RETENTION_SAMPLE_COUNT` samples.
    lossy_peers: PeerSet,
}

impl SampleHistory {
    pub fn new(now: MonotonicTime) -> Self {
        Self {
            samples: VecDeque::new(),
            current: Sample::EMPTY,
            current_ends_at: MonotonicTime::MAX,
            last_packet_at: now,
            lossy_peers: 0,
        }
    }

    pub fn record_packet(&mut self, now: MonotonicTime, packet: &InboundPacket) {
        let interval = now - std::mem::replace(&mut self.last_packet_at, now);
        self.current.add_packet(packet, interval, self.lossy_peers);
        self.current_ends_at = self.current_ends_at.min(now + SAMPLE_DURATION);
    }

    /// Returns whether a sample ended before the packet that arrives at `now`. A pause and the
    /// batch of packets after it are therefore in the same sample.
    pub fn try_finish_sample(&mut self, now: MonotonicTime) -> bool {
        if now < self.current_ends_at {
            return false;
        }
        self.samples.truncate(MAX_SAMPLE_COUNT - 1);
        self.samples.push_front(std::mem::replace(&mut self.current, Sample::EMPTY));
        self.current_ends_at = MonotonicTime::MAX;
        self.lossy_peers = self.merge_samples(LOSS_RETENTION_SAMPLE_COUNT).lossy_peers;
        true
    }

    pub fn clear(&mut self) {
        self.samples.clear();
    }

    /// Returns the least queueing delay of the newest sample.
    pub fn get_queue_delay(&self) -> Duration {
        self.samples.front().map_or(Duration::ZERO, |sample| sample.min_queue_delay)
    }

    pub fn merge_all_samples(&self) -> Sample {
        self.merge_samples(MAX_SAMPLE_COUNT)
    }

    /// Returns the highest rate among the recent samples.
    pub fn compute_peak_rate_bps(&self) -> f64 {
        self.samples
            .iter()
            .take(RECENT_SAMPLE_COUNT)
            .map(Sample::compute_rate_bps)
            .fold(0.0, f64::max)
    }

    pub fn is_receiving_padding(&self) -> bool {
        self.samples.front().is_some_and(Sample::has_padding)
    }

    /// Returns the least mean delay of the newest `DELAYED_SAMPLE_COUNT` samples.
    pub fn compute_sustained_delay(&self) -> Duration {
        let samples = self.samples.iter().take(DELAYED_SAMPLE_COUNT);
        samples.map(Sample::compute_mean_queue_delay).min().unwrap_or_default()
    }

    /// Returns the newest samples, unless their loss alone suggests an overload.
    pub fn find_period_of_low_loss(&self) -> Option<Sample> {
        (self.find_period(RECENT_SAMPLE_COUNT / 2))
            .filter(|period| period.compute_loss_ratio() < MIN_UNQUEUED_LOSS_RATIO)
    }

    /// Returns the period of a shared queue that overflowed or grew while padding arrived.
    pub fn find_padded_queue(&self) -> Option<Sample> {
        let period = self.find_period(RECENT_SAMPLE_COUNT).filter(Sample::has_shared_queue)?;
        let oldest = &self.samples[RECENT_SAMPLE_COUNT - 1];
        let newer_half = self.merge_samples(RECENT_SAMPLE_COUNT / 2);
        let is_overflowing = period.has_shared_loss()
            && period.compute_loss_ratio() >= MIN_UNQUEUED_LOSS_RATIO
            && newer_half.min_queue_delay >= QUEUE_THRESHOLD;
        let is_growing = newer_half.min_queue_delay
            >= DECREASE_THRESHOLD.max(oldest.min_queue_delay + MIN_QUEUE_GROWTH);
        let total_spread: Duration = (self.samples.iter().take(RECENT_SAMPLE_COUNT))
            .map(|sample| sample.compute_mean_queue_delay() - sample.min_queue_delay)
            .sum();
        let is_saturated = (is_overflowing || is_growing)
            && oldest.has_padding()
            && newer_half.has_padding()
            && newer_half.has_shared_queue()
            && total_spread <= MAX_DELAY_SPREAD * RECENT_SAMPLE_COUNT as u32
            && self.has_constant_rate(RECENT_SAMPLE_COUNT, MAX_GROWING_QUEUE_DEVIATION);
        is_saturated.then_some(period)
    }

    /// Returns the period of a shared queue that is long or overflows heavily. It needs no probe.
    pub fn find_standing_queue(&self) -> Option<Sample> {
        let sample_count = (RECENT_SAMPLE_COUNT..=self.samples.len())
            .take_while(|count| self.samples[count - 1].min_queue_delay >= BOTTLENECK_DELAY)
            .find(|count| self.merge_samples(*count).duration >= STANDING_QUEUE_DURATION)?;
        let period = self.merge_samples(sample_count);
        let is_long = period.min_queue_delay >= DECREASE_THRESHOLD
            && self.get_queue_delay() > MAX_QUEUE_DELAY;
        let is_growing = self.merge_samples(sample_count / 3).min_queue_delay
            >= period.min_queue_delay + MIN_QUEUE_GROWTH;
        let max_deviation = if is_long && is_growing {
            MAX_GROWING_QUEUE_DEVIATION
        } else if (is_long && period.is_mostly_video())
            || period.compute_loss_ratio() >= HEAVY_LOSS_RATIO
        {
            MAX_STANDING_QUEUE_DEVIATION
        } else {
            return None;
        };
        (period.has_shared_queue() && self.has_constant_rate(sample_count, max_deviation))
            .then_some(period)
    }

    /// Returns the newest samples, if their rate is constant and `HEAVY_LOSS_RATIO` of the packets is lost.
    pub fn find_heavy_loss_at_constant_rate(&self) -> Option<Sample> {
        self.find_period(POLICED_SAMPLE_COUNT).filter(|period| {
            period.has_downlink_loss()
                && period.compute_loss_ratio() >= HEAVY_LOSS_RATIO
                && self.has_constant_rate(POLICED_SAMPLE_COUNT, MAX_STANDING_QUEUE_DEVIATION)
        })
    }

    /// Returns a period of continuing loss, with a queue or on the links that carry most of the
    /// traffic. It excludes the loss that probes cause.
    pub fn find_sustained_loss(&self) -> Option<Sample> {
        self.samples.front().filter(|sample| sample.has_loss())?;
        let (oldest_index, _) = (self.samples.iter().enumerate())
            .take_while(|(_, sample)| !sample.has_padding())
            .filter(|(_, sample)| sample.has_loss())
            .nth(LOSSY_SAMPLE_COUNT - 1)?;
        Some(self.merge_samples(oldest_index + 1)).filter(|period| {
            let loss_ratio = period.compute_loss_ratio();
            if period.min_queue_delay >= DECREASE_THRESHOLD {
                loss_ratio >= MIN_QUEUED_LOSS_RATIO
            } else {
                loss_ratio >= MIN_UNQUEUED_LOSS_RATIO
                    && self.merge_samples(LOSSY_SAMPLE_COUNT / 2).is_mostly_from_lossy_links()
            }
        })
    }

    /// Returns whether the queue was recently empty, and little was lost.
    pub fn is_uncongested(&self) -> bool {
        self.find_period(RECENT_SAMPLE_COUNT).is_some_and(|period| {
            period.min_queue_delay < QUEUE_THRESHOLD
                && period.compute_loss_ratio() < MAX_UNCONGESTED_LOSS_RATIO
        })
    }

    fn merge_samples(&self, sample_count: usize) -> Sample {
        self.samples.iter().take(sample_count).fold(Sample::EMPTY, Sample::merge_with)
    }

    fn find_period(&self, sample_count: usize) -> Option<Sample> {
        (self.samples.len() >= sample_count).then(|| self.merge_samples(sample_count))
    }

    fn has_constant_rate(&self, sample_count: usize, max_deviation: f64) -> bool {
        let period = self.merge_samples(sample_count);
        let ratios = (self.samples.iter().take(sample_count))
            .map(|sample| sample.compute_rate_bps() / period.compute_rate_bps());
        let deviation = ratios.map(|ratio| (ratio - 1.0).abs()).sum::<f64>() / sample_count as f64;
        deviation <= max_deviation
    }
}
