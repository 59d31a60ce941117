//! Noisy, lossy, unreachable and forbidden links.

use rand::prelude::*;
use trackmesh_protocol::ids::{HostId, StreamId, TrackId};
use trackmesh_protocol::manifest::{Rendition, Track, TrackKind};
use trackmesh_protocol::plan::{DegradationCause, DegradationState, PlanDelta};
use trackmesh_protocol::route::{Route, RouteNode};

use crate::create_settled_session;
use crate::model::{HEAVY, HOME_NETWORKS, Parameters, REFERENCE, Session, create_slot};

#[test]
fn measurement_noise_moves_few_edges() {
    let mut session = create_settled_session(REFERENCE);
    let initial = session.measurements.clone();
    let mut moved_count = 0;
    for _ in 0..100 {
        for (host, measurement) in &initial {
            let mut links = measurement.links.clone();
            for link in links.values_mut() {
                link.round_trip_us += session.random.random_range(0..8_000);
                link.loss_permille = session.random.random_range(0..15);
            }
            session.get_measurement_mut(*host).links = links;
        }
        let parents = session.collect_parents();
        session.settle_plan();
        moved_count += session.count_moved_edges(&parents);
    }
    assert!(moved_count <= 20, "moved_count={moved_count}");
}

#[test]
fn stalling_hosts_lose_their_video_relaying_and_no_subscription() {
    let mut session = create_settled_session(REFERENCE);
    let count_relayed_copies = |session: &Session| {
        let parents = session.collect_parents();
        let is_relayed = |((stream, _), parent): &(&(StreamId, HostId), &HostId)| {
            let track = &session.manifest.tracks[&stream.track];
            parent.0 < 4 && track.publisher != **parent && track.kind == TrackKind::Video
        };
        parents.iter().filter(is_relayed).count()
    };
    let initial_count = count_relayed_copies(&session);
    (0..4).for_each(|host| session.get_measurement_mut(HostId(host)).is_stalling = true);
    session.settle_plan();
    let count = count_relayed_copies(&session);
    assert!(count * 5 < initial_count, "count={count}, initial_count={initial_count}");
    assert_eq!(session.plan.degradations, []);
}

#[test]
fn unreachable_link_changes_only_the_routes_that_use_it() {
    let mut session = create_settled_session(REFERENCE);
    let parents = session.collect_parents();
    let (&(stream, child), &parent) = (parents.iter())
        .find(|((stream, _), parent)| session.manifest.tracks[&stream.track].publisher != **parent)
        .unwrap();
    session.get_measurement_mut(child).links.get_mut(&parent).unwrap().reachable = false;
    for route in session.run_planner().unwrap().routes {
        assert!(route.find_index(child).and(route.find_index(parent)).is_some(), "{route:?}");
    }
    assert_ne!(session.collect_parents()[&(stream, child)], parent);
    assert!(session.count_moved_edges(&parents) <= 10);
}

#[test]
fn relay_node_that_replaces_an_unreachable_backup_overloads_no_parent() {
    let edges = [(1, 0, None), (2, 0, None), (4, 0, None), (3, 1, Some(2))];
    let mut session = create_session_with_route(1, &edges);
    add_route(&mut session, TrackId(0), &edges);
    add_route(&mut session, TrackId(1), &[(1, 0, None), (4, 0, None), (2, 1, Some(4))]);
    session.get_track_mut(TrackId(1)).subscriptions.remove(&HostId(2));
    // Until track 1 retires its route, the relay node fits only in the edge from host 1 to host 3.
    for (host, copy_count) in [(0, 5), (1, 2), (2, 1), (3, 0), (4, 1)] {
        limit_uplink(&mut session, HostId(host), copy_count);
    }
    session.get_measurement_mut(HostId(2)).links.get_mut(&HostId(5)).unwrap().loss_permille = 200;
    session.get_measurement_mut(HostId(4)).links.remove(&HostId(5));
    session.get_measurement_mut(HostId(3)).links.remove(&HostId(2));
    session.run_planner();
    assert_eq!(session.count_degradations(DegradationState::Shed), 0);
}

#[test]
fn subscriber_without_a_working_link_moves_even_without_a_backup() {
    let mut session = create_session_with_route(0, &[(1, 0, None), (2, 0, None)]);
    session.get_measurement_mut(HostId(2)).links.remove(&HostId(0));
    session.run_planner();
    assert_eq!(session.collect_parents()[&(StreamId::primary(TrackId(0)), HostId(2))], HostId(1));
}

/// Hosts 1 and 2 supply each other, and host 3 backs up both with one reserve.
#[test]
fn backup_supplies_the_ends_of_a_broken_link_only_within_its_uplink() {
    let mut session = create_session_with_route(0, &[(1, 0, None), (3, 0, None), (2, 1, Some(3))]);
    add_route(&mut session, TrackId(1), &[(2, 0, None), (3, 0, None), (1, 2, Some(3))]);
    for (host, copy_count) in [(0, 4), (1, 1), (2, 1), (3, 1)] {
        limit_uplink(&mut session, HostId(host), copy_count);
    }
    let measurements = session.measurements.clone();
    session.get_measurement_mut(HostId(2)).links.remove(&HostId(1));
    session.settle_plan();
    assert_eq!(session.count_degradations(DegradationState::Shed), 1);
    session.measurements = measurements;
    session.settle_plan();
    assert_eq!(session.plan.degradations, []);
}

/// Host 1 is full. Its child can move only after the routes of tracks 1 and 8 have retired.
#[test]
fn new_audio_waits_for_a_move_instead_of_interrupting_video() {
    let mut session = create_session_with_route(0, &[(1, 0, None), (2, 0, None), (3, 1, Some(0))]);
    add_route(&mut session, TrackId(1), &[(4, 0, None)]);
    add_route(&mut session, TrackId(8), &[(4, 2, None)]);
    for (host, copy_count) in [(0, 3), (2, 1), (3, 0), (4, 0)] {
        limit_uplink(&mut session, HostId(host), copy_count);
    }
    session.get_measurement_mut(HostId(1)).uplink_limit_bps = 3_350_000;
    session.get_track_mut(TrackId(8)).subscriptions.clear();
    session.get_track_mut(TrackId(1)).subscriptions.clear();
    session.add_subscription(HostId(4), TrackId(6), 0);
    while session.run_planner().is_some() {
        assert!(
            session.collect_parents().contains_key(&(StreamId::primary(TrackId(0)), HostId(3)))
        );
        session.adopt_routes();
    }
    assert_eq!(session.plan.degradations, []);
}

#[test]
fn child_that_stays_on_a_collapsed_uplink_keeps_its_backup() {
    let mut session =
        create_session_with_route(0, &[(1, 0, None), (2, 1, Some(0)), (3, 1, Some(2))]);
    for (host, copy_count) in [(0, 2), (1, 1), (2, 1), (3, 0)] {
        limit_uplink(&mut session, HostId(host), copy_count);
    }
    session.run_planner();
    let route = &session.plan.streams[&StreamId::primary(TrackId(0))].current;
    assert_eq!(route.nodes.len(), 4);
    let children = route.nodes.iter().filter(|node| node.parent == route.find_index(HostId(1)));
    assert_eq!(Vec::from_iter(children.map(|node| node.backup.is_some())), [true]);
}

#[test]
fn orphan_without_a_free_parent_interrupts_one_subscription() {
    let edges = [(1, 0, None), (2, 0, None), (3, 2, Some(1)), (4, 3, Some(1))];
    let mut session = create_session_with_route(0, &edges);
    session.measurements.remove(&HostId(2));
    for (host, copy_count) in [(0, 1), (1, 0), (3, 1), (4, 0)] {
        limit_uplink(&mut session, HostId(host), copy_count);
    }
    session.run_planner();
    let receivers = session.collect_parents().into_keys().map(|(_, host)| host);
    assert_eq!(Vec::from_iter(receivers), [3, 4].map(HostId));
}

#[test]
fn publisher_with_room_for_one_copy_serves_all_subscribers() {
    let mut session = create_session_with_route(0, &[]);
    limit_uplink(&mut session, HostId(0), 1);
    (1..5).for_each(|host| session.add_subscription(HostId(host), TrackId(0), 0));
    session.settle_plan();
    assert_eq!(session.plan.degradations, []);
}

#[test]
fn downgraded_subscription_without_a_backup_has_both_states() {
    let mut session = create_session_with_route(0, &[]);
    let rendition = Rendition { name: "low".into(), bitrate_bps: 400_000, size: None };
    session.get_track_mut(TrackId(0)).renditions.push(rendition);
    limit_uplink(&mut session, HostId(0), 0);
    session.get_measurement_mut(HostId(2)).links.remove(&HostId(0));
    (1..3).for_each(|host| session.add_subscription(HostId(host), TrackId(0), 0));
    session.settle_plan();
    let entries = session.plan.degradations.iter();
    let states = entries.map(|entry| Vec::from_iter(entry.iter_states().map(|(state, _)| state)));
    let (downgraded, unprotected) = (DegradationState::Downgraded, DegradationState::Unprotected);
    assert_eq!(Vec::from_iter(states), [vec![downgraded], vec![downgraded, unprotected]]);
}

/// A subscriber, its parent and its backup.
type Edge = (u32, u32, Option<u32>);

/// Returns a session of 5 performers in which track 0 has the route `edges`.
fn create_session_with_route(relay_count: u32, edges: &[Edge]) -> Session {
    let parameters =
        Parameters { performer_count: 5, relay_count, video_count: 0, audio_count: 0, ..HEAVY };
    let mut session = Session::new(parameters, 0);
    add_route(&mut session, TrackId(0), edges);
    (0..5).for_each(|host| session.forbid_relaying(HostId(host)));
    session
}

fn add_route(session: &mut Session, track: TrackId, edges: &[Edge]) {
    let Track { publisher, name, kind, bitrate_bps, .. } = session.manifest.tracks[&track].clone();
    let root = RouteNode { host: publisher, parent: None, backup: None, subscriber: false };
    let mut route = Route {
        id: session.plan.next_route_id,
        stream: StreamId::primary(track),
        manifest_version: session.manifest.version,
        track_name: name,
        kind,
        bitrate_bps,
        nodes: vec![root],
        dormant_count: 0,
    };
    for &(host, parent, backup) in edges {
        session.add_subscription(HostId(host), track, 0);
        let [parent, backup] = [Some(parent), backup].map(|id| route.find_index(HostId(id?)));
        route.nodes.push(RouteNode { host: HostId(host), parent, backup, subscriber: true });
    }
    let (base_version, routes) = (session.plan.version, vec![route.into()]);
    session.plan.apply_delta(&PlanDelta { base_version, routes, ..PlanDelta::default() });
}

fn limit_uplink(session: &mut Session, host: HostId, copy_count: u64) {
    let uplink_bps = session.parameters.video_bps * (6 * copy_count + 1) / 5;
    let measurement = session.get_measurement_mut(host);
    (measurement.uplink_limit_bps, measurement.uplink_estimate_bps) = (uplink_bps, uplink_bps);
}

#[test]
fn host_that_is_briefly_unreachable_from_all_peers_changes_nothing() {
    let mut session = create_settled_session(REFERENCE);
    for peer in (1..40).map(HostId) {
        session.get_measurement_mut(peer).links.get_mut(&HostId(0)).unwrap().reachable = false;
    }
    assert_eq!(session.run_planner(), None);
}

#[test]
fn edge_leaves_a_link_that_becomes_lossy() {
    let mut session = create_settled_session(REFERENCE);
    let routes = session.plan.streams.values().map(|routes| routes.current.clone());
    let route = routes.max_by_key(|route| route.nodes.len()).unwrap();
    let child = route.nodes.last().unwrap().host;
    let parent = session.collect_parents()[&(route.stream, child)];
    session.get_measurement_mut(parent).links.get_mut(&child).unwrap().loss_permille = 150;
    session.settle_plan();
    assert_ne!(session.collect_parents()[&(route.stream, child)], parent);
}

#[test]
fn a_hop_too_long_for_a_retransmission_is_split_at_a_host_on_the_way() {
    for (direct_ms, half_ms, expected_parent) in [(130, 70, HostId(1)), (65, 35, HostId(0))] {
        let parameters =
            Parameters { performer_count: 3, video_count: 0, audio_count: 0, ..REFERENCE };
        let mut session = Session::new(parameters, 0);
        for (first, second, delay_ms) in [(0, 1, half_ms), (1, 2, half_ms), (0, 2, direct_ms)] {
            for (host, peer) in [(first, second), (second, first)] {
                let links = &mut session.get_measurement_mut(HostId(host)).links;
                links.get_mut(&HostId(peer)).unwrap().round_trip_us = delay_ms * 2000;
            }
        }
        (1..3).for_each(|host| session.add_subscription(HostId(host), TrackId(0), 0));
        session.settle_plan();
        let parent = session.collect_parents()[&(StreamId::primary(TrackId(0)), HostId(2))];
        assert_eq!(parent, expected_parent, "direct_ms={direct_ms}");
    }
}

#[test]
fn private_hosts_link_only_to_relay_nodes() {
    for relay_count in [1, 2] {
        let session =
            create_settled_session(Parameters { relay_count, private_count: 4, ..REFERENCE });
        assert_eq!(session.count_degradations(DegradationState::Shed), 0);
        assert_eq!(session.plan.degradations.is_empty(), relay_count == 2);
        for ((_, child), parent) in session.collect_parents() {
            assert!(child.min(parent) >= HostId(4) || child.max(parent) >= HostId(40));
        }
    }
}

#[test]
fn nothing_is_shed_after_one_of_two_relay_nodes_fails() {
    let mut shed_counts = Vec::new();
    for seed in 0..6 {
        let mut session = Session::new(HOME_NETWORKS, seed);
        session.settle_plan();
        session.measurements.remove(&HostId(41));
        let mut shed_count = 0;
        for _ in 0..5 {
            session.change_scene(2);
            session.run_planner();
            shed_count += session.count_degradations(DegradationState::Shed);
            session.settle_plan();
        }
        shed_counts.push(shed_count);
    }
    assert_eq!(shed_counts, [0; 6]);
}

#[test]
fn host_that_keeps_only_its_relay_links_is_served_through_them() {
    let mut session = create_settled_session(Parameters { relay_count: 2, ..REFERENCE });
    let measurement = session.get_measurement_mut(HostId(0));
    measurement.is_tunneled = true;
    measurement.links.range_mut(..HostId(40)).for_each(|(_, link)| link.reachable = false);
    session.settle_plan();
    assert_eq!(session.count_degradations(DegradationState::Shed), 0);
}

#[test]
fn tunneled_hosts_supply_only_their_own_tracks() {
    let mut session = Session::new(Parameters { relay_count: 2, ..REFERENCE }, 1);
    let tunneled_hosts = [HostId(0), HostId(1), HostId(2)];
    for host in tunneled_hosts {
        session.get_measurement_mut(host).is_tunneled = true;
    }
    session.settle_plan();
    assert_eq!(session.count_degradations(DegradationState::Shed), 0);
    for route in session.plan.streams.values().map(|routes| &routes.current) {
        for index in route.nodes.iter().flat_map(|node| [node.parent, node.backup]).flatten() {
            let supplier = route.get_node(index).host;
            assert!(supplier == route.publisher() || !tunneled_hosts.contains(&supplier));
        }
    }
}

#[test]
fn shed_subscription_names_its_cause() {
    let pair = Parameters { performer_count: 2, video_count: 0, audio_count: 0, ..REFERENCE };
    for (parameters, round_trip_us, cause) in [
        (Parameters { private_count: 1, ..pair }, 10_000, DegradationCause::NoLink),
        (Parameters { video_bps: 30_000_000, ..pair }, 10_000, DegradationCause::UplinkCapacity),
        (pair, 2_000_000, DegradationCause::DelayBudget),
    ] {
        let mut session = Session::new(parameters, 0);
        session.get_measurement_mut(HostId(0)).links.get_mut(&HostId(1)).unwrap().round_trip_us =
            round_trip_us;
        session.add_subscription(HostId(1), TrackId(0), 0);
        session.settle_plan();
        let entry = session.plan.degradations[0];
        assert_eq!((entry.state, entry.cause), (DegradationState::Shed, cause));
    }
}

#[test]
fn relay_node_takes_the_copy_of_a_broken_link_at_a_full_publisher() {
    let mut session = create_session_with_route(1, &[(1, 0, None)]);
    limit_uplink(&mut session, HostId(0), 1);
    session.get_measurement_mut(HostId(1)).links.remove(&HostId(0));
    session.settle_plan();
    assert_eq!(session.count_degradations(DegradationState::Shed), 0);
}

#[test]
fn subscriber_moves_below_its_child_after_a_broken_link() {
    let mut session = create_session_with_route(0, &[(1, 0, None), (2, 1, Some(0))]);
    limit_uplink(&mut session, HostId(0), 1);
    session.get_measurement_mut(HostId(1)).links.remove(&HostId(0));
    session.run_planner();
    assert_eq!(session.count_degradations(DegradationState::Shed), 0);
}

/// Host 1 is the only possible supplier of host 2, and its one copy can move to host 3.
#[test]
fn only_supplier_beside_a_broken_link_releases_capacity_for_a_new_subscriber() {
    let mut session = create_session_with_route(0, &[(1, 0, None)]);
    add_route(&mut session, TrackId(12), &[(1, 3, None), (4, 1, Some(3))]);
    limit_uplink(&mut session, HostId(1), 1);
    session.get_measurement_mut(HostId(4)).links.get_mut(&HostId(3)).unwrap().loss_permille = 300;
    session.get_measurement_mut(HostId(2)).links.remove(&HostId(0));
    session.add_subscription(HostId(2), TrackId(0), 0);
    session.run_planner();
    assert_eq!(session.count_degradations(DegradationState::Shed), 0);
    session.settle_plan();
    assert_eq!(session.collect_parents()[&(StreamId::primary(TrackId(0)), HostId(2))], HostId(1));
}

/// Host 1 gets the only copy that host 0 can send, and has room for one copy itself.
#[test]
fn weak_publisher_stops_relaying_to_send_its_own_track() {
    let mut session = create_session_with_route(0, &[(1, 0, None), (2, 1, Some(0))]);
    [0, 1].into_iter().for_each(|host| limit_uplink(&mut session, HostId(host), 1));
    session.add_subscription(HostId(3), TrackId(4), 0);
    session.run_planner();
    assert_eq!(session.count_degradations(DegradationState::Shed), 0);
    session.settle_plan();
    assert_eq!(session.plan.degradations, []);
}

/// Host 0 has room for one copy of each track, and one reserve for both.
#[test]
fn second_copy_of_a_track_becomes_a_reserve_that_another_track_shares() {
    let mut session = create_session_with_route(0, &[(1, 0, None), (2, 0, None)]);
    add_route(&mut session, TrackId(1), &[(3, 0, None)]);
    limit_uplink(&mut session, HostId(0), 3);
    session.add_subscription(HostId(4), TrackId(1), 0);
    session.run_planner();
    assert_eq!(session.count_degradations(DegradationState::Shed), 0);
    session.settle_plan();
    assert_eq!(session.plan.degradations, []);
}

#[test]
fn subscriber_without_a_link_to_the_publisher_takes_the_rendition_of_its_only_supplier() {
    let mut session = create_session_with_route(0, &[(1, 0, None)]);
    let rendition = Rendition { name: "low".into(), bitrate_bps: 500_000, size: None };
    session.get_track_mut(TrackId(0)).renditions = vec![rendition];
    session.get_measurement_mut(HostId(2)).links.remove(&HostId(0));
    session.add_subscription(HostId(2), TrackId(0), 0);
    session.settle_plan();
    assert_eq!(session.count_degradations(DegradationState::Shed), 0);
    assert_eq!(session.collect_parents()[&(StreamId::primary(TrackId(0)), HostId(2))], HostId(1));
}

#[test]
fn subscriber_that_loses_its_only_supplier_beside_a_broken_link_keeps_a_dormant_node() {
    let mut session = create_session_with_route(0, &[(1, 0, None), (2, 1, None)]);
    session.get_measurement_mut(HostId(2)).links.get_mut(&HostId(0)).unwrap().reachable = false;
    session.settle_plan();
    session.get_track_mut(TrackId(0)).subscriptions.remove(&HostId(1));
    session.settle_plan();
    assert_eq!(session.count_degradations(DegradationState::Shed), 1);
    let route = &session.plan.streams[&StreamId::primary(TrackId(0))].current;
    let node = RouteNode { host: HostId(2), parent: Some(0), backup: None, subscriber: true };
    assert_eq!((&route.nodes[1..], route.dormant_count), (&[node][..], 1));
    session.get_measurement_mut(HostId(2)).links.get_mut(&HostId(0)).unwrap().reachable = true;
    session.settle_plan();
    assert_eq!(session.plan.degradations, []);
}

#[test]
fn subscriber_that_a_full_relay_node_could_protect_lacks_capacity_and_no_link() {
    let mut session = create_session_with_route(1, &[(1, 0, None), (2, 1, None)]);
    session.get_measurement_mut(HostId(2)).links.remove(&HostId(0));
    limit_uplink(&mut session, HostId(5), 0);
    session.settle_plan();
    let causes = session.plan.degradations.iter().map(|entry| (entry.state, entry.cause));
    let expected = (DegradationState::Unprotected, DegradationCause::BackupCapacity);
    assert_eq!(Vec::from_iter(causes), [expected]);
}

#[test]
fn subscriber_that_loses_most_links_one_by_one_is_reported_as_shed() {
    let mut session = create_session_with_route(0, &[(1, 0, None), (2, 1, None)]);
    for peer in [0, 3, 1] {
        session.get_measurement_mut(HostId(2)).links.get_mut(&HostId(peer)).unwrap().reachable =
            false;
        session.settle_plan();
    }
    let shed_count = session.count_degradations(DegradationState::Shed);
    assert_eq!(shed_count, 1, "the subscription is not reported as shed");
}

#[test]
fn subscriber_that_loses_most_links_one_by_one_moves_to_its_last_supplier() {
    let mut session = create_session_with_route(0, &[(1, 0, None), (4, 0, None), (2, 1, None)]);
    for peer in [0, 3, 1] {
        session.get_measurement_mut(HostId(2)).links.get_mut(&HostId(peer)).unwrap().reachable =
            false;
    }
    session.settle_plan();
    assert_eq!(session.collect_parents()[&(StreamId::primary(TrackId(0)), HostId(2))], HostId(4));
}

fn break_link(session: &mut Session, first: u32, second: u32) {
    let links = &mut session.get_measurement_mut(HostId(first)).links;
    links.get_mut(&HostId(second)).unwrap().reachable = false;
}

#[test]
fn every_subscription_that_one_failure_stops_behind_a_broken_link_is_reported() {
    for seed in 0..20 {
        let parameters = Parameters {
            performer_count: 6,
            relay_count: 2,
            private_count: 1,
            video_count: 0,
            audio_count: 0,
            ..REFERENCE
        };
        let mut session = Session::new(parameters, seed);
        (1..6).for_each(|host| session.add_subscription(HostId(host), TrackId(0), 0));
        session.settle_plan();
        assert_eq!(session.plan.degradations, []);
        break_link(&mut session, 0, 6 + seed as u32 % 2);
        session.settle_plan();
        assert_eq!(session.count_degradations(DegradationState::Unprotected), 5, "seed={seed}");
    }
}

#[test]
fn interrupted_subscriber_takes_its_child_to_the_rendition_of_a_bridge() {
    let parameters = Parameters {
        performer_count: 4,
        video_count: 0,
        audio_count: 0,
        rendition_bps: Some(500_000),
        ..REFERENCE
    };
    let mut session = Session::new(parameters, 0);
    (1..4).for_each(|host| session.add_subscription(HostId(host), TrackId(0), 0));
    for host in [2, 3] {
        let layout = &mut session.manifest.hosts.get_mut(&HostId(host)).unwrap().layout;
        layout.slots.push(create_slot(Some("host0/track0"), 0.1));
    }
    session.get_measurement_mut(HostId(3)).links.retain(|peer, _| peer.0 == 2);
    (0..2).for_each(|host| _ = session.get_measurement_mut(HostId(host)).links.remove(&HostId(3)));
    session.settle_plan();
    let rendition = StreamId { track: TrackId(0), rendition: 1 };
    assert_eq!(session.collect_parents()[&(rendition, HostId(3))], HostId(2));
    break_link(&mut session, 0, 2);
    session.settle_plan();
    assert_eq!(session.count_degradations(DegradationState::Shed), 0);
}
