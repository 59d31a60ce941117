//! A [`VolatileStore`] in a file of the memory-backed `/dev/shm`.

use std::fs::{self, File};
use std::os::unix::fs::{FileExt, MetadataExt, OpenOptionsExt};
use std::path::Path;
use std::time::Duration;

use anyhow::ensure;
use nix::time::ClockId;

use super::VolatileStore;

const DIRECTORY: &str = "/dev/shm";
const FILE_NAME_PREFIX: &str = "trackmesh-director-";
/// A running replica writes its file many times a second, and a later one ignores an older file.
const MAX_FILE_AGE: Duration = Duration::from_secs(60);
/// The length and checksum of the contents.
const HEADER_BYTES: usize = 8;

pub(super) struct SharedMemoryFile(File);

impl SharedMemoryFile {
    pub fn open(name: &str) -> anyhow::Result<Self> {
        let mounts = fs::read_to_string("/proc/self/mounts")?;
        let file_system = mounts.lines().rev().find_map(|line| {
            let mut columns = line.split(' ').skip(1);
            (columns.next()? == DIRECTORY).then(|| columns.next())?
        });
        ensure!(
            file_system == Some("tmpfs"),
            "{DIRECTORY} has file_system={file_system:?}, expected tmpfs"
        );
        remove_expired_files();
        let path = Path::new(DIRECTORY).join(format!("{FILE_NAME_PREFIX}{name}"));
        let mut options = File::options();
        options.read(true).write(true).create(true).mode(0o600).custom_flags(nix::libc::O_NOFOLLOW);
        let file = options.open(&path)?;
        // Every user may create files in the directory.
        let (metadata, user_id) = (file.metadata()?, fs::metadata("/proc/self")?.uid());
        ensure!(
            metadata.uid() == user_id && metadata.mode() & 0o077 == 0 && metadata.nlink() == 1,
            "path={path:?} is not private to uid={user_id}"
        );
        file.try_lock()?;
        if metadata.len() == 0 {
            // Fails now, and not at a commit, if the file system is full.
            file.write_all_at(&[0; 4096], 0)?;
        }
        Ok(Self(file))
    }
}

fn remove_expired_files() {
    for entry in fs::read_dir(DIRECTORY).into_iter().flatten().flatten() {
        let get_age = || entry.metadata().ok()?.modified().ok()?.elapsed().ok();
        if entry.file_name().to_string_lossy().starts_with(FILE_NAME_PREFIX)
            && get_age() > Some(MAX_FILE_AGE)
        {
            fs::remove_file(entry.path()).ok();
        }
    }
}

impl VolatileStore for SharedMemoryFile {
    fn load_bytes(&mut self) -> Option<Vec<u8>> {
        let mut contents = vec![0; self.0.metadata().ok()?.len() as usize];
        self.0.read_exact_at(&mut contents, 0).ok()?;
        let (header, remainder) = contents.split_first_chunk::<HEADER_BYTES>()?;
        let bytes = remainder.get(..(u64::from_be_bytes(*header) >> 32) as usize)?;
        (*header == create_header(bytes)).then(|| bytes.to_vec())
    }

    fn save_bytes(&mut self, bytes: &[u8]) -> std::io::Result<()> {
        self.0.write_all_at(&[&create_header(bytes), bytes].concat(), 0)
    }

    fn read_uptime(&self) -> Duration {
        ClockId::CLOCK_BOOTTIME.now().expect("Linux has had this clock since 2.6.39").into()
    }
}

fn create_header(bytes: &[u8]) -> [u8; HEADER_BYTES] {
    ((bytes.len() as u64) << 32 | u64::from(crc32fast::hash(bytes))).to_be_bytes()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_next_process_reads_the_last_complete_write() {
        let name = format!("test-{}", rand::random::<u64>());
        let mut file = SharedMemoryFile::open(&name).unwrap();
        file.save_bytes(b"a longer record").unwrap();
        file.save_bytes(b"record").unwrap();
        assert!(SharedMemoryFile::open(&name).is_err());
        assert_eq!(file.load_bytes().unwrap(), b"record");
        file.0.write_all_at(b"x", HEADER_BYTES as u64).unwrap();
        assert_eq!(file.load_bytes(), None);
        fs::remove_file(format!("{DIRECTORY}/{FILE_NAME_PREFIX}{name}")).unwrap();
    }
}
