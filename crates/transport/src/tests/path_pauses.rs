use std::ops::Range;

use rand::RngExt;

use super::estimator::{create_loaded_network, get_estimate};
use super::network::{LIMIT_BPS, Network};
use super::workload::run_load;

fn create_buffering_network(node_count: usize, seed: u64, capacity_bps: u64) -> Network {
    let mut network = create_loaded_network(node_count, seed);
    let node = &mut network.nodes[0];
    (node.capacity_bps, node.router_queue_us) = (capacity_bps, 1_000_000);
    network
}

/// Runs the load for `duration_ms`, while node 0's uplink alternately pauses and sends.
fn run_pauses(network: &mut Network, duration_ms: i64, pause_ms: Range<i64>, gap_ms: Range<i64>) {
    let end_us = network.now_us + duration_ms * 1000;
    while network.now_us < end_us {
        let [pause_ms, gap_ms] =
            [&pause_ms, &gap_ms].map(|range| network.rng.random_range(range.clone()));
        let node = &mut network.nodes[0];
        node.uplink_idle_at_us = node.uplink_idle_at_us.max(network.now_us) + pause_ms * 1000;
        run_load(network, pause_ms + gap_ms, |_| {});
    }
}

#[test]
fn consecutive_long_pauses_do_not_lower_the_estimate() {
    for (seed, node_count) in (0..).zip([2, 2, 8, 8, 8]) {
        let mut network = create_buffering_network(node_count, seed, 4 * LIMIT_BPS);
        run_pauses(&mut network, 10_000, 100..370, 2..200);
        assert_eq!(network.get_counters(0).uplink_estimate_decreases, 0, "seed={seed}");
    }
}

#[test]
fn bottleneck_is_detected_on_a_path_that_also_pauses() {
    for (pause_ms, period_ms) in [(40, 45), (90, 100), (100, 300), (300, 500)] {
        let capacity_bps = LIMIT_BPS / 3;
        let mut network = create_buffering_network(8, 0, capacity_bps);
        for _ in 0..5000 / period_ms {
            network.delivery_resumes_at_us = network.now_us + pause_ms * 1000;
            run_load(&mut network, period_ms, |_| {});
        }
        let percent = get_estimate(&network) * 100 / capacity_bps;
        assert!((50..=100).contains(&percent), "pause_ms={pause_ms} percent={percent}");
    }
}

#[test]
fn backlog_that_leaves_at_once_reverts_a_decrease_before_it_is_confirmed() {
    for seed in 0..5 {
        let mut network = create_buffering_network(8, seed, LIMIT_BPS / 5);
        for _ in 0..1000 {
            if get_estimate(&network) == LIMIT_BPS {
                run_load(&mut network, 1, |_| {});
            }
        }
        assert!(get_estimate(&network) < LIMIT_BPS / 4, "seed={seed}");
        network.nodes[0].capacity_bps = 4 * LIMIT_BPS;
        network.flush_uplink(0);
        run_load(&mut network, 250, |_| {});
        assert_eq!(get_estimate(&network), LIMIT_BPS, "seed={seed}");
    }
}
