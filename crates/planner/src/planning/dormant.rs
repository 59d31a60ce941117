//! Keeps the subscriptions from and to suspect hosts in their routes, so that they resume without
//! a director. See `journal/host-liveness.md`.
//!
//! These dormant nodes are appended to the finished trees. They hold no capacity, and no planned
//! node depends on them.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use trackmesh_protocol::ids::{HostId, TrackId};
use trackmesh_protocol::manifest::{HostRole, TrackKind};
use trackmesh_protocol::plan::{Degradation, DegradationCause, DegradationState};
use trackmesh_protocol::route::{Route, RouteNode};

use super::draft::{Draft, Stream};
use super::network::clamp_bitrate;
use crate::{PlanInput, find_degradation};

impl PlanInput<'_> {
    /// Returns whether a subscription without a node may get a dormant one: it is new, or has lost
    /// its node only because one of its hosts has left.
    pub(crate) fn may_start_dormant(&self, track: TrackId, host: HostId) -> bool {
        self.is_new_subscription(track, host)
            || find_degradation(self.plan, track, host).is_some_and(|entry| {
                entry.awaits_resumption && entry.state == DegradationState::Inactive
            })
    }
}

impl Draft<'_> {
    /// Marks each inactive subscription that may need a new plan after its
    /// host's return: it was shed before, or its dormant path has a supplier without spare uplink.
    /// `routes` are the current routes that have dormant nodes after this run.
    pub fn report_dormant_shortfalls(
        &self,
        routes: &[Arc<Route>],
        degradations: &mut [Degradation],
    ) {
        let overloaded_suppliers = self.find_overloaded_suppliers(routes);
        let mut is_supplied = BTreeMap::new();
        for route in routes {
            for node in &route.nodes[route.get_planned_nodes().len()..] {
                let key = (route.stream.track, node.host);
                let parent = route.get_node(node.parent.expect("a dormant node has a parent")).host;
                let fits = !overloaded_suppliers.contains(&(parent, route.kind))
                    && is_supplied.get(&(key.0, parent)) != Some(&false);
                is_supplied.insert(key, fits);
            }
        }
        let inactive =
            degradations.iter_mut().filter(|entry| entry.state == DegradationState::Inactive);
        for entry in inactive {
            let publisher = self.input.manifest.tracks[&entry.track].publisher;
            entry.may_lack_capacity = match is_supplied.get(&(entry.track, entry.host)) {
                Some(is_supplied) => !is_supplied,
                None => {
                    [publisher, entry.host].into_iter().all(|host| self.input.is_joined(host))
                        && find_degradation(self.input.plan, entry.track, entry.host).is_some_and(
                            |old| {
                                old.may_lack_capacity
                                    || matches!(
                                        old.cause,
                                        DegradationCause::UplinkCapacity
                                            | DegradationCause::BackupCapacity
                                            | DegradationCause::RouteTransition
                                    )
                            },
                        )
                }
            };
        }
    }

    /// Returns each host that is up, with each kind of which it cannot admit all dormant copies.
    fn find_overloaded_suppliers(&self, routes: &[Arc<Route>]) -> BTreeSet<(HostId, TrackKind)> {
        let mut dormant_loads_bps = vec![0; self.network.hosts.len()];
        let mut overloaded = BTreeSet::new();
        for kind in [TrackKind::Audio, TrackKind::Video] {
            for route in routes.iter().filter(|route| route.kind == kind) {
                let dormant_nodes = &route.nodes[route.get_planned_nodes().len()..];
                let parents = dormant_nodes.iter().filter_map(|node| node.parent);
                for host in
                    parents.filter_map(|index| self.network.find_host(route.get_node(index).host))
                {
                    dormant_loads_bps[host] += clamp_bitrate(route.wire_bitrate_bps());
                    let load_bps = self.ledger.settled.get_load_bps(host) + dormant_loads_bps[host];
                    if load_bps > self.network.hosts[host].ceiling_bps {
                        overloaded.insert((self.network.hosts[host].id, kind));
                    }
                }
            }
        }
        overloaded
    }

    /// Appends to `route`, which has the planned nodes of `stream`, the nodes of the committed route
    /// that only a suspect host keeps from being planned. `degradations` must be sorted.
    pub fn append_dormant_nodes(
        &self,
        stream: &Stream,
        degradations: &[Degradation],
        route: &mut Route,
    ) {
        let Some(old_route) = stream.routes.map(|routes| &*routes.current) else { return };
        let Some(track) = stream.track.filter(|_| self.input.is_joined(route.publisher())) else {
            return;
        };
        let planned_count = route.nodes.len();
        for (index, node) in (0..).zip(&old_route.nodes).skip(1) {
            if !self.input.is_joined(node.host) || route.find_index(node.host).is_some() {
                continue;
            }
            let subscriber = node.subscriber
                && self.is_dormant(stream, degradations, node.host, old_route.is_dormant(index));
            if subscriber || !(node.subscriber || track.subscriptions.contains_key(&node.host)) {
                let old_suppliers = [node.parent, node.backup]
                    .map(|index| route.find_index(old_route.get_node(index?).host));
                if let [parent @ Some(_), backup] =
                    self.select_dormant_suppliers(route, node.host, old_suppliers)
                {
                    route.nodes.push(RouteNode { host: node.host, parent, backup, subscriber });
                }
            }
        }
        remove_unused_relays(&mut route.nodes, planned_count);
        route.dormant_count = (route.nodes.len() - planned_count) as u8;
    }

    /// Lists the subscribers that `stream` gets as dormant nodes, because their subscriptions were saved,
    /// or one end joined again, while the other was suspect. They take the best rendition that is in use
    /// and not above their target, or else that target.
    pub fn list_new_dormant_subscribers(&self, stream: &Stream) -> Vec<HostId> {
        let PlanInput { measurements, suspects, .. } = self.input;
        let track = (stream.track)
            .filter(|track| !suspects.is_empty() && self.input.is_joined(track.publisher));
        let Some(track) = track else { return Vec::new() };
        let renditions = self.find_renditions(stream.id.track);
        let routes = (self.streams[renditions.clone()].iter())
            .filter_map(|other| Some(&other.routes?.current));
        let select_stream = |host| {
            let target = self.streams[self.find_target_stream(renditions.clone(), host)].id;
            let used_route =
                routes.clone().find(|route| route.stream >= target && route.nodes.len() > 1);
            used_route.map_or(target, |route| route.stream)
        };
        let subscribers = track.subscriptions.keys().copied().filter(|host| {
            let downlink_bps =
                measurements.get(host).and_then(|report| report.downlink_estimate_bps);
            (suspects.contains(host) || suspects.contains(&track.publisher))
                && self.input.is_joined(*host)
                && self.input.may_start_dormant(stream.id.track, *host)
                && (stream.kind == TrackKind::Audio || downlink_bps.is_none())
                && select_stream(*host) == stream.id
                && routes.clone().flat_map(|route| route.iter_subscribers()).all(|it| it != *host)
        });
        subscribers.collect()
    }

    /// Appends `subscribers` to `route`, and a relay node for one that may link to none of its nodes.
    pub fn append_new_dormant_subscribers(&self, subscribers: &[HostId], route: &mut Route) {
        let append_node = |route: &mut Route, host, subscriber| {
            let [parent, backup] = self.select_dormant_suppliers(route, host, [None; 2]);
            if parent.is_some() {
                route.nodes.push(RouteNode { host, parent, backup, subscriber });
                route.dormant_count += 1;
            }
            parent.is_some()
        };
        let relays = (self.input.manifest.hosts.iter())
            .filter(|(id, host)| host.role == HostRole::Relay && self.input.is_joined(**id));
        for host in subscribers {
            if !append_node(route, *host, true)
                && let Some((relay, _)) =
                    relays.clone().min_by_key(|(id, _)| self.input.suspects.contains(id))
                && append_node(route, *relay, false)
            {
                append_node(route, *host, true);
            }
        }
    }

    /// Returns whether a failed link, or a host's failure or return, leaves the subscription of `host`
    /// without a planned node, unless it is shed for lack of capacity.
    fn is_dormant(
        &self,
        stream: &Stream,
        degradations: &[Degradation],
        host: HostId,
        was_dormant: bool,
    ) -> bool {
        let key = (stream.id.track, host);
        let Ok(index) = degradations.binary_search_by_key(&key, |entry| (entry.track, entry.host))
        else {
            return false;
        };
        let Degradation { state, cause, awaits_resumption, .. } = degradations[index];
        match (state, cause) {
            (DegradationState::Inactive | DegradationState::Staged, _) => {
                awaits_resumption || was_dormant
            }
            // The only linked supplier may be suspect, or a link may return.
            (DegradationState::Shed, DegradationCause::NoLink) => {
                let mut renditions = self.streams[self.find_renditions(key.0)].iter();
                self.network.find_host(host).is_some_and(|host| {
                    renditions.all(|other| other.tree.find_node(host).is_none())
                })
            }
            _ => false,
        }
    }

    /// Returns the parent and backup of `host` as indices in `route`. Keeps `old_suppliers` where
    /// possible, and takes a suspect one only if no other node has a link to `host`.
    fn select_dormant_suppliers(
        &self,
        route: &Route,
        host: HostId,
        old_suppliers: [Option<u8>; 2],
    ) -> [Option<u8>; 2] {
        let (hosts, measurements) = (&self.input.manifest.hosts, self.input.measurements);
        let get_host = |index: &u8| route.get_node(*index).host;
        let permitted = (old_suppliers.into_iter().flatten())
            .filter(|index| hosts[&host].may_link_to(&hosts[&get_host(index)]));
        let mut kept = (permitted.clone())
            .filter(|index| *index == 0 || measurements.contains_key(&get_host(index)));
        if let Some(parent) = kept.next() {
            return [Some(parent), kept.next()];
        }
        let has_link = |index: &u8| {
            let supplier = get_host(index);
            let link = measurements.get(&supplier).and_then(|report| report.links.get(&host));
            hosts[&host].may_link_to(&hosts[&supplier])
                && link.is_some_and(|link| link.reachable || !measurements.contains_key(&host))
        };
        let lacks_headroom = |index: &u8| {
            self.network.find_host(get_host(index)).is_none_or(|supplier| {
                self.get_headroom_bps(supplier) < route.wire_bitrate_bps() as i64
            })
        };
        // Earlier nodes tend to be nearer to the publisher.
        let linked = (0..route.nodes.len() as u8).filter(has_link).min_by_key(lacks_headroom);
        let first_permitted = (0..route.nodes.len() as u8)
            .find(|index| hosts[&host].may_link_to(&hosts[&get_host(index)]));
        [linked.or(permitted.into_iter().next()).or(first_permitted), None]
    }
}

/// Removes each relay node from `first_index` on that is neither a parent nor a backup.
fn remove_unused_relays(nodes: &mut Vec<RouteNode>, first_index: usize) {
    for index in (first_index as u8..nodes.len() as u8).rev() {
        let is_used = nodes.iter().any(|node| [node.parent, node.backup].contains(&Some(index)));
        if is_used || nodes[usize::from(index)].subscriber {
            continue;
        }
        nodes.remove(index.into());
        for supplier in nodes.iter_mut().flat_map(|node| [&mut node.parent, &mut node.backup]) {
            *supplier = supplier.map(|other| other - u8::from(other > index));
        }
    }
}
