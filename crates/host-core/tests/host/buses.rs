use trackmesh_protocol::control::SessionUpdate;
use trackmesh_protocol::manifest::Bus::{self, Monitor, Program};
use trackmesh_protocol::operation::Operation;

use crate::network::Network;

fn build_subscription(host: &str, bus: Bus) -> Operation {
    let (host, track, quality) = (host.into(), "h0/camera".into(), Default::default());
    Operation::Subscribe { host, track, priority: 0, standby: false, quality, bus: Some(bus) }
}

fn send_change(network: &mut Network, index: usize, version: u64, operations: &[Operation]) {
    let operations = operations.into();
    network.send_update(index, SessionUpdate::ManifestChanged { version, operations });
}

fn list_buses(network: &Network, index: usize) -> Vec<Bus> {
    network.hosts[index].frames.iter().map(|frame| frame.bus).collect()
}

#[test]
fn a_receiver_that_lags_behind_the_manifest_learns_the_bus_from_the_publisher() {
    let mut network = Network::new(3);
    let subscriptions = [build_subscription("h1", Monitor), build_subscription("h2", Program)];
    send_change(&mut network, 0, 2, &subscriptions);
    network.set_route(&[(1, 0, None), (2, 1, Some(0))]);
    network.publish_frames(2);
    // The route outlasts the subscription.
    let removal = Operation::Unsubscribe { host: "h1".into(), track: "h0/camera".into() };
    send_change(&mut network, 0, 3, &[removal]);
    network.publish_frames(1);
    send_change(&mut network, 0, 4, &[build_subscription("h2", Monitor)]);
    network.publish_frames(2);
    network.advance_time(100);
    assert_eq!(list_buses(&network, 1), [Monitor; 2]);
    assert_eq!(list_buses(&network, 2), [Program, Program, Program, Monitor, Monitor]);
}

#[test]
fn a_receiver_whose_publisher_lags_airs_nothing_that_was_captured_on_the_monitor_bus() {
    let mut network = Network::new(2);
    send_change(&mut network, 0, 2, &[build_subscription("h1", Program)]);
    send_change(&mut network, 1, 2, &[build_subscription("h1", Program)]);
    network.set_route(&[(1, 0, None)]);
    network.publish_frames(1);
    send_change(&mut network, 1, 3, &[build_subscription("h1", Monitor)]);
    network.publish_frames(1);
    // This frame is in flight when the subscription returns to the program.
    network.publish_frame(None, true, &[1]).unwrap();
    network.advance_time(10);
    send_change(&mut network, 1, 4, &[build_subscription("h1", Program)]);
    network.advance_time(10);
    network.publish_frames(1);
    assert_eq!(list_buses(&network, 1), [Program, Monitor, Monitor, Program]);
}
