//! Finds the data directories that an operator moved away before a restore, because they hold the
//! revocations that followed the backup.

use std::collections::BTreeSet;
use std::path::{Path, PathBuf};

use trackmesh_director_core::{CheckpointSigner, DirectorState};

use crate::backup::Backup;
use crate::consensus::storage::Disk;
use crate::group::NewGroup;

/// Covers `data.old`, `old/data` and `director-2/data`.
const SEARCH_DEPTH: usize = 2;

/// States of the group of a backup, each with its data directory.
pub struct LaterStates {
    /// The latest one that descends from the backup.
    pub descendant: Option<(PathBuf, DirectorState)>,
    /// The directories of those that ran after it, or after the backup, but may be drills.
    pub skipped_directories: Vec<PathBuf>,
}

/// Searches near the files of `new_group`.
pub fn find_later_states(backup: &Backup<DirectorState>, new_group: &NewGroup) -> LaterStates {
    let signer = CheckpointSigner::new(backup.tls.get_private_key());
    let read_state = |directory: PathBuf| {
        let result = read_copy(&directory);
        let state =
            result.inspect_err(|error| tracing::warn!("cannot read {directory:?}: {error:#}"));
        Some((directory.clone(), state.ok()??))
    };
    let states = (list_nearby_directories([&new_group.data_directory, &new_group.group_file])
        .into_iter())
    .filter(|directory| Disk::check_files_exist(directory).is_ok())
    .filter_map(read_state)
    .filter(|(_, state)| state.has_signer(signer));
    let mut states = Vec::from_iter(states);
    // A restore replaces the group before it only if it took all of that group's credentials.
    // Otherwise it may be a drill.
    states.sort_by_key(|(_, state)| (state.count_restores(), state.get_clock_floor()));
    let descendant = (states.iter())
        .filter(|(_, state)| {
            state.descends_from(&backup.state) && !state.has_older_backup(&backup.state)
        })
        .reduce(|latest, next| if next.1.descends_from(&latest.1) { next } else { latest })
        .cloned();
    let clock_floor =
        descendant.as_ref().map_or(&backup.state, |(_, state)| state).get_clock_floor();
    states.retain(|(_, state)| state.get_clock_floor() > clock_floor);
    let skipped_directories = states.into_iter().map(|(directory, _)| directory).collect();
    LaterStates { descendant, skipped_directories }
}

fn list_nearby_directories(paths: [&Path; 2]) -> BTreeSet<PathBuf> {
    let parents = paths.map(|path| Some(std::path::absolute(path).ok()?.parent()?.to_owned()));
    let mut directories = BTreeSet::from_iter(parents.into_iter().flatten());
    for _ in 0..SEARCH_DEPTH {
        let entries = directories.iter().flat_map(std::fs::read_dir).flatten().flatten();
        let children =
            Vec::from_iter(entries.map(|entry| entry.path()).filter(|path| path.is_dir()));
        directories.extend(children);
    }
    directories
}

/// Opening the files themselves would lock and modify them, and they may belong to another group.
fn read_copy(data_directory: &Path) -> anyhow::Result<Option<DirectorState>> {
    let disk = Disk::open_copy(data_directory)?;
    let group_id = disk.read_group_id()?;
    disk.replay_log(&group_id)
}
