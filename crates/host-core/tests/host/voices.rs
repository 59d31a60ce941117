//! Second paths, repetition and the silence gate of audio. Each link has a delay of 20 ms.

use std::sync::Arc;

use trackmesh_host_core::{FrameAnnotations, HostEvent};
use trackmesh_protocol::control::SessionUpdate;
use trackmesh_protocol::frame::PublishMetadata;
use trackmesh_protocol::ids::StreamId;
use trackmesh_protocol::manifest::TrackKind;
use trackmesh_protocol::operation::Operation;
use trackmesh_protocol::route::Route;

use crate::network::Network;

const TRACK: &str = "h0/voice";
const AUDIO_BYTES: usize = 160;
/// Hosts 1 and 2 are children of the publisher, and 3 is a child of 1.
const TREE: [(usize, u8, Option<u8>); 3] = [(1, 0, None), (2, 0, None), (3, 1, Some(2))];

pub fn start_voice(uplink_bps: u64, tree: &[(usize, u8, Option<u8>)]) -> Network {
    let host_count = (tree.len() + 1).max(4);
    let mut network = Network::with_uplink(host_count, uplink_bps);
    let (kind, bitrate_bps) = (TrackKind::Audio, 64_000);
    let track = Operation::AddTrack { track: TRACK.into(), kind, bitrate_bps, renditions: vec![] };
    let subscriptions = tree.iter().map(|(index, ..)| Operation::Subscribe {
        host: format!("h{index}"),
        track: TRACK.into(),
        priority: 0,
        standby: false,
        quality: Default::default(),
        bus: None,
    });
    let operations: Arc<[_]> = [track].into_iter().chain(subscriptions).collect();
    network.manifest = Arc::new(network.manifest.apply_operations(&operations).unwrap());
    for index in 0..host_count {
        let operations = operations.clone();
        network.send_update(index, SessionUpdate::ManifestChanged { version: 2, operations });
    }
    set_route(&mut network, tree);
    publish_audio(&mut network, 50, false);
    network
}

pub fn set_route(network: &mut Network, tree: &[(usize, u8, Option<u8>)]) {
    let route = Route {
        stream: StreamId { track: network.manifest.find_track(TRACK).unwrap(), rendition: 0 },
        manifest_version: 2,
        track_name: TRACK.into(),
        kind: TrackKind::Audio,
        bitrate_bps: 64_000,
        ..Route::clone(&network.build_route(0, tree))
    };
    let routes = vec![Arc::new(route)];
    network.send_update(0, SessionUpdate::RoutesChanged { routes, removed: Vec::new() });
}

pub fn publish_audio(network: &mut Network, frame_count: usize, is_silent: bool) {
    let metadata = PublishMetadata { keyframe: true, timestamp_us: None };
    let annotations = FrameAnnotations { is_silent, ..Default::default() };
    for _ in 0..frame_count {
        let (core, payload) = (&mut network.hosts[0].core, [7; AUDIO_BYTES]);
        core.publish_annotated_frame(network.now, "voice", None, metadata, &payload, &annotations)
            .unwrap();
        network.published_count += 1;
        network.advance_time(20);
    }
}

/// Asserts that the host has delivered every frame, from the 25th on within `max_delay_ms`.
fn assert_delivery(network: &mut Network, index: usize, max_delay_ms: u32) {
    network.advance_time(400);
    assert_eq!(network.get_sequences(index), Vec::from_iter(0..network.published_count));
    let frames = network.hosts[index].frames.iter().skip(25);
    let delays_ms = Vec::from_iter(frames.map(|frame| frame.metadata.delay_us / 1000));
    assert!(delays_ms.iter().all(|delay_ms| *delay_ms <= max_delay_ms), "delays_ms={delays_ms:?}");
}

#[test]
fn a_hung_relay_delays_no_frame_also_across_a_change_of_route() {
    let mut network = start_voice(25_000_000, &TREE);
    network.isolate_hosts(&[1]);
    publish_audio(&mut network, 2, false);
    set_route(&mut network, &TREE);
    publish_audio(&mut network, 50, false);
    assert_delivery(&mut network, 3, 23);
}

#[test]
fn a_child_of_the_publisher_gets_its_lost_frames_through_another_member() {
    let mut network = start_voice(25_000_000, &TREE);
    network.drop_rule = Box::new(|source, destination, _| (source, destination) == (0, 2));
    publish_audio(&mut network, 4, false);
    network.drop_rule = Box::new(|_, _, _| false);
    publish_audio(&mut network, 20, false);
    assert_delivery(&mut network, 2, 44);
}

#[test]
fn a_full_uplink_sends_no_second_copy() {
    // The publisher's two planned copies take 183 kbps.
    let mut network = start_voice(300_000, &TREE);
    assert_delivery(&mut network, 3, 60);
    assert!(network.hosts[3].frames.iter().all(|frame| frame.metadata.delay_us >= 39_000));
}

#[test]
fn a_host_that_leaves_the_route_gets_no_further_copy() {
    let mut network = start_voice(25_000_000, &TREE);
    set_route(&mut network, &TREE[..2]);
    publish_audio(&mut network, 5, false);
    network.drop_rule = Box::new(|_, destination, length| {
        assert!(destination != 3 || length < AUDIO_BYTES, "length={length}");
        false
    });
    publish_audio(&mut network, 50, false);
    assert_eq!(network.get_sequences(3), Vec::from_iter(0..50));
}

#[test]
fn a_lossy_link_repeats_audio_sooner_than_a_retransmission() {
    let mut network = start_voice(25_000_000, &TREE[..1]);
    for outage_index in 0..6 {
        if outage_index == 3 {
            network.hosts[1].frames.iter_mut().for_each(|frame| frame.metadata.delay_us = 0);
        }
        network.isolate_hosts(&[1]);
        publish_audio(&mut network, 1, false);
        network.isolate_hosts(&[]);
        publish_audio(&mut network, 25, false);
    }
    // A retransmission follows the next frame and a round trip, and so takes 80 ms.
    assert_delivery(&mut network, 1, 78);
}

#[test]
fn the_own_readers_of_a_host_get_the_frames_that_the_network_does_not() {
    let mut network = start_voice(25_000_000, &TREE);
    network.hosts[0].core.set_local_readers(true);
    publish_audio(&mut network, 45, true);
    publish_audio(&mut network, 5, false);
    network.advance_time(400);
    assert_eq!(network.get_sequences(1)[50..], [50, 60, 70, 80, 90, 95, 96, 97, 98, 99]);
    assert!(network.hosts[1].frames[1..].iter().all(|frame| !frame.metadata.gap));
    let local = network.hosts[0].events.iter().filter_map(|event| match event {
        HostEvent::FramePublished(it) => {
            Some((it.metadata.sequence, it.previous_sequence, it.metadata.gap))
        }
        _ => None,
    });
    assert!(local.eq((50..100).map(|sequence| (sequence, Some(sequence - 1), false))));
}

#[test]
fn silent_frames_are_omitted_without_a_gap_or_a_repair() {
    let mut network = start_voice(25_000_000, &TREE);
    publish_audio(&mut network, 95, true);
    publish_audio(&mut network, 5, false);
    network.advance_time(400);
    let expected = Vec::from_iter((0..50).chain((50..145).step_by(10)).chain(145..150));
    for index in 1..4 {
        assert_eq!(network.get_sequences(index), expected);
        for frame in &network.hosts[index].frames[1..] {
            let metadata = &frame.metadata;
            assert_eq!(
                (metadata.gap, metadata.silent),
                (false, (50..145).contains(&metadata.sequence))
            );
        }
        let counters = network.get_counters(index);
        assert_eq!((counters.skipped_frames, counters.repair_requests), (0, 0));
    }
}
