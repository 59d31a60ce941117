//! The faults that replace a replica's data directory.

use std::fs;
use std::path::{Path, PathBuf};

use anyhow::{Context, ensure};

use super::{Node, Signal};
use crate::fault::FaultKind;

impl Node {
    /// Copies `data_directory` for a later rollback, while the process is stopped.
    pub(crate) fn back_up_data(&self, data_directory: &Path) -> anyhow::Result<()> {
        self.send_signal(Signal::Stop)?;
        copy_directory(data_directory, &get_backup_path(data_directory))
            .with_context(|| format!("cannot copy data_directory={data_directory:?}"))?;
        self.send_signal(Signal::Continue)
    }

    /// Restarts the replica without its data, or with the backup. Has no effect for other kinds.
    pub(crate) fn end_data_loss(
        &mut self,
        kind: FaultKind,
        data_directory: &Path,
    ) -> anyhow::Result<()> {
        if !kind.replaces_data_directory() {
            return Ok(());
        }
        self.kill_process();
        remove_data_directory(data_directory)
            .with_context(|| format!("cannot delete data_directory={data_directory:?}"))?;
        if kind == FaultKind::DirectorDiskRollback {
            copy_directory(&get_backup_path(data_directory), data_directory)?;
        }
        self.start_process()
    }
}

/// Refuses a directory with anything but databases, because the path may come from the user.
fn remove_data_directory(data_directory: &Path) -> anyhow::Result<()> {
    for entry in fs::read_dir(data_directory)? {
        let path = entry?.path();
        ensure!(path.extension() == Some("redb".as_ref()), "file={path:?} is not a database");
    }
    Ok(fs::remove_dir_all(data_directory)?)
}

fn get_backup_path(data_directory: &Path) -> PathBuf {
    data_directory.with_added_extension("backup")
}

/// A data directory contains only regular files.
fn copy_directory(source: &Path, destination: &Path) -> std::io::Result<()> {
    fs::create_dir_all(destination)?;
    fs::read_dir(source)?.try_for_each(|entry| {
        let entry = entry?;
        fs::copy(entry.path(), destination.join(entry.file_name())).map(drop)
    })
}

#[cfg(test)]
mod tests;
