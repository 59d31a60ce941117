use trackmesh_checker::*;

use crate::fixture::*;

#[test]
fn p1_rejects_a_stale_read_but_not_a_concurrent_one() {
    let mut run = Fixture::new();
    run.save_change(3000, 2, build_empty_change(1));
    run.add_read(3012, 1, &SUBSCRIPTIONS);
    run.assert_passes();
    run.add_read(3020, 1, &SUBSCRIPTIONS);
    run.assert_violates(Rule::P1, "returned version=1 after version=2");
}

#[test]
fn p1_rejects_a_read_that_lacks_a_saved_subscription() {
    let mut run = Fixture::new();
    run.add_read(3000, 1, &SUBSCRIPTIONS[1..]);
    run.assert_violates(Rule::P1, r#"such as host="leaf" track="publisher/video""#);
}

#[test]
fn p1_rejects_a_version_that_two_changes_share() {
    let mut run = Fixture::new();
    run.save_change(3000, 2, build_empty_change(1));
    run.save_change(3000, 2, build_empty_change(2));
    run.assert_violates(Rule::P1, "both saved as version=2");
}

#[test]
fn p1_rejects_a_retry_that_is_applied_twice() {
    let mut run = Fixture::new();
    run.save_change(3000, 2, build_empty_change(1));
    run.save_change(3100, 2, build_empty_change(1));
    run.assert_passes();
    run.save_change(3200, 3, build_empty_change(1));
    run.assert_violates(Rule::P1, "versions=[2, 2, 3]");
}

#[test]
fn p1_rejects_a_skipped_version_unless_an_unresolved_change_explains_it() {
    let mut run = Fixture::new();
    run.criteria.gates = vec![Threshold::at_most("rejected_changes", 1.0)];
    run.save_change(4000, 3, build_empty_change(1));
    run.submit_change(
        3000,
        build_empty_change(2),
        ChangeOutcome::Rejected { reason: "conflict".into() },
    );
    run.assert_violates(Rule::P1, "too few changes");
    run.submit_change(3000, build_unsubscribe(3), ChangeOutcome::Unknown);
    run.add_read(5000, 3, &SUBSCRIPTIONS[1..]);
    run.assert_passes();
}

#[test]
fn p1_rejects_a_host_that_stalls_or_reverts() {
    let mut run = Fixture::new();
    run.save_change(3000, 2, build_empty_change(1));
    run.add_event(100, Event::ManifestApplied { host: LEAF, version: 1 });
    run.assert_violates(Rule::P1, "stopped at version=1");
    run.add_event(3100, Event::ManifestApplied { host: LEAF, version: 2 });
    run.assert_passes();
    run.add_event(3200, Event::ManifestApplied { host: LEAF, version: 1 });
    run.assert_violates(Rule::P1, "applied version=1 after version=2");
}

#[test]
fn p2_rejects_each_kind_of_wrong_delivery() {
    type Alteration = fn(&mut i64, &mut DeliveredFrame);
    let cases: [(Alteration, &str); 6] = [
        (|time_us, _| *time_us += 50_000, "repeats or precedes"),
        (|_, frame| frame.sequence -= 1, "repeats or precedes"),
        (|_, frame| frame.payload = Payload::Valid { frame: 99 }, "repeats or precedes"),
        (|_, frame| frame.payload = Payload::Valid { frame: 9999 }, "never published"),
        (|_, frame| frame.payload = Payload::Corrupt, "invalid checksum"),
        (|time_us, _| *time_us -= 60_000, "before its capture"),
    ];
    for (alter, expected_text) in cases {
        let mut run = Fixture::new();
        run.alter_deliveries(LEAF_VIDEO, 4000..4001, alter);
        run.assert_violates(Rule::P2, expected_text);
    }
}

#[test]
fn p2_rejects_a_late_replay_that_keeps_the_order() {
    let mut run = Fixture::new();
    run.alter_deliveries(LEAF_VIDEO, 4000..5200, |time_us, _| *time_us = 5_200_000);
    run.assert_violates(Rule::P2, "replayed 1200 ms after");
}

#[test]
fn p2_allows_a_skipped_frame_only_with_the_gap_flag() {
    let mut run = Fixture::new();
    run.remove_deliveries(LEAF_VIDEO, 4000..4040);
    run.assert_passes();
    run.alter_deliveries(LEAF_VIDEO, 0..END_MS, |_, frame| frame.gap = false);
    run.assert_violates(Rule::P2, "sequence=101 follows sequence=99");
}

#[test]
fn p3_and_p5_reject_a_freeze_over_two_seconds() {
    for (rule, scope) in [(Rule::P3, FaultScope::Host(RELAY)), (Rule::P5, FaultScope::Director)] {
        let mut run = Fixture::new();
        run.add_fault(scope, 4000..END_MS);
        run.remove_deliveries(LEAF_VIDEO, 4000..6000);
        run.assert_passes();
        run.remove_deliveries(LEAF_VIDEO, 6000..6040);
        run.assert_violates(rule, "froze for 2040 ms");
    }
}

#[test]
fn p3_rejects_a_delay_that_stays_over_the_deadline() {
    let mut run = Fixture::new();
    run.add_fault(FaultScope::Host(RELAY), 4000..END_MS);
    run.alter_deliveries(LEAF_AUDIO, 4000..END_MS, |time_us, _| *time_us += 351_000);
    run.assert_violates(Rule::P3, "froze for 8000 ms");
}

#[test]
fn p4_rejects_an_edit_that_starts_or_ends_one_frame_off() {
    let build_run = |captures_ms| {
        let mut run = Fixture::new();
        run.accept_edit(7, 4000, EditEffect::Annotate);
        run.accept_edit(8, 6000, EditEffect::Clear { edit_id: 7 });
        run.apply_edit(7, captures_ms);
        run
    };
    build_run(4000..6000).assert_passes();
    for captures_ms in [3960..6000, 4040..6000, 4000..5960, 4000..6040] {
        let run = build_run(captures_ms);
        run.assert_violates(Rule::P4, "the verdicts require");
        assert_eq!(run.build_report().metrics.wrong_edit_frames, 2);
    }
}

#[test]
fn p4_rejects_a_refused_edit_that_is_applied() {
    let mut run = Fixture::new();
    run.add_edit(7, (4300, 4000), EditEffect::Annotate, EditVerdict::TooLate);
    run.assert_passes();
    run.apply_edit(7, 4320..END_MS);
    run.assert_violates(Rule::P4, "require edits=[]");
}

#[test]
fn p4_rejects_an_unfounded_refusal_and_a_changed_verdict() {
    let mut run = Fixture::new();
    run.add_edit(7, (3000, 4000), EditEffect::Annotate, EditVerdict::TooLate);
    run.assert_violates(Rule::P4, "verdict=TooLate of edit_id=7 does not fit");
    run.accept_edit(7, 4000, EditEffect::Annotate);
    run.assert_violates(Rule::P4, "changed from verdict=TooLate");
}

#[test]
fn p4_requires_subscribers_to_agree_on_a_pending_edit() {
    let mut run = Fixture::new();
    run.add_edit(7, (3000, 4000), EditEffect::Annotate, EditVerdict::Pending);
    run.assert_passes();
    run.alter_deliveries(LEAF_VIDEO, 4000..END_MS, |_, frame| frame.edit_ids = [7].into());
    run.assert_violates(Rule::P4, "another subscriber");
    run.apply_edit(7, 4000..END_MS);
    run.assert_passes();
}

#[test]
fn p4_rejects_a_blanked_frame_with_payload() {
    let mut run = Fixture::new();
    run.accept_edit(7, 4000, EditEffect::RemovePayload);
    run.apply_edit(7, 4000..END_MS);
    for host in [RELAY, LEAF] {
        run.assert_violates(Rule::P4, "payload was not removed");
        let subscription = Subscription { host, track: VIDEO };
        run.alter_deliveries(subscription, 4000..END_MS, |_, frame| frame.payload = Payload::Empty);
    }
    assert_eq!(run.assert_passes().missed_frames, 0);
}

#[test]
fn p6_rejects_a_small_sustained_excess_and_a_large_burst() {
    let build_run = |interval_count, ip_bytes| {
        let mut run = Fixture::new();
        for index in 1..=interval_count {
            run.add_event(
                index * 100,
                Event::WireSent { host: RELAY, interval_us: 100_000, ip_bytes },
            );
        }
        run
    };
    assert_eq!(build_run(120, 100_000).assert_passes().max_uplink_utilization, Some(1.0));
    build_run(120, 101_000).assert_violates(Rule::P6, r#"host="relay""#);
    build_run(1, 210_000).assert_violates(Rule::P6, "110 ms of traffic");
}

#[test]
fn p7_rejects_a_restarted_node_that_reports_an_old_version() {
    let mut run = Fixture::new();
    run.save_change(3000, 2, build_empty_change(1));
    run.add_fault(FaultScope::Director, 4000..5000);
    run.add_read(5100, 1, &SUBSCRIPTIONS);
    run.assert_violates(Rule::P7, "returned version=1 after a restart");

    run.add_fault(FaultScope::Host(LEAF), 4000..5000);
    run.add_event(3100, Event::ManifestApplied { host: LEAF, version: 2 });
    run.add_event(5100, Event::ManifestApplied { host: LEAF, version: 1 });
    run.assert_violates(Rule::P7, "applied version=1 after a restart");
}

#[test]
fn p7_rejects_a_restarted_publisher_whose_timestamps_decrease() {
    let mut run = Fixture::new();
    run.alter_deliveries(LEAF_VIDEO, 4000..END_MS, |_, frame| frame.incarnation = 2);
    run.assert_passes();
    run.alter_deliveries(LEAF_VIDEO, 4000..END_MS, |_, frame| frame.timestamp_us -= 1_000_000);
    run.assert_violates(Rule::P7, "incarnation=2 starts at");
}

#[test]
fn p8_allows_ciphertext_but_no_delivery_at_a_host_that_never_subscribed() {
    let mut run = Fixture::new();
    run.add_host(3, "guest", false);
    run.add_event(4000, Event::MediaReceived { host: 3, track: VIDEO });
    run.assert_passes();
    run.alter_deliveries(LEAF_VIDEO, 4000..4040, |_, frame| frame.host = 3);
    run.assert_violates(Rule::P8, r#"host="guest""#);
}

#[test]
fn p8_rejects_ciphertext_in_another_session() {
    let mut run = Fixture::new();
    run.add_event(0, Event::SessionDeclared { session: 1, name: "other".into() });
    let declaration = HostDeclaration {
        host: 3,
        session: 1,
        name: "node".into(),
        relay_node: true,
        carries_media: true,
        uplink_limit_bps: 8_000_000,
    };
    run.add_event(0, Event::HostDeclared(Box::new(declaration)));
    run.assert_passes();
    run.add_event(4000, Event::MediaReceived { host: 3, track: VIDEO });
    run.assert_violates(Rule::P8, r#"host="node""#);
}

#[test]
fn p8_rejects_frames_that_continue_after_a_removal() {
    let mut run = Fixture::new();
    run.save_change(4000, 2, build_unsubscribe(1));
    run.assert_violates(Rule::P8, r#"host="leaf" track="publisher/video""#);
    run.remove_deliveries(LEAF_VIDEO, 4500..END_MS);
    run.assert_passes();
}

#[test]
fn p2_rejects_an_altered_keyframe_flag() {
    for captures_ms in [4000..4040, 4040..4080] {
        let mut run = Fixture::new();
        run.alter_deliveries(LEAF_VIDEO, captures_ms, |_, frame| frame.keyframe ^= true);
        run.assert_violates(Rule::P2, "was published with keyframe=");
    }
}
