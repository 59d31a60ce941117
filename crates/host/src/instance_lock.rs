//! Lets the directors tell a restart of a host from a second process with the same key.

use std::fs::{File, OpenOptions};
use std::path::Path;

use trackmesh_protocol::control::InstanceId;

/// An exclusive lock on a file beside the host's key, which ends with the process.
pub struct InstanceLock {
    /// Equal for all processes that held the lock on this file since the machine started.
    pub instance: InstanceId,
    _file: File,
}

impl InstanceLock {
    /// Returns `None` if another process holds the lock, or the system cannot identify it.
    /// The host then runs as a new instance, which only makes some verdicts more cautious.
    pub fn try_acquire(key_file: &Path) -> Option<Self> {
        let path = key_file.with_added_extension("lock");
        let file = OpenOptions::new().create(true).append(true).open(path).ok()?;
        file.try_lock().ok()?;
        Some(Self { instance: derive_instance(&file)?, _file: file })
    }
}

/// A lock excludes only the holders of one inode in one running kernel. Nothing on the disk can
/// identify it, because a disk image preserves all of that.
#[cfg(target_os = "linux")]
fn derive_instance(file: &File) -> Option<InstanceId> {
    use std::os::unix::fs::MetadataExt;

    let boot_id = std::fs::read_to_string("/proc/sys/kernel/random/boot_id").ok()?;
    let metadata = file.metadata().ok()?;
    let identity = format!("{boot_id} {} {}", metadata.dev(), metadata.ino());
    let digest = ring::digest::digest(&ring::digest::SHA256, identity.as_bytes());
    Some(InstanceId(u64::from_le_bytes(*digest.as_ref().first_chunk()?)))
}

#[cfg(not(target_os = "linux"))]
fn derive_instance(_file: &File) -> Option<InstanceId> {
    None
}

#[cfg(all(test, target_os = "linux"))]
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

        let copy = directory.path().join("copy.key");
        let [source, destination] =
            [&key_file, &copy].map(|path| path.with_added_extension("lock"));
        std::fs::copy(source, destination).unwrap();
        assert_ne!(InstanceLock::try_acquire(&copy).unwrap().instance, instance);
    }

    /// Files that are created within one tick of the kernel have the same creation time, as in a
    /// disk image.
    #[test]
    fn locks_that_are_held_at_the_same_time_never_share_an_instance() {
        let directory = tempfile::tempdir().unwrap();
        let key_files = (0..100).map(|index| directory.path().join(format!("{index}.key")));
        let locks = Vec::from_iter(key_files.map(|path| InstanceLock::try_acquire(&path).unwrap()));
        let instances =
            std::collections::BTreeSet::from_iter(locks.iter().map(|lock| lock.instance));
        assert_eq!(instances.len(), locks.len());
    }
}
