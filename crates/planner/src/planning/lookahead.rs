//! Prepares for a subscription that fits only after a chain of moves over several retirements.

use super::draft::{Draft, StreamIndex};
use super::network::HostIndex;
use super::release::Release;
use super::tree::Node;

impl Draft<'_> {
    /// Searches for trees that serve `host` once all routes have retired, and returns whether they
    /// exist. Adopts those that fit already, and withholds the capacity that the others will need.
    pub fn prepare_insertion(&mut self, stream: StreamIndex, host: HostIndex) -> bool {
        let (mut trees, mut peak_loads_bps) = (Vec::new(), Vec::new());
        let failed_releases = std::mem::take(&mut self.failed_releases);
        self.ignores_transitions = true;
        self.run_transaction(|draft| {
            let node = Node::new_detached(host, true, false);
            let mut releases = (0..=1).map(|depth| Release { depth, ..Release::STAGED });
            if releases.any(|release| draft.insert_by_moving_edges(stream, node, release))
                || draft.insert_without_rationing(stream, node)
            {
                trees = draft.copy_edited_trees();
                peak_loads_bps = draft.ledger.settled.list_peak_loads_bps();
            }
            false
        });
        (self.ignores_transitions, self.failed_releases) = (false, failed_releases);
        if trees.is_empty() {
            return false;
        }
        while let Some(index) =
            trees.iter().position(|(stream, nodes)| self.adopt_tree(*stream, nodes))
        {
            trees.swap_remove(index);
        }
        if !trees.is_empty() && !self.insert_subscriber(stream, host, true) {
            if !self.has_transition() {
                return false;
            }
            for (host, peak_bps) in peak_loads_bps.into_iter().enumerate() {
                self.network.hosts[host].budget_bps -=
                    (peak_bps - self.ledger.settled.get_peak_load_bps(host)).max(0);
            }
        }
        true
    }

    fn insert_without_rationing(&mut self, stream: StreamIndex, node: Node) -> bool {
        let min_count = std::mem::take(&mut self.min_relayed_subscriber_count);
        self.failed_releases.clear();
        let is_inserted =
            min_count > 0 && self.insert_by_moving_edges(stream, node, Release::STAGED);
        self.min_relayed_subscriber_count = min_count;
        is_inserted
    }

    /// Replaces the tree with `nodes`, unless that takes a supplier above its budget.
    fn adopt_tree(&mut self, stream: StreamIndex, nodes: &[Node]) -> bool {
        let tree = &self.streams[stream].tree;
        let changed = nodes.iter().filter(|node| tree.find_node(node.host) != Some(**node));
        let suppliers =
            Vec::from_iter(changed.flat_map(|node| [node.parent, node.backup]).flatten());
        self.run_transaction(|draft| {
            draft.set_nodes(stream, nodes);
            let tables = [&draft.ledger.transitional, &draft.ledger.settled];
            suppliers.iter().all(|&host| {
                let budget_bps = draft.network.hosts[host].budget_bps;
                tables.iter().all(|table| table.get_peak_load_bps(host) <= budget_bps)
            })
        })
    }
}
