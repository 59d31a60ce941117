//! Lets the directors tell a restart of a host from a second process with the same key.

use std::fs::{File, OpenOptions};
use std::path::Path;
use std::time::UNIX_EPOCH;

use trackmesh_protocol::control::InstanceId;

/// An exclusive lock on a file beside the host's key, which ends with the process.
pub struct InstanceLock {
    /// Equal for all processes that held the lock on this file, and different for a copy of it.
    pub instance: InstanceId,
    _file: File,
}

impl InstanceLock {
    /// Returns `None` if another process holds the lock, or the file system cannot provide it.
    /// The host then runs as a new instance, which only makes some verdicts more cautious.
    pub fn try_acquire(key_file: &Path) -> Option<Self> {
        let path = key_file.with_added_extension("lock");
        let file = OpenOptions::new().create(true).append(true).open(path).ok()?;
        file.try_lock().ok()?;
        let created_at = file.metadata().ok()?.created().ok()?.duration_since(UNIX_EPOCH).ok()?;
        Some(Self { instance: InstanceId(created_at.as_nanos() as u64), _file: file })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_consecutive_holders_of_one_lock_share_an_instance() {
        let directory = tempfile::tempdir().unwrap();
        let key_file = directory.path().join("host.key");
        let first = InstanceLock::try_acquire(&key_file).unwrap();
        assert!(InstanceLock::try_acquire(&key_file).is_none());
        let instance = first.instance;
        drop(first);
        assert_eq!(InstanceLock::try_acquire(&key_file).unwrap().instance, instance);

        // File times have the resolution of the kernel's tick.
        std::thread::sleep(std::time::Duration::from_millis(20));
        let copy = directory.path().join("copy.key");
        let [source, destination] =
            [&key_file, &copy].map(|path| path.with_added_extension("lock"));
        std::fs::copy(source, destination).unwrap();
        assert_ne!(InstanceLock::try_acquire(&copy).unwrap().instance, instance);
    }
}
