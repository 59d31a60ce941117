use trackmesh_protocol::control::{DirectorMessage, HostSnapshot, SessionUpdate};
use trackmesh_protocol::edit::{Edit, EditOperation, Verdict};
use trackmesh_protocol::frame::PublishMetadata;
use trackmesh_protocol::ids::Incarnation;
use trackmesh_protocol::manifest::TrackKind;
use trackmesh_protocol::operation::Operation;
use trackmesh_protocol::proxy::Renewal;

use crate::edits::build_edit;
use crate::network::Network;
use crate::proxy::derive_keys;

fn create_blank(network: &Network) -> Edit {
    let verdict = Verdict::Indeterminate { target: network.get_timestamp() };
    Edit { verdict, ..build_edit(network, 1, None, EditOperation::Blank) }
}

pub fn create_renewal(network: &Network) -> Renewal {
    Renewal {
        is_renewed: true,
        ended_incarnation: Incarnation(1),
        tracks: vec![network.get_track_id()],
        edits: Vec::new(),
        routes: Vec::new(),
        off_air: Default::default(),
        public_keys: Default::default(),
        peers: Default::default(),
        start_ids: Vec::new(),
        snapshot: None,
    }
}

/// Disconnects host 0 from the directors, and passes it `renewal` through host 1.
fn pass_renewal(network: &mut Network, revision: u64, renewal: &Renewal) {
    let envelope = derive_keys(network, 0).renewals.seal_envelope(revision, renewal);
    network.hosts[1].core.handle_director_message(network.now, DirectorMessage::Renewal(envelope));
    network.hosts[0].core.handle_director_disconnected();
    network.advance_time(2000);
}

#[test]
fn the_blank_in_a_renewal_applies_to_a_track_of_which_the_publisher_learns_later() {
    for is_snapshot in [true, false] {
        let mut network = Network::new(2);
        network.route_manifest_version = 2;
        let operations = [Operation::AddTrack {
            track: "h0/screen".into(),
            kind: TrackKind::Video,
            bitrate_bps: 500_000,
            renditions: Vec::new(),
        }];
        let manifest = network.manifest.apply_operations(&operations).unwrap();
        let track = manifest.find_track("h0/screen").unwrap();
        let mut renewal = create_renewal(&network);
        renewal.tracks.push(track);
        renewal.edits.push(Edit { track, ..create_blank(&network) });
        pass_renewal(&mut network, 10, &renewal);
        let update = SessionUpdate::ManifestChanged { version: 2, operations: operations.into() };
        if is_snapshot {
            let snapshot = HostSnapshot {
                revision: 10,
                manifest: manifest.into(),
                peers: network.list_peers(),
                ended_incarnations: [(network.get_host_id(0), Incarnation(1))].into(),
                edits: renewal.edits,
                ..HostSnapshot::default()
            };
            let message = DirectorMessage::Snapshot(snapshot.into());
            network.hosts[0].core.handle_director_message(network.now, message);
            network.revision = 10;
        } else {
            network.send_update(0, update);
        }
        let mut route = (*network.build_route(0, &[(1, 0, None)])).clone();
        (route.stream.track, route.track_name) = (track, "h0/screen".into());
        let routes = vec![route.into()];
        network.send_update(0, SessionUpdate::RoutesChanged { routes, removed: Vec::new() });
        let metadata = PublishMetadata { keyframe: true, timestamp_us: None };
        network.hosts[0].core.publish_frame(network.now, "screen", None, metadata, &[1]).unwrap();
        network.advance_time(200);
        let lengths = network.hosts[1].frames.iter().map(|frame| frame.payload.len());
        assert_eq!(Vec::from_iter(lengths), [0], "is_snapshot={is_snapshot}");
    }
}

#[test]
fn a_publisher_ignores_a_renewal_from_a_history_that_lacks_its_checkpoint() {
    for is_rollback in [false, true] {
        let mut network = Network::new(2);
        network.set_route(&[(1, 0, None)]);
        let blank = create_blank(&network);
        network.send_update(0, SessionUpdate::EditChanged(blank));
        let mut renewal = create_renewal(&network);
        renewal.start_ids.push((network.revision + u64::from(!is_rollback), 7));
        renewal.edits.extend((!is_rollback).then_some(blank));
        pass_renewal(&mut network, 10, &renewal);
        network.publish_frames(3);
        let frames = network.hosts[1].frames.iter();
        let actual = frames.map(|frame| (frame.metadata.incarnation.0, frame.payload.len()));
        assert_eq!(Vec::from_iter(actual), [(if is_rollback { 1 } else { 2 }, 0); 3]);
    }
}
