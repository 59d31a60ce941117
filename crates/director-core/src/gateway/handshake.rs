//! Authenticates a `Hello` and finds the incarnation that it joins or resumes.

use std::time::Duration;

use trackmesh_protocol::control::{
    CONTROL_VERSION, Checkpoint, Hello, HelloIntent, MAX_EXITED_PROCESSES, Rejection, RetainedState,
};
use trackmesh_protocol::ids::{HostId, Incarnation};
use trackmesh_protocol::time::SessionTimestamp;
use trackmesh_protocol::validation::{InvalidValue, validate_range};

use super::MAX_ADDRESSES_PER_HOST;
use crate::{
    Action, CommandError, DirectorState, HostCredentials, MemberChange, MemberUpdate, Session,
};

/// Bounds the error of the start that a replica derives from the age of a process.
const MAX_START_ERROR_US: u64 = 1_000_000;

/// Returns the value of `Hello::started_at`, which a first join lacks. Call it before [`prepare_hello`].
///
/// `connection_age` counts from before the replica accepted the connection. The host measured its
/// age after that, so a `Hello` that was delayed does not make the process look newer.
pub fn estimate_process_start(
    state: &DirectorState,
    hello: &Hello,
    timestamp: SessionTimestamp,
    connection_age: Duration,
) -> Option<SessionTimestamp> {
    if hello.started_at.is_some() || matches!(hello.intent, HelloIntent::Resume(_)) {
        return hello.started_at;
    }
    let (session, host) = authenticate_hello(state, hello, timestamp).ok()?;
    // The margin keeps the result below the start that this process states in a later join.
    let age_us = (connection_age.as_micros() as u64 + MAX_START_ERROR_US)
        .saturating_add(hello.process_age_us);
    let start_us = timestamp.0.saturating_sub(age_us);
    let is_superseded = |time_us| {
        let member = session.members.get(&host);
        member.is_some_and(|member| member.supersedes_process(Some(SessionTimestamp(time_us))))
    };
    // The session clock may lack the time for which the group was stopped.
    let has_group_restarted = session.members.get(&host).is_some_and(|member| {
        session.list_start_ids().iter().any(|(revision, _)| *revision > member.joined_revision)
    });
    let is_ambiguous = is_superseded(start_us)
        && (has_group_restarted || !is_superseded(start_us + 2 * MAX_START_ERROR_US));
    (!is_ambiguous).then_some(SessionTimestamp(start_us))
}

/// Returns the action to commit and apply before [`super::HostConnection::open`], if there is one.
///
/// A host exits on most rejections, and a replica that lags may lack a valid invitation. Send a
/// rejection only if `state` comes from a linearizable read, and `Unavailable` otherwise.
pub fn prepare_hello(
    state: &DirectorState,
    hello: &Hello,
    timestamp: SessionTimestamp,
) -> Result<Option<Action>, Rejection> {
    let (session, host) = match authenticate_hello(state, hello, timestamp) {
        Ok(authenticated) => authenticated,
        Err(rejection) => return examine_unknown_host(state, hello)?.map(Some).ok_or(rejection),
    };
    let (nonce, instance, addresses) = match hello.intent {
        HelloIntent::Join { nonce, instance, ref addresses } => (nonce, instance, addresses),
        HelloIntent::Resume(checkpoint) => {
            let has_conflicting_update = session.has_conflicting_update(&checkpoint);
            let is_behind = session.is_behind_host(host, &checkpoint, has_conflicting_update);
            if !is_behind {
                return Ok(None);
            }
            // A claim without a proof ends only the incarnation of the host that makes it.
            let checkpoint =
                find_proven_checkpoint(session, hello).ok_or(session.create_expiry_rejection())?;
            let session = session.id;
            return Ok(Some(Action::StartEpoch {
                session,
                host,
                checkpoint,
                has_conflicting_update,
            }));
        }
    };
    state.check_invitation(&hello.invitation.compute_hash())?;
    let exited_count = hello.process_history.exited_ids.len();
    validate_range("addresses.length", addresses.len(), 0..=MAX_ADDRESSES_PER_HOST)
        .and_then(|()| validate_range("exited_ids.length", exited_count, 0..=MAX_EXITED_PROCESSES))
        .map_err(|error| Rejection::Unauthorized(error.to_string()))?;
    let retained = hello.retained.as_ref().zip(find_proven_checkpoint(session, hello));
    // The join will be rejected, but shows that the process has ended its incarnation.
    if let Some((state, Checkpoint { incarnation: ended, .. })) = retained
        && let Some(member) = session.members.get(&host)
        && member.supersedes_process(hello.started_at)
        && session.awaits_exit(host, ended)
    {
        let change = MemberChange::Left(state.final_timestamps);
        let updates = vec![MemberUpdate { host, incarnation: ended, change }];
        return Ok(Some(Action::UpdateMembers { session: session.id, updates }));
    }
    Ok(Some(Action::Join {
        session: hello.session.clone(),
        credentials: derive_credentials(hello),
        nonce,
        instance: Some(instance),
        addresses: addresses.clone(),
        control_version: CONTROL_VERSION,
        started_at: hello.started_at,
        process_history: hello.process_history.clone(),
        retained: retained
            .map(|(state, checkpoint)| Box::new(RetainedState { checkpoint, ..state.clone() })),
    }))
}

/// Returns a time that the session clock has reached, if `hello` proves one. Make it a lower bound
/// of the replica's clock, which is behind it if all replicas have restarted with slow system clocks.
pub fn find_proven_timestamp(state: &DirectorState, hello: &Hello) -> Option<SessionTimestamp> {
    let checkpoint = find_proven_checkpoint(state.find_session(&hello.session)?, hello)?;
    Some(checkpoint.get_latest_timestamp())
}

fn find_checkpoint(hello: &Hello) -> Option<Checkpoint> {
    match hello.intent {
        HelloIntent::Join { .. } => Some(hello.retained.as_ref()?.checkpoint),
        HelloIntent::Resume(checkpoint) => Some(checkpoint),
    }
}

pub(super) fn examine_unknown_host(
    state: &DirectorState,
    hello: &Hello,
) -> Result<Option<Action>, Rejection> {
    let Some(checkpoint) = find_checkpoint(hello) else { return Ok(None) };
    state.examine_unknown_host(&derive_credentials(hello), checkpoint)
}

fn find_proven_checkpoint(session: &Session, hello: &Hello) -> Option<Checkpoint> {
    let checkpoint = find_checkpoint(hello)?;
    session.signer.derive_host_signer(&derive_credentials(hello)).verify_checkpoint(checkpoint)
}

pub(super) fn authenticate_hello<'a>(
    state: &'a DirectorState,
    hello: &Hello,
    timestamp: SessionTimestamp,
) -> Result<(&'a Session, HostId), Rejection> {
    // One message for both causes, so that it does not reveal which sessions exist.
    let reject = || {
        // The restore may have lost the invitation, and the host's media continues while it retries.
        if state.is_restore_unconfirmed() {
            return Rejection::Unavailable(CommandError::RestoreUnconfirmed.to_string());
        }
        let reason = "does not exist, or the invitation is unknown or was revoked";
        Rejection::Unauthorized(InvalidValue::new("session", &hello.session, reason).to_string())
    };
    let session = state.find_session(&hello.session).ok_or_else(reject)?;
    let first_use_at = find_proven_checkpoint(session, hello).is_none().then_some(timestamp);
    let host = session
        .authenticate_host(first_use_at, &derive_credentials(hello))
        .ok_or_else(reject)??;
    Ok((session, host))
}

pub(super) fn resolve_incarnation(
    session: &Session,
    host: HostId,
    intent: &HelloIntent,
) -> Result<Incarnation, Rejection> {
    match (intent, session.members.get(&host)) {
        (HelloIntent::Join { nonce, .. }, Some(member)) if member.join_nonces.contains(nonce) => {
            let current = member.peer.incarnation;
            let is_latest_join = member.join_nonces.last() == Some(nonce);
            if is_latest_join { Ok(current) } else { Err(Rejection::Fenced(current)) }
        }
        (HelloIntent::Resume(checkpoint), member) if session.is_of_earlier_epoch(checkpoint) => {
            let successor = member.filter(|member| member.status.is_joined());
            Err(successor.map_or(session.create_expiry_rejection(), |member| {
                Rejection::Fenced(member.peer.incarnation)
            }))
        }
        (HelloIntent::Resume(checkpoint), _)
            if !session.is_behind_host(
                host,
                checkpoint,
                session.has_conflicting_update(checkpoint),
            ) =>
        {
            Ok(checkpoint.incarnation)
        }
        _ => {
            Err(Rejection::Unavailable(format!("revision={} is behind the host", session.revision)))
        }
    }
}

fn derive_credentials(hello: &Hello) -> HostCredentials {
    HostCredentials {
        invitation_hash: hello.invitation.compute_hash(),
        public_key: hello.public_key,
        key_proof_hash: hello.key_proof.compute_hash(),
    }
}
