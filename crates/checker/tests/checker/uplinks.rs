//! The hosts' own broadcasts, and the limits that hosts measure.

use std::ops::Range;

use trackmesh_checker::*;

use crate::fixture::*;

/// Records a broadcast from `start_ms` that delivers half of its reference in `slow_period_ms`.
fn add_broadcast(
    fixture: &mut Fixture,
    host: HostIndex,
    start_ms: i64,
    slow_period_ms: Range<i64>,
) {
    for time_ms in (start_ms..END_MS).step_by(100) {
        let bytes = if slow_period_ms.contains(&time_ms) { 500 } else { 1000 };
        let event =
            Event::BroadcastDelivered { host, interval_us: 100_000, bytes, reference_bytes: 1000 };
        fixture.add_event(time_ms + 100, event);
    }
}

fn measure_shares(start_ms: i64, slow_period_ms: Range<i64>) -> [Option<f64>; 2] {
    let mut fixture = Fixture::new();
    add_broadcast(&mut fixture, RELAY, 0, 0..0);
    add_broadcast(&mut fixture, LEAF, start_ms, slow_period_ms);
    let metrics = fixture.assert_passes();
    [metrics.broadcast_rate_share, metrics.steady_broadcast_rate_share]
}

#[test]
fn the_broadcast_rate_share_is_the_worst_2_s_of_any_host() {
    assert_eq!(Fixture::new().assert_passes().broadcast_rate_share, None);
    assert_eq!(measure_shares(0, 1000..2000), [Some(1.0); 2], "the warm-up is excluded");
    assert_eq!(measure_shares(0, 5500..6500), [Some(0.75); 2]);
    assert_eq!(measure_shares(0, 11_600..END_MS), [Some(0.9); 2]);
}

#[test]
fn the_steady_share_omits_only_the_first_2_s_of_a_broadcast() {
    assert_eq!(measure_shares(5000, 6600..7000), [Some(0.9), Some(1.0)]);
    assert_eq!(measure_shares(5000, 6700..7100), [Some(0.9), Some(0.975)]);
}

#[test]
fn a_slow_broadcast_fails_its_gate_and_shows_in_each_report() {
    let mut fixture = Fixture::new();
    add_broadcast(&mut fixture, LEAF, 0, 5000..6000);
    let (metric, min) = ("broadcast_rate_share".to_owned(), Some(0.99));
    fixture.criteria.gates = vec![Threshold { metric, min, max: None }];
    fixture.assert_violates(Rule::Gate, "broadcast_rate_share >= 0.99, measured 0.750");
    let (report, page) = check_with_plots(&fixture.recording, &fixture.criteria);
    assert_eq!(serde_json::to_value(&report).unwrap()["broadcast_rate_share"], 0.75);
    assert!(report.to_string().contains("broadcast rate share"));
    assert!(page.contains("broadcast rate share"));
}

#[test]
fn only_a_host_with_a_limit_must_keep_to_it() {
    let mut fixture = Fixture::new();
    for time_ms in (3000..5000).step_by(50) {
        // 12 Mbps.
        let event = Event::WireSent { host: LEAF, interval_us: 50_000, ip_bytes: 75_000 };
        fixture.add_event(time_ms, event);
    }
    fixture.assert_violates(Rule::P6, "uplink_limit_bps=8000000");
    fixture.add_event(0, Event::UplinkLimitOmitted { host: LEAF });
    fixture.assert_passes();
}

#[test]
fn only_the_2_s_after_a_dip_of_the_same_uplink_are_omitted() {
    let measure_dip = |host, slow_period_ms| {
        let mut fixture = Fixture::new();
        add_broadcast(&mut fixture, LEAF, 0, slow_period_ms);
        fixture.add_fault(FaultScope::UplinkDip(host), 5000..9000);
        let metrics = fixture.assert_passes();
        assert_eq!(metrics.broadcast_rate_share_without_dips, metrics.steady_broadcast_rate_share);
        [metrics.broadcast_rate_share, metrics.steady_broadcast_rate_share]
    };
    assert_eq!(measure_dip(LEAF, 6600..7000), [Some(0.9), Some(1.0)]);
    assert_eq!(measure_dip(LEAF, 6700..7100), [Some(0.9), Some(0.975)]);
    assert_eq!(measure_dip(RELAY, 6600..7000), [Some(0.9); 2]);
}
