use std::fs;

use super::*;

fn assert_seeds_pass(seeds: impl Iterator<Item = u64> + Send) -> CampaignReport {
    let report = run_campaign(seeds, thread::available_parallelism().unwrap(), |_, _| {});
    assert!(report.failures.is_empty(), "{:#?}", report.failures);
    report
}

#[test]
fn first_seeds_pass_and_exercise_repair_and_shedding() {
    let report = assert_seeds_pass(1..=60);
    let count_labels =
        |prefix| report.coverage.keys().filter(|label| label.starts_with(prefix)).count();
    let counts = ["fault:", "repair:", "plan:", "edit:", "change:"].map(count_labels);
    assert_eq!(counts, [24, 5, 4, 4, 1], "{report}");
}

#[test]
fn seeds_that_once_failed_pass() {
    let lines = include_str!("failed-seeds.txt").lines().filter(|line| !line.starts_with('#'));
    let seeds = lines.flat_map(str::split_whitespace).map(|seed| seed.parse().unwrap());
    assert!(assert_seeds_pass(seeds).schedule_count > 0);
}

#[test]
fn schedules_with_a_rolled_back_majority_pass() {
    let seeds = (1..=8).map(|index| index * schedule::MAJORITY_ROLLBACK_PERIOD);
    for seed in seeds.clone() {
        let schedule = generate_schedule(seed);
        let replica_count = if schedule.contains("replica_count = 3") { 3 } else { 5 };
        let rollback_count = schedule.matches("director_disk_rollback").count();
        assert!(2 * rollback_count > replica_count, "{schedule}");
    }
    assert_seeds_pass(seeds);
}

/// Each schedule has one `drop_media` fault next to a publisher whose repairs fill its uplink.
#[test]
fn a_repair_on_a_full_uplink_passes_at_any_fault_time() {
    for (seed, start_ms) in [(58754, 2725), (41381, 1973)] {
        let (schedule, start) = (generate_schedule(seed), format!("at = \"{start_ms}ms\""));
        assert_eq!(schedule.matches(&start).count(), 1, "seed={seed}");
        for shift_ms in [-90, -45, 45, 90, 130] {
            let shifted = schedule.replace(&start, &format!("at = \"{}ms\"", start_ms + shift_ms));
            let report = run_schedule(seed, &shifted).unwrap().report;
            assert!(report.passed, "seed={seed} shift_ms={shift_ms}\n{report}");
        }
    }
}

/// These schedules come from a generator that was narrowed to slow uplinks. A file's name is its seed.
#[test]
fn stored_schedules_that_once_failed_pass() {
    let directory = concat!(env!("CARGO_MANIFEST_DIR"), "/src/campaign/fixed-schedules");
    let paths = Vec::from_iter(fs::read_dir(directory).unwrap().map(|entry| entry.unwrap().path()));
    assert!(!paths.is_empty());
    for path in paths {
        let seed = path.file_stem().unwrap().to_string_lossy().parse().unwrap();
        let report = run_schedule(seed, &fs::read_to_string(&path).unwrap()).unwrap().report;
        assert!(report.passed, "seed={seed}\n{report}");
    }
}
