use anyhow::ensure;
use rand::RngExt;
use trackmesh_test_support::assert_failure_rates;

use super::network::Network;
use super::workload::run_load;
use crate::{Endpoint, MAX_MEDIA_MESSAGE_BYTES, MessageClass};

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

fn assert_load_meets_no_black_hole(network: &mut Network) {
    run_load(network, 5000, |network| {
        let now = network.get_local_time(0);
        for peer in 1..4 {
            let silence = now - network.get_status(0, peer).last_contact_at;
            assert!(silence.as_secs() < 1, "peer={peer}: silence={silence:?}");
        }
    });
}

#[test]
fn heavy_random_loss_is_no_black_hole() {
    let mut network = Network::create_connected(4);
    network.loss_probability = 0.3;
    assert_load_meets_no_black_hole(&mut network);
}

fn create_black_hole_host(seed: u64) -> Network {
    let mut network = Network::new(8);
    network.set_seed(seed);
    network.delay_us = 45_000;
    network.advance_ms(1000 + 7 * (seed % 30) as i64);
    send_video(&mut network, &[1], 300);
    network.black_holes.extend((1..8).map(|peer| (0, peer)));
    network
}

fn is_suspected_by_all_peers(network: &Network) -> bool {
    (1..8).all(|peer| get_suspicions(network, peer) == [true; 2])
}

#[test]
fn detection_continues_after_the_media_has_left_the_link() {
    let mut network = create_black_hole_host(0);
    send_video(&mut network, &[1], 210);
    network.wait_until(700, is_suspected_by_all_peers);
}

#[test]
fn delay_spikes_and_reordering_do_not_stop_the_detection() {
    assert_failure_rates(&[20_000], 30, |&spike_us, seed| {
        let mut network = create_black_hole_host(seed);
        network.jitter_us = 2000.0;
        for _ in 0..36 {
            network.nodes[0].extra_delay_us =
                if network.rng.random_bool(0.2) { spike_us } else { 0 };
            send_video(&mut network, &[1], 30);
        }
        ensure!(is_suspected_by_all_peers(&network));
        Ok(())
    });
}

#[test]
fn lost_packets_below_the_full_size_start_the_detection() {
    let mut network = create_black_hole_host(0);
    for _ in 0..30 {
        network.send_message(0, 2, MessageClass::Video, vec![0; 1100]);
        network.advance_ms(33);
    }
    assert!(is_suspected_by_all_peers(&network));
}

#[test]
fn standing_delay_does_not_hide_a_black_hole() {
    let mut network = create_black_hole_host(0);
    network.nodes[0].extra_delay_us = 40_000;
    send_video(&mut network, &[1], 1000);
    assert!(is_suspected_by_all_peers(&network));
}

#[test]
fn one_delayed_report_of_a_loss_starts_the_detection() {
    let mut network = create_black_hole_host(0);
    network.advance_ms(500);
    network.nodes[0].extra_delay_us = 25_000;
    network.advance_ms(500);
    send_video(&mut network, &[1], 30);
    network.wait_until(1000, is_suspected_by_all_peers);
}

#[test]
fn overflowing_queue_is_no_black_hole() {
    for capacity_bps in [1_000_000, 2_000_000, 8_000_000] {
        let mut network = Network::create_connected(4);
        network.nodes[0].capacity_bps = capacity_bps;
        assert_load_meets_no_black_hole(&mut network);
    }
}

#[test]
fn connection_does_not_return_to_the_address_of_a_black_hole() {
    let mut network = super::estimator::create_loaded_network(2, 0);
    let (peer, blocked_address) = (network.nodes[1].config.host, network.nodes[1].address);
    network.black_holes.insert((0, 1));
    super::workload::run_load(&mut network, 2000, |_| {});
    for address in [([192, 0, 2, 99], 5000).into(), blocked_address] {
        network.nodes[1].address = address;
        network.advance_ms(400);
        assert_eq!(network.nodes[0].endpoint.get_black_hole_address(peer), Some(blocked_address));
        assert_eq!(network.get_counters(0).address_changes, 1);
    }
}

#[test]
fn black_holes_on_many_links_use_a_small_share_of_a_low_uplink_limit() {
    let mut network = Network::new(14);
    let node = &mut network.nodes[0];
    node.config.uplink_limit_bps = Some(800_000);
    node.endpoint = Endpoint::new(node.config.clone(), node.to_local_time(0));
    network.introduce_peers(0);
    network.advance_ms(2000);
    network.black_holes.extend((1..14).map(|peer| (0, peer)));
    send_video(&mut network, &[1], 5000);
    network.set_fast_heartbeats(0, 1, false);
    assert!((1..14).all(|peer| get_suspicions(&network, peer) == [true; 2]));
    let initial_bytes = network.get_counters(0).sent_ip_bytes;
    network.advance_ms(10_000);
    let rate_bps = (network.get_counters(0).sent_ip_bytes - initial_bytes) * 8 / 10;
    assert!(rate_bps <= 160_000, "rate_bps={rate_bps}");
    network.black_holes.clear();
    network.wait_until(3000, |network| {
        (1..14).all(|peer| get_suspicions(network, peer) == [false; 2])
    });
}

/// Returns the time until node 0 suspects all 10 of its links, once they drop full packets.
fn measure_detection_ms(uplink_limit_bps: u64) -> i64 {
    let mut network = Network::new(11);
    let node = &mut network.nodes[0];
    node.config.uplink_limit_bps = Some(uplink_limit_bps);
    node.endpoint = Endpoint::new(node.config.clone(), node.to_local_time(0));
    network.introduce_peers(0);
    network.advance_ms(2000);
    send_video(&mut network, &[1], 300);
    network.black_holes.extend((1..11).map(|peer| (0, peer)));
    let mut steps = (1..=100).map(|step| 30 * step);
    let is_detected = |_: &i64| {
        send_video(&mut network, &[1], 30);
        (1..11).all(|peer| network.get_status(0, peer).suspected)
    };
    steps.find(is_detected).expect("the black hole is detected within 3 s")
}

/// A tunnel opens only after this detection.
#[test]
#[should_panic(expected = "a low limit delays the detection")]
fn known_issue_a_black_hole_at_a_low_uplink_limit_freezes_video_for_seconds() {
    let [low_ms, high_ms] = [800_000, 25_000_000].map(measure_detection_ms);
    assert!(
        low_ms <= high_ms + 200,
        "a low limit delays the detection: low_ms={low_ms} high_ms={high_ms}"
    );
}

#[test]
#[should_panic(expected = "the link counts as working")]
fn known_issue_a_rate_limit_that_passes_few_full_packets_is_no_black_hole() {
    let mut network = Network::create_connected(2);
    let mut working_count = 0;
    for index in 0..330 {
        // The path passes one full packet in each 330 ms.
        network.black_holes.clear();
        network.black_holes.extend((index % 11 != 0).then_some((0, 1)));
        send_video(&mut network, &[1], 30);
        working_count += usize::from(index >= 66 && !network.get_status(0, 1).suspected);
    }
    assert_eq!(working_count, 0, "the link counts as working, so no tunnel replaces it");
}
