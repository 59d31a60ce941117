//! The databases of a data directory, and the threads that may block on them.

use std::io;
#[cfg(unix)]
use std::os::unix::fs::{OpenOptionsExt, PermissionsExt};
use std::path::Path;
use std::sync::Arc;

use anyhow::{Context, ensure};
use futures_util::future::BoxFuture;
use redb::backends::InMemoryBackend;
use redb::{Database, ReadableTable, StorageBackend, Table, TableDefinition, WriteTransaction};
use serde::Serialize;
use serde::de::DeserializeOwned;
use tokio::sync::oneshot;
use trackmesh_protocol::codec::{decode, encode_stored};

use crate::platform::{Platform, SystemPlatform};

pub(super) const FORMAT_VERSION: u32 = 1;
pub(super) const FORMAT_VERSION_KEY: &str = "format_version";
/// Named single values. Both databases have this table.
pub(super) const RECORDS: TableDefinition<&str, &[u8]> = TableDefinition::new("records");

const LOG_FILE_NAME: &str = "log.redb";
const SNAPSHOT_FILE_NAME: &str = "snapshot.redb";
/// The log and the state are in memory, so the page cache only serves B-tree updates.
const CACHE_BYTES: usize = 4 << 20;
/// Ends a value that has a checksum. Values of releases before 0.2.0 have none.
const CHECKSUM_MARKER: &[u8] = b"\xc1\xffcrc32\xc1";

/// Runs jobs that block on the disk or use the CPU for long.
pub(crate) trait BlockingExecutor: Send + Sync {
    fn run_job(&self, job: Box<dyn FnOnce() + Send>) -> BoxFuture<'static, ()>;
}

struct ThreadPoolExecutor;

impl BlockingExecutor for ThreadPoolExecutor {
    fn run_job(&self, job: Box<dyn FnOnce() + Send>) -> BoxFuture<'static, ()> {
        // `run_blocking` reports a job that panicked or was cancelled.
        Box::pin(async { drop(tokio::task::spawn_blocking(job).await) })
    }
}

pub(crate) async fn run_blocking<T: Send + 'static>(
    executor: &dyn BlockingExecutor,
    job: impl FnOnce() -> anyhow::Result<T> + Send + 'static,
) -> io::Result<T> {
    let (sender, receiver) = oneshot::channel();
    executor.run_job(Box::new(move || drop(sender.send(job())))).await;
    receiver.await.map_err(io::Error::other)?.map_err(io::Error::other)
}

pub(crate) struct Disk {
    pub log_database: Database,
    pub snapshot_database: Database,
    pub executor: Arc<dyn BlockingExecutor>,
}

impl Disk {
    pub fn exists_in(data_directory: &Path) -> bool {
        [LOG_FILE_NAME, SNAPSHOT_FILE_NAME].iter().any(|name| data_directory.join(name).exists())
    }

    /// Fails unless both files have contents. Opening would replace a lost one with a new database.
    pub fn check_files_exist(data_directory: &Path) -> anyhow::Result<()> {
        for name in [LOG_FILE_NAME, SNAPSHOT_FILE_NAME] {
            let metadata = data_directory.join(name).metadata();
            let length = metadata.with_context(|| format!("cannot read {name}"))?.len();
            ensure!(length > 0, "{name} is empty");
        }
        Ok(())
    }

    /// Opens copies of the databases in memory, so that the files are neither locked nor modified.
    pub fn open_copy(data_directory: &Path) -> anyhow::Result<Self> {
        let [log_database, snapshot_database] = [LOG_FILE_NAME, SNAPSHOT_FILE_NAME].map(|name| {
            let open_database = || -> anyhow::Result<Database> {
                let (contents, backend) =
                    (std::fs::read(data_directory.join(name))?, InMemoryBackend::new());
                backend.set_len(contents.len() as u64)?;
                backend.write(0, &contents)?;
                Ok(Database::builder()
                    .set_check_integrity_on_open(true)
                    .create_with_backend(backend)?)
            };
            open_database()
                .with_context(|| format!("cannot read {name} in data_directory={data_directory:?}"))
        });
        Ok(Self {
            log_database: log_database?,
            snapshot_database: snapshot_database?,
            executor: Arc::new(ThreadPoolExecutor),
        })
    }

    pub fn is_writable(data_directory: &Path) -> bool {
        std::fs::File::options().write(true).open(data_directory.join(LOG_FILE_NAME)).is_ok()
    }

    /// Durably moves the closed databases to another directory of the same file system. After an
    /// error, that directory holds none of them.
    pub fn move_files(source_directory: &Path, data_directory: &Path) -> anyhow::Result<()> {
        let mut moved_paths = Vec::new();
        let result = [LOG_FILE_NAME, SNAPSHOT_FILE_NAME].into_iter().try_for_each(|name| {
            std::fs::rename(source_directory.join(name), data_directory.join(name))
                .map(|()| moved_paths.push(data_directory.join(name)))
                .with_context(|| format!("cannot move {name} to {data_directory:?}"))
        });
        (result.and_then(|()| sync_directory(data_directory)))
            .inspect_err(|_| moved_paths.iter().for_each(|path| drop(std::fs::remove_file(path))))
    }

    /// Reverts a [`Self::move_files`] that was interrupted. Returns false if it was completed, or if
    /// a replica has run in `data_directory`.
    pub fn revert_move(source_directory: &Path, data_directory: &Path) -> anyhow::Result<bool> {
        let is_interrupted = source_directory.join(SNAPSHOT_FILE_NAME).exists()
            && !data_directory.join(SNAPSHOT_FILE_NAME).exists();
        let [source, moved] =
            [source_directory, data_directory].map(|path| path.join(LOG_FILE_NAME));
        if is_interrupted && !source.exists() {
            std::fs::rename(&moved, source).with_context(|| format!("cannot move {moved:?}"))?;
        }
        Ok(is_interrupted)
    }

    pub fn create_directory(data_directory: &Path) -> anyhow::Result<()> {
        let mut builder = std::fs::DirBuilder::new();
        #[cfg(unix)]
        std::os::unix::fs::DirBuilderExt::mode(&mut builder, 0o700);
        trackmesh_support::create_durable_directory(&mut builder, data_directory)
            .with_context(|| format!("cannot create data_directory={data_directory:?}"))
    }

    /// Opens and locks the databases in `data_directory`, creating what is missing.
    pub fn open_directory(data_directory: &Path) -> anyhow::Result<Self> {
        Self::open_on_platform(data_directory, &SystemPlatform)
    }

    pub fn open_on_platform(
        data_directory: &Path,
        platform: &dyn Platform,
    ) -> anyhow::Result<Self> {
        Self::create_directory(data_directory)?;
        let open_database = |file_name| {
            let path = data_directory.join(file_name);
            // By default, redb verifies its checksums only after a crash.
            let mut builder = Database::builder();
            builder.set_check_integrity_on_open(true).set_cache_size(CACHE_BYTES);
            let open_file = || {
                // redb cannot open a file whose creation was interrupted.
                if !path.exists() {
                    let temporary_path = path.with_extension("incomplete");
                    std::fs::remove_file(&temporary_path).ok();
                    create_private_file(&temporary_path)?;
                    drop(platform.open_database(&builder, &temporary_path)?);
                    std::fs::rename(temporary_path, &path)?;
                }
                // Releases up to 0.2.0 created the files with mode 0644.
                #[cfg(unix)]
                if let Err(error) =
                    std::fs::set_permissions(&path, PermissionsExt::from_mode(0o600))
                {
                    tracing::warn!(?path, %error, "cannot set mode 0600");
                }
                platform.open_database(&builder, &path)
            };
            open_file().with_context(|| {
                format!("cannot open {file_name} in data_directory={data_directory:?}")
            })
        };
        let disk = Self {
            log_database: open_database(LOG_FILE_NAME)?,
            snapshot_database: open_database(SNAPSHOT_FILE_NAME)?,
            executor: Arc::new(ThreadPoolExecutor),
        };
        sync_directory(data_directory)?;
        Ok(disk)
    }
}

/// The state holds the key that signs the hosts' checkpoints, and the hosts' addresses.
fn create_private_file(path: &Path) -> io::Result<()> {
    let mut options = std::fs::File::options();
    #[cfg(unix)]
    options.mode(0o600);
    options.write(true).create_new(true).open(path).map(drop)
}

/// A new file survives a power loss only after its directory entry is synced.
fn sync_directory(data_directory: &Path) -> anyhow::Result<()> {
    if cfg!(unix) {
        for directory in [data_directory, &data_directory.join("..")] {
            std::fs::File::open(directory)
                .and_then(|file| file.sync_all())
                .with_context(|| format!("cannot sync directory={directory:?}"))?;
        }
    }
    Ok(())
}

/// Commits `transaction` so that no later recovery can undo it.
///
/// After a crash, redb takes a bad checksum in its last commit for a torn write, and silently uses
/// the commit before. An empty commit puts the data in both, so corrupt data fails to open. redb's
/// two-phase commit also takes two syncs, but selects the commit by a bit that has no checksum.
pub(super) fn commit_irreversibly(
    database: &Database,
    transaction: WriteTransaction,
) -> anyhow::Result<()> {
    transaction.commit()?;
    Ok(database.begin_write()?.commit()?)
}

/// Appends a checksum. redb does not verify a page that it reads in order to modify it, so its own
/// checksum of the new page also covers whatever was corrupt in the old one.
pub(super) fn encode_value(value: &impl Serialize) -> Vec<u8> {
    let mut bytes = encode_stored(value);
    bytes.extend(crc32fast::hash(&bytes).to_be_bytes());
    bytes.extend(CHECKSUM_MARKER);
    bytes
}

pub(super) fn decode_value<T: DeserializeOwned>(bytes: &[u8]) -> anyhow::Result<T> {
    let parts = bytes.strip_suffix(CHECKSUM_MARKER).and_then(<[u8]>::split_last_chunk);
    let Some((encoded, checksum)) = parts else { return Ok(decode(bytes)?) };
    ensure!(
        crc32fast::hash(encoded) == u32::from_be_bytes(*checksum),
        "the value is corrupt: its checksum does not match"
    );
    Ok(decode(encoded)?)
}

pub(super) fn read_record<T: DeserializeOwned>(
    records: &impl ReadableTable<&'static str, &'static [u8]>,
    key: &str,
) -> anyhow::Result<Option<T>> {
    let record = records.get(key)?.map(|value| decode_value(value.value())).transpose();
    record.with_context(|| format!("cannot decode the stored record with key={key}"))
}

pub(super) fn write_record(
    records: &mut Table<&str, &[u8]>,
    key: &str,
    value: &impl Serialize,
) -> anyhow::Result<()> {
    records.insert(key, encode_value(value).as_slice())?;
    Ok(())
}

/// Returns the record with `key`, after storing `initial_value` if there is none.
pub(super) fn initialize_record<T: Serialize + DeserializeOwned>(
    records: &mut Table<&str, &[u8]>,
    key: &str,
    initial_value: T,
) -> anyhow::Result<T> {
    match read_record(records, key)? {
        Some(value) => Ok(value),
        None => write_record(records, key, &initial_value).map(|()| initial_value),
    }
}

pub(super) fn check_format_version(records: &mut Table<&str, &[u8]>) -> anyhow::Result<()> {
    let version = initialize_record(records, FORMAT_VERSION_KEY, FORMAT_VERSION)?;
    ensure!(
        version == FORMAT_VERSION,
        "the data has format_version={version}, but this release reads only {FORMAT_VERSION}"
    );
    Ok(())
}
