use std::sync::Arc;

use serde_json::json;
use trackmesh_protocol::codec::{decode, encode_stored};
use trackmesh_protocol::ids::StreamId;
use trackmesh_protocol::measurement::EncoderState;

use super::*;

#[test]
fn restarted_publisher_or_subscriber_has_routes_within_500_ms() {
    for (index, downtime_ms) in [(0, 10), (0, 100), (0, 8000), (1, 10), (1, 100), (1, 8000)] {
        let mut cluster = Cluster::new(8);
        cluster.crash_host(index);
        cluster.advance_ms(downtime_ms);
        cluster.start_host(index);
        cluster.advance_ms(500);
        assert_eq!(
            cluster.count_served_subscriptions(),
            7,
            "index={index} downtime_ms={downtime_ms}"
        );
    }
}

#[test]
fn delta_from_an_older_manifest_commits_and_later_changes_share_one_run() {
    let mut cluster = Cluster::new(4);
    let plan_version = cluster.replica.get_session().plan.version;
    cluster.replica.change_manifest(create_subscribe_operations());
    let job = cluster.poll_plan_job().unwrap();
    cluster.replica.change_manifest(json!([{"op": "remove_host", "host": "h1"}]));
    cluster
        .replica
        .change_manifest(json!([{"op": "subscribe", "host": "h2", "track": "h3/audio"}]));
    assert!(cluster.poll_plan_job().is_none());
    cluster.leader.handle_plan_outcome(cluster.now, job.run()).unwrap();
    cluster.advance_ms(2 * STEP_MS);
    let session = cluster.replica.get_session();
    assert_eq!(session.plan.version, plan_version + 2);
    assert_eq!(session.plan.manifest_version, session.manifest.version);
    cluster.advance_ms(500);
    assert_eq!(cluster.count_served_subscriptions(), 3);
}

/// Returns the session after `operations`, which the cluster's own state does not apply.
fn preview_session(cluster: &mut Cluster, operations: serde_json::Value) -> Arc<Session> {
    let committed = cluster.replica.state.clone();
    cluster.replica.change_manifest(operations);
    let session = cluster.replica.get_session().clone();
    cluster.replica.state = committed;
    session.into()
}

#[test]
fn an_uncommitted_change_is_planned_at_once_and_not_again_when_it_commits() {
    let mut cluster = Cluster::new(4);
    let operations = json!([{"op": "subscribe", "host": "h2", "track": "h3/audio"}]);
    let uncommitted = preview_session(&mut cluster, operations.clone());
    cluster.leader.handle_uncommitted_change(cluster.now, uncommitted.clone());
    let job = cluster.poll_plan_job().unwrap();
    cluster.leader.handle_plan_outcome(cluster.now, job.run()).unwrap();
    cluster.replica.change_manifest(operations);
    cluster.run_leader();
    assert_eq!(cluster.replica.get_session().plan.manifest_version, uncommitted.manifest.version);
    assert_eq!(cluster.count_served_subscriptions(), 4);
    cluster.leader.handle_uncommitted_change(cluster.now, uncommitted);
    assert!(cluster.poll_plan_job().is_none());
}

#[test]
fn a_change_of_the_hosts_is_planned_only_when_it_commits() {
    let mut cluster = Cluster::new(4);
    let operations = json!([{"op": "remove_host", "host": "h1"}]);
    let uncommitted = preview_session(&mut cluster, operations.clone());
    cluster.leader.handle_uncommitted_change(cluster.now, uncommitted);
    assert!(cluster.poll_plan_job().is_none());
    cluster.replica.change_manifest(operations);
    assert!(cluster.poll_plan_job().is_some());
}

#[test]
fn route_retires_soon_after_its_publisher_adopts_the_successor() {
    let has_previous_route = |cluster: &Cluster| {
        cluster
            .replica
            .get_session()
            .plan
            .streams
            .values()
            .any(|routes| !routes.previous.is_empty())
    };
    let mut cluster = Cluster::new(4);
    cluster.get_host(0).has_director_link = false;
    cluster
        .replica
        .change_manifest(json!([{"op": "unsubscribe", "host": "h1", "track": "h0/video"}]));
    cluster.advance_ms(10_000);
    cluster.get_host(0).has_director_link = true;
    cluster.advance_ms(200);
    assert!(has_previous_route(&cluster));
    cluster.advance_ms(300);
    assert!(!has_previous_route(&cluster));
}

#[test]
fn a_down_host_does_not_delay_the_retirement_of_its_routes() {
    for index in 1..8 {
        let mut cluster = Cluster::new(8);
        cluster.crash_host(index);
        let transition_steps = (0..300).filter(|_| {
            cluster.advance_ms(STEP_MS);
            cluster
                .replica
                .get_session()
                .plan
                .iter_previous_routes()
                .any(|route| route.get_planned_nodes().len() == 8)
        });
        let transition_ms = transition_steps.count() as u64 * STEP_MS;
        assert!((1..400).contains(&transition_ms), "index={index}: transition_ms={transition_ms}");
    }
}

#[test]
fn a_restarted_host_is_not_shed_while_it_opens_a_long_link() {
    for (round_trip_us, is_shed) in [(30_000, true), (250_000, false)] {
        let mut cluster = Cluster::new(4);
        cluster.hosts.values_mut().for_each(|host| host.round_trip_us = round_trip_us);
        for index in [1, 2] {
            cluster.get_host(index).downlink_estimate_bps = Some(1_000_000_000);
        }
        cluster.crash_host(3);
        cluster.advance_ms(5000);
        cluster.replica.change_manifest(json!([
            {"op": "unsubscribe", "host": "h1", "track": "h0/video"},
            {"op": "unsubscribe", "host": "h2", "track": "h0/video"},
        ]));
        cluster.start_host(3);
        cluster.cut_link(0, 3);
        cluster.advance_ms(900);
        let state = cluster.replica.get_session().plan.degradations[0].state;
        assert_eq!(state == trackmesh_protocol::plan::DegradationState::Shed, is_shed);
        cluster.hosts.values_mut().for_each(|host| host.blocked_peers.clear());
        cluster.advance_ms(100);
        assert_eq!(cluster.count_served_subscriptions(), 1);
    }
}

#[test]
fn lost_proposals_are_repeated() {
    let mut cluster = Cluster::new(4);
    cluster.drops_proposals = true;
    cluster
        .replica
        .change_manifest(json!([{"op": "unsubscribe", "host": "h1", "track": "h0/video"}]));
    cluster.crash_host(3);
    cluster.advance_ms(500);
    cluster.drops_proposals = false;
    cluster.advance_ms(1000);
    assert_eq!(cluster.list_hosts(MemberStatus::Down), [3]);
    assert_eq!(cluster.count_served_subscriptions(), 1);
}

#[test]
fn session_with_a_failure_is_planned_before_one_with_an_earlier_change() {
    let mut cluster = Cluster::new(3);
    cluster.replica.apply_action(Action::CreateSession { session: "other".into() }).unwrap();
    cluster.send_report(1, HostReport::Left(Default::default()));
    let Some(LeaderOutput::Propose(action)) = cluster.leader.poll_output() else {
        panic!("no proposal")
    };
    cluster.replica.apply_action(action).unwrap();
    cluster.now += Duration::from_millis(1);
    let session_ids = [(); 2].map(|()| cluster.poll_plan_job().unwrap().session.id);
    assert_eq!(session_ids, [SESSION_ID, SessionId(1)]);
}

/// Returns the order of planning, when host 0 reports `uplink_bps` `delay_ms` after a change of
/// another session that has got no planner worker.
fn list_planned_sessions(uplink_bps: u64, delay_ms: u64) -> [SessionId; 2] {
    let mut cluster = Cluster::new(3);
    cluster.replica.apply_action(Action::CreateSession { session: "other".into() }).unwrap();
    cluster.leader.synchronize_state(cluster.now, &cluster.replica.state);
    cluster.now += Duration::from_millis(delay_ms);
    let host = cluster.get_host(0);
    (host.uplink_estimate_bps, host.report_at) = (uplink_bps, MonotonicTime::MIN);
    cluster.run_hosts();
    [(); 2].map(|()| cluster.poll_plan_job().unwrap().session.id)
}

fn create_cluster_with_one_subscriber(host_count: u32) -> Cluster {
    let mut cluster = Cluster::new(host_count);
    let unsubscribe =
        |index| json!({"op": "unsubscribe", "host": format!("h{index}"), "track": "h0/video"});
    cluster.replica.change_manifest((2..host_count).map(unsubscribe).collect());
    cluster.advance_ms(5000);
    cluster
}

fn get_load_bps(cluster: &Cluster, index: u32) -> u64 {
    let loads = trackmesh_planner::compute_host_loads(&cluster.replica.get_session().plan);
    loads[&HostId(index)].planned_bps + loads[&HostId(index)].reserve_bps
}

/// Reports a measured uplink, which is its own limit. Returns whether that starts a run at once.
fn report_measured_uplink(cluster: &mut Cluster, index: u32, uplink_bps: u64) -> bool {
    let host = cluster.get_host(index);
    (host.uplink_limit_bps, host.uplink_estimate_bps) = (uplink_bps, uplink_bps);
    host.report_at = MonotonicTime::MIN;
    let run_count = cluster.planner_run_count;
    cluster.advance_ms(STEP_MS);
    cluster.planner_run_count > run_count
}

#[test]
fn estimates_that_carry_their_load_share_a_run_or_start_none_in_a_large_session() {
    for (host_count, step_bps, expected_count) in [(16, 2_000, 0), (16, 50_000, 1), (15, 2_000, 20)]
    {
        let mut cluster = create_cluster_with_one_subscriber(host_count);
        let run_count = cluster.planner_run_count;
        for step in 1..=20 {
            report_measured_uplink(&mut cluster, step % 4, 10_000_000 + u64::from(step) * step_bps);
        }
        cluster.advance_ms(10_000);
        assert_eq!(cluster.planner_run_count - run_count, expected_count, "step_bps={step_bps}");
    }
}

#[test]
fn an_estimate_is_planned_at_once_if_its_budget_is_exceeded_or_a_subscription_is_degraded() {
    let mut cluster = create_cluster_with_one_subscriber(16);
    let load_bps = get_load_bps(&cluster, 0);
    // The budget equals the load near 105%. The second and the last step are below 4%.
    let steps = [(107, false, 1), (103, true, 0), (50, true, 0), (103, true, 0), (107, true, 1)];
    for (percent, is_immediate, served_count) in steps {
        let has_run = report_measured_uplink(&mut cluster, 0, load_bps * percent / 100);
        cluster.advance_ms(3000);
        let result = (has_run, cluster.count_served_subscriptions());
        assert_eq!(result, (is_immediate, served_count), "percent={percent}");
    }
}

#[test]
fn only_an_estimate_below_the_planned_load_is_planned_before_a_change() {
    assert_eq!(list_planned_sessions(10_000, 1), [SESSION_ID, SessionId(1)]);
    assert_eq!(list_planned_sessions(9_000_000, 1), [SessionId(1), SESSION_ID]);
}

#[test]
fn a_change_that_has_waited_is_planned_before_a_later_failure() {
    assert_eq!(list_planned_sessions(10_000, 101), [SessionId(1), SESSION_ID]);
}

#[test]
fn planner_sees_an_outage_that_only_one_end_reports_only_after_one_second() {
    let mut cluster = Cluster::new(4);
    let get_measurement = |cluster: &Cluster| {
        (*cluster.leader.get_measurements(cluster.now, SESSION_ID)[&HostId(1)]).clone()
    };
    let mut measurement = get_measurement(&cluster);
    measurement.links.get_mut(&HostId(0)).unwrap().reachable = false;
    for (step_ms, is_reachable) in [(300, true), (699, true), (1, false)] {
        cluster.send_report(1, HostReport::Measurement(measurement.clone()));
        cluster.now += Duration::from_millis(step_ms);
        assert_eq!(get_measurement(&cluster).links[&HostId(0)].reachable, is_reachable);
    }
}

#[test]
fn outage_between_two_otherwise_connected_hosts_is_visible_from_200_ms_on() {
    let mut cluster = Cluster::new(6);
    let get_measurement = |cluster: &Cluster, index| {
        (*cluster.leader.get_measurements(cluster.now, SESSION_ID)[&HostId(index)]).clone()
    };
    let report_outage = |cluster: &mut Cluster, index, peer| {
        let mut measurement = get_measurement(cluster, index);
        measurement.links.get_mut(&HostId(peer)).unwrap().reachable = false;
        cluster.send_report(index, HostReport::Measurement(measurement));
    };
    report_outage(&mut cluster, 0, 1);
    report_outage(&mut cluster, 1, 0);
    for (step_ms, is_reachable) in [(199, true), (1, false), (300, false)] {
        cluster.now += Duration::from_millis(step_ms);
        assert_eq!(get_measurement(&cluster, 1).links[&HostId(0)].reachable, is_reachable);
    }
    report_outage(&mut cluster, 2, 0);
    assert!(!get_measurement(&cluster, 1).links[&HostId(0)].reachable);
}

/// Lists the parent and the child of each planned edge.
fn list_edges(cluster: &Cluster) -> Vec<(u32, u32)> {
    let routes = cluster.replica.get_session().plan.streams.values().map(|routes| &routes.current);
    let edges = routes.flat_map(|route| {
        let nodes = route.get_planned_nodes().iter();
        nodes.filter_map(|node| Some((route.get_node(node.parent?).host.0, node.host.0)))
    });
    edges.collect()
}

/// Cuts the links between two pairs of hosts, and returns the pairs. One link is an edge of the publisher.
fn cut_groups(cluster: &mut Cluster) -> [[u32; 2]; 2] {
    let edges = list_edges(cluster);
    let child = edges.iter().find(|(parent, _)| *parent == 0).unwrap().1;
    let others = Vec::from_iter((1..8).filter(|index| *index != child));
    let groups = [[0, others[0]], [child, others[1]]];
    for (first, second) in groups[0].iter().flat_map(|first| groups[1].map(|it| (*first, it))) {
        cluster.cut_link(first, second);
    }
    groups
}

#[test]
fn edges_leave_a_cut_between_two_groups_within_250_ms() {
    let mut cluster = Cluster::new(8);
    let [first_group, second_group] = cut_groups(&mut cluster);
    let has_crossing_edge = |cluster: &Cluster| {
        list_edges(cluster).iter().any(|(parent, child)| {
            [(parent, child), (child, parent)]
                .iter()
                .any(|(first, second)| first_group.contains(first) && second_group.contains(second))
        })
    };
    cluster.advance_ms(190);
    assert!(has_crossing_edge(&cluster));
    cluster.advance_ms(60);
    assert!(!has_crossing_edge(&cluster));
    assert_eq!(
        (cluster.list_hosts(MemberStatus::Down), cluster.count_served_subscriptions()),
        (vec![], 7)
    );
}

#[test]
fn a_cut_includes_a_later_outage_only_between_two_of_its_hosts() {
    for (delay_ms, peer, is_reachable) in [(300, 3, false), (300, 4, true), (1100, 3, true)] {
        let mut cluster = Cluster::new(8);
        cluster.cut_link(0, 1);
        cluster.cut_link(2, 3);
        cluster.advance_ms(delay_ms);
        cluster.get_host(0).blocked_peers.push(HostId(peer));
        cluster.advance_ms(STEP_MS);
        let measurement = &cluster.leader.get_measurements(cluster.now, SESSION_ID)[&HostId(0)];
        let link = measurement.links[&HostId(peer)];
        assert_eq!(link.reachable, is_reachable, "delay_ms={delay_ms} peer={peer}");
    }
}

#[test]
fn brief_cuts_and_outages_of_all_links_start_no_early_run() {
    let mut cluster = Cluster::new(8);
    let expected_count = cluster.planner_run_count;
    for _ in 0..4 {
        cut_groups(&mut cluster);
        cluster.advance_ms(190);
        cluster.hosts.values_mut().for_each(|host| host.blocked_peers.clear());
        cluster.advance_ms(50);
    }
    assert_eq!(cluster.planner_run_count, expected_count);

    cluster.advance_ms(5000);
    let expected_count = cluster.planner_run_count;
    cluster.hosts.values_mut().for_each(|host| host.partition = None);
    cluster.advance_ms(900);
    assert_eq!(cluster.planner_run_count, expected_count);
}

/// A failed host's children report it first, and its other peers about 600 ms later.
#[test]
fn planner_sees_outages_of_several_links_to_one_host_only_after_one_second() {
    let mut cluster = Cluster::new(6);
    let get_measurement = |cluster: &Cluster, index| {
        (*cluster.leader.get_measurements(cluster.now, SESSION_ID)[&HostId(index)]).clone()
    };
    for index in [1, 2] {
        let mut measurement = get_measurement(&cluster, index);
        measurement.links.get_mut(&HostId(0)).unwrap().reachable = false;
        cluster.send_report(index, HostReport::Measurement(measurement));
    }
    for (step_ms, is_reachable) in [(999, true), (1, false)] {
        cluster.now += Duration::from_millis(step_ms);
        assert_eq!(get_measurement(&cluster, 1).links[&HostId(0)].reachable, is_reachable);
    }
}

#[test]
fn a_rendition_is_planned_as_soon_as_only_its_encoder_sends() {
    let mut cluster = Cluster::new(3);
    cluster.replica.change_manifest(json!([{"op": "update_track", "track": "h0/video",
        "bitrate_bps": 1_000_000, "renditions": [{"name": "low", "bitrate_bps": 200_000}]}]));
    cluster.advance_ms(1000);
    let track = cluster.replica.get_session().manifest.find_track("h0/video").unwrap();
    let stream = StreamId { track, rendition: 1 };
    let mut measurement =
        (*cluster.leader.get_measurements(cluster.now, SESSION_ID)[&HostId(0)]).clone();
    measurement.encoders.insert(stream, EncoderState::Sending);
    cluster.get_host(0).has_director_link = false;
    cluster.send_report(0, HostReport::Measurement(measurement));
    cluster.advance_ms(2 * STEP_MS);
    assert_eq!(cluster.replica.get_session().plan.streams[&stream].current.nodes.len(), 3);
}

#[test]
fn session_that_floods_changes_gets_20_runs_a_second_and_its_last_change_is_planned() {
    let mut cluster = Cluster::new(3);
    let [early_count, late_count] = [(); 2].map(|()| {
        for _ in 0..500 {
            cluster.replica.change_manifest(create_subscribe_operations());
            cluster.advance_ms(STEP_MS);
        }
        cluster.planner_run_count
    });
    assert_eq!(late_count - early_count, 5 * 20);
    cluster
        .replica
        .change_manifest(json!([{"op": "subscribe", "host": "h2", "track": "h1/video"}]));
    cluster.advance_ms(60);
    let session = cluster.replica.get_session();
    assert_eq!(session.plan.manifest_version, session.manifest.version);
}

#[test]
fn plan_survives_a_snapshot() {
    let mut cluster = Cluster::new(4);
    cluster.crash_host(3);
    cluster.advance_ms(500);
    let plan = &cluster.replica.get_session().plan;
    assert!(!plan.streams.is_empty() && !plan.degradations.is_empty());
    let restored: DirectorState = decode(&encode_stored(&cluster.replica.state)).unwrap();
    assert_eq!(&restored.get_session(SESSION_ID).unwrap().plan, plan);
}

#[test]
fn joining_host_waits_for_a_connecting_relay_node_until_its_timeout() {
    let mut cluster = Cluster::new(3);
    cluster.replica.change_manifest(json!([
        {"op": "add_host", "host": "h3"},
        {"op": "add_host", "host": "h4", "role": "relay"},
        {"op": "subscribe", "host": "h3", "track": "h0/video"},
    ]));
    for index in [3, 4] {
        cluster.replica.invite_host(index);
        cluster.start_host(index);
    }
    cluster.get_host(4).has_director_link = false;
    cluster.advance_ms(300);
    assert_eq!(cluster.count_served_subscriptions(), 2);
    cluster.advance_ms(200);
    assert_eq!(cluster.count_served_subscriptions(), 3);
}

#[test]
fn unconfirmed_uplink_estimate_moves_load_but_sheds_nothing() {
    let mut cluster = Cluster::new(8);
    let find_relay = |cluster: &Cluster, required: Option<HostId>| {
        let route = &cluster.replica.get_session().plan.streams.values().next().unwrap().current;
        let mut parents = route
            .nodes
            .iter()
            .filter_map(|node| node.parent.filter(|index| *index > 0))
            .map(|index| route.get_node(index).host);
        parents.find(|host| required.is_none_or(|other| other == *host))
    };
    cluster.get_host(0).unconfirmed_uplink_bps = Some(10_000);
    cluster.advance_ms(3000);
    assert_eq!(cluster.count_served_subscriptions(), 7);

    cluster.get_host(0).unconfirmed_uplink_bps = None;
    cluster.advance_ms(3000);
    let relay = find_relay(&cluster, None).unwrap();
    cluster.get_host(relay.0).unconfirmed_uplink_bps = Some(10_000);
    cluster.advance_ms(3000);
    assert_eq!(
        (find_relay(&cluster, Some(relay)), cluster.count_served_subscriptions()),
        (None, 7)
    );

    cluster.get_host(0).uplink_estimate_bps = 10_000;
    cluster.advance_ms(3000);
    assert_eq!(cluster.count_served_subscriptions(), 0);
}

#[test]
fn new_leader_keeps_the_plan_for_the_last_measurement_of_a_silent_host() {
    type Change = fn(&mut HostMeasurement, StreamId);
    let changes: [(u32, Change); 3] = [
        (1, |report, _| report.downlink_estimate_bps = Some(100_000)),
        (1, |report, _| {
            (report.downlink_estimate_bps, report.downlink_reserve_bps) =
                (Some(2_000_000), 1_500_000)
        }),
        (0, |report, stream| _ = report.encoders.insert(stream, EncoderState::Sending)),
    ];
    for (case_index, (index, change_measurement)) in changes.into_iter().enumerate() {
        let mut cluster = Cluster::new(4);
        cluster.replica.change_manifest(json!([{"op": "update_track", "track": "h0/video",
            "bitrate_bps": 1_000_000, "renditions": [{"name": "low", "bitrate_bps": 200_000}]}]));
        cluster.advance_ms(1000);
        let track = cluster.replica.get_session().manifest.find_track("h0/video").unwrap();
        let mut measurement =
            (*cluster.leader.get_measurements(cluster.now, SESSION_ID)[&HostId(index)]).clone();
        change_measurement(&mut measurement, StreamId { track, rendition: 1 });
        cluster.get_host(index).has_director_link = false;
        cluster.send_report(index, HostReport::Measurement(measurement));
        cluster.advance_ms(3000);
        let expected = cluster.replica.get_session().plan.clone();
        assert!(!expected.degradations.is_empty(), "case_index={case_index}");
        cluster.replace_leader();
        cluster.advance_ms(5000);
        assert_eq!(cluster.replica.get_session().plan, expected, "case_index={case_index}");
    }
}

#[test]
fn a_panic_of_the_planner_is_reported_and_the_fallback_serves_the_change() {
    let mut cluster = Cluster::new(4);
    cluster.replica.change_manifest(create_subscribe_operations());
    let outcome = cluster.poll_plan_job().unwrap().run_with_fallback(|_| panic!("defect"));
    let error = cluster.leader.handle_plan_outcome(cluster.now, outcome).unwrap_err();
    assert_eq!(error.to_string(), "the planner panicked: defect");
    cluster.run_leader();
    assert_eq!(cluster.count_served_subscriptions(), 4);
}

#[test]
fn failed_runs_keep_the_plan_and_back_off_until_the_manifest_changes() {
    let mut cluster = Cluster::new(4);
    let expected = cluster.replica.get_session().plan.clone();
    cluster.replica.change_manifest(create_subscribe_operations());
    let mut run_times_s = Vec::new();
    for elapsed_ms in (0..50_000).step_by(STEP_MS as usize) {
        cluster.now += Duration::from_millis(STEP_MS);
        cluster.run_hosts();
        if let Some(mut job) = cluster.poll_plan_job() {
            // Both planners panic on a measurement without a member.
            job.measurements.insert(HostId(99), Default::default());
            cluster.leader.handle_plan_outcome(cluster.now, job.run()).unwrap_err();
            run_times_s.push(elapsed_ms / 1000);
        }
    }
    assert_eq!(run_times_s, [0, 1, 3, 7, 15, 31, 47]);
    assert_eq!(cluster.replica.get_session().plan, expected);
    cluster
        .replica
        .change_manifest(json!([{"op": "subscribe", "host": "h2", "track": "h3/audio"}]));
    cluster.advance_ms(1100);
    assert_eq!(cluster.count_served_subscriptions(), 5);
}

#[test]
fn a_dry_run_assumes_the_uplinks_that_hosts_measured_without_any_route() {
    let mut replica = Replica::new(2);
    replica.change_manifest(json!([{"op": "unsubscribe", "host": "h1", "track": "h0/video"}]));
    let mut cluster = Cluster::from_replica(replica);
    cluster.start_host(0);
    cluster.advance_ms(3000);
    assert_eq!(
        cluster.replica.get_session().members[&HostId(0)].uplink,
        None,
        "nothing is measured"
    );
    cluster.start_host(1);
    cluster.advance_ms(3000);
    cluster.get_host(0).uplink_estimate_bps = 2_000_000;
    cluster.advance_ms(3000);
    (0..2).for_each(|index| cluster.send_report(index, HostReport::Left(Default::default())));
    cluster.run_leader();
    let session = cluster.replica.get_session();
    let preview = preview_change(session, &Measurements::new(), &Default::default(), &false.into());
    let uplinks = preview.unwrap().assumed_uplinks.into_iter().map(|entry| entry.uplink_bps);
    assert_eq!(Vec::from_iter(uplinks), [2_000_000, 10_000_000]);
}
