//! Bounds the commands that a leader has appended and not yet applied, and shares that room fairly.
//!
//! A long backlog makes callers time out and repeat their commands, which then keep it long. The
//! commands that wait for room take turns by queue, so that a quiet session passes a busy one.

use std::collections::HashMap;
use std::sync::{Arc, Weak};
use std::time::Duration;

use parking_lot::Mutex;
use tokio::sync::{OwnedSemaphorePermit, Semaphore};
use tokio::time::timeout;

use super::types::ConsensusError;

const MAX_BACKLOG_BYTES: usize = 16 << 20;
/// What a shorter command counts as. The resulting 1,024 entries allow 2,000 commands a second at a
/// round trip of 500 ms, and a leader that is short of CPU time applies them within 1 s.
const MIN_ENTRY_BYTES: usize = 16 << 10;
const WAIT_TIMEOUT: Duration = Duration::from_secs(1);

pub(super) struct Backlog {
    /// One for each free byte.
    permits: Arc<Semaphore>,
    /// By queue ID. Only the command that holds its queue's lock waits for permits.
    queues: Mutex<HashMap<u64, Weak<tokio::sync::Mutex<()>>>>,
}

impl Default for Backlog {
    fn default() -> Self {
        Self { permits: Arc::new(Semaphore::new(MAX_BACKLOG_BYTES)), queues: Mutex::default() }
    }
}

impl Backlog {
    /// Waits for room for a command of `byte_count`. Keep the permit until it is applied or discarded.
    pub async fn reserve_room(
        &self,
        queue_id: u64,
        byte_count: usize,
    ) -> Result<OwnedSemaphorePermit, ConsensusError> {
        // Others can follow a large command.
        let permit_count = byte_count.clamp(MIN_ENTRY_BYTES, MAX_BACKLOG_BYTES / 2) as u32;
        if let Ok(permit) = self.permits.clone().try_acquire_many_owned(permit_count) {
            return Ok(permit);
        }
        let queue = self.open_queue(queue_id);
        let acquisition = async {
            let _turn = queue.lock().await;
            self.permits.clone().acquire_many_owned(permit_count).await.ok()
        };
        timeout(WAIT_TIMEOUT, acquisition).await.ok().flatten().ok_or_else(|| {
            ConsensusError::from_rejection(
                "the leader has a full backlog of changes; check the replicas' links, disks and CPU time",
            )
        })
    }

    fn open_queue(&self, queue_id: u64) -> Arc<tokio::sync::Mutex<()>> {
        let mut queues = self.queues.lock();
        queues.get(&queue_id).and_then(Weak::upgrade).unwrap_or_else(|| {
            queues.retain(|_, queue| queue.strong_count() > 0);
            let queue = Arc::default();
            queues.insert(queue_id, Arc::downgrade(&queue));
            queue
        })
    }
}

#[cfg(test)]
mod tests {
    use futures_util::future::join_all;
    use tokio::time::{Instant, sleep};

    use super::*;

    #[tokio::test(start_paused = true)]
    async fn a_command_passes_those_that_wait_in_another_queue() {
        let (backlog, started_at) = (Backlog::default(), Instant::now());
        let commit = async |queue_id| {
            let _permit = backlog.reserve_room(queue_id, 100).await.ok()?;
            sleep(Duration::from_millis(400)).await;
            Some(started_at.elapsed())
        };
        let (busy, quiet) = tokio::join!(join_all((0..5000).map(|_| commit(1))), async {
            sleep(Duration::from_millis(100)).await;
            commit(2).await
        });
        assert!(busy.contains(&None));
        assert!(quiet.is_some_and(|time| time < Duration::from_millis(900)), "quiet={quiet:?}");
    }
}
