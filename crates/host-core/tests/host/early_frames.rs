use trackmesh_host_core::{DeliveredFrame, HostEvent};
use trackmesh_protocol::control::SessionUpdate;
use trackmesh_protocol::edit::{Edit, EditOperation};
use trackmesh_protocol::frame::PublishMetadata;
use trackmesh_protocol::ids::StreamId;
use trackmesh_protocol::manifest::TrackKind;
use trackmesh_protocol::operation::Operation;
use trackmesh_protocol::route::Route;
use trackmesh_protocol::time::SessionTimestamp;

use crate::edits::build_edit;
use crate::network::Network;
use crate::subscriptions::change_manifest;

const TRACK: &str = "h0/voice";

/// Host 1 receives `TRACK` over a link of 20 ms.
fn start_voice() -> Network {
    let mut network = Network::new(2);
    let (kind, bitrate_bps) = (TrackKind::Audio, 64_000);
    let addition =
        Operation::AddTrack { track: TRACK.into(), kind, bitrate_bps, renditions: Vec::new() };
    change_manifest(&mut network, &[0, 1], [addition]);
    let route = Route {
        stream: StreamId::primary(network.manifest.find_track(TRACK).unwrap()),
        manifest_version: network.manifest.version,
        track_name: TRACK.into(),
        kind,
        bitrate_bps,
        ..Route::clone(&network.build_route(0, &[(1, 0, None)]))
    };
    let routes = vec![route.into()];
    network.send_update(0, SessionUpdate::RoutesChanged { routes, removed: Vec::new() });
    publish_voice(&mut network, 10);
    network
}

fn publish_voice(network: &mut Network, frame_count: usize) {
    for _ in 0..frame_count {
        let (now, core) = (network.now, &mut network.hosts[0].core);
        core.publish_frame(now, "voice", None, PublishMetadata::default(), b"xxxx").unwrap();
        network.published_count += 1;
        network.advance_time(10);
    }
}

fn lose_voice_frame(network: &mut Network) {
    network.isolate_hosts(&[1]);
    publish_voice(network, 1);
    network.isolate_hosts(&[]);
}

fn list_early_frames(network: &Network, expected_lane: usize) -> Vec<&DeliveredFrame> {
    let frames = network.hosts[1].events.iter().filter_map(|event| match event {
        HostEvent::EarlyFrame { lane, frame } if *lane == expected_lane => Some(frame),
        _ => None,
    });
    frames.collect()
}

#[test]
fn short_audio_frames_that_wait_for_their_timestamps_all_arrive() {
    let mut network = start_voice();
    for _ in 0..1_200 {
        let timestamp_us = Some(SessionTimestamp(network.get_timestamp().0 + 1_990_000));
        let metadata = PublishMetadata { keyframe: true, timestamp_us };
        let (now, core) = (network.now, &mut network.hosts[0].core);
        core.publish_frame(now, "voice", None, metadata, b"xxxx").unwrap();
        network.advance_time(2);
    }
    network.advance_time(2_100);
    assert_eq!(network.get_sequences(1), Vec::from_iter(0..1_210));
    assert!(network.hosts[1].frames[1..].iter().all(|frame| !frame.metadata.gap));
}

#[test]
fn audio_behind_a_missing_frame_is_delivered_early_and_again_in_order() {
    let mut network = start_voice();
    assert!(list_early_frames(&network, 0).is_empty());
    lose_voice_frame(&mut network);
    publish_voice(&mut network, 1);
    lose_voice_frame(&mut network);
    publish_voice(&mut network, 30);
    network.advance_time(100);

    assert_eq!(network.get_sequences(1), Vec::from_iter(0..network.published_count));
    let early = Vec::from_iter(list_early_frames(&network, 0).iter().map(|frame| &frame.metadata));
    let positions = Vec::from_iter(early.iter().map(|frame| (frame.sequence, frame.gap)));
    assert_eq!(positions[..3], [(11, true), (13, true), (14, false)]);
    assert!(positions.is_sorted_by(|earlier, later| earlier.0 < later.0), "{positions:?}");
    assert!(early.iter().all(|frame| frame.delay_us < 25_000), "{early:?}");
    assert!(network.hosts[1].frames[11].metadata.delay_us > 40_000);
}

#[test]
fn a_repaired_frame_that_still_waits_behind_another_takes_the_second_lane() {
    let mut network = start_voice();
    // These frames cannot share a datagram. Only the second one's retransmission arrives.
    network.isolate_hosts(&[1]);
    for length in [1000, 600] {
        let (now, core) = (network.now, &mut network.hosts[0].core);
        let payload = vec![b'x'; length];
        core.publish_frame(now, "voice", None, PublishMetadata::default(), &payload).unwrap();
        network.advance_time(10);
    }
    network.drop_rule = Box::new(|_, _, length| length > 1000);
    publish_voice(&mut network, 20);
    let list_sequences = |lane| {
        Vec::from_iter(list_early_frames(&network, lane).iter().map(|it| it.metadata.sequence))
    };
    assert!(list_sequences(0).starts_with(&[12, 13, 14]), "{:?}", list_sequences(0));
    assert!(list_sequences(1).starts_with(&[11]), "{:?}", list_sequences(1));
}

#[test]
fn an_early_frame_has_its_edits_or_waits_for_them() {
    let mut muted_count = 0;
    // The datagram that announces the edit is among the lost ones in one of these cases.
    for frames_before_loss in 0..10 {
        let mut network = start_voice();
        let track = network.manifest.find_track(TRACK).unwrap();
        let lead_us = Some(frames_before_loss as i64 * 10_000 + 15_000);
        let edit = Edit { track, ..build_edit(&network, 1, lead_us, EditOperation::Mute) };
        let target = edit.target.unwrap();
        network.send_update(0, SessionUpdate::EditChanged(edit));
        publish_voice(&mut network, frames_before_loss);
        lose_voice_frame(&mut network);
        publish_voice(&mut network, 30);

        for DeliveredFrame { metadata, payload, .. } in list_early_frames(&network, 0) {
            assert_eq!(payload.is_empty(), metadata.timestamp_us >= target, "{metadata:?}");
            muted_count += usize::from(payload.is_empty());
        }
    }
    assert!(muted_count >= 10, "muted_count={muted_count}");
}

#[test]
fn video_is_never_delivered_early() {
    let mut network = Network::new(2);
    network.set_route(&[(1, 0, None)]);
    network.publish_frames(5);
    network.isolate_hosts(&[1]);
    network.publish_frames(1);
    network.isolate_hosts(&[]);
    network.publish_frames(5);
    network.assert_all_delivered(&[1]);
    assert!(list_early_frames(&network, 0).is_empty());
}
