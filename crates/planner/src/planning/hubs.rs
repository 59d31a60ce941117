//! Builds trees below the few fast performers of a session whose other uplinks cannot carry it.
//!
//! Relays that join only once a tree is full come too late there: the slow uplinks are then full of
//! relay work, and lack room for their own tracks. See `journal/any-host-relays.md`.

use super::draft::{Draft, StreamIndex};
use super::placement::Constraints;
use super::tree::Node;

/// A parent and a backup.
const HUBS_PER_TREE: usize = 2;

impl Draft<'_> {
    /// Adds the detached `node` as a child of a hub, which joins the tree if necessary. Returns false,
    /// changing nothing, if that does not fit or saves no uplink.
    pub fn insert_below_hub(
        &mut self,
        stream: StreamIndex,
        node: Node,
        constraints: Constraints,
    ) -> bool {
        if self.network.hubs.is_empty() || self.streams[stream].count_subscriptions() < 2 {
            return false;
        }
        if self.network.hubs.contains(&node.host) {
            return self.attach_hub(stream, node, constraints);
        }
        self.run_transaction(|draft| {
            for relay in draft.list_unused_relays(stream, &node) {
                if draft.network.hubs.contains(&relay.host)
                    && draft.list_tree_hubs(stream).len() < HUBS_PER_TREE
                {
                    draft.attach_hub(stream, relay, constraints);
                }
            }
            let is_attached =
                draft.attach_leaf(stream, node, Constraints { needs_hub: true, ..constraints });
            draft.prune_relays(stream);
            is_attached
        })
    }

    /// Only the first hub of a tree takes a copy from a slow uplink, if possible.
    fn attach_hub(&mut self, stream: StreamIndex, hub: Node, constraints: Constraints) -> bool {
        self.attach_leaf(stream, hub, Constraints { needs_hub: true, ..constraints })
            || self.attach_leaf(stream, hub, constraints)
    }

    fn list_tree_hubs(&self, stream: StreamIndex) -> Vec<usize> {
        self.streams[stream].tree.select_hosts(|node| self.network.hubs.contains(&node.host))
    }
}
