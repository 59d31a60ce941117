//! Authentication by bearer token, and authorization by role.

use std::sync::Arc;

use axum::extract::FromRequestParts;
use axum::http::request::Parts;
use serde::Deserialize;
use trackmesh_director_core::{CommandError, CrewToken, DirectorState, Role, Session};
use trackmesh_protocol::api::{Problem, TokenRole};
use trackmesh_protocol::http::{ApiPath, get_bearer_token};
use trackmesh_protocol::keys::{Secret, SecretHash};
use trackmesh_protocol::name::{find_spelling, validate_spelling_length};
use utoipa::IntoParams;

use super::ApiState;
use super::problem::convert_error;

/// The name of the token from `trackmesh director init`.
pub(super) const ADMINISTRATOR_TOKEN_NAME: &str = "administrator";

#[derive(Deserialize, IntoParams)]
#[into_params(parameter_in = Path)]
pub(super) struct SessionPath {
    /// The name of the session.
    pub session: String,
}

/// The holder of a valid token.
pub(super) struct Caller {
    pub token: CrewToken,
    pub secret: Secret,
    /// `None` for the token from `trackmesh director init`, which is not in the replicated state.
    pub stored_hash: Option<SecretHash>,
    /// Whether authentication took a linearizable read, which then serves the whole request.
    is_state_current: bool,
}

impl FromRequestParts<ApiState> for Caller {
    type Rejection = Problem;

    async fn from_request_parts(parts: &mut Parts, api: &ApiState) -> Result<Self, Problem> {
        Self::authenticate(parts, api).await?.require_relay_token(false)
    }
}

impl Caller {
    async fn authenticate(parts: &mut Parts, api: &ApiState) -> Result<Self, Problem> {
        let secret = get_bearer_token(&parts.headers)?;
        let hash = secret.compute_hash();
        if hash == api.administrator_token_hash {
            // Only the other replicas can show that this one's group file is outdated.
            if parts.uri.path() != "/v1/status" {
                api.driver.wait_until_started().await?;
            }
            if api.consensus.is_token_disputed() {
                let detail = "the token matches administrator_token_sha256 in this replica's group \
                    file, but not in those of a majority; update the group files and restart";
                return Err(Problem::new(401, "unauthorized", detail));
            }
            let token =
                CrewToken { name: ADMINISTRATOR_TOKEN_NAME.into(), role: Role::Administrator };
            return Ok(Self { token, secret, stored_hash: None, is_state_current: false });
        }
        // A restored group suspends its tokens when it starts, and a rolled-back one soon after.
        api.driver.wait_for_rollback_check().await?;
        // The local state may lack a revocation. That is harmless for a write, whose token the
        // state machine checks again.
        let find_token = |state: &DirectorState| {
            state.check_token(Some(hash))?;
            state.find_token(&hash).cloned().ok_or(CommandError::UnknownToken)
        };
        let local_token = api.consensus.read_local(find_token);
        let is_state_current = local_token.is_err() || parts.method.is_safe();
        let token = match local_token {
            Err(_) => find_token(&api.driver.read_for_unknown_credential().await?),
            Ok(_) if is_state_current => api.consensus.read_linearizable(find_token).await?,
            token => token,
        };
        let token = token.map_err(convert_error)?;
        Ok(Self { token, secret, stored_hash: Some(hash), is_state_current })
    }

    fn require_relay_token(self, is_expected: bool) -> Result<Self, Problem> {
        if (self.token.role == Role::Relay) == is_expected {
            return Ok(self);
        }
        let expected = if is_expected { "a pool machine" } else { "the crew" };
        let detail =
            format!("the request needs a token of {expected}, not token={:?}", self.token.name);
        Err(Problem::new(403, "forbidden", detail))
    }

    pub fn require_role(&self, required_role: TokenRole) -> Result<(), Problem> {
        let (name, role) = (&self.token.name, get_token_role(&self.token.role));
        if role >= required_role {
            return Ok(());
        }
        let detail =
            format!("token={name:?} has role={role}, and the request needs role={required_role}");
        Err(Problem::new(403, "forbidden", detail))
    }

    pub fn may_access(&self, session: &str) -> bool {
        self.token.role.get_session().is_none_or(|own_session| own_session == session)
    }

    /// Returns the stored spelling of a session that the caller may access, or else `name`.
    pub async fn spell_session(&self, api: &ApiState, name: &str) -> Result<String, Problem> {
        validate_spelling_length("session", name).map_err(convert_error)?;
        if api.consensus.read_local(|state| state.find_session(name).is_some()) {
            return Ok(name.to_owned());
        }
        if let Some(own_session) = self.token.role.get_session() {
            return Ok(find_spelling(name, [own_session]).to_owned());
        }
        let state = self.read_state(api).await?;
        Ok(find_spelling(name, state.list_sessions().map(|session| &*session.name)).to_owned())
    }

    /// Returns a state that includes every write acknowledged before the request.
    pub async fn read_state(&self, api: &ApiState) -> Result<DirectorState, Problem> {
        api.driver.wait_for_clock().await?;
        if self.is_state_current {
            return Ok(api.consensus.read_local(DirectorState::clone));
        }
        self.confirm_token(api).await
    }

    /// Reads the state linearizably, and fails if the token has been revoked in it.
    pub async fn confirm_token(&self, api: &ApiState) -> Result<DirectorState, Problem> {
        let state = api.consensus.read_linearizable(DirectorState::clone).await?;
        state.check_token(self.stored_hash).map_err(convert_error)?;
        Ok(state)
    }
}

/// No `Caller` of the API of the crew has `Role::Relay`.
pub(super) fn get_token_role(role: &Role) -> TokenRole {
    match role {
        Role::Administrator => TokenRole::Administrator,
        Role::Crew { .. } => TokenRole::Crew,
        Role::Viewer { .. } | Role::Relay => TokenRole::Viewer,
    }
}

/// A caller with the role `administrator`.
pub(super) struct AdministratorAccess(pub Caller);

impl FromRequestParts<ApiState> for AdministratorAccess {
    type Rejection = Problem;

    async fn from_request_parts(parts: &mut Parts, api: &ApiState) -> Result<Self, Problem> {
        let caller = Caller::from_request_parts(parts, api).await?;
        caller.require_role(TokenRole::Administrator).map(|()| Self(caller))
    }
}

/// A pool machine.
pub(super) struct RelayAccess(pub Caller);

impl FromRequestParts<ApiState> for RelayAccess {
    type Rejection = Problem;

    async fn from_request_parts(parts: &mut Parts, api: &ApiState) -> Result<Self, Problem> {
        Caller::authenticate(parts, api).await?.require_relay_token(true).map(Self)
    }
}

/// A caller that may read the session named in the path.
pub(super) struct SessionAccess {
    pub caller: Caller,
    pub session: String,
}

impl FromRequestParts<ApiState> for SessionAccess {
    type Rejection = Problem;

    async fn from_request_parts(parts: &mut Parts, api: &ApiState) -> Result<Self, Problem> {
        let caller = Caller::from_request_parts(parts, api).await?;
        let ApiPath(SessionPath { session }) = ApiPath::from_request_parts(parts, api).await?;
        let session = caller.spell_session(api, &session).await?;
        if !caller.may_access(&session) {
            let detail =
                format!("token={:?} has no access to session={session:?}", caller.token.name);
            return Err(Problem::new(403, "forbidden", detail));
        }
        api.driver.wait_until_started().await?;
        Ok(Self { caller, session })
    }
}

impl SessionAccess {
    /// Reads the session linearizably.
    pub async fn read_session(&self, api: &ApiState) -> Result<Arc<Session>, Problem> {
        let session = self.caller.read_state(api).await?.find_session(&self.session).cloned();
        session.ok_or_else(|| convert_error(CommandError::not_found("session", &self.session)))
    }
}

/// A caller that may change the session named in the path.
pub(super) struct CrewAccess(pub SessionAccess);

impl FromRequestParts<ApiState> for CrewAccess {
    type Rejection = Problem;

    async fn from_request_parts(parts: &mut Parts, api: &ApiState) -> Result<Self, Problem> {
        let access = SessionAccess::from_request_parts(parts, api).await?;
        access.caller.require_role(TokenRole::Crew).map(|()| Self(access))
    }
}
