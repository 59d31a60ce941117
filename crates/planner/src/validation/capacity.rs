//! Checks each uplink, without a failure and after each single host failure.
//!
//! For every host and failed host, the load minus the freed copies plus the repairs must fit the
//! limit. A repair with a freed copy loses frames, so only a publisher whose budget cannot hold a
//! reserve may count one.

use std::collections::BTreeSet;

use trackmesh_protocol::ids::{HostId, TrackId};
use trackmesh_protocol::plan::{Plan, PlanDelta, StreamRoutes};

use super::PlanViolation;
use super::routes::{find_parent, is_host_up};
use crate::budget::get_uplink_bps;
use crate::host_load::{FailureLoads, compute_failure_loads};
use crate::weak_publishers::list_weak_publishers;
use crate::{PlanInput, find_degradation};

/// The share of the uplink estimate up to which hosts admit repairs.
const LIMIT_PERCENT: u64 = 97;

pub fn check_capacity(
    input: &PlanInput,
    delta: &PlanDelta,
    next_plan: &Plan,
) -> Result<(), PlanViolation> {
    // A receiver that needs a new parent keeps running even if that takes the parent's reserve.
    // The backups that relied on that reserve remain in their routes until those retire.
    let check_transition = |plan: &Plan| {
        compare_loads(input, input.plan, plan, &|host| sum_adopted_bps(input, delta, host))
    };
    check_transition(next_plan).or_else(|violation| {
        let mut tracks = BTreeSet::from_iter(delta.routes.iter().map(|route| route.stream.track));
        // The media stage changes all streams of a track at one frame. Declared renditions may overlap.
        tracks
            .retain(|id| input.manifest.tracks.get(id).is_some_and(|it| it.renditions.is_empty()));
        let fits_switch = |track| {
            split_at_switch(input.plan, delta, track).iter().all(|it| check_transition(it).is_ok())
        };
        if tracks.into_iter().any(fits_switch) { Ok(()) } else { Err(violation) }
    })?;
    compare_loads(input, &retire_routes(input.plan), &retire_routes(next_plan), &|_| 0)
}

/// Returns the results of `delta` before and after the publisher of `track` adopts its routes.
fn split_at_switch(plan: &Plan, delta: &PlanDelta, track: TrackId) -> [Plan; 2] {
    let (switched, other_routes): (Vec<_>, _) =
        delta.routes.iter().cloned().partition(|route| route.stream.track == track);
    let mut before = plan.clone();
    before.apply_delta(&PlanDelta { routes: other_routes, ..delta.clone() });
    let mut after = before.clone();
    for current in switched {
        let previous = after.streams.remove(&current.stream).map_or(Vec::new(), |it| it.previous);
        after.streams.insert(current.stream, StreamRoutes { current, previous });
    }
    [before, after]
}

fn compare_loads(
    input: &PlanInput,
    old_plan: &Plan,
    new_plan: &Plan,
    get_failure_allowance_bps: &dyn Fn(HostId) -> u64,
) -> Result<(), PlanViolation> {
    let is_up = |host| is_host_up(input, host);
    let weak_publishers = list_weak_publishers(input);
    let compute_loads = |plan| compute_failure_loads(plan, &is_up, &weak_publishers);
    let new_loads = compute_loads(new_plan);
    let old_loads = std::cell::LazyCell::new(|| compute_loads(old_plan));
    for &(host, failed_host) in new_loads.keys() {
        let load_bps = get_total_bps(&new_loads, host, failed_host);
        let limit_bps = get_uplink_bps(&input.measurements[&host]) * LIMIT_PERCENT / 100;
        if load_bps > limit_bps {
            let allowance_bps = failed_host.map_or(0, |_| get_failure_allowance_bps(host));
            if load_bps
                > get_total_bps(&old_loads, host, failed_host).max(limit_bps) + allowance_bps
            {
                return Err(PlanViolation::CapacityExceeded {
                    host,
                    failed_host,
                    load_bps,
                    limit_bps,
                });
            }
        }
    }
    Ok(())
}

/// Returns the bitrate of the running or resumed receivers and the relay nodes that `delta` moves
/// below `host`.
fn sum_adopted_bps(input: &PlanInput, delta: &PlanDelta, host: HostId) -> u64 {
    let adopted_bps = delta.routes.iter().map(|route| {
        let old_route = input.plan.streams.get(&route.stream).map(|routes| &routes.current);
        let adopted = route.nodes.iter().filter(|node| {
            let is_resumed = find_degradation(input.plan, route.stream.track, node.host)
                .is_some_and(|entry| entry.awaits_resumption);
            let old_parent = old_route.and_then(|old| find_parent(old, node.host));
            find_parent(route, node.host) == Some(host)
                && old_parent.map_or(!node.subscriber || is_resumed, |old| old != host)
        });
        adopted.count() as u64 * route.wire_bitrate_bps()
    });
    adopted_bps.sum()
}

fn retire_routes(plan: &Plan) -> Plan {
    let mut plan = plan.clone();
    plan.streams.values_mut().for_each(|routes| routes.previous.clear());
    plan
}

fn get_total_bps(loads: &FailureLoads, host: HostId, failed_host: Option<HostId>) -> u64 {
    let get_entry = |failed_host| loads.get(&(host, failed_host)).copied().unwrap_or(0);
    get_entry(None) + failed_host.map_or(0, |_| get_entry(failed_host))
}
