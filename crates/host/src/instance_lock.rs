//! Lets the directors tell a restart of a host from a second process with the same key.

use std::fs::{File, OpenOptions};
use std::io::{Read, Write};
use std::path::Path;

use trackmesh_protocol::control::{InstanceId, ProcessHistory};

/// A process that starts while others still run takes the next of these files.
const LOCK_EXTENSIONS: [&str; 4] = ["lock", "lock.1", "lock.2", "lock.3"];

/// What a process knows from the locks beside its key.
#[derive(Clone, Debug)]
pub struct Instance {
    /// Equal for all processes that held the lock on one file since the machine started.
    pub id: InstanceId,
    /// Its `exited_ids` are those of the last holders of the locks that were free.
    pub history: ProcessHistory,
}

/// An exclusive lock on a file beside the host's key, which ends with the process. The file names
/// its holder, so that any later process can prove the holder's end.
pub struct InstanceLock {
    pub instance: Instance,
    _file: File,
}

impl InstanceLock {
    /// Returns `None` if other processes hold all locks, or the system cannot identify them.
    /// The host then runs as a new instance, which only makes some verdicts more cautious.
    pub fn try_acquire(key_file: &Path) -> Option<Self> {
        let (mut first_lock, mut exited_ids) = (None, Vec::new());
        for extension in LOCK_EXTENSIONS {
            let mut options = OpenOptions::new();
            options.create(first_lock.is_none()).read(true).append(true);
            if let Ok(file) = options.open(key_file.with_added_extension(extension))
                && file.try_lock().is_ok()
            {
                let id = derive_instance(&file)?;
                exited_ids.extend(read_holder(&file, id));
                first_lock.get_or_insert((file, id));
            }
        }
        let ((mut file, id), process_id) = (first_lock?, rand::random::<u64>());
        let text = format!("{} {process_id}\n", id.0);
        if let Err(error) = file.set_len(0).and_then(|()| file.write_all(text.as_bytes())) {
            tracing::warn!(
                "cannot record this process in the lock of key_file={key_file:?}: {error}"
            );
        }
        let history = ProcessHistory { id: Some(process_id), exited_ids };
        Some(Self { instance: Instance { id, history }, _file: file })
    }
}

/// Returns the ID of the process that last held the lock `instance`. A copy of another lock's file
/// names none.
fn read_holder(mut file: &File, instance: InstanceId) -> Option<u64> {
    let mut text = String::new();
    file.read_to_string(&mut text).ok()?;
    text.strip_prefix(&format!("{} ", instance.0))?.trim().parse().ok()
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
        let instance = first.instance.id;
        assert_ne!(InstanceLock::try_acquire(&key_file).unwrap().instance.id, instance);
        drop(first);
        assert_eq!(InstanceLock::try_acquire(&key_file).unwrap().instance.id, instance);

        let copy = directory.path().join("copy.key");
        let [source, destination] =
            [&key_file, &copy].map(|path| path.with_added_extension("lock"));
        std::fs::copy(source, destination).unwrap();
        let copied = InstanceLock::try_acquire(&copy).unwrap().instance;
        assert_ne!(copied.id, instance);
        assert!(copied.history.exited_ids.is_empty());
    }

    #[test]
    fn a_process_proves_the_end_of_exactly_the_holders_whose_locks_are_free() {
        let directory = tempfile::tempdir().unwrap();
        let acquire_lock =
            || InstanceLock::try_acquire(&directory.path().join("host.key")).unwrap();
        let [first, second, third] = [(); 3].map(|()| acquire_lock());
        assert!(third.instance.history.exited_ids.is_empty());
        let expected = [first, third].map(|lock| lock.instance.history.id.unwrap());
        assert_eq!(acquire_lock().instance.history.exited_ids, expected);
        drop(second);
    }

    /// Files that are created within one tick of the kernel have the same creation time, as in a
    /// disk image.
    #[test]
    fn locks_that_are_held_at_the_same_time_never_share_an_instance() {
        let directory = tempfile::tempdir().unwrap();
        let key_files = (0..100).map(|index| directory.path().join(format!("{index}.key")));
        let locks = Vec::from_iter(key_files.map(|path| InstanceLock::try_acquire(&path).unwrap()));
        let instances =
            std::collections::BTreeSet::from_iter(locks.iter().map(|lock| lock.instance.id));
        assert_eq!(instances.len(), locks.len());
    }
}
