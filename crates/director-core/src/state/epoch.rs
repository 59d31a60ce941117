//! Continues a session whose latest commands were lost, by a restore or a rollback of all disks.
//!
//! Hosts and clients may have seen the lost manifest versions, edit IDs and incarnations. A new
//! epoch moves each counter above any value that it can have had, so that none is used twice.
//! See `journal/epochs.md`.

use std::sync::Arc;

use trackmesh_protocol::control::Checkpoint;
use trackmesh_protocol::ids::{EditId, HostId, Incarnation};
use trackmesh_protocol::time::SessionTimestamp;

use super::{ChangeRecord, MemberStatus, Session};

/// The author of the history entry that starts an epoch.
const EPOCH_AUTHOR: &str = "restore";
/// A fifth of the time that the rate limit requires for each change or edit.
const MIN_REQUEST_INTERVAL_US: u64 = 1_000;
/// A tenth of the time that one replica's rate limit requires for each join of a host.
const MIN_JOIN_INTERVAL_US: u64 = 100_000;
/// Bounds how far one host's `Checkpoint::timestamp` can move the counters.
const MAX_CHECKPOINT_LEAD_US: u64 = 24 * 3600 * 1_000_000;

impl Session {
    /// Returns whether a host at `checkpoint` belongs to an earlier epoch.
    pub(crate) fn is_of_earlier_epoch(&self, checkpoint: &Checkpoint) -> bool {
        checkpoint.revision < self.epoch_revision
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
        let Checkpoint { incarnation, revision, manifest_version, timestamp } = *checkpoint;
        let change = self.history.get(manifest_version);
        // A lagging replica also admits a host that this state has removed.
        self.manifest.hosts.contains_key(&host)
            && !self.is_of_earlier_epoch(checkpoint)
            && (has_conflicting_update
                || revision > self.revision
                || manifest_version > self.manifest.version
                || self
                    .members
                    .get(&host)
                    .is_none_or(|member| incarnation > member.peer.incarnation)
                || change.is_some_and(|change| change.timestamp > timestamp))
    }

    /// Starts an epoch after the lost update that a host applied at `checkpoint`.
    pub(super) fn start_epoch_after(&mut self, checkpoint: &Checkpoint) {
        let max_timestamp = self.updated_at.0.saturating_add(MAX_CHECKPOINT_LEAD_US);
        self.start_epoch(
            checkpoint.timestamp.clamp(self.updated_at, SessionTimestamp(max_timestamp)),
        );
    }

    /// Ends every incarnation, because hosts must not apply this epoch's updates to their state.
    /// No lost command is later than `now`.
    pub(super) fn start_epoch(&mut self, now: SessionTimestamp) {
        let age_us = now.0.saturating_sub(self.created_at.0);
        let max_request_count = age_us / MIN_REQUEST_INTERVAL_US;
        let max_join_count = u32::try_from(age_us / MIN_JOIN_INTERVAL_US).unwrap_or(u32::MAX / 2);
        let joined_hosts = self.members.iter().filter(|(_, member)| member.status.is_joined());
        for host in Vec::from_iter(joined_hosts.map(|(host, _)| *host)) {
            self.set_member_status(host, MemberStatus::Expired);
        }
        self.epoch_incarnation = self.epoch_incarnation.max(Incarnation(max_join_count));
        self.edits.skip_ids_through(EditId(max_request_count));
        self.revision = self.revision.max(age_us) + 1;
        self.epoch_revision = self.revision;
        let version = self.manifest.version.max(max_request_count) + 1;
        Arc::make_mut(&mut self.manifest).version = version;
        let record = ChangeRecord {
            version,
            timestamp: self.updated_at,
            author: EPOCH_AUTHOR.to_owned(),
            operations: Vec::new().into(),
        };
        self.history.push(version, record, 1);
    }
}
