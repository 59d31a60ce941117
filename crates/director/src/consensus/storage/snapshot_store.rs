//! The on-disk form of the latest snapshot. Every function here blocks.

use std::io::{self, BufWriter, Write};
use std::sync::atomic::{AtomicUsize, Ordering};

use bytes::Bytes;
use redb::{
    Database, ReadOnlyTable, ReadableDatabase, ReadableTable, ReadableTableMetadata, Table,
    TableDefinition,
};

use super::disk::{RECORDS, check_format_version, read_record, write_record};
use crate::consensus::types::SnapshotMeta;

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

    pub fn open_snapshot(&self) -> anyhow::Result<Option<StoredSnapshot>> {
        let transaction = self.database.begin_read()?;
        let Some(meta) = read_record(&transaction.open_table(RECORDS)?, META_KEY)? else {
            return Ok(None);
        };
        Ok(Some(StoredSnapshot { meta, chunks: transaction.open_table(CHUNKS)? }))
    }

    /// Stores what `write_state` writes, unless the stored snapshot is later than `meta`.
    pub fn save_snapshot(
        &self,
        meta: &SnapshotMeta,
        write_state: impl FnOnce(&mut BufWriter<ChunkWriter>) -> io::Result<()>,
    ) -> anyhow::Result<()> {
        let transaction = self.database.begin_write()?;
        let mut records = transaction.open_table(RECORDS)?;
        let stored_meta: Option<SnapshotMeta> = read_record(&records, META_KEY)?;
        if stored_meta.is_some_and(|stored| stored.last_log_id > meta.last_log_id) {
            return Ok(());
        }
        write_record(&mut records, META_KEY, meta)?;
        transaction.delete_table(CHUNKS)?;
        let chunks = transaction.open_table(CHUNKS)?;
        let mut writer = BufWriter::with_capacity(CHUNK_BYTES, ChunkWriter { chunks, offset: 0 });
        write_state(&mut writer)?;
        writer.flush()?;
        self.saved_bytes.store(writer.get_ref().offset, Ordering::Relaxed);
        drop((records, writer));
        Ok(transaction.commit()?)
    }
}

/// A read transaction, which later snapshots do not affect.
pub(super) struct StoredSnapshot {
    pub meta: SnapshotMeta,
    chunks: ReadOnlyTable<u64, &'static [u8]>,
}

impl StoredSnapshot {
    pub fn read_encoded_state(&self) -> anyhow::Result<Bytes> {
        let mut encoded_state = Vec::with_capacity(self.chunks.len()? as usize * CHUNK_BYTES);
        for row in self.chunks.iter()? {
            encoded_state.extend_from_slice(row?.1.value());
        }
        Ok(encoded_state.into())
    }

    pub fn count_bytes(&self) -> anyhow::Result<usize> {
        self.chunks.iter()?.map(|row| Ok(row?.1.value().len())).sum()
    }

    /// Returns the first chunk from `min_key` on, with the `min_key` of the next.
    pub fn read_chunk(&self, min_key: u64) -> anyhow::Result<Option<(Bytes, u64)>> {
        let row = self.chunks.range(min_key..)?.next().transpose()?;
        Ok(row.map(|(key, chunk)| (Bytes::copy_from_slice(chunk.value()), key.value() + 1)))
    }
}

/// Inserts one row for each write, with its offset in the encoded state as the key.
pub(super) struct ChunkWriter<'a> {
    chunks: Table<'a, u64, &'static [u8]>,
    offset: usize,
}

impl Write for ChunkWriter<'_> {
    fn write(&mut self, bytes: &[u8]) -> io::Result<usize> {
        let chunk = &bytes[..bytes.len().min(CHUNK_BYTES)];
        self.chunks.insert(self.offset as u64, chunk).map_err(io::Error::other)?;
        self.offset += chunk.len();
        Ok(chunk.len())
    }

    fn flush(&mut self) -> io::Result<()> {
        Ok(())
    }
}
