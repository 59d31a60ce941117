//! Tracks the processes that may deliver frames of a publisher's ended incarnation.
//!
//! A process that is cut off from the directors keeps publishing to the processes that are cut off
//! with it and to its own readers, and learns of no later edit. An edit is `accepted` only if each of them is known to have
//! delivered no frame at or after its target. See `journal/edit-settlement.md`.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use serde::{Deserialize, Serialize};
use trackmesh_protocol::control::{FenceConfirmation, FinalTimestamps, InstanceId};
use trackmesh_protocol::ids::{HostId, Incarnation};
use trackmesh_protocol::limits::DELIVERY_DEADLINE;
use trackmesh_protocol::manifest::HostRole;
use trackmesh_protocol::name::fold_name;
use trackmesh_protocol::time::SessionTimestamp;

use super::{EditRecord, MemberStatus, Quirk, Session};
use crate::RulesVersion;
use crate::command::{CommandError, CommandResult, Response};

/// The bound of a process that may still send or deliver frames.
pub(super) const UNBOUNDED: SessionTimestamp = SessionTimestamp(u64::MAX);
/// How far a sent frame can lead the directors' clock: 500 ms by its timestamp, and a clock jump of
/// up to 500 ms, which its publisher does not detect.
const MAX_FRAME_LEAD_US: u64 = 1_000_000;
/// A bound is forgotten this long after it has passed.
const BOUND_RETENTION_US: u64 = 60_000_000;
/// Beyond this number of a host's processes that may still run, the oldest two share a fence.
const MAX_UNBOUNDED_FENCES_PER_HOST: usize = 16;
const MAX_FENCES_OF_REMOVED_HOSTS: usize = 4096;

/// In the order in which the incarnations ended.
pub(super) type Fences = Arc<Vec<Arc<Fence>>>;

/// A host's process, from one join to the next.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(super) struct Process {
    pub name: Arc<str>,
    /// The host and the incarnation of its links. With `None`, only the crew can confirm its exit.
    pub id: Option<(HostId, Incarnation)>,
    /// `None` after a join under earlier rules. The host's next join then counts as its restart.
    pub instance: Option<InstanceId>,
    pub is_relay: bool,
    /// `ProcessHistory::id`.
    #[serde(default)]
    pub process_id: Option<u64>,
}

impl Process {
    pub fn from_name(name: &str) -> Self {
        Self { name: name.into(), id: None, instance: None, is_relay: false, process_id: None }
    }
}

/// What is known about the frames of one ended incarnation.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(super) struct Fence {
    publisher: HostId,
    /// The latest host that joined under the name of `publisher`, which may have been removed.
    pub successor: HostId,
    incarnation: Incarnation,
    pub process: Process,
    /// The revision that announced the end.
    pub revision: u64,
    /// If the host had no track, the fence matters only for what its process receives.
    #[serde(default)]
    lacks_tracks: bool,
    /// Bounds the timestamps that the incarnation sent.
    pub sent_through: SessionTimestamp,
    /// Whether the process itself has reported `sent_through`.
    is_exact: bool,
    /// Whether `successor` has confirmed the fence, and so has reported `sent_through` if it can.
    is_confirmed_by_successor: bool,
    /// The greatest timestamp that any process has reported of the incarnation.
    reported_through: Option<SessionTimestamp>,
    /// The processes that may have received it, each with a bound of the timestamps.
    pub receivers: Vec<(Process, SessionTimestamp)>,
    /// Bounds what `process` received from the publishers that have confirmed this fence, and from
    /// all of them once it has stopped. `None` if it continued under a later incarnation.
    received_through: Option<SessionTimestamp>,
}

impl Fence {
    /// Creates the fence of a process that may still run.
    pub fn new(
        (publisher, incarnation): (HostId, Incarnation),
        process: Process,
        revision: u64,
        receivers: Vec<(Process, SessionTimestamp)>,
        received_through: Option<SessionTimestamp>,
    ) -> Self {
        Self {
            publisher,
            successor: publisher,
            incarnation,
            process,
            revision,
            lacks_tracks: false,
            sent_through: UNBOUNDED,
            is_exact: false,
            is_confirmed_by_successor: false,
            reported_through: None,
            receivers,
            received_through,
        }
    }

    fn concerns_host(&self, host: HostId) -> bool {
        self.publisher == host || self.successor == host
    }

    fn list_unconfirmed_receivers(&self) -> impl Iterator<Item = &Process> {
        self.receivers.iter().filter(|(_, bound)| *bound == UNBOUNDED).map(|(process, _)| process)
    }

    fn awaits_confirmation(&self, id: (HostId, Incarnation), revision: u64) -> bool {
        revision >= self.revision
            && (self.successor == id.0 && !self.is_confirmed_by_successor
                || self.list_unconfirmed_receivers().any(|process| process.id == Some(id)))
    }

    fn record_sent_timestamp(&mut self, timestamp: Option<SessionTimestamp>) {
        self.sent_through = timestamp.unwrap_or_default();
        self.reported_through = self.reported_through.max(timestamp);
        self.is_exact = true;
    }

    /// Returns whether the process may still give its own tracks to readers on its machine.
    fn may_serve_local_readers(&self) -> bool {
        self.sent_through == UNBOUNDED && !self.process.is_relay && !self.lacks_tracks
    }

    /// Returns the greatest timestamp for which this fence can affect a verdict.
    fn find_greatest_bound(&self) -> SessionTimestamp {
        let bounds = self.receivers.iter().map(|(_, bound)| self.sent_through.min(*bound));
        bounds.chain(self.received_through).max().unwrap_or_default()
    }
}

/// A process that may deliver a frame without an edit.
pub(crate) struct Exposure {
    pub name: Arc<str>,
    /// Whether it is a process of the publisher, whose own readers get the frame.
    pub is_publisher: bool,
    /// Whether the same process decides the edit after a renewal. It knows what it sent on each track.
    pub is_decider: bool,
    /// The joined host whose confirmation may still rule it out.
    pub awaited_host: Option<HostId>,
    /// The ID of the process, if its answer to a query covers the frames of this fence.
    witness: Option<(HostId, Incarnation)>,
}

impl Exposure {
    /// For a process of which nothing else is known.
    fn from_name(name: Arc<str>, is_publisher: bool) -> Self {
        Self { name, is_publisher, is_decider: false, awaited_host: None, witness: None }
    }
}

impl Session {
    pub(super) fn get_fences(&self) -> Fences {
        self.fences.clone().unwrap_or_else(|| self.convert_legacy_fences())
    }

    /// Returns false if a fence may have changed since the earlier state `previous`.
    pub fn has_same_fences(&self, previous: &Self) -> bool {
        self.fences.as_ref().map(Arc::as_ptr) == previous.fences.as_ref().map(Arc::as_ptr)
            && self.is_restore_unconfirmed == previous.is_restore_unconfirmed
            && Arc::ptr_eq(&self.earlier_processes, &previous.earlier_processes)
    }

    /// `host` must be a member.
    pub(super) fn describe_process(&self, host: HostId) -> Process {
        let member = &self.members[&host];
        Process {
            name: self.manifest.hosts[&host].name.as_str().into(),
            id: Some((host, member.peer.incarnation)),
            instance: member.instance.filter(|_| self.fences.is_some()),
            is_relay: member.is_relay,
            process_id: member.process_id,
        }
    }

    /// Returns the host of `process`, unless the process has ended.
    fn find_joined_host(&self, process: &Process) -> Option<HostId> {
        let (host, incarnation) = process.id?;
        self.get_joined_member(host, incarnation).map(|_| host)
    }

    /// Returns the greatest timestamp of any frame that has been sent so far.
    fn compute_max_timestamp(&self) -> SessionTimestamp {
        let lead_us = self.rules_version.find_legacy_frame_lead_us().unwrap_or(MAX_FRAME_LEAD_US);
        SessionTimestamp(self.updated_at.0.saturating_add(lead_us))
    }

    /// Lists the processes that may deliver a frame at or after `target` from an incarnation of
    /// `publisher` that has ended and precedes `first_excluded`. A name can be listed many times.
    pub(crate) fn list_exposures(
        &self,
        publisher: HostId,
        first_excluded: Incarnation,
        target: SessionTimestamp,
    ) -> Vec<Exposure> {
        let mut exposures = self.list_earlier_exposures(publisher);
        let host = self.manifest.hosts.get(&publisher).filter(|_| self.is_restore_unconfirmed);
        exposures.extend(host.map(|host| Exposure::from_name(host.name.as_str().into(), true)));
        for fence in self.get_fences().iter().filter(|fence| {
            fence.concerns_host(publisher)
                && fence.incarnation < first_excluded
                && fence.sent_through >= target
                && !fence.process.is_relay
                && !fence.lacks_tracks
        }) {
            let may_report = !fence.is_confirmed_by_successor
                && fence.process.instance.is_some()
                && self
                    .members
                    .get(&fence.successor)
                    .is_some_and(|member| member.instance == fence.process.instance);
            exposures.push(Exposure {
                name: fence.process.name.clone(),
                is_publisher: true,
                awaited_host: may_report.then_some(fence.successor),
                is_decider: fence.is_exact && self.find_joined_host(&fence.process).is_some(),
                witness: None,
            });
            let receivers = fence.receivers.iter().filter(|(process, _)| !process.is_relay);
            for (process, bound) in receivers.filter(|(_, bound)| *bound >= target) {
                let host = self.find_joined_host(process);
                exposures.push(Exposure {
                    name: process.name.clone(),
                    is_publisher: false,
                    is_decider: false,
                    awaited_host: host.filter(|_| *bound == UNBOUNDED),
                    witness: process.id.filter(|_| fence.publisher == publisher),
                });
            }
        }
        exposures
    }

    /// Lists `earlier_processes` and those that the epoch has ended, if one of the former has the
    /// name of `publisher`.
    fn list_earlier_exposures(&self, publisher: HostId) -> Vec<Exposure> {
        let Some(host) = self.manifest.hosts.get(&publisher) else { return Vec::new() };
        if self.earlier_processes.is_empty() {
            return Vec::new();
        }
        let folded_name = fold_name(&host.name);
        let describe_exposure = |process: &Process| {
            Exposure::from_name(process.name.clone(), fold_name(&process.name) == folded_name)
        };
        let processes = self.earlier_processes.iter().map(|earlier| &earlier.process);
        let mut exposures = Vec::from_iter(processes.map(describe_exposure));
        if !exposures.iter().any(|exposure| exposure.is_publisher) {
            return Vec::new();
        }
        let fences = self.get_fences();
        let expired = fences.iter().filter(|fence| {
            fence.revision <= self.epoch_revision
                && fence.sent_through == UNBOUNDED
                && !fence.process.is_relay
        });
        exposures.extend(expired.map(|fence| describe_exposure(&fence.process)));
        exposures
    }

    /// Lists the performers' processes that have joined this session and may still run.
    pub(super) fn list_running_processes(&self) -> BTreeSet<Process> {
        let joined = self.members.iter().filter(|(_, member)| member.status.is_joined());
        let fences = self.get_fences();
        let ended = fences.iter().filter(|fence| fence.sent_through == UNBOUNDED);
        (joined.map(|(host, _)| self.describe_process(*host)))
            .chain(ended.map(|fence| fence.process.clone()))
            .filter(|process| !process.is_relay)
            .collect()
    }

    /// Returns whether `target` is too old for any further frame of `publisher`, and an ended
    /// incarnation may have delivered one at or after it. Only a refusal is then certain to be true.
    pub(super) fn may_have_passed_target(
        &self,
        publisher: HostId,
        target: SessionTimestamp,
    ) -> bool {
        let is_exposed = || {
            let exposures = self.list_exposures(publisher, Incarnation(u32::MAX), target);
            exposures.iter().any(|exposure| !exposure.is_publisher)
        };
        Some(target) <= self.members[&publisher].forgotten_through
            || target.0.saturating_add(DELIVERY_DEADLINE.as_micros() as u64) < self.updated_at.0
                && is_exposed()
    }

    /// Returns the names for an indeterminate edit. `witnesses` have
    /// delivered no frame that contradicts it, and have fenced its incarnation.
    pub(super) fn list_exposed_hosts(
        &self,
        record: &EditRecord,
        target: SessionTimestamp,
        witnesses: &[(HostId, Incarnation)],
    ) -> Vec<String> {
        if self.fences.is_none() {
            return self.list_legacy_exposed_hosts(record.publisher, target);
        }
        // Later incarnations withhold their frames until they have the verdict.
        let first_excluded = Incarnation(record.edit.incarnation.0.saturating_add(1));
        let exposures = self.list_exposures(record.publisher, first_excluded, target).into_iter();
        let names = exposures
            .filter(|exposure| exposure.witness.is_none_or(|id| !witnesses.contains(&id)))
            .map(|exposure| exposure.name.to_string());
        let mut names = BTreeSet::from_iter(names);
        // The lost commands may have admitted any performer and subscribed it to the track.
        if self.is_restore_unconfirmed && !self.has_quirk(Quirk::UnlistedLostSubscribers) {
            let hosts = self.manifest.hosts.values();
            let performers = hosts.filter(|host| host.role == HostRole::Performer);
            names.extend(performers.map(|host| host.name.clone()));
        }
        Vec::from_iter(names)
    }

    /// Returns those of the edit's exposed hosts that may deliver further frames without it.
    pub fn list_unconfirmed_hosts(&self, record: &EditRecord) -> Vec<String> {
        if record.exposed_hosts.is_empty()
            || self.is_restore_unconfirmed && record.submitted_at >= self.recovery.epoch_started_at
        {
            return record.exposed_hosts.clone();
        }
        let first_excluded = Incarnation(record.edit.incarnation.0.saturating_add(1));
        let exposures = self.list_exposures(record.publisher, first_excluded, UNBOUNDED);
        let names = record.exposed_hosts.iter();
        names.filter(|name| exposures.iter().any(|other| *other.name == **name)).cloned().collect()
    }

    /// Returns the greatest timestamp that is known of the ended incarnations of `publisher`, or
    /// `None` while a host that is up may still report a greater one.
    pub(crate) fn find_earlier_timestamp(&self, publisher: HostId) -> Option<SessionTimestamp> {
        let is_up = |process| {
            self.find_joined_host(process)
                .is_some_and(|host| self.members[&host].status == MemberStatus::Up)
        };
        let fences = self.get_fences();
        let mut timestamp = SessionTimestamp::default();
        for fence in fences.iter().filter(|fence| fence.concerns_host(publisher)) {
            let mut receivers = fence.list_unconfirmed_receivers();
            if !fence.is_exact && receivers.any(|process| !process.is_relay && is_up(process)) {
                return None;
            }
            timestamp = timestamp.max(fence.reported_through.unwrap_or_default());
        }
        Some(timestamp)
    }

    /// Returns whether a confirmation of `host` at `revision` may affect a verdict.
    pub(crate) fn awaits_confirmation(&self, host: HostId, revision: u64) -> bool {
        let Some(member) = self.members.get(&host) else { return false };
        self.get_fences().iter().any(|fence| {
            fence.awaits_confirmation((host, member.peer.incarnation), revision)
                && (!fence.is_exact || self.edits.list_pending().next().is_some())
        })
    }

    /// Returns whether the process of `host` with `link_incarnation` has ended and may still run.
    pub(crate) fn awaits_exit(&self, host: HostId, link_incarnation: Incarnation) -> bool {
        let is_process = |process: &Process| process.id == Some((host, link_incarnation));
        self.get_joined_member(host, link_incarnation).is_none()
            && self.get_fences().iter().any(|fence| {
                is_process(&fence.process) && fence.sent_through == UNBOUNDED
                    || fence.list_unconfirmed_receivers().any(is_process)
            })
    }

    /// Call it before each command. Converts the fences of earlier rules, and forgets old ones.
    pub(super) fn prepare_fences(&mut self) {
        if self.has_quirk(Quirk::LegacyFences) {
            return;
        }
        let fences = self.get_fences();
        if self.fences.replace(fences.clone()).is_none() {
            self.remove_legacy_fences();
        }
        let retains_running = !self.has_quirk(Quirk::IncompleteFences);
        let is_obsolete = |fence: &Fence, now: SessionTimestamp| {
            fence.find_greatest_bound().0.saturating_add(BOUND_RETENTION_US) < now.0
                && !(retains_running && fence.may_serve_local_readers())
        };
        if !fences.iter().any(|fence| is_obsolete(fence, self.updated_at)) {
            return;
        }
        let pending = self.edits.list_pending();
        let oldest_target = pending
            .flat_map(|record| record.edit.target.into_iter().chain([record.submitted_at]))
            .fold(self.updated_at, Ord::min);
        let (obsolete, retained): (Vec<_>, Vec<_>) = fences.iter().cloned().partition(|fence| {
            // Until its host is back, a process may still show its own tracks.
            is_obsolete(fence, oldest_target)
                && (fence.sent_through < UNBOUNDED
                    || fence.is_confirmed_by_successor
                    || !self.members.contains_key(&fence.successor))
        });
        if obsolete.is_empty() {
            return;
        }
        for fence in obsolete {
            Arc::make_mut(&mut self.members).entry(fence.successor).and_modify(|member| {
                member.forgotten_through =
                    member.forgotten_through.max(Some(fence.find_greatest_bound()));
            });
        }
        self.fences = Some(Arc::new(retained));
    }

    pub(super) fn update_fences(
        &mut self,
        is_selected: impl Fn(&Fence) -> bool,
        mut update: impl FnMut(&mut Fence),
    ) {
        let fences = self.fences.iter_mut().flat_map(Arc::make_mut);
        fences.filter(|fence| is_selected(fence)).for_each(|fence| update(Arc::make_mut(fence)));
    }

    /// Lists the processes that may have received frames from the current one of `publisher`.
    fn list_receivers(&self, publisher: HostId) -> Vec<(Process, SessionTimestamp)> {
        let sender = self.describe_process(publisher);
        let joined = self.members.iter().filter(|(_, member)| member.status.is_joined());
        let mut receivers =
            BTreeMap::from_iter(joined.map(|(host, _)| (self.describe_process(*host), UNBOUNDED)));
        for fence in self.get_fences().iter() {
            let Some(received_through) = fence.received_through else { continue };
            let may_be_linked = fence.sent_through == UNBOUNDED
                && fence.list_unconfirmed_receivers().any(|process| {
                    process.id == sender.id
                        || process.is_relay && self.find_joined_host(process).is_some()
                });
            if may_be_linked {
                receivers.insert(fence.process.clone(), UNBOUNDED);
            } else if !fence.process.is_relay
                && self.members[&publisher].joined_revision < fence.revision
            {
                let bound = receivers.entry(Process::from_name(&fence.process.name)).or_default();
                *bound = received_through.max(*bound);
            }
        }
        receivers.into_iter().filter(|(process, _)| process.name != sender.name).collect()
    }

    /// Call it when the current incarnation of `publisher` ends, before the update that announces
    /// this. After a renewal, its process continues under the next.
    pub(super) fn raise_fence(&mut self, publisher: HostId, is_renewal: bool) {
        if self.fences.is_none() {
            return self.raise_legacy_fence(publisher);
        }
        let member = &self.members[&publisher];
        let mut fence = Fence::new(
            (publisher, member.get_publisher_incarnation()),
            self.describe_process(publisher),
            self.revision + 1,
            self.list_receivers(publisher),
            (!is_renewal).then(|| self.compute_max_timestamp()),
        );
        // Any removed track may have been the host's, and so may one that a new epoch has lost.
        let tracks = &self.manifest.tracks;
        fence.lacks_tracks = tracks.values().all(|track| track.publisher != publisher)
            && tracks.len() == self.manifest.next_track_id.0 as usize
            && member.status != MemberStatus::Expired;
        let fences = Arc::make_mut(self.fences.get_or_insert_default());
        fences.push(Arc::new(fence));
        merge_oldest_fences(fences, publisher, self.rules_version);
        let removed = list_indexes(fences, |fence| !self.members.contains_key(&fence.successor));
        if removed.len() > MAX_FENCES_OF_REMOVED_HOSTS {
            fences.remove(removed[0]);
        }
    }

    /// Call it when `host` gets a new invitation. Its next join may then come from another machine,
    /// so it no longer shows that a process without an instance has stopped.
    pub(super) fn record_new_invitation(&mut self, host: HostId) {
        let has_any_incarnation = !self.has_quirk(Quirk::IncompleteFences);
        self.remove_process_ids(|process| {
            process.id.is_some_and(|(other, incarnation)| {
                other == host
                    && (incarnation.0 == 0 || has_any_incarnation && process.instance.is_none())
            })
        });
    }

    pub(super) fn remove_process_ids(&mut self, is_unknown: impl Fn(&Process) -> bool) {
        let is_selected = |fence: &Fence| {
            fence.list_unconfirmed_receivers().chain([&fence.process]).any(&is_unknown)
        };
        self.update_fences(is_selected, |fence| {
            let receivers = fence.receivers.iter_mut().map(|(process, _)| process);
            for process in
                receivers.chain([&mut fence.process]).filter(|process| is_unknown(process))
            {
                process.id = None;
            }
        });
    }

    /// Call it before a manifest replaces the current one, if `is_removed` holds for any host.
    pub(super) fn record_removals(&mut self, is_removed: impl Fn(HostId) -> bool) {
        if self.fences.is_none() {
            return self.record_legacy_removals(is_removed);
        }
        for (host, member) in self.members.clone().iter() {
            if is_removed(*host) && member.status.is_joined() {
                self.raise_fence(*host, false);
            }
        }
    }

    pub(super) fn confirm_fences(&mut self, host: HostId, confirmation: &FenceConfirmation) {
        if self.fences.is_none() {
            let FenceConfirmation { revision, delivered_through, .. } = *confirmation;
            return self.confirm_legacy_fences(host, revision, delivered_through);
        }
        let (member, max_timestamp) = (&self.members[&host], self.compute_max_timestamp());
        let (id, instance) = ((host, member.peer.incarnation), member.instance);
        let is_selected = |fence: &Fence| fence.awaits_confirmation(id, confirmation.revision);
        self.update_fences(is_selected, |fence| {
            fence.is_confirmed_by_successor |= fence.successor == host;
            if let Some((first_incarnation, timestamp)) = confirmation.sent_through
                && fence.process.id.is_some_and(|(other, _)| other == host)
                && fence.process.instance == instance
                && fence.incarnation >= first_incarnation
            {
                fence.record_sent_timestamp(timestamp);
            }
            let mut receivers = fence.receivers.iter_mut();
            if let Some((_, bound)) = receivers.find(|(process, _)| process.id == Some(id)) {
                let timestamp = confirmation.find_delivered_timestamp(fence.publisher);
                *bound = timestamp.unwrap_or_default();
                // One host must not be able to postpone the edits of another for long.
                fence.reported_through =
                    fence.reported_through.max(timestamp.min(Some(max_timestamp)));
                if fence.sent_through == UNBOUNDED {
                    fence.received_through = fence.received_through.and(Some(max_timestamp));
                }
            }
            fence.receivers.retain(|(_, bound)| *bound > SessionTimestamp::default());
        });
    }

    /// Records that the processes for which `has_stopped` holds send and deliver no more frames.
    fn stop_processes(
        &mut self,
        has_stopped: impl Fn(&Process) -> bool,
        timestamps: Option<FinalTimestamps>,
    ) {
        if self.earlier_processes.iter().any(|earlier| has_stopped(&earlier.process)) {
            Arc::make_mut(&mut self.earlier_processes)
                .retain(|earlier| !has_stopped(&earlier.process));
        }
        let max_timestamp = self.compute_max_timestamp();
        let received_through = timestamps
            .map_or(max_timestamp, |timestamps| timestamps.received_through.unwrap_or_default());
        let has_stopped_sender =
            |fence: &Fence| fence.sent_through == UNBOUNDED && has_stopped(&fence.process);
        let is_selected = |fence: &Fence| {
            has_stopped_sender(fence) || fence.list_unconfirmed_receivers().any(&has_stopped)
        };
        self.update_fences(is_selected, |fence| {
            if has_stopped_sender(fence) {
                fence.sent_through = max_timestamp;
                fence.received_through = fence.received_through.and(Some(received_through));
                if let Some(timestamps) = timestamps {
                    fence.record_sent_timestamp(timestamps.sent_through);
                }
            }
            for (process, bound) in &mut fence.receivers {
                if *bound == UNBOUNDED && has_stopped(process) {
                    *bound = received_through;
                }
            }
        });
    }

    /// Call it once `host` has joined. Earlier processes of its instance have then stopped, and so
    /// have those with `exited_ids`.
    /// `is_rejoin` tells whether the process has proved an earlier join.
    pub(super) fn record_join(&mut self, host: HostId, is_rejoin: bool, exited_ids: &[u64]) {
        if self.fences.is_none() {
            return self.release_legacy_fences(host);
        }
        let Process { name, instance, .. } = self.describe_process(host);
        let folded_name = fold_name(&name);
        self.update_fences(
            |fence| fence.successor != host && fold_name(&fence.process.name) == folded_name,
            |fence| fence.successor = host,
        );
        if !is_rejoin && self.has_quirk(Quirk::AssumedProcesses) {
            self.record_first_join(host);
        }
        let has_stopped = |process: &Process| match process.instance {
            _ if process.process_id.is_some_and(|id| exited_ids.contains(&id)) => true,
            Some(_) => process.instance == instance && fold_name(&process.name) == folded_name,
            None => process.id.is_some_and(|(other, _)| other == host),
        };
        self.stop_processes(has_stopped, None);
    }

    /// Records that the ended process of `host` with `link_incarnation` exits. It has reported
    /// `timestamps`, or has tried to join again.
    pub(super) fn record_exit(
        &mut self,
        host: HostId,
        link_incarnation: Incarnation,
        timestamps: Option<FinalTimestamps>,
    ) {
        if self.fences.is_none() {
            return self.record_legacy_exit(host, link_incarnation);
        }
        self.stop_processes(|process| process.id == Some((host, link_incarnation)), timestamps);
    }

    /// Records the crew's statement that no replaced or removed process of the host `name` runs.
    /// It does not cover a process that was still joined at `revision`.
    pub(super) fn confirm_stopped_processes(
        &mut self,
        name: &str,
        revision: Option<u64>,
    ) -> CommandResult {
        let (fences, folded_name) = (self.get_fences(), fold_name(name));
        let earlier_processes = self.earlier_processes.clone();
        let processes = fences
            .iter()
            .flat_map(|fence| fence.list_unconfirmed_receivers().chain([&fence.process]))
            .chain(earlier_processes.iter().map(|earlier| &earlier.process))
            .filter(|process| self.find_joined_host(process).is_none());
        let mut ended = BTreeSet::from_iter(processes);
        ended.retain(|process| fold_name(&process.name) == folded_name);
        if ended.is_empty() && self.manifest.find_host(name).is_none() {
            return Err(CommandError::not_found("host", name));
        }
        for fence in fences.iter().filter(|fence| revision.is_some_and(|it| fence.revision > it)) {
            ended.remove(&fence.process);
        }
        self.stop_processes(|process| ended.contains(process), None);
        Ok(Response::Done)
    }
}

fn list_indexes(fences: &[Arc<Fence>], predicate: impl Fn(&Fence) -> bool) -> Vec<usize> {
    (0..fences.len()).filter(|index| predicate(&fences[*index])).collect()
}

pub(super) fn merge_oldest_fences(
    fences: &mut Vec<Arc<Fence>>,
    publisher: HostId,
    rules_version: RulesVersion,
) {
    let indexes = list_indexes(fences, |fence| {
        fence.publisher == publisher && fence.sent_through == UNBOUNDED
    });
    if indexes.len() <= MAX_UNBOUNDED_FENCES_PER_HOST {
        return;
    }
    let later = fences.remove(indexes[1]);
    let merged = Arc::make_mut(&mut fences[indexes[0]]);
    merged.process = Process::from_name(&later.process.name);
    merged.revision = later.revision;
    merged.lacks_tracks &= later.lacks_tracks || rules_version.has_quirk(Quirk::IncompleteFences);
    merged.reported_through = merged.reported_through.max(later.reported_through);
    merged.received_through = merged.received_through.max(later.received_through);
    merged.receivers.extend_from_slice(&later.receivers);
    merged.receivers.sort_by(|first, second| second.cmp(first));
    merged.receivers.dedup_by(|(process, _), (previous, _)| process == previous);
}
