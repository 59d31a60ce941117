//! Finds out whether loss or a constant delay comes from a full bottleneck, which queues or drops
//! all that a probe adds.

use std::time::Duration;

use trackmesh_protocol::time::MonotonicTime;

use super::monitor::{LONG_WINDOW, LOSS_TARGET, Observation, SETTLE_TIME, SHORT_WINDOW};
use super::{BIN_DURATION, Estimator, MIN_ESTIMATE_BPS, OVERLOAD_MEMORY, Probe, Scope};

/// The rate of the probe as a multiple of the traffic.
const SYMPTOM_GAIN: f64 = 1.5;
/// The probe is compared with this much time in which the symptom was present.
const SYMPTOM_DURATION: Duration = Duration::from_millis(150);
/// A probe of which padding is a smaller share shows nothing.
const MIN_ADDED_SHARE: f64 = 0.08;
/// The bottleneck is full if it refuses this share of the padding.
const MIN_REFUSED_SHARE: f64 = 0.45;
/// A greater loss counts as an overload, because its retransmissions leave no room for padding.
const MAX_RANDOM_LOSS: f64 = 0.5;

impl Estimator {
    /// Starts the probe once the last change has taken effect and the symptom has lasted.
    pub(super) fn start_symptom_probe(&mut self, now: MonotonicTime, observation: &Observation) {
        let &Observation { horizon, short, long, allowance, .. } = observation;
        let settle_time =
            (LONG_WINDOW * 3 / 2).max(self.probe_interval.min(self.get_reaction_time()));
        let queue_delay = short.last_delay.saturating_sub(self.monitor.base_delay);
        if horizon <= self.changed_at + settle_time + queue_delay
            || horizon <= self.symptom_since + SYMPTOM_DURATION
        {
            return;
        }
        let length = SYMPTOM_DURATION + BIN_DURATION + allowance;
        let before = self.monitor.series.summarize_window(horizon, length).unwrap_or(long);
        let is_lasting = before.loss > long.loss - long.loss_deviation
            || observation.exceeds_loss(&before, self.monitor.base_loss);
        if observation.is_standing || is_lasting {
            let offered_bps = long.offered_bps.min(self.estimate_bps / (1.0 - long.loss));
            // Heartbeats alone are too few to show a change.
            let min_padding_bps = 3.0 * MIN_ESTIMATE_BPS.min(self.estimate_bps / 4.0);
            let rate_bps = (SYMPTOM_GAIN * offered_bps).max(offered_bps + min_padding_bps);
            let probe = self.create_probe(now, observation, rate_bps);
            self.probe = Some(Probe { is_for_symptom: true, before, ..probe });
        }
    }

    /// Does nothing until `probe` is complete or has filled a queue.
    pub(super) fn evaluate_symptom_probe(
        &mut self,
        now: MonotonicTime,
        observation: &Observation,
        probe: &Probe,
        is_filling: bool,
    ) {
        let &Observation { horizon, short, allowance, has_queue, .. } = observation;
        let has_filled = is_filling && horizon > probe.starts_at + SHORT_WINDOW + allowance;
        if !has_filled && horizon < probe.get_end_time() {
            return;
        }
        let before = probe.before;
        let during = self.summarize_probe(probe, horizon).unwrap_or(observation.long);
        let passed_share = 1.0 - during.delay_slope.clamp(0.0, 1.0);
        let added_share = 1.0 - before.offered_bps * passed_share / during.offered_bps;
        let refused_share = 1.0 - passed_share * (1.0 - during.loss) / (1.0 - before.loss);
        let deviation = 1.5 * during.loss_deviation.hypot(before.loss_deviation)
            / (1.0 - before.loss)
            + allowance.div_duration_f64(probe.duration) / 2.0;
        let has_room = added_share > MIN_ADDED_SHARE;
        // If the limit leaves no room for padding, a lower estimate makes room for the next probe.
        let has_loss = observation.exceeds_loss(&short, self.monitor.base_loss);
        let needs_room = !has_room && probe.rate_bps >= self.limit_bps && (has_queue || has_loss);
        let is_collapsed = during.loss.min(short.loss) > MAX_RANDOM_LOSS
            && match self.scope {
                Scope::Uplink => observation.exceeds_loss(&during, MAX_RANDOM_LOSS),
                Scope::Downlink => {
                    observation.exceeds_loss(&during, MAX_RANDOM_LOSS * 0.8)
                        && refused_share > added_share * MIN_REFUSED_SHARE - MIN_ADDED_SHARE
                }
            };
        let is_full =
            refused_share > (added_share * MIN_REFUSED_SHARE).max(deviation).max(LOSS_TARGET);
        if needs_room && horizon < self.symptom_since + SETTLE_TIME {
            return;
        }
        if is_full || needs_room || is_collapsed {
            // A downlink's estimate sheds at once, so a doubtful probe is repeated.
            if self.scope == Scope::Downlink
                && self.monitor.has_met_pause(observation, probe.starts_at, &during)
            {
                return self.end_probe(now, self.gain, Duration::ZERO);
            }
            // Loss that increases during a probe resembles a bottleneck, so a second one follows.
            if self.estimate_bps.is_infinite()
                && !self.is_queue_shared
                && now > std::mem::replace(&mut self.suspected_at, now) + OVERLOAD_MEMORY * 3 / 2
            {
                return self.end_probe(now - SYMPTOM_DURATION, self.gain, Duration::ZERO);
            }
            let mut capacity_bps = self.compute_capacity_bps(&during);
            if !has_room || before.least_delay > self.monitor.base_delay + observation.margin {
                // The probe displaces other traffic from a full queue.
                capacity_bps = capacity_bps.min(self.compute_capacity_bps(&before));
            }
            if has_queue && self.scope == Scope::Downlink {
                // The longer windows contain the idle time between bursts.
                capacity_bps = capacity_bps.max(self.compute_capacity_bps(&short));
            }
            self.handle_overload(now, capacity_bps, observation);
            self.decrease.is_trial = !has_room && self.scope == Scope::Uplink;
            return;
        }
        if has_room && refused_share < added_share * MIN_REFUSED_SHARE {
            self.monitor.base_loss = before.loss.min(during.loss).min(MAX_RANDOM_LOSS);
            (self.monitor.base_delay, self.overload) = (before.least_delay, None);
            if std::mem::take(&mut self.decrease.is_trial)
                && now < self.decrease.latest_at + 2 * OVERLOAD_MEMORY
            {
                self.undo_decrease(now, f64::INFINITY);
            }
        }
        self.end_probe(now, self.gain, Duration::ZERO);
    }
}
