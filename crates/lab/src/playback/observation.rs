//! Records the manifest and the plan that the directors report.

use std::collections::BTreeSet;
use std::sync::Arc;

use anyhow::ensure;
use futures_util::future::join_all;
use serde::Deserialize;
use trackmesh_checker::{
    Event, HostIndex, ManifestRead, ObservedRoute, PlanObservation, RouteEdge, SessionIndex,
};
use trackmesh_client::DirectorClient;
use trackmesh_protocol::api::{DegradedSubscription, PlanView, RouteView};

use super::Playback;
use super::poll_schedule::PollSchedule;
use crate::recorder::Recorder;
use crate::workload::{Session, Workload};

pub(super) async fn poll_manifest(
    playback: Arc<Playback>,
    client: DirectorClient,
    index: SessionIndex,
) {
    let schedule = PollSchedule::for_manifest(&playback.workload, index);
    loop {
        playback.sleep_until(schedule.find_next_time_us(playback.get_workload_time_us())).await;
        observe_manifest(&playback, &client, index).await;
    }
}

async fn observe_manifest(playback: &Playback, client: &DirectorClient, index: SessionIndex) {
    let Playback { workload, recorder, .. } = playback;
    let session = &workload.sessions[index as usize];
    let requested_at_us = recorder.clock.now_us();
    let Ok(manifest) = client.get_manifest(&session.name).await else { return };
    let replied_at_us = recorder.clock.now_us();
    let subscriptions = (manifest.subscriptions.iter())
        .filter_map(|entry| session.find_subscription(&entry.host, &entry.track));
    let read = ManifestRead {
        session: index,
        latency_us: (replied_at_us - requested_at_us) as u32,
        version: manifest.version,
        subscriptions: subscriptions.collect(),
    };
    recorder.record_event_at(replied_at_us, Event::ManifestRead(Box::new(read)));
}

pub(super) async fn poll_plan(
    playback: Arc<Playback>,
    client: DirectorClient,
    session: SessionIndex,
) {
    let schedule = PollSchedule::for_plan(&playback.workload, session);
    loop {
        playback.sleep_until(schedule.find_next_time_us(playback.get_workload_time_us())).await;
        observe_plan(&playback, &client, session).await;
    }
}

/// Records the plan without its routes and stores it in `Playback::plans`, if a director replies.
pub(crate) async fn observe_plan(
    playback: &Playback,
    client: &DirectorClient,
    session: SessionIndex,
) {
    if let Ok(plan) = client.get_plan(&playback.workload.sessions[session as usize].name).await {
        let observation =
            PlanObservation { routes: vec![], ..describe_plan(&playback.workload, session, &plan) };
        playback.recorder.record_event(Event::PlanObserved(Box::new(observation)));
        playback.recorder.record_event(describe_dormant_shortfalls(
            &playback.workload,
            session,
            &plan,
        ));
        let publishers = describe_active_publishers(&playback.workload, session, &plan);
        playback.recorder.record_event(publishers);
        *playback.plans[session as usize].lock() = Some(plan);
    }
}

/// Fails unless the plan of `session` has the publisher and subscriber of every subscription.
pub(crate) async fn check_hosts_joined(
    client: &DirectorClient,
    session: &str,
) -> anyhow::Result<()> {
    let plan = client.get_plan(session).await?;
    let inactive_count = plan.degradations.inactive.len();
    ensure!(
        plan.version > 0 && inactive_count == 0,
        "session={session:?} has {inactive_count} inactive subscriptions"
    );
    Ok(())
}

pub(crate) fn describe_plan(
    workload: &Workload,
    index: SessionIndex,
    plan: &PlanView,
) -> PlanObservation {
    let session = &workload.sessions[index as usize];
    let convert_subscriptions = |entries: &[DegradedSubscription]| {
        entries
            .iter()
            .filter_map(|entry| session.find_subscription(&entry.host, &entry.track))
            .collect()
    };
    let routes: Vec<_> =
        plan.routes.iter().filter_map(|route| describe_route(session, route)).collect();
    let children: BTreeSet<_> =
        routes.iter().flat_map(|route| &route.edges).map(|edge| edge.child).collect();
    PlanObservation {
        session: index,
        routes,
        shed: convert_subscriptions(&plan.degradations.shed),
        staged: convert_subscriptions(&plan.degradations.staged),
        downgraded: convert_subscriptions(&plan.degradations.downgraded),
        unprotected: convert_subscriptions(&plan.degradations.unprotected),
        unrouted_hosts: session
            .hosts
            .values()
            .copied()
            .filter(|host| !children.contains(host))
            .collect(),
    }
}

pub(crate) fn describe_dormant_shortfalls(
    workload: &Workload,
    session: SessionIndex,
    plan: &PlanView,
) -> Event {
    let subscriptions = (plan.degradations.inactive.iter())
        .filter(|entry| entry.may_lack_capacity)
        .filter_map(|entry| {
            workload.sessions[session as usize].find_subscription(&entry.host, &entry.track)
        });
    Event::DormantShortfallsObserved { session, subscriptions: subscriptions.collect() }
}

pub(crate) fn describe_active_publishers(
    workload: &Workload,
    session: SessionIndex,
    plan: &PlanView,
) -> Event {
    let served_routes = plan.routes.iter().filter(|route| route.nodes.len() > 1);
    let unserved = plan.degradations.shed.iter().chain(&plan.degradations.staged);
    let names = served_routes.map(|route| &route.track).chain(unserved.map(|entry| &entry.track));
    let tracks = names.filter_map(|name| workload.sessions[session as usize].tracks.get(name));
    let hosts = BTreeSet::from_iter(tracks.map(|&track| workload.tracks[track as usize].publisher));
    Event::ActivePublishersObserved { session, hosts: hosts.into_iter().collect() }
}

fn describe_route(session: &Session, route: &RouteView) -> Option<ObservedRoute> {
    let edges = route.nodes.iter().filter_map(|node| {
        let parent = *session.hosts.get(node.parent.as_ref()?)?;
        Some(RouteEdge { parent, child: *session.hosts.get(&node.host)? })
    });
    Some(ObservedRoute { track: *session.tracks.get(&route.track)?, edges: edges.collect() })
}

/// Returns `(parent, backup)` of each route node that has a backup.
pub(crate) fn list_backups(session: &Session, plan: &PlanView) -> Vec<(HostIndex, HostIndex)> {
    let find_host = |name: &Option<String>| session.hosts.get(name.as_ref()?).copied();
    let nodes = plan.routes.iter().flat_map(|route| &route.nodes);
    nodes.filter_map(|node| find_host(&node.parent).zip(find_host(&node.backup))).collect()
}

/// The fields of a replica's `GET /v1/status` that identify the leader.
#[derive(Deserialize)]
struct LeaderStatus {
    role: String,
    term: u64,
}

/// Records the leader of the latest term and returns its index, if it replies. Each of `replicas`
/// addresses one replica.
pub(crate) async fn observe_leader(
    recorder: &Recorder,
    replicas: &[DirectorClient],
) -> Option<usize> {
    let requests = replicas.iter().enumerate().map(async |(index, client)| {
        let status: LeaderStatus = client.get_replica_status().await.ok()?;
        (status.role == "leader").then_some((status.term, index))
    });
    let (term, index) = join_all(requests).await.into_iter().flatten().max()?;
    recorder.record_event(Event::LeaderObserved { replica: index as u32, term });
    Some(index)
}
