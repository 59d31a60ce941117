//! Distrusts a state that has lost commands, until an administrator has confirmed it.
//!
//! The lost commands may have revoked any credential and admitted any process, and only a person can
//! know. Until then the earlier credentials are suspended and no edit is `accepted`. Hosts are told
//! that the replica is unavailable, so their media continues. See `journal/restore-confirmation.md`.

use std::sync::Arc;

use imbl::OrdSet;
use serde::{Deserialize, Serialize};
use trackmesh_protocol::control::{Checkpoint, Rejection, RetainedState, SessionUpdate};
use trackmesh_protocol::ids::HostId;
use trackmesh_protocol::keys::SecretHash;
use trackmesh_protocol::time::SessionTimestamp;

use super::{Audience, CrewToken, DirectorState, Outcome, Quirk, Session, SessionId};
use crate::{Action, Command, CommandError, HostCredentials, Response, RulesVersion};

const MAX_START_GAPS: usize = 16;

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(super) struct Suspension {
    /// The tokens and invitations that await the confirmation; `None` if none is due.
    hashes: Option<OrdSet<SecretHash>>,
    /// The latest suspension or confirmation, which covers each loss before this time.
    changed_at: SessionTimestamp,
    /// For the latest starts of the group, the time of the previous command and that of the start.
    /// A command between the two was lost in a rollback of every disk.
    #[serde(default)]
    start_gaps: Vec<(SessionTimestamp, SessionTimestamp)>,
}

impl DirectorState {
    /// Prepares the state of a backup for a new group, whose start begins an epoch of each session.
    pub fn mark_restored(&mut self) {
        self.is_restored = true;
        self.migrate_state(RulesVersion::CURRENT);
    }

    pub fn is_restore_unconfirmed(&self) -> bool {
        self.suspension.hashes.is_some()
    }

    pub(crate) fn is_suspended(&self, hash: &SecretHash) -> bool {
        self.suspension.hashes.as_ref().is_some_and(|hashes| hashes.contains(hash))
    }

    pub fn list_suspended_tokens(&self) -> impl Iterator<Item = &CrewToken> {
        self.tokens.iter().filter(|(hash, _)| self.is_suspended(hash)).map(|(_, token)| token)
    }

    /// Lists the names of the hosts of `session` whose invitations are suspended.
    pub fn list_suspended_hosts(&self, session: &Session) -> Vec<String> {
        let invitations = (session.invitations.iter()).filter(|(id, it)| {
            self.is_suspended(&it.hash) && !session.pool_relays.contains_key(*id)
        });
        invitations.map(|(host, _)| session.manifest.hosts[host].name.clone()).collect()
    }

    /// Fails if the host with `invitation_hash` must wait for the confirmation.
    pub(crate) fn check_invitation(&self, invitation_hash: &SecretHash) -> Result<(), Rejection> {
        if self.is_suspended(invitation_hash) { Err(create_suspension_rejection()) } else { Ok(()) }
    }

    pub(crate) fn suspend_credentials(&mut self) {
        let invitations = self.sessions.values().flat_map(|session| session.invitations.values());
        let hashes =
            invitations.map(|invitation| invitation.hash).chain(self.tokens.keys().copied());
        self.set_suspended_hashes(Some(hashes.collect()));
    }

    pub(super) fn confirm_restore(&mut self) {
        if self.is_restore_unconfirmed() {
            self.set_suspended_hashes(None);
        }
    }

    fn set_suspended_hashes(&mut self, hashes: Option<OrdSet<SecretHash>>) {
        for id in Vec::from_iter(self.sessions.keys().copied()) {
            let session = Arc::make_mut(&mut self.sessions[&id]);
            session.is_restore_unconfirmed = hashes.is_some();
            let invitations = Arc::make_mut(&mut session.invitations);
            for host in Vec::from_iter(invitations.keys().copied()) {
                invitations.entry(host).and_modify(|it| it.is_suspended = hashes.is_some());
            }
        }
        (self.suspension.hashes, self.suspension.changed_at) = (hashes, self.clock_floor);
    }

    /// Changes with each suspension and confirmation, which concern every session.
    pub fn get_suspension_status(&self) -> (bool, SessionTimestamp) {
        (self.is_restore_unconfirmed(), self.suspension.changed_at)
    }

    /// Call it before `command` advances the clock floor.
    pub(super) fn record_group_start(&mut self, command: &Command) {
        if matches!(command.action, Action::StartGroup { .. })
            && !command.rules_version.has_quirk(Quirk::UnrecordedGroupStart)
        {
            let gaps = &mut self.suspension.start_gaps;
            gaps.push((self.clock_floor, self.clock_floor.max(command.timestamp)));
            gaps.drain(..gaps.len().saturating_sub(MAX_START_GAPS));
        }
    }

    /// Returns the time of the latest start of the group, if it has a valid token, whose revocation
    /// a host could still reveal.
    pub fn find_unchecked_start(&self) -> Option<SessionTimestamp> {
        let (_, started_at) = self.suspension.start_gaps.last()?;
        self.tokens.keys().any(|hash| !self.is_suspended(hash)).then_some(*started_at)
    }

    fn is_in_start_gap(&self, timestamp: SessionTimestamp) -> bool {
        self.suspension.start_gaps.iter().any(|(start, end)| *start < timestamp && timestamp < *end)
    }

    /// Returns whether a command with `timestamp` was lost, and no suspension has covered that.
    pub(super) fn is_unreported_loss(&self, timestamp: SessionTimestamp) -> bool {
        self.is_in_start_gap(timestamp) && timestamp >= self.suspension.changed_at
    }

    /// Examines the `checkpoint` of a host with unknown `credentials`, whose invitation a rollback may
    /// have lost. Fails while that host can keep its media, until the confirmation.
    pub(crate) fn examine_unknown_host(
        &self,
        credentials: &HostCredentials,
        checkpoint: Checkpoint,
    ) -> Result<Option<Action>, Rejection> {
        let proven = self.signer.derive_host_signer(credentials).verify_checkpoint(checkpoint);
        match proven.map(|checkpoint| checkpoint.timestamp) {
            Some(timestamp) if self.is_unreported_loss(timestamp) => {
                Ok(Some(Action::ReportLostCommand { timestamp }))
            }
            Some(timestamp) if self.is_in_start_gap(timestamp) && self.is_restore_unconfirmed() => {
                Err(create_suspension_rejection())
            }
            _ => Ok(None),
        }
    }

    /// Lists the sessions with a host that could reveal the loss of an update.
    pub fn list_witness_sessions(&self) -> impl Iterator<Item = SessionId> {
        let sessions = self.sessions.values();
        (sessions.filter(|session| session.members.values().any(|it| it.status.is_joined())))
            .map(|session| session.id)
    }

    /// Call it for each action for which [`crate::Action::revokes_tokens`] holds.
    pub(super) fn announce_token_revocation(&mut self, command: &Command) {
        if command.rules_version.has_quirk(Quirk::UnwitnessedRevocations) {
            return;
        }
        for id in Vec::from_iter(self.list_witness_sessions()) {
            let outcome = self.update_session(command, id, |session| {
                session.announce_revocation();
                Ok(Response::Done)
            });
            outcome.expect("the session exists");
        }
    }

    /// Starts an epoch if `host` has applied an update that the session `id` has lost. All sessions
    /// share the log, so that suspends the whole group, unless an earlier suspension covers the loss.
    pub(super) fn record_rollback(
        &mut self,
        command: &Command,
        id: SessionId,
        host: HostId,
        checkpoint: &Checkpoint,
        has_conflicting_update: bool,
    ) -> Outcome {
        let mut has_lost_update = false;
        let outcome = self.update_session(command, id, |session| {
            has_lost_update = session.is_behind_host(host, checkpoint, has_conflicting_update);
            if has_lost_update {
                session.start_epoch_after(checkpoint);
            }
            Ok(Response::Done)
        });
        if has_lost_update
            && checkpoint.timestamp >= self.suspension.changed_at
            && !command.rules_version.has_quirk(Quirk::AssumedProcesses)
        {
            self.suspend_credentials();
        }
        outcome
    }

    /// Returns the outcome of a join whose invitation is suspended, also by its own evidence.
    pub(super) fn suspend_join(
        &mut self,
        command: &Command,
        id: SessionId,
        credentials: &HostCredentials,
        retained: Option<&RetainedState>,
    ) -> Option<Outcome> {
        if let Some(RetainedState { checkpoint, .. }) = retained
            && !command.rules_version.has_quirk(Quirk::AssumedProcesses)
            && let Some(Ok(host)) = self.sessions[&id].authenticate_host(None, credentials)
            && self.sessions[&id].is_behind_host(host, checkpoint, false)
        {
            let outcome = self.record_rollback(command, id, host, checkpoint, false);
            return self.is_suspended(&credentials.invitation_hash).then_some(outcome);
        }
        let rejection = self.check_invitation(&credentials.invitation_hash).err()?;
        Some(Err(CommandError::JoinRejected(rejection)))
    }
}

impl Session {
    /// Fails while `host` must wait for the confirmation, also on a connection that it already has.
    pub(crate) fn check_suspension(&self, host: HostId) -> Result<(), Rejection> {
        let is_suspended = self.is_restore_unconfirmed
            && self.invitations.get(&host).is_some_and(|invitation| invitation.is_suspended);
        if is_suspended { Err(create_suspension_rejection()) } else { Ok(()) }
    }

    /// Sends all hosts an empty update, so that each can reveal a rollback to an earlier state.
    pub(super) fn announce_revocation(&mut self) {
        if !self.has_quirk(Quirk::UnwitnessedRevocations) {
            self.log_update(Audience::All, SessionUpdate::EditsChanged(Vec::new()));
        }
    }

    /// Returns the rejection of an incarnation that an epoch has ended. `Expired` would stop the media
    /// of a host that cannot join again yet.
    pub(crate) fn create_expiry_rejection(&self) -> Rejection {
        if self.is_restore_unconfirmed { create_suspension_rejection() } else { Rejection::Expired }
    }
}

fn create_suspension_rejection() -> Rejection {
    Rejection::Unavailable(CommandError::RestoreUnconfirmed.to_string())
}
