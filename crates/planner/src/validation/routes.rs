//! Checks on one route: structure, membership, links and delay.

use std::collections::BTreeSet;

use trackmesh_protocol::ids::HostId;
use trackmesh_protocol::measurement::LinkMeasurement;
use trackmesh_protocol::route::{Route, RouteNode};

use super::PlanViolation;
use crate::PlanInput;

/// Limit on the propagation delay of any path, repaired ones included.
const DELAY_LIMIT_US: u64 = 370_000;

pub fn check_route(input: &PlanInput, route: &Route) -> Result<(), PlanViolation> {
    let hosts: BTreeSet<_> = route.nodes.iter().map(|node| node.host).collect();
    if !route.is_well_formed()
        || hosts.len() != route.nodes.len()
        || route.nodes[1..].iter().any(|node| node.parent == node.backup)
    {
        return Err(PlanViolation::MalformedRoute(route.id));
    }
    let old_route = input.plan.streams.get(&route.stream).map(|routes| &*routes.current);
    if route.nodes.len() > 1 && !matches_track(input, route) {
        return Err(PlanViolation::DescriptorMismatch(route.id));
    }
    for (index, node) in (0..).zip(&route.nodes).skip(1) {
        // A dormant subscriber is new, resumes, or continues a node of the old route. Its links cannot be confirmed.
        let is_dormant = route.is_dormant(index);
        let is_available = if is_dormant {
            input.is_joined(node.host)
                && (!node.subscriber
                    || input.may_start_dormant(route.stream.track, node.host)
                    || old_route.is_some_and(|old| old.find_index(node.host).is_some()))
        } else {
            is_host_up(input, node.host)
        };
        if !(is_available && may_receive(input, route, node)) {
            return Err(PlanViolation::IneligibleHost { route: route.id, host: node.host });
        }
        check_links(input, route, node.host, is_dormant, old_route)?;
    }
    let delay_us = compute_worst_delay_us(input, route);
    if delay_us > DELAY_LIMIT_US
        && old_route.is_none_or(|old| delay_us > compute_worst_delay_us(input, old))
    {
        return Err(PlanViolation::DelayExceeded {
            route: route.id,
            delay_us,
            limit_us: DELAY_LIMIT_US,
        });
    }
    Ok(())
}

fn matches_track(input: &PlanInput, route: &Route) -> bool {
    input.manifest.tracks.get(&route.stream.track).is_some_and(|track| {
        (track.publisher, track.kind) == (route.publisher(), route.kind)
            && input
                .list_renditions(route.stream.track)
                .contains(&(route.stream, route.bitrate_bps))
    })
}

/// Any host may forward a stream, because only its subscribers get the key.
fn may_receive(input: &PlanInput, route: &Route, node: &RouteNode) -> bool {
    let track = input.manifest.tracks.get(&route.stream.track);
    !node.subscriber || track.is_some_and(|track| track.subscriptions.contains_key(&node.host))
}

/// Checks that the links of `host` are permitted. Unless it is dormant, they must also be confirmed
/// or in `old_route`.
fn check_links(
    input: &PlanInput,
    route: &Route,
    host: HostId,
    is_dormant: bool,
    old_route: Option<&Route>,
) -> Result<(), PlanViolation> {
    for peer in list_suppliers(route, host) {
        let is_old = |old| list_suppliers(old, host).any(|supplier| supplier == peer);
        let is_usable = is_dormant
            || is_host_up(input, peer)
                && (is_confirmed(input, host, peer) || old_route.is_some_and(is_old));
        if !(may_link(input, host, peer) && is_usable) {
            return Err(PlanViolation::UnusableLink { route: route.id, host, peer });
        }
    }
    Ok(())
}

fn is_confirmed(input: &PlanInput, host: HostId, peer: HostId) -> bool {
    list_reports(input, host, peer).filter(|link| link.reachable).count() == 2
}

/// Returns whether the path from the publisher to node `index` has an unconfirmed link.
pub fn has_unconfirmed_link(input: &PlanInput, route: &Route, index: u8) -> bool {
    let hosts = trace_path(route, index, None).map(|index| route.get_node(index).host);
    Vec::from_iter(hosts).windows(2).any(|edge| !is_confirmed(input, edge[0], edge[1]))
}

pub fn is_host_up(input: &PlanInput, host: HostId) -> bool {
    input.measurements.contains_key(&host) && input.manifest.hosts.contains_key(&host)
}

fn may_link(input: &PlanInput, host: HostId, peer: HostId) -> bool {
    input.is_joined(host)
        && input.is_joined(peer)
        && input.manifest.hosts[&host].may_link_to(&input.manifest.hosts[&peer])
}

fn list_reports(
    input: &PlanInput,
    host: HostId,
    peer: HostId,
) -> impl Iterator<Item = LinkMeasurement> {
    [(host, peer), (peer, host)].into_iter().filter_map(|(reporter, other)| {
        input.measurements.get(&reporter)?.links.get(&other).copied()
    })
}

/// Returns the parent and then the backup of `host`.
fn list_suppliers(route: &Route, host: HostId) -> impl Iterator<Item = HostId> {
    let node = route.nodes.iter().find(|node| node.host == host);
    let indices = node.into_iter().flat_map(|node| node.parent.into_iter().chain(node.backup));
    indices.map(|index| route.get_node(index).host)
}

/// Returns `None` for a dormant node.
pub fn find_parent(route: &Route, host: HostId) -> Option<HostId> {
    route.find_planned_index(host).and(list_suppliers(route, host).next())
}

/// Returns whether node `index` stays connected after the failure of each of its ancestors other
/// than the publisher.
pub fn is_protected(route: &Route, index: u8) -> bool {
    let mut ancestors = trace_path(route, index, None).skip(1).filter(|ancestor| *ancestor != 0);
    ancestors.all(|failed| trace_path(route, index, Some(failed)).last() == Some(0))
}

fn select_supplier(node: &RouteNode, failed: Option<u8>) -> Option<u8> {
    if node.parent == failed { node.backup } else { node.parent }
}

/// Returns the nodes from `index` towards the publisher after node `failed` has failed.
fn trace_path(route: &Route, index: u8, failed: Option<u8>) -> impl Iterator<Item = u8> {
    std::iter::successors(Some(index), move |index| select_supplier(route.get_node(*index), failed))
}

fn compute_worst_delay_us(input: &PlanInput, route: &Route) -> u64 {
    let nodes = route.get_planned_nodes();
    // The publisher's own entry, `None`, is the case without a failure.
    let mut failures: BTreeSet<_> = nodes.iter().map(|node| node.parent).collect();
    failures.remove(&Some(0));
    let get_link_delay_us = |node: &RouteNode, supplier: Option<u8>| {
        let reports = list_reports(input, node.host, route.get_node(supplier?).host);
        reports.map(|link| u64::from(link.round_trip_us) / 2).min()
    };
    let link_delays_us: Vec<_> = (nodes.iter())
        .map(|node| {
            [node.parent, node.backup].map(|index| get_link_delay_us(node, index).unwrap_or(0))
        })
        .collect();
    let compute_delay_us = |failed| {
        let mut delays_us = vec![Some(0); nodes.len()];
        for (index, node) in nodes.iter().enumerate().skip(1) {
            let link_delay_us = link_delays_us[index][usize::from(node.parent == failed)];
            let supplier_delay_us =
                select_supplier(node, failed).and_then(|supplier| delays_us[usize::from(supplier)]);
            delays_us[index] = supplier_delay_us.map(|delay_us| delay_us + link_delay_us);
        }
        delays_us.into_iter().flatten().max()
    };
    failures.into_iter().filter_map(compute_delay_us).max().unwrap_or(0)
}
