use trackmesh_protocol::ids::HostId;

use super::network::Network;
use crate::MessageClass;

/// Asserts that node 1 places the origin of a message from node 0 within `tolerance_us`.
#[track_caller]
fn assert_origin_time(network: &mut Network, pause_ms: i64, tolerance_us: i64) {
    let error_us = measure_origin_error_us(network, pause_ms);
    assert!(error_us.abs() <= tolerance_us, "error_us={error_us}");
}

/// The result is positive if the message looks too young.
fn measure_origin_error_us(network: &mut Network, pause_ms: i64) -> i64 {
    let expected = network.get_local_time(1);
    network.send_message(0, 1, MessageClass::Audio, vec![1]);
    network.nodes[1].paused = true;
    network.advance_ms(pause_ms);
    network.nodes[1].paused = false;
    network.advance_ms(300);
    let (_, message) = network.nodes[1].messages.pop().expect("the message arrived");
    message.origin_time.0 - expected.0
}

#[test]
fn offset_tracks_drift_under_jitter() {
    for drift_ppm in [-500, 0, 500] {
        let mut network = Network::new(2);
        (network.nodes[0].drift_ppm, network.jitter_us) = (drift_ppm, 2000.0);
        network.advance_ms(100_000);
        assert_origin_time(&mut network, 0, 2000);
        assert!((39..=44).contains(&network.get_status(0, 1).min_round_trip.as_millis()));
    }
}

#[test]
fn queue_in_one_direction_barely_moves_the_offset() {
    let mut network = Network::create_connected(2);
    network.nodes[0].extra_delay_us = 100_000;
    network.advance_ms(5000);
    assert_origin_time(&mut network, 0, 3500);
    assert!(network.get_status(0, 1).round_trip.as_millis() > 100);
}

#[test]
fn datagram_buffered_during_a_long_pause_keeps_its_age() {
    assert_origin_time(&mut Network::create_connected(2), 300_000, 2000);
}

#[test]
fn offset_recovers_from_a_suspend_that_stops_the_clock() {
    for suspended in [0, 1] {
        let mut network = Network::create_connected(2);
        network.nodes[suspended].paused = true;
        network.advance_ms(60_000);
        network.nodes[suspended].paused = false;
        network.nodes[suspended].clock_offset_us -= 60_000_000;
        network.advance_ms(300);
        assert_origin_time(&mut network, 0, 2000);
    }
}

#[test]
fn peer_that_restarts_behind_a_standing_queue_keeps_the_age_of_its_messages() {
    for is_removed in [false, true] {
        let mut network = Network::create_connected(2);
        network.nodes[0].extra_delay_us = 100_000;
        network.restart_node(0);
        if is_removed {
            network.nodes[1].endpoint.remove_peer(HostId(0));
            network.introduce_peers(1);
        }
        network.advance_ms(2000);
        assert_origin_time(&mut network, 0, 2000);
    }
}

/// A short queue lets the next feedback end the step's inference, and a long one does not.
#[test]
fn clock_jump_behind_a_queue_makes_no_message_look_younger() {
    for (queue_delay_us, elapsed_ms) in [(60_000, 1000), (200_000, 0), (200_000, 2000)] {
        let mut network = Network::create_connected(2);
        network.nodes[0].extra_delay_us = queue_delay_us;
        network.send_message(0, 1, MessageClass::Audio, vec![0]);
        network.advance_ms(10);
        network.nodes[0].clock_offset_us += 445_000;
        network.advance_ms(elapsed_ms);
        let error_us = measure_origin_error_us(&mut network, 0);
        assert!(error_us.abs() <= 3500, "queue_delay_us={queue_delay_us} error_us={error_us}");
    }
}

#[test]
fn longer_path_of_a_restarted_peer_counts_as_symmetric_after_ten_seconds() {
    let mut network = Network::create_connected(2);
    network.delay_us = 70_000;
    network.restart_node(0);
    network.advance_ms(11_000);
    assert_origin_time(&mut network, 0, 2000);
}

#[test]
fn standing_queue_does_not_move_the_offset() {
    for delays_us in [[200_000, 0], [0, 200_000], [60_000, 60_000], [200_000, 50_000]] {
        // Drift cannot be measured while both minimums rise.
        let max_drift_ppm = if delays_us.contains(&0) { 200 } else { 20 };
        for drift_ppm in [-max_drift_ppm, max_drift_ppm] {
            println!("delays_us={delays_us:?} drift_ppm={drift_ppm}");
            let mut network = Network::new(2);
            (network.nodes[0].drift_ppm, network.jitter_us) = (drift_ppm, 1000.0);
            network.advance_ms(5000);
            for (delays_us, check_count) in [(delays_us, 20), ([0, 0], 2)] {
                [network.nodes[0].extra_delay_us, network.nodes[1].extra_delay_us] = delays_us;
                for _ in 0..check_count {
                    network.advance_ms(20_000);
                    assert_origin_time(&mut network, 0, 6000);
                }
            }
        }
    }
}

#[test]
fn slowly_growing_delay_does_not_read_as_clock_drift() {
    let mut network = Network::create_connected(2);
    for _ in 0..200 {
        network.nodes[0].extra_delay_us += 500;
        network.advance_ms(1000);
    }
    assert_origin_time(&mut network, 0, 6000);
}

#[test]
fn slowly_growing_delay_in_any_direction_makes_no_message_look_younger() {
    const DURATION_S: i64 = 200;
    for rates_ppm in [[500, 0], [0, 500], [250, 250], [100, 0], [0, 100], [900, 100]] {
        for drift_ppm in [-90, 0, 90] {
            let mut network = Network::new(2);
            (network.nodes[0].drift_ppm, network.jitter_us) = (drift_ppm, 1000.0);
            network.advance_ms(5000);
            for _ in 0..DURATION_S {
                network.nodes[0].extra_delay_us += rates_ppm[0];
                network.nodes[1].extra_delay_us += rates_ppm[1];
                network.advance_ms(1000);
            }
            // The hidden drift and the real one add up to less than 200 ppm.
            let min_error_us = -6000 - DURATION_S * rates_ppm[1].min(200);
            let error_us = measure_origin_error_us(&mut network, 0);
            assert!(
                (min_error_us..=6000).contains(&error_us),
                "rates_ppm={rates_ppm:?} drift_ppm={drift_ppm} error_us={error_us}"
            );
            network.nodes.iter_mut().for_each(|node| node.extra_delay_us = 0);
            network.advance_ms(5000);
            assert_origin_time(&mut network, 0, 3000);
        }
    }
}

#[test]
fn clock_jump_while_the_peer_is_paused_keeps_the_age_of_buffered_messages() {
    for has_fast_heartbeats in [false, true] {
        let jumps_ms: &[i64] =
            if has_fast_heartbeats { &[0, 60, 120, 300, 5000] } else { &[0, 300, 5000] };
        for (&jump_ms, pause_ms) in jumps_ms.iter().flat_map(|jump| [(jump, 90), (jump, 500)]) {
            println!("fast={has_fast_heartbeats} jump_ms={jump_ms} pause_ms={pause_ms}");
            let mut network = Network::create_connected(2);
            network.set_fast_heartbeats(0, 1, has_fast_heartbeats);
            network.advance_ms(if has_fast_heartbeats { 500 } else { 0 });
            network.nodes[1].paused = true;
            network.advance_ms(100);
            network.nodes[0].clock_offset_us += jump_ms * 1000;
            assert_origin_time(&mut network, pause_ms, 6000);
        }
    }
}

#[test]
fn overlapping_pauses_of_both_ends_keep_the_age_of_buffered_messages() {
    let mut network = Network::create_connected(2);
    network.set_fast_heartbeats(0, 1, true);
    network.advance_ms(500);
    network.nodes.iter_mut().for_each(|node| node.paused = true);
    network.advance_ms(300);
    network.nodes[0].paused = false;
    assert_origin_time(&mut network, 100, 2000);
}
