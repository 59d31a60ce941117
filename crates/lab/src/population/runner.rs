//! Runs each seed of each population as one `lab run --json` process, so that any release can be
//! measured, and a panic fails only its own run.

use std::collections::BTreeMap;
use std::num::NonZeroUsize;
use std::path::Path;
use std::process::Stdio;

use anyhow::{Context, Result, ensure};
use futures_util::{StreamExt, stream};
use itertools::Itertools;
use serde::Deserialize;
use serde_json::Value;
use tokio::process::Command;
use trackmesh_checker::{Rule, Violation};

use super::metric::METRICS;
use super::{Population, Results, Sample};

pub struct Runner {
    pub first_seed: u32,
    pub job_count: NonZeroUsize,
}

#[derive(Clone, Copy, PartialEq)]
pub enum Role {
    /// Its violations are failures.
    Candidate,
    /// Only measured.
    Baseline,
}

struct RunResult {
    /// In the order of [`METRICS`].
    values: Vec<f64>,
    violations: Vec<Violation>,
}

impl Runner {
    /// Passes a description of each failed run to `on_failure`. A population in which a run gave no
    /// report has no sample.
    pub async fn run_populations(
        &self,
        executable: &Path,
        role: Role,
        populations: &[Population],
        mut on_failure: impl FnMut(String),
    ) -> Result<Results> {
        let directory = tempfile::TempDir::with_prefix("trackmesh-")?;
        let mut runs = Vec::new();
        for (index, population) in populations.iter().enumerate() {
            let path = directory.path().join(format!("{index}.toml"));
            let scenario = match role {
                Role::Candidate => population.scenario.to_string(),
                Role::Baseline => population.format_scenario_without_thresholds(),
            };
            std::fs::write(&path, scenario)?;
            let seeds = (u64::from(self.first_seed)..).take(population.seed_count as usize);
            runs.extend(seeds.map(|seed| (index, seed, path.clone())));
        }
        let mut finished_runs = stream::iter(runs)
            .map(async |(index, seed, path)| (index, seed, run_seed(executable, &path, seed).await))
            .buffer_unordered(self.job_count.get());

        let mut values_by_seed = vec![BTreeMap::new(); populations.len()];
        while let Some((index, seed, result)) = finished_runs.next().await {
            let population = &populations[index];
            let failure = match result {
                Err(error) => Some(format!("executable={executable:?}: {error:#}")),
                Ok(RunResult { values, violations }) => {
                    values_by_seed[index].insert(seed, values);
                    describe_failure(population, &violations).filter(|_| role == Role::Candidate)
                }
            };
            if let Some(failure) = failure {
                on_failure(format!("population={} seed={seed}: {failure}", population.name));
            }
        }
        let samples = (populations.iter().zip(&values_by_seed))
            .filter(|(population, values)| values.len() == population.seed_count as usize)
            .map(|(population, values)| {
                (population.name.clone(), self.build_sample(population, values))
            });
        Ok(Results(samples.collect()))
    }

    fn build_sample(&self, population: &Population, runs: &BTreeMap<u64, Vec<f64>>) -> Sample {
        let metrics = METRICS.iter().enumerate().map(|(index, metric)| {
            (metric.name.to_owned(), runs.values().map(|values| values[index]).collect())
        });
        let scenario = population.format_scenario_without_thresholds();
        Sample {
            scenario_checksum: crc32fast::hash(scenario.as_bytes()),
            first_seed: self.first_seed,
            metrics: metrics.collect(),
        }
    }
}

async fn run_seed(executable: &Path, scenario_path: &Path, seed: u64) -> Result<RunResult> {
    let output = Command::new(executable)
        .args(["lab", "run", "--engine", "sim", "--json", "--seed", &seed.to_string()])
        .arg(scenario_path)
        .stdin(Stdio::null())
        .kill_on_drop(true)
        .output()
        .await?;
    ensure!(
        !output.stdout.is_empty(),
        "no report, {}: {}",
        output.status,
        String::from_utf8_lossy(&output.stderr).trim()
    );
    let report: Value = serde_json::from_slice(&output.stdout).context("invalid report")?;
    let values = METRICS.iter().map(|metric| {
        metric.read_value(&report).with_context(|| format!("the report lacks {}", metric.name))
    });
    Ok(RunResult {
        values: values.try_collect()?,
        violations: Vec::deserialize(&report["violations"])?,
    })
}

fn describe_failure(population: &Population, violations: &[Violation]) -> Option<String> {
    let is_freeze = |rule| matches!(rule, Rule::P3 | Rule::P5 | Rule::Gate);
    let mut violations = violations.iter();
    let first = violations.find(|entry| !(population.allow_freezes && is_freeze(entry.rule)))?;
    Some(format!("{:?} at {:.2} s: {}", first.rule, first.time_s, first.message))
}
