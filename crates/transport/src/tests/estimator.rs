use rand::{RngExt, SeedableRng};
use trackmesh_protocol::ids::HostId;

use super::network::{LIMIT_BPS, Network};
use super::workload::run_load;
use crate::{Endpoint, MessageClass};

pub fn create_loaded_network(node_count: usize, seed: u64) -> Network {
    let mut network = Network::create_connected(node_count);
    network.rng = SeedableRng::seed_from_u64(seed);
    (network.jitter_us, network.loss_probability) = (2000.0, 0.001);
    run_load(&mut network, 1000 + 13 * seed as i64, |_| {});
    network
}

pub fn get_estimate(network: &Network) -> u64 {
    network.nodes[0].endpoint.uplink_estimate_bps()
}

/// Returns the median and the maximum delay of node 0's router queue in milliseconds.
fn measure_router_queue(
    network: &mut Network,
    duration_ms: i64,
    cross_bytes_per_ms: usize,
) -> (i64, i64) {
    let mut delays_ms = Vec::new();
    run_load(network, duration_ms, |network| {
        network.nodes[0].enqueue_on_uplink(network.now_us, cross_bytes_per_ms);
        delays_ms.push((network.nodes[0].uplink_idle_at_us - network.now_us) / 1000);
    });
    delays_ms.sort_unstable();
    (delays_ms[delays_ms.len() / 2], delays_ms[delays_ms.len() - 1])
}

#[test]
fn capacity_drop_is_detected_and_the_router_queue_drains() {
    for (seed, node_count) in (0..).zip([2, 2, 4, 4, 16, 16, 16, 16]) {
        let mut network = create_loaded_network(node_count, seed);
        let capacity_bps = LIMIT_BPS / 3;
        network.nodes[0].capacity_bps = capacity_bps;
        let mut detection_ms = 0;
        run_load(&mut network, 1000, |network| {
            detection_ms += i64::from(get_estimate(network) == LIMIT_BPS)
        });
        let first_percent = get_estimate(&network) * 100 / capacity_bps;
        let (median_ms, max_ms) = measure_router_queue(&mut network, 8000, 0);
        let final_percent = get_estimate(&network) * 100 / capacity_bps;
        println!(
            "node_count={node_count} detection_ms={detection_ms} first_percent={first_percent} \
             final_percent={final_percent} median_ms={median_ms} max_ms={max_ms}"
        );
        assert!(detection_ms <= 200);
        assert!((75..=100).contains(&first_percent) && (80..=100).contains(&final_percent));
        assert!(median_ms <= 10 && max_ms <= 60);
    }
}

#[test]
fn estimate_recovers_without_media() {
    let mut network = create_loaded_network(8, 0);
    network.nodes[0].capacity_bps = LIMIT_BPS / 3;
    run_load(&mut network, 1000, |_| {});
    network.advance_ms(20_000);
    assert!(get_estimate(&network) < LIMIT_BPS / 3);
    let padding_bps = network.get_counters(0).sent_padding_bytes * 8 / 20;
    network.nodes[0].capacity_bps = LIMIT_BPS;
    let recovery_ms = network.wait_until(6000, |network| get_estimate(network) == LIMIT_BPS);
    println!("padding_bps={padding_bps} recovery_ms={recovery_ms}");
    assert!(padding_bps < 600_000);
    let padding_bytes = network.get_counters(0).sent_padding_bytes;
    network.advance_ms(5000);
    assert_eq!(network.get_counters(0).sent_padding_bytes, padding_bytes);
}

#[test]
fn paced_cross_traffic_meets_no_full_queue() {
    let mut network = create_loaded_network(16, 0);
    network.nodes[0].capacity_bps = 18_000_000;
    let (median_ms, max_ms) = measure_router_queue(&mut network, 10_000, 750);
    let estimate_bps = get_estimate(&network);
    println!("median_ms={median_ms} max_ms={max_ms} estimate_bps={estimate_bps}");
    assert!(median_ms <= 20 && max_ms < 90);
    assert!((9_000_000..=12_500_000).contains(&estimate_bps));
}

#[test]
fn probes_beside_cross_traffic_overload_the_uplink_only_once() {
    for seed in 1..8 {
        let mut network = create_loaded_network(16, seed);
        network.nodes[0].capacity_bps = 18_000_000;
        let (median_ms, max_ms) = measure_router_queue(&mut network, 20_000, 750);
        assert!(
            median_ms <= 10 && max_ms < 90,
            "seed={seed} median_ms={median_ms} max_ms={max_ms}"
        );
    }
}

#[test]
fn faults_other_than_congestion_leave_the_estimate_unchanged() {
    type Fault = fn(&mut Network);
    let faults: [(&str, Fault); 9] = [
        ("congested peer", |network| network.nodes[1].downlink_delay_us = network.now_us % 400_000),
        ("jitter", |network| network.jitter_us = 15_000.0),
        ("loss", |network| network.loss_probability = 0.1),
        ("dead peer", |network| network.nodes[1].paused = true),
        ("slow peer", |network| network.nodes[1].paused = network.now_us % 200_000 > 0),
        ("longer path", |network| network.nodes[0].extra_delay_us = 60_000),
        ("local stalls", |network| network.nodes[0].paused = network.now_us % 500_000 < 90_000),
        ("stalls of all peers", |network| {
            let paused = network.now_us % 400_000 < 150_000;
            network.nodes[1..].iter_mut().for_each(|node| node.paused = paused);
        }),
        ("random stalls", |network| {
            for node in &mut network.nodes {
                node.paused ^= network.rng.random_bool(if node.paused { 0.03 } else { 0.01 });
            }
        }),
    ];
    for (name, fault) in faults {
        for node_count in [4, 16] {
            let mut network = create_loaded_network(node_count, 0);
            run_load(&mut network, 8000, fault);
            let decreases = network.get_counters(0).uplink_estimate_decreases;
            assert_eq!(decreases, 0, "fault={name} node_count={node_count}");
        }
    }
}

/// Runs the load and returns the estimate after each millisecond, in ascending order.
fn sample_estimates(network: &mut Network, duration_ms: i64) -> Vec<u64> {
    let mut estimates = Vec::new();
    run_load(network, duration_ms, |network| estimates.push(get_estimate(network)));
    estimates.sort_unstable();
    estimates
}

#[test]
fn bottleneck_with_a_shallow_queue_is_detected_from_loss() {
    for (node_count, router_queue_us) in [(2, 5000), (16, 5000), (16, 20_000)] {
        let mut network = create_loaded_network(node_count, 0);
        let node = &mut network.nodes[0];
        (node.capacity_bps, node.router_queue_us) = (8_000_000, router_queue_us);
        run_load(&mut network, 1000, |_| {});
        let estimates = sample_estimates(&mut network, 20_000);
        let (min_bps, max_bps) = (estimates[0], estimates[estimates.len() - 1]);
        println!("router_queue_us={router_queue_us} min_bps={min_bps} max_bps={max_bps}");
        assert!(min_bps >= 6_000_000 && max_bps <= 8_400_000);
    }
}

#[test]
fn decrease_for_heavy_random_loss_is_reverted() {
    let mut network = create_loaded_network(16, 0);
    network.loss_probability = 0.25;
    let estimates = sample_estimates(&mut network, 20_000);
    let reduced_ms = estimates.partition_point(|&estimate_bps| estimate_bps < LIMIT_BPS);
    println!("reduced_ms={reduced_ms}");
    assert!(reduced_ms <= 1000);
}

#[test]
fn estimate_recovers_from_its_minimum() {
    let mut network = create_loaded_network(8, 0);
    network.nodes[0].capacity_bps = 500_000;
    run_load(&mut network, 8000, |_| {});
    assert!(get_estimate(&network) < 1_000_000, "estimate_bps={}", get_estimate(&network));
    network.nodes[0].capacity_bps = LIMIT_BPS;
    let recovery_ms = network.wait_until(10_000, |network| get_estimate(network) == LIMIT_BPS);
    println!("recovery_ms={recovery_ms}");
}

#[test]
fn repeated_network_stalls_do_not_lower_the_estimate() {
    for (node_count, period_ms) in [(2, 200), (4, 200), (4, 300), (4, 700), (8, 200), (8, 300)] {
        let mut network = create_loaded_network(node_count, 0);
        for node in &mut network.nodes {
            (node.capacity_bps, node.router_queue_us) = (4 * LIMIT_BPS, 1_000_000);
        }
        for _ in 0..20 {
            let end_us = network.now_us + network.rng.random_range(100_000..160_000);
            network.nodes.iter_mut().for_each(|node| node.uplink_idle_at_us = end_us);
            run_load(&mut network, period_ms, |_| {});
        }
        let decrease_count = network.nodes[0].endpoint.counters().uplink_estimate_decreases;
        assert_eq!(decrease_count, 0, "node_count={node_count} period_ms={period_ms}");
    }
}

#[test]
fn queue_that_empties_at_once_causes_an_early_probe() {
    let mut network = create_loaded_network(8, 0);
    network.nodes[0].capacity_bps = LIMIT_BPS / 3;
    for _ in 0..400 {
        if get_estimate(&network) == LIMIT_BPS {
            run_load(&mut network, 1, |_| {});
        }
    }
    assert!(get_estimate(&network) < LIMIT_BPS / 2);
    network.nodes[0].capacity_bps = 2 * LIMIT_BPS;
    let recovery_ms = network.wait_until(10_000, |network| get_estimate(network) == LIMIT_BPS);
    println!("recovery_ms={recovery_ms}");
    assert!(recovery_ms <= 1000);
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
    for node_count in [2, 4, 8] {
        let mut network = create_loaded_network(node_count, 0);
        network.nodes[0].router_queue_us = 1_000_000;
        for _ in 0..60 {
            let duration_ms = network.rng.random_range(45..160);
            stall_machine(&mut network, duration_ms);
            let gap_ms = network.rng.random_range(2..80);
            run_load(&mut network, gap_ms, |_| {});
        }
        assert_eq!(network.get_counters(0).uplink_estimate_decreases, 0, "node_count={node_count}");
    }
}

#[test]
fn capacity_drop_is_detected_between_local_stalls() {
    for (stall_ms, gap_ms) in [(30, 70), (90, 180)] {
        let mut network = create_loaded_network(8, 0);
        network.nodes[0].capacity_bps = LIMIT_BPS / 4;
        for _ in 0..600 / (stall_ms + gap_ms) {
            network.nodes[0].paused = true;
            network.advance_ms(stall_ms);
            network.nodes[0].paused = false;
            run_load(&mut network, gap_ms, |_| {});
        }
        let percent = get_estimate(&network) * 100 / (LIMIT_BPS / 4);
        assert!((60..=100).contains(&percent), "stall_ms={stall_ms} percent={percent}");
    }
}

#[test]
fn only_a_lasting_decrease_is_confirmed() {
    for (duration_ms, is_confirmed) in [(400, false), (1500, true)] {
        let mut network = create_loaded_network(8, 0);
        let (mut min_bps, mut min_confirmed_bps) = (LIMIT_BPS, LIMIT_BPS);
        for (capacity_bps, duration_ms) in [(LIMIT_BPS / 4, duration_ms), (LIMIT_BPS, 1000)] {
            network.nodes[0].capacity_bps = capacity_bps;
            run_load(&mut network, duration_ms, |network| {
                min_bps = min_bps.min(get_estimate(network));
                let confirmed_bps = network.nodes[0].endpoint.confirmed_uplink_estimate_bps();
                min_confirmed_bps = min_confirmed_bps.min(confirmed_bps);
            });
        }
        assert!(min_bps < LIMIT_BPS / 3);
        assert_eq!(min_confirmed_bps < LIMIT_BPS, is_confirmed, "duration_ms={duration_ms}");
        assert!(is_confirmed || get_estimate(&network) == LIMIT_BPS);
    }
}

#[test]
fn estimate_recovers_after_small_clock_steps_of_all_peers() {
    let mut network = create_loaded_network(3, 0);
    network.nodes[0].capacity_bps = LIMIT_BPS / 3;
    run_load(&mut network, 1000, |_| {});
    network.nodes[0].capacity_bps = LIMIT_BPS;
    network.nodes[1..].iter_mut().for_each(|node| node.clock_offset_us += 25_000);
    network.wait_until(5000, |network| get_estimate(network) == LIMIT_BPS);
}

/// Keeps the send queue of node 0 occupied, and returns its estimate after each millisecond.
fn saturate_uplink(network: &mut Network, duration_ms: i64) -> Vec<u64> {
    let run_millisecond = |_| {
        if network.nodes[0].endpoint.queue_delay().as_millis() < 30 {
            let peer = network.rng.random_range(1..network.nodes.len() as u32);
            let body = vec![0; network.rng.random_range(100..1000)];
            network.send_message(0, peer, MessageClass::Video, body);
        }
        network.advance_ms(1);
        get_estimate(network)
    };
    (0..duration_ms).map(run_millisecond).collect()
}

#[test]
fn low_limit_is_restored_only_after_the_bottleneck_ends() {
    for (seed, limit_bps) in (0..).zip([400_000, 600_000, 800_000, 1_200_000].repeat(3)) {
        let mut network = Network::new(6);
        (network.rng, network.jitter_us) = (SeedableRng::seed_from_u64(seed), 2000.0);
        let node = &mut network.nodes[0];
        node.config.uplink_limit_bps = limit_bps;
        node.endpoint = Endpoint::new(node.config.clone(), node.to_local_time(0));
        network.introduce_peers(0);
        network.advance_ms(2000);
        network.nodes[0].capacity_bps = limit_bps * 6 / 10;
        let max_bps = saturate_uplink(&mut network, 10_000).into_iter().skip(2000).max();
        network.nodes[0].capacity_bps = LIMIT_BPS;
        // The longest probe interval plus the feedback timeout.
        let estimates = saturate_uplink(&mut network, 2500);
        let recovery_ms = estimates.iter().position(|&estimate_bps| estimate_bps == limit_bps);
        println!("limit_bps={limit_bps} max_bps={max_bps:?} recovery_ms={recovery_ms:?}");
        assert!(max_bps < Some(limit_bps) && recovery_ms.is_some(), "seed={seed}");
    }
}

#[test]
fn lan_peer_does_not_hide_a_capacity_drop() {
    for router_queue_us in [100_000, 600_000] {
        let mut network = Network::new(12);
        network.lan_nodes = [0, 11].into();
        network.advance_ms(1000);
        network.nodes[0].endpoint.set_lan_peers(&[HostId(11)]);
        run_load(&mut network, 1000, |_| {});
        let node = &mut network.nodes[0];
        (node.capacity_bps, node.router_queue_us) = (14_000_000, router_queue_us);
        run_load(&mut network, 1000, |_| {});
        let (median_ms, max_ms) = measure_router_queue(&mut network, 8000, 0);
        assert!(median_ms <= 10 && max_ms <= 60, "median_ms={median_ms} max_ms={max_ms}");
        assert!((11_000_000..=14_000_000).contains(&get_estimate(&network)));
    }
}

#[test]
fn heavy_jitter_on_a_single_link_is_no_bottleneck() {
    for seed in 0..4 {
        let mut network = create_loaded_network(2, seed);
        (network.jitter_us, network.keeps_order) = (20_000.0, true);
        // A sudden start of the jitter lowers the estimate before the jitter is measured.
        run_load(&mut network, 10_000, |_| {});
        let estimates = sample_estimates(&mut network, 20_000);
        let reduced_ms = estimates.partition_point(|&estimate_bps| estimate_bps < LIMIT_BPS / 2);
        assert!(reduced_ms <= 1000, "seed={seed} reduced_ms={reduced_ms}");
        network.nodes[0].capacity_bps = LIMIT_BPS / 3;
        let median_bps = sample_estimates(&mut network, 6000)[3000];
        assert!(
            (LIMIT_BPS / 5..LIMIT_BPS * 2 / 5).contains(&median_bps),
            "seed={seed} median_bps={median_bps}"
        );
    }
}

#[test]
fn loss_that_ends_before_the_verdict_leaves_the_estimate_unchanged() {
    let mut network = create_loaded_network(7, 0);
    for _ in 0..20 {
        for (loss_probability, duration_ms) in [(0.45, 430), (0.0, 2013)] {
            network.loss_probability = loss_probability;
            run_load(&mut network, duration_ms, |_| {});
        }
    }
    assert_eq!(network.get_counters(0).uplink_estimate_decreases, 0);
}

#[test]
#[should_panic(expected = "cross traffic met a queue")]
fn known_issue_paced_cross_traffic_meets_a_standing_queue_on_some_seeds() {
    let failures = Vec::from_iter((0..30).filter_map(|seed| {
        let mut network = create_loaded_network(16, seed);
        network.nodes[0].capacity_bps = 18_000_000;
        let (median_ms, max_ms) = measure_router_queue(&mut network, 10_000, 750);
        let estimate_bps = get_estimate(&network);
        assert!(max_ms < 90 && (9_000_000..=12_500_000).contains(&estimate_bps), "seed={seed}");
        (median_ms > 20).then_some((seed, median_ms, max_ms, estimate_bps))
    }));
    assert!(
        failures.is_empty(),
        "cross traffic met a queue: (seed, median_ms, max_ms, estimate_bps)={failures:?}"
    );
}

/// Returns for how long the estimate is below half of the limit after heavy jitter has started.
fn measure_sudden_jitter_ms(seed: u64) -> usize {
    let mut network = create_loaded_network(2, seed);
    assert_eq!(get_estimate(&network), LIMIT_BPS);
    (network.jitter_us, network.keeps_order) = (20_000.0, true);
    let estimates = sample_estimates(&mut network, 10_000);
    estimates.partition_point(|&estimate_bps| estimate_bps < LIMIT_BPS / 2)
}

#[test]
fn decrease_for_sudden_jitter_is_reverted_once_the_jitter_is_measured() {
    let reduced_ms = Vec::from_iter((0..12).map(measure_sudden_jitter_ms));
    let mean_ms = reduced_ms.iter().sum::<usize>() / reduced_ms.len();
    assert!(mean_ms <= 1000 && reduced_ms.iter().max() <= Some(&3000), "reduced_ms={reduced_ms:?}");
}

#[test]
fn sudden_jitter_lowers_the_estimate_for_at_most_a_second() {
    let reduced_ms = Vec::from_iter((0..12).map(measure_sudden_jitter_ms));
    assert!(
        reduced_ms.iter().all(|&duration_ms| duration_ms <= 1000),
        "jitter halved the estimate: reduced_ms={reduced_ms:?}"
    );
}

/// Returns a loaded network in which only node 3 is outside the LAN of node 0.
fn create_lan_with_one_remote_peer(seed: u64) -> Network {
    let mut network = Network::new(4);
    (network.rng, network.lan_nodes) = (SeedableRng::seed_from_u64(seed), [0, 1, 2].into());
    network.advance_ms(1000);
    network.nodes[0].endpoint.set_lan_peers(&[HostId(1), HostId(2)]);
    run_load(&mut network, 1000, |_| {});
    network
}

#[test]
fn loss_at_the_only_remote_peer_leaves_the_estimate_unchanged() {
    for seed in 0..4 {
        let mut network = create_lan_with_one_remote_peer(seed);
        network.loss_probability = 0.2;
        run_load(&mut network, 10_000, |_| {});
        assert_eq!(network.get_counters(0).uplink_estimate_decreases, 0, "seed={seed}");
    }
}

#[test]
#[should_panic(expected = "router_queue_us=5000 median_bps=25000000")]
fn known_issue_lan_with_one_remote_peer_misses_a_bottleneck_with_a_shallow_queue() {
    for router_queue_us in [600_000, 5000] {
        let mut network = create_lan_with_one_remote_peer(0);
        let node = &mut network.nodes[0];
        (node.capacity_bps, node.router_queue_us) = (3_000_000, router_queue_us);
        let median_bps = sample_estimates(&mut network, 6000)[3000];
        assert!(
            median_bps < LIMIT_BPS / 2,
            "router_queue_us={router_queue_us} median_bps={median_bps}"
        );
    }
}

/// Returns the median estimate in the 10 s after an uplink with heavy jitter has fallen to 4.5 Mbps.
fn measure_slow_uplink_with_jitter_bps(seed: u64) -> u64 {
    let mut network = create_loaded_network(3, seed);
    (network.jitter_us, network.keeps_order) = (20_000.0, true);
    run_load(&mut network, 5000, |_| {});
    let router_queue_us = [60_000, 100_000, 200_000][seed as usize % 3];
    let node = &mut network.nodes[0];
    (node.capacity_bps, node.router_queue_us) = (4_500_000, router_queue_us);
    sample_estimates(&mut network, 10_000)[5000]
}

#[test]
fn jitter_does_not_keep_the_estimate_above_a_slow_uplink() {
    let medians_bps = Vec::from_iter((0..12).map(measure_slow_uplink_with_jitter_bps));
    assert!(medians_bps.iter().all(|&bps| bps <= 4_500_000), "medians_bps={medians_bps:?}");
}

/// Returns a loaded network with 0 to 40 ms of jitter, in which nodes 1 and 2 have only one remote link.
fn create_sole_links_with_jitter(seed: u64) -> Network {
    let mut network = Network::new(3);
    (network.rng, network.lan_nodes) = (SeedableRng::seed_from_u64(seed), [1, 2].into());
    (network.jitter_us, network.keeps_order, network.has_uniform_jitter) = (20_000.0, true, true);
    network.advance_ms(2000);
    for (index, lan_peer) in [(1, 2), (2, 1)] {
        let endpoint = &mut network.nodes[index].endpoint;
        endpoint.set_lan_peers(&[HostId(lan_peer)]);
        endpoint.set_session_host_count(3);
        endpoint.set_downlink_demand(8_000_000);
    }
    run_load(&mut network, 5000, |_| {});
    network
}

#[test]
fn slow_uplink_with_jitter_is_no_slow_downlink_and_its_estimate_recovers() {
    for (seed, router_queue_us) in (0..).zip([60_000, 100_000, 300_000].repeat(3)) {
        let mut network = create_sole_links_with_jitter(seed);
        let node = &mut network.nodes[0];
        (node.capacity_bps, node.router_queue_us) = (4_500_000, router_queue_us);
        run_load(&mut network, 10_000, |_| {});
        for index in [1, 2] {
            assert_eq!(network.get_counters(index).downlink_estimate_decreases, 0, "seed={seed}");
        }
        network.nodes[0].capacity_bps = 4 * LIMIT_BPS;
        let max_bps = sample_estimates(&mut network, 3000).pop();
        assert!(max_bps >= Some(15_000_000), "seed={seed} max_bps={max_bps:?}");
    }
}

#[test]
#[should_panic(expected = "extra_delay_us=120000")]
fn known_issue_slow_uplink_with_jitter_on_a_longer_path_reads_as_slow_downlinks() {
    for extra_delay_us in [0, 120_000] {
        let failed_seeds = Vec::from_iter((0..8).filter(|&seed| {
            let mut network = create_sole_links_with_jitter(seed);
            let node = &mut network.nodes[0];
            (node.capacity_bps, node.router_queue_us) = (4_500_000, 300_000);
            node.extra_delay_us = extra_delay_us;
            run_load(&mut network, 10_000, |_| {});
            [1, 2].iter().any(|&index| network.get_counters(index).downlink_estimate_decreases > 0)
        }));
        assert!(
            failed_seeds.is_empty(),
            "extra_delay_us={extra_delay_us} failed_seeds={failed_seeds:?}"
        );
    }
}

#[test]
fn estimate_returns_to_the_limit_and_stays_there_after_a_slow_uplink_with_jitter() {
    let results = Vec::from_iter((0..12).map(|seed| {
        let mut network = create_sole_links_with_jitter(seed);
        network.has_uniform_jitter = seed % 3 > 0;
        network.nodes[0].capacity_bps = [4_500_000, 12_000_000][seed as usize % 2];
        run_load(&mut network, 5000, |_| {});
        network.nodes[0].capacity_bps = 4 * LIMIT_BPS;
        let estimates = sample_estimates(&mut network, 15_000);
        (network.has_uniform_jitter, estimates.partition_point(|&bps| bps < LIMIT_BPS))
    }));
    assert!(
        results.iter().all(|&(is_uniform, ms)| ms <= if is_uniform { 4000 } else { 10_000 }),
        "(has_uniform_jitter, reduced_ms)={results:?}"
    );
}

#[test]
fn estimate_with_jitter_recovers_on_a_longer_path() {
    let reduced_ms = Vec::from_iter((0..8).map(|seed| {
        let mut network = create_sole_links_with_jitter(seed);
        network.nodes[0].capacity_bps = 4_500_000;
        run_load(&mut network, 4000, |_| {});
        let node = &mut network.nodes[0];
        (node.capacity_bps, node.extra_delay_us) = (4 * LIMIT_BPS, 120_000);
        sample_estimates(&mut network, 20_000).partition_point(|&bps| bps < 7_500_000)
    }));
    assert!(
        reduced_ms.iter().all(|&duration_ms| duration_ms <= 10_000),
        "reduced_ms={reduced_ms:?}"
    );
}

#[test]
fn estimate_behind_a_token_bucket_settles_at_the_sustained_rate() {
    const CAPACITY_BPS: u64 = 5_000_000;
    let shapers = [(80_000, 100_000), (240_000, 100_000), (240_000, 3000), (1_600_000, 100_000)];
    for (seed, (bucket_us, router_queue_us)) in (0..).zip(shapers.repeat(3)) {
        let mut network = create_loaded_network([3, 4, 8][seed as usize / shapers.len()], seed);
        let node = &mut network.nodes[0];
        (node.capacity_bps, node.bucket_us) = (CAPACITY_BPS, bucket_us);
        node.router_queue_us = router_queue_us;
        run_load(&mut network, 30_000, |_| {});
        let estimates = sample_estimates(&mut network, 20_000);
        let (min_bps, max_bps) = (estimates[0], estimates[estimates.len() - 1]);
        network.nodes[0].capacity_bps = LIMIT_BPS;
        let recovery_ms = network.wait_until(15_000, |network| get_estimate(network) == LIMIT_BPS);
        assert!(
            min_bps >= 4_000_000 && max_bps <= 5_250_000,
            "seed={seed} min_bps={min_bps} max_bps={max_bps}"
        );
        assert!(
            bucket_us > 240_000 || recovery_ms <= 4000,
            "seed={seed} recovery_ms={recovery_ms}"
        );
    }
}

#[test]
#[should_panic(expected = "the estimate recovers late")]
fn known_issue_heavy_jitter_with_three_peers_delays_the_recovery_of_the_estimate() {
    let recoveries_ms = Vec::from_iter((0..3).map(|seed| {
        let mut network = create_loaded_network(4, seed);
        (network.jitter_us, network.keeps_order) = (25_000.0, true);
        network.has_uniform_jitter = true;
        run_load(&mut network, 5000, |_| {});
        network.nodes[0].capacity_bps = 2_000_000;
        run_load(&mut network, 6000, |_| {});
        network.nodes[0].capacity_bps = 4 * LIMIT_BPS;
        sample_estimates(&mut network, 15_000).partition_point(|bps| *bps < 10_000_000)
    }));
    assert!(
        recoveries_ms.iter().all(|recovery_ms| *recovery_ms <= 4000),
        "the estimate recovers late: recoveries_ms={recoveries_ms:?}"
    );
}

#[test]
#[should_panic(expected = "the router's queue is long")]
fn known_issue_a_token_bucket_with_heavy_jitter_fills_the_router_queue() {
    for seed in 0..3 {
        let mut network = create_loaded_network(3, seed);
        (network.jitter_us, network.keeps_order) = (20_000.0, true);
        network.has_uniform_jitter = true;
        run_load(&mut network, 4000, |_| {});
        let node = &mut network.nodes[0];
        (node.capacity_bps, node.bucket_us, node.router_queue_us) = (5_000_000, 240_000, 600_000);
        run_load(&mut network, 15_000, |_| {});
        let (_, max_ms) = measure_router_queue(&mut network, 30_000, 0);
        assert!(max_ms <= 300, "the router's queue is long: seed={seed} max_ms={max_ms}");
    }
}

#[test]
#[should_panic(expected = "the bottleneck is undetected")]
fn known_issue_earlier_random_loss_hides_a_shallow_bottleneck() {
    for (seed, node_count) in (0..).zip([2, 3, 8]) {
        let mut network = create_loaded_network(node_count, seed);
        for (loss_probability, duration_ms) in [(0.25, 4000), (0.0, 2000)] {
            network.loss_probability = loss_probability;
            run_load(&mut network, duration_ms, |_| {});
        }
        assert_eq!(get_estimate(&network), LIMIT_BPS, "node_count={node_count}");
        let node = &mut network.nodes[0];
        (node.capacity_bps, node.router_queue_us) = (8_000_000, 5000);
        run_load(&mut network, 2000, |_| {});
        let estimate_bps = get_estimate(&network);
        assert!(
            estimate_bps <= 8_400_000,
            "the bottleneck is undetected: node_count={node_count} estimate_bps={estimate_bps}"
        );
    }
}

#[test]
#[should_panic(expected = "the estimate recovers late after repeated dips")]
fn known_issue_equal_dips_of_an_uplink_read_as_a_token_bucket() {
    let mut network = create_loaded_network(3, 0);
    let recoveries_ms = [2500, 2500, 2500, 2500, 2500, 20_000, 2500, 26_000].map(|dip_ms| {
        network.nodes[0].capacity_bps = 5_000_000;
        run_load(&mut network, dip_ms, |_| {});
        network.nodes[0].capacity_bps = 2 * LIMIT_BPS;
        let recovery_ms = network.wait_until(30_000, |network| get_estimate(network) == LIMIT_BPS);
        run_load(&mut network, 1000, |_| {});
        recovery_ms
    });
    assert!(recoveries_ms[0] <= 3000, "recoveries_ms={recoveries_ms:?}");
    assert!(
        recoveries_ms.iter().all(|&recovery_ms| recovery_ms <= 3000),
        "the estimate recovers late after repeated dips: recoveries_ms={recoveries_ms:?}"
    );
}
