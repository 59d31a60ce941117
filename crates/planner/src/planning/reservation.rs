//! Carries the edges of staged subscriptions from one run to the next.
//!
//! A new search would pack the uplinks differently, and stage some subscriptions a second time.

use std::collections::BTreeSet;

use trackmesh_protocol::manifest::TrackKind;
use trackmesh_protocol::plan::{Degradation, Reservation, ReservedNode};

use super::draft::{Draft, Stream, StreamIndex};
use super::network::HostIndex;
use super::placement::{Constraints, Guarantee};
use super::tree::Node;

/// The `since_version` of a subscription that was running until it was staged. It precedes all others.
const INTERRUPTED_VERSION: u64 = 0;

impl Draft<'_> {
    /// Returns `None` unless `node` is staged.
    pub fn create_reservation(&self, stream: &Stream, node: &Node) -> Option<Reservation> {
        let ReservedNode { parent, backup, .. } = self.describe_staged_node(node)?;
        let earlier_nodes = &stream.tree.nodes()[..stream.tree.get_index(node.host)];
        let mut relays = (earlier_nodes.iter().filter(|node| !node.is_subscriber))
            .filter_map(|relay| self.describe_staged_node(relay));
        let relays = [relays.next(), relays.next()];
        let since_version = self.find_reservation_version(stream, node.host);
        Some(Reservation { rendition: stream.id.rendition, parent, backup, relays, since_version })
    }

    fn find_reservation_version(&self, stream: &Stream, host: HostIndex) -> u64 {
        if stream.find_committed_node(host).is_some() {
            return INTERRUPTED_VERSION;
        }
        let plan = self.input.plan;
        let entry = crate::find_degradation(plan, stream.id.track, self.network.hosts[host].id);
        let reservation = entry.and_then(|entry| entry.reservation);
        reservation.map_or(plan.version, |reservation| reservation.since_version)
    }

    fn describe_staged_node(&self, node: &Node) -> Option<ReservedNode> {
        let get_id = |host: HostIndex| self.network.hosts[host].id;
        let parent = get_id(node.parent.filter(|_| node.is_staged)?);
        Some(ReservedNode { host: get_id(node.host), parent, backup: node.backup.map(get_id) })
    }

    /// Adds each staged subscription of `kind`, or of any kind, as a staged node on its reserved
    /// edges, if those are still feasible. Returns whether it added any.
    pub fn restore_reservations(&mut self, kind: Option<TrackKind>) -> bool {
        let degradations = self.input.plan.degradations.iter();
        let mut pending = Vec::from_iter(degradations.filter(|entry| {
            self.find_reserved_nodes(entry).is_some_and(|(stream, _)| {
                kind.is_none_or(|kind| kind == self.streams[stream].kind)
            })
        }));
        let reservation_count = pending.len();
        // The parent or backup of an entry may be a later entry.
        loop {
            let pending_count = pending.len();
            pending.retain(|entry| !self.restore_reservation(entry));
            if pending.len() == pending_count {
                return pending_count < reservation_count;
            }
        }
    }

    /// Places each interrupted subscription like an orphan, ahead of the staged ones that are new.
    pub fn resume_interrupted_subscriptions(&mut self) {
        let is_interrupted = |entry: &&Degradation| {
            entry.reservation.is_some_and(|reserved| reserved.since_version == INTERRUPTED_VERSION)
        };
        for entry in self.input.plan.degradations.iter().filter(is_interrupted) {
            if let Some((stream, _)) = self.find_reserved_nodes(entry)
                && !self.streams[stream].tree.nodes().is_empty()
                && let Some(host) = self.find_unplaced_host(entry)
            {
                let node = Node::new_detached(host, true, false);
                if !self.insert_leaf(stream, node, Guarantee::Protected) {
                    self.insert_leaf(stream, node, Guarantee::Unprotected);
                }
            }
        }
    }

    /// Returns the host of `entry` if it is up and in no tree of the track, which must exist.
    fn find_unplaced_host(&self, entry: &Degradation) -> Option<HostIndex> {
        let host = self.network.find_host(entry.host)?;
        self.streams[self.find_renditions(entry.track)]
            .iter()
            .all(|state| state.tree.find_index(host).is_none())
            .then_some(host)
    }

    /// Returns the relay nodes and then the subscriber, if the subscription still exists.
    fn find_reserved_nodes(
        &self,
        entry: &Degradation,
    ) -> Option<(StreamIndex, impl Iterator<Item = ReservedNode> + use<>)> {
        let Reservation { rendition, parent, backup, relays, .. } = entry.reservation?;
        (self.input.manifest.tracks.get(&entry.track))?.subscriptions.get(&entry.host)?;
        let stream = (self.find_renditions(entry.track))
            .find(|stream| self.streams[*stream].id.rendition == rendition)?;
        if !self.downlink_limits.permits_stream(self.streams[stream].id, entry.host) {
            return None;
        }
        let subscriber = ReservedNode { host: entry.host, parent, backup };
        Some((stream, relays.into_iter().flatten().chain([subscriber])))
    }

    fn restore_reservation(&mut self, entry: &Degradation) -> bool {
        let Some((stream, mut nodes)) = self.find_reserved_nodes(entry) else { return false };
        self.find_unplaced_host(entry).is_some()
            && self.run_transaction(|draft| {
                let is_restored =
                    nodes.all(|node| draft.restore_node(stream, node, node.host == entry.host));
                draft.prune_relays(stream);
                is_restored
            })
    }

    /// Adds `reserved` as a staged node, unless it is in the tree. Returns whether it then is.
    fn restore_node(
        &mut self,
        stream: StreamIndex,
        reserved: ReservedNode,
        is_subscriber: bool,
    ) -> bool {
        let (state, find_host) = (&self.streams[stream], |id| self.network.find_host(id));
        let Some(host) = find_host(reserved.host) else { return false };
        if state.tree.find_index(host).is_some() {
            return true;
        }
        let constraints = Constraints {
            required_parent: find_host(reserved.parent),
            required_backup: reserved.backup.and_then(find_host),
            ..Constraints::PROTECTED
        };
        let node = Node::new_detached(host, is_subscriber, true);
        (is_subscriber || self.may_relay(state, host))
            && constraints.required_parent.is_some_and(|it| state.tree.find_index(it).is_some())
            && self.attach_leaf(stream, node, constraints)
    }

    /// Serves each staged subscription whose edges fit now, the oldest first, and returns whether
    /// any remains. Those that remain hold their share of the next retirement against newer ones.
    pub fn activate_staged_nodes(&mut self) -> bool {
        let mut staged = Vec::new();
        for (stream, state) in self.streams.iter().enumerate() {
            let nodes =
                state.tree.nodes().iter().filter(|node| node.is_staged && node.is_subscriber);
            staged.extend(
                nodes.map(|node| {
                    (self.find_reservation_version(state, node.host), stream, node.host)
                }),
            );
        }
        staged.sort_unstable();
        let mut held_nodes = BTreeSet::new();
        for (_, stream, host) in staged {
            if self.run_transaction(|draft| draft.activate_node(stream, host)) {
                continue;
            }
            let Stream { tree, usage, .. } = &self.streams[stream];
            for node in tree.nodes()[..=tree.get_index(host)].iter().filter(|node| node.is_staged) {
                if (node.host == host || !node.is_subscriber)
                    && held_nodes.insert((stream, node.host))
                {
                    self.ledger.hold_transitional_capacity(node, usage.copy_bps);
                }
            }
        }
        !held_nodes.is_empty()
    }

    /// Serves each staged subscription for which another parent or backup has room now.
    pub fn relocate_staged_nodes(&mut self) {
        let constraints = Constraints { ends_staging: true, ..Constraints::PROTECTED };
        for stream in 0..self.streams.len() {
            let tree = &self.streams[stream].tree;
            for host in tree.select_hosts(|node| node.is_staged && node.is_subscriber) {
                if self.reattach_node(stream, host, constraints) {
                    self.prune_relays(stream);
                }
            }
        }
    }

    /// Clears `is_staged` of `host` and its suppliers. Returns false if one of them does not fit.
    fn activate_node(&mut self, stream: StreamIndex, host: HostIndex) -> bool {
        let node = self.streams[stream].tree.find_node(host);
        let Some(node @ Node { parent: Some(parent), backup, is_staged: true, .. }) = node else {
            return true;
        };
        if !backup.into_iter().chain([parent]).all(|supplier| self.activate_node(stream, supplier))
        {
            return false;
        }
        let (ledger, hosts, usage) =
            (&self.ledger, &self.network.hosts, &self.streams[stream].usage);
        let has_capacity = ledger.predict_parent_load_bps(usage, parent, true)
            <= hosts[parent].budget_bps
            && backup.is_none_or(|backup| {
                self.streams[stream].has_staged_handover(&node)
                    || ledger.predict_backup_load_bps(usage, backup, parent)
                        <= hosts[backup].budget_bps
            });
        if has_capacity {
            self.replace_node(stream, Node { is_staged: false, ..node });
        }
        has_capacity
    }
}
