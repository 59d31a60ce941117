//! The invitations with which hosts join.

use axum::Json;
use axum::extract::State;
use axum::http::StatusCode;
use trackmesh_director_core::Action;
use trackmesh_protocol::api::{InvitationRequest, InvitationResponse, Problem};
use trackmesh_protocol::http::{ApiJson, ApiPath, NoBody};
use trackmesh_protocol::invitation::Invitation;
use trackmesh_protocol::keys::Secret;
use trackmesh_protocol::time::SessionTimestamp;
use trackmesh_protocol::validation::validate_range;

use super::ApiState;
use super::access::{CrewAccess, SessionPath};
use super::idempotency::IdempotencyKey;
use super::problem::convert_error;
use crate::group::format_director_url;

const SECONDS_PER_DAY: u64 = 24 * 3600;
const DEFAULT_LIFETIME_SECONDS: u64 = 7 * SECONDS_PER_DAY;
const MAX_LIFETIME_SECONDS: u64 = 366 * SECONDS_PER_DAY;

/// Invites a host of the manifest. A process that joined with an earlier invitation is disconnected.
#[utoipa::path(post, path = "/v1/sessions/{session}/invitations", tag = "access",
    params(SessionPath, IdempotencyKey), request_body = InvitationRequest,
    responses((status = 201, body = InvitationResponse)))]
pub(super) async fn create_invitation(
    State(api): State<ApiState>,
    CrewAccess(access): CrewAccess,
    key: IdempotencyKey,
    ApiJson(request): ApiJson<InvitationRequest>,
) -> Result<(StatusCode, Json<InvitationResponse>), Problem> {
    let expires_in_seconds = request.expires_in_seconds.unwrap_or(DEFAULT_LIFETIME_SECONDS);
    validate_range("expires_in_seconds", expires_in_seconds, 1..=MAX_LIFETIME_SECONDS)
        .map_err(convert_error)?;
    api.driver.wait_for_clock().await?;
    let (session, host) = (access.session, request.host);
    let build_action = |secret: &Secret| Action::CreateInvitation {
        session: session.clone(),
        host: host.clone(),
        hash: secret.compute_hash(),
        expires_at: SessionTimestamp(api.driver.get_timestamp().0 + expires_in_seconds * 1_000_000),
    };
    let parameters = (&session, &host, expires_in_seconds);
    let secret = key.issue_secret(&api, &access.caller, &parameters, build_action).await?;
    let host = api.consensus.read_local(|state| {
        state.find_session(&session).map_or(host.clone(), |found| found.spell_host(&host))
    });
    let director_urls = list_director_urls(&api);
    let invitation = Invitation { director_urls, session, host: host.clone(), secret };
    let invitation = Secret(invitation.to_string());
    Ok((StatusCode::CREATED, Json(InvitationResponse { host, invitation, expires_in_seconds })))
}

pub(super) fn list_director_urls(api: &ApiState) -> Vec<String> {
    let members = api.consensus.get_status().members;
    members.iter().map(|member| format_director_url(&member.address, api.key_pin)).collect()
}

/// Revokes a host's invitation and disconnects it. The host stays in the manifest.
#[utoipa::path(delete, path = "/v1/sessions/{session}/invitations/{host}", tag = "access",
    params(SessionPath, ("host" = String, Path), IdempotencyKey), responses((status = 204)))]
pub(super) async fn revoke_invitation(
    State(api): State<ApiState>,
    CrewAccess(access): CrewAccess,
    ApiPath((_, host)): ApiPath<(String, String)>,
    key: IdempotencyKey,
    _: NoBody,
) -> Result<StatusCode, Problem> {
    let session = access.session;
    key.submit_action(&api, &access.caller, Action::RevokeInvitation { session, host }).await?;
    Ok(StatusCode::NO_CONTENT)
}
