//! The Raft log: read from memory, written to disk in order with group commit.

use std::fmt::Debug;
use std::io;
use std::ops::{Bound, Range, RangeBounds};
use std::sync::Arc;

use openraft::storage::{IOFlushed, RaftLogStorage};
use openraft::type_config::TypeConfigExt;
use openraft::{EntryPayload, LogIdOptionExt, LogState, RaftLogReader};
use parking_lot::Mutex;
use redb::Database;
use tokio::sync::{Notify, mpsc};

use super::disk::{BlockingExecutor, run_blocking};
use super::log_database::{LogContents, LogWrite, commit_writes, load_log};
use crate::consensus::types::{Entry, LogId, ReplicaId, StoredMembership, TypeConfig, Vote};

const WRITE_QUEUE_CAPACITY: usize = 1024;
/// A replication request takes no further entry once it holds this many command bytes.
const MAX_REPLICATION_BYTES: usize = 256 << 10;

type QueuedWrite = (LogWrite, IOFlushed<TypeConfig>);

#[derive(Clone)]
pub(crate) struct LogStore {
    pub replica_id: ReplicaId,
    contents: Arc<Mutex<LogContents>>,
    write_queue: mpsc::Sender<QueuedWrite>,
    appended: Arc<Notify>,
}

impl LogStore {
    /// Loads the log. `new_replica_id` is used only if `database` is empty.
    pub fn open(
        database: Database,
        executor: Arc<dyn BlockingExecutor>,
        group_id: &str,
        new_replica_id: ReplicaId,
    ) -> anyhow::Result<Self> {
        let (replica_id, contents) = load_log(&database, group_id, new_replica_id)?;
        if let Some(cause) = contents.divergence {
            anyhow::bail!(cause);
        }
        let (write_queue, receiver) = mpsc::channel(WRITE_QUEUE_CAPACITY);
        tokio::spawn(run_writer(Arc::new(database), executor, receiver));
        let contents = Arc::new(Mutex::new(contents));
        Ok(Self { replica_id, contents, write_queue, appended: Arc::default() })
    }

    /// Removes the entries after `committed` that this replica has appended as the latest leader
    /// that it knows. After a return to a snapshot, other entries may have their log IDs.
    pub async fn discard_own_entries(&self, committed: Option<LogId>) -> io::Result<()> {
        let Some(vote) = self.get_vote().filter(|vote| vote.leader_id.node_id == self.replica_id)
        else {
            return Ok(());
        };
        let last_kept = (self.contents.lock().entries.values().map(|entry| entry.log_id))
            .rfind(|log_id| log_id.leader_id != vote.leader_id);
        let last_purged = self.contents.lock().last_purged;
        self.clone().truncate_after(committed.max(last_kept).max(last_purged)).await
    }

    /// Makes every later [`Self::open`] fail with `cause`.
    pub async fn mark_as_diverged(&self, cause: String) -> io::Result<()> {
        self.write_and_sync(LogWrite::SaveDivergence(cause)).await
    }

    pub fn get_vote(&self) -> Option<Vote> {
        self.contents.lock().vote
    }

    /// Includes entries that are not yet synced.
    pub fn get_last_log_id(&self) -> Option<LogId> {
        self.contents.lock().get_last_log_id()
    }

    /// See [`LogContents::floor_entry_count`].
    pub fn count_floor_entries(&self) -> u64 {
        self.contents.lock().floor_entry_count
    }

    /// Returns the entries after `log_id`; none unless this log contains it and they fit in one batch.
    pub fn list_entries_after(&self, log_id: LogId) -> Vec<Entry> {
        let contents = self.contents.lock();
        let stored = contents.entries.get(&log_id.index).map(|entry| entry.log_id);
        let entries = read_batch(&contents, log_id.index + 1..u64::MAX);
        let is_small =
            entries.iter().map(get_command_length).sum::<usize>() < MAX_REPLICATION_BYTES;
        if is_small && stored.or(contents.last_purged) == Some(log_id) {
            entries
        } else {
            Vec::new()
        }
    }

    /// Appends and syncs `entries`. Raft must not run.
    pub async fn extend_log(&self, entries: Vec<Entry>) -> io::Result<()> {
        self.contents.lock().extend_entries(entries.iter().cloned());
        self.write_and_sync(LogWrite::Append(entries)).await
    }

    pub fn find_entry(&self, index: u64) -> Option<Entry> {
        self.contents.lock().entries.get(&index).cloned()
    }

    /// Returns once entries have been appended since the previous call. It serves one task.
    pub async fn wait_for_append(&self) {
        self.appended.notified().await;
    }

    /// Returns the memberships whose log IDs are greater than `lower_bound`, the last one first.
    pub fn list_memberships(&self, lower_bound: Option<LogId>) -> Vec<StoredMembership> {
        let contents = self.contents.lock();
        let indexes = contents.membership_indexes.iter().rev();
        let entries = indexes.filter_map(|index| contents.entries.get(index));
        let convert_entry = |entry: &Entry| match &entry.payload {
            EntryPayload::Membership(membership) => {
                Some(StoredMembership::new(Some(entry.log_id), membership.clone()))
            }
            _ => None,
        };
        let entries = entries.take_while(|entry| Some(entry.log_id) > lower_bound);
        entries.filter_map(convert_entry).collect()
    }

    pub fn count_command_bytes(&self) -> usize {
        self.contents.lock().entries.values().map(get_command_length).sum()
    }

    async fn queue_write(
        &self,
        write: LogWrite,
        callback: IOFlushed<TypeConfig>,
    ) -> io::Result<()> {
        let result = self.write_queue.send((write, callback)).await;
        result.map_err(|_| io::Error::other("the log writer has stopped"))
    }

    async fn write_and_sync(&self, write: LogWrite) -> io::Result<()> {
        let (sender, receiver) = TypeConfig::oneshot();
        self.queue_write(write, IOFlushed::signal(sender)).await?;
        receiver.await.map_err(io::Error::other)?
    }
}

pub(crate) fn get_command_length(entry: &Entry) -> usize {
    match &entry.payload {
        EntryPayload::Normal(command) => command.0.len(),
        _ => 0,
    }
}

fn read_batch(contents: &LogContents, indexes: Range<u64>) -> Vec<Entry> {
    let mut byte_count = 0;
    let entries = contents.entries.range(indexes).take_while(|(_, entry)| {
        let is_within_limit = byte_count < MAX_REPLICATION_BYTES;
        byte_count += get_command_length(entry);
        is_within_limit
    });
    entries.map(|(_, entry)| entry.clone()).collect()
}

/// Commits all queued writes with one sync. After one failure every later write fails too,
/// because it would leave a gap in the log.
async fn run_writer(
    database: Arc<Database>,
    executor: Arc<dyn BlockingExecutor>,
    mut queue: mpsc::Receiver<QueuedWrite>,
) {
    let mut batch = Vec::new();
    let mut result = Ok(());
    while queue.recv_many(&mut batch, WRITE_QUEUE_CAPACITY).await > 0 {
        let (writes, callbacks): (Vec<_>, Vec<_>) = batch.drain(..).unzip();
        if result.is_ok() {
            let database = database.clone();
            result = run_blocking(&*executor, move || commit_writes(&database, &writes))
                .await
                .map_err(|error| format!("cannot write the log: {error}"));
        }
        for callback in callbacks {
            callback.io_completed(result.clone().map_err(io::Error::other));
        }
    }
}

impl RaftLogReader<TypeConfig> for LogStore {
    async fn try_get_log_entries<R: RangeBounds<u64> + Clone + Debug + Send>(
        &mut self,
        range: R,
    ) -> io::Result<Vec<Entry>> {
        let contents = self.contents.lock();
        let suffix = contents.entries.range((range.start_bound(), Bound::Unbounded));
        let entries = suffix.take_while(|(index, _)| range.contains(index));
        Ok(entries.map(|(_, entry)| entry.clone()).collect())
    }

    async fn limited_get_log_entries(&mut self, start: u64, end: u64) -> io::Result<Vec<Entry>> {
        Ok(read_batch(&self.contents.lock(), start..end.max(start)))
    }

    async fn read_vote(&mut self) -> io::Result<Option<Vote>> {
        Ok(self.get_vote())
    }
}

impl RaftLogStorage<TypeConfig> for LogStore {
    type LogReader = Self;

    async fn get_log_state(&mut self) -> io::Result<LogState<TypeConfig>> {
        let last_purged_log_id = self.contents.lock().last_purged;
        Ok(LogState { last_purged_log_id, last_log_id: self.get_last_log_id() })
    }

    async fn get_log_reader(&mut self) -> Self {
        self.clone()
    }

    async fn save_vote(&mut self, vote: &Vote) -> io::Result<()> {
        self.contents.lock().vote = Some(*vote);
        self.write_and_sync(LogWrite::SaveVote(*vote)).await
    }

    async fn append<I>(&mut self, entries: I, callback: IOFlushed<TypeConfig>) -> io::Result<()>
    where
        I: IntoIterator<Item = Entry> + Send,
    {
        let entries: Vec<Entry> = entries.into_iter().collect();
        self.contents.lock().extend_entries(entries.iter().cloned());
        self.appended.notify_one();
        self.queue_write(LogWrite::Append(entries), callback).await
    }

    async fn truncate_after(&mut self, last_log_id: Option<LogId>) -> io::Result<()> {
        self.contents.lock().entries.split_off(&last_log_id.next_index());
        self.write_and_sync(LogWrite::TruncateFrom(last_log_id.next_index())).await
    }

    /// Does not wait for the disk: a purge that a crash undoes is repeated later.
    async fn purge(&mut self, log_id: LogId) -> io::Result<()> {
        {
            let mut contents = self.contents.lock();
            contents.entries = contents.entries.split_off(&(log_id.index + 1));
            contents.membership_indexes.retain(|index| *index > log_id.index);
            contents.last_purged = Some(log_id);
        }
        self.queue_write(LogWrite::PurgeThrough(log_id), IOFlushed::noop()).await
    }
}
