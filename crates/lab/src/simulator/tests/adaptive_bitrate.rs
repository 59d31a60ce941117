//! A publisher whose uplink no longer carries its renditions.

use super::*;

/// The first copies of `host-00` alone exceed its uplink, and no director downgrades them.
#[test]
fn a_slowed_uplink_without_directors_lowers_the_bitrate_instead_of_freezing_pictures() {
    let text = r#"
        duration = "7s"
        host_defaults = { uplink = "8M", queue = "1s" }
        faults = [
            { at = "500ms", kind = "director_crash", victim = "all_replicas" },
            { at = "1s", kind.uplink_factor = 0.25, victim.host = "host-00" },
        ]
        [[sessions]]
        [sessions.generator]
        host_count = 3
        tracks_per_host = { video = 1, audio = 1 }
        subscriptions_per_host = { video = 2, audio = 2 }
        video.bitrate = "3 Mbps"
        slots = [{ width = 1280, height = 720, count = 2 }]
        change_interval = "0s"
        edit_interval = "0s"
    "#;
    assert_no_seed_fails(&[()], 3, |(), seed| {
        let report = check_workload(&expand_text(text, seed));
        ensure_passed(&report)?;
        ensure!(report.metrics.full_quality_share < Some(0.9), "the uplink carried full bitrates");
        Ok(())
    });
}

/// The renditions of `host-00` fit its uplink only while it runs. At their full bitrates, a run
/// misses about 50 frames.
#[test]
fn a_stalling_publisher_lowers_its_bitrate_instead_of_freezing_pictures() {
    let text = r#"
        duration = "8s"
        host_defaults = { uplink = "6M" }
        faults = [{ at = "0s", kind.process_stalls = 0.4, victim.host = "host-00" }]
        [[sessions]]
        [sessions.generator]
        host_count = 3
        tracks_per_host = { video = 2, audio = 1 }
        subscriptions_per_host = { video = 4, audio = 2 }
        video.bitrate = "3 Mbps"
        slots = [{ width = 1280, height = 720, count = 2 }, { width = 640, height = 360, count = 2 }]
        change_interval = "0s"
        edit_interval = "0s"
    "#;
    let count_missed = |seed| check_workload(&expand_text(text, seed)).metrics.missed_frames;
    let missed_counts = Vec::from_iter((0..10).map(count_missed));
    assert!(missed_counts.iter().sum::<u64>() < 300, "missed_counts={missed_counts:?}");
}
