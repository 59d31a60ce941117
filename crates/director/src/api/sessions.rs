//! Creating, listing and ending sessions.

use axum::Json;
use axum::extract::State;
use axum::http::StatusCode;
use trackmesh_director_core::{Action, assess_health};
use trackmesh_protocol::api::{CreateSessionRequest, Problem, SessionList, SessionSummary};
use trackmesh_protocol::http::{ApiJson, ApiPath, NoBody};
use trackmesh_protocol::manifest::Manifest;

use super::ApiState;
use super::access::{AdministratorAccess, Caller, SessionAccess, SessionPath, get_token_role};
use super::idempotency::IdempotencyKey;
use super::metrics::fetch_silent_host_counts;

/// Creates a session with an empty manifest. Needs the role `administrator`.
#[utoipa::path(post, path = "/v1/sessions", tag = "sessions", params(IdempotencyKey),
    request_body = CreateSessionRequest, responses((status = 201, body = SessionSummary)))]
pub(super) async fn create_session(
    State(api): State<ApiState>,
    AdministratorAccess(caller): AdministratorAccess,
    key: IdempotencyKey,
    ApiJson(request): ApiJson<CreateSessionRequest>,
) -> Result<(StatusCode, Json<SessionSummary>), Problem> {
    let summary = summarize_session(&request.name, &Manifest::default(), 0);
    key.submit_action(&api, &caller, Action::CreateSession { session: request.name }).await?;
    Ok((StatusCode::CREATED, Json(summary)))
}

/// Lists the sessions to which the token gives access, with their health.
#[utoipa::path(get, path = "/v1/sessions", tag = "sessions",
    responses((status = 200, body = SessionList)))]
pub(super) async fn list_sessions(
    State(api): State<ApiState>,
    caller: Caller,
) -> Result<Json<SessionList>, Problem> {
    let (state, silent_counts) =
        tokio::join!(caller.read_state(&api), fetch_silent_host_counts(&api));
    let (state, silent_counts) = (state?, silent_counts.unwrap_or_default());
    let now = api.driver.get_timestamp();
    let sessions = state.list_sessions().filter(|session| caller.may_access(&session.name));
    let sessions = Vec::from_iter(sessions.map(|session| SessionSummary {
        health: Some(assess_health(session, now, &silent_counts)),
        ..summarize_session(&session.name, &session.manifest, session.revision)
    }));
    Ok(Json(SessionList {
        sessions,
        role: get_token_role(&caller.token.role),
        token_name: caller.token.name.clone(),
        console_origins: api.console_origins.list_origins(),
    }))
}

/// Returns the size of a session.
#[utoipa::path(get, path = "/v1/sessions/{session}", tag = "sessions", params(SessionPath),
    responses((status = 200, body = SessionSummary)))]
pub(super) async fn get_session(
    State(api): State<ApiState>,
    access: SessionAccess,
) -> Result<Json<SessionSummary>, Problem> {
    let session = access.read_session(&api).await?;
    Ok(Json(summarize_session(&session.name, &session.manifest, session.revision)))
}

/// Disconnects the hosts of a session and deletes it and its tokens. Needs the role `administrator`.
#[utoipa::path(delete, path = "/v1/sessions/{session}", tag = "sessions",
    params(SessionPath, IdempotencyKey), responses((status = 204)))]
pub(super) async fn end_session(
    State(api): State<ApiState>,
    AdministratorAccess(caller): AdministratorAccess,
    ApiPath(path): ApiPath<SessionPath>,
    key: IdempotencyKey,
    _: NoBody,
) -> Result<StatusCode, Problem> {
    let action = Action::EndSession { session: caller.spell_session(&api, &path.session).await? };
    let request = Action::EndSession { session: path.session };
    key.submit_spelled_action(&api, &caller, &request, action).await?;
    Ok(StatusCode::NO_CONTENT)
}

fn summarize_session(name: &str, manifest: &Manifest, revision: u64) -> SessionSummary {
    SessionSummary {
        name: name.to_owned(),
        manifest_version: manifest.version,
        revision,
        host_count: manifest.iter_crew_hosts().count(),
        track_count: manifest.tracks.len(),
        subscription_count: manifest.tracks.values().map(|track| track.subscriptions.len()).sum(),
        health: None,
    }
}
