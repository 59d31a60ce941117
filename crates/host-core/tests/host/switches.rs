//! No join, change of rendition or lost frame of H.264 waits for the encoder's keyframe.

use trackmesh_host_core::HostEvent;
use trackmesh_protocol::control::{HostReport, SessionUpdate};
use trackmesh_protocol::edit::EditOperation;
use trackmesh_protocol::layout::{Layout, Region, Slot};
use trackmesh_protocol::operation::Operation;

use crate::network::Network;
use crate::stage::Show;
use crate::subscriptions::{build_current_route, build_subscription, change_manifest};

/// Each rendition has a chain of hosts, so that the last one of a long chain gets its frames late.
pub fn send_chains(network: &mut Network, chains: [&[usize]; 2]) {
    let routes = Vec::from_iter((0..).zip(chains).map(|(rendition, hosts)| {
        let nodes =
            Vec::from_iter(hosts.iter().zip(0..).map(|(host, parent)| (*host, parent, None)));
        build_current_route(network, rendition, &nodes)
    }));
    network.send_update(0, SessionUpdate::RoutesChanged { routes, removed: Vec::new() });
}

pub fn draw_camera(network: &mut Network, host_index: usize) {
    let slot = Slot {
        name: "main".into(),
        source: Some("h0/camera".into()),
        region: Region::default(),
        crop: None,
        chroma_key: None,
        label: None,
    };
    let layout = Layout { slots: vec![slot], ..Layout::default() };
    let subscriptions = [1, 2].map(build_subscription);
    let operation = Operation::SetLayout { host: format!("h{host_index}"), layout };
    change_manifest(network, &[0, 1, 2], subscriptions.into_iter().chain([operation]));
}

#[test]
fn hosts_that_exchange_renditions_once_or_twice_miss_no_picture() {
    let first: [&[usize]; 2] = [&[3, 4, 5, 1], &[2]];
    let second: [&[usize]; 2] = [&[2, 3, 4, 5], &[1]];
    for has_b_frames in [false, true] {
        for change_at in 14..27 {
            for revert_after in [None, Some(0), Some(1), Some(2), Some(5)] {
                let mut show = Show::without_routes(6, has_b_frames);
                send_chains(&mut show.network, first);
                show.publish_until(change_at);
                send_chains(&mut show.network, second);
                if let Some(frame_count) = revert_after {
                    show.publish_until(change_at + frame_count);
                    send_chains(&mut show.network, first);
                }
                show.publish_until(55);
                for host_index in 1..6 {
                    let pictures = show.describe_pictures(host_index, 45);
                    let frames = &show.network.hosts[host_index].frames;
                    assert!(
                        !pictures.contains('.') && frames[1..].iter().all(|it| !it.metadata.gap),
                        "{has_b_frames} {change_at} {revert_after:?} h{host_index}: {pictures}"
                    );
                }
                let last_frame = show.network.hosts[1].frames.last().unwrap();
                assert_eq!(last_frame.metadata.rendition, u8::from(revert_after.is_none()));
            }
        }
    }
}

#[test]
fn a_host_that_returns_to_a_rendition_on_a_shorter_path_awaits_its_earlier_frames() {
    let mut show = Show::without_routes(7, false);
    let steps: [(_, [&[usize]; 2]); 3] = [
        (15, [&[2], &[3, 4, 5, 6, 1]]),
        (16, [&[2, 1], &[3, 4, 5, 6]]),
        (30, [&[2], &[1, 3, 4, 5, 6]]),
    ];
    for (frame_count, chains) in steps {
        send_chains(&mut show.network, chains);
        show.publish_until(frame_count);
    }
    assert_eq!(show.describe_pictures(1, 20), "EeeeeeeeeeeeeeeEEeee");
    show.assert_no_gaps(1);
}

#[test]
fn a_change_to_the_source_takes_pictures_of_the_stage_until_the_next_idr_picture() {
    let mut show = Show::without_routes(3, false);
    send_chains(&mut show.network, [&[], &[1, 2]]);
    show.publish_until(16);
    send_chains(&mut show.network, [&[1], &[2]]);
    let through = show.network.revision - 1;
    show.publish_until(18);
    let is_adoption = |it: &_| matches!(it, HostReport::RoutesAdopted { through: id } if u64::from(id.0) == through);
    assert!(show.network.hosts[0].reports.iter().any(is_adoption));
    show.publish_until(30);
    assert_eq!(show.describe_pictures(1, 28), "EeeeeeeeeeeeeeeeEeeeeeeeeeSs");
    assert_eq!(show.network.hosts[1].frames[16].metadata.rendition, 0);
    show.assert_no_gaps(1);
}

#[test]
fn a_change_of_rendition_under_a_blank_loses_no_frame() {
    for change_at in 15..20 {
        let mut show = Show::without_routes(5, false);
        show.schedule_edit(EditOperation::Blank, 14, 22);
        send_chains(&mut show.network, [&[2], &[3, 4, 1]]);
        show.publish_until(change_at);
        send_chains(&mut show.network, [&[1, 2], &[3, 4]]);
        show.publish_until(30);
        assert_eq!(show.describe_pictures(1, 27), "Eeeeeeeeeeeeee________EeeeS");
    }
}

#[test]
fn each_new_subscriber_of_a_rendition_starts_with_a_keyframe_of_the_next_picture() {
    let mut show = Show::without_routes(4, false);
    send_chains(&mut show.network, [&[], &[2]]);
    show.publish_until(3);
    send_chains(&mut show.network, [&[], &[2, 3]]);
    show.publish_until(10);
    assert_eq!(show.describe_pictures(3, 6), "...Eee");
    assert!(show.network.hosts[3].frames[0].metadata.keyframe);
}

#[test]
fn the_stage_stops_encoding_a_rendition_with_its_last_subscriber() {
    let mut show = Show::start(false);
    show.publish_until(5);
    send_chains(&mut show.network, [&[1, 2], &[]]);
    show.publish_until(15);
    assert_eq!(show.last_job.unwrap().outputs, []);
}

#[test]
fn only_a_host_that_draws_the_source_makes_the_stage_replace_it() {
    for (is_viewer, expected_join, expected_request) in [
        (true, ".....EeeeeeeeSsss", "SssssssEeeeeeSs"),
        (false, ".....ssssssssSsss", "SssssssssssssSs"),
    ] {
        let mut show = Show::without_routes(3, false);
        draw_camera(&mut show.network, if is_viewer { 1 } else { 2 });
        send_chains(&mut show.network, [&[], &[2]]);
        show.publish_until(5);
        send_chains(&mut show.network, [&[1], &[2]]);
        show.publish_until(18);
        assert_eq!(show.describe_pictures(1, 17), expected_join);
        show.network.hosts[1].core.request_keyframe(show.network.now, "h0/camera");
        show.publish_until(30);
        assert_eq!(&show.describe_pictures(1, 28)[13..], expected_request);
    }
}

/// A recording is one of these readers.
#[test]
#[should_panic(expected = "the stage's pictures replace the source")]
fn known_issue_a_joining_viewer_replaces_source_pictures_for_the_own_readers_of_a_host() {
    let mut show = Show::without_routes(3, false);
    draw_camera(&mut show.network, 1);
    show.network.hosts[0].core.set_local_readers(true);
    show.publish_until(5);
    send_chains(&mut show.network, [&[1], &[2]]);
    show.publish_until(13);
    let is_encoded = |event: &HostEvent| matches!(event, HostEvent::FramePublished(frame) if frame.payload.ends_with(b"e"));
    let has_encoded = show.network.hosts[0].events.iter().any(is_encoded);
    assert!(!has_encoded, "the stage's pictures replace the source");
}

#[test]
fn a_host_that_draws_its_own_track_gets_a_keyframe_with_the_next_picture() {
    let mut show = Show::start(false);
    draw_camera(&mut show.network, 0);
    show.publish_until(5);
    show.network.hosts[0].core.set_local_readers(true);
    show.network.hosts[0].core.request_stage_keyframe("camera");
    show.publish_until(7);
    let frames = show.network.hosts[0].events.iter().filter_map(|event| match event {
        HostEvent::FramePublished(frame) => {
            Some((frame.metadata.sequence, frame.metadata.keyframe))
        }
        _ => None,
    });
    assert_eq!(Vec::from_iter(frames), [(5, true), (6, false)]);
}

#[test]
fn a_stage_that_lacks_cpu_time_replaces_no_frame_of_the_source() {
    let mut show = Show::start(false);
    draw_camera(&mut show.network, 1);
    send_chains(&mut show.network, [&[1], &[2]]);
    show.is_stage_hung = true;
    show.publish_until(16);
    show.network.hosts[1].core.request_keyframe(show.network.now, "h0/camera");
    show.publish_until(30);
    assert_eq!(show.describe_pictures(1, 28).to_lowercase(), "s".repeat(28));
}

/// Publishes 42 pictures, after which the stage has halved its size.
fn overload_stage_twice(show: &mut Show) {
    for (frame_count, is_stage_slow) in [(10, true), (24, false), (34, true), (42, false)] {
        show.is_stage_slow = is_stage_slow;
        show.publish_until(frame_count);
    }
    assert_eq!(show.get_size_divisor(), 2);
}

#[test]
fn a_requested_keyframe_of_the_stage_does_not_end_a_rendition_that_awaits_an_upgrade() {
    let mut show = Show::without_routes(4, false);
    send_chains(&mut show.network, [&[2], &[1, 3]]);
    overload_stage_twice(&mut show);
    send_chains(&mut show.network, [&[2, 1], &[3]]);
    show.publish_until(45);
    show.network.hosts[3].core.request_keyframe(show.network.now, "h0/camera");
    show.publish_until(60);
    let pictures = show.describe_pictures(1, 54);
    assert!(pictures[42..52].contains('E'), "pictures={pictures}");
    assert_eq!(pictures[42..].to_lowercase(), "e".repeat(10) + "ss");
    assert!(show.network.hosts[1].frames.iter().rev().take(17).all(|frame| !frame.metadata.gap));
}

#[test]
fn a_stage_at_a_reduced_size_replaces_only_a_source_that_has_no_subscriber_yet() {
    for (source_hosts, expected) in [(&[][..], "EeeeeeeeeeSs"), (&[2], "ssssssssssSs")] {
        let mut show = Show::without_routes(4, false);
        draw_camera(&mut show.network, 1);
        send_chains(&mut show.network, [source_hosts, &[3]]);
        overload_stage_twice(&mut show);
        send_chains(&mut show.network, [&[source_hosts, &[1]].concat(), &[3]]);
        show.publish_until(60);
        assert_eq!(&show.describe_pictures(1, 54)[42..], expected);
    }
}

#[test]
fn hosts_that_exchange_the_renditions_of_two_encoders_change_at_a_common_keyframe() {
    let mut network = Network::new(3);
    for index in 0..45 {
        match index {
            0 => send_chains(&mut network, [&[1], &[2]]),
            12 => send_chains(&mut network, [&[2], &[1]]),
            _ => {}
        }
        for rendition in [None, Some("low")] {
            network.publish_frame(rendition, index % 20 == 0, &[0; 1000]).unwrap();
        }
        network.advance_time(33);
    }
    for (host_index, rendition) in [(1, 1), (2, 0)] {
        assert_eq!(network.get_sequences(host_index), Vec::from_iter(0..45));
        let frames = &network.hosts[host_index].frames;
        assert!(frames[1..].iter().all(|frame| !frame.metadata.gap));
        assert_eq!(frames[20].metadata.rendition, rendition);
    }
}
