//! Rebuilds trees at the current uplink prices, and keeps a result only if it is clearly cheaper.

use std::cmp::Reverse;

use super::draft::{Draft, StreamIndex};
use super::placement::{Constraints, GREEDY_LOAD_WEIGHT, Guarantee, find_cheapest};
use super::tree::Node;

/// The cost of issuing a route only to improve it.
const ROUTE_COST_MS: f32 = 40.0;
/// Such a route is rebuilt only if that also saves this share of its cost. The margin exceeds
/// measurement noise, which therefore causes no oscillation.
const MIN_SAVING_SHARE: f32 = 0.05;
/// A tree within this ratio of the cost of direct paths is not worth the time of a rebuild.
const ACCEPTED_COST_RATIO: f32 = 1.2;
/// Unchanged trees that one run tries to rebuild: this many of the slowest, and as many in rotation.
const REVIEWED_TREE_COUNT: usize = 3;

#[derive(Clone, Copy)]
pub enum InsertionOrder {
    NearestToPublisher,
    MostHeadroom,
    /// Each host is the farthest from all earlier ones, so every region gets an early copy.
    Dispersed,
}

const INSERTION_ORDERS: [InsertionOrder; 3] =
    [InsertionOrder::NearestToPublisher, InsertionOrder::MostHeadroom, InsertionOrder::Dispersed];

impl Draft<'_> {
    pub fn optimize_trees(&mut self) {
        let (changed, mut unchanged): (Vec<_>, Vec<_>) = (0..self.streams.len())
            .filter(|stream| {
                let state = &self.streams[*stream];
                state.tree.nodes().len() > 2 && !state.has_staged_node()
            })
            .partition(|stream| self.needs_new_route(&self.streams[*stream]));
        let is_retirement_only = changed.is_empty()
            && (self.input.plan.iter_previous_routes())
                .any(|route| self.input.retirable.contains(&route.id));
        if is_retirement_only && self.is_lightly_loaded {
            return;
        }
        // Optional transitions would delay the subscriptions that wait for capacity.
        let has_staged_node = self.has_staged_node();
        let deferred = self.streams.iter().filter(|stream| stream.may_await_keyframe());
        let deferred_tracks = Vec::from_iter(deferred.map(|stream| stream.id.track));
        unchanged.retain(|stream| {
            let state = &self.streams[*stream];
            !(has_staged_node
                || state.is_in_transition
                || deferred_tracks.contains(&state.id.track))
        });
        changed.iter().for_each(|stream| self.improve_tree(*stream, InsertionOrder::Dispersed));
        self.reparent_nodes(&[&changed[..], &unchanged].concat());
        self.review_trees(unchanged);
    }

    fn review_trees(&mut self, mut streams: Vec<StreamIndex>) {
        let version = self.input.plan.version as usize;
        let offset = version.wrapping_mul(REVIEWED_TREE_COUNT) % streams.len().max(1);
        let mut selected: Vec<_> =
            streams[offset..].iter().copied().take(REVIEWED_TREE_COUNT).collect();
        streams.sort_by_cached_key(|stream| {
            let costs_ms = self.compute_subscriber_costs_ms(&self.streams[*stream]);
            Reverse(costs_ms.fold(0.0, f32::max) as u64)
        });
        selected.extend(streams.iter().take(REVIEWED_TREE_COUNT));
        let order = INSERTION_ORDERS[version % INSERTION_ORDERS.len()];
        selected.into_iter().for_each(|stream| self.improve_tree(stream, order));
    }

    fn improve_tree(&mut self, stream: StreamIndex, order: InsertionOrder) {
        let (state, cost_ms) = (&self.streams[stream], self.compute_tree_cost_ms(stream));
        if cost_ms < self.compute_direct_cost_ms(state) * ACCEPTED_COST_RATIO {
            return;
        }
        let saving_share = if self.needs_new_route(state) { 0.0 } else { MIN_SAVING_SHARE };
        let max_cost_ms = cost_ms * (1.0 - saving_share) - self.get_min_saving_ms(stream);
        self.run_transaction(|draft| {
            draft.rebuild_tree(stream, &[], order)
                && draft.compute_tree_cost_ms(stream) < max_cost_ms
        });
    }

    pub fn get_min_saving_ms(&self, stream: StreamIndex) -> f32 {
        if self.needs_new_route(&self.streams[stream]) { 1.0 } else { ROUTE_COST_MS }
    }

    /// Builds the tree again with all nodes protected, adding `new_nodes`. Must run in a
    /// transaction, because the tree is incomplete if the result is false.
    pub fn rebuild_tree(
        &mut self,
        stream: StreamIndex,
        new_nodes: &[Node],
        order: InsertionOrder,
    ) -> bool {
        let state = &self.streams[stream];
        let root = state.tree.nodes()[0];
        let old_nodes = state.tree.nodes()[1..].iter().map(|node| node.to_detached());
        let mut pending: Vec<_> = old_nodes.chain(new_nodes.iter().copied()).collect();
        self.set_nodes(stream, &[root]);
        self.sort_nodes(stream, &mut pending, order);
        pending.sort_by_key(|node| !self.network.hubs.contains(&node.host));
        for relay in pending.extract_if(.., |node| !node.is_subscriber) {
            // A hub joins again with the first subscriber.
            if !self.network.hubs.contains(&relay.host) {
                self.attach_leaf(stream, relay, Constraints::PROTECTED);
            }
        }
        // A node may fit only below one that is later in the order.
        while !pending.is_empty() {
            let pending_count = pending.len();
            pending.retain(|node| !self.insert_leaf(stream, *node, Guarantee::Protected));
            if pending.len() == pending_count {
                return false;
            }
        }
        self.prune_relays(stream);
        true
    }

    fn sort_nodes(&self, stream: StreamIndex, nodes: &mut [Node], order: InsertionOrder) {
        let state = &self.streams[stream];
        let get_distance_ms = |node: &Node, host| self.network.get_link(host, node.host).cost_ms;
        // Early nodes become parents, so hosts with expensive uplinks go last.
        let compute_price_ms =
            |node: &Node| GREEDY_LOAD_WEIGHT * self.compute_load_cost_ms(state, node.host, 1);
        let publisher = state.tree.nodes()[0].host;
        match order {
            InsertionOrder::NearestToPublisher => nodes.sort_by_cached_key(|node| {
                (get_distance_ms(node, publisher) + compute_price_ms(node)) as u64
            }),
            InsertionOrder::MostHeadroom => {
                nodes.sort_by_key(|node| Reverse(self.get_headroom_bps(node.host)));
            }
            InsertionOrder::Dispersed => {
                let mut remaining: Vec<_> = (nodes.iter())
                    .map(|node| (*node, compute_price_ms(node), get_distance_ms(node, publisher)))
                    .collect();
                for next in nodes {
                    let costs_ms =
                        remaining.iter().map(|(_, price_ms, distance_ms)| price_ms - distance_ms);
                    let index = find_cheapest(costs_ms.zip(0..)).expect("one entry per node");
                    *next = remaining.swap_remove(index).0;
                    for (node, _, distance_ms) in &mut remaining {
                        *distance_ms = distance_ms.min(get_distance_ms(node, next.host));
                    }
                }
            }
        }
    }
}
