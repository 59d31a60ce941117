//! Host 1 records all that it relays to host 2, and tries to read it with its own key.

use std::collections::BTreeMap;
use std::sync::Arc;

use bytes::Bytes;
use serde_json::json;
use trackmesh_host_core::message::*;
use trackmesh_protocol::control::SessionUpdate;
use trackmesh_protocol::ids::Incarnation;
use trackmesh_protocol::operation::Operation;

use crate::modified_relay::ModifiedRelay;
use crate::network::{Network, PAYLOAD_BYTES, get_key};

/// Returns the recorded frames that host 1 can decrypt with any key that it can unwrap, also if it
/// pretends to be another subscriber.
fn list_readable_frames(network: &Network, relay: &ModifiedRelay) -> Vec<u64> {
    let mut keyring = Keyring::new(get_key(1), "test", &[0; 32]);
    keyring.insert_joined_host(network.get_host_id(0), get_key(0).derive_public_key());
    let (mut decryptors, mut frames) = (Vec::new(), BTreeMap::<_, BTreeMap<_, Bytes>>::new());
    for body in &relay.received {
        match decode_message(body).unwrap() {
            PeerMessage::Segment(segment) => {
                let hosts = segment.route.nodes.iter().map(|node| node.host);
                decryptors.extend(hosts.filter_map(|it| keyring.unwrap_segment_key(&segment, it)));
            }
            PeerMessage::Fragment(header) => {
                frames.entry(header.frame).or_default().insert(header.index, body.clone());
            }
            _ => {}
        }
    }
    assert_eq!(frames.len() as u64, network.published_count);
    frames.retain(|number, fragments| {
        let (header, ciphertext) = assemble_frame(fragments.values()).unwrap();
        assert_eq!(ciphertext.len(), PAYLOAD_BYTES + 16);
        assert!(!ciphertext.windows(8).any(|window| window == [*number as u8; 8]));
        decryptors.iter().any(|decryptor| {
            let metadata = header.encode_metadata();
            decryptor.decrypt_payload(*number, &metadata, ciphertext.clone()).is_some()
        })
    });
    frames.into_keys().collect()
}

fn change_subscriptions(network: &mut Network, operation: &str, hosts: &[&str]) {
    let build_operation = |host| {
        let value = json!({"op": operation, "host": host, "track": "h0/camera"});
        serde_json::from_value::<Operation>(value).unwrap()
    };
    let operations = Arc::from_iter(hosts.iter().map(build_operation));
    network.manifest = Arc::new(network.manifest.apply_operations(&operations).unwrap());
    let version = network.manifest.version;
    network.send_update(0, SessionUpdate::ManifestChanged { version, operations });
}

fn start_network(is_subscriber: bool) -> (Network, ModifiedRelay) {
    let mut network = Network::new(3);
    let mut relay = ModifiedRelay::start(&mut network, 1, 2);
    change_subscriptions(&mut network, "subscribe", &["h1", "h2"]);
    let mut route = network.build_route(0, &[(1, 0, None), (2, 1, None)]);
    Arc::make_mut(&mut route).nodes[1].subscriber = is_subscriber;
    network.send_update(0, SessionUpdate::RoutesChanged { routes: vec![route], removed: vec![] });
    relay.publish_frames(&mut network, 10);
    (network, relay)
}

#[test]
fn a_relay_that_is_no_subscriber_reads_no_frame() {
    let (mut network, mut relay) = start_network(false);
    relay.advance_time(&mut network, 100);
    network.assert_all_delivered(&[2]);
    assert_eq!(list_readable_frames(&network, &relay), [0_u64; 0]);
}

#[test]
fn an_unsubscribed_host_reads_no_later_frame_although_the_route_stays() {
    let (mut network, mut relay) = start_network(true);
    change_subscriptions(&mut network, "unsubscribe", &["h1"]);
    relay.publish_frames(&mut network, 10);
    change_subscriptions(&mut network, "subscribe", &["h1"]);
    relay.publish_frames(&mut network, 10);
    relay.advance_time(&mut network, 100);
    network.assert_all_delivered(&[2]);
    assert_eq!(list_readable_frames(&network, &relay), Vec::from_iter((0..10).chain(20..30)));
}

#[test]
fn a_host_whose_invitation_is_revoked_gets_no_later_key() {
    let mut network = Network::new(3);
    let mut relay = ModifiedRelay::start(&mut network, 2, 1);
    network.set_route(&[(2, 0, None), (1, 1, None)]);
    relay.publish_frames(&mut network, 10);
    let (host, ended_incarnation) = (network.get_host_id(1), Incarnation(1));
    network.send_update(0, SessionUpdate::PeerChanged { host, peer: None, ended_incarnation });
    relay.publish_frames(&mut network, 10);
    relay.advance_time(&mut network, 100);
    assert_eq!(list_readable_frames(&network, &relay), Vec::from_iter(0..10));
    assert_eq!(network.get_sequences(1), Vec::from_iter(0..10));
}
