use super::*;

/// The surges of `fleet-surges` and `fleet-replica-loss`, with 100 hosts.
const SCENARIO: &str = r#"
warm_up = "1s"
duration = "14s"

[[sessions]]
name = "media"
[sessions.generator]
host_count = 4
tracks_per_host = { video = 1, audio = 1 }
subscriptions_per_host = { video = 2, audio = 2 }
video = { bitrate = "300kbps" }

[[sessions]]
name = "control"
count = 8
carries_media = false
generator = { host_count = 8, scene_changes_at = ["2s"] }

[[sessions]]
name = "control-late"
count = 4
carries_media = false
start_at = "500ms"
generator = { host_count = 8, scene_changes_at = ["2s"] }

[[faults]]
at = "3s"
kind = "hang"
session = "control"
host_share = 0.05

[[faults]]
at = "5s"
duration = "1s"
kind = "director_disk_loss"
victim = "follower"
"#;

#[test]
fn control_hosts_apply_every_change_through_surges() {
    let directory = tempfile::tempdir().unwrap();
    std::fs::write(directory.path().join("scenario.toml"), SCENARIO).unwrap();
    let run_report = |arguments| -> Report {
        serde_json::from_str(&run_command(directory.path(), arguments)).unwrap()
    };

    let report = run_report("lab run scenario.toml --record run --json");
    assert_promises_exercised(&report, &[Rule::P1, Rule::P2, Rule::P4, Rule::P5]);
    let metrics = &report.metrics;
    assert_eq!((metrics.host_count, metrics.media_host_count, report.faults.len()), (100, 4, 6));
    assert!(metrics.plan_latency_p50_ms.is_some(), "control hosts received no routes");
    assert!(metrics.protection_restore_ms.is_some(), "a hung host stayed in its session's plan");
    assert!(metrics.election_count.is_some());
    assert_eq!(run_report("lab check run --json"), report);
}
