use std::fs;
use std::path::PathBuf;

use trackmesh_test_support::assert_failure_rates;

use super::*;
use crate::test_support::ensure_passed;

/// Limit the run time of `stored_schedules_keep_their_failure_rates`. To add a schedule beyond them, delete one.
const MAX_STORED_COUNT: usize = 118;
const MAX_STORED_SECONDS: i64 = 1780;

fn get_stored_directory() -> PathBuf {
    concat!(env!("CARGO_MANIFEST_DIR"), "/src/campaign/stored-schedules").into()
}

/// `seed` determines the subscriptions and other choices that `text` leaves open.
struct Schedule {
    name: String,
    seed: u64,
    text: String,
}

impl fmt::Debug for Schedule {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.write_str(&self.name)
    }
}

/// A file is named `CAUSE-SEED.toml`.
fn read_stored_schedules() -> Vec<Schedule> {
    let paths = fs::read_dir(get_stored_directory()).unwrap().map(|entry| entry.unwrap().path());
    let read_schedule = |path: PathBuf| {
        let name = path.file_stem().unwrap().to_string_lossy().into_owned();
        let seed = name.rsplit('-').next().unwrap().parse().unwrap();
        Schedule { name, seed, text: fs::read_to_string(path).unwrap() }
    };
    paths.map(read_schedule).collect()
}

/// Plays each schedule with `seed_count` seeds of the network and the nodes, the first of which is
/// its own. Returns the coverage labels of all runs.
fn assert_schedules_keep_their_rates(schedules: &[Schedule], seed_count: u64) -> BTreeSet<String> {
    let labels = Mutex::new(BTreeSet::new());
    assert_failure_rates(schedules, seed_count, |schedule, seed_offset| {
        let mut workload = expand_schedule(schedule.seed, &schedule.text).unwrap();
        workload.seed += seed_offset;
        let ScheduleResult { report, coverage } = run_workload(&workload).unwrap();
        labels.lock().extend(coverage);
        ensure_passed(&report)
    });
    labels.into_inner()
}

#[test]
fn first_seeds_keep_their_failure_rates_and_exercise_repair_and_shedding() {
    let create_schedule =
        |seed: u64| Schedule { name: seed.to_string(), seed, text: generate_schedule(seed) };
    let labels =
        assert_schedules_keep_their_rates(&Vec::from_iter((1..=60).map(create_schedule)), 2);
    for (prefix, min_count) in [
        ("repair:", 5),
        ("plan:", 4),
        ("edit:", 5),
        ("change:", 2),
        ("checked:", 4),
        ("fault:", 24),
    ] {
        let count = labels.iter().filter(|label| label.starts_with(prefix)).count();
        assert!(count >= min_count, "prefix={prefix:?} min_count={min_count} labels={labels:#?}");
    }
}

#[test]
fn a_campaign_reports_each_of_its_seeds() {
    let report = run_campaign(1..=3, NonZeroUsize::new(2).unwrap(), |_, _| {});
    let has_failed = |seed: &u64| !run_schedule_in_thread(*seed).unwrap().report.passed;
    assert!(report.failures.keys().copied().eq((1..=3).filter(has_failed)), "{report}");
    assert!(report.schedule_count == 3 && report.check_counts[&Rule::P2] > 1000, "{report}");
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
    let workloads =
        schedules.iter().map(|schedule| expand_schedule(schedule.seed, &schedule.text).unwrap());
    let seconds = workloads.map(|workload| workload.end_us).sum::<i64>() / 1_000_000;
    assert!((1..=MAX_STORED_COUNT).contains(&schedules.len()), "count={}", schedules.len());
    assert!(seconds <= MAX_STORED_SECONDS, "seconds={seconds}");
}

fn has_slow_uplinks(schedule: &Schedule) -> bool {
    schedule.name.starts_with("slow-uplink-")
}

#[test]
fn stored_schedules_keep_their_failure_rates() {
    let mut schedules = read_stored_schedules();
    schedules.retain(|schedule| !has_slow_uplinks(schedule));
    assert_schedules_keep_their_rates(&schedules, 2);
}

/// Here the trees decide the result, and any change of the planner reshuffles them. So the seeds
/// also vary the subscriptions.
#[test]
fn schedules_with_slow_uplinks_keep_their_failure_rates() {
    let schedules = Vec::from_iter(read_stored_schedules().into_iter().filter(has_slow_uplinks));
    assert_failure_rates(&schedules, 4, |schedule, seed_offset| {
        ensure_passed(&run_schedule(schedule.seed + seed_offset, &schedule.text).unwrap().report)
    });
}

#[test]
fn schedules_of_the_former_generator_keep_their_failure_rates() {
    let table: toml::Table = include_str!("former-schedules.toml").parse().unwrap();
    let read_schedule = |(name, schedule): (String, _)| Schedule {
        seed: name.parse().unwrap(),
        name,
        text: toml::to_string(&schedule).unwrap(),
    };
    assert_schedules_keep_their_rates(&Vec::from_iter(table.into_iter().map(read_schedule)), 1);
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

/// Each schedule has one `drop_media` fault next to a publisher whose repairs fill its uplink.
#[test]
fn a_repair_on_a_full_uplink_keeps_its_failure_rate_at_any_fault_time() {
    let mut schedules = Vec::new();
    for (seed, start_ms) in [(58754, 2725), (41381, 1973)] {
        let path = get_stored_directory().join(format!("repair-on-full-uplink-{seed}.toml"));
        let (text, start) = (fs::read_to_string(path).unwrap(), format!("at = \"{start_ms}ms\""));
        assert_eq!(text.matches(&start).count(), 1, "seed={seed}");
        for shifted_ms in [-90, -45, 45, 90, 130].map(|shift_ms| start_ms + shift_ms) {
            let text = text.replace(&start, &format!("at = \"{shifted_ms}ms\""));
            schedules.push(Schedule { name: format!("{seed}-at-{shifted_ms}ms"), seed, text });
        }
    }
    assert_schedules_keep_their_rates(&schedules, 2);
}
