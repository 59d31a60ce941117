use trackmesh_checker::*;

use crate::fixture::*;

/// Two subscribers, 10 s, 25 video and 50 audio frames a second.
const EXPECTED_FRAMES: u64 = 1500;
const PAYLOAD_BYTES: f64 = 500.0 * 5000.0 + 1000.0 * 160.0;

#[test]
fn a_valid_recording_gives_the_documented_report_fields() {
    let report = Fixture::new().build_report();
    let json = serde_json::to_value(&report).unwrap();
    let expected = serde_json::json!({
        "passed": true,
        "violations": [],
        "host_count": 3,
        "media_host_count": 3,
        "demand_ratio": 2.0 * (1_060_000.0 + 88_000.0) / 24e6,
        "expected_frames": EXPECTED_FRAMES,
        "missed_frames": 0,
        "on_time_share": {"audio": 1.0, "video": 1.0, "keyframe": 1.0},
        "delay_p99_ms": {"audio": 50.0, "video": 50.0, "keyframe": 50.0},
        "max_freeze_ms": 0.0,
        "max_decodable_freeze_ms": 0.0,
        "max_delivery_gap_ms": 40.0,
        "subscribe_latency_p99_ms": null,
        "commit_latency_p99_ms": null,
        "changes_per_second": 0.0,
        "shed_subscriptions": 0,
        "on_time_payload_uplink_share": PAYLOAD_BYTES * 8.0 / 240e6,
    });
    for (field, value) in expected.as_object().unwrap() {
        assert_eq!(json.get(field), Some(value), "field={field}");
    }
    assert_eq!(serde_json::from_value::<Report>(json).unwrap(), report);
}

#[test]
fn a_frame_is_missed_only_beyond_400_ms() {
    let mut run = Fixture::new();
    run.alter_deliveries(LEAF_AUDIO, 11_000..END_MS, |time_us, _| *time_us += 350_000);
    assert_eq!(run.assert_passes().missed_frames, 0);
    run.alter_deliveries(LEAF_AUDIO, 11_000..END_MS, |time_us, _| *time_us += 1);
    let metrics = run.assert_passes();
    assert_eq!((metrics.missed_frames, metrics.late_frames), (50, 50));
    assert_eq!(metrics.min_on_time_share, Some(0.95));
}

#[test]
fn a_lost_keyframe_shows_in_its_class_and_in_the_decodable_freeze() {
    let mut run = Fixture::new();
    run.remove_deliveries(LEAF_VIDEO, 4000..4040);
    let metrics = run.assert_passes();
    assert_eq!(
        metrics.delay_p99_ms,
        PerClass { audio: Some(50.0), video: Some(50.0), keyframe: None }
    );
    assert_eq!(metrics.max_freeze_ms, 40.0);
    assert_eq!(metrics.max_decodable_freeze_ms, 2000.0);
    assert_eq!(metrics.max_delivery_gap_ms, 80.0);
}

#[test]
fn missed_runs_under_500_ms_apart_form_one_freeze() {
    for (second_start_ms, expected_freeze_ms) in [(4580, 620.0), (4600, 100.0)] {
        let mut run = Fixture::new();
        run.remove_deliveries(LEAF_AUDIO, 4000..4100);
        run.remove_deliveries(LEAF_AUDIO, second_start_ms..second_start_ms + 40);
        let worst = &run.build_report().worst_freezes[0];
        assert_eq!((&*worst.host, &*worst.track), ("leaf", "publisher/audio"));
        assert_eq!((worst.start_s, worst.duration_ms), (2.0, expected_freeze_ms));
    }
}

#[test]
fn a_delivery_gap_that_is_open_at_the_end_counts() {
    let mut run = Fixture::new();
    run.remove_deliveries(LEAF_AUDIO, 11_000..END_MS);
    assert_eq!(run.assert_passes().max_delivery_gap_ms, 950.0);
}

#[test]
fn frames_are_expected_from_1_s_after_subscribing_until_400_ms_before_removal() {
    let mut run = Fixture::new();
    run.save_change(4400, 2, build_unsubscribe(1));
    run.save_change(7000, 3, build_subscribe(2));
    run.remove_deliveries(LEAF_VIDEO, 4000..7200);
    let metrics = run.assert_passes();
    assert_eq!((metrics.expected_frames, metrics.missed_frames), (EXPECTED_FRAMES - 100, 0));
    assert_eq!(metrics.subscribe_latency_p99_ms, Some(250.0));
    assert_eq!(metrics.commit_latency_p99_ms, Some(10.0));
    assert_eq!((metrics.changes_per_second, metrics.max_delivery_gap_ms), (0.2, 40.0));
}

#[test]
fn a_subscription_that_a_scene_change_keeps_stays_expected() {
    let mut run = Fixture::new();
    run.save_change(10_400, 2, Change { cleared_hosts: vec![LEAF], ..build_subscribe(1) });
    assert_eq!(run.assert_passes().expected_frames, EXPECTED_FRAMES - 100);
}

#[test]
fn a_failed_publisher_is_excluded_from_400_ms_before_until_2_s_after() {
    let mut run = Fixture::new();
    run.add_fault(FaultScope::Host(PUBLISHER), 4400..6000);
    run.add_fault(FaultScope::Network, 9000..10_000);
    assert_eq!(run.assert_passes().expected_frames, EXPECTED_FRAMES * 6 / 10);
}

#[test]
fn a_change_during_a_director_outage_counts_from_its_reply() {
    let mut run = Fixture::new();
    run.save_change(2400, 2, build_unsubscribe(1));
    run.add_fault(FaultScope::Director, 3000..6000);
    run.submit_change(4000, build_subscribe(2), ChangeOutcome::Unknown);
    run.save_change(6990, 3, build_subscribe(2));
    run.remove_deliveries(LEAF_VIDEO, 2000..8000);
    let metrics = run.assert_passes();
    assert_eq!((metrics.expected_frames, metrics.missed_frames), (EXPECTED_FRAMES - 150, 0));
    assert_eq!(metrics.commit_latency_p99_ms, Some(10.0));
    assert_eq!(metrics.director_fault_commit_latency_max_ms, Some(3000.0));
    assert_eq!(metrics.changes_resume_after_fault_ms, Some(4000.0));
    assert_eq!(metrics.changes_resume_after_restart_ms, Some(1000.0));
}

#[test]
fn a_relay_failure_separates_dependents_from_other_subscriptions() {
    let mut run = Fixture::new();
    let edges = vec![
        RouteEdge { parent: PUBLISHER, child: RELAY },
        RouteEdge { parent: RELAY, child: LEAF },
    ];
    let before = PlanObservation {
        routes: vec![ObservedRoute { track: VIDEO, edges }],
        ..PlanObservation::default()
    };
    let restored = PlanObservation { unrouted_hosts: vec![RELAY], ..PlanObservation::default() };
    run.add_plan(3900, before.clone());
    run.add_fault(FaultScope::Host(RELAY), 4000..END_MS);
    run.add_plan(4200, before);
    run.add_plan(4500, PlanObservation { unprotected: vec![LEAF_VIDEO], ..restored.clone() });
    run.add_plan(4800, restored);
    run.remove_deliveries(LEAF_VIDEO, 4000..4400);
    run.remove_deliveries(LEAF_AUDIO, 4000..4060);
    let metrics = run.assert_passes();
    assert_eq!((metrics.max_freeze_ms, metrics.max_unaffected_freeze_ms), (400.0, 60.0));
    assert_eq!((metrics.host_fault_count, metrics.victim_dependent_subscriptions), (1, Some(1)));
    assert_eq!(metrics.protection_restore_ms, Some(800.0));
    assert_eq!(run.build_report().faults[0].missed_frames, 13);
}

#[test]
fn shed_subscriptions_count_unless_the_criteria_exclude_them() {
    let mut run = Fixture::new();
    run.remove_deliveries(LEAF_VIDEO, 4000..8000);
    run.add_plan(4310, PlanObservation { shed: vec![LEAF_VIDEO], ..PlanObservation::default() });
    run.add_plan(7800, PlanObservation::default());
    run.assert_violates(Rule::Gate, "froze for 4000 ms");
    run.criteria.allow_shed_video = true;
    assert_eq!(run.assert_passes().max_freeze_ms, 4000.0);
    run.criteria.exclude_shed = true;
    let metrics = run.assert_passes();
    assert_eq!((metrics.shed_subscriptions, metrics.shed_audio_subscriptions), (1, 0));
    assert_eq!((metrics.missed_frames, metrics.shed_report_latency_ms), (0, 300.0));
}

#[test]
fn edit_lead_is_measured_against_the_capture_of_the_target() {
    let mut run = Fixture::new();
    run.add_edit(1, (3980, 4000), EditEffect::Annotate, EditVerdict::TooLate);
    run.add_edit(2, (4900, 5000), EditEffect::Annotate, EditVerdict::Pending);
    run.accept_edit(3, 6000, EditEffect::Annotate);
    run.apply_edit(3, 6000..END_MS);
    let metrics = run.assert_passes();
    assert_eq!(metrics.max_refused_edit_lead_ms, Some(20.0));
    assert_eq!(metrics.edit_accepted_share_at_100ms_lead, Some(0.5));
}

#[test]
fn edit_offset_is_compared_with_the_capture_time_at_which_the_edit_took_effect() {
    let accepted = EditVerdict::Accepted { target_timestamp_us: to_timestamp(6000) };
    for (verdict, offset_ms, expected_ms) in [
        (accepted, 500, 0.0..=0.0),
        (accepted, 800, 300.0..=300.0),
        (accepted, -1500, 1900.0..=2000.0),
        (EditVerdict::TooLate, 500, 470.0..=470.0),
    ] {
        let mut run = Fixture::new();
        run.add_edit(1, (5500, 6000), EditEffect::Annotate, verdict);
        run.add_event(5500, Event::EditOffsetRequested { command: 1, offset_us: offset_ms * 1000 });
        let error_ms = run.build_report().metrics.max_edit_offset_error_ms.unwrap();
        assert!(expected_ms.contains(&error_ms), "offset_ms={offset_ms} error_ms={error_ms}");
    }
}

#[test]
fn resource_use_excludes_the_warm_up_and_spans_restarts() {
    let mut run = Fixture::new();
    for (time_ms, cpu_us) in [(1000, 500_000), (3000, 700_000), (5000, 100_000), (END_MS, 900_000)]
    {
        let process = Process::Host(RELAY);
        run.add_event(time_ms, Event::ResourceUsage { process, cpu_us, rss_bytes: 3 << 20 });
    }
    run.add_event(
        4000,
        Event::WireSent { host: RELAY, interval_us: 4_000_000, ip_bytes: 2_660_000 },
    );
    let metrics = run.assert_passes();
    assert_eq!(metrics.cpu_seconds_per_gigabit, Some(1.0 / (PAYLOAD_BYTES * 8.0 / 1e9)));
    assert_eq!(metrics.wire_bytes_per_payload_byte, Some(0.5));
    assert_eq!(metrics.host_rss_max_mib, Some(3.0));
}

#[test]
fn plan_latency_ends_at_the_first_route_from_the_change_and_is_infinite_without_one() {
    let mut run = Fixture::new();
    run.add_event(500, Event::RoutesReceived { host: RELAY, manifest_version: 1 });
    run.save_change(5000, 2, build_subscribe(1));
    assert_eq!(run.build_report().metrics.plan_latency_p99_ms, None);
    run.add_event(5070, Event::RoutesReceived { host: LEAF, manifest_version: 2 });
    run.add_event(5030, Event::RoutesReceived { host: RELAY, manifest_version: 2 });
    assert_eq!(run.build_report().metrics.plan_latency_p99_ms, Some(30.0));

    run.add_fault(FaultScope::Host(LEAF), 7000..9000);
    run.save_change(8000, 3, build_subscribe(2));
    assert_eq!(run.build_report().metrics.plan_latency_p99_ms, Some(30.0));
}

#[test]
fn election_count_is_the_increase_of_the_term() {
    let mut run = Fixture::new();
    assert_eq!(run.assert_passes().election_count, None);
    run.add_event(0, Event::LeaderObserved { replica: 0, term: 2 });
    run.add_event(9000, Event::LeaderObserved { replica: 0, term: 5 });
    assert_eq!(run.assert_passes().election_count, Some(3));
}

#[test]
fn changes_count_as_usual_once_the_group_serves_without_a_lost_replica() {
    let mut run = Fixture::new();
    run.add_fault(FaultScope::Director, 3000..END_MS);
    run.recording.records.retain(|record| !matches!(record.event, Event::FaultEnded { .. }));
    run.submit_change(3100, build_empty_change(1), ChangeOutcome::Unknown);
    run.save_change(3690, 2, build_empty_change(1));
    run.save_change(9000, 3, build_empty_change(2));
    let metrics = run.assert_passes();
    assert_eq!(metrics.director_fault_commit_latency_max_ms, Some(600.0));
    assert_eq!(metrics.commit_latency_p99_ms, Some(10.0));
}

#[test]
fn shedding_a_subscription_does_not_restore_its_protection() {
    let mut run = Fixture::new();
    let restored = PlanObservation { unrouted_hosts: vec![RELAY], ..PlanObservation::default() };
    run.add_fault(FaultScope::Host(RELAY), 4000..END_MS);
    run.add_plan(4500, PlanObservation { shed: vec![LEAF_VIDEO], ..restored.clone() });
    run.add_plan(5500, restored);
    assert_eq!(run.assert_passes().protection_restore_ms, Some(1500.0));
}

#[test]
fn each_freeze_is_reported_with_its_decodable_freeze() {
    let mut run = Fixture::new();
    run.add_fault(FaultScope::Network, 4000..5000);
    run.add_plan(8000, PlanObservation { unprotected: vec![LEAF_VIDEO], ..Default::default() });
    run.remove_deliveries(LEAF_VIDEO, 4400..4440);
    run.remove_deliveries(LEAF_VIDEO, 8200..8400);
    let Report { metrics, worst_freezes, faults, .. } = run.build_report();
    let durations =
        worst_freezes.iter().map(|freeze| (freeze.duration_ms, freeze.decodable_duration_ms));
    assert_eq!(Vec::from_iter(durations), [(200.0, 1800.0), (40.0, 1600.0)]);
    assert_eq!((faults[0].max_freeze_ms, faults[0].max_decodable_freeze_ms), (200.0, 1800.0));
    assert_eq!(
        (metrics.max_protected_freeze_ms, metrics.max_protected_decodable_freeze_ms),
        (40.0, 1600.0)
    );
}

#[test]
fn one_slow_frame_in_a_thousand_shows_in_p9999_and_not_in_p99() {
    let mut run = Fixture::new();
    run.alter_deliveries(LEAF_AUDIO, 4000..4001, |time_us, _| *time_us += 15_000);
    let metrics = run.assert_passes();
    assert_eq!(
        (metrics.delay_p99_ms.audio, metrics.delay_p9999_ms.audio),
        (Some(50.0), Some(65.0))
    );
}
