//! Runs a test on many seeds, and compares its failure rates with stored rates.
//!
//! Any change to the product reshuffles which seeds miss a threshold, so a single seed shows
//! neither a regression nor its absence. See `docs/populations.md`.

mod rate;
mod stored_rates;
#[cfg(test)]
mod tests;

use std::fmt::Debug;
use std::ops::Range;
use std::sync::Mutex;
use std::{env, panic, thread};

use self::rate::FailureRate;
use self::stored_rates::StoredFailureCounts;

/// A stored rate, and the confirmation of a higher one, use this many times the test's seeds.
const MEASUREMENT_FACTOR: u64 = 10;
/// The probability that a test fails if only its seeds are reshuffled.
const ERROR_RATE: f64 = 0.001;

/// Runs each of `cases` on `seed_count` seeds. Fails if one case, or all together, returned errors
/// significantly more often than `failure-rates.toml` of the package records.
///
/// `test` returns an error if it misses a threshold. It panics if it breaks a promise that must
/// hold on every seed, which fails the calling test at once.
///
/// `TRACKMESH_FIRST_SEED` replaces the first seed, 0. `TRACKMESH_UPDATE_RATES=1` stores the rates.
#[track_caller]
pub fn assert_failure_rates<Case: Debug + Sync>(
    cases: &[Case],
    seed_count: u64,
    test: impl Fn(&Case, u64) -> anyhow::Result<()> + Sync,
) {
    let test_name = thread::current().name().expect("a test's thread has a name").to_owned();
    let cases = Vec::from_iter(cases);
    if env::var_os("TRACKMESH_UPDATE_RATES").is_some() {
        let seeds = select_seeds(read_first_seed(), seed_count * MEASUREMENT_FACTOR);
        let errors = collect_errors(&cases, seeds, &test);
        errors.iter().flatten().for_each(|error| println!("{error}"));
        let counts = cases.iter().zip(errors).filter(|(_, errors)| !errors.is_empty());
        let counts = counts.map(|(case, errors)| (format_case(case), errors.len() as u64));
        return stored_rates::write_failure_counts(&test_name, counts.collect());
    }
    let stored_counts = stored_rates::read_failure_counts(&test_name);
    let seeds = select_seeds(read_first_seed(), seed_count);
    let regressions = list_regressions(&cases, seeds, &stored_counts, &test);
    assert!(regressions.is_empty(), "{}", regressions.join("\n\n"));
}

/// Runs each of `cases` on `seed_count` seeds, and fails with the errors if there is one. For a
/// known issue, whose test must fail wherever the seeds start.
#[track_caller]
pub fn assert_no_seed_fails<Case: Debug + Sync>(
    cases: &[Case],
    seed_count: u64,
    test: impl Fn(&Case, u64) -> anyhow::Result<()> + Sync,
) {
    let seeds = select_seeds(read_first_seed(), seed_count);
    let errors = collect_errors(&Vec::from_iter(cases), seeds, &test).concat();
    assert!(errors.is_empty(), "{}", errors.join("\n"));
}

/// Returns `TRACKMESH_FIRST_SEED`, by default 0.
pub fn read_first_seed() -> u64 {
    env::var("TRACKMESH_FIRST_SEED").map_or(0, |text| {
        text.parse().unwrap_or_else(|_| panic!("TRACKMESH_FIRST_SEED={text:?} is not an integer"))
    })
}

fn select_seeds(first_seed: u64, seed_count: u64) -> Range<u64> {
    first_seed..first_seed + seed_count
}

fn format_case(case: &impl Debug) -> String {
    format!("{case:?}").replace('"', "")
}

fn list_regressions<Case: Debug + Sync>(
    cases: &[&Case],
    seeds: Range<u64>,
    stored_counts: &StoredFailureCounts,
    test: &(impl Fn(&Case, u64) -> anyhow::Result<()> + Sync),
) -> Vec<String> {
    let seed_count = seeds.end - seeds.start;
    let measured_seed_count = seed_count * MEASUREMENT_FACTOR;
    let get_stored_count = |case: &Case| *stored_counts.get(&format_case(case)).unwrap_or(&0);
    let mut regressions = Vec::new();
    let mut compare_rates = |errors: &[String], run_count, stored: FailureRate, error_rate| {
        let rate = FailureRate { failure_count: errors.len() as u64, run_count };
        if rate.compute_p_value(stored) <= error_rate {
            let examples = errors[..errors.len().min(10)].join("\n");
            regressions
                .push(format!("{rate} failed, and {stored} in the stored rate:\n{examples}"));
        }
    };

    let errors = collect_errors(cases, seeds.clone(), test);
    let case_count = cases.len() as u64;
    let stored_total = FailureRate {
        failure_count: cases.iter().map(|case| get_stored_count(case)).sum(),
        run_count: case_count * measured_seed_count,
    };
    compare_rates(&errors.concat(), case_count * seed_count, stored_total, ERROR_RATE / 2.0);

    // The total hides the regression of one case among many, so each case that failed more often
    // than expected is measured on further seeds.
    let suspects = Vec::from_iter(cases.iter().zip(&errors).filter_map(|(&case, errors)| {
        (errors.len() as u64 * MEASUREMENT_FACTOR > get_stored_count(case)).then_some(case)
    }));
    let errors = collect_errors(&suspects, select_seeds(seeds.end, measured_seed_count), test);
    for (case, errors) in suspects.iter().zip(errors) {
        let stored =
            FailureRate { failure_count: get_stored_count(case), run_count: measured_seed_count };
        let error_rate = ERROR_RATE / 2.0 / suspects.len() as f64;
        compare_rates(&errors, measured_seed_count, stored, error_rate);
    }
    regressions
}

/// Returns the errors of each case in the order of their seeds. Uses every available core.
fn collect_errors<Case: Debug + Sync>(
    cases: &[&Case],
    seeds: Range<u64>,
    test: &(impl Fn(&Case, u64) -> anyhow::Result<()> + Sync),
) -> Vec<Vec<String>> {
    let runs = Mutex::new(seeds.flat_map(|seed| (0..cases.len()).map(move |index| (seed, index))));
    let take_run = || runs.lock().unwrap().next();
    let run_remaining = || {
        let mut failures = Vec::new();
        while let Some((seed, index)) = take_run() {
            let label = format!("case={} seed={seed}", format_case(cases[index]));
            match panic::catch_unwind(panic::AssertUnwindSafe(|| test(cases[index], seed))) {
                Ok(Ok(())) => {}
                Ok(Err(error)) => failures.push((seed, index, format!("{label}: {error:#}"))),
                Err(_) => panic!("{label} panicked"),
            }
        }
        failures
    };
    let mut failures = thread::scope(|scope| {
        let thread_count = thread::available_parallelism().map_or(1, usize::from);
        let threads = Vec::from_iter((0..thread_count).map(|_| scope.spawn(run_remaining)));
        let results = threads.into_iter().map(|thread| thread.join());
        Vec::from_iter(
            results
                .flat_map(|result| result.unwrap_or_else(|payload| panic::resume_unwind(payload))),
        )
    });
    failures.sort();
    let mut errors = vec![Vec::new(); cases.len()];
    for (_, index, error) in failures {
        errors[index].push(error);
    }
    errors
}
