//! The machines of the relay pool: their credentials, and their heartbeats.

use axum::Json;
use axum::extract::{FromRequestParts, State};
use axum::http::StatusCode;
use axum::http::request::Parts;
use futures_util::future::join_all;
use trackmesh_director_core::{
    Action, CommandError, CrewToken, DirectorState, MachineReport, PoolChange, Role, Session,
};
use trackmesh_protocol::api::{
    CreateRelayRequest, Problem, RelayAssignment, RelayAssignments, RelayCredential,
    RelayHeartbeat, RelayList, RelayView,
};
use trackmesh_protocol::http::{ApiJson, ApiPath, NoBody};
use trackmesh_protocol::ids::HostId;
use trackmesh_protocol::invitation::Invitation;
use trackmesh_protocol::keys::Secret;
use trackmesh_protocol::limits::POOL_UPLINK_RANGE_BPS;
use trackmesh_protocol::name::find_spelling;
use trackmesh_protocol::validation::validate_range;

use super::ApiState;
use super::access::{AdministratorAccess, Caller, RelayAccess};
use super::idempotency::{IdempotencyKey, derive_secret};
use super::invitations::list_director_urls;
use super::problem::convert_error;
use super::tokens::validate_token_name;

/// Creates the credential of one pool machine. Needs the role `administrator`.
#[utoipa::path(post, path = "/v1/relays", tag = "pool", params(IdempotencyKey),
    request_body = CreateRelayRequest, responses((status = 201, body = RelayCredential)))]
pub(super) async fn create_relay(
    State(api): State<ApiState>,
    AdministratorAccess(caller): AdministratorAccess,
    key: IdempotencyKey,
    ApiJson(CreateRelayRequest { name }): ApiJson<CreateRelayRequest>,
) -> Result<(StatusCode, Json<RelayCredential>), Problem> {
    validate_token_name(&name).map_err(convert_error)?;
    let token = CrewToken { name: name.clone(), role: Role::Relay };
    let request = token.clone();
    let build_action = |secret: &Secret| Action::CreateToken { hash: secret.compute_hash(), token };
    let secret = key.issue_secret(&api, &caller, &request, build_action).await?;
    let credential = Invitation::for_pool_machine(list_director_urls(&api), name.clone(), secret);
    let credential = Secret(credential.to_string());
    Ok((StatusCode::CREATED, Json(RelayCredential { name, credential })))
}

/// Lists the pool machines with their sessions. Needs the role `administrator`.
#[utoipa::path(get, path = "/v1/relays", tag = "pool", responses((status = 200, body = RelayList)))]
pub(super) async fn list_relays(
    State(api): State<ApiState>,
    AdministratorAccess(caller): AdministratorAccess,
) -> Result<Json<RelayList>, Problem> {
    let relays = describe_relays(&api, &caller.read_state(&api).await?);
    Ok(Json(RelayList { relays }))
}

pub(super) fn describe_relays(api: &ApiState, state: &DirectorState) -> Vec<RelayView> {
    let machines = api.driver.get_pool_machines();
    let mut relays = Vec::from_iter(state.list_pool_machines().map(|(token_hash, name)| {
        let assignments = || state.list_assignments(token_hash);
        RelayView {
            name: name.to_owned(),
            report: machines.get_report(token_hash).map(|report| report.heartbeat.clone()),
            sessions: assignments().map(|(session, _)| session.name.to_string()).collect(),
            load_bps: assignments().map(|(session, host)| session.get_pool_load_bps(host)).sum(),
        }
    }));
    relays.sort_by(|first, second| first.name.cmp(&second.name));
    relays
}

/// Revokes a machine's credential and removes it from all sessions. Needs the role `administrator`.
#[utoipa::path(delete, path = "/v1/relays/{name}", tag = "pool",
    params(("name" = String, Path), IdempotencyKey), responses((status = 204)))]
pub(super) async fn revoke_relay(
    State(api): State<ApiState>,
    AdministratorAccess(caller): AdministratorAccess,
    ApiPath(name): ApiPath<String>,
    key: IdempotencyKey,
    _: NoBody,
) -> Result<StatusCode, Problem> {
    let request = Action::RevokeRelay { name: name.clone() };
    request.validate_text_lengths().map_err(convert_error)?;
    let state = caller.read_state(&api).await?;
    let name = find_spelling(&name, state.list_pool_machines().map(|(_, name)| name)).to_owned();
    key.submit_spelled_action(&api, &caller, &request, Action::RevokeRelay { name }).await?;
    Ok(StatusCode::NO_CONTENT)
}

/// Reports a pool machine and returns its sessions. Only `trackmesh relay` calls it.
#[utoipa::path(post, path = "/v1/relay-heartbeats", tag = "pool", request_body = RelayHeartbeat,
    responses((status = 200, body = RelayAssignments)))]
pub(super) async fn submit_heartbeat(
    State(api): State<ApiState>,
    HeartbeatAccess(caller): HeartbeatAccess,
    ApiJson(heartbeat): ApiJson<RelayHeartbeat>,
) -> Result<Json<RelayAssignments>, Problem> {
    validate_range("uplink_limit_bps", heartbeat.uplink_limit_bps, POOL_UPLINK_RANGE_BPS)
        .map_err(convert_error)?;
    let token_hash = caller.stored_hash.ok_or(convert_error(CommandError::UnknownToken))?;
    // The machine would leave each session that an outdated state lacks.
    let state = caller.confirm_token(&api).await?;
    let relays = Vec::from_iter(state.list_assignments(token_hash));
    let load_bps = relays.iter().map(|(session, host)| session.get_pool_load_bps(*host)).sum();
    let report = MachineReport { token_hash, heartbeat, session_count: relays.len(), load_bps };
    api.driver.broadcast_machine_report(report);
    let active = relays.iter().filter(|(session, host)| !session.pool_relays[host].is_draining);
    let assignments = active.map(|(session, host)| invite_relay(&api, &caller, session, *host));
    let assignments = join_all(assignments).await.into_iter().flatten().collect();
    Ok(Json(RelayAssignments { assignments, replicas: api.driver.get_replica_list() }))
}

/// Directors store only hashes, so the invitation derives from the machine's token. Returns `None`
/// if a new one was not committed.
async fn invite_relay(
    api: &ApiState,
    caller: &Caller,
    session: &Session,
    host: HostId,
) -> Option<RelayAssignment> {
    let assigned_at = session.pool_relays[&host].assigned_at;
    let invitation = derive_secret(caller, &("pool invitation", session.id, host, assigned_at));
    let hash = invitation.compute_hash();
    if !session.has_invitation(host, hash) {
        let changes = vec![PoolChange::Invite { host, hash }];
        let action = Action::UpdatePool { session: session.id, changes };
        api.driver.submit_with_token(action, caller.stored_hash).await.ok()?;
    }
    let load_bps = session.get_pool_load_bps(host);
    Some(RelayAssignment { session: session.name.to_string(), invitation, load_bps })
}

/// A machine exits on status 401. While a restore is unconfirmed, which may only have lost its
/// credential, it is refused like one whose credential is suspended.
pub(super) struct HeartbeatAccess(Caller);

impl FromRequestParts<ApiState> for HeartbeatAccess {
    type Rejection = Problem;

    async fn from_request_parts(parts: &mut Parts, api: &ApiState) -> Result<Self, Problem> {
        let is_unconfirmed = || api.consensus.read_local(DirectorState::is_restore_unconfirmed);
        match RelayAccess::from_request_parts(parts, api).await {
            Err(problem) if problem.status == 401 && is_unconfirmed() => {
                Err(convert_error(CommandError::RestoreUnconfirmed))
            }
            access => Ok(Self(access?.0)),
        }
    }
}
