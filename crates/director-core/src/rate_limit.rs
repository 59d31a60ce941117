//! Limits what one session or host adds to the work that all sessions share.

use std::collections::BTreeMap;
use std::time::Duration;

use trackmesh_protocol::control::Rejection;
use trackmesh_protocol::keys::SecretHash;
use trackmesh_protocol::time::MonotonicTime;

use crate::{Action, CommandError, DirectorState, SessionId};

const REQUESTS_PER_SECOND: u32 = 200;
const BURST_REQUESTS: u32 = 2000;
/// A change counts as one more request for each such number of operations.
const OPERATIONS_PER_REQUEST: usize = 100;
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
    fn try_consume_units(&mut self, now: MonotonicTime, unit_count: usize) -> bool {
        let is_available = self.get_available_time() <= now;
        if is_available {
            self.consume_units(now, unit_count);
        }
        is_available
    }
}

#[derive(Debug, Default)]
struct SessionLimits {
    requests: RateLimit<REQUESTS_PER_SECOND, BURST_REQUESTS>,
    /// By invitation, so that a host in a restart loop locks out no other.
    joins: BTreeMap<SecretHash, RateLimit<JOINS_PER_SECOND, BURST_JOINS>>,
}

/// One replica's limits on the actions that it submits to the log.
#[derive(Debug, Default)]
pub struct RateLimiter {
    sessions: BTreeMap<SessionId, SessionLimits>,
}

impl RateLimiter {
    /// Admits all actions other than changes, edits and joins. A join must be authenticated.
    pub fn admit_action(
        &mut self,
        now: MonotonicTime,
        state: &DirectorState,
        action: &Action,
    ) -> Result<(), CommandError> {
        let (name, request_count) = match action {
            Action::ChangeManifest { request, operations, .. } => {
                (&request.session, 1 + operations.len() / OPERATIONS_PER_REQUEST)
            }
            Action::SubmitEdit { request, .. } => (&request.session, 1),
            Action::Join { session, .. } => (session, 1),
            _ => return Ok(()),
        };
        let Some(session) = state.find_session(name) else { return Ok(()) };
        let limits = self.sessions.entry(session.id).or_default();
        if let Action::Join { credentials, .. } = action {
            return limits.admit_join(now, credentials.invitation_hash);
        }
        if limits.requests.try_consume_units(now, request_count) {
            return Ok(());
        }
        Err(CommandError::RateLimited {
            session: name.clone(),
            limit_per_second: REQUESTS_PER_SECOND,
        })
    }

    pub fn remove_session(&mut self, session: SessionId) {
        self.sessions.remove(&session);
    }
}

impl SessionLimits {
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
