//! Tracks the processes that may still run although the deletion of their session has removed their joins.
//!
//! Such a process learns of no edit, and the crew knows its tracks by the same names as those of a
//! later session with the same name. That session therefore inherits it, until it reports its exit,
//! its instance joins, or the crew confirms that it has stopped.

use std::sync::Arc;

use imbl::OrdMap;
use serde::{Deserialize, Serialize};
use trackmesh_protocol::ids::{HostId, Incarnation};
use trackmesh_protocol::name::fold_name;

use super::fences::Process;
use super::{DirectorState, Outcome, SessionId};
use crate::command::{Command, MemberChange, MemberUpdate, Response};

/// For all deleted sessions together. Beyond it, the oldest session's are forgotten.
const MAX_DETACHED_PROCESSES: usize = 65_536;
/// For one name. Beyond it, the oldest are forgotten.
pub(super) const MAX_PROCESSES_PER_SESSION: usize = 8192;

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(super) struct EarlierProcess {
    /// Has no ID, because that would name a host of the later session.
    pub process: Process,
    /// What the report of its exit names.
    pub id: Option<(SessionId, HostId, Incarnation)>,
}

pub(super) type EarlierProcesses = Arc<Vec<EarlierProcess>>;
/// By deleted session, its folded name and its processes, until a session has that name again.
pub(super) type DetachedProcesses = OrdMap<SessionId, (Arc<str>, EarlierProcesses)>;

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
