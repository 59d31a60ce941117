//! Releases capacity on one uplink by moving the edges of other streams away from it.

use super::draft::{Draft, StreamIndex};
use super::network::HostIndex;
use super::placement::{Constraints, Guarantee};
use super::tree::Node;

/// Possible parents from which one placement tries to move load.
pub const MAX_RELEASE_ATTEMPTS: usize = 12;

/// How capacity may be released.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub struct Release {
    /// Whether the capacity is needed only after the routes have retired.
    pub is_staged: bool,
    /// How many more times a moved edge may displace another.
    pub depth: u8,
}

impl Release {
    pub const STAGED: Self = Self { is_staged: true, depth: 0 };
}

impl Draft<'_> {
    /// Releases one copy of `stream` at each of `suppliers` until `attach` succeeds. Releases
    /// accumulate, because a node may need capacity at a parent and at a backup.
    pub fn retry_with_releases(
        &mut self,
        stream: StreamIndex,
        suppliers: &[HostIndex],
        release: Release,
        attach: &dyn Fn(&mut Self) -> bool,
    ) -> bool {
        self.run_transaction(|draft| {
            (suppliers.iter().take(MAX_RELEASE_ATTEMPTS))
                .any(|supplier| draft.release_capacity(*supplier, stream, release) && attach(draft))
        })
    }

    /// Moves children and backups in other streams away from `host` until it can send one more copy
    /// of `stream`. Changes nothing if that fails.
    pub fn release_capacity(
        &mut self,
        host: HostIndex,
        stream: StreamIndex,
        release: Release,
    ) -> bool {
        let child = Node::new_detached(host, true, release.is_staged);
        let has_capacity = |draft: &Self| {
            draft.has_parent_capacity(&draft.streams[stream], host, &child, Guarantee::Protected)
        };
        if has_capacity(self) {
            return true;
        }
        let limit_bps = self.network.hosts[host].budget_bps - self.streams[stream].usage.copy_bps;
        if self.failed_releases.contains(&(host, limit_bps, release, self.ignores_transitions)) {
            return false;
        }
        let mut children = self.list_children(host);
        children.retain(|(other, _)| *other != stream);
        let move_children = |draft: &mut Self, constraints| {
            children.iter().any(|&(other, child)| {
                (release.is_staged || draft.streams[other].usage.exceeds_retiring_load(host))
                    && draft.move_child(other, child, constraints, release)
                    && has_capacity(draft)
            })
        };
        let other_parent = Constraints { excluded_parent: Some(host), ..Constraints::PROTECTED };
        let is_released = self.run_transaction(|draft| {
            move_children(draft, Constraints::excluding(host))
                || (draft.move_backups(host, limit_bps, release) && has_capacity(draft))
                // Former children with different parents share one reserve at `host`.
                || move_children(draft, other_parent)
        });
        if !is_released {
            self.failed_releases.insert((host, limit_bps, release, self.ignores_transitions));
        }
        is_released
    }

    /// Moves `child` away from `constraints.excluded_parent`.
    pub fn move_child(
        &mut self,
        stream: StreamIndex,
        child: HostIndex,
        constraints: Constraints,
        release: Release,
    ) -> bool {
        let state = &self.streams[stream];
        let node = state.tree.find_node(child);
        let Some(node) = node.filter(|node| node.parent == constraints.excluded_parent) else {
            return false;
        };
        let has_alternative = release.depth > 0
            || !self.network.relays.is_empty()
            || state.tree.nodes().iter().any(|other| {
                ![Some(child), node.parent].contains(&Some(other.host))
                    && self.has_parent_capacity(state, other.host, &node, Guarantee::Protected)
            });
        has_alternative && self.move_node(stream, child, constraints, release)
    }

    /// Moves backups away from `host`. Returns whether its peak load is then within `limit_bps`.
    fn move_backups(&mut self, host: HostIndex, limit_bps: i64, release: Release) -> bool {
        if self.ledger.settled.get_load_bps(host) > limit_bps {
            return false;
        }
        while let Some((stream, node)) = self.find_excess_backup(host, limit_bps) {
            let any_parent = Constraints::excluding(host);
            let same_parent = Constraints { required_parent: node.parent, ..any_parent };
            if !self.reattach_node(stream, node.host, same_parent)
                && !self.move_node(stream, node.host, any_parent, release)
            {
                return false;
            }
        }
        true
    }

    /// Reattaches `host`, if necessary after releasing capacity at its possible suppliers.
    fn move_node(
        &mut self,
        stream: StreamIndex,
        host: HostIndex,
        constraints: Constraints,
        release: Release,
    ) -> bool {
        let reattach = |draft: &mut Self| draft.reattach_using_relays(stream, host, constraints);
        if reattach(self) {
            return true;
        }
        let Some((depth, excluded)) = release.depth.checked_sub(1).zip(constraints.excluded_parent)
        else {
            return false;
        };
        let mut suppliers = self.list_linked_hosts(stream, host);
        let is_dependent = self.streams[stream].tree.mark_dependents(host);
        suppliers.retain(|supplier| *supplier != excluded && !is_dependent[*supplier]);
        // The displaced edges must not move to the host that is being relieved.
        let budget_bps = std::mem::take(&mut self.network.hosts[excluded].budget_bps);
        let is_moved =
            self.retry_with_releases(stream, &suppliers, Release { depth, ..release }, &|draft| {
                draft.network.hosts[excluded].budget_bps = budget_bps;
                let is_reattached = reattach(draft);
                draft.network.hosts[excluded].budget_bps = 0;
                is_reattached
            });
        self.network.hosts[excluded].budget_bps = budget_bps;
        is_moved
    }
}
