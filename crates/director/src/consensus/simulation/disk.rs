//! A disk below redb that loses unsynced writes, fills up, stalls, or returns to an earlier image.

use std::io;
use std::sync::Arc;
use std::time::Duration;

use futures_util::future::BoxFuture;
use redb::Database;

use super::SharedRng;
use crate::consensus::storage::{BlockingExecutor, Disk};
use crate::platform::page_cache::{CachedFile, Device, FileWrite, set_length, write_at};

/// The contents of the log file and the snapshot file.
pub type DiskImage = [Vec<u8>; 2];

#[derive(Clone, Copy, Debug, PartialEq)]
pub enum DiskFault {
    /// Writes fail.
    Full,
    /// Writes succeed but syncs fail, so the power loss that follows interrupts a transaction.
    SyncFailure,
    /// No job of the disk completes.
    Stall,
}

#[derive(Clone, Debug, Default)]
struct MemoryDevice {
    contents: Vec<u8>,
    fault: Option<DiskFault>,
}

impl Device for MemoryDevice {
    fn check_free_space(&self) -> io::Result<()> {
        match self.fault {
            Some(DiskFault::Full) => Err(io::ErrorKind::StorageFull.into()),
            _ => Ok(()),
        }
    }

    fn sync_writes(&mut self, writes: &[FileWrite], length: usize) -> io::Result<()> {
        if self.fault.is_some() {
            return Err(io::Error::other("simulated sync failure"));
        }
        for (offset, data) in writes {
            write_at(&mut self.contents, *offset, data);
        }
        set_length(&mut self.contents, length);
        Ok(())
    }
}

/// Runs each job on the simulation's thread, between two random delays.
struct DelayingExecutor(SharedRng, SimulatedDisk);

impl BlockingExecutor for DelayingExecutor {
    fn run_job(&self, job: Box<dyn FnOnce() + Send>) -> BoxFuture<'static, ()> {
        let (rng, disk) = (self.0.clone(), self.1.clone());
        Box::pin(async move {
            rng.sleep_up_to(if rng.sample_outlier(0.01) { 300 } else { 3 }).await;
            while disk.0[0].lock_cache().device.fault == Some(DiskFault::Stall) {
                tokio::time::sleep(Duration::from_secs(1)).await;
            }
            job();
            rng.sleep_up_to(2).await;
        })
    }
}

/// The disk of one process. A restarted replica gets a copy, which its predecessor cannot change.
#[derive(Clone, Default)]
pub struct SimulatedDisk([CachedFile<MemoryDevice>; 2]);

impl SimulatedDisk {
    pub fn from_image(image: DiskImage) -> Self {
        Self(image.map(|contents| {
            CachedFile::new(MemoryDevice { contents: contents.clone(), fault: None }, contents)
        }))
    }

    /// Returns what a power loss would leave: the synced data and some of the unsynced writes.
    pub fn capture_image(&self, rng: &SharedRng) -> DiskImage {
        let survival_probability = [0.0, 0.5, 1.0][rng.sample_index(3)];
        self.0.each_ref().map(|file| {
            let cache = file.lock_cache();
            let mut contents = cache.device.contents.clone();
            for (offset, data) in &cache.unsynced_writes {
                if rng.sample_event(survival_probability) {
                    write_at(&mut contents, *offset, data);
                }
            }
            contents
        })
    }

    pub fn inject_fault(&self, fault: DiskFault) {
        for file in &self.0 {
            file.lock_cache().device.fault = Some(fault);
        }
    }

    pub fn has_fault(&self) -> bool {
        self.0[0].lock_cache().device.fault.is_some()
    }

    pub fn open_databases(&self, rng: &SharedRng) -> Disk {
        self.try_open_databases(rng).unwrap()
    }

    pub fn try_open_databases(&self, rng: &SharedRng) -> anyhow::Result<Disk> {
        let [log_database, snapshot_database] = self.0.clone().map(|file| {
            Database::builder().set_check_integrity_on_open(true).create_with_backend(file)
        });
        Ok(Disk {
            log_database: log_database?,
            snapshot_database: snapshot_database?,
            executor: Arc::new(DelayingExecutor(rng.clone(), self.clone())),
        })
    }
}

/// Flips one bit of a random byte that is not zero, as most of a file is.
pub fn corrupt_image(image: &mut DiskImage, rng: &SharedRng) {
    let file = &mut image[rng.sample_index(2)];
    let mut bytes: Vec<_> = file.iter_mut().filter(|byte| **byte != 0).collect();
    if !bytes.is_empty() {
        *bytes.swap_remove(rng.sample_index(bytes.len())) ^= 1 << rng.sample_index(8);
    }
}
