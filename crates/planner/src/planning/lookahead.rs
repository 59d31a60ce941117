//! Prepares for a subscription or a backup that fits only after moves and their retirements.

use super::draft::{Draft, Stream, StreamIndex};
use super::loading::convert_route;
use super::network::HostIndex;
use super::optimization::InsertionOrder;
use super::placement::Constraints;
use super::release::{MAX_RELEASE_ATTEMPTS, Release};
use super::tree::Node;

impl Draft<'_> {
    /// Returns whether `host` is now in the tree, or will fit after a retirement.
    pub fn prepare_insertion(&mut self, stream: StreamIndex, host: HostIndex) -> bool {
        let node = Node::new_detached(host, true, false);
        let search = |draft: &mut Self| draft.search_insertion(stream, node);
        // The tree with `host` may fit although another tree of the search does not.
        self.prepare_edit(search, |draft| {
            draft.streams[stream].tree.find_index(host).is_some()
                || draft.insert_subscriber(stream, host, true)
        })
    }

    /// Adds `node` by moves and rebuilds of any trees. Call it while `ignores_transitions` holds.
    pub fn search_insertion(&mut self, stream: StreamIndex, node: Node) -> bool {
        self.failed_releases.clear();
        let mut releases = (0..=1).map(|depth| Release { depth, ..Release::STAGED });
        releases.any(|release| self.insert_by_moving_edges(stream, node, release))
            || self.insert_without_rationing(stream, node)
            || self.insert_by_rebuilding_other_tree(stream, node)
            || self.insert_by_sharing_reserve(stream, node)
            || self.insert_by_relieving_publisher(stream, node)
    }

    /// Makes room for a backup of `host`, which this run or a later one assigns. Returns false if
    /// none fits.
    pub fn prepare_backup(&mut self, stream: StreamIndex, host: HostIndex) -> bool {
        let Some(node) = self.streams[stream].tree.find_node(host) else { return false };
        let protect = |draft: &mut Self| draft.protect_node(stream, host);
        let release =
            |draft: &mut Self, supplier| draft.release_capacity(supplier, stream, Release::STAGED);
        let mut suppliers = self.list_possible_suppliers(stream, &node);
        let is_dependent = self.streams[stream].tree.mark_dependents(host);
        suppliers.retain(|supplier| !is_dependent[*supplier]);
        let search = |draft: &mut Self| {
            draft.retry_with_releases(stream, &suppliers, Release::STAGED, &protect)
                || draft.release_relay_path(stream, host, &release, &protect)
        };
        self.prepare_edit(search, protect)
    }

    /// Runs `search` as if all routes had retired, and adopts those of its trees that fit already.
    /// Unless `complete` then succeeds, withholds the capacity that the others will need. Returns
    /// whether the edit is complete or has a retirement to wait for.
    fn prepare_edit(
        &mut self,
        search: impl FnOnce(&mut Self) -> bool,
        complete: impl FnOnce(&mut Self) -> bool,
    ) -> bool {
        let (mut trees, mut peak_loads_bps) = (Vec::new(), Vec::new());
        self.ignores_transitions = true;
        self.run_transaction(|draft| {
            if search(draft) {
                trees = draft.copy_edited_trees();
                peak_loads_bps = draft.ledger.settled.list_peak_loads_bps();
            }
            false
        });
        self.ignores_transitions = false;
        if trees.is_empty() {
            return false;
        }
        let mut is_complete = false;
        let is_adopted = self.run_transaction(|draft| {
            let mut is_reverting = false;
            while let Some(index) =
                trees.iter().position(|(stream, nodes)| draft.adopt_tree(*stream, nodes))
            {
                is_reverting |= draft.restores_previous_route(trees.swap_remove(index).0);
            }
            is_complete = trees.is_empty() || complete(draft);
            // Two preparations, or one and an optimization, could undo each other's step forever.
            is_complete || !is_reverting
        });
        if is_complete {
            return true;
        }
        if !is_adopted || !self.has_transition() {
            return false;
        }
        self.withhold_capacity(&peak_loads_bps);
        self.has_prepared_edit = true;
        true
    }

    /// Lowers the budgets for the rest of the run, by what each host lacks to `peak_loads_bps`.
    pub fn withhold_capacity(&mut self, peak_loads_bps: &[i64]) {
        for (host, peak_bps) in peak_loads_bps.iter().enumerate() {
            self.network.hosts[host].budget_bps -=
                (peak_bps - self.ledger.settled.get_peak_load_bps(host)).max(0);
        }
    }

    /// Makes room at the publisher by rebuilding the other trees in which it is a supplier. It becomes
    /// a leaf of those that it relays, and then its own ones leave one more copy free.
    fn insert_by_relieving_publisher(&mut self, stream: StreamIndex, node: Node) -> bool {
        let Stream { kind, tree, usage, .. } = &self.streams[stream];
        let publisher = tree.nodes()[0].host;
        let budget_bps = self.network.hosts[publisher].budget_bps;
        let mut rebuilds = Vec::new();
        for (other, state) in self.streams.iter().enumerate() {
            let nodes = state.tree.nodes();
            if other != stream
                && state.kind == *kind
                && nodes.iter().any(|node| node.depends_on(publisher))
            {
                let is_own = nodes[0].host == publisher;
                rebuilds.push((is_own, other, if is_own { usage.copy_bps } else { budget_bps }));
            }
        }
        rebuilds.sort_unstable();
        let insert = |draft: &mut Self| {
            draft.failed_releases.clear();
            draft.insert_by_moving_edges(stream, node, Release::STAGED)
        };
        rebuilds.len() <= MAX_RELEASE_ATTEMPTS
            && self.run_transaction(|draft| {
                rebuilds.into_iter().any(|(_, other, withheld_bps)| {
                    let old_headroom_bps = draft.get_headroom_bps(publisher);
                    draft.change_budgets(&[publisher], -withheld_bps);
                    draft.run_transaction(|draft| {
                        draft.rebuild_tree(other, &[], InsertionOrder::MostHeadroom)
                    });
                    draft.change_budgets(&[publisher], withheld_bps);
                    draft.get_headroom_bps(publisher) > old_headroom_bps && insert(draft)
                })
            })
    }

    /// Turns a further copy of another of the publisher's tracks into a reserve, which the backup of
    /// `node` shares.
    fn insert_by_sharing_reserve(&mut self, stream: StreamIndex, node: Node) -> bool {
        let (publisher, kind) =
            (self.streams[stream].tree.nodes()[0].host, self.streams[stream].kind);
        let mut children = self.list_children(publisher);
        children.retain(|(other, _)| {
            let state = &self.streams[*other];
            *other != stream
                && (state.tree.nodes()[0].host, state.kind) == (publisher, kind)
                && state.usage.count_children(publisher) > 1
        });
        let other_parent =
            Constraints { excluded_parent: Some(publisher), ..Constraints::PROTECTED };
        children.into_iter().take(MAX_RELEASE_ATTEMPTS).any(|(other, child)| {
            self.failed_releases.clear();
            self.run_transaction(|draft| {
                draft.move_child(
                    other,
                    child,
                    other_parent,
                    Release { depth: 1, ..Release::STAGED },
                ) && draft.insert_by_moving_edges(stream, node, Release::STAGED)
            })
        })
    }

    fn insert_without_rationing(&mut self, stream: StreamIndex, node: Node) -> bool {
        let min_count = std::mem::take(&mut self.min_relayed_subscriber_count);
        let needs_pool = std::mem::replace(&mut self.needs_pool, true);
        let has_idle_pool = !needs_pool && self.network.hosts.iter().any(|host| host.is_pooled);
        self.failed_releases.clear();
        let is_inserted = (min_count > 0 || has_idle_pool)
            && self.insert_by_moving_edges(stream, node, Release::STAGED);
        (self.min_relayed_subscriber_count, self.needs_pool) = (min_count, needs_pool);
        is_inserted
    }

    /// Returns whether the tree of `stream` is that of the route that the committed one replaced.
    fn restores_previous_route(&self, stream: StreamIndex) -> bool {
        let Stream { routes, tree, .. } = &self.streams[stream];
        routes.and_then(|routes| routes.previous.last()).is_some_and(|route| {
            let nodes = convert_route(&self.network, route);
            nodes.len() == tree.nodes().len()
                && nodes.iter().all(|node| tree.find_node(node.host) == Some(*node))
                && self.needs_new_route(&self.streams[stream])
        })
    }

    /// Replaces the tree with `nodes`, unless that takes a supplier above its budget.
    pub fn adopt_tree(&mut self, stream: StreamIndex, nodes: &[Node]) -> bool {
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
