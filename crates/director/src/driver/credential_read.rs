//! Bounds the heartbeat rounds that unknown credentials cost the group.

use std::time::Duration;

use tokio::sync::Mutex;
use tokio::time::{Instant, sleep_until};
use trackmesh_director_core::DirectorState;

use super::Driver;
use crate::consensus::ConsensusError;

const MIN_READ_INTERVAL: Duration = Duration::from_millis(20);

type ReadResult = Result<(), ConsensusError>;

/// The start time of the latest read, and its result unless its caller was canceled.
#[derive(Default)]
pub(super) struct SharedRead(Mutex<Option<(Instant, Option<ReadResult>)>>);

impl SharedRead {
    /// Returns the result of a `read`, of any caller, that started after this call.
    async fn await_read(&self, read: impl Future<Output = ReadResult>) -> ReadResult {
        let called_at = Instant::now();
        let mut latest = self.0.lock().await;
        match &*latest {
            Some((started_at, Some(result))) if *started_at > called_at => return result.clone(),
            Some((started_at, _)) => sleep_until(*started_at + MIN_READ_INTERVAL).await,
            None => {}
        }
        let (_, result) = latest.insert((Instant::now(), None));
        result.insert(read.await).clone()
    }
}

impl Driver {
    /// Reads the state linearizably, for a credential that the local state lacks.
    pub async fn read_for_unknown_credential(&self) -> Result<DirectorState, ConsensusError> {
        let read = Box::pin(self.inner.consensus.read_linearizable(|_| ()));
        self.inner.credential_read.await_read(read).await?;
        Ok(self.read_state())
    }
}

#[cfg(test)]
mod tests {
    use std::cell::RefCell;

    use super::*;

    #[tokio::test(start_paused = true)]
    async fn callers_share_reads_that_start_after_their_calls() {
        let (shared, start_times) = (SharedRead::default(), RefCell::new(Vec::new()));
        let call = async |index| {
            tokio::time::sleep(Duration::from_millis(index)).await;
            let called_at = Instant::now();
            let read = async {
                start_times.borrow_mut().push(Instant::now());
                tokio::time::sleep(Duration::from_millis(5)).await;
                Ok(())
            };
            shared.await_read(read).await.unwrap();
            assert!(start_times.borrow().last() >= Some(&called_at));
        };
        futures_util::future::join_all((0..1000).map(call)).await;
        assert!(start_times.borrow().len() <= 52);
    }
}
