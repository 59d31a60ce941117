//! Recognizes a token bucket, which passes a short probe above the rate that it sustains.

use std::time::Duration;

use super::capacity_probe::DECISIVE_GAIN;
use super::monitor::{Observation, SHORT_WINDOW};

/// Each overload after a probe that the bucket passed triples `hold_factor`, up to this value.
const MAX_HOLD_FACTOR: f64 = 6.0;
/// A bucket holds at most this many seconds of its rate. A larger one acts as a faster link.
const MAX_BUCKET_S: f64 = 2.5;

pub struct TokenBucket {
    /// The capacity at the last overload, or 0 once the traffic has disproved it.
    pub sustained_bps: f64,
    /// Lengthens the probes.
    hold_factor: f64,
    /// What a bucket would have spent on the traffic since that overload, in seconds of its rate.
    spent_s: f64,
}

impl TokenBucket {
    pub const NONE: Self = Self { sustained_bps: 0.0, hold_factor: 1.0, spent_s: 0.0 };

    pub fn is_suspected(&self) -> bool {
        self.hold_factor > 1.0
    }

    /// Suspects a bucket if probes have raised the estimate to `estimate_bps`, and an overload has
    /// then found the same capacity as the previous one.
    pub fn compare_overload(&mut self, estimate_bps: f64, capacity_bps: f64) {
        if (capacity_bps / self.sustained_bps - 1.0).abs() >= 0.15 {
            self.hold_factor = 1.0;
        } else if estimate_bps > 1.03 * capacity_bps.max(self.sustained_bps) {
            self.hold_factor = MAX_HOLD_FACTOR.min(3.0 * self.hold_factor);
        }
        self.spent_s = 0.0;
    }

    /// Forgets the last overload once more traffic has passed than a bucket could admit.
    pub fn record_traffic(&mut self, observation: &Observation) {
        if self.sustained_bps > 0.0 {
            let excess_share = observation.short.compute_delivery_bps() / self.sustained_bps - 1.0;
            let elapsed_s = observation.elapsed.min(SHORT_WINDOW).as_secs_f64();
            self.spent_s = (self.spent_s + excess_share * elapsed_s).max(0.0);
        }
        if self.spent_s > MAX_BUCKET_S {
            *self = Self::NONE;
        }
    }

    /// Returns how long a probe at `rate_bps` must last to empty the bucket.
    pub fn lengthen_probe(&self, duration: Duration, rate_bps: f64) -> Duration {
        let excess_ratio = (DECISIVE_GAIN - 1.0) / (rate_bps / self.sustained_bps - 1.0);
        duration.mul_f64(self.hold_factor * excess_ratio.clamp(1.0, 3.0))
    }
}
