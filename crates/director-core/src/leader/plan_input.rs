//! Assembles the planner's inputs, and decides whether they are complete enough to plan from.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

use trackmesh_planner::{compute_budget_bps, list_usable_renditions};
use trackmesh_protocol::ids::{HostId, RouteId};
use trackmesh_protocol::limits::DELIVERY_DEADLINE;
use trackmesh_protocol::manifest::HostRole;
use trackmesh_protocol::measurement::{EncoderState, HostMeasurement, LinkMeasurement};
use trackmesh_protocol::plan::Plan;
use trackmesh_protocol::time::MonotonicTime;

use super::Measurements;
use super::host_tracker::{HostTracker, HostTrackers, list_hidden_outages, list_up_neighbors};
use super::plan_schedule::PlanCause;
use crate::Session;

/// How long a host that came up may take to open all its links before it is planned with fewer.
const CONNECT_TIMEOUT: Duration = Duration::from_millis(400);
/// On long paths it may take this many round trips instead, up to `MAX_CONNECT_TIMEOUT`.
const CONNECT_ROUND_TRIP_COUNT: u32 = 4;
const MAX_CONNECT_TIMEOUT: Duration = Duration::from_millis(1100);
/// How long a new leader waits for a host's report before it estimates the measurement.
const FIRST_REPORT_TIMEOUT: Duration = Duration::from_millis(700);
/// The wait for the first frame on a new route, and the forwarding time of a few hops.
const DRAIN_MARGIN: Duration = Duration::from_millis(50);
/// Smaller changes since the latest run do not start another.
const CAPACITY_CHANGE_PERCENT: u64 = 4;
const ROUND_TRIP_CHANGE_US: u32 = 20_000;
const LOSS_CHANGE_PERMILLE: u16 = 30;

/// Returns how long a host may take to open its links, given the session's longest round trip.
pub(super) fn compute_connect_timeout(hosts: &HostTrackers) -> Duration {
    let links = hosts.values().flat_map(|host| &host.measurement).flat_map(|it| it.links.values());
    let round_trip_us = links.map(|link| link.round_trip_us).max().unwrap_or(0);
    (Duration::from_micros(round_trip_us.into()) * CONNECT_ROUND_TRIP_COUNT)
        .clamp(CONNECT_TIMEOUT, MAX_CONNECT_TIMEOUT)
}

/// Lists the connecting hosts that can now be planned. They wait for a connecting relay node,
/// because trees that are built without it may leave no room to add it as a backup.
pub(super) fn list_connected_hosts(
    now: MonotonicTime,
    session: &Session,
    hosts: &HostTrackers,
    timeout: Duration,
) -> Vec<HostId> {
    let is_overdue = |id: &HostId| hosts[id].status_since + timeout <= now;
    let (mut connected, pending): (Vec<_>, Vec<_>) = (hosts.iter())
        .filter_map(|(id, host)| host.is_connecting.then_some(*id))
        .partition(|id| is_overdue(id) || has_opened_links(now, session, hosts, *id));
    let is_relay =
        |id| session.manifest.hosts.get(id).is_some_and(|host| host.role == HostRole::Relay);
    if pending.iter().any(is_relay) {
        connected.retain(is_overdue);
    }
    connected
}

fn has_opened_links(
    now: MonotonicTime,
    session: &Session,
    hosts: &HostTrackers,
    host: HostId,
) -> bool {
    let tracker = &hosts[&host];
    let is_confirmed = |(id, neighbor): (HostId, &HostTracker)| {
        !neighbor.is_reporting(now)
            || neighbor.reaches_peer(now, host) && tracker.reaches_peer(now, id)
    };
    tracker.is_reporting(now) && list_up_neighbors(session, hosts, host).all(is_confirmed)
}

/// Returns the time until which a run would remove working hosts or links from the plan for lack
/// of measurements. `MonotonicTime::MAX` means until further reports or status changes.
pub(super) fn find_blocking_timeout(
    now: MonotonicTime,
    hosts: &HostTrackers,
) -> Option<MonotonicTime> {
    let planned_hosts = || hosts.values().filter(|host| host.is_up && host.is_planned);
    let reporting_count = planned_hosts().filter(|host| host.is_reporting(now)).count();
    if reporting_count * 2 < planned_hosts().count() {
        return Some(MonotonicTime::MAX);
    }
    let timeouts = planned_hosts().filter_map(|host| match host.measurement {
        _ if host.is_connecting => Some(host.status_since + CONNECT_TIMEOUT),
        None => Some(host.tracked_since + FIRST_REPORT_TIMEOUT),
        Some(_) => None,
    });
    timeouts.max().filter(|timeout| *timeout > now)
}

fn list_usable_hosts(hosts: &HostTrackers) -> impl Iterator<Item = (&HostId, &HostTracker)> {
    hosts.iter().filter(|(_, host)| host.is_up && (host.is_planned || !host.is_connecting))
}

/// Returns the `clock_lead_us` of the latest report of `host`, or 0 if the planner does not use it.
pub(super) fn get_clock_lead_us(hosts: &HostTrackers, host: HostId) -> i64 {
    let tracker = list_usable_hosts(hosts).find(|(id, _)| **id == host);
    tracker.and_then(|(_, it)| it.measurement.as_ref()).map_or(0, |report| report.clock_lead_us)
}

/// Returns the reports that have not expired, as the hosts sent them.
pub(super) fn collect_reports(now: MonotonicTime, hosts: &HostTrackers) -> Measurements {
    list_usable_hosts(hosts)
        .filter_map(|(id, host)| Some((*id, host.get_fresh_measurement(now)?.clone())))
        .collect()
}

pub(super) fn collect_measurements(
    now: MonotonicTime,
    session: &Session,
    hosts: &HostTrackers,
) -> Measurements {
    let mut measurements =
        Measurements::from_iter(list_usable_hosts(hosts).filter_map(|(id, host)| {
            let reported = host.get_fresh_measurement(now).cloned();
            let estimate = || estimate_measurement(now, session, hosts, *id).map(Arc::new);
            Some((*id, reported.or_else(estimate)?))
        }));
    for (reporter, peer) in list_hidden_outages(now, hosts) {
        if let Some(measurement) = measurements.get_mut(&reporter) {
            Arc::make_mut(measurement).links.entry(peer).and_modify(|link| link.reachable = true);
        }
    }
    measurements
}

/// Derives the measurement of a host without a director connection from those of its neighbors.
fn estimate_measurement(
    now: MonotonicTime,
    session: &Session,
    hosts: &HostTrackers,
    host: HostId,
) -> Option<HostMeasurement> {
    let uplink = session.members[&host].uplink.as_ref()?;
    let get_state =
        |is_stopped| if is_stopped { EncoderState::Stopped } else { EncoderState::Sending };
    let mut measurement = hosts[&host].measurement.as_deref().cloned().unwrap_or(HostMeasurement {
        uplink_limit_bps: uplink.limit_bps,
        uplink_estimate_bps: uplink.estimate_bps,
        downlink_estimate_bps: uplink.downlink_bps.map(|(estimate_bps, _)| estimate_bps),
        downlink_reserve_bps: uplink.downlink_bps.map_or(0, |(_, reserve_bps)| reserve_bps),
        is_tunneled: uplink.is_tunneled,
        encoders: uplink
            .encoders
            .iter()
            .map(|(id, is_stopped)| (*id, get_state(*is_stopped)))
            .collect(),
        raised_bitrates_bps: (session.plan.streams.iter())
            .filter(|(_, routes)| routes.current.publisher() == host)
            .map(|(id, routes)| (*id, routes.current.bitrate_bps))
            .collect(),
        ..HostMeasurement::default()
    });
    let links = &mut measurement.links;
    let neighbors = list_up_neighbors(session, hosts, host);
    links.extend(neighbors.filter_map(|(id, other)| Some((id, other.get_fresh_link(now, host)?))));
    // Nobody measures a link between two such hosts. If the plan uses it, assume that it works.
    let round_trip_us = links.values().map(|link| link.round_trip_us).min().unwrap_or(0);
    for peer in find_planned_peers(&session.plan, host) {
        links.entry(peer).or_insert(LinkMeasurement {
            reachable: true,
            round_trip_us,
            loss_permille: 0,
        });
    }
    Some(measurement)
}

/// Returns the hosts that supply `host` or that it supplies, as a parent or a backup.
fn find_planned_peers(plan: &Plan, host: HostId) -> BTreeSet<HostId> {
    let mut peers = BTreeSet::new();
    for route in plan.streams.values().map(|routes| &routes.current) {
        for node in route.get_planned_nodes() {
            for index in node.parent.into_iter().chain(node.backup) {
                let edge = [route.get_node(index).host, node.host];
                if edge.contains(&host) {
                    peers.extend(edge);
                }
            }
        }
    }
    peers.remove(&host);
    peers
}

/// Returns how long after an adoption by `publisher` its last frames on previous routes, and the
/// announcement that ends them, take to reach every host that is up. An orphan gets them from its backup.
pub(super) fn estimate_drain_time(
    plan: &Plan,
    hosts: &HostTrackers,
    publisher: HostId,
) -> Duration {
    let find_up_host = |id: HostId| hosts.get(&id).filter(|host| host.is_up);
    let get_hop_delay = |parent: HostId, child: HostId| {
        let link = find_up_host(parent)?.measurement.as_ref()?.links.get(&child)?;
        link.reachable.then(|| Duration::from_micros(link.round_trip_us.into()) / 2)
    };
    let routes = plan.iter_previous_routes().filter(|route| route.publisher() == publisher);
    let path_delays = routes.flat_map(|route| {
        let mut delays = Vec::with_capacity(route.nodes.len());
        for node in route.get_planned_nodes() {
            let path_delay = node.parent.into_iter().chain(node.backup).find_map(|supplier| {
                let hop_delay = get_hop_delay(route.get_node(supplier).host, node.host)?;
                Some(delays[usize::from(supplier)] + hop_delay)
            });
            let is_receiver = node.parent.is_some() && find_up_host(node.host).is_some();
            delays.push(if is_receiver {
                path_delay.unwrap_or(DELIVERY_DEADLINE)
            } else {
                DRAIN_MARGIN
            });
        }
        delays
    });
    path_delays.max().unwrap_or(DRAIN_MARGIN).min(DELIVERY_DEADLINE)
}

/// Lists the previous routes on which no frame travels any more.
pub(super) fn list_retirable_routes<'a>(
    plan: &'a Plan,
    hosts: &'a HostTrackers,
) -> impl Iterator<Item = RouteId> + 'a {
    let successions = plan.streams.values().flat_map(|routes| {
        routes.previous.iter().zip(routes.previous.iter().skip(1).chain([&routes.current]))
    });
    successions.filter_map(|(route, successor)| {
        let publisher = hosts.get(&route.publisher()).filter(|host| host.is_up);
        publisher
            .is_none_or(|host| host.retirable_through >= Some(successor.id))
            .then_some(route.id)
    })
}

/// Returns whether `first` reaches a peer that `second` does not.
pub(super) fn has_additional_link(first: &HostMeasurement, second: &HostMeasurement) -> bool {
    let is_missing = |peer| !second.links.get(peer).is_some_and(|link| link.reachable);
    first.links.iter().any(|(peer, link)| link.reachable && is_missing(peer))
}

/// Returns whether the two measurements of `publisher` give the planner different renditions,
/// bitrates or targets.
pub(super) fn have_renditions_changed(
    Session { manifest, plan, .. }: &Session,
    publisher: HostId,
    planned: &HostMeasurement,
    current: &HostMeasurement,
) -> bool {
    planned.crop_percents != current.crop_percents
        || planned.raised_bitrates_bps != current.raised_bitrates_bps
        || planned.encoders != current.encoders
            && manifest.tracks.iter().any(|(id, track)| {
                let list_renditions =
                    |measurement| list_usable_renditions(manifest, plan, *id, Some(measurement));
                track.publisher == publisher && list_renditions(planned) != list_renditions(current)
            })
}

/// Compares the capacities and link quality of a host with the values that the planner last saw.
/// `get_load_bps` returns its planned load and reserve.
///
/// While those fit its budget, an estimate changes only costs, unless the session `needs_estimates`.
pub(super) fn find_quality_change(
    planned: &HostMeasurement,
    current: &HostMeasurement,
    needs_estimates: bool,
    get_load_bps: impl FnOnce() -> u64,
) -> Option<PlanCause> {
    if current.is_stalling && !planned.is_stalling {
        return Some(PlanCause::CapacityExceeded);
    }
    let mut capacities = std::iter::zip(planned.get_capacities_bps(), current.get_capacities_bps());
    let has_large_change = (capacities.clone())
        .any(|(old, new)| old.abs_diff(new) > old / 100 * CAPACITY_CHANGE_PERCENT);
    // A measured uplink is its own limit, so this holds for each change of it.
    let has_reached_limit =
        capacities.any(|(old, new)| old != new && new == current.uplink_limit_bps);
    if has_large_change || has_reached_limit {
        let (load_bps, uplink_estimate_bps) = (get_load_bps(), current.get_latest_uplink_bps());
        if uplink_estimate_bps < load_bps || current.downlink_estimate_bps.is_some() {
            return Some(PlanCause::CapacityExceeded);
        }
        let uplink_limit_bps = current.uplink_limit_bps;
        let latest =
            HostMeasurement { uplink_limit_bps, uplink_estimate_bps, ..Default::default() };
        if needs_estimates || compute_budget_bps(&latest) < load_bps {
            return Some(PlanCause::CapacityChanged);
        }
    }
    let has_changed = |(peer, new): (&HostId, &LinkMeasurement)| {
        planned.links.get(peer).is_some_and(|old| {
            old.round_trip_us.abs_diff(new.round_trip_us) > ROUND_TRIP_CHANGE_US
                || old.loss_permille.abs_diff(new.loss_permille) > LOSS_CHANGE_PERMILLE
        })
    };
    (has_large_change
        || planned.is_stalling != current.is_stalling
        || current.links.iter().any(has_changed))
    .then_some(PlanCause::CostChanged)
}
