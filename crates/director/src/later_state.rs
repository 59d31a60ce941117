//! Finds the data directories that an operator moved away before a restore, because they hold the
//! revocations that followed the backup.

use std::collections::BTreeSet;
use std::path::{Path, PathBuf};
use std::time::Duration;

use anyhow::Context;
use tokio::sync::oneshot;
use trackmesh_director_core::{Action, CheckpointSigner, DirectorState, RevocationGap};

use crate::backup::Backup;
use crate::consensus::Consensus;
use crate::consensus::storage::Disk;
use crate::driver::Driver;
use crate::group::NewGroup;
use crate::server::ServerConfig;

/// Covers `data.old`, `old/data` and `director-2/data`.
const SEARCH_DEPTH: usize = 2;
const RETRY_INTERVAL: Duration = Duration::from_millis(20);
/// Exists in the data directory of a new replica until it has repeated its machine's revocations.
const PENDING_SEARCH_FILE_NAME: &str = "revocation-search.pending";

/// A search that [`start_revocation_search`] has started.
pub(crate) struct RevocationSearch {
    sources: oneshot::Receiver<Vec<(PathBuf, DirectorState)>>,
    signer: CheckpointSigner,
    pending_file: PathBuf,
}

/// The data directories that [`merge_later_states`] has used.
pub struct MergedStates {
    pub credential_directory: Option<PathBuf>,
    /// Those that may be drills, each with the credentials that it has revoked.
    pub revocation_directories: Vec<(PathBuf, Vec<String>)>,
}

/// States of the group of a backup, each with its data directory.
struct LaterStates {
    /// The latest one that descends from the backup.
    descendant: Option<(PathBuf, DirectorState)>,
    /// Those that ran after it, or after the backup, but may be drills.
    skipped: Vec<(PathBuf, DirectorState)>,
}

/// Gives `backup` the credentials of the latest state near the files of `new_group` that descends
/// from it, and the revocations of those that ran later.
pub fn merge_later_states(
    backup: &mut Backup<DirectorState>,
    new_group: &NewGroup,
) -> anyhow::Result<MergedStates> {
    let LaterStates { descendant, skipped } = find_later_states(backup, new_group);
    let (backup_floor, state) = (backup.state.get_clock_floor(), &mut backup.state);
    if let Some((_, later)) = &descendant {
        state.replace_credentials(later)?;
        state.copy_revocations(later);
    }
    let credential_floor = state.get_clock_floor();
    state.set_revocation_gap(Some(RevocationGap { backup_floor, credential_floor }));
    let merge_revocations = |(directory, later): (PathBuf, DirectorState)| {
        let revocations = state.list_missed_revocations(&later.export_revocations());
        let actions = state.list_revoking_actions(&revocations);
        state.merge_revocations(&revocations);
        (directory, actions.iter().map(describe_credential).collect())
    };
    Ok(MergedStates {
        credential_directory: descendant.map(|(directory, _)| directory),
        revocation_directories: skipped.into_iter().map(merge_revocations).collect(),
    })
}

fn find_later_states(backup: &Backup<DirectorState>, new_group: &NewGroup) -> LaterStates {
    let signer = CheckpointSigner::new(backup.tls.get_private_key());
    let directories = list_data_directories(&[&new_group.data_directory, &new_group.group_file]);
    let mut states = Vec::from_iter(read_states(directories, signer, None));
    states.retain(|(_, state)| {
        state.has_signer(signer) || state.is_unsigned_successor_of(&backup.state)
    });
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
    LaterStates { descendant, skipped: states }
}

/// Starts the search on the machine of a new replica of a restored group, whose directories the
/// restore could not read. Call it before the data directory is created. Each later start
/// searches again, until [`repeat_revocations`] has finished once.
pub(crate) fn start_revocation_search(
    config: &ServerConfig,
) -> anyhow::Result<Option<RevocationSearch>> {
    let pending_file = config.data_directory.join(PENDING_SEARCH_FILE_NAME);
    if config.group.restored_at_us != 0 && !Disk::exists_in(&config.data_directory) {
        // Opening the databases syncs the directory.
        Disk::create_directory(&config.data_directory)?;
        std::fs::write(&pending_file, "")
            .with_context(|| format!("cannot create file={pending_file:?}"))?;
    }
    if config.group.restored_at_us == 0 || !pending_file.exists() {
        return Ok(None);
    }
    let signer = CheckpointSigner::new(config.group.tls.get_private_key());
    let (data_directory, group_id) = (config.data_directory.clone(), config.group.group_id.clone());
    let (sender, receiver) = oneshot::channel();
    // The runtime would wait for a blocking task at shutdown.
    std::thread::spawn(move || {
        let mut directories = list_data_directories(&[&data_directory]);
        directories.retain(|directory| {
            Some(directory) != std::path::absolute(&data_directory).ok().as_ref()
        });
        let states = read_states(directories, signer, Some(&group_id));
        sender.send(states.collect()).ok();
    });
    Ok(Some(RevocationSearch { sources: receiver, signer, pending_file }))
}

/// Commits the revocations that the `search` has found and the restore has undone. No operator sees
/// them first, so it takes none from a possible drill, and none once the membership has changed.
pub(crate) async fn repeat_revocations(
    search: RevocationSearch,
    consensus: Consensus<DirectorState>,
    driver: Driver,
) {
    let RevocationSearch { sources, signer, pending_file } = search;
    let Ok(sources) = sources.await else { return };
    if !sources.is_empty() {
        commit_revocations(&sources, signer, &consensus, &driver).await;
    }
    if let Err(error) = std::fs::remove_file(&pending_file) {
        tracing::warn!("cannot remove file={pending_file:?}: {error}");
    }
}

async fn commit_revocations(
    sources: &[(PathBuf, DirectorState)],
    signer: CheckpointSigner,
    consensus: &Consensus<DirectorState>,
    driver: &Driver,
) {
    loop {
        if driver.wait_until_started().await.is_ok()
            && let Ok(state) = consensus.read_linearizable(DirectorState::clone).await
        {
            if consensus.get_committed_membership().log_id().is_some_and(|id| id.index > 0) {
                return;
            }
            let sources = sources.iter().filter(|(_, source)| {
                source.has_signer(signer) || source.is_unsigned_state_of(&state)
            });
            let missed = (sources.clone()).flat_map(|(_, source)| {
                state.list_ancestor_revocations(&source.export_revocations())
            });
            let actions = state.list_revoking_actions(&Vec::from_iter(missed));
            if actions.is_empty() {
                for (directory, source) in sources {
                    log_unconfirmed_revocations(&state, directory, source);
                }
                return;
            }
            for action in actions {
                let credential = describe_credential(&action);
                if driver.submit_action(action).await.is_err() {
                    break;
                }
                tracing::warn!(
                    "revoked {credential}, as in a data directory from before the restore"
                );
            }
        }
        tokio::time::sleep(RETRY_INTERVAL).await;
    }
}

/// `source` may be a drill, or of a release that recorded no revocations, so the operator decides.
fn log_unconfirmed_revocations(state: &DirectorState, directory: &Path, source: &DirectorState) {
    let actions = state.list_unconfirmed_revocations(source);
    if !actions.is_empty() {
        let credentials = Vec::from_iter(actions.iter().map(describe_credential)).join(", ");
        tracing::warn!(
            "data_directory={directory:?} ran after the backup and lacks credentials that are \
             valid now; unless it was a drill, revoke {credentials}"
        );
    }
}

/// Names what an action of [`DirectorState::list_revoking_actions`] revokes.
fn describe_credential(action: &Action) -> String {
    match action {
        Action::RevokeToken { name } => format!("token={name:?}"),
        Action::RevokeInvitation { session, host } => {
            format!("the invitation of host={host:?} in session={session:?}")
        }
        _ => unreachable!("the action revokes no credential"),
    }
}

/// Reads the states with `signer` or, from releases before 0.2.0, with none, except
/// those of the group `excluded_group_id`.
fn read_states(
    directories: Vec<PathBuf>,
    signer: CheckpointSigner,
    excluded_group_id: Option<&str>,
) -> impl Iterator<Item = (PathBuf, DirectorState)> {
    let read_state = move |directory: PathBuf| {
        let result = read_copy(&directory, excluded_group_id);
        let state =
            result.inspect_err(|error| tracing::warn!("cannot read {directory:?}: {error:#}"));
        Some((directory.clone(), state.ok()??))
    };
    directories.into_iter().filter_map(read_state).filter(move |(_, state)| {
        state.has_signer(signer) || state.has_signer(CheckpointSigner::default())
    })
}

fn list_data_directories(paths: &[&Path]) -> Vec<PathBuf> {
    let get_parent = |path| Some(std::path::absolute(path).ok()?.parent()?.to_owned());
    let mut directories = BTreeSet::from_iter(paths.iter().filter_map(get_parent));
    for _ in 0..SEARCH_DEPTH {
        let entries = directories.iter().flat_map(std::fs::read_dir).flatten().flatten();
        let children =
            Vec::from_iter(entries.map(|entry| entry.path()).filter(|path| path.is_dir()));
        directories.extend(children);
    }
    directories.into_iter().filter(|directory| Disk::check_files_exist(directory).is_ok()).collect()
}

/// Opening the files themselves would lock and modify them, and they may belong to another group.
fn read_copy(
    data_directory: &Path,
    excluded_group_id: Option<&str>,
) -> anyhow::Result<Option<DirectorState>> {
    let disk = Disk::open_copy(data_directory)?;
    let group_id = disk.read_group_id()?;
    if excluded_group_id == Some(&group_id) {
        return Ok(None);
    }
    disk.replay_log(&group_id)
}
