//! Backups on a publisher whose uplink has no room for a reserve.
//!
//! A publisher stops sending to a child after one delivery deadline of silence, and can then hand
//! that copy over to one of the child's orphans. That repair is slower than one from a reserve, but
//! without it each track of such a publisher could have only one subscriber.

use std::collections::BTreeMap;

use super::draft::Stream;
use super::network::{HostIndex, Network};
use super::tree::Node;

/// The publisher's children whose copies are handed over, each with whether only staged nodes
/// rely on that.
pub type Handovers = BTreeMap<HostIndex, bool>;

pub fn list_handovers(nodes: &[Node]) -> Handovers {
    let mut handovers = Handovers::new();
    for child in nodes.iter().filter(|node| node.parent == Some(nodes[0].host)) {
        let orphans = nodes
            .iter()
            .filter(|node| (node.parent, node.backup) == (Some(child.host), child.parent));
        handovers.extend(orphans.map(|node| (child.host, node.is_staged)).min());
    }
    handovers
}

impl Stream<'_> {
    /// Returns whether the backup of `node` would need no reserve for it.
    pub fn has_unused_handover(&self, node: &Node) -> bool {
        let publisher = Some(self.tree.nodes()[0].host);
        self.usage.handovers.as_ref().zip(node.parent).is_some_and(|(handovers, parent)| {
            node.backup == publisher
                && self.tree.find_node(parent).is_some_and(|parent| parent.parent == publisher)
                && !handovers.contains_key(&parent)
        })
    }

    /// Returns whether `node` receives the copy of a parent that the publisher cannot reach.
    pub fn is_supplied_by_handover(&self, network: &Network, node: &Node) -> bool {
        let publisher = self.tree.nodes()[0].host;
        self.usage.handovers.as_ref().zip(node.parent).is_some_and(|(handovers, parent)| {
            node.backup == Some(publisher)
                && handovers.contains_key(&parent)
                && network.is_link_broken(publisher, parent)
        })
    }

    /// Returns whether the staged `node` would be the first in the route to rely on a handover.
    pub fn has_staged_handover(&self, node: &Node) -> bool {
        self.usage.handovers.as_ref().zip(node.parent).is_some_and(|(handovers, parent)| {
            node.backup == Some(self.tree.nodes()[0].host) && handovers.get(&parent) == Some(&true)
        })
    }
}
