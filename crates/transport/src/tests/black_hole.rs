use super::network::Network;
use super::workload::run_load;
use crate::{MAX_MEDIA_MESSAGE_BYTES, MessageClass};

/// Node 0 sends each of `peers` one full packet every 30 ms.
fn send_video(network: &mut Network, peers: &[u32], duration_ms: i64) {
    for _ in 0..duration_ms / 30 {
        for &peer in peers {
            network.set_fast_heartbeats(0, peer, true);
            network.send_message(0, peer, MessageClass::Video, vec![0; MAX_MEDIA_MESSAGE_BYTES]);
        }
        network.advance_ms(30);
    }
}

/// Returns whether node 0 suspects `peer`, and whether `peer` suspects node 0.
fn get_suspicions(network: &Network, peer: u32) -> [bool; 2] {
    [network.get_status(0, peer).suspected, network.get_status(peer as usize, 0).suspected]
}

#[test]
fn link_that_drops_full_packets_is_suspected_at_both_ends_until_one_passes() {
    let mut network = Network::create_connected(4);
    network.black_holes.insert((0, 1));
    network.capture = Some(Vec::new());
    send_video(&mut network, &[1, 2], 600);
    // The link to node 2 shows that the uplink works, so the idle link gets no probe.
    for datagram in network.capture.take().unwrap() {
        assert!(datagram.destination != network.nodes[3].address || datagram.payload.len() < 100);
    }
    for _ in 0..100 {
        assert_eq!(get_suspicions(&network, 1), [true; 2]);
        assert_eq!(get_suspicions(&network, 2), [false; 2]);
        send_video(&mut network, &[2], 30);
    }
    network.black_holes.clear();
    network.wait_until(700, |network| get_suspicions(network, 1) == [false; 2]);
}

#[test]
fn black_hole_on_the_only_busy_link_makes_the_host_probe_its_idle_links() {
    let mut network = Network::create_connected(4);
    network.black_holes.extend([(0, 1), (0, 2)]);
    send_video(&mut network, &[1], 1000);
    assert_eq!(get_suspicions(&network, 2), [true; 2]);
    assert_eq!(network.nodes[3].link_events, []);
}

#[test]
fn heavy_random_loss_is_no_black_hole() {
    let mut network = Network::create_connected(4);
    network.loss_probability = 0.3;
    run_load(&mut network, 5000, |network| {
        let now = network.get_local_time(0);
        for peer in 1..4 {
            let silence = now - network.get_status(0, peer).last_contact_at;
            assert!(silence.as_secs() < 1, "peer={peer}: silence={silence:?}");
        }
    });
}
