//! Decides when and how fast a host below its limit probes for more capacity.

use std::time::Duration;

use trackmesh_protocol::time::MonotonicTime;

use super::estimate::{Estimate, Increase, PathState};
use super::probe::CapacityProbe;
use super::{DRAIN_TIMEOUT, DelayReport, QUEUE_THRESHOLD};

/// The queue of a real bottleneck usually takes longer to drain after a decrease.
const MIN_DRAIN_DURATION: Duration = Duration::from_millis(200);
/// Within this time after a decrease for loss, reports show whether the loss continues.
const LOSS_OBSERVATION_TIME: Duration = Duration::from_millis(450);
const MIN_INTERVAL: Duration = Duration::from_millis(500);
const MAX_INTERVAL: Duration = Duration::from_secs(2);
/// Jitter makes many probes miss an increase.
const MAX_JITTER_INTERVAL: Duration = Duration::from_secs(1);
const FEEDBACK_TIMEOUT: Duration = Duration::from_millis(500);
/// A larger pacing deficit, as a share of the estimate, can hide an increase from a probe.
const MAX_CONCLUSIVE_DEFICIT_SHARE: f64 = 0.125;
/// With jitter, a probe that passes less than this share of the estimate shows an overload.
const OVERLOADED_PROBE_SHARE: f64 = 0.97;
/// A longer path or heavy random loss makes every probe slow, so these decreases are limited.
const MAX_DECREASE_COUNT: u32 = 2;
/// After such a decrease the capacity is near, and noise alone would let a probe exceed it again.
const OVERLOADED_UTILIZATION: f64 = 0.93;
/// How much jitter typically lowers the result of a probe.
const JITTER_DEFICIT_SHARE: f64 = 0.08;

pub struct Prober {
    /// When the next probe starts, or the current one stops sending or waiting for feedback.
    pub timeout: MonotonicTime,
    probe: Option<CapacityProbe>,
    interval: Duration,
    /// The time of a decrease for delay, until the queue is empty or a probe starts.
    draining_since: Option<MonotonicTime>,
    /// Whether loss caused the last decrease. A probe then awaits the loss reports of all links.
    is_loss_limited: bool,
    /// Whether the next probe is faster: after a large increase, or a queue that emptied early.
    is_increasing: bool,
    /// How often probes have lowered the estimate since its last other change.
    decrease_count: u32,
}

impl Prober {
    pub fn new() -> Self {
        Self {
            timeout: MonotonicTime::MAX,
            probe: None,
            interval: MIN_INTERVAL,
            draining_since: None,
            is_loss_limited: false,
            is_increasing: false,
            decrease_count: 0,
        }
    }

    /// Returns the state after a decrease for delay at `now`.
    pub fn after_delay(now: MonotonicTime) -> Self {
        let timeout = now + DRAIN_TIMEOUT + MIN_INTERVAL;
        Self { timeout, draining_since: Some(now), ..Self::new() }
    }

    /// Returns the state after a decrease for loss at `now`.
    pub fn after_loss(now: MonotonicTime) -> Self {
        Self { timeout: now + LOSS_OBSERVATION_TIME, is_loss_limited: true, ..Self::new() }
    }

    /// Returns the state after a queue proved at `now` to be the backlog of a pause.
    pub fn after_pause(now: MonotonicTime) -> Self {
        Self { timeout: now, is_increasing: true, ..Self::new() }
    }

    pub fn get_sending_rate_bps(&self) -> Option<u64> {
        self.probe.as_ref().filter(|probe| probe.sending).map(|probe| probe.rate_bps)
    }

    /// `sent_at` is the send time of a packet that met no queue.
    pub fn handle_empty_queue(&mut self, now: MonotonicTime, sent_at: MonotonicTime) {
        if let Some(decreased_at) = self.draining_since.take() {
            self.is_increasing = sent_at - decreased_at < MIN_DRAIN_DURATION;
            self.timeout = now;
        }
    }

    pub fn postpone_probe(&mut self, now: MonotonicTime) {
        self.timeout = now + MIN_INTERVAL;
    }

    /// `estimate` must be below its limit.
    pub fn start_probe(
        &mut self,
        now: MonotonicTime,
        uplink_bytes: u64,
        estimate: &Estimate,
        jitter_delay: Duration,
    ) {
        let Estimate { limit_bps, current_bps, .. } = *estimate;
        let long_duration = estimate.shaper.get_long_probe_duration();
        self.is_increasing &= long_duration.is_none();
        let rate_bps = limit_bps.min(match std::mem::take(&mut self.is_increasing) {
            false => current_bps + current_bps / 2,
            // The loss has probably ended, and its cause has no queue that a probe could fill.
            true if self.is_loss_limited => limit_bps,
            true => 2 * current_bps,
        });
        self.draining_since = None;
        let mut probe = CapacityProbe::new(now, uplink_bytes, rate_bps, current_bps, jitter_delay);
        if let Some(duration) = long_duration {
            probe.extend_to(duration);
        }
        self.timeout = self.probe.insert(probe).get_end_time();
    }

    /// Returns from when delay counts as an overload, given that a probe has started at `now`.
    pub fn get_episode_start(&self, now: MonotonicTime) -> MonotonicTime {
        if self.probe.as_ref().is_some_and(|probe| probe.is_long) { now } else { self.timeout }
    }

    /// Returns whether there was a long probe.
    pub fn try_cancel_long_probe(&mut self, now: MonotonicTime) -> bool {
        let is_canceled = self.probe.take_if(|probe| probe.is_long).is_some();
        if is_canceled {
            self.timeout = now + MAX_INTERVAL;
        }
        is_canceled
    }

    /// Returns whether a probe was sending and has started again.
    pub fn try_restart_probe(&mut self, now: MonotonicTime, uplink_bytes: u64) -> bool {
        let Some(probe) = &mut self.probe else { return false };
        let is_restarted = probe.try_restart(now, uplink_bytes);
        if is_restarted {
            self.timeout = probe.get_end_time();
        }
        is_restarted
    }

    /// Returns whether a probe was sending.
    pub fn try_stop_sending(&mut self, now: MonotonicTime) -> bool {
        let Some(probe) = self.probe.as_mut().filter(|probe| probe.sending) else { return false };
        probe.sending = false;
        self.timeout = now + FEEDBACK_TIMEOUT;
        true
    }

    /// Raises `estimate` if `report` shows how fast the bytes of the probe left the queue. Returns
    /// the queueing delay that the probe left behind, if any.
    pub fn handle_report(
        &mut self,
        now: MonotonicTime,
        report: &DelayReport,
        estimate: &mut Estimate,
    ) -> Option<Duration> {
        let probe = self.probe.as_mut()?;
        let added_delay = probe.handle_report(report)?;
        let (end_time, path) = (probe.get_end_time(), probe.get_path_state());
        if let Some(capacity_bps) =
            evaluate_probe(probe, estimate).filter(|_| !self.is_loss_limited)
        {
            let capacity_bps = self.apply_margin(capacity_bps, estimate);
            self.record_increase(estimate.increase_to(now, capacity_bps, path));
        }
        if added_delay < QUEUE_THRESHOLD && self.is_increasing {
            self.timeout = now.max(end_time);
        }
        (added_delay >= QUEUE_THRESHOLD).then_some(added_delay)
    }

    /// Evaluates the probe, if there is one, and schedules the next. Returns whether the estimate
    /// must decrease, because the probe met a standing queue that jitter had hidden.
    pub fn finish_probe(&mut self, now: MonotonicTime, estimate: &mut Estimate) -> bool {
        let Some(probe) = self.probe.take() else { return false };
        if let Some(capacity_bps) =
            evaluate_probe(&probe, estimate).filter(|_| !probe.has_excessive_loss())
        {
            let capacity_bps = self.apply_margin(capacity_bps, estimate);
            self.record_increase(estimate.increase_to(now, capacity_bps, probe.get_path_state()));
        }
        // A probe that only pacing limited is no reason to back off.
        if !self.is_loss_limited
            && probe.compute_pacing_deficit_bps()
                > estimate.current_bps as f64 * MAX_CONCLUSIVE_DEFICIT_SHARE
        {
            self.interval = MIN_INTERVAL;
        }
        // Such a probe has measured the capacity, so a faster one would only queue more.
        self.is_increasing &= !probe.has_added_queue();
        if !self.is_increasing {
            self.timeout = probe.get_end_time() + self.interval;
            if probe.compute_capacity_bps().is_some() || self.is_loss_limited {
                let has_jitter = probe.get_path_state() == PathState::Jitter;
                let max_interval = if has_jitter { MAX_JITTER_INTERVAL } else { MAX_INTERVAL };
                self.interval = max_interval.min(self.interval * 2);
            }
        }
        let min_bps = estimate.current_bps as f64 * OVERLOADED_PROBE_SHARE;
        // A probe at the limit can be too slow to outweigh the jitter that it counts.
        let must_decrease = probe.get_path_state() == PathState::Jitter
            && probe.rate_bps < estimate.limit_bps
            && probe.compute_capacity_bps().is_some_and(|capacity_bps| capacity_bps < min_bps)
            && self.decrease_count < MAX_DECREASE_COUNT;
        self.decrease_count += u32::from(must_decrease);
        must_decrease
    }

    fn apply_margin(&self, capacity_bps: f64, estimate: &Estimate) -> f64 {
        let needs_margin = self.decrease_count > 0 && !estimate.can_restore_limit(capacity_bps);
        capacity_bps * if needs_margin { OVERLOADED_UTILIZATION } else { 1.0 }
    }

    fn record_increase(&mut self, increase: Option<Increase>) {
        if let Some(increase) = increase {
            self.decrease_count = 0;
            self.is_increasing |= increase == Increase::Large;
            self.interval = MIN_INTERVAL;
        }
    }
}

/// Returns the capacity that `probe` measured, or the limit if only pacing or jitter kept it below that.
fn evaluate_probe(probe: &CapacityProbe, estimate: &Estimate) -> Option<f64> {
    let capacity_bps = probe.compute_capacity_bps()?;
    let has_jitter = probe.get_path_state() == PathState::Jitter;
    let jitter_deficit_bps = if has_jitter { capacity_bps * JITTER_DEFICIT_SHARE } else { 0.0 };
    let deficit_bps = probe.compute_pacing_deficit_bps().max(jitter_deficit_bps);
    let has_reached_limit = probe.rate_bps == estimate.limit_bps
        && estimate.can_restore_limit(capacity_bps + deficit_bps);
    Some(if has_reached_limit { estimate.limit_bps as f64 } else { capacity_bps })
}
