use trackmesh_protocol::control::HostReport;
use trackmesh_protocol::frame::PublishMetadata;
use trackmesh_protocol::ids::StreamId;
use trackmesh_protocol::limits::MAX_FRAME_BYTES;
use trackmesh_protocol::manifest::TrackKind;
use trackmesh_protocol::measurement::{EncoderState, HostMeasurement};
use trackmesh_protocol::operation::Operation;

use crate::network::Network;
use crate::subscriptions::change_manifest;

pub fn get_last_measurement(network: &Network) -> &HostMeasurement {
    let measurement = network.hosts[0].reports.iter().rev().find_map(|report| match report {
        HostReport::Measurement(measurement) => Some(measurement),
        _ => None,
    });
    measurement.unwrap()
}

fn get_encoder_state(network: &Network) -> Option<&EncoderState> {
    get_last_measurement(network).encoders.get(&StreamId::primary(network.get_track_id()))
}

#[test]
fn a_host_reports_that_it_stalls_until_7_s_later() {
    let mut network = Network::new(2);
    network.set_route(&[(1, 0, None)]);
    network.publish_frames(10);
    for (stall_ms, elapsed_ms, expected) in
        [(80, 3000, false), (200, 300, true), (0, 6000, true), (0, 1300, false)]
    {
        network.now += std::time::Duration::from_millis(stall_ms);
        network.advance_time(1);
        network.publish_frames(elapsed_ms / 33);
        let is_stalling = get_last_measurement(&network).is_stalling;
        assert_eq!(is_stalling, expected, "stall_ms={stall_ms}, elapsed_ms={elapsed_ms}");
    }
}

#[test]
fn the_start_and_the_stop_of_an_encoder_are_reported_at_the_next_review() {
    let mut network = Network::new(1);
    network.advance_time(300);
    assert_eq!(get_encoder_state(&network), None);
    network.publish_frames(9);
    assert_eq!(get_encoder_state(&network), Some(&EncoderState::Sending));
    assert_eq!(get_last_measurement(&network).encoders.len(), 1);
    network.advance_time(2250);
    assert_eq!(get_encoder_state(&network), Some(&EncoderState::Stopped));
}

#[test]
fn an_encoder_is_refused_from_an_oversized_keyframe_until_a_published_one() {
    let mut network = Network::new(1);
    network.publish_frames(9);
    network.publish_frame(None, true, &vec![0; MAX_FRAME_BYTES + 1]).unwrap_err();
    network.publish_frames(9);
    let state = get_encoder_state(&network);
    assert!(
        matches!(state, Some(EncoderState::Refused { reason }) if reason.contains("payload_bytes")),
        "state={state:?}"
    );
    network.publish_frame(None, true, &[0]).unwrap();
    network.publish_frames(9);
    assert_eq!(get_encoder_state(&network), Some(&EncoderState::Sending));
}

#[test]
fn input_for_an_unknown_track_is_reported_until_an_encoder_starts() {
    let mut network = Network::new(1);
    let metadata = PublishMetadata { keyframe: true, timestamp_us: None };
    network.hosts[0].core.publish_frame(network.now, "camrea", None, metadata, &[0]).unwrap_err();
    network.advance_time(2250);
    assert!(get_last_measurement(&network).refused_input.as_ref().unwrap().contains("camrea"));
    network.publish_frames(9);
    assert_eq!(get_last_measurement(&network).refused_input, None);
}

#[test]
fn input_for_a_removed_track_is_reported_until_the_track_returns() {
    let mut network = Network::new(1);
    network.publish_frames(9);
    let (track, kind) = (String::from("h0/camera"), TrackKind::Video);
    change_manifest(&mut network, &[0], [Operation::RemoveTrack { track: track.clone() }]);
    network.publish_frame(None, false, &[0]).unwrap_err();
    let addition = Operation::AddTrack { track, kind, bitrate_bps: 1_500_000, renditions: vec![] };
    change_manifest(&mut network, &[0], [addition]);
    network.publish_frames(90);
    assert_eq!(get_last_measurement(&network).refused_input, None);
}
