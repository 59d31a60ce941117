//! Checks a delta before it is committed. Shares only the budget formula, the weak publishers and
//! the usable and target renditions with `planning`.

mod capacity;
mod routes;

use trackmesh_protocol::ids::{HostId, RouteId, StreamId, TrackId};
use trackmesh_protocol::plan::{DegradationCause, DegradationState, Plan, PlanDelta};

use crate::PlanInput;

#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum PlanViolation {
    #[error("{field}={actual}, expected {expected}")]
    VersionMismatch { field: &'static str, actual: u64, expected: u64 },
    #[error("route={route} must be at least next_route_id={next_route_id}")]
    ReusedRouteId { route: RouteId, next_route_id: RouteId },
    #[error("route={0} must list each host once, after its parent and a different backup")]
    MalformedRoute(RouteId),
    #[error("route={0} differs from its track in publisher, kind or bitrate")]
    DescriptorMismatch(RouteId),
    #[error("route={route} includes host={host}, which is down or may not receive the track")]
    IneligibleHost { route: RouteId, host: HostId },
    #[error(
        "route={route} uses an unconfirmed or forbidden link between host={host} and peer={peer}"
    )]
    UnusableLink { route: RouteId, host: HostId, peer: HostId },
    #[error("route={route} has a path of delay_us={delay_us}, above limit_us={limit_us}")]
    DelayExceeded { route: RouteId, delay_us: u64, limit_us: u64 },
    #[error("stream={0:?} drops a route that frames may still follow")]
    PrematureRetirement(StreamId),
    #[error(
        "host={host} sends load_bps={load_bps} with failed_host={failed_host:?}, above limit_bps={limit_bps}"
    )]
    CapacityExceeded { host: HostId, failed_host: Option<HostId>, load_bps: u64, limit_bps: u64 },
    #[error("the routes of track={track} contradict the state={state:?} reported for host={host}")]
    MisreportedSubscription { track: TrackId, host: HostId, state: Option<DegradationState> },
}

/// Returns the first rule that applying `delta` to `input.plan` would break.
///
/// A limit that `input.plan` already exceeds may stay exceeded, but not by more.
pub fn validate_delta(input: &PlanInput, delta: &PlanDelta) -> Result<(), PlanViolation> {
    check_versions(input, delta)?;
    delta.routes.iter().try_for_each(|route| routes::check_route(input, route))?;
    check_retirements(input, delta)?;
    let mut next_plan = input.plan.clone();
    next_plan.apply_delta(delta);
    if !delta.routes.is_empty() {
        capacity::check_capacity(input, delta, &next_plan)?;
    }
    check_coverage(input, &next_plan)
}

fn check_versions(input: &PlanInput, delta: &PlanDelta) -> Result<(), PlanViolation> {
    for (field, actual, expected) in [
        ("base_version", delta.base_version, input.plan.version),
        ("manifest_version", delta.manifest_version, input.manifest.version),
    ] {
        if actual != expected {
            return Err(PlanViolation::VersionMismatch { field, actual, expected });
        }
    }
    let mut next_route_id = input.plan.next_route_id;
    for route in &delta.routes {
        if route.id < next_route_id {
            return Err(PlanViolation::ReusedRouteId { route: route.id, next_route_id });
        }
        next_route_id = RouteId(route.id.0 + 1);
    }
    Ok(())
}

/// Checks that no route leaves the plan while it may carry load that the plan does not include.
fn check_retirements(input: &PlanInput, delta: &PlanDelta) -> Result<(), PlanViolation> {
    let streams = &input.plan.streams;
    let removed = delta.removed.iter().filter_map(|stream| streams.get(stream));
    let removed_previous = removed.clone().flat_map(|routes| &routes.previous);
    let not_adopted = (removed_previous.map(|route| (route.stream, route.id)))
        .chain(delta.retired.iter().copied())
        .filter_map(|(stream, id)| (!input.retirable.contains(&id)).then_some(stream));
    let still_subscribed =
        removed.filter(|routes| routes.current.nodes.len() > 1).map(|routes| routes.current.stream);
    let stream = not_adopted.chain(still_subscribed).next();
    stream.map_or(Ok(()), |stream| Err(PlanViolation::PrematureRetirement(stream)))
}

/// Checks that each subscription is served once, protected and at least at its target, or is reported.
fn check_coverage(input: &PlanInput, plan: &Plan) -> Result<(), PlanViolation> {
    for (&track, definition) in &input.manifest.tracks {
        let renditions = StreamId::primary(track)..=StreamId { track, rendition: u8::MAX };
        let current_routes = plan.streams.range(renditions).map(|(_, routes)| &routes.current);
        let usable_streams = input.list_renditions(track);
        // A monitor has no claim to a track, so the plan does not report what it lacks.
        for &host in definition.subscriptions.keys().filter(|id| !input.manifest.is_monitor(**id)) {
            let mut deliveries = current_routes.clone().filter_map(|route| {
                let index = route.find_index(host)?;
                route.get_node(index).subscriber.then_some((route, index))
            });
            let first = deliveries.next();
            let delivery = first.filter(|(route, index)| !route.is_dormant(*index));
            let is_below_target = delivery.map(|(route, _)| {
                route.stream.rendition > 0
                    && route.stream.rendition > input.select_target(track, host)
            });
            let report = crate::find_degradation(plan, track, host);
            let is_protected =
                || delivery.is_some_and(|(route, index)| routes::is_protected(route, index));
            let is_consistent = match report.map(|report| (report.state, report.cause)) {
                None => is_below_target == Some(false) && is_protected(),
                Some((DegradationState::Unprotected, _)) => is_below_target == Some(false),
                Some((DegradationState::Downgraded, _)) => {
                    is_below_target == Some(true)
                        && (report.is_some_and(|report| report.unprotected_cause.is_some())
                            || is_protected())
                }
                Some((DegradationState::Inactive, _)) => ![host, definition.publisher]
                    .iter()
                    .all(|id| input.measurements.contains_key(id)),
                // An edge on a broken link stays in the route, so that it resumes with the link.
                Some((DegradationState::Shed, DegradationCause::NoLink)) => delivery
                    .is_none_or(|(route, index)| routes::has_unconfirmed_link(input, route, index)),
                Some((DegradationState::Staged, _)) => delivery.is_none(),
                Some((DegradationState::Shed, _)) => first.is_none(),
            };
            let is_sent = first.is_none_or(|(route, _)| {
                usable_streams.iter().any(|(stream, _)| *stream == route.stream)
            });
            if !is_consistent || !is_sent || deliveries.next().is_some() {
                let state = report.map(|report| report.state);
                return Err(PlanViolation::MisreportedSubscription { track, host, state });
            }
        }
    }
    Ok(())
}
