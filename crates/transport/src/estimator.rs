//! Estimates the capacity of the uplink from the queueing delay that all links share.
//!
//! Every packet passes the same first-in, first-out queue, so one packet without delay, to any
//! peer, proves that the queue was empty when it was sent. An *episode* is the reports for the
//! packets sent since the last such proof. During an episode the uplink is busy, so the bytes that
//! left the queue divided by the time in which they left is its capacity, unless the path paused.

mod drain;
mod episode;
mod estimate;
mod jitter;
mod loss_monitor;
mod probe;
mod prober;
mod shaper;
mod shared_delay;

use std::collections::BTreeSet;
use std::time::Duration;

use trackmesh_protocol::ids::HostId;
use trackmesh_protocol::time::MonotonicTime;

use self::drain::DrainMeter;
use self::episode::{
    EpisodeMeasurement, find_last_interruption, get_duration, measure_episode,
    select_measurable_reports,
};
use self::estimate::{Estimate, PathState};
pub use self::jitter::JitterMeter;
use self::loss_monitor::{LossMonitor, LossVerdict};
use self::prober::Prober;
use self::shared_delay::SharedDelayDetector;
use crate::send_history::DeliveryInterval;
use crate::stall_history::StallHistory;

/// A smaller queueing delay counts as an empty queue.
pub const QUEUE_THRESHOLD: Duration = Duration::from_millis(15);
/// The estimate decreases if the newer half of an episode met at least this delay.
pub const DECREASE_THRESHOLD: Duration = Duration::from_millis(30);
/// A shorter queue suffices if it loses this share of the packets.
const OVERFLOW_LOSS_RATIO: f64 = 0.05;
const MIN_EPISODE_DURATION: Duration = Duration::from_millis(45);
const MIN_EPISODE_REPORTS: usize = 4;
const MAX_EPISODE_REPORTS: usize = 1024;
/// A delay that neither grows nor causes loss for this long is attributed to the path.
const MAX_EPISODE_DURATION: Duration = Duration::from_millis(800);
/// A queue that empties at this multiple of the estimate was not caused by a bottleneck.
const FAST_DRAIN_FACTOR: f64 = 1.5;
/// An episode needs reports of this many peers, if that many are reachable.
pub const PEER_QUORUM: usize = 3;
const EVALUATION_INTERVAL: Duration = Duration::from_millis(10);
/// After a decrease, the pacing rate is lower by one part in this many until the queue is empty.
const DRAIN_DIVISOR: u32 = 5;
/// That ends after this time, unless the queue that caused the decrease needs longer.
const DRAIN_TIMEOUT: Duration = Duration::from_millis(700);
/// Jitter that starts suddenly is measured within this time.
const JITTER_MEASUREMENT_TIME: Duration = Duration::from_secs(3);
/// The nearest peers, which receive padding and feedback requests.
pub const PROBE_PEER_COUNT: usize = PEER_QUORUM + 1;

/// One feedback frame, interpreted.
pub struct DelayReport {
    pub peer: HostId,
    /// The queueing delay of `interval.last_packet`.
    pub queue_delay: Duration,
    /// The part of `queue_delay` that the link did not have throughout the last seconds. Only
    /// half of `jitter_delay` is subtracted from it.
    pub delay_increase: Duration,
    /// The part of a delay that jitter on the link can explain.
    pub jitter_delay: Duration,
    /// `queue_delay` before any jitter was subtracted.
    pub measured_delay: Duration,
    /// On a link with jitter, the part of `measured_delay` that exceeds its lowest recent values.
    pub excess_delay: Duration,
    pub interval: DeliveryInterval,
}

impl DelayReport {
    fn get_send_time(&self) -> MonotonicTime {
        self.interval.last_packet.sent_at
    }

    fn get_departure_time(&self) -> MonotonicTime {
        self.get_send_time() + self.queue_delay
    }
}

#[derive(PartialEq, Eq)]
pub enum Evaluation {
    Unchanged,
    Decreased,
    /// The caller must request feedback from several peers.
    FeedbackNeeded,
}

/// What has happened since the queue was last empty.
#[derive(Clone, Copy)]
enum QueueHistory {
    /// The delay appeared at once, as it also does when the path changes.
    Abrupt,
    /// The delay fell steadily, or stayed below `DECREASE_THRESHOLD` for `MAX_EPISODE_DURATION`.
    /// Or the estimate has decreased once, by a measurement that jitter may have inflated.
    Gradual,
    /// The estimate has decreased.
    Decreased,
}

/// Recent decreases for delay, which jitter may have caused before it was measured.
#[derive(Clone, Copy)]
struct RecentDecrease {
    previous_bps: u64,
    /// The jitter that explains the delay of each.
    required_jitter_delay: Duration,
    expires_at: MonotonicTime,
}

pub struct UplinkEstimator {
    pub estimate: Estimate,
    /// Whether the estimate also limits links that give it no reports.
    pub has_lan_peer: bool,
    /// Sorted by send time.
    episode: Vec<DelayReport>,
    /// Packets sent until this time belong to no episode.
    episode_start: MonotonicTime,
    evaluate_at: MonotonicTime,
    queue_history: QueueHistory,
    /// Delay on all links that does not respond to the sending rate.
    base_delay: Duration,
    drain_until: MonotonicTime,
    /// Measures the queue that the last decrease or probe met, until it is empty.
    drain_meter: Option<DrainMeter>,
    recent_decrease: Option<RecentDecrease>,
    /// The reachable peers at the last timeout.
    peer_count: usize,
    /// That of the latest report.
    jitter_delay: Duration,
    /// The same at the last decrease. Jitter that was unknown then may itself have caused it.
    decrease_jitter_delay: Duration,
    prober: Prober,
    loss_monitor: LossMonitor,
    shared_delay: SharedDelayDetector,
}

impl UplinkEstimator {
    pub fn new(limit_bps: u64) -> Self {
        Self {
            estimate: Estimate::new(limit_bps),
            has_lan_peer: false,
            episode: Vec::new(),
            episode_start: MonotonicTime::MIN,
            evaluate_at: MonotonicTime::MAX,
            queue_history: QueueHistory::Abrupt,
            base_delay: Duration::ZERO,
            drain_until: MonotonicTime::MIN,
            drain_meter: None,
            recent_decrease: None,
            peer_count: PEER_QUORUM,
            jitter_delay: Duration::ZERO,
            decrease_jitter_delay: Duration::ZERO,
            prober: Prober::new(),
            loss_monitor: LossMonitor::new(),
            shared_delay: SharedDelayDetector::default(),
        }
    }

    pub fn get_pacing_rate_bps(&self, now: MonotonicTime) -> u64 {
        let estimate_bps = self.estimate.current_bps;
        let drain_bps =
            if now < self.drain_until { estimate_bps / u64::from(DRAIN_DIVISOR) } else { 0 };
        self.prober.get_sending_rate_bps().unwrap_or(estimate_bps - drain_bps)
    }

    /// Returns whether comparing the links tells jitter from a queue. Unlike [`JitterMeter`], that
    /// does not mistake the queues of frequent bursts for jitter.
    pub fn has_peer_quorum(&self) -> bool {
        self.peer_count >= PEER_QUORUM
    }

    /// Returns whether both links of a host without a quorum are delayed.
    pub fn has_shared_delay(&self, now: MonotonicTime) -> bool {
        !self.has_peer_quorum() && self.shared_delay.is_shared(now)
    }

    pub fn needs_padding(&self) -> bool {
        self.prober.get_sending_rate_bps().is_some()
    }

    /// Repeats a probe that was interrupted by the local stall that ended at `now`.
    pub fn handle_stall(&mut self, now: MonotonicTime, uplink_bytes: u64) {
        if self.prober.try_restart_probe(now, uplink_bytes) {
            self.restart_episode(self.prober.get_episode_start(now));
        }
    }

    /// Discards the reports so far, because a black hole has probably caused their loss.
    pub fn handle_black_hole(&mut self, now: MonotonicTime) {
        self.restart_episode(now.max(self.episode_start));
    }

    pub fn handle_report(
        &mut self,
        now: MonotonicTime,
        mut report: DelayReport,
        stalls: &StallHistory,
    ) {
        let sent_at = report.get_send_time();
        self.jitter_delay = report.jitter_delay;
        self.shared_delay.record_report(now, report.peer, report.measured_delay);
        self.base_delay = self.base_delay.min(report.queue_delay);
        report.queue_delay -= self.base_delay;
        self.loss_monitor.handle_report(now, &report);
        if let Some(meter) = &mut self.drain_meter {
            meter.record_loss(&report);
        }
        if stalls.explains_delay(sent_at, report.queue_delay) {
            return;
        }
        if let Some(added_delay) = self.prober.handle_report(now, &report, &mut self.estimate)
            && sent_at >= self.episode_start
        {
            self.drain_until = now + DRAIN_TIMEOUT.min(added_delay * DRAIN_DIVISOR);
            let meter = DrainMeter::new(&report, added_delay);
            self.drain_meter.take_if(|other| meter.started_at < other.started_at);
            self.drain_meter.get_or_insert(meter);
        }
        self.evaluate_drain(now, &report);
        self.evaluate_jitter(now, &report);
        if sent_at <= self.episode_start {
            return;
        }
        let index = self.episode.partition_point(|other| other.get_send_time() <= sent_at);
        if report.queue_delay < QUEUE_THRESHOLD {
            self.prober.handle_empty_queue(now, sent_at);
            self.episode_start = sent_at;
            self.drain_until = MonotonicTime::MIN;
            self.queue_history = QueueHistory::Abrupt;
            self.episode.drain(..index);
        } else {
            self.episode.insert(index, report);
            if let Some(index) = find_last_interruption(&self.episode, stalls) {
                self.episode_start = self.episode[index].get_send_time();
                self.episode.drain(..=index);
            }
            if self.episode.len() > MAX_EPISODE_REPORTS {
                self.episode.remove(0);
            }
            if get_duration(&self.episode) >= MIN_EPISODE_DURATION {
                self.evaluate_at = self.evaluate_at.min(now + EVALUATION_INTERVAL);
            }
        }
    }

    pub fn poll_timeout(&self) -> MonotonicTime {
        self.evaluate_at.min(self.prober.timeout).min(self.loss_monitor.evaluate_at)
    }

    /// `uplink_bytes` is the total of IP bytes sent; `peer_count` excludes suspected peers.
    pub fn handle_timeout(
        &mut self,
        now: MonotonicTime,
        uplink_bytes: u64,
        peer_count: usize,
    ) -> Evaluation {
        self.peer_count = peer_count;
        if now >= self.evaluate_at {
            self.evaluate_at = MonotonicTime::MAX;
            return self.evaluate_episode(now, peer_count);
        }
        if now >= self.loss_monitor.evaluate_at {
            return self.evaluate_loss(now, peer_count);
        }
        if self.prober.try_stop_sending(now) {
            return Evaluation::FeedbackNeeded;
        }
        if self.prober.finish_probe(now, &mut self.estimate) {
            return self.decrease_estimate(now, self.estimate.current_bps as f64, Duration::ZERO);
        }
        if now < self.prober.timeout {
            return Evaluation::Unchanged;
        }
        if self.estimate.current_bps == self.estimate.limit_bps {
            self.prober = Prober::new();
        } else if peer_count == 0
            || self.is_queue_occupied()
            || self.loss_monitor.is_measuring_trial()
        {
            self.prober.postpone_probe(now);
        } else {
            self.drain_meter = None;
            let jitter_delay = self.jitter_delay.min(self.decrease_jitter_delay);
            self.prober.start_probe(now, uplink_bytes, &self.estimate, jitter_delay);
            self.restart_episode(self.prober.get_episode_start(now));
        }
        Evaluation::Unchanged
    }

    /// Raises the estimate if the queue emptied too fast for it before the packet of `report`.
    fn evaluate_drain(&mut self, now: MonotonicTime, report: &DelayReport) {
        if let Some(meter) = self.drain_meter.take_if(|meter| meter.is_drained(report))
            && let Some(rate_bps) = meter.compute_rate_bps(report)
            && rate_bps >= self.estimate.current_bps as f64 * FAST_DRAIN_FACTOR
        {
            self.estimate.increase_to(now, rate_bps, PathState::Idle);
            self.prober = Prober::after_pause(now);
            self.drain_until = MonotonicTime::MIN;
        }
    }

    /// Reverts the recent decreases if the jitter that is now known explains their delay.
    fn evaluate_jitter(&mut self, now: MonotonicTime, report: &DelayReport) {
        self.recent_decrease.take_if(|decrease| now >= decrease.expires_at);
        if let Some(decrease) = (self.recent_decrease)
            .take_if(|decrease| report.jitter_delay >= decrease.required_jitter_delay)
        {
            self.estimate.revert_decrease(decrease.previous_bps.max(self.estimate.current_bps));
            (self.prober, self.drain_meter) = (Prober::after_pause(now), None);
            self.drain_until = MonotonicTime::MIN;
            self.queue_history = QueueHistory::Abrupt;
            self.restart_episode(now);
        }
    }

    fn evaluate_episode(&mut self, now: MonotonicTime, peer_count: usize) -> Evaluation {
        let reports = select_measurable_reports(&self.episode);
        let duration = get_duration(reports);
        if duration < MIN_EPISODE_DURATION {
            return Evaluation::Unchanged;
        }
        let peers: BTreeSet<HostId> = reports.iter().map(|report| report.peer).collect();
        if peers.len() < PEER_QUORUM.min(peer_count) || reports.len() < MIN_EPISODE_REPORTS {
            return Evaluation::FeedbackNeeded;
        }
        let Some(measurement) = measure_episode(reports) else {
            return Evaluation::Unchanged;
        };
        let jitter_delay =
            reports.iter().map(|report| report.jitter_delay).min().unwrap_or_default();
        // A longer episode has less noise, so a smaller deficit is significant.
        let min_deficit = ((0.012 + jitter_delay.as_secs_f64()) / duration.as_secs_f64()).max(0.03);
        let is_long_queue = measurement.queue_delay >= DECREASE_THRESHOLD;
        let is_overflowing =
            measurement.loss_ratio >= OVERFLOW_LOSS_RATIO && self.is_queue_occupied();
        if (is_long_queue || is_overflowing) && measurement.delivery_ratio < 1.0 - min_deficit {
            return self.apply_measurement(now, &measurement);
        }
        if measurement.delivery_ratio > 1.0 + 2.0 * min_deficit
            && duration >= 3 * MIN_EPISODE_DURATION
        {
            // Reports of a draining queue would cancel out later growth.
            self.episode.drain(..self.episode.len() / 2);
            self.queue_history = QueueHistory::Gradual;
            return Evaluation::Unchanged;
        }
        if duration < MAX_EPISODE_DURATION {
            return Evaluation::Unchanged;
        }
        let is_path_delay = match self.queue_history {
            QueueHistory::Abrupt => measurement.delivery_ratio > 0.99,
            QueueHistory::Gradual => false,
            QueueHistory::Decreased => true,
        };
        if !is_long_queue {
            self.queue_history = QueueHistory::Gradual;
        } else if is_path_delay {
            self.base_delay += measurement.queue_delay;
            self.restart_episode(now);
        } else {
            return self.apply_measurement(now, &measurement);
        }
        Evaluation::Unchanged
    }

    fn evaluate_loss(&mut self, now: MonotonicTime, peer_count: usize) -> Evaluation {
        // Loss on a single remote link may occur at its peer, and must not limit the LAN links.
        let peer_count = if self.has_lan_peer { peer_count.max(2) } else { peer_count };
        match self.loss_monitor.evaluate_window(now, self.estimate.current_bps, peer_count) {
            Some(LossVerdict::Bottleneck { capacity_bps }) => {
                if self.try_end_long_probe(now, capacity_bps, Duration::ZERO) {
                    return Evaluation::Unchanged;
                }
                (self.prober, self.drain_meter) = (Prober::after_loss(now), None);
                return self.decrease_estimate(now, capacity_bps, Duration::ZERO);
            }
            Some(LossVerdict::Random { previous_estimate_bps }) => {
                self.estimate.revert_decrease(previous_estimate_bps.max(self.estimate.current_bps));
                self.drain_until = MonotonicTime::MIN;
                self.queue_history = QueueHistory::Abrupt;
            }
            None => {}
        }
        Evaluation::Unchanged
    }

    fn apply_measurement(
        &mut self,
        now: MonotonicTime,
        measurement: &EpisodeMeasurement,
    ) -> Evaluation {
        let capacity_bps = measurement.send_rate_bps * measurement.delivery_ratio.max(0.25);
        if self.try_end_long_probe(now, capacity_bps, measurement.queue_delay) {
            return Evaluation::Unchanged;
        }
        self.loss_monitor.ignore_packets_until(now);
        let jitter_delay = self.episode.iter().map(|report| report.jitter_delay).max();
        let decrease = self.recent_decrease.get_or_insert(RecentDecrease {
            previous_bps: self.estimate.current_bps,
            required_jitter_delay: Duration::ZERO,
            expires_at: now + JITTER_MEASUREMENT_TIME,
        });
        decrease.required_jitter_delay = (decrease.required_jitter_delay)
            .max(jitter_delay.unwrap_or_default() + measurement.queue_delay);
        self.drain_meter =
            self.episode.last().map(|report| DrainMeter::new(report, measurement.queue_delay));
        let is_long_queue = measurement.queue_delay >= DECREASE_THRESHOLD;
        self.prober =
            if is_long_queue { Prober::after_delay(now) } else { Prober::after_loss(now) };
        self.decrease_estimate(now, capacity_bps, measurement.queue_delay)
    }

    /// Returns whether a long probe caused the overload, which then has measured the sustained rate.
    fn try_end_long_probe(
        &mut self,
        now: MonotonicTime,
        capacity_bps: f64,
        queue_delay: Duration,
    ) -> bool {
        if !self.prober.try_cancel_long_probe(now) {
            return false;
        }
        self.estimate.increase_to(now, capacity_bps, PathState::Queue);
        self.drain_until = now + DRAIN_TIMEOUT.max(queue_delay * DRAIN_DIVISOR);
        self.loss_monitor.ignore_packets_until(now);
        self.restart_episode(now);
        true
    }

    fn decrease_estimate(
        &mut self,
        now: MonotonicTime,
        capacity_bps: f64,
        queue_delay: Duration,
    ) -> Evaluation {
        self.estimate.decrease_to(now, capacity_bps);
        self.drain_until = now + DRAIN_TIMEOUT.max(queue_delay * DRAIN_DIVISOR);
        self.decrease_jitter_delay = self.jitter_delay;
        self.queue_history = match self.queue_history {
            QueueHistory::Abrupt if self.jitter_delay >= QUEUE_THRESHOLD => QueueHistory::Gradual,
            _ => QueueHistory::Decreased,
        };
        self.restart_episode(now);
        Evaluation::Decreased
    }

    /// A small delay that has stood for seconds does not count, because it may last much longer.
    fn is_queue_occupied(&self) -> bool {
        get_duration(&self.episode) >= MIN_EPISODE_DURATION * 3
            && self.episode.last().is_some_and(|report| {
                report.delay_increase >= QUEUE_THRESHOLD || report.queue_delay >= DECREASE_THRESHOLD
            })
    }

    fn restart_episode(&mut self, start: MonotonicTime) {
        self.episode.clear();
        self.episode_start = start;
    }
}

#[cfg(test)]
mod tests;
