//! Copies for which the plan holds no capacity.

use std::sync::Arc;

use trackmesh_protocol::control::SessionUpdate;
use trackmesh_protocol::manifest::HostRole;
use trackmesh_protocol::route::Route;

use crate::network::Network;

fn send_route(network: &mut Network, route: Route) {
    let routes = vec![Arc::new(route)];
    network.send_update(0, SessionUpdate::RoutesChanged { routes, removed: Vec::new() });
}

/// Each uplink carries two copies. Without its mark, a child without a backup would go first.
#[test]
fn a_dormant_child_displaces_no_planned_child() {
    let mut network = Network::with_uplink(5, 4_000_000);
    let nodes = [(1, 0, None), (2, 1, Some(0)), (3, 1, Some(0)), (4, 1, None)];
    let route = Route { dormant_count: 1, ..Route::clone(&network.build_route(0, &nodes)) };
    send_route(&mut network, route);
    network.drop_rule = Box::new(|source, destination, _| {
        source != 1 && source.max(destination) > 1 && destination != 1
    });
    network.publish_frames(90);
    network.assert_all_delivered(&[1, 2, 3]);
}

#[test]
fn a_dormant_relay_node_gets_the_stream_only_while_its_child_is_present() {
    let mut network = Network::new(3);
    let mut route = Route::clone(&network.build_route(0, &[(1, 0, None), (2, 1, None)]));
    (route.nodes[1].subscriber, route.dormant_count) = (false, 2);
    send_route(&mut network, route);
    network.isolate_hosts(&[2]);
    network.publish_frames(60);

    let (sender, fragments) = std::sync::mpsc::channel();
    network.drop_rule = Box::new(move |source, destination, length| {
        [source, destination].contains(&2) || length > 1000 && sender.send(()).is_err()
    });
    network.publish_frames(60);
    assert_eq!(fragments.try_iter().count(), 0);

    network.isolate_hosts(&[]);
    network.publish_frames(60);
    network.advance_time(500);
    let sequences = network.get_sequences(2);
    assert!(sequences.ends_with(&Vec::from_iter(150..180)), "sequences={sequences:?}");
}

/// Each uplink carries two copies, so only a sibling can supply the host that missed the route.
#[test]
fn a_declined_dormant_child_learns_the_route_and_finds_another_supplier() {
    let mut network = Network::with_uplink(4, 4_000_000);
    network.isolate_hosts(&[3]);
    let nodes = [(1, 0, None), (2, 0, None), (3, 0, None)];
    let route = Route { dormant_count: 1, ..Route::clone(&network.build_route(0, &nodes)) };
    send_route(&mut network, route);
    network.publish_frames(45);
    network.isolate_hosts(&[]);
    network.publish_frames(75);
    network.advance_time(500);
    network.assert_all_delivered(&[1, 2]);
    let sequences = network.get_sequences(3);
    assert!(sequences.ends_with(&Vec::from_iter(90..120)), "sequences={sequences:?}");
}

/// Each uplink carries two copies. The monitor is the first child, and nobody else can supply the last.
#[test]
fn the_copy_for_a_monitor_displaces_none_for_a_broadcast() {
    let mut network = Network::with_uplink(4, 4_000_000);
    let monitor = network.get_host_id(1);
    Arc::make_mut(&mut network.manifest).hosts.get_mut(&monitor).unwrap().role = HostRole::Monitor;
    network.hosts = (0..4).map(|index| network.start_host(index, 1, Vec::new())).collect();
    network.drop_rule = Box::new(|source, destination, _| source.min(destination) > 0);
    network.advance_time(1000);
    network.set_route(&[(1, 0, None), (2, 0, None), (3, 0, None)]);
    network.publish_frames(90);
    network.assert_all_delivered(&[2, 3]);
}
