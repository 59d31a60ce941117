//! A file whose unsynced writes stay in the process, so that killing the process drops them.

use std::fs::File;
use std::io::{self, Seek, SeekFrom, Write};
use std::path::Path;

use trackmesh_director::platform::page_cache::{CachedFile, Device, FileWrite};

use super::EmulatedMachine;
use crate::cluster::operating_system::stop_current_process;

const SECTOR_BYTES: usize = 512;

#[derive(Debug)]
pub(super) struct FileDevice {
    file: File,
    machine: EmulatedMachine,
}

pub(super) fn open_file(
    machine: EmulatedMachine,
    path: &Path,
) -> io::Result<CachedFile<FileDevice>> {
    let file = File::options().write(true).create(true).truncate(false).open(path)?;
    Ok(CachedFile::new(FileDevice { file, machine }, std::fs::read(path)?))
}

impl FileDevice {
    fn write_at(&mut self, offset: usize, data: &[u8]) -> io::Result<()> {
        self.file.seek(SeekFrom::Start(offset as u64))?;
        self.file.write_all(data)
    }

    /// Stores none, about half or all of the sectors of `writes`.
    fn write_random_sectors(&mut self, writes: &[FileWrite]) -> io::Result<()> {
        let survival_probability = f64::from(rand::random_range(0..=2)) / 2.0;
        let (mut stored_bytes, mut dropped_bytes) = (0, 0);
        for (offset, data) in writes {
            for (index, sector) in data.chunks(SECTOR_BYTES).enumerate() {
                if rand::random_bool(survival_probability) {
                    self.write_at(offset + index * SECTOR_BYTES, sector)?;
                    stored_bytes += sector.len();
                } else {
                    dropped_bytes += sector.len();
                }
            }
        }
        // The process stops next, possibly before the thread that writes the log has run.
        let line = format!(
            "a power loss interrupted a sync stored_bytes={stored_bytes} dropped_bytes={dropped_bytes}\n"
        );
        io::stderr().write_all(line.as_bytes())
    }
}

impl Device for FileDevice {
    fn check_free_space(&self) -> io::Result<()> {
        let is_full = self.machine.get_condition().is_disk_full;
        if is_full { Err(io::ErrorKind::StorageFull.into()) } else { Ok(()) }
    }

    fn sync_writes(&mut self, writes: &[FileWrite], length: usize) -> io::Result<()> {
        if self.machine.get_condition().is_losing_power {
            self.write_random_sectors(writes)?;
            stop_current_process();
        }
        writes.iter().try_for_each(|(offset, data)| self.write_at(*offset, data))?;
        self.file.set_len(length as u64)?;
        self.file.sync_data()
    }
}
