//! A path that holds its packets and then releases them is no bottleneck, and hides none.

use super::*;

fn create_buffering_network(node_count: usize, seed: u64, capacity_bps: u64) -> Network {
    let mut network = create_loaded_network(node_count, seed);
    set_uplink(&mut network, capacity_bps, 1_000_000);
    network
}

#[test]
fn consecutive_long_pauses_do_not_lower_the_estimate() {
    assert_failure_rates(&[2, 8], 8, |&node_count, seed| {
        let mut network = create_buffering_network(node_count, seed, 4 * LIMIT_BPS);
        let end_us = network.now_us + 10_000_000;
        while network.now_us < end_us {
            let [pause_ms, gap_ms] =
                [100..370, 2..200].map(|range| network.rng.random_range(range));
            let node = &mut network.nodes[0];
            node.uplink_idle_at_us = node.uplink_idle_at_us.max(network.now_us) + pause_ms * 1000;
            run_load(&mut network, pause_ms + gap_ms, |_| {});
        }
        ensure_no_decrease(&network)
    });
}

#[test]
fn bottleneck_is_detected_on_a_path_that_also_pauses() {
    let cases = [(40, 45), (90, 100), (100, 300), (300, 500)];
    assert_failure_rates(&cases, 5, |&(pause_ms, period_ms), seed| {
        let capacity_bps = LIMIT_BPS / 3;
        let mut network = create_buffering_network(8, seed, capacity_bps);
        for _ in 0..5000 / period_ms {
            network.delivery_resumes_at_us = network.now_us + pause_ms * 1000;
            run_load(&mut network, period_ms, |_| {});
        }
        let percent = get_estimate(&network) * 100 / capacity_bps;
        ensure!((50..=100).contains(&percent), "percent={percent}");
        Ok(())
    });
}

#[test]
fn backlog_that_leaves_at_once_reverts_a_decrease_before_it_is_confirmed() {
    assert_failure_rates(&[8], 10, |&node_count, seed| {
        let mut network = create_buffering_network(node_count, seed, LIMIT_BPS / 5);
        run_until_decrease(&mut network, 1000);
        ensure!(get_estimate(&network) < LIMIT_BPS / 4);
        network.nodes[0].capacity_bps = 4 * LIMIT_BPS;
        network.flush_uplink(0);
        run_load(&mut network, 250, |_| {});
        ensure!(get_estimate(&network) == LIMIT_BPS);
        Ok(())
    });
}
