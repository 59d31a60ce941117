//! When loss may start a probe, and when the results of those probes suffice.

use std::time::Duration;

use trackmesh_protocol::time::MonotonicTime;

use super::RATE_TOLERANCE;
use super::reserve::SHEDDING_TIME;
use super::sample::Sample;
use crate::estimator::DECREASE_THRESHOLD;

/// The time between probes doubles while they find no bottleneck.
const MIN_BACKOFF: Duration = Duration::from_millis(250);
const MAX_BACKOFF: Duration = Duration::from_secs(16);
/// This increase of the loss ratio since the last probe ends the backoff.
const BACKOFF_LOSS_INCREASE: f64 = 0.15;
const CONFIRMATION_TIMEOUT: Duration = Duration::from_millis(1500);

pub struct LossProbing {
    next_probe_at: MonotonicTime,
    backoff: Duration,
    last_loss_ratio: f64,
    /// The time and the rate of the last probe that found a bottleneck without a long queue.
    unconfirmed_result: Option<(MonotonicTime, f64)>,
}

impl LossProbing {
    pub fn new() -> Self {
        Self {
            next_probe_at: MonotonicTime::MIN,
            backoff: MIN_BACKOFF,
            last_loss_ratio: 0.0,
            unconfirmed_result: None,
        }
    }

    pub fn try_start_probe(&mut self, now: MonotonicTime, loss_ratio: f64) -> bool {
        if now < self.next_probe_at && loss_ratio < self.last_loss_ratio + BACKOFF_LOSS_INCREASE {
            return false;
        }
        if now - self.next_probe_at >= MAX_BACKOFF {
            self.backoff = MIN_BACKOFF;
        }
        (self.next_probe_at, self.last_loss_ratio) = (now + self.backoff, loss_ratio);
        self.backoff = MAX_BACKOFF.min(self.backoff * 2);
        true
    }

    /// Returns whether the saturated `period` of a probe proves a bottleneck. Loss that increases
    /// during a probe resembles one, so without a long queue two probes must measure the same rate.
    pub fn confirm_bottleneck(&mut self, now: MonotonicTime, period: &Sample) -> bool {
        let rate_bps = period.compute_rate_bps();
        let is_repeated = self.unconfirmed_result.is_some_and(|(time, previous_bps)| {
            now - time < CONFIRMATION_TIMEOUT
                && (rate_bps / previous_bps - 1.0).abs() <= RATE_TOLERANCE
        });
        let is_confirmed = is_repeated || period.min_queue_delay >= DECREASE_THRESHOLD;
        *self = if is_confirmed {
            Self { next_probe_at: now + SHEDDING_TIME, last_loss_ratio: 1.0, ..Self::new() }
        } else {
            Self { unconfirmed_result: Some((now, rate_bps)), ..Self::new() }
        };
        is_confirmed
    }
}
