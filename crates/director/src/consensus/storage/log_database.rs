//! The on-disk form of the Raft log. Every function here blocks.

use std::collections::{BTreeMap, BTreeSet};

use anyhow::{Context, ensure};
use openraft::EntryPayload;
use redb::{Database, ReadableDatabase, ReadableTable, TableDefinition};

use super::disk::{
    RECORDS, check_format_version, commit_irreversibly, decode_value, encode_value,
    initialize_record, read_record, write_record,
};
use crate::consensus::types::{Entry, LogId, ReplicaId, Vote};

const ENTRIES: TableDefinition<u64, &[u8]> = TableDefinition::new("entries");
const GROUP_ID_KEY: &str = "group_id";
const REPLICA_ID_KEY: &str = "replica_id";
const VOTE_KEY: &str = "vote";
const LAST_PURGED_KEY: &str = "last_purged";
const DIVERGENCE_KEY: &str = "divergence";

/// Purged entries that one transaction deletes, beyond one for each entry that it appends.
/// Deleting thousands at once would delay the commits queued behind the purge.
const PURGE_BATCH_SIZE: u64 = 16;

#[derive(Default)]
pub(super) struct LogContents {
    pub vote: Option<Vote>,
    pub last_purged: Option<LogId>,
    pub entries: BTreeMap<u64, Entry>,
    /// Why no replica may run on this data again.
    pub divergence: Option<String>,
    /// Includes the index of each membership in `entries`, so that finding one scans no commands.
    pub membership_indexes: BTreeSet<u64>,
    /// Counts the appended entries that may be another replica's start-up floor: the blank ones,
    /// except for the first of each leader. It never decreases.
    pub floor_entry_count: u64,
}

impl LogContents {
    pub fn get_last_log_id(&self) -> Option<LogId> {
        self.entries.last_key_value().map(|(_, entry)| entry.log_id).or(self.last_purged)
    }

    pub fn extend_entries(&mut self, entries: impl IntoIterator<Item = Entry>) {
        for entry in entries {
            match entry.payload {
                EntryPayload::Normal(_) => {}
                EntryPayload::Membership(_) => {
                    self.membership_indexes.insert(entry.log_id.index);
                }
                EntryPayload::Blank => {
                    let leader_id = self.get_last_log_id().map(|log_id| log_id.leader_id);
                    self.floor_entry_count += u64::from(leader_id == Some(entry.log_id.leader_id));
                }
            }
            self.entries.insert(entry.log_id.index, entry);
        }
    }
}

pub(super) enum LogWrite {
    SaveVote(Vote),
    Append(Vec<Entry>),
    TruncateFrom(u64),
    PurgeThrough(LogId),
    SaveDivergence(String),
}

/// Returns whether [`load_log`] has assigned `database` to a group.
pub(super) fn is_initialized(database: &Database) -> anyhow::Result<bool> {
    Ok(database.begin_read()?.list_tables()?.next().is_some())
}

/// Reads the log. An empty database is assigned to `group_id` and `new_replica_id`.
pub(super) fn load_log(
    database: &Database,
    group_id: &str,
    new_replica_id: ReplicaId,
) -> anyhow::Result<(ReplicaId, LogContents)> {
    let transaction = database.begin_write()?;
    let mut records = transaction.open_table(RECORDS)?;
    check_format_version(&mut records)?;
    let stored_group_id = initialize_record(&mut records, GROUP_ID_KEY, group_id.to_owned())?;
    ensure!(
        stored_group_id == group_id,
        "the data belongs to group_id={stored_group_id}, but the group file has group_id={group_id}"
    );
    let replica_id = initialize_record(&mut records, REPLICA_ID_KEY, new_replica_id)?;
    let mut contents = LogContents {
        vote: read_record(&records, VOTE_KEY)?,
        last_purged: read_record(&records, LAST_PURGED_KEY)?,
        divergence: read_record(&records, DIVERGENCE_KEY)?,
        ..LogContents::default()
    };
    let first_index = contents.last_purged.map_or(0, |log_id| log_id.index + 1);
    for row in transaction.open_table(ENTRIES)?.range(first_index..)? {
        let (index, entry) = row?;
        let entry = decode_value(entry.value())
            .with_context(|| format!("cannot decode the log entry with index={}", index.value()))?;
        contents.extend_entries([entry]);
    }
    drop(records);
    commit_irreversibly(database, transaction)?;
    Ok((replica_id, contents))
}

/// Applies `writes` in order, in one transaction that is synced before this returns.
pub(super) fn commit_writes(database: &Database, writes: &[LogWrite]) -> anyhow::Result<()> {
    let transaction = database.begin_write()?;
    let mut records = transaction.open_table(RECORDS)?;
    let mut entries = transaction.open_table(ENTRIES)?;
    let mut max_deleted_count = PURGE_BATCH_SIZE;
    for write in writes {
        match write {
            LogWrite::SaveVote(vote) => write_record(&mut records, VOTE_KEY, vote)?,
            LogWrite::Append(appended) => {
                for entry in appended {
                    entries.insert(entry.log_id.index, encode_value(entry).as_slice())?;
                    max_deleted_count += 1;
                }
            }
            LogWrite::SaveDivergence(cause) => write_record(&mut records, DIVERGENCE_KEY, cause)?,
            LogWrite::TruncateFrom(index) => entries.retain_in(*index.., |_, _| false)?,
            LogWrite::PurgeThrough(log_id) => write_record(&mut records, LAST_PURGED_KEY, log_id)?,
        }
    }
    let first_index = entries.first()?.map_or(0, |(index, _)| index.value());
    if let Some(last_purged) = read_record::<LogId>(&records, LAST_PURGED_KEY)? {
        let last_deleted_index = last_purged.index.min(first_index + max_deleted_count);
        entries.retain_in(..=last_deleted_index, |_, _| false)?;
    }
    drop((records, entries));
    // The start-up floor restores a lost vote, so an election saves the second sync.
    if let [LogWrite::SaveVote(_)] = writes {
        return Ok(transaction.commit()?);
    }
    commit_irreversibly(database, transaction)
}
