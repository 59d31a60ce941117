//! Converts the draft into a delta against the committed plan.

use std::sync::Arc;

use trackmesh_protocol::ids::RouteId;
use trackmesh_protocol::plan::{Degradation, DegradationCause, DegradationState, PlanDelta};
use trackmesh_protocol::route::{Route, RouteNode};

use super::draft::{Draft, Stream};
use super::network::HostIndex;

impl Draft<'_> {
    /// `degradations` lists the subscriptions that are in no tree.
    pub fn build_delta(&self, mut degradations: Vec<Degradation>) -> Option<PlanDelta> {
        let (plan, manifest_version) = (self.input.plan, self.input.manifest.version);
        let empty =
            PlanDelta { base_version: plan.version, manifest_version, ..Default::default() };
        let mut delta = empty.clone();
        self.streams.iter().for_each(|stream| self.collect_degradations(stream, &mut degradations));
        let has_transition = self.has_transition();
        for entry in &mut degradations {
            entry.awaits_resumption = self.awaits_resumption(entry);
            // `prepare_insertion` succeeded. Its next step needs a retirement.
            if (entry.state, entry.cause)
                == (DegradationState::Shed, DegradationCause::RouteTransition)
            {
                if has_transition {
                    entry.state = DegradationState::Staged;
                } else {
                    entry.cause = DegradationCause::UplinkCapacity;
                }
            }
        }
        degradations.sort_unstable();
        let mut dormant_routes = Vec::new();
        for stream in &self.streams {
            let id = RouteId(plan.next_route_id.0 + delta.routes.len() as u32);
            let route = self.build_changed_route(stream, &degradations, id).map(Arc::new);
            let is_unchanged = route.is_none();
            let current = route.as_ref().or(stream.routes.map(|routes| &routes.current));
            dormant_routes.extend(current.filter(|route| route.dormant_count > 0).cloned());
            delta.routes.extend(route);
            let Some(routes) = stream.routes else { continue };
            if routes.current.nodes.len() == 1 && is_unchanged && !stream.is_in_transition {
                delta.removed.push(stream.id);
            } else {
                let ids = routes.previous.iter().map(|route| (stream.id, route.id));
                delta.retired.extend(ids.filter(|(_, id)| self.input.retirable.contains(id)));
            }
        }
        self.report_dormant_shortfalls(&dormant_routes, &mut degradations);
        delta.degradations = (degradations != plan.degradations).then_some(degradations);
        (delta != empty).then_some(delta)
    }

    /// Returns whether any route will be waiting to retire after this run.
    pub fn has_transition(&self) -> bool {
        self.streams.iter().any(|stream| {
            stream.is_in_transition || (stream.routes.is_some() && self.needs_new_route(stream))
        })
    }

    /// Returns whether the draft differs from the current route's planned nodes in more than their order.
    pub fn needs_new_route(&self, stream: &Stream) -> bool {
        let node_count = stream.tree.nodes().iter().filter(|node| !node.is_staged).count().max(1);
        let Some(routes) = stream.routes else { return node_count > 1 };
        let route = &routes.current;
        node_count + stream.detached_monitors.len() != route.get_planned_nodes().len()
            || (node_count > 1
                && (node_count != stream.committed_nodes.len()
                    || (stream.bitrate_bps, stream.track_name)
                        != (route.bitrate_bps, &route.track_name)
                    || (stream.committed_nodes.iter())
                        .any(|node| stream.tree.find_node(node.host) != Some(*node))))
    }

    /// Returns `None` if neither the planned nor the dormant nodes of `stream` change.
    fn build_changed_route(
        &self,
        stream: &Stream,
        degradations: &[Degradation],
        id: RouteId,
    ) -> Option<Route> {
        let needs_new_route = self.needs_new_route(stream);
        let kept_route = stream.routes.map(|routes| &*routes.current).filter(|_| !needs_new_route);
        let new_subscribers = self.list_new_dormant_subscribers(stream);
        let has_addition = !new_subscribers.is_empty();
        let nodes = match kept_route {
            Some(route) if route.dormant_count > 0 || has_addition => {
                route.get_planned_nodes().to_vec()
            }
            _ if needs_new_route || has_addition => self.build_planned_nodes(stream),
            _ => return None,
        };
        let mut route = Route {
            id,
            stream: stream.id,
            manifest_version: self.input.manifest.version,
            track_name: stream.track_name.to_owned(),
            kind: stream.kind,
            bitrate_bps: stream.bitrate_bps,
            nodes,
            dormant_count: 0,
        };
        self.append_dormant_nodes(stream, degradations, &mut route);
        self.append_new_dormant_subscribers(&new_subscribers, &mut route);
        let is_unchanged = kept_route.map_or(!needs_new_route && route.dormant_count == 0, |old| {
            (&old.nodes, &old.track_name, old.bitrate_bps)
                == (&route.nodes, &route.track_name, route.bitrate_bps)
        });
        (!is_unchanged).then_some(route)
    }

    fn build_planned_nodes(&self, stream: &Stream) -> Vec<RouteNode> {
        let publisher = (stream.track.map(|track| track.publisher))
            .or(stream.routes.map(|routes| routes.current.publisher()))
            .expect("stream must be in the manifest or the plan");
        let mut nodes =
            vec![RouteNode { host: publisher, parent: None, backup: None, subscriber: false }];
        let mut indices = vec![0; self.network.hosts.len()];
        for node in stream.tree.nodes().iter().skip(1).filter(|node| !node.is_staged) {
            indices[node.host] = nodes.len() as u8;
            nodes.push(RouteNode {
                host: self.network.hosts[node.host].id,
                parent: node.parent.map(|host| indices[host]),
                backup: node.backup.map(|host| indices[host]),
                subscriber: node.is_subscriber,
            });
        }
        nodes
    }

    pub fn collect_degradations(&self, stream: &Stream, degradations: &mut Vec<Degradation>) {
        let tree = &stream.tree;
        let exposed_hosts = tree.list_exposed_hosts(&self.network);
        for (node, path) in tree.nodes().iter().zip(tree.paths()) {
            let is_broken = |supplier| tree.is_supply_broken(&self.network, node.host, supplier);
            let unprotected_cause = if node.parent.into_iter().chain(node.backup).any(is_broken) {
                Some(DegradationCause::NoLink)
            } else if path.unprotected_count > 0 || path.needs_indispensable_host {
                Some(self.find_unprotected_cause(stream, node.host))
            } else {
                exposed_hosts.contains(&node.host).then_some(DegradationCause::NoLink)
            };
            let host = self.network.hosts[node.host].id;
            let target = self.targets.get_target(stream.id.track, host);
            let (state, cause) = if !node.is_subscriber || self.input.manifest.is_monitor(host) {
                continue;
            } else if node.is_staged {
                (DegradationState::Staged, DegradationCause::RouteTransition)
            } else if path.is_interrupted {
                (DegradationState::Shed, DegradationCause::NoLink)
            } else if stream.id.rendition > target.rendition {
                (DegradationState::Downgraded, self.find_downgrade_cause(stream, node.host))
            } else if let Some(cause) = unprotected_cause {
                (DegradationState::Unprotected, cause)
            } else {
                continue;
            };
            let reservation = self.create_reservation(stream, node);
            let pending_upgrade = self.pending_upgrades.get(&(stream.id.track, node.host));
            degradations.push(Degradation {
                reservation,
                unprotected_cause: unprotected_cause
                    .filter(|_| state == DegradationState::Downgraded),
                preparation_count: pending_upgrade.copied().unwrap_or(0),
                ..Degradation::new(stream.id.track, host, state, cause)
            });
        }
    }

    fn find_downgrade_cause(&self, stream: &Stream, host: HostIndex) -> DegradationCause {
        let renditions = &self.streams[self.find_renditions(stream.id.track)];
        match renditions.iter().rfind(|other| other.id < stream.id) {
            None => DegradationCause::RenditionNotSent,
            Some(_) if self.pending_upgrades.contains_key(&(stream.id.track, host)) => {
                DegradationCause::RouteTransition
            }
            Some(better)
                if self.downlink_limits.permits_stream(better.id, self.network.hosts[host].id) =>
            {
                DegradationCause::UplinkCapacity
            }
            Some(_) => DegradationCause::DownlinkCapacity,
        }
    }

    fn find_unprotected_cause(&self, stream: &Stream, host: HostIndex) -> DegradationCause {
        let nodes = stream.tree.nodes();
        let other_relays = (self.network.relays.iter().copied())
            .filter(|relay| stream.tree.find_index(*relay).is_none());
        let suppliers = nodes.iter().map(|node| node.host).chain(other_relays);
        let has_two_links = |host| {
            let is_usable = |other: &HostIndex| self.network.get_link(host, *other).is_usable;
            suppliers.clone().filter(is_usable).count() > 1
        };
        if has_two_links(host) && has_two_links(nodes[0].host) {
            DegradationCause::BackupCapacity
        } else {
            DegradationCause::NoLink
        }
    }
}
