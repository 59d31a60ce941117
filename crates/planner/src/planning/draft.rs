//! The plan under construction. All edits go through this module, which keeps the ledger current.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;

use trackmesh_protocol::ids::{StreamId, TrackId};
use trackmesh_protocol::manifest::{Subscription, Track, TrackKind};
use trackmesh_protocol::plan::StreamRoutes;

use super::downlink::DownlinkLimits;
use super::ledger::{Ledger, StreamUsage};
use super::network::{HostIndex, Network};
use super::release::Release;
use super::target::Targets;
use super::tree::{Node, Tree};
use super::work_limit::WorkLimit;
use crate::PlanInput;

/// Index in `Draft::streams`.
pub type StreamIndex = usize;

/// The order in which subscriptions keep their capacity: audio above all video, then by priority.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct Rank {
    is_audio: bool,
    priority: i32,
}

impl Rank {
    pub fn new(kind: TrackKind, subscription: &Subscription) -> Self {
        Self { is_audio: kind == TrackKind::Audio, priority: subscription.priority }
    }
}

pub struct Stream<'a> {
    pub id: StreamId,
    /// `None` if the manifest no longer has the track, or this rendition is not usable.
    pub track: Option<&'a Track>,
    pub routes: Option<&'a StreamRoutes>,
    pub track_name: &'a str,
    pub kind: TrackKind,
    pub bitrate_bps: u64,
    /// The current route as hosts forward it: children of a down host are below their backups.
    pub committed_nodes: Vec<Node>,
    /// The monitors of the current route, while neither `committed_nodes` nor `tree` has them.
    pub detached_monitors: Vec<Node>,
    /// Whether a previous route remains unretired after this run.
    pub is_in_transition: bool,
    pub tree: Tree,
    pub usage: StreamUsage,
}

impl Stream<'_> {
    /// Returns whether the publisher may be deferring the current route until the keyframe of an
    /// upgrade. Another route of the track would end that wait and freeze the upgraded subscribers.
    pub fn may_await_keyframe(&self) -> bool {
        self.id.rendition > 0 && self.is_in_transition && self.may_have_own_encoder()
    }

    /// Returns whether the track declares renditions. Their encoders may ignore keyframe requests,
    /// whereas the media stage, which makes the default ones, answers with its next picture.
    pub fn may_have_own_encoder(&self) -> bool {
        self.track.is_some_and(|track| !track.renditions.is_empty())
    }

    pub fn count_subscriptions(&self) -> usize {
        self.track.map_or(0, |track| track.subscriptions.len())
    }

    pub fn has_staged_node(&self) -> bool {
        self.tree.nodes().iter().any(|node| node.is_staged)
    }

    pub fn find_committed_node(&self, host: HostIndex) -> Option<&Node> {
        self.committed_nodes.iter().find(|node| node.host == host)
    }
}

pub struct Draft<'a> {
    pub input: PlanInput<'a>,
    pub network: Network,
    /// Sorted by track. Within a track, the usable renditions come first, in order.
    pub streams: Vec<Stream<'a>>,
    pub ledger: Ledger,
    pub targets: Targets,
    pub downlink_limits: DownlinkLimits,
    /// The subscriptions whose upgrade waits for a retirement, each with its preparation count.
    pub pending_upgrades: BTreeMap<(TrackId, HostIndex), u8>,
    /// By how much every budget is lowered during the upgrades.
    pub margin_bps: i64,
    /// Whether the demand at the targets exceeds what the uplinks can be expected to carry.
    pub is_overloaded: bool,
    /// Whether the session is overloaded, or will be once its other hosts have joined.
    pub is_reserve_scarce: bool,
    /// Whether demand leaves enough capacity to replace a backup.
    pub is_lightly_loaded: bool,
    /// Whether the lowest renditions of all subscriptions may fit, which justifies longer searches.
    pub may_fit: bool,
    /// The lowest rank of all subscriptions.
    pub lowest_rank: Option<Rank>,
    /// How many more calls of `prepare_insertion` may fail.
    pub remaining_lookaheads: u8,
    /// The streams for which one has failed although the subscriber has a link to the publisher.
    pub failed_lookaheads: BTreeSet<StreamIndex>,
    /// Relay nodes join a tree with fewer subscribers only to provide a link.
    pub min_relayed_subscriber_count: usize,
    /// Whether the session lacks capacity without the pool. Otherwise the pool only provides links.
    pub needs_pool: bool,
    /// The host, target load and mode of each failed `release_capacity`; none is tried twice.
    pub failed_releases: BTreeSet<(HostIndex, i64, Release, bool)>,
    /// Set during a search whose result is reverted: placements then check only the settled loads.
    pub ignores_transitions: bool,
    /// Whether budgets are lowered for an edit that waits for a retirement.
    pub has_prepared_edit: bool,
    /// Set in overload while a placement must use an existing reserve.
    pub forbids_new_reserve: bool,
    /// The nodes of each tree to which this run has tried to add a relay node, summed over the attempts.
    pub relay_search_cost: usize,
    /// Whether the run neither upgrades subscriptions nor optimizes trees.
    pub skips_improvements: bool,
    work_limit: WorkLimit<'a>,
    /// The trees as they were before the open transactions edited them, once for each transaction.
    undo_log: Vec<(StreamIndex, Vec<Node>)>,
    /// The length of `undo_log` when the innermost open transaction began.
    transaction_start: Option<usize>,
}

impl<'a> Draft<'a> {
    pub fn new(input: &PlanInput<'a>) -> Self {
        let (network, targets) = (Network::new(input), Targets::new(input));
        let ranks = input.manifest.tracks.values().flat_map(|track| {
            track.subscriptions.values().map(|subscription| Rank::new(track.kind, subscription))
        });
        Self {
            input: *input,
            ledger: Ledger::new(network.hosts.len()),
            network,
            downlink_limits: DownlinkLimits::new(input, &targets),
            targets,
            pending_upgrades: BTreeMap::new(),
            margin_bps: 0,
            is_overloaded: false,
            is_reserve_scarce: false,
            is_lightly_loaded: false,
            may_fit: false,
            lowest_rank: ranks.min(),
            remaining_lookaheads: 0,
            failed_lookaheads: BTreeSet::new(),
            min_relayed_subscriber_count: 0,
            needs_pool: false,
            streams: Vec::with_capacity(input.manifest.tracks.len()),
            failed_releases: BTreeSet::new(),
            ignores_transitions: false,
            has_prepared_edit: false,
            forbids_new_reserve: false,
            relay_search_cost: 0,
            skips_improvements: false,
            work_limit: WorkLimit::new(input),
            undo_log: Vec::new(),
            transaction_start: None,
        }
    }

    /// Returns the usable streams of a track, from the best to the lowest rendition.
    pub fn find_renditions(&self, id: TrackId) -> Range<StreamIndex> {
        let start = self.streams.partition_point(|stream| stream.id.track < id);
        let streams = self.streams[start..].iter();
        start
            ..start
                + streams
                    .take_while(|stream| stream.id.track == id && stream.track.is_some())
                    .count()
    }

    /// Returns `None` if `host` does not subscribe to the track of `stream`.
    pub fn find_rank(&self, stream: StreamIndex, host: HostIndex) -> Option<Rank> {
        let track = self.streams[stream].track?;
        Some(Rank::new(track.kind, track.subscriptions.get(&self.network.hosts[host].id)?))
    }

    /// Returns the budget that neither load nor reserve takes once all routes have retired.
    pub fn get_headroom_bps(&self, host: HostIndex) -> i64 {
        self.network.hosts[host].budget_bps - self.ledger.settled.get_peak_load_bps(host)
    }

    pub fn has_staged_node(&self) -> bool {
        self.streams.iter().any(Stream::has_staged_node)
    }

    pub fn list_overloaded_hosts(&self) -> Vec<HostIndex> {
        let hosts = &self.network.hosts;
        (0..hosts.len())
            .filter(|host| self.ledger.settled.get_load_bps(*host) > hosts[*host].ceiling_bps)
            .collect()
    }

    /// Runs `edit` and returns its result. If that is false, reverts its changes. Calls may nest.
    pub fn run_transaction(&mut self, edit: impl FnOnce(&mut Self) -> bool) -> bool {
        let start = self.undo_log.len();
        let outer_start = self.transaction_start.replace(start);
        let is_committed = edit(self);
        if !is_committed {
            self.transaction_start = None;
            for (stream, nodes) in self.undo_log.split_off(start).into_iter().rev() {
                self.set_nodes(stream, &nodes);
            }
        } else if let Some(outer_start) = outer_start {
            for entry in self.undo_log.split_off(start) {
                if !self.has_undo_entry(outer_start, entry.0) {
                    self.undo_log.push(entry);
                }
            }
        } else {
            self.undo_log.clear();
        }
        self.transaction_start = outer_start;
        is_committed
    }

    /// Returns the nodes of each tree that the innermost transaction has edited.
    pub fn copy_edited_trees(&self) -> Vec<(StreamIndex, Vec<Node>)> {
        let edits = &self.undo_log[self.transaction_start.expect("a transaction must be open")..];
        let streams = BTreeSet::from_iter(edits.iter().map(|(stream, _)| *stream));
        streams
            .into_iter()
            .map(|stream| (stream, self.streams[stream].tree.nodes().to_vec()))
            .collect()
    }

    fn has_undo_entry(&self, start: usize, stream: StreamIndex) -> bool {
        self.undo_log[start..].iter().any(|(other, _)| *other == stream)
    }

    /// Precedes every edit of a tree.
    fn record_undo(&mut self, stream: StreamIndex) {
        self.work_limit.count_edit();
        if self.transaction_start.is_some_and(|start| !self.has_undo_entry(start, stream)) {
            self.undo_log.push((stream, self.streams[stream].tree.nodes().to_vec()));
        }
    }

    pub fn push_node(&mut self, stream: StreamIndex, node: Node) {
        self.record_undo(stream);
        let Stream { tree, usage, .. } = &mut self.streams[stream];
        self.ledger.add_node(usage, &node);
        tree.push_node(&self.network, node);
        self.ledger.update_handovers(usage, tree.nodes());
    }

    /// Replaces the tree. Each of `nodes` must follow its parent and backup.
    pub fn set_nodes(&mut self, stream: StreamIndex, nodes: &[Node]) {
        self.record_undo(stream);
        let Stream { tree, usage, .. } = &mut self.streams[stream];
        let mut is_unchanged = [false; 1 << u8::BITS];
        for node in nodes {
            is_unchanged[node.host] = tree.find_node(node.host) == Some(*node);
            if !is_unchanged[node.host] {
                self.ledger.add_node(usage, node);
            }
        }
        for node in tree.nodes().iter().filter(|node| !is_unchanged[node.host]) {
            self.ledger.remove_node(usage, node);
        }
        tree.set_nodes(&self.network, nodes);
        self.ledger.update_handovers(usage, nodes);
    }

    /// Replaces each node with the result of `update`, or removes it if that is `None`.
    pub fn update_nodes(&mut self, stream: StreamIndex, update: impl Fn(Node) -> Option<Node>) {
        let nodes = self.streams[stream].tree.nodes().iter().copied();
        self.set_nodes(stream, &nodes.filter_map(update).collect::<Vec<_>>());
    }

    /// Replaces the node of `node.host`.
    pub fn replace_node(&mut self, stream: StreamIndex, node: Node) {
        self.update_nodes(stream, |old| Some(if old.host == node.host { node } else { old }));
    }

    /// Removes `hosts`. Their children become orphans, and nodes that they back up lose the backup.
    pub fn remove_hosts(&mut self, stream: StreamIndex, hosts: &[HostIndex]) {
        if hosts.is_empty() {
            return;
        }
        let is_removed = |host: HostIndex| hosts.contains(&host);
        self.update_nodes(stream, |node| {
            if is_removed(node.host) {
                None
            } else if node.parent.is_some_and(is_removed) {
                Some(node.to_detached())
            } else {
                Some(Node { backup: node.backup.filter(|backup| !is_removed(*backup)), ..node })
            }
        });
    }

    /// Removes the relay nodes that are neither a parent nor a backup.
    pub fn prune_relays(&mut self, stream: StreamIndex) {
        loop {
            let state = &self.streams[stream];
            let unused = state.tree.select_hosts(|node| {
                !node.is_subscriber
                    && !state.tree.nodes().iter().any(|other| other.depends_on(node.host))
            });
            if unused.is_empty() {
                return;
            }
            self.remove_hosts(stream, &unused);
        }
    }
}

#[cfg(test)]
mod tests {
    use trackmesh_protocol::manifest::{HostRole, Manifest};
    use trackmesh_protocol::operation::Operation;
    use trackmesh_protocol::panic_guard::catch_panic;

    use super::*;

    #[test]
    fn an_endless_search_stops_at_the_work_limit_with_bounded_memory() {
        let operations = [
            Operation::AddHost { host: "a".into(), role: HostRole::Performer, private: false },
            Operation::AddTrack {
                track: "a/voice".into(),
                kind: TrackKind::Audio,
                bitrate_bps: 64_000,
                renditions: Vec::new(),
            },
        ];
        let input = PlanInput {
            manifest: &Manifest::default().apply_operations(&operations).unwrap(),
            plan: &Default::default(),
            measurements: &BTreeMap::new(),
            suspects: &BTreeSet::new(),
            retirable: &BTreeSet::new(),
            cancellation: None,
        };
        let mut draft = Draft::load_plan(&input);
        let edit_tree = |draft: &mut Draft| {
            draft.update_nodes(0, Some);
            true
        };
        let result = catch_panic(|| {
            draft.run_transaction(|draft| (0..3_000_000).all(|_| draft.run_transaction(edit_tree)))
        });
        let expected = "the planner did not converge within max_edit_count=2000000";
        assert_eq!(result.unwrap_err().to_string(), expected);
        assert_eq!(draft.undo_log.len(), 1);
    }
}
