//! A bottleneck lowers the estimate to its capacity, and the router's queue drains.

use super::*;

#[test]
fn capacity_drop_is_detected_and_the_router_queue_drains() {
    assert_failure_rates(&[2, 4, 16], 6, |&node_count, seed| {
        let mut network = create_loaded_network(node_count, seed);
        let capacity_bps = LIMIT_BPS / 3;
        network.nodes[0].capacity_bps = capacity_bps;
        let detection_ms = 1000 - measure_reduced_ms(&mut network, 1000, LIMIT_BPS);
        let first_percent = get_estimate(&network) * 100 / capacity_bps;
        let (median_ms, max_ms) = measure_router_queue(&mut network, 8000, 0);
        let final_percent = get_estimate(&network) * 100 / capacity_bps;
        ensure!(detection_ms <= 200);
        ensure!((75..=100).contains(&first_percent), "first_percent={first_percent}");
        ensure!((80..=100).contains(&final_percent), "final_percent={final_percent}");
        ensure!(median_ms <= 10 && max_ms <= 60, "median_ms={median_ms} max_ms={max_ms}");
        Ok(())
    });
}

#[test]
fn a_long_router_queue_drains_within_1300_ms_and_stays_short() {
    assert_failure_rates(&[4, 16], 6, |&node_count, seed| {
        let mut network = create_loaded_network(node_count, seed);
        set_uplink(&mut network, LIMIT_BPS / 6, 1_000_000);
        run_load(&mut network, 1300, |_| {});
        let (_, max_ms) = measure_router_queue(&mut network, 3000, 0);
        ensure!(max_ms <= 100, "max_ms={max_ms}");
        Ok(())
    });
}

/// Returns the results of `measure_router_queue` beside 6 Mbps of cross traffic, and the estimate.
fn measure_cross_traffic(seed: u64, duration_ms: i64) -> (i64, i64, u64) {
    let mut network = create_loaded_network(16, seed);
    network.nodes[0].capacity_bps = 18_000_000;
    let (median_ms, max_ms) = measure_router_queue(&mut network, duration_ms, 750);
    (median_ms, max_ms, get_estimate(&network))
}

#[test]
fn paced_cross_traffic_meets_no_full_queue() {
    assert_failure_rates(&["maximum", "median"], 15, |&statistic, seed| {
        let (median_ms, max_ms, estimate_bps) = measure_cross_traffic(seed, 10_000);
        if statistic == "median" {
            ensure!(median_ms <= 20);
        } else {
            ensure!(max_ms < 90);
            ensure!(
                (9_000_000..=12_500_000).contains(&estimate_bps),
                "estimate_bps={estimate_bps}"
            );
        }
        Ok(())
    });
}

#[test]
fn probes_beside_cross_traffic_overload_the_uplink_only_once() {
    assert_failure_rates(&[20_000], 8, |&duration_ms, seed| {
        let (median_ms, max_ms, _) = measure_cross_traffic(seed, duration_ms);
        ensure!(median_ms <= 10 && max_ms < 90, "median_ms={median_ms} max_ms={max_ms}");
        Ok(())
    });
}

#[test]
fn bottleneck_with_a_shallow_queue_is_detected_from_loss() {
    let cases = [(2, 5000), (16, 5000), (16, 20_000)];
    assert_failure_rates(&cases, 4, |&(node_count, router_queue_us), seed| {
        let mut network = create_loaded_network(node_count, seed);
        set_uplink(&mut network, 8_000_000, router_queue_us);
        run_load(&mut network, 1000, |_| {});
        let estimates = sample_estimates(&mut network, 20_000);
        let (min_bps, max_bps) = (estimates[0], estimates[estimates.len() - 1]);
        ensure!(
            min_bps >= 6_000_000 && max_bps <= 8_400_000,
            "min_bps={min_bps} max_bps={max_bps}"
        );
        Ok(())
    });
}

#[test]
fn capacity_drop_is_detected_between_local_stalls() {
    assert_failure_rates(&[(30, 70), (90, 180)], 10, |&(stall_ms, gap_ms), seed| {
        let mut network = create_loaded_network(8, seed);
        network.nodes[0].capacity_bps = LIMIT_BPS / 4;
        for _ in 0..600 / (stall_ms + gap_ms) {
            network.nodes[0].paused = true;
            network.advance_ms(stall_ms);
            network.nodes[0].paused = false;
            run_load(&mut network, gap_ms, |_| {});
        }
        let percent = get_estimate(&network) * 100 / (LIMIT_BPS / 4);
        ensure!((60..=100).contains(&percent), "percent={percent}");
        Ok(())
    });
}

#[test]
fn only_a_lasting_decrease_is_confirmed() {
    assert_failure_rates(
        &[(400, false), (1500, true)],
        10,
        |&(duration_ms, is_confirmed), seed| {
            let mut network = create_loaded_network(8, seed);
            let (mut min_bps, mut min_confirmed_bps) = (LIMIT_BPS, LIMIT_BPS);
            for (capacity_bps, duration_ms) in [(LIMIT_BPS / 4, duration_ms), (LIMIT_BPS, 1000)] {
                network.nodes[0].capacity_bps = capacity_bps;
                run_load(&mut network, duration_ms, |network| {
                    min_bps = min_bps.min(get_estimate(network));
                    let confirmed_bps = network.nodes[0].endpoint.confirmed_uplink_estimate_bps();
                    min_confirmed_bps = min_confirmed_bps.min(confirmed_bps);
                });
            }
            ensure!(min_bps < LIMIT_BPS / 3);
            ensure!((min_confirmed_bps < LIMIT_BPS) == is_confirmed);
            ensure!(is_confirmed || get_estimate(&network) == LIMIT_BPS);
            Ok(())
        },
    );
}

#[test]
fn lan_peer_does_not_hide_a_capacity_drop() {
    assert_failure_rates(&[100_000, 600_000], 5, |&router_queue_us, seed| {
        let mut network = Network::new(12);
        network.set_seed(seed);
        network.lan_nodes = [0, 11].into();
        network.advance_ms(1000);
        network.nodes[0].endpoint.set_lan_peers(&[HostId(11)]);
        run_load(&mut network, 1000, |_| {});
        set_uplink(&mut network, 14_000_000, router_queue_us);
        run_load(&mut network, 1000, |_| {});
        let (median_ms, max_ms) = measure_router_queue(&mut network, 8000, 0);
        ensure!(median_ms <= 10 && max_ms <= 60, "median_ms={median_ms} max_ms={max_ms}");
        let estimate_bps = get_estimate(&network);
        ensure!((11_000_000..=14_000_000).contains(&estimate_bps), "estimate_bps={estimate_bps}");
        Ok(())
    });
}

fn check_bottleneck_of_one_remote_peer(&router_queue_us: &i64, seed: u64) -> Result<()> {
    let mut network = create_lan_with_one_remote_peer(seed);
    set_uplink(&mut network, 3_000_000, router_queue_us);
    let median_bps = sample_estimates(&mut network, 6000)[3000];
    ensure!(median_bps < LIMIT_BPS / 2, "the bottleneck is undetected: median_bps={median_bps}");
    Ok(())
}

#[test]
fn lan_with_one_remote_peer_detects_a_bottleneck_with_a_deep_queue() {
    assert_failure_rates(&[600_000], 5, check_bottleneck_of_one_remote_peer);
}

#[test]
fn lan_with_one_remote_peer_detects_a_bottleneck_with_a_shallow_queue() {
    assert_failure_rates(&[5000], 5, check_bottleneck_of_one_remote_peer);
}

#[test]
fn estimate_behind_a_token_bucket_settles_at_the_sustained_rate() {
    let shapers = [(80_000, 100_000), (240_000, 100_000), (240_000, 3000), (1_600_000, 100_000)];
    assert_failure_rates(&shapers, 6, |&(bucket_us, router_queue_us), seed| {
        let mut network = create_loaded_network([3, 4, 8][seed as usize % 3], seed);
        set_uplink(&mut network, 5_000_000, router_queue_us);
        network.nodes[0].bucket_us = bucket_us;
        run_load(&mut network, 30_000, |_| {});
        let estimates = sample_estimates(&mut network, 20_000);
        let (min_bps, max_bps) = (estimates[0], estimates[estimates.len() - 1]);
        ensure!(
            min_bps >= 4_000_000 && max_bps <= 5_250_000,
            "min_bps={min_bps} max_bps={max_bps}"
        );
        network.nodes[0].capacity_bps = LIMIT_BPS;
        wait_for_recovery(&mut network, if bucket_us > 240_000 { 15_000 } else { 4000 })?;
        Ok(())
    });
}

#[test]
fn earlier_random_loss_hides_no_shallow_bottleneck() {
    assert_failure_rates(&[2, 3, 8], 3, |&node_count, seed| {
        let mut network = create_loaded_network(node_count, seed);
        for (loss_probability, duration_ms) in [(0.25, 4000), (0.0, 2000)] {
            network.loss_probability = loss_probability;
            run_load(&mut network, duration_ms, |_| {});
        }
        ensure!(get_estimate(&network) == LIMIT_BPS);
        set_uplink(&mut network, 8_000_000, 5000);
        run_load(&mut network, 2000, |_| {});
        let estimate_bps = get_estimate(&network);
        ensure!(
            estimate_bps <= 8_400_000,
            "the bottleneck is undetected: estimate_bps={estimate_bps}"
        );
        Ok(())
    });
}
