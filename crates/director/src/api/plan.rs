//! The plan with names in place of IDs.
//!
//! Until the next planner run a plan may refer to hosts and tracks that the manifest has lost.
//! Such tracks are omitted. Such a host may still be another's parent, so it gets a placeholder.
//! Dormant nodes are omitted too; their subscriptions are listed as degradations.

use std::collections::BTreeMap;

use axum::extract::State;
use axum::response::Response;
use trackmesh_director_core::Measurements;
use trackmesh_planner::{compute_host_loads, select_target_rendition};
use trackmesh_protocol::api::{
    Degradations, DegradedSubscription, HostLoadView, PlanView, PlannedSubscription, Problem,
    RouteNodeView, RouteView, UnsubscribedSlot,
};
use trackmesh_protocol::ids::HostId;
use trackmesh_protocol::manifest::Manifest;
use trackmesh_protocol::plan::{DegradationState, Plan};
use trackmesh_protocol::route::Route;

use super::ApiState;
use super::access::{SessionAccess, SessionPath};

/// Returns the routes, each host's load, each subscription's rendition, and what is degraded.
#[utoipa::path(get, path = "/v1/sessions/{session}/plan", tag = "monitoring", params(SessionPath),
    responses((status = 200, body = PlanView)))]
pub(super) async fn get_plan(
    State(api): State<ApiState>,
    access: SessionAccess,
) -> Result<Response, Problem> {
    let session = access.read_session(&api).await?;
    let reports = api.driver.fetch_crop_reports(session.id).await.unwrap_or_default();
    api.render_view(session.id, move || {
        describe_with_reports(&session.manifest, &session.plan, &reports)
    })
    .await
}

/// The targets omit `crop` edits, which only the hosts' reports show.
pub fn describe_plan(manifest: &Manifest, plan: &Plan) -> PlanView {
    describe_with_reports(manifest, plan, &Measurements::new())
}

fn describe_with_reports(manifest: &Manifest, plan: &Plan, reports: &Measurements) -> PlanView {
    let routes = (plan.streams.iter())
        .filter(|(stream, _)| manifest.tracks.contains_key(&stream.track))
        .filter(|(_, routes)| {
            routes.current.dormant_count == 0 || routes.current.get_planned_nodes().len() > 1
        })
        .map(|(_, routes)| describe_route(manifest, &routes.current));
    let load = compute_host_loads(plan).into_iter().map(|(host, load)| HostLoadView {
        host: get_host_name(manifest, host),
        planned_bps: load.planned_bps,
        reserve_bps: load.reserve_bps,
    });
    PlanView {
        version: plan.version,
        manifest_version: plan.manifest_version,
        routes: routes.collect(),
        load: load.collect(),
        subscriptions: describe_subscriptions(manifest, plan, reports),
        degradations: describe_degradations(manifest, plan),
    }
}

fn describe_subscriptions(
    manifest: &Manifest,
    plan: &Plan,
    reports: &Measurements,
) -> Vec<PlannedSubscription> {
    let renditions = BTreeMap::from_iter(plan.streams.iter().flat_map(|(stream, routes)| {
        let subscribers = routes.current.get_planned_nodes().iter().filter(|node| node.subscriber);
        subscribers.map(|node| ((stream.track, node.host), stream.rendition))
    }));
    let subscriptions = (manifest.tracks.iter())
        .flat_map(|(id, track)| track.subscriptions.keys().map(move |host| (*id, track, *host)));
    Vec::from_iter(subscriptions.map(|(id, track, host)| PlannedSubscription {
        host: get_host_name(manifest, host),
        track: track.name.clone(),
        rendition: renditions.get(&(id, host)).copied(),
        target_rendition: select_target_rendition(manifest, reports, id, host),
    }))
}

fn list_unsubscribed_slots(manifest: &Manifest) -> Vec<UnsubscribedSlot> {
    let tracks = BTreeMap::from_iter(manifest.tracks.values().map(|track| (&track.name, track)));
    let slots = (manifest.hosts.iter())
        .flat_map(|(id, host)| host.layout.slots.iter().map(move |slot| (id, host, slot)));
    Vec::from_iter(slots.filter_map(|(id, host, slot)| {
        let track = tracks.get(slot.source.as_ref()?)?;
        (track.publisher != *id && !track.subscriptions.contains_key(id)).then(|| {
            let (host, slot) = (host.name.clone(), slot.name.clone());
            UnsubscribedSlot { host, slot, track: track.name.clone() }
        })
    }))
}

pub(super) fn describe_degradations(manifest: &Manifest, plan: &Plan) -> Degradations {
    let unsubscribed_slots = list_unsubscribed_slots(manifest);
    let mut lists = Degradations { unsubscribed_slots, ..Degradations::default() };
    for degradation in &plan.degradations {
        let Some(track) = manifest.tracks.get(&degradation.track) else { continue };
        if !track.subscriptions.contains_key(&degradation.host) {
            continue;
        }
        for (state, cause) in degradation.iter_states() {
            let list = match state {
                DegradationState::Shed => &mut lists.shed,
                DegradationState::Downgraded => &mut lists.downgraded,
                DegradationState::Unprotected => &mut lists.unprotected,
                DegradationState::Staged => &mut lists.staged,
                DegradationState::Inactive => &mut lists.inactive,
            };
            list.push(DegradedSubscription {
                host: get_host_name(manifest, degradation.host),
                track: track.name.clone(),
                cause,
                may_lack_capacity: degradation.may_lack_capacity,
            });
        }
    }
    lists
}

fn describe_route(manifest: &Manifest, route: &Route) -> RouteView {
    let get_node_name = |index| get_host_name(manifest, route.get_node(index).host);
    let nodes = route.get_planned_nodes().iter().map(|node| RouteNodeView {
        host: get_host_name(manifest, node.host),
        parent: node.parent.map(get_node_name),
        backup: node.backup.map(get_node_name),
        subscriber: node.subscriber,
    });
    RouteView {
        id: route.id,
        track: route.track_name.to_string(),
        rendition: route.stream.rendition,
        bitrate_bps: route.bitrate_bps,
        nodes: nodes.collect(),
    }
}

/// The placeholder contains `/`, which no host name does.
fn get_host_name(manifest: &Manifest, id: HostId) -> String {
    manifest.hosts.get(&id).map_or_else(|| format!("removed/{id}"), |host| host.name.clone())
}
