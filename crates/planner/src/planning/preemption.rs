//! Takes capacity from running subscriptions by downgrading or shedding them.

use std::cmp::Reverse;
use std::ops::Range;

use trackmesh_protocol::manifest::TrackKind;

use super::draft::{Draft, Rank, StreamIndex};
use super::network::HostIndex;
use super::placement::Guarantee;
use super::release::Release;
use super::tree::Node;

/// Possible parents among whose pairs one insertion searches.
const MAX_PAIRED_PARENTS: usize = 4;

#[derive(Clone, Copy)]
struct Preemption {
    /// The host whose capacity is needed.
    parent: HostIndex,
    /// Subscriptions up to this rank may be downgraded, and those below it shed.
    rank: Rank,
    /// Whether a downgraded subscription may be staged, which interrupts it until a retirement.
    may_interrupt: bool,
}

impl Draft<'_> {
    /// Adds `host` to `stream` at the expense of the children of one of `parents`.
    pub fn insert_by_preemption(
        &mut self,
        stream: StreamIndex,
        host: HostIndex,
        rank: Rank,
        parents: &[HostIndex],
    ) -> bool {
        let interruptions = std::iter::once(false).chain(self.is_overloaded.then_some(true));
        let mut attempts = interruptions.flat_map(|may_interrupt| {
            parents.iter().map(move |&parent| Preemption { parent, rank, may_interrupt })
        });
        (self.is_lightly_loaded
            && parents.iter().any(|parent| self.insert_on_reserve(stream, host, *parent)))
            || attempts.any(|preemption| self.preempt_until_inserted(stream, host, preemption))
            || self.insert_by_double_preemption(stream, host, rank, parents)
            || self.insert_by_relay_path_preemption(stream, host, rank)
            || self.run_transaction(|draft| {
                let preemption = Preemption { parent: parents[0], rank, may_interrupt: false };
                // With one possible parent, no backup exists.
                let insert_unprotected = |draft: &mut Self, is_staged| {
                    let node = Node::new_detached(host, true, is_staged);
                    parents.len() == 1 && draft.insert_leaf(stream, node, Guarantee::Unprotected)
                };
                draft.shed_for_copy(stream, preemption)
                    && (draft.insert_subscriber(stream, host, false)
                        || insert_unprotected(draft, false)
                        || insert_unprotected(draft, true))
            })
    }

    /// Adds audio on what `parent` reserves for video, which keeps running without that backup.
    fn insert_on_reserve(
        &mut self,
        stream: StreamIndex,
        host: HostIndex,
        parent: HostIndex,
    ) -> bool {
        let state = &self.streams[stream];
        let limit_bps = self.network.hosts[parent].budget_bps - state.usage.copy_bps;
        state.kind == TrackKind::Audio
            && self.run_transaction(|draft| {
                while let Some((other, node)) = draft.find_excess_backup(parent, limit_bps) {
                    if draft.streams[other].kind == TrackKind::Audio {
                        return false;
                    }
                    draft.replace_node(other, Node { backup: None, ..node });
                }
                draft.insert_subscriber(stream, host, false)
            })
    }

    fn insert_by_relay_path_preemption(
        &mut self,
        stream: StreamIndex,
        host: HostIndex,
        rank: Rank,
    ) -> bool {
        let release = |draft: &mut Self, parent| {
            draft.release_capacity(parent, stream, Release::STAGED)
                || draft.shed_for_copy(stream, Preemption { parent, rank, may_interrupt: false })
        };
        let attach = |draft: &mut Self| draft.insert_subscriber(stream, host, false);
        self.release_relay_path(stream, host, &release, &attach)
    }

    /// Removes nodes of a lower rank that `preemption.parent` supplies or backs up, until it has
    /// room for one copy of `stream`. A relay node has the highest rank of its stream.
    fn shed_for_copy(&mut self, stream: StreamIndex, preemption: Preemption) -> bool {
        let mut victims = Vec::new();
        for (other, state) in self.streams.iter().enumerate() {
            let nodes = || state.tree.nodes().iter();
            for node in nodes().filter(|node| node.depends_on(preemption.parent)) {
                let rank = (self.find_rank(other, node.host))
                    .or_else(|| nodes().filter_map(|node| self.find_rank(other, node.host)).max());
                if rank < Some(preemption.rank) && other != stream {
                    victims.push((rank, state.usage.count_children(node.host), other, node.host));
                }
            }
        }
        victims.sort_unstable();
        // Otherwise the repair of a victim's tree could take the released capacity.
        let copy_bps = self.streams[stream].usage.copy_bps;
        self.change_budgets(&[preemption.parent], -copy_bps);
        let has_room = self.run_transaction(|draft| {
            victims.into_iter().any(|(_, _, other, host)| {
                draft.run_transaction(|draft| draft.preempt_child(other, host, preemption))
                    && draft.get_headroom_bps(preemption.parent) >= 0
            })
        });
        self.change_budgets(&[preemption.parent], copy_bps);
        has_room
    }

    fn preempt_until_inserted(
        &mut self,
        stream: StreamIndex,
        host: HostIndex,
        preemption: Preemption,
    ) -> bool {
        self.run_transaction(|draft| {
            draft.list_victims(preemption).into_iter().any(|(other, child)| {
                draft.run_transaction(|draft| draft.preempt_child(other, child, preemption))
                    && draft.insert_subscriber(stream, host, false)
            })
        })
    }

    /// Takes capacity at two of `parents`, for when both the parent and the backup are full.
    fn insert_by_double_preemption(
        &mut self,
        stream: StreamIndex,
        host: HostIndex,
        rank: Rank,
        parents: &[HostIndex],
    ) -> bool {
        let preemptions = (parents.iter().take(MAX_PAIRED_PARENTS)).map(|&parent| Preemption {
            parent,
            rank,
            may_interrupt: false,
        });
        let node = Node::new_detached(host, true, true);
        preemptions.clone().enumerate().any(|(index, first)| {
            self.run_transaction(|draft| {
                draft.list_victims(first).into_iter().any(|(other, child)| {
                    draft.find_rank(other, child) < Some(rank)
                        && draft.run_transaction(|draft| draft.preempt_child(other, child, first))
                        && draft.has_parent_capacity(
                            &draft.streams[stream],
                            first.parent,
                            &node,
                            Guarantee::Protected,
                        )
                }) && (preemptions.clone().skip(index + 1))
                    .any(|second| draft.preempt_until_inserted(stream, host, second))
            })
        })
    }

    /// Returns children by increasing quality rank; within one, leaves and well-served hosts first.
    fn list_victims(&self, preemption: Preemption) -> Vec<(StreamIndex, HostIndex)> {
        let mut victims = self.list_children(preemption.parent);
        victims.retain(|(stream, child)| {
            self.find_rank(*stream, *child).is_some_and(|rank| {
                rank < preemption.rank
                    || (rank == preemption.rank && !self.find_lower_renditions(*stream).is_empty())
            })
        });
        victims.sort_by_cached_key(|&(stream, child)| {
            let track_count =
                self.streams.iter().filter_map(|other| other.tree.find_index(child)).count();
            let child_count = self.streams[stream].usage.count_children(child);
            (self.find_quality_rank(stream, child), child_count, Reverse(track_count))
        });
        victims
    }

    /// Removes `child` from `stream`. Returns false if a subscription loses more than `preemption`
    /// allows.
    fn preempt_child(
        &mut self,
        stream: StreamIndex,
        child: HostIndex,
        preemption: Preemption,
    ) -> bool {
        if self.streams[stream].tree.find_index(child).is_none() {
            return false;
        }
        self.remove_subscriber(stream, child, Some(preemption.parent)).into_iter().all(|host| {
            let Some(rank) = self.find_rank(stream, host) else { return true };
            let node = Node::new_detached(host, true, false);
            let is_downgraded = self.find_lower_renditions(stream).any(|lower| {
                self.insert_leaf(lower, node, Guarantee::Protected)
                    || ((preemption.may_interrupt || rank < preemption.rank)
                        && self.insert_leaf(
                            lower,
                            Node { is_staged: true, ..node },
                            Guarantee::Protected,
                        ))
            });
            rank < preemption.rank || (rank == preemption.rank && is_downgraded)
        })
    }

    /// Removes `host` and repairs the tree. Returns `host` and the descendants that no longer fit.
    pub fn remove_subscriber(
        &mut self,
        stream: StreamIndex,
        host: HostIndex,
        excluded_host: Option<HostIndex>,
    ) -> Vec<HostIndex> {
        self.remove_hosts(stream, &[host]);
        let mut removed_hosts =
            self.reattach_orphans(stream, &[Guarantee::Protected], excluded_host);
        self.assign_missing_backups(stream);
        removed_hosts.push(host);
        removed_hosts
    }

    pub fn find_lower_renditions(&self, stream: StreamIndex) -> Range<StreamIndex> {
        stream + 1..self.find_renditions(self.streams[stream].id.track).end
    }
}
