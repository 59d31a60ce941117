//! Heavy jitter is no bottleneck, hides none and does not prevent a recovery.

use super::*;

/// Starts a delay with a mean of `jitter_us` that keeps the order of the datagrams.
fn start_jitter(network: &mut Network, jitter_us: f64, is_uniform: bool) {
    (network.jitter_us, network.keeps_order) = (jitter_us, true);
    network.has_uniform_jitter = is_uniform;
}

#[test]
fn heavy_jitter_on_a_single_link_is_no_bottleneck() {
    assert_failure_rates(&[20_000.0], 6, |&jitter_us, seed| {
        let mut network = create_loaded_network(2, seed);
        start_jitter(&mut network, jitter_us, false);
        // A sudden start of the jitter lowers the estimate before the jitter is measured.
        run_load(&mut network, 10_000, |_| {});
        ensure!(measure_reduced_ms(&mut network, 20_000, LIMIT_BPS / 2) <= 1000);
        network.nodes[0].capacity_bps = LIMIT_BPS / 3;
        let median_bps = sample_estimates(&mut network, 6000)[3000];
        ensure!(
            (LIMIT_BPS / 5..LIMIT_BPS * 2 / 5).contains(&median_bps),
            "median_bps={median_bps}"
        );
        Ok(())
    });
}

/// The cases are limits of the time for which the estimate is halved.
#[test]
fn decrease_for_sudden_jitter_is_reverted_once_the_jitter_is_measured() {
    assert_failure_rates(&[1000, 3000], 12, |&max_reduced_ms, seed| {
        let mut network = create_loaded_network(2, seed);
        ensure!(get_estimate(&network) == LIMIT_BPS);
        start_jitter(&mut network, 20_000.0, false);
        ensure!(measure_reduced_ms(&mut network, 10_000, LIMIT_BPS / 2) <= max_reduced_ms);
        Ok(())
    });
}

#[test]
fn jitter_does_not_keep_the_estimate_above_a_slow_uplink() {
    assert_failure_rates(&[60_000, 100_000, 200_000], 6, |&router_queue_us, seed| {
        let mut network = create_loaded_network(3, seed);
        start_jitter(&mut network, 20_000.0, false);
        run_load(&mut network, 5000, |_| {});
        set_uplink(&mut network, 4_500_000, router_queue_us);
        let median_bps = sample_estimates(&mut network, 10_000)[5000];
        ensure!(median_bps <= 4_500_000);
        Ok(())
    });
}

/// Returns a loaded network with 0 to 40 ms of jitter, in which nodes 1 and 2 have only one remote link.
fn create_sole_links_with_jitter(seed: u64) -> Network {
    let mut network = Network::new(3);
    network.set_seed(seed);
    network.lan_nodes = [1, 2].into();
    start_jitter(&mut network, 20_000.0, true);
    network.advance_ms(2000);
    for (index, lan_peer) in [(1, 2), (2, 1)] {
        let endpoint = &mut network.nodes[index].endpoint;
        endpoint.set_lan_peers(&[HostId(lan_peer)]);
        endpoint.set_downlink_demand(8_000_000);
        endpoint.set_routed_downlink(8_000_000);
    }
    run_load(&mut network, 5000, |_| {});
    network
}

/// Slows the uplink of node 0 for 10 s, and fails if a peer lowers its downlink estimate.
fn run_slow_uplink(network: &mut Network, router_queue_us: i64) -> Result<()> {
    set_uplink(network, 4_500_000, router_queue_us);
    run_load(network, 10_000, |_| {});
    let counts = [1, 2].map(|index| network.get_counters(index).downlink_estimate_decreases);
    ensure!(counts == [0, 0], "the uplink reads as slow downlinks: decrease_counts={counts:?}");
    Ok(())
}

#[test]
fn slow_uplink_with_jitter_is_no_slow_downlink_and_its_estimate_recovers() {
    assert_failure_rates(&[60_000, 100_000, 300_000], 8, |&router_queue_us, seed| {
        let mut network = create_sole_links_with_jitter(seed);
        run_slow_uplink(&mut network, router_queue_us)?;
        network.nodes[0].capacity_bps = 4 * LIMIT_BPS;
        ensure!(sample_estimates(&mut network, 3000).pop() >= Some(15_000_000));
        Ok(())
    });
}

#[test]
#[should_panic(expected = "the uplink reads as slow downlinks")]
fn known_issue_slow_uplink_with_jitter_on_a_longer_path_reads_as_slow_downlinks() {
    assert_no_seed_fails(&[120_000], 16, |&extra_delay_us, seed| {
        let mut network = create_sole_links_with_jitter(seed);
        network.nodes[0].extra_delay_us = extra_delay_us;
        run_slow_uplink(&mut network, 300_000)
    });
}

#[test]
fn estimate_returns_to_the_limit_and_stays_there_after_a_slow_uplink_with_jitter() {
    let cases = [(true, 4_500_000), (true, 12_000_000), (false, 4_500_000), (false, 12_000_000)];
    assert_failure_rates(&cases, 4, |&(is_uniform, capacity_bps), seed| {
        let mut network = create_sole_links_with_jitter(seed);
        network.has_uniform_jitter = is_uniform;
        network.nodes[0].capacity_bps = capacity_bps;
        run_load(&mut network, 5000, |_| {});
        network.nodes[0].capacity_bps = 4 * LIMIT_BPS;
        let max_reduced_ms = if is_uniform { 4000 } else { 10_000 };
        ensure!(measure_reduced_ms(&mut network, 15_000, LIMIT_BPS) <= max_reduced_ms);
        Ok(())
    });
}

#[test]
fn estimate_with_jitter_recovers_on_a_longer_path() {
    assert_failure_rates(&[120_000], 8, |&extra_delay_us, seed| {
        let mut network = create_sole_links_with_jitter(seed);
        network.nodes[0].capacity_bps = 4_500_000;
        run_load(&mut network, 4000, |_| {});
        let node = &mut network.nodes[0];
        (node.capacity_bps, node.extra_delay_us) = (4 * LIMIT_BPS, extra_delay_us);
        ensure!(measure_reduced_ms(&mut network, 20_000, 7_500_000) <= 10_000);
        Ok(())
    });
}

#[test]
fn estimate_recovers_within_4_s_with_heavy_jitter_and_three_peers() {
    assert_failure_rates(&[25_000.0], 8, |&jitter_us, seed| {
        let mut network = create_loaded_network(4, seed);
        start_jitter(&mut network, jitter_us, true);
        run_load(&mut network, 5000, |_| {});
        network.nodes[0].capacity_bps = 2_000_000;
        run_load(&mut network, 6000, |_| {});
        network.nodes[0].capacity_bps = 4 * LIMIT_BPS;
        let recovery_ms = measure_reduced_ms(&mut network, 15_000, 10_000_000);
        ensure!(recovery_ms <= 4000, "the estimate recovers late: recovery_ms={recovery_ms}");
        Ok(())
    });
}

fn check_token_bucket_with_jitter(&bucket_us: &i64, seed: u64) -> Result<()> {
    let mut network = create_loaded_network(3, seed);
    start_jitter(&mut network, 20_000.0, true);
    run_load(&mut network, 4000, |_| {});
    set_uplink(&mut network, 5_000_000, 600_000);
    network.nodes[0].bucket_us = bucket_us;
    run_load(&mut network, 15_000, |_| {});
    let (_, max_ms) = measure_router_queue(&mut network, 30_000, 0);
    ensure!(max_ms <= 300, "the router's queue is long: max_ms={max_ms}");
    Ok(())
}

#[test]
fn a_token_bucket_with_heavy_jitter_keeps_the_router_queue_short() {
    assert_failure_rates(&[240_000], 8, check_token_bucket_with_jitter);
}

#[test]
#[should_panic(expected = "the router's queue is long")]
fn known_issue_a_token_bucket_with_heavy_jitter_fills_the_router_queue() {
    // About a quarter of the seeds fail.
    assert_no_seed_fails(&[240_000], 40, check_token_bucket_with_jitter);
}
