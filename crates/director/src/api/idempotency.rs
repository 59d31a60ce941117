//! The `Idempotency-Key` header, which every write accepts.

use axum::extract::FromRequestParts;
use axum::http::request::Parts;
use ring::hmac;
use serde::Serialize;
use trackmesh_director_core::{Action, CrewRequest, Response};
use trackmesh_protocol::api::{IDEMPOTENCY_KEY_HEADER, Problem};
use trackmesh_protocol::codec::encode_wire;
use trackmesh_protocol::keys::Secret;
use trackmesh_protocol::validation::InvalidValue;
use trackmesh_support::generate_secret;
use utoipa::IntoParams;

use super::ApiState;
use super::access::{Caller, SessionAccess};
use super::problem::convert_error;

#[derive(IntoParams)]
#[into_params(parameter_in = Header, names("Idempotency-Key"))]
pub(super) struct IdempotencyKey(
    /// A repeated request with the same key has no further effect and returns the first result.
    Option<String>,
);

impl<S: Sync> FromRequestParts<S> for IdempotencyKey {
    type Rejection = Problem;

    async fn from_request_parts(parts: &mut Parts, _: &S) -> Result<Self, Problem> {
        let Some(value) = parts.headers.get(IDEMPOTENCY_KEY_HEADER) else { return Ok(Self(None)) };
        let key = str::from_utf8(value.as_bytes()).map_err(|_| {
            convert_error(InvalidValue::new("idempotency_key", value, "must be UTF-8"))
        })?;
        Ok(Self(Some(key.to_owned())))
    }
}

impl IdempotencyKey {
    /// Returns the parameters of a change or an edit, whose keys the session stores.
    pub fn into_crew_request(self, access: SessionAccess) -> CrewRequest {
        CrewRequest {
            session: access.session,
            author: access.caller.token.name,
            idempotency_key: self.0,
            ..CrewRequest::default()
        }
    }

    /// Commits an action on a session, token or invitation once per key.
    pub async fn submit_action(
        self,
        api: &ApiState,
        caller: &Caller,
        action: Action,
    ) -> Result<(), Problem> {
        self.submit_spelled_action(api, caller, &action, action.clone()).await
    }

    /// Commits `action`, which is `request` with stored spellings. Those may differ between
    /// attempts, so the key is bound to `request`.
    pub async fn submit_spelled_action(
        self,
        api: &ApiState,
        caller: &Caller,
        request: &Action,
        action: Action,
    ) -> Result<(), Problem> {
        self.issue_secret(api, caller, request, |_| action).await.map(drop)
    }

    /// Commits the action that `build_action` builds around a new secret, and returns the secret.
    ///
    /// Directors store only hashes, yet a repeated `request` must return the same secret. It is
    /// therefore derived from the caller's token and a random nonce that is stored with the key.
    pub async fn issue_secret(
        self,
        api: &ApiState,
        caller: &Caller,
        request: &(impl Serialize + Sync),
        build_action: impl FnOnce(&Secret) -> Action,
    ) -> Result<Secret, Problem> {
        let Some(idempotency_key) = self.0 else {
            let secret = generate_secret();
            api.driver.submit_with_token(build_action(&secret), caller.stored_hash).await?;
            return Ok(secret);
        };
        let nonce: [u64; 2] = rand::random();
        let action = Action::ApplyOnce {
            idempotency_key,
            request_hash: derive_secret(caller, request).compute_hash(),
            nonce,
            action: Box::new(build_action(&derive_secret(caller, &nonce))),
        };
        match api.driver.submit_with_token(action, caller.stored_hash).await? {
            Response::AppliedOnce { nonce } => Ok(derive_secret(caller, &nonce)),
            response => unreachable!("ApplyOnce returned response={response:?}"),
        }
    }
}

pub(super) fn derive_secret(caller: &Caller, input: &impl Serialize) -> Secret {
    let key = hmac::Key::new(hmac::HMAC_SHA256, caller.secret.0.as_bytes());
    Secret(hex::encode(hmac::sign(&key, &encode_wire(input))))
}
