use super::network::Network;
use super::workload::run_load;
use crate::{MAX_MEDIA_MESSAGE_BYTES, MessageClass};

/// Node 0 supplies node 1 over a round trip of 100 ms.
fn create_long_link() -> Network {
    let mut network = Network::new(2);
    network.delay_us = 50_000;
    network.set_fast_heartbeats(0, 1, true);
    network.advance_ms(2000);
    network
}

fn has_received(network: &Network, marker: u8) -> bool {
    network.nodes[1].messages.iter().any(|(_, message)| message.body[0] == marker)
}

/// Sends a full datagram, and then starts a burst of `loss_count` losses.
fn send_fragment(network: &mut Network, marker: u8, loss_count: u32) {
    network.send_message(0, 1, MessageClass::Video, vec![marker; MAX_MEDIA_MESSAGE_BYTES]);
    network.advance_ms(1);
    network.loss_bursts.insert((0, 1), loss_count);
}

#[test]
fn long_burst_on_an_audio_link_interrupts_it_for_at_most_200_ms() {
    for loss_count in 1..=20 {
        let mut network = create_long_link();
        for marker in 0..30 {
            network.send_message(0, 1, MessageClass::Audio, vec![marker; 160]);
            network.advance_ms(20);
            network.loss_bursts.entry((0, 1)).or_insert(loss_count);
        }
        let mut released_at_us = network.nodes[1].messages[0].0;
        for marker in 0..25 {
            let mut messages = network.nodes[1].messages.iter();
            let (time_us, _) = messages.find(|(_, message)| message.body[0] == marker).unwrap();
            let gap_us = time_us - released_at_us;
            assert!(gap_us <= 200_000, "loss_count={loss_count}: marker={marker} gap_us={gap_us}");
            released_at_us = released_at_us.max(*time_us);
        }
    }
}

#[test]
fn lost_end_of_a_frame_does_not_wait_for_a_heartbeat() {
    let mut network = create_long_link();
    send_fragment(&mut network, 0, 4);
    network.send_message(0, 1, MessageClass::Video, vec![1]);
    network.wait_until(170, |network| has_received(network, 1));
}

#[test]
fn one_silence_report_recovers_a_lost_end_that_was_sent_over_5_ms() {
    let mut network = create_long_link();
    for marker in 0..6 {
        send_fragment(&mut network, marker, 5 - u32::from(marker));
    }
    network.wait_until(162, |network| (1..6).all(|marker| has_received(network, marker)));
}

#[test]
fn long_burst_at_the_start_of_fast_heartbeats_costs_under_50_ms_of_detection() {
    let mut network = create_long_link();
    network.set_fast_heartbeats(0, 1, false);
    network.advance_ms(1000);
    network.loss_bursts.insert((0, 1), 9);
    network.set_fast_heartbeats(0, 1, true);
    network.send_message(0, 1, MessageClass::Audio, vec![0; 160]);
    network.wait_until(200, |network| has_received(network, 0));
}

#[test]
fn lost_control_message_does_not_wait_for_the_end_of_its_burst() {
    let mut network = create_long_link();
    network.loss_bursts.insert((0, 1), 6);
    network.send_message(0, 1, MessageClass::Control, vec![0; 100]);
    network.wait_until(190, |network| has_received(network, 0));
}

#[test]
fn lost_nacks_cost_6_ms_each() {
    let mut network = create_long_link();
    for (marker, loss_count) in [(0, 1), (1, 0), (2, 0)] {
        send_fragment(&mut network, marker, loss_count);
    }
    network.advance_ms(48);
    network.loss_bursts.insert((1, 0), 7);
    network.wait_until(146, |network| has_received(network, 1));
}

#[test]
fn lost_retransmission_costs_no_second_round_trip() {
    let mut network = create_long_link();
    for (marker, loss_count) in [(0, 1), (1, 0), (2, 0)] {
        send_fragment(&mut network, marker, loss_count);
    }
    network.advance_ms(95);
    network.cuts.insert((0, 1));
    network.wait_until(10, |network| network.get_counters(0).retransmitted_messages == 1);
    network.cuts.clear();
    network.wait_until(80, |network| has_received(network, 1));
}

#[test]
fn paused_sender_and_lossless_link_cause_no_copy() {
    let mut network = create_long_link();
    for pause_ms in (5..100).step_by(7) {
        run_load(&mut network, 300, |_| {});
        network.nodes[0].paused = true;
        network.advance_ms(pause_ms);
        network.nodes[0].paused = false;
    }
    assert_eq!(network.get_counters(0).speculative_copies, 0);
}

#[test]
fn slow_sender_gets_few_silence_reports() {
    let mut network = create_long_link();
    for _ in 0..1000 {
        send_fragment(&mut network, 0, 0);
        network.advance_ms(19);
    }
    let datagram_count = network.get_counters(1).sent_datagrams;
    assert!(datagram_count < 200, "datagram_count={datagram_count}");
}

#[test]
fn delay_spikes_cause_a_bounded_share_of_copies() {
    let mut network = create_long_link();
    for time_ms in 0..10_000 {
        // The path holds all datagrams for 25 ms of every 100.
        network.nodes[0].extra_delay_us = (25 - time_ms % 100).max(0) * 1000;
        send_fragment(&mut network, 0, 0);
    }
    let copy_count = network.get_counters(0).speculative_copies;
    assert!((1..=350).contains(&copy_count), "copy_count={copy_count}");
}
