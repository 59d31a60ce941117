//! A model of the page cache for fault tests: a write reaches the device only when it is synced.

use std::fmt::Debug;
use std::io;
use std::sync::Arc;

use parking_lot::{Mutex, MutexGuard};
use redb::{BackendError, StorageBackend};

/// An offset, and the bytes written there.
pub type FileWrite = (usize, Vec<u8>);

/// Holds what survives a power loss.
pub trait Device: Debug + Send + 'static {
    /// Fails if the device is full.
    fn check_free_space(&self) -> io::Result<()>;

    /// Applies `writes` in order, and then sets the file's `length`.
    fn sync_writes(&mut self, writes: &[FileWrite], length: usize) -> io::Result<()>;
}

#[derive(Debug, Default)]
pub struct PageCache<D> {
    pub device: D,
    pub unsynced_writes: Vec<FileWrite>,
    contents: Vec<u8>,
}

#[derive(Clone, Debug, Default)]
pub struct CachedFile<D>(Arc<Mutex<PageCache<D>>>);

impl<D: Device> CachedFile<D> {
    /// `device` must hold `contents`.
    pub fn new(device: D, contents: Vec<u8>) -> Self {
        Self(Arc::new(Mutex::new(PageCache { device, unsynced_writes: Vec::new(), contents })))
    }

    pub fn lock_cache(&self) -> MutexGuard<'_, PageCache<D>> {
        self.0.lock()
    }

    fn lock_for_write(&self) -> io::Result<MutexGuard<'_, PageCache<D>>> {
        let cache = self.lock_cache();
        cache.device.check_free_space().map(|()| cache)
    }
}

pub(crate) fn write_at(contents: &mut Vec<u8>, offset: usize, data: &[u8]) {
    set_length(contents, contents.len().max(offset + data.len()));
    contents[offset..][..data.len()].copy_from_slice(data);
}

/// Faster than `Vec::resize` in an unoptimized build.
pub(crate) fn set_length(contents: &mut Vec<u8>, length: usize) {
    contents.truncate(length);
    contents.extend_from_slice(&vec![0; length - contents.len()]);
}

impl<D: Device> StorageBackend for CachedFile<D> {
    fn len(&self) -> Result<u64, BackendError> {
        Ok(self.lock_cache().contents.len() as u64)
    }

    fn read(&self, offset: u64, output: &mut [u8]) -> Result<(), BackendError> {
        let cache = self.lock_cache();
        let mut suffix = cache.contents.get(offset as usize..).unwrap_or_default();
        Ok(io::Read::read_exact(&mut suffix, output)?)
    }

    fn set_len(&self, length: u64) -> Result<(), BackendError> {
        set_length(&mut self.lock_for_write()?.contents, length as usize);
        Ok(())
    }

    fn write(&self, offset: u64, data: &[u8]) -> Result<(), BackendError> {
        let mut cache = self.lock_for_write()?;
        write_at(&mut cache.contents, offset as usize, data);
        cache.unsynced_writes.push((offset as usize, data.to_vec()));
        Ok(())
    }

    fn sync_data(&self) -> Result<(), BackendError> {
        let cache = &mut *self.lock_for_write()?;
        cache.device.sync_writes(&cache.unsynced_writes, cache.contents.len())?;
        cache.unsynced_writes.clear();
        Ok(())
    }
}
