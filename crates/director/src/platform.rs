//! The system clock, files and memory of a replica, which the lab replaces to inject faults.

pub mod page_cache;
#[cfg(target_os = "linux")]
mod shared_memory;

use std::path::Path;
use std::time::Duration;

use redb::{Builder, Database};

pub trait Platform: Sync {
    fn read_unix_time_us(&self) -> i64;

    /// Opens the database at `path`, creating it if it is missing.
    fn open_database(&self, builder: &Builder, path: &Path) -> anyhow::Result<Database>;

    /// Returns `None` if the machine has no memory that outlives the process.
    fn open_volatile_store(&self, _name: &str) -> Option<Box<dyn VolatileStore>> {
        None
    }
}

/// One value in memory that outlives the process, but not a restart of the machine.
pub trait VolatileStore: Send {
    /// Returns `None` if the last write is incomplete.
    fn load_bytes(&mut self) -> Option<Vec<u8>>;

    fn save_bytes(&mut self, bytes: &[u8]) -> std::io::Result<()>;

    /// Returns the time since the machine started, suspensions included.
    fn read_uptime(&self) -> Duration;
}

/// The clock and the files of the operating system.
pub struct SystemPlatform;

impl Platform for SystemPlatform {
    fn read_unix_time_us(&self) -> i64 {
        trackmesh_support::read_unix_time_us()
    }

    fn open_database(&self, builder: &Builder, path: &Path) -> anyhow::Result<Database> {
        Ok(builder.create(path)?)
    }

    #[cfg(target_os = "linux")]
    fn open_volatile_store(&self, name: &str) -> Option<Box<dyn VolatileStore>> {
        let file = shared_memory::SharedMemoryFile::open(name).inspect_err(|error| {
            tracing::warn!("cannot keep a restart record, so a restart needs the others: {error:#}")
        });
        Some(Box::new(file.ok()?))
    }
}
