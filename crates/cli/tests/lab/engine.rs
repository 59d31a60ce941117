use super::*;

const FAULTS: &str = r#"
duration = "12s"
faults = [
    { at = "2s", kind = "hang", victim = "most_dependents", duration = "4s" },
    { at = "5s", kind = "director_crash", victim = "leader", duration = "3s" },
]
"#;

#[test]
fn promises_hold_through_host_and_leader_failures_and_the_recording_reproduces_the_report() {
    let directory = tempfile::tempdir().unwrap();
    let directory = directory.path();
    std::fs::write(directory.join("scenario.toml"), [FAULTS, LIGHT_SESSION].concat()).unwrap();
    let host_count = std::thread::available_parallelism().unwrap().get().clamp(6, 12);
    let run_report = |arguments: &str| -> Report {
        serde_json::from_str(&run_command(directory, arguments)).unwrap()
    };

    let report =
        run_report(&format!("lab run scenario.toml --hosts {host_count} --record run --json"));
    assert_promises_exercised(&report, &[Rule::P1, Rule::P2, Rule::P3, Rule::P4, Rule::P6]);
    assert_eq!(report.metrics.host_count, host_count as u64);
    assert_eq!(report.faults.len(), 2);
    assert!(report.metrics.cpu_seconds_per_gigabit.is_some());

    assert_eq!(run_report("lab check run --json"), report);
    std::fs::write(directory.join("run/export.jsonl"), run_command(directory, "lab export run"))
        .unwrap();
    assert_eq!(run_report("lab check run/export.jsonl --json"), report);
}

#[test]
fn hosts_measure_their_emulated_uplinks_beside_their_broadcasts() {
    let directory = tempfile::tempdir().unwrap();
    let settings = "duration = '3s'
        host_defaults = { uplink = '10 Mbps', measures_uplink = true, broadcast = '1 Mbps' }\n";
    std::fs::write(directory.path().join("scenario.toml"), [settings, LIGHT_SESSION].concat())
        .unwrap();
    let output = run_command(directory.path(), "lab run scenario.toml --hosts 3 --json");
    let metrics = serde_json::from_str::<Report>(&output).unwrap().metrics;
    // A host whose probes bypass the emulator finds 40 Mbps.
    assert!(metrics.mean_measured_limit_mbps.unwrap() < 10.0, "{metrics:?}");
    assert!(metrics.broadcast_rate_share.is_some());
}
