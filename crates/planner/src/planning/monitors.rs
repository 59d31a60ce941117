//! Gives the crew's monitors the capacity that the broadcasts leave. See `journal/multiview.md`.
//!
//! All other phases run without the monitors' subscriptions and nodes. A monitor is then added as a
//! leaf without a backup, and the plan does not report what it lacks.

use std::cmp::Reverse;

use trackmesh_protocol::manifest::Manifest;
use trackmesh_protocol::plan::Degradation;
use trackmesh_protocol::plan::DegradationCause::{BackupCapacity, RouteTransition, UplinkCapacity};

use super::downlink::DownlinkLimits;
use super::draft::{Draft, Stream, StreamIndex};
use super::network::HostIndex;
use super::placement::Guarantee;
use super::tree::{DELAY_BUDGET_MS, Node};
use crate::PlanInput;

pub struct Monitors<'a> {
    /// With the monitors' subscriptions.
    input: PlanInput<'a>,
    /// The hosts and tracks without those. `None` if the session has no monitor.
    broadcast_manifest: Option<Manifest>,
}

impl<'a> Monitors<'a> {
    pub fn new(input: &PlanInput<'a>) -> Self {
        let manifest = input.manifest;
        let broadcast_manifest =
            manifest.hosts.keys().any(|id| manifest.is_monitor(*id)).then(|| {
                let (hosts, mut tracks) = (manifest.hosts.clone(), manifest.tracks.clone());
                for track in tracks.values_mut() {
                    track.subscriptions.retain(|id, _| !manifest.is_monitor(*id));
                }
                Manifest { version: manifest.version, hosts, tracks, ..Manifest::default() }
            });
        Self { input: *input, broadcast_manifest }
    }

    /// Returns the input without the monitors' subscriptions.
    pub fn get_broadcast_input(&self) -> PlanInput<'_> {
        let manifest = self.broadcast_manifest.as_ref().unwrap_or(self.input.manifest);
        PlanInput { manifest, ..self.input }
    }
}

#[derive(Clone, Copy)]
struct MonitorPlacement {
    /// What each supplier keeps free for the broadcasts.
    margin_bps: i64,
    may_add_edge: bool,
}

impl Draft<'_> {
    /// Removes the monitors, and the relay nodes that supply only them, from all trees. Their load
    /// counts until their routes retire.
    pub fn detach_monitors(&mut self) {
        let monitors = self.list_monitors();
        for stream in (0..self.streams.len()).filter(|_| !monitors.is_empty()) {
            let state = &mut self.streams[stream];
            let relays = self.network.relays.iter().filter(|relay| {
                let nodes = state.committed_nodes.iter();
                let mut dependents = nodes.filter(|node| node.depends_on(**relay)).peekable();
                dependents.peek().is_some() && dependents.all(|node| monitors.contains(&node.host))
            });
            let hosts = Vec::from_iter(relays.chain(&monitors).copied());
            let nodes = state.committed_nodes.extract_if(.., |node| hosts.contains(&node.host));
            state.detached_monitors = nodes.collect();
            self.remove_hosts(stream, &hosts);
        }
    }

    /// Adds each monitor to the lowest rendition of each track that a supplier can spare, audio
    /// first. `unserved` lists the broadcasts' subscriptions that are in no tree.
    pub fn attach_monitors(&mut self, monitors: &Monitors, unserved: &[Degradation]) {
        let hosts = self.list_monitors();
        if hosts.is_empty() {
            return;
        }
        let margin_bps = self.compute_monitor_margin_bps(unserved);
        let downlink_limits = DownlinkLimits::new(&monitors.input, &self.targets);
        for state in &mut self.streams {
            state.committed_nodes.append(&mut state.detached_monitors);
        }
        let mut tracks = Vec::from_iter(self.input.manifest.tracks.iter());
        tracks.sort_by_key(|(_, track)| track.kind);
        // A running picture keeps its edge before a new one takes any capacity.
        for may_move in [false, true] {
            for (id, _) in &tracks {
                let renditions = self.find_renditions(**id);
                for &host in &hosts {
                    let states = &self.streams[renditions.clone()];
                    if states.iter().any(|it| it.tree.find_index(host).is_some()) {
                        continue;
                    }
                    let may_add_edge = may_move && !states.iter().any(Stream::may_await_keyframe);
                    let host_id = self.network.hosts[host].id;
                    let streams = (renditions.clone().rev())
                        .filter(|it| downlink_limits.permits_stream(self.streams[*it].id, host_id))
                        .take(if may_move { usize::MAX } else { 1 });
                    let (streams, node) =
                        (Vec::from_iter(streams), Node::new_detached(host, true, false));
                    let options = MonitorPlacement { margin_bps, may_add_edge };
                    if !streams.iter().any(|stream| self.attach_spare_leaf(*stream, node, options))
                    {
                        streams
                            .iter()
                            .any(|stream| self.attach_through_relay(*stream, node, options));
                    }
                }
            }
        }
    }

    /// Adds `node` below a new relay node, if it has no link to a supplier in the tree.
    fn attach_through_relay(
        &mut self,
        stream: StreamIndex,
        node: Node,
        options: MonitorPlacement,
    ) -> bool {
        let state = &self.streams[stream];
        if state.tree.nodes().iter().any(|supplier| self.can_supply(state, supplier, &node)) {
            return false;
        }
        let mut relays = self.network.relays.clone();
        relays.retain(|relay| {
            state.tree.find_index(*relay).is_none()
                && self.network.get_link(node.host, *relay).is_usable
        });
        relays.sort_by_key(|relay| Reverse(self.get_headroom_bps(*relay)));
        relays.into_iter().any(|relay| {
            self.run_transaction(|draft| {
                draft.attach_spare_leaf(stream, Node::new_detached(relay, false, false), options)
                    && draft.attach_spare_leaf(stream, node, options)
            })
        })
    }

    fn list_monitors(&self) -> Vec<HostIndex> {
        let hosts = &self.network.hosts;
        (0..hosts.len()).filter(|host| self.input.manifest.is_monitor(hosts[*host].id)).collect()
    }

    /// While a broadcast lacks capacity, each supplier of a monitor keeps room for one more copy
    /// of any stream, so that no monitor prevents the next step of a repair or an upgrade.
    fn compute_monitor_margin_bps(&self, unserved: &[Degradation]) -> i64 {
        let mut entries = unserved.to_vec();
        self.streams.iter().for_each(|stream| self.collect_degradations(stream, &mut entries));
        let lacks_capacity = (entries.iter().flat_map(Degradation::iter_states))
            .any(|(_, cause)| matches!(cause, UplinkCapacity | BackupCapacity | RouteTransition));
        let streams =
            self.streams.iter().filter(|it| lacks_capacity && it.count_subscriptions() > 0);
        streams.map(|stream| stream.usage.copy_bps).max().unwrap_or(0)
    }

    /// Adds `node` below its committed parent, or else below the one with the most room.
    fn attach_spare_leaf(
        &mut self,
        stream: StreamIndex,
        node: Node,
        MonitorPlacement { margin_bps, may_add_edge }: MonitorPlacement,
    ) -> bool {
        let (state, host) = (&self.streams[stream], node.host);
        let committed_parent = state.find_committed_node(host).and_then(|old| old.parent);
        let parents = state.tree.nodes().iter().zip(state.tree.paths()).filter(|(parent, path)| {
            let delay_ms = path.worst_delay_ms + self.network.get_link(host, parent.host).delay_ms;
            (may_add_edge || Some(parent.host) == committed_parent)
                && self.can_supply(state, parent, &node)
                && delay_ms <= DELAY_BUDGET_MS
                && self.get_headroom_bps(parent.host) >= state.usage.copy_bps + margin_bps
                && self.has_parent_capacity(state, parent.host, &node, Guarantee::Protected)
        });
        let parent = (parents.map(|(parent, _)| parent.host))
            .max_by_key(|host| (Some(*host) == committed_parent, self.get_headroom_bps(*host)));
        parent.map(|_| self.push_node(stream, Node { parent, ..node })).is_some()
    }
}
