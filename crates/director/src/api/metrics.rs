//! Prometheus metrics. They need no token, so they contain no session, host or track name.

use std::sync::Arc;
use std::time::{Duration, Instant};

use axum::extract::{MatchedPath, Request, State};
use axum::http::{Method, header};
use axum::middleware::Next;
use axum::response::{IntoResponse, Response};
use prometheus_client::encoding::{EncodeLabelSet, text};
use prometheus_client::metrics::family::Family;
use prometheus_client::metrics::gauge::ConstGauge;
use prometheus_client::metrics::histogram::{Histogram, exponential_buckets};
use prometheus_client::registry::Registry;
use trackmesh_director_core::{DirectorState, Session, SilentHostCounts, assess_health};
use trackmesh_protocol::api::{HealthLevel, HostState, RelayView};
use trackmesh_protocol::http::OPENMETRICS_CONTENT_TYPE;
use trackmesh_protocol::plan::DegradationState;
use trackmesh_protocol::time::SessionTimestamp;

use super::ApiState;
use super::relays::describe_relays;
use super::status::get_host_state;
use crate::consensus::{ReplicaRole, ReplicaStatus};

/// Covers a round trip between distant replicas.
const LEADER_CALL_TIMEOUT: Duration = Duration::from_secs(1);

#[derive(Clone, Debug, PartialEq, Eq, Hash, EncodeLabelSet)]
struct RequestLabels {
    method: String,
    /// The path template, such as `/v1/sessions/{session}/changes`.
    route: String,
    status: u16,
}

pub(super) struct RequestMetrics {
    durations: Family<RequestLabels, Histogram>,
}

impl Default for RequestMetrics {
    fn default() -> Self {
        // From 0.5 ms to 4 s.
        let create_histogram = || Histogram::new(exponential_buckets(0.0005, 2.0, 14));
        Self { durations: Family::new_with_constructor(create_histogram) }
    }
}

pub(super) async fn record_request(
    State(metrics): State<Arc<RequestMetrics>>,
    route: MatchedPath,
    request: Request,
    next: Next,
) -> Response {
    let (method, started_at) = (request.method().clone(), Instant::now());
    let response = next.run(request).await;
    // A client can invent methods, and each would add a time series.
    if [Method::GET, Method::POST, Method::DELETE].contains(&method) {
        let labels = RequestLabels {
            method: method.to_string(),
            route: route.as_str().to_owned(),
            status: response.status().as_u16(),
        };
        metrics.durations.get_or_create(&labels).observe(started_at.elapsed().as_secs_f64());
    }
    response
}

/// Returns this replica's metrics in the OpenMetrics text format, with or without a leader.
#[utoipa::path(get, path = "/metrics", tag = "monitoring", security(()),
    responses((status = 200, body = String)))]
pub(super) async fn get_metrics(State(api): State<ApiState>) -> impl IntoResponse {
    let mut registry = Registry::with_prefix("trackmesh_director");
    let durations = api.metrics.durations.clone();
    registry.register("request_duration_seconds", "Time until the response starts", durations);
    let mut replica_gauges = list_replica_gauges(&api.consensus.get_status());
    let connection_count = api.driver.count_host_connections() as u64;
    replica_gauges.push(("host_connections", "Hosts connected to this replica", connection_count));
    let silent_counts = fetch_silent_host_counts(&api).await.unwrap_or_default();
    let state = api.consensus.read_local(DirectorState::clone);
    let mut session_gauges =
        list_session_gauges(&state, silent_counts.values().sum::<usize>() as u64);
    session_gauges.extend(list_health_gauges(&state, api.driver.get_timestamp(), &silent_counts));
    let pool_gauges = list_pool_gauges(&describe_relays(&api, &state));
    for (name, help, value) in [replica_gauges, session_gauges, pool_gauges].concat() {
        registry.register(name, help, ConstGauge::new(value));
    }
    let mut body = String::new();
    text::encode(&mut body, &registry).expect("writing to a String succeeds");
    ([(header::CONTENT_TYPE, OPENMETRICS_CONTENT_TYPE)], body)
}

/// Returns `None` without a leader, which alone receives the hosts' reports.
pub(super) async fn fetch_silent_host_counts(api: &ApiState) -> Option<SilentHostCounts> {
    api.consensus.get_leadership().leader?;
    tokio::time::timeout(LEADER_CALL_TIMEOUT, api.driver.fetch_silent_host_counts())
        .await
        .ok()?
        .ok()
}

/// The name, help text and value of a gauge.
type GaugeSample = (&'static str, &'static str, u64);

fn list_replica_gauges(status: &ReplicaStatus) -> Vec<GaugeSample> {
    let voter_count = status.members.iter().filter(|member| member.is_voter).count();
    vec![
        ("is_leader", "Whether this replica leads", (status.role == ReplicaRole::Leader).into()),
        ("has_leader", "Whether this replica knows a leader", status.leader.is_some().into()),
        ("raft_term", "The current Raft term", status.term),
        ("raft_last_log_index", "The last log entry", status.last_log_index.unwrap_or(0)),
        ("raft_applied_index", "The last applied log entry", status.applied_index.unwrap_or(0)),
        ("voters", "Voting replicas of the group", voter_count as u64),
        (
            "missing_replicas",
            "Replicas that this start waits for",
            status.missing_replicas.len() as u64,
        ),
    ]
}

fn list_pool_gauges(relays: &[RelayView]) -> Vec<GaugeSample> {
    let sum_relays = |get_value: fn(&RelayView) -> u64| relays.iter().map(get_value).sum();
    let reports = relays.iter().flat_map(|relay| &relay.report);
    vec![
        (
            "pool_relays_up",
            "Pool machines that report",
            sum_relays(|it| it.report.is_some().into()),
        ),
        ("pool_relays_down", "Other pool machines", sum_relays(|it| it.report.is_none().into())),
        (
            "pool_assignments",
            "Pool relays of all sessions",
            sum_relays(|it| it.sessions.len() as u64),
        ),
        (
            "pool_uplink_limit_bps",
            "Uplink limits of the pool machines that report",
            reports.map(|report| report.uplink_limit_bps).sum(),
        ),
        ("pool_load_bps", "Planned load and reserve of the pool", sum_relays(|it| it.load_bps)),
    ]
}

fn list_health_gauges(
    state: &DirectorState,
    now: SessionTimestamp,
    silent_counts: &SilentHostCounts,
) -> [GaugeSample; 2] {
    let levels = state.list_sessions().map(|it| assess_health(it, now, silent_counts).level);
    let levels = Vec::from_iter(levels);
    let count_sessions = |level| levels.iter().filter(|other| **other == level).count() as u64;
    [
        ("sessions_critical", "Sessions that miss media", count_sessions(HealthLevel::Critical)),
        ("sessions_warning", "Sessions at risk", count_sessions(HealthLevel::Warning)),
    ]
}

fn list_session_gauges(state: &DirectorState, silent_host_count: u64) -> Vec<GaugeSample> {
    let sum_sessions = |count: &dyn Fn(&Session) -> usize| {
        state.list_sessions().map(|session| count(session) as u64).sum::<u64>()
    };
    let count_hosts = |state| {
        sum_sessions(&|session| {
            let hosts = session.manifest.iter_crew_hosts();
            hosts.filter(|(id, _)| get_host_state(session, **id).0 == state).count()
        })
    };
    let count_degraded = |state| {
        sum_sessions(&|session| {
            let states = session.plan.degradations.iter().flat_map(|entry| entry.iter_states());
            states.filter(|(other, _)| *other == state).count()
        })
    };
    let subscription_count = sum_sessions(&|session| {
        session.manifest.tracks.values().map(|track| track.subscriptions.len()).sum()
    });
    let up_count = count_hosts(HostState::Up);
    let silent_host_count = silent_host_count.min(up_count);
    vec![
        ("sessions", "Sessions that have not ended", sum_sessions(&|_| 1)),
        (
            "restore_unconfirmed",
            "1 while credentials are suspended",
            state.is_restore_unconfirmed().into(),
        ),
        ("hosts_up", "Joined hosts that are up", up_count - silent_host_count),
        (
            "hosts_down",
            "Joined hosts that are unreachable",
            count_hosts(HostState::Down) + silent_host_count,
        ),
        ("hosts_needing_upgrade", "Hosts of another release", count_hosts(HostState::NeedsUpgrade)),
        ("subscriptions", "Subscriptions of all manifests", subscription_count),
        ("subscriptions_shed", "Not served", count_degraded(DegradationState::Shed)),
        (
            "subscriptions_downgraded",
            "At a lower rendition",
            count_degraded(DegradationState::Downgraded),
        ),
        (
            "subscriptions_unprotected",
            "Without a backup",
            count_degraded(DegradationState::Unprotected),
        ),
    ]
}

#[cfg(test)]
mod tests {
    use trackmesh_director_core::{Action, Command};

    use super::*;

    #[test]
    fn a_host_that_has_not_joined_again_after_a_restore_counts_as_down_until_it_is_revoked() {
        let (mut state, hash) = (DirectorState::default(), format!("{:?}", [0; 32]));
        let credentials =
            format!("{{ invitation_hash = {hash}, public_key = {hash}, key_proof_hash = {hash} }}");
        state.mark_restored();
        for action in [
            "CreateSession.session = 'show'",
            "ChangeManifest.request = { session = 'show', author = 'crew' }
             ChangeManifest.operations = [{ op = 'add_host', host = 'aoi' }]",
            &format!(
                "CreateInvitation = {{ session = 'show', host = 'aoi', hash = {hash}, expires_at = 1 }}"
            ),
            &format!(
                "Join = {{ session = 'show', credentials = {credentials}, nonce = 1, addresses = [] }}"
            ),
            &format!("StartGroup = {{ start_id = 1, signer = {hash} }}"),
        ] {
            let command = Command::new(Default::default(), toml::from_str(action).unwrap());
            state.apply_command(&command).0.unwrap();
        }
        let count_down = |state: &DirectorState| {
            list_session_gauges(state, 0)
                .into_iter()
                .find(|gauge| gauge.0 == "hosts_down")
                .unwrap()
                .2
        };
        assert_eq!(count_down(&state), 1);
        let revocation = Action::RevokeInvitation { session: "show".into(), host: "aoi".into() };
        state.apply_command(&Command::new(Default::default(), revocation)).0.unwrap();
        assert_eq!(count_down(&state), 0);
    }
}
