//! Estimates the capacity of the uplink from the queueing delay that all links share.
//!
//! Every packet passes the same first-in, first-out queue, so one packet without delay, to any
//! peer, proves that the queue was empty when it was sent. An *episode* is the reports for the
//! packets sent since the last such proof. During an episode the uplink is busy, so the bytes that
//! left the queue divided by the time in which they left is its capacity.

use std::collections::{BTreeSet, VecDeque};
use std::time::Duration;

use trackmesh_protocol::ids::HostId;
use trackmesh_protocol::time::MonotonicTime;

use crate::send_history::DeliveryInterval;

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
const MAX_DRAIN_DURATION: Duration = Duration::from_millis(700);
const MIN_ESTIMATE_BPS: u64 = 500_000;

const PROBE_DURATION: Duration = Duration::from_millis(80);
/// Packets sent this close to the end of a probe measure it.
const PROBE_TOLERANCE: Duration = Duration::from_millis(8);
const MIN_PROBE_INTERVAL: Duration = Duration::from_millis(500);
const MAX_PROBE_INTERVAL: Duration = Duration::from_secs(2);

/// One feedback frame, interpreted.
pub struct DelayReport {
    pub peer: HostId,
    /// The queueing delay of `interval.last_packet`.
    pub queue_delay: Duration,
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

/// A short period of sending above the estimate, filled with padding.
struct CapacityProbe {
    started_at: MonotonicTime,
    initial_uplink_bytes: u64,
    rate_bps: u64,
    sending: bool,
}

pub struct UplinkEstimator {
    limit_bps: u64,
    pub estimate_bps: u64,
    /// Sorted by send time.
    episode: VecDeque<DelayReport>,
    /// Packets sent until this time belong to no episode.
    episode_start: MonotonicTime,
    evaluate_at: MonotonicTime,
    queue_history: QueueHistory,
    /// Delay on all links that does not respond to the sending rate.
    base_delay: Duration,
    drain_until: MonotonicTime,
    probe: Option<CapacityProbe>,
    probe_at: MonotonicTime,
    probe_interval: Duration,
}

impl UplinkEstimator {
    pub fn new(limit_bps: u64) -> Self {
        Self {
            limit_bps,
            estimate_bps: limit_bps,
            episode: VecDeque::new(),
            episode_start: MonotonicTime::MIN,
            evaluate_at: MonotonicTime::MAX,
            queue_history: QueueHistory::Abrupt,
            base_delay: Duration::ZERO,
            drain_until: MonotonicTime::MIN,
            probe: None,
            probe_at: MonotonicTime::MAX,
            probe_interval: MIN_PROBE_INTERVAL,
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

    pub fn handle_report(&mut self, now: MonotonicTime, mut report: DelayReport) {
        self.base_delay = self.base_delay.min(report.queue_delay);
        report.queue_delay -= self.base_delay;
        self.measure_probe(now, &report);
        let sent_at = report.get_send_time();
        if sent_at <= self.episode_start {
            return;
        }
        let index = self.episode.partition_point(|other| other.get_send_time() <= sent_at);
        if report.queue_delay < QUEUE_THRESHOLD {
            self.episode_start = sent_at;
            self.drain_until = MonotonicTime::MIN;
            self.queue_history = QueueHistory::Abrupt;
            self.episode.drain(..index);
        } else {
            self.episode.insert(index, report);
            if self.episode.len() > MAX_EPISODE_REPORTS {
                self.episode.pop_front();
            }
            if self.get_episode_duration() >= MIN_EPISODE_DURATION {
                self.evaluate_at = self.evaluate_at.min(now + EVALUATION_INTERVAL);
            }
        }
    }

    pub fn poll_timeout(&self) -> MonotonicTime {
        self.evaluate_at.min(self.probe_at)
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
        if let Some(probe) = self.probe.as_mut().filter(|probe| probe.sending) {
            probe.sending = false;
            self.probe_at = now + self.probe_interval;
            self.probe_interval = MAX_PROBE_INTERVAL.min(self.probe_interval * 2);
            return Evaluation::FeedbackNeeded;
        }
        self.start_probe(now, uplink_bytes, peer_count);
        Evaluation::Unchanged
    }

    fn start_probe(&mut self, now: MonotonicTime, initial_uplink_bytes: u64, peer_count: usize) {
        if self.estimate_bps == self.limit_bps {
            self.probe_at = MonotonicTime::MAX;
        } else if peer_count == 0 || self.get_episode_duration() >= MIN_EPISODE_DURATION * 3 {
            self.probe_at = now + MIN_PROBE_INTERVAL;
        } else {
            let rate_bps = self.limit_bps.min(self.estimate_bps + self.estimate_bps / 2);
            self.probe = Some(CapacityProbe {
                started_at: now,
                initial_uplink_bytes,
                rate_bps,
                sending: true,
            });
            self.probe_at = now + PROBE_DURATION;
            self.restart_episode(self.probe_at);
        }
    }

    /// Raises the estimate if `report` shows how fast the bytes of the last probe left the queue.
    fn measure_probe(&mut self, now: MonotonicTime, report: &DelayReport) {
        let Some(probe) = &self.probe else { return };
        let elapsed = report.get_send_time() - probe.started_at;
        if elapsed.abs_diff(PROBE_DURATION) > PROBE_TOLERANCE || report.interval.lost_bytes > 0 {
            return;
        }
        let sent_bytes = report.interval.last_packet.uplink_bytes - probe.initial_uplink_bytes;
        let capacity_bps = sent_bytes as f64 * 8.0 / (elapsed + report.queue_delay).as_secs_f64();
        let estimate_bps = if capacity_bps >= 0.96 * self.limit_bps as f64 {
            self.limit_bps
        } else {
            (capacity_bps * TARGET_UTILIZATION) as u64
        };
        // A smaller increase is measurement noise, and would only cause replanning.
        if estimate_bps >= self.limit_bps.min(self.estimate_bps + self.estimate_bps / 16) {
            self.estimate_bps = estimate_bps;
            self.probe_interval = MIN_PROBE_INTERVAL;
            self.probe_at = self.probe_at.min(probe.started_at + MIN_PROBE_INTERVAL);
        }
        if report.queue_delay >= QUEUE_THRESHOLD && report.get_send_time() >= self.episode_start {
            self.drain_until = now + MAX_DRAIN_DURATION.min(report.queue_delay * DRAIN_DIVISOR);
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
            return self.decrease_estimate(now, &measurement);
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
            return self.decrease_estimate(now, &measurement);
        }
        Evaluation::Unchanged
    }

    fn decrease_estimate(
        &mut self,
        now: MonotonicTime,
        measurement: &EpisodeMeasurement,
    ) -> Evaluation {
        let capacity_bps = measurement.send_rate_bps * measurement.delivery_ratio.max(0.25);
        let estimate_bps = ((capacity_bps * TARGET_UTILIZATION) as u64).max(MIN_ESTIMATE_BPS);
        self.estimate_bps = self.estimate_bps.min(estimate_bps);
        self.drain_until = now + MAX_DRAIN_DURATION;
        self.probe = None;
        self.queue_history = QueueHistory::Decreased;
        self.probe_interval = MIN_PROBE_INTERVAL;
        self.probe_at = self.drain_until + MIN_PROBE_INTERVAL;
        self.restart_episode(now);
        Evaluation::Decreased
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

struct EpisodeMeasurement {
    send_rate_bps: f64,
    /// The rate out of the queue divided by the rate into it.
    delivery_ratio: f64,
    /// The smallest queueing delay in the newer half of the episode.
    queue_delay: Duration,
}

/// Compares the means of the older and the newer half of `episode`.
fn measure_episode(episode: &VecDeque<DelayReport>) -> Option<EpisodeMeasurement> {
    let mut delays: Vec<Duration> = episode.iter().map(|report| report.queue_delay).collect();
    let median_delay = *delays.select_nth_unstable(episode.len() / 2).1;
    // A much larger delay includes a queue on one path, or a stall of one peer.
    let reports: Vec<&DelayReport> =
        episode.iter().filter(|report| report.queue_delay <= median_delay * 2).collect();
    let start = reports.first()?.get_send_time();
    let (older, newer) = reports.split_at(reports.len() / 2);
    let compute_increase = |select: &dyn Fn(&DelayReport) -> f64| {
        let compute_mean = |half: &[&DelayReport]| {
            half.iter().map(|report| select(report)).sum::<f64>() / half.len() as f64
        };
        compute_mean(newer) - compute_mean(older)
    };
    let send_seconds = compute_increase(&|report| (report.get_send_time() - start).as_secs_f64());
    let departure_seconds =
        send_seconds + compute_increase(&|report| report.queue_delay.as_secs_f64());
    let uplink_bytes = compute_increase(&|report| report.interval.last_packet.uplink_bytes as f64);
    if send_seconds.min(departure_seconds) < MIN_EPISODE_DURATION.as_secs_f64() / 3.0 {
        return None;
    }
    let (sent_bytes, lost_bytes) = (reports.iter().map(|report| &report.interval))
        .filter(|interval| interval.started_at >= start)
        .fold((1, 0), |(sent, lost), interval| {
            (sent + interval.sent_bytes, lost + interval.lost_bytes)
        });
    let loss_ratio = (lost_bytes as f64 / sent_bytes as f64).clamp(0.0, 1.0);
    Some(EpisodeMeasurement {
        send_rate_bps: uplink_bytes * 8.0 / send_seconds,
        delivery_ratio: (1.0 - loss_ratio) * send_seconds / departure_seconds,
        queue_delay: newer.iter().map(|report| report.queue_delay).min()?,
    })
}
