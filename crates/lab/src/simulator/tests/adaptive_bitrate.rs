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
