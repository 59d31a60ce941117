//! The sequence numbers of a track also ascend across a restart of its subscriber.

use trackmesh_protocol::control::SessionUpdate;
use trackmesh_protocol::frame::PublishMetadata;
use trackmesh_protocol::time::SessionTimestamp;

use crate::network::Network;

/// The source's timestamps lead those of its rendition's encoder by 450 ms.
fn publish_both_renditions(network: &mut Network, frame_count: usize) {
    for _ in 0..frame_count {
        let timestamp_us = Some(SessionTimestamp(network.get_timestamp().0 + 450_000));
        let metadata = PublishMetadata { keyframe: true, timestamp_us };
        network.hosts[0].core.publish_frame(network.now, "camera", None, metadata, &[1]).unwrap();
        network.publish_frame(Some("low"), true, &[2]).unwrap();
        network.advance_time(33);
    }
}

#[test]
fn a_restarted_subscriber_skips_the_frames_that_another_rendition_has_overtaken() {
    let mut network = Network::new(2);
    let routes = vec![network.build_route(1, &[(1, 0, None)])];
    network.send_update(0, SessionUpdate::RoutesChanged { routes, removed: Vec::new() });
    publish_both_renditions(&mut network, 30);
    let last_sequence = *network.get_sequences(1).last().unwrap();

    network.hosts[1] = network.start_host(1, 2, Vec::new());
    let routes = vec![network.build_route(1, &[])];
    network.send_update(0, SessionUpdate::RoutesChanged { routes, removed: Vec::new() });
    network.set_route(&[(1, 0, None)]);
    publish_both_renditions(&mut network, 30);
    let first_sequence = network.get_sequences(1)[0];
    assert!(first_sequence > last_sequence, "first={first_sequence} last={last_sequence}");
}
