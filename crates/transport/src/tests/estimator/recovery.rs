//! The estimate returns to the limit after a bottleneck has ended, and not before.

use super::*;
use crate::{Endpoint, MessageClass};

#[test]
fn estimate_recovers_without_media() {
    assert_failure_rates(&[8], 10, |&node_count, seed| {
        let mut network = create_loaded_network(node_count, seed);
        network.nodes[0].capacity_bps = LIMIT_BPS / 3;
        run_load(&mut network, 1000, |_| {});
        network.advance_ms(20_000);
        ensure!(get_estimate(&network) < LIMIT_BPS / 3);
        let padding_bps = network.get_counters(0).sent_padding_bytes * 8 / 20;
        ensure!(padding_bps < 600_000);
        network.nodes[0].capacity_bps = LIMIT_BPS;
        wait_for_recovery(&mut network, 6000)?;
        let padding_bytes = network.get_counters(0).sent_padding_bytes;
        network.advance_ms(5000);
        ensure!(network.get_counters(0).sent_padding_bytes == padding_bytes);
        Ok(())
    });
}

#[test]
fn estimate_recovers_from_its_minimum() {
    assert_failure_rates(&[150_000, 500_000], 10, |&capacity_bps, seed| {
        let mut network = create_loaded_network(8, seed);
        network.nodes[0].capacity_bps = capacity_bps;
        run_load(&mut network, 8000, |_| {});
        ensure!(get_estimate(&network) < 1_000_000);
        network.nodes[0].capacity_bps = LIMIT_BPS;
        wait_for_recovery(&mut network, 10_000).map(drop)
    });
}

#[test]
fn estimate_recovers_within_a_second_if_the_queue_empties_at_once() {
    assert_failure_rates(&[8], 10, |&node_count, seed| {
        let mut network = create_loaded_network(node_count, seed);
        network.nodes[0].capacity_bps = LIMIT_BPS / 3;
        run_until_decrease(&mut network, 400);
        ensure!(get_estimate(&network) < LIMIT_BPS / 2);
        network.nodes[0].capacity_bps = 2 * LIMIT_BPS;
        wait_for_recovery(&mut network, 1000).map(drop)
    });
}

#[test]
fn estimate_recovers_after_small_clock_steps_of_all_peers() {
    assert_failure_rates(&[25_000], 10, |&step_us, seed| {
        let mut network = create_loaded_network(3, seed);
        network.nodes[0].capacity_bps = LIMIT_BPS / 3;
        run_load(&mut network, 1000, |_| {});
        network.nodes[0].capacity_bps = LIMIT_BPS;
        network.nodes[1..].iter_mut().for_each(|node| node.clock_offset_us += step_us);
        wait_for_recovery(&mut network, 5000).map(drop)
    });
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
    assert_failure_rates(&[400_000, 600_000, 800_000, 1_200_000], 8, |&limit_bps, seed| {
        let mut network = Network::new(6);
        network.set_seed(seed);
        network.jitter_us = 2000.0;
        let node = &mut network.nodes[0];
        node.config.uplink_limit_bps = Some(limit_bps);
        node.endpoint = Endpoint::new(node.config.clone(), node.to_local_time(0));
        network.introduce_peers(0);
        network.advance_ms(2000);
        network.nodes[0].capacity_bps = limit_bps * 6 / 10;
        let max_bps = saturate_uplink(&mut network, 10_000).into_iter().skip(2000).max();
        ensure!(max_bps < Some(limit_bps));
        network.nodes[0].capacity_bps = LIMIT_BPS;
        // The longest probe interval plus the feedback timeout.
        ensure!(saturate_uplink(&mut network, 2500).contains(&limit_bps));
        Ok(())
    });
}

/// Returns the time of the recovery from each of `dips_ms`, in which the uplink has 5 Mbps.
fn measure_recoveries_ms(seed: u64, dips_ms: &[i64]) -> Result<Vec<i64>> {
    let mut network = create_loaded_network(3, seed);
    let measure_recovery_ms = |&dip_ms| {
        network.nodes[0].capacity_bps = 5_000_000;
        run_load(&mut network, dip_ms, |_| {});
        network.nodes[0].capacity_bps = 2 * LIMIT_BPS;
        let recovery_ms = wait_for_recovery(&mut network, 30_000);
        run_load(&mut network, 1000, |_| {});
        recovery_ms
    };
    dips_ms.iter().map(measure_recovery_ms).collect()
}

#[test]
fn estimate_recovers_within_3_s_after_one_dip() {
    assert_failure_rates(&[2500], 10, |&dip_ms, seed| {
        ensure!(measure_recoveries_ms(seed, &[dip_ms])?[0] <= 3000);
        Ok(())
    });
}

#[test]
fn equal_dips_of_an_uplink_are_no_token_bucket() {
    let dips_ms = [2500, 2500, 2500, 2500, 2500, 20_000, 2500, 26_000];
    assert_failure_rates(&[dips_ms], 6, |dips_ms, seed| {
        let recoveries_ms = measure_recoveries_ms(seed, dips_ms)?;
        ensure!(
            recoveries_ms.iter().all(|&recovery_ms| recovery_ms <= 3000),
            "the estimate recovers late after repeated dips: recoveries_ms={recoveries_ms:?}"
        );
        Ok(())
    });
}
