//! Partitions, failed control links, replaced processes and removed hosts.

use std::ops::Range;

use trackmesh_checker::*;

use crate::fixture::*;

const BLANK_ID: u64 = 7;

/// Cuts `isolated` from the directors and from the other hosts.
fn add_partition(run: &mut Fixture, isolated: &[HostIndex], period_ms: Range<i64>) {
    let others = [PUBLISHER, RELAY, LEAF].into_iter().filter(|host| !isolated.contains(host));
    let links =
        others.flat_map(|peer| isolated.iter().map(move |&host| FaultScope::Link(host, peer)));
    let control_links = isolated.iter().map(|&host| FaultScope::ControlLink(host));
    run.add_fault_with_scopes(links.chain(control_links), period_ms);
}

/// A blank applies from 6 s. `LEAF` delivers the old process's frames without it until `end_ms`.
fn build_leaking_run(verdict: EditVerdict, end_ms: i64) -> Fixture {
    build_leaking_run_with_edit_time(verdict, 5500, end_ms)
}

fn build_leaking_run_with_edit_time(verdict: EditVerdict, edit_ms: i64, end_ms: i64) -> Fixture {
    let mut run = Fixture::new();
    run.add_edit(BLANK_ID, (edit_ms, 6000), EditEffect::RemovePayload, verdict);
    run.add_event(
        edit_ms + 100,
        Event::ExposedHostsListed { command: BLANK_ID as u32, hosts: [LEAF].into() },
    );
    for (host, start_ms) in [(RELAY, 6000), (LEAF, end_ms)] {
        run.alter_deliveries(Subscription { host, track: VIDEO }, start_ms..END_MS, |_, frame| {
            (frame.incarnation, frame.edit_ids, frame.payload) =
                (2, [BLANK_ID].into(), Payload::Empty);
        });
    }
    run
}

fn build_indeterminate() -> EditVerdict {
    EditVerdict::Indeterminate { target_timestamp_us: to_timestamp(6000) }
}

fn build_accepted() -> EditVerdict {
    EditVerdict::Accepted { target_timestamp_us: to_timestamp(6000) }
}

#[test]
fn an_accepted_edit_binds_an_isolated_host_and_an_indeterminate_one_does_not() {
    let [indeterminate, accepted] = [build_indeterminate(), build_accepted()].map(|verdict| {
        let mut run = build_leaking_run(verdict, 8000);
        add_partition(&mut run, &[LEAF], 4000..8000);
        run
    });
    indeterminate.assert_passes();
    accepted.assert_violates(Rule::P4, r#"host="leaf""#);
}

#[test]
fn an_indeterminate_edit_binds_an_isolated_host_that_it_does_not_name() {
    let [named, unnamed] = [LEAF, RELAY].map(|host| {
        let mut run = build_leaking_run(build_indeterminate(), 8000);
        add_partition(&mut run, &[LEAF], 4000..8000);
        let command = BLANK_ID as u32;
        run.add_event(6000, Event::ExposedHostsListed { command, hosts: [host].into() });
        run
    });
    named.assert_passes();
    unnamed.assert_violates(Rule::P4, r#"host="leaf""#);
}

#[test]
fn an_indeterminate_edit_binds_a_host_that_has_returned_or_hears_a_neighbor() {
    let mut run = build_leaking_run(build_indeterminate(), 10_000);
    add_partition(&mut run, &[LEAF], 4000..6500);
    run.assert_violates(Rule::P4, r#"host="leaf""#);

    let mut run = build_leaking_run(build_indeterminate(), 7000);
    run.add_fault(FaultScope::ControlLink(LEAF), 4000..8000);
    run.assert_violates(Rule::P4, r#"host="leaf""#);
}

#[test]
fn an_indeterminate_edit_binds_a_named_host_once_it_has_joined_a_restored_group() {
    for (verdict, outage_ms, joined_ms, is_violated) in [
        (build_indeterminate(), 4000..5000, 6600, false),
        (build_indeterminate(), 4000..5000, 6200, true),
        (build_accepted(), 4000..5000, 6600, true),
        // The verdict preceded the restore.
        (build_indeterminate(), 5800..5900, 6600, true),
    ] {
        let mut run = build_leaking_run(verdict, 6500);
        run.add_fault(FaultScope::Director, outage_ms.clone());
        let restore = Event::SessionRestored { session: 0, backup_version: 1, backup_age_us: 1000 };
        run.add_event(outage_ms.start, restore);
        run.add_event(joined_ms, Event::ManifestApplied { host: LEAF, version: 9 });
        let violations = run.build_report().violations;
        assert_eq!(violations.iter().any(|violation| violation.rule == Rule::P4), is_violated);
    }
}

#[test]
fn an_accepted_edit_binds_a_superseded_process() {
    let [mut indeterminate, accepted] = [build_indeterminate(), build_accepted()].map(|verdict| {
        let mut run = build_leaking_run(verdict, 6000);
        run.add_fault(FaultScope::Replacement(LEAF), 4000..8000);
        for Record { time_us, event } in Fixture::new().recording.records {
            if let Event::FrameDelivered(frame @ DeliveredFrame { host: LEAF, .. }) = event {
                run.recording.push(time_us, Event::SupersededFrameDelivered(frame));
            }
        }
        run
    });
    indeterminate.assert_passes();
    accepted.assert_violates(Rule::P4, r#"host="leaf""#);
    let unnamed = Event::ExposedHostsListed { command: BLANK_ID as u32, hosts: [].into() };
    indeterminate.add_event(6000, unnamed);
    indeterminate.assert_violates(Rule::P4, r#"host="leaf""#);
}

/// `LEAF` is connected, and delivers one frame without the blank, at 6,050 ms.
#[test]
fn only_a_named_host_may_deliver_a_superseded_publishers_frame_before_an_indeterminate_verdict() {
    for (verdict, edit_ms, named_host, is_superseded, is_violated) in [
        (build_indeterminate(), 6030, LEAF, true, false),
        (build_indeterminate(), 6010, LEAF, true, true),
        (build_indeterminate(), 6030, RELAY, true, true),
        (build_indeterminate(), 6030, LEAF, false, true),
        (build_accepted(), 6030, LEAF, true, true),
    ] {
        let mut run = build_leaking_run_with_edit_time(verdict, edit_ms, 6040);
        let command = BLANK_ID as u32;
        run.add_event(6200, Event::ExposedHostsListed { command, hosts: [named_host].into() });
        run.add_fault(FaultScope::Replacement(PUBLISHER), 4000..8000);
        // Both processes get the frame, and each assigns its own timestamp.
        let old_timestamp_us = to_timestamp(6000) + 1;
        let old_frame = PublishedFrame {
            track: VIDEO,
            frame: 150,
            timestamp_us: Some(old_timestamp_us),
            keyframe: true,
            payload_bytes: 5000,
        };
        run.add_event(6000, Event::SupersededFramePublished(old_frame));
        if is_superseded {
            run.alter_deliveries(LEAF_VIDEO, 6000..6040, |_, frame| {
                frame.timestamp_us = old_timestamp_us
            });
        }
        let violations = run.build_report().violations;
        assert_eq!(
            violations.iter().any(|violation| violation.rule == Rule::P4),
            is_violated,
            "verdict={verdict:?} edit_ms={edit_ms} named_host={named_host} is_superseded={is_superseded}"
        );
    }
}

#[test]
fn a_partition_excuses_only_the_isolated_hosts_until_they_are_replaced() {
    let mut run = Fixture::new();
    add_partition(&mut run, &[RELAY], 3000..9000);
    run.remove_deliveries(Subscription { host: RELAY, track: VIDEO }, 3000..9000);
    assert_eq!(run.build_report().faults.len(), 1);
    run.assert_passes();
    run.add_fault(FaultScope::Replacement(RELAY), 4000..9000);
    run.assert_violates(Rule::Gate, r#"host="relay" track="publisher/video" froze for 3000 ms"#);
    run.remove_deliveries(LEAF_VIDEO, 3000..9000);
    run.assert_violates(Rule::P3, r#"host="leaf""#);
}

#[test]
fn a_removal_is_due_while_the_publisher_has_a_neighbor_with_a_director() {
    let mut run = Fixture::new();
    run.save_change(3000, 2, build_unsubscribe(1));
    run.add_event(3000, Event::HostRemoved { change: 1, host: LEAF });
    run.add_event(100, Event::ManifestApplied { host: LEAF, version: 1 });
    run.add_fault(FaultScope::ControlLink(PUBLISHER), 2000..END_MS);
    run.assert_violates(Rule::P8, r#"host="leaf""#);
    run.add_event(0, Event::PeersUnreachable { host: RELAY, peer: PUBLISHER });
    run.assert_passes();
}

#[test]
fn the_partition_of_a_superseded_publisher_excuses_no_delivery_after_a_removal() {
    for (is_partition, delivered_until_ms, is_overdue) in
        [(true, 3000, false), (true, 8000, true), (false, 8000, true)]
    {
        let mut run = Fixture::new();
        run.save_change(3000, 2, build_unsubscribe(1));
        if is_partition {
            add_partition(&mut run, &[PUBLISHER, RELAY], 2500..8000);
        } else {
            run.add_fault(FaultScope::Link(PUBLISHER, RELAY), 2500..8000);
        }
        run.add_fault(FaultScope::Replacement(PUBLISHER), 3500..8000);
        run.remove_deliveries(LEAF_VIDEO, delivered_until_ms..END_MS);
        run.add_event(8100, Event::MediaReceived { host: LEAF, track: VIDEO });
        let violations = run.build_report().violations;
        let is_violated = violations.iter().any(|violation| violation.rule == Rule::P8);
        assert_eq!(
            is_violated, is_overdue,
            "is_partition={is_partition} delivered_until_ms={delivered_until_ms}"
        );
    }
}

#[test]
fn only_a_restarted_host_may_wait_for_the_directors() {
    let mut run = Fixture::new();
    run.add_fault(FaultScope::Host(LEAF), 3000..3300);
    run.add_fault(FaultScope::Director, 3200..8000);
    run.remove_deliveries(LEAF_VIDEO, 3000..9000);
    run.assert_violates(Rule::P5, r#"host="leaf""#);
    run.add_event(3300, Event::HostRestarted { host: LEAF });
    run.assert_passes();
}

#[test]
fn a_failed_link_excuses_a_freeze_only_if_no_third_host_may_relay() {
    let mut run = Fixture::new();
    run.criteria.recovery =
        Some(Recovery { time_ms: 2000, exclude_fault_period: false, allow_shedding: false });
    run.add_fault(FaultScope::Link(LEAF, PUBLISHER), 3000..7000);
    run.remove_deliveries(LEAF_VIDEO, 3000..7000);
    run.assert_violates(Rule::Gate, "froze for 4000 ms");
    run.add_fault(FaultScope::Link(LEAF, RELAY), 3000..7000);
    run.assert_passes();
}

#[test]
fn without_directors_only_a_member_of_the_route_must_bypass_a_failed_link() {
    let mut run = Fixture::new();
    run.criteria.recovery =
        Some(Recovery { time_ms: 2000, exclude_fault_period: false, allow_shedding: false });
    run.add_fault(FaultScope::Director, 2500..7000);
    run.add_fault(FaultScope::Link(LEAF, PUBLISHER), 3000..7000);
    run.remove_deliveries(LEAF_VIDEO, 3000..7000);
    run.assert_passes();
    let edges = [RELAY, LEAF].map(|child| RouteEdge { parent: PUBLISHER, child }).into();
    let routes = vec![ObservedRoute { track: VIDEO, edges }];
    run.add_plan(2400, PlanObservation { routes, ..Default::default() });
    run.assert_violates(Rule::P5, "froze for 4000 ms");
}
