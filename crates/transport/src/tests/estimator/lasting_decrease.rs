//! The estimate of a host without a limit returns after short disturbances.

use super::no_limit::create_unlimited_network;
use super::publisher::Publisher;
use super::*;
use crate::tests::network::Downlink;

#[test]
fn estimate_recovers_after_two_slight_dips() {
    assert_failure_rates(&[6_700_000], 4, |&dip_bps, seed| {
        let mut publisher =
            Publisher::new(create_unlimited_network(4, seed, 8_000_000), 2, 3_000_000);
        let initial_bps = publisher.run_for(5000);
        publisher.run_dip(dip_bps, 4000);
        // Includes the next probe of an idle uplink.
        let recovered_bps = publisher.run_for(35_000);
        ensure!(recovered_bps > initial_bps * 9 / 10, "recovered_bps={recovered_bps}");
        publisher.run_dip(dip_bps, 4000);
        let final_bps = publisher.run_for(70_000);
        ensure!(
            final_bps > initial_bps * 9 / 10,
            "the estimate stays low after two dips: initial_bps={initial_bps} final_bps={final_bps}"
        );
        Ok(())
    });
}

#[test]
fn estimate_recovers_within_20_s_after_a_short_and_a_long_slight_dip() {
    assert_failure_rates(&[6_300_000], 8, |&dip_bps, seed| {
        let mut publisher =
            Publisher::new(create_unlimited_network(4, seed, 8_000_000), 2, 3_000_000);
        let initial_bps = publisher.run_for(5000);
        publisher.run_dip(dip_bps, 4000);
        publisher.run_for(5000);
        // The probes have reached their longest interval, and the seed shifts their phase.
        publisher.run_dip(dip_bps, 30_000 + 3500 * (seed % 8) as i64);
        let final_bps = publisher.run_for(20_000);
        ensure!(
            final_bps > initial_bps * 9 / 10,
            "initial_bps={initial_bps} final_bps={final_bps}"
        );
        Ok(())
    });
}

#[test]
fn a_stalling_uplink_beside_a_broadcast_recovers_from_a_dip() {
    assert_failure_rates(&[200_000], 6, |&stall_us, seed| {
        let mut network = create_unlimited_network(4, seed, 25_000_000);
        (network.jitter_us, network.has_uniform_jitter, network.keeps_order) =
            (10_000.0, true, true);
        network.nodes[0].router_queue_us = 500_000;
        let mut publisher = Publisher {
            broadcast_bps: 6_000_000,
            stall_us,
            ..Publisher::new(network, 2, 3_000_000)
        };
        let initial_bps = publisher.run_for(10_000);
        ensure!(initial_bps > 7_000_000, "initial_bps={initial_bps}");
        publisher.run_dip(6_000_000, 2000);
        let final_bps = publisher.run_for(20_000);
        ensure!(
            final_bps > 7_000_000,
            "the estimate stays low while the stalls last: initial_bps={initial_bps} final_bps={final_bps}"
        );
        Ok(())
    });
}

#[test]
fn the_loss_of_one_receiver_leaves_the_uplink_estimate_of_its_sender() {
    assert_failure_rates(&[0.35], 8, |&loss_probability, seed| {
        let mut publisher =
            Publisher::new(create_unlimited_network(5, seed, 25_000_000), 12, 1_500_000);
        let initial_bps = publisher.run_for(5000);
        for _ in 0..3 {
            publisher.network.nodes[1].downlink = Some(Downlink {
                capacity_bps: 1_000_000_000,
                queue_us: 100_000,
                loss_probability,
                ..Downlink::default()
            });
            publisher.run_for(7000);
            publisher.network.nodes[1].downlink = None;
            publisher.run_for(4000);
        }
        let final_bps = publisher.run_for(10_000);
        ensure!(
            final_bps > initial_bps * 9 / 10,
            "one receiver's loss has lowered the estimate: initial_bps={initial_bps} final_bps={final_bps}"
        );
        Ok(())
    });
}

/// TCP catches up after a dip, which the interface counters show as new traffic.
#[test]
fn other_traffic_after_a_dip_does_not_erase_the_earlier_capacity() {
    assert_failure_rates(&[3_000_000], 4, |&lan_bps, seed| {
        let mut publisher =
            Publisher::new(create_unlimited_network(4, seed, 20_000_000), 2, 500_000);
        let initial_bps = publisher.run_for(3000);
        publisher.network.nodes[0].capacity_bps = 800_000;
        publisher.run_for(2000);
        publisher.network.nodes[0].capacity_bps = 5_000_000;
        publisher.run_for(6000);
        publisher.lan_bps = lan_bps;
        publisher.run_for(1500);
        let peak_bps = publisher.network.nodes[0].endpoint.get_peak_uplink_bps();
        ensure!(peak_bps > initial_bps / 2, "initial_bps={initial_bps} peak_bps={peak_bps}");
        Ok(())
    });
}

#[test]
fn estimate_recovers_after_a_short_lan_transfer() {
    assert_failure_rates(&[40_000_000], 4, |&lan_bps, seed| {
        let mut publisher =
            Publisher::new(create_unlimited_network(4, seed, 12_000_000), 2, 750_000);
        let initial_bps = publisher.run_for(5000);
        publisher.lan_bps = lan_bps;
        publisher.run_for(2000);
        publisher.lan_bps = 0;
        let final_bps = publisher.run_for(10_000);
        ensure!(
            final_bps > initial_bps * 3 / 4,
            "the estimate stays low after a LAN transfer: initial_bps={initial_bps} final_bps={final_bps}"
        );
        Ok(())
    });
}

#[test]
fn estimate_returns_within_4_s_after_each_lan_transfer() {
    assert_failure_rates(&[15_000_000, 40_000_000, 400_000_000], 3, |&lan_bps, seed| {
        let mut publisher =
            Publisher::new(create_unlimited_network(4, seed, 12_000_000), 2, 750_000);
        for index in 0..4 {
            publisher.run_for(4000 + 31 * seed as i64 % 100);
            publisher.lan_bps = lan_bps;
            publisher.run_for(2000);
            publisher.lan_bps = 0;
            let final_bps = publisher.run_for(4000);
            ensure!(final_bps > 9_000_000, "index={index} final_bps={final_bps}");
        }
        Ok(())
    });
}
