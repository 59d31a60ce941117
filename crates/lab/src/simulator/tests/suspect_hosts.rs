//! A host that is declared down resumes its media without a director.

use trackmesh_checker::Report;

use super::{check_workload, expand_text};

/// Runs `faults` on 8 hosts. `generator_keys` are appended to the session's generator.
fn check_faults(generator_keys: &str, duration: &str, faults: &str) -> Report {
    let text = format!(
        r#"
        duration = "{duration}"
        faults = [{faults}]
        [[sessions]]
        generator = {{ host_count = 8, change_interval = "0s", edit_interval = "0s" {generator_keys} }}
        "#
    );
    check_workload(&expand_text(&text, 1))
}

#[test]
fn a_host_that_is_cut_off_just_before_a_director_outage_resumes_without_the_directors() {
    let faults = r#"
        { at = "5s", duration = "280ms", kind = "cut", victim.host = "host-07" },
        { at = "5300ms", duration = "5s", kind = "director_crash", victim = "all_replicas" },
    "#;
    let report = check_faults("", "12s", faults);
    assert!(report.passed && report.metrics.missed_frames == 0, "{report}");
}

/// The absence outlasts the time for which hosts remember an idle stream.
#[test]
fn a_private_host_that_returns_after_12_s_resumes_without_the_directors() {
    let keys = ", private_host_count = 1, relay_node_count = 2, video.bitrate = \"300 kbps\"";
    let faults = r#"
        { at = "0s", duration = "12s", kind = "cut", victim.host = "host-00" },
        { at = "1s", kind = "director_crash", victim = "all_replicas" },
    "#;
    let report = check_faults(keys, "16s", faults);
    assert!(report.passed && report.metrics.missed_frames == 0, "{report}");
}

#[test]
fn uplink_stalls_that_get_hosts_declared_down_stop_no_track() {
    let faults = r#"{ at = "0s", kind = { uplink_stalls = 0.03 }, host_share = 0.5 }"#;
    let report = check_faults("", "10s", faults);
    assert!(report.passed && report.metrics.missed_frames == 0, "{report}");
}

#[test]
fn a_host_that_keeps_one_of_four_links_resumes_within_2_s() {
    let text = r#"
        duration = "8s"
        host_defaults = { uplink = "4M" }
        faults = [
            { at = "1s", kind = "cut_inbound", victim.host = "host-00", peer.host = "host-02" },
            { at = "1s", kind = "cut_inbound", victim.host = "host-00", peer.host = "host-03" },
            { at = "1s", kind = "cut_inbound", victim.host = "host-00", peer.host = "host-04" },
        ]
        [[sessions]]
        [sessions.generator]
        host_count = 5
        change_interval = "0s"
        edit_interval = "0s"
        tracks_per_host = { video = 1, audio = 0 }
        video.bitrate = "400 kbps"
    "#;
    for seed in 1..=40 {
        let max_freeze_ms = check_workload(&expand_text(text, seed)).metrics.max_freeze_ms;
        assert!(max_freeze_ms < 2000.0, "seed={seed} max_freeze_ms={max_freeze_ms}");
    }
}
