//! Raises the estimate by probes that stop at the first sign of a queue.

use std::time::Duration;

use trackmesh_protocol::time::MonotonicTime;

use super::monitor::{
    DELAY_TARGET, LONG_WINDOW, MIN_SLOPE, Observation, SETTLE_TIME, SHORT_WINDOW,
};
use super::{
    BIN_DURATION, Estimator, MIN_ESTIMATE_BPS, MIN_GAIN, OVERLOAD_MEMORY, Probe, Scope,
    UTILIZATION, Window,
};

/// Each success squares the gain, up to this value.
pub(super) const MAX_GAIN: f64 = 2.0;
/// The least multiple of a measured capacity that no error of the measurement lets pass.
pub(super) const DECISIVE_GAIN: f64 = 1.3;
/// Three packets in one probe. The measurement cannot resolve a smaller step.
const MIN_STEP_BPS: f64 = 100e3;
/// Beside a broadcast, a probe adds at most this share of the uplink, plus a share for noise. The
/// queue of a failed probe is this share of the time until its feedback arrives.
const MAX_STEP_SHARE: f64 = 0.15;
/// The same near the known capacity of a wired uplink, where a broadcast tolerates only 20 ms.
const SETTLED_STEP_SHARE: f64 = 0.075;
/// The padding of failed probes takes at most this share of the estimate.
const PADDING_SHARE: f64 = 0.055;
/// No estimate below the demand lasts longer without a probe.
const MAX_PROBE_INTERVAL: Duration = Duration::from_secs(14);
/// The same for an uplink's estimate that has fallen by `DECISIVE_GAIN`.
const MAX_FALLEN_PROBE_INTERVAL: Duration = Duration::from_secs(3);
/// The same for a downlink, which has subscriptions that wait for the probe.
const MAX_DOWNLINK_PROBE_INTERVAL: Duration = Duration::from_millis(1500);
/// A downlink without an estimate is tested at most this often.
const VERIFICATION_INTERVAL: Duration = Duration::from_secs(30);
/// An estimate may limit a load above this share of it.
const BUSY_SHARE: f64 = 0.6;
/// A probe that delivers less of its rate has not tested it.
const MIN_SENT_SHARE: f64 = 0.88;
/// Peers without spare uplink send no padding. After this many probes, real traffic tests the rate.
const MAX_UNSENT_PROBE_COUNT: u32 = 3;
/// Noise hides a slight overload, so it lowers the utilization by up to this share.
const MAX_NOISE_SHARE: f64 = 0.08;

impl Estimator {
    /// Starts a probe if one is due.
    pub(super) fn start_capacity_probe(&mut self, now: MonotonicTime, observation: &Observation) {
        let Some(rate_bps) = self.select_probe_rate(now, observation) else { return };
        let mut probe = self.create_probe(now, observation, rate_bps);
        if self.bucket.is_suspected() && self.ceiling_bps.is_some_and(|bps| rate_bps > bps) {
            probe.duration = self.bucket.lengthen_probe(probe.duration, rate_bps);
        }
        if self.is_decrease_in_doubt(now) {
            let result_at = now + probe.duration.min(SETTLE_TIME) + LONG_WINDOW * 3 / 5;
            self.decrease.confirm_at = self.decrease.confirm_at.max(result_at);
        }
        self.probe = Some(probe);
    }

    /// Tests a downlink without an estimate at `rate_bps`, unless a probe or its traffic has done so.
    pub fn verify_rate(&mut self, now: MonotonicTime, rate_bps: f64) {
        self.requested_probe = Some((now, rate_bps));
    }

    /// Returns whether the estimate is a start value that no traffic has come near.
    fn is_initial_estimate(&self) -> bool {
        self.scope == Scope::Uplink
            && self.limit_bps.is_infinite()
            && self.highest_bps * MAX_GAIN < self.estimate_bps
    }

    fn is_decrease_in_doubt(&self, now: MonotonicTime) -> bool {
        self.scope == Scope::Uplink && !self.decrease.is_verified && now < self.decrease.confirm_at
    }

    fn select_probe_rate(&self, now: MonotonicTime, observation: &Observation) -> Option<f64> {
        if self.estimate_bps.is_infinite() {
            let (requested_at, rate_bps) = self.requested_probe?;
            let is_due =
                now < requested_at + LONG_WINDOW && now >= self.changed_at + self.probe_interval;
            let passed_bps = observation.short.offered_bps.max(observation.long.offered_bps);
            let is_untested = rate_bps > DECISIVE_GAIN * self.load_bps.max(passed_bps);
            return (is_due && is_untested).then_some(rate_bps);
        }
        // A downlink carries no broadcast, so its probes need less care.
        // An idle uplink that has fallen needs less padding for a probe that fails sooner.
        let is_gentle = self.scope == Scope::Uplink && (self.is_busy() || !self.has_fallen());
        let min_gain = if is_gentle { MIN_GAIN } else { MIN_GAIN * MIN_GAIN };
        // Noise lowers what a probe proves, and hides the queue of a small one.
        let noise_gain = (UTILIZATION / self.compute_utilization(observation)).powi(2);
        let step_bps = min_gain * noise_gain * self.estimate_bps;
        let step_bps = step_bps.max(self.estimate_bps + MIN_STEP_BPS);
        let is_in_doubt =
            self.is_decrease_in_doubt(now) && self.get_confirmed_bps(now) > self.estimate_bps;
        let is_bucket = self.bucket.is_suspected();
        let min_bps = step_bps.max(match self.ceiling_bps {
            Some(_) if is_bucket => self.select_bucket_gain(now) * self.bucket.sustained_bps,
            // Two probes undo a brief decrease before it is confirmed.
            Some(ceiling_bps) if is_in_doubt => DECISIVE_GAIN * ceiling_bps,
            None if is_in_doubt && !is_bucket => self.decrease.earlier_bps,
            _ => 0.0,
        });
        let mut rate_bps = match self.ceiling_bps {
            Some(_) if is_bucket => min_bps,
            Some(ceiling_bps) => ceiling_bps.min(MAX_GAIN * self.estimate_bps),
            None => self.gain * noise_gain * self.estimate_bps,
        };
        // Without a limit, an earlier capacity is the likeliest one.
        if self.scope == Scope::Uplink && self.limit_bps.is_infinite() && self.highest_bps > min_bps
        {
            rate_bps = rate_bps.min(self.highest_bps);
        }
        let is_settled = self.has_met_ceiling && !self.has_fallen();
        if let Some(broadcast_bps) = self.get_broadcast_bps()
            && (is_settled || self.monitor.is_noisy())
        {
            let share = if self.monitor.is_noisy() { MAX_STEP_SHARE } else { SETTLED_STEP_SHARE };
            let max_step_bps = share * (self.estimate_bps + broadcast_bps);
            rate_bps = rate_bps.min(noise_gain * (self.estimate_bps + max_step_bps));
        }
        let is_due = now >= self.changed_at + self.select_probe_interval(observation, min_bps)
            && self.estimate_bps < self.demand_bps.min(self.limit_bps);
        is_due.then_some(rate_bps.min(MIN_GAIN * self.demand_bps).max(min_bps))
    }

    fn has_fallen(&self) -> bool {
        self.highest_bps > DECISIVE_GAIN * self.estimate_bps
    }

    fn is_busy(&self) -> bool {
        self.load_bps > BUSY_SHARE * self.estimate_bps
    }

    /// A token bucket passes a slight excess for long. But equal dips resemble one, and their link
    /// may have room for no more, so the probes alternate.
    fn select_bucket_gain(&self, now: MonotonicTime) -> f64 {
        let expects_room = self.has_fallen() && now < self.stable_since + MAX_PROBE_INTERVAL / 2;
        if expects_room || self.failed_probe_count.is_multiple_of(2) {
            DECISIVE_GAIN
        } else {
            MIN_GAIN
        }
    }

    /// Returns the time from `changed_at` to a probe of at least `min_bps`. It grows with the age
    /// of the estimate, and nothing extends it beyond `MAX_PROBE_INTERVAL`.
    fn select_probe_interval(&self, observation: &Observation, min_bps: f64) -> Duration {
        let freed_bps = self.earlier_cross_bps - self.cross_traffic.get_peak_bps();
        let is_searching = self.scope == Scope::Downlink
            || self.failed_probe_count == 0
            || self.gain > MIN_GAIN
            || self.limit_bps.is_finite() && self.is_busy()
            || self.ceiling_bps.is_none_or(|bps| bps > min_bps && !self.bucket.is_suspected());
        let interval = if self.estimate_bps + freed_bps > MIN_GAIN * MIN_GAIN * self.estimate_bps {
            LONG_WINDOW
        } else if self.has_fallen() {
            self.probe_interval.min(MAX_FALLEN_PROBE_INTERVAL)
        } else if is_searching {
            self.probe_interval
        } else {
            self.probe_interval.max((self.changed_at - self.stable_since) / 2)
        };
        // Stalls cluster, and a probe would add its padding to their backlog.
        let awaits_stall = observation.may_be_backlog
            && self.ceiling_bps.is_some()
            && self.get_noisy_broadcast_bps().is_some();
        let min_interval = match (awaits_stall, self.has_fallen()) {
            (false, _) => Duration::ZERO,
            (true, true) => OVERLOAD_MEMORY,
            (true, false) => MAX_PROBE_INTERVAL / 2,
        };
        // Behind a suspected token bucket, only every second probe can find a slight increase, and
        // that one is long.
        let divisor = if self.bucket.is_suspected() { 3 } else { 1 };
        interval.max(min_interval).min(MAX_PROBE_INTERVAL / divisor)
    }

    /// Returns the estimate as a share of a measured rate.
    pub(super) fn compute_utilization(&self, observation: &Observation) -> f64 {
        let noise_share = 0.8 * observation.allowance.div_duration_f64(LONG_WINDOW);
        UTILIZATION
            - if self.scope == Scope::Uplink { noise_share.min(MAX_NOISE_SHARE) } else { 0.0 }
    }

    pub(super) fn evaluate_capacity_probe(
        &mut self,
        now: MonotonicTime,
        observation: &Observation,
        probe: &Probe,
    ) {
        let &Observation { horizon, short, margin, allowance, .. } = observation;
        let elapsed = horizon - probe.starts_at;
        let during = self.summarize_probe(probe, horizon).unwrap_or(short);
        // Two bins and half the target suffice, because a probe's queue delays the broadcast.
        let recent = self
            .monitor
            .series
            .summarize_window(horizon, BIN_DURATION + allowance)
            .unwrap_or(short);
        let base_delay = self.monitor.base_delay.max(probe.before.least_delay);
        let has_queue = recent.least_delay + DELAY_TARGET / 2 > base_delay + margin
            && recent.delay_slope > -MIN_SLOPE;
        let earlier_loss = if self.was_recently_overloaded(now) { 0.0 } else { probe.before.loss };
        let expected_loss = self.monitor.base_loss.max(earlier_loss);
        let has_loss = elapsed >= SHORT_WINDOW
            && [&during, &short]
                .iter()
                .any(|window| observation.exceeds_loss(window, expected_loss));
        let has_failed = has_queue || has_loss;
        // The backlog of a stall leaves faster than the probe is sent.
        let is_backlog = observation.is_paused
            || observation.may_be_backlog && short.offered_bps > MIN_GAIN * probe.rate_bps;
        if has_queue && is_backlog {
            self.end_probe(now, self.gain, LONG_WINDOW);
        } else if self.estimate_bps.is_infinite() {
            // The heartbeats before the probe are too few to have shown random loss.
            let is_full =
                has_queue || has_loss && observation.exceeds_loss(&during, 1.0 - MIN_SENT_SHARE);
            if is_full && self.monitor.has_met_pause(observation, probe.starts_at, &during) {
                self.end_probe(now, MIN_GAIN, OVERLOAD_MEMORY);
            } else if is_full && elapsed >= SHORT_WINDOW + allowance {
                let capacity_bps =
                    self.compute_capacity_bps(&short).max(self.compute_capacity_bps(&during));
                if capacity_bps > MIN_SENT_SHARE * probe.rate_bps {
                    return self.end_probe(now, MIN_GAIN, VERIFICATION_INTERVAL);
                }
                self.estimate_bps = (UTILIZATION * capacity_bps).max(MIN_ESTIMATE_BPS);
                (self.ceiling_bps, self.decrease_count) =
                    (Some(capacity_bps), self.decrease_count + 1);
                self.end_probe(now, MIN_GAIN, OVERLOAD_MEMORY);
            } else if horizon >= probe.get_end_time() {
                self.end_probe(now, MIN_GAIN, VERIFICATION_INTERVAL);
            }
        } else if has_failed && self.is_initial_estimate() {
            let capacity_bps = self.compute_capacity_bps(if has_queue { &recent } else { &during });
            let estimate_bps = self.estimate_bps.min(UTILIZATION * capacity_bps);
            self.estimate_bps =
                estimate_bps.max(self.estimate_bps / MAX_GAIN).max(MIN_ESTIMATE_BPS);
            self.ceiling_bps = None;
            self.end_probe(now, MIN_GAIN, LONG_WINDOW);
        } else if has_failed {
            // A failed probe never raises the estimate, because it has displaced other traffic.
            let capacity_bps = self.compute_capacity_bps(&short).min(UTILIZATION * probe.rate_bps);
            // The previous probe's queue has not drained at the estimate, or this one passed less.
            let is_undrained = probe.before.least_delay > self.monitor.base_delay + margin / 3;
            let is_slower = elapsed >= SHORT_WINDOW + allowance
                && self.compute_capacity_bps(&during) < self.estimate_bps;
            let has_stalled = self.stalled_at + LONG_WINDOW > probe.starts_at;
            if self.scope == Scope::Uplink && (is_undrained || is_slower) && !has_stalled {
                self.estimate_bps =
                    (UTILIZATION * self.estimate_bps).max(MIN_ESTIMATE_BPS.min(self.estimate_bps));
            }
            self.record_ceiling(now, probe, capacity_bps.max(self.estimate_bps));
        } else if horizon >= probe.get_end_time() {
            // The loss of one path says nothing about the bottleneck.
            let during = match observation.is_loss_confined {
                true => Window { loss: during.loss.min(self.monitor.base_loss), ..during },
                false => during,
            };
            let is_spoiled = self.scope == Scope::Uplink
                && is_backlog
                && observation.may_be_backlog
                && self.measure_rate_bps(&during) < MIN_GAIN * self.estimate_bps;
            if is_spoiled {
                return self.end_probe(now, self.gain, LONG_WINDOW);
            }
            let has_short_queue =
                short.least_delay > base_delay + margin * 2 / 5 && during.delay_slope > 0.0;
            let has_slight_loss = during.loss
                > self.monitor.base_loss + (1.0 - UTILIZATION) / 2.0 + during.loss_deviation;
            self.complete_probe(
                now,
                observation,
                probe,
                &during,
                has_short_queue || has_slight_loss,
            );
        }
    }

    fn complete_probe(
        &mut self,
        now: MonotonicTime,
        observation: &Observation,
        probe: &Probe,
        during: &Window,
        is_full: bool,
    ) {
        let is_unsent = match self.scope {
            Scope::Uplink => during.offered_bps < self.estimate_bps,
            Scope::Downlink => !is_full && during.offered_bps < MIN_SENT_SHARE * probe.rate_bps,
        };
        self.unsent_probe_count = if is_unsent { self.unsent_probe_count + 1 } else { 0 };
        let assumed_bps = match self.scope {
            _ if self.unsent_probe_count <= MAX_UNSENT_PROBE_COUNT => 0.0,
            // Stalls of either end have spoiled the probes, so only an earlier rate returns.
            Scope::Uplink => self.highest_bps,
            Scope::Downlink => probe.rate_bps,
        };
        let rate_bps = probe.rate_bps.min(self.measure_rate_bps(during).max(assumed_bps));
        let is_complete = rate_bps > MIN_SENT_SHARE * probe.rate_bps;
        let (previous_bps, utilization) =
            (self.estimate_bps, self.compute_utilization(observation));
        self.estimate_bps = match is_complete && !is_full && probe.rate_bps >= self.limit_bps {
            true => self.limit_bps,
            false => previous_bps.max(utilization * rate_bps),
        };
        if self.estimate_bps > 1.03 * previous_bps && self.load_bps > BUSY_SHARE * previous_bps {
            self.stable_since = now;
        }
        // Far below the limit or an earlier capacity, the gain rises faster.
        let known_bps = if self.limit_bps.is_finite() { self.limit_bps } else { self.highest_bps };
        let exponent = if known_bps > DECISIVE_GAIN * self.estimate_bps { 3 } else { 2 };
        let gain = rate_bps / previous_bps;
        let is_unchanged = self.estimate_bps < 1.01 * previous_bps && !is_unsent;
        if is_full || is_unchanged && (is_complete || self.scope == Scope::Uplink) {
            return self.record_ceiling(now, probe, rate_bps);
        }
        if is_complete {
            self.failed_probe_count = 0;
        }
        if !is_complete {
            self.ceiling_bps.take_if(|bps| *bps * MIN_GAIN < rate_bps);
            self.end_probe(now, gain.max(self.gain), Duration::ZERO);
        } else if self.ceiling_bps.is_some_and(|bps| bps >= probe.rate_bps)
            || probe.is_for_earlier_capacity
        {
            self.end_probe(now, MIN_GAIN, LONG_WINDOW);
        } else {
            self.ceiling_bps.take_if(|bps| *bps < rate_bps * utilization / UTILIZATION);
            self.end_probe(now, gain.powi(exponent), Duration::ZERO);
        }
    }

    /// Ends a probe that has met the bottleneck.
    fn record_ceiling(&mut self, now: MonotonicTime, probe: &Probe, capacity_bps: f64) {
        (self.ceiling_bps, self.decrease.is_verified) = (Some(capacity_bps), true);
        (self.failed_probe_count, self.unsent_probe_count) = (self.failed_probe_count + 1, 0);
        self.has_met_ceiling = true;
        let padding_share = (probe.rate_bps - self.load_bps).max(0.0) / self.estimate_bps;
        // Noise alone leaves room for `MIN_GAIN`, and each further probe would delay a broadcast.
        let min_gain =
            MIN_GAIN * if self.get_noisy_broadcast_bps().is_some() { MIN_GAIN } else { 1.0 };
        // What a token bucket passed before it was empty is no rate to try next.
        let is_bucket = self.scope == Scope::Uplink && self.bucket.is_suspected();
        let interval = match capacity_bps > min_gain * self.estimate_bps && !is_bucket {
            true => LONG_WINDOW,
            false => (now - probe.starts_at)
                .min(LONG_WINDOW)
                .mul_f64(padding_share / PADDING_SHARE)
                .max(SETTLE_TIME),
        };
        let interval = if self.scope == Scope::Uplink {
            interval
        } else {
            interval.min(MAX_DOWNLINK_PROBE_INTERVAL)
        };
        self.end_probe(now, MIN_GAIN, interval);
    }
}
