//! Continues a session whose latest commands may be lost, by a restore or a rollback of all disks.
//!
//! Hosts and clients may have seen the lost manifest versions, edit IDs and incarnations. Nothing on
//! the disks shows a rollback, so each start of the group skips every value that a counter can have
//! had. Once a loss is known, a new epoch also makes the hosts join again. See `journal/epochs.md`.

use std::sync::Arc;

use imbl::{OrdMap, OrdSet};
use serde::{Deserialize, Serialize};
use trackmesh_protocol::control::{Checkpoint, RetainedEdits, RetainedState};
use trackmesh_protocol::edit::{Refusal, Verdict};
use trackmesh_protocol::ids::{EditId, HostId, Incarnation};
use trackmesh_protocol::manifest::Track;
use trackmesh_protocol::name::fold_name;
use trackmesh_protocol::operation::Operation;
use trackmesh_protocol::time::SessionTimestamp;

use super::{ChangeRecord, DirectorState, MemberStatus, Quirk, Session};
use crate::{CheckpointSigner, CommandError, RulesVersion};

/// The author of the history entry that starts an epoch, and of the edits that hosts retained.
pub(super) const EPOCH_AUTHOR: &str = "restore";
/// At this rate, the burst that the rate limit admits takes less time than a start of the group.
const MIN_CHANGE_INTERVAL_US: u64 = 100;
/// Less than a commit takes, because some edits have no rate limit.
const MIN_EDIT_INTERVAL_US: u64 = 10;
/// A tenth of the time that one replica's rate limit requires for each join of a host.
const MIN_JOIN_INTERVAL_US: u64 = 100_000;
/// Bounds how far one host's `Checkpoint::timestamp` can move the counters.
const MAX_CHECKPOINT_LEAD_US: u64 = 24 * 3600 * 1_000_000;
const MAX_START_IDS: usize = 64;

/// What a session stores to detect a loss of commands and to continue after it.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(super) struct RecoveryState {
    /// The latest starts of the group, by the first revision after each.
    start_ids: OrdMap<u64, u32>,
    /// The counters exceed every value that was issued before this time.
    skipped_at: SessionTimestamp,
    /// The least version of the next change.
    pub min_version: u64,
    /// The first version of the current epoch.
    epoch_version: Option<u64>,
    /// What each host retained for tracks that the manifest lacks, until a change adds them again.
    pub retained_edits: OrdMap<HostId, OrdMap<String, RetainedEdits>>,
    /// Only earlier rules set it. See `migration::assumed_processes`.
    #[serde(default)]
    pub fenced_names: Option<OrdSet<String>>,
    /// The next edit ID at the latest start of the group.
    #[serde(default)]
    next_edit_id_at_start: EditId,
    /// The retained edits that were pending at any such start.
    #[serde(default)]
    edits_pending_at_start: OrdSet<EditId>,
    /// By publisher, when a `clear` last became indeterminate.
    #[serde(default)]
    clear_settlement_times: OrdMap<HostId, SessionTimestamp>,
    /// The greatest manifest version with which a host of an earlier epoch has joined.
    #[serde(default)]
    pub reported_version: u64,
    /// When the current epoch began. The lost commands have none of the edits since.
    #[serde(default)]
    pub epoch_started_at: SessionTimestamp,
    /// What each host had off air in the latest backup, by folded name, until the manifest of
    /// the restored group has that host.
    #[serde(default)]
    pub latest_backup: OrdMap<String, RetainedState>,
}

impl DirectorState {
    pub(super) fn start_group(
        &mut self,
        rules_version: RulesVersion,
        start_id: u32,
        signer: CheckpointSigner,
    ) {
        let (now, is_restored) = (self.clock_floor, std::mem::take(&mut self.is_restored));
        self.signer = signer;
        for (id, session) in self.sessions.clone() {
            let mut session =
                Session { updated_at: now, rules_version, signer, ..Session::clone(&session) };
            session.prepare_fences();
            let start_ids = &mut session.recovery.start_ids;
            start_ids.insert(session.revision + 1, start_id);
            *start_ids = start_ids.skip(start_ids.len().saturating_sub(MAX_START_IDS));
            if !rules_version.has_quirk(Quirk::UntrackedClears) {
                session.record_edits_at_start();
            }
            if is_restored {
                session.edits.discard_pending_edits(now);
                session.start_epoch(now);
            } else {
                session.skip_counters(now);
            }
            self.sessions.insert(id, Arc::new(session));
        }
        if is_restored && !rules_version.has_quirk(Quirk::AssumedProcesses) {
            self.suspend_credentials();
            self.reinstate_latest_backup();
        }
    }
}

impl Session {
    fn record_edits_at_start(&mut self) {
        let pending_ids = self.edits.list_pending().map(|record| record.edit.id);
        let ids = self.recovery.edits_pending_at_start.iter().copied().chain(pending_ids);
        self.recovery.edits_pending_at_start =
            ids.filter(|id| self.edits.get(*id).is_some()).collect();
        self.recovery.next_edit_id_at_start = self.edits.get_next_id();
    }

    /// Call it when a `clear` of `publisher` becomes indeterminate.
    pub(super) fn record_clear_settlement(&mut self, publisher: HostId) {
        let times = self.recovery.clear_settlement_times.update(publisher, self.updated_at);
        self.recovery.clear_settlement_times =
            times.into_iter().filter(|(host, _)| self.manifest.hosts.contains_key(host)).collect();
    }

    /// Returns false if the `clear` with `id` had its verdict before any commands that its `publisher`
    /// applied up to `checkpoint` were lost. A loss need not have a start, and a start may have a slow
    /// clock, so both the starts and the times must show that.
    pub(super) fn may_have_lost_verdict(
        &self,
        id: EditId,
        publisher: HostId,
        checkpoint: &Checkpoint,
    ) -> bool {
        let settled_at = self.recovery.clear_settlement_times.get(&publisher);
        settled_at.is_none_or(|time| *time > checkpoint.timestamp)
            || id >= self.recovery.next_edit_id_at_start
            || self.recovery.edits_pending_at_start.contains(&id)
    }

    /// Returns whether a host at `checkpoint` belongs to an earlier epoch.
    pub(crate) fn is_of_earlier_epoch(&self, checkpoint: &Checkpoint) -> bool {
        checkpoint.revision < self.epoch_revision
    }

    /// Returns the ID of the last start of the group before `revision`, if it is retained.
    pub fn find_start_id(&self, revision: u64) -> Option<u32> {
        self.recovery.start_ids.get_prev(&revision).map(|(_, start_id)| *start_id)
    }

    /// Lists the first revision after each retained start of the group, with that start's ID.
    pub(crate) fn list_start_ids(&self) -> Vec<(u64, u32)> {
        self.recovery.start_ids.iter().map(|(revision, start_id)| (*revision, *start_id)).collect()
    }

    /// Returns whether the update with the revision of `checkpoint` is not the one that the host
    /// applied. Replicas retain different updates, so a command must not call this.
    pub(crate) fn has_conflicting_update(&self, checkpoint: &Checkpoint) -> bool {
        let update = self.updates.get(checkpoint.revision);
        update.is_some_and(|update| update.logged_at > checkpoint.timestamp)
    }

    /// Returns whether `host` has applied an update that this state lacks. Unless this replica
    /// lags, that update is lost, and its revision may by now belong to a later one.
    pub(crate) fn is_behind_host(
        &self,
        host: HostId,
        checkpoint: &Checkpoint,
        has_conflicting_update: bool,
    ) -> bool {
        let Checkpoint { incarnation, revision, manifest_version, timestamp, .. } = *checkpoint;
        // A lagging replica also admits a host that this state has removed.
        if !self.manifest.hosts.contains_key(&host) {
            return false;
        }
        if self.is_of_earlier_epoch(checkpoint) {
            // The epoch skipped too few versions if it began on a clock that was behind.
            return self.recovery.epoch_version.is_some_and(|first| manifest_version >= first);
        }
        has_conflicting_update
            || revision > self.revision
            || manifest_version > self.manifest.version
            || self.find_start_id(revision).is_some_and(|id| id != checkpoint.proof.start_id)
            || self.members.get(&host).is_none_or(|member| incarnation > member.peer.incarnation)
            || self.history.get(manifest_version).is_some_and(|change| change.timestamp > timestamp)
    }

    /// Call it before `host` joins again, so that nothing goes backward for it.
    pub(super) fn merge_retained_state(
        &mut self,
        host: HostId,
        retained: &RetainedState,
    ) -> Result<(), CommandError> {
        let checkpoint = &retained.checkpoint;
        if self.is_behind_host(host, checkpoint, false) {
            self.start_epoch_after(checkpoint);
        }
        if !self.is_of_earlier_epoch(checkpoint) {
            return Ok(());
        }
        if checkpoint.get_latest_timestamp() > self.recovery.skipped_at {
            self.skip_counters(self.updated_at);
        }
        self.epoch_incarnation = self.epoch_incarnation.max(checkpoint.incarnation);
        if retained.has_running_predecessor && self.has_quirk(Quirk::AssumedProcesses) {
            self.record_predecessor(host, checkpoint.incarnation);
        }
        self.reinstate_retained_state(host, retained)
    }

    /// Hides what `retained` has off air or private. Fails if the manifest cannot express that.
    pub(super) fn reinstate_retained_state(
        &mut self,
        host: HostId,
        retained: &RetainedState,
    ) -> Result<(), CommandError> {
        self.recovery.retained_edits.entry(host).or_default().extend(retained.tracks.clone());
        if !self.has_quirk(Quirk::NoOffAirRecord) {
            let names = || retained.tracks.keys().chain(&retained.unedited_tracks);
            let is_returned =
                |it: &Track| names().all(|name| fold_name(name) != fold_name(it.local_name()));
            let (record, report) =
                (Arc::make_mut(&mut self.off_air), &retained.off_air.hidden_tracks);
            record.merge_report((&self.manifest, host), report, self.updated_at, is_returned);
        }
        self.reinstate_cleared_edits(host, retained);
        self.reinstate_edits();
        self.copy_edits_of_lost_tracks(host, retained);
        self.refuse_missed_edits(host, &retained.checkpoint);
        if retained.is_private && !self.manifest.hosts[&host].private {
            let host = self.manifest.hosts[&host].name.clone();
            let update =
                Operation::UpdateHost { host, role: None, private: Some(true), uplink_bps: None };
            self.change_manifest(EPOCH_AUTHOR, &[update].into(), None)?;
        }
        if !self.has_quirk(Quirk::UnreportedBreaks) {
            self.reinstate_off_air_state(host, retained)?;
        }
        Ok(())
    }

    /// Refuses the pending edits that `publisher` had not received by their targets. The epoch has
    /// ended the incarnations of the subscribers, which could have shown that.
    fn refuse_missed_edits(&mut self, publisher: HostId, checkpoint: &Checkpoint) {
        let missed = self.edits.list_pending().filter(|record| {
            (record.publisher, record.edit.incarnation) == (publisher, checkpoint.incarnation)
                && record.submitted_at > checkpoint.timestamp
                && record.edit.target.is_some_and(|target| target <= self.updated_at)
        });
        for id in Vec::from_iter(missed.map(|record| record.edit.id)) {
            self.settle_edit(id, Verdict::Refused(Refusal::PublisherUnavailable), &[]);
        }
    }

    /// Starts an epoch after the lost update that a host applied at `checkpoint`.
    pub(super) fn start_epoch_after(&mut self, checkpoint: &Checkpoint) {
        if !self.has_quirk(Quirk::NarrowEpochs) {
            // Their verdicts may be among the lost commands. A later start of the group may have
            // had a slow clock, so its edits can precede the checkpoint too.
            let start_id = self.find_start_id(u64::MAX);
            let has_restarted = start_id.is_some_and(|id| id != checkpoint.proof.start_id);
            let restarted_at =
                if has_restarted { self.recovery.skipped_at } else { self.updated_at };
            self.edits.discard_pending_edits(checkpoint.timestamp.min(restarted_at));
            self.revision = self.revision.max(checkpoint.revision);
            let min_version = &mut self.recovery.min_version;
            *min_version = (checkpoint.manifest_version + 1).max(*min_version);
        }
        let max_timestamp = self.updated_at.0.saturating_add(MAX_CHECKPOINT_LEAD_US);
        self.start_epoch(
            checkpoint.timestamp.clamp(self.updated_at, SessionTimestamp(max_timestamp)),
        );
    }

    /// Makes each counter continue above any value that it can have reached by `now`.
    fn skip_counters(&mut self, now: SessionTimestamp) {
        let age_us = now.0.saturating_sub(self.created_at.0);
        let [change_interval_us, edit_interval_us] =
            (self.rules_version.find_legacy_request_intervals())
                .unwrap_or([MIN_CHANGE_INTERVAL_US, MIN_EDIT_INTERVAL_US]);
        let max_join_count = u32::try_from(age_us / MIN_JOIN_INTERVAL_US).unwrap_or(u32::MAX / 2);
        self.epoch_incarnation = self.epoch_incarnation.max(Incarnation(max_join_count));
        self.edits.skip_ids_through(EditId(age_us / edit_interval_us));
        let max_change_count = age_us / change_interval_us;
        self.recovery.min_version = self.recovery.min_version.max(max_change_count + 1);
        self.recovery.skipped_at = now;
        if !self.has_quirk(Quirk::NarrowEpochs) {
            Arc::make_mut(&mut self.plan).version = self.plan.version.max(max_change_count);
        }
    }

    /// Ends every incarnation, because hosts must not apply this epoch's updates to their state.
    /// No lost command is later than `now`.
    fn start_epoch(&mut self, now: SessionTimestamp) {
        if self.has_quirk(Quirk::AssumedProcesses) {
            self.fence_lost_history();
        }
        for host in self.members.clone().keys() {
            self.set_member_status(*host, MemberStatus::Expired);
        }
        self.skip_counters(now);
        self.revision = self.revision.max(now.0.saturating_sub(self.created_at.0)) + 1;
        self.epoch_revision = self.revision;
        if !self.has_quirk(Quirk::UnlistedLostSubscribers) {
            self.recovery.epoch_started_at = self.updated_at;
        }
        let version = self.recovery.min_version.max(self.manifest.version + 1);
        Arc::make_mut(&mut self.manifest).version = version;
        self.recovery.epoch_version = (!self.has_quirk(Quirk::NarrowEpochs)).then_some(version);
        let record = ChangeRecord {
            version,
            timestamp: self.updated_at,
            author: EPOCH_AUTHOR.to_owned(),
            operations: Vec::new().into(),
        };
        self.history.push(version, record, 1);
    }
}
