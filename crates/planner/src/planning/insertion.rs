//! Adds a subscriber to a tree that has no free capacity, by changing other edges.

use std::cmp::Reverse;

use super::draft::{Draft, StreamIndex};
use super::network::HostIndex;
use super::optimization::InsertionOrder;
use super::placement::{Constraints, Guarantee};
use super::tree::{DELAY_BUDGET_MS, Node};

/// Possible parents from which one insertion tries to move load.
const MAX_RELEASE_ATTEMPTS: usize = 12;

impl Draft<'_> {
    /// Adds the detached `node` as a leaf, below relay nodes if necessary. Moves no other edge.
    pub fn insert_leaf(&mut self, stream: StreamIndex, node: Node, guarantee: Guarantee) -> bool {
        let constraints = Constraints { guarantee, ..Constraints::PROTECTED };
        self.can_insert(stream, &node)
            && self.retry_with_relays(stream, node, constraints, &|draft| {
                draft.attach_leaf(stream, node, constraints)
            })
    }

    /// Adds the detached `node` with protection, by moving edges of other streams away from a
    /// possible parent or by rebuilding the tree.
    pub fn insert_by_moving_edges(&mut self, stream: StreamIndex, node: Node) -> bool {
        if !self.can_insert(stream, &node) {
            return false;
        }
        let mut suppliers = self.list_linked_hosts(stream, node.host);
        // The parent or backup may be a relay node, which then needs suppliers of its own.
        for relay in self.list_unused_relays(stream, &node) {
            let mut relay_suppliers = self.list_linked_hosts(stream, relay.host);
            relay_suppliers.retain(|supplier| !suppliers.contains(supplier));
            suppliers.extend(relay_suppliers);
        }
        // Releases accumulate, because the node may need capacity at a parent and at a backup.
        self.run_transaction(|draft| {
            suppliers.iter().take(MAX_RELEASE_ATTEMPTS).any(|supplier| {
                draft.release_capacity(*supplier, stream, node.is_staged)
                    && draft.insert_leaf(stream, node, Guarantee::Protected)
            })
        }) || (!node.is_staged
            && self.run_transaction(|draft| {
                // Two relay nodes suffice as parent and backup.
                let mut new_nodes = draft.list_unused_relays(stream, &node);
                new_nodes.truncate(2);
                new_nodes.push(node);
                draft.rebuild_tree(stream, &new_nodes, InsertionOrder::MostHeadroom)
            }))
    }

    fn can_insert(&self, stream: StreamIndex, node: &Node) -> bool {
        self.streams[stream].tree.find_index(node.host).is_none()
    }

    /// Runs `attach`, and again after adding each relay node that has a link to `node`, nearest
    /// first, until it succeeds. Keeps only the relay nodes that are used.
    pub fn retry_with_relays(
        &mut self,
        stream: StreamIndex,
        node: Node,
        constraints: Constraints,
        attach: &dyn Fn(&mut Self) -> bool,
    ) -> bool {
        if attach(self) {
            return true;
        }
        let relays = self.list_unused_relays(stream, &node);
        let constraints = Constraints { required_parent: None, ..constraints };
        self.run_transaction(|draft| {
            let is_attached = (relays.iter())
                .any(|relay| draft.attach_relay(stream, *relay, constraints) && attach(draft));
            if is_attached {
                draft.prune_relays(stream);
            }
            is_attached
        })
    }

    /// Returns the relay nodes outside the tree that could supply `node`, nearest first.
    fn list_unused_relays(&self, stream: StreamIndex, node: &Node) -> Vec<Node> {
        let get_link = |relay: &Node| self.network.get_link(node.host, relay.host);
        let mut relays: Vec<_> = (self.network.relays.iter())
            .map(|relay| Node::new_detached(*relay, false, node.is_staged))
            .filter(|relay| get_link(relay).is_usable && self.can_insert(stream, relay))
            .collect();
        relays.sort_by(|left, right| get_link(left).cost_ms.total_cmp(&get_link(right).cost_ms));
        relays
    }

    /// Adds `relay` as a leaf or, if no parent has capacity, between a leaf and its parent.
    fn attach_relay(&mut self, stream: StreamIndex, relay: Node, constraints: Constraints) -> bool {
        if self.attach_leaf(stream, relay, constraints) {
            return true;
        }
        let state = &self.streams[stream];
        if self.get_headroom_bps(relay.host) < 2 * state.usage.copy_bps {
            return false;
        }
        let nodes = state.tree.nodes();
        let leaves: Vec<_> = (nodes.iter().copied())
            .filter(|leaf| leaf.parent.is_some())
            .filter(|leaf| !nodes.iter().any(|node| node.depends_on(leaf.host)))
            .take(MAX_RELEASE_ATTEMPTS)
            .collect();
        leaves.iter().any(|leaf| {
            self.run_transaction(|draft| {
                draft.remove_hosts(stream, &[leaf.host]);
                draft.attach_leaf(stream, relay, constraints)
                    && draft.attach_leaf(stream, leaf.to_detached(), constraints)
            })
        })
    }

    /// Returns the hosts in the tree that reach `host` within the delay budget: the publisher, whose
    /// children need no backup, and then by decreasing headroom.
    pub fn list_linked_hosts(&self, stream: StreamIndex, host: HostIndex) -> Vec<HostIndex> {
        let tree = &self.streams[stream].tree;
        let mut hosts: Vec<_> = (tree.nodes().iter().zip(tree.paths()))
            .filter(|(node, path)| {
                let link = self.network.get_link(host, node.host);
                link.is_usable && path.worst_delay_ms + link.delay_ms <= DELAY_BUDGET_MS
            })
            .map(|(node, _)| node.host)
            .collect();
        hosts.sort_by_key(|host| {
            (tree.get_index(*host) != 0, Reverse(self.get_headroom_bps(*host)))
        });
        hosts
    }

    /// Moves children and backups in other streams away from `host` until it can send one more copy
    /// of `stream`: at once, or after retirement if `is_staged`. Changes nothing if that fails.
    pub fn release_capacity(
        &mut self,
        host: HostIndex,
        stream: StreamIndex,
        is_staged: bool,
    ) -> bool {
        let child = Node::new_detached(host, true, is_staged);
        let has_capacity = |draft: &Self| {
            draft.has_parent_capacity(&draft.streams[stream], host, &child, Guarantee::Protected)
        };
        if has_capacity(self) {
            return true;
        }
        let copy_bps = self.streams[stream].usage.copy_bps;
        if self.failed_releases.contains(&(host, copy_bps, is_staged)) {
            return false;
        }
        let is_released = self.run_transaction(|draft| {
            for (other, child) in draft.list_children(host) {
                let is_useful = is_staged || draft.streams[other].usage.exceeds_retiring_load(host);
                if other != stream
                    && is_useful
                    && draft.move_child(other, child, host)
                    && has_capacity(draft)
                {
                    return true;
                }
            }
            let limit_bps = draft.network.hosts[host].budget_bps - copy_bps;
            draft.move_backups(host, limit_bps) && has_capacity(draft)
        });
        if !is_released {
            self.failed_releases.insert((host, copy_bps, is_staged));
        }
        is_released
    }

    fn move_child(&mut self, stream: StreamIndex, child: HostIndex, parent: HostIndex) -> bool {
        let state = &self.streams[stream];
        let Some(node) = state.tree.find_node(child).filter(|node| node.parent == Some(parent))
        else {
            return false;
        };
        let has_alternative = !self.network.relays.is_empty()
            || state.tree.nodes().iter().any(|other| {
                ![child, parent].contains(&other.host)
                    && self.has_parent_capacity(state, other.host, &node, Guarantee::Protected)
            });
        has_alternative && self.reattach_using_relays(stream, child, Constraints::excluding(parent))
    }

    /// Moves backups away from `host`. Returns whether its peak load is then within `limit_bps`.
    fn move_backups(&mut self, host: HostIndex, limit_bps: i64) -> bool {
        if self.ledger.settled.get_load_bps(host) > limit_bps {
            return false;
        }
        while let Some((stream, node)) = self.find_excess_backup(host, limit_bps) {
            let any_parent = Constraints::excluding(host);
            let same_parent = Constraints { required_parent: node.parent, ..any_parent };
            if !self.reattach_node(stream, node.host, same_parent)
                && !self.reattach_node(stream, node.host, any_parent)
            {
                return false;
            }
        }
        true
    }
}
