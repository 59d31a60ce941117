use rand::{RngExt, SeedableRng};

use super::metric::METRICS;
use super::*;
use crate::random::Random;
use crate::scenario::{Overrides, Scenario};

fn build_results(seed_count: usize, mut draw_value: impl FnMut(&str, usize) -> f64) -> Results {
    let metrics = METRICS.iter().map(|metric| {
        let values = (0..seed_count).map(|index| draw_value(metric.name, index));
        (metric.name.to_owned(), values.collect())
    });
    let sample = Sample { scenario_checksum: 0, first_seed: 1, metrics: metrics.collect() };
    Results([("test".to_owned(), sample)].into())
}

/// Like missed frames: often 0, and otherwise spread over three orders of magnitude.
fn draw_missed_frames(random: &mut Random, nonzero_share: f64) -> f64 {
    if random.random_bool(nonzero_share) { 1000_f64.powf(random.random()).round() } else { 0.0 }
}

/// Compares results in which only `metric` varies.
fn compare_values(metric: &str, baseline: &[f64], candidate: &[f64]) -> Verdict {
    let [baseline, candidate] = [baseline, candidate].map(|values| {
        build_results(values.len(), |name, index| if name == metric { values[index] } else { 1.0 })
    });
    let comparisons = compare_results(&baseline, &candidate).unwrap();
    comparisons.iter().find(|comparison| comparison.metric == metric).unwrap().verdict
}

#[test]
fn reshuffled_seeds_rarely_fail() {
    let mut random = Random::seed_from_u64(1);
    for seed_count in [5, 30] {
        let failures = (0..200).filter(|_| {
            let [baseline, candidate] = [30, seed_count]
                .map(|count| build_results(count, |_, _| draw_missed_frames(&mut random, 0.5)));
            let comparisons = compare_results(&baseline, &candidate).unwrap();
            comparisons.iter().any(|comparison| comparison.verdict == Verdict::Worse)
        });
        let failure_count = failures.count();
        assert!(failure_count <= 4, "seed_count={seed_count} failure_count={failure_count}");
    }
}

#[test]
fn more_runs_with_missed_frames_are_worse() {
    let mut random = Random::seed_from_u64(2);
    let [rare, frequent] = [0.1, 0.8]
        .map(|share| (0..30).map(|_| draw_missed_frames(&mut random, share)).collect::<Vec<_>>());
    assert_eq!(compare_values("missed_frames", &rare, &frequent), Verdict::Worse);
    assert_eq!(compare_values("missed_frames", &frequent, &rare), Verdict::Better);
    assert_eq!(compare_values("on_time_frames", &frequent, &rare), Verdict::Worse);
}

#[test]
fn pairing_finds_a_shift_that_is_smaller_than_the_spread_between_seeds() {
    let scale_delays = |factor: f64| -> Vec<_> {
        (0..30).map(|index| f64::from(100 + 10 * index) * factor).collect()
    };
    let compare_delays =
        |factor| compare_values("delay_p99_ms.video", &scale_delays(1.0), &scale_delays(factor));
    assert_eq!(compare_delays(1.08), Verdict::Worse);
    assert_eq!(compare_delays(1.02), Verdict::Unchanged);
    assert_eq!(compare_delays(f64::INFINITY), Verdict::Worse);
}

#[test]
fn a_subset_is_compared_with_all_stored_seeds() {
    let baseline: Vec<_> = (0..30).map(f64::from).collect();
    assert_eq!(compare_values("max_freeze_ms", &baseline, &[40.0; 5]), Verdict::Worse);
    assert_eq!(compare_values("max_freeze_ms", &baseline, &[40.0]), Verdict::TooFewSeeds);
}

#[test]
fn a_baseline_of_another_scenario_is_refused() {
    let candidate = build_results(5, |_, _| 0.0);
    let mut baseline = candidate.clone();
    baseline.0.get_mut("test").unwrap().scenario_checksum += 1;
    let message = compare_results(&baseline, &candidate).unwrap_err().to_string();
    assert!(message.contains("population=test"), "{message}");
}

#[test]
fn committed_populations_expand() {
    let index_path = Path::new(env!("CARGO_MANIFEST_DIR")).join("populations/index.toml");
    for population in load_populations(&index_path, &[], false).unwrap() {
        let scenario = Scenario::parse_toml(&population.name, &population.scenario.to_string());
        scenario.unwrap().expand(1, &Overrides::default()).unwrap();
    }
}
