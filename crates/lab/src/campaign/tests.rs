use std::fs;
use std::path::PathBuf;

use super::*;

/// Limit the run time of `stored_schedules_pass`. To add a schedule beyond them, delete one.
const MAX_STORED_COUNT: usize = 112;
const MAX_STORED_SECONDS: i64 = 1650;

fn get_stored_directory() -> PathBuf {
    concat!(env!("CARGO_MANIFEST_DIR"), "/src/campaign/stored-schedules").into()
}

/// Returns the name, seed and text of each stored schedule. A file is named `CAUSE-SEED.toml`.
fn read_stored_schedules() -> Vec<(String, u64, String)> {
    let paths = fs::read_dir(get_stored_directory()).unwrap().map(|entry| entry.unwrap().path());
    let read_schedule = |path: PathBuf| {
        let name = path.file_stem().unwrap().to_string_lossy().into_owned();
        let seed = name.rsplit('-').next().unwrap().parse().unwrap();
        (name, seed, fs::read_to_string(path).unwrap())
    };
    paths.map(read_schedule).collect()
}

#[test]
fn first_seeds_pass_and_exercise_repair_and_shedding() {
    let report = run_campaign(1..=60, thread::available_parallelism().unwrap(), |_, _| {});
    assert!(report.failures.is_empty(), "{:#?}", report.failures);
    let count_labels =
        |prefix| report.coverage.keys().filter(|label| label.starts_with(prefix)).count();
    let counts = ["repair:", "plan:", "edit:", "change:", "checked:"].map(count_labels);
    assert_eq!(counts, [5, 4, 5, 2, 4], "{report}");
    assert!(count_labels("fault:") >= 24, "{report}");
}

#[test]
fn schedules_cover_every_fault_kind_and_repair_without_directors() {
    let mut counts = BTreeMap::<_, u32>::new();
    for seed in 1..=1000 {
        let workload = expand_schedule(seed, &generate_schedule(seed)).unwrap();
        for label in coverage::list_schedule_coverage(&workload) {
            *counts.entry(label).or_default() += 1;
        }
    }
    for (label, min_count) in [
        ("checked: freezes during the faults", 700),
        ("checked: a failure of over 2 s", 450),
        ("checked: repair without directors", 150),
        ("checked: return without directors", 30),
        ("change: host removed", 150),
        ("edit: 1,000 or more", 20),
    ] {
        assert!(counts.get(label) >= Some(&min_count), "label={label:?} counts={counts:#?}");
    }
    let kinds = counts.iter().filter(|(label, count)| label.starts_with("fault:") && **count >= 10);
    assert_eq!(kinds.count(), 29, "counts={counts:#?}");
}

#[test]
fn stored_schedules_are_within_their_limits() {
    let schedules = read_stored_schedules();
    let workloads = schedules.iter().map(|(_, seed, text)| expand_schedule(*seed, text).unwrap());
    let seconds = workloads.map(|workload| workload.end_us).sum::<i64>() / 1_000_000;
    assert!((1..=MAX_STORED_COUNT).contains(&schedules.len()), "count={}", schedules.len());
    assert!(seconds <= MAX_STORED_SECONDS, "seconds={seconds}");
}

#[test]
fn stored_schedules_pass() {
    assert_schedules_pass(read_stored_schedules());
}

#[test]
fn schedules_of_the_former_generator_pass() {
    let table: toml::Table = include_str!("former-schedules.toml").parse().unwrap();
    let read_schedule = |(seed, schedule): (&String, _)| {
        (format!("seed={seed}"), seed.parse().unwrap(), toml::to_string(schedule).unwrap())
    };
    assert_schedules_pass(table.iter().map(read_schedule).collect());
}

#[test]
fn timestamps_increase_after_a_restore_with_all_clocks_behind() {
    let schedule = include_str!("restore-with-clocks-behind.toml");
    // The outcome depends on the order in which the hosts join.
    for seed in 44004096..44004112 {
        let report = run_schedule(seed, schedule).unwrap().report;
        let violation = report.violations.iter().find(|violation| violation.rule == Rule::P7);
        assert!(violation.is_none(), "seed={seed} {violation:?}");
    }
}

fn assert_schedules_pass(schedules: Vec<(String, u64, String)>) {
    let (schedules, failures) = (Mutex::new(schedules), Mutex::new(Vec::new()));
    let take_schedule = || schedules.lock().pop();
    thread::scope(|scope| {
        for _ in 0..thread::available_parallelism().unwrap().get() {
            scope.spawn(|| {
                while let Some((name, seed, text)) = take_schedule() {
                    let report = run_schedule(seed, &text).unwrap().report;
                    failures.lock().extend(
                        report.violations.first().map(|first| format!("{name}: {first:?}")),
                    );
                }
            });
        }
    });
    assert_eq!(failures.into_inner(), Vec::<String>::new());
}

/// Each schedule has one `drop_media` fault next to a publisher whose repairs fill its uplink.
#[test]
fn a_repair_on_a_full_uplink_passes_at_any_fault_time() {
    for (seed, start_ms) in [(58754, 2725), (41381, 1973)] {
        let path = get_stored_directory().join(format!("repair-on-full-uplink-{seed}.toml"));
        let (schedule, start) =
            (fs::read_to_string(path).unwrap(), format!("at = \"{start_ms}ms\""));
        assert_eq!(schedule.matches(&start).count(), 1, "seed={seed}");
        for shift_ms in [-90, -45, 45, 90, 130] {
            let shifted = schedule.replace(&start, &format!("at = \"{}ms\"", start_ms + shift_ms));
            let report = run_schedule(seed, &shifted).unwrap().report;
            assert!(report.passed, "seed={seed} shift_ms={shift_ms}\n{report}");
        }
    }
}
