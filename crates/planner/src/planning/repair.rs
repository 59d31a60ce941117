//! Restores the invariants of committed trees after the manifest or the measurements changed.

use std::cmp::Reverse;
use std::collections::BTreeSet;

use trackmesh_protocol::ids::TrackId;
use trackmesh_protocol::plan::{Degradation, DegradationState};

use super::draft::{Draft, StreamIndex};
use super::network::HostIndex;
use super::placement::{Constraints, Guarantee};
use super::release::MAX_RELEASE_ATTEMPTS;
use super::tree::{DELAY_CEILING_MS, Node};
use crate::find_degradation;

impl Draft<'_> {
    /// Removes former subscribers and invalid edges, and reattaches the nodes below them. The new
    /// subscribers of `preferred_tracks` precede the orphans of other tracks.
    pub fn repair_trees(&mut self, preferred_tracks: &BTreeSet<TrackId>) {
        // All removals come first, so that every orphan can use the capacity that they release.
        for stream in 0..self.streams.len() {
            self.remove_hosts(stream, &self.list_ineligible_performers(stream));
            while let Some(node) = self.find_edge_correction(stream) {
                self.replace_node(stream, node);
            }
            self.prune_relays(stream);
        }
        // Orphans in small trees have the fewest alternatives.
        let mut streams = Vec::from_iter(0..self.streams.len());
        streams.sort_by_key(|stream| {
            (self.streams[*stream].kind, self.streams[*stream].tree.nodes().len())
        });
        // Repairs that fit beside the staged subscriptions leave their reservations intact.
        if self.restore_reservations(None) {
            streams.iter().for_each(|stream| self.assign_missing_backups(*stream));
            for &stream in &streams {
                self.remove_hosts(
                    stream,
                    &self.streams[stream].tree.select_hosts(|node| node.is_staged),
                );
            }
        }
        let (preferred, others): (Vec<_>, Vec<_>) = (streams.into_iter())
            .partition(|stream| preferred_tracks.contains(&self.streams[*stream].id.track));
        preferred.into_iter().for_each(|stream| self.reconnect_tree(stream));
        self.admit_tracks(preferred_tracks);
        others.into_iter().for_each(|stream| self.reconnect_tree(stream));
        (0..self.streams.len()).for_each(|stream| self.switch_interrupted_subscribers(stream));
    }

    fn reconnect_tree(&mut self, stream: StreamIndex) {
        self.reattach_orphans(stream, &Guarantee::ALL, None);
        self.avoid_broken_links(stream);
    }

    /// Returns the first node with a forbidden or too slow edge, without that edge.
    fn find_edge_correction(&self, stream: StreamIndex) -> Option<Node> {
        let state = &self.streams[stream];
        state.tree.nodes().iter().zip(state.tree.paths()).find_map(|(node, path)| {
            let is_late = path.delay_ms.is_finite() && path.worst_delay_ms > DELAY_CEILING_MS;
            let is_forbidden = |peer| !self.network.get_link(node.host, peer).is_permitted;
            if node.backup.is_some_and(|backup| is_late || is_forbidden(backup)) {
                Some(Node { backup: None, ..*node })
            } else {
                (is_late || node.parent.is_some_and(is_forbidden)).then(|| node.to_detached())
            }
        })
    }

    /// Reattaches each orphan with the first of `guarantees` that fits. Removes the nodes for which
    /// none fits, and returns their hosts.
    pub fn reattach_orphans(
        &mut self,
        stream: StreamIndex,
        guarantees: &[Guarantee],
        excluded_host: Option<HostIndex>,
    ) -> Vec<HostIndex> {
        let mut removed_hosts = Vec::new();
        loop {
            let mut orphans = self.streams[stream].tree.select_hosts(|node| node.parent.is_none());
            // An orphan with headroom can become the parent of the next one.
            orphans.sort_by_key(|host| Reverse(self.get_headroom_bps(*host)));
            let Some(&last_orphan) = orphans.last() else { break };
            let reattach_any = |draft: &mut Self, orphans: &[HostIndex]| {
                guarantees.iter().any(|&guarantee| {
                    let constraints =
                        Constraints { guarantee, ..Constraints::excluding(excluded_host) };
                    orphans
                        .iter()
                        .any(|&host| draft.reattach_using_relays(stream, host, constraints))
                })
            };
            if reattach_any(self, &orphans) {
                continue;
            }
            // An orphan that takes the edge of a leaf interrupts one subscription, not its subtree.
            orphans.retain(|host| self.streams[stream].usage.count_children(*host) > 0);
            let replaced_leaf =
                self.list_replaceable_leaves(stream, &orphans).into_iter().find(|leaf| {
                    self.run_transaction(|draft| {
                        draft.remove_hosts(stream, &[*leaf]);
                        reattach_any(draft, &orphans)
                    })
                });
            if replaced_leaf.is_none() {
                self.remove_hosts(stream, &[last_orphan]);
            }
            removed_hosts.push(replaced_leaf.unwrap_or(last_orphan));
        }
        self.prune_relays(stream);
        removed_hosts
    }

    /// Returns attached subscribers without children that outrank none of `orphans`.
    fn list_replaceable_leaves(
        &self,
        stream: StreamIndex,
        orphans: &[HostIndex],
    ) -> Vec<HostIndex> {
        let state = &self.streams[stream];
        let rank = orphans.iter().filter_map(|host| self.find_rank(stream, *host)).min();
        let mut leaves = state.tree.select_hosts(|node| {
            node.is_subscriber
                && state.usage.count_children(node.host) == 0
                && state.tree.get_path(node.host).delay_ms.is_finite()
                && self.find_rank(stream, node.host) <= rank
        });
        leaves.truncate(MAX_RELEASE_ATTEMPTS);
        leaves
    }

    pub fn reattach_using_relays(
        &mut self,
        stream: StreamIndex,
        host: HostIndex,
        constraints: Constraints,
    ) -> bool {
        self.streams[stream].tree.find_node(host).is_some_and(|node| {
            self.retry_with_relays(stream, node, constraints, &|draft| {
                draft.reattach_node(stream, host, constraints)
            })
        })
    }

    /// Brings each host back under its ceiling, without a failure and after each single failure.
    pub fn relieve_overloaded_hosts(&mut self) {
        for host in self.list_overloaded_hosts() {
            self.reduce_load(host);
        }
        for host in 0..self.network.hosts.len() {
            let ceiling_bps = self.network.hosts[host].ceiling_bps;
            while let Some((stream, node)) = self.find_excess_backup(host, ceiling_bps) {
                self.replace_node(stream, Node { backup: None, ..node });
            }
            if self.ledger.transitional.get_peak_load_bps(host) > ceiling_bps {
                self.withdraw_new_backups(host, ceiling_bps);
            }
        }
    }

    /// Clears the backups that this run put on `host` before an orphan took their reserve.
    fn withdraw_new_backups(&mut self, host: HostIndex, limit_bps: i64) {
        for stream in 0..self.streams.len() {
            let (state, loads) = (&self.streams[stream], &self.ledger.transitional);
            let excess_hosts = state.tree.select_hosts(|node| {
                node.backup == Some(host)
                    && state.find_committed_node(node.host) != Some(node)
                    && node
                        .parent
                        .is_some_and(|parent| loads.get_failure_load_bps(host, parent) > limit_bps)
            });
            self.update_nodes(stream, |node| {
                Some(Node {
                    backup: node.backup.filter(|_| !excess_hosts.contains(&node.host)),
                    ..node
                })
            });
        }
    }

    /// Moves children of `host` to other parents, then removes the lowest-ranked ones, until its
    /// load fits its budget.
    fn reduce_load(&mut self, host: HostIndex) {
        let budget_bps = self.network.hosts[host].budget_bps;
        let mut children = self.list_children(host);

        let is_excess = |draft: &Self, stream: StreamIndex, child| {
            let node = draft.streams[stream].tree.find_node(child);
            draft.ledger.settled.get_load_bps(host) > budget_bps
                && node.is_some_and(|node| node.parent == Some(host))
        };
        let guarantees = [Guarantee::Protected, Guarantee::UsingReserve];
        for guarantee in guarantees {
            let constraints = Constraints { guarantee, ..Constraints::excluding(host) };
            for &(stream, child) in &children {
                if is_excess(self, stream, child) {
                    self.reattach_using_relays(stream, child, constraints);
                }
            }
        }
        // Detaching a child also clears the backups on it, which may have blocked its move. Each
        // stream keeps one copy as long as possible, from which admission can serve the others.
        children.sort_by_key(|(stream, child)| self.find_quality_rank(*stream, *child));
        for kept_count in [1, 0] {
            for &(stream, child) in &children {
                if is_excess(self, stream, child)
                    && self.streams[stream].usage.count_children(host) > kept_count
                {
                    self.detach_subtree(stream, child);
                    self.reattach_orphans(stream, &guarantees, Some(host));
                }
            }
        }
    }

    /// Makes `host` an orphan, and clears the backups that other nodes have in its subtree. Its
    /// siblings keep theirs, which may be their only working supplier.
    pub fn detach_subtree(&mut self, stream: StreamIndex, host: HostIndex) {
        let mut nodes = self.streams[stream].tree.nodes().to_vec();
        let parent = nodes[self.streams[stream].tree.get_index(host)].parent;
        let mut subtree = vec![host];
        for node in &mut nodes {
            if node.host == host {
                *node = node.to_detached();
            } else if node.parent.is_some_and(|parent| subtree.contains(&parent)) {
                subtree.push(node.host);
            } else if node.parent != parent {
                node.backup.take_if(|backup| subtree.contains(backup));
            }
        }
        self.set_nodes(stream, &nodes);
    }

    /// Returns the children of `host` in all streams, highest bitrate and largest tree first.
    pub fn list_children(&self, host: HostIndex) -> Vec<(StreamIndex, HostIndex)> {
        let mut children = Vec::new();
        for (stream, state) in self.streams.iter().enumerate() {
            if state.usage.count_children(host) > 0 {
                let nodes =
                    state.tree.nodes().iter().rev().filter(|node| node.parent == Some(host));
                children.extend(nodes.map(|node| (stream, node.host)));
            }
        }
        children.sort_by_key(|(stream, _)| {
            let state = &self.streams[*stream];
            Reverse((state.usage.copy_bps, state.tree.nodes().len()))
        });
        children
    }

    /// Returns the node with the highest bitrate whose repair takes `host` above `limit_bps`.
    pub fn find_excess_backup(
        &self,
        host: HostIndex,
        limit_bps: i64,
    ) -> Option<(StreamIndex, Node)> {
        let loads = &self.ledger.settled;
        if loads.get_peak_load_bps(host) <= limit_bps {
            return None;
        }
        let is_excess = |node: &&Node| {
            node.backup == Some(host)
                && (node.parent)
                    .is_some_and(|parent| loads.get_failure_load_bps(host, parent) > limit_bps)
        };
        (self.streams.iter().enumerate())
            .filter_map(|(stream, state)| {
                let later_nodes = &state.tree.nodes()[state.tree.find_index(host)?..];
                Some((stream, *later_nodes.iter().rfind(is_excess)?))
            })
            .max_by_key(|(stream, _)| self.streams[*stream].usage.copy_bps)
    }

    /// Returns the nodes without a backup: first those that may displace a staged subscription, and
    /// then the others. The run that reported those as unprotected staged only what fit beside them.
    pub fn partition_nodes_without_backup(&self) -> [Vec<(StreamIndex, HostIndex)>; 2] {
        let plan = self.input.plan;
        let has_reservation = plan.degradations.iter().any(|entry| entry.reservation.is_some());
        let mut groups = [Vec::new(), Vec::new()];
        for (stream, state) in self.streams.iter().enumerate() {
            for host in self.list_hosts_without_backup(stream) {
                let entry = find_degradation(plan, state.id.track, self.network.hosts[host].id);
                let mut states = entry.into_iter().flat_map(Degradation::iter_states);
                let is_reported = states.any(|(state, _)| state == DegradationState::Unprotected);
                groups[usize::from(has_reservation && is_reported)].push((stream, host));
            }
        }
        groups
    }

    /// Finds a backup for each of `nodes`, changing its parent only if necessary. Returns the number
    /// of nodes for which none fits even after a retirement.
    pub fn restore_protection(&mut self, nodes: &[(StreamIndex, HostIndex)]) -> usize {
        let mut pending = nodes.to_vec();
        for protect in [Self::protect_node, Self::prepare_backup] {
            pending.retain(|&(stream, host)| {
                self.list_hosts_without_backup(stream).contains(&host)
                    && !protect(self, stream, host)
            });
        }
        pending.len()
    }

    pub fn assign_missing_backups(&mut self, stream: StreamIndex) {
        for host in self.list_hosts_without_backup(stream) {
            self.protect_node(stream, host);
        }
    }

    /// Gives `host` a backup or the publisher as its parent. Changes nothing if that fails.
    pub fn protect_node(&mut self, stream: StreamIndex, host: HostIndex) -> bool {
        let Some(node) = self.streams[stream].tree.find_node(host) else { return false };
        let same_parent = Constraints { required_parent: node.parent, ..Constraints::PROTECTED };
        self.run_transaction(|draft| {
            // Below a relay node that is on every path, a placement succeeds without a backup.
            (draft.reattach_node(stream, host, same_parent)
                || draft.reattach_using_relays(stream, host, Constraints::PROTECTED))
                && !draft.list_hosts_without_backup(stream).contains(&host)
        })
    }

    fn list_hosts_without_backup(&self, stream: StreamIndex) -> Vec<HostIndex> {
        let tree = &self.streams[stream].tree;
        let needs_none = |parent: HostIndex| {
            parent == tree.nodes()[0].host || self.network.hosts[parent].is_indispensable
        };
        tree.select_hosts(|node| node.backup.is_none() && !node.parent.is_some_and(needs_none))
    }
}
