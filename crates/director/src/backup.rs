//! Backup files: a header line, a CRC-32, and a [`Backup`] as MessagePack.

use std::path::Path;

use anyhow::{Context, ensure};
use serde::{Deserialize, Serialize};
use trackmesh_protocol::codec::{decode, encode_stored};
use trackmesh_support::tls::TlsIdentity;

use crate::consensus::ReplicatedState;
use crate::consensus::storage::Disk;
use crate::group::GroupFile;

const HEADER: &[u8] = b"trackmesh director backup 1\n";

#[derive(Serialize, Deserialize)]
pub struct Backup<S> {
    pub tls: TlsIdentity,
    #[serde(default)]
    pub console_origins: Vec<String>,
    #[serde(default)]
    pub restored_at_us: i64,
    pub state: S,
}

impl<S> Backup<S> {
    /// Takes the settings of `group` that a restore keeps.
    pub fn new(group: &GroupFile, state: S) -> Self {
        let GroupFile { tls, console_origins, restored_at_us, .. } = group.clone();
        Self { tls, console_origins, restored_at_us, state }
    }
}

/// Atomically creates `path` with mode 0600, or replaces an earlier backup or an empty file there.
pub fn write_backup_file(path: &Path, backup: &Backup<impl ReplicatedState>) -> anyhow::Result<()> {
    trackmesh_support::check_replaceable_file(
        "backup_file",
        path,
        "a director backup",
        has_header,
    )?;
    let encoded_backup = encode_stored(backup);
    let checksum = crc32fast::hash(&encoded_backup).to_be_bytes();
    trackmesh_support::write_secret_file(path, &[HEADER, &checksum, &encoded_backup].concat())
}

/// Also accepts a header that is truncated, or that has one corrupt byte or another version.
fn has_header(contents: &[u8]) -> bool {
    let mismatch_count =
        contents.iter().zip(HEADER).filter(|(byte, expected)| byte != expected).count();
    mismatch_count <= usize::from(contents.len() >= HEADER.len())
}

pub fn read_backup_file<S: ReplicatedState>(path: &Path) -> anyhow::Result<Backup<S>> {
    let contents =
        std::fs::read(path).with_context(|| format!("cannot read backup_file={path:?}"))?;
    let (checksum, encoded_backup) = (contents.strip_prefix(HEADER))
        .and_then(<[u8]>::split_first_chunk)
        .with_context(|| format!("backup_file={path:?} is not a director backup of version 1"))?;
    ensure!(
        crc32fast::hash(encoded_backup) == u32::from_be_bytes(*checksum),
        "backup_file={path:?} is truncated or corrupt: its checksum does not match"
    );
    decode(encoded_backup).with_context(|| format!("cannot decode backup_file={path:?}"))
}

/// Reads the state of a stopped replica. It cannot know which of its last entries were
/// committed, so the state includes all of them.
pub fn read_data_directory<S: ReplicatedState>(
    group: &GroupFile,
    data_directory: &Path,
) -> anyhow::Result<S> {
    let describe_empty = || format!("data_directory={data_directory:?} holds no replicated state");
    Disk::check_files_exist(data_directory).with_context(describe_empty)?;
    let disk = match Disk::is_writable(data_directory) {
        // Its lock refuses a replica that is running.
        true => Disk::open_directory(data_directory)?,
        false => Disk::open_copy(data_directory)?,
    };
    disk.replay_log(&group.group_id)?.with_context(describe_empty)
}
