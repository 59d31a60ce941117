//! Arbitrary control messages from a director to a host that is publishing.

#![no_main]

#[expect(dead_code, reason = "the module also serves the tests of host-core")]
#[path = "../../crates/host-core/tests/host/network.rs"]
mod network;

use std::sync::{Arc, LazyLock};

use network::Network;
use serde::{Deserialize, Serialize};
use trackmesh_fuzz::{MessageInput, decode_steps, encode_steps, write_seeds};
use trackmesh_host_core::HostEvent;
use trackmesh_protocol::codec;
use trackmesh_protocol::control::*;
use trackmesh_protocol::edit::{Edit, EditOperation, Verdict};
use trackmesh_protocol::ids::{EditId, Incarnation};
use trackmesh_protocol::keys::PublicKey;
use trackmesh_protocol::operation::Operation;
use trackmesh_protocol::proxy::Envelope;

#[derive(Serialize, Deserialize)]
enum Step {
    Message(MessageInput),
    Reconnect,
    Publish { keyframe: bool },
    Advance { milliseconds: u8 },
    Restart,
}

/// A valid change with each kind of operation but `remove_track`.
static OPERATIONS: LazyLock<Arc<[Operation]>> = LazyLock::new(|| {
    let text = r#"[
        {"op": "add_host", "host": "h2"},
        {"op": "add_track", "track": "h2/game", "kind": "video", "bitrate_bps": 500000},
        {"op": "update_track", "track": "h0/camera", "bitrate_bps": 1000000},
        {"op": "subscribe", "host": "h0", "track": "h2/game"},
        {"op": "set_layout", "host": "h0", "layout": {"slots": [{"name": "a", "source": "h2/game"}]}},
        {"op": "set_scene", "name": "s", "scene": {"hosts": {"h1": {"subscriptions": [{"track": "h2/game"}]}}}},
        {"op": "take_scene", "name": "s"},
        {"op": "unsubscribe", "host": "h1", "track": "h2/game"},
        {"op": "remove_host", "host": "h2"},
        {"op": "remove_scene", "name": "s"}
    ]"#;
    serde_json::from_str(text).unwrap()
});

fn build_templates(network: &mut Network) -> Vec<DirectorMessage> {
    let routes = vec![network.build_route(0, &[]), network.build_route(1, &[(1, 0, None)])];
    let (revision, timestamp, incarnation) =
        (network.revision, network.get_timestamp(), Incarnation(1));
    let edit = Edit {
        id: EditId(1),
        track: network.get_track_id(),
        incarnation,
        target: None,
        min_target: None,
        operation: EditOperation::Blank,
        verdict: Verdict::Pending,
    };
    let peer = Peer { incarnation, public_key: PublicKey([0; 32]), addresses: Vec::new() };
    let operations = [Operation::RemoveTrack { track: "h0/camera".into() }].into();
    let updates = [
        SessionUpdate::ManifestChanged { version: 2, operations },
        SessionUpdate::ManifestChanged { version: 2, operations: OPERATIONS.clone() },
        SessionUpdate::PeerChanged {
            host: network.get_host_id(1),
            peer: Some(peer),
            ended_incarnation: Incarnation(1),
        },
        SessionUpdate::RoutesChanged { routes: routes.clone(), removed: Vec::new() },
        SessionUpdate::EditChanged(edit),
        SessionUpdate::EditChanged(Edit {
            verdict: Verdict::Accepted { target: timestamp },
            ..edit
        }),
    ];
    let manifest = network.manifest.clone();
    let snapshot =
        HostSnapshot { revision, manifest, routes, edits: vec![edit], ..Default::default() };
    let mut templates = vec![
        DirectorMessage::Welcome { host: network.get_host_id(0), incarnation, timestamp },
        DirectorMessage::Rejected(Rejection::Expired),
        DirectorMessage::ReportRequested,
        DirectorMessage::Proxied(Envelope {
            host: network.get_host_id(1),
            sequence: 0,
            ciphertext: vec![0; 32],
        }),
        DirectorMessage::Snapshot(Box::new(snapshot)),
        DirectorMessage::Pong { sent_at: network.now, timestamp, signature: 0 },
        DirectorMessage::EditQueries(vec![EditQuery {
            revision,
            edit: Edit { target: Some(timestamp), ..edit },
        }]),
    ];
    templates.extend(updates.map(|update| DirectorMessage::Update {
        revision,
        timestamp,
        update,
        proof: Default::default(),
    }));
    templates
}

fn start_network() -> Network {
    let mut network = Network::new(2);
    network.set_route(&[(1, 0, None)]);
    network.verifies_timestamps = false;
    network.drop_rule = Box::new(|_, destination, _| destination >= 2);
    network
}

fn run_steps(steps: Vec<Step>) {
    let mut network = start_network();
    for step in steps {
        match step {
            Step::Message(input) => {
                let bytes =
                    input.encode_message(&build_templates(&mut network), codec::encode_wire);
                if let Some(message) = bytes.and_then(|bytes| codec::decode(&bytes).ok()) {
                    network.hosts[0].core.handle_director_message(network.now, message);
                }
            }
            Step::Reconnect => {
                network.hosts[0].core.handle_director_connected(network.now, Default::default())
            }
            Step::Restart => network.hosts[0] = network.start_host(0, 2, Vec::new()),
            Step::Publish { keyframe } => _ = network.publish_frame(None, keyframe, &[0; 100]),
            Step::Advance { milliseconds } => network.advance_time(milliseconds.into()),
        }
    }
    let is_join = |event: &HostEvent| matches!(event, HostEvent::Joined { .. });
    for events in network.hosts[0].events.split(is_join) {
        let versions = events.iter().filter_map(|event| match event {
            HostEvent::ManifestApplied(manifest) => Some(manifest.version),
            _ => None,
        });
        assert!(versions.is_sorted(), "the manifest version decreased");
    }
}

fn build_seeds() -> impl Iterator<Item = Vec<u8>> {
    let templates = build_templates(&mut start_network());
    MessageInput::list_valid_inputs(&templates, codec::encode_wire).into_iter().map(|message| {
        encode_steps(&[
            Step::Message(message),
            Step::Publish { keyframe: true },
            Step::Advance { milliseconds: 50 },
        ])
    })
}

libfuzzer_sys::fuzz_target!(init: write_seeds(build_seeds()), |input: &[u8]| {
    run_steps(decode_steps(input))
});
