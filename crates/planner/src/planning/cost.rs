//! The delay model that placement and optimization minimize. All costs are in milliseconds.
//!
//! The cost of a plan is a sum over subscribers and uplinks. Replacing one tree changes it by the
//! difference in `compute_tree_cost_ms`, so repeated optimization terminates.

use super::draft::{Draft, Stream, StreamIndex};
use super::network::HostIndex;

/// A subscriber at this latency costs twice its latency, so that the slowest paths improve first.
pub const TAIL_LATENCY_MS: f32 = 70.0;
/// The cost of changing the parent or backup of a committed node.
pub const MOVE_COST_MS: f32 = 20.0;
const UNPROTECTED_COST_MS: f32 = 1000.0;
/// A tree's cost counts latency about this many times as much as a placement does.
const TREE_RECOVERY_WEIGHT: f32 = 3.0;
/// The share of a burst that counts as latency, for each child after the first. Relays forward each
/// packet on arrival, so short bursts along a path overlap and only long ones add delay.
const BURST_WEIGHT_PER_SIBLING: f32 = 0.1;
/// The price of 1 Mbit/s on a full uplink. It falls with the fourth power of utilization.
const FULL_UPLINK_PRICE_MS: f32 = 100.0;
/// The price of 1 Mbit/s of the capacity that a publisher needs for its own renditions.
const DISPLACEMENT_PRICE_MS: f32 = 1000.0;
/// The cost of 1 ms of mean queue on an uplink, which delays every stream that passes it.
const QUEUE_WEIGHT: f32 = 20.0;
const KEYFRAME_INTERVAL_MS: f32 = 2000.0;
/// The share of the load that keeps arriving while a burst drains.
const DELTA_FRAME_SHARE: f32 = 0.87;
/// What a stalling host adds to the latency of a stream that it relays: a stall and its backlog.
const STALL_DELAY_MS: f32 = 200.0;
/// Consecutive stalls leave an uplink this share of one delivery deadline.
const STALLING_CAPACITY_SHARE: f32 = 0.25;

impl Draft<'_> {
    /// Returns what the uplink of `host` adds to the latency of each of its children in `stream`, if
    /// it had `added_count` more of them.
    pub fn compute_wait_ms(&self, stream: &Stream, host: HostIndex, added_count: i64) -> f32 {
        let child_count = stream.usage.count_children(host) + added_count;
        let weighted_kilobits = (child_count - 1) * child_count * stream.usage.burst_kilobits;
        let is_stalling_relay =
            self.network.hosts[host].is_stalling && stream.usage.publisher != Some(host);
        BURST_WEIGHT_PER_SIBLING * weighted_kilobits as f32 * self.compute_ms_per_kilobit(host)
            + f32::from(is_stalling_relay) * STALL_DELAY_MS
    }

    pub fn compute_ms_per_kilobit(&self, host: HostIndex) -> f32 {
        let host = &self.network.hosts[host];
        let share = if host.is_stalling { STALLING_CAPACITY_SHARE } else { 1.0 };
        1e6 / (host.ceiling_bps.max(1) as f32 * share)
    }

    /// Returns the change in the cost of the uplink of `host` if it had `added_count` more children
    /// in `stream`: the price of its load, and the mean queue that the bursts of all streams cause.
    pub fn compute_load_cost_ms(&self, stream: &Stream, host: HostIndex, added_count: i64) -> f32 {
        let (usage, ms_per_kilobit) = (&stream.usage, self.compute_ms_per_kilobit(host));
        let compute_cost_ms = |load_bps: i64, squared_bursts: i64| {
            let utilization = to_megabits(load_bps) * ms_per_kilobit;
            let idle_share = 1.0 - DELTA_FRAME_SHARE * utilization.min(1.0);
            let queue_ms = squared_bursts as f32 * ms_per_kilobit * ms_per_kilobit
                / (2.0 * KEYFRAME_INTERVAL_MS * idle_share);
            compute_price_ms(utilization) * to_megabits(load_bps) / 5.0 + QUEUE_WEIGHT * queue_ms
        };
        let load_bps = self.ledger.settled.get_load_bps(host);
        let squared_bursts = self.ledger.squared_bursts[host];
        compute_cost_ms(
            load_bps + added_count * usage.copy_bps,
            squared_bursts + usage.compute_squared_burst_change(host, added_count),
        ) - compute_cost_ms(load_bps, squared_bursts)
            + self.compute_displacement_cost_ms(
                host,
                usage.compute_further_copy_change(host, added_count),
            )
    }

    /// Returns the price of what `added_bps` of further copies take from the renditions of `host`.
    fn compute_displacement_cost_ms(&self, host: HostIndex, added_bps: i64) -> f32 {
        let used_bps = self.ledger.further_copies_bps[host];
        let compute_excess_bps =
            |used_bps: i64| (used_bps - self.network.hosts[host].spare_bps).max(0);
        let displaced_bps = compute_excess_bps(used_bps + added_bps) - compute_excess_bps(used_bps);
        DISPLACEMENT_PRICE_MS * to_megabits(displaced_bps)
    }

    /// Returns the expected delay of the largest frame at each node, with penalties for loss.
    pub fn compute_latencies_ms(&self, stream: &Stream) -> Vec<f32> {
        let mut latencies_ms = Vec::with_capacity(stream.tree.nodes().len());
        for node in stream.tree.nodes() {
            latencies_ms.push(node.parent.map_or(0.0, |parent| {
                latencies_ms[stream.tree.get_index(parent)]
                    + self.network.get_link(node.host, parent).cost_ms
                    + self.compute_wait_ms(stream, parent, 0)
            }));
        }
        latencies_ms
    }

    pub fn compute_subscriber_costs_ms(&self, stream: &Stream) -> impl Iterator<Item = f32> {
        let nodes = stream.tree.nodes().iter().zip(stream.tree.paths());
        nodes
            .zip(
                self.compute_latencies_ms(stream).into_iter().zip(self.list_recovery_paths(stream)),
            )
            .filter(|((node, _), _)| node.is_subscriber)
            .map(|((_, path), (latency_ms, recovery_path))| {
                compute_latency_cost_ms(latency_ms)
                    + recovery_path.compute_cost_ms() * TREE_RECOVERY_WEIGHT
                    + f32::from(path.unprotected_count) * UNPROTECTED_COST_MS
            })
    }

    pub fn compute_tree_cost_ms(&self, stream: StreamIndex) -> f32 {
        let state = &self.streams[stream];
        let load_costs_ms =
            state.tree.nodes().iter().map(|node| match state.usage.count_children(node.host) {
                0 => 0.0,
                child_count => -self.compute_load_cost_ms(state, node.host, -child_count),
            });
        let moved_count = (state.committed_nodes.iter())
            .filter(|old| {
                state.tree.find_node(old.host).is_some_and(|new| new.parent != old.parent)
            })
            .count();
        self.compute_subscriber_costs_ms(state).chain(load_costs_ms).sum::<f32>()
            + moved_count as f32 * MOVE_COST_MS
    }

    /// Returns the cost of the tree if an unlimited publisher supplied every subscriber.
    pub fn compute_direct_cost_ms(&self, stream: &Stream) -> f32 {
        let nodes = stream.tree.nodes();
        (nodes.iter().filter(|node| node.is_subscriber))
            .map(|node| self.network.get_link(nodes[0].host, node.host))
            .filter(|link| link.is_usable)
            .map(|link| compute_latency_cost_ms(link.delay_ms))
            .sum()
    }
}

fn compute_latency_cost_ms(latency_ms: f32) -> f32 {
    latency_ms * (1.0 + latency_ms / TAIL_LATENCY_MS)
}

/// Returns the price of 1 Mbit/s on an uplink.
pub fn compute_price_ms(utilization: f32) -> f32 {
    FULL_UPLINK_PRICE_MS * (utilization * utilization) * (utilization * utilization)
}

pub fn to_megabits(bits: i64) -> f32 {
    bits as f32 * 1e-6
}
