use std::collections::BTreeSet;

use super::network::Network;
use super::workload::run_load;
use crate::{MAX_CONTROL_MESSAGE_BYTES, MAX_MEDIA_MESSAGE_BYTES, MessageClass};

#[test]
fn media_survives_loss_in_both_directions() {
    let mut network = Network::create_connected(2);
    (network.loss_probability, network.jitter_us) = (0.05, 1000.0);
    for index in 0..5000_u32 {
        network.send_message(0, 1, MessageClass::Video, index.to_be_bytes().repeat(250));
        network.advance_ms(1);
    }
    let loss_permille = network.get_status(0, 1).loss_permille;
    assert!((25..=75).contains(&loss_permille), "loss_permille={loss_permille}");
    network.advance_ms(400);
    let bodies: BTreeSet<_> =
        network.nodes[1].messages.iter().map(|(_, message)| &message.body[..]).collect();
    assert_eq!(bodies.len(), 5000);
}

#[test]
fn the_inbound_loss_of_a_link_that_becomes_idle_is_forgotten_within_20_seconds() {
    let mut network = Network::create_connected(2);
    (network.loss_probability, network.jitter_us) = (0.1, 1000.0);
    for _ in 0..2000 {
        network.send_message(0, 1, MessageClass::Video, vec![0; 1000]);
        network.advance_ms(1);
    }
    let loss = network.get_status(1, 0).inbound_loss;
    assert!((80..=120).contains(&loss.compute_permille()), "loss={loss:?}");
    network.loss_probability = 0.0;
    network.advance_ms(21_000);
    assert_eq!(network.get_status(1, 0).inbound_loss.lost_count, 0);

    network.cuts.insert((0, 1));
    network.advance_ms(3000);
    network.cuts.clear();
    network.advance_ms(1000);
    assert_eq!(network.get_status(1, 0).inbound_loss.lost_count, 0, "an outage counts as loss");
}

#[test]
fn control_messages_of_any_size_survive_loss_and_an_outage() {
    let mut network = Network::create_connected(2);
    network.loss_probability = 0.2;
    for length in [0, 1, 1194, 1195, 30_000, MAX_CONTROL_MESSAGE_BYTES] {
        let body: Vec<u8> = (0..length).map(|index| (index % 251) as u8).collect();
        network.send_message(0, 1, MessageClass::Control, body.clone());
        network.advance_ms(3);
        network.cuts.extend([(0, 1), (1, 0)]);
        network.advance_ms(2500);
        network.cuts.clear();
        network.advance_ms(2000);
        let (_, message) = network.nodes[1].messages.pop().expect("the message arrived");
        assert!(message.body == body, "length={length}");
    }
}

#[test]
fn heartbeat_reveals_tail_loss_and_a_lost_nack_is_repeated() {
    let mut network = Network::create_connected(2);
    network.cuts.extend([(0, 1), (1, 0)]);
    network.send_message(0, 1, MessageClass::Audio, vec![1]);
    network.advance_ms(1);
    network.cuts.remove(&(0, 1));
    network.wait_until(50, |network| network.get_counters(1).sent_nacks == 1);
    network.cuts.clear();
    network.wait_until(55, |network| !network.nodes[1].messages.is_empty());
    assert!(network.nodes[1].messages[0].1.retransmitted);
    network.advance_ms(1000);
    assert_eq!(network.nodes[1].messages.len(), 1);
}

#[test]
fn reordering_causes_few_retransmissions() {
    let mut network = Network::create_connected(2);
    network.jitter_us = 2000.0;
    run_load(&mut network, 5000, |_| {});
    let counters = network.get_counters(0);
    println!("{counters:?}");
    assert!(counters.retransmitted_messages * 200 < counters.sent_datagrams);
}

#[test]
fn retransmissions_are_a_bounded_share_of_the_traffic() {
    let mut network = Network::create_connected(2);
    network.loss_probability = 0.5;
    run_load(&mut network, 5000, |_| {});
    let counters = network.get_counters(0);
    assert!(counters.suppressed_retransmissions > 0, "{counters:?}");
    assert!(counters.retransmitted_messages * 3 < counters.sent_datagrams, "{counters:?}");
}

#[test]
fn silent_peer_causes_no_retransmission() {
    let mut network = Network::create_connected(2);
    network.nodes[1].paused = true;
    run_load(&mut network, 2000, |_| {});
    assert_eq!(network.get_counters(0).retransmitted_messages, 0);
}

#[test]
fn advisory_message_is_packed_with_the_next_message() {
    let mut network = Network::create_connected(2);
    network.send_message(0, 1, MessageClass::Audio, vec![1]);
    network.advance_ms(1);
    let initial_datagrams = network.get_counters(0).sent_datagrams;
    for class in [MessageClass::Advisory, MessageClass::Audio] {
        network.send_message(0, 1, class, vec![2]);
        network.advance_ms(21);
    }
    assert_eq!(network.get_counters(0).sent_datagrams, initial_datagrams + 1);
    assert_eq!(network.nodes[1].messages.len(), 3);
}

#[test]
fn oversized_and_unroutable_messages_are_counted() {
    let mut network = Network::create_connected(2);
    network.send_message(0, 1, MessageClass::Video, vec![0; MAX_MEDIA_MESSAGE_BYTES + 1]);
    network.send_message(0, 1, MessageClass::Control, vec![0; MAX_CONTROL_MESSAGE_BYTES + 1]);
    network.send_message(0, 9, MessageClass::Audio, vec![0]);
    network.advance_ms(100);
    assert_eq!(network.get_counters(0).rejected_messages, 3);
    assert!(network.nodes[1].messages.is_empty());
}
