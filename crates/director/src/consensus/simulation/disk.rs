//! A disk below redb that loses unsynced writes, fills up, or returns to an earlier image.

use std::io;
use std::sync::Arc;

use futures_util::future::BoxFuture;
use parking_lot::Mutex;
use redb::{BackendError, Database, StorageBackend};

use super::SharedRng;
use crate::consensus::storage::{BlockingExecutor, Disk};

/// The contents of the log file and the snapshot file.
pub type DiskImage = [Vec<u8>; 2];

#[derive(Clone, Copy, Debug, PartialEq)]
pub enum DiskFault {
    /// Writes fail.
    Full,
    /// Writes succeed but syncs fail, so the power loss that follows interrupts a transaction.
    SyncFailure,
}

#[derive(Debug, Default)]
struct FileState {
    cached: Vec<u8>,
    synced: Vec<u8>,
    unsynced_writes: Vec<(usize, Vec<u8>)>,
    fault: Option<DiskFault>,
}

#[derive(Clone, Debug, Default)]
struct SimulatedFile(Arc<Mutex<FileState>>);

impl SimulatedFile {
    fn lock_for_write(&self) -> io::Result<parking_lot::MutexGuard<'_, FileState>> {
        let file = self.0.lock();
        if file.fault == Some(DiskFault::Full) {
            return Err(io::ErrorKind::StorageFull.into());
        }
        Ok(file)
    }
}

fn write_at(contents: &mut Vec<u8>, offset: usize, data: &[u8]) {
    set_length(contents, contents.len().max(offset + data.len()));
    contents[offset..][..data.len()].copy_from_slice(data);
}

/// Faster than `Vec::resize` in an unoptimized build.
fn set_length(contents: &mut Vec<u8>, length: usize) {
    contents.truncate(length);
    contents.extend_from_slice(&vec![0; length - contents.len()]);
}

impl StorageBackend for SimulatedFile {
    fn len(&self) -> Result<u64, BackendError> {
        Ok(self.0.lock().cached.len() as u64)
    }

    fn read(&self, offset: u64, output: &mut [u8]) -> Result<(), BackendError> {
        let file = self.0.lock();
        let mut suffix = file.cached.get(offset as usize..).unwrap_or_default();
        Ok(io::Read::read_exact(&mut suffix, output)?)
    }

    fn set_len(&self, length: u64) -> Result<(), BackendError> {
        set_length(&mut self.lock_for_write()?.cached, length as usize);
        Ok(())
    }

    fn write(&self, offset: u64, data: &[u8]) -> Result<(), BackendError> {
        let mut file = self.lock_for_write()?;
        write_at(&mut file.cached, offset as usize, data);
        file.unsynced_writes.push((offset as usize, data.to_vec()));
        Ok(())
    }

    fn sync_data(&self) -> Result<(), BackendError> {
        let file = &mut *self.lock_for_write()?;
        if file.fault.is_some() {
            return Err(io::Error::other("simulated sync failure").into());
        }
        for (offset, data) in file.unsynced_writes.drain(..) {
            write_at(&mut file.synced, offset, &data);
        }
        set_length(&mut file.synced, file.cached.len());
        Ok(())
    }
}

/// Runs each job on the simulation's thread, between two random delays.
struct DelayingExecutor(SharedRng);

impl BlockingExecutor for DelayingExecutor {
    fn run_job(&self, job: Box<dyn FnOnce() + Send>) -> BoxFuture<'static, ()> {
        let rng = self.0.clone();
        Box::pin(async move {
            rng.sleep_up_to(if rng.sample_outlier(0.01) { 300 } else { 3 }).await;
            job();
            rng.sleep_up_to(2).await;
        })
    }
}

/// The disk of one process. A restarted replica gets a copy, which its predecessor cannot change.
#[derive(Clone, Default)]
pub struct SimulatedDisk([SimulatedFile; 2]);

impl SimulatedDisk {
    pub fn from_image(image: DiskImage) -> Self {
        Self(image.map(|synced| {
            let state = FileState { cached: synced.clone(), synced, ..FileState::default() };
            SimulatedFile(Arc::new(Mutex::new(state)))
        }))
    }

    /// Returns what a power loss would leave: the synced data and some of the unsynced writes.
    pub fn capture_image(&self, rng: &SharedRng) -> DiskImage {
        let survival_probability = [0.0, 0.5, 1.0][rng.sample_index(3)];
        self.0.each_ref().map(|file| {
            let file = file.0.lock();
            let mut contents = file.synced.clone();
            for (offset, data) in &file.unsynced_writes {
                if rng.sample_event(survival_probability) {
                    write_at(&mut contents, *offset, data);
                }
            }
            contents
        })
    }

    pub fn inject_fault(&self, fault: DiskFault) {
        for file in &self.0 {
            file.0.lock().fault = Some(fault);
        }
    }

    pub fn has_fault(&self) -> bool {
        self.0[0].0.lock().fault.is_some()
    }

    pub fn open_databases(&self, rng: &SharedRng) -> Disk {
        let [log_database, snapshot_database] =
            self.0.clone().map(|file| Database::builder().create_with_backend(file).unwrap());
        Disk { log_database, snapshot_database, executor: Arc::new(DelayingExecutor(rng.clone())) }
    }
}
