//! Fisher's exact test of two failure rates.

use std::fmt;

#[derive(Clone, Copy)]
pub struct FailureRate {
    pub failure_count: u64,
    pub run_count: u64,
}

impl FailureRate {
    /// Returns the one-sided p-value of "this rate is higher than `baseline`".
    pub fn compute_p_value(self, baseline: Self) -> f64 {
        let failure_total = self.failure_count + baseline.failure_count;
        let log_total = compute_log_binomial(self.run_count + baseline.run_count, failure_total);
        let compute_probability = |failure_count| {
            let log_count = compute_log_binomial(self.run_count, failure_count)
                + compute_log_binomial(baseline.run_count, failure_total - failure_count);
            (log_count - log_total).exp()
        };
        (self.failure_count..=failure_total.min(self.run_count)).map(compute_probability).sum()
    }
}

/// Returns the natural logarithm of "`total` choose `count`".
fn compute_log_binomial(total: u64, count: u64) -> f64 {
    (0..count).map(|index| ((total - index) as f64 / (count - index) as f64).ln()).sum()
}

impl fmt::Display for FailureRate {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "{} of {} runs", self.failure_count, self.run_count)
    }
}
