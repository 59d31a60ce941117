mod adaptive_bitrate;
mod broadcast;
mod downlink;
mod measured_plans;
mod real_show;
mod signaling;
mod small_sessions;
mod suspect_hosts;

use std::time::Duration;

use anyhow::ensure;
use trackmesh_checker::Report;
use trackmesh_test_support::{assert_failure_rates, assert_no_seed_fails};

use super::*;
use crate::scenario::{Overrides, Scenario};
use crate::test_support::ensure_passed;

pub(super) fn expand_text(text: &str, seed: u64) -> Workload {
    Scenario::parse_toml("test", text).unwrap().expand(seed, &Overrides::default()).unwrap()
}

pub(super) fn expand_built_in(
    name: &str,
    host_count: usize,
    duration: Option<Duration>,
    seed: u64,
) -> Workload {
    let overrides = Overrides { host_count: Some(host_count), duration, ..Overrides::default() };
    Scenario::load(name).unwrap().expand(seed, &overrides).unwrap()
}

/// Simulates `workload`, and checks the recording against its criteria.
pub(super) fn check_workload(workload: &Workload) -> Report {
    trackmesh_checker::check(&simulate(workload, None).unwrap(), &workload.criteria)
}

/// Fails unless the scenario `text` keeps its promises and misses no frame.
fn ensure_no_missed_frame(text: &str, seed: u64) -> anyhow::Result<()> {
    let report = check_workload(&expand_text(text, seed));
    ensure_passed(&report)?;
    ensure!(report.metrics.missed_frames == 0);
    Ok(())
}

fn create_workload(seed: u64) -> Workload {
    expand_built_in("relay-failure", 6, Some(Duration::from_secs(5)), seed)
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
fn edit_offsets_count_in_real_time_after_clock_steps() {
    let report = check_workload(&expand_built_in("clock-steps", 4, None, 1));
    assert!(report.passed, "{report}");
}

#[test]
fn a_refused_clear_is_repeated_until_its_publisher_is_back() {
    let text = r#"
        duration = "8s"
        faults = [{ at = "1s", kind = "leave", victim.host = "host-00", duration = "4s" }]
        [[sessions]]
        generator = { host_count = 3, edit_interval = "0s" }
        edits = [{ at = "0s", track = "host-00/video-0", operation.type = "blank", clear_after = "3s" }]
    "#;
    let report = check_workload(&expand_text(text, 1));
    assert!(report.passed && report.metrics.refused_edits >= 2, "{report}");
    assert_eq!(report.metrics.accepted_edits, 2, "{report}");
}

#[test]
fn promises_hold_when_a_host_hangs() {
    let report = check_workload(&create_workload(3));
    assert!(report.passed, "{report}");
    assert_eq!(report.faults.len(), 1);
    assert!(report.metrics.expected_frames > 10_000, "{report}");
}

/// With `drop_media`, the child still heartbeats. With the higher limit, the publisher is weak only
/// by its uplink estimate.
#[test]
fn weak_publisher_repairs_with_the_copy_of_its_failed_child() {
    let example = include_str!("../../../../examples/scenarios/weak-publisher-failure.toml");
    let (fault, uplink) = (r#"kind = "hang""#, r#"uplink = "5 Mbps""#);
    assert!(example.contains(fault) && example.contains(uplink));
    let congested = example.replace(uplink, &format!(r#"{uplink}, uplink_limit = "25 Mbps""#));
    let congested = format!("warm_up = \"10s\"\n{congested}");
    let cases = [("hang", false), ("hang", true), ("drop_media", false), ("drop_media", true)];
    assert_failure_rates(&cases, 4, |&(kind, is_congested), seed| {
        let text = if is_congested { &congested } else { example };
        let text = text.replace(fault, &format!("kind = {kind:?}"));
        let report = check_workload(&expand_text(&text, seed));
        ensure_passed(&report)?;
        ensure!(report.metrics.victim_dependent_subscriptions == Some(3));
        Ok(())
    });
}

#[test]
fn repair_does_not_overload_downlinks_with_little_headroom() {
    let text = r#"
        duration = "20s"
        site_delays_ms = [[25]]
        host_defaults = { downlink = "17.5Mbps", queue = "300ms" }
        sessions = [{ generator = { host_count = 12 } }]
    "#;
    assert_failure_rates(&[()], 2, |(), seed| {
        let report = check_workload(&expand_text(text, seed));
        ensure_passed(&report)?;
        ensure!(report.metrics.missed_frames * 1000 < report.metrics.expected_frames);
        Ok(())
    });
}

#[test]
fn repair_does_not_overload_stalling_uplinks() {
    let text = r#"
        duration = "14s"
        faults = [{ at = "1s", duration = "10s", kind.uplink_stalls = 0.1, host_share = 1.0 }]
        sessions = [{ generator = { host_count = 16 } }]
    "#;
    assert_failure_rates(&[()], 5, |(), seed| {
        ensure_passed(&check_workload(&expand_text(text, seed)))
    });
}

#[test]
fn uplinks_that_catch_up_between_stalls_shed_nothing() {
    let text = r#"
        duration = "14s"
        host_defaults = { uplink = "10Mbps", queue = "500ms" }
        faults = [{ at = "1s", duration = "10s", kind.uplink_stalls = 0.5, host_share = 1.0 }]
        [[sessions]]
        [sessions.generator]
        host_count = 12
        subscriptions_per_host = { video = 6, audio = 10 }
        video.bitrate = "400kbps"
        audio.bitrate = "32kbps"
    "#;
    assert_failure_rates(&[()], 2, |(), seed| {
        let report = check_workload(&expand_text(text, seed));
        ensure_passed(&report)?;
        ensure!(report.metrics.shed_subscriptions == 0);
        Ok(())
    });
}

#[test]
fn backlog_of_shed_copies_does_not_freeze_the_tracks_of_a_slowed_uplink() {
    assert_failure_rates(&["lossy"], 3, |name, seed| {
        let workload = expand_built_in(name, 16, Some(Duration::from_secs(4)), seed);
        ensure!(check_workload(&workload).metrics.missed_frames <= 33);
        Ok(())
    });
}

#[test]
fn wire_bytes_include_the_director_connection() {
    let text = r#"
        duration = "3s"
        faults = [{ at = "0s", kind = "pause", victim.host = "host-00" }]
        sessions = [{ generator = { host_count = 3, change_interval = "200ms" } }]
    "#;
    let workload = expand_text(text, 1);
    // A paused host sends no datagram, but its kernel acknowledges the manifest changes.
    let is_acknowledgement = |record: &trackmesh_checker::Record| {
        record.time_us > workload.warm_up_us + 2 * SAMPLE_INTERVAL_US
            && matches!(
                record.event,
                trackmesh_checker::Event::WireSent { host: 0, ip_bytes: 52, .. }
            )
    };
    assert!(simulate(&workload, None).unwrap().records.iter().any(is_acknowledgement));
}

#[test]
fn new_subscriptions_start_in_time_while_a_follower_is_unreachable() {
    assert_failure_rates(&["director_power_loss", "director_partition"], 2, |kind, seed| {
        let text = format!(
            r#"
            duration = "6s"
            faults = [{{ at = "2s", duration = "4s", kind = "{kind}", victim = "follower" }}]
            sessions = [{{ generator = {{ host_count = 12, change_interval = "250ms" }} }}]
            "#
        );
        ensure_no_missed_frame(&text, seed)
    });
}
