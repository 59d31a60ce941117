//! Tracks the processes that may still run although a deletion or a restore has removed their joins.
//!
//! Such a process learns of no edit, and the crew knows its tracks by the same names as those of a
//! later session with the same name. That session therefore inherits it, until it reports its exit,
//! its instance joins, or the crew confirms that it has stopped.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use imbl::{OrdMap, OrdSet};
use serde::{Deserialize, Serialize};
use trackmesh_protocol::ids::{HostId, Incarnation};
use trackmesh_protocol::manifest::{HostRole, Manifest};
use trackmesh_protocol::name::fold_name;

use super::fences::Process;
use super::{DirectorState, Outcome, Session, SessionId};
use crate::command::{Command, MemberChange, MemberUpdate, Response};

/// For all deleted sessions together. Beyond it, the oldest session's are forgotten.
const MAX_DETACHED_PROCESSES: usize = 65_536;
/// For one name. Beyond it, the oldest are forgotten.
const MAX_PROCESSES_PER_SESSION: usize = 8192;

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(super) struct EarlierProcess {
    /// Has no ID, because that would name a host of the later session.
    pub process: Process,
    /// What the report of its exit names.
    id: Option<(SessionId, HostId, Incarnation)>,
}

pub(super) type EarlierProcesses = Arc<Vec<EarlierProcess>>;
/// By deleted session, its folded name and its processes, until a session has that name again.
pub(super) type DetachedProcesses = OrdMap<SessionId, (Arc<str>, EarlierProcesses)>;
/// By the folded name of a deleted session that has had an epoch, its `RecoveryState::fenced_names`.
pub(super) type DetachedFencedNames = OrdMap<String, OrdSet<String>>;

impl DirectorState {
    /// Call it before the session `id` is removed.
    pub(super) fn detach_processes(&mut self, id: SessionId) {
        let session = &self.sessions[&id];
        if let Some(names) = &session.recovery.fenced_names {
            self.detached_fenced_names.insert(fold_name(&session.name), names.clone());
        }
        let mut processes = Vec::clone(&session.earlier_processes);
        processes.extend(session.list_running_processes().into_iter().map(|process| {
            EarlierProcess {
                id: process.id.map(|(host, incarnation)| (id, host, incarnation)),
                process: Process { id: None, ..process },
            }
        }));
        self.insert_detached_processes(id, &session.name.clone(), processes);
    }

    /// Adds the processes that may run according to `later`, a later state than this backup.
    pub(super) fn merge_running_processes(&mut self, later: &Self) {
        let of_sessions = later.sessions.values().map(|session| {
            let processes = session.list_running_processes();
            (&session.name, &session.earlier_processes, processes)
        });
        let of_deleted_sessions = (later.detached_processes.values())
            .map(|(name, earlier_processes)| (name, earlier_processes, BTreeSet::new()));
        let session_ids =
            BTreeMap::from_iter(self.sessions.iter().map(|(id, it)| (fold_name(&it.name), *id)));
        for (name, earlier_processes, mut running) in of_sessions.chain(of_deleted_sessions) {
            running.extend(earlier_processes.iter().map(|earlier| earlier.process.clone()));
            if let Some(id) = session_ids.get(&fold_name(name)) {
                let session = Arc::make_mut(&mut self.sessions[id]);
                // The epoch fences those that the backup has.
                let unfenced = &running - &session.list_running_processes();
                append_processes(Arc::make_mut(&mut session.earlier_processes), unfenced);
            } else {
                let mut processes = Vec::clone(&self.take_detached_processes(name));
                append_processes(&mut processes, running);
                // The restored group may give the ID that `later` has to another session.
                let mut ids = (0..=u64::MAX).rev().map(SessionId);
                let id = ids.find(|id| !self.detached_processes.contains_key(id));
                let id = id.expect("there are fewer detached sessions than IDs");
                self.insert_detached_processes(id, name, processes);
            }
        }
        // `later` does not know the processes that its own epochs have lost.
        let sessions = later.sessions.values().filter(|it| it.recovery.fenced_names.is_some());
        let names = sessions.map(|session| fold_name(&session.name));
        for name in names.chain(later.detached_fenced_names.keys().cloned()) {
            if !session_ids.contains_key(&name) {
                self.detached_fenced_names.insert(name, OrdSet::new());
            }
        }
    }

    /// Call it in each restore, whose lost commands may have created a deleted session again.
    pub(super) fn reset_detached_fenced_names(&mut self) {
        let names = self.detached_fenced_names.keys();
        self.detached_fenced_names =
            names.map(|name| (name.clone(), OrdSet::<String>::new())).collect();
    }

    fn insert_detached_processes(
        &mut self,
        id: SessionId,
        name: &str,
        mut processes: Vec<EarlierProcess>,
    ) {
        processes.drain(..processes.len().saturating_sub(MAX_PROCESSES_PER_SESSION));
        if processes.is_empty() {
            return;
        }
        let detached = &mut self.detached_processes;
        detached.insert(id, (fold_name(name).into(), processes.into()));
        let mut count: usize = detached.values().map(|(_, processes)| processes.len()).sum();
        while count > MAX_DETACHED_PROCESSES
            && let Some((oldest, (_, processes))) = detached.get_min().cloned()
        {
            count -= processes.len();
            detached.remove(&oldest);
        }
    }

    /// Returns the processes that a new session inherits with `name`.
    pub(super) fn take_detached_processes(&mut self, name: &str) -> EarlierProcesses {
        let folded_name = fold_name(name);
        let mut processes = Vec::new();
        for (id, (other, detached)) in self.detached_processes.clone() {
            if *other == folded_name {
                processes.extend_from_slice(&detached);
                self.detached_processes.remove(&id);
            }
        }
        processes.into()
    }

    /// Applies the exits among `updates`, which concern the deleted session `id`.
    pub(super) fn record_earlier_exits(
        &mut self,
        command: &Command,
        id: SessionId,
        updates: &[MemberUpdate],
    ) -> Outcome {
        let has_exited = |earlier: &EarlierProcess| {
            updates.iter().any(|update| {
                matches!(update.change, MemberChange::Left(_))
                    && earlier.id == Some((id, update.host, update.incarnation))
            })
        };
        let remove_exited = |processes: &mut EarlierProcesses| {
            Arc::make_mut(processes).retain(|earlier| !has_exited(earlier))
        };
        let mut detached = self.detached_processes.iter();
        if let Some((&key, _)) = detached.find(|(_, (_, all))| all.iter().any(has_exited)) {
            let (_, processes) = &mut self.detached_processes[&key];
            remove_exited(processes);
            if processes.is_empty() {
                self.detached_processes.remove(&key);
            }
        }
        let mut sessions = self.sessions.values();
        match sessions.find(|session| session.earlier_processes.iter().any(has_exited)) {
            Some(successor) => self.update_session(command, successor.id, |session| {
                remove_exited(&mut session.earlier_processes);
                Ok(Response::Done)
            }),
            None => Ok((Response::Done, None)),
        }
    }
}

impl Session {
    /// Call it when an epoch starts, which fences every host of the manifest.
    pub(super) fn reset_fenced_names(&mut self) {
        let performers = self.manifest.hosts.values().filter(|host| host.role != HostRole::Relay);
        let names = performers.map(|host| fold_name(&host.name));
        self.recovery.fenced_names = Some(OrdSet::from_iter(names));
    }

    /// Call it before `manifest` replaces the current one. A performer that it adds may have been
    /// added, and have joined, in the commands that an epoch has lost.
    pub(super) fn record_added_performers(&mut self, manifest: &Manifest) {
        let Some(fenced_names) = &mut self.recovery.fenced_names else { return };
        let mut processes = Vec::new();
        for (id, host) in manifest.hosts.iter().filter(|(_, host)| host.role != HostRole::Relay) {
            if self.manifest.hosts.get(id).is_some_and(|previous| previous.role == host.role) {
                continue;
            }
            let name = fold_name(&host.name);
            if !fenced_names.contains(&name) {
                processes.push(Process::from_name(&host.name));
                if fenced_names.len() < MAX_PROCESSES_PER_SESSION {
                    fenced_names.insert(name);
                }
            }
        }
        if !processes.is_empty() {
            append_processes(Arc::make_mut(&mut self.earlier_processes), processes);
        }
    }
}

/// Appends those of `added` that `processes` lacks, without the IDs of their lost joins.
fn append_processes(processes: &mut Vec<EarlierProcess>, added: impl IntoIterator<Item = Process>) {
    let mut known = BTreeSet::from_iter(processes.iter().map(|earlier| earlier.process.clone()));
    let added = added.into_iter().map(|process| Process { id: None, ..process });
    let unknown = added.filter(|process| known.insert(process.clone()));
    processes.extend(unknown.map(|process| EarlierProcess { process, id: None }));
    processes.drain(..processes.len().saturating_sub(MAX_PROCESSES_PER_SESSION));
}
