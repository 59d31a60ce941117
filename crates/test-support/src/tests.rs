use std::hash::{BuildHasher, BuildHasherDefault, DefaultHasher};

use anyhow::ensure;

use super::*;

/// Returns in how many of 200 ranges of seeds a regression is reported, if case `index` fails with
/// a probability of `percents[index]`, and its stored rate is `stored_percent`.
fn count_detections(stored_percent: u64, percents: &[u64], seed_count: u64) -> usize {
    let cases = Vec::from_iter(0..percents.len());
    let stored_count = stored_percent * seed_count * MEASUREMENT_FACTOR / 100;
    let stored_counts = cases.iter().map(|case| (format_case(case), stored_count)).collect();
    let test = |&index: &usize, seed: u64| {
        let hash = BuildHasherDefault::<DefaultHasher>::new().hash_one((index, seed));
        (hash % 100 >= percents[index]).then_some(()).ok_or_else(|| anyhow::anyhow!("missed"))
    };
    let detects_regression = |index: &u64| {
        let seeds = select_seeds(index * 1000, seed_count);
        !list_regressions(&Vec::from_iter(&cases), seeds, &stored_counts, &test).is_empty()
    };
    (0..200).filter(detects_regression).count()
}

#[test]
fn p_value_is_that_of_fishers_exact_test() {
    let [rate, baseline] = [3, 1].map(|failure_count| FailureRate { failure_count, run_count: 4 });
    assert!((rate.compute_p_value(baseline) - 17.0 / 70.0).abs() < 1e-12);
    assert!((baseline.compute_p_value(rate) - 69.0 / 70.0).abs() < 1e-12);
}

#[test]
fn reshuffled_seeds_are_no_regression() {
    assert_eq!(count_detections(10, &[10; 4], 10), 0);
}

#[test]
fn one_case_that_always_fails_among_many_is_a_regression() {
    let mut percents = [0; 150];
    percents[77] = 100;
    assert_eq!(count_detections(0, &percents, 2), 200);
}

#[test]
fn a_small_increase_in_many_cases_is_a_regression() {
    assert!(count_detections(0, &[3; 150], 2) >= 190);
}

#[test]
fn a_rate_that_rises_from_a_tenth_to_half_is_a_regression() {
    assert!(count_detections(10, &[50], 10) >= 190);
}

#[test]
#[should_panic(expected = "case=first seed=")]
fn a_panic_on_one_seed_fails_the_test() {
    assert_failure_rates(&["first"], 10, |_, seed| {
        assert_ne!(seed % 10, 7);
        Ok(())
    });
}

#[test]
#[should_panic(expected = "100 of 100 runs failed, and 0 of 100 runs in the stored rate")]
fn a_test_without_a_stored_rate_is_expected_to_pass() {
    assert_failure_rates(&[1], 10, |&value, _| {
        ensure!(value == 0);
        Ok(())
    });
}
