//! Runs dry runs on their own workers, so that they delay neither a plan nor another session's.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::Duration;

use tokio::sync::Semaphore;
use tokio::time::timeout;
use trackmesh_director_core::{Preview, Session, preview_change, preview_session};
use trackmesh_protocol::api::ChangeRequest;
use trackmesh_protocol::panic_guard::{PanicError, catch_panic};

use super::{Driver, SubmitError};
use crate::consensus::ConsensusError;
use crate::session_permits::SessionPermits;

const SHORT_RUN_COUNT: usize = 2;
/// A run that takes longer continues as a long run, or fails.
const SHORT_RUN_TIMEOUT: Duration = Duration::from_millis(500);
const LONG_RUN_COUNT: usize = 2;
const QUEUE_TIMEOUT: Duration = Duration::from_secs(3);

pub(super) struct PreviewWorkers {
    short_runs: Semaphore,
    long_runs: Semaphore,
    session_runs: SessionPermits,
}

impl Default for PreviewWorkers {
    fn default() -> Self {
        Self {
            short_runs: Semaphore::new(SHORT_RUN_COUNT),
            long_runs: Semaphore::new(LONG_RUN_COUNT),
            session_runs: SessionPermits::default(),
        }
    }
}

/// Sets the flag when dropped.
#[derive(Default)]
struct CancellationGuard(Arc<AtomicBool>);

impl Drop for CancellationGuard {
    fn drop(&mut self) {
        self.0.store(true, Ordering::Relaxed);
    }
}

impl Driver {
    /// Returns the manifest that `change` would save, or else the saved one, and the plan that would
    /// result. Dropping the future, as a closed connection does, cancels the planner.
    ///
    /// The inner error is a panic of the dry run, which has changed nothing.
    pub async fn preview_change(
        &self,
        mut session: Arc<Session>,
        change: Option<ChangeRequest>,
    ) -> Result<Result<Preview, PanicError>, SubmitError> {
        let workers = &self.inner.preview_workers;
        let acquisition = async {
            let session_permit = workers.session_runs.acquire_permit(session.id).await;
            (session_permit, workers.short_runs.acquire().await)
        };
        let (session_permit, short_permit) =
            timeout(QUEUE_TIMEOUT, acquisition).await.map_err(|_| {
                ConsensusError::Unavailable(format!(
                    "no dry-run worker was idle within {QUEUE_TIMEOUT:?}"
                ))
            })?;
        let measurements = self.fetch_measurements(session.id).await?;
        Arc::make_mut(&mut session).updated_at = self.get_timestamp();
        let guard = CancellationGuard::default();
        let cancellation = guard.0.clone();
        let mut run = tokio::task::spawn_blocking(move || {
            let _session_permit = session_permit;
            catch_panic(|| match change {
                Some(change) => preview_change(&session, &measurements, &change, &cancellation),
                None => Ok(preview_session(&session, &measurements, &cancellation)),
            })
        });
        let result = match timeout(SHORT_RUN_TIMEOUT, &mut run).await {
            Ok(result) => result,
            Err(_) => {
                let _long_permit = workers.long_runs.try_acquire().map_err(|_| {
                    ConsensusError::Unavailable(format!(
                        "the dry run takes over {SHORT_RUN_TIMEOUT:?}, as do {LONG_RUN_COUNT} others"
                    ))
                })?;
                drop(short_permit);
                run.await
            }
        };
        match result.map_err(ConsensusError::from_rejection)? {
            Ok(preview) => Ok(Ok(preview?)),
            Err(panic) => Ok(Err(panic)),
        }
    }
}
