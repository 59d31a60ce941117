use std::net::SocketAddr;

use trackmesh_protocol::ids::{HostId, Incarnation};
use trackmesh_protocol::keys::PrivateKey;

use super::network::Network;
use crate::{EndpointConfig, MessageClass, TransportEvent};

#[test]
fn simultaneous_open_establishes_once_under_loss_and_long_delay() {
    for delay_ms in [1, 20, 130, 300] {
        let mut network = Network::new(4);
        (network.delay_us, network.loss_probability) = (delay_ms * 1000, 0.3);
        network.advance_ms(8000);
        network.loss_probability = 0.0;
        network.advance_ms(15_000);
        for node in &network.nodes {
            let events = node.link_events.iter();
            let established =
                events.filter(|(_, event)| matches!(event, TransportEvent::LinkEstablished { .. }));
            assert_eq!(established.count(), 3, "delay_ms={delay_ms}");
        }
        network.assert_pair_communicates();
    }
}

#[test]
fn wrong_key_or_session_gets_no_link() {
    let changes: [fn(&mut EndpointConfig); 2] = [
        |config| config.private_key = PrivateKey([99; 32]),
        |config| config.session = "other".into(),
    ];
    for change in changes {
        let mut network = Network::new(2);
        change(&mut network.nodes[1].config);
        network.restart_node(1);
        network.advance_ms(2000);
        assert!(network.nodes.iter().all(|node| node.link_events.is_empty()));
        let counters = network.get_counters(0);
        assert!(counters.received_datagrams > 0);
        assert_eq!(counters.rejected_datagrams, counters.received_datagrams);
    }
}

#[test]
fn unannounced_restart_reconnects_and_fences_the_old_incarnation() {
    let mut network = Network::create_connected(2);
    let old_endpoint = network.restart_node(1);
    network.advance_ms(100);
    network.introduce_peers(0);
    network.assert_pair_communicates();
    let events: Vec<_> = network.nodes[0].link_events.drain(..).map(|(_, event)| event).collect();
    assert_eq!(
        events,
        [TransportEvent::LinkEstablished { peer: HostId(1), incarnation: Incarnation(2) }]
    );

    network.nodes[1].endpoint = old_endpoint;
    network.nodes[0].messages.clear();
    network.send_message(1, 0, MessageClass::Control, vec![1]);
    network.advance_ms(4000);
    assert!(network.nodes[0].messages.is_empty());
    assert!(network.get_status(0, 1).suspected);
}

#[test]
fn removed_peer_is_rejected_until_it_is_added_again() {
    let mut network = Network::create_connected(2);
    network.nodes[0].endpoint.remove_peer(HostId(1));
    network.send_message(1, 0, MessageClass::Audio, vec![1]);
    network.advance_ms(2000);
    assert!(network.nodes[0].messages.is_empty());
    network.introduce_peers(0);
    network.advance_ms(100);
    network.assert_pair_communicates();
}

#[test]
fn replayed_datagrams_do_not_affect_a_live_link() {
    let mut network = Network::new(2);
    network.capture = Some(Vec::new());
    network.advance_ms(500);
    network.assert_pair_communicates();
    let capture = network.capture.take().unwrap();
    network.advance_ms(100);
    let now = network.get_local_time(0);
    let node = &mut network.nodes[0];
    let source = SocketAddr::from(([192, 0, 2, 200], 1));
    for datagram in capture.iter().filter(|datagram| datagram.destination == node.address) {
        node.endpoint.handle_datagram(now, source, &datagram.payload).unwrap_err();
    }
    assert_eq!(node.endpoint.poll_transmit(now, &mut Vec::new()), None);
    assert_eq!(node.endpoint.poll_event(), None);
    network.assert_pair_communicates();
}

#[test]
fn replayed_initiation_after_restart_is_not_amplified_and_establishes_nothing() {
    let mut network = Network::new(2);
    network.capture = Some(Vec::new());
    network.advance_ms(1);
    let initiation = network.capture.replace(Vec::new()).unwrap().pop().unwrap();
    network.nodes[1].paused = true;
    network.restart_node(0);
    let (now, source) = (network.get_local_time(0), SocketAddr::from(([192, 0, 2, 200], 1)));
    network.nodes[0].endpoint.handle_datagram(now, source, &initiation.payload).unwrap();
    network.advance_ms(5000);
    let replies =
        network.capture.iter().flatten().filter(|datagram| datagram.destination == source);
    assert!(
        replies.map(|datagram| datagram.payload.len()).sum::<usize>() <= initiation.payload.len()
    );
    assert!(network.nodes[0].link_events.is_empty());
}

#[test]
fn rekeying_loses_no_packet() {
    let mut network = Network::create_connected(2);
    network.step_us = 2000;
    let initial_handshakes = network.get_counters(0).completed_handshakes;
    for _ in 0..26_000 {
        network.send_message(1, 0, MessageClass::Audio, vec![1]);
        network.advance_ms(10);
    }
    network.advance_ms(50);
    assert_eq!(network.get_counters(0).completed_handshakes, initial_handshakes + 2);
    assert_eq!(network.nodes[0].messages.len(), 26_000);
    assert_eq!(network.get_counters(1).retransmitted_messages, 0);
    assert!(network.nodes.iter().all(|node| node.link_events.is_empty()));
}

#[test]
fn keys_are_discarded_if_rekeying_fails_while_data_passes() {
    let mut network = Network::create_connected(2);
    (network.step_us, network.drops_handshakes) = (2000, true);
    network.advance_ms(230_000);
    network.assert_pair_communicates();
    network.advance_ms(15_000);
    for (sender, receiver) in [(0, 1), (1, 0)] {
        network.nodes[receiver].messages.clear();
        network.send_message(sender, receiver as u32, MessageClass::Audio, vec![1]);
        network.advance_ms(1000);
        assert!(network.nodes[receiver].messages.is_empty(), "sender={sender}");
    }
    network.drops_handshakes = false;
    network.advance_ms(2000);
    network.assert_pair_communicates();
}

#[test]
fn link_follows_an_address_change() {
    let mut network = Network::create_connected(2);
    network.set_fast_heartbeats(0, 1, true);
    network.advance_ms(100);
    network.nodes[1].address.set_port(6000);
    network.wait_until(120, |network| network.get_counters(0).address_changes == 1);
    network.assert_pair_communicates();
}

#[test]
fn equal_seeds_give_equal_datagrams() {
    let [first, second] = [(); 2].map(|()| {
        let mut network = Network::new(3);
        (network.capture, network.loss_probability) = (Some(Vec::new()), 0.1);
        super::workload::run_load(&mut network, 500, |_| {});
        network.capture.unwrap()
    });
    assert!(first.len() > 100 && first == second);
}
