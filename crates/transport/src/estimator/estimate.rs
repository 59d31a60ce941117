//! The uplink estimate that the host uses, and the steadier one that it reports.

use std::time::Duration;

use trackmesh_protocol::time::MonotonicTime;

use super::shaper::ShaperDetector;

/// The estimate as a share of the capacity that a decrease measured.
const DECREASE_UTILIZATION: f64 = 0.9;
/// The same for the capacity that a probe measured, which starts from an empty queue.
const PROBE_UTILIZATION: f64 = 0.95;
/// An increase by less than one part in this many is measurement noise.
const MIN_INCREASE_DIVISOR: u64 = 24;
const OVERSHOT_INCREASE_DIVISOR: u64 = 8;
/// Cross traffic yields to a probe only by queueing. Once a slight overload has followed a probe's
/// increase, a probe that meets a queue raises nothing for this long.
const CROSS_TRAFFIC_MEMORY: Duration = Duration::from_secs(30);
/// An overload is slight if the capacity is at least this share of the estimate.
const SLIGHT_OVERLOAD_SHARE: f64 = 0.85;
/// A probe that passes this share of the limit restores the limit.
const RECOVERY_SHARE: f64 = 0.96;
/// A decrease is confirmed once it has lasted this long without a large increase.
const CONFIRMATION_DELAY: Duration = Duration::from_millis(800);
/// The estimate stays above this rate or above one part in `MIN_ESTIMATE_DIVISOR` of the limit.
const MIN_ESTIMATE_BPS: u64 = 500_000;
const MIN_ESTIMATE_DIVISOR: u64 = 4;
/// Heartbeats and routes need about this rate.
const MIN_UPLINK_BPS: u64 = 100_000;

#[derive(PartialEq, Eq)]
pub enum Increase {
    Small,
    /// By a quarter or more, or a twelfth with jitter, so the capacity may be higher still.
    Large,
}

/// What a measurement of a higher capacity met.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum PathState {
    Idle,
    Queue,
    /// The measurement is noisy, and counts some jitter as a queue. A small increase is significant.
    Jitter,
}

pub struct Estimate {
    pub limit_bps: u64,
    pub current_bps: u64,
    pub shaper: ShaperDetector,
    /// The estimate before the decreases that are unconfirmed until `confirm_at`.
    previous_bps: u64,
    confirm_at: MonotonicTime,
    /// Whether the estimate had to decrease again below the limit. Probes then leave a larger
    /// margin, because they count a part of any cross traffic as capacity.
    has_overshot: bool,
    /// Whether the last change was an increase that stayed below the limit.
    was_increased: bool,
    cross_traffic_until: MonotonicTime,
}

impl Estimate {
    pub fn new(limit_bps: u64) -> Self {
        Self {
            limit_bps,
            current_bps: limit_bps,
            shaper: ShaperDetector::default(),
            previous_bps: limit_bps,
            confirm_at: MonotonicTime::MIN,
            has_overshot: false,
            was_increased: false,
            cross_traffic_until: MonotonicTime::MIN,
        }
    }

    pub fn get_confirmed_bps(&self, now: MonotonicTime) -> u64 {
        if now < self.confirm_at { self.previous_bps } else { self.current_bps }
    }

    pub fn decrease_to(&mut self, now: MonotonicTime, capacity_bps: f64) {
        self.shaper.record_decrease(now, capacity_bps, self.current_bps);
        if now >= self.confirm_at {
            self.has_overshot = self.current_bps < self.limit_bps;
            self.previous_bps = self.current_bps;
            self.confirm_at = now + CONFIRMATION_DELAY;
        }
        if std::mem::take(&mut self.was_increased)
            && capacity_bps >= self.current_bps as f64 * SLIGHT_OVERLOAD_SHARE
        {
            self.cross_traffic_until = now + CROSS_TRAFFIC_MEMORY;
        }
        let min_bps =
            (self.limit_bps / MIN_ESTIMATE_DIVISOR).clamp(MIN_UPLINK_BPS, MIN_ESTIMATE_BPS);
        let estimate_bps = min_bps.max((capacity_bps * DECREASE_UTILIZATION) as u64);
        self.current_bps = self.current_bps.min(estimate_bps);
    }

    pub fn can_restore_limit(&self, capacity_bps: f64) -> bool {
        capacity_bps >= RECOVERY_SHARE * self.limit_bps as f64
    }

    /// Returns `None` if the increase is too small to be worth replanning.
    pub fn increase_to(
        &mut self,
        now: MonotonicTime,
        capacity_bps: f64,
        path: PathState,
    ) -> Option<Increase> {
        if path == PathState::Queue && now < self.cross_traffic_until {
            return None;
        }
        let old_bps = self.current_bps;
        let (utilization, divisor) = if path == PathState::Jitter {
            (DECREASE_UTILIZATION, MIN_INCREASE_DIVISOR)
        } else if self.has_overshot {
            (DECREASE_UTILIZATION, OVERSHOT_INCREASE_DIVISOR)
        } else {
            (PROBE_UTILIZATION, MIN_INCREASE_DIVISOR)
        };
        let estimate_bps = if self.can_restore_limit(capacity_bps) {
            self.limit_bps
        } else {
            (capacity_bps * utilization) as u64
        };
        if estimate_bps < self.limit_bps.min(old_bps + old_bps / divisor) {
            return None;
        }
        let is_large =
            estimate_bps >= old_bps + old_bps / if path == PathState::Jitter { 12 } else { 4 };
        if is_large && now < self.confirm_at {
            self.confirm_at = now + CONFIRMATION_DELAY;
        }
        if is_large {
            self.shaper.record_increase(now);
        }
        self.revert_decrease(estimate_bps);
        self.was_increased = estimate_bps < self.limit_bps;
        Some(if is_large { Increase::Large } else { Increase::Small })
    }

    pub fn revert_decrease(&mut self, estimate_bps: u64) {
        self.current_bps = estimate_bps;
        if estimate_bps >= self.previous_bps {
            self.confirm_at = MonotonicTime::MIN;
        }
    }
}
