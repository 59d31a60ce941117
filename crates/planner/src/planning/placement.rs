//! Selects the parent and backup of one node. All costs are in milliseconds.

use std::cell::LazyCell;

use trackmesh_protocol::manifest::TrackKind;

use super::cost::{MOVE_COST_MS, compute_price_ms, to_megabits};
use super::draft::{Draft, Stream, StreamIndex};
use super::network::HostIndex;
use super::tree::{DELAY_BUDGET_MS, DELAY_CEILING_MS, Node, Path};

/// A placement ignores that the node's later descendants share its latency, so it discounts load.
pub const GREEDY_LOAD_WEIGHT: f32 = 0.25;
/// The price of 1 Mbit/s of additional reserve.
const RESERVE_PRICE_MS: f32 = 80.0;
/// A repair takes a round trip to the backup, which decides the delivery gap after a failure.
const BACKUP_LINK_WEIGHT: f32 = 4.0;
/// A handover loses frames, so any backup with a reserve is better.
const HANDOVER_COST_MS: f32 = 2000.0;
const UNPROTECTED_ANCESTOR_COST_MS: f32 = 200.0;

/// What a placement must provide, from strictest to weakest.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Guarantee {
    /// The node has a backup, unless its parent is the publisher, indispensable, or a relay node on
    /// every path.
    Protected,
    /// The node may have no backup.
    Unprotected,
    /// The node may also take the capacity that its parent reserves as a backup.
    UsingReserve,
}

impl Guarantee {
    pub const ALL: [Self; 3] = [Self::Protected, Self::Unprotected, Self::UsingReserve];
}

#[derive(Clone, Copy)]
pub struct Constraints {
    pub guarantee: Guarantee,
    pub required_parent: Option<HostIndex>,
    pub required_backup: Option<HostIndex>,
    pub excluded_parent: Option<HostIndex>,
    pub excluded_backup: Option<HostIndex>,
    /// Whether a staged node must enter the route.
    pub ends_staging: bool,
    /// Whether the parent must be one of `Network::hubs`, and the backup too if the tree has another.
    pub needs_hub: bool,
}

impl Constraints {
    pub const PROTECTED: Self = Self {
        guarantee: Guarantee::Protected,
        required_parent: None,
        required_backup: None,
        excluded_parent: None,
        excluded_backup: None,
        ends_staging: false,
        needs_hub: false,
    };

    pub fn excluding(host: impl Into<Option<HostIndex>>) -> Self {
        let host = host.into();
        Self { excluded_parent: host, excluded_backup: host, ..Self::PROTECTED }
    }
}

impl Draft<'_> {
    /// Adds the detached `node` as a leaf. Returns false, changing nothing, if it does not fit.
    pub fn attach_leaf(
        &mut self,
        stream: StreamIndex,
        node: Node,
        constraints: Constraints,
    ) -> bool {
        let state = &self.streams[stream];
        let placed = self.select_suppliers(state, node, state.tree.nodes().len(), constraints);
        placed.map(|node| self.push_node(stream, node)).is_some()
    }

    /// Gives `host` the best parent and backup, keeping its subtree. Returns false, changing
    /// nothing, if none fits or another node would lose its protection or exceed the delay budget.
    pub fn reattach_node(
        &mut self,
        stream: StreamIndex,
        host: HostIndex,
        constraints: Constraints,
    ) -> bool {
        let state = &self.streams[stream];
        let (mut nodes, dependents) = state.tree.partition_by_dependency(host);
        let old_paths: Vec<_> =
            (dependents.iter()).map(|node| state.tree.get_path(node.host)).collect();
        let index = nodes.len();
        nodes.extend(dependents);
        nodes[index].is_staged &= !constraints.ends_staging;
        let old_node = nodes[index];
        nodes[index] = old_node.to_detached();
        self.run_transaction(|draft| {
            draft.set_nodes(stream, &nodes);
            let state = &draft.streams[stream];
            let Some(node) = draft.select_suppliers(state, old_node, index, constraints) else {
                return false;
            };
            nodes[index] = node;
            draft.set_nodes(stream, &nodes);
            let new_paths = &draft.streams[stream].tree.paths()[index..];
            old_paths.iter().zip(new_paths).all(|(old, new)| is_acceptable_change(old, new))
        })
    }

    /// Returns `node` with the cheapest feasible parent and backup among the first
    /// `candidate_count` nodes. `node.parent` is the parent from which it was just detached.
    fn select_suppliers(
        &self,
        stream: &Stream,
        node: Node,
        candidate_count: usize,
        constraints: Constraints,
    ) -> Option<Node> {
        let attach_to = |parent: HostIndex| {
            let node = Node { parent: Some(parent), backup: None, ..node };
            // Reserves for some of that hub's video would displace the first copies of other tracks.
            let is_indispensable = self.network.hosts[parent].is_indispensable;
            if stream.tree.get_index(parent) == 0
                || is_indispensable && stream.kind == TrackKind::Video
            {
                return Some(node);
            }
            let backup = self.select_backup(stream, &node, candidate_count, constraints);
            (backup.is_some()
                || is_indispensable
                || constraints.guarantee != Guarantee::Protected
                || self.is_only_path(stream, parent, node.host))
            .then_some(Node { backup, ..node })
        };
        // Only an edge that the node has just left is exempt from the checks of `list_parents`.
        if let Some(parent) = node.parent.filter(|_| node.parent == constraints.required_parent) {
            return attach_to(parent).filter(|_| constraints.excluded_parent != Some(parent));
        }
        let mut parents = self.list_parents(stream, &node, candidate_count, constraints);
        let by_cost = std::iter::from_fn(|| {
            let cheapest = find_cheapest(parents.iter().map(|(cost_ms, _)| *cost_ms).zip(0..))?;
            Some(parents.swap_remove(cheapest).1)
        });
        let mut placements = by_cost.filter_map(attach_to).peekable();
        let cheapest = *placements.peek()?;
        // In overload each reserve displaces a subscription, so a slower parent without one is better.
        placements
            .find(|node| !(self.is_reserve_scarce && self.needs_new_reserve(stream, node)))
            .or((!self.forbids_new_reserve).then_some(cheapest))
    }

    /// Returns whether the reserve of the backup of `node` would grow by more than half a copy.
    fn needs_new_reserve(&self, stream: &Stream, node: &Node) -> bool {
        let loads = &self.ledger.settled;
        node.backup.zip(node.parent).is_some_and(|(backup, parent)| {
            loads.get_failure_load_bps(backup, parent) + stream.usage.copy_bps / 2
                > loads.get_peak_load_bps(backup)
        })
    }

    /// Returns whether `parent` is a relay node through which every path from the publisher to
    /// `host` leads, so that no backup could repair its failure. A full, congested relay node is
    /// no path.
    fn is_only_path(&self, stream: &Stream, parent: HostIndex, host: HostIndex) -> bool {
        let (network, publisher) = (&self.network, stream.tree.nodes()[0].host);
        if !network.hosts[parent].is_relay || network.get_link(host, publisher).is_usable {
            return false;
        }
        let is_working = |relay: &HostIndex| {
            !network.hosts[*relay].is_congested
                || self.get_headroom_bps(*relay) >= stream.usage.copy_bps
        };
        let subscribers = stream.track.iter().flat_map(|track| track.subscriptions.keys());
        let mut unvisited: Vec<_> = (subscribers.filter_map(|id| network.find_host(*id)))
            .chain(network.relays.iter().copied().filter(is_working))
            .filter(|other| *other != parent && !network.hosts[*other].is_leaf_only)
            .collect();
        let mut frontier = vec![host];
        while let Some(current) = frontier.pop() {
            let is_linked = |other: HostIndex| network.get_link(current, other).is_usable;
            if is_linked(publisher) {
                return false;
            }
            frontier.extend(unvisited.extract_if(.., |other| is_linked(*other)));
        }
        true
    }

    /// Returns the cost and host of each feasible parent.
    fn list_parents(
        &self,
        stream: &Stream,
        node: &Node,
        candidate_count: usize,
        constraints: Constraints,
    ) -> Vec<(f32, HostIndex)> {
        let committed_parent = stream.find_committed_node(node.host).and_then(|old| old.parent);
        let latencies_ms = self.compute_latencies_ms(stream);
        let recovery_paths = self.list_recovery_paths(stream);
        // In overload, a new node below an unprotected one would stay unprotected, and compete with
        // it for the spare capacity after a failure. A node without a direct link may have no other path.
        let needs_protected_parent = self.is_overloaded
            && committed_parent.is_none()
            && constraints.guarantee == Guarantee::Protected
            && self.network.get_link(node.host, stream.tree.nodes()[0].host).is_usable;
        let mut parents = Vec::with_capacity(candidate_count);
        for (index, candidate) in stream.tree.nodes()[..candidate_count].iter().enumerate() {
            let (host, path) = (candidate.host, stream.tree.paths()[index]);
            let link = self.network.get_link(node.host, host);
            if constraints.required_parent.is_some_and(|required| required != host)
                || constraints.excluded_parent == Some(host)
                || (constraints.needs_hub && !self.network.hubs.contains(&host))
                || !self.can_supply(stream, candidate, node)
                || (needs_protected_parent && path.unprotected_count > 0)
                || path.worst_delay_ms + link.delay_ms > DELAY_BUDGET_MS
                || !self.has_parent_capacity(stream, host, node, constraints.guarantee)
                || self.displaces_repair(stream, host, constraints)
            {
                continue;
            }
            let [old_wait_ms, wait_ms] =
                [0, 1].map(|count| self.compute_wait_ms(stream, host, count));
            let cost_ms = latencies_ms[index]
                + link.cost_ms
                + wait_ms
                + self
                    .extend_recovery_path(stream, recovery_paths[index], [host, node.host], 1)
                    .compute_cost_ms()
                + (wait_ms - old_wait_ms) * stream.usage.count_children(host) as f32
                + self.compute_load_cost_ms(stream, host, 1) * GREEDY_LOAD_WEIGHT
                + f32::from(path.unprotected_count) * UNPROTECTED_ANCESTOR_COST_MS
                + if committed_parent == Some(host) { 0.0 } else { MOVE_COST_MS };
            parents.push((cost_ms, host));
        }
        parents
    }

    pub fn can_supply(&self, stream: &Stream, supplier: &Node, node: &Node) -> bool {
        self.network.get_link(node.host, supplier.host).is_usable
            && (node.is_staged || !supplier.is_staged)
            && (supplier.parent.is_none() || !self.network.hosts[supplier.host].is_leaf_only)
            && !stream.tree.get_path(supplier.host).is_interrupted
    }

    /// Returns whether one more child of `host` would take the reserve for the failure of the
    /// excluded parent, whose remaining children may already depend on it.
    fn displaces_repair(&self, stream: &Stream, host: HostIndex, constraints: Constraints) -> bool {
        constraints.excluded_parent.is_some_and(|excluded| {
            self.ledger.settled.get_failure_load_bps(host, excluded) + stream.usage.copy_bps
                > self.network.hosts[host].budget_bps
        })
    }

    pub fn has_parent_capacity(
        &self,
        stream: &Stream,
        host: HostIndex,
        child: &Node,
        guarantee: Guarantee,
    ) -> bool {
        let (ledger, usage) = (&self.ledger, &stream.usage);
        let budget_bps = self.network.hosts[host].budget_bps;
        let include_failures = guarantee != Guarantee::UsingReserve;
        let settled_bps = if include_failures {
            ledger.settled.get_peak_load_bps(host)
        } else {
            ledger.settled.get_load_bps(host)
        };
        settled_bps + usage.copy_bps <= budget_bps
            && (child.is_staged
                || self.ignores_transitions
                || ledger.predict_parent_load_bps(usage, host, include_failures) <= budget_bps)
    }

    fn select_backup(
        &self,
        stream: &Stream,
        node: &Node,
        candidate_count: usize,
        constraints: Constraints,
    ) -> Option<HostIndex> {
        let (parent, ledger, Stream { tree, usage, .. }) = (node.parent?, &self.ledger, stream);
        let committed_backup = stream.find_committed_node(node.host).and_then(|old| old.backup);
        let hubs = &self.network.hubs;
        let needs_hub = constraints.needs_hub
            && hubs.iter().any(|hub| *hub != parent && tree.find_index(*hub).is_some());
        let is_supplied = LazyCell::new(|| tree.mark_supplied_hosts(&self.network, parent));
        find_cheapest(tree.nodes()[..candidate_count].iter().filter_map(|candidate| {
            let host = candidate.host;
            let budget_bps = self.network.hosts[host].budget_bps;
            // A parent that works, but cannot reach `node`, needs its copy.
            let is_handover = stream.has_unused_handover(&Node { backup: Some(host), ..*node })
                && !self.network.is_link_broken(node.host, parent);
            let load_bps = ledger.settled.get_failure_load_bps(host, parent)
                + if is_handover { 0 } else { usage.copy_bps };
            let is_feasible = host != parent
                && (!needs_hub || hubs.contains(&host))
                && constraints.required_backup.is_none_or(|required| required == host)
                && load_bps <= budget_bps
                && constraints.excluded_backup != Some(host)
                && self.can_supply(stream, candidate, node)
                && (!tree.get_path(host).has_broken_link || is_supplied[host])
                && (node.is_staged
                    || is_handover
                    || self.ignores_transitions
                    || ledger.predict_backup_load_bps(usage, host, parent) <= budget_bps);
            if !is_feasible {
                return None;
            }
            let delay_ms = tree
                .compute_repaired_delay_ms(&self.network, node.host, host, parent)
                .filter(|delay_ms| *delay_ms <= DELAY_BUDGET_MS)?;
            let added_reserve_bps = (load_bps - ledger.settled.get_peak_load_bps(host)).max(0);
            // Backfill needs spare capacity, so the load after the failure has a price too.
            let cost_ms = delay_ms
                + BACKUP_LINK_WEIGHT * self.network.get_link(node.host, host).cost_ms
                + compute_price_ms(load_bps as f32 / budget_bps as f32)
                    * to_megabits(usage.copy_bps)
                    / 2.0
                + self.compute_wait_ms(stream, host, usage.count_backups(host, parent) + 1)
                + f32::from(is_handover) * HANDOVER_COST_MS
                + RESERVE_PRICE_MS * to_megabits(added_reserve_bps)
                + if committed_backup == Some(host) { 0.0 } else { MOVE_COST_MS };
            Some((cost_ms, host))
        }))
    }
}

pub fn find_cheapest(options: impl Iterator<Item = (f32, usize)>) -> Option<usize> {
    options.min_by(|left, right| left.0.total_cmp(&right.0)).map(|(_, option)| option)
}

fn is_acceptable_change(old: &Path, new: &Path) -> bool {
    if old.delay_ms.is_infinite() || old.is_interrupted {
        return new.delay_ms.is_infinite() || new.worst_delay_ms <= DELAY_CEILING_MS;
    }
    new.worst_delay_ms <= old.worst_delay_ms.clamp(DELAY_BUDGET_MS, DELAY_CEILING_MS)
        && new.unprotected_count <= old.unprotected_count
}
