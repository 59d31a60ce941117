//! Short disturbances after which the estimate of a host without a limit stays low.

use super::no_limit::create_unlimited_network;
use super::*;
use crate::MessageClass;
use crate::tests::network::Downlink;

const MESSAGE_BYTES: u64 = 1000;

/// Node 0, which sends as many of its tracks as fit its estimate, and at least one.
struct Publisher {
    network: Network,
    track_count: u64,
    track_bps: u64,
    /// What the machine's other programs send through the uplink.
    broadcast_bps: u64,
    /// What they send through another interface.
    lan_bps: u64,
    /// The uplink holds its packets for this long in each second.
    stall_us: i64,
    other_bytes: u64,
    unsent_bytes: u64,
}

impl Publisher {
    fn new(mut network: Network, track_count: u64, track_bps: u64) -> Self {
        network.loss_probability = 0.001;
        (1..network.nodes.len() as u32).for_each(|peer| network.set_fast_heartbeats(0, peer, true));
        Self {
            network,
            track_count,
            track_bps,
            broadcast_bps: 0,
            lan_bps: 0,
            stall_us: 0,
            other_bytes: 0,
            unsent_bytes: 0,
        }
    }

    /// Returns the greatest estimate in the last 2 s.
    fn run_for(&mut self, duration_ms: i64) -> u64 {
        let mut max_estimate_bps = 0;
        for remaining_ms in (0..duration_ms).rev() {
            self.run_millisecond();
            if remaining_ms < 2000 {
                max_estimate_bps = max_estimate_bps.max(get_estimate(&self.network));
            }
        }
        max_estimate_bps
    }

    fn run_millisecond(&mut self) {
        let network = &mut self.network;
        let (now_us, estimate_bps) = (network.now_us, get_estimate(network));
        let sent_count = (estimate_bps * 9 / 10 / self.track_bps).clamp(1, self.track_count);
        self.unsent_bytes += sent_count * self.track_bps / 8000;
        for _ in 0..self.unsent_bytes / MESSAGE_BYTES {
            let peer = network.rng.random_range(1..network.nodes.len() as u32);
            if network.nodes[0].endpoint.queue_delay().as_millis() < 100 {
                network.send_message(0, peer, MessageClass::Video, vec![0; MESSAGE_BYTES as usize]);
            }
        }
        self.unsent_bytes %= MESSAGE_BYTES;
        let node = &mut network.nodes[0];
        if now_us % 1_000_000 == 0 && self.stall_us > 0 {
            node.uplink_idle_at_us = node.uplink_idle_at_us.max(now_us) + self.stall_us;
        }
        node.enqueue_on_uplink(now_us, self.broadcast_bps as usize / 8000);
        self.other_bytes += (self.broadcast_bps + self.lan_bps) / 8000;
        if now_us % 100_000 == 0 {
            let machine_bytes = node.endpoint.counters().sent_ip_bytes + self.other_bytes;
            node.endpoint.record_machine_bytes(node.to_local_time(now_us), machine_bytes);
        }
        network.advance_ms(1);
        network.nodes.iter_mut().for_each(|node| node.messages.clear());
    }

    fn run_dip(&mut self, dip_bps: u64, duration_ms: i64) {
        let capacity_bps = std::mem::replace(&mut self.network.nodes[0].capacity_bps, dip_bps);
        self.run_for(duration_ms);
        self.network.nodes[0].capacity_bps = capacity_bps;
    }
}

#[test]
#[should_panic(expected = "the estimate stays low after two dips")]
fn known_issue_two_slight_dips_lower_the_estimate_without_end() {
    assert_no_seed_fails(&[6_700_000], 4, |&dip_bps, seed| {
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
#[should_panic(expected = "the estimate stays low while the stalls last")]
fn known_issue_a_stalling_uplink_beside_a_broadcast_does_not_recover_from_a_dip() {
    assert_no_seed_fails(&[200_000], 6, |&stall_us, seed| {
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
#[should_panic(expected = "one receiver's loss has lowered the estimate")]
fn known_issue_the_loss_of_one_receiver_lowers_the_uplink_estimate_of_its_sender() {
    assert_no_seed_fails(&[0.35], 8, |&loss_probability, seed| {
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

#[test]
#[should_panic(expected = "the estimate stays low after a LAN transfer")]
fn known_issue_a_short_lan_transfer_halves_the_estimate_until_the_next_idle_probe() {
    assert_no_seed_fails(&[40_000_000], 4, |&lan_bps, seed| {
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
