//! The on-disk form of the latest snapshot. Every function here blocks.

use std::sync::atomic::{AtomicUsize, Ordering};

use redb::{Database, ReadableDatabase, ReadableTable, TableDefinition};

use super::disk::{RECORDS, check_format_version, read_record, write_record};
use crate::consensus::types::{Snapshot, SnapshotMeta};

const CHUNKS: TableDefinition<u64, &[u8]> = TableDefinition::new("chunks");
const META_KEY: &str = "meta";
/// redb rounds each allocation up to a power of two; this leaves room for the page header.
const CHUNK_BYTES: usize = (256 << 10) - 256;

pub(super) struct SnapshotStore {
    database: Database,
    pub saved_bytes: AtomicUsize,
}

impl SnapshotStore {
    pub fn open(database: Database) -> anyhow::Result<Self> {
        let transaction = database.begin_write()?;
        check_format_version(&mut transaction.open_table(RECORDS)?)?;
        transaction.commit()?;
        Ok(Self { database, saved_bytes: AtomicUsize::new(0) })
    }

    pub fn load_snapshot(&self) -> anyhow::Result<Option<Snapshot>> {
        let transaction = self.database.begin_read()?;
        let Some(meta) = read_record(&transaction.open_table(RECORDS)?, META_KEY)? else {
            return Ok(None);
        };
        let mut encoded_state = Vec::new();
        for row in transaction.open_table(CHUNKS)?.iter()? {
            encoded_state.extend_from_slice(row?.1.value());
        }
        Ok(Some(Snapshot { meta, snapshot: encoded_state.into() }))
    }

    /// Stores `snapshot` unless a later one was installed while it was being built.
    pub fn save_snapshot(&self, snapshot: &Snapshot) -> anyhow::Result<()> {
        let transaction = self.database.begin_write()?;
        let mut records = transaction.open_table(RECORDS)?;
        let stored_meta: Option<SnapshotMeta> = read_record(&records, META_KEY)?;
        if stored_meta.is_some_and(|meta| meta.last_log_id > snapshot.meta.last_log_id) {
            return Ok(());
        }
        write_record(&mut records, META_KEY, &snapshot.meta)?;
        transaction.delete_table(CHUNKS)?;
        let mut chunks = transaction.open_table(CHUNKS)?;
        for (index, chunk) in (0..).zip(snapshot.snapshot.chunks(CHUNK_BYTES)) {
            chunks.insert(index, chunk)?;
        }
        drop((records, chunks));
        self.saved_bytes.store(snapshot.snapshot.len(), Ordering::Relaxed);
        Ok(transaction.commit()?)
    }
}
