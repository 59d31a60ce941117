use trackmesh_checker::{Event, Recording};
use trackmesh_lab::cluster::{DirectorGroup, Launcher};
use trackmesh_lab::fault::{FaultKind, Phase};

use super::*;

const CLOCK_STEP_US: i64 = 300_000;
const FAULTS: &str = r#"
duration = "12s"
criteria.clock_offset_error_ms = 300
faults = [
    { at = "0s", kind = "director_disk_full", victim = { replica = 2 }, duration = "3s" },
    { at = "4s", kind = "director_power_loss", victim = "all_replicas", duration = "3s" },
    { at = "5s", kind = { clock_step_ms = 300 }, victim = { host = "host-00" } },
]
"#;

/// Returns by how much the timestamps of track 0 moved against the harness clock.
fn measure_clock_range_us(recording: &Recording) -> i64 {
    let offsets = recording.records.iter().filter_map(|record| match record.event {
        Event::FramePublished(frame) if frame.track == 0 => {
            Some(frame.timestamp_us?.cast_signed() - record.time_us)
        }
        _ => None,
    });
    offsets.clone().max().unwrap() - offsets.min().unwrap()
}

#[test]
fn promises_hold_through_a_full_disk_a_power_loss_and_a_clock_step() {
    let directory = tempfile::tempdir().unwrap();
    let directory = directory.path();
    std::fs::write(directory.join("scenario.toml"), [FAULTS, LIGHT_SESSION].concat()).unwrap();
    let output = run_command(directory, "lab run scenario.toml --hosts 4 --record run --json");
    let report: Report = serde_json::from_str(&output).unwrap();
    assert_promises_exercised(&report, &[Rule::P1, Rule::P2, Rule::P4, Rule::P5]);

    let logs = [0, 1, 2].map(|replica| {
        std::fs::read_to_string(directory.join(format!("run/nodes-1/director-{replica}.log")))
            .unwrap()
    });
    assert!(logs[2].contains("no storage space"), "{}", logs[2]);
    assert!(logs.iter().any(|log| log.contains("a power loss interrupted a sync")), "{logs:?}");
    let range_us = measure_clock_range_us(&Recording::read(&directory.join("run")).unwrap());
    assert!(range_us > CLOCK_STEP_US / 2, "range_us={range_us}");
}

#[tokio::test]
async fn only_an_emulated_replica_accepts_a_clock_step() {
    let directory = tempfile::tempdir().unwrap();
    for is_emulated in [true, false] {
        let launcher = Launcher::create(EXECUTABLE.as_ref(), directory.path()).unwrap();
        let launcher = launcher.with_emulation(is_emulated);
        let mut group = DirectorGroup::start(&launcher, 1, |_, address| Ok(address)).await.unwrap();
        let start_timestamp = group.client.get_clock().await.unwrap();
        let step = FaultKind::DirectorClockStepMs(3_600_000);
        assert_eq!(group.replicas[0].node.apply_fault(step, Phase::Start).is_ok(), is_emulated);
        let require_expected_clock = async || {
            let advance_us = group.client.get_clock().await?.0 - start_timestamp.0;
            anyhow::ensure!(
                (advance_us >= 3_600_000_000) == is_emulated,
                "advance_us={advance_us}"
            );
            Ok(())
        };
        group.replicas[0].node.wait_until_ready(require_expected_clock).await.unwrap();
    }
}
