//! The system clock and files of a replica, which the lab replaces to inject faults.

pub mod page_cache;

use std::path::Path;

use redb::{Builder, Database};

pub trait Platform: Sync {
    fn read_unix_time_us(&self) -> i64;

    /// Opens the database at `path`, creating it if it is missing.
    fn open_database(&self, builder: &Builder, path: &Path) -> anyhow::Result<Database>;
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
}
