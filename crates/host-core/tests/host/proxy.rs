use std::sync::Arc;

use trackmesh_host_core::HostEvent;
use trackmesh_protocol::codec::encode_wire;
use trackmesh_protocol::control::{
    DirectorMessage, HostMessage, HostReport, Rejection, SessionUpdate,
};
use trackmesh_protocol::ids::Incarnation;
use trackmesh_protocol::keys::Secret;
use trackmesh_protocol::manifest::TrackKind;
use trackmesh_protocol::operation::Operation;
use trackmesh_protocol::proxy::{ConnectionId, ProxyChunk, ProxyKeys, ProxyRequest};

use crate::network::{Network, get_key};

/// Returns manifest version 2, which subscribes host 2 to a new track of host 1.
fn create_subscription() -> SessionUpdate {
    let track = "h1/audio".to_owned();
    let operations = Arc::from([
        Operation::AddTrack {
            track: track.clone(),
            kind: TrackKind::Audio,
            bitrate_bps: 64_000,
            renditions: Vec::new(),
        },
        Operation::Subscribe {
            host: "h2".into(),
            track,
            priority: 0,
            standby: false,
            quality: Default::default(),
            bus: Default::default(),
        },
    ]);
    SessionUpdate::ManifestChanged { version: 2, operations }
}

pub fn derive_keys(network: &Network, index: usize) -> ProxyKeys {
    let key_proof = get_key(index).derive_key_proof(&Secret("invitation".into()));
    ProxyKeys::derive(key_proof.compute_hash(), network.get_host_id(index), Incarnation(1))
}

/// Returns the requests of host `index` that have reached the replica of `proxy`.
fn list_requests(network: &Network, proxy: usize, index: usize) -> Vec<(u64, ProxyRequest)> {
    let keys = derive_keys(network, index);
    let envelopes = network.hosts[proxy].envelopes.iter();
    Vec::from_iter(
        envelopes.filter_map(|envelope| {
            Some((envelope.sequence, keys.requests.open_envelope(envelope)?))
        }),
    )
}

/// Returns when a `Hello` of host `index` reaches the replica of `proxy`, if it does within 1.9 s.
fn measure_hello_ms(network: &mut Network, proxy: usize, index: usize) -> Option<u64> {
    (1..=1900).find(|_| {
        network.advance_time(1);
        !list_requests(network, proxy, index).is_empty()
    })
}

/// Answers the `Hello` of host `index` with a `Welcome` and `updates`.
fn send_welcome(network: &mut Network, proxy: usize, index: usize, updates: &[SessionUpdate]) {
    let (host, timestamp) = (network.get_host_id(index), network.get_timestamp());
    let hello_sequence = list_requests(network, proxy, index)[0].0;
    let connection = ConnectionId { hello_sequence, opened_at: timestamp };
    let welcome = DirectorMessage::Welcome { host, incarnation: Incarnation(1), timestamp };
    let updates = (updates.iter().cloned().zip(network.revision..)).map(|(update, revision)| {
        DirectorMessage::Update { revision, timestamp, update, proof: Default::default() }
    });
    for (message, sequence) in [welcome].into_iter().chain(updates).zip(0..) {
        let chunk = ProxyChunk { connection, ends_message: true, bytes: encode_wire(&message) };
        let envelope = derive_keys(network, index).chunks.seal_envelope(sequence, &chunk);
        let core = &mut network.hosts[proxy].core;
        core.handle_director_message(network.now, DirectorMessage::Proxied(envelope));
    }
}

#[test]
fn a_publisher_gets_a_withheld_subscription_through_the_peer_that_announced_it() {
    let mut network = Network::new(3);
    network.send_update(2, create_subscription());
    assert_eq!(measure_hello_ms(&mut network, 2, 1), Some(141));
    send_welcome(&mut network, 2, 1, &[create_subscription()]);
    network.advance_time(50);
    let status = network.hosts[1].core.get_status(network.now);
    assert_eq!((status.manifest_version, status.director_proxy), (2, Some("h2".into())));
    assert!(status.director_connected);
    assert!(list_requests(&network, 2, 1).iter().any(|(_, request)| {
        matches!(request.message, Some(HostMessage::Report(HostReport::Measurement(_))))
    }));
}

#[test]
fn a_publisher_whose_replica_is_slightly_late_opens_no_proxied_connection() {
    let mut network = Network::new(3);
    network.send_update(2, create_subscription());
    network.advance_time(100);
    network.send_update(1, create_subscription());
    assert_eq!(measure_hello_ms(&mut network, 2, 1), None);
}

#[test]
fn a_publisher_uses_a_peer_if_its_replica_fails_between_the_manifest_and_the_routes() {
    let mut network = Network::new(3);
    network.hosts[0].answers_pings = false;
    network.advance_time(1400);
    network.send_update(1, create_subscription());
    network.hosts[1].answers_pings = false;
    let hello_ms = measure_hello_ms(&mut network, 2, 1).unwrap();
    assert!(hello_ms < 700, "hello_ms={hello_ms}");
}

#[test]
fn a_publisher_uses_a_peer_if_its_replica_fails_while_a_subscription_is_staged() {
    let mut network = Network::new(3);
    network.hosts[0].answers_pings = false;
    network.advance_time(1400);
    network.send_update(1, create_subscription());
    network.advance_time(200);
    network.hosts[1].answers_pings = false;
    let hello_ms = measure_hello_ms(&mut network, 2, 1).unwrap();
    assert!(hello_ms < 850, "hello_ms={hello_ms}");
}

#[test]
fn a_host_reaches_the_directors_over_two_hops() {
    let mut network = Network::new(3);
    network.drop_rule = Box::new(|source, destination, _| source + destination == 2);
    network.advance_time(1000);
    network.hosts[1].core.handle_director_disconnected();
    assert!(measure_hello_ms(&mut network, 0, 1).is_some());
    send_welcome(&mut network, 0, 1, &[]);
    network.advance_time(20);
    network.hosts[2].core.handle_director_disconnected();
    assert!(measure_hello_ms(&mut network, 0, 2).is_some());
    network.revision += 1;
    send_welcome(&mut network, 0, 2, &[create_subscription()]);
    network.advance_time(50);
    assert_eq!(network.hosts[2].core.get_status(network.now).manifest_version, 2);
}

#[test]
fn a_subscriber_delivers_no_frame_of_an_ended_incarnation_that_a_relay_forwards() {
    let mut network = Network::new(3);
    network.set_route(&[(1, 0, None), (2, 1, None)]);
    network.publish_frames(10);
    network.assert_all_delivered(&[1, 2]);
    let (host, ended_incarnation) = (network.get_host_id(0), Incarnation(1));
    network.send_update(2, SessionUpdate::PeerChanged { host, peer: None, ended_incarnation });
    network.publish_frames(10);
    network.assert_all_delivered(&[1]);
    assert_eq!(network.get_sequences(2), Vec::from_iter(0..10));
    let last_timestamp = network.hosts[2].frames[9].metadata.timestamp_us;
    assert!(network.hosts[2].reports.iter().any(|report| {
        matches!(report, HostReport::FencesApplied(confirmation)
            if confirmation.find_delivered_timestamp(network.get_host_id(0)) == Some(last_timestamp))
    }));
}

#[test]
fn a_host_exits_on_a_rejection_through_a_peer_only_if_the_directors_sealed_it() {
    let mut network = Network::new(2);
    network.hosts[1].core.handle_director_disconnected();
    network.advance_time(1000);
    let host = network.get_host_id(1);
    for (key_index, is_authentic) in [(0, false), (1, true)] {
        let proof = get_key(key_index).derive_key_proof(&Secret("invitation".into()));
        let keys = ProxyKeys::derive(proof.compute_hash(), host, Incarnation(1));
        let envelope = keys.rejections.seal_envelope(0, &Rejection::Removed);
        network.hosts[0]
            .core
            .handle_director_message(network.now, DirectorMessage::Proxied(envelope));
        network.advance_time(100);
        let mut events = network.hosts[1].events.iter();
        assert_eq!(events.any(|event| matches!(event, HostEvent::Rejected(_))), is_authentic);
    }
}

#[test]
fn a_host_that_loses_its_rejection_gets_it_again_after_its_link_has_closed() {
    for (key_index, is_authentic) in [(0, false), (1, true)] {
        let mut network = Network::new(2);
        network.hosts[1].core.handle_director_disconnected();
        network.advance_time(1000);
        network.isolate_hosts(&[1]);
        let proof = get_key(key_index).derive_key_proof(&Secret("invitation".into()));
        let keys = ProxyKeys::derive(proof.compute_hash(), network.get_host_id(1), Incarnation(1));
        let sequence = trackmesh_protocol::proxy::Envelope::REJECTION_SEQUENCE;
        let envelope = keys.rejections.seal_envelope(sequence, &Rejection::Removed);
        network.hosts[0]
            .core
            .handle_director_message(network.now, DirectorMessage::Proxied(envelope));
        let operations = Arc::from([Operation::RemoveHost { host: "h1".into() }]);
        network.send_update(0, SessionUpdate::ManifestChanged { version: 2, operations });
        network.advance_time(10_000);
        network.isolate_hosts(&[]);
        network.advance_time(3000);
        let mut events = network.hosts[1].events.iter();
        assert_eq!(events.any(|event| matches!(event, HostEvent::Rejected(_))), is_authentic);
    }
}

#[test]
fn a_host_uses_a_later_offer_if_its_proxy_does_not_answer() {
    let mut network = Network::new(3);
    network.send_update(2, create_subscription());
    network.advance_time(200);
    // Host 1 has chosen host 2, whose replica does not answer. Host 0 announces a later version.
    assert!(!list_requests(&network, 2, 1).is_empty());
    network.send_update(0, create_subscription());
    let operations =
        Arc::from([Operation::Unsubscribe { host: "h2".into(), track: "h1/audio".into() }]);
    network.send_update(0, SessionUpdate::ManifestChanged { version: 3, operations });
    assert_eq!(measure_hello_ms(&mut network, 0, 1), Some(941));
}

#[test]
fn a_host_reconnects_when_its_proxy_returns_to_a_direct_connection() {
    let mut network = Network::new(3);
    network.drop_rule = Box::new(|source, destination, _| source + destination == 2);
    network.advance_time(1000);
    network.hosts[1].answers_pings = false;
    assert!(measure_hello_ms(&mut network, 0, 1).is_some());
    send_welcome(&mut network, 0, 1, &[]);
    network.advance_time(20);
    network.hosts[2].core.handle_director_disconnected();
    assert!(measure_hello_ms(&mut network, 0, 2).is_some());
    let (now, timestamp) = (network.now, network.get_timestamp());
    let pong = DirectorMessage::Pong { sent_at: now, timestamp, signature: 0 };
    network.hosts[1].core.handle_director_message(now, pong);
    network.hosts[1].answers_pings = true;
    send_welcome(&mut network, 0, 2, &[]);
    network.advance_time(200);
    let mut requests = list_requests(&network, 1, 2).into_iter();
    assert!(requests.any(|(_, request)| matches!(request.message, Some(HostMessage::Hello(_)))));
}

#[test]
fn a_proxied_connection_ends_as_soon_as_a_new_direct_one_answers_a_ping() {
    for answers_pings in [true, false] {
        let mut network = Network::new(2);
        network.hosts[1].core.handle_director_disconnected();
        assert!(measure_hello_ms(&mut network, 0, 1).is_some());
        send_welcome(&mut network, 0, 1, &[]);
        network.advance_time(50);
        let (host, timestamp) = (network.get_host_id(1), network.get_timestamp());
        let welcome = DirectorMessage::Welcome { host, incarnation: Incarnation(1), timestamp };
        network.hosts[1].answers_pings = answers_pings;
        network.hosts[1].core.handle_director_connected(network.now, Default::default());
        network.hosts[1].core.handle_director_message(network.now, welcome);
        network.advance_time(200);
        let proxy = network.hosts[1].core.get_status(network.now).director_proxy;
        assert_eq!(proxy.is_none(), answers_pings, "answers_pings={answers_pings}");
    }
}
