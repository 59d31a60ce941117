//! Loss, delay and stalls that no bottleneck causes leave the estimate at the limit.

use super::*;

#[derive(Clone, Copy, Debug)]
enum Fault {
    CongestedPeer,
    Jitter,
    Loss,
    DeadPeer,
    SlowPeer,
    LongerPath,
    LocalStalls,
    StallsOfAllPeers,
    RandomStalls,
}

fn apply_fault(network: &mut Network, fault: Fault) {
    let Network { nodes, now_us, rng, .. } = network;
    match fault {
        Fault::CongestedPeer => nodes[1].downlink_delay_us = *now_us % 400_000,
        Fault::Jitter => network.jitter_us = 15_000.0,
        Fault::Loss => network.loss_probability = 0.1,
        Fault::DeadPeer => nodes[1].paused = true,
        Fault::SlowPeer => nodes[1].paused = *now_us % 200_000 > 0,
        Fault::LongerPath => nodes[0].extra_delay_us = 60_000,
        Fault::LocalStalls => nodes[0].paused = *now_us % 500_000 < 90_000,
        Fault::StallsOfAllPeers => {
            nodes[1..].iter_mut().for_each(|node| node.paused = *now_us % 400_000 < 150_000);
        }
        Fault::RandomStalls => {
            for node in nodes {
                node.paused ^= rng.random_bool(if node.paused { 0.03 } else { 0.01 });
            }
        }
    }
}

#[test]
fn faults_other_than_congestion_leave_the_estimate_unchanged() {
    use Fault::*;
    let peer_faults = [CongestedPeer, DeadPeer, SlowPeer, StallsOfAllPeers];
    let faults =
        [Jitter, Loss, LongerPath, LocalStalls, RandomStalls].into_iter().chain(peer_faults);
    let cases = Vec::from_iter(faults.flat_map(|fault| [(fault, 4), (fault, 16)]));
    assert_failure_rates(&cases, 3, |&(fault, node_count), seed| {
        let mut network = create_loaded_network(node_count, seed);
        run_load(&mut network, 8000, |network| apply_fault(network, fault));
        ensure_no_decrease(&network)
    });
}

#[test]
fn decrease_for_heavy_random_loss_is_reverted() {
    assert_failure_rates(&[0.25], 4, |&loss_probability, seed| {
        let mut network = create_loaded_network(16, seed);
        network.loss_probability = loss_probability;
        ensure!(measure_reduced_ms(&mut network, 20_000, LIMIT_BPS) <= 1000);
        Ok(())
    });
}

#[test]
fn repeated_network_stalls_do_not_lower_the_estimate() {
    let cases = [(2, 200), (4, 200), (4, 300), (4, 700), (8, 200), (8, 300)];
    assert_failure_rates(&cases, 5, |&(node_count, period_ms), seed| {
        let mut network = create_loaded_network(node_count, seed);
        for node in &mut network.nodes {
            (node.capacity_bps, node.router_queue_us) = (4 * LIMIT_BPS, 1_000_000);
        }
        for _ in 0..20 {
            let end_us = network.now_us + network.rng.random_range(100_000..160_000);
            network.nodes.iter_mut().for_each(|node| node.uplink_idle_at_us = end_us);
            run_load(&mut network, period_ms, |_| {});
        }
        ensure_no_decrease(&network)
    });
}

/// Stops node 0 for `duration_ms`. Its uplink stops 3 ms earlier, so it holds some packets.
fn stall_machine(network: &mut Network, duration_ms: i64) {
    let node = &mut network.nodes[0];
    node.uplink_idle_at_us = node.uplink_idle_at_us.max(network.now_us) + (duration_ms + 3) * 1000;
    run_load(network, 3, |_| {});
    network.nodes[0].paused = true;
    network.advance_ms(duration_ms);
    network.nodes[0].paused = false;
}

#[test]
fn stalls_of_the_whole_machine_do_not_lower_the_estimate() {
    assert_failure_rates(&[2, 4, 8], 5, |&node_count, seed| {
        let mut network = create_loaded_network(node_count, seed);
        network.nodes[0].router_queue_us = 1_000_000;
        for _ in 0..60 {
            let duration_ms = network.rng.random_range(45..160);
            stall_machine(&mut network, duration_ms);
            let gap_ms = network.rng.random_range(2..80);
            run_load(&mut network, gap_ms, |_| {});
        }
        ensure_no_decrease(&network)
    });
}

#[test]
fn loss_that_ends_before_the_verdict_leaves_the_estimate_unchanged() {
    assert_failure_rates(&[0.45], 4, |&burst_loss_probability, seed| {
        let mut network = create_loaded_network(7, seed);
        for _ in 0..20 {
            for (loss_probability, duration_ms) in [(burst_loss_probability, 430), (0.0, 2013)] {
                network.loss_probability = loss_probability;
                run_load(&mut network, duration_ms, |_| {});
            }
        }
        ensure_no_decrease(&network)
    });
}

#[test]
fn loss_at_the_only_remote_peer_leaves_the_estimate_unchanged() {
    assert_failure_rates(&[0.2], 8, |&loss_probability, seed| {
        let mut network = create_lan_with_one_remote_peer(seed);
        network.loss_probability = loss_probability;
        run_load(&mut network, 10_000, |_| {});
        ensure_no_decrease(&network)
    });
}
