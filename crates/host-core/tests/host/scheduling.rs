use trackmesh_protocol::control::SessionUpdate;

use crate::network::Network;

/// One copy takes 14 ms on an uplink, and a hop 20 ms.
static KEYFRAME: [u8; 40_000] = [0; 40_000];

fn get_last_delay_ms(network: &Network, index: usize) -> u32 {
    network.hosts[index].frames.last().unwrap().metadata.delay_us / 1000
}

#[test]
fn a_keyframe_goes_first_to_the_relay_that_must_send_most_copies() {
    let mut network = Network::new(9);
    // Host 1 has a chain of two descendants, and host 2 has four children.
    let parents = [0, 0, 1, 3, 2, 2, 2, 2];
    network
        .set_route(&Vec::from_iter((1..).zip(parents).map(|(host, parent)| (host, parent, None))));
    network.publish_frames(10);
    network.publish_frame(None, true, &KEYFRAME).unwrap();
    network.advance_time(300);
    let delays_ms = [2, 1].map(|index| get_last_delay_ms(&network, index));
    assert!(delays_ms[0] + 10 < delays_ms[1], "delays_ms={delays_ms:?}");
}

#[test]
fn later_frames_for_a_near_relay_do_not_pass_the_frame_for_a_leaf() {
    let mut network = Network::new(4);
    let routes = vec![
        network.build_route(0, &[(1, 0, None)]),
        network.build_route(1, &[(2, 0, None), (3, 1, None)]),
    ];
    network.send_update(0, SessionUpdate::RoutesChanged { routes, removed: Vec::new() });
    network.publish_frame(Some("low"), true, &[0; 100]).unwrap();
    network.publish_frames(10);
    network.publish_frame(None, true, &KEYFRAME).unwrap();
    network.advance_time(2);
    network.publish_frame(Some("low"), false, &[0; 10_000]).unwrap();
    network.advance_time(300);
    let delays_ms = [1, 2].map(|index| get_last_delay_ms(&network, index));
    assert!(delays_ms[0] <= delays_ms[1] + 2, "delays_ms={delays_ms:?}");
}
