//! The on-disk form of the latest snapshot. Every function here blocks.

use std::io::{self, BufWriter, Write};
use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering};

use anyhow::{Context, ensure};
use bytes::Bytes;
use redb::{Database, ReadOnlyTable, ReadableDatabase, ReadableTable, Table, TableDefinition};
use serde::{Deserialize, Serialize};

use super::disk::{RECORDS, check_format_version, commit_irreversibly, read_record, write_record};
use crate::consensus::types::SnapshotMeta;

const CHUNKS: TableDefinition<u64, &[u8]> = TableDefinition::new("chunks");
const META_KEY: &str = "meta";
const DIGEST_KEY: &str = "digest";
/// redb rounds each allocation up to a power of two; this leaves room for the page header.
const CHUNK_BYTES: usize = (256 << 10) - 256;

/// The length and CRC-32 of an encoded state. redb verifies its pages only when it opens the file.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
pub(super) struct Digest {
    pub length: usize,
    checksum: u32,
}

impl Digest {
    fn add_chunk(&mut self, chunk: &[u8]) {
        let mut hasher = crc32fast::Hasher::new_with_initial(self.checksum);
        hasher.update(chunk);
        *self = Self { length: self.length + chunk.len(), checksum: hasher.finalize() };
    }
}

pub(super) struct SnapshotStore {
    database: Database,
    pub saved_bytes: AtomicUsize,
    /// Each [`StoredSnapshot`] holds a clone.
    reader_token: Arc<()>,
}

impl SnapshotStore {
    pub fn open(database: Database) -> anyhow::Result<Self> {
        let transaction = database.begin_write()?;
        check_format_version(&mut transaction.open_table(RECORDS)?)?;
        // Releases before 0.2.0 stored no digest. redb has just verified these chunks.
        let mut digest = Digest::default();
        for row in transaction.open_table(CHUNKS)?.iter()? {
            digest.add_chunk(row?.1.value());
        }
        write_record(&mut transaction.open_table(RECORDS)?, DIGEST_KEY, &digest)?;
        commit_irreversibly(&database, transaction)?;
        Ok(Self { database, saved_bytes: AtomicUsize::new(0), reader_token: Arc::default() })
    }

    pub fn has_readers(&self) -> bool {
        Arc::strong_count(&self.reader_token) > 1
    }

    pub fn open_snapshot(&self) -> anyhow::Result<Option<StoredSnapshot>> {
        let transaction = self.database.begin_read()?;
        let records = transaction.open_table(RECORDS)?;
        let Some(meta) = read_record(&records, META_KEY)? else { return Ok(None) };
        Ok(Some(StoredSnapshot {
            meta,
            expected_digest: read_record(&records, DIGEST_KEY)?
                .context("the stored snapshot is corrupt: it has no digest")?,
            chunks: transaction.open_table(CHUNKS)?,
            next_key: 0,
            read_digest: Digest::default(),
            _reader_token: self.reader_token.clone(),
        }))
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
        let mut writer = BufWriter::with_capacity(
            CHUNK_BYTES,
            ChunkWriter { chunks, digest: Digest::default() },
        );
        write_state(&mut writer)?;
        writer.flush()?;
        write_record(&mut records, DIGEST_KEY, &writer.get_ref().digest)?;
        self.saved_bytes.store(writer.get_ref().digest.length, Ordering::Relaxed);
        drop((records, writer));
        commit_irreversibly(&self.database, transaction)
    }
}

/// A read transaction, which later snapshots do not affect.
pub(super) struct StoredSnapshot {
    pub meta: SnapshotMeta,
    pub expected_digest: Digest,
    chunks: ReadOnlyTable<u64, &'static [u8]>,
    next_key: u64,
    /// Covers the chunks before `next_key`.
    read_digest: Digest,
    _reader_token: Arc<()>,
}

impl StoredSnapshot {
    pub fn read_encoded_state(&mut self) -> anyhow::Result<Bytes> {
        let mut encoded_state = Vec::with_capacity(self.expected_digest.length);
        while let Some(chunk) = self.read_next_chunk()? {
            encoded_state.extend_from_slice(&chunk);
        }
        Ok(encoded_state.into())
    }

    /// Fails instead of returning the last chunk of a corrupt snapshot, so that none is installed.
    pub fn read_next_chunk(&mut self) -> anyhow::Result<Option<Bytes>> {
        let row = self.chunks.range(self.next_key..)?.next().transpose()?;
        let chunk = row.map(|(key, chunk)| {
            self.next_key = key.value() + 1;
            self.read_digest.add_chunk(chunk.value());
            Bytes::copy_from_slice(chunk.value())
        });
        let (actual, expected) = (self.read_digest, self.expected_digest);
        ensure!(
            actual == expected || (chunk.is_some() && actual.length < expected.length),
            "the stored snapshot is corrupt: it has {actual:?}, expected {expected:?}"
        );
        Ok(chunk)
    }
}

/// Inserts one row for each write, with its offset in the encoded state as the key.
pub(super) struct ChunkWriter<'a> {
    chunks: Table<'a, u64, &'static [u8]>,
    digest: Digest,
}

impl Write for ChunkWriter<'_> {
    fn write(&mut self, bytes: &[u8]) -> io::Result<usize> {
        let chunk = &bytes[..bytes.len().min(CHUNK_BYTES)];
        self.chunks.insert(self.digest.length as u64, chunk).map_err(io::Error::other)?;
        self.digest.add_chunk(chunk);
        Ok(chunk.len())
    }

    fn flush(&mut self) -> io::Result<()> {
        Ok(())
    }
}
