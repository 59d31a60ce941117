//! Decides for each population and metric whether the candidate differs from the baseline.

use anyhow::{Context, Result, ensure};

use super::metric::{METRICS, Metric};
use super::statistics::Samples;
use super::{Results, Sample};

/// The probability that any metric of any population is `Worse` if only the seeds are reshuffled.
const FAMILY_ERROR_RATE: f64 = 0.01;
/// A single test's usual level. Some of many comparisons reach it by chance.
const UNCORRECTED_ERROR_RATE: f64 = 0.01;

#[derive(Clone, Copy, Debug, PartialEq, derive_more::Display)]
pub enum Verdict {
    #[display("WORSE")]
    Worse,
    /// Significant only without the correction for the number of comparisons.
    #[display("worse?")]
    PossiblyWorse,
    #[display("better")]
    Better,
    /// No values could be `Worse` with these numbers of seeds.
    #[display("too few seeds")]
    TooFewSeeds,
    #[display("")]
    Unchanged,
}

#[derive(Clone, Debug)]
pub struct Comparison {
    pub population: String,
    pub metric: &'static str,
    pub baseline: Summary,
    pub candidate: Summary,
    /// The smaller of the p-values of "worse" and "better".
    pub p_value: f64,
    pub verdict: Verdict,
}

#[derive(Clone, Copy, Debug, derive_more::Display)]
#[display("{median:.*} / {mean:.*} / {max:.*}", self.get_precision(), self.get_precision(), self.get_precision())]
pub struct Summary {
    median: f64,
    mean: f64,
    max: f64,
}

impl Summary {
    fn new(values: &[f64]) -> Self {
        let mut sorted = values.to_vec();
        sorted.sort_by(f64::total_cmp);
        let count = sorted.len();
        Self { median: sorted[count / 2], mean: compute_mean(values), max: sorted[count - 1] }
    }

    fn get_precision(&self) -> usize {
        if self.max < 2.0 && self.max > 0.0 { 2 } else { 0 }
    }
}

fn compute_mean(values: &[f64]) -> f64 {
    values.iter().sum::<f64>() / values.len() as f64
}

/// Compares every population of `candidate`. Fails if `baseline` lacks one of them.
pub fn compare_results(baseline: &Results, candidate: &Results) -> Result<Vec<Comparison>> {
    let error_rate = FAMILY_ERROR_RATE / (candidate.0.len() * METRICS.len()) as f64;
    let mut comparisons = Vec::new();
    for (name, candidate) in &candidate.0 {
        let baseline = (baseline.0.get(name))
            .filter(|baseline| baseline.scenario_checksum == candidate.scenario_checksum)
            .with_context(|| format!("the baseline lacks this scenario of population={name}"))?;
        for metric in &METRICS {
            let samples = pair_seeds(baseline, candidate, metric)
                .with_context(|| format!("population={name} metric={}", metric.name))?;
            let (verdict, p_value) = decide_verdict(&samples, metric, error_rate);
            comparisons.push(Comparison {
                population: name.clone(),
                metric: metric.name,
                baseline: Summary::new(&samples.baseline),
                candidate: Summary::new(&samples.candidate),
                p_value,
                verdict,
            });
        }
    }
    Ok(comparisons)
}

fn pair_seeds(baseline: &Sample, candidate: &Sample, metric: &Metric) -> Result<Samples> {
    let has_same_seeds = baseline.first_seed == candidate.first_seed;
    let [baseline, candidate] = [baseline, candidate]
        .map(|sample| sample.metrics.get(metric.name).cloned().unwrap_or_default());
    let common_count = baseline.len().min(candidate.len());
    ensure!(common_count > 0, "a result has no value");
    Ok(Samples { baseline, candidate, pair_count: if has_same_seeds { common_count } else { 0 } })
}

fn decide_verdict(samples: &Samples, metric: &Metric, error_rate: f64) -> (Verdict, f64) {
    // Seeds that only one side has would add the variance between workloads to the effect size.
    let [baseline_mean, candidate_mean] = [&samples.baseline, &samples.candidate].map(|values| {
        compute_mean(if samples.pair_count > 0 { &values[..samples.pair_count] } else { values })
    });
    let tolerance = metric.relative_tolerance * baseline_mean;
    let is_negligible =
        tolerance.is_finite() && (candidate_mean - baseline_mean).abs() <= tolerance;
    let [worse_p_value, better_p_value] = [metric.cost_sign, -metric.cost_sign].map(|sign| {
        let [baseline, candidate] = [&samples.baseline, &samples.candidate]
            .map(|values| values.iter().map(|value| value * sign).collect());
        Samples { baseline, candidate, pair_count: samples.pair_count }.compute_p_value()
    });
    let verdict = if samples.compute_min_p_value() > error_rate {
        Verdict::TooFewSeeds
    } else if is_negligible {
        Verdict::Unchanged
    } else if worse_p_value <= error_rate {
        Verdict::Worse
    } else if worse_p_value <= UNCORRECTED_ERROR_RATE {
        Verdict::PossiblyWorse
    } else if better_p_value <= error_rate {
        Verdict::Better
    } else {
        Verdict::Unchanged
    };
    (verdict, worse_p_value.min(better_p_value))
}
