//! Detects a bottleneck that drops packets without delaying them: a policer or a shallow queue.

use std::collections::BTreeMap;
use std::time::Duration;

use trackmesh_protocol::ids::HostId;
use trackmesh_protocol::time::MonotonicTime;

use super::{DelayReport, PEER_QUORUM};

const WINDOW: Duration = Duration::from_millis(600);
const LOSS_THRESHOLD: f64 = 0.15;
/// Smaller intervals hold only heartbeats.
const MIN_INTERVAL_BYTES: i64 = 600;
/// An outage appears in one report per link; a bottleneck appears in most.
const MIN_LOSSY_REPORTS: u32 = 3;
/// Loss that affects no packet sent in this last part of the window has ended.
const MAX_LOSS_AGE: Duration = Duration::from_millis(200);
/// After a decrease that did not reduce the loss, loss is ignored for this long.
const SUSPENSION: Duration = Duration::from_secs(30);
/// A decrease this soon after one whose trial gave no verdict is reverted together with it.
const MAX_RETRIAL_DELAY: Duration = Duration::from_secs(2);

#[derive(Default)]
struct LinkLoss {
    sent_bytes: i64,
    lost_bytes: i64,
    duration: Duration,
    lossy_report_count: u32,
    has_recent_loss: bool,
}

impl LinkLoss {
    fn compute_delivery_rate_bps(&self) -> f64 {
        (self.sent_bytes - self.lost_bytes) as f64 * 8.0
            / self.duration.max(WINDOW / 3).as_secs_f64()
    }
}

pub enum LossVerdict {
    Bottleneck {
        capacity_bps: f64,
    },
    /// The loss does not depend on the sending rate, so the last decrease must be reverted.
    Random {
        previous_estimate_bps: u64,
    },
}

/// A decrease whose effect the current window measures.
#[derive(Clone, Copy)]
struct Trial {
    started_at: MonotonicTime,
    loss_ratio: f64,
    previous_estimate_bps: u64,
}

pub struct LossMonitor {
    links: BTreeMap<HostId, LinkLoss>,
    ignore_until: MonotonicTime,
    trial: Option<Trial>,
    /// Unlike `trial`, it outlasts windows that give no verdict.
    latest_trial: Option<Trial>,
    /// `MonotonicTime::MAX` until a lossy report opens a window.
    pub evaluate_at: MonotonicTime,
}

impl LossMonitor {
    pub fn new() -> Self {
        Self {
            links: BTreeMap::new(),
            ignore_until: MonotonicTime::MIN,
            trial: None,
            latest_trial: None,
            evaluate_at: MonotonicTime::MAX,
        }
    }

    /// Discards the window and ignores the packets sent before `time`.
    pub fn ignore_packets_until(&mut self, time: MonotonicTime) {
        *self = Self { ignore_until: self.ignore_until.max(time), ..Self::new() };
    }

    /// Returns whether loss has continued after a decrease, and is being compared with that before.
    pub fn is_measuring_trial(&self) -> bool {
        self.trial.is_some() && self.evaluate_at < MonotonicTime::MAX
    }

    pub fn handle_report(&mut self, now: MonotonicTime, report: &DelayReport) {
        let interval = &report.interval;
        if interval.sent_bytes < MIN_INTERVAL_BYTES || interval.started_at < self.ignore_until {
            return;
        }
        let is_lossy =
            interval.lost_bytes as f64 > interval.sent_bytes as f64 * LOSS_THRESHOLD / 2.0;
        if is_lossy && self.evaluate_at == MonotonicTime::MAX {
            self.evaluate_at = now + WINDOW;
            self.trial.take_if(|_| interval.started_at > self.ignore_until + WINDOW / 2);
            self.ignore_until = report.get_send_time();
        } else if self.evaluate_at < MonotonicTime::MAX {
            let link = self.links.entry(report.peer).or_default();
            link.sent_bytes += interval.sent_bytes;
            link.lost_bytes += interval.lost_bytes.min(interval.sent_bytes);
            link.duration += report.get_send_time() - interval.started_at;
            link.lossy_report_count += u32::from(is_lossy);
            let is_recent = if self.trial.is_some() {
                self.evaluate_at - now <= MAX_LOSS_AGE
            } else {
                // The loss may be as old as the interval. The window's packets follow `ignore_until`.
                interval.started_at - self.ignore_until >= WINDOW - MAX_LOSS_AGE
            };
            link.has_recent_loss |= is_lossy && is_recent;
        }
    }

    /// Closes the window. `peer_count` excludes suspected peers.
    pub fn evaluate_window(
        &mut self,
        now: MonotonicTime,
        estimate_bps: u64,
        peer_count: usize,
    ) -> Option<LossVerdict> {
        let (loss_ratio, trial) = (self.measure_shared_loss(peer_count), self.trial.take());
        let capacity_bps = self.links.values().map(LinkLoss::compute_delivery_rate_bps).sum();
        self.links.clear();
        self.evaluate_at = MonotonicTime::MAX;
        let loss_ratio = loss_ratio?;
        if let Some(trial) = trial.filter(|trial| loss_ratio > trial.loss_ratio * 0.6) {
            self.ignore_until = now + SUSPENSION;
            return Some(LossVerdict::Random {
                previous_estimate_bps: trial.previous_estimate_bps,
            });
        }
        self.ignore_until = now;
        let previous_estimate_bps = (self.latest_trial)
            .filter(|latest| trial.is_none() && now - latest.started_at < MAX_RETRIAL_DELAY)
            .map_or(estimate_bps, |latest| latest.previous_estimate_bps.max(estimate_bps));
        self.trial = Some(Trial { started_at: now, loss_ratio, previous_estimate_bps });
        self.latest_trial = self.trial;
        Some(LossVerdict::Bottleneck { capacity_bps })
    }

    /// Returns the loss ratio if it exceeds the threshold and most links lose packets repeatedly.
    fn measure_shared_loss(&self, peer_count: usize) -> Option<f64> {
        let links = self.links.values();
        // The window before a trial has already ruled out an outage.
        let min_report_count = if self.trial.is_some() { 1 } else { MIN_LOSSY_REPORTS };
        let lossy_count = links
            .clone()
            .filter(|link| link.lossy_report_count >= min_report_count && link.has_recent_loss)
            .count();
        let is_shared =
            lossy_count >= PEER_QUORUM.min(peer_count) && 2 * lossy_count > links.clone().count();
        let lost_bytes: i64 = links.clone().map(|link| link.lost_bytes).sum();
        let loss_ratio = lost_bytes as f64 / links.map(|link| link.sent_bytes).sum::<i64>() as f64;
        (is_shared && loss_ratio > LOSS_THRESHOLD).then_some(loss_ratio)
    }
}
