//! The confirmation that follows a restore or a rollback. All routes need the role `administrator`.

use axum::Json;
use axum::extract::State;
use axum::http::StatusCode;
use trackmesh_director_core::Action;
use trackmesh_protocol::api::{Problem, RestoreStatus};
use trackmesh_protocol::http::NoBody;

use super::ApiState;
use super::access::AdministratorAccess;
use super::idempotency::IdempotencyKey;

/// Lists the credentials that await the confirmation. Needs the role `administrator`.
#[utoipa::path(get, path = "/v1/restore", tag = "access", responses((status = 200, body = RestoreStatus)))]
pub(super) async fn get_restore_status(
    State(api): State<ApiState>,
    AdministratorAccess(caller): AdministratorAccess,
) -> Result<Json<RestoreStatus>, Problem> {
    let state = caller.read_state(&api).await?;
    let sessions = state.list_sessions();
    let hosts =
        sessions.map(|session| (session.name.to_string(), state.list_suspended_hosts(session)));
    let mut tokens = Vec::from_iter(state.list_suspended_tokens().map(|token| token.name.clone()));
    tokens.sort();
    Ok(Json(RestoreStatus {
        restore_unconfirmed: state.is_restore_unconfirmed(),
        suspended_tokens: tokens,
        suspended_hosts: hosts.filter(|(_, hosts)| !hosts.is_empty()).collect(),
    }))
}

/// States that the suspended credentials are valid, and that each host process that started after
/// the restored state has stopped or reaches the replicas. Needs the role `administrator`.
#[utoipa::path(post, path = "/v1/restore/confirm", tag = "access", params(IdempotencyKey),
    responses((status = 204)))]
pub(super) async fn confirm_restore(
    State(api): State<ApiState>,
    AdministratorAccess(caller): AdministratorAccess,
    key: IdempotencyKey,
    _: NoBody,
) -> Result<StatusCode, Problem> {
    key.submit_action(&api, &caller, Action::ConfirmRestore).await?;
    Ok(StatusCode::NO_CONTENT)
}
