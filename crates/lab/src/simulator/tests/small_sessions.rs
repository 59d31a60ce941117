//! Sessions whose hosts have too few links to locate a bottleneck by comparing them.

use trackmesh_checker::Event;

use super::*;

#[test]
fn small_session_with_excessive_limit_detects_its_bottleneck() {
    assert_failure_rates(&["12M", "100M"], 6, |uplink_limit, seed| {
        let text = format!(
            r#"
            duration = "20s"
            host_defaults = {{ uplink = "8.5M", uplink_limit = "{uplink_limit}", queue = "1s" }}
            [[sessions]]
            generator = {{ host_count = 3, change_interval = "0s", edit_interval = "0s" }}
            "#
        );
        ensure!(check_workload(&expand_text(&text, seed)).metrics.max_freeze_ms < 1000.0);
        Ok(())
    });
}

#[test]
#[should_panic(expected = "host_count=2 min_estimate_bps=")]
fn known_issue_slow_downlink_of_the_only_peer_reads_as_a_slow_uplink() {
    for host_count in [4, 2] {
        let text = format!(
            r#"
            duration = "8s"
            host_defaults = {{ uplink = "40M", uplink_limit = "25M" }}
            faults = [{{ at = "1s", duration = "6s", kind.downlink = "2M", victim.host = "host-01" }}]
            [[sessions]]
            generator = {{ host_count = {host_count}, change_interval = "0s", edit_interval = "0s" }}
            "#
        );
        let recording = simulate(&expand_text(&text, 1), None).unwrap();
        let estimates = recording.records.iter().filter_map(|record| match record.event {
            Event::HostReported { host: 0, uplink_estimate_bps, .. } => Some(uplink_estimate_bps),
            _ => None,
        });
        let min_estimate_bps = estimates.min().unwrap();
        assert!(
            min_estimate_bps >= 20_000_000,
            "host_count={host_count} min_estimate_bps={min_estimate_bps}"
        );
    }
}

#[test]
fn slow_downlink_behind_the_only_link_is_detected_without_a_change_of_the_manifest() {
    let text = r#"
        duration = "8s"
        criteria.exclude_shed = true
        faults = [{ at = "1s", duration = "7s", kind.downlink = "4M", victim.host = "guest" }]
        [[sessions]]
        hosts = { guest.private = true, alice = {}, bob = {}, relay = { role = "relay", uplink = "1G" } }
        tracks."alice/camera" = { kind = "video", bitrate = "3M" }
        tracks."bob/camera" = { kind = "video", bitrate = "3M" }
        subscriptions.guest = ["alice/camera", "bob/camera"]
        "#;
    assert_failure_rates(&[()], 3, |(), seed| {
        let metrics = check_workload(&expand_text(text, seed)).metrics;
        ensure!(metrics.shed_subscriptions > 0);
        ensure!(metrics.max_freeze_ms <= 2000.0);
        Ok(())
    });
}

/// Fails unless `guest`, whose only sender has heavy jitter, is shed within `timeout_s` of a slow downlink.
fn check_shedding_behind_jitter(timeout_s: &u64, seed: u64) -> anyhow::Result<()> {
    let sessions = r#"
        [[sessions]]
        hosts.alice.private = true
        hosts.guest = { private = true, queue = "300ms" }
        hosts.relay = { role = "relay", uplink = "100M", jitter = "40ms" }
        tracks."alice/camera" = { kind = "video", bitrate = "3M" }
        tracks."alice/screen" = { kind = "video", bitrate = "3M" }
        tracks."guest/camera" = { kind = "video", bitrate = "3M" }
        subscriptions = { guest = ["alice/camera", "alice/screen"], alice = ["guest/camera"] }
        "#;
    let text = format!(
        r#"
        duration = "{}s"
        faults = [{{ at = "2s", kind.downlink = "4M", victim.host = "guest" }}]
        {sessions}"#,
        2 + timeout_s
    );
    let metrics = check_workload(&expand_text(&text, seed)).metrics;
    ensure!(metrics.shed_subscriptions > 0, "nothing was shed");
    Ok(())
}

#[test]
fn slow_downlink_behind_the_only_link_is_detected_although_jitter_delays_all_links_of_its_sender() {
    assert_failure_rates(&[8], 3, check_shedding_behind_jitter);
}

#[test]
fn jitter_at_the_only_sender_does_not_delay_the_detection_of_a_slow_downlink() {
    assert_no_seed_fails(&[2], 10, check_shedding_behind_jitter);
}

#[test]
fn queue_of_a_broadcast_does_not_read_as_jitter() {
    let text = r#"
        duration = "20s"
        host_defaults = { uplink = "12M", uplink_limit = "12M", broadcast = "6M", broadcast_start_at = "3s" }
        [[sessions]]
        generator = { host_count = 3, change_interval = "0s", edit_interval = "0s" }
        "#;
    let shares = [1, 2, 3, 4, 5, 6]
        .map(|seed| check_workload(&expand_text(text, seed)).metrics.broadcast_rate_share.unwrap());
    assert!(shares.iter().sum::<f64>() / 6.0 > 0.8, "shares={shares:?}");
}

#[test]
fn slow_downlink_of_a_relay_node_sheds_what_does_not_fit_until_it_ends() {
    let text = r#"
        duration = "18s"
        criteria.exclude_shed = true
        faults = [{ at = "1s", duration = "9s", kind.downlink = "4M", victim.host = "relay" }]
        [[sessions]]
        hosts = { guest.private = true, alice = {}, bob = {}, relay = { role = "relay", uplink = "1G" } }
        tracks."alice/camera" = { kind = "video", bitrate = "3M" }
        tracks."bob/camera" = { kind = "video", bitrate = "3M" }
        subscriptions.guest = ["alice/camera", "bob/camera"]
        "#;
    assert_failure_rates(&["4M"], 4, |_, seed| {
        let metrics = check_workload(&expand_text(text, seed)).metrics;
        ensure!(metrics.on_time_share.video > Some(0.9), "a running subscription froze");
        // One of the two tracks is shed for the 9 s of the fault, and both for up to 4 s more.
        let served_share = metrics.expected_video_share;
        ensure!(served_share > Some(0.52), "served_share={served_share:?}");
        Ok(())
    });
}
