use std::sync::Arc;
use std::time::Duration;

use trackmesh_host_core::HostEvent;
use trackmesh_protocol::control::{DirectorMessage, SessionUpdate};
use trackmesh_protocol::ids::Incarnation;
use trackmesh_protocol::manifest::TrackKind;
use trackmesh_protocol::operation::Operation;

use crate::network::Network;

/// Host 1 receives a track, so it has a link with fast heartbeats.
fn create_network() -> Network {
    let mut network = Network::new(3);
    network.set_route(&[(1, 0, None)]);
    network.publish_frames(10);
    network
}

/// Tells `recipients` that manifest `version` subscribes host 2 to a new track of host 1.
fn send_subscription(network: &mut Network, version: u64, recipients: &[usize]) {
    let track = format!("h1/audio-{version}");
    let operations = Arc::from([
        Operation::AddTrack {
            track: track.clone(),
            kind: TrackKind::Audio,
            bitrate_bps: 64_000,
            renditions: Vec::new(),
        },
        Operation::Subscribe { host: "h2".into(), track, priority: 0, standby: false },
    ]);
    let update = SessionUpdate::ManifestChanged { version, operations };
    for &index in recipients {
        network.send_update(index, update.clone());
    }
}

/// Returns when host 1 leaves its replica, if it does within 900 ms.
fn measure_disconnection_ms(network: &mut Network) -> Option<u64> {
    network.hosts[1].events.clear();
    (1..=900).find(|_| {
        network.advance_time(1);
        network.hosts[1].events.iter().any(|event| matches!(event, HostEvent::DirectorUnresponsive))
    })
}

#[test]
fn a_publisher_leaves_a_replica_that_answers_pings_and_withholds_a_subscription() {
    let mut network = create_network();
    send_subscription(&mut network, 2, &[2]);
    assert_eq!(measure_disconnection_ms(&mut network), Some(221));
}

#[test]
fn a_publisher_keeps_a_replica_that_is_slightly_late_or_waits_for_the_planner() {
    let mut network = create_network();
    send_subscription(&mut network, 2, &[0, 2]);
    network.advance_time(200);
    send_subscription(&mut network, 2, &[1]);
    assert_eq!(measure_disconnection_ms(&mut network), None);
}

#[test]
fn a_publisher_leaves_a_replica_that_fails_between_the_manifest_and_the_routes() {
    let mut network = create_network();
    send_subscription(&mut network, 2, &[0, 1, 2]);
    network.answers_pings = false;
    assert_eq!(measure_disconnection_ms(&mut network), Some(200));
}

#[test]
fn a_publisher_whose_own_network_is_interrupted_keeps_its_replica_until_that_ends() {
    let mut network = create_network();
    send_subscription(&mut network, 2, &[0, 2]);
    network.advance_time(30);
    network.isolate_hosts(&[1]);
    assert_eq!(measure_disconnection_ms(&mut network), None);
    network.isolate_hosts(&[]);
    let disconnection_ms = measure_disconnection_ms(&mut network).unwrap();
    assert!(disconnection_ms < 400, "disconnection_ms={disconnection_ms}");
}

#[test]
fn a_publisher_leaves_at_most_one_lagging_replica_in_2_s() {
    for (interval_ms, expected_ms) in [(1000, None), (1500, Some(500)), (2000, Some(221))] {
        let mut network = create_network();
        send_subscription(&mut network, 2, &[2]);
        assert!(measure_disconnection_ms(&mut network).is_some());
        let welcome = DirectorMessage::Welcome {
            host: network.get_host_id(1),
            incarnation: Incarnation(1),
            timestamp: network.get_timestamp(),
        };
        network.hosts[1].core.handle_director_connected(network.now, Duration::ZERO);
        network.hosts[1].core.handle_director_message(network.now, welcome);
        network.advance_time(interval_ms);
        send_subscription(&mut network, 3, &[2]);
        assert_eq!(measure_disconnection_ms(&mut network), expected_ms);
    }
}
