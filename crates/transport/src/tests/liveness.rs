use trackmesh_protocol::ids::HostId;

use super::network::Network;

/// Node 0 promises fast heartbeats to node 1.
fn create_supplied_pair() -> Network {
    let mut network = Network::create_connected(2);
    network.set_fast_heartbeats(0, 1, true);
    network.advance_ms(500);
    network
}

fn is_recovered(network: &Network) -> bool {
    !network.get_status(0, 1).suspected && !network.get_status(1, 0).suspected
}

#[test]
fn timeout_depends_on_the_heartbeat_promise() {
    for (paused, observer, expected_ms) in [(0, 1, 60..=90), (1, 0, 450..=725)] {
        let mut network = create_supplied_pair();
        network.nodes[paused].paused = true;
        let elapsed_ms = network
            .wait_until(1000, |network| network.get_status(observer, paused as u32).suspected);
        assert!(expected_ms.contains(&elapsed_ms), "paused={paused}: elapsed_ms={elapsed_ms}");
    }
}

#[test]
fn one_way_cut_is_detected_at_both_ends_and_recovers() {
    for (cut, timeout_ms) in [((0, 1), 220), ((1, 0), 850)] {
        let mut network = create_supplied_pair();
        network.cuts.insert(cut);
        network.wait_until(timeout_ms, |network| {
            network.get_status(0, 1).suspected && network.get_status(1, 0).suspected
        });
        network.advance_ms(30_000);
        network.cuts.clear();
        network.wait_until(200, is_recovered);
        network.assert_pair_communicates();
        assert!(network.nodes.iter().all(|node| node.link_events.len() == 2));
    }
}

#[test]
fn paused_host_suspects_nobody_and_recovers() {
    for pause_ms in [50, 150, 900, 180_000] {
        let mut network = create_supplied_pair();
        network.set_fast_heartbeats(1, 0, true);
        network.advance_ms(100);
        network.nodes[1].paused = true;
        network.advance_ms(pause_ms);
        network.nodes[1].paused = false;
        // The driver runs the timer before it reads the socket.
        let now = network.get_local_time(1);
        network.nodes[1].endpoint.handle_timeout(now);
        network.advance_ms(200);
        assert!(is_recovered(&network), "pause_ms={pause_ms}");
        assert_eq!(network.nodes[1].link_events, [], "pause_ms={pause_ms}");
    }
}

#[test]
fn stall_of_all_hosts_causes_no_suspicion() {
    let mut network = create_supplied_pair();
    for pause_ms in (20..400).step_by(7) {
        network.now_us += pause_ms * 1000;
        network.advance_ms(301);
    }
    assert!(network.nodes.iter().all(|node| node.link_events.is_empty()));
}

#[test]
fn probe_suspects_only_an_unresponsive_peer() {
    let mut network = Network::create_connected(3);
    network.nodes[2].paused = true;
    let now = network.get_local_time(0);
    for peer in [1, 2] {
        network.nodes[0].endpoint.probe_peer(now, HostId(peer));
    }
    network.wait_until(105, |network| network.get_status(0, 2).suspected);
    network.advance_ms(500);
    assert_eq!(network.get_counters(0).suspicions, 1);
}

#[test]
fn end_of_fast_heartbeats_survives_a_lost_datagram() {
    let mut network = create_supplied_pair();
    network.set_fast_heartbeats(0, 1, false);
    network.cuts.insert((0, 1));
    network.advance_ms(25);
    network.cuts.clear();
    network.advance_ms(2000);
    assert!(!network.get_status(1, 0).fast_heartbeats);
    assert_eq!(network.nodes[1].link_events, []);
}

#[test]
fn timeout_adapts_to_loss_and_jitter() {
    let mut network = create_supplied_pair();
    (network.loss_probability, network.jitter_us) = (0.1, 8000.0);
    network.advance_ms(60_000);
    assert_eq!(network.get_counters(0).suspicions, 0);
    let suspicions = network.get_counters(1).suspicions;
    println!("suspicions={suspicions}");
    assert!(suspicions <= 6, "suspicions={suspicions}");
}

#[test]
fn lasting_heavy_jitter_causes_few_suspicions_and_a_failure_is_still_detected() {
    let mut network = super::estimator::create_loaded_network(8, 0);
    (network.jitter_us, network.keeps_order) = (30_000.0, true);
    super::workload::run_load(&mut network, 5000, |_| {});
    let count_suspicions =
        |network: &Network| (1..8).map(|index| network.get_counters(index).suspicions).sum::<u64>();
    let initial_count = count_suspicions(&network);
    super::workload::run_load(&mut network, 10_000, |_| {});
    let suspicion_count = count_suspicions(&network) - initial_count;
    assert!(suspicion_count <= 10, "suspicion_count={suspicion_count}");
    network.nodes[0].paused = true;
    network.wait_until(600, |network| (1..8).all(|index| network.get_status(index, 0).suspected));
}
