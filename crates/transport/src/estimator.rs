//! Estimates the capacity of the uplink from the queueing delay that all links share.
//!
//! Every packet passes the same first-in, first-out queue, so one packet without delay, to any
//! peer, proves that the queue was empty when it was sent. An *episode* is the reports for the
//! packets sent since the last such proof. During an episode the uplink is busy, so the bytes that
//! left the queue divided by the time in which they left is its capacity.

mod episode;
mod loss_monitor;
mod probe;

use std::collections::{BTreeSet, VecDeque};
use std::time::Duration;

use trackmesh_protocol::ids::HostId;
use trackmesh_protocol::time::MonotonicTime;

use self::episode::{EpisodeMeasurement, find_last_interruption, measure_episode};
use self::loss_monitor::{LossMonitor, LossVerdict};
use self::probe::CapacityProbe;
use crate::send_history::DeliveryInterval;
use crate::stall_history::StallHistory;

/// A smaller queueing delay counts as an empty queue.
pub const QUEUE_THRESHOLD: Duration = Duration::from_millis(15);
/// The estimate decreases only if the newer half of an episode met at least this delay.
const DECREASE_THRESHOLD: Duration = Duration::from_millis(30);
const MIN_EPISODE_DURATION: Duration = Duration::from_millis(45);
const MIN_EPISODE_REPORTS: usize = 4;
const MAX_EPISODE_REPORTS: usize = 1024;
/// A delay that neither grows nor causes loss for this long is attributed to the path.
const MAX_EPISODE_DURATION: Duration = Duration::from_millis(800);
/// An episode needs reports of this many peers, if that many are reachable.
pub const PEER_QUORUM: usize = 3;
const EVALUATION_INTERVAL: Duration = Duration::from_millis(10);
/// The estimate as a share of the measured capacity.
const TARGET_UTILIZATION: f64 = 0.9;
/// After a decrease, the pacing rate is lower by one part in this many until the queue is empty.
const DRAIN_DIVISOR: u32 = 5;
/// The queue of a real bottleneck usually takes longer to drain at the reduced rate.
const MIN_DRAIN_DURATION: Duration = Duration::from_millis(200);
const MAX_DRAIN_DURATION: Duration = Duration::from_millis(700);
/// A decrease is confirmed once it has lasted this long without a large increase.
const CONFIRMATION_DELAY: Duration = Duration::from_millis(800);
const MIN_ESTIMATE_BPS: u64 = 500_000;

/// The nearest peers, which receive padding and feedback requests.
pub const PROBE_PEER_COUNT: usize = PEER_QUORUM + 1;
const MIN_PROBE_INTERVAL: Duration = Duration::from_millis(500);
const MAX_PROBE_INTERVAL: Duration = Duration::from_secs(2);

/// One feedback frame, interpreted.
pub struct DelayReport {
    pub peer: HostId,
    /// The queueing delay of `interval.last_packet`.
    pub queue_delay: Duration,
    /// The part of `queue_delay` that the link did not have throughout the last seconds.
    pub delay_increase: Duration,
    pub interval: DeliveryInterval,
}

impl DelayReport {
    fn get_send_time(&self) -> MonotonicTime {
        self.interval.last_packet.sent_at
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
    Gradual,
    /// The estimate has decreased.
    Decreased,
}

pub struct UplinkEstimator {
    limit_bps: u64,
    pub estimate_bps: u64,
    /// The estimate before the decreases that are unconfirmed until `confirm_at`.
    previous_estimate_bps: u64,
    confirm_at: MonotonicTime,
    /// Sorted by send time.
    episode: VecDeque<DelayReport>,
    /// Packets sent until this time belong to no episode.
    episode_start: MonotonicTime,
    evaluate_at: MonotonicTime,
    queue_history: QueueHistory,
    /// Delay on all links that does not respond to the sending rate.
    base_delay: Duration,
    drain_until: MonotonicTime,
    /// The time of a decrease for delay, until the queue is empty or a probe starts.
    draining_since: Option<MonotonicTime>,
    probe: Option<CapacityProbe>,
    probe_at: MonotonicTime,
    probe_interval: Duration,
    loss_monitor: LossMonitor,
    /// Whether loss caused the last decrease. A probe then awaits the loss reports of all links.
    is_loss_limited: bool,
    /// Whether the next probe is faster: after an increase by a quarter, or a queue that emptied early.
    is_increasing: bool,
}

impl UplinkEstimator {
    pub fn new(limit_bps: u64) -> Self {
        Self {
            limit_bps,
            estimate_bps: limit_bps,
            previous_estimate_bps: limit_bps,
            confirm_at: MonotonicTime::MIN,
            episode: VecDeque::new(),
            episode_start: MonotonicTime::MIN,
            evaluate_at: MonotonicTime::MAX,
            queue_history: QueueHistory::Abrupt,
            base_delay: Duration::ZERO,
            drain_until: MonotonicTime::MIN,
            draining_since: None,
            probe: None,
            probe_at: MonotonicTime::MAX,
            probe_interval: MIN_PROBE_INTERVAL,
            loss_monitor: LossMonitor::new(),
            is_loss_limited: false,
            is_increasing: false,
        }
    }

    pub fn get_pacing_rate_bps(&self, now: MonotonicTime) -> u64 {
        match &self.probe {
            Some(probe) if probe.sending => probe.rate_bps,
            _ if now < self.drain_until => {
                self.estimate_bps - self.estimate_bps / u64::from(DRAIN_DIVISOR)
            }
            _ => self.estimate_bps,
        }
    }

    pub fn needs_padding(&self) -> bool {
        self.probe.as_ref().is_some_and(|probe| probe.sending)
    }

    pub fn get_confirmed_estimate_bps(&self, now: MonotonicTime) -> u64 {
        self.estimate_bps.max(if now < self.confirm_at { self.previous_estimate_bps } else { 0 })
    }

    /// Repeats a probe that was interrupted by the local stall that ended at `now`.
    pub fn handle_stall(&mut self, now: MonotonicTime, uplink_bytes: u64) {
        if let Some(probe) = &mut self.probe
            && probe.try_restart(now, uplink_bytes)
        {
            self.probe_at = probe.get_end_time();
            self.restart_episode(self.probe_at);
        }
    }

    pub fn handle_report(
        &mut self,
        now: MonotonicTime,
        mut report: DelayReport,
        stalls: &StallHistory,
    ) {
        let sent_at = report.get_send_time();
        self.base_delay = self.base_delay.min(report.queue_delay);
        report.queue_delay -= self.base_delay;
        self.loss_monitor.handle_report(now, &report);
        if stalls.explains_delay(sent_at, report.queue_delay) {
            return;
        }
        self.measure_probe(now, &report);
        if sent_at <= self.episode_start {
            return;
        }
        let index = self.episode.partition_point(|other| other.get_send_time() <= sent_at);
        if report.queue_delay < QUEUE_THRESHOLD {
            if let Some(decreased_at) = self.draining_since.take() {
                self.is_increasing = sent_at - decreased_at < MIN_DRAIN_DURATION;
                self.probe_at = now;
            }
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
                self.episode.pop_front();
            }
            if self.get_episode_duration() >= MIN_EPISODE_DURATION {
                self.evaluate_at = self.evaluate_at.min(now + EVALUATION_INTERVAL);
            }
        }
    }

    pub fn poll_timeout(&self) -> MonotonicTime {
        self.evaluate_at.min(self.probe_at).min(self.loss_monitor.evaluate_at)
    }

    /// `uplink_bytes` is the total of IP bytes sent; `peer_count` excludes suspected peers.
    pub fn handle_timeout(
        &mut self,
        now: MonotonicTime,
        uplink_bytes: u64,
        peer_count: usize,
    ) -> Evaluation {
        if now >= self.evaluate_at {
            self.evaluate_at = MonotonicTime::MAX;
            return self.evaluate_episode(now, peer_count);
        }
        if now >= self.loss_monitor.evaluate_at {
            return self.evaluate_loss(now, peer_count);
        }
        if let Some(probe) = self.probe.as_mut().filter(|probe| probe.sending) {
            probe.sending = false;
            self.probe_at = now + MIN_PROBE_INTERVAL;
            return Evaluation::FeedbackNeeded;
        }
        if let Some(probe) = self.probe.take() {
            if let Some(capacity_bps) = probe.capacity_bps.filter(|_| !probe.has_excessive_loss()) {
                self.increase_estimate(now, capacity_bps);
            }
            if !self.is_increasing {
                self.probe_at = probe.get_end_time() + self.probe_interval;
                if probe.capacity_bps.is_some() || self.is_loss_limited {
                    self.probe_interval = MAX_PROBE_INTERVAL.min(self.probe_interval * 2);
                }
                return Evaluation::Unchanged;
            }
        }
        self.start_probe(now, uplink_bytes, peer_count);
        Evaluation::Unchanged
    }

    fn start_probe(&mut self, now: MonotonicTime, uplink_bytes: u64, peer_count: usize) {
        if self.estimate_bps == self.limit_bps {
            self.probe_at = MonotonicTime::MAX;
        } else if peer_count == 0 || self.is_queue_occupied() {
            self.probe_at = now + MIN_PROBE_INTERVAL;
        } else {
            let rate_bps = self.limit_bps.min(match std::mem::take(&mut self.is_increasing) {
                false => self.estimate_bps + self.estimate_bps / 2,
                // The loss has probably ended, and its cause has no queue that a probe could fill.
                true if self.is_loss_limited => self.limit_bps,
                true => 2 * self.estimate_bps,
            });
            self.draining_since = None;
            let probe = CapacityProbe::new(now, uplink_bytes, rate_bps, self.estimate_bps);
            self.probe_at = self.probe.insert(probe).get_end_time();
            self.restart_episode(self.probe_at);
        }
    }

    /// Raises the estimate if `report` shows how fast the bytes of the last probe left the queue.
    fn measure_probe(&mut self, now: MonotonicTime, report: &DelayReport) {
        let Some(probe) = &mut self.probe else { return };
        let Some(added_delay) = probe.handle_report(report) else { return };
        let end_time = probe.get_end_time();
        if let Some(capacity_bps) = probe.capacity_bps.filter(|_| !self.is_loss_limited) {
            self.increase_estimate(now, capacity_bps);
        }
        if added_delay < QUEUE_THRESHOLD {
            if self.is_increasing {
                self.probe_at = now.max(end_time);
            }
        } else if report.get_send_time() >= self.episode_start {
            self.drain_until = now + MAX_DRAIN_DURATION.min(added_delay * DRAIN_DIVISOR);
        }
    }

    fn increase_estimate(&mut self, now: MonotonicTime, capacity_bps: f64) {
        let estimate_bps = if capacity_bps >= 0.96 * self.limit_bps as f64 {
            self.limit_bps
        } else {
            (capacity_bps * TARGET_UTILIZATION) as u64
        };
        // A smaller increase is measurement noise, and would only cause replanning.
        if estimate_bps < self.limit_bps.min(self.estimate_bps + self.estimate_bps / 16) {
            return;
        }
        self.is_increasing |= estimate_bps >= self.estimate_bps + self.estimate_bps / 4;
        self.estimate_bps = estimate_bps;
        self.probe_interval = MIN_PROBE_INTERVAL;
        if estimate_bps >= self.previous_estimate_bps {
            self.confirm_at = MonotonicTime::MIN;
        } else if self.is_increasing && now < self.confirm_at {
            self.confirm_at = now + CONFIRMATION_DELAY;
        }
    }

    fn evaluate_episode(&mut self, now: MonotonicTime, peer_count: usize) -> Evaluation {
        let duration = self.get_episode_duration();
        if duration < MIN_EPISODE_DURATION {
            return Evaluation::Unchanged;
        }
        let peers: BTreeSet<HostId> = self.episode.iter().map(|report| report.peer).collect();
        if peers.len() < PEER_QUORUM.min(peer_count) || self.episode.len() < MIN_EPISODE_REPORTS {
            return Evaluation::FeedbackNeeded;
        }
        let Some(measurement) = measure_episode(&self.episode) else {
            return Evaluation::Unchanged;
        };
        // A longer episode has less noise, so a smaller deficit is significant.
        let min_deficit = (0.012 / duration.as_secs_f64()).max(0.03);
        let is_long_queue = measurement.queue_delay >= DECREASE_THRESHOLD;
        if is_long_queue && measurement.delivery_ratio < 1.0 - min_deficit {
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
        match self.loss_monitor.evaluate_window(now, self.estimate_bps, peer_count) {
            Some(LossVerdict::Bottleneck { capacity_bps }) => {
                self.is_loss_limited = true;
                return self.decrease_estimate(now, capacity_bps);
            }
            Some(LossVerdict::Random { previous_estimate_bps }) => {
                self.estimate_bps = previous_estimate_bps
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
        self.loss_monitor.ignore_packets_until(now);
        self.is_loss_limited = false;
        self.draining_since = Some(now);
        self.decrease_estimate(
            now,
            measurement.send_rate_bps * measurement.delivery_ratio.max(0.25),
        )
    }

    fn decrease_estimate(&mut self, now: MonotonicTime, capacity_bps: f64) -> Evaluation {
        let estimate_bps = ((capacity_bps * TARGET_UTILIZATION) as u64).max(MIN_ESTIMATE_BPS);
        if now >= self.confirm_at {
            self.previous_estimate_bps = self.estimate_bps;
            self.confirm_at = now + CONFIRMATION_DELAY;
        }
        self.estimate_bps = self.estimate_bps.min(estimate_bps);
        self.drain_until = now + MAX_DRAIN_DURATION;
        self.probe = None;
        self.is_increasing = false;
        self.queue_history = QueueHistory::Decreased;
        self.probe_interval = MIN_PROBE_INTERVAL;
        self.probe_at = self.drain_until + MIN_PROBE_INTERVAL;
        self.restart_episode(now);
        Evaluation::Decreased
    }

    /// A small delay that has stood for seconds does not count, because it may last much longer.
    fn is_queue_occupied(&self) -> bool {
        self.get_episode_duration() >= MIN_EPISODE_DURATION * 3
            && self.episode.back().is_some_and(|report| {
                report.delay_increase >= QUEUE_THRESHOLD || report.queue_delay >= DECREASE_THRESHOLD
            })
    }

    fn restart_episode(&mut self, start: MonotonicTime) {
        self.episode.clear();
        self.episode_start = start;
    }

    fn get_episode_duration(&self) -> Duration {
        let ends = self.episode.front().zip(self.episode.back());
        ends.map_or(Duration::ZERO, |(first, last)| last.get_send_time() - first.get_send_time())
    }
}
