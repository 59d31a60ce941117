//! Adds a subscriber to a tree that has no free capacity, by changing other edges.

use std::cmp::Reverse;

use super::draft::{Draft, StreamIndex};
use super::network::HostIndex;
use super::optimization::InsertionOrder;
use super::placement::{Constraints, Guarantee};
use super::release::{MAX_RELEASE_ATTEMPTS, Release};
use super::tree::{DELAY_BUDGET_MS, Node};

impl Draft<'_> {
    /// Adds the detached `node` as a leaf, below relay nodes if necessary. Moves no other edge.
    pub fn insert_leaf(&mut self, stream: StreamIndex, node: Node, guarantee: Guarantee) -> bool {
        let constraints = Constraints { guarantee, ..Constraints::PROTECTED };
        self.can_insert(stream, &node)
            && (self.insert_below_hub(stream, node, constraints)
                || self.retry_with_relays(stream, node, constraints, &|draft| {
                    draft.attach_leaf(stream, node, constraints)
                }))
    }

    /// Adds the detached `node` with protection, by moving edges of other streams away from a
    /// possible parent or by rebuilding the tree.
    pub fn insert_by_moving_edges(
        &mut self,
        stream: StreamIndex,
        node: Node,
        release: Release,
    ) -> bool {
        if !self.can_insert(stream, &node) {
            return false;
        }
        let suppliers = self.list_possible_suppliers(stream, &node);
        let insert = |draft: &mut Self| draft.insert_leaf(stream, node, Guarantee::Protected);
        let release_copy = |draft: &mut Self, host| draft.release_capacity(host, stream, release);
        self.retry_with_releases(stream, &suppliers, release, &insert)
            || (!node.is_staged
                && self.run_transaction(|draft| {
                    // Two relay nodes suffice as parent and backup.
                    let mut new_nodes = draft.list_unused_relays(stream, &node);
                    new_nodes.truncate(2);
                    new_nodes.push(node);
                    draft.rebuild_tree(stream, &new_nodes, InsertionOrder::MostHeadroom)
                }))
            || self.release_relay_path(stream, node.host, &release_copy, &insert)
    }

    /// Returns the hosts whose capacity a placement of `node` may need.
    pub fn list_possible_suppliers(&self, stream: StreamIndex, node: &Node) -> Vec<HostIndex> {
        let mut suppliers = self.list_linked_hosts(stream, node.host);
        // The parent or backup may be a relay node, which then needs suppliers of its own.
        for relay in self.list_unused_relays(stream, node) {
            let mut relay_suppliers = self.list_linked_hosts(stream, relay.host);
            relay_suppliers.retain(|supplier| !suppliers.contains(supplier));
            suppliers.push(relay.host);
            suppliers.extend(relay_suppliers);
        }
        suppliers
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
        let constraints =
            Constraints { required_parent: None, required_backup: None, ..constraints };
        let publisher = self.streams[stream].tree.nodes()[0].host;
        // The first relay node takes the best parent, which the second may need more.
        let needs_both = relays.len() > 1 && !self.network.get_link(node.host, publisher).is_usable;
        self.attach_with_relays(stream, node.host, &relays, constraints, attach)
            || needs_both
                && self.attach_with_relays(
                    stream,
                    node.host,
                    &[relays[1], relays[0]],
                    constraints,
                    attach,
                )
    }

    fn attach_with_relays(
        &mut self,
        stream: StreamIndex,
        host: HostIndex,
        relays: &[Node],
        constraints: Constraints,
        attach: &dyn Fn(&mut Self) -> bool,
    ) -> bool {
        self.run_transaction(|draft| {
            let is_attached = (relays.iter()).any(|relay| {
                draft.attach_outside_subtree(stream, host, |draft| {
                    draft.attach_relay(stream, host, *relay, constraints)
                }) && attach(draft)
            });
            if is_attached {
                draft.prune_relays(stream);
            }
            is_attached
        })
    }

    /// Adds `relay` for `host` as a leaf, below a further relay if it has no link to the tree, or, if
    /// no parent has capacity, between a leaf and its parent.
    fn attach_relay(
        &mut self,
        stream: StreamIndex,
        host: HostIndex,
        relay: Node,
        constraints: Constraints,
    ) -> bool {
        let node_count = self.streams[stream].tree.nodes().len();
        // It may have joined as the parent of an earlier relay.
        if !self.can_insert(stream, &relay) {
            return false;
        }
        self.relay_search_cost += node_count;
        if self.attach_leaf(stream, relay, constraints) {
            return true;
        }
        if self.list_linked_hosts(stream, relay.host).is_empty() {
            let parents = self.list_unused_relays(stream, &relay).into_iter();
            return parents.filter(|parent| parent.host != host).any(|parent| {
                self.run_transaction(|draft| {
                    draft.relay_search_cost += node_count;
                    draft.attach_leaf(stream, parent, constraints)
                        && draft.attach_leaf(stream, relay, constraints)
                })
            });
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
                draft.relay_search_cost += node_count;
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
}
