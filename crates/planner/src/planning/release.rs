//! Releases capacity on one uplink by moving the edges of other streams away from it.

use super::draft::{Draft, StreamIndex};
use super::network::HostIndex;
use super::placement::{Constraints, Guarantee};
use super::tree::Node;

/// Possible parents from which one placement tries to move load.
pub const MAX_RELEASE_ATTEMPTS: usize = 12;
/// Beyond this `Draft::relay_search_cost`, a run releases no more capacity. Each move tries every
/// relay node, so the search grows with the product of their number, the edges and the tree's size.
const MAX_RELAY_SEARCH_COST: usize = 5_000_000;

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
        if self.relay_search_cost > MAX_RELAY_SEARCH_COST {
            return false;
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
            })
            || !self.list_relaying_performers(stream, child).is_empty();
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

#[cfg(test)]
mod tests {
    use std::collections::BTreeSet;
    use std::sync::Arc;

    use trackmesh_protocol::manifest::{HostRole, Manifest, TrackKind};
    use trackmesh_protocol::measurement::{HostMeasurement, LinkMeasurement};
    use trackmesh_protocol::operation::Operation;

    use super::*;
    use crate::PlanInput;

    /// Each of 100 hosts, of which 90 are private, subscribes to ten tracks.
    fn create_manifest() -> Manifest {
        let add_host = |index: usize| Operation::AddHost {
            host: index.to_string(),
            role: if index < 100 { HostRole::Performer } else { HostRole::Relay },
            private: index < 100 && index % 10 != 9,
        };
        let mut operations = Vec::from_iter((0..111).map(add_host));
        for publisher in 0..10 {
            let track = format!("{publisher}/camera");
            operations.push(Operation::AddTrack {
                track: track.clone(),
                kind: TrackKind::Video,
                bitrate_bps: 1_500_000,
                renditions: Vec::new(),
            });
            operations.extend((0..100).filter(|index| *index != publisher).map(|index| {
                let (host, track) = (index.to_string(), track.clone());
                Operation::Subscribe {
                    host,
                    track,
                    priority: 0,
                    standby: false,
                    quality: Default::default(),
                    bus: Default::default(),
                }
            }));
        }
        Manifest::default().apply_operations(&operations).unwrap()
    }

    #[test]
    fn the_search_through_relay_nodes_is_bounded() {
        let manifest = create_manifest();
        let link = LinkMeasurement { reachable: true, round_trip_us: 40_000, loss_permille: 0 };
        let measurements = manifest.hosts.iter().map(|(id, host)| {
            let uplink_bps = if host.role == HostRole::Relay { 100_000_000 } else { 14_500_000 };
            let peers = manifest.hosts.keys().filter(|peer| *peer != id);
            let measurement = HostMeasurement {
                uplink_limit_bps: uplink_bps,
                uplink_estimate_bps: uplink_bps,
                links: peers.map(|peer| (*peer, link)).collect(),
                ..HostMeasurement::default()
            };
            (*id, Arc::new(measurement))
        });
        let input = PlanInput {
            manifest: &manifest,
            plan: &Default::default(),
            measurements: &measurements.collect(),
            suspects: &BTreeSet::new(),
            retirable: &BTreeSet::new(),
            cancellation: None,
        };
        let mut draft = Draft::load_plan(&input);
        draft.admit_subscriptions();
        let cost = draft.relay_search_cost;
        assert!((5_000_000..6_000_000).contains(&cost), "relay_search_cost={cost}");
    }
}
