//! The replicated state machine.
//!
//! All collections are persistent or behind an `Arc`, so a clone takes constant time and a reader
//! or snapshot that holds one does not delay later commands.

mod bounded_log;
mod changes;
mod earlier_processes;
mod edit_store;
mod edits;
mod ended_keys;
mod ended_sessions;
mod epoch;
mod fences;
mod idempotency;
mod incident_log;
mod latest_backup;
mod membership;
mod migration;
mod monitors;
mod other_releases;
mod packed_operations;
mod pool;
#[cfg(test)]
mod request_tests;
mod restore;
mod retained_edits;
mod retained_off_air;
mod session;
#[cfg(test)]
mod tests;
mod token;

use std::sync::Arc;

use imbl::OrdMap;
use serde::{Deserialize, Serialize};
use trackmesh_protocol::control::{Rejection, RetainedState};
use trackmesh_protocol::keys::SecretHash;
use trackmesh_protocol::name::{fold_name, validate_visible_name};
use trackmesh_protocol::time::SessionTimestamp;
use trackmesh_protocol::validation::{validate_name, validate_range};

pub use self::bounded_log::BoundedLog;
pub(crate) use self::changes::validate_growth;
pub use self::edit_store::{EditRecord, EditStore};
pub use self::ended_sessions::EndedSession;
use self::idempotency::RequestKey;
pub use self::incident_log::{IncidentLog, IncidentRecord, IncidentReport};
pub use self::membership::{Member, MemberStatus, Uplink};
pub(crate) use self::migration::Quirk;
pub use self::packed_operations::PackedOperations;
pub use self::pool::{PoolChange, PoolRelay};
pub use self::session::{Audience, ChangeRecord, LoggedUpdate, Session, SessionId};
pub use self::token::{CrewToken, Role};
use crate::command::{Action, Command, CommandError, CommandResult, Response};
use crate::{CheckpointSigner, RulesVersion};

const MAX_SESSIONS: usize = 10_000;
const MAX_TOKENS: usize = 100_000;

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct DirectorState {
    /// The greatest version of any command, so that an older release refuses the snapshot.
    #[serde(default)]
    rules_version: RulesVersion,
    /// Release 0.1.3 ignores `rules_version`. The new name makes it stop instead of diverging.
    #[serde(rename = "versioned_sessions", alias = "sessions")]
    sessions: OrdMap<SessionId, Arc<Session>>,
    session_ids: OrdMap<Arc<str>, SessionId>,
    next_session_id: SessionId,
    tokens: OrdMap<SecretHash, CrewToken>,
    /// The nonce of each `Action::ApplyOnce`.
    idempotency: idempotency::IdempotencyTable<[u64; 2]>,
    #[serde(default)]
    detached_keys: idempotency::DetachedKeys,
    #[serde(default)]
    ended_keys: ended_keys::EndedKeys,
    /// The refusals of requests for sessions that did not exist.
    #[serde(default)]
    missing_session_keys: idempotency::IdempotencyTable,
    #[serde(default)]
    detached_processes: earlier_processes::DetachedProcesses,
    #[serde(default)]
    detached_fenced_names: migration::DetachedFencedNames,
    /// `RecoveryState::latest_backup` of each session that a restore has lost, by folded name.
    #[serde(default)]
    detached_latest_backup: OrdMap<String, OrdMap<String, RetainedState>>,
    clock_floor: SessionTimestamp,
    #[serde(default)]
    signer: CheckpointSigner,
    /// Whether this state comes from a backup, and its group has not started yet.
    #[serde(default)]
    is_restored: bool,
    #[serde(default)]
    suspension: restore::Suspension,
}

/// A response, and the session that the command concerned.
type Outcome = Result<(Response, Option<SessionId>), CommandError>;

impl DirectorState {
    pub fn get_session(&self, id: SessionId) -> Option<&Arc<Session>> {
        self.sessions.get(&id)
    }

    pub fn find_session(&self, name: &str) -> Option<&Arc<Session>> {
        self.get_session(*self.session_ids.get(name)?)
    }

    /// Lists the sessions in order of name.
    pub fn list_sessions(&self) -> impl Iterator<Item = &Arc<Session>> {
        self.session_ids.values().map(|id| &self.sessions[id])
    }

    pub fn find_token(&self, hash: &SecretHash) -> Option<&CrewToken> {
        self.tokens.get(hash)
    }

    pub fn list_tokens(&self) -> impl Iterator<Item = &CrewToken> {
        self.tokens.values()
    }

    /// Returns the greatest timestamp of any command. No replica's session clock is behind it.
    pub fn get_clock_floor(&self) -> SessionTimestamp {
        self.clock_floor
    }

    /// Returns the result and the session that the command created, changed or ended.
    /// An error changes nothing but the clock floor, the rules version and an idempotency key.
    pub fn apply_command(&mut self, command: &Command) -> (CommandResult, Option<SessionId>) {
        self.record_group_start(command);
        self.clock_floor = self.clock_floor.max(command.timestamp);
        self.migrate_state(command.rules_version);
        match self.apply_action(self.clock_floor, command) {
            Ok((response, session)) => (Ok(response), session),
            Err(error) => (Err(error), None),
        }
    }

    /// Fails if `token_hash` is present and belongs to no stored token, or to a suspended one.
    pub fn check_token(&self, token_hash: Option<SecretHash>) -> Result<(), CommandError> {
        match token_hash {
            Some(hash) if self.find_token(&hash).is_none() => Err(CommandError::UnknownToken),
            Some(hash) if self.is_suspended(&hash) => Err(CommandError::RestoreUnconfirmed),
            _ => Ok(()),
        }
    }

    fn apply_action(&mut self, now: SessionTimestamp, command: &Command) -> Outcome {
        self.check_token(command.token_hash)?;
        match &command.action {
            Action::CreateSession { session } => {
                let names = self.session_ids.keys().map(|name| &**name);
                validate_new_name(command, "session", session, names)?;
                self.create_session(now, session)
            }
            Action::EndSession { session } => self.end_session(command, session),
            Action::CreateToken { hash, token } => {
                let names = self.list_tokens().map(|token| &*token.name);
                validate_new_name(command, "token", &token.name, names)?;
                self.create_token(*hash, token)
            }
            Action::RevokeToken { name } => self.revoke_token(command, name, false),
            Action::RevokeRelay { name } => self.revoke_token(command, name, true),
            Action::UpdatePool { session, changes } => self.update_pool(command, *session, changes),
            Action::CreateInvitation { session, host, hash, expires_at } => {
                self.update_session(command, self.resolve_session(session)?, |session| {
                    let host = session.spell_name(Session::spell_host, host);
                    session.create_invitation(&host, *hash, *expires_at, command.token_hash)
                })
            }
            Action::RevokeInvitation { session, host } => {
                self.update_session(command, self.resolve_session(session)?, |session| {
                    session.revoke_invitation(&session.spell_name(Session::spell_host, host))
                })
            }
            Action::ConfirmStopped { session, host, revision } => {
                self.update_session(command, self.resolve_session(session)?, |session| {
                    let host = session.spell_name(Session::spell_host, host);
                    session.confirm_stopped_processes(&host, *revision)
                })
            }
            Action::ApplyOnce { idempotency_key, request_hash, nonce, action } => {
                let key = RequestKey::new(idempotency_key, request_hash)?;
                self.apply_action_once(command, &key, *nonce, action)
            }
            Action::ChangeManifest { request, operations, expected_version } => self
                .apply_request_once(command, request, &(operations, expected_version), |session| {
                    session.save_change(request, operations, *expected_version)
                }),
            Action::SubmitEdit { request, track, target, operation, publisher_clock_lead_us } => {
                self.apply_request_once(command, request, &(track, target, operation), |session| {
                    let now_us =
                        command.timestamp.0.saturating_add_signed(*publisher_clock_lead_us);
                    let target = (*target, SessionTimestamp(now_us));
                    let track = session.spell_name(Session::spell_track, track);
                    session.submit_edit(&request.author, &track, target, *operation)
                })
            }
            Action::Join {
                session,
                credentials,
                nonce,
                instance,
                addresses,
                retained,
                started_at,
                process_history,
                control_version,
            } => {
                let id = self.resolve_session(session).map_err(|_| Rejection::Removed)?;
                if let Some(outcome) =
                    self.suspend_join(command, id, credentials, retained.as_deref())
                {
                    return outcome;
                }
                self.update_session(command, id, |session| {
                    session.join_host(
                        credentials,
                        *nonce,
                        (*instance, process_history, *control_version),
                        addresses,
                        retained.as_deref(),
                        *started_at,
                    )
                })
            }
            Action::ReportRelease { session, invitation_hash, release, control_version } => self
                .update_session(command, *session, |session| {
                    session.record_other_release(*invitation_hash, release, *control_version)
                }),
            Action::StartGroup { start_id, signer } => {
                self.start_group(command.rules_version, *start_id, *signer);
                Ok((Response::Done, None))
            }
            Action::StartEpoch { session, host, checkpoint, has_conflicting_update } => {
                self.record_rollback(command, *session, *host, checkpoint, *has_conflicting_update)
            }
            Action::ReportLostCommand { timestamp } => {
                if self.is_unreported_loss(*timestamp) {
                    self.suspend_credentials();
                }
                Ok((Response::Done, None))
            }
            Action::ConfirmRestore => {
                self.confirm_restore();
                Ok((Response::Done, None))
            }
            Action::UpdateMembers { session, updates }
                if !command.rules_version.has_quirk(Quirk::ForgottenDeletedSessions)
                    && !self.sessions.contains_key(session) =>
            {
                self.record_earlier_exits(command, *session, updates)
            }
            Action::UpdateMembers { session, updates } => {
                self.update_session(command, *session, |session| {
                    updates.iter().for_each(|update| session.update_member(update));
                    Ok(Response::Done)
                })
            }
            Action::CommitPlan { session, delta, uplinks } => {
                self.update_session(command, *session, |session| {
                    session.commit_plan(delta, uplinks)
                })
            }
            Action::SaveIncidents { session, reports } => {
                self.update_session(command, *session, |session| {
                    session.save_incidents(reports);
                    Ok(Response::Done)
                })
            }
            Action::SettleEdit { session, edit, verdict, witnesses } => {
                self.update_session(command, *session, |session| {
                    session.settle_edit(*edit, *verdict, witnesses);
                    Ok(Response::Done)
                })
            }
        }
    }

    fn resolve_session(&self, name: &str) -> Result<SessionId, CommandError> {
        self.session_ids.get(name).copied().ok_or_else(|| CommandError::not_found("session", name))
    }

    /// Runs `update` on a copy of the session, and keeps the copy only on success.
    fn update_session(
        &mut self,
        command: &Command,
        id: SessionId,
        update: impl FnOnce(&mut Session) -> CommandResult,
    ) -> Outcome {
        let current =
            self.get_session(id).ok_or_else(|| CommandError::not_found("session_id", id))?;
        let mut session = Session::clone(current);
        session.updated_at = self.clock_floor;
        session.rules_version = command.rules_version;
        session.prepare_fences();
        let response = update(&mut session)?;
        session.log_transitions(current);
        self.sessions.insert(id, Arc::new(session));
        Ok((response, Some(id)))
    }

    fn create_session(&mut self, now: SessionTimestamp, name: &str) -> Outcome {
        validate_name("session", name)?;
        if self.session_ids.contains_key(name) {
            return Err(CommandError::already_exists("session", name));
        }
        validate_range("session_count", self.sessions.len() + 1, 1..=MAX_SESSIONS)?;
        let id = self.next_session_id;
        self.next_session_id.0 += 1;
        let mut session = Session {
            id,
            name: name.into(),
            created_at: now,
            updated_at: now,
            signer: self.signer,
            is_restore_unconfirmed: self.is_restore_unconfirmed(),
            earlier_processes: self.take_detached_processes(name),
            ..Session::default()
        };
        session.recovery.fenced_names = self.detached_fenced_names.remove(&fold_name(name));
        session.recovery.latest_backup =
            self.detached_latest_backup.remove(&fold_name(name)).unwrap_or_default();
        self.session_ids.insert(session.name.clone(), id);
        self.sessions.insert(id, Arc::new(session));
        Ok((Response::Done, Some(id)))
    }

    fn end_session(&mut self, command: &Command, name: &str) -> Outcome {
        let id = self.resolve_session(name)?;
        self.detach_keys(command.rules_version, id);
        if !command.rules_version.has_quirk(Quirk::ForgottenDeletedSessions) {
            self.detach_processes(id);
        }
        self.record_ended_session(id);
        self.session_ids.remove(name);
        self.sessions.remove(&id);
        self.remove_tokens(|token| token.role.get_session() == Some(name));
        self.announce_token_revocation(command);
        Ok((Response::Done, Some(id)))
    }

    fn create_token(&mut self, hash: SecretHash, token: &CrewToken) -> Outcome {
        validate_name("name", &token.name)?;
        if let Some(session) = token.role.get_session() {
            self.resolve_session(session)?;
        }
        if self.list_tokens().any(|other| other.name == token.name) {
            return Err(CommandError::already_exists("token", &token.name));
        }
        validate_range("token_count", self.tokens.len() + 1, 1..=MAX_TOKENS)?;
        self.tokens.insert(hash, token.clone());
        Ok((Response::Done, None))
    }

    fn revoke_token(&mut self, command: &Command, name: &str, is_relay: bool) -> Outcome {
        let is_selected =
            |token: &CrewToken| token.name == name && (token.role == Role::Relay) == is_relay;
        if self.remove_tokens(is_selected) == 0 {
            return Err(CommandError::not_found(if is_relay { "relay" } else { "token" }, name));
        }
        self.announce_token_revocation(command);
        self.remove_revoked_relays(command);
        self.remove_revoked_monitors(command);
        Ok((Response::Done, None))
    }

    /// Returns the number of removed tokens.
    fn remove_tokens(&mut self, predicate: impl Fn(&CrewToken) -> bool) -> usize {
        let tokens = self.tokens.iter().filter(|(_, token)| predicate(token));
        let hashes = Vec::from_iter(tokens.map(|(hash, _)| *hash));
        hashes.iter().filter_map(|hash| self.tokens.remove(hash)).count()
    }
}

/// Fails if `name` is invisible, or looks like one of `existing_names`.
fn validate_new_name<'a>(
    command: &Command,
    parameter: &str,
    name: &str,
    mut existing_names: impl Iterator<Item = &'a str>,
) -> Result<(), CommandError> {
    if command.rules_version.has_quirk(Quirk::UncheckedRequests) {
        return Ok(());
    }
    validate_visible_name(parameter, name)?;
    let folded_name = fold_name(name);
    match existing_names.find(|other| fold_name(other) == folded_name) {
        Some(other) => Err(CommandError::already_exists(parameter, other)),
        None => Ok(()),
    }
}
