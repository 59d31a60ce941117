//! Runs seeded random fault schedules on small simulated sessions. See `docs/guarantees.md`.

mod coverage;
#[cfg(test)]
mod recovery;
mod schedule;

use std::collections::{BTreeMap, BTreeSet};
use std::num::NonZeroUsize;
use std::{fmt, thread};

use anyhow::{Result, anyhow};
use parking_lot::Mutex;
use serde::Serialize;
use trackmesh_checker::{Report, Rule};

pub use self::schedule::generate_schedule;
use crate::scenario::{Overrides, Scenario};
use crate::simulator::{LATE_DELIVERY_TOLERANCE_MS, Simulation};
use crate::workload::{DRAIN_US, Workload};

#[derive(Debug, Default, Serialize)]
pub struct CampaignReport {
    pub schedule_count: u64,
    pub simulated_seconds: f64,
    pub check_counts: BTreeMap<Rule, u64>,
    /// The number of schedules in which each fault kind or condition occurred.
    pub coverage: BTreeMap<String, u64>,
    /// By seed, the error or the first violation. That of a gate only if there is no other.
    pub failures: BTreeMap<u64, String>,
}

struct ScheduleResult {
    report: Report,
    coverage: BTreeSet<String>,
}

/// Runs the schedule of each seed, and passes each failure to `on_failure` when it is found.
pub fn run_campaign(
    seeds: impl Iterator<Item = u64> + Send,
    job_count: NonZeroUsize,
    on_failure: impl Fn(u64, &str) + Sync,
) -> CampaignReport {
    let (seeds, report) = (Mutex::new(seeds), Mutex::new(CampaignReport::default()));
    let take_seed = || seeds.lock().next();
    thread::scope(|scope| {
        for _ in 0..job_count.get() {
            scope.spawn(|| {
                while let Some(seed) = take_seed() {
                    let result = run_schedule_in_thread(seed);
                    if let Some(message) = report.lock().add_result(seed, result) {
                        on_failure(seed, message);
                    }
                }
            });
        }
    });
    report.into_inner()
}

/// The thread's name puts `seed` in the message of a panic, also if that aborts the process.
fn run_schedule_in_thread(seed: u64) -> Result<ScheduleResult> {
    let builder = thread::Builder::new().name(format!("seed={seed}"));
    builder
        .spawn(move || run_schedule(seed, &generate_schedule(seed)))?
        .join()
        .map_err(|_| anyhow!("a node panicked"))?
}

fn expand_schedule(seed: u64, schedule: &str) -> Result<Workload> {
    let scenario = Scenario::parse_toml(&format!("seed-{seed}"), schedule)?;
    let mut workload = scenario.expand(seed, &Overrides::default())?;
    workload.criteria.late_delivery_tolerance_ms = LATE_DELIVERY_TOLERANCE_MS;
    Ok(workload)
}

fn run_schedule(seed: u64, schedule: &str) -> Result<ScheduleResult> {
    run_workload(&expand_schedule(seed, schedule)?)
}

fn run_workload(workload: &Workload) -> Result<ScheduleResult> {
    let mut simulation = Simulation::new(workload, None)?;
    let recording = simulation.run_until(workload.end_us + DRAIN_US)?;
    let report = trackmesh_checker::check(&recording, &workload.criteria);
    let mut coverage = coverage::list_run_coverage(&recording, &report);
    coverage.extend(coverage::list_schedule_coverage(workload));
    coverage.extend(simulation.list_repair_coverage());
    Ok(ScheduleResult { report, coverage })
}

impl CampaignReport {
    /// Returns the description of the failure, if `result` is one.
    fn add_result(&mut self, seed: u64, result: Result<ScheduleResult>) -> Option<&str> {
        self.schedule_count += 1;
        let message = match result {
            Err(error) => format!("{error:#}"),
            Ok(ScheduleResult { report, coverage }) => {
                self.simulated_seconds += report.metrics.duration_s;
                for promise in &report.promises {
                    *self.check_counts.entry(promise.promise).or_default() += promise.check_count;
                }
                for label in coverage {
                    *self.coverage.entry(label).or_default() += 1;
                }
                let violations = report.violations.iter();
                let first = violations.min_by_key(|violation| violation.rule == Rule::Gate)?;
                format!("{:?} at {:.2} s: {}", first.rule, first.time_s, first.message)
            }
        };
        Some(self.failures.entry(seed).or_insert(message))
    }
}

impl fmt::Display for CampaignReport {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        writeln!(formatter, "Coverage (schedules)")?;
        for (label, count) in &self.coverage {
            let percent = 100.0 * *count as f64 / self.schedule_count as f64;
            writeln!(formatter, "  {label:<44}{count:>10}{percent:>7.1}%")?;
        }
        writeln!(formatter, "\nChecks")?;
        for (rule, count) in &self.check_counts {
            writeln!(formatter, "  {:<44}{count:>10}", format!("{rule:?}"))?;
        }
        write!(
            formatter,
            "\n{} of {} schedules failed in {:.0} simulated seconds",
            self.failures.len(),
            self.schedule_count,
            self.simulated_seconds
        )
    }
}

#[cfg(test)]
mod tests;
