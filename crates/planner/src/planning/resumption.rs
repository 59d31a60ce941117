//! Serves the subscriptions that a host failure interrupted, if admission would shed them.
//!
//! The trees change during a host's absence, and near capacity the search may not find a packing with
//! all backups again. These subscriptions were running, so like orphans they continue without a
//! backup, or on reserved capacity.

use trackmesh_protocol::ids::{HostId, StreamId};
use trackmesh_protocol::plan::Degradation;
use trackmesh_protocol::plan::DegradationCause::{BackupCapacity, RouteTransition, UplinkCapacity};
use trackmesh_protocol::plan::DegradationState::{Inactive, Shed, Staged};
use trackmesh_protocol::route::Route;

use super::draft::{Draft, StreamIndex};
use super::network::HostIndex;
use super::placement::Guarantee;
use super::release::MAX_RELEASE_ATTEMPTS;
use super::tree::Node;
use crate::find_degradation;

impl Draft<'_> {
    /// Removes the subscriptions that it places from `unserved`. In overload it places none, because
    /// each return would then turn further reserves into load.
    pub fn resume_shed_subscriptions(&mut self, unserved: &mut Vec<Degradation>) {
        if !self.may_fit {
            return;
        }
        // Capacity that admission has just preempted or withheld must reach its subscription first.
        let is_postponed = self.has_prepared_edit || self.has_staged_node();
        let unserved_count = unserved.len();
        unserved.retain_mut(|entry| {
            let Some((stream, host)) = self.find_resumable_node(entry) else { return true };
            // A subscription that this run has stopped waits for its edge to retire. Putting it
            // back at once would give the reserve to the subscription that preempted it.
            // Its rendition may no longer be usable.
            let is_running = self.streams.iter().any(|stream| {
                stream.id.track == entry.track && stream.find_committed_node(host).is_some()
            });
            if is_running || is_postponed {
                entry.cause = RouteTransition;
                return true;
            }
            let is_placed = self.insert_resumed_node(stream, host)
                || self.insert_resumed_node_after_move(stream, host);
            !is_placed
        });
        if unserved.len() < unserved_count {
            self.relieve_overloaded_hosts();
        }
    }

    /// Computes `Degradation::awaits_resumption` of `entry` from the committed plan.
    pub fn awaits_resumption(&self, &Degradation { track, host, state, .. }: &Degradation) -> bool {
        let plan = self.input.plan;
        let is_interrupted = |route: &Route| {
            let nodes = route.get_planned_nodes();
            nodes.iter().any(|node| node.host == host)
                && (nodes.iter().any(|node| !self.is_up(node.host)) || self.is_resuming())
        };
        let renditions = StreamId::primary(track)..=StreamId { track, rendition: u8::MAX };
        matches!(state, Staged | Inactive | Shed)
            && (find_degradation(plan, track, host).is_some_and(|old| old.awaits_resumption)
                || plan
                    .streams
                    .range(renditions)
                    .any(|(_, routes)| is_interrupted(&routes.current)))
    }

    /// Returns whether this run serves interrupted subscriptions, whose audio may preempt video.
    fn is_resuming(&self) -> bool {
        self.input.plan.degradations.iter().any(|entry| {
            let track = self.input.manifest.tracks.get(&entry.track);
            entry.awaits_resumption
                && entry.state != Shed
                && self.is_up(entry.host)
                && track.is_some_and(|track| self.is_up(track.publisher))
        })
    }

    fn is_up(&self, host: HostId) -> bool {
        self.network.find_host(host).is_some()
    }

    /// Returns the lowest rendition and the host of `entry`, if only capacity keeps it from resuming.
    fn find_resumable_node(&self, entry: &Degradation) -> Option<(StreamIndex, HostIndex)> {
        if !matches!(entry.cause, UplinkCapacity | BackupCapacity) || !self.awaits_resumption(entry)
        {
            return None;
        }
        self.find_renditions(entry.track).last().zip(self.network.find_host(entry.host))
    }

    fn insert_resumed_node(&mut self, stream: StreamIndex, host: HostIndex) -> bool {
        Guarantee::ALL.into_iter().any(|guarantee| {
            let nodes = [false, true].map(|is_staged| Node::new_detached(host, true, is_staged));
            nodes.into_iter().any(|node| self.insert_leaf(stream, node, guarantee))
        })
    }

    /// Makes room at a possible parent by placing one of its children like an orphan.
    fn insert_resumed_node_after_move(&mut self, stream: StreamIndex, host: HostIndex) -> bool {
        let parents = self.list_linked_hosts(stream, host);
        parents.into_iter().take(MAX_RELEASE_ATTEMPTS).any(|parent| {
            self.list_children(parent).into_iter().any(|(other, child)| {
                self.run_transaction(|draft| {
                    draft.detach_subtree(other, child);
                    draft.insert_resumed_node(stream, host)
                        && draft.reattach_moved_child(other, child)
                })
            })
        })
    }

    /// No new subscription may get a reserve: neither `child` itself, nor one that took the copy
    /// that `child` had at its committed parent.
    fn reattach_moved_child(&mut self, stream: StreamIndex, child: HostIndex) -> bool {
        let state = &self.streams[stream];
        let committed = state.find_committed_node(child).copied();
        let entry = find_degradation(self.input.plan, state.id.track, self.network.hosts[child].id);
        let guarantees: &[_] =
            if committed.is_some() || entry.is_some_and(|entry| entry.awaits_resumption) {
                &Guarantee::ALL
            } else {
                &[Guarantee::Protected, Guarantee::Unprotected]
            };
        self.reattach_orphans(stream, guarantees, committed.and_then(|node| node.parent)).is_empty()
    }
}
