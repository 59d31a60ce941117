//! Moves single nodes with their subtrees to cheaper parents, the greatest saving first.

use trackmesh_protocol::manifest::TrackKind;

use super::cost::{MOVE_COST_MS, TAIL_LATENCY_MS};
use super::draft::{Draft, StreamIndex};
use super::network::HostIndex;
use super::placement::{Constraints, Guarantee};

const MAX_PASSES: usize = 3;
const MAX_MOVES_PER_PASS: usize = 60;

struct Move {
    saving_ms: f32,
    stream: StreamIndex,
    host: HostIndex,
    parent: HostIndex,
}

impl Draft<'_> {
    pub fn reparent_nodes(&mut self, streams: &[StreamIndex]) {
        for _ in 0..MAX_PASSES {
            let mut moves = Vec::new();
            for &stream in streams {
                if self.streams[stream].kind == TrackKind::Video {
                    self.collect_moves(stream, &mut moves);
                }
            }
            moves.sort_by(|left, right| right.saving_ms.total_cmp(&left.saving_ms));
            moves.truncate(MAX_MOVES_PER_PASS);
            if moves.iter().filter(|candidate| self.try_move(candidate)).count() == 0 {
                return;
            }
        }
    }

    fn try_move(&mut self, &Move { stream, host, parent, .. }: &Move) -> bool {
        let state = &self.streams[stream];
        let Some(node) = state.tree.find_node(host) else { return false };
        if !self.has_parent_capacity(state, parent, &node, Guarantee::Protected) {
            return false;
        }
        let max_cost_ms = self.compute_tree_cost_ms(stream) - self.get_min_saving_ms(stream);
        let constraints = Constraints { required_parent: Some(parent), ..Constraints::PROTECTED };
        self.run_transaction(|draft| {
            if !draft.reattach_node(stream, host, constraints) {
                return false;
            }
            draft.prune_relays(stream);
            draft.compute_tree_cost_ms(stream) < max_cost_ms
        })
    }

    /// Adds the best move of each node, by a first-order estimate of the change in tree cost.
    fn collect_moves(&self, stream: StreamIndex, moves: &mut Vec<Move>) {
        let state = &self.streams[stream];
        let (tree, nodes) = (&state.tree, state.tree.nodes());
        let latencies_ms = self.compute_latencies_ms(state);
        // The cost of delaying the descendants of a node by 1 ms, without and with the node itself.
        let mut weights = vec![(0.0, 0.0); nodes.len()];
        for (index, node) in nodes.iter().enumerate().rev() {
            let own =
                f32::from(node.is_subscriber) * (1.0 + 2.0 * latencies_ms[index] / TAIL_LATENCY_MS);
            weights[index].1 = weights[index].0 + own;
            if let Some(parent) = node.parent {
                weights[tree.get_index(parent)].0 += weights[index].1;
            }
        }
        let candidates = nodes.iter().enumerate().filter(|(_, node)| {
            self.has_parent_capacity(state, node.host, &nodes[0], Guarantee::Protected)
        });
        let parents = Vec::from_iter(candidates.map(|(index, node)| {
            let [old_wait_ms, wait_ms] =
                [0, 1].map(|count| self.compute_wait_ms(state, node.host, count));
            let cost_ms = (wait_ms - old_wait_ms) * weights[index].0
                + self.compute_load_cost_ms(state, node.host, 1);
            (node, latencies_ms[index] + wait_ms, cost_ms)
        }));
        let min_saving_ms = self.get_min_saving_ms(stream);
        for (index, node) in nodes.iter().enumerate() {
            let Some(old_parent) = node.parent else { continue };
            let weight = weights[index].1;
            let [old_wait_ms, wait_ms] =
                [0, -1].map(|count| self.compute_wait_ms(state, old_parent, count));
            let sibling_weight = weights[tree.get_index(old_parent)].0 - weight;
            let is_committed =
                state.find_committed_node(node.host).is_some_and(|old| old.parent == node.parent);
            let old_cost_ms = latencies_ms[index] * weight
                + (old_wait_ms - wait_ms) * sibling_weight
                - self.compute_load_cost_ms(state, old_parent, -1)
                - f32::from(is_committed) * MOVE_COST_MS;
            let is_dependent = tree.mark_dependents(node.host);
            let options = parents.iter().filter(|(parent, ..)| {
                parent.host != old_parent
                    && !is_dependent[parent.host]
                    && self.can_supply(state, parent, node)
            });
            let options = options.map(|(parent, latency_ms, cost_ms)| {
                let link_ms = self.network.get_link(node.host, parent.host).cost_ms;
                let saving_ms = old_cost_ms - (latency_ms + link_ms) * weight - cost_ms;
                Move { saving_ms, stream, host: node.host, parent: parent.host }
            });
            let best = options.max_by(|left, right| left.saving_ms.total_cmp(&right.saving_ms));
            moves.extend(best.filter(|best| best.saving_ms > min_saving_ms));
        }
    }
}
