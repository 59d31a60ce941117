//! Rules 2 to 5 did not suspend a restored group. They assumed an unknown process for each host instead.

use std::collections::BTreeSet;
use std::sync::Arc;

use imbl::{OrdMap, OrdSet};
use trackmesh_protocol::ids::{HostId, Incarnation};
use trackmesh_protocol::manifest::{HostRole, Manifest};
use trackmesh_protocol::name::fold_name;

use crate::RulesVersion;
use crate::state::earlier_processes::{EarlierProcess, MAX_PROCESSES_PER_SESSION};
use crate::state::fences::{Fence, Process, UNBOUNDED, merge_oldest_fences};
use crate::state::{MemberStatus, Session};

/// By the folded name of a deleted session that has had an epoch, the folded names for which a
/// process has been assumed.
pub(in crate::state) type DetachedFencedNames = OrdMap<String, OrdSet<String>>;

impl Session {
    /// Expires every incarnation. Each other host gets a fence too, because it may have been
    /// invited and have joined in the lost commands.
    pub(in crate::state) fn fence_lost_history(&mut self) {
        if self.rules_version >= RulesVersion::V4 {
            self.reset_fenced_names();
        }
        let is_joined =
            |host: &HostId| self.members.get(host).is_some_and(|member| member.status.is_joined());
        let joined_hosts =
            Vec::from_iter(self.members.keys().filter(|host| is_joined(host)).copied());
        let may_be_invited = |host: &&HostId| {
            self.rules_version >= RulesVersion::V4 || self.invitations.contains_key(host)
        };
        let hosts = self.manifest.hosts.keys().filter(may_be_invited);
        let unknown_processes = Vec::from_iter(hosts.filter(|host| !is_joined(host)).map(|id| {
            let host = &self.manifest.hosts[id];
            let (process_id, is_relay) =
                (Some((*id, Incarnation(0))), host.role == HostRole::Relay);
            (*id, Process { id: process_id, is_relay, ..Process::from_name(&host.name) })
        }));
        let revision = self.revision;
        joined_hosts.iter().for_each(|host| self.set_member_status(*host, MemberStatus::Expired));
        if self.fences.is_none() {
            return;
        }
        let mut receivers = Vec::from_iter(
            unknown_processes.iter().map(|(_, process)| (process.clone(), UNBOUNDED)),
        );
        self.update_fences(
            |fence| fence.revision > revision,
            |fence| fence.receivers.extend_from_slice(&receivers),
        );
        receivers.extend(joined_hosts.iter().map(|host| (self.describe_process(*host), UNBOUNDED)));
        let fences = Arc::make_mut(self.fences.get_or_insert_default());
        for (host, process) in unknown_processes {
            let others = receivers.iter().filter(|(other, _)| *other != process).cloned().collect();
            fences.push(Arc::new(Fence::new(
                (host, Incarnation(0)),
                process,
                revision + 1,
                others,
                None,
            )));
            merge_oldest_fences(fences, host, self.rules_version);
        }
    }

    /// Call it before a process of `host` joins again that had joined with `link_incarnation` while
    /// another may have run.
    pub(in crate::state) fn record_predecessor(
        &mut self,
        host: HostId,
        link_incarnation: Incarnation,
    ) {
        let is_known = |fence: &Arc<Fence>| fence.process.id == Some((host, link_incarnation));
        if !self.get_fences().iter().any(is_known) {
            self.record_unknown_processes(host);
        }
    }

    /// Call it when a join does not show which processes of `host` the lost commands had. The fences
    /// from before the epoch then stand for those too, so only the crew can end them.
    pub(super) fn record_unknown_processes(&mut self, host: HostId) {
        self.remove_process_ids(|process| process.id == Some((host, Incarnation(0))));
        let epoch_revision = self.epoch_revision;
        let is_selected = |fence: &Fence| {
            fence.successor == host
                && fence.revision <= epoch_revision
                && fence.sent_through == UNBOUNDED
        };
        self.update_fences(is_selected, |fence| {
            let Process { id, instance, process_id, .. } = &mut fence.process;
            (*id, *instance, *process_id) = (None, None, None);
        });
    }

    /// Call it when an epoch starts, which fences every host of the manifest.
    fn reset_fenced_names(&mut self) {
        let performers = self.manifest.hosts.values().filter(|host| host.role != HostRole::Relay);
        let names = performers.map(|host| fold_name(&host.name));
        self.recovery.fenced_names = Some(OrdSet::from_iter(names));
    }

    /// Call it before `manifest` replaces the current one. A performer that it adds may have been
    /// added, and have joined, in the commands that an epoch has lost.
    pub(in crate::state) fn record_added_performers(&mut self, manifest: &Manifest) {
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

    /// A process of the lost commands may still run on another machine with the same key.
    pub(in crate::state) fn record_first_join(&mut self, host: HostId) {
        if self.rules_version >= RulesVersion::V4 {
            return self.record_unknown_processes(host);
        }
        self.update_fences(
            |fence| fence.process.id == Some((host, Incarnation(0))),
            |fence| fence.process.id = None,
        );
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
