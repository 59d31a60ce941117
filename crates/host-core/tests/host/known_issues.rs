//! Open bugs of publishing and of edits. Each test asserts the correct behavior, and fails.

use trackmesh_host_core::{HostEvent, PublishError};
use trackmesh_protocol::control::SessionUpdate;
use trackmesh_protocol::edit::EditOperation;
use trackmesh_protocol::limits::MAX_FRAME_BYTES;

use crate::edits::build_edit;
use crate::network::Network;
use crate::subscriptions::{build_current_route, build_subscription, change_manifest};

#[test]
#[should_panic(expected = "the shed subscriber lacks the blank")]
fn known_issue_a_shed_subscriber_without_a_link_to_the_publisher_gets_no_edit() {
    let is_blank_received = |has_link: bool| {
        let mut network = Network::new(3);
        network.drop_rule =
            Box::new(move |source, destination, _| !has_link && source + destination == 2);
        change_manifest(&mut network, &[0, 1, 2], [1, 2].map(build_subscription));
        for subscribers in [&[(1, 0, None), (2, 1, None)][..], &[(1, 0, None)]] {
            let routes = vec![build_current_route(&mut network, 0, subscribers)];
            network.send_update(0, SessionUpdate::RoutesChanged { routes, removed: Vec::new() });
            network.publish_frames(60);
        }
        assert!(!network.hosts[2].frames.is_empty());
        let blank = build_edit(&network, 1, Some(1000), EditOperation::Blank);
        network.send_update(0, SessionUpdate::EditChanged(blank));
        network.publish_frames(60);
        network.hosts[2]
            .events
            .iter()
            .any(|event| matches!(event, HostEvent::EditsChanged(it) if !it.edits.is_empty()))
    };
    assert!(is_blank_received(true));
    assert!(is_blank_received(false), "the shed subscriber lacks the blank");
}

#[test]
#[should_panic(expected = "the accepted keyframe is lost")]
fn known_issue_a_keyframe_just_under_the_uplink_size_limit_is_lost() {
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
    assert!(is_delivered(99), "the accepted keyframe is lost");
}
