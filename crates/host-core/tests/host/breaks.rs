//! No broadcast plays audio that may have been captured during a break or talkback.

use std::sync::Arc;
use std::time::Duration;

use serde_json::{Value, json};
use trackmesh_host_core::{CaptureTime, FrameAnnotations, HostEvent, PublishError};
use trackmesh_protocol::control::SessionUpdate;
use trackmesh_protocol::frame::PublishMetadata;
use trackmesh_protocol::ids::StreamId;
use trackmesh_protocol::manifest::{Bus, TrackKind};
use trackmesh_protocol::operation::Operation;
use trackmesh_protocol::route::Route;

use crate::network::Network;
use crate::rejoin::expire_host;
use crate::subscriptions::change_manifest;

const ALL_HOSTS: &[usize] = &[0, 1, 2];
const FRAME_INTERVAL_MS: u64 = 100;

fn send_change(network: &mut Network, indexes: &[usize], operations: Value) {
    let operations: Vec<Operation> = serde_json::from_value(operations).unwrap();
    change_manifest(network, indexes, operations);
}

/// Adds the audio track `name` of `h0`, to which `h1` and `h2` subscribe on the program bus.
fn add_voice(network: &mut Network, name: &str, earlier_operations: &[Value]) {
    let track = format!("h0/{name}");
    let additions = [
        json!({"op": "add_track", "track": track, "kind": "audio", "bitrate_bps": 64000}),
        json!({"op": "set_input_delay", "track": track, "max_input_delay_ms": 1050}),
        json!({"op": "subscribe", "host": "h1", "track": track}),
        json!({"op": "subscribe", "host": "h2", "track": track}),
    ];
    send_change(network, ALL_HOSTS, json!([earlier_operations, &additions].concat()));
    let route = Route {
        stream: StreamId { track: network.manifest.find_track(&track).unwrap(), rendition: 0 },
        manifest_version: network.manifest.version,
        track_name: track,
        kind: TrackKind::Audio,
        bitrate_bps: 64_000,
        ..Route::clone(&network.build_route(0, &[(1, 0, None), (2, 0, None)]))
    };
    let routes = vec![Arc::new(route)];
    network.send_update(0, SessionUpdate::RoutesChanged { routes, removed: Vec::new() });
}

fn start_network() -> Network {
    let mut network = Network::new(3);
    network.hosts[0].core.set_local_readers(true);
    add_voice(&mut network, "voice", &[]);
    network
}

fn publish_frame(
    network: &mut Network,
    name: &str,
    capture_time: CaptureTime,
    lateness_ms: u64,
) -> Result<(), PublishError> {
    let added_delay = Duration::from_millis(lateness_ms);
    let annotations = FrameAnnotations { capture_time, added_delay, ..Default::default() };
    let metadata = PublishMetadata { keyframe: true, timestamp_us: None };
    let (now, core) = (network.now, &mut network.hosts[0].core);
    core.publish_annotated_frame(now, name, None, metadata, &[7; 160], &annotations).map(drop)
}

fn take_buses(network: &mut Network) -> [Vec<Bus>; 3] {
    [0, 1, 2].map(|index| {
        let host = &mut network.hosts[index];
        let published = host.events.drain(..).filter_map(|event| match event {
            HostEvent::FramePublished(frame) => Some(frame),
            _ => None,
        });
        published.chain(host.frames.drain(..)).map(|frame| frame.bus).collect()
    })
}

/// Publishes 30 frames, and counts by host those that precede the first on its program bus.
fn count_monitor_frames(
    network: &mut Network,
    name: &str,
    capture_time: CaptureTime,
    lateness_ms: u64,
) -> [usize; 3] {
    for _ in 0..30 {
        network.advance_time(FRAME_INTERVAL_MS);
        publish_frame(network, name, capture_time, lateness_ms).unwrap();
    }
    network.advance_time(FRAME_INTERVAL_MS);
    take_buses(network).map(|buses| {
        assert_eq!(buses.len(), 30);
        let monitor_count = buses.iter().take_while(|bus| **bus == Bus::Monitor).count();
        assert!(!buses[monitor_count..].contains(&Bus::Monitor), "buses={buses:?}");
        monitor_count
    })
}

fn build_subscription(bus: &str) -> Value {
    json!({"op": "subscribe", "host": "h1", "track": "h0/voice", "bus": bus})
}

#[test]
fn the_end_of_a_break_is_postponed_by_the_delay_of_the_input() {
    // Each count includes the frame that may repeat its hidden predecessor.
    for (capture_time, lateness_ms, expected_count) in [
        (CaptureTime::Stated, 0, 1),
        (CaptureTime::Bounded, 0, 11),
        (CaptureTime::Bounded, 700, 18),
    ] {
        let mut network = start_network();
        assert_eq!(count_monitor_frames(&mut network, "voice", capture_time, lateness_ms), [0; 3]);
        send_change(&mut network, ALL_HOSTS, json!([{"op": "start_break"}]));
        assert_eq!(count_monitor_frames(&mut network, "voice", capture_time, lateness_ms), [30; 3]);
        send_change(&mut network, ALL_HOSTS, json!([{"op": "end_break"}]));
        let counts = count_monitor_frames(&mut network, "voice", capture_time, lateness_ms);
        assert_eq!(counts, [expected_count; 3], "{capture_time:?} lateness_ms={lateness_ms}");
    }
}

#[test]
fn either_end_postpones_a_return_that_the_other_has_missed() {
    let talkback = [build_subscription("monitor"), build_subscription("program")];
    let short_break = [json!({"op": "start_break"}), json!({"op": "end_break"})];
    for (operations, index, expected) in [
        (&short_break, 0, [11, 11, 11]),
        (&short_break, 1, [0, 11, 0]),
        (&talkback, 0, [0, 11, 0]),
        (&talkback, 1, [0, 11, 0]),
    ] {
        let mut network = start_network();
        for operation in operations {
            send_change(&mut network, &[index], json!([operation]));
        }
        let counts = count_monitor_frames(&mut network, "voice", CaptureTime::Bounded, 0);
        assert_eq!(counts, expected, "{operations:?} index={index}");
    }
}

#[test]
fn a_program_subscription_waits_only_for_the_rest_of_the_delay_after_talkback() {
    for (interval_ms, expected_count) in [(500, 6), (2_000, 0)] {
        let mut network = start_network();
        send_change(&mut network, ALL_HOSTS, json!([build_subscription("monitor")]));
        let removal = json!([{"op": "unsubscribe", "host": "h1", "track": "h0/voice"}]);
        send_change(&mut network, ALL_HOSTS, removal);
        network.advance_time(interval_ms);
        send_change(&mut network, ALL_HOSTS, json!([build_subscription("program")]));
        let counts = count_monitor_frames(&mut network, "voice", CaptureTime::Bounded, 0);
        assert_eq!(counts, [0, expected_count, 0], "interval_ms={interval_ms}");
    }
}

#[test]
fn a_track_that_is_renamed_as_it_returns_to_air_waits_for_its_encoder() {
    for (start, expected) in
        [(json!({"op": "start_break"}), [11; 3]), (build_subscription("monitor"), [0, 11, 0])]
    {
        let mut network = start_network();
        send_change(&mut network, ALL_HOSTS, json!([start]));
        let end = [json!({"op": "end_break"}), json!({"op": "remove_track", "track": "h0/voice"})];
        add_voice(&mut network, "mic", &end);
        assert_eq!(count_monitor_frames(&mut network, "mic", CaptureTime::Bounded, 0), expected);
    }
}

#[test]
fn input_with_an_unknown_or_long_delay_stays_on_the_monitor_bus_after_a_break() {
    for (capture_time, lateness_ms, error) in [
        (CaptureTime::Unverified, 0, PublishError::UnverifiedInput),
        (CaptureTime::Bounded, 600_000, PublishError::PrecedesClear),
    ] {
        let mut network = start_network();
        assert_eq!(count_monitor_frames(&mut network, "voice", capture_time, lateness_ms), [0; 3]);
        send_change(&mut network, ALL_HOSTS, json!([{"op": "start_break"}]));
        assert_eq!(count_monitor_frames(&mut network, "voice", capture_time, lateness_ms), [30; 3]);
        send_change(&mut network, ALL_HOSTS, json!([{"op": "end_break"}]));
        network.advance_time(5_000);
        assert_eq!(publish_frame(&mut network, "voice", capture_time, lateness_ms), Err(error));
        network.advance_time(FRAME_INTERVAL_MS);
        assert_eq!(take_buses(&mut network), [[Bus::Monitor]; 3]);
        assert_eq!(count_monitor_frames(&mut network, "voice", CaptureTime::Bounded, 0), [0; 3]);
    }
}

#[test]
fn a_host_that_joins_again_reports_its_breaks_and_monitor_subscriptions() {
    let mut network = start_network();
    let operations = json!([{"op": "start_break", "host": "h2"}, build_subscription("monitor")]);
    send_change(&mut network, ALL_HOSTS, operations);
    let off_air = expire_host(&mut network).retained.unwrap().off_air;
    assert_eq!(["h0", "h1", "h2"].map(|host| off_air.is_in_break(host)), [false, false, true]);
    let is_on_monitor = |host| off_air.has_monitor_subscription("h0/voice", host);
    assert_eq!(["h1", "h2"].map(is_on_monitor), [true, false]);
}

#[test]
fn a_receiver_withholds_unverified_input_whose_publisher_has_missed_a_break() {
    let mut network = start_network();
    send_change(&mut network, &[1], json!([{"op": "start_break"}]));
    send_change(&mut network, &[1], json!([{"op": "end_break"}]));
    assert_eq!(count_monitor_frames(&mut network, "voice", CaptureTime::Unverified, 0), [0, 30, 0]);
}
