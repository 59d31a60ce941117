//! The routes that describe the replica that receives them.

use axum::Json;
use axum::extract::State;
use trackmesh_protocol::api::{ClockResponse, Problem};

use super::ApiState;
use super::access::{AdministratorAccess, Caller};
use crate::consensus::ReplicaStatus;

/// Returns the session clock, which all sessions share.
#[utoipa::path(get, path = "/v1/clock", tag = "edits", responses((status = 200, body = ClockResponse)))]
pub(super) async fn get_clock(
    State(api): State<ApiState>,
    caller: Caller,
) -> Result<Json<ClockResponse>, Problem> {
    let clock_floor = caller.read_state(&api).await?.get_clock_floor();
    Ok(Json(ClockResponse { timestamp_us: api.driver.get_timestamp().max(clock_floor) }))
}

/// Returns this replica's view of the director group. Needs the role `administrator`.
#[utoipa::path(get, path = "/v1/status", tag = "monitoring", responses((status = 200, body = ReplicaStatus)))]
pub(super) async fn get_replica_status(
    State(api): State<ApiState>,
    _access: AdministratorAccess,
) -> Json<ReplicaStatus> {
    Json(api.consensus.get_status())
}

/// Succeeds while the process serves HTTP.
#[utoipa::path(get, path = "/healthz", tag = "monitoring", security(()), responses((status = 200)))]
pub(super) async fn get_health() {}

/// Succeeds if the replica has caught up and reaches a leader that has a majority.
#[utoipa::path(get, path = "/readyz", tag = "monitoring", security(()), responses((status = 200)))]
pub(super) async fn get_readiness(State(api): State<ApiState>) -> Result<(), Problem> {
    answer_ping(State(api.clone())).await?;
    Ok(api.consensus.read_linearizable(|_| ()).await?)
}

/// Succeeds if the replica has caught up and knows a leader. It asks no other replica, so its
/// response time shows a client the nearest.
#[utoipa::path(get, path = "/ping", tag = "monitoring", security(()), responses((status = 200)))]
pub(super) async fn answer_ping(State(api): State<ApiState>) -> Result<(), Problem> {
    let leadership = api.consensus.get_leadership();
    let detail = match leadership.leader {
        None => "the replica has no leader",
        Some(_) if !leadership.is_ready => "the replica is catching up",
        Some(_) => return Ok(()),
    };
    Err(Problem::new(503, "unavailable", detail))
}
