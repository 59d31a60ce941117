//! What follows from the manifest's subscriptions when routes disagree with them or carry no frames.

use std::cell::Cell;
use std::rc::Rc;
use std::sync::Arc;

use trackmesh_host_core::HostEvent;
use trackmesh_protocol::control::{DirectorMessage, HeldPictureEdit, HostSnapshot, SessionUpdate};
use trackmesh_protocol::edit::{AppliedEdit, EditOperation};
use trackmesh_protocol::frame::PublishMetadata;
use trackmesh_protocol::ids::{EditId, StreamId};
use trackmesh_protocol::manifest::{HostRole, Rendition};
use trackmesh_protocol::operation::Operation;
use trackmesh_protocol::route::Route;
use trackmesh_protocol::time::SessionTimestamp;

use crate::edits::build_edit;
use crate::network::Network;

/// Commits `operations`, which only the hosts `indexes` learn of.
pub fn change_manifest(
    network: &mut Network,
    indexes: &[usize],
    operations: impl IntoIterator<Item = Operation>,
) {
    let operations = Vec::from_iter(operations);
    network.manifest = network.manifest.apply_operations(&operations).unwrap().into();
    for index in indexes {
        let (version, operations) = (network.manifest.version, operations.clone().into());
        network.send_update(*index, SessionUpdate::ManifestChanged { version, operations });
    }
}

pub fn build_subscription(index: usize) -> Operation {
    Operation::Subscribe {
        host: format!("h{index}"),
        track: "h0/camera".into(),
        priority: 0,
        standby: false,
        quality: Default::default(),
        bus: Default::default(),
    }
}

fn build_unsubscription(index: usize) -> Operation {
    Operation::Unsubscribe { host: format!("h{index}"), track: "h0/camera".into() }
}

/// Returns a route that was planned for the current manifest.
pub fn build_current_route(
    network: &mut Network,
    rendition: u8,
    subscribers: &[(usize, u8, Option<u8>)],
) -> Arc<Route> {
    let route = Route::clone(&network.build_route(rendition, subscribers));
    Route { manifest_version: network.manifest.version, ..route }.into()
}

fn set_current_route(network: &mut Network, subscribers: &[(usize, u8, Option<u8>)]) {
    let routes = vec![build_current_route(network, 0, subscribers)];
    network.send_update(0, SessionUpdate::RoutesChanged { routes, removed: Vec::new() });
}

fn take_keyframe_request_count(network: &mut Network) -> usize {
    let is_request = |event: &mut HostEvent| matches!(event, HostEvent::KeyframeRequested { .. });
    network.hosts[0].events.extract_if(.., is_request).count()
}

/// Returns the number of requests within `duration_ms`, each of which gets a keyframe.
fn answer_keyframe_requests(network: &mut Network, duration_ms: u64) -> usize {
    let mut total_count = 0;
    for _ in 0..duration_ms {
        network.advance_time(1);
        let request_count = take_keyframe_request_count(network);
        if request_count > 0 {
            network.publish_frame(None, true, b"x").unwrap();
        }
        total_count += request_count;
    }
    total_count
}

#[test]
fn a_host_whose_snapshot_skips_its_subscription_delivers_nothing() {
    let mut network = Network::new(2);
    change_manifest(&mut network, &[0], [build_subscription(1)]);
    set_current_route(&mut network, &[(1, 0, None)]);
    network.publish_frames(3);
    change_manifest(&mut network, &[], [build_unsubscription(1)]);
    let snapshot = HostSnapshot {
        revision: network.revision + 1,
        manifest: network.manifest.clone(),
        peers: network.list_peers(),
        ..HostSnapshot::default()
    };
    let message = DirectorMessage::Snapshot(Box::new(snapshot));
    network.hosts[1].core.handle_director_message(network.now, message);
    network.publish_frames(5);
    assert_eq!(network.get_sequences(1), [0, 1, 2]);
}

#[test]
fn senders_stop_supplying_an_unsubscribed_relay_without_a_new_route() {
    let mut network = Network::new(4);
    change_manifest(&mut network, &[0, 1, 2, 3], [1, 2, 3].map(build_subscription));
    set_current_route(&mut network, &[(1, 0, None), (2, 1, Some(0)), (3, 1, None)]);
    network.publish_frames(10);
    change_manifest(&mut network, &[0, 2, 3], [build_unsubscription(1)]);
    network.publish_frames(95);
    let media_count = Rc::new(Cell::new(0));
    let counter = media_count.clone();
    network.drop_rule = Box::new(move |_, destination, length| {
        counter.set(counter.get() + usize::from(destination == 1 && length > 1000));
        false
    });
    network.publish_frames(185);
    assert_eq!(media_count.get(), 0);
    network.assert_all_delivered(&[2]);
    assert!(network.get_sequences(3).ends_with(&Vec::from_iter(125..290)));
    change_manifest(&mut network, &[0, 2, 3], [build_subscription(1)]);
    network.publish_frames(30);
    assert_eq!(network.get_sequences(1).last(), Some(&319));
}

#[test]
fn an_unsubscribed_host_requests_no_repair_from_a_backup_that_lacks_the_change() {
    let mut network = Network::new(4);
    change_manifest(&mut network, &[0, 1, 2, 3], [1, 2, 3].map(build_subscription));
    set_current_route(&mut network, &[(1, 0, None), (2, 0, None), (3, 1, Some(2))]);
    network.publish_frames(10);
    change_manifest(&mut network, &[1, 3], [build_unsubscription(3)]);
    network.publish_frames(95);
    let media_count = Rc::new(Cell::new(0));
    let counter = media_count.clone();
    network.drop_rule = Box::new(move |_, destination, length| {
        counter.set(counter.get() + usize::from(destination == 3 && length > 1000));
        false
    });
    network.publish_frames(60);
    assert_eq!((network.get_counters(3).repair_requests, media_count.get()), (0, 0));
    change_manifest(&mut network, &[1, 3], [build_subscription(3)]);
    network.publish_frames(30);
    network.advance_time(100);
    assert_eq!(network.get_sequences(3).last(), Some(&194));
}

#[test]
fn an_orphan_leaves_an_unsubscribed_backup_without_a_new_route() {
    for informed_indexes in [&[0, 2, 3][..], &[0]] {
        let mut network = Network::new(4);
        change_manifest(&mut network, &[0, 1, 2, 3], [1, 2, 3].map(build_subscription));
        set_current_route(&mut network, &[(1, 0, None), (2, 0, None), (3, 1, Some(2))]);
        network.publish_frames(10);
        change_manifest(&mut network, informed_indexes, [build_unsubscription(2)]);
        network.isolate_hosts(&[1]);
        network.publish_frames(180);
        network.advance_time(100);
        let sequences = network.get_sequences(3);
        assert!(sequences.ends_with(&Vec::from_iter(125..190)), "sequences={sequences:?}");
    }
}

#[test]
fn a_subscriber_without_a_route_learns_each_edit_and_no_other_host_does() {
    let mut network = Network::new(3);
    change_manifest(&mut network, &[0, 1, 2], [build_subscription(1)]);
    set_current_route(&mut network, &[(1, 0, None)]);
    network.publish_frames(1);
    set_current_route(&mut network, &[]);
    network.publish_frames(20);
    let clear = EditOperation::Clear { edit_id: EditId(1) };
    for (id, operation, is_cut, expected_count) in [
        (1, EditOperation::Blank, false, 1),
        (2, clear, false, 0),
        (3, EditOperation::Blank, true, 1),
    ] {
        network.isolate_hosts(if is_cut { &[1] } else { &[] });
        let edit = build_edit(&network, id, Some(1000), operation);
        network.send_update(0, SessionUpdate::EditChanged(edit));
        if is_cut {
            network.advance_time(11_000);
            network.isolate_hosts(&[]);
            network.advance_time(3000);
        }
        network.advance_time(150);
        let edit_count = network.hosts[1].events.iter().rev().find_map(|event| match event {
            HostEvent::EditsChanged(current) => Some(current.edits.len()),
            _ => None,
        });
        assert_eq!(edit_count, Some(expected_count), "edit_id={id}");
    }
    assert!(!network.hosts[2].events.iter().any(|it| matches!(it, HostEvent::EditsChanged(_))));
}

#[test]
fn an_idle_encoder_gets_the_keyframe_requests_of_new_routes_and_of_readers() {
    let mut network = Network::new(3);
    change_manifest(&mut network, &[0, 1, 2], [1, 2].map(build_subscription));
    set_current_route(&mut network, &[(1, 0, None)]);
    network.publish_frames(1);
    assert_eq!(answer_keyframe_requests(&mut network, 2000), 0);
    set_current_route(&mut network, &[(1, 0, None), (2, 0, None)]);
    assert_eq!(answer_keyframe_requests(&mut network, 2000), 1);
    // The last request waits for its interval.
    for (host, idle_ms, wait_ms) in [(1, 0, 600), (2, 2000, 600), (1, 11_000, 600), (2, 0, 1300)] {
        assert_eq!(answer_keyframe_requests(&mut network, idle_ms), 0);
        network.hosts[host].core.request_keyframe(network.now, "h0/camera");
        let request_count = answer_keyframe_requests(&mut network, wait_ms);
        assert_eq!(request_count, 1, "host={host} idle_ms={idle_ms}");
    }
}

#[test]
fn a_restarted_subscriber_that_stayed_in_the_route_gets_the_still_picture() {
    let mut network = Network::new(2);
    change_manifest(&mut network, &[0, 1], [build_subscription(1)]);
    set_current_route(&mut network, &[(1, 0, None)]);
    network.publish_frames(1);
    assert_eq!(answer_keyframe_requests(&mut network, 3000), 0);
    network.hosts[1] = network.start_host(1, 2, Vec::new());
    assert_eq!(answer_keyframe_requests(&mut network, 3000), 1);
    assert_eq!(network.hosts[1].frames.len(), 1);
    assert_eq!(answer_keyframe_requests(&mut network, 5000), 0);
}

#[test]
fn a_subscriber_gets_the_still_picture_that_was_sent_during_a_long_outage() {
    let mut network = Network::new(2);
    change_manifest(&mut network, &[0, 1], [build_subscription(1)]);
    set_current_route(&mut network, &[(1, 0, None)]);
    network.publish_frames(1);
    assert_eq!(answer_keyframe_requests(&mut network, 3000), 0);
    network.isolate_hosts(&[1]);
    network.publish_frames(1);
    network.advance_time(15_000);
    network.isolate_hosts(&[]);
    assert_eq!(answer_keyframe_requests(&mut network, 4000), 1);
    assert_eq!(network.hosts[1].frames.len(), 2);
    assert_eq!(answer_keyframe_requests(&mut network, 5000), 0);
}

#[test]
fn a_reverted_change_of_rendition_costs_no_frame() {
    for is_route_removed in [false, true] {
        let mut network = Network::new(2);
        for index in 0..60 {
            let nodes: [&[_]; 2] = match index {
                5 => [&[(1, 0, None)], &[]],
                _ => [&[], &[(1, 0, None)]],
            };
            if matches!(index, 0 | 5 | 18) {
                let mut routes =
                    vec![network.build_route(0, nodes[0]), network.build_route(1, nodes[1])];
                let is_removed = is_route_removed && index == 18;
                let removed = Vec::from_iter(is_removed.then(|| routes.remove(0).stream));
                network.send_update(0, SessionUpdate::RoutesChanged { routes, removed });
            }
            for rendition in [None, Some("low")] {
                network.publish_frame(rendition, index % 20 == 0, &[0; 1000]).unwrap();
            }
            network.advance_time(33);
        }
        assert_eq!(network.get_sequences(1), Vec::from_iter(0..60));
    }
}

#[test]
fn a_change_of_the_rendition_list_sets_no_gap_on_the_source() {
    let mut network = Network::new(2);
    network.route_manifest_version = 2;
    network.set_route(&[(1, 0, None)]);
    network.publish_frames(3);
    let renditions = vec![Rendition { name: "medium".into(), bitrate_bps: 900_000, size: None }];
    let (track, bitrate_bps) = ("h0/camera".into(), 1_500_000);
    change_manifest(
        &mut network,
        &[0],
        [Operation::UpdateTrack { track, bitrate_bps, renditions }],
    );
    network.publish_frames(3);
    network.assert_all_delivered(&[1]);
    assert!(network.hosts[1].frames[1..].iter().all(|frame| !frame.metadata.gap));
}

fn submit_picture(
    network: &mut Network,
    rendition: Option<&str>,
    timestamp_us: u64,
    keyframe: bool,
) {
    let metadata = PublishMetadata { keyframe, timestamp_us: Some(SessionTimestamp(timestamp_us)) };
    let (now, core) = (network.now, &mut network.hosts[0].core);
    core.publish_frame(now, "camera", rendition, metadata, &[0; 1000]).unwrap();
}

#[test]
fn a_change_to_an_encoder_that_lags_and_answers_keyframe_requests_costs_no_picture() {
    for (lag_frames, (old, new)) in [(0, (1, 0)), (0, (0, 1)), (3, (1, 0)), (3, (0, 1))] {
        let mut network = Network::new(2);
        let start_us = network.get_timestamp().0;
        let mut is_keyframe_due = [true; 2];
        for index in 0..70 {
            if matches!(index, 0 | 40) {
                let subscribed = if index == 0 { old } else { new };
                let routes = Vec::from([0, 1].map(|rendition| {
                    let nodes = Vec::from_iter((rendition == subscribed).then_some((1, 0, None)));
                    network.build_route(rendition, &nodes)
                }));
                network.send_update(0, SessionUpdate::RoutesChanged { routes, removed: vec![] });
            }
            for (rendition, picture) in
                [(old, Some(index)), (new, u64::checked_sub(index, lag_frames))]
            {
                let name = (rendition == 1).then_some("low");
                let is_request = |event: &mut HostEvent| {
                    matches!(
                        event,
                        HostEvent::KeyframeRequested { rendition, .. } if rendition.as_deref() == name
                    )
                };
                let is_due = &mut is_keyframe_due[usize::from(rendition)];
                *is_due |= network.hosts[0].events.extract_if(.., is_request).count() > 0;
                if let Some(picture) = picture {
                    let timestamp_us = start_us + picture * 32_000;
                    submit_picture(&mut network, name, timestamp_us, std::mem::take(is_due));
                }
                network.advance_time(16);
            }
        }
        network.advance_time(100);
        assert_eq!(network.get_sequences(1), Vec::from_iter(0..70 - lag_frames));
        let frames = &network.hosts[1].frames[1..];
        assert!(frames.iter().all(|frame| !frame.metadata.gap), "lag_frames={lag_frames}");
        assert_eq!(frames.last().unwrap().metadata.rendition, new);
    }
}

#[test]
fn a_slower_encoder_at_the_same_rendition_index_repeats_no_timestamp() {
    let mut network = Network::new(2);
    network.route_manifest_version = 2;
    let routes = vec![network.build_route(1, &[(1, 0, None)])];
    network.send_update(0, SessionUpdate::RoutesChanged { routes, removed: vec![] });
    let start_us = network.get_timestamp().0;
    for picture in 0..10 {
        submit_picture(&mut network, Some("low"), start_us + picture * 33_000, picture == 0);
        network.advance_time(33);
    }
    let renditions = vec![Rendition { name: "medium".into(), bitrate_bps: 900_000, size: None }];
    let (track, bitrate_bps) = ("h0/camera".into(), 1_500_000);
    change_manifest(
        &mut network,
        &[0],
        [Operation::UpdateTrack { track, bitrate_bps, renditions }],
    );
    for picture in 7..14 {
        submit_picture(&mut network, Some("medium"), start_us + picture * 33_000, picture == 7);
        network.advance_time(33);
    }
    let frames = network.hosts[1].frames.iter().map(|frame| &frame.metadata);
    assert_eq!(
        Vec::from_iter(frames.map(|it| ((it.timestamp_us.0 - start_us) / 33_000, it.gap))),
        Vec::from_iter((0..14).map(|picture| (picture, picture == 0 || picture == 10)))
    );
}

#[test]
fn a_shed_subscriber_without_a_link_to_the_publisher_gets_each_edit() {
    // The last route keeps the subscriber's parent, drops it too, is removed, or has an edge without a link.
    for (is_parent_relay_node, last_route) in [
        (false, &[(1, 0, None)][..]),
        (false, &[(3, 0, None)]),
        (true, &[(3, 0, None)]),
        (true, &[]),
        (false, &[]),
        (false, &[(2, 0, None)]),
    ] {
        let mut network = Network::new(4);
        network.drop_rule = Box::new(|source, destination, _| {
            [source, destination].contains(&2) && ![source, destination].contains(&1)
        });
        let (role, host) = (Some(HostRole::Relay), "h1".into());
        let parent = match is_parent_relay_node {
            true => Operation::UpdateHost { host, role, private: None, uplink_bps: None },
            false => build_subscription(1),
        };
        change_manifest(
            &mut network,
            &[0, 1, 2, 3],
            [parent, build_subscription(2), build_subscription(3)],
        );
        for subscribers in [&[(1, 0, None), (2, 1, None)][..], last_route] {
            if subscribers.is_empty() {
                let stream = StreamId { track: network.get_track_id(), rendition: 0 };
                let update = SessionUpdate::RoutesChanged { routes: vec![], removed: vec![stream] };
                network.send_update(0, update);
            } else {
                set_current_route(&mut network, subscribers);
            }
            network.publish_frames(60);
        }
        assert!(!network.hosts[2].frames.is_empty());
        let blank = build_edit(&network, 1, Some(1000), EditOperation::Blank);
        network.send_update(0, SessionUpdate::EditChanged(blank));
        network.publish_frames(8);
        let mut events = network.hosts[2].events.iter();
        assert!(
            events
                .any(|event| matches!(event, HostEvent::EditsChanged(it) if !it.edits.is_empty())),
            "is_parent_relay_node={is_parent_relay_node} last_route={last_route:?}"
        );
    }
}

#[test]
fn a_change_to_a_slower_encoder_with_other_timestamps_does_not_step_back() {
    let mut network = Network::new(2);
    for index in 0..30 {
        if matches!(index, 0 | 10) {
            let nodes: [&[_]; 2] =
                if index == 0 { [&[], &[(1, 0, None)]] } else { [&[(1, 0, None)], &[]] };
            let routes = vec![network.build_route(0, nodes[0]), network.build_route(1, nodes[1])];
            network.send_update(0, SessionUpdate::RoutesChanged { routes, removed: vec![] });
        }
        let now_us = network.get_timestamp().0;
        submit_picture(&mut network, Some("low"), now_us, index == 0);
        submit_picture(&mut network, None, now_us - 107_000, index % 15 == 0);
        network.advance_time(33);
    }
    let frames = &network.hosts[1].frames;
    assert_eq!([&frames[0], frames.last().unwrap()].map(|it| it.metadata.rendition), [1, 0]);
    assert!(frames.is_sorted_by_key(|it| it.metadata.timestamp_us), "a timestamp decreased");
}

#[test]
fn a_slower_encoder_with_other_timestamps_gets_a_keyframe_request_once_it_has_caught_up() {
    let mut network = Network::new(2);
    for index in 0..55 {
        if matches!(index, 0 | 40) {
            let nodes: [&[_]; 2] =
                if index == 0 { [&[], &[(1, 0, None)]] } else { [&[(1, 0, None)], &[]] };
            let routes = vec![network.build_route(0, nodes[0]), network.build_route(1, nodes[1])];
            network.send_update(0, SessionUpdate::RoutesChanged { routes, removed: vec![] });
        }
        let is_request =
            |it: &mut _| matches!(it, HostEvent::KeyframeRequested { rendition: None, .. });
        let is_requested = network.hosts[0].events.extract_if(.., is_request).count() > 0;
        let now_us = network.get_timestamp().0;
        submit_picture(&mut network, Some("low"), now_us, index == 0);
        submit_picture(&mut network, None, now_us - 107_000, index == 0 || is_requested);
        network.advance_time(33);
    }
    let frames = &network.hosts[1].frames;
    assert!(frames.is_sorted_by_key(|it| it.metadata.timestamp_us), "a timestamp decreased");
    let keyframe = frames.iter().find(|it| it.metadata.rendition == 0 && it.metadata.keyframe);
    let last_old = frames.iter().rfind(|it| it.metadata.rendition == 1).unwrap();
    assert!(keyframe.unwrap().metadata.timestamp_us.0 - last_old.metadata.timestamp_us.0 < 70_000);
}

#[test]
fn an_unsubscribed_parent_passes_edits_to_its_shed_child_while_that_holds_a_picture() {
    let mut network = Network::new(4);
    network.drop_rule = Box::new(|source, destination, _| {
        [source, destination].contains(&2) && ![source, destination].contains(&1)
    });
    change_manifest(&mut network, &[0, 1, 2, 3], [1, 2, 3].map(build_subscription));
    set_current_route(&mut network, &[(1, 0, None), (2, 1, None)]);
    network.publish_frames(30);
    let unsubscription = Operation::Unsubscribe { host: "h1".into(), track: "h0/camera".into() };
    change_manifest(&mut network, &[0, 1, 2, 3], [unsubscription]);
    set_current_route(&mut network, &[(3, 0, None)]);
    network.publish_frames(60);
    let blank = build_edit(&network, 1, Some(1000), EditOperation::Blank);
    network.send_update(0, SessionUpdate::EditChanged(blank));
    network.publish_frames(8);
    let has_edit = |index: usize| {
        let mut events = network.hosts[index].events.iter();
        events.any(|event| matches!(event, HostEvent::EditsChanged(it) if !it.edits.is_empty()))
    };
    assert_eq!([1, 2].map(has_edit), [false, true]);
}

#[test]
fn a_subscriber_that_holds_a_picture_gets_its_edits_from_a_director() {
    let mut network = Network::new(2);
    change_manifest(&mut network, &[0, 1], [build_subscription(1)]);
    set_current_route(&mut network, &[(1, 0, None)]);
    // Returns the number of edits that readers then see.
    let query_edits = |network: &mut Network, edits: &[HeldPictureEdit]| {
        network.hosts[1].held_pictures.clear();
        network.hosts[1].core.query_held_pictures(network.now, |_| false);
        network.advance_time(10);
        if !network.hosts[1].held_pictures.is_empty() {
            let message = DirectorMessage::HeldPictureEdits(edits.into());
            network.hosts[1].core.handle_director_message(network.now, message);
        }
        network.advance_time(240);
        count_current_edits(network)
    };
    network.publish_frames(5);
    query_edits(&mut network, &[]);
    assert_eq!(network.hosts[1].held_pictures, []);

    network.isolate_hosts(&[1]);
    network.advance_time(200);
    let (track, target_timestamp_us) = (network.get_track_id(), network.get_timestamp());
    let edit = AppliedEdit { id: EditId(1), target_timestamp_us, operation: EditOperation::Blank };
    let blank = HeldPictureEdit { track, edit, ends_at: None };
    for _ in 0..60 {
        assert_eq!(query_edits(&mut network, &[blank]), 1);
    }
    let last_timestamp = network.hosts[1].frames.last().unwrap().metadata.timestamp_us;
    assert_eq!(network.hosts[1].held_pictures, [(track, last_timestamp)]);
    let cleared = HeldPictureEdit { ends_at: Some(network.get_timestamp()), ..blank };
    assert_eq!(query_edits(&mut network, &[cleared]), 0);

    // Without a reader, nothing would show a later `clear`.
    assert_eq!(query_edits(&mut network, &[blank]), 1);
    network.advance_time(1000);
    assert_eq!(count_current_edits(&network), 0);

    // The blank was cleared, and frames return while no director answers.
    network.hosts[1].core.query_held_pictures(network.now, |_| false);
    let message = DirectorMessage::HeldPictureEdits(vec![blank]);
    network.hosts[1].core.handle_director_message(network.now, message);
    network.isolate_hosts(&[]);
    let frame_count = network.hosts[1].frames.len();
    for _ in 0..40 {
        network.hosts[1].core.query_held_pictures(network.now, |_| false);
        network.publish_frames(3);
    }
    assert!(network.hosts[1].frames.len() > frame_count);
    assert_eq!(count_current_edits(&network), 0, "the frames show that the blank has ended");
}

#[test]
fn an_edit_that_ends_between_two_queries_is_listed_once() {
    let mut network = Network::new(2);
    change_manifest(&mut network, &[0, 1], [build_subscription(1)]);
    set_current_route(&mut network, &[(1, 0, None)]);
    network.publish_frames(5);
    network.isolate_hosts(&[1]);
    network.advance_time(600);
    let (track, target_timestamp_us) = (network.get_track_id(), network.get_timestamp());
    let edit = AppliedEdit { id: EditId(1), target_timestamp_us, operation: EditOperation::Blank };
    network.advance_time(100);
    let blank = HeldPictureEdit { track, edit, ends_at: Some(network.get_timestamp()) };
    for expected_count in [1, 0] {
        network.advance_time(200);
        network.hosts[1].core.query_held_pictures(network.now, |_| false);
        let message = DirectorMessage::HeldPictureEdits(vec![blank]);
        network.hosts[1].core.handle_director_message(network.now, message);
        network.advance_time(50);
        assert_eq!(count_current_edits(&network), expected_count);
    }
}

fn count_current_edits(network: &Network) -> usize {
    let mut counts = network.hosts[1].events.iter().filter_map(|event| match event {
        HostEvent::EditsChanged(current) => Some(current.edits.len()),
        _ => None,
    });
    counts.next_back().unwrap_or(0)
}
