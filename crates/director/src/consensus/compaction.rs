//! Decides when to write a snapshot, which bounds the log's size and the time to replay it.

use std::convert::Infallible;
use std::sync::atomic::Ordering;
use std::time::Duration;

use tokio::time::sleep;

use super::replica::Consensus;
use super::types::{Metrics, Raft, ReplicatedState};

const CHECK_INTERVAL: Duration = Duration::from_millis(500);
/// The log is held in memory, so it is compacted when its commands approach both this size and
/// half the snapshot's, which keeps the cost of snapshots proportional to the writes.
const LOG_COMPACTION_BYTES: usize = 32 << 20;
/// A snapshot is written when replaying the log would take this long, and longer than writing it.
const MAX_REPLAY_TIME: Duration = Duration::from_secs(1);

impl<S: ReplicatedState> Consensus<S> {
    pub(super) async fn run_compaction(&self, raft: &Raft<S>) -> Infallible {
        // Differs among the replicas, so that a majority does not write its snapshots at once.
        let scale = (768 + self.replica_id().0 % 256) as u32;
        let state_machine = &self.inner.state_machine;
        loop {
            sleep(CHECK_INTERVAL).await;
            let max_bytes = LOG_COMPACTION_BYTES.max(state_machine.get_snapshot_bytes() / 2);
            let times = state_machine.get_snapshot_times();
            let is_outdated = self.get_leadership().is_ready
                && state_machine.has_outdated_entry.swap(false, Ordering::Relaxed);
            if is_outdated
                || self.inner.log_store.count_command_bytes() > max_bytes / 1024 * scale as usize
            {
                self.compact_log(raft).await.ok();
            } else if times.replay_time > MAX_REPLAY_TIME.max(2 * times.write_time) / 1024 * scale
                && !state_machine.has_open_snapshot()
            {
                raft.trigger().snapshot().await.ok();
            }
        }
    }

    /// Purges the applied entries, however long their snapshot takes.
    async fn compact_log(&self, raft: &Raft<S>) -> anyhow::Result<()> {
        let last_applied = self.inner.state_machine.get_meta().last_log_id;
        let is_built = |metrics: &Metrics| metrics.snapshot >= last_applied;
        // openraft ignores a trigger while it builds an earlier snapshot.
        while self.read_metrics(is_built) == Some(false) {
            raft.trigger().snapshot().await?;
            raft.wait(Some(CHECK_INTERVAL)).metrics(is_built, "snapshot").await.ok();
        }
        Ok(raft.trigger().purge_log(last_applied.map_or(0, |log_id| log_id.index)).await?)
    }
}
