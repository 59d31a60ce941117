//! Without a limit set by hand, a show uses what the host's own broadcast leaves of its uplink.

use trackmesh_checker::Event;

use super::*;

/// The cases are the settings of the publisher, and the least payload rate of the show in Mbps.
#[test]
fn a_show_that_exceeds_the_uplink_takes_most_of_the_rest_and_leaves_the_broadcast_its_rate() {
    let cases = [
        ("broadcast = '6 Mbps', broadcast_start_at = '1s'", 13),
        ("broadcast = '6 Mbps'", 10),
        ("uplink = '50 Mbps'", 33),
    ];
    let tracks =
        String::from_iter((0..48).map(|index| {
            format!("tracks.'a/{index}' = {{ kind = 'video', bitrate = '1 Mbps' }}\n")
        }));
    let subscriptions = Vec::from_iter((0..48).map(|index| format!("a/{index}")));
    assert_failure_rates(&cases, 3, |&(settings, min_payload_mbps), seed| {
        let text = format!(
            "duration = '6s'
            criteria.exclude_shed = true
            [[sessions]]
            hosts = {{ a = {{ measures_uplink = true, {settings} }}, b = {{}} }}
            subscriptions.b = {subscriptions:?}
            {tracks}"
        );
        let workload = expand_text(&text, seed);
        let recording = simulate(&workload, None).unwrap();
        let last_4_s = workload.end_us - 4_000_000..workload.end_us;
        let payload_bytes = recording.records.iter().filter_map(|record| match &record.event {
            Event::FrameDelivered(frame) if last_4_s.contains(&record.time_us) => {
                Some(u64::from(frame.payload_bytes))
            }
            _ => None,
        });
        let payload_bps = payload_bytes.sum::<u64>() * 8 / 4;
        ensure!(payload_bps >= min_payload_mbps * 1_000_000);
        let metrics = trackmesh_checker::check(&recording, &workload.criteria).metrics;
        ensure!(metrics.broadcast_rate_share.unwrap_or(1.0) >= 0.99);
        ensure!(metrics.broadcast_rate_share.is_some() == settings.contains("broadcast"));
        Ok(())
    });
}
