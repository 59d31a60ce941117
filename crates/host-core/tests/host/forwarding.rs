use std::time::Duration;

use trackmesh_host_core::{HostEvent, PublishError};
use trackmesh_protocol::codec::encode_wire;
use trackmesh_protocol::control::SessionUpdate;
use trackmesh_protocol::frame::PublishMetadata;
use trackmesh_protocol::limits::MAX_FRAME_BYTES;
use trackmesh_protocol::manifest::Rendition;
use trackmesh_protocol::operation::Operation;
use trackmesh_protocol::time::SessionTimestamp;

use crate::network::Network;

#[test]
fn reversing_a_chain_causes_no_gap_or_duplicate() {
    let mut network = Network::new(4);
    for _ in 0..3 {
        network.set_route(&[(1, 0, None), (2, 1, Some(0)), (3, 2, Some(1))]);
        network.publish_frames(4);
        network.set_route(&[(3, 0, None), (2, 1, Some(0)), (1, 2, Some(1))]);
        network.publish_frames(4);
    }
    network.assert_all_delivered(&[1, 2, 3]);
    assert!((1..4).all(|index| network.get_counters(index).duplicate_fragments == 0));
}

#[test]
fn a_host_receives_only_the_frames_of_routes_that_include_it() {
    let mut network = Network::new(3);
    for subscribers in
        [&[(1, 0, None), (2, 1, Some(0))][..], &[(1, 0, None)], &[(1, 0, None), (2, 1, Some(0))]]
    {
        network.set_route(subscribers);
        network.publish_frames(3);
    }
    network.advance_time(100);
    assert_eq!(network.get_sequences(2), [0, 1, 2, 6, 7, 8]);
    assert!(network.hosts[2].frames[3].metadata.gap);
    assert!(
        network.hosts[0]
            .events
            .iter()
            .any(|event| matches!(event, HostEvent::KeyframeRequested { .. }))
    );
    network.assert_all_delivered(&[1]);
}

#[test]
fn an_outage_skips_frames_and_flags_the_gap() {
    let mut network = Network::new(2);
    network.set_route(&[(1, 0, None)]);
    network.publish_frames(10);
    network.isolate_hosts(&[1]);
    network.publish_frames(20);
    network.isolate_hosts(&[]);
    network.publish_frames(30);
    let sequences = network.get_sequences(1);
    assert!(sequences.is_sorted_by(|earlier, later| earlier < later));
    assert!(sequences.ends_with(&Vec::from_iter(35..60)), "sequences={sequences:?}");
    assert!(sequences[10] > 10 && network.hosts[1].frames[10].metadata.gap);
}

#[test]
fn a_rendition_changes_at_a_keyframe_without_a_gap() {
    let mut network = Network::new(2);
    network.set_route(&[(1, 0, None)]);
    for index in 0..40 {
        // The second delta has the same subscribers, so the wait for the keyframe continues.
        if index == 10 || index == 13 {
            let routes = vec![network.build_route(0, &[]), network.build_route(1, &[(1, 0, None)])];
            network.send_update(0, SessionUpdate::RoutesChanged { routes, removed: Vec::new() });
        }
        for rendition in [None, Some("low")] {
            network.publish_frame(rendition, index % 20 == 0, &[0; 1000]).unwrap();
        }
        network.advance_time(33);
    }
    let actual: Vec<_> = network.hosts[1]
        .frames
        .iter()
        .map(|frame| (frame.metadata.sequence, frame.metadata.rendition, frame.metadata.gap))
        .collect();
    let expected: Vec<_> =
        (0..40).map(|sequence| (sequence, u8::from(sequence >= 20), sequence == 0)).collect();
    assert_eq!(actual, expected);
}

#[test]
fn an_encoder_above_its_bitrate_is_reported_and_builds_no_queue() {
    let mut network = Network::new(2);
    network.set_route(&[(1, 0, None)]);
    for _ in 0..200 {
        network.publish_frame(None, true, &[0; 50_000]).unwrap();
        network.advance_time(10);
    }
    assert_eq!(network.hosts[0].core.get_status(network.now).tracks_over_bitrate, ["h0/camera"]);
    let transport = network.hosts[0].core.get_status(network.now).transport;
    assert_eq!(transport.expired_messages, 0);
}

#[test]
fn invalid_frames_are_refused() {
    let mut network = Network::new(1);
    let oversized = network.publish_frame(None, true, &vec![0; MAX_FRAME_BYTES + 1]);
    assert_eq!(oversized, Err(PublishError::FrameTooLarge { payload_bytes: MAX_FRAME_BYTES + 1 }));
    assert!(matches!(
        network.publish_frame(Some("tiny"), true, &[]),
        Err(PublishError::UnknownRendition { .. })
    ));
    let core = &mut network.hosts[0].core;
    let metadata = PublishMetadata { keyframe: true, timestamp_us: Some(SessionTimestamp(5)) };
    assert!(matches!(
        core.publish_frame(network.now, "screen", None, metadata, &[]),
        Err(PublishError::UnknownTrack { .. })
    ));
    assert!(matches!(
        core.publish_frame(network.now, "camera", None, metadata, &[]),
        Err(PublishError::TimestampOutOfRange { .. })
    ));
}

#[test]
fn a_frame_is_refused_only_if_the_uplink_cannot_send_it_in_time() {
    for (uplink_bps, is_accepted) in [(25_000_000, false), (200_000_000, true)] {
        let mut network = Network::with_uplink(3, uplink_bps);
        network.set_route(&[(1, 0, None), (2, 0, None)]);
        match network.publish_frame(None, true, &vec![0; MAX_FRAME_BYTES]) {
            Err(PublishError::FrameExceedsUplink { copy_count: 2, .. }) => assert!(!is_accepted),
            result => assert!(is_accepted && result.is_ok(), "result={result:?}"),
        }
        network.advance_time(400);
        assert!(
            network.hosts[1..].iter().all(|host| host.frames.len() == usize::from(is_accepted))
        );
    }
}

#[test]
fn a_keyframe_at_the_uplink_size_limit_is_delivered() {
    let is_delivered = |limit_percent: usize| {
        let mut network = Network::new(2);
        network.set_route(&[(1, 0, None)]);
        network.publish_frames(300);
        let result = network.publish_frame(None, true, &vec![1; MAX_FRAME_BYTES]);
        let Err(PublishError::FrameExceedsUplink { limit_bytes, .. }) = result else {
            panic!("unexpected result={result:?}");
        };
        let payload = vec![1; limit_bytes * limit_percent / 100];
        network.publish_frame(None, true, &payload).unwrap();
        network.publish_frames(30);
        network.hosts[1].frames.iter().any(|frame| frame.payload == payload)
    };
    assert!(is_delivered(50));
    assert!(is_delivered(100), "the accepted keyframe is lost");
}

#[test]
fn a_receiver_beyond_the_deadline_does_not_make_every_frame_too_large() {
    let mut network = Network::with_links(2, 25_000_000, Duration::from_millis(400));
    network.advance_time(3000);
    network.set_route(&[(1, 0, None)]);
    network.advance_time(3000);
    network.publish_frame(None, true, &vec![1; 500_000]).unwrap();
}

#[test]
fn a_second_copy_repairs_loss_only_where_a_retransmission_would_be_late() {
    for (delay_ms, has_duplicates) in [(20, false), (140, true)] {
        let mut network = Network::with_links(2, 25_000_000, Duration::from_millis(delay_ms));
        network.set_route(&[(1, 0, None)]);
        network.publish_frames(10);
        assert_eq!(network.get_counters(1).duplicate_fragments > 0, has_duplicates);
        network.drop_rule = Box::new(|source, _, _| source == 0);
        network.publish_frames(1);
        network.isolate_hosts(&[]);
        network.publish_frames(5);
        let duplicate_count = network.get_counters(1).duplicate_fragments;
        network.publish_frames(5);
        network.assert_all_delivered(&[1]);
        assert_eq!(network.get_counters(1).duplicate_fragments > duplicate_count, has_duplicates);
        assert_eq!(network.get_counters(1).duplicate_fragments > 0, has_duplicates);
    }
}

#[test]
fn a_lost_segment_is_repeated_where_a_retransmission_would_be_late() {
    let mut network = Network::with_links(2, 25_000_000, Duration::from_millis(140));
    network.set_route(&[(1, 0, None)]);
    network.publish_frames(10);
    network.set_route(&[(1, 0, None)]);
    network.drop_rule = Box::new(|source, _, _| source == 0);
    network.publish_frames(1);
    network.isolate_hosts(&[]);
    network.publish_frames(10);
    network.assert_all_delivered(&[1]);
}

#[test]
fn a_distant_backup_detects_the_failure_of_a_parent_that_sends_it_no_media() {
    let mut network = Network::with_links(3, 25_000_000, Duration::from_millis(90));
    network.set_route(&[(1, 0, None), (2, 1, Some(0))]);
    network.publish_frames(20);
    network.isolate_hosts(&[1]);
    network.publish_frames(20);
    network.assert_all_delivered(&[2]);
}

/// A request after the suspicion would take 65 ms of silence and a round trip of 80 ms.
#[test]
fn an_orphan_asks_a_distant_backup_before_it_suspects_its_parent() {
    let mut network = Network::with_links(3, 25_000_000, Duration::from_millis(40));
    network.set_route(&[(1, 0, None), (2, 1, Some(0))]);
    network.publish_frames(20);
    // Host 1 has just relayed frame 19, so its silence starts when frame 20 is 37 ms old.
    network.advance_time(10);
    network.isolate_hosts(&[1]);
    network.publish_frames(20);
    network.assert_all_delivered(&[2]);
    let delay_us = network.hosts[2].frames[20].metadata.delay_us;
    assert!(delay_us < 175_000, "delay_us={delay_us}");
}

#[test]
fn a_backup_that_suspects_the_parent_supplies_the_orphan_before_it_asks() {
    // Detection and a round trip to the backup would exceed the deadline.
    let mut network = Network::with_links(4, 25_000_000, Duration::from_millis(100));
    // Host 1 also supplies host 2 with the lower rendition, so host 2 notices its silence.
    let routes = vec![
        network.build_route(0, &[(1, 0, None), (2, 0, None), (3, 1, Some(2))]),
        network.build_route(1, &[(1, 0, None), (2, 1, Some(0))]),
    ];
    network.send_update(0, SessionUpdate::RoutesChanged { routes, removed: Vec::new() });
    for index in 0..40 {
        if index == 20 {
            network.isolate_hosts(&[1]);
        }
        network.publish_frame(Some("low"), index == 0, &[0; 100]).unwrap();
        network.publish_frames(1);
    }
    network.assert_all_delivered(&[3]);
}

#[test]
fn the_publisher_requests_a_keyframe_for_a_new_subscriber() {
    let mut network = Network::new(2);
    network.set_route(&[(1, 0, None)]);
    network.publish_frame(None, false, &[0; 100]).unwrap();
    network.advance_time(1);
    let last_event = network.hosts[0].events.last();
    assert!(matches!(last_event, Some(HostEvent::KeyframeRequested { .. })), "{last_event:?}");
}

#[test]
fn a_later_route_does_not_leave_a_subscriber_between_two_renditions() {
    let mut network = Network::new(3);
    let route_changes = [(0, &[(0, 1), (1, 2)][..]), (5, &[(0, 2), (1, 1)]), (10, &[(1, 1)])];
    for index in 0..20 {
        for (_, changes) in route_changes.iter().filter(|(frame, _)| *frame == index) {
            let routes = (changes.iter())
                .map(|&(rendition, host)| network.build_route(rendition, &[(host, 0, None)]))
                .collect();
            network.send_update(0, SessionUpdate::RoutesChanged { routes, removed: Vec::new() });
        }
        for rendition in [None, Some("low")] {
            network.publish_frame(rendition, index == 0, &[0; 1000]).unwrap();
        }
        network.advance_time(33);
    }
    assert!([1, 2].iter().all(|host| network.get_sequences(*host).ends_with(&[17, 18, 19])));
}

#[test]
fn replacing_a_rendition_flags_a_gap() {
    let mut network = Network::new(2);
    network.route_manifest_version = 2;
    let routes = vec![network.build_route(1, &[(1, 0, None)])];
    network.send_update(0, SessionUpdate::RoutesChanged { routes, removed: Vec::new() });
    network.publish_frame(Some("low"), true, &[0]).unwrap();
    network.advance_time(33);
    let renditions = vec![Rendition { name: "medium".into(), bitrate_bps: 900_000, size: None }];
    let operation =
        Operation::UpdateTrack { track: "h0/camera".into(), bitrate_bps: 1_500_000, renditions };
    network.send_update(
        0,
        SessionUpdate::ManifestChanged { version: 2, operations: [operation].into() },
    );
    network.publish_frame(Some("medium"), false, &[1]).unwrap();
    network.advance_time(33);
    assert!(network.hosts[1].frames[1].metadata.gap);
}

#[test]
fn timestamps_increase_when_the_publisher_and_the_subscriber_both_restart() {
    for (idle_ms, frame_count) in [(200, 45), (0, 75)] {
        let mut network = Network::new(3);
        network.set_route(&[(1, 0, None), (2, 0, None)]);
        let old_timestamp = network.send_leading_frame();
        network.advance_time(100);
        for index in [0, 1] {
            network.hosts[index] = network.start_host(index, 2, Vec::new());
        }
        network.advance_time(idle_ms);
        network.set_route(&[(1, 0, None), (2, 0, None)]);
        network.publish_frames(frame_count);
        assert!(
            network.hosts[1].frames[0].metadata.timestamp_us > old_timestamp,
            "idle_ms={idle_ms}"
        );
    }
}

#[test]
fn media_yields_to_the_director_connection_within_the_uplink_limit() {
    const LIMIT_BPS: usize = 2_000_000;
    // IPv4, TCP, TLS and WebSocket.
    const REPORT_HEADER_BYTES: usize = 20 + 32 + 22 + 6;
    let mut network = Network::with_uplink(2, LIMIT_BPS as u64);
    network.set_route(&[(1, 0, None)]);
    network.publish_frames(30);
    let (sender, datagram_sizes) = std::sync::mpsc::channel();
    network.drop_rule =
        Box::new(move |source, _, length| source == 0 && sender.send(length + 28).is_err());
    network.hosts[0].reports.clear();
    for elapsed_ms in 0..1000 {
        if elapsed_ms % 33 == 0 {
            network.publish_frame(None, false, &[0; crate::network::PAYLOAD_BYTES]).unwrap();
        }
        network.hosts[0].core.request_report(network.now);
        network.advance_time(1);
    }
    let reports = network.hosts[0].reports.iter();
    let report_sizes = reports.map(|report| encode_wire(report).len() + REPORT_HEADER_BYTES);
    let sent_bits = 8 * datagram_sizes.try_iter().chain(report_sizes).sum::<usize>();
    assert!((LIMIT_BPS * 3 / 4..=LIMIT_BPS).contains(&sent_bits), "sent_bits={sent_bits}");
}

#[test]
fn a_burst_of_messages_to_the_director_is_paced() {
    const LIMIT_BPS: usize = 1_000_000;
    const REPORT_COUNT: usize = 200;
    let mut network = Network::with_uplink(2, LIMIT_BPS as u64);
    network.advance_time(1000);
    network.hosts[0].reports.clear();
    let now = network.now;
    for _ in 0..REPORT_COUNT {
        network.hosts[0].core.request_report(now);
        network.hosts[0].core.handle_timeout(now);
    }
    network.advance_time(1);
    let report_sizes = network.hosts[0].reports.iter().map(|report| encode_wire(report).len() + 80);
    let sent_bits = 8 * report_sizes.sum::<usize>();
    assert!(sent_bits <= LIMIT_BPS / 20, "sent_bits={sent_bits}");
    network.advance_time(400);
    assert!(network.hosts[0].reports.len() >= REPORT_COUNT);
}

type RenditionSubscribers = (u8, &'static [usize]);

/// Each delta has its frame, and the subscribers of the renditions that it changes.
fn assert_no_gap_after_deltas(deltas: &[(u64, &[RenditionSubscribers])]) {
    let mut network = Network::new(3);
    for index in 0..60 {
        for (_, changes) in deltas.iter().filter(|(frame, _)| *frame == index) {
            let build_route = |(rendition, hosts): &RenditionSubscribers| {
                network.build_route(
                    *rendition,
                    &Vec::from_iter(hosts.iter().map(|host| (*host, 0, None))),
                )
            };
            let routes = changes.iter().map(build_route).collect();
            network.send_update(0, SessionUpdate::RoutesChanged { routes, removed: Vec::new() });
        }
        for rendition in [None, Some("low")] {
            network.publish_frame(rendition, index % 20 == 0, &[0; 1000]).unwrap();
        }
        network.advance_time(33);
    }
    assert_eq!(network.get_sequences(1), Vec::from_iter(0..60));
    assert!(network.hosts[1].frames[1..].iter().all(|frame| !frame.metadata.gap));
}

#[test]
fn another_subscriber_does_not_end_the_wait_of_an_upgrade() {
    assert_no_gap_after_deltas(&[
        (0, &[(0, &[2]), (1, &[1])]),
        (5, &[(0, &[1, 2]), (1, &[])]),
        (8, &[(0, &[1])]),
    ]);
}

#[test]
fn a_subscriber_returns_to_a_rendition_that_it_never_left() {
    assert_no_gap_after_deltas(&[(0, &[(1, &[1])]), (5, &[(0, &[1])]), (40, &[(0, &[])])]);
}

#[test]
fn a_subscriber_requests_a_keyframe_while_it_still_waits_for_the_end_of_an_outage() {
    let mut network = Network::new(2);
    network.set_route(&[(1, 0, None)]);
    network.publish_frames(60);
    network.isolate_hosts(&[1]);
    network.publish_frames(5);
    network.advance_time(400);
    network.isolate_hosts(&[]);
    network.advance_time(100);
    network.hosts[0].events.clear();
    network.publish_frames(6);
    let is_request = |event: &HostEvent| matches!(event, HostEvent::KeyframeRequested { .. });
    assert!(network.hosts[0].events.iter().any(is_request));
    assert_eq!(network.get_sequences(1).last(), Some(&59));
}
