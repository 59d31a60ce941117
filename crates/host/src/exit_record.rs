//! Lets a host's next process prove that the earlier ones have exited, also after a reboot.
//!
//! The report of an exit reaches no director if the host is offline or was rejected. An entry names
//! one process, so it stays true in any copy of the file.

use std::path::PathBuf;

use trackmesh_protocol::control::{MAX_EXITED_PROCESSES, ProcessHistory};
use trackmesh_support::{read_text_file, write_secret_file};

/// Adds this process to the file when it is dropped, so it must outlive all media of the host.
pub struct ExitRecord {
    path: Option<PathBuf>,
    pub history: ProcessHistory,
    /// No director awaits the exit of a process that has not joined.
    pub has_joined: bool,
}

impl ExitRecord {
    /// A missing or damaged file proves nothing, which only makes some verdicts more cautious.
    /// `history` is what the process knows without it.
    pub fn open(path: Option<PathBuf>, mut history: ProcessHistory) -> Self {
        let text = path.as_deref().and_then(|path| read_text_file(path).ok()).unwrap_or_default();
        let ids = text.lines().filter_map(|line| line.parse().ok());
        let recorded_ids = Vec::from_iter(ids.take(MAX_EXITED_PROCESSES));
        history.exited_ids.retain(|id| !recorded_ids.contains(id));
        history.exited_ids.extend(recorded_ids);
        history.exited_ids.truncate(MAX_EXITED_PROCESSES);
        history.id.get_or_insert_with(rand::random);
        Self { path, history, has_joined: false }
    }
}

impl Drop for ExitRecord {
    fn drop(&mut self) {
        let Some(path) = self.path.as_ref().filter(|_| self.has_joined) else { return };
        let ids = self.history.id.iter().chain(&self.history.exited_ids).take(MAX_EXITED_PROCESSES);
        let text = String::from_iter(ids.map(|id| format!("{id}\n")));
        if let Err(error) = write_secret_file(path, &text) {
            tracing::warn!("cannot record the exit of this process: {error:#}");
        }
    }
}
