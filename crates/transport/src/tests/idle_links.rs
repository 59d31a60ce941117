//! One link of a session of 250 hosts.

use trackmesh_protocol::control::Peer;
use trackmesh_protocol::ids::HostId;

use super::network::Network;

const PEER_COUNT: u32 = 249;

/// The other peers have no address, so they cost no traffic.
fn create_idle_pair() -> Network {
    let mut network = Network::create_connected(2);
    for index in 0..2 {
        let (now, node) = (network.get_local_time(index), &mut network.nodes[index]);
        let public_key = node.config.private_key.derive_public_key();
        let peer = Peer { incarnation: node.config.incarnation, public_key, addresses: Vec::new() };
        (2..=PEER_COUNT).for_each(|host| node.endpoint.upsert_peer(now, HostId(host), &peer));
    }
    network.advance_ms(3000);
    network
}

#[test]
fn idle_links_take_under_90_kbps_together_and_loss_causes_no_suspicion() {
    let mut network = create_idle_pair();
    let start_bytes = network.get_counters(0).sent_ip_bytes;
    network.advance_ms(35_000);
    let link_bps = (network.get_counters(0).sent_ip_bytes - start_bytes) * 8 / 35;
    assert!(link_bps * u64::from(PEER_COUNT) < 90_000, "link_bps={link_bps}");
    network.loss_probability = 0.2;
    network.advance_ms(60_000);
    assert!(network.nodes.iter().all(|node| node.link_events.is_empty()));
}

#[test]
fn a_message_passes_an_idle_link_at_once_and_restores_the_slow_timeout() {
    for (has_message, expected_ms) in [(false, 450..=2225), (true, 450..=725)] {
        for offset_ms in [0, 600, 1200] {
            let mut network = create_idle_pair();
            network.advance_ms(offset_ms);
            if has_message {
                network.assert_pair_communicates();
            }
            network.nodes[1].paused = true;
            let elapsed_ms = network.wait_until(3000, |network| network.get_status(0, 1).suspected);
            assert!(expected_ms.contains(&elapsed_ms), "{has_message}: elapsed_ms={elapsed_ms}");
            network.nodes[1].paused = false;
            network.wait_until(200, |network| !network.get_status(0, 1).suspected);
        }
    }
}

#[test]
fn a_probe_and_fast_heartbeats_keep_their_timeouts_on_an_idle_link() {
    let mut network = create_idle_pair();
    network.nodes[1].paused = true;
    let now = network.get_local_time(0);
    network.nodes[0].endpoint.probe_peer(now, HostId(1));
    network.wait_until(110, |network| network.get_status(0, 1).suspected);

    let mut network = create_idle_pair();
    network.set_fast_heartbeats(1, 0, true);
    network.advance_ms(25);
    network.nodes[1].paused = true;
    network.wait_until(90, |network| network.get_status(0, 1).suspected);
}
