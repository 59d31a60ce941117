//! Limits what one session or host adds to the work that all sessions share.

use std::collections::BTreeMap;
use std::time::Duration;

use trackmesh_protocol::control::Rejection;
use trackmesh_protocol::keys::SecretHash;
use trackmesh_protocol::manifest::Manifest;
use trackmesh_protocol::time::{MonotonicTime, SessionTimestamp};

use crate::{Action, CommandError, DirectorState, Session, SessionId};

pub(crate) const REQUESTS_PER_SECOND: u32 = 200;
const BURST_REQUESTS: u32 = 2000;
/// A change counts as one more request for each such number of operations.
const OPERATIONS_PER_REQUEST: usize = 25;
const JOINS_PER_SECOND: u32 = 1;
const BURST_JOINS: u32 = 20;

/// The generic cell rate algorithm: `RATE` units a second, after a burst of `BURST` units.
#[derive(Clone, Copy, Debug)]
pub struct RateLimit<const RATE: u32, const BURST: u32> {
    /// The time at which the whole burst is available again.
    replenished_at: MonotonicTime,
}

impl<const RATE: u32, const BURST: u32> Default for RateLimit<RATE, BURST> {
    fn default() -> Self {
        Self { replenished_at: MonotonicTime::MIN }
    }
}

impl<const RATE: u32, const BURST: u32> RateLimit<RATE, BURST> {
    const INTERVAL: Duration = Duration::from_micros(1_000_000 / RATE as u64);

    /// Returns the time from which one more unit is within the limit.
    pub fn get_available_time(&self) -> MonotonicTime {
        self.replenished_at - Self::INTERVAL * (BURST - 1)
    }

    /// May exceed the limit, which postpones `get_available_time` accordingly.
    pub fn consume_units(&mut self, now: MonotonicTime, unit_count: usize) {
        self.replenished_at = now.max(self.replenished_at) + Self::INTERVAL * unit_count as u32;
    }

    /// Returns false, and consumes nothing, if no unit is available.
    pub(crate) fn try_consume_units(&mut self, now: MonotonicTime, unit_count: usize) -> bool {
        let is_available = self.get_available_time() <= now;
        if is_available {
            self.consume_units(now, unit_count);
        }
        is_available
    }
}

/// The limit on the changes and edits of one session, on the session clock.
#[derive(Clone, Copy, Debug, Default)]
pub(crate) struct RequestLimit(RateLimit<REQUESTS_PER_SECOND, BURST_REQUESTS>);

impl RequestLimit {
    /// `cost` is in operations. No single request exhausts the burst.
    pub fn record_request(&mut self, now: SessionTimestamp, cost: usize) {
        let request_count = (1 + cost / OPERATIONS_PER_REQUEST).min(BURST_REQUESTS as usize / 2);
        self.0.consume_units(convert_timestamp(now), request_count);
    }

    pub fn is_exceeded(&self, now: SessionTimestamp) -> bool {
        self.0.get_available_time() > convert_timestamp(now)
    }
}

/// The session clock never decreases.
pub(crate) fn convert_timestamp(timestamp: SessionTimestamp) -> MonotonicTime {
    MonotonicTime(timestamp.0 as i64)
}

#[derive(Debug, Default)]
struct SessionLimits {
    /// Counts what this replica submits, invalid requests included. `Session::saved_requests`
    /// counts what all replicas have saved.
    submitted_requests: RequestLimit,
    /// Separate, so that a flood of changes delays no revocation.
    invitations: RequestLimit,
    /// By invitation, so that a host in a restart loop locks out no other.
    joins: BTreeMap<SecretHash, RateLimit<JOINS_PER_SECOND, BURST_JOINS>>,
}

/// One replica's limits on the actions that it submits to the log.
#[derive(Debug, Default)]
pub struct RateLimiter {
    sessions: BTreeMap<SessionId, SessionLimits>,
}

impl RateLimiter {
    /// Admits all actions other than changes, edits, invitations and joins, and each valid `blank`,
    /// `mute` and `clear`. A join must be authenticated.
    ///
    /// A refusal before the log cannot be the outcome of an idempotency key, because another
    /// replica may admit the same request. So the only refusal here is one that clients retry.
    pub fn admit_action(
        &mut self,
        now: SessionTimestamp,
        state: &DirectorState,
        action: &Action,
    ) -> Result<(), CommandError> {
        let name = match action {
            Action::ChangeManifest { request, .. } | Action::SubmitEdit { request, .. } => {
                &request.session
            }
            Action::Join { session, .. }
            | Action::CreateInvitation { session, .. }
            | Action::RevokeInvitation { session, .. }
            | Action::ConfirmStopped { session, .. } => session,
            Action::ReportRelease { session, invitation_hash, .. } => {
                let limits = self.sessions.entry(*session).or_default();
                return limits.admit_join(convert_timestamp(now), *invitation_hash);
            }
            Action::ApplyOnce { action, .. } => return self.admit_action(now, state, action),
            _ => return Ok(()),
        };
        let Some(session) = state.find_session(name) else { return Ok(()) };
        let limits = self.sessions.entry(session.id).or_default();
        let cost = match action {
            Action::Join { credentials, .. } => {
                return limits.admit_join(convert_timestamp(now), credentials.invitation_hash);
            }
            Action::CreateInvitation { .. }
            | Action::RevokeInvitation { .. }
            | Action::ConfirmStopped { .. } => {
                return limits.admit_invitation(now, session);
            }
            Action::ChangeManifest { operations, .. } => {
                session.manifest.estimate_change_cost(operations)
                    + Manifest::estimate_added_scan_cost(operations)
            }
            Action::SubmitEdit { track, operation, .. }
                if session.is_exempt_edit(track, operation) =>
            {
                return Ok(());
            }
            _ => 0,
        };
        limits.check_request(now, session)?;
        limits.submitted_requests.record_request(now, cost);
        Ok(())
    }

    /// Fails if `admit_action` would refuse any change or edit of `session`. Consumes nothing.
    pub fn check_request(
        &self,
        now: SessionTimestamp,
        state: &DirectorState,
        session: &str,
    ) -> Result<(), CommandError> {
        let Some(session) = state.find_session(session) else { return Ok(()) };
        self.sessions
            .get(&session.id)
            .unwrap_or(&SessionLimits::default())
            .check_request(now, session)
    }

    pub fn remove_session(&mut self, session: SessionId) {
        self.sessions.remove(&session);
    }
}

fn create_refusal(session: &Session) -> CommandError {
    CommandError::RateLimited {
        session: session.name.to_string(),
        limit_per_second: REQUESTS_PER_SECOND,
    }
}

impl SessionLimits {
    fn check_request(&self, now: SessionTimestamp, session: &Session) -> Result<(), CommandError> {
        if self.submitted_requests.is_exceeded(now) || session.saved_requests.is_exceeded(now) {
            return Err(create_refusal(session));
        }
        Ok(())
    }

    fn admit_invitation(
        &mut self,
        now: SessionTimestamp,
        session: &Session,
    ) -> Result<(), CommandError> {
        if self.invitations.is_exceeded(now) {
            return Err(create_refusal(session));
        }
        self.invitations.record_request(now, 0);
        Ok(())
    }

    fn admit_join(
        &mut self,
        now: MonotonicTime,
        invitation: SecretHash,
    ) -> Result<(), CommandError> {
        self.joins.retain(|_, limit| limit.replenished_at > now);
        if self.joins.entry(invitation).or_default().try_consume_units(now, 1) {
            return Ok(());
        }
        let reason = format!("the host exceeds joins_per_second={JOINS_PER_SECOND}");
        Err(Rejection::Unavailable(reason).into())
    }
}
