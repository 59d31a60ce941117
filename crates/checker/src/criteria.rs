//! What a scenario requires of a run, beyond the promises.

use std::fmt;

use serde::{Deserialize, Serialize};

use crate::interval::{DEADLINE_US, Interval, MILLISECOND_US, RECOVERY_US};
use crate::report::Metrics;
use crate::run::Run;

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct Criteria {
    /// A subscription's frames are expected from this long after it was submitted. Its frames
    /// may also keep arriving for this long, plus 2 s, after its removal was saved.
    pub subscription_grace_ms: u32,
    /// Whether subscriptions expect no frame while the plan reports them as shed.
    pub exclude_shed: bool,
    /// Limits `exclude_shed` to video, and to plans whose other subscriptions take at least this
    /// share of the uplinks.
    pub min_demand_ratio_after_shedding: Option<f64>,
    /// Whether video may freeze for over 2 s while it is reported as shed. Its frames are missed.
    pub allow_shed_video: bool,
    /// A delivery this long after the 400 ms deadline is a late replay, which breaks P2. The
    /// default allows for a harness on a loaded machine.
    pub late_delivery_tolerance_ms: u32,
    /// Added to that tolerance, for faults that keep hosts from measuring their clock offsets.
    pub clock_offset_error_ms: u32,
    pub recovery: Option<Recovery>,
    /// A run that misses one of these fails.
    pub gates: Vec<Threshold>,
    /// Reported, without effect on the verdict.
    pub goals: Vec<Threshold>,
}

impl Default for Criteria {
    fn default() -> Self {
        Self {
            subscription_grace_ms: 1000,
            exclude_shed: false,
            min_demand_ratio_after_shedding: None,
            allow_shed_video: false,
            late_delivery_tolerance_ms: 100,
            clock_offset_error_ms: 0,
            recovery: None,
            gates: vec![],
            goals: vec![],
        }
    }
}

/// Requires full service from `time_ms` after the end of the last fault.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Recovery {
    pub time_ms: u32,
    /// Expects no frame from the first fault until that time, for faults beyond P3 and P5.
    #[serde(default)]
    pub exclude_fault_period: bool,
    /// Whether subscriptions may stay shed, or be staged for a time, as when demand does not fit.
    #[serde(default)]
    pub allow_shedding: bool,
}

impl Recovery {
    /// Returns the capture times from the first that a fault can affect to the end of recovery.
    pub(crate) fn compute_fault_period(self, run: &Run) -> Interval {
        let faults = || run.faults.iter().map(|period| period.interval);
        let start_us = faults().map(|fault| fault.start_us).min();
        let end_us = faults().map(|fault| fault.end_us).max();
        let default_us = run.measurement.start_us;
        Interval::new(start_us.unwrap_or(default_us), end_us.unwrap_or(default_us))
            .extend(DEADLINE_US, i64::from(self.time_ms) * MILLISECOND_US)
    }
}

/// Inclusive bounds on one metric. A metric that is infinite or was not measured misses them.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Threshold {
    /// A field of [`Metrics`], such as `max_freeze_ms` or `delay_p99_ms.video`.
    pub metric: String,
    pub min: Option<f64>,
    pub max: Option<f64>,
}

#[derive(Debug, PartialEq, thiserror::Error)]
pub enum CriteriaError {
    #[error("metric={0:?} is not a numeric field of the report; see docs/recording.md")]
    UnknownMetric(String),
    #[error("the threshold on metric={0:?} has neither min nor max")]
    MissingBound(String),
}

impl Criteria {
    pub(crate) fn subscription_grace_us(&self) -> i64 {
        i64::from(self.subscription_grace_ms) * MILLISECOND_US
    }

    /// Returns the time within which a saved change takes effect on every host without a fault.
    pub(crate) fn propagation_limit_us(&self) -> i64 {
        self.subscription_grace_us() + RECOVERY_US
    }

    pub fn validate(&self) -> Result<(), CriteriaError> {
        let values = Metrics::default().to_values();
        for Threshold { metric, min, max } in self.gates.iter().chain(&self.goals) {
            if !values.contains_key(metric) {
                return Err(CriteriaError::UnknownMetric(metric.clone()));
            }
            if min.is_none() && max.is_none() {
                return Err(CriteriaError::MissingBound(metric.clone()));
            }
        }
        Ok(())
    }
}

impl Threshold {
    pub fn at_most(metric: &str, max: f64) -> Self {
        Self { metric: metric.to_owned(), min: None, max: Some(max) }
    }

    pub fn contains(&self, value: f64) -> bool {
        self.min.is_none_or(|min| value >= min) && self.max.is_none_or(|max| value <= max)
    }
}

impl fmt::Display for Threshold {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.write_str(&self.metric)?;
        self.min.map_or(Ok(()), |min| write!(formatter, " >= {min}"))?;
        self.max.map_or(Ok(()), |max| write!(formatter, " <= {max}"))
    }
}
