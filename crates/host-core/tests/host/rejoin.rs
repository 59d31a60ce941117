use std::time::Duration;

use trackmesh_protocol::control::*;
use trackmesh_protocol::edit::{Edit, EditOperation, Verdict};
use trackmesh_protocol::ids::{EditId, Incarnation};
use trackmesh_protocol::manifest::Manifest;
use trackmesh_protocol::operation::Operation;
use trackmesh_protocol::time::SessionTimestamp;

use crate::network::Network;

fn send_message(network: &mut Network, message: DirectorMessage) {
    network.hosts[0].core.handle_director_message(network.now, message);
}

/// Ends the incarnation of host 0, and returns its next `Hello`.
pub fn expire_host(network: &mut Network) -> Box<Hello> {
    send_message(network, DirectorMessage::Rejected(Rejection::Expired));
    let core = &mut network.hosts[0].core;
    core.handle_director_connected(network.now, Duration::ZERO);
    let Some(HostMessage::Hello(hello)) = core.poll_director_message() else { panic!("no Hello") };
    hello
}

pub fn admit_host(
    network: &mut Network,
    incarnation: u32,
    version: u64,
    timestamp: SessionTimestamp,
) {
    let (host, incarnation) = (network.get_host_id(0), Incarnation(incarnation));
    send_message(network, DirectorMessage::Welcome { host, incarnation, timestamp });
    let manifest = Manifest { version, ..Manifest::clone(&network.manifest) }.into();
    let snapshot = HostSnapshot { revision: 1, manifest, ..HostSnapshot::default() };
    send_message(network, DirectorMessage::Snapshot(snapshot.into()));
}

fn get_version(network: &Network) -> u64 {
    network.hosts[0].core.get_status(network.now).manifest_version
}

fn create_edit(network: &Network, id: u64, operation: EditOperation, lead_us: u64) -> Edit {
    let target = SessionTimestamp(network.get_timestamp().0 + lead_us);
    Edit {
        min_target: None,
        id: EditId(id),
        track: network.get_track_id(),
        incarnation: Incarnation(1),
        target: Some(target),
        operation,
        verdict: Verdict::Accepted { target },
    }
}

#[test]
fn a_host_that_joins_again_refuses_an_older_version_and_a_repeated_incarnation() {
    for (incarnation, version, is_accepted) in [(2, 0, false), (1, 5, false), (2, 5, true)] {
        let mut network = Network::new(1);
        expire_host(&mut network);
        let timestamp = network.get_timestamp();
        admit_host(&mut network, incarnation, version, timestamp);
        assert_eq!(network.hosts[0].core.get_status(network.now).name.is_some(), is_accepted);
    }
}

#[test]
fn the_session_clock_does_not_step_back_when_a_host_joins_again() {
    let mut network = Network::new(1);
    let start = network.hosts[0].core.get_session_timestamp(network.now).unwrap();
    expire_host(&mut network);
    network.now += Duration::from_secs(3);
    let expected = SessionTimestamp(start.0 + 3_000_000);
    admit_host(&mut network, 2, 5, SessionTimestamp(expected.0 - 20_000_000));
    assert_eq!(network.hosts[0].core.get_session_timestamp(network.now), Some(expected));
}

#[test]
fn a_host_that_joins_again_reports_the_edits_that_no_clear_has_ended() {
    let mut network = Network::new(1);
    let mut blanks = [1, 2, 3].map(|id| create_edit(&network, id, EditOperation::Blank, 0));
    blanks[2].verdict = Verdict::Indeterminate { target: network.get_timestamp() };
    let clears = [(1, 0), (2, 60_000_000)].map(|(id, lead_us)| {
        create_edit(&network, 3 + id, EditOperation::Clear { edit_id: EditId(id) }, lead_us)
    });
    for edit in blanks.into_iter().chain(clears) {
        network.send_update(0, SessionUpdate::EditChanged(edit));
    }
    network.advance_time(500);
    let expected = RetainedEdits { edits: vec![blanks[2], blanks[1]], omitted: None };
    assert_eq!(expire_host(&mut network).retained.unwrap().tracks["camera"], expected);
    assert_eq!(expire_host(&mut network).retained.unwrap().tracks["camera"], expected);
}

#[test]
fn a_host_that_joins_again_states_the_greatest_timestamp_that_it_sent() {
    let mut network = Network::new(1);
    let expected = network.publish_frame(None, true, b"picture").unwrap().timestamp;
    let retained = expire_host(&mut network).retained.unwrap();
    assert_eq!(retained.final_timestamps.sent_through, Some(expected));
}

#[test]
fn a_host_summarizes_the_edits_beyond_the_limit_of_a_join() {
    let mut network = Network::new(1);
    let ids = 1..=MAX_RETAINED_EDITS as u64 + 5;
    let edits = Vec::from_iter(ids.map(|id| create_edit(&network, id, EditOperation::Blank, id)));
    edits.iter().for_each(|edit| network.send_update(0, SessionUpdate::EditChanged(*edit)));
    let retained = &expire_host(&mut network).retained.unwrap().tracks["camera"];
    assert_eq!(retained.edits.len(), MAX_RETAINED_EDITS);
    assert_eq!(retained.omitted, Some((EditId(5), edits[0].target.unwrap())));
}

#[test]
fn a_host_skips_versions_only_from_the_version_that_the_update_names() {
    let mut network = Network::new(1);
    for (previous_version, expected_version) in [(2, 1), (1, 900)] {
        let operations = [Operation::RemoveTrack { track: "h0/camera".into() }].into();
        let update =
            SessionUpdate::ManifestChangedAfterGap { previous_version, version: 900, operations };
        network.send_update(0, update);
        assert_eq!(get_version(&network), expected_version);
    }
}

#[test]
fn a_host_that_joins_again_states_that_it_was_private() {
    let mut network = Network::new(1);
    let update = Operation::UpdateHost {
        host: "h0".into(),
        role: None,
        private: Some(true),
        uplink_bps: None,
    };
    network
        .send_update(0, SessionUpdate::ManifestChanged { version: 2, operations: [update].into() });
    assert!(expire_host(&mut network).retained.unwrap().is_private);
}

#[test]
fn a_host_retains_the_edits_of_a_lost_track_until_a_manifest_has_that_track() {
    let mut network = Network::new(1);
    let blank = create_edit(&network, 1, EditOperation::Blank, 0);
    network.send_update(0, SessionUpdate::EditChanged(blank));
    let expected = expire_host(&mut network).retained.unwrap().tracks;
    let (manifest, timestamp) = (network.manifest.clone(), network.get_timestamp());
    let removal = [Operation::RemoveTrack { track: "h0/camera".into() }];
    network.manifest = manifest.apply_operations(&removal).unwrap().into();
    admit_host(&mut network, 2, 5, timestamp);
    assert_eq!(expire_host(&mut network).retained.unwrap().tracks, expected);
    network.manifest = manifest;
    admit_host(&mut network, 3, 6, timestamp);
    let retained = expire_host(&mut network).retained.unwrap();
    assert!(retained.tracks.is_empty());
    assert_eq!(retained.unedited_tracks, ["camera"]);
}

#[test]
fn a_host_reports_its_exit_after_the_rejection_of_its_hello() {
    let mut network = Network::new(1);
    let (core, now) = (&mut network.hosts[0].core, network.now + Duration::from_secs(600));
    core.handle_director_connected(now, Duration::ZERO);
    core.handle_director_message(now, DirectorMessage::Rejected(Rejection::Fenced(Incarnation(2))));
    let message = std::iter::from_fn(|| core.poll_director_message()).last();
    assert!(matches!(message, Some(HostMessage::Report(HostReport::Left(_)))));
}

#[test]
fn a_subscriber_that_joins_again_delivers_no_earlier_timestamp_of_a_restarted_publisher() {
    let mut network = Network::new(2);
    network.set_route(&[(1, 0, None)]);
    network.advance_time(100);
    let sent_through = network.send_leading_frame();
    network.advance_time(100);
    assert_eq!(std::mem::take(&mut network.hosts[1].frames).len(), 2);

    let mut peers = network.list_peers();
    peers.values_mut().for_each(|peer| peer.incarnation = Incarnation(2));
    let (host, incarnation) = (network.get_host_id(1), Incarnation(2));
    let welcome =
        DirectorMessage::Welcome { host, incarnation, timestamp: network.get_timestamp() };
    let (peer, manifest) = (peers.get(&host).cloned(), network.manifest.clone());
    let snapshot = HostSnapshot { revision: 1, manifest, peers, ..HostSnapshot::default() };
    let expiry = DirectorMessage::Rejected(Rejection::Expired);
    for message in [expiry, welcome, DirectorMessage::Snapshot(snapshot.into())] {
        network.hosts[1].core.handle_director_message(network.now, message);
    }
    network.hosts[0] = network.start_host(0, 2, Vec::new());
    let ended_incarnation = Incarnation(1);
    network.send_update(
        0,
        trackmesh_protocol::control::SessionUpdate::PeerChanged { host, peer, ended_incarnation },
    );
    network.set_route(&[(1, 0, None)]);
    network.advance_time(50);
    for _ in 0..20 {
        network.publish_frame(None, true, &[0; 100]).unwrap();
        network.advance_time(100);
    }
    let frames = network.hosts[1].frames.iter();
    let timestamps = Vec::from_iter(frames.map(|frame| frame.metadata.timestamp_us));
    assert!(timestamps.len() > 5 && timestamps.is_sorted(), "timestamps={timestamps:?}");
    assert!(timestamps[0] > sent_through);
}
