//! Makes room for a host that needs relay nodes because it has no link to the publisher.
//!
//! Its parent and backup may both be new to the tree, which takes four copies on up to four
//! uplinks at once.

use super::draft::{Draft, Stream, StreamIndex};
use super::network::{HostIndex, clamp_bitrate};
use super::optimization::InsertionOrder;
use super::release::{MAX_RELEASE_ATTEMPTS, Release};
use super::tree::Node;

impl Draft<'_> {
    /// Calls `release`, which frees one copy at a host, for each possible supplier until `attach`
    /// succeeds. Changes nothing if it never does.
    pub fn release_relay_path(
        &mut self,
        stream: StreamIndex,
        host: HostIndex,
        release: &dyn Fn(&mut Self, HostIndex) -> bool,
        attach: &dyn Fn(&mut Self) -> bool,
    ) -> bool {
        let copy_bps = self.streams[stream].usage.copy_bps;
        let mut released = Vec::new();
        self.run_transaction(|draft| {
            draft.list_relay_path_suppliers(stream, host).into_iter().any(|supplier| {
                // Otherwise each release would move its load into the room of an earlier one.
                draft.change_budgets(&released, -copy_bps);
                let is_released = release(draft, supplier);
                draft.change_budgets(&released, copy_bps);
                released.extend(is_released.then_some(supplier));
                is_released && attach(draft)
            })
        })
    }

    /// Adds `node` while another tree with relay nodes is empty, and then rebuilds that tree with
    /// only the relay nodes that it needs.
    pub fn insert_by_rebuilding_other_tree(&mut self, stream: StreamIndex, node: Node) -> bool {
        if self.list_relay_path_suppliers(stream, node.host).is_empty() {
            return false;
        }
        let others = (0..self.streams.len()).filter(|other| {
            let Stream { kind, tree, .. } = &self.streams[*other];
            *other != stream
                && *kind == self.streams[stream].kind
                && tree.nodes().iter().skip(1).any(|node| !node.is_subscriber)
        });
        Vec::from_iter(others.take(MAX_RELEASE_ATTEMPTS)).into_iter().any(|other| {
            let nodes = self.streams[other].tree.nodes();
            let subscribers = nodes.iter().filter(|node| node.is_subscriber);
            let (root, subscribers) =
                (nodes[0], Vec::from_iter(subscribers.map(|node| node.to_detached())));
            self.failed_releases.clear();
            self.run_transaction(|draft| {
                draft.set_nodes(other, &[root]);
                draft.insert_by_moving_edges(stream, node, Release::STAGED)
                    && draft.rebuild_tree(other, &subscribers, InsertionOrder::MostHeadroom)
            })
        })
    }

    /// Lists the relay nodes and the publisher twice, since each may send two of the copies, and
    /// then the other hosts of the tree.
    fn list_relay_path_suppliers(&self, stream: StreamIndex, host: HostIndex) -> Vec<HostIndex> {
        let tree = &self.streams[stream].tree;
        let is_linked = |other: &HostIndex| self.network.get_link(host, *other).is_usable;
        let publisher = tree.nodes()[0].host;
        if is_linked(&publisher) {
            return Vec::new();
        }
        let mut suppliers = Vec::from_iter(self.network.relays.iter().copied().filter(is_linked));
        suppliers.extend(self.list_relaying_performers(stream, host));
        if suppliers.is_empty() {
            return suppliers;
        }
        suppliers.push(publisher);
        let others = tree.select_hosts(|node| node.host != host && !suppliers.contains(&node.host));
        suppliers.repeat(2).into_iter().chain(others).take(MAX_RELEASE_ATTEMPTS).collect()
    }

    /// Runs `attach` while neither `host` nor its dependents can become a supplier. A relay node
    /// below them could not supply `host`.
    pub fn attach_outside_subtree(
        &mut self,
        stream: StreamIndex,
        host: HostIndex,
        attach: impl FnOnce(&mut Self) -> bool,
    ) -> bool {
        let tree = &self.streams[stream].tree;
        if tree.find_index(host).is_none() {
            return attach(self);
        }
        let is_dependent = tree.mark_dependents(host);
        let dependents = tree.select_hosts(|node| is_dependent[node.host]);
        let max_budget_bps = clamp_bitrate(u64::MAX);
        self.change_budgets(&dependents, -max_budget_bps);
        let is_attached = attach(self);
        self.change_budgets(&dependents, max_budget_bps);
        is_attached
    }

    pub fn change_budgets(&mut self, hosts: &[HostIndex], change_bps: i64) {
        hosts.iter().for_each(|host| self.network.hosts[*host].budget_bps += change_bps);
    }
}
