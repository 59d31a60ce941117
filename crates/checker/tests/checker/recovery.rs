//! Which faults delay the propagation of a change, and the checks after the last fault.

use trackmesh_checker::*;

use crate::fixture::*;

/// `LEAF` unsubscribes at 3 s, but keeps receiving and never applies that version.
fn build_run_without_propagation() -> Fixture {
    let mut run = Fixture::new();
    run.save_change(3000, 2, build_unsubscribe(1));
    run.add_event(100, Event::ManifestApplied { host: LEAF, version: 1 });
    run
}

#[track_caller]
fn assert_propagation_is_overdue(run: &Fixture) {
    run.assert_violates(Rule::P1, "stopped at version=1");
    run.assert_violates(Rule::P8, r#"host="leaf""#);
}

#[test]
fn only_a_fault_of_the_host_itself_delays_its_updates() {
    let mut run = build_run_without_propagation();
    for scope in [FaultScope::Network, FaultScope::Host(RELAY), FaultScope::DirectorLink(RELAY)] {
        run.add_fault(scope, 2000..END_MS);
    }
    assert_propagation_is_overdue(&run);
    run.add_fault(FaultScope::DirectorLink(LEAF), 2000..END_MS);
    run.add_fault(FaultScope::DirectorLink(PUBLISHER), 2000..END_MS);
    run.assert_passes();
}

#[test]
fn a_director_fault_delays_updates_only_while_a_quorum_is_not_shown() {
    for (start_ms, is_overdue) in [(2500, true), (3500, false), (7000, true)] {
        let mut run = build_run_without_propagation();
        run.add_fault(FaultScope::Director, start_ms..END_MS);
        if is_overdue {
            assert_propagation_is_overdue(&run);
        } else {
            run.assert_passes();
        }
    }
}

/// The session must have recovered at 8 s.
fn build_recovering_run() -> Fixture {
    let mut run = Fixture::new();
    run.criteria.recovery =
        Some(Recovery { time_ms: 2000, exclude_fault_period: true, allow_shedding: false });
    run.criteria.exclude_shed = true;
    run.add_fault(FaultScope::Network, 3000..6000);
    run.remove_deliveries(LEAF_VIDEO, 3000..8000);
    run.assert_passes();
    run
}

#[test]
fn recovery_rejects_a_host_that_stays_out_of_the_plan() {
    let mut run = build_recovering_run();
    run.add_plan(4000, PlanObservation { unrouted_hosts: vec![LEAF], ..Default::default() });
    run.assert_violates(Rule::Recovery, r#"host="leaf" stayed out of the plan"#);
    run.add_plan(9000, PlanObservation::default());
    run.assert_passes();
}

#[test]
fn recovery_rejects_a_failed_host_that_stays_in_the_plan() {
    let mut run = Fixture::new();
    run.criteria.recovery =
        Some(Recovery { time_ms: 2000, exclude_fault_period: true, allow_shedding: false });
    run.add_plan(1000, PlanObservation::default());
    run.add_fault(FaultScope::Host(RELAY), 3000..6000);
    run.add_plan(6500, PlanObservation::default());
    run.assert_violates(Rule::Recovery, r#"host="relay" stayed in the plan"#);
    run.add_plan(4000, PlanObservation { unrouted_hosts: vec![RELAY], ..Default::default() });
    run.assert_passes();
}

#[test]
fn recovery_rejects_a_failed_host_that_stays_in_the_plan_as_a_publisher() {
    let mut run = Fixture::new();
    run.criteria.recovery =
        Some(Recovery { time_ms: 2000, exclude_fault_period: true, allow_shedding: false });
    let observe_publishers =
        |hosts: &[HostIndex]| Event::ActivePublishersObserved { session: 0, hosts: hosts.into() };
    run.add_plan(1000, PlanObservation { unrouted_hosts: vec![PUBLISHER], ..Default::default() });
    run.add_event(1000, observe_publishers(&[PUBLISHER]));
    run.add_fault(FaultScope::Host(PUBLISHER), 3000..6000);
    run.add_event(5500, observe_publishers(&[]));
    run.assert_violates(Rule::Recovery, "stayed in the plan");
    run.add_event(4000, observe_publishers(&[]));
    run.assert_passes();
}

#[test]
fn recovery_expects_no_removal_after_one_fault_with_several_victims() {
    let mut run = Fixture::new();
    run.criteria.recovery =
        Some(Recovery { time_ms: 2000, exclude_fault_period: true, allow_shedding: false });
    run.add_plan(1000, PlanObservation::default());
    for host in [RELAY, LEAF] {
        let fault = Fault { fault: 0, description: "cut".into(), scope: FaultScope::Host(host) };
        run.add_event(3000, Event::FaultStarted(fault.into()));
    }
    run.add_event(6000, Event::FaultEnded { fault: 0 });
    run.assert_passes();
}

#[test]
fn recovery_rejects_a_later_freeze() {
    let mut run = build_recovering_run();
    run.remove_deliveries(LEAF_VIDEO, 8000..8600);
    run.assert_violates(Rule::Recovery, "froze for 600 ms");
}

#[test]
fn recovery_rejects_lasting_shedding_and_unanswered_requests() {
    let mut run = build_recovering_run();
    run.add_plan(4000, PlanObservation { shed: vec![LEAF_AUDIO], ..Default::default() });
    run.submit_change(4000, build_empty_change(1), ChangeOutcome::Unknown);
    run.add_edit(1, (4000, 4500), EditEffect::Annotate, EditVerdict::Pending);
    for expected_text in ["stayed shed", "never answered", "no final verdict"] {
        run.assert_violates(Rule::Recovery, expected_text);
    }
}

/// One video subscription takes about 4.4% of the fixture's uplinks.
#[test]
fn only_video_that_is_shed_from_loaded_uplinks_is_excluded() {
    for (subscription, min_ratio, is_excluded) in
        [(LEAF_VIDEO, 0.04, true), (LEAF_VIDEO, 0.06, false), (LEAF_AUDIO, 0.04, false)]
    {
        let mut run = build_recovering_run();
        run.criteria.min_demand_ratio_after_shedding = Some(min_ratio);
        run.add_plan(9000, PlanObservation { shed: vec![subscription], ..Default::default() });
        run.add_plan(10_000, PlanObservation::default());
        run.remove_deliveries(subscription, 9000..10_000);
        if is_excluded {
            run.assert_passes();
        } else {
            run.assert_violates(Rule::Recovery, "froze for 1000 ms");
        }
    }
}

#[test]
fn recovery_requires_a_period_without_faults() {
    let mut run = build_recovering_run();
    run.add_fault(FaultScope::Network, 8000..9000);
    run.assert_violates(Rule::Recording, "recovery.time_ms=2000");
}

#[test]
fn recovery_rejects_a_lasting_loss_of_uplink_or_peers() {
    let mut run = build_recovering_run();
    let build_event = |uplink_estimate_bps, reachable_peer_count| Event::HostReported {
        host: LEAF,
        uplink_estimate_bps,
        reachable_peer_count,
    };
    run.add_event(1000, build_event(8000, 2));
    run.add_event(9000, build_event(500, 2));
    run.add_event(10_000, build_event(8000, 1));
    run.assert_violates(Rule::Recovery, "did not return to uplink_estimate_bps=8000");
    run.add_event(11_000, build_event(8000, 2));
    run.assert_passes();
}

#[test]
fn an_indeterminate_verdict_binds_the_earlier_frames_of_survivors_only() {
    let mut run = Fixture::new();
    let verdict = EditVerdict::Indeterminate { target_timestamp_us: to_timestamp(4000) };
    run.add_edit(1, (6000, 4000), EditEffect::Annotate, verdict);
    run.apply_edit(1, 4200..END_MS);
    run.add_fault(FaultScope::Host(RELAY), 4500..5000);
    run.assert_violates(Rule::P4, r#"host="leaf""#);
    run.add_fault(FaultScope::Host(LEAF), 4500..5000);
    run.add_event(6100, Event::ExposedHostsListed { command: 1, hosts: [RELAY].into() });
    run.assert_violates(Rule::P4, r#"host="leaf""#);
    run.add_event(6200, Event::ExposedHostsListed { command: 1, hosts: [RELAY, LEAF].into() });
    run.assert_passes();
}

/// `LEAF` unsubscribes at 2980 ms and subscribes again at 3000 ms. The frame of 3000 ms is still in
/// flight when that is saved. The directors are down from `outage_start_ms` until 6000 ms.
fn build_resubscription_before_outage(outage_start_ms: i64) -> Fixture {
    let mut run = Fixture::new();
    run.criteria.recovery =
        Some(Recovery { time_ms: 4000, exclude_fault_period: false, allow_shedding: false });
    run.save_change(2980, 2, build_unsubscribe(1));
    run.save_change(3000, 3, build_subscribe(2));
    run.add_event(3020, Event::ManifestApplied { host: PUBLISHER, version: 3 });
    run.add_fault(FaultScope::Director, outage_start_ms..6000);
    run
}

#[test]
fn a_frame_of_the_previous_subscription_does_not_show_that_the_next_one_was_routed() {
    let mut run = build_resubscription_before_outage(3015);
    run.remove_deliveries(LEAF_VIDEO, 3040..8000);
    run.assert_passes();
}

#[test]
fn a_director_outage_may_begin_while_the_reply_to_a_subscription_is_in_transit() {
    let mut run = build_resubscription_before_outage(3001);
    run.remove_deliveries(LEAF_VIDEO, 3040..8000);
    run.assert_passes();
}

#[test]
fn a_director_outage_excuses_only_the_start_of_a_subscription_that_was_just_saved() {
    for (outage_start_ms, missed_ms, expected_text) in [
        // The subscription had started.
        (3015, 3080..8000, "froze for 4000 ms"),
        // It starts too long after the outage.
        (3015, 3040..10_200, "froze for 2200 ms"),
        // The directors saved it although the fault had begun.
        (2999, 3040..8000, "froze for 3960 ms"),
        // The directors had the whole grace period to route it.
        (4100, 3040..8000, "froze for 4000 ms"),
    ] {
        let mut run = build_resubscription_before_outage(outage_start_ms);
        run.remove_deliveries(LEAF_VIDEO, missed_ms);
        run.assert_violates(Rule::Gate, expected_text);
    }
}

#[test]
fn a_director_outage_excuses_a_route_only_if_the_publishers_connection_has_lost_it() {
    for (cut_ms, outage_start_ms, missed_ms, passes) in [
        (3900..6000, 4300, 3000..8000, true),
        // The connection worked.
        (2100..2200, 4300, 3000..8000, false),
        // The directors had the whole grace period to reach the publisher through a peer.
        (3900..6000, 5100, 3000..8000, false),
        // The route had arrived.
        (3900..6000, 4300, 4200..8000, false),
    ] {
        let mut run = Fixture::new();
        run.criteria.recovery =
            Some(Recovery { time_ms: 4000, exclude_fault_period: false, allow_shedding: true });
        run.criteria.exclude_shed = true;
        run.add_plan(3000, PlanObservation { shed: vec![LEAF_VIDEO], ..Default::default() });
        run.add_plan(4000, PlanObservation::default());
        run.add_fault(FaultScope::ControlLink(PUBLISHER), cut_ms);
        run.add_fault(FaultScope::Director, outage_start_ms..6000);
        run.remove_deliveries(LEAF_VIDEO, missed_ms.clone());
        assert_eq!(run.build_report().passed, passes, "missed_ms={missed_ms:?}");
    }
}

#[test]
fn a_route_that_was_never_withdrawn_must_continue_through_a_director_outage() {
    let mut run = build_resubscription_before_outage(3015);
    run.recording.records.retain(|record| !matches!(record.event, Event::ManifestApplied { .. }));
    run.add_event(6100, Event::ManifestApplied { host: PUBLISHER, version: 3 });
    run.remove_deliveries(LEAF_VIDEO, 3280..8000);
    run.assert_violates(Rule::P5, "froze for 4000 ms");
}

#[test]
fn a_dormant_shortfall_excludes_only_video_and_only_if_shedding_is_allowed() {
    for (subscription, allow_shedding, is_excluded) in
        [(LEAF_VIDEO, true, true), (LEAF_VIDEO, false, false), (LEAF_AUDIO, true, false)]
    {
        let mut run = build_recovering_run();
        run.criteria.recovery.as_mut().unwrap().allow_shedding = allow_shedding;
        for (time_ms, subscriptions) in [(9000, vec![subscription]), (10_000, vec![])] {
            let subscriptions = subscriptions.into();
            run.add_event(time_ms, Event::DormantShortfallsObserved { session: 0, subscriptions });
        }
        run.remove_deliveries(subscription, 9000..10_000);
        if is_excluded {
            run.assert_passes();
        } else {
            run.assert_violates(Rule::Recovery, "froze for 1000 ms");
        }
    }
}
