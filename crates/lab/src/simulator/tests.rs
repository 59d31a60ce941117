use std::time::Duration;

use super::*;
use crate::scenario::{Overrides, Scenario};

fn create_workload(seed: u64) -> Workload {
    let overrides = Overrides { host_count: Some(6), duration: Some(Duration::from_secs(5)) };
    Scenario::load("relay-failure").unwrap().expand(seed, &overrides).unwrap()
}

#[test]
fn one_seed_gives_one_recording_and_trace() {
    let run_seed = |seed| {
        let directory = tempfile::tempdir().unwrap();
        let recording = simulate(&create_workload(seed), Some(directory.path())).unwrap();
        (recording, std::fs::read(directory.path().join("host-00.trace")).unwrap())
    };
    let first = run_seed(1);
    assert!(first == run_seed(1), "two runs of seed=1 differ");
    assert!(first.1 != run_seed(2).1, "seed=1 and seed=2 give the same trace");
}

#[test]
fn promises_hold_when_a_host_hangs() {
    let workload = create_workload(3);
    let report = trackmesh_checker::check(&simulate(&workload, None).unwrap(), &workload.criteria);
    assert!(report.passed, "{report}");
    assert_eq!(report.faults.len(), 1);
    assert!(report.metrics.expected_frames > 10_000, "{report}");
}

#[test]
fn repair_does_not_overload_downlinks_with_little_headroom() {
    let text = r#"
        duration = "20s"
        site_delays_ms = [[25]]
        host_defaults = { downlink = "17.5Mbps", queue = "300ms" }
        sessions = [{ generator = { host_count = 12 } }]
    "#;
    let overrides = Overrides { host_count: None, duration: None };
    let workload = Scenario::parse_toml("downlink", text).unwrap().expand(3, &overrides).unwrap();
    let report = trackmesh_checker::check(&simulate(&workload, None).unwrap(), &workload.criteria);
    assert!(report.passed, "{report}");
    assert!(report.metrics.missed_frames * 1000 < report.metrics.expected_frames, "{report}");
}
