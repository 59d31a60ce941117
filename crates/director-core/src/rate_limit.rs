//! Limits the changes and edits of each session before they reach the shared log.

use std::collections::BTreeMap;
use std::time::Duration;

use trackmesh_protocol::time::MonotonicTime;

use crate::{Action, CommandError, DirectorState, SessionId};

const REQUESTS_PER_SECOND: u32 = 200;
const BURST_REQUESTS: u32 = 2000;
/// A change counts as one more request for each such number of operations.
const OPERATIONS_PER_REQUEST: usize = 100;

/// One replica's limiter, which uses the generic cell rate algorithm.
#[derive(Debug, Default)]
pub struct RateLimiter {
    /// The time at which each session has its whole burst available again.
    replenished_at: BTreeMap<SessionId, MonotonicTime>,
}

impl RateLimiter {
    /// Admits all actions other than changes and edits.
    pub fn admit_action(
        &mut self,
        now: MonotonicTime,
        state: &DirectorState,
        action: &Action,
    ) -> Result<(), CommandError> {
        let (request, request_count) = match action {
            Action::ChangeManifest { request, operations, .. } => {
                (request, 1 + operations.len() / OPERATIONS_PER_REQUEST)
            }
            Action::SubmitEdit { request, .. } => (request, 1),
            _ => return Ok(()),
        };
        let Some(session) = state.find_session(&request.session) else { return Ok(()) };
        let interval = Duration::from_secs(1) / REQUESTS_PER_SECOND;
        let replenished_at = self.replenished_at.entry(session.id).or_insert(now);
        if *replenished_at - now >= interval * BURST_REQUESTS {
            let session = request.session.clone();
            return Err(CommandError::RateLimited {
                session,
                limit_per_second: REQUESTS_PER_SECOND,
            });
        }
        *replenished_at = now.max(*replenished_at) + interval * request_count as u32;
        Ok(())
    }

    pub fn remove_session(&mut self, session: SessionId) {
        self.replenished_at.remove(&session);
    }
}
