//! Measured uplink limits, broadcasts and slots.

use trackmesh_checker::Event;

use super::*;

/// Returns the limit that each of 20 idle hosts with `settings` measures, in Mbps.
fn measure_limits_mbps(settings: &str) -> Vec<f64> {
    let text = format!(
        "host_defaults = {{ measures_uplink = true, {settings} }}
        [[sessions]]
        generator = {{ host_count = 20, tracks_per_host = {{ video = 0, audio = 0 }} }}"
    );
    let workload = expand_text(&text, 1);
    let recording = Simulation::new(&workload, None).unwrap().run_until(0).unwrap();
    let limits = recording.records.iter().filter_map(|record| match record.event {
        Event::UplinkLimitMeasured { limit_bps, .. } => Some(limit_bps as f64 / 1e6),
        _ => None,
    });
    limits.collect()
}

#[test]
fn a_host_measures_its_uplink_beside_its_broadcast_unless_a_limit_is_set() {
    for (settings, expected_mbps) in [
        ("broadcast = '6 Mbps', broadcast_start_at = '5s'", 15.5..17.0),
        ("broadcast = '6 Mbps'", 12.0..18.0),
        ("uplink = '50 Mbps'", 39.0..42.0),
    ] {
        let limits_mbps = measure_limits_mbps(settings);
        assert_eq!(limits_mbps.len(), 20);
        let is_expected = limits_mbps.iter().all(|limit| expected_mbps.contains(limit));
        assert!(is_expected, "{settings}: limits_mbps={limits_mbps:?}");
    }
    let mean_mbps = measure_limits_mbps("broadcast = '6 Mbps'").iter().sum::<f64>() / 20.0;
    assert!(mean_mbps > 15.0, "the running broadcast is subtracted twice: mean_mbps={mean_mbps}");
    assert!(measure_limits_mbps("uplink_limit = '18 Mbps'").is_empty());
}

/// Host `a` publishes a 3 Mbps track with a small rendition, which `b` draws at 640x360 and, from
/// 3 s, at 1280x720.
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
        layout(1.0 / 3.0),
        layout(2.0 / 3.0),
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
