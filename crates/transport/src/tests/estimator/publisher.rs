//! A host that sheds tracks by its estimate, on a machine with other traffic.

use super::*;
use crate::MessageClass;

const MESSAGE_BYTES: u64 = 1000;

/// Node 0, which sends as many of its tracks as fit its estimate, and at least one.
pub struct Publisher {
    pub network: Network,
    pub track_count: u64,
    pub track_bps: u64,
    /// What the encoders send, as a percentage of `track_bps`.
    pub output_percent: u64,
    /// What the machine's other programs send through the uplink.
    pub broadcast_bps: u64,
    /// What they send through another interface.
    pub lan_bps: u64,
    /// The uplink holds its packets for this long in each second.
    pub stall_us: i64,
    pub other_bytes: u64,
    pub unsent_bytes: u64,
}

impl Publisher {
    pub fn new(mut network: Network, track_count: u64, track_bps: u64) -> Self {
        network.loss_probability = 0.001;
        (1..network.nodes.len() as u32).for_each(|peer| network.set_fast_heartbeats(0, peer, true));
        Self {
            network,
            track_count,
            track_bps,
            output_percent: 100,
            broadcast_bps: 0,
            lan_bps: 0,
            stall_us: 0,
            other_bytes: 0,
            unsent_bytes: 0,
        }
    }

    /// Returns the greatest estimate in the last 2 s.
    pub fn run_for(&mut self, duration_ms: i64) -> u64 {
        let mut max_estimate_bps = 0;
        for remaining_ms in (0..duration_ms).rev() {
            self.run_millisecond();
            if remaining_ms < 2000 {
                max_estimate_bps = max_estimate_bps.max(get_estimate(&self.network));
            }
        }
        max_estimate_bps
    }

    pub fn run_millisecond(&mut self) {
        let network = &mut self.network;
        let (now_us, estimate_bps) = (network.now_us, get_estimate(network));
        let sent_count = (estimate_bps * 9 / 10 / self.track_bps).clamp(1, self.track_count);
        self.unsent_bytes += sent_count * self.track_bps * self.output_percent / 800_000;
        let is_running = !network.nodes[0].paused;
        while is_running && self.unsent_bytes >= MESSAGE_BYTES {
            self.unsent_bytes -= MESSAGE_BYTES;
            let peer = network.rng.random_range(1..network.nodes.len() as u32);
            if network.nodes[0].endpoint.queue_delay().as_millis() < 100 {
                network.send_message(0, peer, MessageClass::Video, vec![0; MESSAGE_BYTES as usize]);
            }
        }
        let node = &mut network.nodes[0];
        if now_us % 1_000_000 == 0 && self.stall_us > 0 {
            node.uplink_idle_at_us = node.uplink_idle_at_us.max(now_us) + self.stall_us;
        }
        node.enqueue_on_uplink(now_us, self.broadcast_bps as usize / 8000);
        self.other_bytes += (self.broadcast_bps + self.lan_bps) / 8000;
        if is_running && now_us % 100_000 == 0 {
            let machine_bytes = node.endpoint.counters().sent_ip_bytes + self.other_bytes;
            node.endpoint.record_machine_bytes(node.to_local_time(now_us), machine_bytes);
        }
        network.advance_ms(1);
        network.nodes.iter_mut().for_each(|node| node.messages.clear());
    }

    pub fn run_dip(&mut self, dip_bps: u64, duration_ms: i64) {
        let capacity_bps = std::mem::replace(&mut self.network.nodes[0].capacity_bps, dip_bps);
        self.run_for(duration_ms);
        self.network.nodes[0].capacity_bps = capacity_bps;
    }
}
