//! Without a limit, probes find the uplink, and the estimate yields to the machine's other traffic.

use super::*;
use crate::Endpoint;

/// Returns an idle network whose node 0 has had no limit on `capacity_bps` for 5 s.
pub(super) fn create_unlimited_network(node_count: usize, seed: u64, capacity_bps: u64) -> Network {
    let mut network = Network::new(node_count);
    network.set_seed(seed);
    network.jitter_us = 2000.0;
    let node = &mut network.nodes[0];
    (node.config.uplink_limit_bps, node.capacity_bps) = (None, capacity_bps);
    node.endpoint = Endpoint::new(node.config.clone(), node.to_local_time(0));
    network.introduce_peers(0);
    network.advance_ms(5000);
    network
}

#[test]
fn probes_find_the_uplink_within_5_s() {
    let cases = [(2, 1_000_000), (2, 12_000_000), (8, 3_000_000), (8, 25_000_000)];
    assert_failure_rates(&cases, 3, |&(node_count, capacity_bps), seed| {
        let network = create_unlimited_network(node_count, seed, capacity_bps);
        let percent = get_estimate(&network) * 100 / capacity_bps;
        ensure!((80..=100).contains(&percent), "percent={percent}");
        Ok(())
    });
}

#[test]
fn probes_stop_at_40_mbps_unless_the_own_tracks_need_more() {
    let mut network = create_unlimited_network(4, 1, 1_000_000_000);
    assert!((40_000_000..45_000_000).contains(&get_estimate(&network)));
    let padding_bytes = network.get_counters(0).sent_padding_bytes;
    network.advance_ms(2000);
    assert_eq!(network.get_counters(0).sent_padding_bytes, padding_bytes);
    network.nodes[0].endpoint.set_uplink_demand(40_000_000);
    network.advance_ms(3000);
    assert!(get_estimate(&network) >= 80_000_000);
}

/// Reports `other_bps` of other traffic for 3 s. Returns the least estimate in that time.
fn report_other_traffic(network: &mut Network, other_bps: u64, passes_uplink: bool) -> u64 {
    let mut min_estimate_bps = u64::MAX;
    for time_ms in 0..3000 {
        if passes_uplink {
            network.nodes[0].enqueue_on_uplink(network.now_us, other_bps as usize / 8000);
        }
        if time_ms % 100 == 0 {
            let machine_bytes = network.get_counters(0).sent_ip_bytes + time_ms * other_bps / 8000;
            let now = network.get_local_time(0);
            network.nodes[0].endpoint.record_machine_bytes(now, machine_bytes);
        }
        network.advance_ms(1);
        min_estimate_bps = min_estimate_bps.min(get_estimate(network));
    }
    min_estimate_bps
}

#[test]
fn an_idle_host_leaves_room_for_a_broadcast_that_starts() {
    let mut network = create_unlimited_network(4, 1, 25_000_000);
    report_other_traffic(&mut network, 6_000_000, true);
    assert!((14_000_000..=19_000_000).contains(&get_estimate(&network)));
}

#[test]
fn traffic_in_the_lan_takes_at_most_half_of_the_estimate() {
    let mut network = create_unlimited_network(4, 1, 25_000_000);
    let initial_bps = get_estimate(&network);
    assert!(report_other_traffic(&mut network, 150_000_000, false) >= initial_bps / 2);
}

#[test]
fn a_new_limit_applies_at_once() {
    let mut network = create_loaded_network(4, 1);
    network.nodes[0].endpoint.set_uplink_limit(Some(5_000_000));
    run_load(&mut network, 1000, |_| {});
    let initial_bytes = network.get_counters(0).sent_ip_bytes;
    run_load(&mut network, 1000, |_| {});
    let sent_bps = (network.get_counters(0).sent_ip_bytes - initial_bytes) * 8;
    assert!((4_500_000..=5_000_000).contains(&sent_bps), "sent_bps={sent_bps}");
    network.nodes[0].endpoint.set_uplink_limit(Some(LIMIT_BPS));
    assert_eq!(get_estimate(&network), LIMIT_BPS);
}
