//! A host that is declared down resumes its media without a director.

use super::*;

/// Returns a scenario of 8 hosts. `generator_keys` are appended to the session's generator.
fn format_scenario(generator_keys: &str, duration: &str, faults: &str) -> String {
    format!(
        r#"
        duration = "{duration}"
        faults = [{faults}]
        [[sessions]]
        generator = {{ host_count = 8, change_interval = "0s", edit_interval = "0s" {generator_keys} }}
        "#
    )
}

fn assert_faults_cost_no_frame(generator_keys: &str, duration: &str, faults: &str) {
    let text = format_scenario(generator_keys, duration, faults);
    assert_failure_rates(&[()], 2, |(), seed| ensure_no_missed_frame(&text, seed));
}

#[test]
fn a_host_that_is_cut_off_just_before_a_director_outage_resumes_without_the_directors() {
    let faults = r#"
        { at = "5s", duration = "280ms", kind = "cut", victim.host = "host-07" },
        { at = "5300ms", duration = "5s", kind = "director_crash", victim = "all_replicas" },
    "#;
    assert_faults_cost_no_frame("", "12s", faults);
}

/// The absence outlasts the time for which hosts remember an idle stream.
#[test]
fn a_private_host_that_returns_after_12_s_resumes_without_the_directors() {
    let keys = ", private_host_count = 1, relay_node_count = 2, video.bitrate = \"300 kbps\"";
    let faults = r#"
        { at = "0s", duration = "12s", kind = "cut", victim.host = "host-00" },
        { at = "1s", kind = "director_crash", victim = "all_replicas" },
    "#;
    assert_faults_cost_no_frame(keys, "16s", faults);
}

/// To its session, a pool machine is such a relay node.
#[test]
fn private_hosts_miss_no_frame_when_one_of_their_two_relay_nodes_hangs() {
    let text = r#"
        duration = "8s"
        faults = [{ at = "4s", kind = "hang", victim.host = "relay-0" }]
        [[sessions]]
        hosts.relay-0 = { role = "relay", uplink = "100 Mbps", site = 1 }
        hosts.relay-1 = { role = "relay", uplink = "100 Mbps", site = 2 }
        [sessions.generator]
        host_count = 4
        private_host_count = 2
        tracks_per_host = { video = 1, audio = 1 }
        subscriptions_per_host = { video = 2, audio = 2 }
    "#;
    assert_failure_rates(&[()], 3, |(), seed| ensure_no_missed_frame(text, seed));
}

#[test]
fn uplink_stalls_that_get_hosts_declared_down_stop_no_track() {
    let faults = r#"{ at = "0s", kind = { uplink_stalls = 0.03 }, host_share = 0.5 }"#;
    let text = format_scenario("", "10s", faults);
    assert_failure_rates(&[0, 20], 4, |&max_missed_count, seed| {
        let report = check_workload(&expand_text(&text, seed));
        ensure_passed(&report)?;
        ensure!(report.metrics.missed_frames <= max_missed_count);
        Ok(())
    });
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
    assert_failure_rates(&[()], 40, |(), seed| {
        ensure!(check_workload(&expand_text(text, seed)).metrics.max_freeze_ms < 2000.0);
        Ok(())
    });
}
