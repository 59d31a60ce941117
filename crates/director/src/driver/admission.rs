//! Keeps the requests of one session from delaying those of the others.

use std::collections::HashMap;
use std::sync::Arc;
use std::time::Duration;

use tokio::sync::{OwnedSemaphorePermit, Semaphore};
use trackmesh_director_core::{
    Action, AwaitedReport, CommandError, RateLimiter, RollbackGuard, SessionId,
};

use super::{Driver, SubmitError};
use crate::consensus::ConsensusError;

/// Bounds how many of one session's changes precede another session's change in the log.
const MAX_CHANGES_IN_FLIGHT: usize = 8;
/// A change counts as one more in flight for each such number of bytes.
const BYTES_PER_CHANGE: usize = 1024;
const CHANGE_QUEUE_TIMEOUT: Duration = Duration::from_secs(3);
/// Paces a client that repeats a rate-limited request at once.
const REFUSAL_DELAY: Duration = Duration::from_millis(250);
/// A refusal takes that delay once more for each such number of bytes in the request's body, which
/// the replica must still receive.
const BYTES_PER_REFUSAL_DELAY: u64 = 64 << 10;
const HOST_POLL_INTERVAL: Duration = Duration::from_millis(50);

#[derive(Default)]
pub(super) struct Admission {
    rate_limiter: RateLimiter,
    pub rollback_guard: RollbackGuard,
    change_permits: HashMap<SessionId, Arc<Semaphore>>,
}

impl Admission {
    pub fn remove_session(&mut self, id: SessionId) {
        self.rate_limiter.remove_session(id);
        self.change_permits.remove(&id);
    }
}

impl Driver {
    /// Fails if `session` exceeds its rate limit. Consumes nothing, and needs only the declared
    /// length of the request's body.
    pub async fn check_rate_limit(
        &self,
        session: &str,
        body_bytes: u64,
    ) -> Result<(), CommandError> {
        delay_refusal(self.check_request(session), body_bytes).await
    }

    /// Waits until `session` may parse and submit a change of `body_bytes`. Hold the permit until
    /// the change is answered. There is none if this replica does not know `session`.
    pub async fn admit_change(
        &self,
        session: &str,
        body_bytes: usize,
    ) -> Result<Option<OwnedSemaphorePermit>, SubmitError> {
        let Some(permits) = self.find_change_permits(session) else { return Ok(None) };
        let count = (1 + body_bytes / BYTES_PER_CHANGE).min(MAX_CHANGES_IN_FLIGHT);
        let acquisition = permits.acquire_many_owned(count as u32);
        let permit =
            tokio::time::timeout(CHANGE_QUEUE_TIMEOUT, acquisition).await.map_err(|_| {
                ConsensusError::Unavailable(format!(
                    "earlier changes of session={session:?} took over {CHANGE_QUEUE_TIMEOUT:?}"
                ))
            })?;
        let result = self.check_request(session);
        let permit = permit.ok().filter(|_| result.is_ok());
        delay_refusal(result, body_bytes as u64).await?;
        Ok(permit)
    }

    pub(super) async fn admit_action(&self, action: &Action) -> Result<(), SubmitError> {
        let waiting =
            tokio::time::timeout(CHANGE_QUEUE_TIMEOUT, self.wait_for_resumed_host(action));
        waiting.await.map_err(|_| {
            ConsensusError::Unavailable(format!(
                "the replica has started, and found no majority within {CHANGE_QUEUE_TIMEOUT:?}"
            ))
        })??;
        let now = self.get_timestamp();
        let result = self.inner.consensus.read_local(|state| {
            self.inner.admission.lock().rate_limiter.admit_action(now, state, action)
        });
        Ok(delay_refusal(result, 0).await?)
    }

    /// Returns at once unless this replica has just started. See [`RollbackGuard`].
    async fn wait_for_resumed_host(&self, action: &Action) -> Result<(), ConsensusError> {
        let read_guard = || self.inner.admission.lock().rollback_guard;
        while read_guard().is_active(self.get_monotonic_time())
            && let Some(report) = (self.inner.consensus)
                .read_linearizable(|state| AwaitedReport::new(state, action))
                .await?
            && !report.is_received(&self.fetch_measurements(report.session).await?)
        {
            tokio::time::sleep(HOST_POLL_INTERVAL).await;
        }
        Ok(())
    }

    fn check_request(&self, session: &str) -> Result<(), CommandError> {
        let (now, state) = (self.get_timestamp(), self.read_state());
        self.inner.admission.lock().rate_limiter.check_request(now, &state, session)
    }

    /// Holds the state's lock, so that no entry is inserted after its session has ended.
    fn find_change_permits(&self, session: &str) -> Option<Arc<Semaphore>> {
        self.inner.consensus.read_local(|state| {
            let mut admission = self.inner.admission.lock();
            let entry = admission.change_permits.entry(state.find_session(session)?.id);
            Some(entry.or_insert_with(|| Arc::new(Semaphore::new(MAX_CHANGES_IN_FLIGHT))).clone())
        })
    }
}

async fn delay_refusal(
    result: Result<(), CommandError>,
    body_bytes: u64,
) -> Result<(), CommandError> {
    if matches!(result, Err(CommandError::RateLimited { .. })) {
        let factor = u32::try_from(1 + body_bytes / BYTES_PER_REFUSAL_DELAY).unwrap_or(u32::MAX);
        tokio::time::sleep(CHANGE_QUEUE_TIMEOUT.min(REFUSAL_DELAY * factor)).await;
    }
    result
}
