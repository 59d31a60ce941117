//! An editable forwarding tree with its path delays.

use super::network::{HostIndex, Network};

/// A new path, also a repaired one, takes at most this long. The rest of the delivery deadline is
/// for keyframe bursts and retransmissions.
pub const DELAY_BUDGET_MS: f32 = 320.0;
/// A committed path is removed above this delay.
pub const DELAY_CEILING_MS: f32 = 370.0;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Node {
    pub host: HostIndex,
    /// `None` for the publisher, and for an orphan during an edit.
    pub parent: Option<HostIndex>,
    pub backup: Option<HostIndex>,
    pub is_subscriber: bool,
    /// A staged node reserves capacity that a retirement will release. It is not in the route.
    pub is_staged: bool,
}

impl Node {
    pub fn new_detached(host: HostIndex, is_subscriber: bool, is_staged: bool) -> Self {
        Self { host, parent: None, backup: None, is_subscriber, is_staged }
    }

    pub fn to_detached(self) -> Self {
        Self { parent: None, backup: None, ..self }
    }

    pub fn depends_on(&self, host: HostIndex) -> bool {
        self.parent == Some(host) || self.backup == Some(host)
    }
}

/// Properties of the path from the publisher to one node.
#[derive(Clone, Copy)]
pub struct Path {
    /// Infinite for an orphan and its descendants.
    pub delay_ms: f32,
    /// The maximum delay over no failure and each single failure that backups repair.
    pub worst_delay_ms: f32,
    /// The number of ancestors whose failure no backup repairs.
    pub unprotected_count: u8,
    /// Whether such an ancestor is indispensable. It does not count in `unprotected_count`.
    pub needs_indispensable_host: bool,
    /// Whether broken links keep the stream from both the parent and the backup of the node.
    pub is_interrupted: bool,
    /// Whether a broken link lies between the publisher and the node, through any parents and backups.
    pub has_broken_link: bool,
}

pub struct Tree {
    /// The publisher first; each node follows its parent and backup. Empty if the publisher is down.
    nodes: Vec<Node>,
    paths: Vec<Path>,
    /// By host: its index in `nodes`.
    indices: Vec<Option<u8>>,
}

impl Tree {
    pub fn new(host_count: usize) -> Self {
        Self { nodes: Vec::new(), paths: Vec::new(), indices: vec![None; host_count] }
    }

    pub fn nodes(&self) -> &[Node] {
        &self.nodes
    }

    pub fn paths(&self) -> &[Path] {
        &self.paths
    }

    pub fn find_index(&self, host: HostIndex) -> Option<usize> {
        self.indices[host].map(usize::from)
    }

    pub fn find_node(&self, host: HostIndex) -> Option<Node> {
        self.find_index(host).map(|index| self.nodes[index])
    }

    /// Panics if `host` is not in the tree.
    pub fn get_index(&self, host: HostIndex) -> usize {
        self.find_index(host).expect("host must be in the tree")
    }

    /// Panics if `host` is not in the tree.
    pub fn get_path(&self, host: HostIndex) -> Path {
        self.paths[self.get_index(host)]
    }

    pub fn select_hosts(&self, predicate: impl Fn(&Node) -> bool) -> Vec<HostIndex> {
        self.nodes.iter().skip(1).filter(|node| predicate(node)).map(|node| node.host).collect()
    }

    pub fn list_unprotected_hosts(&self) -> Vec<HostIndex> {
        self.select_hosts(|node| self.get_path(node.host).unprotected_count > 0)
    }

    pub fn count_unprotected_nodes(&self) -> usize {
        self.paths.iter().filter(|path| path.unprotected_count > 0).count()
    }

    pub fn push_node(&mut self, network: &Network, node: Node) {
        self.paths.push(self.compute_path(network, &node));
        self.indices[node.host] = Some(self.nodes.len() as u8);
        self.nodes.push(node);
    }

    pub fn set_nodes(&mut self, network: &Network, nodes: &[Node]) {
        let common_count = self.nodes.iter().zip(nodes).take_while(|(old, new)| old == new).count();
        for node in self.nodes.drain(common_count..) {
            self.indices[node.host] = None;
        }
        self.paths.truncate(common_count);
        self.nodes.reserve(nodes.len() - common_count);
        self.paths.reserve(nodes.len() - common_count);
        nodes[common_count..].iter().for_each(|node| self.push_node(network, *node));
    }

    pub fn update_paths(&mut self, network: &Network) {
        self.paths.clear();
        std::mem::take(&mut self.nodes).into_iter().for_each(|node| self.push_node(network, node));
    }

    fn compute_path(&self, network: &Network, node: &Node) -> Path {
        let Some(parent) = node.parent else {
            let delay_ms = if self.nodes.is_empty() { 0.0 } else { f32::INFINITY };
            return Path {
                delay_ms,
                worst_delay_ms: delay_ms,
                unprotected_count: 0,
                needs_indispensable_host: false,
                is_interrupted: false,
                has_broken_link: false,
            };
        };
        let parent_index = self.get_index(parent);
        let link_delay_ms = network.get_link(node.host, parent).delay_ms;
        let mut path = self.paths[parent_index];
        path.delay_ms += link_delay_ms;
        path.worst_delay_ms += link_delay_ms;
        path.is_interrupted = self.is_supply_broken(network, node.host, parent)
            && node.backup.is_none_or(|backup| self.is_supply_broken(network, node.host, backup));
        path.has_broken_link |= network.is_link_broken(node.host, parent)
            || node.backup.is_some_and(|backup| {
                network.is_link_broken(node.host, backup) || self.get_path(backup).has_broken_link
            });
        let repaired_delay_ms = (node.backup)
            .and_then(|backup| self.compute_repaired_delay_ms(network, node.host, backup, parent));
        match repaired_delay_ms {
            Some(delay_ms) => path.worst_delay_ms = path.worst_delay_ms.max(delay_ms),
            None if parent_index == 0 => {}
            None if network.hosts[parent].is_indispensable => path.needs_indispensable_host = true,
            None => path.unprotected_count += 1,
        }
        path
    }

    /// Returns whether the stream cannot reach `host` through `supplier`.
    pub fn is_supply_broken(
        &self,
        network: &Network,
        host: HostIndex,
        supplier: HostIndex,
    ) -> bool {
        network.is_link_broken(host, supplier) || self.get_path(supplier).is_interrupted
    }

    /// Returns, by host, whether the stream reaches it over unbroken links once `failed_host` has failed.
    pub fn mark_supplied_hosts(
        &self,
        network: &Network,
        failed_host: HostIndex,
    ) -> [bool; 1 << u8::BITS] {
        let mut is_supplied = [false; 1 << u8::BITS];
        for (index, node) in self.nodes.iter().enumerate() {
            let mut suppliers = node.parent.into_iter().chain(node.backup);
            let works = |other| is_supplied[other] && !network.is_link_broken(node.host, other);
            is_supplied[node.host] =
                node.host != failed_host && (index == 0 || suppliers.any(works));
        }
        is_supplied
    }

    /// Lists the hosts with a broken link above them that the failure of one other relay would stop.
    pub fn list_exposed_hosts(&self, network: &Network) -> Vec<HostIndex> {
        let mut remaining = self.select_hosts(|node| self.get_path(node.host).has_broken_link);
        let mut exposed = Vec::new();
        for failed in self.nodes.iter().skip(1) {
            if !remaining.is_empty() {
                let is_supplied = self.mark_supplied_hosts(network, failed.host);
                exposed
                    .extend(remaining.extract_if(.., |it| *it != failed.host && !is_supplied[*it]));
            }
        }
        exposed
    }

    /// Returns the delay to `host` through `backup` after `failed_host` has failed, or `None` if
    /// that failure also disconnects `backup`.
    pub fn compute_repaired_delay_ms(
        &self,
        network: &Network,
        host: HostIndex,
        backup: HostIndex,
        failed_host: HostIndex,
    ) -> Option<f32> {
        let mut delay_ms = network.get_link(host, backup).delay_ms;
        let mut index = self.get_index(backup);
        while index != 0 {
            let node = &self.nodes[index];
            let supplier = if node.parent? == failed_host { node.backup? } else { node.parent? };
            delay_ms += network.get_link(node.host, supplier).delay_ms;
            index = self.get_index(supplier);
        }
        Some(delay_ms)
    }

    /// Returns the nodes that may supply `host`, and then `host` followed by the nodes that depend
    /// on it through parents or backups. Both lists keep their order.
    pub fn partition_by_dependency(&self, host: HostIndex) -> (Vec<Node>, Vec<Node>) {
        let is_dependent = self.mark_dependents(host);
        self.nodes.iter().partition(|node| !is_dependent[node.host])
    }

    /// Returns, by host, whether it is `host` or depends on it through parents or backups.
    pub fn mark_dependents(&self, host: HostIndex) -> [bool; 1 << u8::BITS] {
        let mut is_dependent = [false; 1 << u8::BITS];
        for node in &self.nodes[self.get_index(host)..] {
            is_dependent[node.host] = node.host == host
                || [node.parent, node.backup].iter().flatten().any(|other| is_dependent[*other]);
        }
        is_dependent
    }
}
