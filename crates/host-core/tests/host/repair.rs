use std::time::Duration;

use trackmesh_host_core::HostEvent;
use trackmesh_protocol::control::{HostReport, SessionUpdate};
use trackmesh_protocol::frame::PublishMetadata;
use trackmesh_protocol::ids::StreamId;
use trackmesh_protocol::manifest::TrackKind;
use trackmesh_protocol::operation::Operation;
use trackmesh_protocol::route::Route;

use crate::network::{Network, PAYLOAD_BYTES};
use crate::subscriptions::build_subscription;
use crate::traffic::MediaLog;

/// Host 2 relays to hosts 3 and 4, and host 3 to host 5. Host 4's backup is its sibling.
fn start_tree() -> Network {
    let mut network = Network::new(6);
    network.set_route(&[
        (1, 0, None),
        (2, 0, None),
        (3, 2, Some(1)),
        (4, 2, Some(3)),
        (5, 3, Some(1)),
    ]);
    network.publish_frames(30);
    network
}

#[test]
fn a_silent_relay_costs_no_frame_and_grandchildren_stay() {
    let mut network = start_tree();
    network.isolate_hosts(&[2]);
    let media = MediaLog::start(&mut network);
    network.publish_frames(90);
    network.assert_all_delivered(&[1, 3, 4, 5]);
    assert_eq!(media.list_senders(5), [3]);
}

#[test]
fn a_backup_repairs_a_hole_although_its_link_had_a_queue_2_s_ago() {
    let mut network = Network::new(3);
    network.set_route(&[(1, 0, None), (2, 1, Some(0))]);
    let link_delay = network.link_delay;
    for index in 0..120 {
        let queue_delay_ms = if (30..45).contains(&index) { 40 } else { 0 };
        network.link_delay = link_delay + Duration::from_millis(queue_delay_ms);
        if index == 90 {
            // Full datagrams are probes, whose loss would end the link.
            network.drop_rule = Box::new(|source, destination, length| {
                (source, destination) == (1, 2) && (400..1200).contains(&length)
            });
        }
        let payload_bytes = if index == 100 { 400 } else { 10 };
        network.publish_frame(None, index == 0, &vec![0; payload_bytes]).unwrap();
        network.advance_time(33);
    }
    assert!(network.get_sequences(2).contains(&100));
}

/// Host 2's own probe and request would deliver the first frame after 160 ms.
#[test]
fn a_backup_checks_the_parent_in_a_new_route() {
    for (failure_age_ms, max_delay_us) in [(0, 130_000), (750, 30_000)] {
        let mut network = Network::new(3);
        network.isolate_hosts(&[1]);
        network.advance_time(failure_age_ms);
        network.set_route(&[(2, 0, None)]);
        network.publish_frames(1);
        network.set_route(&[(1, 0, None), (2, 1, Some(0))]);
        network.publish_frames(20);
        network.assert_all_delivered(&[2]);
        let delay_us = network.hosts[2].frames.iter().map(|frame| frame.metadata.delay_us).max();
        assert!(
            delay_us < Some(max_delay_us),
            "failure_age_ms={failure_age_ms}: delay_us={delay_us:?}"
        );
    }
}

/// The relay is never told. It either exits or continues to request the track.
#[test]
fn a_removed_relay_loses_its_media_and_its_children_lose_no_frame() {
    for order in [[0, 1, 3, 4, 5], [5, 4, 3, 1, 0], [4, 0, 1, 5, 3]] {
        for (is_revocation, does_exit) in [(false, false), (false, true), (true, false)] {
            let mut network = start_tree();
            let update = if is_revocation {
                SessionUpdate::PeerChanged {
                    host: network.manifest.find_host("h2").unwrap(),
                    peer: None,
                    ended_incarnation: trackmesh_protocol::ids::Incarnation(1),
                }
            } else {
                let subscriptions = [1, 3, 4, 5].into_iter().map(build_subscription);
                let operations =
                    subscriptions.chain([Operation::RemoveHost { host: "h2".into() }]).collect();
                SessionUpdate::ManifestChanged { version: 2, operations }
            };
            if does_exit {
                network.isolate_hosts(&[2]);
            }
            println!("order={order:?} is_revocation={is_revocation} does_exit={does_exit}");
            // The hosts receive the update 100 ms apart.
            for index in order {
                network.publish_frames(3);
                network.send_update(index, update.clone());
            }
            let first_withheld_sequence = network.published_count;
            network.publish_frames(60);
            network.assert_all_delivered(&[1, 3, 4, 5]);
            assert!(network.get_sequences(2).last() < Some(&first_withheld_sequence));
        }
    }
}

#[test]
fn a_relay_that_heartbeats_without_forwarding_is_bypassed() {
    let mut network = start_tree();
    network.drop_rule = Box::new(|source, _, length| source == 2 && length > 200);
    network.publish_frames(90);
    network.assert_all_delivered(&[1, 3]);
    for index in [4, 5] {
        assert!(
            network.get_sequences(index).ends_with(&Vec::from_iter(45..120)),
            "host_index={index}"
        );
    }
}

#[test]
fn a_route_planned_through_a_failed_host_costs_no_frame() {
    let mut network = Network::new(4);
    network.set_route(&[(1, 0, None), (2, 0, None), (3, 0, None)]);
    network.publish_frames(30);
    network.isolate_hosts(&[2]);
    network.set_route(&[(1, 0, None), (2, 0, None), (3, 2, Some(1))]);
    network.publish_frames(60);
    network.assert_all_delivered(&[1, 3]);
}

#[test]
fn an_orphan_whose_backup_fails_finds_another_supplier() {
    let mut network = start_tree();
    network.isolate_hosts(&[2]);
    network.publish_frames(60);
    network.isolate_hosts(&[1, 2]);
    network.publish_frames(60);
    network.assert_all_delivered(&[3, 4, 5]);
}

#[test]
fn a_child_cut_from_the_publisher_receives_from_a_later_node() {
    let mut network = start_tree();
    network.drop_rule = Box::new(|source, destination, _| source + destination == 1);
    network.publish_frames(60);
    network.assert_all_delivered(&[1, 2, 3, 4, 5]);
}

#[test]
fn a_false_suspicion_costs_no_frame_and_the_lease_ends() {
    let mut network = start_tree();
    network.isolate_hosts(&[2]);
    network.publish_frames(6);
    network.isolate_hosts(&[]);
    let media = MediaLog::start(&mut network);
    network.publish_frames(60);
    assert_eq!(media.list_senders(3), [1, 2]);
    media.clear();
    network.publish_frames(30);
    assert_eq!(media.list_senders(3), [2]);
    assert!(media.count_received_bytes(3) <= 30 * (PAYLOAD_BYTES + 300));
    network.assert_all_delivered(&[1, 3, 4, 5]);
}

#[test]
fn a_leaving_relay_hands_over_before_it_exits() {
    let mut network = start_tree();
    network.hosts[2].core.begin_leave(network.now);
    network.publish_frames(13);
    assert!(network.hosts[2].events.iter().any(|event| matches!(event, HostEvent::Left)));
    network.isolate_hosts(&[2]);
    network.publish_frames(30);
    network.assert_all_delivered(&[1, 3, 4, 5]);
    assert!(network.hosts[3].frames.iter().all(|frame| frame.metadata.delay_us < 70_000));
}

/// Asserts that host `child` gets every frame without a pause while its parent, host `relay`, exits.
fn assert_lossless_exit(network: &mut Network, relay: &'static [usize; 1], child: usize) {
    let first_index = network.hosts[child].frames.len();
    network.hosts[relay[0]].core.begin_leave(network.now);
    network.publish_frames(13);
    network.isolate_hosts(relay);
    network.publish_frames(30);
    network.assert_all_delivered(&[child]);
    let frames = &network.hosts[child].frames[first_index..];
    let max_delay_us = frames.iter().map(|frame| frame.metadata.delay_us).max();
    assert!(max_delay_us < Some(100_000), "max_delay_us={max_delay_us:?}");
}

#[test]
fn a_backup_gives_its_reserve_for_stalls_to_the_child_of_a_leaving_relay() {
    // The publisher's second copy fits only into that reserve.
    let mut network = Network::with_uplink(3, 4_000_000);
    network.set_route(&[(1, 0, None), (2, 1, Some(0))]);
    for _ in 0..2 {
        network.publish_frames(12);
        network.advance_time(100);
        network.now += Duration::from_millis(250);
    }
    network.publish_frames(12);
    assert_lossless_exit(&mut network, &[1], 2);
}

#[test]
fn a_host_that_is_not_ahead_supplies_the_child_of_a_leaving_relay() {
    // Each uplink carries two copies, so the backup is full. No other host is ahead of host 4.
    let mut network = Network::with_links(5, 4_000_000, Duration::from_millis(1));
    network.set_route(&[(1, 0, None), (2, 0, None), (3, 2, Some(0)), (4, 1, Some(0))]);
    network.publish_frames(30);
    assert_lossless_exit(&mut network, &[1], 4);
}

#[test]
fn a_full_backup_declines_and_keeps_its_own_children() {
    // Each uplink carries two copies. Host 1 is full, and host 3 has room.
    let mut network = Network::with_uplink(6, 4_000_000);
    network.set_route(&[(1, 0, None), (2, 0, None), (3, 1, None), (4, 1, None), (5, 2, Some(1))]);
    network.publish_frames(30);
    network.isolate_hosts(&[2]);
    let media = MediaLog::start(&mut network);
    network.publish_frames(60);
    let frame_count = media.count_link_bytes(1, 5) / PAYLOAD_BYTES;
    assert!(frame_count <= 8, "frame_count={frame_count}");
    network.assert_all_delivered(&[1, 3, 4, 5]);
}

#[test]
fn a_host_that_loses_only_its_link_to_the_publisher_repairs_from_its_child() {
    let mut network = Network::new(3);
    network.set_route(&[(1, 0, None), (2, 1, Some(0))]);
    network.publish_frames(30);
    network.drop_rule = Box::new(|source, destination, _| source + destination == 1);
    network.publish_frames(120);
    network.advance_time(500);
    for index in [1, 2] {
        let sequences = network.get_sequences(index);
        assert!(sequences.ends_with(&Vec::from_iter(70..150)), "sequences={sequences:?}");
    }
}

/// Each uplink carries exactly two copies, so only the reserve of host 1 can supply host 3.
#[test]
fn a_backup_uses_its_whole_reserve_for_a_parent_that_only_lags() {
    let mut network = Network::with_uplink(5, 3_330_000);
    network.set_route(&[(1, 0, None), (2, 0, None), (3, 2, Some(1)), (4, 1, None)]);
    let is_unlinked = |source, destination| source + destination == 7;
    network.drop_rule = Box::new(move |source, destination, _| is_unlinked(source, destination));
    network.publish_frames(30);
    // Host 2 receives no media, and so keeps sending heartbeats to host 3.
    network.drop_rule = Box::new(move |source, destination, length| {
        is_unlinked(source, destination) || destination == 2 && length > 200
    });
    network.publish_frames(90);
    network.advance_time(500);
    let sequences = network.get_sequences(3);
    assert!(sequences.ends_with(&Vec::from_iter(45..120)), "sequences={sequences:?}");
}

#[test]
fn the_lease_of_a_stream_with_five_frames_a_second_ends() {
    let mut network = start_tree();
    network.isolate_hosts(&[2]);
    network.publish_frames(6);
    network.advance_time(500);
    network.isolate_hosts(&[]);
    let media = MediaLog::start(&mut network);
    for (frame_count, expected_senders) in [(11, &[1, 2][..]), (9, &[2])] {
        media.clear();
        for _ in 0..frame_count {
            network.publish_frames(1);
            network.advance_time(167);
        }
        assert_eq!(media.list_senders(3), expected_senders);
    }
    network.assert_all_delivered(&[1, 3, 4, 5]);
}

/// Each uplink carries two video copies and nothing else. Host 1 relays video to hosts 3 and 4.
#[test]
fn an_unplanned_audio_lease_displaces_no_planned_video() {
    let mut network = Network::with_uplink(5, 3_330_000);
    let track = "h0/microphone";
    let (kind, bitrate_bps) = (TrackKind::Audio, 64_000);
    let operation =
        Operation::AddTrack { track: track.into(), kind, bitrate_bps, renditions: Vec::new() };
    let manifest = network.manifest.apply_operations(std::slice::from_ref(&operation)).unwrap();
    let subscribe_audio = |index| Operation::Subscribe {
        host: format!("h{index}"),
        track: track.into(),
        priority: 0,
        standby: false,
        quality: Default::default(),
        bus: Default::default(),
    };
    let subscriptions = [[1, 2, 3].map(subscribe_audio), [1, 3, 4].map(build_subscription)];
    let operations = [operation].into_iter().chain(subscriptions.concat()).collect();
    network.send_update(0, SessionUpdate::ManifestChanged { version: 2, operations });
    let audio_route = Route {
        stream: StreamId::primary(manifest.find_track(track).unwrap()),
        track_name: track.into(),
        kind,
        bitrate_bps,
        ..Route::clone(&network.build_route(0, &[(1, 0, None), (2, 0, None), (3, 0, None)]))
    };
    network.send_update(
        0,
        SessionUpdate::RoutesChanged { routes: vec![audio_route.into()], removed: Vec::new() },
    );
    network.set_route(&[(1, 0, None), (3, 1, None), (4, 1, None)]);
    let media = MediaLog::default();
    for frame in 0..90 {
        if frame == 30 {
            network.drop_rule = Box::new(|source, destination, _| (source, destination) == (0, 2));
            media.resume(&mut network);
        }
        let metadata = PublishMetadata { keyframe: true, timestamp_us: None };
        network.hosts[0]
            .core
            .publish_frame(network.now, "microphone", None, metadata, &[0; 100])
            .unwrap();
        network.publish_frames(1);
    }
    network.assert_all_delivered(&[4]);
    assert_eq!(media.list_senders(4), [1]);
    assert_eq!(network.get_sequences(2), Vec::from_iter(0..90));
}

#[test]
fn a_publisher_with_room_for_one_copy_bypasses_a_child_that_does_not_forward() {
    let mut network = Network::with_uplink(3, 2_500_000);
    network.set_route(&[(1, 0, None), (2, 1, Some(0))]);
    network.publish_frames(30);
    network.drop_rule = Box::new(|source, _, length| source == 1 && length > 200);
    network.publish_frames(180);
    network.isolate_hosts(&[]);
    network.publish_frames(300);
    network.advance_time(500);
    let sequences = network.get_sequences(2);
    assert!(sequences.windows(2).all(|pair| pair[1] - pair[0] < 45), "sequences={sequences:?}");
    for index in [1, 2] {
        assert!(network.get_sequences(index).ends_with(&Vec::from_iter(450..510)), "index={index}");
    }
}

/// The two planned copies take 80% of the uplink.
#[test]
fn retransmissions_into_a_failing_link_do_not_delay_other_subscribers() {
    let mut network = Network::with_uplink(3, 3_330_000);
    network.set_route(&[(1, 0, None), (2, 0, None)]);
    network.publish_frames(30);
    network.drop_rule = Box::new(|_, destination, length| destination == 1 && length > 200);
    network.publish_frames(120);
    network.assert_all_delivered(&[2]);
    let delay_us = network.hosts[2].frames.last().unwrap().metadata.delay_us;
    assert!(delay_us < 100_000, "delay_us={delay_us}");
}

fn find_max_delay_us(network: &Network, index: usize, first_sequence: u64) -> u32 {
    let frames = network.hosts[index].frames.iter().map(|frame| &frame.metadata);
    frames
        .filter(|frame| frame.sequence >= first_sequence)
        .map(|frame| frame.delay_us)
        .max()
        .unwrap()
}

/// Host 2 loses only its link to host 1, so the publisher has no reason to push a repair.
#[test]
fn a_lease_continues_on_a_new_route_without_a_round_trip() {
    let mut network = Network::new(4);
    network.set_route(&[(1, 0, None), (2, 1, Some(0))]);
    network.publish_frames(30);
    network.drop_rule = Box::new(|source, destination, _| source * destination == 2);
    network.publish_frames(30);
    network.set_route(&[(1, 0, None), (2, 1, Some(0)), (3, 2, Some(0))]);
    network.publish_frames(30);
    network.assert_all_delivered(&[1, 2]);
    let delay_us = find_max_delay_us(&network, 2, 60);
    assert!(delay_us < 30_000, "delay_us={delay_us}");
}

/// The publisher's uplink carries exactly three copies, so it would never drain a long backfill.
#[test]
fn backfills_delay_the_planned_copies_of_a_full_uplink_only_briefly() {
    let mut network = Network::with_uplink(5, 4_950_000);
    network.set_route(&[(1, 0, None), (2, 1, None), (3, 2, Some(0)), (4, 2, Some(0))]);
    network.publish_frames(30);
    network.drop_rule = Box::new(|_, destination, length| destination == 2 && length > 200);
    network.publish_frames(60);
    network.assert_all_delivered(&[1]);
    assert!(network.get_sequences(4).ends_with(&Vec::from_iter(45..90)));
    let delay_us = find_max_delay_us(&network, 1, 0);
    assert!(delay_us < 200_000, "delay_us={delay_us}");
}

/// The publisher has room for one copy, and declines host 2 after each of its false suspicions.
#[test]
fn repeated_false_suspicions_do_not_take_the_copy_of_a_working_child() {
    let mut network = Network::with_uplink(3, 2_500_000);
    network.set_route(&[(1, 0, None), (2, 1, Some(0))]);
    let media = MediaLog::start(&mut network);
    for _ in 0..4 {
        network.publish_frames(24);
        network.drop_rule = Box::new(|source, destination, _| (source, destination) == (1, 2));
        media.resume(&mut network);
        network.publish_frames(5);
        network.isolate_hosts(&[]);
        media.resume(&mut network);
    }
    network.assert_all_delivered(&[1]);
    assert_eq!(media.list_senders(1), [0]);
    let frame_count = media.count_link_bytes(0, 2) / PAYLOAD_BYTES;
    assert!(frame_count <= 8, "frame_count={frame_count}");
}

/// Returns the span of each freeze of host `index`, in frames. Misses under 500 ms apart are one freeze.
fn list_freeze_lengths(network: &Network, index: usize) -> Vec<u64> {
    let sequences = network.get_sequences(index);
    let missed = Vec::from_iter(
        (0..network.published_count).filter(|sequence| !sequences.contains(sequence)),
    );
    let freezes = missed.chunk_by(|earlier, later| later - earlier <= 16);
    freezes.map(|freeze| freeze[freeze.len() - 1] - freeze[0] + 1).collect()
}

/// The publisher has room for one copy, and its two subscribers cannot reach each other.
#[test]
fn a_bypass_for_a_failed_link_freezes_neither_end_for_two_seconds() {
    let mut network = Network::with_uplink(3, 2_500_000);
    network.set_route(&[(1, 0, None), (2, 1, Some(0))]);
    network.publish_frames(30);
    network.drop_rule = Box::new(|source, destination, _| source * destination == 2);
    for _ in 0..8 {
        network.publish_frames(25);
        network.set_route(&[(1, 0, None), (2, 1, Some(0))]);
    }
    network.isolate_hosts(&[]);
    network.publish_frames(90);
    network.advance_time(500);
    for index in [1, 2] {
        let freeze_lengths = list_freeze_lengths(&network, index);
        assert!(
            freeze_lengths.len() >= 3 && freeze_lengths.iter().all(|length| *length <= 45),
            "index={index}: freeze_lengths={freeze_lengths:?}"
        );
    }
}

/// Host 3's backup is host 2, which the publisher supplies only once it bypasses host 1.
#[test]
fn an_orphan_resumes_together_with_a_backup_that_was_starved_too() {
    for cut_frame_count in [15, 21, 27, 33] {
        let mut network = Network::with_uplink(4, 2_500_000);
        network.set_route(&[(1, 0, None), (2, 1, Some(0)), (3, 1, Some(2))]);
        network.publish_frames(30);
        let is_cut = |source, destination| source == 1 && destination > 1;
        network.drop_rule = Box::new(move |source, destination, _| {
            is_cut(source, destination) || (source, destination) == (0, 2)
        });
        network.publish_frames(cut_frame_count);
        network.drop_rule = Box::new(move |source, destination, _| is_cut(source, destination));
        network.publish_frames(60);
        let [backup_sequence, orphan_sequence] = [2, 3].map(|index| {
            network.get_sequences(index).into_iter().find(|sequence| *sequence > 35).unwrap()
        });
        assert!(
            orphan_sequence <= backup_sequence + 3,
            "cut_frame_count={cut_frame_count}: backup_sequence={backup_sequence} orphan_sequence={orphan_sequence}"
        );
    }
}

/// The publisher's uplink carries exactly two copies, and host 3 has no link to host 2.
#[test]
fn an_orphan_without_a_backup_gets_the_copy_of_its_failed_parent() {
    for is_one_way in [false, true] {
        let mut network = Network::with_uplink(4, 3_330_000);
        network.set_route(&[(1, 0, None), (2, 0, None), (3, 1, None)]);
        network.publish_frames(30);
        network.drop_rule = Box::new(move |source, destination, _| {
            source * destination == 6 || destination == 1 || source == 1 && !is_one_way
        });
        network.publish_frames(90);
        network.advance_time(500);
        let sequences = network.get_sequences(3);
        assert!(
            sequences.ends_with(&Vec::from_iter(75..120)),
            "is_one_way={is_one_way}: sequences={sequences:?}"
        );
    }
}

/// The publisher has room for two copies, and a frame of 120 kB occupies its uplink for 250 ms.
#[test]
fn a_publisher_declines_a_lag_repair_only_while_its_queue_is_long() {
    for (frame_bytes, expects_decline) in [(5000, false), (120_000, true)] {
        let mut network = Network::with_uplink(4, 4_000_000);
        network.set_route(&[(1, 0, None), (2, 1, None), (3, 2, Some(0))]);
        network.publish_frames(30);
        network.drop_rule = Box::new(|_, destination, length| destination == 2 && length > 200);
        let media = MediaLog::start(&mut network);
        network.publish_frames(6);
        network.publish_frame(None, true, &vec![0; frame_bytes]).unwrap();
        network.publish_frames(4);
        // A padded probe is as long as a fragment.
        let has_declined = media.count_link_bytes(0, 3) < crate::network::PAYLOAD_BYTES / 2;
        assert_eq!(has_declined, expects_decline, "frame_bytes={frame_bytes}");
    }
}

/// Host 1 sends twice as many copies as the publisher, so a large frame leaves a queue there.
#[test]
fn a_relay_declines_a_lag_repair_only_while_its_queue_is_long() {
    for (frame_bytes, expects_decline) in [(5000, false), (120_000, true)] {
        let mut network = Network::with_uplink(5, 8_000_000);
        network.set_route(&[(1, 0, None), (2, 1, None), (3, 2, Some(1)), (4, 1, None)]);
        network.publish_frames(30);
        network.drop_rule = Box::new(|_, destination, length| destination == 2 && length > 200);
        network.publish_frames(3);
        network.publish_frame(None, true, &vec![0; frame_bytes]).unwrap();
        network.publish_frames(9);
        let has_declined = network.get_counters(1).declined_outputs > 0;
        assert_eq!(has_declined, expects_decline, "frame_bytes={frame_bytes}");
    }
}

/// The stream nearly fills the publisher's uplink, which takes seconds to drain a large frame's backlog.
#[test]
fn a_standing_queue_yields_to_newer_frames() {
    let mut network = Network::with_links(5, 1_700_000, Duration::from_millis(45));
    network.set_route(&[(1, 0, None), (2, 1, None), (3, 2, None), (4, 3, None)]);
    for sequence in 0..150 {
        let frame_bytes = if sequence == 30 { 55_000 } else { 6000 };
        network.publish_frame(None, sequence % 30 == 0, &vec![0; frame_bytes]).unwrap();
        network.advance_time(33);
    }
    network.advance_time(500);
    let sequences = network.get_sequences(4);
    assert!(sequences.ends_with(&Vec::from_iter(50..150)), "sequences={sequences:?}");
}

/// Only hosts 1 to 3 receive media from host 0. The other links to it time out after 450 ms or more.
#[test]
fn peers_without_media_from_a_failed_host_report_it_within_300_ms() {
    let mut network = Network::new(7);
    network.set_route(&[(1, 0, None), (2, 0, None), (3, 0, None)]);
    network.publish_frames(30);
    network.isolate_hosts(&[0]);
    network.advance_time(300);
    let failed_host = network.get_host_id(0);
    for (index, host) in network.hosts.iter().enumerate().skip(1) {
        let link = host.reports.iter().rev().find_map(|report| match report {
            HostReport::Measurement(measurement) => Some(measurement.links[&failed_host]),
            _ => None,
        });
        assert!(!link.unwrap().reachable, "index={index}");
    }
}

fn start_two_children() -> Network {
    let mut network = Network::new(3);
    network.set_route(&[(1, 0, None), (2, 0, None)]);
    network.publish_frames(30);
    network
}

#[test]
fn the_bypass_of_a_failed_link_outlasts_an_idle_encoder() {
    for idle_ms in [4000, 15_000] {
        let mut network = start_two_children();
        network.drop_rule = Box::new(|source, destination, _| source + destination == 1);
        network.publish_frames(30);
        network.advance_time(idle_ms);
        network.publish_frames(30);
        network.assert_all_delivered(&[1, 2]);
    }
}

#[test]
fn a_link_that_fails_while_the_encoder_is_idle_is_bypassed() {
    for idle_ms in [4000, 15_000] {
        let mut network = start_two_children();
        network.advance_time(500);
        network.drop_rule = Box::new(|source, destination, _| source + destination == 1);
        network.advance_time(idle_ms);
        network.publish_frames(60);
        network.advance_time(500);
        let sequences = network.get_sequences(1);
        assert!(sequences.ends_with(&Vec::from_iter(40..90)), "idle_ms={idle_ms}: {sequences:?}");
    }
}

#[test]
fn a_publisher_that_reaches_only_a_deep_subscriber_is_bypassed() {
    let routes: [&[_]; 4] = [
        &[(1, 0, None), (2, 0, None), (3, 1, Some(2)), (4, 3, Some(0))],
        &[(1, 0, None), (2, 0, None), (3, 1, Some(2)), (4, 3, Some(1))],
        &[(1, 0, None), (2, 1, Some(0)), (3, 2, Some(1)), (4, 3, Some(2))],
        &[(1, 0, None), (2, 1, None), (3, 2, None), (4, 3, None)],
    ];
    for route in routes {
        let mut network = Network::new(5);
        network.set_route(route);
        network.publish_frames(10);
        network.drop_rule = Box::new(|source, destination, _| {
            source.min(destination) == 0 && source.max(destination) != 4
        });
        network.publish_frames(200);
        network.advance_time(500);
        for host in 1..=4 {
            let sequences = network.get_sequences(host);
            let has_resumed = sequences.ends_with(&Vec::from_iter(70..210));
            assert!(has_resumed, "route={route:?} host={host} sequences={sequences:?}");
        }
        network.drop_rule = Box::new(|_, _, _| false);
        network.publish_frames(200);
        let media = MediaLog::start(&mut network);
        network.publish_frames(30);
        assert!(media.count_received_bytes(4) <= 30 * (PAYLOAD_BYTES + 300), "route={route:?}");
    }
}
