//! Sessions, invitations and tokens.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

use super::SessionHealth;
use crate::keys::Secret;

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct CreateSessionRequest {
    pub name: String,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct SessionSummary {
    pub name: String,
    pub manifest_version: u64,
    /// Advances with each change of the manifest, of a route, of an edit or of a host's state.
    pub revision: u64,
    pub host_count: usize,
    pub track_count: usize,
    pub subscription_count: usize,
    /// Present in the list of sessions.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub health: Option<SessionHealth>,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct SessionList {
    pub sessions: Vec<SessionSummary>,
    /// The role of the request's token.
    pub role: TokenRole,
    /// The name of that token, which is the `author` of its changes and edits.
    pub token_name: String,
    /// Where browsers reach the replicas. Only pages of these origins may call another one.
    pub console_origins: Vec<String>,
}

/// Invites a host of the manifest, and revokes its earlier invitation.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct InvitationRequest {
    pub host: String,
    /// The period in which the first join must occur; 7 days if absent.
    #[serde(default)]
    pub expires_in_seconds: Option<u64>,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct InvitationResponse {
    pub host: String,
    /// The value for `trackmesh host --invitation`. It cannot be retrieved again.
    pub invitation: Secret,
    pub expires_in_seconds: u64,
}

/// Each role includes the permissions of the roles before it.
#[derive(
    Clone,
    Copy,
    Debug,
    PartialEq,
    Eq,
    PartialOrd,
    Ord,
    Serialize,
    Deserialize,
    ToSchema,
    derive_more::Display,
)]
#[serde(rename_all = "snake_case")]
#[display(rename_all = "snake_case")]
pub enum TokenRole {
    /// Reads one session.
    Viewer,
    /// Changes and edits one session, and invites its hosts.
    Crew,
    /// Manages all sessions and tokens.
    Administrator,
}

/// A token without its secret.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct TokenDescription {
    /// Unique. The history lists it as the author of a change.
    pub name: String,
    pub role: TokenRole,
    /// Required for `crew` and `viewer`, and absent for `administrator`.
    #[serde(default)]
    pub session: Option<String>,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct TokenResponse {
    pub name: String,
    /// The bearer token. It cannot be retrieved again.
    pub token: Secret,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct TokenList {
    pub tokens: Vec<TokenDescription>,
}

/// What a restore or a detected rollback has suspended.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct RestoreStatus {
    /// While true, no edit is `accepted`.
    pub restore_unconfirmed: bool,
    pub suspended_tokens: Vec<String>,
    /// By session, the hosts whose invitations are suspended.
    pub suspended_hosts: BTreeMap<String, Vec<String>>,
}
