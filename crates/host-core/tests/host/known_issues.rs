//! Open bugs of publishing. Each test asserts the correct behavior, and fails.

use trackmesh_host_core::PublishError;
use trackmesh_protocol::limits::MAX_FRAME_BYTES;

use crate::network::Network;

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
