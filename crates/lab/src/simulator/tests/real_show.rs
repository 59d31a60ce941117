//! Measured uplink limits, broadcasts and slots.

use trackmesh_checker::Event;

use super::*;

/// Returns what each of 5 hosts without tracks reports as its uplink after 6 s.
fn measure_estimates_mbps(settings: &str) -> Vec<f64> {
    let text = format!(
        "warm_up = '5s'
        duration = '1s'
        host_defaults = {{ measures_uplink = true, {settings} }}
        [[sessions]]
        generator = {{ host_count = 5, tracks_per_host = {{ video = 0, audio = 0 }} }}"
    );
    let recording = simulate(&expand_text(&text, 1), None).unwrap();
    let reports = recording.records.iter().filter_map(|record| match record.event {
        Event::HostReported { host, uplink_estimate_bps, .. } => {
            Some((host, uplink_estimate_bps as f64 / 1e6))
        }
        _ => None,
    });
    std::collections::BTreeMap::from_iter(reports).into_values().collect()
}

#[test]
fn a_host_finds_the_uplink_that_its_broadcast_leaves_unless_a_limit_is_set() {
    for (settings, expected_mbps) in [
        ("uplink = '25 Mbps'", 21.0..25.0),
        ("broadcast = '6 Mbps'", 16.0..19.0),
        ("uplink = '50 Mbps'", 39.0..42.0),
        ("uplink_limit = '18 Mbps'", 18.0..18.001),
    ] {
        let estimates_mbps = measure_estimates_mbps(settings);
        assert_eq!(estimates_mbps.len(), 5);
        let is_expected = estimates_mbps.iter().all(|estimate| expected_mbps.contains(estimate));
        assert!(is_expected, "{settings}: estimates_mbps={estimates_mbps:?}");
    }
}

/// Host `a` publishes a 3 Mbps track with a small rendition, which `b` draws at 1280x720 and, from
/// 3 s, at 1920x1080.
fn check_publisher(settings: &str) -> trackmesh_checker::Metrics {
    let layout = |fraction: f64| {
        format!(
            "[{{ op = 'set_layout', host = 'b', layout.slots = [{{ name = 'main', source = 'a/camera', \
             region = {{ x = 0, y = 0, width = {fraction}, height = {fraction} }} }}] }}]"
        )
    };
    let text = format!(
        "duration = '6s'
        [[sessions]]
        hosts = {{ a = {{ {settings} }}, b = {{}} }}
        subscriptions.b = ['a/camera']
        changes = [{{ at = '0s', operations = {} }}, {{ at = '3s', operations = {} }}]
        [sessions.tracks.'a/camera']
        kind = 'video'
        bitrate = '3 Mbps'
        renditions = [{{ name = 'low', bitrate_bps = 900_000 }}]
        rendition_sizes = [{{ width = 640, height = 360 }}]",
        layout(2.0 / 3.0),
        layout(1.0),
    );
    check_workload(&expand_text(&text, 1)).metrics
}

#[test]
fn a_show_that_exceeds_the_free_uplink_slows_the_broadcast() {
    let metrics = check_publisher("broadcast = '6 Mbps', broadcast_start_at = '1s'");
    assert!(metrics.broadcast_rate_share > Some(0.99), "{metrics:?}");
    let metrics = check_publisher(
        "uplink = '7 Mbps', uplink_limit = '7 Mbps', broadcast = '6 Mbps', broadcast_start_at = '1s'",
    );
    assert!(metrics.broadcast_rate_share.unwrap() < 0.99, "{metrics:?}");
}

#[test]
fn a_rendition_that_is_smaller_than_its_slot_lowers_the_full_quality_share() {
    let metrics = check_publisher("");
    assert_eq!(metrics.full_quality_share, Some(1.0));
    assert!(metrics.first_picture_latency_p99_ms.unwrap() < 100.0, "{metrics:?}");
    let metrics = check_publisher("uplink = '2.5 Mbps'");
    assert_eq!((metrics.on_time_share.video, metrics.full_quality_share), (Some(1.0), Some(0.0)));
}

#[test]
fn a_masked_picture_passes_the_codec_model_and_its_delay() {
    let check_edits = |edits: &str| {
        let text = format!(
            "duration = '4s'
            site_delays_ms = [[10]]
            [[sessions]]
            hosts = {{ a = {{}}, b = {{}} }}
            tracks.'a/camera' = {{ kind = 'video', bitrate = '3 Mbps' }}
            subscriptions.b = ['a/camera']
            edits = [{edits}]
            [[sessions.layouts.b.slots]]
            name = 'main'
            source = 'a/camera'
            region = {{ x = 0, y = 0, width = 1, height = 1 }}"
        );
        let report = check_workload(&expand_text(&text, 1));
        assert!(report.passed && report.metrics.max_decodable_freeze_ms == 0.0, "{report}");
        assert_eq!(report.metrics.full_quality_share, Some(1.0), "{report}");
        report.metrics.delay_p50_ms.video.unwrap()
    };
    let mask = "{ at = '0s', track = 'a/camera', clear_after = '3s', \
        operation = { type = 'mask', x = 0, y = 0, width = 0.5, height = 0.5 } }";
    let added_ms = check_edits(mask) - check_edits("");
    assert!((15.0..40.0).contains(&added_ms), "added_ms={added_ms}");
}

#[test]
fn an_uplink_reserve_sets_each_limit_by_hand() {
    let expand_scenario = |reserve: &str| {
        let overrides = Overrides { uplink_reserve: reserve.parse().ok(), ..Overrides::default() };
        Scenario::load("real-show-wifi").unwrap().expand(1, &overrides)
    };
    let workload = expand_scenario("7Mbps").unwrap();
    for (host, link) in workload.hosts.iter().zip(&workload.network.access_links) {
        assert!(!host.measures_uplink && host.uplink_limit_bps == link.uplink_bps - 7_000_000);
    }
    let message = format!("{:#}", expand_scenario("12Mbps").unwrap_err());
    assert!(message.contains("uplink_reserve=12000000"), "{message}");
}

#[test]
fn the_real_show_meets_its_gates_on_default_options() {
    let report = check_workload(&expand_built_in("real-show", 40, None, 1));
    assert!(report.passed && report.metrics.host_fault_count == 1, "{report}");
}

#[test]
fn the_gallery_meets_its_gates_with_limits_set_by_hand() {
    let (duration, uplink_reserve) = (Some(Duration::from_secs(15)), "7Mbps".parse().ok());
    let overrides = Overrides { duration, uplink_reserve, ..Overrides::default() };
    let report = check_workload(&Scenario::load("gallery").unwrap().expand(1, &overrides).unwrap());
    assert!(report.passed && report.metrics.host_fault_count == 1, "{report}");
}
