//! The bearer tokens of the crew. All routes need the role `administrator`.

use axum::Json;
use axum::extract::State;
use axum::http::StatusCode;
use trackmesh_director_core::{Action, CrewToken, Role};
use trackmesh_protocol::api::{Problem, TokenDescription, TokenList, TokenResponse, TokenRole};
use trackmesh_protocol::http::{ApiJson, ApiPath, NoBody};
use trackmesh_protocol::keys::Secret;
use trackmesh_protocol::name::{find_spelling, fold_name, validate_spelling_length};
use trackmesh_protocol::validation::InvalidValue;

use super::ApiState;
use super::access::{ADMINISTRATOR_TOKEN_NAME, AdministratorAccess, get_token_role};
use super::idempotency::IdempotencyKey;
use super::problem::convert_error;

/// Creates a token. Needs the role `administrator`.
#[utoipa::path(post, path = "/v1/tokens", tag = "access", params(IdempotencyKey),
    request_body = TokenDescription, responses((status = 201, body = TokenResponse)))]
pub(super) async fn create_token(
    State(api): State<ApiState>,
    AdministratorAccess(caller): AdministratorAccess,
    key: IdempotencyKey,
    ApiJson(description): ApiJson<TokenDescription>,
) -> Result<(StatusCode, Json<TokenResponse>), Problem> {
    let mut token = parse_description(&description).map_err(convert_error)?;
    if let Role::Crew { session } | Role::Viewer { session } = &mut token.role {
        *session = caller.spell_session(&api, session).await?;
    }
    let build_action = |secret: &Secret| Action::CreateToken { hash: secret.compute_hash(), token };
    let token = key.issue_secret(&api, &caller, &description, build_action).await?;
    Ok((StatusCode::CREATED, Json(TokenResponse { name: description.name, token })))
}

/// Lists the tokens without their secrets. Needs the role `administrator`.
#[utoipa::path(get, path = "/v1/tokens", tag = "access", responses((status = 200, body = TokenList)))]
pub(super) async fn list_tokens(
    State(api): State<ApiState>,
    AdministratorAccess(caller): AdministratorAccess,
) -> Result<Json<TokenList>, Problem> {
    let state = caller.read_state(&api).await?;
    let tokens = state.list_tokens().filter(|token| token.role != Role::Relay);
    let mut tokens = Vec::from_iter(tokens.map(|token| TokenDescription {
        name: token.name.clone(),
        role: get_token_role(&token.role),
        session: token.role.get_session().map(str::to_owned),
    }));
    tokens.sort_by(|first, second| first.name.cmp(&second.name));
    Ok(Json(TokenList { tokens }))
}

/// Revokes a token. Needs the role `administrator`.
#[utoipa::path(delete, path = "/v1/tokens/{name}", tag = "access",
    params(("name" = String, Path), IdempotencyKey), responses((status = 204)))]
pub(super) async fn revoke_token(
    State(api): State<ApiState>,
    AdministratorAccess(caller): AdministratorAccess,
    ApiPath(name): ApiPath<String>,
    key: IdempotencyKey,
    _: NoBody,
) -> Result<StatusCode, Problem> {
    validate_spelling_length("name", &name).map_err(convert_error)?;
    let state = caller.read_state(&api).await?;
    let spelling = find_spelling(&name, state.list_tokens().map(|token| &*token.name));
    let action = Action::RevokeToken { name: spelling.to_owned() };
    key.submit_spelled_action(&api, &caller, &Action::RevokeToken { name }, action).await?;
    Ok(StatusCode::NO_CONTENT)
}

pub(super) fn validate_token_name(name: &str) -> Result<(), InvalidValue> {
    validate_spelling_length("name", name)?;
    if fold_name(name) == ADMINISTRATOR_TOKEN_NAME {
        return Err(InvalidValue::new("name", name, "is reserved for the group's initial token"));
    }
    Ok(())
}

fn parse_description(description: &TokenDescription) -> Result<CrewToken, InvalidValue> {
    let TokenDescription { name, role, session } = description.clone();
    validate_token_name(&name)?;
    let role = match (role, session) {
        (TokenRole::Administrator, None) => Role::Administrator,
        (TokenRole::Crew, Some(session)) => Role::Crew { session },
        (TokenRole::Viewer, Some(session)) => Role::Viewer { session },
        (TokenRole::Administrator, Some(session)) => {
            return Err(InvalidValue::new(
                "session",
                session,
                "must be absent for role=administrator",
            ));
        }
        (role, None) => {
            return Err(InvalidValue::new("role", role.to_string(), "requires a session"));
        }
    };
    Ok(CrewToken { name, role })
}
